//! A select list that acquires leases must not show what their last holders have since overwritten.

use std::sync::Arc;

use lg_types::Result;
use lg_value::{Expr, Kind};

use super::Execution;
use super::query::Seen;
use crate::call::Call;
use crate::program::{Pipeline, Step};
use crate::session::Session;

fn is_acquire(expr: &Expr) -> bool {
    let acquires = |call: Call| call.is_acquire() || matches!(call, Call::TryAcquire | Call::TryAcquireRange);
    matches!(expr.kind, Kind::External(id) if Call::numbered(id).is_ok_and(acquires))
}

/// The parts of `exprs` that are `wanted`.
fn parts<'a>(exprs: impl IntoIterator<Item = &'a Expr>, wanted: fn(&Expr) -> bool) -> Vec<&'a Expr> {
    let within = |expr: &'a Expr| if wanted(expr) { vec![expr] } else { parts(&expr.args, wanted) };
    exprs.into_iter().flat_map(within).collect()
}

/// Whether it may show, beside an acquire, what it or an earlier stage has read. What it passes to the acquire does
/// not count, since a key is the same before and after.
pub(super) fn shows_reads(pipeline: &Pipeline) -> bool {
    let is_input = |expr: &Expr| matches!(expr.kind, Kind::Column(_) | Kind::Param(_));
    pipeline.steps.iter().any(|step| match step {
        Step::Project(exprs) if exprs.iter().any(|expr| expr.any(&mut is_acquire)) => {
            let passed = parts(parts(exprs, is_acquire), is_input);
            parts(exprs, is_input).iter().any(|input| passed.iter().all(|key| key.kind != input.kind))
        }
        _ => false,
    })
}

impl Session {
    /// The view that its grants must be checked against, if any.
    pub(super) async fn view_before_grants(
        &mut self,
        pipeline: &Pipeline,
        execution: &Execution,
    ) -> Result<Option<Arc<Seen>>> {
        // Rows that it has locked can be nobody else's to write.
        if execution.seen.is_some() || !pipeline.needs_snapshot() || pipeline.lock().is_some() {
            return Ok(execution.seen.clone());
        }
        self.view_for(&[pipeline], execution).await.map(Some)
    }
}
