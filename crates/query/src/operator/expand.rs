//! Set-returning functions. They are lazy, so a long series takes no more memory than a short one.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use async_stream::try_stream;
use futures::{StreamExt, TryStreamExt, stream};
use lg_types::{Error, Result, error};
use lg_value::typing::Typer;
use lg_value::{Expr, Type, Value};

use super::{Worker, at, flatten, fold, positions};
use crate::batch::{BATCH_BYTES, BATCH_ROWS, Batch, Batches};
use crate::eval::Evaluator;
use crate::plan::{Column, Op, Plan, SetCall, expr};

/// One of `shares` equal stretches of a series.
pub fn series(column: &Column, [start, step]: [i64; 2], count: u64, [share, shares]: [usize; 2]) -> Batches {
    let [from, to] =
        [share, share + 1].map(|share| (u128::from(count) * share as u128 / shares as u128) as u64);
    let held = lg_columns::data_type(&column.ty);
    let batch = move |first: u64| {
        let places = first..to.min(first.saturating_add(BATCH_ROWS as u64));
        // Every item fits, though the product on the way may not.
        let items = Int64Array::from_iter_values(
            places.map(|place| start.wrapping_add(step.wrapping_mul(place as i64))),
        );
        let rows = items.len();
        Ok(Batch {
            columns: vec![
                arrow::compute::cast(&(Arc::new(items) as ArrayRef), &held).map_err(Error::internal)?,
            ],
            rows,
        })
    };
    stream::iter((from..to).step_by(BATCH_ROWS)).map(batch).boxed()
}

pub fn expand(worker: &Worker, plan: &Plan) -> Result<Batches> {
    let types: Vec<Type> = plan.op.defined().iter().map(|column| column.ty.clone()).collect();
    let (Op::Expand { calls, .. }, exprs) = flatten(plan, 0)? else {
        unreachable!("the caller saw an expansion")
    };
    let copies = copy_numbers(&plan.op);
    let sets = calls.into_iter().map(|(_, call)| Set::new(call)).collect::<Result<Vec<_>>>()?;
    let (eval, arg_types): (_, Vec<_>) =
        (worker.site.eval.clone(), exprs.iter().map(|expr| expr.ty.clone()).collect());
    let mut input = worker.start_with(exprs, &plan.inputs[0])?;
    // Above all, an array or a document must not be copied for each of its items.
    let mut columns = plan.inputs[0].output.clone();
    columns.retain(|column| plan.output.iter().any(|wanted| wanted.id == column.id));
    let passed = positions(&columns, &plan.inputs[0].output)?;
    columns.extend(plan.op.defined().into_iter().cloned());
    let kept = positions(&plan.output, &columns)?;
    Ok(Box::pin(try_stream! {
        while let Some(mut batch) = input.try_next().await? {
            let args = Batch { columns: batch.columns.drain(..arg_types.len()).collect(), ..batch };
            let batch = batch.select(&passed);
            if let Some(numbers) = &copies {
                let count = numbers.len();
                for batch in batch.clone().chunks(BATCH_ROWS / count, BATCH_BYTES / count * batch.row_bytes() / batch.copied_row_bytes()) {
                    let sources = (0..batch.rows as u32).flat_map(|row| std::iter::repeat_n(row, count));
                    let mut copied = batch.take(&Vec::from_iter(sources).into())?;
                    copied.columns.push(Arc::new(Int64Array::from(numbers.repeat(batch.rows))));
                    yield copied.select(&kept);
                }
                continue;
            }
            let args = args.to_rows(&arg_types)?;
            let limit = (BATCH_BYTES / batch.copied_row_bytes()).clamp(1, BATCH_ROWS / 8);
            let (mut sources, mut rows) = (Vec::new(), Vec::new());
            for (source, args) in args.iter().enumerate() {
                let mut items = sets.iter().map(|set| set.items(args, &eval)).collect::<Result<Vec<_>>>()?;
                for ordinal in 1i64.. {
                    let next: Vec<Option<Value>> = items.iter_mut().map(Iterator::next).collect();
                    if next.iter().all(Option::is_none) {
                        break;
                    }
                    rows.push(next.into_iter().map(Value::from).chain([ordinal.into()]).collect());
                    sources.push(source as u32);
                    if rows.len() == limit {
                        yield widen(&batch, &mut sources, &types, &mut rows)?.select(&kept);
                    }
                }
            }
            yield widen(&batch, &mut sources, &types, &mut rows)?.select(&kept);
        }
    }))
}

/// Its items, if it only makes a few numbered copies of each row, as several `DISTINCT` calls do.
fn copy_numbers(op: &Op) -> Option<Vec<i64>> {
    const MAX_COPIES: i64 = 64;
    let Op::Expand { calls, ordinal: None } = op else { return None };
    let [(Column { ty: Type::Int8, .. }, SetCall::Series(args))] = &calls[..] else { return None };
    let [Some(1), Some(last @ 1..=MAX_COPIES), Some(1)] =
        args.each_ref().map(|arg| expr::as_constant(arg)?.as_int())
    else {
        return None;
    };
    Some((1..=last).collect())
}

/// Empties `sources` and `rows` into a batch.
fn widen(input: &Batch, sources: &mut Vec<u32>, types: &[Type], rows: &mut Vec<Vec<Value>>) -> Result<Batch> {
    let mut batch = input.take(&std::mem::take(sources).into())?;
    batch.columns.extend(Batch::from_rows(types, &std::mem::take(rows))?.columns);
    Ok(batch)
}

pub(super) enum Set {
    /// Where its arguments are, and the sum of an item and the step.
    Series([usize; 3], Expr),
    Unnest(usize),
}

impl Set {
    pub fn new(call: SetCall) -> Result<Set> {
        Ok(match call {
            SetCall::Unnest(array) => Set::Unnest(at(&array)),
            SetCall::Series(args) => {
                let operands = vec![Expr::column(0, args[0].ty.clone()), Expr::column(1, args[2].ty.clone())];
                Set::Series(args.each_ref().map(at), Typer::default().call("+", operands)?)
            }
        })
    }

    pub fn items<'a>(
        &'a self,
        row: &'a [Value],
        eval: &'a Evaluator,
    ) -> Result<Box<dyn Iterator<Item = Value> + Send + 'a>> {
        let (args, add) = match self {
            Set::Unnest(array) => {
                return Ok(Box::new(row[*array].as_array().unwrap_or_default().iter().cloned()));
            }
            Set::Series(args, add) => (args.map(|position| &row[position]), add),
        };
        let [start, stop, step] = args;
        let direction = fold::sign(step);
        let first = Some(start.clone()).filter(|_| !args.iter().any(|arg| arg.is_null()));
        if first.is_some() && direction.is_eq() {
            return Err(error!(INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
        }
        // A sum that overflows is past the end.
        let items =
            std::iter::successors(first, move |item| eval.value(add, &[item.clone(), step.clone()]).ok());
        Ok(Box::new(items.take_while(move |item| item.compare(stop) != direction)))
    }
}
