//! The cluster's time: the pace that every node's hybrid clock follows.
//!
//! It starts at the date when the cluster is founded, and from then on counts only the time that the cluster
//! runs. No date is read again. A node takes it along with its first map, carries it on by its monotonic clock
//! for a moment, and then compares it with its neighbours'. Every node saves it for a cold start.
//!
//! A start or a takeover asks the leader for its leap. That sends the clocks' new horizon down the feed's tree, and
//! neighbours' beats bring it to whoever missed it.
//!
//! Tokens and versions are ordered by tablets' ceilings, whatever happens here.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use lg_mux::{Lane, Net};
use lg_shard::Disk;
use lg_shard::coding::PARITY;
use lg_types::release::formats;
use lg_types::{Host, NodeId, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::feed::Feed;
use crate::placement::Ring;
use crate::protocol::calls;

const ROUND: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_millis(500);
/// How far one node's monotonic clock may carry the pace.
const LEASH: Duration = ROUND.saturating_add(PATIENCE);
/// A new run starts this far ahead, past the identities that the last can have drawn by its own pace. Joining
/// takes it past those that it drew after hearing a clock that had leapt.
const RESTART_LEAP: Duration = LEASH.saturating_add(PATIENCE);
/// While clocks are further ahead than that, this passes the last run's skew and its count of readings.
const LEAST_LEAP: Duration = Duration::from_millis(100);
/// A start waits rather than take the clocks further ahead of the pace, so that no crash loop gains time.
const START_SLACK: Duration = Duration::from_millis(4500);
/// The pace catches up with readings that are further ahead than this, which leaves room for a takeover.
const SLACK: Duration = START_SLACK.saturating_add(Duration::from_secs(1));
/// To each side on the ring. Witnesses keep those links open anyway.
const NEIGHBOURS: usize = 3;
/// A thousand handshakes at once would keep the leader from its heartbeats.
const ASKED_AT_ONCE: usize = 32;

const FILE: &str = "control/time";
const VERSION: u32 = formats::TIME.fixed() as u32;
/// How far ahead the time is saved. A cold start leaps by up to this much.
const SAVED_LEAD: Duration = Duration::from_secs(20);

calls! {
    0x240 AskTime => Reading,
}

#[derive(Serialize, Deserialize)]
pub struct AskTime;

#[derive(Serialize, Deserialize)]
pub struct Reading {
    clock: Timestamp,
    pace: Option<Timestamp>,
    horizon: Timestamp,
    saved: Option<Timestamp>,
    date: Duration,
}

/// A reading, which was taken between two instants.
struct Sample {
    reading: Reading,
    asked: Instant,
    answered: Instant,
}

pub struct Timekeeper {
    host: Arc<Host>,
    net: Net,
    disk: Arc<dyn Disk>,
    saved: Mutex<Option<Timestamp>>,
    /// Above what this node's last run can have drawn by its own pace.
    last_run: Mutex<Timestamp>,
}

impl Timekeeper {
    pub async fn start(host: Arc<Host>, net: Net, disk: Arc<dyn Disk>) -> Arc<Timekeeper> {
        // Other nodes have it too, so a file that is missing or damaged costs nothing.
        let saved = disk.read(FILE, 0, usize::MAX).await.ok().and_then(|file| decode(&file));
        let keeper =
            Arc::new(Timekeeper { host, net, disk, saved: Mutex::new(saved), last_run: Mutex::default() });
        let this = keeper.clone();
        keeper.net.serve::<AskTime>(move |_, AskTime, responder| {
            let (Host { clock, wall, .. }, saved) = (&*this.host, *this.saved.lock());
            let (pace, horizon) = (clock.pace(), clock.horizon());
            responder.reply(&Reading { clock: clock.now(), pace, horizon, saved, date: wall.now() });
        });
        keeper
    }

    /// Returns whether this node has the time, after asking `peer` if need be.
    pub async fn learn_from(&self, peer: NodeId, patience: Duration) -> bool {
        if !self.has_time() {
            self.adopt(&self.ask([peer], patience).await);
        }
        self.has_time()
    }

    /// Returns once a new leader has the time. At a cold start nobody has it, and the disks of `nodes` decide.
    pub async fn recall(&self, nodes: impl Fn() -> BTreeSet<NodeId>) {
        while !self.has_time() {
            let samples = self.ask(nodes(), 2 * PATIENCE).await;
            let readings = || samples.iter().map(|sample| &sample.reading);
            self.adopt(&samples);
            match vouched(readings().map(|reading| reading.date)) {
                _ if self.has_time() => {}
                Some(date) => {
                    let saved = readings().filter_map(|reading| reading.saved).max();
                    self.host.clock.set_pace(saved.unwrap_or(Timestamp::of_date(date)), LEASH);
                }
                None => sleep(PATIENCE / 10).await,
            }
        }
    }

    /// A reading above every one that those of `nodes` which answer have made or heard.
    pub async fn pass(&self, nodes: Vec<NodeId>) -> Timestamp {
        let hear = async |node| drop(self.ask([node], PATIENCE).await);
        futures::stream::iter(nodes).for_each_concurrent(ASKED_AT_ONCE, hear).await;
        self.host.clock.now()
    }

    /// The reading that a new run must leap to, once that is near enough.
    pub async fn approach_last_run(&self) -> Timestamp {
        let last_run = *self.last_run.lock();
        sleep(last_run.minus(START_SLACK).since(self.host.clock.pace().unwrap_or(last_run))).await;
        last_run
    }

    /// Sets the horizon by which clocks read `time` now. Returns whether that is news for the others.
    pub fn leap(&self, time: Timestamp) -> bool {
        let (known, pace) = (self.horizon(), self.host.clock.pace().unwrap_or(time));
        if time > pace {
            self.hear_horizon(time.plus(time.since(pace).min(SLACK)));
        }
        self.horizon() > known
    }

    pub fn horizon(&self) -> Timestamp {
        self.host.clock.horizon()
    }

    pub fn hear_horizon(&self, horizon: Timestamp) {
        self.host.clock.raise_horizon(horizon);
        if self.host.clock.pace().is_some_and(|pace| pace < self.least_pace()) {
            self.host.clock.set_pace(self.least_pace(), LEASH);
        }
    }

    /// Readings lie halfway to the horizon.
    fn least_pace(&self) -> Timestamp {
        self.horizon().minus(2 * SLACK)
    }

    pub async fn run(self: Arc<Self>, feed: Arc<Feed>) {
        let _ = feed.watch().wait_for(|map| map.version > 0).await;
        tokio::join!(biased; self.keep_pace(&feed), self.keep_saved());
    }

    pub fn has_saved(&self, time: Timestamp) -> bool {
        *self.saved.lock() >= Some(time)
    }

    pub async fn median_date(&self, nodes: &[NodeId]) -> Option<Duration> {
        let mut dates = Vec::from_iter(self.ask(nodes.to_vec(), PATIENCE).await.iter().map(|sample| {
            // So that it is never after the date of the question.
            sample.reading.date.saturating_sub(sample.answered - sample.asked)
        }));
        dates.sort_unstable();
        dates.get(dates.len() / 2).copied()
    }

    fn has_time(&self) -> bool {
        self.host.clock.pace().is_some()
    }

    fn adopt(&self, samples: &[Sample]) {
        if let Some(pace) = samples.iter().filter_map(|sample| sample.reading.pace).max() {
            let clock = &self.host.clock;
            self.set_pace(pace);
            *self.last_run.lock() = pace.plus(RESTART_LEAP).max(clock.now().plus(LEAST_LEAP));
        }
    }

    fn set_pace(&self, pace: Timestamp) {
        let clock = &self.host.clock;
        clock.set_pace(pace.max(self.least_pace()).max(clock.now().minus(SLACK)), LEASH);
    }

    async fn keep_pace(&self, feed: &Feed) {
        let mut rounds = interval(ROUND);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut nodes, mut neighbours) = (imbl::OrdMap::new(), Vec::new());
        loop {
            rounds.tick().await;
            if !nodes.ptr_eq(&feed.map().nodes) {
                let map = feed.map();
                neighbours = Ring::new(&map).after(self.host.node).collect();
                if neighbours.len() > 2 * NEIGHBOURS {
                    neighbours.drain(NEIGHBOURS..neighbours.len() - NEIGHBOURS);
                }
                nodes = map.nodes.clone();
            }
            let before = self.host.clock.pace();
            let samples = self.ask(neighbours.clone(), PATIENCE).await;
            // A long leap may have moved every pace since the samples were taken.
            if before >= Some(self.least_pace())
                && let Some(pace) = self.host.clock.pace().and_then(|own| agreed(own, &samples))
            {
                self.set_pace(pace);
            }
        }
    }

    async fn keep_saved(&self) {
        loop {
            let now = self.host.clock.now();
            if !self.has_saved(now.plus(SAVED_LEAD / 2)) {
                // A disk that is full or has failed is reported by the journals.
                let _ = self.save(now.plus(SAVED_LEAD)).await;
            }
            sleep(PATIENCE).await;
        }
    }

    async fn save(&self, time: Timestamp) -> io::Result<()> {
        self.disk.replace(FILE, encode(time).into()).await?;
        *self.saved.lock() = Some(time);
        Ok(())
    }

    async fn ask(&self, nodes: impl IntoIterator<Item = NodeId>, patience: Duration) -> Vec<Sample> {
        let sample = |node| async move {
            let asked = Instant::now();
            let reading = timeout(patience, self.net.call(node, Lane::Lease, &AskTime)).await.ok()?.ok()?;
            self.hear_horizon(reading.horizon);
            self.host.clock.observe(reading.clock);
            Some(Sample { reading, asked, answered: Instant::now() })
        };
        join_all(nodes.into_iter().map(sample)).await.into_iter().flatten().collect()
    }
}

