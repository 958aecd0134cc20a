//! Keeps a SERIALIZABLE transaction from being shown a state that never existed.
//!
//! Its reads agree because it leases what it reads. A lease can be lost unnoticed, and the commit would find
//! that out only after the client had the rows. But whoever then writes those keys does so at a time above
//! the last at which the leases were known to be whole. So older rows are safe to show, and a newer one is
//! shown only after the owners have vouched for every lease again.

use futures::future::try_join_all;
use lg_tablet::protocol::Vouch;
use lg_types::{Result, Timestamp};

use crate::route::Route;
use crate::{Session, Table};

impl Session {
    /// Call before showing rows that were last written at or below `newest`.
    pub(crate) async fn vouch_for(&mut self, newest: Timestamp) -> Result<()> {
        if newest > self.txn.whole_at {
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
        }
        Ok(())
    }
}
