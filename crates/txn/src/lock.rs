//! Takes transaction leases, and gets the latest rows with the grants.

use std::pin::pin;

use futures::future::{Either, try_join};
use lg_tablet::protocol::{Lock, LockUnchanged, Locked as Grant, Wait, Window};
use lg_types::{Error, Key, KeyRange, Mode, Result, Span, Timestamp, error};
use lg_value::Row;

use crate::deadline::Deadline;
use crate::footprint::{Footprint, normalize};
use crate::read::{concurrent_update, overlay};
use crate::route::{Leg, Route, reaching};
use crate::{Isolation, Lease, Reading, Session, Table};

/// Fewer are never worth the gaps between them.
const MANY_SPANS: usize = 16;
/// See [`Locking::may_leave_rest`].
const MOST_BYTES: usize = 16 << 20;
/// A transaction keeps this much of a range that it has locked for update, so that its writes need not read it again.
const KEPT_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Locking {
    pub mode: Mode,
    pub wait: Wait,
    /// With [`Wait::Skip`], take no more than this many new leases.
    pub max_spans: usize,
    /// Return the rows. Under REPEATABLE READ, also fail if one changed since the snapshot.
    pub fetch: bool,
    /// The caller only asks whether the keys are free, so a change since the snapshot is no conflict.
    pub to_fill: bool,
    /// Ask all tablets at once instead of in key order: faster, but it can deadlock. For inserts.
    pub any_order: bool,
    /// Take one span at a time, from the highest key down.
    pub descending: bool,
    /// Take none until the turn of all has come. It costs a round.
    pub keeps_places: bool,
    /// Of very many rows, it may return only the first.
    pub may_leave_rest: bool,
}

impl Locking {
    pub fn new(mode: Mode, wait: Wait) -> Locking {
        Locking {
            mode,
            wait,
            max_spans: usize::MAX,
            fetch: true,
            to_fill: false,
            any_order: false,
            descending: false,
            keeps_places: false,
            may_leave_rest: false,
        }
    }

    pub fn without_rows(mode: Mode) -> Locking {
        Locking { fetch: false, ..Locking::new(mode, Wait::Forever) }
    }
}

#[derive(Debug, Default)]
pub struct Locked {
    /// The latest rows in the spans that are now held, with the transaction's own writes, in key order.
    pub rows: Vec<(Key, Row)>,
    pub skipped: Vec<Span>,
    /// The rows from this key on are left for the caller to read.
    pub rest: Option<Key>,
}

/// What is known so far about the rows of one [`Session::lock`].
#[derive(Default)]
pub(crate) struct Progress {
    locked: Locked,
    /// Held, but their rows must still be read.
    unread: Vec<Span>,
    /// Those of them that lie under explicit leases, and may be about to be written.
    leased: Vec<Span>,
    newest: Timestamp,
    /// At REPEATABLE READ. A row that is newer is a conflict.
    snapshot: Option<Timestamp>,
}

impl Progress {
    fn met_conflict(&self) -> bool {
        self.snapshot.is_some_and(|snapshot| self.newest > snapshot)
    }
}

impl Session {
    /// `spans` may come in any order, and overlap. Keys of attached leases are used under those.
    pub async fn lock(&mut self, table: Table, spans: Vec<Span>, locking: Locking) -> Result<Locked> {
        match &spans[..] {
            [Span::Key(key)] if locking.fetch && locking.wait != Wait::Skip => {
                let row = self.lock_key(table, key, locking).await?;
                Ok(Locked { rows: Vec::from_iter(row.map(|row| (key.clone(), row))), ..Locked::default() })
            }
            _ => self.lock_spans(table, spans, locking).await,
        }
    }

    pub(crate) async fn lock_spans(
        &mut self,
        table: Table,
        spans: Vec<Span>,
        mut locking: Locking,
    ) -> Result<Locked> {
        let _place = self.admit_within(table, spans.first().map(Span::start), &mut locking.wait).await?;
        let spans = normalize(spans);
        let holds_any = |own: &Footprint| spans.iter().any(|span| own.holds(span, locking.mode));
        let reads_leased = locking.fetch
            && locking.mode != Mode::KeyChange
            && spans.len() == 1
            && !self.txn.tables.get(&table.id).is_some_and(holds_any);
        let unchecked = match reads_leased {
            true => self.check_before_read(table.id, &spans).await?,
            false => self.check_fences(table.id, &spans).await.map(|()| None)?,
        };
        let locked = self.lock_checked(table, &spans, locking).await;
        self.check_after_read(table.id, &spans, unchecked).await.and(locked)
    }

