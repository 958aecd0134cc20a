//! Makes a statement that `LOCK TABLE` has overtaken start again.
//!
//! A write reads and draws from sequences before it asks for its leases. Whoever locks a table counts on its writers
//! doing both either before the lock or after it. So owners say when such a lock last ended, and the statement's first
//! grant in the table tells whether that was after it began. From then on its own lease keeps the lock out.
//!
//! A write that finds no row leases the empty key, which no row has, so that it has a grant too.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use lg_tablet::protocol::{Locked as Grant, NoteTableLock, Wait, table_was_locked};
use lg_types::{HashSet, Key, KeyRange, Mode, Result, Span, TableId, Timestamp, TxnId};

use crate::footprint::{Footprint, TableLockStep};
use crate::holder::Holder;
use crate::route::Route;
use crate::{Locking, Session, Snapshot, Table};

impl Session {
    /// Leases all of `table`. An exclusive lease also waits for those who share its keys.
    pub async fn lock_whole(&mut self, table: Table, mode: Mode, wait: Wait) -> Result<()> {
        let mode = if mode == Mode::Exclusive { Mode::Total } else { mode };
        let locking = Locking { wait, keeps_places: wait.queues(), ..Locking::without_rows(mode) };
        let (is_first, saved) = (!self.has_touched(table.id), self.as_saved(table)?);
        self.lock(table, vec![Span::Range(KeyRange::default())], locking).await?;
        let own = self.txn.footprint(table.id);
        if !own.is_whole {
            own.confirmed = saved.version.filter(|_| is_first && self.leases.count() == 0);
        }
        self.txn.footprint(table.id).note(TableLockStep::Whole, self.gateway.host.clock.now());
        self.txn.shown.iter().for_each(|shown| shown.show_table_lock(table.id));
        Ok(())
    }

    /// The transaction has leased all of `table` for `LOCK TABLE`.
    pub fn note_table_lock(&mut self, table: TableId) {
        self.txn.footprint(table).note(TableLockStep::Named, self.gateway.host.clock.now());
    }

    /// The running statement relies on what it has read or drawn since `time`. Until this is `None` again, it fails
    /// with [`table_was_locked`] if it is overtaken. It keeps the leases that it was granted.
    pub fn rely_since(&mut self, time: Option<Timestamp>) {
        self.rely_again(time, false);
    }

    /// The same, in the middle of a statement. If that `has_acted`, only a lock that an owner has seen fails it, and not
    /// one that a new owner assumes.
    pub fn rely_again(&mut self, time: Option<Timestamp>, has_acted: bool) {
        (self.frame.relies_since, self.frame.cannot_start_again) = (time, has_acted);
    }

    pub fn relies_since(&self) -> Option<Timestamp> {
        self.frame.relies_since
    }

    /// All that was written up to this time shows in a read that began at `start`.
    pub fn date_of_read(&self, start: Timestamp) -> Timestamp {
        self.txn.snapshot.as_ref().map_or(start, Snapshot::at)
    }

    /// Its client must not have seen anything of that snapshot.
    pub fn forget_snapshot(&mut self) {
        self.txn.snapshot = None;
    }

    /// The same, if a grant has told of a later table lock. Returns whether one has.
    pub fn forget_snapshot_if_overtaken(&mut self) -> bool {
        self.txn
            .snapshot
            .take_if(|snapshot| self.txn.tables.values().any(|own| own.unlocked > snapshot.at()))
            .is_some()
    }

    /// The transaction has lost a lease, and starts again with the sequence values that it had. The change of owner
    /// that cost it the lease is no reason to draw them anew.
    pub fn note_second_try(&mut self) {
        self.tried_again = self.gateway.host.clock.now();
    }

    /// Whether the transaction has a lease in `table`, which keeps out whoever wants all of it.
    pub fn holds_any_in(&self, table: TableId) -> bool {
        self.txn.tables.get(&table).is_some_and(|own| !own.keys.is_empty() || !own.ranges.is_empty())
    }

    /// Whether a request must pass the locks that wait for all of `table`, since they may wait for this transaction.
    /// One that queues keeps its turn until someone does wait.
    pub(crate) fn passes_table_locks(&self, table: TableId, wait: Wait) -> bool {
        self.may_be_awaited_in(table)
            && (!wait.queues() || self.txn.holder.as_ref().is_some_and(|own| own.was_awaited_in(table)))
    }

    /// Whether a lock or a change of all of `table` would wait for the transaction.
    pub(crate) fn may_be_awaited_in(&self, table: TableId) -> bool {
        self.holds_any_in(table) || self.txn.tables.get(&table).is_some_and(|own| own.shares_definition)
    }

