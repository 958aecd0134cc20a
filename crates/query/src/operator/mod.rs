//! Runs a fragment of a plan as a chain of streams, on one worker.

mod accumulator;
mod aggregate;
mod apply;
pub mod by_rows;
mod choices;
mod expand;
mod fold;
mod frame;
pub mod join;
mod leaders;
mod pace;
mod pages;
mod percentile;
mod ranges;
mod ranking;
mod recursion;
mod repeats;
pub mod reuse;
mod scan;
mod sliding;
mod sort;
pub mod spill;
mod table;
mod window;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use async_stream::try_stream;
use futures::{StreamExt, TryStreamExt, stream};
use lg_types::{Error, Result, error, shrunk};
use lg_value::{Expr, Value};

use pace::paced;
pub use scan::ScanWork;

use crate::batch::{self, BATCH_BYTES, BATCH_ROWS, Batch, Batches};
use crate::plan::{Column, Op, Plan, Route, expr};
use crate::site::Site;

#[derive(Clone)]
pub struct Worker {
    pub site: Arc<Site>,
    /// Among all of the query's workers. The gateway's own fragments run as 0.
    pub index: usize,
}

impl Worker {
    /// The columns of `plan.output`. Nothing happens until the stream is polled.
    pub fn start(&self, plan: &Plan) -> Result<Batches> {
        Ok(map(self.start_coded(plan)?, Batch::plain))
    }

    /// Leaves stored text [coded](lg_columns::Coded), for a caller that only picks rows, and computes expressions.
    pub fn start_coded(&self, plan: &Plan) -> Result<Batches> {
        let eval = self.site.eval.clone();
        let input = || self.start(&plan.inputs[0]);
        let positioned = |exprs: Vec<&Expr>| expr::all_positioned(exprs, &plan.inputs[0].output);
        let stream = match &plan.op {
            // These make only the columns that are wanted.
            Op::Scan(scan) => return Ok(self.finish(plan, scan::scan(self, scan, plan)?)),
            Op::Join(join) => return Ok(self.finish(plan, join::join(self, join, plan)?)),
            Op::Apply { kind, inner } => {
                return Ok(self.finish(plan, apply::apply(self, kind, inner, plan)?));
            }
            Op::Expand { .. } => return Ok(self.finish(plan, expand::expand(self, plan)?)),
            Op::Exchange(_) => return Ok(self.finish(plan, self.site.receive(plan, self.index)?)),
            Op::Filter(_) => {
                let (conditions, kept) =
                    (positioned(plan.op.exprs())?, positions(&plan.output, &plan.inputs[0].output)?);
                let passing =
                    paced(self.start_coded(&plan.inputs[0])?, conditions, move |conditions, batch| {
                        eval.filter(conditions, &batch, &kept)
                    });
                return Ok(self.finish(plan, passing));
            }
            Op::Held(held) => {
                let kept: Vec<_> = held.columns.iter().map(|(_, position)| *position).collect();
                held.batches.as_ref().map_or_else(|| stream::empty().boxed(), |rows| rows.read(kept))
            }
            Op::Reuse(own) => reuse::read(self.clone(), own),
            Op::Values { columns, rows } => {
                let (columns, rows) = (columns.clone(), rows.clone());
                let compute = move || {
                    let rows = rows.iter().map(|row| row.iter().map(|expr| eval.value(expr, &[])).collect());
                    Batch::from_rows(batch::types(&columns), &rows.collect::<Result<Vec<_>>>()?)
                };
                stream::once(async move { compute() }).boxed()
            }
            Op::Series { column, start, step, count } => {
                let shares = self.site.roster.runners(plan);
                expand::series(column, [*start, *step], *count, [self.index, shares])
            }
            Op::Compute(_) => paced(
                self.start_coded(&plan.inputs[0])?,
                positioned(plan.op.exprs())?,
                move |exprs, mut batch| {
                    batch.columns.extend(eval.project(exprs, &batch)?.columns);
                    Ok(batch)
                },
            ),
            Op::Union { sources, .. } => {
                let side =
                    |(input, source): (&Plan, &Vec<Expr>)| Ok((input.number, self.project(source, input)?));
                let site = self.site.clone();
                stream::iter(plan.inputs.iter().zip(sources).map(side).collect::<Result<Vec<_>>>()?)
                    .flat_map(move |(number, rows)| {
                        site.reach(number);
                        rows
                    })
                    .boxed()
            }
            Op::Limit { offset, count } => {
                limit(input()?, eval.value(offset, &[])?, eval.value(count, &[])?)?
            }

            Op::Aggregate(_) => aggregate::aggregate(self, plan)?,
            Op::Leaders(_) => leaders::leaders(self, plan)?,
            Op::Window(_) => window::window(self, plan)?,
            Op::Sort { keys, keep } => {
                let columns = &plan.inputs[0].output;
                let (types, keys) =
                    (batch::types(columns).cloned().collect(), sort::positioned(keys, columns)?);
                if let Op::Exchange(Route::Sorted) = plan.inputs[0].op {
                    let run = |index| Worker { index, ..self.clone() }.start(&plan.inputs[0]);
                    sort::merge(
                        self,
                        (0..self.site.roster.runners(&plan.inputs[0].inputs[0]))
                            .map(run)
                            .collect::<Result<_>>()?,
                        types,
                        keys,
                    )?
                } else {
                    sort::sort(self, input()?, types, keys, *keep)?
                }
            }
            Op::Lock(_) | Op::Write(_) => return Err(Error::internal("only a session can lease or write")),
            Op::Recursive(recursive) => recursion::recursive(self, recursive, plan)?,
        };
        let kept = positions(&plan.output, &plan.columns_from(|input| input.output.clone()))?;
        Ok(self.finish(plan, map(stream, move |batch| Ok(batch.select(&kept)))))
    }

