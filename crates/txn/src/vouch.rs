//! Keeps a transaction that has lost a lease from showing what depends on it.
//!
//! A lease can be lost unnoticed, and the commit would find that out too late for three kinds of answer.
//!
//! - A SERIALIZABLE transaction's reads agree because it leases what it reads. Whoever writes those keys after a loss
//!   does so at a time above the last at which the leases were known to be whole. So older rows are safe to show, and
//!   a newer one is shown only after the owners have vouched for every lease again.
//! - At any level, an error that was computed from a leased row never reaches the commit.
//! - At any level, its own rows and entries fit the saved index only while nobody else has written those rows.

use futures::future::try_join_all;
use lg_tablet::protocol::Vouch;
use lg_types::{Error, Result, Timestamp};

use crate::route::Route;
use crate::{Session, Table};

/// The classes of error that rows can cause: cardinality, values, constraints, limits and internal ones.
const ABOUT_DATA: [&str; 5] = ["21", "22", "23", "54", "XX"];

impl Session {
    /// Call before showing rows that were last written at or below `newest`, or that came with an earlier grant.
    /// Those are kept even if their statement failed here.
    pub(crate) async fn vouch_for(&mut self, newest: Timestamp) -> Result<()> {
        let granted = self.txn.tables.values().map(|footprint| footprint.newest);
        if granted.fold(newest, Timestamp::max) > self.txn.whole_at { self.vouch().await } else { Ok(()) }
    }

    /// Call after reading entries of an index of `table`, and before showing their rows.
    pub async fn vouch_for_entries(&mut self, table: Table) -> Result<()> {
        let has_written = self.txn.tables.get(&table.id).is_some_and(|footprint| footprint.has_writes());
        if has_written || self.holds_any_in(table.id) { Box::pin(self.vouch()).await } else { Ok(()) }
    }

    /// What to tell the client of a statement that failed with `error`: the loss of a lease, if that may be its cause.
    pub async fn cause_of(&mut self, error: Error) -> Error {
        if self.txn.tables.is_empty() || !ABOUT_DATA.contains(&&error.state.as_str()[..2]) {
            return error;
        }
        Box::pin(self.vouch()).await.err().unwrap_or(error)
    }

    async fn vouch(&mut self) -> Result<()> {
        let (txn, asked) = (self.txn.holder(&self.gateway).id, self.gateway.host.clock.now());
        let gateway = &self.gateway;
        let checks = self.txn.tables.iter().map(|(&table, footprint)| async move {
            let (route, extent) = (Route::reading(Table::system(table)), footprint.extent());
            let asks =
                gateway.each(route, &extent, |leg| Vouch { txn, holds: footprint.holds_in(&leg.covers) });
            asks.await.map(drop)
        });
        try_join_all(checks).await?;
        self.txn.whole_at = asked;
        Ok(())
    }
}
