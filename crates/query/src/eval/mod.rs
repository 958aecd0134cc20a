//! Computes expressions over batches.
//!
//! `lg_value` defines every operator, one row at a time. A [`kernels`] function is only a faster way to
//! the same answer, and declines whatever it is not sure of, overflow included. Kernels also compute both
//! sides of a `CASE` or `OR`, so after any error the whole expression is run again row by row, and that
//! run decides the result or the error.

mod decimal;
mod digits;
mod kernels;
mod search;
#[cfg(test)]
mod tests;
mod text;
mod time;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Datum, UInt32Array};
use arrow::compute;
use arrow::datatypes::{DataType, Decimal128Type};
use lg_columns::{Builder, Reader};
use lg_types::{Error, Result};
use lg_value::{Context, Env, Expr, Kind, Type, Value};

pub use self::digits::Digits;
use crate::System;
use crate::batch::{self, BATCH_BYTES, Batch};
use crate::memory;
use crate::plan::expr::{self, ONLY_ROW};

/// The most that a column of some part of an expression may take. Past it, the whole is computed row by row.
const MAX_PART_BYTES: usize = 8 * BATCH_BYTES;
/// Arrow counts a column's bytes in 31 bits.
const MAX_COLUMN_BYTES: usize = 1 << 30;

#[derive(Clone)]
pub struct Evaluator {
    pub context: Context,
    /// Only at the gateway.
    pub system: Option<Arc<dyn System>>,
}

/// A value for each row, or one for all. A numeric of any type may be a `Decimal128` here, if its
/// values share a scale and fit.
#[derive(Clone)]
struct Vector {
    array: ArrayRef,
    constant: bool,
}

impl Datum for Vector {
    fn get(&self) -> (&dyn Array, bool) {
        (&self.array, self.constant)
    }
}

impl Vector {
    fn full(self, rows: usize) -> Result<ArrayRef> {
        if !self.constant {
            return Ok(self.array);
        }
        lg_memory::reserve(batch::bytes(&self.array) * rows)?;
        compute::take(&self.array, &UInt32Array::from_value(0, rows), None).map_err(Error::internal)
    }
}

impl Evaluator {
    pub fn is_stable(&self, external: usize) -> bool {
        external != ONLY_ROW && self.system.is_some()
    }

    pub fn value(&self, expr: &Expr, row: &[Value]) -> Result<Value> {
        let column = |position: usize| {
            row.get(position).cloned().ok_or_else(|| Error::internal("a column is missing"))
        };
        expr.eval(&Row { evaluator: self, column, lent: row })
    }

    /// A column for each expression, in the Arrow type of its SQL type.
    pub fn project(&self, exprs: &[Expr], batch: &Batch) -> Result<Batch> {
        let columns = exprs.iter().map(|expr| conform(self.loose(expr, batch)?, &expr.ty));
        let result = Batch { columns: columns.collect::<Result<_>>()?, rows: batch.rows };
        // Columns may share their bytes now, and whatever comes next copies each.
        match result.bytes() {
            ..=MAX_PART_BYTES => Ok(result),
            bytes => lg_memory::reserve(bytes).map(|()| result),
        }
    }

    /// One column that a [`Reader`] can read, though maybe not in its type's usual form.
    pub fn loose(&self, expr: &Expr, batch: &Batch) -> Result<ArrayRef> {
        if !expr::is_volatile(expr)
            && let Ok(vector) = self.vector(expr, batch)
        {
            return vector.full(batch.rows);
        }
        let mut types = vec![None; batch.columns.len()];
        expr.any(&mut |part| {
            expr::as_column(part).inspect(|&position| types[position] = Some(part.ty.clone()));
            false
        });
        self.by_row(expr, &types, &batch.clone().plain()?.columns, batch.rows, MAX_COLUMN_BYTES)
    }

    /// Where the condition is true. It has no NULLs.
    pub fn mask(&self, condition: &Expr, batch: &Batch) -> Result<BooleanArray> {
        let result = self.loose(condition, batch)?;
        let result = result.as_boolean();
        Ok(if result.null_count() > 0 { compute::prep_null_mask_filter(result) } else { result.clone() })
    }

    /// The `kept` columns of the rows that pass every condition.
    pub fn filter(&self, conditions: &[Expr], batch: &Batch, kept: &[usize]) -> Result<Batch> {
        let (mut batch, mut passing) = (batch.clone(), None::<BooleanArray>);
        for condition in conditions {
            // Testing a rejected row again is cheaper than copying the rest, unless that test can fail or is slow.
            if !is_cheap(condition)
                && let Some(passing) = passing.take()
            {
                batch = batch.filter(&passing)?;
            }
            let own = self.mask(condition, &batch)?;
            passing =
                Some(passing.map_or_else(|| own.clone(), |earlier| (earlier.values() & own.values()).into()));
        }
        passing.map_or_else(|| Ok(batch.select(kept)), |passing| batch.select(kept).filter(&passing))
    }

