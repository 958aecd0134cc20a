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

pub struct Table {
    pub rows: Batch,
    pub keys: Keys,
    /// As [`Batch::copied_row_bytes`].
    pub row_bytes: usize,
    /// The first row of each chain.
    buckets: Vec<u32>,
    spread: Spread,
    /// None where each bucket has one key and one row, which is then the match.
    links: Vec<Link>,
    _memory: MemoryReservation,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Link {
    /// As [`Spread::words`].
    word: u64,
    next: u32,
}

/// How keys map to buckets.
#[derive(Clone, Copy)]
enum Spread {
    Hashed {
        mask: usize,
    },
    /// Integers that differ only in their last byte are in a row, and the rest of the key picks where.
    Stretches {
        mask: usize,
    },
    /// Each integer from `least` on has a bucket to itself. The `last` is empty, for keys out of range.
    Direct {
        least: u64,
        last: usize,
    },
}

impl Spread {
    fn choose(keys: &Keys) -> Spread {
        let mask = (keys.0.rows * 2).next_power_of_two() - 1;
        match keys.integers().and(keys.bounds()) {
            None => Spread::Hashed { mask },
            Some([least, most]) if most.abs_diff(least) < (4 * keys.0.rows).max(DIRECT_BUCKETS) as u64 => {
                Spread::Direct { least: least as u64, last: most.abs_diff(least) as usize + 1 }
            }
            Some(_) => Spread::Stretches { mask },
        }
    }

    /// For each row, its key or its hash.
    fn words(self, keys: &Keys) -> ScalarBuffer<u64> {
        match (self, keys.integers()) {
            (Spread::Stretches { .. } | Spread::Direct { .. }, Some(integers)) => {
                integers.values().inner().clone().into()
            }
            _ => keys.hashes().into(),
        }
    }

    #[inline]
    fn bucket(self, word: u64) -> usize {
        match self {
            Spread::Hashed { mask } => word as usize & mask,
            Spread::Stretches { mask } => word.wrapping_add(hash::mix(word >> 8)) as usize & mask,
            Spread::Direct { least, last } => (word.wrapping_sub(least) as usize).min(last),
        }
    }
}

impl Table {
    /// Its own bytes for each row: a link, a key, and up to four buckets.
    pub const ROW_BYTES: usize = 36;

    pub fn new(rows: Batch, keys: Keys, memory: MemoryReservation) -> Table {
        let spread = Spread::choose(&keys);
        let (Spread::Hashed { mask: last } | Spread::Stretches { mask: last } | Spread::Direct { last, .. }) =
            spread;
        let (mut buckets, nulls) = (vec![END; last + 1], keys.nulls());
        let mut links: Vec<_> = spread.words(&keys).iter().map(|&word| Link { word, next: END }).collect();
        // Backwards, so that each chain lists its rows in their order.
        for (row, link) in links.iter_mut().enumerate().rev() {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                link.next = std::mem::replace(&mut buckets[spread.bucket(link.word)], row as u32);
            }
        }
        if matches!(spread, Spread::Direct { .. }) && links.iter().all(|link| link.next == END) {
            links = Vec::new();
        }
        Table { row_bytes: rows.copied_row_bytes(), rows, keys, buckets, spread, links, _memory: memory }
    }

    /// Leaves out each row whose key the next in its chain repeats.
    pub fn rows_with_every_key(&self) -> impl Iterator<Item = usize> {
        let is_repeated = |link: &Link| {
            self.links.get(link.next as usize).is_some_and(|next| { next.word } == { link.word })
        };
        (0..self.rows.rows).filter(move |&row| !self.links.get(row).is_some_and(is_repeated))
    }

    pub fn probe(&self, keys: Keys) -> Probe<'_> {
        let words = self.spread.words(&keys);
        // One pass with no branches lets the processor wait for many cache misses at once.
        let mut chains: Vec<u32> = words.iter().map(|&word| self.buckets[self.spread.bucket(word)]).collect();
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
        if self.row == self.chains.len() {
            return Ok(None);
        }
        let exact = self.keys.are_their_hashes();
        let pairs = if self.table.links.is_empty() {
            self.look_up(limit)
        } else {
            self.walk(limit, first_only && exact)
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

    fn walk(&mut self, limit: usize, first_only: bool) -> [Vec<u32>; 2] {
        let (mut left, mut right, mut count) = (vec![0; limit], vec![0; limit], 0);
        let (links, chains, words, mut row) =
            (&self.table.links[..], &mut self.chains[..], &self.words[..], self.row);
        while row < chains.len() && count < limit {
            let (mut chain, word) = (chains[row], words[row]);
            while chain != END && count < limit {
                let link = links[chain as usize];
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
