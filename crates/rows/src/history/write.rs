//! Change segments: writing them, joining small ones, and dropping those that have expired.

use std::sync::{Arc, LazyLock};

use arrow::array::{BinaryArray, BooleanArray};
use lg_mux::Lane;
use lg_segment::{Batch, Builder, Entry};
use lg_types::{Error, Key, KeyRange, Result, Timestamp, error};
use lg_value::{Column, Layout, Row, Type, Value};

use super::read::in_order;
use super::{ChangePage, Cutoff, History, Kind, Piece, Position, RowChange};
use crate::job::Output;
use crate::manifest::Run;
use crate::memtable::Memtable;
use crate::{Rows, Storage};

/// Every checkpoint logs the whole list, so past this the oldest go before their time, unless an archive may need them.
const MAX_PIECES: usize = 256;
const JOINED_AT_ONCE: usize = 16;

/// How much is handled at a time.
const STEP_KEYS: usize = 512;
const STEP_BYTES: usize = 256 << 10;

/// Whether the key had a row, and the new row as it was written. So no change to the table concerns it.
static LAYOUT: LazyLock<Layout> = LazyLock::new(|| Layout {
    version: 1,
    columns: [Type::Bool, Type::Bytea].map(|ty| Column { ty, missing: Value::Null }).into(),
    key: Vec::new(),
    require_lease: false,
});

fn malformed() -> Error {
    error!(DATA_CORRUPTED, "a change segment has a malformed row")
}

impl Position {
    pub(super) fn to_key(&self) -> Key {
        Key::from(&[&self.at.0.to_be_bytes(), &self.key[..]].concat()[..])
    }

    pub(super) fn from_key(key: &Key) -> Result<Position> {
        let (at, key) = key.split_first_chunk().ok_or_else(malformed)?;
        Ok(Position { at: Timestamp(u64::from_be_bytes(*at)), key: key.into() })
    }
}

impl RowChange {
    pub(super) fn from_entry((key, stored): Entry) -> Result<RowChange> {
        let [had_row, row] = stored.ok_or_else(malformed)?.decode()?.try_into().map_err(|_| malformed())?;
        Ok(RowChange {
            position: Position::from_key(&key)?,
            row: if let Value::Bytes(row) = row { Some(Row(row.into())) } else { None },
            had_row: if let Value::Bool(had_row) = had_row { Some(had_row) } else { None },
        })
    }

    pub fn bytes(&self) -> usize {
        size_of::<RowChange>() + self.position.key.len() + self.row.as_ref().map_or(0, |row| row.0.len())
    }
}

/// Of the first few.
fn batch_of(changes: &[RowChange]) -> Batch {
    let before = changes.iter().scan(0, |sum, change| Some(std::mem::replace(sum, *sum + change.bytes())));
    let changes = &changes[..before.take_while(|&bytes| bytes < STEP_BYTES).count()];
    Batch {
        keys: BinaryArray::from_iter_values(changes.iter().map(|change| change.position.to_key().to_vec())),
        deleted: vec![false; changes.len()].into(),
        columns: vec![
            Arc::new(BooleanArray::from_iter(changes.iter().map(|change| change.had_row))),
            Arc::new(BinaryArray::from_iter(changes.iter().map(|change| Some(&change.row.as_ref()?.0)))),
        ],
    }
}

impl Storage {
    /// Writes the changes of memtables that are being flushed onto `runs`, if those can be read.
    pub(crate) async fn flush_changes(
        self: &Arc<Self>,
        memtables: &[Arc<Memtable>],
        runs: Option<&Arc<Vec<Run>>>,
        range: &KeyRange,
        out: &mut Output<'_>,
    ) -> Result<Vec<Piece>> {
        let (mut changes, end) = (Vec::new(), Position::after(Timestamp::MAX));
        for memtable in memtables {
            let mut from = Position::default();
            while from < end {
                let mut page = ChangePage { changes: Vec::new(), next: end.clone() };
                memtable.copy_changes(range, &from, (STEP_KEYS, usize::MAX), &mut page);
                changes.append(&mut page.changes);
                from = page.next;
            }
        }
        if let Some(runs) = runs {
            self.find_earlier_rows(runs, &mut changes).await?;
        }
        out.size_for_flush(changes.iter().map(RowChange::bytes).sum());
        out.write_changes(&in_order(changes), range).await
    }
}

