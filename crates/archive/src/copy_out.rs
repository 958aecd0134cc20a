//! From a snapshot to an archive. Each store copies its own data files, and each owner its unflushed rows.
//!
//! A backup relies only on the files of the one before it, and on those in its own folder. Pruning spares both.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lg_rows::load::{Layers, Unflushed};
use lg_rows::{LoadKind, Storage, Task, persist};
use lg_segment::{Segment, SegmentId};
use lg_tablet::protocol::PlanScan;
use lg_txn::{Snapshot, Table};
use lg_types::{Key, KeyRange, NodeId, Result, SqlState, TableId, Timestamp, error};
use lg_value::{Layout, Row};
use serde::{Deserialize, Serialize};

use crate::contents::{DataFile, file_name, rows_in};
use crate::workers::Workers;
use crate::{Cluster, Contents, DATA, Job, Piece, Stored, Way, folder};

const FILES_A_LIST: usize = 4096;
const TABLES_AT_ONCE: usize = 16;

/// What the command asks of the cluster.
#[derive(Serialize, Deserialize)]
pub struct Backup {
    pub job: Job,
    pub number: u32,
    pub previous: Option<Contents>,
    /// The archive's id.
    pub archive: String,
    /// The latest time in the archive. A cluster that is back on old disks must pass it, or a restore would mix two histories.
    pub reached: Timestamp,
}

pub struct CopyOut {
    workers: Workers,
    folder: String,
    /// The folder of each file of the previous backup, by its name.
    earlier: HashMap<String, String>,
    stored_rows: AtomicU64,
    bytes: AtomicU64,
    copied: AtomicU64,
}

impl CopyOut {
    pub async fn new(cluster: Cluster, Backup { job, number, previous, .. }: &Backup) -> Result<CopyOut> {
        let (workers, mut earlier) = (Workers::new(cluster, job.clone()).await?, HashMap::new());
        if let Some(previous) = previous {
            let mut lists = previous.pieces(&workers.archive);
            while let Some(pieces) = lists.next().await {
                // The files of a damaged list are copied again.
                if !pieces.as_ref().is_err_and(|error| error.state == SqlState::DATA_CORRUPTED) {
                    let pieces = pieces?;
                    let paths =
                        pieces.iter().flat_map(Piece::files).filter_map(|file| file.path.rsplit_once('/'));
                    earlier.extend(paths.map(|(folder, name)| (name.into(), folder.into())));
                }
            }
        }
        let (stored_rows, bytes, copied) = Default::default();
        Ok(CopyOut { workers, folder: folder(DATA, *number), earlier, stored_rows, bytes, copied })
    }

    /// Copies these tables and indexes, as the snapshot's `catalog` describes them. Also returns how many bytes were new.
    pub async fn run(
        self,
        snapshot: &Snapshot,
        catalog: &[(Key, Row)],
        tables: usize,
        mut storage: Vec<LoadKind>,
    ) -> Result<(Contents, u64)> {
        let (at, Cluster { gateway, control, .. }) = (snapshot.at(), &self.workers.cluster);
        // A table may change freely once it is copied, and those that often do tend to be small.
        let map = control.map();
        storage.sort_by_key(|own| map.tables.get(&own.table).map(|tablets| tablets.len()));
        let copies = Vec::from_iter(storage.iter().map(|own| self.copy_table(own, at)));
        let lists: Vec<_> = stream::iter(copies).buffer_unordered(TABLES_AT_ONCE).try_collect().await?;
        let contents = Contents {
            version: gateway.host.active_version(),
            at,
            catalog: self.save("catalog", &catalog).await?,
            lists: lists.into_iter().filter(|(_, lists)| !lists.is_empty()).collect(),
            tables,
            stored_rows: self.stored_rows.into_inner(),
            bytes: self.bytes.into_inner(),
        };
        Ok((contents, self.copied.into_inner()))
    }

    fn random(&self) -> u64 {
        self.workers.cluster.gateway.host.random()
    }

    /// One of 256, since a directory takes only some millions of names.
    fn folder_for(&self, number: u64) -> String {
        format!("{}/{:02x}", self.folder, crc32fast::hash(&number.to_be_bytes()) as u8)
    }

    async fn save(&self, kind: &str, value: &impl Serialize) -> Result<Stored> {
        self.workers.archive.encode(format!("{}/{:016x}.{kind}", self.folder, self.random()), value).await
    }

    async fn copy_table(
        &self,
        LoadKind { table: id, name, layout, .. }: &LoadKind,
        at: Timestamp,
    ) -> Result<(TableId, Vec<Stored>)> {
        // Under a later layout, a compaction may have given the snapshot's rows columns that they did not have.
        let table = Table::new(*id, layout.version);
        let ranges = self.workers.cluster.gateway.by_tablet(*id, &KeyRange::default());
        // Each try plans anew, since a plan names stores, and the memtables of one owner.
        let copies = Vec::from_iter(
            ranges.iter().map(|range| persist(move || self.copy_range(table, layout, range, at))),
        );
        let mut copies = stream::iter(copies).buffered(self.workers.count());
        let (mut lists, mut pieces, mut files) = (Vec::new(), Vec::new(), 0);
        while let Some(copied) = copies.next().await {
            let copied = copied.map_err(|error| match error.state {
                SqlState::STALE_PLAN => error!(
                    SERIALIZATION_FAILURE,
                    "\"{name}\" was changed after the backup began, or has lost rows"
                ),
                _ => error,
            })?;
            for piece in copied.into_iter().filter(|piece| !piece.segments.is_empty()) {
                let rows = rows_in(piece.segments.iter().flatten());
                self.workers.meter.advance(rows);
                self.stored_rows.fetch_add(rows, Relaxed);
                self.bytes.fetch_add(piece.files().map(|file| file.bytes).sum(), Relaxed);
                files += piece.files().count();
                pieces.push(piece);
            }
            if files >= FILES_A_LIST {
                lists.push(self.save("list", &pieces).await?);
                (pieces, files) = (Vec::new(), 0);
            }
        }
        if files > 0 {
            lists.push(self.save("list", &pieces).await?);
        }
        Ok((*id, lists))
    }

