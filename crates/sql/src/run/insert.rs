//! Runs `INSERT`, with or without `ON CONFLICT`.

use lg_query::plan::expr::calls_volatile_routine;
use lg_query::plan::{OnConflict, RowLock};
use lg_txn::{Isolation, Locking};
use lg_types::{Error, HashMap, HashSet, Key, KeyRange, Result, Timestamp};
use lg_value::{Env, Expr, Inputs, Kind, Row, Value, key};

use super::eval::is_whole_row;
use super::modify::{Written, written_twice};
use super::stream::Stream;
use super::strength::Outlook;
use super::{ALL, Arguments, BATCH_ROWS, Count, Edit, Execution, Loads, Output, Values, index};
use crate::call;
use crate::driver::{Executor, Later};
use crate::program::{Body, Closed, Insert, Lookup, Source, Stored, Writing};

/// The key that `row` needs in the table or a unique index, if only one row may have it.
fn claim(writing: &Writing, arbiter: Option<usize>, row: &[Value]) -> Result<Option<Key>> {
    match arbiter {
        Some(position) => writing.indexes[position].unique_key(row),
        None => Ok(Some(writing.stored.layout.key_of(row))),
    }
}

/// A row's constants and parameters. They come first, so that a bad one uses up no value of a sequence.
pub(super) fn stable_values(template: &[Expr], arguments: &Arguments) -> Result<Values> {
    let mut row = Vec::with_capacity(template.len());
    for expr in template {
        row.push(if expr.is_stable() { expr.eval(&arguments.over(&[]))? } else { Value::Null });
    }
    Ok(row)
}

impl Closed<'_> {
    /// Whether it is an insert with `DO NOTHING` that locks no other rows.
    pub fn only_inserts_or_skips(&self) -> bool {
        let Body::Insert(insert) = &self.body else { return false };
        self.stages.is_empty() && insert.skips_conflicts() && insert.source.lock().is_none()
    }
}

impl Insert {
    fn skips_conflicts(&self) -> bool {
        self.on_conflict.as_ref().is_some_and(|own| own.update.is_none())
    }

    /// Its source's lock passes over a row that it has already updated, as in PostgreSQL. So the two take turns.
    fn may_rewrite_locked_rows(&self) -> bool {
        let mut locked = self.source.lock().into_iter().flat_map(|lock| &lock.targets);
        self.on_conflict.as_ref().is_some_and(|own| own.update.is_some())
            && locked.any(|target| target.stored.table.id == self.writing.stored.table.id)
    }
}

