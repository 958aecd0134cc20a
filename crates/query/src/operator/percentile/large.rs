//! A percentile of groups that may each be larger than memory. Their values wait on disk if need be, and are then sorted.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int32Array};
use arrow::compute::{and, is_not_null, take};
use arrow::datatypes::Int32Type;
use datafusion_execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;
use lg_columns::Reader;
use lg_types::{Error, Result, shrunk};
use lg_value::{Expr, Type, Value};

use super::super::fold::Fold;
use super::super::{Turn, Worker, accumulator, at, sort};
use crate::batch::{self, BATCH_BYTES, BATCH_ROWS, Batch};
use crate::held::Holder;
use crate::plan::{Call, SortKey};

pub struct Large<'a> {
    worker: &'a Worker,
    call: &'a Call,
    /// The value, and its sort key if that is something else.
    kept: Vec<&'a Expr>,
    /// Those, after the number of their group.
    rows: Holder,
    types: Vec<Type>,
    memory: MemoryReservation,
    counts: Vec<usize>,
}

impl<'a> Large<'a> {
    /// `call` is flattened.
    pub fn new(worker: &'a Worker, call: &'a Call) -> Large<'a> {
        let (value, key) = (&call.args[0], &call.order[0].expr);
        let kept = if super::maker(call).is_some() || key == value { vec![value] } else { vec![value, key] };
        let types = Vec::from_iter([Type::Int4].into_iter().chain(kept.iter().map(|own| own.ty.clone())));
        let rows = Holder::new(batch::schema(&types), worker.site.engine.spill_disk.clone());
        Large {
            worker,
            call,
            kept,
            rows,
            types,
            memory: worker.site.budget.reservation(),
            counts: Vec::new(),
        }
    }

    /// `groups` has each row's group, all below `count`.
    pub async fn add(&mut self, groups: &[usize], count: usize, batch: &Batch) -> Result<()> {
        let mut own = batch.select(&Vec::from_iter(self.kept.iter().copied().map(at)));
        let filter = self.call.filter.iter().map(|filter| batch.columns[at(filter)].as_boolean());
        let counted = is_not_null(&own.columns[0])
            .and_then(|known| filter.into_iter().try_fold(known, |all: BooleanArray, next| and(&all, next)));
        own.columns.insert(0, Arc::new(Int32Array::from_iter_values(groups.iter().map(|&own| own as i32))));
        let own = own.filter(&counted.map_err(Error::internal)?)?;
        self.counts.resize(count, 0);
        groups_of(&own).for_each(|group| self.counts[group] += 1);
        // A spilled share comes in larger batches than a sort can take.
        for piece in own.chunks(BATCH_ROWS, BATCH_BYTES) {
            self.rows.push(piece.compacted()?, &self.memory).await?;
        }
        Ok(())
    }

    /// `fractions` has each group's.
    pub async fn finish(mut self, fractions: &ArrayRef, ty: &Type) -> Result<ArrayRef> {
        let (site, mut turn) = (&self.worker.site, Turn::new());
        self.counts.resize(fractions.len(), 0);
        site.spilled.fetch_add(self.rows.spilled_bytes(), Relaxed);
        let (held, columns) = (self.rows.finish(), Vec::from_iter(0..self.types.len()));
        let fits = |bytes| self.memory.try_grow(bytes * held.count()).is_ok();
        let mut rows = held.read(columns);
        if shrunk(super::row_bytes(self.call), None).is_some_and(fits) {
            let mut selector = accumulator::new(self.call, ty, &site.eval)?;
            while let Some(batch) = rows.try_next().await? {
                let fractions = take(fractions, &batch.columns[0], None).map_err(Error::internal)?;
                let args = [batch.columns[1].clone(), fractions];
                selector.add(&Vec::from_iter(groups_of(&batch)), self.counts.len(), &args)?;
                turn.share().await;
            }
            return selector.finish(self.counts.len());
        }

        let fold = Fold::new(self.call.reduce, &self.call.args, ty, &site.eval)?;
        let fractions = lg_columns::to_values(&self.call.args[1].ty, fractions)?;
        // `nth` takes a place among the values of all groups.
        let results = |nth: &mut dyn FnMut(usize) -> Value| {
            let mut end = 0;
            let of_group = |(fraction, &count): (&Value, &usize)| {
                end += count;
                let fraction = if count > 0 { fraction } else { &Value::Null };
                fold.percentile(fraction, count, &mut |place| Ok(nth(end - count + place)))
            };
            fractions.iter().zip(&self.counts).map(of_group).collect::<Result<Vec<_>>>()
        };
        let mut wanted = std::collections::BTreeMap::new();
        results(&mut |place| wanted.entry(place).or_insert(Value::Null).clone())?;
        let column = |position: usize| Expr::column(position, self.types[position].clone());
        let keys =
            [SortKey::ascending(column(0)), SortKey { expr: column(self.kept.len()), ..self.call.order[0] }];
        drop(held);
        let (mut sorted, mut first) =
            (sort::sort(self.worker, rows, self.types.clone(), keys.into(), None)?, 0);
        while let Some(batch) = sorted.try_next().await? {
            for (place, value) in wanted.range_mut(first..first + batch.rows) {
                *value = Reader::new(&self.types[1], &batch.columns[1])?.value(place - first)?;
            }
            first += batch.rows;
            turn.share().await;
        }
        lg_columns::from_values(ty, &results(&mut |place| wanted[&place].clone())?)
    }
}

fn groups_of(batch: &Batch) -> impl Iterator<Item = usize> {
    batch.columns[0].as_primitive::<Int32Type>().values().iter().map(|&group| group as usize)
}
