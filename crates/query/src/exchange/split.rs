//! Deals rows into shares by their keys.
//!
//! One batch would make 64 tiny ones, so each share's rows are piled up until they make a useful frame.
//! With a grain, neighbouring keys have the same share. Rows that come in order then need no pile: each
//! stretch of them is a frame as it stands.

use arrow::array::{Array, Int64Array};
use lg_types::Result;

use super::pile::Pile;
use crate::batch::Batch;
use crate::hash::{self, Keys};
use crate::plan::Hot;

const MESSAGE_BYTES: usize = 64 << 10;
/// All shares together. More would leave the processor's cache before it is sent.
pub const MAX_BUFFERED: usize = 4 << 20;
/// A shorter stretch costs less to copy than to send as a frame of its own.
const LEAST_STRETCH_BYTES: usize = 8 << 10;

pub struct Splitter {
    round: u64,
    hot: Hot,
    /// A row with a NULL key meets no other, so any share will do.
    pub scatters_nulls: bool,
    grain: u32,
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
        Splitter { round, hot: Hot::None, scatters_nulls: false, grain: 0, own: 0, shares, bytes: 0 }
    }

    /// For a shuffle, in which each share is a worker.
    pub fn among_workers(workers: usize, own: usize, hot: Hot, grain: u32) -> Splitter {
        Splitter { hot, grain, own, ..Splitter::new(workers, hash::SHUFFLE_ROUND) }
    }

    /// Returns the stretches that were not piled up, each with its share.
    pub fn push(&mut self, keys: &Keys, batch: &Batch) -> Vec<(usize, Batch)> {
        let mut stretches = Vec::new();
        match keys.integers().filter(|_| self.grain > 0) {
            Some(keys) => stretches = self.choose_by_stretch(keys, batch),
            None => self.choose_by_hash(keys),
        }
        self.pile_up(batch);
        stretches
    }

    fn choose_by_stretch(&mut self, keys: &Int64Array, batch: &Batch) -> Vec<(usize, Batch)> {
        // What lies beneath a NULL is arbitrary, and a group of them must stay together.
        let keys = if keys.null_count() > 0 {
            keys.iter().map(|key| key.unwrap_or(0)).collect()
        } else {
            keys.values().clone()
        };
        let (grain, least_rows) = (self.grain, LEAST_STRETCH_BYTES.div_ceil(batch.row_bytes()));
        let (mut stretches, mut start) = (Vec::new(), 0);
        for stretch in keys.chunk_by(|a, b| a >> grain == b >> grain) {
            let share = hash::share_in_turn(stretch[0] >> grain, self.shares.len());
            if stretch.len() >= least_rows {
                stretches.push((share, batch.slice(start, stretch.len())));
            } else {
                self.shares[share].chosen.extend(start as u32..(start + stretch.len()) as u32);
            }
            start += stretch.len();
        }
        stretches
    }

    fn choose_by_hash(&mut self, keys: &Keys) {
        let (count, nulls) = (self.shares.len(), self.scatters_nulls.then(|| keys.nulls()).flatten());
        for (hash, row) in keys.hashes().into_iter().zip(0..) {
            match &self.hot {
                _ if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row as usize)) => {
                    self.shares[hash::share(row.into(), self.round, count)].chosen.push(row)
                }
                Hot::Stay(hot) if hot.contains(&hash) => self.shares[self.own].chosen.push(row),
                Hot::Copy(hot) if hot.contains(&hash) => {
                    self.shares.iter_mut().for_each(|share| share.chosen.push(row))
                }
                _ => self.shares[hash::share(hash, self.round, count)].chosen.push(row),
            }
        }
    }

    fn pile_up(&mut self, batch: &Batch) {
        let count = self.shares.len();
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

    #[test]
    fn a_key_has_one_share_whether_it_comes_in_a_stretch_or_alone() {
        let in_order = (-5000..5000).map(Some);
        let scattered = (0..3000).map(|row| (row % 50 > 0).then_some(row * 7919 % 10_000 - 5000));
        let keys: Int64Array = in_order.chain(scattered).collect();
        let batch = Batch { rows: keys.len(), columns: vec![std::sync::Arc::new(keys)] };
        let mut splitter = Splitter::among_workers(5, 0, Hot::None, 10);
        let (stretches, piles) = (splitter.push(&Keys(batch.clone()), &batch), splitter.drain().unwrap());
        assert_eq!((stretches.len(), piles.len()), (8, 5));
        let (mut homes, mut rows) = (std::collections::HashMap::new(), 0);
        for (share, dealt) in stretches.into_iter().chain(piles) {
            rows += dealt.rows;
            for key in Keys(dealt).integers().unwrap() {
                assert_eq!(*homes.entry(key).or_insert(share), share, "{key:?}");
            }
        }
        assert_eq!((rows, homes.len()), (13_000, 10_001));
    }
}
