//! Groups rows, with DataFusion's group tables.
//!
//! A partial aggregate keeps a small table, empties it when it fills, and stops hashing if that removes
//! few rows. A final one holds its input first, so that it can split it to disk if it is too large.

use std::sync::Arc;

use arrow::array::AsArray;
use async_stream::try_stream;
use datafusion_execution::memory_pool::MemoryConsumer;
use datafusion_expr::EmitTo;
use datafusion_physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion_physical_plan::aggregates::order::GroupClustering;
use futures::{StreamExt, TryStreamExt, stream};
use lg_types::{Error, Result, shrunk};
use lg_value::Expr;

use super::accumulator::{self, Accumulator};
use super::repeats::{self, Repeats};
use super::spill::{self, Gathered, Shape};
use super::{Turn, Worker, at, by_rows, flatten, paced, percentile};
use crate::batch::{self, BATCH_BYTES, BATCH_ROWS, Batch, Batches};
use crate::eval::{Evaluator, conform};
use crate::memory;
use crate::plan::{Aggregate, Call, Column, Op, Plan, Reduce};

/// A partial aggregate's table stays near the size of a processor's cache.
const PARTIAL_GROUPS: usize = 1 << 16;
const PARTIAL_BYTES: usize = 8 << 20;
/// A smaller batch says little about how often keys repeat.
const REPEATS_TRIAL_ROWS: usize = 1024;

pub fn aggregate(worker: &Worker, plan: &Plan) -> Result<Batches> {
    let (Op::Aggregate(aggregate), exprs) = flatten(plan, 0)? else {
        unreachable!("the caller saw an aggregate")
    };
    let (eval, input) = (worker.site.eval.clone(), worker.start(&plan.inputs[0])?);
    let is_total = aggregate.keys.is_empty();
    if aggregate.partial || is_total && !aggregate.calls.iter().any(|(_, call)| is_percentile(call)) {
        let compute = move |exprs: &[Expr], batch: Batch| {
            Ok(Batch {
                columns: exprs.iter().map(|expr| eval.loose(expr, &batch)).collect::<Result<_>>()?,
                ..batch
            })
        };
        return Ok(streaming(worker.clone(), aggregate, paced(input, exprs, compute)));
    }
    let keys = aggregate.keys.iter().map(|(_, key)| key.clone()).collect();
    let shape = Shape::new(exprs.iter().map(|expr| expr.ty.clone()).collect(), keys);
    let input = paced(input, exprs, move |exprs, batch| eval.project(exprs, &batch));
    Ok(match is_total {
        true => few_groups(worker.clone(), aggregate, input),
        false => complete(worker.clone(), Arc::new((aggregate, shape)), input, 1),
    })
}

fn is_percentile(call: &Call) -> bool {
    matches!(call.reduce, Reduce::Percentile { .. })
}

fn pieces(groups: Batch) -> impl Iterator<Item = Batch> {
    groups.chunks(BATCH_ROWS, BATCH_BYTES)
}

fn streaming(worker: Worker, aggregate: Aggregate, mut input: Batches) -> Batches {
    Box::pin(try_stream! {
        let (eval, memory) = (&worker.site.eval, worker.site.budget.reservation());
        let (mut groups, mut rows, mut hashing) = (Groups::new(&aggregate, eval, true)?, 0, true);
        while let Some(batch) = input.try_next().await? {
            let bytes = collected(&aggregate, &batch)?.min(cost(&aggregate, &batch));
            memory.try_grow(bytes).map_err(|_| memory::exhausted("an aggregate's input"))?;
            groups.add(&batch)?;
            rows += batch.rows;
            if !hashing || groups.is_full() {
                hashing &= groups.count * 4 < rows * 3;
                rows = 0;
                for batch in pieces(std::mem::replace(&mut groups, Groups::new(&aggregate, eval, hashing)?).finish()?) {
                    yield batch;
                }
            }
        }
        for batch in pieces(groups.finish()?) {
            yield batch;
        }
    })
}

