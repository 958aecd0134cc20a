//! `WITH RECURSIVE`. Each round is a query of its own on the same snapshot, and uses workers if it needs them.

use std::sync::Arc;

use async_stream::try_stream;
use futures::TryStreamExt;
use lg_types::{HashSet, Key, Result};
use lg_value::{Value, key};

use super::Worker;
use crate::batch::{self, Batch, Batches};
use crate::held::HeldRows;
use crate::memory;
use crate::plan::{Column, Op, Plan, Recursive, Rooted, Source};

pub fn recursive(worker: &Worker, recursive: &Recursive, plan: &Plan) -> Result<Batches> {
    let Recursive { table, columns, sources: [first, later], step, distinct } = recursive.clone();
    let mut step =
        Rooted { plan: step.compute(columns.iter().cloned().zip(later).collect()), columns: columns.clone() };
    let (site, statement) = (worker.site.clone(), worker.site.statement()?);
    super::choices::hold(&mut step, &statement);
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
            let (mut query, working) = (step.clone(), Arc::new(HeldRows::Memory(working)));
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
