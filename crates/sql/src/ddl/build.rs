//! Builds indexes while their table is being written.
//!
//! Writers know nothing of a build. All nodes make the entries of the table at one snapshot. The build then takes a
//! new snapshot, finds the rows that have changed, and mends their entries, until little is left to mend. It does so a
//! last time once it has leased the table, and only then do writers wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lg_catalog::{Index, Table};
use lg_query::plan::BoundIndex;
use lg_rows::{Crew, persist};
use lg_txn::{Gateway, Reading, Snapshot};
use lg_types::{Key, KeyRange, Result, Span, SqlState, TableId, error};
use lg_value::{Layout, Row};
use tokio::time::Instant;

use super::Editor;
use super::fill::Fill;
use crate::run::index::entry_change;
use crate::run::{Fate, Loads, Product, Shares};
use crate::system::Vocabulary;

/// A round of mending that is this short leaves little for the last.
const SHORT_ROUND: Duration = Duration::from_millis(100);
/// Each follows the loss of a kept snapshot, as when this node was paused for long.
const MAX_STARTS: usize = 8;
const KEYS_AT_ONCE: usize = 8192;
const TABLETS_AT_ONCE: usize = 64;
/// So few rows are read by one node, in well under a second.
const FEW_ROWS: usize = 20_000;

pub(super) struct Build {
    table: Arc<Table>,
    layout: Arc<Layout>,
    fills: Vec<(Index, Arc<BoundIndex>, Fill)>,
    /// It reads apart from the statement's transaction, which may start again.
    gateway: Arc<Gateway>,
    crew: Arc<Crew>,
    /// Its entries are those of the table at this time.
    snapshot: Snapshot,
    is_small: bool,
}

pub(super) async fn snapshot_of(reader: &mut lg_txn::Session, id: TableId) -> Result<Snapshot> {
    reader.snapshot(&[(lg_txn::Table::system(id), KeyRange::default())]).await
}

impl Build {
    fn storage(&self) -> lg_txn::Table {
        lg_txn::Table::system(self.table.id)
    }

    /// Gives each index the entries of the `new` rows, in place of those of the `old`. The old entries go first, as rows
    /// may trade unique values.
    async fn replace(&mut self, old: &[(Key, Row)], new: &[(Key, Row)]) -> Result<()> {
        let mut all = vec![(Vec::new(), Vec::new()); self.fills.len()];
        let mut pairs = BTreeMap::from_iter(old.iter().map(|(key, row)| (key, (Some(row), None))));
        new.iter().for_each(|(key, row)| pairs.entry(key).or_default().1 = Some(row));
        for (key, (old, new)) in pairs {
            let decode = |row: Option<&Row>| row.map(|row| self.layout.decode(row)).transpose();
            let rows = [decode(old)?, decode(new)?];
            let [old, new] = rows.each_ref().map(|row| row.as_deref().map(|values| (key, values)));
            for ((_, index, _), (freed, filled)) in self.fills.iter().zip(&mut all) {
                let change = entry_change(index, old, new)?;
                freed.extend(change.freed);
                filled.extend(change.filled);
            }
        }
        for ((mut freed, mut filled), (.., fill)) in all.into_iter().zip(&mut self.fills) {
            freed.sort();
            filled.sort_by(|a, b| a.0.cmp(&b.0));
            fill.remove(freed).await?;
            fill.add(filled).await?;
        }
        Ok(())
    }

    async fn read_table(&mut self) -> Result<()> {
        let shares =
            Shares::of(&self.gateway, (self.table.id, &KeyRange::default()), &self.snapshot, &self.crew)
                .await?;
        self.is_small = shares.rows < FEW_ROWS as u64;
        if !self.is_small {
            for (_, index, fill) in &mut self.fills {
                let sorters = vec![(Product::FilledEntries(index.clone()), fill.sorter().await?)];
                shares.rework(&self.snapshot, (&self.layout, &Fate::Added), sorters).await?;
            }
            return self.save().await;
        }
        let reading = Reading { snapshot: Some(self.snapshot.clone()), ..Reading::default() };
        let mut reader = self.gateway.session("");
        let mut scan = reader.scan(self.storage(), vec![Span::Range(KeyRange::default())], reading).await?;
        while let Some(page) = scan.next(usize::MAX).await? {
            self.replace(&[], &page).await?;
        }
        self.save().await
    }

