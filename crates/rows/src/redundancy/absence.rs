//! How long nodes have been down, which decides when their shards are rebuilt.
//!
//! A tablet that reopens or a node that restarts must not begin that wait again, or a cluster in which something
//! keeps restarting would never rebuild. So each node keeps the times for all its tablets, and asks others for theirs.

use std::sync::Arc;
use std::time::Duration;

use lg_mux::{Call, Lane, Net};
use lg_types::cluster::{ClusterMap, Member, NodeState};
use lg_types::{HashMap, Host, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval};

const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Absences(Mutex<HashMap<Member, Absence>>);

/// It had `lasted` so long `at` that time. Its start may lie before any instant of this machine's clock.
#[derive(Clone, Copy)]
struct Absence {
    lasted: Duration,
    at: Instant,
}

#[derive(Serialize, Deserialize)]
struct DownFor;

impl Call for DownFor {
    const METHOD: u16 = 0x311;
    type Reply = Vec<(Member, Duration)>;
}

impl Absence {
    fn from_now(lasted: Duration) -> Absence {
        Absence { lasted, at: Instant::now() }
    }

    fn length(&self) -> Duration {
        self.lasted.saturating_add(self.at.elapsed())
    }
}

impl Absences {
    /// `None` unless the node is down.
    pub fn down_for(&self, map: &ClusterMap, node: NodeId) -> Option<Duration> {
        let node = map.nodes.get(&node).filter(|node| node.state == NodeState::Down)?;
        self.0.lock().get(&node.member()).map(Absence::length)
    }

    /// Follows the map. While an absence is shorter than `wait`, it asks others whether they know better.
    pub async fn track(
        self: Arc<Self>,
        host: Arc<Host>,
        net: Net,
        mut maps: watch::Receiver<Arc<ClusterMap>>,
        wait: Duration,
    ) {
        let served = self.clone();
        net.serve(move |_, DownFor, responder| responder.reply(&served.lengths()));
        let mut turns = interval(ASK_EVERY);
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let map = maps.borrow_and_update().clone();
            self.note(&map);
            let is_waiting = self.lengths().iter().any(|(_, length)| *length < wait);
            let nodes_change = async { maps.wait_for(|next| !next.nodes.ptr_eq(&map.nodes)).await.is_ok() };
            tokio::select! { biased;
                is_running = nodes_change => if !is_running { return },
                _ = turns.tick(), if is_waiting => self.ask_another(&host, &net, &map),
            }
        }
    }

    fn lengths(&self) -> Vec<(Member, Duration)> {
        self.0.lock().iter().map(|(member, absence)| (*member, absence.length())).collect()
    }

    fn note(&self, map: &ClusterMap) {
        let (mut known, new) = (self.0.lock(), Absence::from_now(Duration::ZERO));
        let down = map.nodes.values().filter(|node| node.state == NodeState::Down).map(|node| node.member());
        *known = down.map(|member| (member, known.get(&member).copied().unwrap_or(new))).collect();
    }

    fn ask_another(self: &Arc<Self>, host: &Host, net: &Net, map: &ClusterMap) {
        let others = map.nodes.values().filter(|node| node.state.is_live() && node.id != host.node);
        let others = Vec::from_iter(others.map(|node| node.id));
        let Some(nth) = (host.random() as usize).checked_rem(others.len()) else { return };
        let this = self.clone();
        net.call_then(others[nth], Lane::Commit, &DownFor, move |theirs| {
            for (member, length) in theirs.unwrap_or_default() {
                this.0
                    .lock()
                    .entry(member)
                    .and_modify(|own| *own = Absence::from_now(own.length().max(length)));
            }
        });
    }
}