    /// Runs `plan`, and computes `exprs` from its rows.
    pub fn project(&self, exprs: &[Expr], plan: &Plan) -> Result<Batches> {
        let (eval, exprs) = (self.site.eval.clone(), expr::all_positioned(exprs, &plan.output)?);
        Ok(paced(self.start(plan)?, exprs, move |exprs, batch| eval.project(exprs, &batch)))
    }

    /// Runs `plan`, and puts columns for `exprs`, which are positioned, before its own.
    fn start_with(&self, exprs: Vec<Expr>, plan: &Plan) -> Result<Batches> {
        let eval = self.site.eval.clone();
        Ok(paced(self.start(plan)?, exprs, move |exprs, batch| {
            Ok(Batch { columns: [eval.project(exprs, &batch)?.columns, batch.columns].concat(), ..batch })
        }))
    }

    /// Counts an operator's rows, joins small batches that are ready together, and keeps it from holding
    /// its thread, so that a query stops at once when it is cancelled or has too much memory.
    fn finish(&self, plan: &Plan, input: Batches) -> Batches {
        let (site, number, schema) =
            (self.site.clone(), plan.number, batch::schema(batch::types(&plan.output)));
        let (mut input, mut turn, mut resting) = (input.fuse(), Turn::new(), false);
        let looks_ahead = shrunk(!may_start_a_side(plan), false);
        let (is_small, mut put_back) =
            (|rows, bytes| rows < BATCH_ROWS / 8 && bytes < BATCH_BYTES / 32, None);
        let poll = move |cx: &mut std::task::Context| {
            let (mut ready, mut rows, mut bytes) = (Vec::new(), 0, 0);
            while ready.is_empty() || looks_ahead && is_small(rows, bytes) {
                let next = if put_back.is_some() {
                    Poll::Ready(put_back.take())
                } else if ready.is_empty() && std::mem::take(&mut resting) {
                    cx.waker().wake_by_ref();
                    Poll::Pending
                } else if resting {
                    break;
                } else {
                    input.poll_next_unpin(cx)?
                };
                lg_memory::check()?;
                // Resting only after a batch ensures progress, however many operators are stacked.
                resting |= next.is_ready() && turn.is_over();
                match next {
                    Poll::Ready(Some(batch)) if batch.rows == 0 => {}
                    // Joining a large batch to a few rows would copy it, and perhaps decode it.
                    Poll::Ready(Some(batch)) if rows > 0 && !is_small(batch.rows, batch.bytes()) => {
                        put_back = Some(batch);
                        break;
                    }
                    Poll::Ready(Some(batch)) => {
                        (rows, bytes) = (rows + batch.rows, bytes + batch.bytes());
                        ready.push(batch);
                    }
                    idle if ready.is_empty() => return idle.map(|_| None),
                    _ => break,
                }
            }
            site.counters[number].rows.fetch_add(rows as u64, Relaxed);
            Poll::Ready(Some(if ready.len() == 1 {
                Ok(ready.remove(0))
            } else {
                Batch::concat(ready, &schema)
            }))
        };
        let batches = stream::poll_fn(poll);
        match shrunk(None, Some(3)) {
            None => batches.boxed(),
            Some(rows) => batches
                .map_ok(move |batch| stream::iter(batch.chunks(rows, BATCH_BYTES).map(Ok)))
                .try_flatten()
                .boxed(),
        }
    }
}

