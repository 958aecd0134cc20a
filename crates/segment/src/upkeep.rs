//! A store's own chores: scrubbing its files, and deleting those that nobody needs.
//!
//! There is one rule for deletion. A file goes once the owner of every tablet in its key range has said,
//! with authority, that it does not need it. That covers compaction, splits, moved shards, the orphans
//! of a failed owner and dropped tables, and no stale owner can delete anything.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use lg_mux::{Lane, Net};
use lg_types::cluster::Control;
use lg_types::{KeyRange, Result, error};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::format::Label;
use crate::protocol::{Damaged, InUse};
use crate::store::{Store, Stored, checksum_error, disk_error};
use crate::{Config, ShardRef};

/// A scrub reads one chunk each pause: 20 MiB a second at most.
const SCRUB_CHUNK_BYTES: usize = 512 << 10;
const SCRUB_PAUSE: Duration = Duration::from_millis(25);
/// What seems to take longer has met a pause or a leap of the clock, which must not put the next pass off for years.
const LONGEST_STEP: Duration = Duration::from_secs(60);

/// Gathers released files into one question, and spaces out retries.
const SWEEP_PAUSE: Duration = Duration::from_secs(1);
/// Sweeps of all files only catch what notices missed, so a large store makes them seldom.
const REST_A_FILE: Duration = Duration::from_millis(10);
const FILES_A_TURN: u32 = 128;
const OWNER_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct Upkeep {
    pub store: Arc<Store>,
    pub net: Net,
    pub control: Arc<dyn Control>,
    pub config: Config,
}

impl Upkeep {
    /// Rests twenty times as long as it works, so a large store's scrubs are days apart.
    pub async fn scrub_forever(&self) {
        let mut rest = self.config.scrub_rest / 6;
        loop {
            sleep(rest).await;
            let mut worked = Duration::ZERO;
            for shard in self.store.files.load_full().keys() {
                let started = Instant::now();
                self.scrub(*shard, SCRUB_PAUSE).await;
                worked += started.elapsed().min(LONGEST_STEP);
            }
            rest = self.config.scrub_rest.max(20 * worked);
        }
    }

    pub async fn scrub_suspects(&self, mut suspects: mpsc::Receiver<ShardRef>) {
        while let Some(shard) = suspects.recv().await {
            self.scrub(shard, Duration::ZERO).await;
        }
    }

    /// A damaged file stays until a repair replaces it, since its other pages may still be needed.
    async fn scrub(&self, shard: ShardRef, pause: Duration) {
        let sound =
            || self.store.files.load().get(&shard).filter(|file| !file.damaged.load(Relaxed)).cloned();
        let Some(file) = sound() else { return };
        let Err(error) = self.verify(&file, pause).await else { return };
        if sound().is_some_and(|current| Arc::ptr_eq(&current, &file)) {
            tracing::warn!("{} is damaged and will be rebuilt: {}", file.name, error.message);
            file.damaged.store(true, Relaxed);
            self.store.host.meters.shards_damaged.add(1);
            let (map, range) = (self.control.map(), self.range(&file).await);
            let owners: BTreeSet<_> =
                map.tablets_in(file.table, &range).map(|tablet| tablet.owner.node).collect();
            owners.into_iter().for_each(|owner| self.net.notify(owner, Lane::Commit, &Damaged));
        }
    }

    async fn verify(&self, file: &Stored, pause: Duration) -> Result<()> {
        let Label { body, .. } = self.label(file).await?;
        let mut crc = crc32fast::Hasher::new();
        for offset in body.range().step_by(SCRUB_CHUNK_BYTES) {
            let chunk =
                self.store.disk.read(&file.name, offset, SCRUB_CHUNK_BYTES).await.map_err(disk_error)?;
            crc.update(&chunk);
            sleep(pause).await;
        }
        if crc.finalize() == body.crc { Ok(()) } else { Err(checksum_error()) }
    }

    async fn label(&self, file: &Stored) -> Result<Label> {
        let label =
            Label::decode(&self.store.disk.read(&file.name, 0, Label::BYTES).await.map_err(disk_error)?)?;
        if label.shard == file.shard { Ok(label) } else { Err(error!(DATA_CORRUPTED, "it is another shard")) }
    }

    /// A file whose label is damaged could belong anywhere in its table.
    async fn range(&self, file: &Stored) -> KeyRange {
        if file.range.get().is_none()
            && let Ok(label) = self.label(file).await
        {
            file.range.get_or_init(|| label.range);
        }
        file.range.get().cloned().unwrap_or_default()
    }

    pub async fn sweep_forever(&self, mut released: mpsc::Receiver<Vec<ShardRef>>) {
        let mut next_sweep = Instant::now() + self.config.sweep_every / 6;
        let mut doubtful = BTreeSet::new();
        loop {
            if doubtful.is_empty() {
                tokio::select! { biased;
                    Some(shards) = released.recv() => doubtful.extend(shards),
                    () = sleep_until(next_sweep) => {}
                }
            }
            sleep(SWEEP_PAUSE).await;
            while let Ok(shards) = released.try_recv() {
                doubtful.extend(shards);
            }
            let files = self.store.files.load_full();
            if Instant::now() >= next_sweep {
                let started = Instant::now();
                // Whatever this leaves undecided waits for the next one.
                self.sweep(files.values().cloned().collect()).await;
                next_sweep = Instant::now()
                    + self
                        .config
                        .sweep_every
                        .max(5 * started.elapsed().min(LONGEST_STEP))
                        .max(REST_A_FILE * files.len() as u32);
            } else {
                doubtful =
                    self.sweep(doubtful.iter().filter_map(|shard| files.get(shard).cloned()).collect()).await;
            }
        }
    }

    /// Deletes the files that nobody needs, and returns those about which some owner was silent.
    async fn sweep(&self, files: Vec<Arc<Stored>>) -> BTreeSet<ShardRef> {
        let mut map = self.control.map();
        // Only an up-to-date map can tell a dropped table from a new one.
        if files.iter().any(|file| !map.tables.contains_key(&file.table)) {
            if self.control.refresh().await.is_err() {
                return files.iter().map(|file| file.shard).collect();
            }
            map = self.control.map();
        }
        let mut questions = BTreeMap::new();
        for (count, file) in (1..).zip(&files) {
            if count % FILES_A_TURN == 0 {
                tokio::task::yield_now().await;
            }
            for tablet in map.tablets_in(file.table, &self.range(file).await) {
                let question = || InUse { table: tablet.table, tablet: tablet.id, shards: Vec::new() };
                questions
                    .entry((tablet.owner.node, tablet.id))
                    .or_insert_with(question)
                    .shards
                    .push(file.shard);
            }
        }

        let (mut needed, mut undecided) = (BTreeSet::new(), BTreeSet::new());
        let answers = questions.into_iter().map(|((owner, _), question)| {
            let answer = timeout(OWNER_PATIENCE, self.net.call(owner, Lane::Background, &question));
            async { (question.shards, answer.await) }
        });
        let mut answers = futures::stream::iter(answers).buffered(64);
        while let Some((shards, answer)) = answers.next().await {
            match answer {
                Ok(Ok(Some(in_use))) if in_use.len() == shards.len() => needed
                    .extend(shards.into_iter().zip(in_use).filter_map(|(shard, used)| used.then_some(shard))),
                _ => undecided.extend(shards),
            }
        }
        for file in
            files.iter().filter(|file| !needed.contains(&file.shard) && !undecided.contains(&file.shard))
        {
            self.store.remove(file).await;
        }
        &undecided - &needed
    }
}
