//! How long nodes have been down, which decides when their shards are rebuilt.
//!
//! A tablet that reopens or a node that restarts must not begin that wait again, or a cluster in which something
//! keeps restarting would never rebuild. So each node keeps the times for all its tablets, and asks others for theirs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lg_mux::{Call, Lane, Net};
use lg_types::cluster::{ClusterMap, Member, NodeState};
use lg_types::{HashMap, Host, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::Config;

const ASK_EVERY: Duration = Duration::from_secs(1);
/// A zone's nodes do not return all at once. After the first, the others get this many times a lone node's wait.
const STRAGGLERS_WAIT: u32 = 3;

pub(crate) struct Absences {
    known: Mutex<HashMap<Member, Absence>>,
    node_wait: Duration,
    zone_wait: Duration,
}

/// So things stood `at` that time. Its start may lie before any instant of this machine's clock.
#[derive(Clone, Copy)]
struct Absence {
    ages: Ages,
    at: Instant,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Ages {
    down_for: Duration,
    /// Since all of its zone was last seen down with it.
    since_outage: Duration,
}

#[derive(Serialize, Deserialize)]
struct DownFor;

impl Call for DownFor {
    const METHOD: u16 = 0x311;
    type Reply = Vec<(Member, Ages)>;
}

impl Absence {
    fn from_now(ages: Ages) -> Absence {
        Absence { ages, at: Instant::now() }
    }

    fn ages(&self) -> Ages {
        let now = |age: Duration| age.saturating_add(self.at.elapsed());
        Ages { down_for: now(self.ages.down_for), since_outage: now(self.ages.since_outage) }
    }
}

pub(super) fn is_absent(state: NodeState) -> bool {
    matches!(state, NodeState::Down | NodeState::Stalled)
}

impl Absences {
    pub fn new(config: &Config) -> Absences {
        Absences {
            known: Mutex::default(),
            node_wait: config.rebuild_after,
            zone_wait: config.rebuild_zone_after,
        }
    }

    fn of(&self, map: &ClusterMap, node: NodeId) -> Option<Ages> {
        let node = map.nodes.get(&node).filter(|node| is_absent(node.state))?;
        self.known.lock().get(&node.member()).map(Absence::ages)
    }

    /// `None` unless the node is down, or its disk has stalled.
    pub fn down_for(&self, map: &ClusterMap, node: NodeId) -> Option<Duration> {
        self.of(map, node).map(|ages| ages.down_for)
    }

    /// Whether the node is down with all of its zone, which is still expected back. Rebuilding a zone moves a third of
    /// all data, and needs half as much disk again.
    pub fn is_with_its_zone(&self, map: &ClusterMap, node: NodeId) -> bool {
        self.of(map, node).is_some_and(|ages| self.awaits_zone(ages))
    }

    fn awaits_zone(&self, ages: Ages) -> bool {
        ages.since_outage < STRAGGLERS_WAIT * self.node_wait.max(ASK_EVERY) && ages.down_for < self.zone_wait
    }

    /// Follows the map. While it waits for a node, it asks others whether they know better.
    pub async fn track(
        self: Arc<Self>,
        host: Arc<Host>,
        net: Net,
        mut maps: watch::Receiver<Arc<ClusterMap>>,
    ) {
        let served = self.clone();
        net.serve(move |_, DownFor, responder| responder.reply(&served.all()));
        let mut turns = interval(ASK_EVERY);
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let map = maps.borrow_and_update().clone();
            self.note(&map);
            let is_waiting =
                self.all().iter().any(|&(_, ages)| ages.down_for < self.node_wait || self.awaits_zone(ages));
            let nodes_change = async { maps.wait_for(|next| !next.nodes.ptr_eq(&map.nodes)).await.is_ok() };
            tokio::select! { biased;
                is_running = nodes_change => if !is_running { return },
                _ = turns.tick(), if is_waiting => self.ask_another(&host, &net, &map),
            }
        }
    }

    fn all(&self) -> Vec<(Member, Ages)> {
        self.known.lock().iter().map(|(member, absence)| (*member, absence.ages())).collect()
    }

    fn note(&self, map: &ClusterMap) {
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        map.nodes.values().for_each(|node| zones.entry(map.zone(node.id)).or_default().push(node));
        let is_zoned = map.is_zoned();
        zones.retain(|_, nodes| {
            let down = || nodes.iter().filter(|node| node.state == NodeState::Down);
            // One that fails while the others are in maintenance has failed alone.
            let failed = down().filter(|node| !map.placement.maintenance.contains_key(&node.id));
            is_zoned
                && down().count() > 1
                && failed.count() != 1
                && !nodes.iter().any(|node| node.state.is_live())
        });
        let mut known = self.known.lock();
        let down = map.nodes.values().filter(|node| is_absent(node.state)).map(|node| {
            let new = Ages { down_for: Duration::ZERO, since_outage: Duration::MAX };
            let mut ages = known.get(&node.member()).map_or(new, Absence::ages);
            if zones.contains_key(&map.zone(node.id)) {
                ages.since_outage = Duration::ZERO;
            }
            (node.member(), Absence::from_now(ages))
        });
        *known = down.collect();
    }

    fn ask_another(self: &Arc<Self>, host: &Host, net: &Net, map: &ClusterMap) {
        let others = map.nodes.values().filter(|node| node.state.is_live() && node.id != host.node);
        let others = Vec::from_iter(others.map(|node| node.id));
        let Some(nth) = (host.random() as usize).checked_rem(others.len()) else { return };
        let this = self.clone();
        net.call_then(others[nth], Lane::Commit, &DownFor, move |theirs| {
            for (member, theirs) in theirs.unwrap_or_default() {
                this.known.lock().entry(member).and_modify(|absence| {
                    let own = absence.ages();
                    *absence = Absence::from_now(Ages {
                        down_for: own.down_for.max(theirs.down_for),
                        since_outage: own.since_outage.min(theirs.since_outage),
                    });
                });
            }
        });
    }
}