    async fn lock_checked(&mut self, table: Table, spans: &[Span], locking: Locking) -> Result<Locked> {
        let (isolation, mut progress) = (self.isolation_for(table), Progress::default());
        if isolation == Isolation::RepeatableRead && locking.fetch {
            progress.snapshot = Some(self.transaction_snapshot().await?.at());
            if !locking.to_fill {
                self.check_snapshot_shows(table.id, spans)?;
            }
        }
        let table = self.as_saved(table)?;
        if let Some(range) = self.range_to_escalate(table, spans, locking) {
            Box::pin(self.ask_for_gaps(table, range, true, None)).await?;
        }
        let wanted = self.not_yet_held(table, spans, locking, &mut progress)?;
        if !wanted.is_empty() {
            self.take_leases(table, &wanted, locking, &mut progress).await?;
        }
        if locking.mode == Mode::Total && self.leases.count() > 0 {
            Box::pin(self.shut_out_sharers_under_leases(table, spans, locking.wait, &mut progress)).await?;
        }
        if !progress.unread.is_empty() {
            let unread = normalize(std::mem::take(&mut progress.unread));
            let mut scan = self.start_scan(table, unread, Reading::default())?;
            let (Locked { rows, rest, .. }, mut bytes) = (&mut progress.locked, 0);
            let read = async {
                while locking.fetch
                    && rest.is_none()
                    && let Some(page) = scan.next(usize::MAX).await?
                {
                    bytes += bytes_of(&page);
                    *rest = page
                        .last()
                        .filter(|_| locking.may_leave_rest && bytes > MOST_BYTES)
                        .map(|(key, _)| key.next());
                    rows.extend(page);
                }
                Ok(())
            };
            Box::pin(try_join(self.share_definition(table, &progress.leased, locking.wait), read)).await?;
            rows.retain(|(key, _)| rest.as_ref().is_none_or(|rest| key < rest));
            progress.newest = progress.newest.max(scan.newest);
            self.txn.leased_requests += 1;
            match locking.fetch {
                true => self.read_under(table, &scan.under),
                false => self.acted_under(table, &scan.under),
            }
            let footprint = self.txn.footprint(table.id);
            footprint.newest = footprint.newest.max(scan.newest);
        }
        if progress.met_conflict() && !locking.to_fill {
            return Err(concurrent_update());
        }
        let mut locked = progress.locked;
        if progress.snapshot.is_some() && !locked.skipped.is_empty() {
            // A row that has changed since the snapshot is a conflict, whoever holds it by now.
            let snapshot = self.transaction_snapshot().await?;
            Box::pin(self.check_unchanged(table, locked.skipped.clone(), &snapshot)).await?;
        }
        locked.rows.sort_by(|(a, _), (b, _)| a.cmp(b));
        Ok(locked)
    }

    /// An explicit lease lacks the [`Mode::KeyChange`] of [`Mode::Total`].
    async fn shut_out_sharers_under_leases(
        &mut self,
        table: Table,
        spans: &[Span],
        wait: Wait,
        progress: &mut Progress,
    ) -> Result<()> {
        let (mut leased, mut under) = (Vec::new(), Vec::new());
        for span in spans {
            self.leases.cut(table.id, span, |piece, lease| {
                leased.extend(lease.map(|_| piece));
                under.extend(lease.map(Lease::hold));
            });
        }
        if leased.is_empty() {
            return Ok(());
        }
        // One that has lost its lease must neither wait for its successor nor hold it up.
        under.dedup();
        self.check_holds(table.id, &under).await?;
        self.acted_under(table, &under);
        self.note_entries(table.id);
        let locking = Locking { wait, ..Locking::without_rows(Mode::KeyChange) };
        self.take_leases(table, &leased, locking, progress).await?;
        let skipped = &progress.locked.skipped;
        progress.unread.retain(|span| reaching(skipped, &span.to_range()).is_empty());
        progress
            .locked
            .rows
            .retain(|(key, _)| reaching(skipped, &Span::Key(key.clone()).to_range()).is_empty());
        Ok(())
    }

    fn range_to_escalate(&self, table: Table, spans: &[Span], locking: Locking) -> Option<KeyRange> {
        let own =
            self.txn.tables.get(&table.id).filter(|own| own.escalates && locking.mode == Mode::Exclusive)?;
        let is_wanted =
            |span: &&Span| !own.holds(span, locking.mode) && self.leases.at(table.id, span.start()).is_none();
        let wanted =
            Some(Vec::from_iter(spans.iter().filter(is_wanted))).filter(|all| all.len() >= MANY_SPANS)?;
        Some(KeyRange { start: wanted[0].start().clone(), end: wanted.last()?.to_range().end })
    }

