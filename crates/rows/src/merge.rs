//! Merging sorted batches in which newer versions hide older ones.
//!
//! Only the keys are walked row by row. The columns are then filtered or interleaved by Arrow's kernels.

use std::ops::Range;

use arrow::array::{Array, AsArray, BinaryArray, BooleanArray, BooleanBufferBuilder};
use arrow::compute::interleave;
use lg_segment::{Batch, Layer};
use lg_types::{Error, Key, Result};

/// A key's newest version so far, by layer and row.
type Winner<'a> = (&'a [u8], (usize, usize));

/// The keys of newer layers, which hide the same keys in older ones.
pub(crate) struct Newer(pub Vec<BinaryArray>);

impl Newer {
    /// The rows of an older layer, or of a stretch of one, that are neither hidden nor deleted. No keys.
    pub fn visible(&self, older: &Batch) -> Result<Batch> {
        let mut live = BooleanBufferBuilder::new(older.len());
        live.append_buffer(&!older.deleted.values());
        for keys in self.0.iter().filter(|_| !older.is_empty()) {
            let (mut next, (first, _)) = (0, seek(keys, 0, older.keys.value(0)));
            for key in (first..keys.len()).map(|row| keys.value(row)) {
                let found;
                (next, found) = seek(&older.keys, next, key);
                if found {
                    live.set_bit(next, false);
                    next += 1;
                } else if next == older.len() {
                    break;
                }
            }
        }
        keep(older, BooleanArray::new(live.finish(), None))
    }
}

fn keep(batch: &Batch, rows: BooleanArray) -> Result<Batch> {
    let (columns, rows) = lg_columns::filter(&batch.columns, &rows)?;
    Ok(Batch {
        keys: batch.keys.slice(0, 0),
        deleted: arrow::buffer::BooleanBuffer::new_unset(rows).into(),
        columns,
    })
}

/// Each key's newest version, in key order. Oldest layer first.
pub(crate) fn ordered<'a>(
    layers: &'a [Layer],
    keep_deletions: bool,
) -> Box<dyn Iterator<Item = Result<Batch>> + Send + 'a> {
    if let [only] = layers
        && (keep_deletions || only.deleted.true_count() == 0)
    {
        return Box::new(only.batches());
    }
    let add = |winners: Vec<_>, (number, layer): (_, &'a Layer)| add_older(&winners, number, &layer.keys);
    let winners = layers.iter().enumerate().rev().fold(Vec::new(), add);
    let picks: Vec<_> = winners.into_iter().map(|(_, pick)| pick).collect();
    // A stretch of keys, with the deleted ones counted, spans at most as many rows of each layer.
    let step = layers.iter().map(|layer| layer.batch_rows() / layers.len()).min().unwrap_or(0).max(1);
    Box::new((0..picks.len()).step_by(step).map(move |start| {
        let is_kept = |&(layer, row): &(usize, usize)| keep_deletions || !layers[layer].deleted.value(row);
        gather(layers, picks[start..].iter().take(step).copied().filter(is_kept).collect())
    }))
}

/// Every row of many layers, by layer and row, in key order. The error is one whose key came before,
/// unless `last_wins`.
pub(crate) fn all_in_order(layers: &[Layer], last_wins: bool) -> Result<Vec<(usize, usize)>, (usize, usize)> {
    let mut rows = Vec::with_capacity(layers.iter().map(Layer::len).sum());
    for (number, layer) in layers.iter().enumerate() {
        rows.extend(
            (0..layer.len()).map(|row| (Key::from(layer.keys.value(row)), number as u32, row as u32)),
        );
    }
    // The sort merges stretches that are already in order.
    rows.sort_by(|a, b| a.0.cmp(&b.0));
    let pick = |&(_, layer, row): &(Key, u32, u32)| (layer as usize, row as usize);
    match rows.array_windows().find(|[a, b]| a.0 == b.0) {
        Some(_) if last_wins => {
            Ok(rows.chunk_by(|a, b| a.0 == b.0).filter_map(<[_]>::last).map(pick).collect())
        }
        Some([_, again]) => Err(pick(again)),
        None => Ok(rows.iter().map(pick).collect()),
    }
}

/// The rows that `picks` name by layer and row. Those of each layer ascend.
pub(crate) fn gather(layers: &[Layer], mut picks: Vec<(usize, usize)>) -> Result<Batch> {
    let mut spans = vec![None::<Range<usize>>; layers.len()];
    for (layer, row) in &mut picks {
        let span = spans[*layer].get_or_insert(*row..*row);
        span.end = *row + 1;
        *row -= span.start;
    }
    let parts = layers.iter().zip(spans).map(|(layer, span)| layer.batch(span.unwrap_or_default()));
    let parts = parts.collect::<Result<Vec<_>>>()?;
    let gather = |column: &dyn Fn(&Batch) -> &dyn Array| {
        interleave(&parts.iter().map(column).collect::<Vec<_>>(), &picks).map_err(Error::internal)
    };
    let columns = (0..parts[0].columns.len()).map(|column| gather(&|part| &part.columns[column]));
    Ok(Batch {
        keys: gather(&|part| &part.keys)?.as_binary().clone(),
        deleted: gather(&|part| &part.deleted)?.as_boolean().clone(),
        columns: columns.collect::<Result<_>>()?,
    })
}

fn add_older<'a>(newer: &[Winner<'a>], number: usize, keys: &'a BinaryArray) -> Vec<Winner<'a>> {
    let own = |row| (keys.value(row), (number, row));
    let (mut winners, mut next) = (Vec::with_capacity(newer.len() + keys.len()), 0);
    for &winner in newer {
        let (position, found) = seek(keys, next, winner.0);
        winners.extend((next..position).map(own));
        winners.push(winner);
        next = position + usize::from(found);
    }
    winners.extend((next..keys.len()).map(own));
    winners
}

/// The first row from `start` whose key is not below `key`, and whether it is equal. Its steps double,
/// so a few changes to many rows cost little.
#[inline]
fn seek(keys: &BinaryArray, start: usize, key: &[u8]) -> (usize, bool) {
    let (mut low, mut high, mut step) = (start, keys.len(), 1);
    while low < high {
        let probe = low + (step - 1).min((high - low) / 2);
        match keys.value(probe).cmp(key) {
            std::cmp::Ordering::Less => (low, step) = (probe + 1, step * 2),
            std::cmp::Ordering::Equal => return (probe, true),
            std::cmp::Ordering::Greater => high = probe,
        }
    }
    (low, false)
}