impl Executor<'_> {
    pub(super) async fn insert(&mut self, insert: &Insert, execution: &Execution) -> Result<Output> {
        self.hear_before_row_ids(&insert.writing.stored).await?;
        let arguments = &execution.arguments;
        // `currval` must see its own row's value, and so no later row may have drawn one. So it is with settings,
        // and a volatile function sees the rows before its own.
        let (exprs, rewrites_source) = (insert.exprs(), insert.may_rewrite_locked_rows());
        let goes_by_rows = insert.writing.goes_by_rows()
            || rewrites_source
            || self.is_fed(&insert.source)
            || exprs.iter().any(|expr| call::reads_sequence(expr) || call::configures(expr));
        let must_go_singly = |own: &Self| goes_by_rows || exprs.iter().any(|expr| own.may_yet_call(expr));
        let mut at_once = if must_go_singly(self) { 1 } else { ALL };
        let mut source = match insert.source.is_unit() {
            true => Output::rows("SELECT", Count::Returned, vec![Vec::new()]),
            false => Box::pin(self.select(&insert.source, execution, Some(at_once))).await?,
        };
        let is_own = |lookup: &Lookup| lookup.stored.table.id == insert.writing.stored.table.id;
        if let Some(stream) = &mut source.more
            && (rewrites_source || matches!(&insert.source.source, Source::Lookup(lookup) if is_own(lookup)))
        {
            Box::pin(self.hide_later_writes(stream)).await?;
        }
        let (mut written, mut touched, mut pending) =
            (Written::default(), HashSet::default(), Vec::from(source.rows));
        let is_filled =
            self.session.transaction.fills.iter().any(|fill| fill.id == insert.writing.stored.table.id);
        let mut loads = None;
        if at_once == ALL
            && insert.on_conflict.is_none()
            && !insert.source.is_unit()
            && !is_filled
            && !self.session.txn.hides_writes()
        {
            loads = Box::pin(self.look_ahead(insert, &mut source.more, &mut pending)).await?;
        }
        loop {
            while pending.len() < at_once.min(4 * BATCH_ROWS)
                && let Some(stream) = &mut source.more
            {
                match Box::pin(self.next_rows(stream, at_once)).await? {
                    Some(rows) => pending.extend(rows),
                    None => source.more = None,
                }
            }
            let given = std::mem::take(&mut pending);
            for given in given.chunks(at_once.min(8 * BATCH_ROWS)) {
                for templates in insert.rows.chunks(at_once) {
                    let rows = self.proposed_rows(&insert.writing, templates, given, arguments).await?;
                    self.insert_proposed(insert, rows, arguments, &mut written, &mut touched, &mut loads)
                        .await?;
                }
            }
            if source.more.is_none() {
                break;
            } else if at_once == 1 && !must_go_singly(self) {
                (at_once, self.attempt.draws_singly) = (ALL, false);
            }
        }
        if let Some(loads) = loads {
            Box::pin(self.finish_loads(loads)).await?;
        }
        Ok(written.output("INSERT 0"))
    }

    /// Reads the source until it has ended, or has enough rows for a load.
    async fn look_ahead(
        &mut self,
        insert: &Insert,
        more: &mut Option<Box<Stream>>,
        pending: &mut Vec<Values>,
    ) -> Result<Option<Loads>> {
        let bytes_of = |rows: &[Values]| rows.iter().flatten().map(Value::bytes).sum::<usize>();
        let mut bytes = bytes_of(pending);
        while !Loads::is_due(&insert.writing.stored.table, pending, bytes) {
            let Some(stream) = more else { return Ok(None) };
            match self.next_rows(stream, ALL).await? {
                Some(rows) => {
                    bytes += bytes_of(&rows);
                    pending.extend(rows);
                }
                None => *more = None,
            }
        }
        Ok(Some(Loads::default()))
    }

    /// Rows without a key take theirs from the clock, which must have passed those of this node's last run.
    pub(super) async fn hear_before_row_ids(&mut self, stored: &Stored) -> Result<()> {
        let gateway = &self.session.node.gateway;
        if stored.table.primary_key.is_some() || !gateway.has_unheard_tablets() {
            return Ok(());
        }
        let start = key::encode([&Value::Int(self.session.node.host.clock.now().0 as i64)]);
        Box::pin(gateway.hear_within(stored.table.id, &KeyRange { start, end: None })).await
    }

    async fn insert_proposed(
        &mut self,
        Insert { writing, on_conflict, .. }: &Insert,
        rows: Vec<Values>,
        arguments: &Arguments,
        written: &mut Written,
        touched: &mut HashSet<Key>,
        loads: &mut Option<Loads>,
    ) -> Result<()> {
        // Then its commit takes its leases. If the value is no longer free by then, the statement starts again.
        let is_new =
            self.attempt.later == Later::All && self.attempt.tried.as_ref().is_some_and(|own| own.is_new);
        if let Some(on_conflict) = on_conflict.as_ref().filter(|_| !is_new) {
            return Box::pin(self.upsert(writing, on_conflict, rows, arguments, written, touched)).await;
        }
        let returns_late = writing.returns_late();
        if returns_late {
            Box::pin(self.insert_rows(writing, rows.clone(), arguments, loads)).await?;
        }
        for row in &rows {
            self.returning(writing, row, arguments, written).await?;
        }
        if returns_late { Ok(()) } else { self.insert_rows(writing, rows, arguments, loads).await }
    }

    /// Whole rows, with their defaults and casts and as triggers leave them, from those of the insert's source.
    pub(super) async fn proposed_rows(
        &mut self,
        writing: &Writing,
        templates: &[Vec<Expr>],
        given: &[Values],
        arguments: &Arguments,
    ) -> Result<Vec<Values>> {
        if let Some(row) = self.attempt.tried.as_mut().and_then(|tried| tried.row.take()) {
            return Ok(vec![row]);
        }
        let count = given.len() * templates.len();
        self.session.venue.heavy_if_rows(count).await;
        let mut rows = Vec::with_capacity(count);
        // Constants cannot come first where `set_config` may govern them.
        let is_configured = self.session.by_present_settings(&arguments.context) != arguments.context
            || templates.iter().flatten().any(call::configures);
        for given in given {
            if is_configured {
                for template in templates {
                    let row = self.evaluate_all(template, arguments.over(given), count - rows.len()).await;
                    rows.push(row.map_err(|error| self.session.stale_if_replaced(error))?);
                }
                continue;
            }
            let first = rows.len();
            for template in templates {
                rows.push(stable_values(template, arguments)?);
            }
            for (number, template) in (first..).zip(templates) {
                self.complete(
                    &mut rows[number],
                    template,
                    arguments.over(given),
                    count * (1 + self.attempt.repeats) - number,
                )
                .await?;
            }
        }
        if writing.triggers.is_some() || !writing.generated.is_empty() {
            for mut row in std::mem::take(&mut rows) {
                if self.ready_row(writing, (None, Some(&mut row)), |_| true, arguments).await? {
                    rows.push(row);
                }
            }
        }
        Ok(rows)
    }

    /// Computes what [`stable_values`] left out.
    pub(super) async fn complete(
        &mut self,
        row: &mut [Value],
        template: &[Expr],
        inputs: Inputs<'_>,
        rows_left: usize,
    ) -> Result<()> {
        for (value, expr) in row.iter_mut().zip(template).filter(|(_, expr)| !expr.is_stable()) {
            *value = match expr.kind {
                Kind::Column(position) => inputs.column(position)?,
                _ => self
                    .evaluate(expr, inputs, rows_left)
                    .await
                    .map_err(|error| self.session.stale_if_replaced(error))?,
            };
        }
        Ok(())
    }

    /// Inserts rows that came from the client instead of the insert's source. Returns how many, since triggers may skip some.
    pub async fn insert_given(
        &mut self,
        insert: &Insert,
        given: Vec<Values>,
        arguments: &Arguments,
        loads: &mut Option<Loads>,
    ) -> Result<u64> {
        self.hear_before_row_ids(&insert.writing.stored).await?;
        if let Some(triggers) = &insert.writing.triggers {
            self.before_write(triggers, None).await?;
        }
        let whole = insert.writing.triggers.is_none()
            && given.first().is_some_and(|row| is_whole_row(&insert.rows[0], row.len()));
        let (mut given, mut inserted) = (given.into_iter(), 0);
        let (table, calls) =
            (insert.writing.stored.table.id, insert.rows[0].iter().any(calls_volatile_routine));
        // Most defaults never read their table, and must not keep it from being loaded. The first row tells.
        let is_read = |own: &mut Self| calls && own.scope().reads.all().contains_key(&table);
        while given.len() > 0 {
            let by_rows =
                insert.writing.goes_by_rows() || calls && self.attempt.rows_before == 0 || is_read(self);
            let (at_once, loads) = if by_rows { (1, &mut None) } else { (8 * BATCH_ROWS, &mut *loads) };
            let batch: Vec<_> = given.by_ref().take(at_once).collect();
            let count = batch.len() as u64;
            let rows = if whole {
                batch
            } else {
                self.proposed_rows(&insert.writing, &insert.rows, &batch, arguments).await?
            };
            if !by_rows && is_read(self) {
                return Err(Error::unsupported(
                    "in COPY, a volatile default that reads its table for some rows only",
                ));
            }
            inserted += rows.len() as u64;
            self.insert_rows(&insert.writing, rows, arguments, loads).await?;
            self.attempt.rows_before += count;
        }
        Ok(inserted)
    }

    async fn insert_rows(
        &mut self,
        writing: &Writing,
        rows: Vec<Values>,
        arguments: &Arguments,
        loads: &mut Option<Loads>,
    ) -> Result<()> {
        let edits: Vec<_> = rows.into_iter().map(|row| Edit { old: None, new: Some(row) }).collect();
        let Some(loads) = loads else { return self.write(writing, &edits, arguments).await };
        let mut changes = self.changes(writing, &edits, arguments)?;
        self.queue_after(writing, &edits).await?;
        Box::pin(self.load(loads, writing, &mut changes)).await?;
        Box::pin(self.make_changes(writing, changes, arguments)).await
    }

    async fn upsert(
        &mut self,
        writing: &Writing,
        on_conflict: &OnConflict,
        mut rows: Vec<Values>,
        arguments: &Arguments,
        written: &mut Written,
        touched: &mut HashSet<Key>,
    ) -> Result<()> {
        let (stored, locking) =
            (&writing.stored, Locking { to_fill: true, ..self.locking(RowLock::TO_WRITE) });
        rows.iter().try_for_each(|row| self.check(writing, row, arguments))?;
        let began = self.attempt.skips_since.unwrap_or_else(|| self.session.node.host.clock.now());
        let (mut skipped, mut taken_values) = (Vec::new(), Vec::new());
        if on_conflict.update.is_none() && on_conflict.arbiters.contains(&None) {
            let keys = rows.iter().map(|row| stored.layout.key_of(row)).collect();
            let locked = Box::pin(self.session.txn.rows_only_locked(stored.storage(), keys)).await?;
            if !locked.is_empty() {
                self.session.note_skipped_row();
            }
            rows.retain(|row| locked.is_empty() || !locked.contains(&stored.layout.key_of(row)));
        }
        if on_conflict.update.is_none() && self.session.transaction.isolation() == Isolation::RepeatableRead {
            Box::pin(self.await_writers_of_clashes(writing, &on_conflict.arbiters, &rows)).await?;
        }
        self.lease_likely_rows((writing, on_conflict), &rows, locking, arguments).await?;
        // With these held, the rows below are decided without further round trips.
        for &arbiter in &on_conflict.arbiters {
            let keys = rows.iter().map(|row| claim(writing, arbiter, row)).collect::<Result<Vec<_>>>()?;
            let found = self.lease_keys(writing.storage(arbiter), keys.iter().flatten(), locking).await?;
            // An update has leased the entry's row first, and so has waited for whoever frees it.
            let has_rows = on_conflict.update.is_some()
                && self.session.transaction.isolation() != Isolation::Serializable;
            if arbiter.is_some() && !has_rows {
                taken_values.extend(found.into_iter().map(|(key, _)| (writing.storage(arbiter), key)));
            }
        }
        Box::pin(self.session.txn.await_freed_values(taken_values, began, locking.wait)).await?;
        self.attempt.later = self.attempt.later.max(Later::Entries);
        for proposed in rows {
            let (old, new) = match (
                self.conflict(writing, &on_conflict.arbiters, &proposed).await?,
                &on_conflict.update,
            ) {
                (None, _) => (None, proposed),
                (Some(_), None) => {
                    self.session.note_skipped_row();
                    skipped.push(proposed);
                    continue;
                }
                (Some(key), Some(update)) => {
                    if touched.contains(&key) || self.session.txn.has_hidden_write(stored.table.id, &key) {
                        // An earlier row may have a duplicate, which comes first.
                        self.session.txn.take_owed(self.session.patience()).await?;
                        return Err(written_twice("ON CONFLICT DO UPDATE"));
                    }
                    let missing = || Error::internal("an index entry has no row");
                    let old = stored
                        .layout
                        .decode(&self.lease_key(stored.storage(), &key, false).await?.ok_or_else(missing)?)?;
                    // Only a lost lease lets the two disagree, and that is then reported in place of this error.
                    let key_in = |arbiter, row| claim(writing, arbiter, row).ok();
                    if on_conflict.arbiters.iter().all(|&own| key_in(own, &old) != key_in(own, &proposed)) {
                        return Err(missing());
                    }
                    let both = [&old[..], &proposed].concat();
                    if !self.passes(update.filter.as_ref(), &both, arguments)? {
                        continue;
                    }
                    let mut new = self.updated(&update.set, &both, arguments, 1).await?;
                    new.truncate(old.len());
                    let is_named = |at| update.set.iter().any(|(own, _)| *own == at);
                    if !self.ready_row(writing, (Some(&old), Some(&mut new)), is_named, arguments).await? {
                        continue;
                    }
                    (Some((key, old)), new)
                }
            };
            touched.insert(stored.layout.key_of(&new));
            let edits = [Edit { old, new: Some(new) }];
            self.write(writing, &edits, arguments).await?;
            self.returning(writing, edits[0].new.as_deref().unwrap_or_default(), arguments, written).await?;
        }
        if self.attempt.later != Later::All {
            self.attempt.later = Later::Nothing;
            self.session.txn.take_owed(self.session.patience()).await?;
        }
        if !skipped.is_empty() && self.may_give_up_in(stored) {
            Box::pin(self.give_up_skipped(writing, on_conflict, &skipped, began)).await?;
        }
        Ok(())
    }

    /// An update that keeps a unique value leases no entry. But if it commits, a clash with its row is a conflict.
    async fn await_writers_of_clashes(
        &mut self,
        writing: &Writing,
        arbiters: &[Option<usize>],
        rows: &[Values],
    ) -> Result<()> {
        let (stored, mut clashing) = (&writing.stored, HashSet::default());
        for index in arbiters.iter().flatten().map(|&position| &writing.indexes[position]) {
            let values =
                rows.iter().filter_map(|row| index.unique_key(row).transpose()).collect::<Result<_>>()?;
            for (_, entry) in self.session.txn.get_all(lg_txn::Table::system(index.id), values, None).await? {
                clashing.insert(index.row_key(&entry)?);
            }
        }
        // These are leased anyway.
        if arbiters.contains(&None) {
            rows.iter().for_each(|row| _ = clashing.remove(&stored.layout.key_of(row)));
        }
        let wait = self.session.patience();
        self.session.txn.await_writers(stored.storage(), Vec::from_iter(clashing), wait).await
    }

    /// A check of a foreign key, or a SERIALIZABLE transaction, may rely on the lease of a row that was skipped.
    pub(super) fn may_give_up_in(&self, Stored { table, .. }: &Stored) -> bool {
        !self.attempt.alone
            && self.session.transaction.isolation() != Isolation::Serializable
            && table.foreign_keys.iter().all(|key| key.parent != table.oid)
    }

    /// `DO NOTHING` has leased their keys, since `began`, only to wait for their writers.
    async fn give_up_skipped(
        &mut self,
        writing: &Writing,
        on_conflict: &OnConflict,
        rows: &[Values],
        began: Timestamp,
    ) -> Result<()> {
        let indexes = on_conflict.arbiters.iter().copied().filter(Option::is_some);
        for arbiter in Vec::from_iter(indexes.chain([None])) {
            let keys = rows
                .iter()
                .filter_map(|row| claim(writing, arbiter, row).transpose())
                .collect::<Result<_>>()?;
            self.session.txn.give_up_unwritten(writing.storage(arbiter).id, keys, began).await?;
        }
        Ok(())
    }

    /// Every other writer leases a row before its index entries, so an upsert that began with those would deadlock
    /// with them. It first looks which rows it is going to write.
    async fn lease_likely_rows(
        &mut self,
        (writing, on_conflict): (&Writing, &OnConflict),
        rows: &[Values],
        mut locking: Locking,
        arguments: &Arguments,
    ) -> Result<()> {
        let (stored, update) = (&writing.stored, on_conflict.update.as_ref());
        let mut new_keys = update.map(|update| writing.new_keys(&update.set)).unwrap_or_default();
        new_keys.retain(|_| self.may_be_shared(stored));
        let mut likely = Vec::new();
        match on_conflict.arbiters.first() {
            // There the look would itself lease the entries.
            Some(Some(_)) if self.session.transaction.isolation() == Isolation::Serializable => {}
            Some(&Some(arbiter)) => {
                let index = &writing.indexes[arbiter];
                let wanted = rows.iter().map(|row| index.unique_key(row)).collect::<Result<Vec<_>>>()?;
                let tried = self.attempt.tried.take();
                let is_new = tried.as_ref().is_some_and(|tried| tried.is_new);
                let keys = wanted.iter().flatten().filter(|_| !is_new).cloned().collect();
                let found =
                    HashMap::from_iter(self.session.txn.get_all(index::storage(index.id), keys, None).await?);
                if let ([Some(entry)], true) = (&wanted[..], tried.is_some() && !is_new) {
                    let key = found.get(entry).map(|own| index.row_key(own)).transpose()?;
                    self.session.node.hints.set(index, entry, key.as_ref());
                }
                for (row, wanted) in rows.iter().zip(&wanted) {
                    match wanted.as_ref().and_then(|key| found.get(key)) {
                        Some(entry) if update.is_some() => likely.push((index.row_key(entry)?, row)),
                        Some(_) => {}
                        None => likely.push((stored.layout.key_of(row), row)),
                    }
                }
            }
            _ if new_keys.is_empty() => {}
            _ => likely.extend(rows.iter().map(|row| (stored.layout.key_of(row), row))),
        }
        if !new_keys.is_empty() {
            let filter = update.and_then(|update| update.filter.as_ref());
            let outlook = |beside| Some(Outlook { new_keys: &new_keys, filter, beside });
            let rows = Vec::from_iter(likely.iter().map(|(key, row)| (key.clone(), outlook(row))));
            locking.mode = Box::pin(self.mode_for_rows(stored, rows, locking, arguments)).await?;
        }
        let keys = Vec::from_iter(likely.into_iter().map(|(key, _)| key));
        self.lease_keys(stored.storage(), keys.iter(), locking).await.map(drop)
    }

    /// The key of a row that `proposed` clashes with.
    async fn conflict(
        &mut self,
        writing: &Writing,
        arbiters: &[Option<usize>],
        proposed: &[Value],
    ) -> Result<Option<Key>> {
        for &arbiter in arbiters {
            let storage = writing.storage(arbiter);
            if let Some(key) = claim(writing, arbiter, proposed)?
                && self.lease_key(storage, &key, true).await?.is_some()
                // At REPEATABLE READ, a clash with a row that is newer than the snapshot is a conflict.
                && let Some(found) = self.lease_key(storage, &key, false).await?
            {
                let Some(position) = arbiter else { return Ok(Some(key)) };
                let key = writing.indexes[position].row_key(&found)?;
                Box::pin(self.session.txn.check_not_newer(writing.stored.storage(), &key)).await?;
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    async fn lease_key(&mut self, storage: lg_txn::Table, key: &Key, to_fill: bool) -> Result<Option<Row>> {
        let locking = Locking { to_fill, ..self.locking(RowLock::TO_WRITE) };
        Ok(self.lease_keys(storage, [key].into_iter(), locking).await?.pop().map(|(_, row)| row))
    }
}
