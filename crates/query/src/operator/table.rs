//! A join's right rows, chained by the hash of their keys. With no keys, all are in one chain.
//!
//! Integer keys keep their neighbours among the buckets. Scans deliver neighbouring keys together, so
//! building and probing then walk memory and do not jump about.

use arrow::array::{BooleanArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::kernels::cmp;
use datafusion_execution::memory_pool::MemoryReservation;
use lg_types::{Error, Result};

use crate::batch::Batch;
use crate::hash::{self, Keys};

/// Ends a chain. No table has this many rows.
const END: u32 = u32::MAX;
/// However few its rows, a table may have this many buckets, which stay in the processor's cache.
const DIRECT_BUCKETS: usize = 1 << 14;
/// Integers that differ only in this many low bits are on one page of buckets.
const PAGE_BITS: u32 = 8;
const PAGE: usize = 1 << PAGE_BITS;
/// Pairing fewer left rows at a time would make too many small batches.
const LEAST_ROUND: usize = 256;

pub struct Table {
    pub rows: Batch,
    pub keys: Keys,
    /// As [`Batch::copied_row_bytes`].
    pub row_bytes: usize,
    /// The first row of each chain.
    buckets: Vec<u32>,
    spread: Spread,
    links: Links,
    _memory: MemoryReservation,
}

/// What follows each row in its chain.
enum Links {
    /// Each bucket has one key and one row, which is then the match.
    None,
    /// Each bucket has one key.
    Rows(Vec<u32>),
    Mixed(Vec<Link>),
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Link {
    /// As [`Spread::words`].
    word: u64,
    next: u32,
}

/// How keys map to buckets.
enum Spread {
    Hashed {
        mask: usize,
    },
    /// A page's integers are in a row, and the rest of the key picks where.
    Stretches {
        mask: usize,
    },
    /// Each integer from `least` on has a bucket to itself. The `last` is empty, for keys out of range.
    Direct {
        least: u64,
        last: usize,
    },
    /// The same, but only pages with keys take room, as for a worker's stretches of a table. The others,
    /// and the last, start at bucket 0, where one page is empty.
    Pages {
        least: u64,
        starts: Vec<u32>,
    },
}

impl Spread {
    /// Also returns the number of buckets.
    fn choose(keys: &Keys) -> (Spread, usize) {
        let (rows, hashed) = (keys.0.rows, (keys.0.rows * 2).next_power_of_two());
        let Some((integers, [least, most])) = keys.integers().zip(keys.bounds()) else {
            return (Spread::Hashed { mask: hashed - 1 }, hashed);
        };
        let (span, least) = (most.abs_diff(least) as usize, least as u64);
        if span < (4 * rows).max(DIRECT_BUCKETS) {
            return (Spread::Direct { least, last: span + 1 }, span + 2);
        }
        let pages = (span / PAGE < rows).then(|| Spread::pages(integers.values(), least, span, 3 * rows));
        pages.flatten().unwrap_or((Spread::Stretches { mask: hashed - 1 }, hashed))
    }

    /// `None` if that would take over `most` buckets.
    fn pages(keys: &[i64], least: u64, span: usize, most: usize) -> Option<(Spread, usize)> {
        let (mut starts, mut buckets) = (vec![0; span / PAGE + 2], PAGE);
        // What lies beneath a NULL may be out of range.
        for place in
            keys.iter().map(|&key| (key as u64).wrapping_sub(least) as usize).filter(|&place| place <= span)
        {
            let start = &mut starts[place / PAGE];
            if *start == 0 {
                (*start, buckets) =
                    (buckets as u32, Some(buckets + PAGE).filter(|&buckets| buckets <= most)?);
            }
        }
        Some((Spread::Pages { least, starts }, buckets))
    }

    /// For each row, its key or its hash.
    fn words(&self, keys: &Keys) -> ScalarBuffer<u64> {
        match keys.integers().filter(|_| !matches!(self, Spread::Hashed { .. })) {
            Some(integers) => integers.values().inner().clone().into(),
            None => keys.hashes().into(),
        }
    }

    /// Each word's bucket. The choice of formula is made once, outside the loop.
    fn buckets(&self, words: &[u64]) -> Vec<u32> {
        fn each(words: &[u64], bucket: impl Fn(u64) -> usize) -> Vec<u32> {
            words.iter().map(|&word| bucket(word) as u32).collect()
        }
        match *self {
            Spread::Hashed { mask } => each(words, move |word| word as usize & mask),
            Spread::Stretches { mask } => {
                each(words, move |word| word.wrapping_add(hash::mix(word >> PAGE_BITS)) as usize & mask)
            }
            Spread::Direct { least, last } => {
                each(words, move |word| (word.wrapping_sub(least) as usize).min(last))
            }
            Spread::Pages { least, ref starts } => {
                let starts = &starts[..];
                each(words, move |word| {
                    let place = word.wrapping_sub(least) as usize;
                    starts[(place / PAGE).min(starts.len() - 1)] as usize + place % PAGE
                })
            }
        }
    }
}

impl Table {
    /// Its own bytes for each row: a link, a key, and up to four buckets.
    pub const ROW_BYTES: usize = 36;

    pub fn new(rows: Batch, keys: Keys, memory: MemoryReservation) -> Table {
        let (spread, buckets) = Spread::choose(&keys);
        let (words, nulls) = (spread.words(&keys), keys.nulls());
        let (mut buckets, mut nexts) = (vec![END; buckets], spread.buckets(&words));
        // Backwards, so that each chain lists its rows in their order.
        for (row, next) in nexts.iter_mut().enumerate().rev() {
            let has_key = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            *next = if has_key { std::mem::replace(&mut buckets[*next as usize], row as u32) } else { END };
        }
        let links = match spread {
            Spread::Hashed { .. } | Spread::Stretches { .. } => {
                Links::Mixed(words.iter().zip(nexts).map(|(&word, next)| Link { word, next }).collect())
            }
            _ if nexts.iter().all(|&next| next == END) => Links::None,
            _ => Links::Rows(nexts),
        };
        Table { row_bytes: rows.copied_row_bytes(), rows, keys, buckets, spread, links, _memory: memory }
    }

    /// Leaves out each row whose key the next in its chain repeats.
    pub fn rows_with_every_key(&self) -> impl Iterator<Item = usize> {
        (0..self.rows.rows).filter(|&row| match &self.links {
            Links::None => true,
            Links::Rows(nexts) => nexts[row] == END,
            Links::Mixed(links) => {
                links.get(links[row].next as usize).is_none_or(|next| { next.word } != { links[row].word })
            }
        })
    }

    pub fn probe(&self, keys: Keys) -> Probe<'_> {
        let words = self.spread.words(&keys);
        // One pass with no branches lets the processor wait for many cache misses at once.
        let (mut chains, buckets) = (self.spread.buckets(&words), &self.buckets[..]);
        chains.iter_mut().for_each(|chain| *chain = buckets[*chain as usize]);
        if let Some(nulls) = keys.nulls() {
            chains.iter_mut().zip(&nulls).filter(|(_, valid)| !valid).for_each(|(chain, _)| *chain = END);
        }
        Probe { table: self, keys, words, chains, row: 0 }
    }
}

/// A walk through the matches of one batch.
pub struct Probe<'t> {
    table: &'t Table,
    keys: Keys,
    words: ScalarBuffer<u64>,
    /// What is left of each row's chain.
    chains: Vec<u32>,
    row: usize,
}

