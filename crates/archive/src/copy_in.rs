//! From an archive to new storage. Any node fetches a segment's files and codes them anew, and tablets adopt the result.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lg_rows::{Load, LoadKind, Loaded, Phase, Sorter, Storage, Target, Task, persist};
use lg_segment::Segment;
use lg_txn::{Loading, Table};
use lg_types::{Key, KeyRange, Result, SqlState, TableId, Timestamp, error};
use lg_value::Row;
use serde::{Deserialize, Serialize};

use crate::changes::SortChanges;
use crate::contents::{DataFile, rows_in};
use crate::rounds::{ChangeFile, Changes};
use crate::workers::Workers;
use crate::{Cluster, Contents, Job, OneTable, Piece, Rounds, Way};

/// Tablets adopt this many for each worker at a time. They then split as they grow, and repair what they have.
const SEGMENTS_A_COMMIT: usize = 8;
const COMMITS: usize = 3;
/// Of changes, however small.
const FILES_A_TASK: usize = 256;

/// What the command asks of the cluster.
#[derive(Serialize, Deserialize)]
pub struct Restore {
    pub job: Job,
    /// The archive's id.
    pub archive: String,
    pub contents: Contents,
    /// The changes up to this time go on top.
    pub until: Timestamp,
    pub only: Option<OneTable>,
    /// The backup is of this cluster.
    pub is_in_place: bool,
    /// And old disks have undone none of the archive.
    #[serde(default)]
    pub is_own_past: bool,
    /// It only finds out whether the definitions fit in.
    pub is_trial: bool,
}

pub struct CopyIn<'a> {
    workers: Workers,
    contents: &'a Contents,
    changes: Changes,
    until: Timestamp,
}

