//! Keeps a SERIALIZABLE transaction from holding up the writers of a table that its role may only read.
//!
//! Its reads there take leases like any others. If someone waits for one, it has a little while to finish. Then it
//! gives them up, and fails as after any other loss of a lease.

use std::sync::Arc;
use std::time::Duration;

use lg_types::{Error, TableId, TxnId, error};

use crate::holder::Holding;
use crate::{Gateway, Session};

const GRACE: Duration = Duration::from_secs(2);

/// Whether a transaction must give way in this table or index.
pub(crate) type GivesWay = Arc<dyn Fn(TableId) -> bool + Send + Sync>;

pub(crate) fn gave_way() -> Error {
    error!(SERIALIZATION_FAILURE, "could not serialize access: a writer needed what the transaction had read")
}

impl Session {
    /// Call before the transaction's first read.
    pub fn give_way_in(&mut self, tables: impl Fn(TableId) -> bool + Send + Sync + 'static) {
        self.txn.gives_way = Some(Arc::new(tables));
    }

    /// Whether an owner has said, since the last call, that someone waits for the transaction. Each does so every 2 s.
    pub fn take_was_awaited(&self) -> bool {
        self.txn.holder.as_ref().is_some_and(|holder| holder.with(|own| std::mem::take(&mut own.was_awaited)))
    }
}

impl Gateway {
    /// Someone waits for `txn` in `table`.
    pub(crate) fn note_held_up(self: &Arc<Self>, txn: TxnId, table: TableId) {
        let unwarned = |holding: &mut Holding| {
            holding.was_awaited = true;
            if !holding.awaited_in.contains(&table) {
                holding.awaited_in.push(table);
            }
            holding.gives_way.clone().filter(|_| !holding.is_in_the_way)
        };
        if !self.holders.find(txn, unwarned).flatten().is_some_and(|gives_way| gives_way(table)) {
            return;
        }
        self.holders.find(txn, |holding| holding.is_in_the_way = true);
        let gateway = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(GRACE).await;
            // It can no longer commit, so its other leases serve nothing either.
            let give_up = |holding: &mut Holding| {
                (holding.is_in_the_way, holding.has_given_way) = (false, holding.gives_way.is_some());
                Vec::from_iter(holding.tablets.values().filter(|_| holding.has_given_way).cloned())
            };
            gateway.unlock(txn, gateway.holders.find(txn, give_up).unwrap_or_default());
        });
    }
}
