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
use lg_types::KeyRange;
use lg_types::cluster::Control;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::protocol::{Damaged, InUse};
use crate::store::{Store, Stored};
use crate::{Config, SegmentId, ShardRef};

/// After each chunk, which makes 20 MiB a second at most.
const SCRUB_PAUSE: Duration = Duration::from_millis(25);
/// What seems to take longer has met a pause or a leap of the clock, which must not put the next sweep off for years.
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
    pub async fn scrub_forever(&self) {
        let passes = async {
            sleep(self.config.scrub_rest / 6).await;
            // Or a node that restarts more often than a pass takes would never reach its last files.
            let start = ShardRef { segment: SegmentId(self.store.host.random()), position: 0 };
            loop {
                let files = self.store.files.load_full();
                for (&shard, _) in files.range(start..).chain(files.range(..start)) {
                    self.scrub(shard, SCRUB_PAUSE).await;
                }
                sleep(self.config.scrub_rest).await;
            }
        };
        futures::future::join(passes, self.check_damaged_forever()).await;
    }

    /// What made a file unreadable may have passed, and a segment that lacks three shards gets no repair.
    async fn check_damaged_forever(&self) {
        loop {
            sleep(self.config.scrub_rest / 12).await;
            for (count, file) in (1..).zip(self.store.files.load_full().values()) {
                if file.damaged.load(Relaxed) {
                    self.scrub(file.shard, SCRUB_PAUSE).await;
                } else if count % FILES_A_TURN == 0 {
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    pub async fn scrub_suspects(&self, mut suspects: mpsc::Receiver<ShardRef>) {
        while let Some(shard) = suspects.recv().await {
            if self.store.files.load().get(&shard).is_some_and(|file| !file.damaged.load(Relaxed)) {
                self.scrub(shard, Duration::ZERO).await;
            }
        }
    }

    /// A damaged file stays until a repair replaces it, since its other pages may still be needed.
    async fn scrub(&self, shard: ShardRef, pause: Duration) {
        let current = || self.store.files.load().get(&shard).cloned();
        let Some(file) = current() else { return };
        let verdict = file.verify(&*self.store.disk, pause).await;
        let is_current = current().is_some_and(|current| Arc::ptr_eq(&current, &file));
        if !is_current || file.damaged.swap(verdict.is_err(), Relaxed) == verdict.is_err() {
            return;
        }
        match verdict {
            Ok(()) => tracing::info!("{} can be read again, and is sound", file.name),
            Err(error) => {
                tracing::warn!("{} is damaged and will be rebuilt: {}", file.name, error.message);
                self.store.host.meters.shards_damaged.add(1);
            }
        }
        let (map, range) = (self.control.map(), self.range(&file).await);
        let owners: BTreeSet<_> =
            map.tablets_in(file.table, &range).map(|tablet| tablet.owner.node).collect();
        owners.into_iter().for_each(|owner| self.net.notify(owner, Lane::Commit, &Damaged));
    }

    /// A file whose label is damaged could belong anywhere in its table.
    async fn range(&self, file: &Stored) -> KeyRange {
        if file.range.get().is_none()
            && let Ok(label) = file.label(&*self.store.disk).await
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
