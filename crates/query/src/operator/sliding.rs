//! An aggregate over a frame that moves forwards, in a few steps a row however wide the frame is.
//!
//! The frame has two parts. Rows join the newer one, which is a running state. They leave the older one, which has a
//! state for each of its tails, so nothing is ever subtracted. Once that is used up, the whole frame takes its place.

use std::ops::Range;

use lg_types::{Result, shrunk};
use lg_value::{Type, Value};

use super::at;
use super::fold::Fold;
use super::frame::Partition;
use crate::eval::Evaluator;
use crate::plan::{Call, Reduce, WindowCall};

/// A frame of floats up to this wide is summed in order each time, which gives PostgreSQL's last digits.
const ORDERED_FLOATS: usize = 100;
/// So many of the longest tails are kept, and of the shorter ones one in so many, from which the rest are made again.
const STRIDE: usize = 1024;

pub struct Sliding<'a> {
    call: &'a WindowCall,
    fold: Fold,
    /// Combines two states. Without it, the result is as large as the frame, and folding that again costs no more.
    merge: Option<Fold>,
    /// The widest frame that is folded again instead.
    refolded: usize,
    /// With their first rows. The shortest is first.
    tails: Vec<(usize, Value)>,
    /// Of the last frame.
    first: usize,
    newer: Value,
    newer_rows: Range<usize>,
}

impl<'a> Sliding<'a> {
    pub fn new(reduce: Reduce, call: &'a WindowCall, ty: &Type, eval: &Evaluator) -> Result<Sliding<'a>> {
        let state = [lg_value::Expr::column(0, ty.clone())];
        let merge = Call::new(reduce, Vec::new()).merge().map(|merge| Fold::new(merge, &state, ty, eval));
        let rounds = matches!(reduce, Reduce::Sum | Reduce::Moments)
            && matches!(call.args[0].ty, Type::Float4 | Type::Float8);
        Ok(Sliding {
            call,
            fold: Fold::new(reduce, &call.args, ty, eval)?,
            merge: merge.transpose()?,
            refolded: if rounds { ORDERED_FLOATS } else { 2 },
            tails: Vec::new(),
            first: 0,
            newer: Value::Null,
            newer_rows: 0..0,
        })
    }

    /// Forgets every row before `first`, as at the start of a partition.
    pub fn start_at(&mut self, first: usize) {
        self.tails.clear();
        (self.first, self.newer, self.newer_rows) = (first, Value::Null, first..first);
    }

    pub fn over(&mut self, rows: &Partition, frame: Range<usize>) -> Result<Value> {
        if frame.start < self.first || frame.end < self.newer_rows.end {
            self.start_at(frame.start);
        } else if frame.start > self.newer_rows.start {
            let has_tails = frame.len() > self.refolded && self.merge.is_some();
            self.start_at(if has_tails { frame.end } else { frame.start });
        }
        self.first = frame.start;
        while self.tails.pop_if(|(row, _)| *row < frame.start).is_some() {}
        let stride = shrunk(STRIDE, 2);
        for row in (frame.start..self.tails.last().map_or(self.newer_rows.start, |(row, _)| *row)).rev() {
            let mut tail = Value::Null;
            step(&self.fold, self.call, &mut tail, rows.row(row)?)?;
            if let Some(((_, later), merge)) = self.tails.last().zip(self.merge.as_ref()) {
                merge.step(&mut tail, std::slice::from_ref(later))?;
            }
            self.tails.pop_if(|(row, _)| *row > frame.start + stride && !row.is_multiple_of(stride));
            self.tails.push((row, tail));
        }
        for row in self.newer_rows.end..frame.end {
            step(&self.fold, self.call, &mut self.newer, rows.row(row)?)?;
            self.newer_rows.end = row + 1;
        }
        self.fold.finish(match self.tails.last().map(|(_, tail)| tail.clone()).zip(self.merge.as_ref()) {
            Some((mut all, merge)) => {
                merge.step(&mut all, std::slice::from_ref(&self.newer)).map(|()| all)?
            }
            None => self.newer.clone(),
        })
    }
}

fn step(fold: &Fold, call: &WindowCall, state: &mut Value, row: &[Value]) -> Result<()> {
    lg_memory::check()?;
    match &call.args[..] {
        _ if call.filter.as_ref().is_some_and(|filter| row[at(filter)] != Value::Bool(true)) => Ok(()),
        [only] => fold.step(state, std::slice::from_ref(&row[at(only)])),
        args => fold.step(state, &args.iter().map(|arg| row[at(arg)].clone()).collect::<Vec<_>>()),
    }
}
