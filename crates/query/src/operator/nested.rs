//! Operators that run a plan many times: for each row, or for each round of a recursion.
//!
//! Each run is a query of its own on the same snapshot. It is planned with the row's values in place, so
//! it reads only the keys that they select, and uses workers if it needs them.

use std::sync::Arc;

use arrow::array::UInt32Array;
use async_stream::try_stream;
use futures::TryStreamExt;
use lg_types::{HashSet, Key, Result};
use lg_value::{Expr, Value, key};

use super::{Worker, positions};
use crate::batch::{self, BATCH_BYTES, Batch, Batches};
use crate::memory;
use crate::plan::{Column, JoinKind, Op, Plan, Recursive, Rooted, Source, expr};

pub fn apply(worker: &Worker, kind: &JoinKind, inner: &Plan, plan: &Plan) -> Result<Batches> {
    let outer = plan.inputs[0].output.clone();
    let (passed, added): (Vec<Column>, Vec<Column>) =
        plan.output.iter().cloned().partition(|column| outer.contains(column));
    let kept = positions(&passed, &outer)?;
    let template =
        Rooted { plan: inner.clone(), columns: if kind.shows()[1] { added.clone() } else { Vec::new() } };
    let (kind, statement, mut input) =
        (kind.clone(), worker.site.statement()?, worker.start(&plan.inputs[0])?);
    Ok(Box::pin(try_stream! {
        while let Some(batch) = input.try_next().await? {
            for (row, values) in batch.to_rows(batch::types(&outer))?.into_iter().enumerate() {
                let row_bytes = batch.select(&kept).slice(row, 1).row_bytes();
                let beside = |right: Batch| -> Result<Batch> {
                    let mut both = batch.select(&kept).take(&UInt32Array::from_value(row as u32, right.rows))?;
                    both.columns.extend(right.columns);
                    Ok(both)
                };
                let mut query = template.clone();
                let value_of = |id| expr::position(id, &outer).ok().map(|at| Expr::constant(values[at].clone(), outer[at].ty.clone())).filter(|_| lg_memory::check().is_ok());
                query.plan.each_expr(&mut |expr| expr::substitute(expr, value_of));
                let (mut rows, mut matched) = (statement.nested(query), false);
                while let Some(right) = rows.try_next().await? {
                    matched = true;
                    if !kind.shows()[1] {
                        break;
                    }
                    for right in right.chunks((BATCH_BYTES / row_bytes).max(1), BATCH_BYTES) {
                        yield beside(right)?;
                    }
                }
                let filler = match kind {
                    JoinKind::Mark(_) => Value::Bool(matched),
                    JoinKind::Left if !matched => Value::Null,
                    _ => continue,
                };
                yield beside(Batch::from_rows(batch::types(&added), &[vec![filler; added.len()]])?)?;
            }
        }
    }))
}

pub fn recursive(worker: &Worker, recursive: &Recursive, plan: &Plan) -> Result<Batches> {
    let Recursive { table, columns, sources: [first, later], step, distinct } = recursive.clone();
    let step =
        Rooted { plan: step.compute(columns.iter().cloned().zip(later).collect()), columns: columns.clone() };
    let (site, statement) = (worker.site.clone(), worker.site.statement()?);
    let mut round = worker.project(&first, &plan.inputs[0])?;
    Ok(Box::pin(try_stream! {
        let (mut seen, memory) = (HashSet::default(), site.budget.reservation());
        loop {
            let mut working = Vec::new();
            while let Some(mut batch) = round.try_next().await? {
                if distinct {
                    let rows = batch.to_rows(batch::types(&columns))?;
                    batch = batch.filter(&rows.iter().map(|row| seen.insert(identity(row, &columns))).collect::<Vec<_>>().into())?;
                }
                memory.try_grow(2 * batch.bytes() + 48 * batch.rows).map_err(|_| memory::exhausted("a recursive query"))?;
                if batch.rows > 0 {
                    working.push(batch.clone());
                    yield batch;
                }
            }
            if working.is_empty() {
                break;
            }
            if !distinct {
                memory.resize(working.iter().map(Batch::bytes).sum());
            }
            let (mut query, working) = (step.clone(), Arc::new(working));
            query.plan.each_op(&mut |op| match op {
                Op::Held(held) if held.source == Source::Working(table) => held.batches = Some(working.clone()),
                _ => {}
            });
            round = statement.nested(query);
        }
    }))
}

/// Equal for rows that are not distinct.
fn identity(row: &[Value], columns: &[Column]) -> Key {
    let values: Vec<_> =
        row.iter().zip(columns).map(|(value, column)| value.comparable(&column.ty)).collect();
    key::encode(values.iter().map(|value| &**value))
}
