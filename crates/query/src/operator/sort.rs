//! Sorts with DataFusion's operator, which spills, and keeps only a heap when few rows are wanted.

use std::fmt;
use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::SchemaRef;
use datafusion_common::DataFusionError;
use datafusion_execution::config::SessionConfig;
use datafusion_execution::runtime_env::RuntimeEnvBuilder;
use datafusion_execution::{SendableRecordBatchStream, TaskContext};
use datafusion_physical_expr::LexOrdering;
use datafusion_physical_plan::ExecutionPlan;
use datafusion_physical_plan::expressions::{Column as Position, PhysicalSortExpr};
use datafusion_physical_plan::sorts::sort::SortExec;
use datafusion_physical_plan::stream::RecordBatchStreamAdapter;
use datafusion_physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::{StreamExt, TryStreamExt};
use lg_types::{Error, Result, error};
use lg_value::Type;
use parking_lot::Mutex;

use super::{Worker, map};
use crate::batch::{self, Batch, Batches};
use crate::memory;
use crate::plan::{Column, SortKey, expr};

/// Set aside for merging, so that a sort can always spill.
const MERGE_BYTES: usize = 1 << 20;

pub fn positioned(keys: &[SortKey], columns: &[Column]) -> Result<Vec<SortKey>> {
    keys.iter().map(|key| Ok(SortKey { expr: expr::positioned(&key.expr, columns)?, ..*key })).collect()
}

pub fn sort(
    worker: &Worker,
    input: Batches,
    mut types: Vec<Type>,
    keys: Vec<SortKey>,
    keep: Option<usize>,
) -> Result<Batches> {
    let own: Vec<usize> = (0..types.len()).collect();
    // A key that Arrow cannot sort as it stands travels as an extra column.
    let mut extra = Vec::new();
    let mut place = |SortKey { expr, descending, nulls_first }| {
        let position =
            expr::as_column(&expr).filter(|_| lg_columns::compares_natively(&expr.ty)).unwrap_or_else(|| {
                types.push(expr.ty.clone());
                extra.push(expr);
                types.len() - 1
            });
        PhysicalSortExpr::new(Arc::new(Position::new("", position)), SortOptions { descending, nulls_first })
    };
    let Some(ordering) = LexOrdering::new(keys.into_iter().map(&mut place)) else { return Ok(input) };
    let eval = worker.site.eval.clone();
    let input = map(input, move |mut batch| {
        for (key, array) in extra.iter().zip(eval.project(&extra, &batch)?.columns) {
            batch.columns.push(lg_columns::comparable(&key.ty, &array)?);
        }
        Ok(batch)
    });

    let schema = batch::schema(&types);
    let source = Arc::new(Source { schema: schema.clone(), input: Mutex::new(Some(input)) });
    let source =
        StreamingTableExec::try_new(schema, vec![source], None, [], false, None).map_err(translate)?;
    let disk = worker
        .site
        .engine
        .sorting
        .as_ref()
        .map_err(|cause| error!(IO_ERROR, "sorts have nowhere to spill: {cause}"))?;
    let runtime = RuntimeEnvBuilder::from_runtime_env(disk).with_memory_pool(worker.site.budget.clone());
    let config = SessionConfig::new()
        .with_sort_spill_reservation_bytes(MERGE_BYTES)
        .with_batch_size(batch::BATCH_ROWS / 4);
    let (scalar, higher, aggregate, window) = Default::default();
    let context = TaskContext::new(
        None,
        String::new(),
        config,
        scalar,
        higher,
        aggregate,
        window,
        runtime.build_arc().map_err(translate)?,
    );
    let sorted = SortExec::new(ordering, Arc::new(source))
        .with_fetch(keep)
        .execute(0, Arc::new(context))
        .map_err(translate)?;
    Ok(sorted.map_ok(move |batch| Batch::from(batch).select(&own)).map_err(translate).boxed())
}

fn translate(error: DataFusionError) -> Error {
    match error.find_root() {
        DataFusionError::External(cause) if cause.is::<Error>() => {
            cause.downcast_ref().cloned().expect("it is our error")
        }
        DataFusionError::ResourcesExhausted(_) => memory::exhausted("a sort"),
        DataFusionError::IoError(cause) => error!(IO_ERROR, "could not spill a sort to disk: {cause}"),
        other => Error::internal(other),
    }
}

struct Source {
    schema: SchemaRef,
    input: Mutex<Option<Batches>>,
}

impl PartitionStream for Source {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (input, schema) =
            (self.input.lock().take().expect("a sort reads its input once"), self.schema.clone());
        let batches = input
            .map(move |batch| batch?.to_record(&schema))
            .map_err(|error| DataFusionError::External(error.into()));
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

impl fmt::Debug for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Source")
    }
}