impl CopyIn<'_> {
    pub async fn new(
        cluster: Cluster,
        &Restore { ref job, ref archive, ref contents, until, .. }: &Restore,
    ) -> Result<CopyIn<'_>> {
        let (active, workers) =
            (cluster.gateway.host.active_version(), Workers::new(cluster, job.clone()).await?);
        let (changes, version) =
            Rounds::list(&workers.archive, archive).await?.changes(contents.at, until).await?;
        let version = version.max(contents.version);
        if version > active {
            return Err(error!(
                FEATURE_NOT_SUPPORTED,
                "the backup has version {version}, and the cluster {active}: upgrade it, and run `leasegrid finalize`"
            ));
        }
        Ok(CopyIn { workers, contents, changes, until })
    }

    fn changes_of(&self, storage: TableId) -> &[ChangeFile] {
        self.changes.get(&storage).map_or(&[], Vec::as_slice)
    }

    /// The rows of the catalog's table.
    pub async fn catalog(&self) -> Result<BTreeMap<Key, Row>> {
        let mut rows: BTreeMap<Key, Row> = self.workers.archive.decode(&self.contents.catalog).await?;
        for (key, row) in self.workers.archive.latest(self.changes_of(TableId::CATALOG), self.until).await? {
            rows.remove(&key);
            rows.extend(row.map(|row| (key, row)));
        }
        Ok(rows)
    }

    /// Gives empty storage the rows of the archive's storage `from`.
    pub async fn fill(&self, kind: LoadKind, from: TableId) -> Result<()> {
        let (Cluster { gateway, storage, .. }, table) = (&self.workers.cluster, Table::system(kind.table));
        let load = Load::new(storage, LoadKind { replaces: true, ..kind });
        let loading = gateway.session("").begin_load(load, table, None).await?;
        // Doing a step again only lays the same rows over themselves.
        for list in self.contents.lists.get(&from).map_or(&[][..], Vec::as_slice) {
            let pieces: Vec<Piece> = self.workers.archive.decode(list).await?;
            let segments = Vec::from_iter(
                pieces.iter().flat_map(|piece| piece.segments.iter().map(|files| (&piece.range, &files[..]))),
            );
            for batch in segments.chunks(SEGMENTS_A_COMMIT * self.workers.count()) {
                persist(|| self.adopt(&loading, batch)).await?;
            }
        }
        persist(|| self.replay(&loading, self.changes_of(from))).await
    }

    async fn adopt(&self, loading: &Loading, batch: &[(&KeyRange, &[DataFile])]) -> Result<()> {
        let load = &loading.sorter.load;
        load.enter(Phase::Copying);
        let copies = Vec::from_iter(
            batch.iter().map(|&(range, files)| persist(move || self.copy(load, range, files))),
        );
        self.commit(loading, load.pile_up(try_join_all(copies).await?.concat())).await
    }

    async fn copy(&self, load: &Load, range: &KeyRange, files: &[DataFile]) -> Result<Vec<Arc<Segment>>> {
        let (way, range) = (self.workers.way.clone(), range.clone());
        let (segments, _) = self
            .workers
            .run(None, GetSegment { way, files: files.into(), range, target: load.target()? })
            .await?;
        load.hold_stores(&segments);
        load.advance(rows_in(files));
        self.workers.meter.advance(rows_in(files));
        Ok(segments)
    }

    /// An external sort of the changes, as of a load's rows, in which each key keeps its last.
    async fn replay(&self, loading: &Loading, files: &[ChangeFile]) -> Result<()> {
        let (load, Workers { way, .. }, mut bytes) = (&loading.sorter.load, &self.workers, 0);
        let has_room = |last: &ChangeFile, _: &ChangeFile| {
            bytes += last.plain_bytes.max(load.storage.piece_bytes() / FILES_A_TASK);
            bytes = if bytes < load.storage.piece_bytes() { bytes } else { 0 };
            bytes > 0
        };
        let sorts = Vec::from_iter(files.chunk_by(has_room).map(|files| {
            persist(move || async move {
                self.workers
                    .run(
                        None,
                        SortChanges {
                            way: way.clone(),
                            files: files.into(),
                            until: self.until,
                            target: load.target()?,
                        },
                    )
                    .await
            })
        }));
        let (mut sorts, mut sorter) =
            (stream::iter(sorts).buffered(self.workers.count()), Sorter::new(load.clone()));
        load.enter(Phase::Sorting);
        while let Some((run, _)) = sorts.try_next().await? {
            sorter.add_run(run)?;
        }
        self.commit(loading, Vec::from_iter(sorter.finish_with_latest().await?)).await
    }

    async fn commit(&self, loading: &Loading, runs: Vec<Loaded>) -> Result<()> {
        let mut tries = 0;
        loop {
            let mut txn = self.workers.cluster.gateway.session("");
            txn.load_runs(loading, runs.clone());
            let Err(error) = txn.commit().await else { return Ok(()) };
            let (map, table) = (self.workers.cluster.control.map(), loading.sorter.load.table);
            match error.state {
                // It has been swept up since its guard was lost, so only a new start helps.
                SqlState::SERIALIZATION_FAILURE if !map.tables.contains_key(&table) => return Err(error),
                SqlState::SERIALIZATION_FAILURE if tries < COMMITS => tries += 1,
                // No tablet may adopt the same segment twice, so the next try writes new ones.
                SqlState::SERIALIZATION_FAILURE | SqlState::OUTCOME_UNKNOWN => {
                    return Err(error!(SYSTEM_ERROR, "the rows could not be stored: {}", error.message));
                }
                _ => return Err(error),
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetSegment {
    pub way: Way,
    files: Vec<DataFile>,
    range: KeyRange,
    target: Target,
}

impl Task for GetSegment {
    const METHOD: u16 = 0x732;
    type Output = (Vec<Arc<Segment>>, u64);

    async fn run(self, storage: &Arc<Storage>) -> Result<Self::Output> {
        let (archive, bytes) = (self.way.open().await?, self.files.iter().map(|own| own.stored.bytes).sum());
        let bodies =
            try_join_all(Vec::from_iter(self.files.iter().map(|own| archive.read(&own.stored)))).await?;
        let files = self.files.into_iter().map(|own| own.file).zip(bodies).collect();
        Ok((self.target.write_files(storage, files, self.range).await?, bytes))
    }
}
