//! Merging sorted batches in which newer versions hide older ones.
//!
//! Only the keys are walked row by row. The columns are then filtered or interleaved by Arrow's kernels.

use arrow::array::{Array, AsArray, BooleanArray, BooleanBufferBuilder};
use arrow::compute::{FilterBuilder, interleave};
use lg_segment::Batch;
use lg_types::{Error, Result};

/// A key's newest version so far, by layer and row.
type Winner<'a> = (&'a [u8], (usize, usize));

/// The keys of the layers seen so far, newest first, which hide the same keys in older ones.
#[derive(Default)]
pub(crate) struct Newer<'a>(Vec<Winner<'a>>);

impl<'a> Newer<'a> {
    pub fn add(&mut self, layer: &'a Batch) {
        self.0 = add_older(&self.0, 0, layer);
    }

    /// The rows of an older layer, or of a stretch of one, that are neither hidden nor deleted. No keys.
    pub fn visible(&self, older: &Batch) -> Result<Batch> {
        let mut live = BooleanBufferBuilder::new(older.len());
        live.append_buffer(&!older.deleted.values());
        if !older.is_empty() {
            let (mut next, first) = (0, self.0.partition_point(|(key, _)| *key < older.keys.value(0)));
            for &(key, _) in &self.0[first..] {
                let found;
                (next, found) = seek(older, next, key);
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
    let filter = FilterBuilder::new(&rows).optimize().build();
    let columns = batch.columns.iter().map(|column| filter.filter(column).map_err(Error::internal));
    let (keys, deleted) = (batch.keys.slice(0, 0), arrow::buffer::BooleanBuffer::new_unset(filter.count()));
    Ok(Batch { keys, deleted: deleted.into(), columns: columns.collect::<Result<_>>()? })
}

/// Each key's newest version, in key order. Oldest layer first, and at least one.
pub(crate) fn ordered(layers: &[Batch], keep_deletions: bool) -> Result<Batch> {
    if let [only] = layers
        && (keep_deletions || only.deleted.true_count() == 0)
    {
        return Ok(only.clone());
    }
    let add = |winners: Vec<_>, (number, layer)| add_older(&winners, number, layer);
    let winners = layers.iter().enumerate().rev().fold(Vec::new(), add);
    let is_kept = |&(layer, row): &(usize, usize)| keep_deletions || !layers[layer].deleted.value(row);
    let picks: Vec<_> = winners.into_iter().map(|(_, pick)| pick).filter(is_kept).collect();
    let gather = |column: &dyn Fn(&Batch) -> &dyn Array| {
        interleave(&layers.iter().map(column).collect::<Vec<_>>(), &picks).map_err(Error::internal)
    };
    let columns = (0..layers[0].columns.len()).map(|column| gather(&|layer| &layer.columns[column]));
    Ok(Batch {
        keys: gather(&|layer| &layer.keys)?.as_binary().clone(),
        deleted: gather(&|layer| &layer.deleted)?.as_boolean().clone(),
        columns: columns.collect::<Result<_>>()?,
    })
}

fn add_older<'a>(newer: &[Winner<'a>], number: usize, layer: &'a Batch) -> Vec<Winner<'a>> {
    let own = |row| (layer.keys.value(row), (number, row));
    let (mut winners, mut next) = (Vec::with_capacity(newer.len() + layer.len()), 0);
    for &winner in newer {
        let (position, found) = seek(layer, next, winner.0);
        winners.extend((next..position).map(own));
        winners.push(winner);
        next = position + usize::from(found);
    }
    winners.extend((next..layer.len()).map(own));
    winners
}

/// The first row from `start` whose key is not below `key`, and whether it is equal. Its steps double,
/// so a few changes to many rows cost little.
#[inline]
fn seek(layer: &Batch, start: usize, key: &[u8]) -> (usize, bool) {
    let (mut low, mut high, mut step) = (start, layer.len(), 1);
    while low < high {
        let probe = low + (step - 1).min((high - low) / 2);
        match layer.keys.value(probe).cmp(key) {
            std::cmp::Ordering::Less => (low, step) = (probe + 1, step * 2),
            std::cmp::Ordering::Equal => return (probe, true),
            std::cmp::Ordering::Greater => high = probe,
        }
    }
    (low, false)
}
