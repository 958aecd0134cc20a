//! Leases the rows of a write or a locking read.
//!
//! Keys and plain ranges are leased outright, and the grant brings their rows. Otherwise candidates come from
//! a snapshot, and each is checked again once it is held, if it has changed meanwhile.

use std::sync::Arc;
use std::time::Duration;

use lg_query::plan::{JoinKind, Reach, RowLock};
use lg_syntax::ast::IfTaken;
use lg_txn::{Isolation, Locking, Reading, Wait};
use lg_types::{Error, Key, Mode, Result, Span, Timestamp, error};
use lg_value::{Row, Value};

use super::lookup::find;
use super::query::Seen;
use super::strength::Outlook;
use super::{ALL, Execution, Values};
use crate::driver::Executor;
use crate::program::{Ask, Lock, Lookup, Merge, Recheck, Target, Writing};

/// Rows are known only by their keys, so one that has moved can be found only by a new search.
fn row_may_have_moved() -> Error {
    error!(ROW_CHANGED, "could not serialize access due to a concurrent change of a row's key")
}

/// Only a new snapshot can agree with the row.
pub(super) fn row_has_changed() -> Error {
    error!(ROW_CHANGED, "could not serialize access due to concurrent update")
}

/// With what it was when it was found, if it must be checked again.
type LeasedRow = (Values, Option<Values>);

