//! Finds which row of a load's input had a key that was taken, though the rows have been sorted since.

use lg_types::{Error, Key, Result, error};
use lg_value::Row;

use super::{Load, Stack};
use crate::manifest::{Run, Source};

/// Their numbers are kept in memory.
const MOST_NUMBERED: u64 = 10_000_000;

/// A row's place in its input, unless that is not kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct RowNumber(u32);

impl RowNumber {
    pub const NONE: RowNumber = RowNumber(MOST_NUMBERED as u32);

    pub fn new(number: u64) -> RowNumber {
        RowNumber(number.min(MOST_NUMBERED) as u32)
    }
}

#[derive(Default)]
pub(super) struct Evidence {
    /// Each with the numbers of its rows, in key order.
    pub runs: Vec<(Run, Vec<RowNumber>)>,
    clash: Option<(Key, RowNumber)>,
}

impl Load {
    /// The error for a key that is taken. `number` is that of the later row, if it is at hand.
    pub fn clash(&self, key: Key, row: &Row, number: RowNumber) -> Error {
        // Two rows free one unique value: one that the transaction has loaded, and one that another has inserted since.
        if self.replaces && row.0.is_empty() {
            return error!(
                SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent write of the same key"
            );
        }
        self.evidence.lock().clash = Some((key, number));
        (self.duplicate)(row)
    }

    /// The key of that error.
    pub fn clashing_key(&self) -> Option<Key> {
        self.evidence.lock().clash.as_ref().map(|(key, _)| key.clone())
    }

    /// The number of the last row with the key of that error.
    pub async fn culprit(&self) -> Result<Option<u64>> {
        let Evidence { runs, clash } = std::mem::take(&mut *self.evidence.lock());
        let Some((key, known)) = clash else { return Ok(None) };
        let mut last = (known != RowNumber::NONE).then_some(known);
        for (run, numbers) in runs.iter().filter(|_| known == RowNumber::NONE).collect::<Vec<_>>() {
            let Some((segment, position)) = run.file_at(&key) else { continue };
            let source = Source { segment: segment.clone(), position };
            let stack = Stack { range: source.file().range(), sources: vec![source], recent: None };
            let layers = stack.read(&self.storage, &self.layout, &[]).await?;
            let files =
                run.0.iter().flat_map(|segment| segment.files.iter()).take_while(|file| file.last < key);
            let before: usize = files.map(|file| file.rows as usize).sum();
            let place = layers[0].keys.iter().position(|own| own == Some(&key[..]));
            last =
                last.max(place.map(|place| numbers.get(before + place).copied().unwrap_or(RowNumber::NONE)));
        }
        Ok(last.filter(|number| *number != RowNumber::NONE).map(|number| number.0.into()))
    }
}
