//! Runs a plan until it gives something new, as often as lost or slow workers make that necessary.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, select_ok};
use lg_types::{NodeId, Result, SqlState};

use super::Statement;
use super::receipts::{Owed, Receipts};
use crate::batch::Batch;
use crate::optimize::Doubt;
use crate::plan::{Rooted, expr};
use crate::run::Run;
use crate::{site, straggler};

/// Long enough for the cluster to notice a dead node and move its tablets.
const RETRY_FOR: Duration = Duration::from_secs(20);
const MAX_FAILURES: u32 = 8;
/// After losing running workers this often, a query takes it that faults may come faster than it can finish.
const MAX_LOSSES: usize = 3;

/// Which nodes may have a run's workers.
#[derive(Clone, Copy, PartialEq)]
pub enum Venue {
    Anywhere,
    /// The gateway's, where no other's fault can stop them.
    Home,
    Away,
}

/// A run, without the rows that earlier runs gave.
pub struct Attempt {
    pub run: Run,
    pub owed: Owed,
    stragglers: BoxFuture<'static, Vec<NodeId>>,
}

impl Attempt {
    /// With `may_give_up`, it fails rather than wait for nodes that are far slower than the rest.
    pub async fn next(&mut self, may_give_up: bool) -> Result<Option<Batch>> {
        loop {
            let batch = tokio::select! {
                biased;
                batch = self.run.next() => batch?,
                nodes = &mut self.stragglers, if may_give_up => {
                    self.run.site.0.statement()?.avoided.lock().extend(&nodes);
                    return Err(site::lost(nodes[0], "it is far slower than the others"));
                }
            };
            let Some(batch) = batch else { return Ok(None) };
            let new = self.owed.strike_out(batch)?;
            if new.rows > 0 {
                return Ok(Some(new));
            }
        }
    }
}

/// What is to be run.
#[derive(Clone, Copy)]
pub struct Goal<'a> {
    /// Simplified.
    pub root: &'a Rooted,
    pub doubts: &'a [Doubt],
    pub receipts: &'a Receipts,
    /// Discard all rows, instead of stopping at the first new ones.
    pub to_end: bool,
}

type Begun = (Attempt, Option<Batch>);

impl Statement {
    /// Whether it calls no session function, which might have effects.
    pub fn is_repeatable(&self, root: &Rooted) -> bool {
        !self.part.common.with_shared(&root.plan).into_iter().any(|plan| plan.any_expr(expr::needs_gateway))
    }

    /// Runs a plan as far as its first new batch.
    pub async fn begin(self: &Arc<Self>, goal: Goal<'_>) -> Result<Begun> {
        let begun = self.begin_anywhere(goal).await;
        // From here on its client sets the pace, which must hold up nobody else.
        *self.turn.lock() = None;
        self.may_start_again.store(false, Relaxed);
        begun
    }

    async fn begin_anywhere(self: &Arc<Self>, goal: Goal<'_>) -> Result<Begun> {
        let mut losses_left = MAX_LOSSES;
        let outcome = self.persist(goal, Venue::Anywhere, &mut losses_left).await;
        if losses_left > 0 {
            return outcome;
        }
        // The run at home is slow but sure. The others are quick once the faults end, as a rolling restart's do.
        self.nests_at_home.store(true, Relaxed);
        let race = |venue| {
            let mut losses_left = self.engine.control.map().nodes.len();
            async move { self.persist(goal, venue, &mut losses_left).await }.boxed()
        };
        select_ok([race(Venue::Home), race(Venue::Away)]).await.map(|(begun, _)| begun)
    }

    async fn persist(
        self: &Arc<Self>,
        goal: Goal<'_>,
        venue: Venue,
        losses_left: &mut usize,
    ) -> Result<Begun> {
        let is_repeatable = self.is_repeatable(goal.root);
        let (mut started, mut failures) = (Instant::now(), 0);
        let mut first_run = None;
        loop {
            let (mut has_run, avoided) = (false, self.avoided.lock().len());
            let attempt = async {
                let mut attempt = self.launch(goal, venue, first_run).await?;
                has_run = true;
                first_run.get_or_insert_with(Instant::now);
                loop {
                    let batch = attempt.next(is_repeatable).await?;
                    if !goal.to_end || batch.is_none() {
                        return Result::Ok((attempt, batch));
                    }
                }
            };
            let error = match attempt.await {
                Err(error) if is_repeatable => error,
                outcome => return outcome,
            };
            if has_run && site::is_lost(&error) {
                // Only failures in a row suggest that another try is in vain.
                (started, failures) = (Instant::now(), 0);
                // It has only so many nodes to leave by choice, and would be far slower at home than with any of them.
                *losses_left -= usize::from(self.avoided.lock().len() == avoided);
            }
            failures += 1;
            let has_hope = *losses_left > 0 && failures < MAX_FAILURES;
            match error.state {
                _ if Owed::is_mismatch(&error) => return Err(error),
                SqlState::SYSTEM_ERROR if has_hope && (failures < 3 || started.elapsed() < RETRY_FOR) => {
                    tracing::info!(%error, "running a query again");
                    tokio::time::sleep(Duration::from_millis(25 << failures)).await;
                }
                // Plain joins hold all of a subquery's rows, of which the guarded ones may need few.
                SqlState::OUT_OF_MEMORY
                    if self.has_unguarded.load(Relaxed) && !self.stays_guarded.swap(true, Relaxed) => {}
                _ => return Err(error),
            }
        }
    }

    async fn launch(
        self: &Arc<Self>,
        goal: Goal<'_>,
        venue: Venue,
        first_run: Option<Instant>,
    ) -> Result<Attempt> {
        let began = Instant::now();
        let unguarded = self.unguarded(&self.part.root, &goal.root.plan, goal.doubts).await?;
        let (root, names) = unguarded.unwrap_or_else(|| (goal.root.clone(), self.names()));
        let mut staged = self.stage_at(venue, root.clone(), names.clone(), false).await?;
        if self.is_repeatable(goal.root) && !self.await_turn(&staged).await? {
            staged = self.stage_at(venue, root, names, false).await?;
        }
        let run = Run::launch(self, staged, true).await?;
        run.site.0.probe(format_args!("launched_after_{}", began.elapsed().as_micros()));
        let wasted = first_run.map_or(Duration::ZERO, |began| began.elapsed());
        let stragglers = straggler::watch(run.site.0.clone(), self.avoided.lock().len(), wasted).boxed();
        Ok(Attempt { run, owed: goal.receipts.owed(), stragglers })
    }
}