    fn not_yet_held(
        &self,
        table: Table,
        spans: &[Span],
        locking: Locking,
        progress: &mut Progress,
    ) -> Result<Vec<Span>> {
        let footprint = self.txn.tables.get(&table.id);
        let (mut wanted, mut too_weak) = (Vec::new(), false);
        for span in spans {
            too_weak |= !Mode::Shared.covers(locking.mode)
                && self.leases.in_use_on(table.id, span).any(|own| own.mode == Mode::Shared);
            self.leases.cut(table.id, span, |piece, lease| {
                let held = footprint.filter(|footprint| footprint.holds(&piece, locking.mode));
                let known = held.and_then(|footprint| match &piece {
                    Span::Key(key) => footprint.known(key),
                    Span::Range(_) => None,
                });
                let lease = lease.filter(|_| locking.mode != Mode::KeyChange);
                match known {
                    Some(row) if locking.fetch => {
                        progress.locked.rows.extend(row.clone().map(|row| (piece.start().clone(), row)));
                    }
                    _ if held.is_some() => progress.unread.push(piece),
                    _ if lease.is_some() => {
                        progress.leased.extend(locking.mode.covers(Mode::Exclusive).then(|| piece.clone()));
                        progress.unread.push(piece)
                    }
                    _ => wanted.push(piece),
                }
            });
        }
        if too_weak { Err(write_under_shared_lease()) } else { Ok(wanted) }
    }

    async fn take_leases(
        &mut self,
        table: Table,
        spans: &[Span],
        locking: Locking,
        progress: &mut Progress,
    ) -> Result<()> {
        for span in spans {
            self.txn.grow(span.start().len())?;
        }
        if locking.keeps_places {
            let grants = Box::pin(self.turns(table, spans, locking.mode, locking.wait).take_all()).await?;
            return self.record_all(table, grants, locking, progress);
        }
        loop {
            let began = self.gateway.host.clock.now();
            let grants = self.ask_for_leases(table, spans, locking, began, progress).await?;
            let waits = locking.wait == Wait::Skip
                && locking.fetch
                && grants.iter().all(|(leg, grant)| grant.skipped.len() == leg.items.len())
                && self.may_have_met_table_lock(table, grants.iter().map(|(_, grant)| grant));
            if !waits || !Box::pin(self.outwait_table_lock(table, locking.mode, began)).await? {
                return self.record_all(table, grants, locking, progress);
            }
        }
    }