fn complete(worker: Worker, spec: Arc<(Aggregate, Shape)>, input: Batches, round: u64) -> Batches {
    Box::pin(try_stream! {
        let (site, (aggregate, shape)) = (&worker.site, &*spec);
        // So many splits leave few groups, which take far less than their rows do.
        let is_compact = |(_, call): &(_, Call)| call.merge().is_some() || is_percentile(call);
        if round > spill::MAX_ROUNDS && aggregate.calls.iter().all(is_compact) {
            for await batch in few_groups(worker.clone(), aggregate.clone(), input) {
                yield batch?;
            }
            return;
        }
        match spill::gather(site, input, shape, round, 0, |batch| cost(aggregate, batch)).await? {
            Gathered::Memory(batches, _memory) => {
                let (mut groups, mut turn) = (Groups::new(aggregate, &site.eval, true)?, Turn::new());
                for batch in batches {
                    groups.add(&batch)?;
                    turn.share().await;
                }
                for batch in pieces(groups.finish()?) {
                    yield batch;
                }
            }
            Gathered::Disk(spill) => {
                let share = |share| complete(worker.clone(), spec.clone(), spill.read(share), round + 1);
                for await batch in stream::iter(0..spill::SHARES).flat_map(share) {
                    yield batch?;
                }
            }
        }
    })
}

/// Holds the groups, and of their rows only what percentiles and lists need.
fn few_groups(worker: Worker, aggregate: Aggregate, mut input: Batches) -> Batches {
    Box::pin(try_stream! {
        let (mut others, mut percentiles) = (aggregate.clone(), Vec::new());
        for (nth, (column, call)) in aggregate.calls.iter().enumerate().filter(|(_, (_, call))| is_percentile(call)) {
            // Until the end, its place has each group's fraction.
            let fraction = call.args[1].clone();
            others.calls[nth] = (Column::new(column.id, fraction.ty.clone()), Call::new(Reduce::Any, vec![fraction]));
            percentiles.push((aggregate.keys.len() + nth, &column.ty, percentile::Large::new(&worker, call)));
        }
        let (mut groups, mut turn) = (Groups::new(&others, &worker.site.eval, true)?, Turn::new());
        let memory = MemoryConsumer::new("groups").register(&worker.site.budget.assuring(spill::ALWAYS_FITS));
        while let Some(batch) = input.try_next().await? {
            let bytes = collected(&others, &batch)?.min(cost(&others, &batch));
            memory.try_grow(bytes).map_err(|_| memory::exhausted("an aggregate's input"))?;
            let numbers = groups.add(&batch)?;
            for (.., percentile) in &mut percentiles {
                percentile.add(&numbers, groups.count, &batch).await?;
            }
            turn.share().await;
        }
        let mut result = groups.finish()?;
        for (position, ty, percentile) in percentiles.into_iter().filter(|_| result.rows > 0) {
            result.columns[position] = percentile.finish(&result.columns[position], ty).await?;
        }
        for batch in pieces(result) {
            yield batch;
        }
    })
}

/// The memory that the calls which keep their input need for a batch.
fn collected(aggregate: &Aggregate, batch: &Batch) -> Result<usize> {
    let of_call = |call: &Call| {
        let mut kept = batch.select(&by_rows::inputs(call).map(at).collect::<Vec<_>>());
        if let Some(filter) = &call.filter {
            kept = kept.filter(batch.columns[at(filter)].as_boolean())?;
        }
        Ok(2 * kept.bytes() + 120 * kept.rows)
    };
    aggregate.calls.iter().map(|(_, call)| call).filter(|call| call.merge().is_none()).map(of_call).sum()
}

/// The memory that a batch may come to need, if each row is a group.
fn cost(aggregate: &Aggregate, batch: &Batch) -> usize {
    let per_call = |(_, call): &(_, Call)| {
        if call.merge().is_some() { 16 } else { percentile::row_bytes(call).map_or(96, |bytes| bytes + 16) }
    };
    2 * batch.bytes() + batch.rows * (24 + aggregate.calls.iter().map(per_call).sum::<usize>())
}

pub struct Groups<'a> {
    aggregate: &'a Aggregate,
    /// Without a table, there is one group if there are no keys, and otherwise one for each row.
    table: Option<Box<dyn GroupValues>>,
    pub count: usize,
    /// Until a batch shows that looking for them does not pay.
    has_repeats: bool,
    /// A key's value as it was first written, unless the table has just that.
    spellings: Vec<Option<Box<dyn Accumulator>>>,
    calls: Vec<Box<dyn Accumulator>>,
    /// The keys of the one batch that was added, when there is no table.
    unhashed: Vec<arrow::array::ArrayRef>,
}

