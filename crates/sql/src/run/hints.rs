//! Remembers which row a unique value was last found in, which spares the next read the index.
//!
//! A hint is never trusted. A row that has the value proves that no other does, and any other outcome asks the index.
//!
//! For other entries it remembers which rows they listed, so that those can be [read beside them](super::foresight).
//!
//! It also remembers the keys that have too many values to skip through, since finding that out takes many round trips.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::time::Duration;

use lg_query::plan::BoundIndex;
use lg_types::Key;
use lg_value::Row;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::time::Instant;

/// About 10 MiB.
const MAX_HINTS: usize = 1 << 17;
const MAX_KEY_BYTES: usize = 64;
const MAX_LISTED_BYTES: usize = 16 << 20;
/// What a list takes besides its keys.
const BYTES_OF_A_LIST: usize = 80;
/// With more rows, or with rows of more bytes, a round is a small part of the cost, and a wrong hint a large one.
const MAX_LISTED: usize = 128;
const MAX_ROW_BYTES: usize = 64 << 10;
const MAX_WALKS: usize = 1024;
const SKIPS_AGAIN_AFTER: Duration = Duration::from_secs(60);

pub struct Hints {
    /// By a hash of the index and the entry's key.
    rows: Cache<u64, Key>,
    /// By a hash of a walk and its spans.
    listed: Cache<u64, Listed, ByBytes>,
    /// By a hash of a walk that skips: an allowance that it has outrun, and when.
    outrun: Cache<u64, (usize, Instant)>,
}

impl Default for Hints {
    fn default() -> Hints {
        Hints {
            rows: Cache::new(MAX_HINTS),
            listed: Cache::with_weighter(MAX_HINTS, MAX_LISTED_BYTES as u64, ByBytes),
            outrun: Cache::new(MAX_WALKS),
        }
    }
}

/// Whether the list before it [was useful](Listed::was_useful), and then some keys in order, each after its length.
#[derive(Clone)]
pub(super) struct Listed(Arc<[u8]>);

impl Listed {
    fn new<'a>(was_useful: bool, keys: impl Iterator<Item = &'a [u8]>) -> Listed {
        let mut bytes = vec![was_useful.into()];
        for key in keys {
            bytes.push(key.len() as u8);
            bytes.extend_from_slice(key);
        }
        Listed(bytes.into())
    }

    /// It is not where the rows change with nearly every read, as at the head of a queue.
    pub fn was_useful(&self) -> bool {
        self.0[0] != 0
    }

    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[1..];
        std::iter::from_fn(move || rest.split_off_first().and_then(|&length| rest.split_off(..length.into())))
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<u64, Listed> for ByBytes {
    fn weight(&self, _: &u64, listed: &Listed) -> u64 {
        (BYTES_OF_A_LIST + listed.0.len()) as u64
    }
}

pub(super) fn hash(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(value)
}

impl Hints {
    pub(super) fn has_outrun(&self, walk: u64, allowance: usize) -> bool {
        self.outrun.get(&walk).is_some_and(|(most, at)| allowance <= most && at.elapsed() < SKIPS_AGAIN_AFTER)
    }

    pub(super) fn note_outrun(&self, walk: u64, allowance: usize) {
        lg_memory::uncharged(|| self.outrun.insert(walk, (allowance, Instant::now())))
    }

    pub(super) fn listed(&self, walk: u64) -> Option<Listed> {
        self.listed.get(&walk)
    }

    /// `rows` are in key order.
    pub(super) fn note_listed(&self, walk: u64, earlier: Option<&Listed>, rows: &[(Key, Row)]) {
        let keys = || rows.iter().map(|(key, _)| &key[..]);
        let is_small = (1..=MAX_LISTED).contains(&rows.len())
            && keys().all(|key| key.len() <= MAX_KEY_BYTES)
            && rows.iter().map(|(_, row)| row.0.len()).sum::<usize>() <= MAX_ROW_BYTES;
        let counts = |key: &&[u8]| rows.binary_search_by(|(own, _)| own[..].cmp(key)).is_ok();
        let was_useful = |own: &Listed| 2 * own.keys().filter(counts).count() >= own.keys().count();
        lg_memory::uncharged(|| match earlier {
            Some(_) if !is_small => drop(self.listed.remove(&walk)),
            Some(own) if own.was_useful() && own.keys().eq(keys()) => {}
            _ if is_small => self.listed.insert(walk, Listed::new(earlier.is_none_or(was_useful), keys())),
            _ => {}
        })
    }

    pub(super) fn get(&self, index: &BoundIndex, entry: &Key) -> Option<Key> {
        self.rows.get(&hash((index.id, entry)))
    }

    pub(super) fn set(&self, index: &BoundIndex, entry: &Key, row: Option<&Key>) {
        lg_memory::uncharged(|| match row.filter(|key| key.len() <= MAX_KEY_BYTES) {
            Some(row) => self.rows.insert(hash((index.id, entry)), row[..].into()),
            None => drop(self.rows.remove(&hash((index.id, entry)))),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_used_only_while_it_mostly_holds() {
        let hints = Hints::default();
        let note = |keys: &[u8]| {
            let rows =
                Vec::from_iter(keys.iter().map(|&key| (Key::from(&[key; 9][..]), Row(vec![0].into()))));
            hints.note_listed(1, hints.listed(1).as_ref(), &rows);
            hints.listed(1).map(|own| (own.was_useful(), Vec::from_iter(own.keys().map(|key| key[8]))))
        };
        assert_eq!(note(&[1, 2, 3]), Some((true, vec![1, 2, 3])));
        assert_eq!(note(&[2, 3, 4]), Some((true, vec![2, 3, 4])));
        assert_eq!(note(&[4, 5, 6]), Some((false, vec![4, 5, 6])));
        assert_eq!(note(&[4, 5, 6]), Some((true, vec![4, 5, 6])));
        assert_eq!(note(&Vec::from_iter(0..=MAX_LISTED as u8)), None);
        assert_eq!(note(&[]), None);
    }
}
