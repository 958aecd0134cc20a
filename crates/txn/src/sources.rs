//! Makes a write wait for the `ACCESS EXCLUSIVE` locks on the tables that it only reads.
//!
//! Reading takes no lease, so such a lock does not wait for a transaction that has read its table. That transaction
//! still counts as the earlier of the two, and does not wait for the lock either.

use std::time::Duration;

use futures::future::try_join_all;
use lg_tablet::protocol::{AreReadersBarred, Bar, BarReaders, Wait};
use lg_types::{Key, Mode, Result, Span, TableId, Timestamp};
use tokio::time::sleep;

use crate::footprint::TableLockStep;
use crate::leases::Asker;
use crate::route::Route;
use crate::{Gateway, Session, Table};

const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// For a connection with no explicit lease. There may be many, and few are in anyone's way.
const LOOK_AGAIN_RARELY: Duration = Duration::from_millis(500);

impl Session {
    /// The transaction has leased all of `table`, and its lock is `ACCESS EXCLUSIVE`.
    pub async fn bar_readers(&mut self, table: TableId) -> Result<()> {
        let (route, txn) = (Route::reading(Table::system(table)), self.txn.holder(&self.gateway).id);
        self.txn.footprint(table).note(TableLockStep::Bar, self.gateway.host.clock.now());
        self.gateway.ask(route, &Key::default(), |_| BarReaders(txn)).await.map(drop)
    }

    /// If its next wait for a lease is part of a deadlock, it is the one to fail.
    pub fn yield_in_next_wait(&mut self) {
        self.txn.holder(&self.gateway).do_without_next();
    }

    /// Those of [`Session::bar_readers`].
    pub fn barred_tables(&self) -> impl Iterator<Item = TableId> {
        self.txn.tables.iter().filter(|(_, own)| own.bars_readers).map(|(&table, _)| table)
    }

    /// Each with a time after which no other transaction's lock on all of it has ended. None ends under an explicit lease.
    pub fn written_tables(&self) -> impl Iterator<Item = (TableId, Timestamp)> {
        self.txn.tables.iter().filter(|(_, own)| own.has_writes()).map(|(&table, own)| {
            (table, own.explicit.keys().map(|token| Timestamp(token.0)).fold(own.unlocked, Ord::max))
        })
    }

    /// Whether the transaction has leased `span` in `mode`, or in a stronger one.
    pub fn holds(&self, table: TableId, span: &Span, mode: Mode) -> bool {
        self.txn.tables.get(&table).is_some_and(|own| own.holds(span, mode))
    }

    /// Whether the transaction has leased keys of `table`, or acted under an explicit lease there.
    pub fn relies_on_any_in(&self, table: TableId) -> bool {
        self.holds_any_in(table) || self.txn.tables.get(&table).is_some_and(|own| !own.explicit.is_empty())
    }

    /// A statement has just read `tables`, so this node's clock has passed those of the owners that it asked.
    pub fn note_sources(&mut self, tables: &[Table]) {
        for table in tables {
            self.txn.sources.or_insert_with(table.id, || self.gateway.host.clock.now());
        }
    }

    /// Call before a write reads `tables`. It waits for the locks that bar their readers, and for no other lease.
    pub async fn await_sources(&mut self, tables: &[Table], wait: Wait) -> Result<()> {
        let (gateway, first) = (self.gateway.clone(), [Span::Key(Key::default())]);
        let unleased = Vec::from_iter(tables.iter().filter(|table| !self.holds_any_in(table.id)));
        let bars = try_join_all(unleased.iter().map(|table| gateway.bar_on(table.id))).await?;
        for (&table, bar) in unleased.into_iter().zip(bars) {
            let Some(bar) = bar else { continue };
            let read = self.txn.sources.get(&table.id).copied();
            if read.is_some_and(|read| read.0 <= bar.token.0) {
                continue;
            }
            let (asker, has_explicit) = (self.asker(), self.leases.count() > 0);
            let txn_counts = read.is_some() && self.holds_leases();
            let every = if has_explicit { LOOK_AGAIN } else { LOOK_AGAIN_RARELY };
            let turns = self.turns(table, &first, Mode::Shared, wait);
            let turn = async {
                match read {
                    // In PostgreSQL that read would have waited. So this wait is no cause for a deadlock.
                    Some(_) => turns.await_unless_deadlocked().await,
                    None => turns.await_one().await,
                }
            };
            tokio::select! {
                biased;
                turn = turn => turn?,
                passed = gateway.await_held_up_by(table.id, &asker, txn_counts, every), if has_explicit || txn_counts => passed?,
            }
        }
        Ok(())
    }
}

impl Gateway {
    async fn bar_on(&self, table: TableId) -> Result<Option<Bar>> {
        let route = Route::reading(Table::system(table));
        Ok(self.ask(route, &Key::default(), |_| AreReadersBarred).await?.1)
    }

    /// Ends once whoever bars the readers of `table` waits for `asker`, in a way that no search for deadlocks would find.
    async fn await_held_up_by(
        &self,
        table: TableId,
        asker: &Asker,
        or_its_txn: bool,
        every: Duration,
    ) -> Result<()> {
        loop {
            sleep(every).await;
            if let Some(bar) = self.bar_on(table).await?
                && self.is_held_up_by(bar.txn, asker, or_its_txn).await
            {
                return Ok(());
            }
        }
    }
}