impl<'a> Groups<'a> {
    pub fn new(aggregate: &'a Aggregate, eval: &Evaluator, hashing: bool) -> Result<Groups<'a>> {
        let keys = || aggregate.keys.iter().map(|(_, key)| key);
        let table = (hashing && !aggregate.keys.is_empty()).then(|| {
            new_group_values(batch::schema(keys().map(|key| &key.ty)), &GroupClustering::None)
                .map_err(Error::internal)
        });
        let spelling = |key: &Expr| {
            let differs = hashing && !lg_columns::compares_natively(&key.ty);
            differs
                .then(|| accumulator::new(&Call::new(Reduce::Any, vec![key.clone()]), &key.ty, eval))
                .transpose()
        };
        Ok(Groups {
            aggregate,
            table: table.transpose()?,
            count: usize::from(aggregate.keys.is_empty()),
            has_repeats: true,
            spellings: keys().map(spelling).collect::<Result<_>>()?,
            calls: aggregate
                .calls
                .iter()
                .map(|(column, call)| accumulator::new(call, &column.ty, eval))
                .collect::<Result<_>>()?,
            unhashed: Vec::new(),
        })
    }

    pub fn is_full(&self) -> bool {
        self.table
            .as_ref()
            .is_some_and(|table| table.len() >= shrunk(PARTIAL_GROUPS, 2) || table.size() >= PARTIAL_BYTES)
    }

    /// Returns each row's group.
    pub fn add(&mut self, batch: &Batch) -> Result<Vec<usize>> {
        let types = || self.aggregate.keys.iter().map(|(column, _)| &column.ty);
        let keys =
            self.aggregate.keys.iter().map(|(_, key)| conform(batch.columns[at(key)].clone(), &key.ty));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let mut groups = Vec::with_capacity(batch.rows);
        match &mut self.table {
            Some(table) => {
                let comparable = types().zip(&keys).map(|(ty, key)| lg_columns::comparable(ty, key));
                let comparable = Batch { columns: comparable.collect::<Result<_>>()?, rows: batch.rows };
                match self.has_repeats.then(|| repeats::find(&comparable.columns)).flatten() {
                    Some(Repeats { firsts, mut places }) => {
                        self.has_repeats = firsts.len() * 2 < batch.rows.max(REPEATS_TRIAL_ROWS);
                        table
                            .intern(&comparable.take(&firsts)?.columns, &mut groups)
                            .map_err(Error::internal)?;
                        places.iter_mut().for_each(|place| *place = groups[*place]);
                        groups = places;
                    }
                    None => table.intern(&comparable.columns, &mut groups).map_err(Error::internal)?,
                }
                self.count = table.len();
                for (spelling, key) in self.spellings.iter_mut().zip(&keys) {
                    spelling.iter_mut().try_for_each(|spelling| {
                        spelling.add(&groups, self.count, std::slice::from_ref(key))
                    })?;
                }
            }
            None if keys.is_empty() => groups.resize(batch.rows, 0),
            None => {
                groups.extend(0..batch.rows);
                (self.count, self.unhashed) = (batch.rows, keys);
            }
        }
        for ((_, call), accumulator) in self.aggregate.calls.iter().zip(&mut self.calls) {
            lg_memory::check()?;
            let inputs = call.args.iter().chain(call.order.iter().map(|key| &key.expr));
            let args = batch.select(&inputs.map(at).collect::<Vec<_>>());
            match call.filter.as_ref().map(|filter| batch.columns[at(filter)].as_boolean()) {
                None => accumulator.add(&groups, self.count, &args.columns)?,
                Some(mask) => {
                    let passing = groups.iter().zip(mask).filter(|(_, passes)| *passes == Some(true));
                    let groups: Vec<_> = passing.map(|(group, _)| *group).collect();
                    accumulator.add(&groups, self.count, &args.filter(mask)?.columns)?
                }
            }
        }
        Ok(groups)
    }

    fn finish(self) -> Result<Batch> {
        let mut columns = self.unhashed;
        if self.count > 0 {
            if let Some(mut table) = self.table {
                let keys = table.emit(EmitTo::All).map_err(Error::internal)?.into_iter().zip(self.spellings);
                let spelt = keys
                    .map(|(key, spelling)| spelling.map_or(Ok(key), |spelling| spelling.finish(self.count)));
                columns = spelt.collect::<Result<_>>()?;
            }
            for call in self.calls {
                columns.push(call.finish(self.count)?);
            }
        }
        Ok(Batch { columns, rows: self.count })
    }
}
