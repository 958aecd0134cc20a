//! Makes a statement that `LOCK TABLE` has overtaken start again.
//!
//! A write reads and draws from sequences before it asks for its leases. Whoever locks a table counts on its writers
//! doing both either before the lock or after it. So owners say when such a lock last ended, and the statement's first
//! grant in the table tells whether that was after it began. From then on its own lease keeps the lock out.
//!
//! A write that finds no row leases the empty key, which no row has, so that it has a grant too.
//!
//! Each tablet grants its part of a lock by itself. So a lock only keeps its places until its turn has come in all, and
//! a transaction that it waits for in one tablet can still pass it in another.

use std::pin::pin;

use futures::future::try_join_all;
use lg_tablet::protocol::{
    AreReadersBarred, AwaitTurn, BarReaders, Lock, Locked as Grant, NoteTableLock, Wait, table_was_locked,
};
use lg_types::{Key, KeyRange, Mode, Result, Span, TableId, Timestamp};

use crate::deadline::Deadline;
use crate::explicit::NO_ROWS;
use crate::footprint::Footprint;
use crate::route::{Leg, Route};
use crate::{Locking, Session, Table};

impl Session {
    /// Leases all of `table`.
    pub async fn lock_whole(&mut self, table: Table, mode: Mode, wait: Wait) -> Result<()> {
        let locking = Locking {
            wait,
            keeps_places: wait != Wait::For(Default::default()),
            ..Locking::without_rows(mode)
        };
        self.lock(table, vec![Span::Range(KeyRange::default())], locking).await.map(drop)
    }

    /// Waits until each of `spans` could be leased, in key order.
    pub(crate) async fn await_turns(&mut self, table: Table, spans: &[Span], locking: Locking) -> Result<()> {
        let Locking { mode, keeps_places, .. } = locking;
        let wait = if locking.wait == Wait::Forever { self.patience } else { locking.wait };
        let (gateway, holder) = (&self.gateway, self.txn.holder(&self.gateway));
        let (began, mut rest) = (gateway.host.clock.now(), Some(KeyRange::default()));
        while let Some(within) = rest {
            let deadline = Deadline::start(wait);
            let request = |leg: &Leg<Span>| {
                holder.line_up(leg, spans, mode, wait, began);
                let (txn, spans, wait, began) = (holder.id, leg.spans(), deadline.left(), Some(began));
                let lock = Lock { txn, spans, mode, wait, max_spans: u32::MAX, window: NO_ROWS, began };
                AwaitTurn { lock, keeps_place: keeps_places }
            };
            let step = pin!(gateway.step(Route::reading(table), spans, &within, request));
            rest = holder
                .wait(self.number, deadline, step)
                .await??
                .and_then(|(leg, ())| leg.rest(&within, false));
        }
        Ok(())
    }

    /// The transaction has leased all of `table` for `LOCK TABLE`. See [`Session::await_sources`] for `bars_readers`.
    pub async fn note_table_lock(&mut self, table: TableId, bars_readers: bool) -> Result<()> {
        self.txn.footprint(table).locks_table = true;
        if bars_readers {
            let (route, txn) = (Route::reading(Table::system(table)), self.txn.holder(&self.gateway).id);
            self.gateway.ask(route, &Key::default(), |_| BarReaders(txn)).await?;
        }
        Ok(())
    }

    /// Call before a write reads `tables`. It waits for the locks that bar their readers, and for no other lease.
    pub async fn await_sources(&mut self, tables: &[Table], wait: Wait) -> Result<()> {
        let (gateway, first) = (&self.gateway, &Key::default());
        let looks = tables.iter().filter(|table| !self.holds_any_in(table.id)).map(|&table| async move {
            let route = Route::reading(Table::system(table.id));
            gateway
                .ask(route, first, |_| AreReadersBarred)
                .await
                .map(|(_, is_barred)| is_barred.then_some(table))
        });
        for table in try_join_all(looks).await?.into_iter().flatten() {
            self.await_turns(table, &[Span::Key(Key::default())], Locking::new(Mode::Shared, wait)).await?;
        }
        Ok(())
    }

    /// The running statement relies on what it has read or drawn since `time`. Until this is `None` again, it fails
    /// with [`table_was_locked`] if it is overtaken. It keeps the leases that it was granted.
    pub fn rely_since(&mut self, time: Option<Timestamp>) {
        self.statement.relies_since = time;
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

    /// Whether its leases keep out every lock that the running statement would wait for. A shared lease lets a
    /// `SHARE` lock in, which only a write minds.
    pub(crate) fn keeps_lock_out(&self, table: TableId) -> bool {
        let has_exclusive = |own: &Footprint| {
            own.keys.values().any(|held| held.mode == Mode::Exclusive)
                || own.ranges.keys().any(|(mode, _)| *mode == Mode::Exclusive)
        };
        match self.statement.writes {
            true => self.txn.tables.get(&table).is_some_and(has_exclusive),
            false => self.holds_any_in(table),
        }
    }

    /// Call before doing something that lasts under the transaction's locks, such as `setval`. Owners would otherwise
    /// hear of a lock only from its commit, which may never come.
    pub async fn announce_table_locks(&mut self) -> Result<()> {
        let is_due = |own: &Footprint| !own.is_announced && (own.locks_table || own.layout.is_some());
        let due = Vec::from_iter(self.txn.tables.iter().filter(|(_, own)| is_due(own)).map(|(&id, _)| id));
        for table in due {
            let txn = self.txn.holder(&self.gateway).id;
            let own = self.txn.footprint(table);
            own.vouch(&self.gateway, table, txn, NoteTableLock).await?;
            own.is_announced = true;
        }
        Ok(())
    }

    /// Call after a statement that would have leased any rows that it found in `table`.
    pub async fn meet_table_lock(&mut self, table: Table) -> Result<()> {
        let owes = self.txn.tables.get(&table.id).is_some_and(|own| own.owed.is_some());
        // A lock that waits for this connection's explicit lease must not be waited for.
        if !owes && !self.keeps_lock_out(table.id) && !self.is_attached_to(table.id) {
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

    async fn lease_empty_key(&mut self, table: Table, mode: Mode) -> Result<()> {
        self.lock(table, vec![Span::Key(Key::default())], Locking::without_rows(mode)).await.map(drop)
    }

    /// Ask before `grant` is recorded, and fail only afterwards.
    pub(crate) fn check_not_overtaken(&self, table: TableId, grant: &Grant) -> Result<()> {
        let is_late = self.statement.relies_since.is_some_and(|since| grant.table_unlocked > since)
            && (grant.has_seen_table_lock || grant.table_unlocked > self.tried_again);
        if is_late && !self.keeps_lock_out(table) { Err(table_was_locked()) } else { Ok(()) }
    }
}
