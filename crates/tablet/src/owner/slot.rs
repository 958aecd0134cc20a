//! Where a tablet lives between events, and where requests wait while it opens, moves or splits.

use std::sync::Arc;
use std::time::Duration;

use lg_log::{Health, Progress};
use lg_rows::Fetch;
use lg_types::cluster::{ClusterMap, Loss, MIN_NODES, Service, TabletInfo, TabletReport, Wish};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::Node;
use crate::job::{Job, JobId};
use crate::ops::disks_full;
use crate::tablet::Tablet;

/// Past this, requests for a tablet that is not serving go back to their gateways, which try again.
const MAX_HELD: usize = 65_536;

/// The log calls itself stuck after half a second, and control wants to hear of a second.
const STALL: Duration = Duration::from_millis(500);
/// A long link starts with a small window, so the first bulk on it takes up to this many round trips more.
const STALL_ROUND_TRIPS: u32 = 20;
/// A log shows progress only by whole records. This is twice what the largest sends to its stores.
const STALL_BYTES: u64 = 384 << 10;

/// A log that is stuck for less may only be slow.
const STOPPED: Duration = Duration::from_secs(5);

/// Control repeats a wish for as long as it means it.
const WISH_TERM: Duration = Duration::from_secs(2);

pub struct Slot {
    /// As of the start of its epoch.
    pub info: Arc<TabletInfo>,
    state: Mutex<State>,
    /// The timer was set for too late.
    sooner: Notify,
    /// Something may have come up for the tasks that look after the tablet.
    chores: Notify,
    /// Someone has begun to wait for a lease, or for another holder.
    waits: Notify,
}

#[derive(Default)]
struct State {
    tablet: Option<Tablet>,
    /// `None` while serving, and after closing.
    held: Option<Vec<Box<dyn Job>>>,
    /// `None` while the timer is awake.
    timer: Option<Instant>,
    /// Why it cannot open or save, and since when.
    trouble: Option<(String, Instant)>,
    /// Why it cannot open, if that is for want of shards, and the map by which that was judged.
    lost_log: Option<(Loss, Arc<ClusterMap>)>,
    /// What control last asked of it, and when.
    wish: Option<(Wish, Instant)>,
}

impl Slot {
    pub fn new(info: Arc<TabletInfo>) -> Slot {
        let state = Mutex::new(State { held: Some(Vec::new()), ..State::default() });
        Slot { info, state, sooner: Notify::new(), chores: Notify::new(), waits: Notify::new() }
    }

    pub fn submit(self: &Arc<Self>, mut job: Box<dyn Job>) {
        let mut state = self.state.lock();
        // Asked for now, so that the round trip overlaps the wait for the tablet to open.
        if let Some(tablet) = state.tablet.as_ref().filter(|_| state.held.is_some() && job.op().renews) {
            job.progress().ticket = Some(tablet.saving.confirm());
        }
        match &mut state.held {
            Some(held) if held.len() < MAX_HELD => held.push(job),
            Some(_) => {}
            None => drop(self.run(&mut state, |tablet| tablet.submit(job))),
        }
    }

    /// `None` if the tablet is not here yet, or no longer.
    pub fn with<T>(self: &Arc<Self>, event: impl FnOnce(&mut Tablet) -> T) -> Option<T> {
        self.run(&mut self.state.lock(), event)
    }

    /// For the tablet's own task, which drops what it is doing when the slot closes.
    pub async fn on<T>(self: &Arc<Self>, event: impl FnOnce(&mut Tablet) -> T) -> T {
        match self.with(event) {
            Some(result) => result,
            None => std::future::pending().await,
        }
    }

    /// Returns once all that is logged so far is saved and has taken effect.
    pub async fn settled(self: &Arc<Self>) {
        if self.on(Tablet::settled).await.await.is_err() {
            std::future::pending().await
        }
    }

    /// Tries `check` now, at every tick, and whenever the map changes for this tablet or for a node.
    pub async fn until<T>(&self, mut check: impl FnMut() -> Option<T>) -> T {
        loop {
            let chores = self.chores.notified();
            if let Some(found) = check() {
                return found;
            }
            chores.await;
        }
    }

    pub async fn waits_changed(&self) {
        self.waits.notified().await;
    }

    pub fn map_changed(&self) {
        self.chores.notify_waiters();
    }

    pub fn hear(&self, wish: Wish) {
        self.state.lock().wish = Some((wish, Instant::now()));
        self.chores.notify_waiters();
    }

    pub fn wish(&self) -> Option<Wish> {
        let state = self.state.lock();
        state.wish.as_ref().filter(|(_, heard)| heard.elapsed() < WISH_TERM).map(|(wish, _)| wish.clone())
    }

    pub fn is_serving(&self) -> bool {
        let state = self.state.lock();
        state.held.is_none() && state.tablet.is_some()
    }

    /// Builds the tablet under the lock, so that its log's first report finds it here.
    pub fn install(self: &Arc<Self>, build: impl FnOnce(Box<dyn Fn(&Progress) + Send + Sync>) -> Tablet) {
        let slot = Arc::downgrade(self);
        let mut state = self.state.lock();
        state.trouble = None;
        state.tablet = Some(build(Box::new(move |progress| {
            if let Some(slot) = slot.upgrade() {
                slot.observe(progress);
            }
        })));
    }

    /// Starts serving, first the requests that were held.
    pub fn open(self: &Arc<Self>) {
        let mut state = self.state.lock();
        let held = state.held.take().unwrap_or_default();
        self.run(&mut state, |tablet| {
            tablet.open();
            held.into_iter().for_each(|job| tablet.submit(job));
        });
    }

    /// Stops serving, and holds new requests until the map says where to send them.
    pub fn pause(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.held = Some(Vec::new());
        self.run(&mut state, |tablet| {
            tablet.save_true_counts();
            tablet.stop();
        });
    }