    async fn save(&mut self) -> Result<()> {
        for (.., fill) in &mut self.fills {
            fill.finish().await?;
        }
        Ok(())
    }

    /// Gives these rows the entries that they have at `next`.
    async fn mend(&mut self, changed: &[Key], next: &Snapshot) -> Result<()> {
        let (gateway, storage) = (&self.gateway.clone(), self.storage());
        for keys in changed.chunks(KEYS_AT_ONCE) {
            let rows_at = |at: Snapshot| async move {
                gateway.session("").get_all(storage, keys.to_vec(), Some(at)).await
            };
            let since = self.snapshot.clone();
            let (old, new) =
                tokio::try_join!(persist(|| rows_at(since.clone())), persist(|| rows_at(next.clone())))?;
            self.replace(&old, &new).await?;
        }
        Ok(())
    }

    /// Moves its entries on to a new snapshot, however much has changed, and whatever has become of the owners.
    async fn advance(&mut self) -> Result<()> {
        let (gateway, crew, layout) = (&self.gateway.clone(), &self.crew.clone(), &self.layout.clone());
        let (storage, since) = (self.storage(), &self.snapshot.clone());
        let next = &persist(|| gateway.kept_snapshot(storage.id)).await?;
        let mut read = BTreeSet::from_iter(self.fills.iter().flat_map(|(index, ..)| index.columns_read()));
        // Even an index that reads no column has an entry for each row.
        read.insert(self.table.key[0]);
        let columns = &Vec::from_iter(read)[..];
        let changed_in = |range: KeyRange| async move {
            match persist(|| gateway.written(storage, &range, [since.at(), next.at()])).await? {
                Some(keys) if keys.len() <= KEYS_AT_ONCE => Ok(keys),
                _ => gateway.compare((storage, &range), [since, next], (layout, columns), crew).await,
            }
        };
        let lists =
            Vec::from_iter(gateway.by_tablet(storage.id, &KeyRange::default()).into_iter().map(changed_in));
        let (mut lists, mut changed) = (stream::iter(lists).buffer_unordered(TABLETS_AT_ONCE), Vec::new());
        while let Some(keys) = lists.try_next().await? {
            changed.extend(keys);
            if changed.len() >= KEYS_AT_ONCE {
                self.mend(&std::mem::take(&mut changed), next).await?;
            }
        }
        self.end_round(&changed, next.clone()).await
    }

    /// The same while writers wait, so only if the owners can list the changes, and there are at `most` so many.
    async fn advance_quickly(&mut self, most: usize) -> Result<bool> {
        let (gateway, storage) = (&self.gateway, self.storage());
        let next = snapshot_of(&mut gateway.session(""), storage.id).await?;
        let changed = gateway.written(storage, &KeyRange::default(), [self.snapshot.at(), next.at()]).await?;
        match changed.filter(|changed| changed.len() <= most) {
            Some(changed) => self.end_round(&changed, next).await.map(|()| true),
            None => Ok(false),
        }
    }

    async fn end_round(&mut self, changed: &[Key], next: Snapshot) -> Result<()> {
        self.mend(changed, &next).await?;
        self.snapshot = next;
        self.save().await
    }

    /// Each round mends what was written during the last. It stops once they no longer get shorter.
    async fn catch_up(&mut self) -> Result<()> {
        let mut last = Duration::MAX;
        loop {
            let began = Instant::now();
            self.advance().await?;
            let took = began.elapsed();
            if took < SHORT_ROUND || took + took / 8 > std::mem::replace(&mut last, took) {
                return Ok(());
            }
        }
    }

    /// Its finished fill for an index like `wanted`, if it has one. A function or a collation may have changed meanwhile,
    /// so that must also be `bound` alike.
    pub fn take(&mut self, table: &Table, wanted: &Index, bound: &BoundIndex) -> Option<Fill> {
        let has_its_type =
            |at: usize| self.table.columns.get(at).is_some_and(|own| own.ty == table.columns[at].ty);
        (table.id == self.table.id && wanted.columns_read().into_iter().all(has_its_type)).then_some(())?;
        let computed = |index: &BoundIndex| {
            Vec::from_iter(index.keys.iter().map(|key| &key.expr).chain(&index.predicate).cloned())
        };
        let position = self
            .fills
            .iter()
            .position(|(own, was, _)| own.is_like(wanted) && computed(was) == computed(bound))?;
        Some(self.fills.remove(position).2)
    }
}

