//! Deals rows into shares by the hash of their keys.
//!
//! One batch would make 64 tiny ones, so each share's rows are piled up until they make a useful frame.

use lg_types::Result;

use super::pile::Pile;
use crate::batch::Batch;
use crate::hash::{self, Keys};
use crate::plan::Hot;

const MESSAGE_BYTES: usize = 64 << 10;
/// All shares together. More would leave the processor's cache before it is sent.
pub const MAX_BUFFERED: usize = 4 << 20;

pub struct Splitter {
    round: u64,
    hot: Hot,
    /// The share of the worker that does the splitting.
    own: usize,
    shares: Vec<Share>,
    bytes: usize,
}

#[derive(Default)]
struct Share {
    /// Its rows in the batch at hand.
    chosen: Vec<u32>,
    piles: Vec<Pile>,
    rows: usize,
    /// How many rows it had when it was last drained.
    usual: usize,
}

impl Splitter {
    pub fn new(shares: usize, round: u64) -> Splitter {
        let shares = (0..shares).map(|_| Share::default()).collect();
        Splitter { round, hot: Hot::None, own: 0, shares, bytes: 0 }
    }

    /// For a shuffle, in which each share is a worker.
    pub fn among_workers(workers: usize, own: usize, hot: Hot) -> Splitter {
        Splitter { hot, own, ..Splitter::new(workers, hash::SHUFFLE_ROUND) }
    }

    pub fn push(&mut self, keys: &Keys, batch: &Batch) {
        let count = self.shares.len();
        for (hash, row) in keys.hashes().into_iter().zip(0..) {
            match &self.hot {
                Hot::Stay(hot) if hot.contains(&hash) => self.shares[self.own].chosen.push(row),
                Hot::Copy(hot) if hot.contains(&hash) => {
                    self.shares.iter_mut().for_each(|share| share.chosen.push(row))
                }
                _ => self.shares[hash::share(hash, self.round, count)].chosen.push(row),
            }
        }
        let (columns, row_bytes): (Vec<_>, _) =
            (batch.columns.iter().map(|column| column.to_data()).collect(), batch.row_bytes());
        for Share { chosen, piles, rows, usual } in
            self.shares.iter_mut().filter(|share| !share.chosen.is_empty())
        {
            if *rows == 0 {
                let room = chosen.len().max((*usual + *usual / 8).min(MAX_BUFFERED / row_bytes / count * 2));
                *piles = columns.iter().map(|column| Pile::new(column, room)).collect();
            }
            piles.iter_mut().zip(&columns).for_each(|(pile, column)| pile.add(column, chosen));
            (*rows, self.bytes) = (*rows + chosen.len(), self.bytes + chosen.len() * row_bytes);
            chosen.clear();
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= (self.shares.len() * MESSAGE_BYTES).min(MAX_BUFFERED)
    }

    /// The shares that have rows.
    pub fn drain(&mut self) -> Result<Vec<(usize, Batch)>> {
        self.bytes = 0;
        let finish = |(number, share): (usize, &mut Share)| {
            share.usual = std::mem::take(&mut share.rows);
            let columns = share.piles.drain(..).map(Pile::finish).collect::<Result<_>>()?;
            Ok((number, Batch { columns, rows: share.usual }))
        };
        self.shares.iter_mut().enumerate().filter(|(_, share)| share.rows > 0).map(finish).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::exchange::codec::tests::sample;

    #[test]
    fn each_share_gets_its_rows_in_order() {
        let ((batch, _), mut splitter) = (sample(300), Splitter::new(5, 1));
        let keys = Keys(batch.select(&[3]));
        for start in [0, 100, 200] {
            splitter.push(&Keys(keys.0.slice(start, 100)), &batch.slice(start, 100));
        }
        let shares = splitter.drain().unwrap();
        assert_eq!(shares.len(), 5);
        for (share, dealt) in shares {
            let own: Vec<_> =
                keys.hashes().into_iter().map(|hash| hash::share(hash, 1, 5) == share).collect();
            assert_eq!(dealt.columns, batch.filter(&own.into()).unwrap().columns);
        }
    }
}
