//! From an archive to new storage. Any node fetches a segment's files and codes them anew, and tablets adopt the result.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lg_catalog_store::Restoring;
use lg_rows::{Load, LoadKind, Loaded, Phase, Sorted, Sorter, Storage, Target, Task, persist};
use lg_segment::Segment;
use lg_txn::{Loading, Table};
use lg_types::{Error, Key, KeyRange, Result, SqlState, TableId, Timestamp, error};
use lg_value::Row;
use serde::{Deserialize, Serialize};

use crate::changes::SortChanges;
use crate::contents::{DataFile, rows_in};
use crate::sections::{Changes, Section};
use crate::workers::Workers;
use crate::{Cluster, Contents, Job, OneTable, Period, Piece, Rounds, Way};

/// Tablets adopt this many for each worker at a time. They then split as they grow, and repair what they have.
const SEGMENTS_A_COMMIT: usize = 8;
const COMMITS: usize = 3;
/// However small they are.
const SECTIONS_A_TASK: usize = 256;
const SECTIONS_A_COMMIT: usize = 1 << 16;
const STORAGES_AT_ONCE: usize = 8;
/// So many storages' sections are gathered in one walk along the rounds.
const STORAGES_A_WALK: usize = 512;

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
    /// It reads every round, since a fold is damaged.
    #[serde(default)]
    pub ignores_folds: bool,
}

impl Restore {
    /// Restores of one name would collide, so a later one may take an earlier one's place.
    pub fn name(&self) -> Result<u64> {
        let text = serde_json::to_vec(&self.only).map_err(Error::internal)?;
        Ok(u64::from(crc32fast::hash(self.archive.as_bytes())) << 32 | u64::from(crc32fast::hash(&text)))
    }
}

/// What a commit tells later tries: that the copy of the archive's storage `from` has so many of its segments.
#[derive(Clone, Copy)]
struct Progress<'a> {
    restoring: Option<&'a Restoring>,
    from: TableId,
    segments: usize,
}

pub struct CopyIn<'a> {
    workers: Workers,
    restore: &'a Restore,
}