    async fn copy_range(
        &self,
        table: Table,
        layout: &Layout,
        range: &KeyRange,
        at: Timestamp,
    ) -> Result<Vec<Piece>> {
        let plan = |part: &KeyRange| PlanScan { ranges: vec![part.clone()], at };
        let plans = self.workers.cluster.gateway.ask_each(table, range, plan).await?;
        let copies = Vec::from_iter(
            plans.into_iter().filter_map(Layers::of).map(|layers| self.copy_tablet(layers, layout)),
        );
        try_join_all(copies).await
    }

    async fn copy_tablet(
        &self,
        Layers { range, segments, unflushed }: Layers,
        layout: &Layout,
    ) -> Result<Piece> {
        let stored = try_join_all(Vec::from_iter(segments.iter().map(|(segment, positions)| {
            try_join_all(Vec::from_iter(positions.iter().map(|&position| self.copy_file(segment, position))))
        })));
        let unflushed = async {
            let Some(rows) = unflushed else { return Ok(Vec::new()) };
            let (way, folder, layout) =
                (self.workers.way.clone(), self.folder_for(self.random()), layout.clone());
            self.assign(
                0,
                rows.owner,
                PutUnflushed { way, folder, first_id: self.random() >> 1, rows, layout },
            )
            .await
        };
        let (newest, older) = futures::future::try_join(unflushed, stored).await?;
        Ok(Piece { range, segments: [older, newest].concat() })
    }

    async fn copy_file(&self, segment: &Arc<Segment>, position: usize) -> Result<DataFile> {
        let name = file_name(segment.id, position);
        let own = self.folder_for(segment.id.0);
        let folders = self.earlier.get(&name).into_iter().chain([&own]);
        let (way, paths) =
            (self.workers.way.clone(), folders.map(|folder| format!("{folder}/{name}")).collect());
        let task = PutFile { way, paths, segment: segment.clone(), position };
        Ok(DataFile {
            stored: self.assign(segment.checksum(position).0.into(), segment.stores[position], task).await?,
            file: segment.files[position].clone(),
        })
    }

    async fn assign<T>(&self, least: u64, node: NodeId, task: impl Task<Output = (T, u64)>) -> Result<T> {
        let (output, bytes) = self.workers.run_moving(least, Some(node), task).await?;
        self.copied.fetch_add(bytes, Relaxed);
        Ok(output)
    }
}

/// Copies a data file to the last of `paths`, unless it is at any of them, and sound.
#[derive(Serialize, Deserialize)]
pub(crate) struct PutFile {
    pub way: Way,
    paths: Vec<String>,
    segment: Arc<Segment>,
    position: usize,
}

impl Task for PutFile {
    const METHOD: u16 = 0x730;
    type Output = (Stored, u64);

    async fn run(mut self, storage: &Arc<Storage>) -> Result<(Stored, u64)> {
        let (archive, (bytes, crc)) = (self.way.open().await?, self.segment.checksum(self.position));
        for path in &self.paths {
            let file = Stored { path: path.clone(), bytes: bytes.into(), crc };
            match archive.read(&file).await {
                Err(flaw) if flaw.state == SqlState::DATA_CORRUPTED => {}
                read => return read.map(|_| (file, 0)),
            }
        }
        let body = storage.read_body(&self.segment, self.position).await?;
        Ok((archive.write(self.paths.pop().unwrap_or_default(), body).await?, bytes.into()))
    }
}

/// Writes them as segments that only the archive has.
#[derive(Serialize, Deserialize)]
pub(crate) struct PutUnflushed {
    pub way: Way,
    folder: String,
    first_id: u64,
    rows: Unflushed,
    layout: Layout,
}

impl Task for PutUnflushed {
    const METHOD: u16 = 0x731;
    type Output = (Vec<Vec<DataFile>>, u64);

    async fn run(self, storage: &Arc<Storage>) -> Result<Self::Output> {
        let (archive, mut segments, mut bytes) = (self.way.open().await?, Vec::<Vec<_>>::new(), 0);
        for (id, encoded) in (self.first_id..).zip(self.rows.encode(storage, &self.layout).await?) {
            let files = segments.push_mut(Vec::new());
            for (file, body) in encoded.into_files() {
                let path = format!("{}/{}", self.folder, file_name(SegmentId(id), files.len()));
                bytes += body.len() as u64;
                files.push(DataFile { stored: archive.write(path, body).await?, file });
            }
        }
        Ok((segments, bytes))
    }
}
