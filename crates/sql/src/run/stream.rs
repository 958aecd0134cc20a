//! Runs a pipeline, a batch of rows at a time.
//!
//! Its consumer says how many rows it is sure to use, and no more than that pass through any step. So a limit or a
//! cursor leases the same rows as in PostgreSQL, and makes the same calls.

use std::sync::Arc;
use std::vec;

use lg_catalog::Catalog;
use lg_types::{Error, HashSet, Key, Result, Timestamp, error, shrunk};
use lg_value::{Expr, Value};

use super::claim::Claim;
use super::eval::acquires_together;
use super::head::Head;
use super::lookup::Cursor;
use super::query::{Route, Seen};
use super::skip::{Ahead, SPARE_CANDIDATES};
use super::{BATCH_ROWS, Count, Execution, Feeder, Held, Output, Values, winnow};
use crate::driver::Executor;
use crate::heavy::LIGHT_ROWS;
use crate::program::{Lookup, Pipeline, Recheck, Source, Step, Target, Unnest};
use crate::routine::OUT_OF_TURN;
use crate::session::{Meanings, State};

/// A demand for every row.
pub const ALL: usize = usize::MAX;

/// The rest of a `SELECT`.
pub struct Stream {
    pipeline: Arc<Pipeline>,
    execution: Execution,
    progress: Progress,
    /// If it locks.
    meanings: Option<Arc<Meanings>>,
    /// If it makes calls.
    first_names: Option<Arc<Catalog>>,
}

/// How far a pipeline has come.
pub(super) struct Progress {
    origin: Origin,
    /// What is left of each limit, by the place of its step.
    windows: Vec<(usize, Window)>,
    /// The lookup leased its rows as it read them, which leaves nothing for the lock to do.
    leased: bool,
    /// Its lookup has yet to read, and may choose its snapshot only then.
    is_unread: bool,
    /// What the source's query sees.
    seen: Option<Arc<Seen>>,
    /// When its first rows reached the lock. Its source shows no later write.
    read_by: Option<Timestamp>,
    /// For each locked table, the transaction's writes from before the pipeline began. Noted before the next write.
    earlier_writes: Option<Vec<lg_txn::WritesSoFar>>,
    /// Its consumer takes all its rows at once, and so before any other statement.
    is_brief: bool,
    ahead: Ahead,
    /// How many batches in a row have lost rows to a lock or a filter.
    misses: usize,
    /// The keys that have reached the lock, if a row may come by both an old and a new index entry.
    met: Option<HashSet<Key>>,
    /// Its query runs again for each further row of this.
    feeder: Option<Box<Feeder>>,
    /// It has that, or [calls a volatile routine](Pipeline::calls_volatile_routine).
    pub goes_singly: bool,
    /// Then rows wait here for the steps with these places. The last are the furthest on.
    waiting: Vec<(usize, vec::IntoIter<Values>)>,
    /// The place of its lock, for as long as the calls before that only compute. Their rows can be leased together.
    pub tests_ahead: Option<usize>,
    /// The keys that a write has dealt with. A join may reach one again.
    pub reached: HashSet<Key>,
}

#[expect(clippy::large_enum_variant, reason = "a box would cost every lookup an allocation")]
enum Origin {
    /// How many rows it has given.
    Values(usize),
    Lookup(Cursor),
    /// With the rows that have arrived, and that no step has seen yet.
    Query(lg_query::Rows, vec::IntoIter<Values>),
    /// All that a shortcut found.
    Found(vec::IntoIter<Values>),
    Head(Box<Head>, vec::IntoIter<Values>),
    Failed(Error),
    Finished,
}

struct Window {
    skip: usize,
    take: usize,
}

impl Window {
    /// How many rows it must see to give `wanted`.
    fn demand(&self, wanted: usize) -> usize {
        match wanted.min(self.take) {
            0 => 0,
            taken => taken.saturating_add(self.skip),
        }
    }