impl CopyIn<'_> {
    pub async fn new(cluster: Cluster, restore: &Restore) -> Result<CopyIn<'_>> {
        Ok(CopyIn { workers: Workers::new(cluster, restore.job.clone()).await?, restore })
    }

    /// Fails if the backup, or any changes, are too new for the cluster.
    async fn changes_of(&self, storages: &[TableId]) -> Result<Changes> {
        let Restore { archive, contents, until, ignores_folds, .. } = self.restore;
        let folds = if *ignores_folds { &[][..] } else { &[Period::Hour, Period::Minute] };
        let rounds = Rounds::list(&self.workers.archive, archive).await?;
        let (changes, version) =
            rounds.changes([contents.at, *until], folds, |id| storages.contains(&id)).await?;
        let (version, active) =
            (version.max(contents.version), self.workers.cluster.gateway.host.active_version());
        if version > active {
            return Err(error!(
                FEATURE_NOT_SUPPORTED,
                "the backup has version {version}, and the cluster {active}: upgrade it, and run `leasegrid finalize`"
            ));
        }
        Ok(changes)
    }

    /// The rows of the catalog's table.
    pub async fn catalog(&self) -> Result<BTreeMap<Key, Row>> {
        let (archive, changes) = (&self.workers.archive, self.changes_of(&[TableId::CATALOG]).await?);
        let mut rows: BTreeMap<Key, Row> = archive.decode(&self.restore.contents.catalog).await?;
        let mut batches =
            archive.without_lists(changes.into_values().flatten().collect()).chunks(SECTIONS_A_TASK);
        while let Some(batch) = batches.next().await {
            for (key, row) in archive.latest(&Result::<Vec<_>>::from_iter(batch)?, self.restore.until).await?
            {
                rows.remove(&key);
                rows.extend(row.map(|row| (key, row)));
            }
        }
        Ok(rows)
    }

    /// Gives each storage the rows of one in the archive. It is empty, unless `restoring` has found it.
    pub async fn fill(&self, all: &[(LoadKind, TableId)], restoring: Option<&Restoring>) -> Result<()> {
        for some in all.chunks(STORAGES_A_WALK) {
            let mut changes = self.changes_of(&Vec::from_iter(some.iter().map(|(_, from)| *from))).await?;
            let fills = Vec::from_iter(some.iter().map(|(kind, from)| {
                let progress = Progress { restoring, from: *from, segments: 0 };
                self.fill_one(kind, progress, changes.remove(from).unwrap_or_default())
            }));
            stream::iter(fills).buffer_unordered(STORAGES_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(())
    }

    /// Doing a step again only lays the same rows over themselves. A later try replays all changes.
    async fn fill_one(
        &self,
        kind: &LoadKind,
        mut progress: Progress<'_>,
        changes: Vec<Section>,
    ) -> Result<()> {
        let (archive, tasks_a_commit) = (&self.workers.archive, SEGMENTS_A_COMMIT * self.workers.count());
        let found = progress.restoring.and_then(|own| own.found.get(&progress.from));
        let done = found.filter(|own| own.storage == kind.table).map_or(0, |own| own.segments);
        for list in self.restore.contents.lists.get(&progress.from).map_or(&[][..], Vec::as_slice) {
            let pieces: Vec<Piece> = archive.decode(list).await?;
            let segments = Vec::from_iter(
                pieces.iter().flat_map(|piece| piece.segments.iter().map(|files| (&piece.range, &files[..]))),
            );
            let (there, lacking) =
                segments.split_at(done.saturating_sub(progress.segments).min(segments.len()));
            self.workers.meter.advance(rows_in(there.iter().flat_map(|(_, files)| *files)));
            progress.segments += there.len();
            for batch in lacking.chunks(tasks_a_commit) {
                progress.segments += batch.len();
                persist(|| async { self.adopt(&self.begin_load(kind).await?, batch, progress).await })
                    .await?;
            }
        }
        let (mut sections, mut batch, mut bytes) = (archive.without_lists(changes), Vec::new(), 0);
        loop {
            let next = sections.try_next().await?;
            let is_full = batch.len() >= SECTIONS_A_COMMIT
                || bytes >= tasks_a_commit * self.workers.cluster.storage.piece_bytes();
            if is_full || (next.is_none() && !batch.is_empty()) {
                persist(|| async { self.replay(&self.begin_load(kind).await?, &batch, progress).await })
                    .await?;
                (batch, bytes) = (Vec::new(), 0);
            }
            let Some(section) = next else { return Ok(()) };
            bytes += batch.push_mut(section).plain_bytes;
        }
    }

    /// Each commit has its own, since a load remembers all that it has written.
    async fn begin_load(&self, kind: &LoadKind) -> Result<Loading> {
        let Cluster { gateway, storage, .. } = &self.workers.cluster;
        let load = Load::new(storage, LoadKind { replaces: true, ..kind.clone() });
        let mut session = gateway.session("");
        let mut loading = session.begin_load(load, Table::system(kind.table), None).await?;
        session.load_in(&mut loading, &KeyRange::default()).await.map(|()| loading)
    }

    async fn adopt(
        &self,
        loading: &Loading,
        batch: &[(&KeyRange, &[DataFile])],
        progress: Progress<'_>,
    ) -> Result<()> {
        let load = &loading.sorter.load;
        load.enter(Phase::Copying);
        let copies = Vec::from_iter(
            batch.iter().map(|&(range, files)| persist(move || self.copy(load, range, files))),
        );
        self.commit(loading, load.pile_up(try_join_all(copies).await?.concat()), progress).await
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
    async fn replay(&self, loading: &Loading, sections: &[Section], progress: Progress<'_>) -> Result<()> {
        let (load, mut bytes) = (&loading.sorter.load, 0);
        let has_room = |last: &Section, _: &Section| {
            bytes += last.plain_bytes.max(load.storage.piece_bytes() / SECTIONS_A_TASK);
            bytes = if bytes < load.storage.piece_bytes() { bytes } else { 0 };
            bytes > 0
        };
        let sorts =
            Vec::from_iter(sections.chunk_by(has_room).map(|own| persist(move || self.sort(load, own))));
        let (mut sorts, mut sorter) =
            (stream::iter(sorts).buffered(self.workers.count()), Sorter::new(load.clone()));
        load.enter(Phase::Sorting);
        while let Some((run, _)) = sorts.try_next().await? {
            sorter.add_run(run)?;
        }
        self.commit(loading, Vec::from_iter(sorter.finish_with_latest().await?), progress).await
    }

    async fn sort(&self, load: &Load, sections: &[Section]) -> Result<(Sorted, u64)> {
        let (way, until) = (self.workers.way.clone(), self.restore.until);
        let task = SortChanges { way, sections: sections.to_vec(), until, target: load.target()? };
        self.workers.run(None, task).await
    }

    async fn commit(&self, loading: &Loading, runs: Vec<Loaded>, progress: Progress<'_>) -> Result<()> {
        let mut tries = 0;
        loop {
            let mut txn = self.workers.cluster.gateway.session("");
            if let Some(restoring) = progress.restoring {
                restoring.note(&mut txn, progress.from, progress.segments).await?;
            }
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
