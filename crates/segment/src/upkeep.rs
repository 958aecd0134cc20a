//! A store's own chores: scrubbing its files, and deleting those that nobody needs.
//!
//! There is one rule for deletion. A file goes once the owner of every tablet in its key range has said,
//! with authority, that it does not need it. That covers compaction, splits, moved shards, the orphans
//! of a failed owner and dropped tables, and no stale owner can delete anything.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use lg_mux::{Call, Lane, Net};
use lg_types::cluster::Control;
use lg_types::{KeyRange, NodeId};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::protocol::{Damaged, InUse, ReliedOn, ScrubNow};
use crate::scrub::{SCRUB_PAUSE, Scrubber};
use crate::store::{Store, Stored};
use crate::{Config, ShardRef};

/// What seems to take longer has met a pause or a leap of the clock, which must not put the next sweep off for years.
const LONGEST_STEP: Duration = Duration::from_secs(60);

/// Gathers released files into one question, and spaces out retries.
const SWEEP_PAUSE: Duration = Duration::from_secs(1);
/// Sweeps of all files only catch what notices missed, so a large store makes them seldom.
const REST_A_FILE: Duration = Duration::from_millis(10);
const FILES_A_TURN: u32 = 128;
/// The command asks again for any beyond these.
const MAX_REQUESTS: usize = 64;
const OWNER_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct Upkeep {
    pub store: Arc<Store>,
    pub net: Net,
    pub control: Arc<dyn Control>,
    pub config: Config,
    /// The owners that have yet to hear of a change in what is damaged.
    pub untold: watch::Sender<BTreeSet<NodeId>>,
    /// Some have left `untold`, and have yet to answer.
    pub is_telling: AtomicBool,
}

impl Upkeep {
    pub async fn scrub_forever(&self, scrubber: &Scrubber) {
        let passes = async {
            // Until then the disk may be another cluster's, and gets no notes.
            let _ = self.control.watch().wait_for(|map| map.version > 0).await;
            scrubber.run(|shard, pause| self.scrub(shard, pause)).await;
        };
        let requests = self.serve_requests(scrubber);
        futures::future::join4(passes, requests, self.check_damaged_forever(), self.tell_owners_forever())
            .await;
    }

    /// A damaged file that has been rebuilt elsewhere goes first, so that it does not count. Nor does an old copy
    /// that must stay, since nothing would rebuild it.
    async fn serve_requests(&self, scrubber: &Scrubber) {
        let (sender, mut requests) = mpsc::channel(MAX_REQUESTS);
        self.net.serve(move |_, ScrubNow(id), responder| drop(sender.try_send((id, responder))));
        while let Some((id, responder)) = requests.recv().await {
            let mut old_copies = BTreeSet::new();
            if !scrubber.knows(id) {
                let files = self.store.files.load_full();
                let damaged =
                    Vec::from_iter(files.values().filter(|file| file.damaged.load(Relaxed)).cloned());
                self.sweep(damaged.clone()).await;
                let [needed, undecided] = self.ask_owners(&damaged, ReliedOn).await;
                old_copies =
                    &damaged.iter().map(|file| file.shard).collect::<BTreeSet<_>>() - &(&needed | &undecided);
            }
            let mut progress = scrubber.request(id, &old_copies);
            // Until owners know of the damage, `status` would call their tablets healthy.
            progress.is_done &= self.untold.borrow().is_empty() && !self.is_telling.load(Relaxed);
            responder.reply(&progress);
        }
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
        let range = self.range(&file).await;
        let verdict = file.verify(&*self.store.disk, pause).await;
        let is_current = current().is_some_and(|current| Arc::ptr_eq(&current, &file));
        if !is_current || !self.store.set_damaged(&file, verdict.is_err()).await {
            return;
        }
        match verdict {
            Ok(()) => tracing::info!("{} can be read again, and is sound", file.name),
            Err(error) => {
                tracing::warn!("{} is damaged and will be rebuilt: {}", file.name, error.message);
                self.store.host.meters.shards_damaged.add(1);
            }
        }
        self.tell_owners(&file, &range);
    }

    fn tell_owners(&self, file: &Stored, range: &KeyRange) {
        let map = self.control.map();
        let owners = map.tablets_in(file.table, range).map(|tablet| tablet.owner.node);
        self.untold.send_modify(|untold| untold.extend(owners));
    }

    /// An owner that missed the news would call its tablets healthy until its next audit.
    async fn tell_owners_forever(&self) {
        let mut news = self.untold.subscribe();
        while news.wait_for(|untold| !untold.is_empty()).await.is_ok() {
            let tell = |owner| async move {
                let answer = timeout(OWNER_PATIENCE, self.net.call(owner, Lane::Commit, &Damaged)).await;
                // A dead owner's successor asks for itself.
                if !matches!(answer, Ok(Ok(()))) && self.control.map().state(owner).is_live() {
                    sleep(SWEEP_PAUSE).await;
                    self.untold.send_modify(|untold| _ = untold.insert(owner));
                }
            };
            self.is_telling.store(true, Relaxed);
            futures::future::join_all(self.untold.send_replace(BTreeSet::new()).into_iter().map(tell)).await;
            self.is_telling.store(false, Relaxed);
        }
    }

    /// A file whose label is damaged could belong anywhere in its table.
    async fn range(&self, file: &Stored) -> KeyRange {
        if file.label.get().is_none()
            && file.read_label(&*self.store.disk).await.is_ok()
            && file.has_overwritten()
        {
            tracing::warn!("{} has overwritten a shard of another segment", file.name);
            self.store.host.meters.shards_damaged.add(1);
            self.tell_owners(file, &KeyRange::default());
        }
        file.label.get().map(|label| label.range.clone()).unwrap_or_default()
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
        let [needed, undecided] = self.ask_owners(&files, |question| question).await;
        for file in
            files.iter().filter(|file| !needed.contains(&file.shard) && !undecided.contains(&file.shard))
        {
            self.store.remove(file).await;
        }
        &undecided - &needed
    }

    /// The files for which some owner said yes, and those about which one was silent.
    async fn ask_owners<C: Call<Reply = Option<Vec<bool>>>>(
        &self,
        files: &[Arc<Stored>],
        call: fn(InUse) -> C,
    ) -> [BTreeSet<ShardRef>; 2] {
        let mut map = self.control.map();
        // Only an up-to-date map can tell a dropped table from a new one.
        if files.iter().any(|file| !map.tables.contains_key(&file.table)) {
            if self.control.refresh().await.is_err() {
                return [BTreeSet::new(), files.iter().map(|file| file.shard).collect()];
            }
            map = self.control.map();
        }
        let mut questions = BTreeMap::new();
        for (count, file) in (1..).zip(files) {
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
            let shards = question.shards.clone();
            let answer = timeout(OWNER_PATIENCE, self.net.call(owner, Lane::Background, &call(question)));
            async { (shards, answer.await) }
        });
        let mut answers = futures::stream::iter(answers).buffered(64);
        while let Some((shards, answer)) = answers.next().await {
            match answer {
                Ok(Ok(Some(in_use))) if in_use.len() == shards.len() => needed
                    .extend(shards.into_iter().zip(in_use).filter_map(|(shard, used)| used.then_some(shard))),
                _ => undecided.extend(shards),
            }
        }
        [needed, undecided]
    }
}
