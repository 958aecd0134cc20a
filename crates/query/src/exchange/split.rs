//! Deals rows into shares by their keys.
//!
//! One batch would make 64 tiny ones, so each share's rows are piled up until they make a useful frame.
//! With a grain, neighbouring keys have the same share. Rows that come in order then need no pile: each
//! stretch of them is a frame as it stands.

use std::sync::Arc;

use arrow::array::{Array, Int64Array, make_array};
use lg_columns::Coded;
use lg_columns::symbols::Symbols;
use lg_types::Result;

use super::pile::{Pile, Source};
use crate::batch::Batch;
use crate::hash::{self, Keys};
use crate::plan::Steering;

const MESSAGE_BYTES: usize = 64 << 10;
/// All shares together. More would leave the processor's cache before it is sent.
pub const MAX_BUFFERED: usize = 4 << 20;
/// A shorter stretch costs less to copy than to send as a frame of its own.
const LEAST_STRETCH_BYTES: usize = 8 << 10;
/// More would make the frames too small, so text with yet other symbols is decoded.
const MOST_LOTS: usize = 4;

pub struct Splitter {
    round: u64,
    steering: Steering,
    /// A row with a NULL key meets no other, so any share will do.
    pub scatters_nulls: bool,
    grain: u32,
    /// The share of the worker that does the splitting.
    own: usize,
    /// Keys spread evenly over these, each of which names a share. Without them, over the shares themselves.
    slots: Option<Vec<usize>>,
    /// Each share's rows in the batch at hand.
    chosen: Vec<Vec<u32>>,
    lots: Vec<Lot>,
    bytes: usize,
}

/// The piled rows whose columns have the same symbols.
struct Lot {
    /// `None` while it is empty.
    symbols: Option<Vec<Option<Arc<Symbols>>>>,
    shares: Vec<Share>,
}

#[derive(Default)]
struct Share {
    piles: Vec<Pile>,
    rows: usize,
    /// How many rows it had when it was last drained.
    usual: usize,
}

impl Splitter {
    pub fn new(shares: usize, round: u64) -> Splitter {
        let (chosen, lots) = (vec![Vec::new(); shares], Vec::new());
        Splitter {
            round,
            steering: Steering::None,
            scatters_nulls: false,
            grain: 0,
            own: 0,
            slots: None,
            chosen,
            lots,
            bytes: 0,
        }
    }

    /// For a shuffle, in which each share is a worker.
    pub fn among_workers(workers: usize, own: usize, steering: Steering, grain: u32) -> Splitter {
        Splitter { steering, grain, own, ..Splitter::new(workers, hash::SHUFFLE_ROUND) }
    }

    pub fn with_slots(self, slots: Vec<usize>) -> Splitter {
        Splitter { slots: Some(slots), ..self }
    }

    /// Returns the stretches that were not piled up, each with its share.
    pub fn push(&mut self, keys: &Keys, batch: &Batch) -> Vec<(usize, Batch)> {
        let mut stretches = Vec::new();
        match keys.integers().filter(|_| self.grain > 0) {
            Some(keys) => stretches = self.choose_by_stretch(keys, batch),
            None => self.choose_by_hash(keys),
        }
        if self.chosen.iter().any(|chosen| !chosen.is_empty()) {
            self.pile_up(batch);
        }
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
            let (number, count) = (stretch[0] >> grain, self.chosen.len());
            let share = match (&self.steering, &self.slots) {
                (Steering::Home(homes), _) => {
                    homes.worker(number << grain, count, |own| hash::share_in_turn(number, own))
                }
                (_, Some(slots)) => slots[hash::share_in_whole_turns(number, slots.len())],
                (_, None) => hash::share_in_turn(number, count),
            };
            if stretch.len() >= least_rows {
                stretches.push((share, batch.slice(start, stretch.len())));
            } else {
                self.chosen[share].extend(start as u32..(start + stretch.len()) as u32);
            }
            start += stretch.len();
        }
        stretches
    }

    fn choose_by_hash(&mut self, keys: &Keys) {
        let (count, nulls) = (self.chosen.len(), self.scatters_nulls.then(|| keys.nulls()).flatten());
        let ordinals = if let Steering::Home(_) = self.steering { keys.ordinals() } else { Vec::new() };
        let share = |hash| match &self.slots {
            Some(slots) => slots[hash::share(hash, self.round, slots.len())],
            None => hash::share(hash, self.round, count),
        };
        for (hash, row) in keys.hashes().into_iter().zip(0..) {
            match &self.steering {
                _ if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row as usize)) => {
                    self.chosen[share(row.into())].push(row)
                }
                Steering::Stay(hot) if hot.contains(&hash) => self.chosen[self.own].push(row),
                Steering::Copy(hot) if hot.contains(&hash) => {
                    self.chosen.iter_mut().for_each(|chosen| chosen.push(row))
                }
                Steering::Home(homes) => {
                    let choose = |own| hash::share(hash, self.round, own);
                    self.chosen[homes.worker(ordinals[row as usize], count, choose)].push(row)
                }
                _ => self.chosen[share(hash)].push(row),
            }
        }
    }

    fn pile_up(&mut self, batch: &Batch) {
        let symbols =
            Vec::from_iter(batch.columns.iter().map(|column| Some(Coded::of(column)?.symbols().clone())));
        let suits = |lot: &Lot| lot.symbols.as_ref().is_none_or(|own| *own == symbols);
        let (count, place) = (self.chosen.len(), self.lots.iter().position(suits).unwrap_or(self.lots.len()));
        if place >= MOST_LOTS && symbols.iter().any(Option::is_some) {
            let columns = batch.columns.iter().map(|column| make_array(column.to_data())).collect();
            return self.pile_up(&Batch { columns, rows: batch.rows });
        }
        if place == self.lots.len() {
            self.lots.push(Lot { symbols: None, shares: (0..count).map(|_| Share::default()).collect() });
        }
        self.lots[place].symbols = Some(symbols);
        let (columns, row_bytes) =
            (Vec::from_iter(batch.columns.iter().map(|column| Source::new(column))), batch.row_bytes());
        let shares = self.lots[place].shares.iter_mut().zip(&mut self.chosen);
        for (Share { piles, rows, usual }, chosen) in shares.filter(|(_, chosen)| !chosen.is_empty()) {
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
        self.bytes >= (self.chosen.len() * MESSAGE_BYTES).min(MAX_BUFFERED)
    }

    /// The shares that have rows. One with coded text may come more than once.
    pub fn drain(&mut self) -> Result<Vec<(usize, Batch)>> {
        self.bytes = 0;
        let finish = |(number, share): (usize, &mut Share)| {
            share.usual = std::mem::take(&mut share.rows);
            let columns = share.piles.drain(..).map(Pile::finish).collect::<Result<_>>()?;
            Ok((number, Batch { columns, rows: share.usual }))
        };
        self.lots.iter_mut().for_each(|lot| lot.symbols = None);
        let shares = self.lots.iter_mut().flat_map(|lot| lot.shares.iter_mut().enumerate());
        shares.filter(|(_, share)| share.rows > 0).map(finish).collect()
    }
}

