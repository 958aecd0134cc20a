//! A query's rows, each exactly once, from as many runs as that takes (journal/queries-outlast-workers.md).

use std::sync::Arc;

use async_stream::try_stream;
use lg_types::SqlState;

use super::Statement;
use super::attempts::Goal;
use super::receipts::Receipts;
use super::slices::Slices;
use crate::batch::Batches;
use crate::optimize::Doubt;
use crate::plan::Rooted;

/// An export that has given this many rows goes on in slices of as many. Each costs the start of a query.
const SLICE_ROWS: usize = 1 << 20;
/// Receipts have room for at least this many slices, since one may give far more rows than the last.
const SLICES_OF_ROOM: usize = 4;

impl Statement {
    /// `root` is simplified.
    pub fn answer(self: Arc<Self>, mut root: Rooted, doubts: Vec<Doubt>) -> Batches {
        Box::pin(try_stream! {
            let (mut receipts, is_repeatable) = (Receipts::new(&self.engine, &root.plan), self.is_repeatable(&root));
            let slice_rows = SLICE_ROWS.min(receipts.room / SLICES_OF_ROOM);
            let (mut slices, mut may_slice) = (None::<Slices>, receipts.is_steady && doubts.is_empty());
            let mut losses = if receipts.is_steady { self.request.lost_workers } else { 0 };
            'runs: loop {
                let goal = Goal { root: &root, doubts: &doubts, receipts: &receipts, to_end: false };
                let (mut attempt, mut next) = self.begin(goal).await?;
                if !is_repeatable || slices.is_none() && attempt.run.site.0.roster.workers == 0 {
                    receipts.give_up();
                }
                let mut given = 0;
                while let Some(batch) = next {
                    receipts.add(&batch)?;
                    given += batch.rows;
                    yield batch;
                    if losses > 0 && receipts.start_over() {
                        losses -= 1;
                        self.avoided.lock().extend(attempt.run.site.0.roster.nodes.get(1));
                        tracing::debug!("running a query again, as if it had lost a worker");
                        continue 'runs;
                    }
                    if receipts.count().is_some_and(|count| count >= slice_rows) && std::mem::take(&mut may_slice) {
                        slices = Slices::of(&root.plan, slice_rows);
                        if let Some(slices) = &mut slices {
                            drop(attempt);
                            receipts.start_over();
                            slices.advance(&self, &mut root, slice_rows as u64).await?;
                            continue 'runs;
                        }
                    }
                    next = match attempt.next(receipts.is_steady && receipts.count().is_some()).await {
                        Err(error) if error.state == SqlState::SYSTEM_ERROR && receipts.start_over() => {
                            tracing::info!(%error, "running a query again, for the rows that it has yet to give");
                            continue 'runs;
                        }
                        next => next?,
                    };
                }
                let Some(slices) = slices.as_mut().filter(|slices| !slices.are_done()) else {
                    attempt.owed.check_settled()?;
                    break;
                };
                receipts.carry_over(&attempt.owed);
                given += attempt.owed.settled();
                drop(attempt);
                slices.advance(&self, &mut root, given as u64).await?;
            }
        })
    }
}
