//! Hands a part of a statement to the engine, with a snapshot that follows the transaction's rules.

use std::borrow::Cow;
use std::sync::Arc;

use futures::future::BoxFuture;
use lg_catalog::Table;
use lg_query::shortcut::{Bypass, Pieces};
use lg_query::{Part, Query, Request, Rows};
use lg_rows::{ColumnBounds, Loaded, ScanPart, Stretch};
use lg_txn::{Isolation, Unsaved};
use lg_types::{HashMap, HashSet, Key, KeyRange, Result, TableId};
use lg_value::{Layout, Row};
use parking_lot::Mutex;

use super::{Execution, Outcome, Values, index};
use crate::call;
use crate::driver::Executor;
use crate::program::{Body, Lookup, Pipeline, Source};
use crate::server::Node;
use crate::system::Viewer;

/// The saved rows at one time, and the transaction's own writes from before the statement.
pub(super) struct Seen {
    node: Arc<Node>,
    pub snapshot: lg_txn::Snapshot,
    /// What it was taken for.
    pub reads: Reads,
    tables: HashMap<TableId, (lg_txn::Table, Unsaved, Vec<Arc<Loaded>>)>,
    piece: Option<(TableId, KeyRange)>,
    /// The tables whose layout a survey has checked.
    surveyed: Mutex<HashSet<TableId>>,
}

pub(super) type Reads = Vec<(lg_txn::Table, KeyRange)>;

impl Seen {
    fn saved(&self, table: &Table) -> lg_txn::Table {
        self.tables.get(&table.id).map_or(storage(table), |(saved, ..)| *saved)
    }

    /// Columns keep their positions, so a scan whose survey has checked the layout may outlast a migration.
    fn in_any_layout(&self, table: &Table) -> lg_txn::Table {
        lg_txn::Table { id: table.id, version: self.saved(table).version.map(|_| Layout::UNSAVED) }
    }

    async fn stretches(
        &self,
        table: lg_txn::Table,
        range: &KeyRange,
        bounds: &[ColumnBounds],
        files: usize,
    ) -> Result<Vec<Stretch>> {
        let piece = self.piece.as_ref().filter(|(limited, _)| *limited == table.id);
        let Some(range) = &piece.map_or(Some(range.clone()), |(_, piece)| piece.intersect(range)) else {
            return Ok(Vec::new());
        };
        let stretches = self.node.gateway.survey(table, range, &self.snapshot, bounds, files).await?;
        let loads = self.tables.get(&table.id).map_or(&[][..], |(.., loads)| loads);
        Ok(stretches
            .into_iter()
            .map(|stretch| stretch.with_loads(loads, &self.node.engine.storage))
            .collect())
    }
}

impl lg_query::Snapshot for Seen {
    fn survey<'f>(
        &'f self,
        table: &'f Table,
        range: &'f KeyRange,
        bounds: &'f [ColumnBounds],
        files: usize,
    ) -> BoxFuture<'f, Result<Vec<Stretch>>> {
        Box::pin(async move {
            let is_checked = self.surveyed.lock().contains(&table.id);
            let stored = if is_checked { self.in_any_layout(table) } else { self.saved(table) };
            let stretches = self.stretches(stored, range, bounds, files).await?;
            self.surveyed.lock().extend((!stretches.is_empty()).then_some(table.id));
            Ok(stretches)
        })
    }

    fn plan_scan<'f>(
        &'f self,
        table: &'f Table,
        range: &'f KeyRange,
        bounds: &'f [ColumnBounds],
    ) -> BoxFuture<'f, Result<Vec<ScanPart>>> {
        Box::pin(async move {
            let stretches = self.stretches(self.in_any_layout(table), range, bounds, usize::MAX).await?;
            Ok(stretches.into_iter().flat_map(|stretch| stretch.parts).collect())
        })
    }

    fn unsaved_writes(&self, table: TableId, range: &KeyRange) -> Vec<(Key, Option<Row>)> {
        let writes = self.tables.get(&table).into_iter().flat_map(|(_, writes, _)| writes.range(range));
        writes.map(|(key, row)| (key.clone(), row.clone())).collect()
    }

    fn give_up(&self) {
        self.node.gateway.give_up_snapshot(&self.snapshot);
    }
}

fn storage(table: &Table) -> lg_txn::Table {
    lg_txn::Table::new(table.id, table.version)
}

fn sources<'a>(bodies: &[&'a Body]) -> Vec<&'a Pipeline> {
    bodies.iter().map(|body| body.source()).collect()
}

fn reads_of(query: &Query) -> Reads {
    query.reads().iter().map(|(table, range)| (storage(table), range.clone())).collect()
}

/// How a part's rows are to be had.
pub(super) enum Route {
    Found(Vec<Values>, Option<Arc<Seen>>),
    Engine(Box<Query>, Arc<Seen>),
}

