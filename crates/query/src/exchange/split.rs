//! Deals rows into shares by the hash of their keys.
//!
//! One batch would make 64 tiny ones, so rows are only noted as they come, and copied once there are
//! enough for each share to get a message of a useful size.

use arrow::array::Array;
use arrow::compute::interleave;
use lg_types::{Error, Result};

use crate::batch::Batch;
use crate::hash::{self, Keys};
use crate::plan::Hot;

const MESSAGE_BYTES: usize = 64 << 10;
/// All shares together. More would leave the processor's cache before it is copied.
pub const MAX_BUFFERED: usize = 4 << 20;

pub struct Splitter {
    round: u64,
    hot: Hot,
    /// The share of the worker that does the splitting.
    own: usize,
    batches: Vec<Batch>,
    /// Each share's rows, as a batch and a row in it.
    shares: Vec<Vec<(usize, usize)>>,
    bytes: usize,
}

impl Splitter {
    pub fn new(shares: usize, round: u64) -> Splitter {
        Splitter {
            round,
            hot: Hot::None,
            own: 0,
            batches: Vec::new(),
            shares: vec![Vec::new(); shares],
            bytes: 0,
        }
    }

    /// For a shuffle, in which each share is a worker.
    pub fn among_workers(workers: usize, own: usize, hot: Hot) -> Splitter {
        Splitter { hot, own, ..Splitter::new(workers, hash::SHUFFLE_ROUND) }
    }

    pub fn push(&mut self, keys: &Keys, batch: Batch) {
        let (index, count) = (self.batches.len(), self.shares.len());
        let mut copies = 0;
        for (row, hash) in keys.hashes().into_iter().enumerate() {
            match &self.hot {
                Hot::Stay(hot) if hot.contains(&hash) => self.shares[self.own].push((index, row)),
                Hot::Copy(hot) if hot.contains(&hash) => {
                    self.shares.iter_mut().for_each(|share| share.push((index, row)));
                    copies += count;
                }
                _ => self.shares[hash::share(hash, self.round, count)].push((index, row)),
            }
        }
        self.bytes += (batch.rows + copies) * batch.row_bytes().max(size_of::<(usize, usize)>());
        self.batches.push(batch);
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= (self.shares.len() * MESSAGE_BYTES).min(MAX_BUFFERED)
    }

    /// The shares that have rows.
    pub fn drain(&mut self) -> Result<Vec<(usize, Batch)>> {
        let batches = std::mem::take(&mut self.batches);
        let shares = self.shares.iter().enumerate().filter(|(_, rows)| !rows.is_empty());
        let mut dealt: Vec<_> =
            shares.map(|(share, rows)| (share, Batch { columns: Vec::new(), rows: rows.len() })).collect();
        for column in 0..batches.first().map_or(0, |batch| batch.columns.len()) {
            let pieces: Vec<&dyn Array> = batches.iter().map(|batch| &*batch.columns[column]).collect();
            for (share, batch) in &mut dealt {
                batch.columns.push(interleave(&pieces, &self.shares[*share]).map_err(Error::internal)?);
            }
        }
        self.shares.iter_mut().for_each(Vec::clear);
        self.bytes = 0;
        Ok(dealt)
    }
}
