//! Window functions. Rows are sorted by partition and order, and each partition is held in memory.

use std::collections::VecDeque;

use async_stream::try_stream;
use futures::TryStreamExt;
use lg_types::Result;
use lg_value::{Type, Value};

use super::fold::Fold;
use super::frame::{self, Partition};
use super::{Turn, Worker, at, flatten, map, sort};
use crate::batch::{self, Batch, Batches};
use crate::memory;
use crate::plan::{Op, Plan, SortKey, Window, WindowCall, WindowFunction};

pub fn window(worker: &Worker, plan: &Plan) -> Result<Batches> {
    if let Op::Window(window) = &plan.op {
        window
            .calls
            .iter()
            .flat_map(|(_, call)| &call.frame)
            .try_for_each(|edge| frame::check(edge, &worker.site.eval))?;
    }
    let (Op::Window(window), exprs) = flatten(plan, 0)? else { unreachable!("the caller saw a window") };
    let types: Vec<Type> = exprs.iter().map(|expr| expr.ty.clone()).collect();
    let (site, eval) = (worker.site.clone(), worker.site.eval.clone());
    // The window's own expressions go before the input's columns.
    let input = map(worker.start(&plan.inputs[0])?, move |batch| {
        Ok(Batch { columns: [eval.project(&exprs, &batch)?.columns, batch.columns].concat(), ..batch })
    });
    let keys = window.partition.iter().cloned().map(SortKey::ascending).chain(window.order.clone()).collect();
    let all_types = types.iter().chain(batch::types(&plan.inputs[0].output)).cloned().collect();
    let mut sorted = sort::sort(worker, input, all_types, keys, None)?;
    Ok(Box::pin(try_stream! {
        let (mut waiting, mut partition, mut results) = (VecDeque::new(), Vec::<Vec<Value>>::new(), VecDeque::new());
        let (mut ended, mut turn) = (false, Turn::new());
        while !ended {
            let batch = sorted.try_next().await?;
            ended = batch.is_none();
            let rows = batch.as_ref().map(|batch| batch.to_rows(&types)).transpose()?.unwrap_or_default();
            for row in rows.into_iter().map(Some).chain(ended.then_some(None)) {
                let continues = |row: &Vec<Value>| window.partition.iter().all(|key| row[at(key)].is_same(&partition[0][at(key)], &key.ty));
                if !partition.is_empty() && !row.as_ref().is_some_and(continues) {
                    results.extend(Partition::new(&window.order, &partition, &site.eval).compute(&window, &mut turn).await?);
                    partition.clear();
                }
                partition.extend(row);
            }
            if let Some(mut batch) = batch {
                let memory = site.budget.reservation();
                let bytes = 2 * batch.bytes() + batch.rows * (types.len() + window.calls.len() + 2) * size_of::<Value>();
                memory.try_grow(bytes).map_err(|_| memory::exhausted("a window's partition"))?;
                batch.columns.drain(..types.len());
                waiting.push_back((batch, memory));
            }
            while let Some((mut batch, _)) = waiting.pop_front_if(|(batch, _)| batch.rows <= results.len()) {
                let own: Vec<_> = results.drain(..batch.rows).collect();
                batch.columns.extend(Batch::from_rows(window.calls.iter().map(|(column, _)| &column.ty), &own)?.columns);
                yield batch;
            }
        }
    }))
}

impl Partition<'_> {
    /// For each row, the result of each call.
    async fn compute(&self, window: &Window, turn: &mut Turn) -> Result<Vec<Vec<Value>>> {
        let mut results = vec![Vec::with_capacity(window.calls.len()); self.rows.len()];
        for (column, call) in &window.calls {
            let fold = match call.function {
                WindowFunction::Reduce(reduce) => Some(Fold::new(reduce, &call.args, &column.ty, self.eval)?),
                _ => None,
            };
            // `ntile` starts at the first row that says how many tiles there are.
            let is_blank = |row: &&Vec<Value>| {
                call.function == WindowFunction::Ntile && row[at(&call.args[0])].is_null()
            };
            let blank = self.rows.iter().take_while(is_blank).count();
            // While a frame only grows at its end, the last row's state carries on.
            let (mut state, mut folded) = (Value::Null, 0..0);
            for (row, result) in results.iter_mut().enumerate() {
                let Some(fold) = &fold else {
                    result.push(if row < blank {
                        Value::Null
                    } else {
                        self.position_function(call, row, blank)?
                    });
                    continue;
                };
                let frame = self.frame(&call.frame, row)?;
                if frame.start != folded.start || frame.end < folded.end {
                    (state, folded) = (Value::Null, frame.start..frame.start);
                }
                for values in &self.rows[folded.end..frame.end] {
                    if call.filter.as_ref().is_none_or(|filter| values[at(filter)] == Value::Bool(true)) {
                        fold.step(
                            &mut state,
                            &call.args.iter().map(|arg| values[at(arg)].clone()).collect::<Vec<_>>(),
                        )?;
                    }
                }
                folded = frame;
                result.push(fold.finish(state.clone())?);
                turn.share().await;
            }
        }
        Ok(results)
    }

    fn position_function(&self, call: &WindowCall, row: usize, blank: usize) -> Result<Value> {
        let (count, group) = (self.rows.len(), self.groups[row]);
        let arg = |row: usize, index: usize| &self.rows[row][at(&call.args[index])];
        let value_at = |row: Option<usize>| row.map_or(Value::Null, |row| arg(row, 0).clone());
        let counted = |n: usize| Value::Int(n as i64 + 1);
        let positive = |value: &Value, state| match value.as_int() {
            Some(..=0) => Err(lg_types::Error::new(
                state,
                "the argument of ntile or nth_value must be greater than zero",
            )),
            n => Ok(n.map(|n| n as usize)),
        };
        Ok(match call.function {
            WindowFunction::RowNumber => counted(row),
            WindowFunction::Rank => counted(self.starts[group]),
            WindowFunction::DenseRank => counted(group),
            WindowFunction::PercentRank => (self.starts[group] as f64 / (count - 1).max(1) as f64).into(),
            WindowFunction::CumeDist => (self.starts[group + 1] as f64 / count as f64).into(),
            WindowFunction::Ntile => {
                positive(arg(blank, 0), lg_types::SqlState::INVALID_NTILE)?.map_or(Value::Null, |tiles| {
                    // The first tiles take one of the rows that are left over.
                    let (size, larger, row) = (count / tiles, count % tiles, row - blank);
                    counted(if row < larger * (size + 1) { row / (size + 1) } else { (row - larger) / size })
                })
            }
            WindowFunction::Lead => arg(row, 1).as_int().map_or(Value::Null, |ahead| {
                let other = row.checked_add_signed(ahead as isize).filter(|&other| other < count);
                other.map_or(arg(row, 2), |other| arg(other, 0)).clone()
            }),
            WindowFunction::Last => value_at(self.frame(&call.frame, row)?.next_back()),
            WindowFunction::Nth | WindowFunction::Reduce(_) => {
                let (mut frame, place) = (
                    self.frame(&call.frame, row)?,
                    positive(arg(row, 1), lg_types::SqlState::INVALID_NTH_VALUE)?,
                );
                value_at(place.and_then(|place| frame.nth(place - 1)))
            }
        })
    }
}
