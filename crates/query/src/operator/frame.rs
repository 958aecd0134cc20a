//! The rows of a window's partition, and which of them are in each row's frame.

use std::cmp::Ordering;
use std::ops::Range;

use lg_types::{Result, SqlState, error};
use lg_value::{Coercion, Expr, Interval, Type, Value};

use super::{at, fold};
use crate::eval::Evaluator;
use crate::plan::{Edge, Offset, SortKey};

pub struct Partition<'a> {
    pub rows: &'a [Vec<Value>],
    pub eval: &'a Evaluator,
    order: &'a [SortKey],
    /// Each row's group of peers, and where each group starts. The end counts as a last start.
    pub groups: Vec<usize>,
    pub starts: Vec<usize>,
}

impl<'a> Partition<'a> {
    pub fn new(order: &'a [SortKey], rows: &'a [Vec<Value>], eval: &'a Evaluator) -> Partition<'a> {
        let (mut groups, mut starts) = (Vec::new(), vec![0]);
        for peers in
            rows.chunk_by(|a, b| order.iter().all(|key| a[at(&key.expr)].compare(&b[at(&key.expr)]).is_eq()))
        {
            groups.resize(groups.len() + peers.len(), starts.len() - 1);
            starts.push(groups.len());
        }
        Partition { order, rows, eval, groups, starts }
    }

    pub fn frame(&self, [first, last]: &[Edge; 2], row: usize) -> Result<Range<usize>> {
        let (start, end) = (self.edge(first, row, false)?, self.edge(last, row, true)?);
        Ok(start..end.max(start))
    }

    /// The first row that an edge names, or with `past`, the row after the last.
    fn edge(&self, edge: &Edge, row: usize, past: bool) -> Result<usize> {
        let moved = |from: usize, offset: &Offset, limit: usize| {
            let by = self.rows[row][at(&offset.amount)].as_int().unwrap_or(0) as isize;
            (from + usize::from(past)).saturating_add_signed(if offset.behind { -by } else { by }).min(limit)
        };
        Ok(match edge {
            Edge::Unbounded if past => self.rows.len(),
            Edge::Unbounded => 0,
            Edge::Rows(offset) => moved(row, offset, self.rows.len()),
            Edge::Groups(offset) => self.starts[moved(self.groups[row], offset, self.starts.len() - 1)],
            Edge::Range { offset, shift } => self.range_edge(offset, shift, row, past)?,
        })
    }

    fn range_edge(&self, offset: &Offset, shift: &Expr, row: usize, past: bool) -> Result<usize> {
        let key = &self.order[0];
        let widened = |row: &[Value]| {
            row[at(&key.expr)].clone().cast(
                &key.expr.ty,
                &shift.ty.base(),
                Coercion::Explicit,
                &self.eval.context,
            )
        };
        let amount = match self.rows[row][at(&offset.amount)].clone() {
            Value::Interval(span) if key.expr.ty == Type::Time => {
                Interval { months: 0, days: 0, ..span }.into()
            }
            amount => amount,
        };
        let own = widened(&self.rows[row])?;
        let is_nan = |value: &Value| matches!(value, Value::Float(float) if float.is_nan());
        let target = match self.eval.value(shift, &[own.clone(), amount]) {
            // An infinite distance back from infinity reaches every number.
            Ok(target) if is_nan(&target) && !is_nan(&own) => {
                Some(Value::Float(if past == key.descending { f64::NEG_INFINITY } else { f64::INFINITY }))
            }
            Ok(target) => Some(target),
            Err(cause)
                if [SqlState::NUMERIC_OUT_OF_RANGE, SqlState::DATETIME_OVERFLOW].contains(&cause.state) =>
            {
                // A float's edge becomes an infinity, beyond which NaN lies.
                let infinity =
                    if offset.behind == key.descending { f64::INFINITY } else { f64::NEG_INFINITY };
                matches!(own, Value::Float(_)).then_some(Value::Float(infinity))
            }
            Err(cause) => return Err(cause),
        };
        Ok(self.rows.partition_point(|other| {
            let other = widened(other).unwrap_or_default();
            let order = match &target {
                Some(target) => fold::compare(key, &other, target),
                None if other.is_null() => fold::compare(key, &other, &own),
                // The target lies beyond every value.
                None if offset.behind => Ordering::Greater,
                None => Ordering::Less,
            };
            order.is_lt() || past && order.is_eq()
        }))
    }
}

/// An offset is the same for every row, so it is checked before any is read.
pub fn check(edge: &Edge, eval: &Evaluator) -> Result<()> {
    let (Edge::Rows(offset) | Edge::Groups(offset) | Edge::Range { offset, .. }) = edge else {
        return Ok(());
    };
    let amount = eval.value(&offset.amount, &[])?;
    match amount {
        Value::Null => Err(error!(NULL_NOT_ALLOWED, "a frame's offset must not be null")),
        Value::Float(float) if float.is_nan() => {
            Err(error!(INVALID_FRAME_SIZE, "a frame's offset must be a number"))
        }
        _ if fold::sign(&amount).is_lt() => {
            Err(error!(INVALID_FRAME_SIZE, "a frame's offset must not be negative"))
        }
        _ => Ok(()),
    }
}
