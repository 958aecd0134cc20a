//! A node's cached map, and how it stays current.
//!
//! The leader pushes each delta down a tree two levels deep. A node that misses one notices, from the
//! next delta or from a neighbour's beat, and fetches what it lacks from whoever is ahead.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lg_mux::{Call, Lane, Net};
use lg_types::cluster::{ClusterMap, Member, NodeState};
use lg_types::release::Version;
use lg_types::{Host, NodeId, Timestamp};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::Exit;
use crate::delta::{Delta, Edit};
use crate::history::{History, Mark};
use crate::identity::Identity;
use crate::lateness::Lateness;
use crate::pace::PaceMeter;
use crate::packed::{self, Packed};
use crate::pages::{self, FetchPage, Pages};
use crate::protocol::{Fetch, Reign, Spread, Update};
use crate::time::Timekeeper;

/// The leader sends to at most this many nodes, each of which passes the delta on to its share.
const FAN_OUT: usize = 32;
/// Recent deltas are kept up to this many edits. A node further behind gets the whole map.
const HISTORY_EDITS: usize = 4096;
/// A map of 100,000 tablets is about 15 MB.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// The forms in which a delta is spread.
trait Cargo: Clone {
    fn delta(&self) -> Option<Arc<Delta>>;
    /// A renewal for a moving tablet needs the latest map, at the gateway and at both owners. On the commit lane, a
    /// notification waits for every large write before it.
    fn lane(&self) -> Lane;
}

impl Cargo for Arc<Delta> {
    fn delta(&self) -> Option<Arc<Delta>> {
        Some(self.clone())
    }

    fn lane(&self) -> Lane {
        if packed::is_small(self) { Lane::Lease } else { Lane::Commit }
    }
}

impl Cargo for Packed<Arc<Delta>> {
    fn delta(&self) -> Option<Arc<Delta>> {
        self.unpack()
    }

    fn lane(&self) -> Lane {
        Packed::lane(self)
    }
}

pub struct Feed {
    host: Arc<Host>,
    net: Net,
    pub identity: Arc<Identity>,
    /// A node that has a map has the time, so it issues nothing without.
    pub time: Arc<Timekeeper>,
    fatal: watch::Sender<Option<Exit>>,
    map: watch::Sender<Arc<ClusterMap>>,
    /// The latest map that this node has had, in this run or an earlier one.
    seen: Mutex<Mark>,
    reign: watch::Sender<Option<Reign>>,
    /// Raised when the map seems stale and no neighbour says so.
    pub doubts: Notify,
    /// Raised when a peer takes this node for removed. It can then fetch no map that would say so.
    pub barred: Notify,
    /// The nodes of a zone that this voter finds wholly silent, until one answers or all are down.
    pub outage: watch::Sender<Vec<Member>>,
    /// When a neighbour or a voter last answered. `None` until the first neighbour has.
    heard: Mutex<Option<Instant>>,
    lateness: Mutex<Lateness>,
    pub pace: Arc<PaceMeter>,
    recent: Mutex<Recent>,
    /// The peers being fetched from. There may be several, so that a paused one holds nothing up.
    fetching: Mutex<Vec<NodeId>>,
    /// The last map encoded for others, as many ask for the same one after a cold start.
    encoded: tokio::sync::Mutex<(u64, Bytes)>,
}

#[derive(Default)]
struct Recent {
    deltas: VecDeque<Arc<Delta>>,
    edits: usize,
}

impl Feed {
    pub fn start(
        host: Arc<Host>,
        net: Net,
        identity: Arc<Identity>,
        time: Arc<Timekeeper>,
        fatal: watch::Sender<Option<Exit>>,
    ) -> Arc<Feed> {
        let feed = Arc::new(Feed {
            host,
            net,
            identity,
            time,
            fatal,
            map: watch::Sender::default(),
            seen: Mutex::default(),
            reign: watch::Sender::default(),
            doubts: Notify::new(),
            barred: Notify::new(),
            outage: watch::Sender::default(),
            heard: Mutex::default(),
            lateness: Mutex::default(),
            pace: Arc::default(),
            recent: Mutex::default(),
            fetching: Mutex::default(),
            encoded: tokio::sync::Mutex::default(),
        });
        feed.serve_spreads::<Arc<Delta>>();
        feed.serve_spreads::<Packed<Arc<Delta>>>();
        let this = feed.clone();
        feed.net.serve::<Fetch>(move |_, Fetch { have }, responder| {
            let this = this.clone();
            tokio::spawn(async move { responder.reply(&this.update_from(have).await) });
        });
        let (this, pages) = (feed.clone(), Arc::new(Pages::default()));
        feed.net.serve(move |from, request: FetchPage, responder| {
            let (this, pages) = (this.clone(), pages.clone());
            tokio::spawn(async move {
                if request.offset == 0 {
                    pages.begin(from, &request, this.update_from(request.have).await);
                }
                responder.reply(&pages.page(from, &request));
            });
        });
        feed
    }

