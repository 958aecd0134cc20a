//! Which rows a client has had, so that a query can run again and give it only the others.
//!
//! Rows come in no fixed order, so each is remembered by a hash of 128 bits. Equal rows count as often as they came.

use std::sync::Arc;

use arrow::array::UInt32Array;
use lg_types::{Error, Result, error};
use lg_value::{Expr, Type};

use crate::Engine;
use crate::batch::Batch;
use crate::hash::Keys;
use crate::plan::{Aggregate, Call, JoinKind, Op, Plan, Reduce, expr};

const MISMATCH: &str = "the query was interrupted, and gave other rows when it ran again";

pub struct Receipts {
    seeds: [u64; 2],
    pub is_steady: bool,
    /// How many it may hold.
    pub room: usize,
    /// Of the rows that earlier runs gave. Sorted.
    earlier: Arc<Vec<u128>>,
    /// Of the rows that this run has given, unless some went unrecorded.
    latest: Option<Vec<u128>>,
}

/// The receipts that one run has yet to give a row for.
pub struct Owed {
    seeds: [u64; 2],
    is_steady: bool,
    receipts: Arc<Vec<u128>>,
    /// At the first of equal receipts, how many of them have been struck out.
    struck: Vec<u32>,
    left: usize,
}

impl Receipts {
    pub fn new(engine: &Engine, plan: &Plan) -> Receipts {
        Receipts {
            seeds: [engine.host.random(), engine.host.random()],
            is_steady: is_steady(plan),
            room: (engine.receipt_bytes / size_of::<u128>()).min(u32::MAX as usize),
            earlier: Arc::default(),
            latest: Some(Vec::new()),
        }
    }

    /// Receipts that lack room are given up. The query goes on without them.
    pub fn add(&mut self, batch: &Batch) -> Result<()> {
        let Some(latest) = &mut self.latest else { return Ok(()) };
        let count = self.earlier.len() + latest.len() + batch.rows;
        let grows = latest.len() + batch.rows > latest.capacity();
        if count > self.room || grows && !lg_memory::has_room(4 * count * size_of::<u128>()) {
            self.give_up();
        } else {
            latest.extend(hashes(batch, self.seeds)?);
        }
        Ok(())
    }

    pub fn give_up(&mut self) {
        self.latest = None;
    }

    /// How many rows this run has given, if all have receipts.
    pub fn count(&self) -> Option<usize> {
        self.latest.as_ref().map(Vec::len)
    }

    /// The run is abandoned, so the next owes its rows too. False if some have no receipts.
    pub fn start_over(&mut self) -> bool {
        let Some(mut all) = self.latest.as_mut().map(std::mem::take) else { return false };
        all.extend(self.earlier.iter());
        all.sort_unstable();
        self.earlier = Arc::new(all);
        true
    }

    /// The run has ended, and the next is of other keys. It owes only what this one left.
    pub fn carry_over(&mut self, owed: &Owed) {
        let (mut left, mut first) = (Vec::with_capacity(owed.left), 0);
        for equal in owed.receipts.chunk_by(|a, b| a == b) {
            left.extend(&equal[owed.struck[first] as usize..]);
            first += equal.len();
        }
        (self.earlier, self.latest) = (Arc::new(left), Some(Vec::new()));
    }

    pub fn owed(&self) -> Owed {
        let (receipts, left) = (self.earlier.clone(), self.earlier.len());
        Owed { seeds: self.seeds, is_steady: self.is_steady, receipts, struck: vec![0; left], left }
    }
}

impl Owed {
    /// Returns the rows that have no receipt. A plan that is not steady may have another answer this time, so it
    /// must give all the old rows first.
    pub fn strike_out(&mut self, batch: Batch) -> Result<Batch> {
        if self.left == 0 {
            return Ok(batch);
        }
        let mut new = Vec::new();
        for (hash, row) in hashes(&batch, self.seeds)?.zip(0..) {
            let first = self.receipts.partition_point(|receipt| *receipt < hash);
            let struck = self.struck.get(first).map_or(0, |&struck| struck as usize);
            if self.receipts.get(first + struck) == Some(&hash) {
                self.struck[first] += 1;
                self.left -= 1;
            } else {
                new.push(row);
                if !self.is_steady {
                    self.check_settled()?;
                }
            }
        }
        if new.len() == batch.rows { Ok(batch) } else { batch.take(&UInt32Array::from(new)) }
    }

    pub fn check_settled(&self) -> Result<()> {
        if self.left == 0 { Ok(()) } else { Err(error!(SYSTEM_ERROR, "{MISMATCH}")) }
    }

