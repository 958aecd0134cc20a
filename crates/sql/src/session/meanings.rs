//! Makes sure that a statement's rows and its definitions are of one moment.
//!
//! A table's tablets refuse an old plan. But a view has no tablet, and a lookup that finds no index entry asks none of
//! its table's. So what those names mean is checked once the statement has its snapshot. No node trusts its catalog
//! after a change has committed, so that check seldom sends a message.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{Catalog, FullName, Oid};
use lg_txn::Isolation;
use lg_types::{Result, error};

use super::Session;
use crate::program::{Body, Source};
use crate::statement::{Planning, Reliance};
use crate::store;

#[derive(Clone, Copy, PartialEq)]
enum Meaning {
    Table(Oid, u32),
    View(Oid, u32),
}

impl Meaning {
    fn of(name: &FullName, catalog: &Catalog) -> Option<Meaning> {
        let table = catalog.table(name).ok().map(|table| Meaning::Table(table.oid, table.version));
        table.or_else(|| catalog.view(name).map(|view| Meaning::View(view.oid, view.version)))
    }

    fn is_view(self) -> bool {
        matches!(self, Meaning::View(..))
    }
}

/// What the names of views and indexed tables meant in one version of the catalog.
#[derive(Clone, Default)]
pub struct Meanings {
    version: u64,
    by_name: BTreeMap<FullName, Meaning>,
}

impl Meanings {
    pub fn of(bound: &lg_query::Bound, catalog: &Catalog) -> Option<Arc<Meanings>> {
        let indexed = bound.tables.iter().filter(|table| !table.indexes.is_empty());
        let mut by_name = BTreeMap::from_iter(
            indexed.map(|table| (table.name.clone(), Meaning::Table(table.oid, table.version))),
        );
        let mut names = bound.relations.clone();
        while let Some(name) = names.pop() {
            if let Some(view) = catalog.view(&name)
                && by_name.insert(name, Meaning::View(view.oid, view.version)).is_none()
            {
                names.extend(view.reads(catalog));
            }
        }
        // Nobody else changes these.
        by_name.retain(|name, _| !catalog.is_temporary_schema(name.schema));
        (!by_name.is_empty()).then(|| Arc::new(Meanings { version: catalog.version, by_name }))
    }

    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    pub fn has_views(&self) -> bool {
        self.by_name.values().any(|meaning| meaning.is_view())
    }

    pub(super) fn views(&self) -> Vec<Oid> {
        let oid = |meaning: &Meaning| if let Meaning::View(oid, _) = meaning { Some(*oid) } else { None };
        self.by_name.values().filter_map(oid).collect()
    }

    /// Adds the names of `other` that `count`, and that it lacks.
    fn add(&mut self, other: &Meanings, count: fn(Meaning) -> bool) {
        for (name, meaning) in other.by_name.iter().filter(|(_, meaning)| count(**meaning)) {
            if !self.by_name.contains_key(name) {
                self.by_name.insert(name.clone(), *meaning);
            }
        }
    }

    /// The first name, of those that `count`, which means something else in `catalog`.
    fn changed_in(&self, catalog: &Catalog, count: fn(Meaning) -> bool) -> Option<&str> {
        let mut counted = self.by_name.iter().filter(|(_, meaning)| count(**meaning));
        counted.find(|(name, meaning)| Meaning::of(name, catalog) != Some(**meaning)).map(|(name, _)| &**name)
    }

    fn check_in(&self, catalog: &Catalog, count: fn(Meaning) -> bool) -> Result<()> {
        if catalog.version != self.version
            && let Some(name) = self.changed_in(catalog, count)
        {
            return Err(error!(STALE_PLAN, "\"{name}\" was redefined while the statement ran"));
        }
        Ok(())
    }
}

/// A plain insert saves only what its snapshot showed. One of constants has no snapshot.
pub fn may_meet_later_rows(body: &Body) -> bool {
    match body {
        _ if body.source().lock().is_some() => true,
        Body::Select(_) => false,
        Body::Insert(insert) => {
            insert.on_conflict.is_some() || matches!(insert.source.source, Source::Values(_))
        }
        Body::Modify(_) => true,
    }
}

impl Session {
    pub async fn confirm_all(&self, meanings: &Meanings) -> Result<()> {
        self.confirm(meanings, |_| true).await
    }

    /// Call after a statement has taken leases, which may have brought it later rows. Their tablets speak for tables.
    pub async fn confirm_views(&self, meanings: Option<&Meanings>) -> Result<()> {
        let Some(meanings) = meanings.filter(|own| own.has_views()) else { return Ok(()) };
        self.confirm(meanings, Meaning::is_view).await
    }

