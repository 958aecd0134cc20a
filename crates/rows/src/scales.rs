//! This node's part in balancing disks: it tells control where its tablets' shards lie, and asks before each move.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lg_types::cluster::{ClusterMap, Control, Holdings, Levels, Member, NodeState, Offer, Permit};
use lg_types::{Host, NodeId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Config;

const REPORT_EVERY: Duration = Duration::from_millis(500);
/// A report grows with the cluster, and they all go to the leader.
const REST_PER_NODE: Duration = Duration::from_millis(10);
/// With nothing to say, a node still reports at one turn in this many. The leader may be new, or the levels changed.
const IDLE_TURNS: u64 = 8;
/// How long a store is offered no shard after it has failed to take one.
const REFUSAL_LASTS: Duration = Duration::from_secs(30);

pub(crate) struct Scales {
    control: Arc<dyn Control>,
    balance_after: Duration,
    state: Mutex<State>,
    /// A report that overtook a permit would undo its count.
    asking: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    total: Holdings,
    /// While the disks are uneven: since when, and the latest levels.
    uneven: Option<(Instant, Arc<Levels>)>,
    /// Since when each node has been up. One that keeps failing is not filled only to be rebuilt.
    up: BTreeMap<NodeId, (Member, Instant)>,
    refusals: BTreeMap<NodeId, Instant>,
}

/// One tablet's part of the total, for as long as it is kept.
pub(crate) struct Account {
    scales: Arc<Scales>,
    holdings: Mutex<Arc<Holdings>>,
}

impl Scales {
    pub fn new(control: Arc<dyn Control>, config: &Config) -> Arc<Scales> {
        let (state, asking) = Default::default();
        Arc::new(Scales { control, balance_after: config.balance_after, state, asking })
    }

    pub fn open_account(self: &Arc<Self>) -> Arc<Account> {
        Arc::new(Account { scales: self.clone(), holdings: Mutex::default() })
    }

    pub fn total(&self) -> Holdings {
        self.state.lock().total.clone()
    }

    /// `None` unless the disks have been uneven for a while.
    pub fn uneven_levels(&self) -> Option<Arc<Levels>> {
        let (since, levels) = self.state.lock().uneven.clone()?;
        (since.elapsed() >= self.balance_after).then_some(levels)
    }

    pub fn is_steady(&self, store: NodeId) -> bool {
        self.state.lock().up.get(&store).is_some_and(|(_, since)| since.elapsed() >= self.balance_after)
    }

    pub fn note_refusal(&self, store: NodeId) {
        self.state.lock().refusals.insert(store, Instant::now());
    }

    pub fn has_refused(&self, store: NodeId) -> bool {
        self.state.lock().refusals.get(&store).is_some_and(|at| at.elapsed() < REFUSAL_LASTS)
    }

    pub async fn report_forever(self: Arc<Self>, host: Arc<Host>, disk_bytes: u64) {
        let mut told = Holdings::default();
        for turn in u64::from(host.node.0).. {
            sleep(REPORT_EVERY + REST_PER_NODE * self.control.map().nodes.len() as u32).await;
            let (map, is_due) = (self.control.map(), turn % IDLE_TURNS == 0);
            self.note_nodes(&map);
            if !map.is_live(Member { node: host.node, boot: host.boot }) {
                continue;
            }
            let _alone = self.asking.lock().await;
            let total = self.total();
            let is_curious = total.tablets > 0 && (is_due || self.state.lock().uneven.is_some());
            if (is_curious || total != told || !map.placement.knows_disk(host.node, disk_bytes))
                && let Ok(levels) = self.control.weigh(disk_bytes, total.clone()).await
            {
                let uneven = &mut self.state.lock().uneven;
                let since = uneven.as_ref().map_or_else(Instant::now, |(since, _)| *since);
                (*uneven, told) = (levels.map(|levels| (since, Arc::new(levels))), total);
            }
        }
    }

    fn note_nodes(&self, map: &ClusterMap) {
        let known = &mut self.state.lock().up;
        let up = map.nodes.values().filter(|node| node.state == NodeState::Up).map(|node| {
            let same_run = known.get(&node.id).filter(|(run, _)| *run == node.member());
            (node.id, same_run.copied().unwrap_or_else(|| (node.member(), Instant::now())))
        });
        *known = up.collect();
    }
}

impl Account {
    pub fn set(&self, holdings: Arc<Holdings>) {
        let mut own = self.holdings.lock();
        if !Arc::ptr_eq(&own, &holdings) {
            let total = &mut self.scales.state.lock().total;
            total.add(&own, -1);
            total.add(&holdings, 1);
            *own = holdings;
        }
    }

    /// A move that control permits counts as done until the next [`Account::set`].
    pub async fn ask_to_move(&self, offers: Vec<Offer>) -> Option<Permit> {
        let _alone = self.scales.asking.lock().await;
        let permit = self.scales.control.ask_to_move(offers).await.ok()??;
        let change = Holdings::of_move(permit.offer.from, permit.offer.to, permit.offer.bytes);
        Arc::make_mut(&mut self.holdings.lock()).add(&change, 1);
        self.scales.state.lock().total.add(&change, 1);
        Some(permit)
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.set(Arc::default());
    }
}