impl Output<'_> {
    async fn write_changes(&mut self, mut changes: &[RowChange], range: &KeyRange) -> Result<Vec<Piece>> {
        let mut pieces = Vec::new();
        while !changes.is_empty() {
            let (mut builder, mut count) = (Builder::new(&LAYOUT, self.segment_bytes, false), 0);
            while count < changes.len() && !builder.is_full() {
                count += builder.push(&batch_of(&changes[count..]), 0);
            }
            let own = changes.split_off(..count).unwrap_or_default();
            let (mut encoded, keys) = (builder.finish(), own.iter().map(|change| &change.position.key));
            let (least, greatest) = keys.clone().min().zip(keys.max()).ok_or_else(malformed)?;
            let lasts =
                encoded.relabel(least, greatest).iter().map(Position::from_key).collect::<Result<_>>()?;
            let segment = self.store(&encoded).await?;
            self.change_stores.extend(segment.stores);
            pieces.push(Piece {
                range: range.clone(),
                first: own[0].position.clone(),
                newest: own[count - 1].position.at,
                run: Run(vec![segment]),
                kind: Kind::Changes(lasts),
            });
        }
        Ok(pieces)
    }
}

pub(crate) enum Tidying {
    Forget(Timestamp, Cutoff),
    Join(Vec<Arc<Piece>>),
}

/// With the pieces that it wrote.
pub(crate) struct Tidied(Tidying, Vec<Piece>);

impl Rows {
    pub(crate) fn next_tidying(&self) -> Option<Tidying> {
        let history = self.history()?;
        let mut times = Vec::from_iter(history.pieces.iter().map(|piece| piece.newest));
        times.sort_unstable();
        let oldest_kept = self.storage.host.ago(history.retention);
        let count_before = |time| times.partition_point(|&at| at < time);
        let archive = self.storage.host.timeline().archive.as_ref().map(|note| note.retention);
        let unneeded =
            archive.map_or(times.len(), |retention| count_before(self.storage.host.ago(retention)));
        let expired = count_before(oldest_kept).max(times.len().saturating_sub(MAX_PIECES).min(unneeded));
        match times[..expired].last() {
            Some(&until) if until < oldest_kept => Some(Tidying::Forget(until, Cutoff::Expired)),
            Some(&until) => Some(Tidying::Forget(until, Cutoff::TooMany)),
            None => (0..times.len())
                .find_map(|first| history.to_join(first, self.storage.config.segment_bytes))
                .map(|pieces| Tidying::Join(pieces.to_vec())),
        }
    }
}

impl History {
    /// Pieces of like size and age, which fill a segment or are many. So a change is seldom rewritten twice.
    fn to_join(&self, first: usize, segment_bytes: usize) -> Option<&[Arc<Piece>]> {
        let (rest, mut total, mut largest) = (&self.pieces[first..], 0, 0);
        let fits = |piece: &&Arc<Piece>| {
            let bytes: usize = piece.run.0[0].files.iter().map(|file| file.bytes as usize).sum();
            let fits = matches!(piece.kind, Kind::Changes(_))
                && total + bytes < segment_bytes
                && (rest[0].first.at..=rest[0].first.at.plus(self.retention / 8)).contains(&piece.newest);
            if fits {
                (total, largest) = (total + bytes, largest.max(bytes));
            }
            fits
        };
        let count = rest.iter().take(JOINED_AT_ONCE).take_while(fits).count();
        (count > 1 && count < rest.len() && 5 * largest <= 2 * total).then(|| &rest[..count])
    }

    pub(crate) fn install(&mut self, Tidied(work, written): Tidied) {
        match work {
            Tidying::Forget(until, cutoff) => self.forget_until(until, cutoff),
            Tidying::Join(old) => {
                let is_old = |own: &[Arc<Piece>]| own.iter().zip(&old).all(|(a, b)| Arc::ptr_eq(a, b));
                // They may have been given up meanwhile.
                if let Some(first) = self.pieces.windows(old.len()).position(is_old) {
                    self.pieces.splice(first..first + old.len(), written.into_iter().map(Arc::new));
                }
            }
        }
    }
}

impl Tidying {
    pub async fn run(self, storage: &Arc<Storage>, range: &KeyRange, out: &mut Output<'_>) -> Result<Tidied> {
        let mut changes = Vec::new();
        for piece in if let Tidying::Join(pieces) = &self { &pieces[..] } else { &[] } {
            let mut from = piece.first.clone();
            while from.at <= piece.newest {
                let mut page = piece.read(storage, range, &from, STEP_BYTES).await?;
                changes.append(&mut page.changes);
                from = page.next;
            }
        }
        out.lane = Lane::Background;
        Ok(Tidied(self, out.write_changes(&in_order(changes), range).await?))
    }
}