impl Probe<'_> {
    /// Up to `limit` more pairs of a left and a right row whose keys are equal, or `None` at the end.
    pub fn next(&mut self, limit: usize, first_only: bool) -> Result<Option<[UInt32Array; 2]>> {
        self.row += self.chains[self.row..].iter().take_while(|&&chain| chain == END).count();
        if self.row == self.chains.len() {
            return Ok(None);
        }
        let exact = self.keys.are_their_hashes();
        let pairs = match &self.table.links {
            Links::None => self.look_up(limit),
            Links::Rows(nexts) => self.walk(limit, first_only, |row, word| Link { word, next: nexts[row] }),
            Links::Mixed(links) => self.walk(limit, first_only && exact, |row, _| links[row]),
        };
        let mut pairs = pairs.map(UInt32Array::from);
        if !exact {
            for index in 0..self.keys.0.columns.len() {
                let (left, right) = (
                    self.keys.0.select(&[index]).take(&pairs[0])?,
                    self.table.keys.0.select(&[index]).take(&pairs[1])?,
                );
                pairs =
                    retain(pairs, &cmp::eq(&left.columns[0], &right.columns[0]).map_err(Error::internal)?);
            }
        }
        Ok(Some(pairs))
    }

    /// Pairs every left row with its next match, if each has one and they are within `limit`. The left rows then need
    /// no copy, as when parents meet their children. But the pairs are no longer in the left rows' order.
    pub fn next_for_all(&mut self, limit: usize) -> Option<[UInt32Array; 2]> {
        let (Links::Rows(nexts), rows) = (&self.table.links, self.chains.len()) else { return None };
        if self.row > 0 || !(LEAST_ROUND..=limit).contains(&rows) || self.chains.contains(&END) {
            return None;
        }
        let later = self.chains.iter().map(|&chain| nexts[chain as usize]).collect();
        Some([Vec::from_iter(0..rows as u32).into(), std::mem::replace(&mut self.chains, later).into()])
    }

    /// Every row writes a pair, and only a match keeps it, so no branch can be guessed wrong.
    fn look_up(&mut self, limit: usize) -> [Vec<u32>; 2] {
        let found = &self.chains[self.row..self.chains.len().min(self.row + limit)];
        let (mut left, mut right, mut count) = (vec![0; found.len()], vec![0; found.len()], 0);
        for (&partner, row) in found.iter().zip(self.row as u32..) {
            (left[count], right[count]) = (row, partner);
            count += usize::from(partner != END);
        }
        self.row += found.len();
        left.truncate(count);
        right.truncate(count);
        [left, right]
    }

    /// `link` is given a right row, and the word that led to it.
    fn walk(&mut self, limit: usize, first_only: bool, link: impl Fn(usize, u64) -> Link) -> [Vec<u32>; 2] {
        let (mut left, mut right, mut count) = (vec![0; limit], vec![0; limit], 0);
        let (chains, words, mut row) = (&mut self.chains[..], &self.words[..], self.row);
        while row < chains.len() && count < limit {
            let (mut chain, word) = (chains[row], words[row]);
            while chain != END && count < limit {
                let link = link(chain as usize, word);
                let is_equal = { link.word } == word;
                (left[count], right[count]) = (row as u32, chain);
                count += usize::from(is_equal);
                chain = if first_only && is_equal { END } else { link.next };
            }
            if chain == END {
                row += 1;
            } else {
                chains[row] = chain;
            }
        }
        self.row = row;
        left.truncate(count);
        right.truncate(count);
        [left, right]
    }

    /// Passes over the rest of the current row's matches if it is among `done`.
    pub fn skip_if(&mut self, done: &[bool]) {
        self.row += usize::from(done.get(self.row) == Some(&true));
    }
}

