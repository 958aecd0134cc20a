//! Window functions. Rows are sorted by partition and order, and each partition is held in memory,
//! unless a [`Ranking`] will do.

use std::collections::VecDeque;

use async_stream::try_stream;
use datafusion_execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::future::ready;
use futures::{StreamExt, TryStreamExt};
use lg_types::Result;
use lg_value::{Type, Value};

use super::frame::{self, Partition};
use super::ranking::Ranking;
use super::sliding::Sliding;
use super::{Turn, Worker, at, flatten, map, sort};
use crate::batch::{self, BATCH_BYTES, Batch, Batches};
use crate::eval::Evaluator;
use crate::memory;
use crate::plan::{Column, Op, Plan, SortKey, Window, WindowCall, WindowFunction};

/// Room for the batches that small partitions lie in, even if the sorts beneath have taken all that the query may have.
const ASSURED_BYTES: usize = 8 << 20;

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
    let all_types = types.iter().chain(batch::types(&plan.inputs[0].output)).cloned().collect();
    let mut sorted = sort::sort(worker, input, all_types, keys, None)?;
    if let Some(mut ranking) = Ranking::new(planned, &window, &types) {
        return Ok(map(sorted.try_filter(|batch| ready(batch.rows > 0)).boxed(), move |batch| {
            ranking.rank(batch)
        }));
    }
    Ok(Box::pin(try_stream! {
        let mut aggregates = aggregates(&window, &site.eval)?;
        let (mut output, mut held) = (Output::new(&window), Vec::<Vec<Value>>::new());
        let (mut ended, mut turn) = (false, Turn::new());
        let pool = site.budget.assuring(ASSURED_BYTES);
        while !ended {
            let mut rows = Vec::new();
            match sorted.try_next().await? {
                Some(mut batch) => {
                    let memory = MemoryConsumer::new("window").register(&pool);
                    let bytes = 2 * batch.bytes() + batch.rows * (types.len() + 2) * size_of::<Value>();
                    memory.try_grow(bytes).map_err(|_| memory::exhausted("a window's partition"))?;
                    rows = batch.to_rows(&types)?;
                    batch.columns.drain(..types.len());
                    output.waiting.extend((batch.rows > 0).then_some((batch, memory)));
                }
                None => ended = true,
            }
            for next in rows.into_iter().map(Some).chain(ended.then_some(None)) {
                let continues = |row: &Vec<Value>| window.partition.iter().all(|key| row[at(key)].is_same(&held[0][at(key)], &key.ty));
                if !held.is_empty() && !next.as_ref().is_some_and(continues) {
                    let partition = Partition::new(&window.order, &held, &site.eval);
                    for results in partition.results(&window, &mut aggregates) {
                        if let Some(batch) = output.push(results?)? {
                            yield batch;
                        }
                        turn.share().await;
                    }
                    held.clear();
                }
                held.extend(next);
            }
        }
    }))
}

/// For each call that is an aggregate, its state.
pub fn aggregates<'a>(window: &'a Window, eval: &'a Evaluator) -> Result<Vec<Option<Sliding<'a>>>> {
    let of = |(column, call): &'a (Column, WindowCall)| match call.function {
        WindowFunction::Reduce(reduce) => Sliding::new(reduce, call, &column.ty, eval).map(Some),
        _ => Ok(None),
    };
    window.calls.iter().map(of).collect()
}

/// Puts results beside their rows. They leave as they are made, since each may be as large as its partition.
struct Output {
    types: Vec<Type>,
    waiting: VecDeque<(Batch, MemoryReservation)>,
    results: Vec<Vec<Value>>,
    bytes: usize,
}

impl Output {
    fn new(window: &Window) -> Output {
        let types = window.calls.iter().map(|(column, _)| column.ty.clone()).collect();
        Output { types, waiting: VecDeque::new(), results: Vec::new(), bytes: 0 }
    }

    fn push(&mut self, results: Vec<Value>) -> Result<Option<Batch>> {
        self.bytes += results.iter().map(Value::bytes).sum::<usize>();
        self.results.push(results);
        let (first, rows) = (&mut self.waiting[0].0, self.results.len());
        if rows < first.rows && self.bytes < BATCH_BYTES {
            return Ok(None);
        }
        let mut batch = first.slice(0, rows);
        *first = first.slice(rows, first.rows - rows);
        self.waiting.pop_front_if(|(first, _)| first.rows == 0);
        batch.columns.extend(Batch::from_rows(&self.types, &std::mem::take(&mut self.results))?.columns);
        self.bytes = 0;
        Ok(Some(batch))
    }
}

impl Partition<'_> {
    /// For each row, the values of all calls.
    pub fn results(
        &self,
        window: &Window,
        aggregates: &mut [Option<Sliding>],
    ) -> impl Iterator<Item = Result<Vec<Value>>> {
        let blanks: Vec<_> = window.calls.iter().map(|(_, call)| self.blank_rows(call)).collect();
        aggregates.iter_mut().flatten().for_each(|aggregate| aggregate.start_at(0));
        (0..self.rows.len()).map(move |row| {
            let calls = window.calls.iter().zip(&mut *aggregates).zip(&blanks);
            let results = calls.map(|(((_, call), aggregate), &blank)| match aggregate {
                Some(aggregate) => aggregate.over(self.rows, self.frame(&call.frame, row)?)?.checked(),
                None if row < blank => Ok(Value::Null),
                None => self.position_function(call, row, blank)?.checked(),
            });
            results.collect()
        })
    }

    /// `ntile` starts at the first row that says how many tiles there are.
    fn blank_rows(&self, call: &WindowCall) -> usize {
        let is_blank =
            |row: &&Vec<Value>| call.function == WindowFunction::Ntile && row[at(&call.args[0])].is_null();
        self.rows.iter().take_while(is_blank).count()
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
