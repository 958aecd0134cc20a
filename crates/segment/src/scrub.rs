//! When a store rereads its files, so that none goes unchecked for longer than the period.
//!
//! A file may be first in one pass and last in the next. So a pass speeds up to end within a third of the period,
//! and a rest takes a twelfth at most, which leaves a quarter to spare. Time that the node was down counts too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::protocol::ScrubProgress;
use crate::store::{Bookmark, Store, Stored};
use crate::{Config, SegmentId, ShardRef};

/// After each chunk while nothing is urgent, which makes 20 MiB a second.
pub(crate) const SCRUB_PAUSE: Duration = Duration::from_millis(25);

pub(crate) struct Scrubber {
    store: Arc<Store>,
    period: Duration,
    rest: Duration,
    state: Mutex<State>,
    requested: Notify,
}

struct State {
    /// Every file has been checked or written since.
    checked_since: Instant,
    pass: Option<Pass>,
    /// In this run of the node.
    bytes_read: u64,
    requests: BTreeMap<u64, Request>,
    last_request: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Pass {
    began: Instant,
    next: SegmentId,
    bytes_left: u64,
}

/// How things stood when an operator asked for a scrub.
struct Request {
    made: Instant,
    bytes_read: u64,
    bytes_stored: u64,
    damaged: u64,
    ever_damaged: u64,
}

impl State {
    /// Only a pass that begins after a request meets it.
    fn is_requested(&self) -> bool {
        self.last_request.is_some_and(|made| self.checked_since < made)
    }
}

impl Scrubber {
    pub async fn start(store: Arc<Store>, config: &Config) -> Arc<Scrubber> {
        let (period, bookmark) = (config.scrub_period, store.bookmark().await);
        let (now, today) = (Instant::now(), store.host.wall.now());
        // A date in the future tells nothing, so the files may be due.
        let instant = |date| now - today.checked_sub(Duration::from_secs(date)).unwrap_or(period);
        let unfinished = bookmark.as_ref().and_then(|bookmark| bookmark.unfinished);
        let state = Mutex::new(State {
            checked_since: bookmark.map_or(now, |bookmark| instant(bookmark.checked_since)),
            pass: unfinished.map(|(began, next)| Pass { began: instant(began), next, bytes_left: 0 }),
            bytes_read: 0,
            requests: BTreeMap::new(),
            last_request: None,
        });
        let rest = config.scrub_rest.min(period / 12);
        let scrubber = Arc::new(Scrubber { store, period, rest, state, requested: Notify::new() });
        scrubber.publish();
        scrubber
    }

    /// `check` reads one file, with the given pause after each chunk.
    pub async fn run<F: Future<Output = ()>>(&self, check: impl Fn(ShardRef, Duration) -> F) {
        let mut rest = self.rest / 6;
        loop {
            self.save().await;
            self.rest(std::mem::replace(&mut rest, self.rest)).await;
            self.pass(&check).await;
        }
    }

    async fn rest(&self, rest: Duration) {
        let end = (Instant::now() + rest).min(self.state.lock().checked_since + self.period * 5 / 12);
        let is_free = |state: &State| state.pass.is_none() && !state.is_requested();
        while is_free(&self.state.lock()) && timeout_at(end, self.requested.notified()).await.is_ok() {}
    }

    async fn pass<F: Future<Output = ()>>(&self, check: impl Fn(ShardRef, Duration) -> F) {
        let fresh = Pass { began: Instant::now(), next: SegmentId(0), bytes_left: 0 };
        let Pass { began, next, .. } = self.state.lock().pass.unwrap_or(fresh);
        let deadline = (began + self.period / 3).min(self.state.lock().checked_since + self.period * 3 / 4);
        let all = self.store.files.load_full();
        let files = || all.range(ShardRef { segment: next, position: 0 }..).map(|(_, file)| file);
        let (mut bytes_left, mut chunks_left) =
            files().fold((0, 0), |(bytes, chunks), file| (bytes + file.len, chunks + file.chunks()));
        let mut saved = Instant::now();
        for file in files() {
            self.state.lock().pass = Some(Pass { began, next: file.shard.segment, bytes_left });
            self.publish();
            // Or a node that restarts more often than a pass takes would never finish one.
            if saved.elapsed() >= self.rest / 30 {
                self.save().await;
                saved = Instant::now();
            }
            check(file.shard, self.pause(deadline, chunks_left)).await;
            (bytes_left, chunks_left) = (bytes_left - file.len, chunks_left - file.chunks());
            self.state.lock().bytes_read += file.len;
        }
        let mut state = self.state.lock();
        (state.checked_since, state.pass) = (began, None);
        drop(state);
        self.publish();
    }

    /// Half of the time is left for the reads. Where they need more, the pauses shrink to nothing.
    fn pause(&self, deadline: Instant, chunks_left: u64) -> Duration {
        if self.state.lock().is_requested() {
            return Duration::ZERO;
        }
        let share = deadline.duration_since(Instant::now()).as_millis() as u64 / 2 / chunks_left.max(1);
        SCRUB_PAUSE.min(Duration::from_millis(share))
    }

    async fn save(&self) {
        let date = |instant: Instant| self.store.host.wall.now().saturating_sub(instant.elapsed()).as_secs();
        let bookmark = {
            let State { checked_since, pass, .. } = &*self.state.lock();
            let unfinished = pass.map(|pass| (date(pass.began), pass.next));
            Bookmark { checked_since: date(*checked_since), unfinished }
        };
        self.store.set_bookmark(bookmark).await;
    }

    /// For `status` and the metrics.
    fn publish(&self) {
        let (state, files) = (self.state.lock(), self.store.files.load());
        let segment = state.pass.map_or(SegmentId(0), |pass| pass.next);
        let next = files.range(ShardRef { segment, position: 0 }..).chain(files.iter()).next();
        self.store.host.meters.set_scrub(
            state.checked_since,
            next.map(|(_, file)| file.name.clone()),
            self.period,
        );
    }

    pub fn knows(&self, id: u64) -> bool {
        self.state.lock().requests.contains_key(&id)
    }

    pub fn request(&self, id: u64, uncounted: &BTreeSet<ShardRef>) -> ScrubProgress {
        let ever_damaged = self.store.host.meters.shards_damaged.get();
        let State { checked_since, pass, bytes_read, requests, last_request } = &mut *self.state.lock();
        let request = requests.entry(id).or_insert_with(|| {
            self.requested.notify_one();
            let total =
                |of: &dyn Fn(&Stored) -> u64| self.store.files.load().values().map(|file| of(file)).sum();
            Request {
                made: *last_request.insert(Instant::now()),
                bytes_read: *bytes_read,
                bytes_stored: total(&|file| file.len),
                damaged: total(&|file| {
                    (file.damaged.load(Relaxed) && !uncounted.contains(&file.shard) || file.has_overwritten())
                        .into()
                }),
                ever_damaged,
            }
        });
        let is_done = *checked_since >= request.made;
        let bytes_left = match pass {
            _ if is_done => 0,
            Some(pass) if pass.began >= request.made => pass.bytes_left,
            _ => pass.map_or(0, |pass| pass.bytes_left) + request.bytes_stored,
        };
        let damaged = request.damaged + ever_damaged - request.ever_damaged;
        ScrubProgress { is_done, bytes_read: *bytes_read - request.bytes_read, bytes_left, damaged }
    }
}
