//! Files of changes: owners write them in each round, and any node sorts some for a restore.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lg_rows::{Position, RowNumber, Sorted, Storage, Target, Task, Unsorted, persist};
use lg_txn::Gateway;
use lg_types::{Error, Key, KeyRange, NodeId, Result, TableId, Timestamp};
use lg_value::Row;
use serde::{Deserialize, Serialize};

use crate::rounds::{ChangeFile, Changes};
use crate::workers::Workers;
use crate::{Archive, CHANGES, Cluster, Job, Round, Way};

const FILE_BYTES: usize = 8 << 20;
const TABLETS_A_TASK: usize = 256;
const TABLES_AT_ONCE: usize = 64;
const FILES_AT_ONCE: usize = 16;

/// `None` deletes.
type Change = (Timestamp, Key, Option<Row>);

/// What the command asks of the cluster.
#[derive(Serialize, Deserialize)]
pub enum Follow {
    /// Has tablets keep their changes. Returns `last` if the archive can go on from it, or else the start of a new chain.
    Start {
        archive: String,
        retention: Duration,
        last: Option<Round>,
        /// As [`crate::Backup::reached`].
        reached: Timestamp,
    },
    /// Archives the next round, and returns it.
    Next { job: Job, last: Round },
    /// Fails if the changes go to another archive than the one that it names.
    Stop(Option<String>),
    /// Returns whether the cluster is followed, and an archive that has `reached` this time ends in its own past.
    HasPassed { archive: String, reached: Timestamp },
}

pub struct CopyChanges(Workers);

impl CopyChanges {
    pub async fn new(cluster: Cluster, job: Job) -> Result<CopyChanges> {
        Workers::new(cluster, job).await.map(CopyChanges)
    }

    /// For the round that starts at `round`. Each of the `sources` has its own time to start after.
    pub async fn copy(
        &self,
        round: Timestamp,
        sources: &[(TableId, KeyRange, Timestamp)],
        until: Timestamp,
    ) -> Result<Changes> {
        let copies = Vec::from_iter(sources.iter().map(|source| self.copy_table(round, source, until)));
        let mut all: Changes = stream::iter(copies).buffer_unordered(TABLES_AT_ONCE).try_collect().await?;
        all.retain(|_, files| !files.is_empty());
        Ok(all)
    }

    async fn copy_table(
        &self,
        round: Timestamp,
        &(table, ref range, after): &(TableId, KeyRange, Timestamp),
        until: Timestamp,
    ) -> Result<(TableId, Vec<ChangeFile>)> {
        let Workers { cluster: Cluster { gateway, control, .. }, way, .. } = &self.0;
        let (map, mut by_owner) = (control.map(), BTreeMap::<Option<NodeId>, Vec<_>>::new());
        for range in gateway.by_tablet(table, range) {
            by_owner
                .entry(map.tablet_at(table, &range.start).map(|tablet| tablet.owner.node))
                .or_default()
                .push(range);
        }
        let mut tasks = Vec::new();
        for (&owner, ranges) in &by_owner {
            for ranges in ranges.chunks(TABLETS_A_TASK) {
                tasks.push(persist(move || {
                    let stem = format!("{CHANGES}/{:016x}-{:016x}", round.0, gateway.host.random());
                    self.0.run(
                        owner,
                        PutChanges { way: way.clone(), stem, table, ranges: ranges.into(), after, until },
                    )
                }));
            }
        }
        Ok((table, try_join_all(tasks).await?.into_iter().flat_map(|(files, _)| files).collect()))
    }

    /// The end of a chain that another command, or an earlier try, may have taken past `last`.
    pub async fn catch_up(&self, mut last: Round) -> Result<Round> {
        while self.0.archive.has(&Round::path(last.until.at)).await? {
            last = self.0.archive.round(&last.archive, last.until.at).await?;
        }
        Ok(last)
    }

