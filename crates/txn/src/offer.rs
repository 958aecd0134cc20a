//! Appends columns to a table without leasing it (journal/columns-without-a-lock.md).
//!
//! Every tablet saves an [`Offer`] of the new layout, and then the catalog alone commits. Tablets serve both versions
//! until they are told to take the new one, so that transactions which began with the old can end with it.

use lg_tablet::protocol::{Offer, TakeOffer};
use lg_types::{KeyRange, Result, SqlState, TableId};
use lg_value::Layout;

use crate::{Gateway, Session, Table};

/// A smaller table is leased and logged in little time, and none of its transactions can then fail for the change.
const MANY_TABLETS: usize = 64;

impl Session {
    /// Returns once every tablet of `table` would serve `wider`. The transaction must have the lease under which
    /// definitions change. Until it has committed, nobody may name the new version.
    pub async fn offer_layout(&mut self, table: Table, wider: Layout) -> Result<()> {
        let offer = Offer { layout: wider, at: self.gateway.host.clock.now() };
        // So whoever has that lease next makes a later offer.
        self.vouch(&[]).await?;
        self.gateway.ask_all(table, &KeyRange::default(), offer).await.map(drop)
    }

    /// The version of `table` that the transaction has to end with, if it has begun with one.
    pub fn bound_version(&self, table: TableId) -> Option<u32> {
        self.txn.tables.get(&table)?.bound_version()
    }
}

impl Gateway {
    pub fn may_offer_layout(&self, table: TableId) -> bool {
        self.host.finalized_version() >= Offer::SINCE
            && self.control.map().tablets_in(table, &KeyRange::default()).count() >= MANY_TABLETS
    }

    /// For a version that was offered and has committed. Returns once no tablet serves the one before.
    pub async fn settle_layout(&self, table: Table) -> Result<()> {
        match self.ask_all(table, &KeyRange::default(), TakeOffer).await {
            // A later change has been at every tablet.
            Err(replaced) if replaced.state == SqlState::STALE_PLAN => Ok(()),
            taken => taken.map(drop),
        }
    }
}
