//! Sorts with DataFusion's operator, which spills, and keeps only a heap when few rows are wanted.
//! A large sort is done by the workers, and the gateway only merges their runs.

use std::fmt;
use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::SchemaRef;
use datafusion_common::DataFusionError;
use datafusion_execution::config::SessionConfig;
use datafusion_execution::disk_manager::DiskManagerBuilder;
use datafusion_execution::memory_pool::MemoryConsumer;
use datafusion_execution::runtime_env::RuntimeEnvBuilder;
use datafusion_execution::{SendableRecordBatchStream, TaskContext};
use datafusion_physical_expr::LexOrdering;
use datafusion_physical_plan::ExecutionPlan;
use datafusion_physical_plan::expressions::{Column as Position, PhysicalSortExpr};
use datafusion_physical_plan::metrics::BaselineMetrics;
use datafusion_physical_plan::sorts::sort::SortExec;
use datafusion_physical_plan::sorts::streaming_merge::StreamingMergeBuilder;
use datafusion_physical_plan::stream::RecordBatchStreamAdapter;
use datafusion_physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lg_types::{Error, Result};
use lg_value::Type;
use parking_lot::Mutex;

use super::{Worker, map};
use crate::batch::{self, Batch, Batches};
use crate::memory;
use crate::plan::{Column, SortKey, expr};
use crate::spill_disk::Runs;

/// Set aside for merging, so that a sort can always spill.
const MERGE_BYTES: usize = 1 << 20;
/// What a sort needs to get on, whatever the node's other workers hold.
const ASSURED_BYTES: usize = 8 << 20;

pub fn positioned(keys: &[SortKey], columns: &[Column]) -> Result<Vec<SortKey>> {
    keys.iter().map(|key| Ok(SortKey { expr: expr::positioned(&key.expr, columns)?, ..*key })).collect()
}

pub fn sort(
    worker: &Worker,
    input: Batches,
    types: Vec<Type>,
    keys: Vec<SortKey>,
    keep: Option<usize>,
) -> Result<Batches> {
    order(worker, vec![input], types, keys, |ordering, sources, context| {
        let source =
            StreamingTableExec::try_new(sources[0].schema().clone(), sources, None, [], false, None)?;
        SortExec::new(ordering, Arc::new(source)).with_fetch(keep).execute(0, context)
    })
}

pub fn merge(worker: &Worker, runs: Vec<Batches>, types: Vec<Type>, keys: Vec<SortKey>) -> Result<Batches> {
    order(worker, runs, types, keys, |ordering, sources, context| {
        StreamingMergeBuilder::new()
            .with_schema(sources[0].schema().clone())
            .with_streams(sources.iter().map(|source| source.execute(context.clone())).collect())
            .with_expressions(&ordering)
            .with_metrics(BaselineMetrics::new(&Default::default(), 0))
            .with_batch_size(context.session_config().batch_size())
            .with_reservation(MemoryConsumer::new("merge").register(context.memory_pool()))
            .build()
    })
}

type Sorted = Result<SendableRecordBatchStream, DataFusionError>;

fn order(
    worker: &Worker,
    inputs: Vec<Batches>,
    mut types: Vec<Type>,
    keys: Vec<SortKey>,
    operator: impl FnOnce(LexOrdering, Vec<Arc<dyn PartitionStream>>, Arc<TaskContext>) -> Sorted,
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
    let Some(ordering) = LexOrdering::new(keys.into_iter().map(&mut place)) else {
        return Ok(stream::select_all(inputs).boxed());
    };
    let schema = batch::schema(&types);
    let source = |input| {
        let (eval, extra) = (worker.site.eval.clone(), extra.clone());
        let input = map(input, move |mut batch| {
            for (key, array) in extra.iter().zip(eval.project(&extra, &batch)?.columns) {
                batch.columns.push(lg_columns::comparable(&key.ty, &array)?);
            }
            Ok(batch)
        });
        Arc::new(Source { schema: schema.clone(), input: Mutex::new(Some(input)) })
            as Arc<dyn PartitionStream>
    };
    let runs = inputs.len();
    let sources = inputs.into_iter().map(source).collect();
    let files = Arc::new(Runs(worker.site.engine.spill_disk.clone()));
    let runtime = RuntimeEnvBuilder::new()
        .with_disk_manager_builder(DiskManagerBuilder::default().with_temp_file_factory(files))
        .with_memory_pool(worker.site.budget.assuring(ASSURED_BYTES + runs * MERGE_BYTES));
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
    let mut sorted = operator(ordering, sources, Arc::new(context)).map_err(translate)?;
    // DataFusion spends a unit of Tokio's budget before it polls its input, so a stack of 128 sorts would never
    // reach its bottom. Our operators yield by the clock.
    let sorted = stream::poll_fn(move |cx| tokio::task::unconstrained(sorted.next()).poll_unpin(cx));
    Ok(sorted.map_ok(move |batch| Batch::from(batch).select(&own)).map_err(translate).boxed())
}

fn translate(error: DataFusionError) -> Error {
    match error.find_root() {
        DataFusionError::External(cause) if cause.is::<Error>() => {
            cause.downcast_ref().cloned().expect("it is our error")
        }
        DataFusionError::ResourcesExhausted(_) => memory::exhausted("a sort"),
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