impl Executor<'_> {
    /// A lookup would see this statement's own writes, or more than a backup's piece.
    pub(super) fn may_bypass(&self) -> bool {
        (!self.attempt.wrote || self.session.txn.hides_writes())
            && !self.session.settings.skips_fast_paths
            && self.session.settings.workers.is_none()
            && self.session.transaction.piece.is_none()
    }

    pub(super) fn bypass(&self, part: &Part, execution: &Execution) -> Option<Arc<Bypass>> {
        self.may_bypass().then(|| part.bypass(&execution.arguments.over(&[])))?
    }

    /// Tries the part's shortcuts. With `keeps_view`, later queries must see what this one did.
    pub(super) async fn route(
        &mut self,
        part: &Arc<Part>,
        execution: &Execution,
        keeps_view: bool,
    ) -> Result<Route> {
        let (mut execution, bypass) = (Cow::Borrowed(execution), self.bypass(part, execution));
        if let Some(whole) = bypass.as_ref().and_then(|bypass| bypass.whole.as_ref()) {
            if keeps_view {
                let (_, seen) = Box::pin(self.plan_query(part, &execution)).await?;
                execution.to_mut().seen = Some(seen);
            }
            let found = match self.attempt.shortcut.take() {
                Some(Outcome(found)) => found,
                None => self.try_shortcut(whole, &execution).await?,
            };
            if let Some(rows) = found {
                return Ok(Route::Found(rows, execution.seen.clone()));
            }
        }
        let mut pieces = bypass.as_ref().and_then(|bypass| bypass.pieces(part));
        let is_free = !keeps_view
            && execution.seen.is_none()
            && self.session.transaction.isolation() == Isolation::ReadCommitted;
        if let Some(only) = pieces.take_if(|pieces| is_free && pieces.is_one_read) {
            // The piece chooses its own snapshot. This one asks nobody, and comes first, since it dates the rows.
            let seen = Box::pin(self.view_of(&Reads::new(), &[])).await?;
            if let Some(query) = Box::pin(self.after_pieces(only, Execution::clone(&execution))).await? {
                self.confirm_meanings().await?;
                lg_types::warrant::confirm().await?;
                return Ok(Route::Engine(Box::new(query), seen));
            }
        }
        let (mut query, seen) = Box::pin(self.plan_query(part, &execution)).await?;
        if let Some(pieces) = pieces {
            let execution = Execution { seen: Some(seen.clone()), ..execution.into_owned() };
            query = Box::pin(self.after_pieces(pieces, execution)).await?.unwrap_or(query);
        }
        // The engine's tasks hold no warrant. One is left only if no owner was asked for the snapshot.
        lg_types::warrant::confirm().await?;
        Ok(Route::Engine(Box::new(query), seen))
    }

    /// What is left for the engine, unless a piece has too many rows.
    async fn after_pieces(&mut self, pieces: &Pieces, mut execution: Execution) -> Result<Option<Query>> {
        for (index, shortcut) in &pieces.shortcuts {
            let Some(rows) = self.try_shortcut(shortcut, &execution).await? else { return Ok(None) };
            execution.results.given.insert(*index, Arc::new(rows));
        }
        self.optimize(&pieces.rest, &execution).await.map(Some)
    }

    pub(super) async fn start_query(
        &mut self,
        part: &Arc<Part>,
        execution: &Execution,
    ) -> Result<(Rows, Arc<Seen>)> {
        let (query, seen) = self.plan_query(part, execution).await?;
        lg_types::warrant::confirm().await?;
        Ok((self.session.node.engine.run(query, seen.clone()), seen))
    }

    pub(super) async fn plan_query(
        &mut self,
        part: &Arc<Part>,
        execution: &Execution,
    ) -> Result<(Query, Arc<Seen>)> {
        let query = self.optimize(part, execution).await?;
        let seen = match &execution.seen {
            Some(seen) => seen.clone(),
            None => self.view_of(&reads_of(&query), &part.common.tables).await?,
        };
        Ok((query, seen))
    }

    async fn optimize(&mut self, part: &Arc<Part>, execution: &Execution) -> Result<Query> {
        let request = Request {
            params: execution.arguments.params.clone(),
            context: self.session.by_present_settings(&execution.arguments.context),
            results: execution.results.clone(),
            system: Arc::new(Viewer::of(self.session)),
            workers: self.session.settings.workers,
            lost_workers: self.session.settings.lost_workers,
            joins_in_place: !self.session.settings.shuffles_both_sides,
            may_start_again: false,
            text: self.session.activity.statement(),
            role: self.session.activity.identity.to_string(),
            quota: self.session.quota(),
        };
        self.session.node.engine.plan(part, request).await
    }

    /// One view for all of `bodies`, unless each may as well take its own.
    pub(super) async fn shared_view(
        &mut self,
        bodies: &[&Body],
        execution: &Execution,
    ) -> Result<Option<Arc<Seen>>> {
        // What a later body reads must not depend on what an earlier one read, wrote or waited for.
        let mut later = bodies.iter().skip_while(|body| !body.leaves_a_trace()).skip(1);
        // Nor may a later grant bring rows that are newer than those which an earlier body has read without leases.
        // A lock of several rows may stop early, and then finds them at a snapshot too.
        let is_unleased = |body: &&Body| {
            body.source().needs_snapshot()
                || body.source().locked_lookup().is_some_and(|(own, _)| !own.access.is_one_row())
        };
        let mut after_unleased = bodies.iter().skip_while(|body| !is_unleased(body)).skip(1);
        if !later.any(|body| body.source().needs_snapshot())
            && !after_unleased.any(|body| body.source().locked_lookup().is_some())
        {
            return Ok(None);
        }
        self.view_for(&sources(bodies), execution).await.map(Some)
    }

    pub(super) async fn view_for(
        &mut self,
        pipelines: &[&Pipeline],
        execution: &Execution,
    ) -> Result<Arc<Seen>> {
        let (reads, scanned) = self.reads_of_all(pipelines, self.looks_up_at_snapshot(), execution).await?;
        self.view_of(&reads, scanned).await
    }

    /// Under SERIALIZABLE a lookup leases what it reads instead.
    fn looks_up_at_snapshot(&self) -> bool {
        self.session.transaction.isolation() != Isolation::Serializable
    }

    /// Fails if `seen` hides a write to a key that the statement has leased since, and that one of `bodies` may read.
    pub(super) async fn check_grants(
        &mut self,
        seen: &Seen,
        bodies: &[&Body],
        execution: &Execution,
    ) -> Result<()> {
        let (reads, _) = self.reads_of_all(&sources(bodies), self.looks_up_at_snapshot(), execution).await?;
        self.session.txn.check_grants(&reads, &seen.snapshot).await
    }

    /// With the tables that their queries may scan.
    pub(super) async fn reads_of_all<'a>(
        &mut self,
        pipelines: &[&'a Pipeline],
        with_lookups: bool,
        execution: &Execution,
    ) -> Result<(Reads, &'a [Arc<Table>])> {
        let (mut reads, mut scanned) = (Reads::new(), &[][..]);
        let mut configured = false;
        for &pipeline in pipelines {
            match &pipeline.source {
                // Its keys may depend on a setting that is yet to change.
                Source::Query(part) if configured && pipeline.needs_snapshot() => {
                    scanned = &part.common.tables;
                    reads.extend(scanned.iter().map(|table| (storage(table), KeyRange::default())));
                }
                Source::Query(part) if pipeline.needs_snapshot() => {
                    reads.extend(reads_of(&self.optimize(part, execution).await?));
                    scanned = &part.common.tables;
                }
                Source::Lookup(Lookup { stored, access, .. }) if with_lookups => {
                    let ranges = access.ranges(&execution.arguments.over(&[]));
                    let index = access.index.as_ref().map(|own| index::storage(own.id));
                    reads.extend(ranges.into_iter().map(|range| (index.unwrap_or(stored.storage()), range)));
                    reads.extend(index.map(|_| (stored.storage(), KeyRange::default())));
                }
                _ => {}
            }
            configured |= pipeline.exprs().into_iter().any(call::configures);
        }
        Ok((reads, scanned))
    }

    /// A snapshot of `reads`, for queries that may scan the `scanned` tables.
    async fn view_of(&mut self, reads: &Reads, scanned: &[Arc<Table>]) -> Result<Arc<Seen>> {
        let snapshot = match self.attempt.shared_snapshot.as_ref().filter(|_| !reads.is_empty()) {
            Some(shared) => Box::pin(shared.for_reads(reads, self.session)).await?,
            None => self.session.txn.snapshot(reads).await?,
        };
        let mut tables = HashMap::default();
        self.note_snapshot(snapshot.at());
        self.confirm_meanings().await?;
        self.session.venue.heavy_if(self.session.txn.holds_leases()).await;
        for table in scanned {
            let writes = self.session.txn.visible_writes(table.id);
            tables.insert(
                table.id,
                (self.session.txn.as_saved(storage(table))?, writes, self.session.txn.loaded(table.id)),
            );
        }
        let (node, piece) = (self.session.node.clone(), self.session.transaction.piece.clone());
        Ok(Arc::new(Seen { node, snapshot, reads: reads.clone(), tables, piece, surveyed: Mutex::default() }))
    }

    /// Call when it has a snapshot or has read without one, and before it uses a row.
    pub(super) async fn confirm_meanings(&self) -> Result<()> {
        let Some(meanings) = &self.attempt.meanings else { return Ok(()) };
        self.session.confirm_all(meanings).await
    }
}
