//! The operators' own definitions, for a caller that has a few rows and no batches.

use lg_types::Result;
use lg_value::{Context, Expr, Type, Value};

use super::accumulator;
use super::expand::Set;
pub use super::fold::compare;
use super::frame::Partition;
use super::window::Calls;
use crate::batch::Batch;
use crate::eval::Evaluator;
use crate::plan::{Call, Op, SetCall};

/// What a call reads of each row.
pub fn inputs(call: &Call) -> impl Iterator<Item = &Expr> {
    call.args.iter().chain(call.order.iter().map(|key| &key.expr))
}

/// A call's value for each of `count` groups. `rows` have its [`inputs`], and `groups` has each one's group.
pub fn reduce(
    call: &Call,
    ty: &Type,
    (groups, count): (&[usize], usize),
    rows: &[Vec<Value>],
    context: Context,
) -> Result<Vec<Value>> {
    let mut accumulator = accumulator::new(call, ty, &Evaluator { context, system: None })?;
    accumulator.add(groups, count, &Batch::from_rows(inputs(call).map(|input| &input.ty), rows)?.columns)?;
    lg_columns::to_values(ty, &accumulator.finish(count)?)
}

/// For each row, the values of a window's calls. `rows` have those of the operator's expressions, and come sorted.
pub fn window(mut op: Op, rows: &[Vec<Value>], context: Context) -> Result<Vec<Vec<Value>>> {
    for (position, expr) in op.exprs_mut().into_iter().enumerate() {
        *expr = Expr::column(position, expr.ty.clone());
    }
    let Op::Window(window) = &op else { unreachable!("the caller saw a window") };
    let eval = &Evaluator { context, system: None };
    let (mut calls, mut all) = (Calls::new(window, eval)?, Vec::new());
    for rows in rows.chunk_by(|a, b| (0..window.partition.len()).all(|key| a[key].compare(&b[key]).is_eq())) {
        let partition = Partition { rows: &rows, span: 0..rows.len(), order: &window.order, eval };
        calls.restart();
        for row in 0..rows.len() {
            let mut results = Vec::new();
            lg_memory::check().and(calls.compute(&partition, row, &mut results))?;
            all.push(results);
        }
    }
    Ok(all)
}

/// The first `most` items of a set, whose arguments `value` computes.
pub fn items(
    call: &SetCall,
    value: impl Fn(&Expr) -> Result<Value>,
    most: usize,
    context: Context,
) -> Result<Vec<Value>> {
    let (mut call, mut row) = (call.clone(), Vec::new());
    let args = match &mut call {
        SetCall::Series(args) => &mut args[..],
        SetCall::Unnest(array) => std::slice::from_mut(array),
    };
    for (position, arg) in args.iter_mut().enumerate() {
        row.push(value(arg)?);
        *arg = Expr::column(position, arg.ty.clone());
    }
    Ok(Set::new(call)?.items(&row, &Evaluator { context, system: None })?.take(most).collect())
}
