//! What `leasegrid archive` calls. A request is JSON and may hold keys, so it comes as a parameter, which nothing shows.

use futures::{StreamExt, TryStreamExt, stream};
use lg_archive::{Backup, Cluster, CopyIn, CopyOut};
use lg_catalog::Entry;
use lg_txn::Reading;
use lg_types::{Error, Key, KeyRange, Result, Span, error};
use lg_value::{Row, Value, key};
use serde::de::DeserializeOwned;

use super::backup::check_may_back_up;
use super::clock::raise_clock;
use super::counter::save_true_count;
use super::follow::note_backup;
use crate::driver::Executor;
use crate::store::{self, Section};

const SEQUENCES_AT_ONCE: usize = 64;

pub(super) fn sections(first: Section, end: Section) -> KeyRange {
    let start_of = |section| key::encode([&Value::Int(section as i64)]);
    KeyRange { start: start_of(first), end: Some(start_of(end)) }
}

/// Definitions and counters are rows, and so can be read at the same snapshot as all others.
pub(super) async fn catalog_at(txn: &mut lg_txn::Session) -> Result<Vec<(Key, Row)>> {
    let reading = Reading { snapshot: Some(txn.transaction_snapshot().await?), ..Reading::default() };
    txn.scan(store::INTACT, vec![Span::Range(sections(Section::Header, Section::Commits))], reading)
        .await?
        .all()
        .await
}

impl Executor<'_> {
    pub(super) async fn begin_copy<T: DeserializeOwned>(&mut self, request: &str) -> Result<(Cluster, T)> {
        check_may_back_up(self.session)?;
        self.session.venue.heavy().await;
        // The command decides whether so much work is done again.
        self.attempt.acted = true;
        let node = &self.session.node;
        let (gateway, storage, control) =
            (node.gateway.clone(), node.engine.storage.clone(), node.control.clone());
        let malformed = |_| error!(INVALID_PARAMETER_VALUE, "this function is only for `leasegrid archive`");
        Ok((Cluster { gateway, storage, control }, serde_json::from_str(request).map_err(malformed)?))
    }

    pub(super) async fn copy_out(&mut self, request: &str) -> Result<Value> {
        let (cluster, backup) = self.begin_copy::<Backup>(request).await?;
        raise_clock(self.session, backup.reached.0 as i64).await?;
        let (copy, node) = (CopyOut::new(cluster, &backup).await?, self.session.node.clone());
        node.store.initialize().await?;
        let latest = node.store.refresh().await?.lasting();
        let sequences = latest.entries().filter_map(Entry::sequence);
        let counts = Vec::from_iter(sequences.map(|sequence| save_true_count(self.session, sequence)));
        stream::iter(counts).buffer_unordered(SEQUENCES_AT_ONCE).try_collect::<()>().await?;

        let all = Vec::from_iter(latest.entries().flat_map(Entry::storage));
        let mut txn = loop {
            let mut txn = node.gateway.session("");
            if note_backup(&node, &backup, txn.transaction_snapshot().await?.at()).await? {
                break txn;
            }
        };
        txn.portable_snapshot(None, &all).await?;
        let (rows, snapshot) = (catalog_at(&mut txn).await?, txn.transaction_snapshot().await?);
        let catalog = node.store.decode(rows.iter().cloned().collect()).await?.lasting();

        let (mut tables, mut storage) = (0, Vec::new());
        for table in catalog.entries().filter_map(Entry::table) {
            table.access.check_is_restored(&table.name)?;
            tables += 1;
            storage.extend(table.indexes.iter().map(Some).chain([None]).map(|of| self.load_kind(table, of)));
        }
        let outcome = copy.run(&snapshot, &rows, tables, storage).await?;
        serde_json::to_string(&outcome).map(Value::Text).map_err(Error::internal)
    }

    /// Returns the indexes that the command must build again.
    pub(super) async fn copy_in(&mut self, request: &str) -> Result<Value> {
        let (cluster, restore) = self.begin_copy(request).await?;
        let before = self.session.catalog();
        self.restore(&restore, CopyIn::new(cluster, &restore).await?).await?;
        let zoned =
            crate::zoned_indexes(&self.session.catalog(), |table| before.table_in(table.id).is_none());
        serde_json::to_string(&zoned).map(Value::Text).map_err(Error::internal)
    }
}