impl Executor<'_> {
    pub(super) fn locking(&self, RowLock { mode, if_taken, .. }: RowLock) -> Locking {
        let wait = match if_taken {
            IfTaken::Wait => self.session.patience(),
            IfTaken::Fail => Wait::For(Duration::ZERO),
            IfTaken::Skip => Wait::Skip,
        };
        // The lease stands for that of the read too.
        let must_keep_row = self.session.transaction.isolation() == Isolation::Serializable;
        Locking::new(if must_keep_row && !mode.keeps_row() { Mode::Shared } else { mode }, wait)
    }

    /// A range's lease also holds its gaps, which REPEATABLE READ would take for a conflict if they were filled.
    pub(super) fn leases_outright(&self, lookup: &Lookup, lock: RowLock, wanted: usize) -> bool {
        let has_snapshot = self.session.transaction.isolation() == Isolation::RepeatableRead;
        let whole_range = lookup.filter.is_none() && lock.if_taken != IfTaken::Skip && !has_snapshot;
        match lookup.access.reach() {
            _ if lookup.access.index.is_some() => false,
            // A grant would not tell a row that a function has changed from one that it has inserted.
            _ if self.attempt.lets_routines_write && self.attempt.wrote => false,
            // Its grant waits for no update, so may lack one that the snapshot has.
            _ if has_snapshot && !lock.mode.keeps_row() => false,
            // Rows that their leases do not keep agree only at a snapshot.
            _ if wanted < ALL || !lock.mode.keeps_row() => wanted > 0 && lookup.access.is_one_row(),
            Reach::Rows => true,
            Reach::Prefix | Reach::ClosedRange => whole_range,
            Reach::OpenRange | Reach::Everything => false,
        }
    }

    /// Returns the rows that are now leased and still qualify. They were found by a query that saw `seen`, if by any,
    /// and that shows no write later than `read_by`.
    pub(super) async fn lock(
        &mut self,
        lock: &Lock,
        rows: Vec<Values>,
        execution: &Execution,
        seen: Option<&Arc<Seen>>,
        read_by: Timestamp,
    ) -> Result<Vec<Values>> {
        if lock.targets.iter().all(|target| target.lock.keeps_order()) {
            Box::pin(self.lease_in_order(&lock.targets, &rows)).await?;
        }
        let mut rows: Vec<_> = rows.into_iter().map(|row| (row, None)).collect();
        let snapshot = seen.or(execution.seen.as_ref()).map_or(execution.began, |seen| seen.snapshot.at());
        // A stage may have tested them long before.
        let read_by = execution.seen.as_ref().map_or(read_by, |seen| seen.snapshot.at().min(read_by));
        for target in &lock.targets {
            rows = self.lock_target(target, lock.has_partners, rows, execution, snapshot).await?;
            if lock.is_volatile
                && target.lock.mode.keeps_row()
                && self.session.txn.has_leased_newer(target.stored.table.id, read_by)
            {
                Box::pin(self.mark_rewritten(target, &mut rows, read_by)).await?;
            }
        }
        let mut kept = Vec::with_capacity(rows.len());
        for (mut row, found) in rows {
            match found {
                Some(found) if !self.recheck(&lock.recheck, &found, &mut row, execution, seen).await? => {}
                _ => kept.push(row),
            }
        }
        self.note_accepted(lock, &kept);
        Ok(kept)
    }

    /// Call for the rows that have passed a lock.
    pub(super) fn note_accepted(&mut self, lock: &Lock, rows: &[Values]) {
        for Target { stored, start, .. } in lock.targets.iter().filter(|own| own.lock.mode == Mode::Total) {
            for row in rows {
                self.session.txn.note_for_update(stored.table.id, &stored.layout.key_of(&row[*start..]));
            }
        }
    }

    /// Leases the rows that a `MERGE` updates or deletes. One that has changed may call for another step, or for none, so
    /// the statement then starts again.
    pub(super) async fn lease_matched(
        &mut self,
        (merge, writing): (&Merge, &Writing),
        rows: Vec<Values>,
        execution: &Execution,
    ) -> Result<Vec<Values>> {
        let (new, matched): (Vec<_>, Vec<_>) = rows.into_iter().partition(|row| merge.step_for(row).inserts);
        let (stored, txn, count) = (&merge.target.stored, &self.session.txn, matched.len());
        if txn.hides_writes()
            && matched.iter().any(|row| txn.has_hidden_write(stored.table.id, &stored.layout.key_of(row)))
        {
            return Err(super::modify::written_twice("MERGE"));
        }
        let mut lock = merge.target.lock;
        if self.may_be_shared(stored) {
            let new_keys =
                Vec::from_iter(merge.steps.iter().map(|step| Some(writing.new_keys(step.set.as_ref()?))));
            if new_keys.iter().any(|own| own.as_ref().is_none_or(|set| !set.is_empty())) {
                let width = stored.table.columns.len();
                let rows = matched.iter().map(|row| {
                    let outlook = |new_keys| Outlook { new_keys, filter: None, beside: &row[width..] };
                    (stored.layout.key_of(row), new_keys[merge.place_for(row)].as_deref().map(outlook))
                });
                let (rows, locking) = (Vec::from_iter(rows), self.locking(lock));
                lock.mode = Box::pin(self.mode_for_rows(stored, rows, locking, &execution.arguments)).await?;
            }
        }
        let target = Target {
            stored: stored.clone(),
            lock,
            start: merge.target.start,
            watched: merge.target.watched.clone(),
            new_keys: Vec::new(),
        };
        let matched = matched.into_iter().map(|row| (row, None)).collect();
        let mut leased = self.lock_target(&target, true, matched, execution, execution.began).await?;
        if merge.is_volatile && self.session.txn.has_leased_newer(stored.table.id, execution.began) {
            Box::pin(self.mark_rewritten(&target, &mut leased, execution.began)).await?;
        }
        if leased.len() < count || leased.iter().any(|(_, found)| found.is_some()) {
            return Err(row_has_changed());
        }
        Ok(leased.into_iter().map(|(row, _)| row).chain(new).collect())
    }

    /// Owners grant in key order, so only keys that rise can share a request. The last such run is left to the caller.
    async fn lease_in_order(&mut self, targets: &[Target], rows: &[Values]) -> Result<()> {
        let mut wanted = Vec::new();
        for row in rows {
            let key = |target: &Target| target.stored.layout.key_of(&row[target.start..]);
            wanted.extend(targets.iter().map(key).enumerate());
        }
        let mut runs = Vec::from_iter(wanted.chunk_by(|a, b| a.0 == b.0 && a.1 <= b.1));
        runs.pop();
        for run in runs {
            let Target { stored, lock, .. } = &targets[run[0].0];
            self.lease_keys(stored.storage(), run.iter().map(|(_, key)| key), self.locking(*lock)).await?;
        }
        Ok(())
    }

    /// A cursor passes over the rows whose part of `target` its transaction has changed since `earlier`, as in PostgreSQL.
    pub(super) async fn drop_written_since(
        &mut self,
        target: &Target,
        rows: &mut Vec<Values>,
        earlier: &lg_txn::WritesSoFar,
    ) -> Result<()> {
        let key = |row: &Values| target.stored.layout.key_of(&row[target.start..]);
        let written =
            self.session.txn.written_since(target.stored.table.id, rows.iter().map(key), earlier).await?;
        rows.retain(|row| !written.contains(&key(row)));
        Ok(())
    }

    /// A volatile condition may now fail whatever has changed in a row, but a row that nobody wrote has had its one draw.
    async fn mark_rewritten(
        &mut self,
        target: &Target,
        rows: &mut [LeasedRow],
        since: Timestamp,
    ) -> Result<()> {
        let (stored, unmarked) =
            (&target.stored, Vec::from_iter(rows.iter_mut().filter(|(_, found)| found.is_none())));
        let keys =
            unmarked.iter().map(|(row, _)| vec![Span::Key(stored.layout.key_of(&row[target.start..]))]);
        let mut scans = self.session.txn.scans(stored.storage(), keys.collect(), Reading::default()).await?;
        self.session.txn.next_pages(stored.storage(), &mut scans, usize::MAX).await?;
        for ((row, found), scan) in unmarked.into_iter().zip(scans) {
            *found = (scan.newest > since).then(|| row.clone());
        }
        Ok(())
    }

    async fn lock_target(
        &mut self,
        Target { stored, lock, start, watched, new_keys }: &Target,
        has_partners: bool,
        rows: Vec<LeasedRow>,
        execution: &Execution,
        snapshot: Timestamp,
    ) -> Result<Vec<LeasedRow>> {
        let keys: Vec<_> = rows.iter().map(|(row, _)| stored.layout.key_of(&row[*start..])).collect();
        let mut locking = self.locking(*lock);
        if !new_keys.is_empty() && self.may_be_shared(stored) {
            let besides = rows.iter().map(|(row, _)| &row[stored.table.columns.len()..]);
            let outlooks = besides.map(|beside| Some(Outlook { new_keys, filter: None, beside }));
            let rows = Vec::from_iter(keys.iter().cloned().zip(outlooks));
            locking.mode = Box::pin(self.mode_for_rows(stored, rows, locking, &execution.arguments)).await?;
        }
        let (table, since) = (stored.table.id, execution.began.max(snapshot));
        let (skips, had_leases) = (lock.if_taken == IfTaken::Skip, self.session.txn.holds_any_in(table));
        let leased = self.lease_keys(stored.storage(), keys.iter(), locking).await?;
        self.session.venue.heavy_if_page(&leased).await;
        let mut keys_moved = !skips && self.session.txn.keys_changed_since(since);
        // Grants say nothing of a key that was held already. `SKIP LOCKED` takes any row that passes by itself, and must not
        // mind the keys that its fellow workers change.
        let must_ask = if skips { has_partners } else { had_leases };
        if must_ask && self.session.txn.has_leased_newer(table, since) {
            let filled = leased.iter().map(|(key, _)| key.clone()).collect();
            let news = Box::pin(self.session.txn.key_writes(table, filled, since)).await?;
            keys_moved |= news.values().any(|news| news.may_be_replaced);
        }
        let keeps_rows = self.locking(*lock).mode.keeps_row();
        if keys_moved && !keeps_rows {
            // Every delete and change of key has kept key shares out.
            let answers = Box::pin(self.session.txn.key_writes(table, keys.clone(), snapshot)).await?;
            keys_moved = answers.values().any(|news| news.has_key_write != Some(false));
        }
        // A row that looks the same may be another, which has taken the key of one that moved.
        if keys_moved && self.session.txn.has_leased_newer(table, execution.began) {
            return Err(row_may_have_moved());
        }
        let (mut kept, mut shared) = (Vec::with_capacity(rows.len()), Vec::new());
        for ((mut row, mut found), key) in rows.into_iter().zip(keys) {
            if self.session.txn.has_hidden_write(stored.table.id, &key) {
                if self.attempt.lets_routines_write && self.attempt.modifies == Some(table) {
                    return Err(super::write::changed_by_routine());
                }
                continue;
            }
            let latest = find(&leased, &key).map(|row| stored.layout.decode(row)).transpose()?;
            let mut columns = watched.iter().filter(|at| !stored.table.key.contains(at));
            let changed = latest.as_ref().is_none_or(|new| columns.any(|&at| row[start + at] != new[at]));
            if changed && keys_moved {
                return Err(row_may_have_moved());
            }
            let Some(mut latest) = latest else { continue };
            if keeps_rows {
                found = found.or_else(|| changed.then(|| row.clone()));
                row[*start..][..latest.len()].swap_with_slice(&mut latest);
            } else if changed {
                shared.push((kept.len(), key, latest));
            }
            kept.push((row, found));
        }
        if !shared.is_empty() {
            let changed = shared.iter().map(|(_, key, _)| key.clone()).collect();
            let followed = Box::pin(self.keys_to_follow(stored.table.id, changed, snapshot)).await?;
            for (place, _, mut latest) in shared.into_iter().filter(|(_, key, _)| followed.contains(key)) {
                let (row, found) = &mut kept[place];
                found.get_or_insert_with(|| row.clone());
                row[*start..][..latest.len()].swap_with_slice(&mut latest);
            }
        }
        Ok(kept)
    }

    pub(super) async fn recheck(
        &mut self,
        steps: &[Recheck],
        found: &Values,
        row: &mut Values,
        execution: &Execution,
        seen: Option<&Arc<Seen>>,
    ) -> Result<bool> {
        let differs = |row: &Values, inputs: &[usize]| inputs.iter().any(|&at| row[at] != found[at]);
        let mut has_stale_partner = false;
        for step in steps {
            let stays = match step {
                Recheck::Test(condition) => self.passes(Some(condition), row, &execution.arguments)?,
                Recheck::Set(columns) => {
                    let exprs = Vec::from_iter(columns.iter().map(|(_, value)| value));
                    let values =
                        Box::pin(self.evaluate_all(&exprs, execution.arguments.over(row), 1)).await?;
                    for ((position, _), value) in columns.iter().zip(values) {
                        row[*position] = value;
                    }
                    true
                }
                Recheck::Ask(ask) => {
                    let at = |seen| Execution { seen, ..execution.clone() };
                    let stays = Box::pin(self.ask(ask, row, at(seen.cloned()))).await?;
                    // It now asks about other rows, which the same writer may have changed too.
                    if matches!(ask.kind, JoinKind::Mark(_)) && differs(row, &ask.inputs) {
                        let mut latest = row.clone();
                        Box::pin(self.ask(ask, &mut latest, at(None))).await?;
                        if ask.outputs.iter().any(|&mark| latest[mark] != row[mark]) {
                            return Err(row_has_changed());
                        }
                    }
                    stays
                }
                Recheck::Keep(inputs) => {
                    has_stale_partner |= differs(row, inputs);
                    true
                }
            };
            if !stays {
                return Ok(false);
            }
        }
        if has_stale_partner { Err(row_has_changed()) } else { Ok(true) }
    }

    async fn ask(&mut self, ask: &Ask, row: &mut Values, mut execution: Execution) -> Result<bool> {
        execution.arguments.params.extend(ask.inputs.iter().map(|&position| row[position].clone()));
        let ((mut rows, _), mut answer) = (self.start_query(&ask.query, &execution).await?, None);
        while answer.is_none()
            && let Some(batch) = rows.next().await?
        {
            answer = batch.into_iter().next();
        }
        let values = match (&ask.kind, answer) {
            (JoinKind::Mark(_), answer) => vec![answer.is_some().into()],
            (_, Some(values)) => values,
            (JoinKind::Left, None) => vec![Value::Null; ask.outputs.len()],
            (_, None) => return Ok(false),
        };
        ask.outputs.iter().zip(values).for_each(|(&position, value)| row[position] = value);
        Ok(true)
    }

    /// The latest rows, in key order, of those keys that have one and were not skipped.
    pub(super) async fn lease_keys(
        &mut self,
        table: lg_txn::Table,
        keys: impl Iterator<Item = &Key>,
        locking: Locking,
    ) -> Result<Vec<(Key, Row)>> {
        let spans: Vec<_> = keys.cloned().map(Span::Key).collect();
        if spans.is_empty() { Ok(Vec::new()) } else { self.lease(table, spans, locking).await }
    }

    pub async fn lease(
        &mut self,
        table: lg_txn::Table,
        spans: Vec<Span>,
        locking: Locking,
    ) -> Result<Vec<(Key, Row)>> {
        Ok(self.session.txn.lock(table, spans, locking).await?.rows)
    }
}
