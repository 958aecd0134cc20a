//! Rows that a plan reads several times. Each worker computes its share in a task of its own, and keeps it until the
//! query ends. That task waits for no reader, so readers may come in any order.

use std::sync::atomic::Ordering::Relaxed;

use async_stream::try_stream;
use datafusion_execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;
use lg_types::Result;

use super::Worker;
use crate::batch::{self, Batches};
use crate::held::{HeldRows, Holder};
use crate::plan::{Plan, Reuse};

pub struct Kept {
    rows: HeldRows,
    _memory: MemoryReservation,
}

/// `plan` is the one use that has an input.
pub fn keep(worker: Worker, reuse: &Reuse, plan: &Plan) -> Result<impl Future<Output = Result<()>> + use<>> {
    let (mut input, number) = (worker.project(&reuse.sources, &plan.inputs[0])?, reuse.number);
    let schema = batch::schema(reuse.sources.iter().map(|source| &source.ty));
    Ok(async move {
        let site = &worker.site;
        let (mut rows, memory) =
            (Holder::new(schema, site.engine.spill_disk.clone()), site.budget.reservation());
        while let Some(batch) = input.try_next().await? {
            rows.push(batch, &memory).await?;
        }
        site.spilled.fetch_add(rows.spilled_bytes(), Relaxed);
        let _ = site.kept[&(number, worker.index)].set(Kept { rows: rows.finish(), _memory: memory });
        Ok(())
    })
}

pub fn read(worker: Worker, reuse: &Reuse) -> Batches {
    let (number, positions) = (reuse.number, reuse.columns.iter().map(|(_, position)| *position).collect());
    Box::pin(try_stream! {
        for await batch in worker.site.kept[&(number, worker.index)].wait().await.rows.read(positions) {
            yield batch?;
        }
    })
}
