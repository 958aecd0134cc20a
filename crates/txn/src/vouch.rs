//! Keeps a transaction that has lost a lease from showing what depends on it.
//!
//! A lease can be lost unnoticed, and the commit would find that out too late for three kinds of answer.
//!
//! - Locking reads, and all of a SERIALIZABLE transaction's, agree because of their leases. Whoever writes those keys
//!   after a loss does so at a time above the last at which the leases were known to be whole. So older rows are safe
//!   to show, and a newer one is shown only after the owners have vouched for every lease again.
//! - At any level, an error that was computed from a leased row never reaches the commit.
//! - At any level, its own rows and entries fit the saved index only while nobody else has written those rows.

use futures::future::try_join_all;
use lg_tablet::protocol::{Hold, Op, Vouch};
use lg_types::{Error, KeyRange, Result, Span, SqlState, TableId, Timestamp, TxnId};

use crate::footprint::{Footprint, normalize};
use crate::route::{Leg, Route};
use crate::{Gateway, Session, Table};

/// The classes of error that rows can cause: cardinality, values, constraints, limits and internal ones.
const ABOUT_DATA: [&str; 5] = ["21", "22", "23", "54", "XX"];

impl Session {
    /// Call before showing rows that were last written at or below `newest`, or that came with an earlier grant.
    /// Those are kept even if their statement failed here.
    pub(crate) async fn vouch_for(&mut self, newest: Timestamp) -> Result<()> {
        if newest > self.txn.whole_at || self.has_unvouched_rows() { self.vouch().await } else { Ok(()) }
    }

    /// Whether it must [vouch](Session::vouch) before its client is shown what it has leased.
    pub fn has_unvouched_rows(&self) -> bool {
        self.txn.tables.values().any(|footprint| footprint.newest > self.txn.whole_at)
    }

    /// Call after reading entries of an index of `table`, and before showing their rows.
    pub async fn vouch_for_entries(&mut self, table: Table) -> Result<()> {
        let has_written = self.txn.tables.get(&table.id).is_some_and(|footprint| footprint.has_writes());
        if has_written || self.holds_any_in(table.id) { Box::pin(self.vouch()).await } else { Ok(()) }
    }

    /// What to tell the client of a statement that failed with `error`: the loss of a lease, if that may be its cause.
    pub async fn cause_of(&mut self, error: Error) -> Error {
        if error.state == SqlState::SERIALIZATION_FAILURE {
            return self.txn.loss_of_entries().unwrap_or(error);
        } else if self.txn.tables.is_empty() || !ABOUT_DATA.contains(&&error.state.as_str()[..2]) {
            return error;
        }
        let lost = Box::pin(self.vouch()).await.err();
        lost.map_or(error, |lost| self.txn.loss_of_entries().unwrap_or(lost))
    }

    /// Fails unless it still has every lease.
    pub async fn vouch(&mut self) -> Result<()> {
        let (txn, asked) = (self.txn.holder(&self.gateway).id, self.gateway.host.clock.now());
        let checks =
            self.txn.tables.iter().map(|(&table, own)| own.vouch(&self.gateway, table, txn, |vouch| vouch));
        try_join_all(checks).await?;
        self.txn.whole_at = asked;
        Ok(())
    }
}

impl Footprint {
    /// Has every tablet check its leases there. That takes no longer for many row leases than for few.
    pub(crate) async fn vouch<O: Op>(
        &self,
        gateway: &Gateway,
        table: TableId,
        txn: TxnId,
        request: impl Fn(Vouch) -> O,
    ) -> Result<()> {
        let (map, all) = (gateway.control.map(), KeyRange::default());
        let mut parts = Vec::from_iter(map.tablets_in(table, &all).map(|tablet| &tablet.range));
        // A table that the map lacks is looked for, and found to be dropped.
        parts.extend(parts.is_empty().then_some(&all));
        let own = parts.into_iter().filter(|part| self.reaches(part)).cloned().map(Span::Range);
        let extent = normalize(own.chain(self.explicit.values().map(|hold| hold.span.clone())).collect());
        let vouch = |leg: &Leg<Span>| {
            let holds =
                self.remember_oldest(&leg.tablet.range).into_iter().chain(self.explicit_in(&leg.covers));
            request(Vouch { txn, holds: holds.collect() })
        };
        gateway.each(Route::reading(Table::system(table)), &extent, vouch).await.map(drop)
    }

    fn remember_oldest(&self, tablet: &KeyRange) -> Option<Hold> {
        let mut known = self.oldest.lock();
        if !known.contains_key(tablet) {
            known.insert(tablet.clone(), self.oldest_in(tablet)?);
        }
        known.get(tablet).cloned()
    }
}