impl Editor<'_> {
    /// Builds `indexes` of `table` if it can do so without holding writers, and then leases the catalog and the table.
    /// Otherwise it leaves them to [`Editor::build_index`].
    pub(super) async fn build_ahead(&mut self, table: Arc<Table>, indexes: &[Index]) -> Result<()> {
        let is_changed = |draft: &super::Draft| draft.base.table(&table.name).ok() != Some(&table);
        let session = &mut self.session;
        if indexes.is_empty()
            || !session.transaction.may_fill()
            || session.transaction.relies_on_errors()
            || session.transaction.draft.as_ref().is_some_and(is_changed)
            || session.txn.leases.has_any_in(table.id)
            || !session.txn.unsaved_writes(table.id).is_empty()
            || !session.txn.loaded(table.id).is_empty()
            || !self.is_in_use(&table).await
        {
            return Ok(());
        }
        for starts in 1..=MAX_STARTS {
            let mut build = self.start_build(&table, indexes).await?;
            match self.finish_build(&mut build).await {
                Ok(()) => self.built = Some(build),
                Err(lost) if lost.state == SqlState::SNAPSHOT_TOO_OLD && starts < MAX_STARTS => {
                    tracing::info!(table = %table.name, "an index is built again, as its snapshot was lost");
                    self.give_way().await;
                    continue;
                }
                Err(replaced) if replaced.state == SqlState::STALE_PLAN => {}
                // A transaction that is still open may be removing one of the two.
                Err(clash) if clash.state == SqlState::UNIQUE_VIOLATION && build.is_small => {}
                // A large table is not read under its lease, so it only waits for those transactions.
                Err(clash) if clash.state == SqlState::UNIQUE_VIOLATION && starts == 1 => {
                    let mut courtesy = self.courtesy();
                    while !self.lease_courteously(table.id, &mut courtesy).await? {}
                    self.give_way().await;
                    continue;
                }
                Err(error) => return Err(error),
            }
            break;
        }
        Ok(())
    }

    async fn is_in_use(&mut self, table: &Table) -> bool {
        self.session.txn.confirm_layout(lg_txn::Table::new(table.id, table.version)).await.is_ok()
    }

    async fn start_build(&mut self, table: &Arc<Table>, indexes: &[Index]) -> Result<Build> {
        let mut fills = Vec::new();
        for index in indexes {
            let bound = Vocabulary::beside(&self.catalog).index(table, index)?;
            fills.push((index.clone(), bound, self.start_fill(table, Some(index)).await?));
        }
        let node = &self.session.node;
        let (gateway, crew) = (node.gateway.clone(), Arc::new(Crew::new(node.engine.storage.clone())));
        let (layout, snapshot) = (Arc::new(table.layout()), gateway.kept_snapshot(table.id).await?);
        Ok(Build { table: table.clone(), layout, fills, gateway, crew, snapshot, is_small: false })
    }

    async fn finish_build(&mut self, build: &mut Build) -> Result<()> {
        build.read_table().await?;
        let (mut courtesy, mut most) = (self.courtesy(), FEW_ROWS);
        loop {
            // Each try for the lease holds writers up, and a load would outlast many.
            self.session.txn.await_loads(Loads::gate(&build.table.name), self.session.patience()).await?;
            build.catch_up().await?;
            if !self.lease_courteously(build.table.id, &mut courtesy).await? {
                continue;
            }
            // Rows that were given up after a loss are in nobody's list of changes.
            let table = self.catalog.table_in(build.table.id).cloned();
            if !self.is_in_use(&table.unwrap_or(build.table.clone())).await {
                return Err(error!(STALE_PLAN, "the table was replaced"));
            } else if build.advance_quickly(most).await? {
                return Ok(());
            } else if !self.is_first {
                return build.advance().await;
            }
            self.give_way().await;
            // Writers may never slow down.
            most += most / 4;
        }
    }
}
