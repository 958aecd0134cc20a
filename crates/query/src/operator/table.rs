//! A join's right rows, chained by the hash of their keys. With no keys, all are in one chain.
//!
//! Integer keys that lie close together are not hashed: they keep their order among the buckets. Scans
//! deliver neighbouring keys together, so building and probing then walk memory and do not jump about.

use arrow::array::{BooleanArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::kernels::cmp;
use datafusion_execution::memory_pool::MemoryReservation;
use lg_types::{Error, Result};

use crate::batch::Batch;
use crate::hash::Keys;

/// Ends a chain. No table has this many rows.
const END: u32 = u32::MAX;

pub struct Table {
    pub rows: Batch,
    pub keys: Keys,
    /// The first row of each chain.
    buckets: Vec<u32>,
    spread: Spread,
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
    /// A key's bucket is its distance from `least`, shifted. The `last` is empty, for keys out of range.
    Ordered {
        least: u64,
        shift: u32,
        last: usize,
    },
}

impl Spread {
    /// The table has one of `shares` shares of all keys, so its own are that much farther apart.
    fn choose(keys: &Keys, shares: usize) -> Spread {
        let buckets = (keys.0.rows * 2).next_power_of_two();
        let ordered = keys.integers().and(keys.bounds()).and_then(|[least, most]| {
            let range = most.wrapping_sub(least) as u64;
            let shift = u64::BITS - (range / buckets as u64).leading_zeros();
            // However the keys cluster, a chain then has only a few different ones.
            let is_dense = least <= most && shift <= (4 * shares).ilog2();
            is_dense.then(|| Spread::Ordered {
                least: least as u64,
                shift,
                last: (range >> shift) as usize + 1,
            })
        });
        ordered.unwrap_or(Spread::Hashed { mask: buckets - 1 })
    }

    /// For each row, its key or its hash.
    fn words(self, keys: &Keys) -> ScalarBuffer<u64> {
        match (self, keys.integers()) {
            (Spread::Ordered { .. }, Some(integers)) => integers.values().inner().clone().into(),
            _ => keys.hashes().into(),
        }
    }

    #[inline]
    fn bucket(self, word: u64) -> usize {
        match self {
            Spread::Hashed { mask } => word as usize & mask,
            Spread::Ordered { least, shift, last } => {
                ((word.wrapping_sub(least) >> shift) as usize).min(last)
            }
        }
    }
}

impl Table {
    /// Its own bytes for each row: a link, a key, and up to four buckets.
    pub const ROW_BYTES: usize = 36;

    pub fn new(rows: Batch, keys: Keys, shares: usize, memory: MemoryReservation) -> Table {
        let spread = Spread::choose(&keys, shares);
        let (Spread::Hashed { mask: last } | Spread::Ordered { last, .. }) = spread;
        let (mut buckets, nulls) = (vec![END; last + 1], keys.nulls());
        let mut links: Vec<_> = spread.words(&keys).iter().map(|&word| Link { word, next: END }).collect();
        // Backwards, so that each chain lists its rows in their order.
        for (row, link) in links.iter_mut().enumerate().rev() {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                link.next = std::mem::replace(&mut buckets[spread.bucket(link.word)], row as u32);
            }
        }
        Table { rows, keys, buckets, spread, links, _memory: memory }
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
        let (mut left, mut right) = (Vec::with_capacity(limit), Vec::with_capacity(limit));
        let (links, chains, words, mut row) =
            (&self.table.links[..], &mut self.chains[..], &self.words[..], self.row);
        while row < chains.len() && left.len() < limit {
            let (mut chain, word) = (chains[row], words[row]);
            while chain != END && left.len() < limit {
                let (found, link) = (chain, links[chain as usize]);
                chain = link.next;
                if { link.word } == word {
                    left.push(row as u32);
                    right.push(found);
                    chain = if first_only && exact { END } else { chain };
                }
            }
            if chain == END {
                row += 1;
            } else {
                chains[row] = chain;
            }
        }
        self.row = row;
        let mut pairs = [left, right].map(UInt32Array::from);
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
