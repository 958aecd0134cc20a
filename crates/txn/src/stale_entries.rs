//! Keeps a holder that has lost an explicit lease from blocking its successor with index entries.
//!
//! Those have transaction leases at other owners, who cannot know of the loss. So when someone waits there, the gateway
//! asks about the explicit leases. A transaction that has lost one can never commit, and gives up its entries.

use std::sync::Arc;

use futures::future::join_all;
use lg_tablet::protocol::Hold;
use lg_types::{Error, Result, SqlState, TableId, Token, TxnId};

use crate::few::FewMap;
use crate::footprint::Footprint;
use crate::holder::Holding;
use crate::session::Transaction;
use crate::{Gateway, Session};

/// What the gateway knows of a transaction that leases entries while it has explicit leases.
#[derive(Default)]
pub(crate) struct Entries {
    indexes: FewMap<TableId, ()>,
    /// A copy of each [`Footprint::explicit`].
    under: FewMap<TableId, FewMap<Token, Hold>>,
    is_being_checked: bool,
    /// Why it has given them up.
    loss: Option<Error>,
}

impl Transaction {
    fn with_entries<T>(&self, with: impl FnOnce(&mut Entries) -> T) -> Option<T> {
        let holder = self.holder.as_ref().filter(|_| self.shares_entries)?;
        holder.with(|holding| holding.entries.as_deref_mut().map(with))
    }

    pub fn share_holds(&self, table: TableId, holds: &[Hold]) {
        self.with_entries(|entries| {
            let under = entries.under.or_insert_with(table, FewMap::default);
            holds.iter().for_each(|hold| _ = under.or_insert_with(hold.token, || hold.clone()));
        });
    }

    pub fn withdraw_hold(&self, table: TableId, token: Token) {
        self.with_entries(|entries| entries.under.get_mut(&table)?.remove(&token));
    }

    /// The loss of an explicit lease, if that has cost it its entries.
    pub fn loss_of_entries(&self) -> Option<Error> {
        self.with_entries(|entries| entries.loss.clone())?
    }

    /// Call before the commit, which must not be disturbed. Fails if it is too late.
    pub fn keep_entries(&self) -> Result<()> {
        let holder = self.holder.as_ref().filter(|_| self.shares_entries);
        let entries = holder.and_then(|holder| holder.with(|holding| holding.entries.take()));
        entries.and_then(|entries| entries.loss).map_or(Ok(()), Err)
    }
}

impl Session {
    /// Call after a statement. It may have leased entries only to look at them, or before it had an explicit lease.
    pub fn note_all_entries(&mut self, is_index: impl Fn(TableId) -> bool) {
        if self.leases.count() > 0 {
            let held =
                self.txn.tables.keys().copied().filter(|&table| self.holds_any_in(table) && is_index(table));
            Vec::from_iter(held).into_iter().for_each(|index| self.note_entries(index));
        }
    }

    /// Call before leasing entries of `index`.
    pub fn note_entries(&mut self, index: TableId) {
        if self.leases.count() > 0 && !std::mem::replace(&mut self.txn.shares_entries, true) {
            let mut entries = Box::<Entries>::default();
            self.txn
                .tables
                .iter()
                .for_each(|(&table, own)| _ = entries.under.insert(table, own.explicit.clone()));
            self.txn.holder(&self.gateway).with(|holding| holding.entries = Some(entries));
        }
        self.txn.with_entries(|entries| entries.indexes.insert(index, ()));
    }
}

impl Gateway {
    /// Someone waits for `txn` in `table`. Its owner says so again every few seconds.
    pub(crate) fn check_entries(self: &Arc<Self>, txn: TxnId, table: TableId) {
        let begin = |holding: &mut Holding| {
            let entries = holding.entries.as_mut().filter(|own| own.indexes.contains_key(&table))?;
            (!std::mem::replace(&mut entries.is_being_checked, true)).then(|| entries.under.clone())
        };
        if let Some(under) = self.holders.find(txn, begin).flatten() {
            tokio::spawn(self.clone().free_entries_if_lost(txn, under));
        }
    }

    async fn free_entries_if_lost(self: Arc<Self>, txn: TxnId, under: FewMap<TableId, FewMap<Token, Hold>>) {
        let checks = under.iter().map(async |(&table, explicit)| {
            let footprint = Footprint { explicit: explicit.clone(), ..Footprint::default() };
            footprint.vouch(&self, table, txn, |vouch| vouch).await.err()
        });
        let loss = join_all(checks).await.into_iter().flatten().find(|own| own.state == SqlState::LEASE_LOST);
        let give_up = |holding: &mut Holding| {
            let entries = holding.entries.as_mut()?;
            entries.is_being_checked = false;
            // A statement that has failed meanwhile has given back its leases, which is no loss.
            let still_counts = |(table, asked): (&TableId, &FewMap<Token, Hold>)| {
                asked.keys().all(|token| entries.under.get(table).is_some_and(|own| own.contains_key(token)))
            };
            entries.loss = Some(loss.clone().filter(|_| under.iter().all(still_counts))?);
            let tablets =
                holding.tablets.values().filter(|tablet| entries.indexes.contains_key(&tablet.table));
            Some(Vec::from_iter(tablets.cloned()))
        };
        self.unlock(txn, self.holders.find(txn, give_up).flatten().unwrap_or_default());
    }
}