    pub fn is_mismatch(error: &Error) -> bool {
        error.message == MISMATCH
    }

    /// How many rows it has struck out.
    pub fn settled(&self) -> usize {
        self.receipts.len() - self.left
    }
}

fn hashes(batch: &Batch, seeds: [u64; 2]) -> Result<impl Iterator<Item = u128> + use<>> {
    let keys = Keys::as_written(batch)?;
    let [high, low] = seeds.map(|seed| keys.seeded_hashes(seed));
    Ok(high.into_iter().zip(low).map(|(high, low)| u128::from(high) << 64 | u128::from(low)))
}

/// Whether every run on one snapshot gives the same rows, whatever the order in which its operators meet theirs.
pub fn is_steady(plan: &Plan) -> bool {
    let is_steady = |op: &Op| match op {
        // The statement reads held rows only once.
        Op::Scan(_) | Op::Held(_) | Op::Values { .. } | Op::Series { .. } => true,
        Op::Filter(_) | Op::Compute(_) | Op::Expand { .. } | Op::Union { .. } | Op::Apply { .. } => true,
        Op::Sort { keep, .. } => keep.is_none(),
        Op::Join(join) => !matches!(join.kind, JoinKind::Best { .. }),
        Op::Aggregate(Aggregate { keys, calls, .. }) => {
            keys.iter().all(|(_, key)| has_one_form(key)) && calls.iter().all(|(_, call)| ignores_order(call))
        }
        _ => false,
    };
    plan.ops().into_iter().all(is_steady) && !plan.any_expr(expr::is_volatile)
}

fn ignores_order(call: &Call) -> bool {
    match call.reduce {
        Reduce::Count | Reduce::Total => true,
        Reduce::Sum if !call.distinct && matches!(call.args[0].ty, Type::Numeric(_)) => true,
        Reduce::Sum | Reduce::Min | Reduce::Max => has_one_form(&call.args[0]),
        _ => false,
    }
}

/// Equal values of it look alike, as `1.0` and `1.00` do not.
fn has_one_form(Expr { ty, .. }: &Expr) -> bool {
    !matches!(ty, Type::Float4 | Type::Float8 | Type::Jsonb) && !lg_columns::is_packed(ty)
}

#[cfg(test)]
mod tests {
    use arrow::array::{AsArray, Int32Array};
    use arrow::datatypes::Int32Type;

    use super::*;

    fn batch(numbers: &[i32]) -> Batch {
        Batch { columns: vec![Arc::new(Int32Array::from(numbers.to_vec()))], rows: numbers.len() }
    }

    fn after(sent: &[i32], is_steady: bool) -> Receipts {
        let mut receipts =
            Receipts { seeds: [1, 2], is_steady, room: 6, earlier: Arc::default(), latest: Some(Vec::new()) };
        receipts.add(&batch(sent)).unwrap();
        assert!(receipts.start_over());
        receipts
    }

    fn new_of(owed: &mut Owed, numbers: &[i32]) -> Result<Vec<i32>> {
        Ok(owed.strike_out(batch(numbers))?.columns[0].as_primitive::<Int32Type>().values().to_vec())
    }

    #[test]
    fn a_row_is_struck_out_as_often_as_it_was_sent_even_in_a_later_slice() {
        let mut receipts = after(&[7, 3, 7, 7, 9], true);
        let mut owed = receipts.owed();
        assert_eq!(new_of(&mut owed, &[1, 7, 3, 3, 7]).unwrap(), [1, 3]);
        assert!(owed.check_settled().is_err());
        receipts.carry_over(&owed);
        let mut owed = receipts.owed();
        assert_eq!(new_of(&mut owed, &[7, 7, 3, 9]).unwrap(), [7, 3]);
        owed.check_settled().unwrap();
    }

    #[test]
    fn an_unsteady_plan_must_give_the_old_rows_first() {
        let receipts = after(&[1, 2], false);
        assert_eq!(new_of(&mut receipts.owed(), &[2, 1, 3, 1]).unwrap(), [3, 1]);
        assert!(Owed::is_mismatch(&new_of(&mut receipts.owed(), &[1, 3, 2]).unwrap_err()));
    }

    #[test]
    fn rows_past_the_room_cannot_be_owed() {
        let mut receipts = after(&[1, 2, 3, 4], true);
        receipts.add(&batch(&[5, 6, 7])).unwrap();
        assert!(!receipts.start_over());
    }
}
