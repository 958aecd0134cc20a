//! The latest version of the rows that a node's tablets have lately read or written.
//!
//! A wait for memory costs as much as a thousand instructions, so a hit takes only two: one line of the index,
//! and the row with its key. Rows are copied to the head of a ring, which overwrites the oldest. So nothing is
//! allocated, counted or evicted for a row. One that is used in the ring's older half moves to the head again.

use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::fast::FixedState;
use lg_types::{Key, Timestamp};
use lg_value::Row;

use crate::Version;

/// Places count in these, and rounding up to them lets most rows be replaced where they are.
const UNIT: usize = 32;
/// The index has a slot for this many bytes of the ring.
const BYTES_PER_SLOT: usize = 128;
/// Each use copies the row, on the core thread.
const LARGEST_ENTRY: usize = 2 << 20;
const PLACE_BITS: u32 = 52;
const NO_ROW: u32 = u32::MAX;

/// Each slot has a key's tag above its place. No two have the same tag, so a write need not compare keys.
type Bucket = [u64; 8];

pub(crate) struct RowCache {
    buckets: Vec<Bucket>,
    ring: Vec<u8>,
    units: usize,
    /// The next place. Places go on rising from lap to lap, which tells those that have been overwritten.
    head: u64,
}

/// The first unit of an entry. The key and the row follow.
struct Header {
    lineage: u64,
    newest: Timestamp,
    key_len: u32,
    row_len: u32,
    units: u32,
}

impl RowCache {
    pub fn new(bytes: usize) -> RowCache {
        // Zeroed bytes take no memory until they are written, but a vector of long arrays would be filled at once.
        let units = (bytes / UNIT).max(1);
        let ring = vec![0; units * UNIT];
        let buckets = vec![Bucket::default(); (bytes / BYTES_PER_SLOT / Bucket::default().len()).max(1)];
        // An empty slot then names a place that is long gone.
        RowCache { buckets, ring, units, head: 2 * units as u64 }
    }

    pub fn get(&mut self, lineage: u64, key: &Key) -> Option<Version> {
        let (bucket, tag) = self.locate(lineage, key);
        let place = place_of(*self.buckets[bucket].iter().find(|&&slot| tag_of(slot) == tag)?);
        let entry = self.entry(place);
        let header = (self.age(place) <= self.units).then(|| Header::read(entry))?;
        let (own_key, rest) = entry[UNIT..].split_at(header.key_len as usize);
        if header.lineage != lineage || *own_key != **key {
            return None;
        }
        let row =
            (header.row_len != NO_ROW).then(|| Row(Bytes::copy_from_slice(&rest[..header.row_len as usize])));
        if self.is_old(place) {
            self.put(lineage, key, header.newest, row.as_ref());
        }
        Some(Version { row, newest: header.newest })
    }

    pub fn put(&mut self, lineage: u64, key: &Key, newest: Timestamp, row: Option<&Row>) {
        let bytes = row.map_or(&[][..], |row| &row.0);
        let needed = 1 + (key.len() + bytes.len()).div_ceil(UNIT);
        if needed > (self.units / 4).min(LARGEST_ENTRY / UNIT) {
            return self.remove(lineage, key);
        }
        let (bucket, tag) = self.locate(lineage, key);
        let slots = self.buckets[bucket].into_iter().enumerate();
        let (nth, slot) =
            slots.min_by_key(|&(_, slot)| (tag_of(slot) != tag, place_of(slot))).expect("a bucket has slots");
        let room = |place| Header::read(self.entry(place)).units as usize;
        let (place, units) = match place_of(slot) {
            place if tag_of(slot) == tag && !self.is_old(place) && needed <= room(place) => {
                (place, room(place))
            }
            _ => (self.advance(needed), needed),
        };
        self.buckets[bucket][nth] = tag << PLACE_BITS | place;

        let (offset, row_len) = (self.offset(place), row.map_or(NO_ROW, |_| bytes.len() as u32));
        let (header, rest) = self.ring[offset * UNIT..].split_at_mut(UNIT);
        let (key_len, units) = (key.len() as u32, units as u32);
        header.copy_from_slice(&Header { lineage, newest, key_len, row_len, units }.bytes());
        let (own_key, rest) = rest.split_at_mut(key.len());
        own_key.copy_from_slice(key);
        rest[..bytes.len()].copy_from_slice(bytes);
    }

