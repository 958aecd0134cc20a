//! Builds indexes while their table is being written.
//!
//! Writers know nothing of a build. At any time its entries are those of the table's first rows at one snapshot.
//! Every so often it takes a new one, asks the owners which of those rows have changed, and mends their entries.
//! It does so a last time once it has leased the table, and only then do writers wait.

use std::sync::Arc;
use std::time::Duration;

use lg_catalog::{Index, Table};
use lg_txn::{Reading, Snapshot};
use lg_types::{Key, KeyRange, Result, Span, SqlState, TableId, error};
use lg_value::{Layout, Row};
use tokio::time::Instant;

use super::Editor;
use super::fill::Fill;
use crate::run::{check_key_size, index};

/// Owners keep the versions since a snapshot in memory, and a new owner has only the latest few.
const SNAPSHOT_AGE: Duration = Duration::from_millis(500);
/// A round of mending that is this short leaves little for the last.
const SHORT_ROUND: Duration = Duration::from_millis(100);
/// Each follows the loss of a snapshot. After that the table is leased for the whole build.
const MAX_STARTS: usize = 4;
const KEYS_AT_ONCE: usize = 8192;
/// So few rows are read again in well under a second.
const FEW_ROWS: usize = 20_000;

pub(super) struct Build {
    table: Arc<Table>,
    layout: Layout,
    fills: Vec<(Index, Fill)>,
    /// It reads apart from the statement's transaction, which may start again.
    reader: lg_txn::Session,
    snapshot: Snapshot,
    /// The keys that it has entries for.
    done: KeyRange,
    rows: usize,
}

pub(super) async fn snapshot_of(reader: &mut lg_txn::Session, id: TableId) -> Result<Snapshot> {
    reader.snapshot(&[(lg_txn::Table::system(id), KeyRange::default())]).await
}

impl Build {
    fn storage(&self) -> lg_txn::Table {
        lg_txn::Table::system(self.table.id)
    }

    /// For each index, the entries of `rows`.
    fn entries(&self, rows: &[(Key, Row)]) -> Result<Vec<Vec<(Key, Row)>>> {
        let mut all = vec![Vec::with_capacity(rows.len()); self.fills.len()];
        for (key, row) in rows {
            let values = self.layout.decode(row)?;
            for ((index, _), entries) in self.fills.iter().zip(&mut all) {
                let entry = index::entry(index, &values, key);
                check_key_size(&entry.0)?;
                entries.push(entry);
            }
        }
        Ok(all)
    }

    async fn read_table(&mut self) -> Result<()> {
        while let Some(start) = self.done.end.clone() {
            let (rest, began) = (vec![Span::Range(KeyRange { start, end: None })], Instant::now());
            let reading = Reading { snapshot: Some(self.snapshot.clone()), ..Reading::default() };
            let mut scan = self.reader.scan(self.storage(), rest, reading).await?;
            // A round takes at least one page, however long that was in coming.
            loop {
                let page = scan.next(usize::MAX).await?.unwrap_or_default();
                (self.done.end, self.rows) = (page.last().map(|(key, _)| key.next()), self.rows + page.len());
                for (entries, (_, fill)) in self.entries(&page)?.into_iter().zip(&mut self.fills) {
                    fill.add(entries.into_iter()).await?;
                }
                if self.done.end.is_none() || began.elapsed() >= SNAPSHOT_AGE {
                    break;
                }
            }
            self.advance().await?;
        }
        Ok(())
    }

    /// Moves its entries on to a new snapshot.
    async fn advance(&mut self) -> Result<()> {
        let (storage, next) = (self.storage(), snapshot_of(&mut self.reader, self.table.id).await?);
        let changed = self.reader.gateway().changed(storage, &self.done, [&self.snapshot, &next]).await?;
        let mut mends = vec![(Vec::new(), Vec::new()); self.fills.len()];
        for keys in changed.chunks(KEYS_AT_ONCE) {
            let old = self.reader.get_all(storage, keys.to_vec(), Some(self.snapshot.clone())).await?;
            let new = self.reader.get_all(storage, keys.to_vec(), Some(next.clone())).await?;
            let pairs = self.entries(&old)?.into_iter().zip(self.entries(&new)?);
            for ((mut old, mut new), (gone, added)) in pairs.zip(&mut mends) {
                [&mut old, &mut new].into_iter().for_each(|entries| entries.sort_by(|a, b| a.0.cmp(&b.0)));
                gone.extend(lacking_from(&old, &new).map(|(key, _)| key.clone()));
                added.extend(lacking_from(&new, &old).cloned());
            }
        }
        self.snapshot = next;
        // All are removed first, as rows may have traded their unique values.
        for ((gone, added), (_, fill)) in mends.into_iter().zip(&mut self.fills) {
            fill.remove(gone).await?;
            fill.add(added.into_iter()).await?;
        }
        Ok(())
    }