/// The third highest, which two fast clocks cannot raise. `None` of fewer than three.
fn vouched<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(PARITY)
}

/// The pace nearest to this node's own that the samples allow, given their time on the way.
fn agreed(own: Timestamp, samples: &[Sample]) -> Option<Timestamp> {
    let bound = |taken: fn(&Sample) -> Instant| {
        let by_now = |sample: &Sample| Some(sample.reading.pace?.plus(taken(sample).elapsed().min(PATIENCE)));
        vouched(samples.iter().filter_map(by_now).chain([own]))
    };
    Some(own.max(bound(|sample| sample.answered)?).min(bound(|sample| sample.asked)?))
}

fn encode(time: Timestamp) -> Vec<u8> {
    let body = [&VERSION.to_le_bytes()[..], &time.0.to_le_bytes()].concat();
    [&body[..], &crc32fast::hash(&body).to_le_bytes()].concat()
}

fn decode(file: &[u8]) -> Option<Timestamp> {
    let time = Timestamp(u64::from_le_bytes(*file.get(4..)?.first_chunk()?));
    (encode(time) == file).then_some(time)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In seconds. Each sample took 0.2 s to arrive.
    fn agreed_among(own: f64, others: &[f64]) -> Option<f64> {
        let time = |seconds| Timestamp::MIN.plus(Duration::from_secs_f64(seconds));
        let sample = |&pace: &f64| Sample {
            reading: Reading {
                clock: time(pace),
                pace: Some(time(pace)),
                horizon: Timestamp::MIN,
                saved: None,
                date: Duration::ZERO,
            },
            asked: Instant::now() - Duration::from_millis(200),
            answered: Instant::now(),
        };
        let pace = agreed(time(own), &others.iter().map(sample).collect::<Vec<_>>())?;
        Some(pace.since(Timestamp::MIN).as_secs_f64())
    }

    #[tokio::test(start_paused = true)]
    async fn two_fast_nodes_move_nobody_and_are_brought_back() {
        assert_eq!(agreed_among(10.0, &[10.0, 10.0, 99.0, 99.0]), Some(10.0));
        assert_eq!(agreed_among(99.0, &[10.0, 10.0, 10.0, 99.0]), Some(10.2));
        assert_eq!(agreed_among(1.0, &[1.0, 10.0, 10.0, 10.0]), Some(10.0));
        assert_eq!(agreed_among(10.125, &[10.0, 10.0, 10.0]), Some(10.125));
        assert_eq!(agreed_among(99.0, &[99.0]), None);
    }

    #[test]
    fn a_damaged_file_gives_no_time() {
        let file = encode(Timestamp(77));
        assert_eq!((decode(&file), decode(&file[..9])), (Some(Timestamp(77)), None));
        for byte in 0..file.len() {
            let mut damaged = file.clone();
            damaged[byte] ^= 0x40;
            assert_eq!(decode(&damaged), None);
        }
    }
}