#[cfg(test)]
mod tests {
    use lg_types::NodeId;

    use super::*;
    use crate::exchange::codec::tests::{coded, sample};
    use crate::site::Roster;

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
    fn each_of_50_nodes_gets_an_even_part_of_a_shuffle_among_64_workers() {
        let roster = Roster { nodes: (0..=50).map(NodeId).collect(), workers: 64 };
        let keys = Int64Array::from_iter_values(-10_000..610 * 256 - 10_000);
        let batch = Batch { rows: keys.len(), columns: vec![Arc::new(keys)] };
        for grain in [0, 8] {
            let mut splitter =
                Splitter::among_workers(64, 0, Steering::None, grain).with_slots(roster.even_slots());
            let (mut dealt, mut rows) = (splitter.push(&Keys(batch.clone()), &batch), [0; 51]);
            dealt.extend(splitter.drain().unwrap());
            dealt.iter().for_each(|(worker, own)| rows[roster.place(*worker).0] += own.rows);
            assert!(rows.iter().all(|own| own * 50 < batch.rows * 116 / 100), "{rows:?}");
        }
    }

    #[test]
    fn text_keeps_its_own_symbols_however_many_tables_meet() {
        let (mut batch, mut splitter) = (sample(3000).0.select(&[5, 6]), Splitter::new(3, 1));
        batch.columns.push(Arc::new(Int64Array::from_iter_values(0..3000)));
        let (mut rng, mut dealt) = (fastrand::Rng::with_seed(1), Vec::new());
        for part in batch.clone().chunks(50, usize::MAX) {
            let like = ["tea", "crate", "жж", " of ", "1", "ea"].get(rng.usize(..7));
            let part = like.map_or(part.clone(), |like| coded(&part, like));
            splitter.push(&Keys(part.select(&[2])), &part);
            dealt.extend((rng.u8(..12) == 0).then(|| splitter.drain().unwrap()));
        }
        dealt.push(splitter.drain().unwrap());
        let (mut seen, mut still_coded) = (Vec::new(), 0);
        for (_, share) in dealt.concat() {
            still_coded += Coded::of(&share.columns[0]).map_or(0, Coded::len);
            let rows = Vec::from_iter(
                Keys(share.select(&[2])).integers().unwrap().values().iter().map(|&row| row as u32),
            );
            assert_eq!(share.plain().unwrap().columns, batch.take(&rows.clone().into()).unwrap().columns);
            seen.extend(rows);
        }
        seen.sort_unstable();
        assert!(seen.into_iter().eq(0..3000) && still_coded > 1000, "{still_coded}");
    }

    #[test]
    fn a_key_has_one_share_whether_it_comes_in_a_stretch_or_alone() {
        let in_order = (-5000..5000).map(Some);
        let scattered = (0..3000).map(|row| (row % 50 > 0).then_some(row * 7919 % 10_000 - 5000));
        let keys: Int64Array = in_order.chain(scattered).collect();
        let batch = Batch { rows: keys.len(), columns: vec![Arc::new(keys)] };
        let mut splitter = Splitter::among_workers(5, 0, Steering::None, 10);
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