    /// Whether its leases keep out every lock that the running statement would wait for. A shared lease lets a
    /// `SHARE` lock in, which only a write minds.
    pub fn keeps_lock_out(&self, table: TableId) -> bool {
        let has_exclusive = |own: &Footprint| {
            own.keys.values().any(|held| held.mode.covers(Mode::Exclusive))
                || own.ranges.keys().any(|(mode, _)| mode.covers(Mode::Exclusive))
        };
        match self.leases.statement_writes() {
            true => self.txn.tables.get(&table).is_some_and(has_exclusive),
            false => self.holds_any_in(table),
        }
    }

    /// Call before doing something that lasts under the transaction's locks, such as `setval`. It fails if one is lost.
    /// Owners would otherwise hear of a lock only from its commit, which may never come. Nobody else knows of `created`.
    pub async fn announce_table_locks(&mut self, created: &[TableId]) -> Result<()> {
        let (Some(holder), created) = (&self.txn.holder, HashSet::from_iter(created)) else { return Ok(()) };
        let locked = self.txn.tables.iter().filter(|(_, own)| own.locks_table || own.was_redefined);
        let notes = locked
            .filter(|(table, _)| !created.contains(table))
            .map(|(&table, own)| own.vouch(&self.gateway, table, holder.id, NoteTableLock));
        try_join_all(notes).await.map(drop)
    }

    /// Call after a statement that would have leased any rows that it found in `table`.
    pub async fn meet_table_lock(&mut self, table: Table) -> Result<()> {
        let owes = self.txn.tables.get(&table.id).is_some_and(|own| own.owed.is_some());
        // A lock that waits for this connection's explicit lease must not be waited for.
        if !owes && !self.keeps_lock_out(table.id) && !self.leases.has_any_in(table.id) {
            Box::pin(self.lease_empty_key(table, Mode::Shared)).await?;
        }
        Ok(())
    }

    /// Call before a write of `table`. A shared lock lets writes of no rows pass, but not once its holder may add some.
    pub async fn tighten_table_lock(&mut self, table: Table) -> Result<()> {
        let is_open =
            |own: &Footprint| own.locks_table && !own.holds(&Span::Key(Key::default()), Mode::Exclusive);
        if self.txn.tables.get(&table.id).is_some_and(is_open) {
            Box::pin(self.lease_empty_key(table, Mode::Exclusive)).await?;
        }
        Ok(())
    }

    /// Every `LOCK TABLE` has the empty key, which writers of rows do not need.
    pub async fn wait_for_table_locks(&mut self, table: Table) -> Result<()> {
        self.lease_empty_key(table, Mode::Exclusive).await
    }

    async fn lease_empty_key(&mut self, table: Table, mode: Mode) -> Result<()> {
        self.lock(table, vec![Span::Key(Key::default())], Locking::without_rows(mode)).await.map(drop)
    }

    /// For the explicit leases that the statement got after its first `count`. Their grants tell of no table lock, so it asks.
    pub async fn check_acquires_not_overtaken(&self, count: usize) -> Result<()> {
        let holder = Holder::new(&self.gateway, TxnId(self.gateway.host.clock.now()));
        for (table, span) in BTreeMap::from_iter(self.leases.grants_after(count)) {
            let lock_nothing = |tablet: &_| {
                holder.visit(tablet);
                holder.lock(Vec::new(), Mode::Shared, Wait::Forever)
            };
            let (_, grant) =
                self.gateway.ask(Route::reading(Table::system(table)), span.start(), lock_nothing).await?;
            if self.is_late(&grant) {
                return Err(table_was_locked());
            }
        }
        Ok(())
    }

    /// See [`Session::note_grant`].
    pub(crate) fn check_not_overtaken(&self, table: TableId, grant: &Grant) -> Result<()> {
        if self.is_late(grant) && !self.keeps_lock_out(table) { Err(table_was_locked()) } else { Ok(()) }
    }

    /// The same for the grants that statements inside this one have had. `has_acted` is as for [`Session::rely_again`].
    pub fn check_not_locked_since(&self, table: TableId, since: Timestamp, has_acted: bool) -> Result<()> {
        let is_late = |own: &Footprint| {
            own.seen_unlocked > since || !has_acted && own.unlocked > since.max(self.tried_again)
        };
        if self.txn.tables.get(&table).is_some_and(is_late) { Err(table_was_locked()) } else { Ok(()) }
    }

    fn is_late(&self, grant: &Grant) -> bool {
        self.frame.relies_since.is_some_and(|since| grant.table_unlocked > since)
            && (grant.has_seen_table_lock
                || !self.frame.cannot_start_again && grant.table_unlocked > self.tried_again)
    }
}