    /// Returns the round that counts, which is another if a second command, or an earlier try, was first.
    pub async fn publish(&self, round: Round) -> Result<Round> {
        let (archive, after) = (&self.0.archive, round.after.at);
        match archive.create(&Round::path(after), crate::seal(&round)?).await? {
            true => Ok(round),
            false => archive.round(&round.archive, after).await,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PutChanges {
    pub way: Way,
    stem: String,
    table: TableId,
    ranges: Vec<KeyRange>,
    after: Timestamp,
    until: Timestamp,
}

impl lg_rows::load::Errand for PutChanges {
    const METHOD: u16 = 0x733;
    type Output = (Vec<ChangeFile>, u64);
}

impl PutChanges {
    pub async fn run(self, storage: Arc<Storage>, gateway: Arc<Gateway>) -> Result<(Vec<ChangeFile>, u64)> {
        let start = |range: &KeyRange| {
            let mut reader =
                gateway.changes(&storage, self.table, range.clone(), Position::after(self.after));
            async move { reader.peek(self.until).await.map(drop).map(|()| reader) }
        };
        let mut readers =
            stream::iter(Vec::from_iter(self.ranges.iter().map(start))).buffer_unordered(FILES_AT_ONCE);
        let (mut files, mut changes, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some(mut reader) = readers.try_next().await? {
            while reader.peek(self.until).await?.is_some() {
                // The empty key only marks a change of definition, for feeds.
                let Some(change) = reader.pop().filter(|change| !change.position.key.is_empty()) else {
                    continue;
                };
                bytes += size_of::<Change>()
                    + change.position.key.len()
                    + change.row.as_ref().map_or(0, |row| row.0.len());
                changes.push((change.position.at, change.position.key, change.row));
                if bytes >= FILE_BYTES {
                    files.push(
                        self.write(files.len(), std::mem::take(&mut changes), std::mem::take(&mut bytes))
                            .await?,
                    );
                }
            }
        }
        if bytes > 0 {
            files.push(self.write(files.len(), changes, bytes).await?);
        }
        // Changes are not paced, or the archive would fall behind.
        Ok((files, 0))
    }

    async fn write(&self, nth: usize, changes: Vec<Change>, plain_bytes: usize) -> Result<ChangeFile> {
        let packed =
            lz4_flex::block::compress_prepend_size(&postcard::to_stdvec(&changes).map_err(Error::internal)?);
        let stored = self.way.open().await?.write(format!("{}-{nth}", self.stem), packed.into()).await?;
        Ok(ChangeFile { stored, plain_bytes })
    }
}

impl Archive {
    /// Each key's last change up to `until`.
    pub(crate) async fn latest(
        &self,
        files: &[ChangeFile],
        until: Timestamp,
    ) -> Result<BTreeMap<Key, Option<Row>>> {
        let reads = Vec::from_iter(files.iter().map(|file| self.changes_in(file)));
        let (mut reads, mut latest) = (stream::iter(reads).buffered(FILES_AT_ONCE), BTreeMap::new());
        while let Some(changes) = reads.try_next().await? {
            latest
                .extend(changes.into_iter().filter(|(at, ..)| *at <= until).map(|(_, key, row)| (key, row)));
        }
        Ok(latest)
    }

    pub(crate) async fn changes_in(&self, ChangeFile { stored, .. }: &ChangeFile) -> Result<Vec<Change>> {
        let plain = lz4_flex::block::decompress_size_prepended(&self.read(stored).await?)
            .map_err(|_| stored.damaged())?;
        postcard::from_bytes(&plain).map_err(|_| stored.damaged())
    }
}

/// Makes one run of some files that follow each other.
#[derive(Serialize, Deserialize)]
pub(crate) struct SortChanges {
    pub way: Way,
    pub files: Vec<ChangeFile>,
    pub until: Timestamp,
    pub target: Target,
}

impl Task for SortChanges {
    const METHOD: u16 = 0x734;
    type Output = (Sorted, u64);

    async fn run(self, storage: &Arc<Storage>) -> Result<(Sorted, u64)> {
        let mut rows = Unsorted::default();
        for (key, row) in self.way.open().await?.latest(&self.files, self.until).await? {
            rows.push(key, row.as_ref(), RowNumber::NONE);
        }
        Ok((rows.write(storage, &self.target).await?, self.files.iter().map(|file| file.stored.bytes).sum()))
    }
}