/// `mask` must have no NULLs.
pub fn retain(pairs: [UInt32Array; 2], mask: &BooleanArray) -> [UInt32Array; 2] {
    if mask.true_count() == mask.len() {
        return pairs;
    }
    pairs.map(|side| UInt32Array::from_iter_values(mask.values().set_indices().map(|pair| side.value(pair))))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use datafusion_execution::memory_pool::{MemoryConsumer, MemoryPool, UnboundedMemoryPool};

    use super::*;

    #[test]
    fn every_spread_of_integers_finds_each_pair_once() {
        let pool: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
        let keys = |keys: &[Option<i64>]| {
            Keys(Batch { columns: vec![Arc::new(Int64Array::from(keys.to_vec()))], rows: keys.len() })
        };
        let mut spreads = std::collections::HashSet::new();
        for (gap, copies, least) in [(0, 2, 0), (20_000, 1, i64::MIN), (20_000, 3, -30_001), (1 << 40, 2, 5)]
        {
            let key = |nth: i64| (nth % 97 > 0).then(|| least + nth / 500 * gap + nth % 500);
            let right: Vec<_> = (0..3000 * copies).map(|row| key(row / copies)).collect();
            let near = |nth| key(nth).map(|key| key.wrapping_add(nth % 5 * 150 - 300));
            let left: Vec<_> =
                (0..3600).step_by(7).map(near).chain([Some(i64::MAX), Some(i64::MIN)]).collect();
            let table = Table::new(keys(&right).0, keys(&right), MemoryConsumer::new("").register(&pool));
            spreads.insert(std::mem::discriminant(&table.spread));

            let (mut probe, mut found) = (table.probe(keys(&left)), Vec::new());
            while let Some([left, right]) = probe.next(100, false).unwrap() {
                found.extend(
                    left.values().iter().zip(right.values()).map(|(&l, &r)| (l as usize, r as usize)),
                );
            }
            let pairs = (0..left.len()).flat_map(|l| (0..right.len()).map(move |r| (l, r)));
            assert_eq!(
                found,
                Vec::from_iter(pairs.filter(|&(l, r)| left[l].is_some() && left[l] == right[r]))
            );
            let listed: std::collections::HashSet<_> =
                table.rows_with_every_key().map(|row| right[row]).collect();
            assert!(right.iter().all(|key| listed.contains(key)));
        }
        assert_eq!(spreads.len(), 3);
    }

    #[test]
    fn rounds_pair_all_left_rows_while_each_has_a_match_and_the_walk_finds_the_rest() {
        let pool: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
        let keys = |keys: Vec<i64>| {
            Keys(Batch { rows: keys.len(), columns: vec![Arc::new(Int64Array::from(keys))] })
        };
        let right = || keys((0..700).map(|row| row % 300).collect());
        let table = Table::new(right().0, right(), MemoryConsumer::new("").register(&pool));
        let mut probe = table.probe(keys((0..300).collect()));
        assert!(probe.next_for_all(299).is_none());
        let mut steps = Vec::from_iter(std::iter::from_fn(|| probe.next_for_all(300)));
        assert_eq!(steps.len(), 2);
        steps.extend(std::iter::from_fn(|| probe.next(300, false).unwrap()));
        let pairs = steps.iter().flat_map(|[left, right]| left.values().iter().zip(right.values()));
        assert!(pairs.map(|(&left, &right)| (left, right)).eq((0..700).map(|row| (row % 300, row))));
    }
}