    fn cut(&mut self, rows: &mut Vec<Values>) {
        self.skip -= rows.drain(..self.skip.min(rows.len())).len();
        rows.truncate(self.take);
        if self.take < ALL {
            self.take -= rows.len();
        }
    }
}

impl Progress {
    /// How many rows must enter the first of `steps` before `wanted` can have left the last.
    fn demand(&self, steps: std::ops::Range<usize>, wanted: usize) -> usize {
        let limits = self.windows.iter().rev().filter(|(place, _)| steps.contains(place));
        limits.fold(wanted, |wanted, (_, window)| window.demand(wanted))
    }

    /// Leaves only the first of `rows`, which have come to the step at `place`.
    fn keep_waiting(&mut self, place: usize, rows: &mut Vec<Values>) {
        if self.goes_singly && rows.len() > 1 {
            self.waiting.push((place, rows.split_off(1).into_iter()));
        }
    }

    /// With the place of its step. `None` too if no such row could get past the steps before `end`.
    fn next_waiting(&mut self, end: usize, wanted: usize) -> Option<(usize, Values)> {
        loop {
            let place = self.waiting.last()?.0;
            let is_wanted = self.demand(place..end, wanted) > 0;
            match self.waiting.last_mut()?.1.next().filter(|_| is_wanted) {
                Some(row) => return Some((place, row)),
                None => drop(self.waiting.pop()),
            }
        }
    }
}

impl Stream {
    pub fn has_effects(&self) -> bool {
        self.pipeline.has_effects()
    }

    pub fn locks(&self, table: &lg_catalog::Table) -> bool {
        self.pipeline
            .lock()
            .is_some_and(|lock| lock.targets.iter().any(|own| own.stored.table.oid == table.oid))
    }

    /// Whether its later rows would show what this transaction writes meanwhile.
    pub fn sees_later_writes(&self) -> bool {
        let rereads = match &self.progress.origin {
            Origin::Lookup(cursor) => cursor.sees_later_writes(),
            Origin::Head(head, _) => head.sees_later_writes(),
            Origin::Values(_)
            | Origin::Query(..)
            | Origin::Found(_)
            | Origin::Failed(_)
            | Origin::Finished => false,
        };
        rereads || self.pipeline.lock().is_some() && self.progress.earlier_writes.is_none()
    }
}