    pub fn remove(&mut self, lineage: u64, key: &Key) {
        let (bucket, tag) = self.locate(lineage, key);
        self.buckets[bucket].iter_mut().filter(|slot| tag_of(**slot) == tag).for_each(|slot| *slot = 0);
    }

    /// A bucket, and a tag that no empty slot has.
    fn locate(&self, lineage: u64, key: &Key) -> (usize, u64) {
        let hash = FixedState::default().hash_one((lineage, key));
        (((hash as u32 as u64 * self.buckets.len() as u64) >> 32) as usize, tag_of(hash).max(1))
    }

    /// Takes a place for an entry, which never goes round the ring's end.
    fn advance(&mut self, units: usize) -> u64 {
        if self.offset(self.head) + units > self.units {
            self.head = self.head.next_multiple_of(self.units as u64);
        }
        self.head += units as u64;
        self.head - units as u64
    }

    /// With all that follows it.
    fn entry(&self, place: u64) -> &[u8] {
        &self.ring[self.offset(place) * UNIT..]
    }

    fn offset(&self, place: u64) -> usize {
        (place % self.units as u64) as usize
    }

    fn age(&self, place: u64) -> usize {
        (self.head - place) as usize
    }

    fn is_old(&self, place: u64) -> bool {
        self.age(place) > self.units / 2
    }
}

fn tag_of(slot: u64) -> u64 {
    slot >> PLACE_BITS
}

fn place_of(slot: u64) -> u64 {
    slot & ((1 << PLACE_BITS) - 1)
}

impl Header {
    fn read(bytes: &[u8]) -> Header {
        let ([lineage, newest], [key_len, row_len, units]) = (
            [0, 1].map(|nth| u64::from_ne_bytes(bytes.as_chunks().0[nth])),
            [4, 5, 6].map(|nth| u32::from_ne_bytes(bytes.as_chunks().0[nth])),
        );
        Header { lineage, newest: Timestamp(newest), key_len, row_len, units }
    }

    fn bytes(&self) -> [u8; UNIT] {
        let mut bytes = [0; UNIT];
        bytes[..16].copy_from_slice([self.lineage, self.newest.0].map(u64::to_ne_bytes).as_flattened());
        bytes[16..28]
            .copy_from_slice([self.key_len, self.row_len, self.units].map(u32::to_ne_bytes).as_flattened());
        bytes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn key(number: u32) -> Key {
        number.to_string().repeat(1 + number as usize % 9).as_bytes().into()
    }

    #[test]
    fn a_hit_is_always_the_last_version_that_was_put() {
        let (mut rng, mut hits) = (fastrand::Rng::with_seed(1), 0);
        for bytes in [0, 100, 1000, 5000, 100_000] {
            let (mut cache, mut model) = (RowCache::new(bytes), BTreeMap::new());
            for step in 0..100_000 {
                let keys = [10, 200, 20_000][rng.usize(..3)];
                let (lineage, key) = (rng.u64(..2), key(rng.u32(..keys)));
                match rng.u8(..10) {
                    0 => {
                        cache.remove(lineage, &key);
                        model.remove(&(lineage, key));
                    }
                    1..5 => {
                        let longest = [40, 400][rng.usize(..2)];
                        let row =
                            (rng.u8(..8) > 0).then(|| Row(vec![step as u8; rng.usize(..longest)].into()));
                        cache.put(lineage, &key, Timestamp(step), row.as_ref());
                        model.insert((lineage, key), (row, Timestamp(step)));
                    }
                    _ => {
                        let Some(Version { row, newest }) = cache.get(lineage, &key) else { continue };
                        assert_eq!(Some(&(row, newest)), model.get(&(lineage, key)));
                        hits += 1;
                    }
                }
            }
        }
        assert!(hits > 20_000, "{hits}");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn an_empty_cache_takes_no_memory() {
        let cache = std::hint::black_box(RowCache::new(1 << 30));
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let kib: u64 =
            status.split_once("VmRSS:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap();
        assert!(kib < 256 << 10, "{kib} KiB");
        drop(cache);
    }

    #[test]
    fn rows_in_use_outlast_many_laps_of_others() {
        let (mut cache, row) = (RowCache::new(1 << 20), Row(vec![1; 300].into()));
        let mut misses = 0;
        for step in 0..100_000 {
            cache.put(1, &key(1000 + step), Timestamp::MIN, Some(&row));
            if cache.get(1, &key(step % 500)).is_none() {
                cache.put(1, &key(step % 500), Timestamp::MIN, Some(&row));
                misses += 1;
            }
        }
        assert!(misses < 1000, "{misses}");
    }
}
