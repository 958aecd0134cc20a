//! The rows of a window's partition, and which of them are in each row's frame.

use std::cmp::Ordering;
use std::ops::Range;

use lg_types::{Result, SqlState, error};
use lg_value::{Coercion, Expr, Interval, Type, Value};

use super::{at, fold};
use crate::eval::Evaluator;
use crate::plan::{Edge, Offset, SortKey};

/// A read may fail because the row is [on disk](super::pages). Whatever reads must then be able to try again.
pub trait Rows {
    fn row(&self, row: usize) -> Result<&[Value]>;
}

impl Rows for &[Vec<Value>] {
    fn row(&self, row: usize) -> Result<&[Value]> {
        Ok(&self[row])
    }
}

/// It numbers its rows from 0.
pub struct Partition<'a> {
    pub rows: &'a dyn Rows,
    pub span: Range<usize>,
    pub order: &'a [SortKey],
    pub eval: &'a Evaluator,
}

/// A row, and the number of its group of peers. Edges move little from one row to the next, so each is found by
/// walking on from where it was. The end counts as a last group.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    pub row: usize,
    pub group: usize,
}

impl Partition<'_> {
    pub fn row(&self, row: usize) -> Result<&[Value]> {
        self.rows.row(self.span.start + row)
    }

    /// Moves `cursor` on, until it `has_arrived` or is at the end.
    pub fn walk(&self, cursor: &mut Cursor, has_arrived: impl Fn(&Cursor) -> bool) -> Result<Cursor> {
        while cursor.row < self.span.len() && !has_arrived(cursor) {
            let next = cursor.row + 1;
            let is_new = next == self.span.len()
                || !self.order.is_empty() && {
                    let (a, b) = (self.row(cursor.row)?, self.row(next)?);
                    self.order.iter().any(|key| a[at(&key.expr)].compare(&b[at(&key.expr)]).is_ne())
                };
            *cursor = Cursor { row: next, group: cursor.group + usize::from(is_new) };
        }
        Ok(*cursor)
    }

    /// The first row of `group`, which is no earlier than any that `cursor` was used for.
    pub fn group_start(&self, cursor: &mut Cursor, group: usize) -> Result<usize> {
        Ok(self.walk(cursor, |at| at.group >= group)?.row)
    }

    pub fn frame(
        &self,
        edges: &[Edge; 2],
        cursors: &mut [Cursor; 2],
        current: Cursor,
    ) -> Result<Range<usize>> {
        let start = self.edge(&edges[0], &mut cursors[0], current, false)?;
        Ok(start..self.edge(&edges[1], &mut cursors[1], current, true)?.max(start))
    }

    /// The first row that an edge names, or with `past`, the row after the last.
    fn edge(&self, edge: &Edge, cursor: &mut Cursor, current: Cursor, past: bool) -> Result<usize> {
        let moved = |from: usize, offset: &Offset| -> Result<usize> {
            let by = self.row(current.row)?[at(&offset.amount)].as_int().unwrap_or(0) as isize;
            Ok((from + usize::from(past)).saturating_add_signed(if offset.behind { -by } else { by }))
        };
        match edge {
            Edge::Unbounded => Ok(if past { self.span.len() } else { 0 }),
            Edge::Rows(offset) => Ok(moved(current.row, offset)?.min(self.span.len())),
            Edge::Groups(offset) => self.group_start(cursor, moved(current.group, offset)?),
            Edge::Range { offset, shift } => {
                self.range_edge(offset, shift, &mut cursor.row, self.row(current.row)?, past)
            }
        }
    }

    fn range_edge(
        &self,
        offset: &Offset,
        shift: &Expr,
        edge: &mut usize,
        row: &[Value],
        past: bool,
    ) -> Result<usize> {
        let key = &self.order[0];
        let widened = |row: &[Value]| {
            row[at(&key.expr)].clone().cast(
                &key.expr.ty,
                &shift.ty.base(),
                Coercion::Explicit,
                &self.eval.context,
            )
        };
        let amount = match row[at(&offset.amount)].clone() {
            Value::Interval(span) if key.expr.ty == Type::Time => {
                Interval { months: 0, days: 0, ..span }.into()
            }
            amount => amount,
        };
        let own = widened(row)?;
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
        let is_before = |other: usize| -> Result<bool> {
            let other = widened(self.row(other)?).unwrap_or_default();
            let order = match &target {
                Some(target) => fold::compare(key, &other, target),
                None if other.is_null() => fold::compare(key, &other, &own),
                // The target lies beyond every value.
                None if offset.behind => Ordering::Greater,
                None => Ordering::Less,
            };
            Ok(order.is_lt() || past && order.is_eq())
        };
        // As in PostgreSQL it never moves back, though at a month's end the target can.
        while *edge < self.span.len() && is_before(*edge)? {
            *edge += 1;
        }
        Ok(*edge)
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