    async fn confirm(&self, meanings: &Meanings, count: fn(Meaning) -> bool) -> Result<()> {
        if self.transaction.holds_catalog() || self.transaction.has_catalog_of_snapshot {
            return Ok(());
        } else if !self.node.store.is_trusted() {
            Box::pin(self.node.confirm_catalog()).await?;
        }
        meanings.check_in(&self.node.store.known().catalog, count)
    }

    /// For a block's first statement, which may have answered by `planning` before there was a snapshot.
    pub async fn fix_snapshot_after(&mut self, planning: &Planning, has_acted: bool) -> Result<()> {
        if let Some(program) =
            planning.program.closed().filter(|own| !has_acted && self.only_writes_children(own))
        {
            self.renew_overtaken_snapshot(program).await?;
        }
        self.fix_snapshot().await?;
        if planning.reliance == Reliance::OnLatest && !has_acted && !self.plans_from(&planning.catalog) {
            return Err(error!(STALE_PLAN, "a definition changed while the transaction began"));
        }
        planning.meanings.iter().try_for_each(|meanings| meanings.check_in(&self.catalog(), Meaning::is_view))
    }

    /// REPEATABLE READ has its snapshot from its first statement, even if that reads nothing. Its catalog was
    /// chosen earlier, and so may lack a change that the snapshot shows.
    pub async fn fix_snapshot(&mut self) -> Result<()> {
        if self.transaction.isolation() != Isolation::RepeatableRead {
            return Ok(());
        }
        self.txn.transaction_snapshot().await?;
        if let Some((pinned, rights_version)) = self.transaction.pinned.clone()
            && !self.transaction.has_catalog_of_snapshot
        {
            // An owner whose clock lags could still commit below the snapshot, after the client has had its answer.
            // Taking another tells each owner the time.
            Box::pin(self.node.gateway.session("").transaction_snapshot()).await?;
            let is_latest = self.node.store.is_trusted() && self.node.store.is_current(&pinned);
            if !is_latest && store::read_version(&mut self.txn).await? > pinned.version {
                // With later rights mixed in, it is no version that changes could follow.
                let old = if rights_version == pinned.version { pinned } else { Arc::default() };
                let catalog = self.node.store.updated(&mut self.txn, &old).await?;
                self.transaction.pinned = Some((catalog.clone(), catalog.version));
            }
            self.keep_catalog()?;
            self.transaction.has_catalog_of_snapshot = true;
        }
        Ok(())
    }

    /// As [`Session::fix_snapshot`], for a statement that neither reads nor writes.
    pub async fn count_as_first(&mut self) -> Result<()> {
        if self.transaction.has_run || self.choose_isolation() != Isolation::RepeatableRead {
            return Ok(());
        }
        self.node.store.refresh().await?;
        self.begin_work();
        self.fix_snapshot().await
    }

    /// As [`Session::fix_snapshot`], for a statement that has failed. A savepoint may yet revive its transaction.
    pub async fn fix_snapshot_after_failure(&mut self) -> Result<()> {
        let transaction = &mut self.transaction;
        let has_query = std::mem::take(&mut transaction.has_query) || transaction.has_run;
        // A block that had failed already has ignored the statement.
        if has_query && transaction.has_savepoints() && transaction.check_not_failed().is_ok() {
            self.count_as_first().await?;
            self.fix_snapshot().await?;
        }
        Ok(())
    }

    /// Call before a SERIALIZABLE transaction shows or saves what it has read. Its leases keep out no change to a view or a name.
    pub async fn keep_serial(&mut self, own: Option<&Meanings>) -> Result<()> {
        if self.transaction.isolation() != Isolation::Serializable {
            return Ok(());
        }
        self.confirm_earlier_meanings().await?;
        if let Some(own) = own.filter(|_| !self.transaction.holds_catalog()) {
            self.transaction.meanings.add(own, |_| true);
        }
        Ok(())
    }

    /// A statement has read through the views of `own`. If its transaction writes, they must last until it commits.
    pub fn note_views(&mut self, own: &Meanings) {
        if !self.transaction.holds_catalog() {
            self.transaction.meanings.add(own, Meaning::is_view);
        }
    }

    /// Fails if another transaction has changed what a name meant to this one.
    pub(super) async fn confirm_earlier_meanings(&mut self) -> Result<()> {
        let latest = match &self.transaction.draft {
            _ if self.transaction.meanings.is_empty() => return Ok(()),
            Some(draft) if draft.holds_catalog() => draft.base.clone(),
            _ => self.node.confirm_catalog().await.map(|()| self.node.store.known().catalog.clone())?,
        };
        match self.transaction.meanings.changed_in(&latest, |_| true) {
            Some(name) => Err(error!(
                SERIALIZATION_FAILURE,
                "could not serialize access: \"{name}\" was redefined after this transaction read it"
            )),
            None => Ok(()),
        }
    }
}