    /// Sends every request away.
    pub fn close(&self) -> Option<Tablet> {
        std::mem::take(&mut *self.state.lock()).tablet
    }

    pub fn set_trouble(&self, why: String) {
        self.state.lock().set_trouble(Some(&why));
    }

    pub fn clear_trouble(&self) {
        self.state.lock().set_trouble(None);
    }

    pub fn set_lost_log(&self, loss: Option<Loss>, map: Arc<ClusterMap>) {
        self.state.lock().lost_log = loss.map(|loss| (loss, map));
    }

    pub(super) fn report(&self, node: &Node, map: &ClusterMap) -> TabletReport {
        let state = self.state.lock();
        let stall = STALL + STALL_ROUND_TRIPS * node.net.round_trip() + node.net.time_to_send(STALL_BYTES);
        let stalled = state.trouble.as_ref().is_some_and(|(_, since)| since.elapsed() >= stall);
        let trouble = state.trouble.as_ref().map(|(why, _)| why.clone());
        let Some(tablet) = &state.tablet else {
            let trouble = trouble.or_else(|| Some("it is changing owner".into()));
            let current = state.lost_log.as_ref().filter(|(_, then)| then.nodes == map.nodes);
            return TabletReport {
                trouble,
                stalled,
                service: state.service(&self.info, map),
                loss: current.map(|(loss, _)| loss.clone()),
                ..TabletReport::default()
            };
        };
        let worn = || match tablet.saving.health() {
            Health::Crowded(why) | Health::Worn(why) | Health::Full(why) => Some(why.clone()),
            _ if tablet.is_forfeited() => {
                Some("it has lost rows, and `accept-loss` has yet to finish".into())
            }
            _ => tablet.cannot_flush.then(|| format!("it takes no more rows: {}", disks_full().message)),
        };
        // Until the map names this log, another recovery could find an older manifest than this one did.
        let is_open = node.current(&self.info).is_some_and(|info| info.is_open());
        TabletReport {
            requests_per_second: tablet.load.per_second,
            bytes: tablet.rows.bytes(),
            fullness: node.fullness(map, &self.info, tablet),
            last_key: tablet.rows.last_key(),
            trouble: trouble.or_else(worn).or_else(|| tablet.rows.trouble(map)),
            stalled,
            service: state.service(&self.info, map),
            stores: (is_open && tablet.rows.is_audited(map)).then(|| tablet.stores()),
            stores_of_snapshots: tablet.stores_of_snapshots(map),
            crowding: tablet.rows.crowding(map),
            zone_crowding: tablet.rows.zone_crowding(map),
            loss: tablet.loss(self, map),
        }
    }

    /// The one timer for all of a tablet's leases, waits and chores.
    pub async fn keep_time(self: &Arc<Self>) -> std::convert::Infallible {
        loop {
            self.state.lock().timer = None;
            if self.with(Tablet::tick) == Some(true) {
                self.chores.notify_waiters();
            }
            let next = {
                let mut state = self.state.lock();
                let idle = || Some(Instant::now() + crate::time::IDLE_TICK);
                state.timer = state.tablet.as_ref().map_or_else(idle, Tablet::next_tick);
                state.timer
            };
            let Some(next) = next else {
                tokio::task::yield_now().await;
                continue;
            };
            tokio::select! {
                biased;
                () = self.sooner.notified() => {}
                () = sleep_until(next) => {}
            }
        }
    }

    fn observe(self: &Arc<Self>, progress: &Progress) {
        let mut state = self.state.lock();
        state.set_trouble(match &progress.health {
            Health::Stuck(why) | Health::Ended(why) => Some(why),
            // Not a stall, since another owner could not even open it.
            Health::Sound | Health::Crowded(_) | Health::Worn(_) | Health::Full(_) => None,
        });
        self.run(&mut state, |tablet| tablet.observe(progress));
    }

    fn fetch(self: Arc<Self>, job: JobId, fetch: Fetch) {
        tokio::spawn(async move {
            let fetched = fetch.run().await;
            self.with(|tablet| tablet.fetched(job, fetched));
        });
    }

    fn run<T>(self: &Arc<Self>, state: &mut State, event: impl FnOnce(&mut Tablet) -> T) -> Option<T> {
        let tablet = state.tablet.as_mut()?;
        let had_changed = tablet.locks.has_changed_waits();
        let result = tablet.event(event);
        if !had_changed && tablet.locks.has_changed_waits() {
            self.waits.notify_one();
        }
        for (job, fetch) in tablet.parked.fetches.drain(..) {
            self.clone().fetch(job, fetch);
        }
        if state.timer.take_if(|timer| tablet.next_tick().is_none_or(|next| next < *timer)).is_some() {
            self.sooner.notify_one();
        }
        Some(result)
    }
}

impl State {
    fn service(&self, info: &TabletInfo, map: &ClusterMap) -> Service {
        let is_stuck = self.trouble.as_ref().is_some_and(|(_, since)| since.elapsed() >= STOPPED);
        match self.tablet.as_ref().map(|tablet| tablet.saving.health()) {
            Some(Health::Full(_)) => Service::Full,
            Some(_) if self.held.is_none() && !is_stuck => Service::Running,
            None if self.lost_log.is_some() => Service::Stopped,
            _ if info.group.iter().filter(|node| map.state(**node).is_live()).count() < MIN_NODES => {
                Service::Stopped
            }
            _ => Service::Delayed,
        }
    }

    fn set_trouble(&mut self, why: Option<&String>) {
        let since = self.trouble.take().map(|(_, since)| since);
        self.trouble = why.map(|why| (why.clone(), since.unwrap_or_else(Instant::now)));
    }
}
