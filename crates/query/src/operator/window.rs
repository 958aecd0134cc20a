//! Window functions. Rows are sorted by partition and order, and each partition is held in [`Pages`],
//! unless a [`Ranking`] will do.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use async_stream::try_stream;
use datafusion_execution::memory_pool::{GreedyMemoryPool, MemoryPool};
use futures::future::ready;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use lg_columns::Builder;
use lg_types::{Result, shrunk};
use lg_value::{Type, Value};

use super::frame::{self, Cursor, Partition};
use super::pages::Pages;
use super::ranking::{self, Ranking};
use super::sliding::Sliding;
use super::{Turn, Worker, at, flatten, map, sort};
use crate::batch::{self, BATCH_BYTES, BATCH_ROWS, Batch, Batches};
use crate::eval::Evaluator;
use crate::plan::{Column, Op, Plan, SortKey, Window, WindowCall, WindowFunction};

/// Room for the pages that small partitions lie in, even if the sorts beneath have taken all that the query may have.
const ASSURED_BYTES: usize = 8 << 20;
/// For one row, a call reads on both sides of its two edges, and one more value.
const PAGES_PER_CALL: usize = 5;

pub fn window(worker: &Worker, plan: &Plan) -> Result<Batches> {
    let (Op::Window(planned), (Op::Window(window), exprs)) = (&plan.op, flatten(plan, 0)?) else {
        unreachable!("the caller saw a window")
    };
    planned
        .calls
        .iter()
        .flat_map(|(_, call)| &call.frame)
        .try_for_each(|edge| frame::check(edge, &worker.site.eval))?;
    let types: Vec<Type> = exprs.iter().map(|expr| expr.ty.clone()).collect();
    let (site, input) = (worker.site.clone(), worker.start_with(exprs, &plan.inputs[0])?);
    let keys = window.partition.iter().cloned().map(SortKey::ascending).chain(window.order.clone()).collect();
    let all_types = Vec::from_iter(types.iter().chain(batch::types(&plan.inputs[0].output)).cloned());
    let sorted = sort::sort(worker, input, all_types.clone(), keys, None)?;
    if let Some(mut ranking) = Ranking::new(planned, &window, &types) {
        return Ok(map(sorted.try_filter(|batch| ready(batch.rows > 0)).boxed(), move |batch| {
            ranking.rank(batch)
        }));
    }
    let no_room: Arc<dyn MemoryPool> = Arc::new(GreedyMemoryPool::new(0));
    let pool = shrunk(site.budget.assuring(ASSURED_BYTES), no_room);
    let disk = site.engine.spill_disk.clone();
    let mut pages = Pages::new(&all_types, types.len(), least_resident(&window), pool, disk);
    let cut = |batch: Batch| stream::iter(batch.chunks(shrunk(BATCH_ROWS / 4, 1), BATCH_BYTES / 4).map(Ok));
    Ok(Box::pin(try_stream! {
        for await batch in partitions(&window, &site.eval, sorted.map_ok(cut).try_flatten().boxed(), &mut pages) {
            yield batch?;
        }
        site.spilled.fetch_add(pages.spilled_bytes(), Relaxed);
    }))
}

fn least_resident(window: &Window) -> usize {
    3 + PAGES_PER_CALL * window.calls.len()
}

/// Puts results beside their rows. They leave as they are made, since each may be as large as its partition.
fn partitions(
    window: &Window,
    eval: &Evaluator,
    mut sorted: Batches,
    pages: &mut Pages,
) -> impl Stream<Item = Result<Batch>> {
    try_stream! {
        let (mut calls, mut turn, mut last_row) = (Calls::new(window, eval)?, Turn::new(), None::<Batch>);
        let mut builders = Vec::from_iter(window.calls.iter().map(|(column, _)| Builder::new(&column.ty, 0)));
        let (mut results, mut start, mut given, mut bytes, mut has_ended) = (Vec::new(), 0, 0, 0, false);
        while !has_ended {
            let mut ends = Vec::new();
            if let Some(batch) = sorted.try_next().await? {
                let keys = batch.select(&Vec::from_iter(0..window.partition.iter().map(|key| at(key) + 1).max().unwrap_or(0)));
                let before = last_row.replace(keys.slice(keys.rows - 1, 1)).unwrap_or_else(|| keys.slice(0, 1));
                let both = before.columns.into_iter().zip(keys.columns).map(|(a, b)| lg_columns::concat(&[a, b]));
                let keys = Batch { columns: both.collect::<Result<_>>()?, rows: batch.rows + 1 };
                ends.extend(ranking::changes(&window.partition, &keys)?.set_indices().map(|row| pages.end() + row));
                pages.push(batch).await?;
            } else {
                has_ended = true;
                ends.extend(last_row.is_some().then(|| pages.end()));
            }
            for end in ends {
                calls.restart();
                for row in start..end {
                    let mut compute = |rows: &Pages| {
                        let partition = Partition { rows, span: start..end, order: &window.order, eval };
                        calls.compute(&partition, row - start, &mut results)
                    };
                    while let Err(error) = compute(pages) {
                        pages.fetch_missing(error).await?;
                    }
                    for (builder, value) in builders.iter_mut().zip(&results) {
                        bytes += value.bytes();
                        builder.push(value)?;
                    }
                    if row + 1 == pages.page_end(row) || bytes >= BATCH_BYTES {
                        let mut batch = pages.others(given..row + 1).await?;
                        batch.columns.extend(builders.iter_mut().map(Builder::finish));
                        (given, bytes) = (row + 1, 0);
                        pages.forget_before(start.min(row));
                        yield batch;
                    }
                    turn.share().await;
                }
                start = end;
            }
        }
    }
}