    fn serve_spreads<D: Cargo>(self: &Arc<Self>)
    where
        Spread<D>: Call,
    {
        let this = self.clone();
        self.net.serve(move |from, mut spread: Spread<D>, _| {
            // Until then, the sender could be of any cluster.
            let Some(delta) = this.identity.get().and_then(|_| spread.delta.delta()) else { return };
            this.learn(spread.reign);
            this.time.hear_horizon(spread.horizon);
            if spread.mark.has_era_of(this.seen()) {
                this.offer(&delta);
            }
            this.notice(from, delta.version());
            // A node without a map knows nobody's address.
            if this.version() == 0 {
                return;
            }
            let (others, lane) = (std::mem::take(&mut spread.others), spread.delta.lane());
            others.into_iter().for_each(|node| this.net.notify(node, lane, &spread));
        });
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    pub fn version(&self) -> u64 {
        self.map.borrow().version
    }

    /// The cached map, and the deltas that led to it from `version`, if they are all still kept.
    pub fn since(&self, version: u64) -> (Arc<ClusterMap>, Option<Vec<Arc<Delta>>>) {
        let (recent, map) = (self.recent.lock(), self.map());
        let deltas: Vec<_> = recent.deltas.iter().filter(|delta| delta.base >= version).cloned().collect();
        let are_all = deltas.first().map_or(map.version <= version, |first| first.base == version);
        (map, are_all.then_some(deltas))
    }

    pub fn seen(&self) -> Mark {
        *self.seen.lock()
    }

    /// Says, before there is any map, what an earlier run saw.
    pub fn recall(&self, seen: Mark) {
        *self.seen.lock() = seen;
    }

    pub fn watch(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.map.subscribe()
    }

    pub fn reign(&self) -> Option<Reign> {
        *self.reign.borrow()
    }

    pub fn watch_reign(&self) -> watch::Receiver<Option<Reign>> {
        self.reign.subscribe()
    }

    pub fn learn(&self, reign: Reign) {
        self.reign.send_if_modified(|known| *known < Some(reign) && known.replace(reign) != Some(reign));
    }

    pub fn hear_neighbour(&self) {
        *self.heard.lock() = Some(Instant::now());
    }

    pub fn hear_voter(&self) {
        self.heard.lock().iter_mut().for_each(|heard| *heard = Instant::now());
    }

    /// Zero for a node that has no neighbours yet, since nothing would show that it hears again.
    pub fn silence(&self) -> Duration {
        self.heard.lock().map_or(Duration::ZERO, |heard| heard.elapsed())
    }

    pub fn woke_late(&self, by: Duration) {
        self.lateness.lock().woke(by, Instant::now());
        self.pace.woke(by, Instant::now(), || self.host.thread_time(), || self.host.start_sleeper());
    }

    pub fn note_queue(&self, queue: Duration) {
        self.lateness.lock().queue = queue;
    }

    /// How much longer to wait for others. A node that waits for a core itself expects that they do too.
    pub fn allowance(&self) -> Duration {
        self.lateness.lock().allowance()
    }

    /// The part of that which repeated stalls explain, or a queue on its link. A node that is merely busy has none.
    pub fn stall_allowance(&self) -> Duration {
        self.lateness.lock().for_stalls()
    }

    /// Sends a committed delta to every live node. An empty one only announces the leader and its horizon.
    pub fn spread(&self, reign: Reign, delta: Arc<Delta>) {
        match self.should_pack(&delta) {
            true => self.spread_as(reign, &delta, Packed::new(&delta)),
            false => self.spread_as(reign, &delta, delta.clone()),
        }
    }

    pub fn should_pack(&self, value: &impl Serialize) -> bool {
        self.host.active_version() >= packed::SINCE && !packed::is_small(value)
    }

    fn spread_as<D: Cargo>(&self, reign: Reign, delta: &Delta, cargo: D)
    where
        Spread<D>: Call,
    {
        let map = self.map();
        let others = map.nodes.values().filter(|node| node.state.is_live() && node.id != self.host.node);
        let mut nodes: Vec<NodeId> = others.map(|node| node.id).collect();
        // The first ones relay. Another zone may be lost, with verdicts still to come.
        nodes.sort_by_cached_key(|node| map.zone(*node) != map.zone(self.host.node));
        let (lane, horizon) = (cargo.lane(), self.time.horizon());
        let spread = |others| Spread { reign, delta: cargo.clone(), mark: Mark::of(&map), horizon, others };
        for (first, relay) in nodes.iter().enumerate().take(FAN_OUT) {
            // Neighbours get different relays, so those of a dead one catch up at the next beat.
            let others = nodes.iter().skip(first + FAN_OUT).step_by(FAN_OUT).copied().collect();
            self.net.notify(*relay, lane, &spread(others));
        }
        // A node that it removes can no longer fetch it.
        for edit in &delta.edits {
            if let Edit::Node(node) = edit
                && node.state == NodeState::Removed
            {
                self.net.notify(node.id, lane, &spread(Vec::new()));
            }
        }
    }

    /// Has every live node's clock pass `time`, and returns the horizon that does so.
    pub fn spread_leap(&self, reign: Reign, time: Timestamp) -> Timestamp {
        if self.time.leap(time) {
            self.spread(reign, Arc::new(Delta { base: self.version(), ..Delta::default() }));
        }
        self.time.horizon()
    }

    /// Applies a committed delta if it is the next one. A node starts from a whole map, never by replay.
    pub fn offer(&self, delta: &Arc<Delta>) {
        let mut recent = self.recent.lock();
        let mut map = ClusterMap::clone(&self.map());
        if map.version == 0 || !delta.apply(&mut map) {
            return;
        }
        recent.edits += delta.edits.len();
        recent.deltas.push_back(delta.clone());
        while recent.edits > HISTORY_EDITS && recent.deltas.len() > 8 {
            recent.edits -= recent.deltas.pop_front().map_or(0, |old| old.edits.len());
        }
        self.publish(map);
    }

    /// Stores delete what the map does not name, so no other cluster's may ever get here, nor one that has
    /// lost a change.
    pub fn install(&self, map: &ClusterMap) {
        let mut recent = self.recent.lock();
        let is_own = map.cluster.is_some() && map.cluster == self.identity.get();
        if is_own && map.version > self.version() && History::of(map).includes(self.seen()) {
            *recent = Recent::default();
            self.publish(map.clone());
        }
    }

    /// Has this node write `version` from now on, which must be committed. If it cannot, the node stops.
    pub fn activate(&self, version: Version) -> bool {
        if let Err(outdated) = self.host.release.admit(version) {
            self.fatal.send_replace(Some(Exit::Failed(outdated.to_string())));
            return false;
        }
        if self.host.activate(version) {
            tracing::info!("version {version} is active");
            self.net.set_versions(self.host.versions());
        }
        true
    }

    fn publish(&self, map: ClusterMap) {
        self.host.set_finalized(map.finalized());
        if !self.activate(map.active) {
            return;
        }
        // Addresses come first, since whoever sees the new map may call a new node at once.
        for change in self.map().nodes.diff(&map.nodes) {
            if let imbl::ordmap::DiffItem::Add(_, node)
            | imbl::ordmap::DiffItem::Update { new: (_, node), .. } = change
            {
                self.net.set_address(node.id, &node.peer_addr);
                self.net.set_barred(node.id, node.state == NodeState::Removed);
            }
        }
        *self.seen.lock() = Mark::of(&map);
        self.host.set_timeline(map.timeline.clone());
        self.map.send_replace(Arc::new(map));
    }

    /// Starts catching up if `peer`, which has `version`, is ahead.
    pub fn notice(self: &Arc<Self>, peer: NodeId, version: u64) {
        let (have, mut fetching) = (self.version(), self.fetching.lock());
        let most_at_once = if have == 0 { 1 } else { 2 };
        if version <= have || fetching.contains(&peer) || fetching.len() >= most_at_once {
            return;
        }
        fetching.push(peer);
        let this = self.clone();
        tokio::spawn(async move {
            this.fetch(peer).await;
            this.fetching.lock().retain(|other| *other != peer);
        });
    }

    /// Returns once the cached map has reached `version`, which one of `peers` has or soon will.
    pub async fn reach(self: &Arc<Self>, peers: [NodeId; 2], version: u64) {
        let (mut map, mut peers) = (self.watch(), peers.into_iter().cycle());
        // The delta is usually on its way already.
        let mut patience = Duration::from_millis(10);
        while timeout(patience, map.wait_for(|map| map.version >= version)).await.is_err() {
            peers.next().into_iter().for_each(|peer| self.notice(peer, version));
            patience = (patience * 2).min(Duration::from_millis(200));
        }
    }

    async fn fetch(&self, peer: NodeId) {
        if !self.time.learn_from(peer, FETCH_TIMEOUT).await {
            return;
        }
        let have = Mark::of(&self.map());
        // No lease waits for a node's first map, and a thousand may ask for theirs at once.
        let update = if have.version > 0 && self.host.active_version() >= FetchPage::SINCE {
            pages::fetch(&self.net, peer, have, self.host.random(), FETCH_TIMEOUT).await
        } else {
            timeout(FETCH_TIMEOUT, self.net.call(peer, Lane::Commit, &Fetch { have }))
                .await
                .ok()
                .and_then(Result::ok)
        };
        match update {
            Some(Update::Deltas(deltas)) => deltas.iter().for_each(|delta| self.offer(delta)),
            Some(Update::Whole(bytes)) => {
                if let Ok(map) = self.host.blocking(move || postcard::from_bytes(&bytes)).await {
                    self.install(&map);
                }
            }
            None => {}
        }
    }

    async fn update_from(&self, have: Mark) -> Update {
        if !History::of(&self.map()).includes(have) {
            return Update::Deltas(Vec::new());
        }
        if let (_, Some(missing)) = self.since(have.version) {
            return Update::Deltas(missing);
        }
        let mut encoded = self.encoded.lock().await;
        let map = self.map();
        if encoded.0 != map.version {
            *encoded = (map.version, self.host.blocking(move || crate::delta::encode(&*map)).await);
        }
        Update::Whole(encoded.1.clone())
    }
}
