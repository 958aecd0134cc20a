//! A join's right rows, chained by the hash of their keys. With no keys, all are in one chain.

use arrow::array::{BooleanArray, UInt32Array};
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
    links: Vec<Link>,
    _memory: MemoryReservation,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Link {
    hash: u64,
    next: u32,
}

impl Table {
    /// Its own bytes for each row: a link, a key, and up to four buckets.
    pub const ROW_BYTES: usize = 36;

    pub fn new(rows: Batch, keys: Keys, memory: MemoryReservation) -> Table {
        let mut buckets = vec![END; (rows.rows * 2).next_power_of_two()];
        let mut links: Vec<_> = keys.hashes().into_iter().map(|hash| Link { hash, next: END }).collect();
        let (nulls, mask) = (keys.nulls(), buckets.len() - 1);
        // Backwards, so that each chain lists its rows in their order.
        for (row, link) in links.iter_mut().enumerate().rev() {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                link.next = std::mem::replace(&mut buckets[link.hash as usize & mask], row as u32);
            }
        }
        Table { rows, keys, buckets, links, _memory: memory }
    }

    pub fn hashes(&self) -> impl ExactSizeIterator<Item = u64> {
        self.links.iter().map(|link| link.hash)
    }

    pub fn probe(&self, keys: Keys) -> Probe<'_> {
        let (hashes, mask) = (keys.hashes(), self.buckets.len() - 1);
        // One pass with no branches lets the processor wait for many cache misses at once.
        let mut chains: Vec<u32> = hashes.iter().map(|&hash| self.buckets[hash as usize & mask]).collect();
        if let Some(nulls) = keys.nulls() {
            chains.iter_mut().zip(&nulls).filter(|(_, valid)| !valid).for_each(|(chain, _)| *chain = END);
        }
        Probe { table: self, keys, hashes, chains, row: 0 }
    }
}

/// A walk through the matches of one batch.
pub struct Probe<'t> {
    table: &'t Table,
    keys: Keys,
    hashes: Vec<u64>,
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
        while self.row < self.chains.len() && left.len() < limit {
            let (mut chain, hash) = (self.chains[self.row], self.hashes[self.row]);
            while chain != END && left.len() < limit {
                let (found, link) = (chain, self.table.links[chain as usize]);
                chain = link.next;
                if { link.hash } == hash {
                    left.push(self.row as u32);
                    right.push(found);
                    chain = if first_only && exact { END } else { chain };
                }
            }
            self.chains[self.row] = chain;
            self.row += usize::from(chain == END);
        }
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