    async fn ask_for_leases<'a>(
        &mut self,
        table: Table,
        spans: &'a [Span],
        locking: Locking,
        began: Timestamp,
        progress: &mut Progress,
    ) -> Result<Vec<(Leg<'a, Span>, Grant)>> {
        let wait = if locking.wait == Wait::Forever { self.patience } else { locking.wait };
        let passes_table_locks = self.passes_table_locks(table.id, wait);
        let (asker, (this, holder)) = (self.asker(), self.with_holder());
        let (gateway, mut route) = (&this.gateway, Route::reading(table));
        if locking.descending {
            (route.reverse, route.max_items) = (true, 1);
        }
        let window = Window { max_rows: if locking.fetch { u32::MAX } else { 0 }, reverse: false };
        let request = |leg: &Leg<Span>, max_spans: usize, deadline: Deadline| {
            let max_spans = max_spans.min(u32::MAX as usize) as u32;
            let began = if locking.descending {
                holder.visit(&leg.tablet);
                None
            } else {
                holder.line_up(leg, spans, locking.mode, wait, began)
            };
            Lock {
                max_spans,
                window,
                began,
                passes_table_locks: passes_table_locks || holder.was_awaited_in(table.id),
                ..holder.lock(leg.spans(), locking.mode, deadline.left())
            }
        };
        let snapshot = progress.snapshot.filter(|_| {
            !locking.to_fill
                && locking.mode.keeps_row()
                && wait.queues()
                && gateway.host.active_version() >= LockUnchanged::SINCE
        });
        let mut grants = Vec::new();
        if locking.any_order {
            let deadline = Deadline::start(wait);
            let mut all = Box::pin(gateway.each(route, spans, |leg| request(leg, usize::MAX, deadline)));
            grants = holder.wait(asker, deadline, pin!(this.unless_doomed(all.as_mut()))).await??;
        } else {
            let (mut rest, mut left) = (Some(KeyRange::default()), locking.max_spans);
            while let Some(within) = rest.take_if(|_| left > 0) {
                let deadline = Deadline::start(wait);
                let lock = move |leg: &Leg<Span>| request(leg, left, deadline);
                let step = pin!(match snapshot {
                    Some(snapshot) =>
                        Either::Left(Box::pin(gateway.step(route, spans, &within, move |leg| {
                            LockUnchanged { lock: lock(leg), snapshot }
                        }))),
                    None => Either::Right(gateway.step(route, spans, &within, lock)),
                });
                let step = pin!(this.unless_doomed(step));
                let Some((leg, grant)) = holder.wait(asker.clone(), deadline, step).await?? else { break };
                left = left.saturating_sub(leg.items.len() - grant.skipped.len());
                rest = leg.rest(&within, route.reverse).filter(|rest| !reaching(spans, rest).is_empty());
                grants.push((leg, grant));
            }
            if let Some(rest) = rest {
                progress.locked.skipped.extend(spans.iter().filter_map(|span| span.clip(&rest)));
            }
        }
        Ok(grants)
    }

    pub(crate) fn record_all(
        &mut self,
        table: Table,
        grants: Vec<(Leg<Span>, Grant)>,
        locking: Locking,
        progress: &mut Progress,
    ) -> Result<()> {
        let mut in_time = Ok(());
        for (leg, grant) in grants {
            in_time = in_time.and(self.note_grant(table, &grant));
            self.record(table, &leg, grant, locking, progress);
        }
        progress.locked.skipped.sort_by(|a, b| a.start().cmp(b.start()));
        in_time
    }

    /// Call for every grant, before its leases are recorded. If a table lock has overtaken it, fail only afterwards.
    pub(crate) fn note_grant(&mut self, table: Table, grant: &Grant) -> Result<()> {
        self.txn.rekeyed = self.txn.rekeyed.max(grant.rekeyed);
        self.txn.leased_requests += 1;
        let footprint = self.txn.footprint(table.id);
        footprint.newest = footprint.newest.max(grant.page.newest);
        footprint.unlocked = footprint.unlocked.max(grant.table_unlocked);
        if grant.has_seen_table_lock {
            footprint.seen_unlocked = footprint.seen_unlocked.max(grant.table_unlocked);
        }
        self.check_not_overtaken(table.id, grant)
    }

    fn record(
        &mut self,
        table: Table,
        leg: &Leg<Span>,
        grant: Grant,
        locking: Locking,
        progress: &mut Progress,
    ) {
        let footprint = self.txn.footprint(table.id);
        let Grant { token, skipped, mut page, .. } = grant;
        if !footprint.loads.is_empty() {
            // Only a scan shows the transaction's own loads.
            (page.rows, page.rest) = (Vec::new(), Some(KeyRange::default()));
        }
        progress.newest = progress.newest.max(page.newest);
        let mut own_writes = Vec::new();
        for (position, span) in (0..).zip(leg.spans()) {
            if skipped.binary_search(&position).is_ok() {
                progress.locked.skipped.push(span);
                continue;
            }
            footprint.granted(table, span.clone(), locking.mode, token);
            if !locking.fetch {
                continue;
            }
            let unread = page.rest.as_ref().and_then(|rest| span.clip(rest));
            if let (Span::Key(key), None) = (&span, &unread) {
                let found = page.rows.binary_search_by(|(other, _)| other.cmp(key)).ok();
                let held = footprint.keys.get_mut(key).expect("just granted");
                // A savepoint can outlive the conflict, and the next try must then meet it again.
                held.saved =
                    (!progress.met_conflict()).then(|| found.map(|position| page.rows[position].1.clone()));
            }
            if !footprint.writes.is_empty() {
                let writes = footprint.writes.range(&span.to_range());
                own_writes.extend(
                    writes
                        .filter(|(key, _)| !unread.as_ref().is_some_and(|unread| unread.contains(key)))
                        .map(|(key, row)| (key.clone(), row.clone())),
                );
            }
            progress.unread.extend(unread);
        }
        if locking.mode.covers(Mode::Exclusive)
            && matches!((leg.items, &skipped[..]), ([Span::Range(_)], []))
            && !progress.met_conflict()
            && bytes_of(&page.rows) <= KEPT_BYTES
        {
            footprint.range_rows = page.rows.iter().cloned().map(|(key, row)| (key, Some(row))).collect();
        }
        progress.locked.rows.extend(overlay(page.rows, own_writes.into_iter(), false));
    }
}

fn bytes_of(rows: &[(Key, Row)]) -> usize {
    rows.iter().map(|(key, row)| size_of::<(Key, Row)>() + key.len() + row.0.len()).sum()
}

pub(crate) fn write_under_shared_lease() -> Error {
    error!(NOT_IN_PREREQUISITE_STATE, "cannot write or lock for update under a shared lease")
        .with_detail("Release the lease, and acquire it with mode => 'exclusive'.")
}
