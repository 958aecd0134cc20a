//! Ends some of a transaction's leases before the rest, where PostgreSQL would hold no lock.
//!
//! A SERIALIZABLE transaction keeps all under which its client may have seen a row, since they also stand for its reads.

use futures::future::join_all;
use lg_tablet::protocol::GiveUp;
use lg_types::{Key, Mode, Result, Span, TableId, Timestamp, Token};
use tokio::time::timeout;

use crate::footprint::normalize;
use crate::holder::ENDING_PATIENCE;
use crate::route::{Leg, Route};
use crate::{Isolation, Session, Table};

impl Session {
    /// From now on, or no longer, its wait is the one that fails in a deadlock. That suits work which can be undone unseen.
    pub fn lose_deadlocks(&mut self, loses: bool) {
        self.txn.loses_deadlocks = loses;
        self.txn.holder.iter().for_each(|holder| holder.with(|holding| holding.loses_deadlocks = loses));
    }

    pub fn may_give_up(&self) -> bool {
        self.gateway.host.active_version() >= GiveUp::SINCE
    }

    /// Call after it has rolled back to a savepoint that it made at `time`. It no longer counts on the later leases, so an
    /// owner that does not answer may keep them until the transaction ends. It keeps all of the catalog's.
    pub async fn give_up_undone_rows(&mut self, time: Timestamp) {
        if self.txn.isolation != Isolation::Serializable {
            let _ = timeout(ENDING_PATIENCE, self.give_up_since(time)).await;
        }
    }

    /// The same for one that has changed no definition, and so can also give up its shared keys of the catalog.
    pub async fn give_up_undone(&mut self, time: Timestamp) {
        if self.txn.isolation == Isolation::Serializable {
            return;
        }
        self.give_up_undone_rows(time).await;
        // Those keep views as they are. Its exclusive keys there, such as that of its id, outlast a savepoint.
        let in_catalog = self.txn.tables.get(&TableId::CATALOG).into_iter().flat_map(|own| own.keys.iter());
        let shared =
            in_catalog.filter(|(_, held)| held.mode == Mode::Shared).map(|(key, _)| key.clone()).collect();
        let _ = timeout(ENDING_PATIENCE, self.give_up_unwritten(TableId::CATALOG, shared, time)).await;
    }

    /// Ends the leases that were granted after `time`, since which all its writes are undone. Those on the catalog stay.
    pub async fn give_up_since(&mut self, time: Timestamp) -> Result<()> {
        if !self.may_give_up() {
            return Ok(());
        }
        self.txn.leased_loads_at = None;
        self.give_up_in(|table| table != TableId::CATALOG, time).await
    }

    /// The footprints of those `tables` must have kept what each grant after `time` replaced.
    pub(crate) async fn give_up_in(&mut self, tables: fn(TableId) -> bool, time: Timestamp) -> Result<()> {
        let Some(holder) = &self.txn.holder else { return Ok(()) };
        let granted = Token(time.0)..Token(self.gateway.host.clock.now().0);
        let mut tablets = holder.with(|holding| Vec::from_iter(holding.tablets.values().cloned()));
        tablets.retain(|tablet| tables(tablet.table));
        let has_news =
            |table| self.txn.tables.get(&table).is_some_and(|own| own.has_grant_since(granted.start));
        // A request that failed may have got some leases, of which there is no record.
        tablets.retain(|tablet| holder.has_failed() || has_news(tablet.table));
        for tablet in &tablets {
            self.txn
                .tables
                .get_mut(&tablet.table)
                .into_iter()
                .for_each(|own| own.undo_grants_since(granted.start));
        }
        self.txn.hide_ended_table_locks();
        let request = GiveUp { txn: holder.id, granted, keys: None };
        let asks = tablets
            .iter()
            .map(|own| self.gateway.ask_each(Table::system(own.table), &own.range, |_| request.clone()));
        join_all(Vec::from_iter(asks)).await.into_iter().try_for_each(|answer| answer.map(drop))
    }

    /// Ends the leases on those of `keys` that it first leased after `time`, and has not written.
    pub async fn give_up_unwritten(
        &mut self,
        table: TableId,
        mut keys: Vec<Key>,
        time: Timestamp,
    ) -> Result<()> {
        let (true, Some(holder), Some(own)) =
            (self.may_give_up(), &self.txn.holder, self.txn.tables.get_mut(&table))
        else {
            return Ok(());
        };
        let granted = Token(time.0)..Token(self.gateway.host.clock.now().0);
        keys.retain(|key| !own.writes.contains_key(key) && own.forget_key_since(key, granted.start));
        let spans = normalize(keys.into_iter().map(Span::Key).collect());
        let request = |leg: &Leg<Span>| GiveUp {
            txn: holder.id,
            granted: granted.clone(),
            keys: Some(leg.items.iter().map(Span::start).cloned().collect()),
        };
        self.gateway.each(Route::reading(Table::system(table)), &spans, request).await.map(drop)
    }
}
