//! Computes expressions over slices of a batch, where a row may take long or make a large value.

use std::time::Instant;

use async_stream::try_stream;
use futures::TryStreamExt;
use lg_types::Result;
use lg_value::Expr;

use super::{Turn, map};
use crate::batch::{BATCH_BYTES, BATCH_ROWS, Batch, Batches};
use crate::plan::expr;

/// Applies `compute` to every row of `input`, in slices that make about a batch and take about a turn.
pub fn paced(
    mut input: Batches,
    exprs: Vec<Expr>,
    mut compute: impl FnMut(&[Expr], Batch) -> Result<Batch> + Send + 'static,
) -> Batches {
    let is_slow = exprs.iter().any(Expr::may_be_slow);
    if !is_slow && !exprs.iter().any(repeats_a_long_text) {
        return map(input, move |batch| compute(&exprs, batch));
    }
    Box::pin(try_stream! {
        let mut step = 1;
        while let Some(batch) = input.try_next().await? {
            let mut done = 0;
            while done < batch.rows {
                let (rows, began) = (step.min(batch.rows - done), Instant::now());
                let result = compute(&exprs, batch.slice(done, rows))?;
                done += rows;
                let took = if is_slow { began.elapsed().div_duration_f64(Turn::LENGTH) } else { 0.0 };
                let load = took.max(result.bytes() as f64 / BATCH_BYTES as f64);
                step = ((rows as f64 / load) as usize).clamp(1, BATCH_ROWS.min(4 * step));
                yield result;
            }
        }
    })
}

fn repeats_a_long_text(whole: &Expr) -> bool {
    let is_long = |part: &Expr| expr::as_constant(part).is_some_and(|value| value.bytes() > 1024);
    whole.ty != lg_value::Type::Bool && whole.any(&mut { is_long })
}