    async fn advance_and_save(&mut self) -> Result<()> {
        self.advance().await?;
        for (_, fill) in &mut self.fills {
            fill.finish().await?;
        }
        Ok(())
    }

    /// Each round mends what was written during the last. It stops once they no longer get shorter.
    async fn catch_up(&mut self) -> Result<()> {
        let mut last = Duration::MAX;
        loop {
            let began = Instant::now();
            self.advance_and_save().await?;
            let took = began.elapsed();
            if took < SHORT_ROUND || took + took / 8 > std::mem::replace(&mut last, took) {
                return Ok(());
            }
        }
    }

    /// Its finished fill for an index like `wanted`, if it has one.
    pub fn take(&mut self, table: &Table, wanted: &Index) -> Option<Fill> {
        let is_alike = |(own, _): &(Index, Fill)| own.columns == wanted.columns && own.kind == wanted.kind;
        let position = self.fills.iter().position(is_alike).filter(|_| table.id == self.table.id)?;
        Some(self.fills.remove(position).1)
    }
}

/// Both are sorted by key.
fn lacking_from<'a>(own: &'a [(Key, Row)], other: &'a [(Key, Row)]) -> impl Iterator<Item = &'a (Key, Row)> {
    let is_in_other = |entry: &(Key, Row)| {
        let first = other.partition_point(|(key, _)| *key < entry.0);
        // Two with one key are a clash, which the fill must get to see.
        other[first..].iter().take_while(|(key, _)| *key == entry.0).any(|own| own == entry)
    };
    own.iter().filter(move |entry| !is_in_other(entry))
}

impl Editor<'_> {
    /// Builds `indexes` of `table` if it can do so without holding writers, and then leases the catalog and the table.
    /// Otherwise it leaves them to [`Editor::build_index`].
    pub(super) async fn build_ahead(&mut self, table: Arc<Table>, indexes: &[Index]) -> Result<()> {
        let is_changed = |draft: &super::Draft| draft.base.table(&table.name).ok() != Some(&table);
        let session = &mut self.session;
        if indexes.is_empty()
            || !session.transaction.may_fill()
            || session.transaction.draft.as_ref().is_some_and(is_changed)
            || session.txn.leases.has_any_in(table.id)
            || !session.txn.unsaved_writes(table.id, &KeyRange::default()).is_empty()
            || !self.is_in_use(&table).await
        {
            return Ok(());
        }
        for _ in 0..MAX_STARTS {
            let mut build = self.start_build(&table, indexes).await?;
            match self.finish_build(&mut build).await {
                Ok(()) => self.built = Some(build),
                Err(lost) if lost.state == SqlState::SNAPSHOT_TOO_OLD => {
                    tracing::info!(table = table.name, "an index is built again, as its snapshot was lost");
                    self.give_way().await;
                    continue;
                }
                Err(replaced) if replaced.state == SqlState::STALE_PLAN => {}
                // A transaction that is still open may be removing one of the two.
                Err(clash) if clash.state == SqlState::UNIQUE_VIOLATION && build.rows < FEW_ROWS => {}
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
            fills.push((index.clone(), self.start_fill(table, Some(index)).await?));
        }
        let (mut reader, done) = (
            self.session.node.gateway.session(""),
            KeyRange { start: Key::default(), end: Some(Key::default()) },
        );
        let snapshot = snapshot_of(&mut reader, table.id).await?;
        Ok(Build { table: table.clone(), layout: table.layout(), fills, reader, snapshot, done, rows: 0 })
    }

    async fn finish_build(&mut self, build: &mut Build) -> Result<()> {
        build.read_table().await?;
        let mut courtesy = self.courtesy();
        loop {
            build.catch_up().await?;
            if self.lease_courteously(build.table.id, &mut courtesy).await? {
                break;
            }
        }
        // Rows that were given up after a loss are in nobody's list of changes.
        let table = self.catalog.table_in(build.table.id).cloned();
        if !self.is_in_use(&table.unwrap_or(build.table.clone())).await {
            return Err(error!(STALE_PLAN, "the table was replaced"));
        }
        build.advance_and_save().await
    }
}