/// What a window's calls keep from one row of a partition to the next.
pub struct Calls<'a> {
    current: Cursor,
    each: Vec<(&'a WindowCall, [Cursor; 2], Option<Sliding<'a>>)>,
}

impl<'a> Calls<'a> {
    pub fn new(window: &'a Window, eval: &Evaluator) -> Result<Calls<'a>> {
        let of = |(column, call): &'a (Column, WindowCall)| {
            let aggregate = match call.function {
                WindowFunction::Reduce(reduce) => Some(Sliding::new(reduce, call, &column.ty, eval)?),
                _ => None,
            };
            Ok((call, Default::default(), aggregate))
        };
        Ok(Calls { current: Cursor::default(), each: window.calls.iter().map(of).collect::<Result<_>>()? })
    }

    /// Call it before each partition.
    pub fn restart(&mut self) {
        self.current = Cursor::default();
        for (_, cursors, aggregate) in &mut self.each {
            *cursors = Default::default();
            aggregate.iter_mut().for_each(|aggregate| aggregate.start_at(0));
        }
    }

    /// Sets `results` to the calls' values for `row`. Rows must come in order, and one that failed may come again.
    pub fn compute(&mut self, partition: &Partition, row: usize, results: &mut Vec<Value>) -> Result<()> {
        let current = partition.walk(&mut self.current, |at| at.row >= row)?;
        results.clear();
        for (call, cursors, aggregate) in &mut self.each {
            let value = match aggregate {
                Some(aggregate) => aggregate.over(partition, partition.frame(&call.frame, cursors, current)?),
                None => partition.position_function(call, cursors, current),
            };
            results.push(value?.checked()?);
        }
        Ok(())
    }
}

impl Partition<'_> {
    fn position_function(
        &self,
        call: &WindowCall,
        cursors: &mut [Cursor; 2],
        current: Cursor,
    ) -> Result<Value> {
        let (count, Cursor { row, group }) = (self.span.len(), current);
        let arg = |row: usize, index: usize| self.row(row).map(|row| &row[at(&call.args[index])]);
        let value_at = |row: Option<usize>| row.map_or(Ok(Value::Null), |row| arg(row, 0).cloned());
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
            WindowFunction::Rank => counted(self.group_start(&mut cursors[0], group)?),
            WindowFunction::DenseRank => counted(group),
            WindowFunction::PercentRank => {
                (self.group_start(&mut cursors[0], group)? as f64 / (count - 1).max(1) as f64).into()
            }
            WindowFunction::CumeDist => {
                (self.group_start(&mut cursors[0], group + 1)? as f64 / count as f64).into()
            }
            WindowFunction::Ntile => {
                // It starts at the first row that says how many tiles there are.
                let blank = cursors[0].row.min(row);
                let Some(tiles) = positive(arg(blank, 0)?, lg_types::SqlState::INVALID_NTILE)? else {
                    cursors[0].row = row + 1;
                    return Ok(Value::Null);
                };
                // The first tiles take one of the rows that are left over.
                let (size, larger, row) = (count / tiles, count % tiles, row - blank);
                counted(if row < larger * (size + 1) { row / (size + 1) } else { (row - larger) / size })
            }
            WindowFunction::Lead => {
                let Some(ahead) = arg(row, 1)?.as_int() else { return Ok(Value::Null) };
                let other = row.checked_add_signed(ahead as isize).filter(|&other| other < count);
                other.map_or_else(|| arg(row, 2), |other| arg(other, 0))?.clone()
            }
            WindowFunction::Last => value_at(self.frame(&call.frame, cursors, current)?.next_back())?,
            WindowFunction::Nth | WindowFunction::Reduce(_) => {
                let mut frame = self.frame(&call.frame, cursors, current)?;
                let place = positive(arg(row, 1)?, lg_types::SqlState::INVALID_NTH_VALUE)?;
                value_at(place.and_then(|place| frame.nth(place - 1)))?
            }
        })
    }
}
