//! The window functions that only look back, computed on columns as sorted rows pass. They hold no partition.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::{cmp, zip::zip};
use lg_types::{Error, Result};
use lg_value::{Expr, Type};

use super::at;
use crate::batch::{self, Batch};
use crate::hash::Keys;
use crate::plan::{Window, WindowFunction, expr};

/// Each batch is copied together with this many earlier rows.
const MAX_LAG: usize = 64;

#[derive(Clone, Copy)]
enum Call {
    /// One of [`Ranking::counts`].
    Count(usize),
    /// With the positions of its value and its default.
    Lag { rows: usize, value: usize, default: usize },
}

pub struct Ranking {
    calls: Vec<Call>,
    keys: [Vec<Expr>; 2],
    /// Of the columns that the window reads, which begin each batch.
    types: Vec<Type>,
    /// As many of the last rows as any call looks back, and at least one.
    earlier: Option<Batch>,
    /// The last row's number, rank and dense rank.
    counts: [i64; 3],
}

impl Ranking {
    /// `None` if a call needs more. `flat` is `window`, flattened.
    pub fn new(window: &Window, flat: &Window, types: &[Type]) -> Option<Ranking> {
        let calls =
            window.calls.iter().zip(&flat.calls).map(|((column, call), (_, flat))| match call.function {
                WindowFunction::RowNumber => Some(Call::Count(0)),
                WindowFunction::Rank => Some(Call::Count(1)),
                WindowFunction::DenseRank => Some(Call::Count(2)),
                WindowFunction::Lead => {
                    let rows =
                        usize::try_from(expr::as_constant(&call.args[1])?.as_int()?.checked_neg()?).ok()?;
                    let is_alike = |nth: usize| {
                        lg_columns::data_type(&call.args[nth].ty) == lg_columns::data_type(&column.ty)
                    };
                    let (value, default) = (at(&flat.args[0]), at(&flat.args[2]));
                    (rows <= MAX_LAG && is_alike(0) && is_alike(2)).then_some(Call::Lag {
                        rows,
                        value,
                        default,
                    })
                }
                _ => None,
            });
        let keys = [flat.partition.clone(), flat.order.iter().map(|key| key.expr.clone()).collect()];
        Some(Ranking {
            calls: calls.collect::<Option<_>>()?,
            keys,
            types: types.into(),
            earlier: None,
            counts: [0; 3],
        })
    }

    /// Puts the calls' results after the input's own columns.
    pub fn rank(&mut self, mut batch: Batch) -> Result<Batch> {
        let rows = batch.rows;
        let read = Batch { columns: batch.columns.drain(..self.types.len()).collect(), rows };
        let lag = |call: &Call| if let Call::Lag { rows, .. } = call { *rows } else { 0 };
        let behind = self.calls.iter().map(lag).fold(1, usize::max);
        // No call shows what stands in for the rows before the first.
        let earlier = self.earlier.take().map_or_else(|| read.take(&vec![0; behind].into()), Ok)?;
        let all = Batch::concat(vec![earlier, read.clone()], &batch::schema(&self.types))?;
        self.earlier = Some(all.slice(rows, behind));

        let [partitions, peers] =
            self.keys.each_ref().map(|keys| changes(keys, &all.slice(behind - 1, rows + 1)));
        let mut counts = [(); 3].map(|()| Vec::with_capacity(rows));
        for (is_first, is_new) in partitions?.iter().zip(&peers?) {
            self.counts = match self.counts {
                [number, ..] if is_first || number == 0 => [1; 3],
                [number, _, dense] if is_new => [number + 1, number + 1, dense + 1],
                [number, rank, dense] => [number + 1, rank, dense],
            };
            counts.iter_mut().zip(self.counts).for_each(|(column, count)| column.push(count));
        }
        let counts = counts.map(Int64Array::from);
        for call in &self.calls {
            batch.columns.push(match *call {
                Call::Count(nth) => Arc::new(counts[nth].clone()) as ArrayRef,
                Call::Lag { rows: back, value, default } => {
                    let has_row = BooleanArray::from_unary(&counts[0], |number| number as usize > back);
                    zip(&has_row, &all.columns[value].slice(behind - back, rows), &read.columns[default])
                        .map_err(Error::internal)?
                }
            });
        }
        Ok(batch)
    }
}

/// For each row but the first, whether its `keys` differ from those of the row before.
pub fn changes(keys: &[Expr], batch: &Batch) -> Result<BooleanBuffer> {
    let (rows, columns) = (batch.rows - 1, batch.select(&Vec::from_iter(keys.iter().map(at))));
    let Keys(comparable) = Keys::new(keys.iter().map(|key| &key.ty), &columns)?;
    comparable.columns.iter().try_fold(BooleanBuffer::new_unset(rows), |any, key| {
        Ok(&any | cmp::distinct(&key.slice(0, rows), &key.slice(1, rows)).map_err(Error::internal)?.values())
    })
}