impl Executor<'_> {
    /// Runs a `SELECT` as far as its first rows. With `wanted`, its consumer may stop after that many.
    pub(super) async fn select(
        &mut self,
        pipeline: &Arc<Pipeline>,
        execution: &Execution,
        wanted: Option<usize>,
    ) -> Result<Output> {
        let (is_cursor, is_query) = (wanted == Some(0), matches!(pipeline.source, Source::Query(_)));
        // A query's cursor reads ahead, since until its first row a query can be tried again.
        let is_lazy = || {
            (is_cursor && !is_query || pipeline.has_effects() || self.is_fed(pipeline))
                && acquiring_step(pipeline).is_none()
        };
        let wanted = wanted.filter(|_| is_lazy()).unwrap_or(ALL);
        let mut progress = self.start(pipeline, execution, wanted).await?;
        // Until a row has been sent, a statement whose locks go wrong can be tried again.
        let (locks, calls) = (pipeline.lock().is_some(), progress.goes_singly);
        // A short result is complete here, and so needs no stream. A query's first rows do not wait for more.
        let in_engine = matches!(progress.origin, Origin::Query(..));
        let suffices =
            |rows: usize| !locks && !calls && (rows > shrunk(LIGHT_ROWS, 1) || rows > 0 && in_engine);
        let rows = match self.collect(pipeline, execution, &mut progress, wanted, suffices).await {
            // A value that cannot be computed is for `FETCH` to report.
            Err(error) if is_cursor && error.state.as_str().starts_with("22") => {
                progress.origin = Origin::Failed(error);
                Vec::new()
            }
            rows => rows?,
        };
        if progress.demand(0..pipeline.steps.len(), ALL) == 0 && !rows.is_empty() {
            progress.origin = Origin::Finished;
        }
        let meanings = self.attempt.meanings.clone().filter(|_| locks);
        let more = (!matches!(progress.origin, Origin::Finished)).then(|| {
            let first_names = pipeline.has_effects().then(|| self.first_names());
            let (pipeline, execution) = (pipeline.clone(), execution.clone());
            Box::new(Stream { pipeline, execution, progress, meanings, first_names })
        });
        Ok(Output { more, ..Output::rows("SELECT", Count::Returned, rows) })
    }

    /// The first `wanted` rows of a pipeline, or all that it has.
    pub(super) async fn first_rows(
        &mut self,
        pipeline: &Pipeline,
        execution: &Execution,
        wanted: usize,
    ) -> Result<Vec<Values>> {
        let mut progress = self.start(pipeline, execution, wanted).await?;
        self.collect(pipeline, execution, &mut progress, wanted, |_| false).await
    }

    /// At most `wanted` rows, or `None` at the end. The batch before that may be empty.
    pub async fn next_rows(&mut self, stream: &mut Stream, wanted: usize) -> Result<Option<Vec<Values>>> {
        let outer = std::mem::replace(&mut self.attempt.first_names, stream.first_names.clone());
        let rows = self.advance(&stream.pipeline, &stream.execution, &mut stream.progress, wanted).await;
        self.attempt.first_names = outer;
        match rows {
            Err(error) => {
                let error = self.conflict_if_reached(error);
                Err(self.session.txn.cause_of(error).await)
            }
            rows => self.session.confirm_views(stream.meanings.as_deref()).await.and(rows),
        }
    }

    /// Makes sure that it sees no later write, if need be by reading the rest of its source. Its steps still wait.
    pub async fn hide_later_writes(&mut self, stream: &mut Stream) -> Result<()> {
        if let (Some(lock), earlier @ None) = (stream.pipeline.lock(), &mut stream.progress.earlier_writes) {
            let writes = |target: &Target| self.session.txn.writes_so_far(target.stored.table.id);
            *earlier = Some(lock.targets.iter().map(writes).collect());
        }
        self.hide_from_source(&mut stream.progress).await
    }

    pub(super) async fn hide_from_source(&mut self, progress: &mut Progress) -> Result<()> {
        match &mut progress.origin {
            Origin::Lookup(cursor) if cursor.sees_later_writes() => self.read_to_end(cursor).await,
            Origin::Head(head, _) if head.sees_later_writes() => self.hand_to_engine(head).await,
            _ => Ok(()),
        }
    }

    /// `wanted` is how many rows its consumer is sure to use.
    pub(super) async fn start(
        &mut self,
        pipeline: &Pipeline,
        execution: &Execution,
        wanted: usize,
    ) -> Result<Progress> {
        let feeder = self.attempt.feeder.take_if(|own| own.feeds(pipeline));
        let mut progress = Progress {
            origin: Origin::Values(0),
            windows: Vec::new(),
            leased: false,
            is_unread: true,
            seen: None,
            read_by: None,
            earlier_writes: None,
            is_brief: true,
            ahead: Ahead::default(),
            misses: 0,
            met: None,
            goes_singly: feeder.is_some() || pipeline.calls_volatile_routine(),
            feeder,
            waiting: Vec::new(),
            tests_ahead: None,
            reached: HashSet::default(),
        };
        for (place, step) in pipeline.steps.iter().enumerate() {
            if let Step::Limit { offset, count } = step {
                progress.windows.push((place, self.window(offset, count, execution)?));
            }
        }
        let demand = progress.demand(0..pipeline.steps.len(), wanted);
        // A client's row limit does not matter if the statement's own is no higher.
        progress.is_brief = !execution.arguments.is_left_open
            && (execution.arguments.wanted.is_none()
                || demand == progress.demand(0..pipeline.steps.len(), ALL));
        // A grant would bring rows that were inserted after the snapshot of the statement's other bodies.
        let outright = (pipeline.locked_lookup())
            .filter(|&(lookup, lock)| execution.seen.is_none() && self.leases_outright(lookup, lock, demand));
        let mut with_view = None;
        if execution.seen.is_none() && outright.is_none() && self.shares_keys_at_snapshot(pipeline) {
            progress.seen = Some(Box::pin(self.view_for(&[pipeline], execution)).await?);
            with_view = Some(Box::new(Execution { seen: progress.seen.clone(), ..execution.clone() }));
        }
        let execution = with_view.as_deref().unwrap_or(execution);
        progress.is_unread = execution.seen.is_none();
        match &pipeline.source {
            Source::Values(_) => {}
            Source::Lookup(lookup) => {
                let certain =
                    pipeline.steps.iter().position(Step::drops_rows).unwrap_or(pipeline.steps.len());
                progress.leased = outright.is_some();
                let claim = outright
                    .is_none()
                    .then(|| Claim::of(self, pipeline, lookup, demand, progress.is_brief))
                    .flatten();
                progress.met = claim.as_ref().filter(|claim| claim.is_checked).map(|_| HashSet::default());
                progress.origin = match (outright.and(pipeline.lock()), claim) {
                    (Some(lock), _) => Origin::Lookup(
                        self.lease_outright(lookup, &lock.targets[0], &execution.arguments).await?,
                    ),
                    (_, Some(claim)) => Box::pin(self.claim_or_rival(lookup, claim, execution)).await?,
                    _ if let Some(found) = self.by_rival(lookup, execution).await? => found,
                    _ => {
                        let (wanted, is_locked) =
                            (progress.demand(0..certain, ALL), pipeline.lock().is_some());
                        Origin::Lookup(self.open(lookup, wanted, is_locked, execution).await?)
                    }
                };
            }
            // A lock needs the snapshot anyway, for its recheck.
            Source::Query(part)
                if part.head.is_some()
                    && progress.is_brief
                    && pipeline.lock().is_none()
                    && let Some(rows) = Box::pin(self.whole_head(part, demand, execution)).await? =>
            {
                (progress.origin, progress.seen) = (Origin::Found(rows.into_iter()), execution.seen.clone())
            }
            // A cursor's later runs would see later writes.
            Source::Query(part)
                if part.head.is_some()
                    && progress.is_brief
                    && let Some((head, seen)) = Box::pin(self.open_head(part, demand, execution)).await? =>
            {
                (progress.origin, progress.seen) = (Origin::Head(head, Default::default()), Some(seen))
            }
            Source::Query(part) => {
                (progress.origin, progress.seen) = self.run_query(pipeline, part, execution).await?
            }
        }
        if execution.seen.is_none()
            && progress.seen.is_none()
            && !matches!(pipeline.source, Source::Values(_))
        {
            self.confirm_meanings().await?;
        }
        Ok(progress)
    }

    /// `part` is the source of `pipeline`.
    async fn run_query(
        &mut self,
        pipeline: &Pipeline,
        part: &Arc<lg_query::Part>,
        execution: &Execution,
    ) -> Result<(Origin, Option<Arc<Seen>>)> {
        let is_ask = |step: &Recheck| matches!(step, Recheck::Ask(_));
        let asks_again = pipeline.lock().is_some_and(|lock| lock.recheck.iter().any(is_ask));
        Ok(match Box::pin(self.route(part, execution, asks_again)).await? {
            Route::Found(rows, seen) => (Origin::Found(rows.into_iter()), seen),
            Route::Engine(mut query, seen) => {
                if self.attempt.is_lone_query {
                    query.allow_new_start();
                }
                let rows = self.session.node.engine.run(*query, seen.clone());
                (Origin::Query(rows, Default::default()), Some(seen))
            }
        })
    }

    async fn by_rival(&mut self, lookup: &Lookup, execution: &Execution) -> Result<Option<Origin>> {
        let Some(rival) = lookup.rival.as_ref().filter(|_| !self.session.settings.skips_fast_paths) else {
            return Ok(None);
        };
        Ok(Box::pin(self.try_rival(rival, execution)).await?.map(|rows| Origin::Found(rows.into_iter())))
    }

    /// A rival reads a thousand rows before it gives up, as it always would in a long queue.
    async fn claim_or_rival(
        &mut self,
        lookup: &Lookup,
        claim: Claim,
        execution: &Execution,
    ) -> Result<Origin> {
        // There a look would lease what it passes.
        let may_look = self.session.transaction.isolation() != lg_txn::Isolation::Serializable;
        let looks_first = may_look && lookup.rival.is_some() && lookup.access.narrows();
        if !looks_first && let Some(found) = self.by_rival(lookup, execution).await? {
            return Ok(found);
        }
        let mut cursor = self.open_claim(lookup, claim, execution).await?;
        if looks_first
            && !self.starts_well(lookup, &mut cursor, &execution.arguments).await?
            && let Some(found) = self.by_rival(lookup, execution).await?
        {
            return Ok(found);
        }
        Ok(Origin::Lookup(cursor))
    }

    fn window(&self, offset: &Expr, count: &Expr, execution: &Execution) -> Result<Window> {
        let number = |expr, default, negative: fn() -> Error| match self
            .compute(expr, execution.arguments.over(&[]))?
        {
            Value::Int(number) => usize::try_from(number).map_err(|_| negative()),
            _ => Ok(default),
        };
        Ok(Window {
            skip: number(offset, 0, || error!(INVALID_OFFSET, "OFFSET must not be negative"))?,
            take: number(count, ALL, || error!(INVALID_LIMIT, "LIMIT must not be negative"))?,
        })
    }

    /// Advances until it has `wanted` rows, or a number that `suffices`.
    async fn collect(
        &mut self,
        pipeline: &Pipeline,
        execution: &Execution,
        progress: &mut Progress,
        wanted: usize,
        suffices: impl Fn(usize) -> bool,
    ) -> Result<Vec<Values>> {
        let (mut rows, mut held) = (Vec::new(), Held::default());
        while rows.len() < wanted
            && !suffices(rows.len())
            && let Some(batch) = self.advance(pipeline, execution, progress, less(wanted, rows.len())).await?
        {
            held.keep(batch, &mut rows)?;
        }
        Ok(rows)
    }

    pub(super) async fn advance(
        &mut self,
        pipeline: &Pipeline,
        execution: &Execution,
        progress: &mut Progress,
        wanted: usize,
    ) -> Result<Option<Vec<Values>>> {
        let steps = &pipeline.steps;
        let acquires = acquiring_step(pipeline);
        let gathered = acquires.unwrap_or(steps.len());
        let (wanted, mut rows, mut held) =
            (progress.demand(gathered..steps.len(), wanted), Vec::new(), Held::default());
        while rows.len() < wanted || wanted == 0 {
            let (first, batch) = if let Some((place, row)) =
                progress.next_waiting(gathered, less(wanted, rows.len()))
            {
                self.session.venue.pause().await;
                (place, vec![row])
            } else {
                let mut demand = progress.demand(0..gathered, less(wanted, rows.len()));
                if goes_row_by_row(pipeline)
                    || progress.goes_singly && matches!(pipeline.source, Source::Values(_))
                {
                    demand = demand.min(1);
                }
                if progress.misses >= winnow::patience() && (1..ALL).contains(&demand) && !progress.leased {
                    Box::pin(self.pass_hopeless(pipeline, execution, progress)).await?;
                }
                let batch = match self.skipping_target(pipeline, demand).filter(|_| !progress.leased) {
                    Some(target) => {
                        Box::pin(self.take_free(pipeline, target, execution, progress, demand)).await?
                    }
                    None => self.take(pipeline, execution, progress, demand).await?,
                };
                let Some(mut batch) = batch else { break };
                if progress.goes_singly {
                    // A write between a call and the lock makes its answer stale.
                    progress.read_by.get_or_insert_with(|| self.session.node.host.clock.now());
                    progress.keep_waiting(pipeline.lead(), &mut batch);
                }
                (pipeline.lead(), batch)
            };
            let (first, batch) = match progress.tests_ahead.filter(|_| progress.feeder.is_none()) {
                Some(lock) => (
                    lock,
                    Box::pin(self.test_ahead(pipeline, first..lock, batch, execution, progress)).await?,
                ),
                None => (first, batch),
            };
            let batch = self.pass(pipeline, first..gathered, batch, execution, progress).await?;
            if acquires.is_none() {
                return Ok(Some(batch));
            }
            held.keep(batch, &mut rows)?;
        }
        if rows.is_empty() {
            return Ok(None);
        }
        Box::pin(self.pass(pipeline, gathered..steps.len(), rows, execution, progress)).await.map(Some)
    }

    /// Takes `first` and the rows that wait behind it through `steps`, up to one whose call does more than compute.
    async fn test_ahead(
        &mut self,
        pipeline: &Pipeline,
        steps: std::ops::Range<usize>,
        mut first: Vec<Values>,
        execution: &Execution,
        progress: &mut Progress,
    ) -> Result<Vec<Values>> {
        let mut passed = Vec::new();
        while let Some(row) = first.pop().or_else(|| Some(progress.next_waiting(steps.end, ALL)?.1)) {
            self.session.venue.pause().await;
            self.attempt.calls_ahead = true;
            let rows = self.pass(pipeline, steps.clone(), vec![row.clone()], execution, progress).await;
            self.attempt.calls_ahead = false;
            if rows.as_ref().is_err_and(|error| error.state == OUT_OF_TURN) {
                progress.waiting.push((steps.start, vec![row].into_iter()));
                progress.tests_ahead = None;
                break;
            }
            passed.extend(rows?);
        }
        Ok(passed)
    }

    /// [`Executor::take`], but only rows that it could lease.
    async fn take_free(
        &mut self,
        pipeline: &Pipeline,
        target: &Target,
        execution: &Execution,
        progress: &mut Progress,
        demand: usize,
    ) -> Result<Option<Vec<Values>>> {
        if progress.ahead.rows.is_empty() {
            let most = demand.saturating_add(shrunk(SPARE_CANDIDATES, 1));
            let Some(rows) = self.take(pipeline, execution, progress, most).await? else { return Ok(None) };
            progress.ahead.rows = rows;
        }
        let wanted = demand.min(shrunk(BATCH_ROWS, 2));
        let are_fresh = progress.is_brief && pipeline.lead() == 0;
        self.lease_first(pipeline, target, &mut progress.ahead, wanted, are_fresh).await.map(Some)
    }

    /// Reads on until it has a row that may pass the first steps, or the source ends.
    async fn pass_hopeless(
        &mut self,
        pipeline: &Pipeline,
        execution: &Execution,
        progress: &mut Progress,
    ) -> Result<()> {
        let Some(trial) = pipeline.trial() else { return Ok(()) };
        let mut most = SPARE_CANDIDATES;
        while let Some(mut rows) = self.take(pipeline, execution, progress, most).await? {
            let hopeless = self.winnow(&trial, &rows, execution).await?;
            let has_hope = hopeless < rows.len();
            progress.ahead.rows.splice(..0, rows.drain(hopeless..));
            if has_hope {
                break;
            }
            most = BATCH_ROWS.min(4 * most);
        }
        progress.misses = 0;
        Ok(())
    }

    /// At most `demand` rows of the source, past the [lead](Pipeline::lead). A demand for none ends it.
    async fn take(
        &mut self,
        pipeline: &Pipeline,
        execution: &Execution,
        progress: &mut Progress,
        demand: usize,
    ) -> Result<Option<Vec<Values>>> {
        self.session.venue.pause().await;
        let (arguments, most) = (&execution.arguments, demand.min(shrunk(BATCH_ROWS, 2)));
        let most = if pipeline.goes_row_by_row() { 1 } else { most };
        let mut batch = match (&mut progress.origin, &pipeline.source) {
            (Origin::Failed(error), _) => return Err(error.clone()),
            _ if demand == 0 => None,
            _ if !progress.ahead.rows.is_empty() => {
                return Ok(Some(progress.ahead.rows.drain(..most.min(progress.ahead.rows.len())).collect()));
            }
            (Origin::Values(given), Source::Values(rows)) if *given < rows.len() => {
                let (mut batch, before) = (Vec::new(), self.session.txn.leases.count_grants());
                for row in rows[*given..].iter().take(most) {
                    batch.push(self.evaluate_all(row, arguments.over(&[]), 1).await?);
                }
                self.check_shown(before, execution).await?;
                *given += batch.len();
                Some(batch)
            }
            (Origin::Lookup(cursor), Source::Lookup(lookup)) => {
                let lock = pipeline.locked_lookup().and(pipeline.lock()).filter(|_| !progress.leased);
                let rows = self.next_looked_up(lookup, lock, cursor, most, arguments).await;
                if std::mem::take(&mut progress.is_unread) {
                    self.confirm_meanings().await?;
                }
                rows?
            }
            (Origin::Query(_, arrived) | Origin::Found(arrived) | Origin::Head(_, arrived), _)
                if arrived.len() > 0 =>
            {
                Some(arrived.take(most).collect())
            }
            (Origin::Query(rows, arrived), _) => {
                rows.next().await?.map(|batch| first_of(batch, most, arrived))
            }
            (Origin::Head(head, arrived), _) => {
                Box::pin(self.next_of_head(head)).await?.map(|batch| first_of(batch, most, arrived))
            }
            _ => None,
        };
        match &mut batch {
            Some(rows) => {
                self.session.venue.heavy_if_rows(rows.len()).await;
                if let [Step::Project(exprs)] = &pipeline.steps[..pipeline.lead()] {
                    Box::pin(self.project(exprs, rows, arguments)).await?;
                }
            }
            None => {
                progress.origin = Origin::Finished;
                if let (Some(feeder), Source::Query(part), 1..) =
                    (&mut progress.feeder, &pipeline.source, demand)
                    && let Some(next) = self.feed(feeder, execution).await?
                {
                    (progress.origin, progress.seen) =
                        Box::pin(self.run_query(pipeline, part, &next)).await?;
                    return Ok(Some(Vec::new()));
                }
            }
        }
        Ok(batch)
    }

    async fn pass(
        &mut self,
        pipeline: &Pipeline,
        steps: std::ops::Range<usize>,
        mut rows: Vec<Values>,
        execution: &Execution,
        progress: &mut Progress,
    ) -> Result<Vec<Values>> {
        let mut has_dropped = false;
        for place in steps {
            let before = rows.len();
            match &pipeline.steps[place] {
                Step::Filter(condition) => rows = self.passing(condition, rows, &execution.arguments)?,
                Step::Project(exprs) => {
                    let before = self.session.txn.leases.count_grants();
                    self.project(exprs, &mut rows, &execution.arguments).await?;
                    self.check_shown(before, execution).await?;
                }
                Step::Limit { .. } => progress
                    .windows
                    .iter_mut()
                    .filter(|(own, _)| *own == place)
                    .for_each(|(_, window)| window.cut(&mut rows)),
                Step::Unnest(unnest) => {
                    rows = self.unnest(unnest, rows, execution)?;
                    if acquiring_step(pipeline).is_none_or(|gathered| place < gathered) {
                        progress.keep_waiting(place + 1, &mut rows);
                    }
                }
                Step::Lock(lock) if progress.leased => self.note_accepted(lock, &rows),
                Step::Lock(lock) => {
                    for (target, earlier) in lock.targets.iter().zip(progress.earlier_writes.iter().flatten())
                    {
                        Box::pin(self.drop_written_since(target, &mut rows, earlier)).await?;
                    }
                    if let (Some(met), [target]) = (&mut progress.met, &lock.targets[..]) {
                        rows.retain(|row| met.insert(target.stored.layout.key_of(&row[target.start..])));
                    }
                    if let (true, [target]) = (progress.goes_singly, &lock.targets[..]) {
                        let key = |row: &Values| target.stored.layout.key_of(&row[target.start..]);
                        rows.retain(|row| !progress.reached.contains(&key(row)));
                    }
                    let read_by = *progress.read_by.get_or_insert_with(|| self.session.node.host.clock.now());
                    rows = Box::pin(self.lock(lock, rows, execution, progress.seen.as_ref(), read_by)).await?
                }
            }
            has_dropped |= rows.len() < before && pipeline.steps[place].drops_rows();
        }
        progress.misses = if has_dropped { progress.misses + 1 } else { 0 };
        // A comparison that ran out of memory had no way to say so.
        lg_memory::reserve(0).map(|()| rows)
    }

    fn unnest(
        &self,
        Unnest { array, kept, is_numbered }: &Unnest,
        rows: Vec<Values>,
        execution: &Execution,
    ) -> Result<Vec<Values>> {
        let (mut made, mut held) = (Vec::new(), Held::default());
        for row in rows {
            let Value::Array(items) = self.compute(array, execution.arguments.over(&row))? else { continue };
            for (item, number) in items.into_iter().zip(1..) {
                let added = [item].into_iter().chain(is_numbered.then_some(Value::Int(number)));
                held.keep(vec![kept.iter().map(|&at| row[at].clone()).chain(added).collect()], &mut made)?;
            }
        }
        Ok(made)
    }

    /// Reads ahead to the end of the cursors that a commit, or else a write, would disturb.
    pub async fn settle_portals(&mut self, committing: bool) -> Result<()> {
        while let Some((name, mut portal)) =
            self.session.portals.take_if(|portal| portal.must_settle(committing))
        {
            match &mut portal.state {
                State::Running(output) if committing => self.drain(output).await?,
                State::Running(Output { more: Some(stream), .. }) => self.hide_later_writes(stream).await?,
                _ => {}
            }
            self.session.portals.put_back(&name, portal);
        }
        Ok(())
    }
}

/// The place of a step that takes the leases of all its rows or none. Those rows are gathered first, however few
/// the client fetches at a time.
fn acquiring_step(pipeline: &Pipeline) -> Option<usize> {
    pipeline.steps.iter().position(|step| matches!(step, Step::Project(exprs) if acquires_together(exprs)))
}

/// `currval` in one list must see the value that an earlier list drew for its own row.
fn goes_row_by_row(pipeline: &Pipeline) -> bool {
    let lists = pipeline
        .steps
        .iter()
        .filter_map(|step| if let Step::Project(exprs) = step { Some(exprs) } else { None });
    lists.skip(1).flatten().any(crate::call::reads_sequence)
}

fn first_of(batch: Vec<Values>, most: usize, rest: &mut vec::IntoIter<Values>) -> Vec<Values> {
    *rest = batch.into_iter();
    rest.take(most).collect()
}

/// What is left of a demand.
fn less(wanted: usize, given: usize) -> usize {
    if wanted == ALL { ALL } else { wanted - given }
}