/// Asking it for more rows may start the next side of a union, which a limit above would have spared, errors and all.
fn may_start_a_side(plan: &Plan) -> bool {
    match plan.op {
        Op::Union { .. } => !plan.spread,
        Op::Exchange(_) | Op::Aggregate(_) | Op::Sort { .. } | Op::Window(_) | Op::Reuse(_) => false,
        _ => plan.inputs.iter().any(may_start_a_side),
    }
}

/// A task's time on its thread.
pub struct Turn(Instant);

impl Turn {
    const LENGTH: Duration = Duration::from_millis(10);

    pub fn new() -> Turn {
        Turn(Instant::now())
    }

    fn is_over(&mut self) -> bool {
        let over = self.0.elapsed() > Turn::LENGTH;
        if over {
            *self = Turn::new();
        }
        over
    }

    pub async fn share(&mut self) {
        if self.is_over() {
            tokio::task::yield_now().await;
        }
    }
}

fn map(input: Batches, mut change: impl FnMut(Batch) -> Result<Batch> + Send + 'static) -> Batches {
    input.map(move |batch| change(batch?)).boxed()
}

pub fn positions(wanted: &[Column], available: &[Column]) -> Result<Vec<usize>> {
    wanted.iter().map(|column| expr::position(column.id, available)).collect()
}

/// A copy of `plan`'s operator whose expressions are all plain columns, and what computes those columns
/// from its input. They are numbered from `first`.
fn flatten(plan: &Plan, first: usize) -> Result<(Op, Vec<Expr>)> {
    let (mut op, mut exprs) = (plan.op.clone(), Vec::new());
    for expr in op.exprs_mut() {
        let own = expr::positioned(expr, &plan.inputs[0].output)?;
        let known = exprs.iter().position(|known| *known == own).filter(|_| !expr::is_volatile(&own));
        *expr = Expr::column(first + known.unwrap_or(exprs.len()), own.ty.clone());
        exprs.extend(known.is_none().then_some(own));
    }
    Ok((op, exprs))
}

/// The position of an expression that has been flattened.
fn at(flattened: &Expr) -> usize {
    expr::as_column(flattened).expect("a flattened expression is a column")
}

fn limit(mut input: Batches, offset: Value, count: Value) -> Result<Batches> {
    let offset = usize::try_from(offset.as_int().unwrap_or(0));
    let mut skip = offset.map_err(|_| error!(INVALID_OFFSET, "OFFSET must not be negative"))?;
    let count = usize::try_from(count.as_int().unwrap_or(i64::MAX));
    let mut left = count.map_err(|_| error!(INVALID_LIMIT, "LIMIT must not be negative"))?;
    Ok(Box::pin(try_stream! {
        while left > 0 {
            let Some(batch) = input.try_next().await? else { break };
            let skipped = skip.min(batch.rows);
            let kept = left.min(batch.rows - skipped);
            (skip, left) = (skip - skipped, left - kept);
            yield batch.slice(skipped, kept);
        }
    }))
}
