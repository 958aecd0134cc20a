//! Makes sure that a statement's rows and its definitions are of one moment.
//!
//! A table's tablets refuse an old plan. But a view has no tablet, and a lookup that finds no index entry asks none of
//! its table's. So what those names mean is checked once the statement has its snapshot. No node trusts its catalog
//! after a change has committed, so that check seldom sends a message.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{Catalog, Oid, View};
use lg_txn::Isolation;
use lg_types::{Result, error};

use super::Session;
use crate::store;

#[derive(Clone)]
enum Meaning {
    Table { oid: Oid, version: u32 },
    View(Arc<View>),
}

impl Meaning {
    fn holds_in(&self, catalog: &Catalog, name: &str) -> bool {
        match self {
            Meaning::Table { oid, version } => {
                catalog.tables.get(name).is_some_and(|now| (now.oid, now.version) == (*oid, *version))
            }
            Meaning::View(view) => catalog.views.get(name).is_some_and(|now| {
                (now.oid, &now.query, &now.columns) == (view.oid, &view.query, &view.columns)
            }),
        }
    }
}

/// What the names of views and indexed tables meant in one version of the catalog.
#[derive(Default)]
pub struct Meanings {
    version: u64,
    by_name: BTreeMap<String, Meaning>,
}

impl Meanings {
    pub fn of(bound: &lg_query::Bound, catalog: &Catalog) -> Option<Arc<Meanings>> {
        let indexed = bound.tables.iter().filter(|table| !table.indexes.is_empty());
        let mut by_name =
            BTreeMap::from_iter(indexed.map(|table| {
                (table.name.clone(), Meaning::Table { oid: table.oid, version: table.version })
            }));
        let mut names = Vec::from_iter(bound.relations.iter().map(String::as_str));
        while let Some(name) = names.pop() {
            if let Some(view) = catalog.views.get(name)
                && by_name.insert(name.into(), Meaning::View(view.clone())).is_none()
            {
                names.extend(view.reads(catalog));
            }
        }
        (!by_name.is_empty()).then(|| Arc::new(Meanings { version: catalog.version, by_name }))
    }

    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    /// Whether they have held all the time until `latest`. Views have no versions, so after any change one may have
    /// been replaced and put back.
    fn have_lasted(&self, latest: &Catalog) -> bool {
        let has_lasted = |(name, meaning): (&String, &Meaning)| {
            matches!(meaning, Meaning::Table { .. }) && meaning.holds_in(latest, name)
        };
        latest.version == self.version || self.by_name.iter().all(has_lasted)
    }
}

impl Session {
    /// Call when the running statement has a snapshot or has read without one, and before it uses a row.
    pub async fn confirm_meanings(&mut self) -> Result<()> {
        let is_settled = self.transaction.draft.is_some() || self.transaction.has_catalog_of_snapshot;
        let Some(meanings) = self.meanings.as_ref().filter(|_| !is_settled) else { return Ok(()) };
        if !self.node.store.is_trusted() {
            Box::pin(self.node.confirm_catalog()).await?;
        }
        if !meanings.have_lasted(&self.node.store.known().catalog) {
            return Err(error!(STALE_PLAN, "a definition changed while the statement began"));
        }
        Ok(())
    }

    /// REPEATABLE READ has its snapshot from its first statement, even if that reads nothing. Its catalog was
    /// chosen earlier, and so may lack a change that the snapshot shows.
    pub async fn fix_snapshot(&mut self) -> Result<()> {
        if self.transaction.isolation() != Isolation::RepeatableRead {
            return Ok(());
        }
        self.txn.transaction_snapshot().await?;
        if let Some((pinned, _)) = self.transaction.pinned.clone()
            && !self.transaction.has_catalog_of_snapshot
        {
            let is_latest = self.node.store.is_trusted() && self.node.store.is_current(&pinned);
            if !is_latest && store::read_version(&mut self.txn).await? > pinned.version {
                let rows = store::read_definitions(&mut self.txn).await?;
                let catalog = Arc::new(self.node.host.blocking(move || store::decode(&rows)).await?);
                self.transaction.pinned = Some((catalog.clone(), catalog.version));
            }
            self.transaction.has_catalog_of_snapshot = true;
        }
        Ok(())
    }

    /// As [`Session::fix_snapshot`], for a statement that neither reads nor writes.
    pub(super) async fn count_as_first(&mut self) -> Result<()> {
        if self.transaction.has_run
            || self.progress.alone
            || self.choose_isolation() != Isolation::RepeatableRead
        {
            return Ok(());
        }
        self.node.store.refresh().await?;
        self.begin_work();
        self.fix_snapshot().await
    }

    /// Call before a SERIALIZABLE block shows what it has read by `catalog`. Its leases keep out no change to a view
    /// or a name, and rows in new storage may look older than a loss of those leases.
    pub(super) async fn keep_serial(&mut self, catalog: &Catalog, own: Option<&Meanings>) -> Result<()> {
        let earlier = std::mem::replace(&mut self.transaction.meanings.version, catalog.version);
        if earlier != 0 && earlier != catalog.version {
            self.txn.vouch().await?;
        }
        self.confirm_earlier_meanings().await?;
        for (name, meaning) in
            own.iter().filter(|_| self.transaction.draft.is_none()).flat_map(|own| &own.by_name)
        {
            if !self.transaction.meanings.by_name.contains_key(name) {
                self.transaction.meanings.by_name.insert(name.clone(), meaning.clone());
            }
        }
        Ok(())
    }

    /// Fails if another transaction has changed what a name meant to this SERIALIZABLE one.
    pub(super) async fn confirm_earlier_meanings(&mut self) -> Result<()> {
        let latest = match &self.transaction.draft {
            _ if self.transaction.meanings.is_empty() => return Ok(()),
            Some(draft) => draft.base.clone(),
            None => self.node.confirm_catalog().await.map(|()| self.catalog())?,
        };
        match self
            .transaction
            .meanings
            .by_name
            .iter()
            .find(|(name, meaning)| !meaning.holds_in(&latest, name))
        {
            Some((name, _)) => Err(error!(
                SERIALIZATION_FAILURE,
                "could not serialize access: \"{name}\" was redefined after this transaction read it"
            )),
            None => Ok(()),
        }
    }
}
