//! Makes a write wait for the `ACCESS EXCLUSIVE` locks on the tables that it only reads.
//!
//! Reading takes no lease, so such a lock does not wait for a transaction that has read its table. That transaction
//! still counts as the earlier of the two, and does not wait for the lock either.

use std::time::Duration;

use futures::future::try_join_all;
use lg_tablet::protocol::{AreReadersBarred, Bar, BarReaders, Wait};
use lg_types::{Key, Mode, Result, Span, TableId, error};
use tokio::time::{sleep, timeout};

use crate::route::Route;
use crate::{Gateway, Session, Table};

const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// A lock's holder counts as held up once it has been asking for a lease at this many looks in a row.
const LOOKS_TO_PASS: usize = 4;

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
            match self.txn.sources.get(&table.id) {
                Some(read) if read.0 <= bar.token.0 => {}
                // In PostgreSQL that read would have waited, with nothing in hand. So this wait is no cause for a deadlock.
                Some(_) if self.txn.tables.iter().any(|(&held, _)| self.holds_any_in(held)) => {
                    let limit = if let Wait::For(limit) = wait { limit } else { Duration::MAX };
                    let late = |_| error!(LOCK_NOT_AVAILABLE, "could not obtain the lease in time");
                    let passed =
                        async { timeout(limit, gateway.await_held_up(table.id)).await.map_err(late)? };
                    self.turns(table, &first, Mode::Shared, wait).wait(passed).await?;
                }
                _ => {
                    // No search for deadlocks follows an explicit lease to its connection.
                    let may_be_awaited = self.attached_leases() > 0;
                    let turns = self.turns(table, &first, Mode::Shared, wait);
                    tokio::select! {
                        biased;
                        turn = turns.await_all(false) => turn?,
                        passed = gateway.await_held_up(table.id), if may_be_awaited => passed?,
                    }
                }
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

    /// Waits until whoever bars the readers of `table`, if anyone, waits for a lease itself.
    async fn await_held_up(&self, table: TableId) -> Result<()> {
        let mut looks = 0;
        while looks < LOOKS_TO_PASS {
            sleep(LOOK_AGAIN).await;
            looks = match self.bar_on(table).await? {
                None => break,
                Some(bar) if self.is_waiting(bar.txn).await => looks + 1,
                Some(_) => 0,
            };
        }
        Ok(())
    }
}