    fn vector(&self, expr: &Expr, batch: &Batch) -> Result<Vector> {
        lg_memory::check()?;
        let array = match &expr.kind {
            Kind::Column(position) => lg_columns::plain(&batch.columns[*position])?,
            Kind::Const(value) => {
                let array = decimal::constant(value)
                    .map_or_else(|| lg_columns::from_values(&expr.ty, [value]), Ok)?;
                return Ok(Vector { array, constant: true });
            }
            _ => {
                let args = expr.args.iter().map(|arg| self.vector(arg, batch)).collect::<Result<Vec<_>>>()?;
                let varies = args.iter().any(|arg| !arg.constant);
                match varies.then(|| kernels::apply(expr, &args, batch.rows, &self.context)).flatten() {
                    Some(array) => array,
                    None => self.without_kernel(expr, args, batch.rows)?,
                }
            }
        };
        Ok(Vector { array, constant: false })
    }

    /// Runs only the top operator row by row.
    fn without_kernel(&self, expr: &Expr, args: Vec<Vector>, rows: usize) -> Result<ArrayRef> {
        let leaf = |(position, arg): (usize, &Expr)| match arg.kind {
            Kind::Const(_) => arg.clone(),
            _ => Expr::column(position, arg.ty.clone()),
        };
        let top =
            Expr::new(expr.kind.clone(), expr.ty.clone(), expr.args.iter().enumerate().map(leaf).collect());
        let types: Vec<_> = top.args.iter().map(|arg| expr::as_column(arg).map(|_| arg.ty.clone())).collect();
        self.by_row(
            &top,
            &types,
            &args.into_iter().map(|arg| arg.array).collect::<Vec<_>>(),
            rows,
            MAX_PART_BYTES,
        )
    }

    /// `types` has those of the columns that `expr` reads.
    fn by_row(
        &self,
        expr: &Expr,
        types: &[Option<Type>],
        columns: &[ArrayRef],
        rows: usize,
        most_bytes: usize,
    ) -> Result<ArrayRef> {
        let readers = types
            .iter()
            .zip(columns)
            .map(|(ty, array)| ty.as_ref().map(|ty| Reader::new(ty, array)).transpose());
        let readers = readers.collect::<Result<Vec<_>>>()?;
        let expr = expr.settled(rows, &[]);
        // A join or a set repeats an array for many rows, and it is then unpacked only for the first.
        let is_array = |position: &usize| types[*position].as_ref().is_some_and(|ty| ty.element().is_some());
        let packed = |position: usize| Some((position, columns[position].as_binary_opt::<i32>()?));
        let arrays = Vec::from_iter((0..types.len()).filter(is_array).filter_map(packed));
        let mut lent = vec![Value::Null; arrays.last().map_or(0, |(last, _)| last + 1)];
        let (mut builder, mut bytes) = (Builder::new(&expr.ty, rows), 0);
        for index in 0..rows {
            lg_memory::check()?;
            if bytes > most_bytes {
                return Err(memory::exhausted("a column of results"));
            }
            let column = |position: usize| {
                readers[position].as_ref().map_or(Ok(Value::Null), |reader| reader.value(index))
            };
            for &(position, packed) in &arrays {
                let at = |row| packed.is_valid(row).then(|| packed.value(row));
                if index == 0 || at(index) != at(index - 1) {
                    lent[position] = column(position)?;
                }
            }
            let value = expr.eval(&Row { evaluator: self, column, lent: &lent })?;
            bytes += value.bytes();
            builder.push(&value)?;
        }
        Ok(builder.finish())
    }
}

fn is_cheap(condition: &Expr) -> bool {
    !condition.any(&mut |part| {
        matches!(part.kind, Kind::Call(_) | Kind::External(_) | Kind::Cast(_) | Kind::Arithmetic(_))
    })
}

/// The same values in the usual form of `ty`, which they must fit.
pub fn conform(array: ArrayRef, ty: &Type) -> Result<ArrayRef> {
    match (array.data_type(), lg_columns::data_type(ty)) {
        (own, usual) if *own == usual => Ok(array),
        (DataType::Decimal128(_, own), usual @ DataType::Decimal128(_, scale)) if *own == scale => {
            Ok(Arc::new(array.as_primitive::<Decimal128Type>().clone().with_data_type(usual)))
        }
        _ => {
            let (reader, mut builder) = (Reader::new(ty, &array)?, Builder::new(ty, array.len()));
            (0..array.len()).try_for_each(|row| builder.push_ref(reader.get(row)?))?;
            Ok(builder.finish())
        }
    }
}

struct Row<'a, F> {
    evaluator: &'a Evaluator,
    column: F,
    /// Those of the columns that are at hand. NULL stands for any other.
    lent: &'a [Value],
}

impl<F: Fn(usize) -> Result<Value>> Env for Row<'_, F> {
    fn column(&self, position: usize) -> Result<Value> {
        (self.column)(position)
    }

    fn lend(&self, position: usize) -> Option<&Value> {
        self.lent.get(position).filter(|value| !value.is_null())
    }

    fn params(&self) -> &[Value] {
        &[]
    }

    fn context(&self) -> &Context {
        &self.evaluator.context
    }

    fn external(&self, id: usize, args: &[Expr]) -> Result<Value> {
        let args = args.iter().map(|arg| arg.eval(self)).collect::<Result<Vec<_>>>()?;
        match &self.evaluator.system {
            _ if id == ONLY_ROW => expr::only_row(&args),
            Some(system) => system.call(id, &args),
            None => Err(Error::internal("a worker was asked to call the session")),
        }
    }
}
