//! Finding the rows of some keys and ranges in one file, a bounded number of blocks at a time.

use arrow::array::AsArray;
use bytes::Bytes;
use lg_types::{KeyRange, Result, Span};
use serde::{Deserialize, Serialize};

use super::builder::BLOCK_BYTES;
use super::index::{Index, Pages, rows_in};
use super::{DELETED, FIRST_VALUE, KEY, QUICK_BYTES};
use crate::Entry;
use crate::descriptor::Extent;

/// Bounds the work and memory of one lookup: about 1 MiB of pages.
const MAX_BLOCKS: usize = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limit {
    pub rows: usize,
    /// A page ends once its rows pass this size.
    pub bytes: usize,
    /// From the highest key down.
    pub reverse: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Found {
    /// In key order, deletions included.
    pub entries: Vec<Entry>,
    /// The keys that were not looked at, if the limit was reached.
    pub rest: Option<KeyRange>,
}

impl Limit {
    /// The keys from `key` on, in this limit's direction.
    pub fn rest_from(&self, key: &lg_types::Key) -> KeyRange {
        match self.reverse {
            false => KeyRange { start: key.clone(), end: None },
            true => KeyRange { start: Default::default(), end: Some(key.next()) },
        }
    }

    /// Puts a sequence in this limit's direction.
    pub fn walk<T>(self, mut items: impl DoubleEndedIterator<Item = T>) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || if self.reverse { items.next_back() } else { items.next() })
    }
}

/// A lookup that knows which pages it needs.
pub(crate) struct Search {
    ranges: Vec<KeyRange>,
    is_one_key: bool,
    limit: Limit,
    blocks: Vec<usize>,
    columns: Vec<usize>,
    rest: Option<KeyRange>,
}

impl Search {
    /// `spans` are sorted and disjoint.
    pub fn new(index: &Index, spans: &[Span], limit: Limit) -> Search {
        let ranges: Vec<KeyRange> = spans.iter().map(Span::to_range).collect();
        let (mut blocks, mut rest) = (Vec::new(), None);
        let (mut sure_rows, mut sure_bytes) = (0, 0);
        let columns: Vec<usize> = (0..index.columns()).collect();
        'ranges: for range in limit.walk(ranges.iter()) {
            for (nth, block) in limit.walk(index.blocks_in(range)).enumerate() {
                if blocks.last() == Some(&block) {
                    continue;
                }
                if blocks.len() == MAX_BLOCKS || sure_rows >= limit.rows.max(1) || sure_bytes > limit.bytes {
                    rest = Some(match limit.reverse {
                        false => KeyRange { start: index.first_keys[block].clone(), end: None },
                        true => {
                            KeyRange { end: Some(index.first_keys[block + 1].clone()), ..KeyRange::default() }
                        }
                    });
                    break 'ranges;
                }
                blocks.push(block);
                // A range's first block may hold none of its keys.
                if nth > 0 {
                    sure_rows += usize::from(index.rows[block]);
                    sure_bytes += index.block_bytes(block).max(BLOCK_BYTES);
                }
            }
        }
        blocks.sort_unstable();
        Search { ranges, is_one_key: matches!(spans, [Span::Key(_)]), limit, blocks, columns, rest }
    }

    /// Whether decoding it takes less time than waking another thread would.
    pub fn is_quick(&self, index: &Index) -> bool {
        let bytes = |&block: &usize| index.block_bytes(block);
        self.ranges.len() == 1
            && self.blocks.len() <= 1
            && self.blocks.iter().map(bytes).sum::<usize>() <= QUICK_BYTES
    }

    pub fn first_block(&self) -> Option<usize> {
        self.blocks.first().copied()
    }

    pub fn extents(&self, index: &Index) -> Vec<Extent> {
        index.extents(&self.blocks, &self.columns)
    }

    /// `bytes` are those of [`Search::extents`].
    pub fn finish(mut self, index: &Index, bytes: &Bytes) -> Result<Found> {
        if let ([block], true) = (&self.blocks[..], self.is_one_key) {
            let key = self.ranges.remove(0).start;
            let entries = index.find(index.pages(*block, bytes), &key)?.map(|row| (key, row));
            return Ok(Found { entries: entries.into_iter().collect(), rest: None });
        }
        let mut pages = Pages::new(index, &self.blocks, &self.columns, bytes);
        let mut room = self.limit.rows.max(1);
        let mut full = false;
        for nth in self.limit.walk(0..self.blocks.len()) {
            pages.wanted[nth].clear();
            if full {
                continue;
            }
            let keys = pages.keys(nth)?;
            let (first, last) = (keys.value(0).into(), keys.value(keys.value_offsets().len() - 2));
            let after = self.ranges.partition_point(|range| !range.ends_after(&first));
            let before = self.ranges.partition_point(|range| *range.start <= *last);
            for range in self.limit.walk(self.ranges[after..before.max(after)].iter()) {
                let mut rows = rows_in(&keys, range);
                if let Some(excess) = self.limit.walk(rows.clone()).nth(room) {
                    self.rest = Some(self.limit.rest_from(&keys.value(excess).into()));
                    rows = if self.limit.reverse { excess + 1..rows.end } else { rows.start..excess };
                    full = true;
                }
                room -= rows.len();
                pages.wanted[nth].extend((!rows.is_empty()).then_some(rows));
                if full {
                    break;
                }
            }
            pages.wanted[nth].sort_unstable_by_key(|rows| rows.start);
        }
        if pages.rows() == 0 {
            return Ok(Found { entries: Vec::new(), rest: self.rest });
        }

        let arrays = self.columns.iter().map(|&column| pages.decode(column)).collect::<Result<Vec<_>>>()?;
        let (keys, deleted) = (arrays[KEY].as_binary::<i32>(), arrays[DELETED].as_boolean());
        let rows = lg_columns::to_rows(&index.layout, &arrays[FIRST_VALUE..])?;
        // A table may have no columns.
        let mut rows = rows.into_iter().chain(std::iter::repeat_with(|| lg_value::Row::encode([])));
        let entry = |nth| (keys.value(nth).into(), rows.next().filter(|_| !deleted.value(nth)));
        Ok(Found { entries: (0..pages.rows()).map(entry).collect(), rest: self.rest })
    }
}
