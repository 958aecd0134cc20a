//! Makes a write wait for the `ACCESS EXCLUSIVE` locks on the tables that it only reads.
//!
//! Reading takes no lease, so such a lock does not wait for a transaction that has read its table. That transaction
//! still counts as the earlier of the two, and does not wait for the lock either.

use std::time::Duration;

use futures::future::try_join_all;
use lg_tablet::protocol::{AreReadersBarred, Bar, BarReaders, Wait};
use lg_types::{HashSet, Key, Mode, Result, Span, TableId, Token};
use tokio::time::sleep;

use crate::route::Route;
use crate::{Gateway, Session, Table};

const LOOK_AGAIN: Duration = Duration::from_millis(50);

impl Session {
    /// The transaction has leased all of `table`, and its lock is `ACCESS EXCLUSIVE`.
    pub async fn bar_readers(&mut self, table: TableId) -> Result<()> {
        let (route, txn) = (Route::reading(Table::system(table)), self.txn.holder(&self.gateway).id);
        self.gateway.ask(route, &Key::default(), |_| BarReaders(txn)).await.map(drop)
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
            let explicit = HashSet::from_iter(self.attached.iter().map(|lease| lease.token));
            let turns = self.turns(table, &first, Mode::Shared, wait);
            let turn = async {
                match read {
                    // In PostgreSQL that read would have waited. So this wait is no cause for a deadlock.
                    Some(_) => turns.await_unless_deadlocked().await,
                    None => turns.await_all(false).await,
                }
            };
            tokio::select! {
                biased;
                turn = turn => turn?,
                // No search for deadlocks follows an explicit lease to its connection.
                passed = gateway.await_held_up_by(table.id, &explicit), if !explicit.is_empty() => passed?,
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

    /// Ends once whoever bars the readers of `table` waits for one of these explicit leases.
    async fn await_held_up_by(&self, table: TableId, leases: &HashSet<Token>) -> Result<()> {
        loop {
            sleep(LOOK_AGAIN).await;
            if let Some(bar) = self.bar_on(table).await?
                && self.waits_for_any(bar.txn, leases).await
            {
                return Ok(());
            }
        }
    }
}
