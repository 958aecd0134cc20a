//! The nodes that answer this gateway far later than the rest, which its next joins do without.
//!
//! Late packets, or a host that takes cores away, slow a node's bulk traffic far more than its steps.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_mux::Lane;
use lg_types::cluster::NodeState;
use lg_types::{HashMap, NodeId, Timestamp};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::Engine;
use crate::site::SiteId;
use crate::straggler::ReadSteps;

/// A late node takes this many times as long to answer as most do, and longer than any that does no harm.
const RATIO: u32 = 3;
const HARMLESS: Duration = Duration::from_millis(5);
/// It must be late at so many looks in a row. It is tried again this long after the last.
const LOOKS: u32 = 2;
const REMEMBERED: Duration = Duration::from_secs(30);
/// Among fewer, to rebuild one node's files costs about as much as to wait for it.
pub const MANY_NODES: usize = 12;
/// A roll call asks each node so many times in turn, and leaves out one in so many at most.
const CALLS: u32 = 4;
const LEFT_OUT_OF: usize = 10;
const PATIENCE: Duration = Duration::from_millis(200);

/// At how many looks in a row each was late, and when last.
#[derive(Default)]
pub struct Latecomers(Mutex<HashMap<NodeId, (u32, Instant)>>);

impl Engine {
    pub(crate) fn is_large(&self) -> bool {
        self.control.map().nodes.len() >= MANY_NODES
    }

    pub(crate) fn late_nodes(&self) -> Vec<NodeId> {
        self.latecomers.among(self.control.map().nodes.len(), Instant::now())
    }

    /// The nodes that are late now. Most gateways have no recent verdict, and a short join ends before its first look.
    pub(crate) async fn roll_call(&self) -> Vec<NodeId> {
        let map = self.control.map();
        if self.host.active_version() < ReadSteps::SINCE {
            return Vec::new();
        }
        let is_asked = |node: &NodeId| map.state(*node) == NodeState::Up && *node != self.host.node;
        // A node that has no such site says so, from the threads that would run one.
        let question = ReadSteps(SiteId { run: Timestamp(0), index: 0 });
        let ask = |node| self.net.call(node, Lane::Lease, &question);
        find_late(map.nodes.keys().copied().filter(is_asked).collect(), ask).await
    }
}

/// Those that take far longer than three quarters do to answer a few times, the slowest first.
async fn find_late<F: Future>(nodes: Vec<NodeId>, ask: impl Fn(NodeId) -> F) -> Vec<NodeId> {
    let (began, ask, count) = (Instant::now(), &ask, nodes.len());
    let call = |node| async move { (node, drop(ask(node).await)) };
    let mut calls = FuturesUnordered::from_iter(nodes.iter().copied().map(call));
    let mut answers = HashMap::from_iter(nodes.into_iter().map(|node| (node, 0)));
    let mut deadline = began + PATIENCE;
    while let Ok(Some((node, ()))) = timeout_at(deadline, calls.next()).await {
        let answered = answers.entry(node).or_default();
        *answered += 1;
        if *answered < CALLS {
            calls.push(call(node));
        } else if answers.remove(&node).is_some() && answers.len() == count / 4 {
            deadline = deadline.min(began + CALLS * Latecomers::limit(began.elapsed() / CALLS));
        }
    }
    // So many say more of this node, or of the whole cluster, than of themselves.
    let mut late = if answers.len() > count / 4 { Vec::new() } else { Vec::from_iter(answers) };
    late.sort_unstable_by_key(|&(node, answered)| (answered, node));
    late.into_iter().take(count / LEFT_OUT_OF).map(|(node, _)| node).collect()
}

impl Latecomers {
    /// How long an answer may take, if most take `usual` at worst.
    pub fn limit(usual: Duration) -> Duration {
        HARMLESS.max(RATIO * usual)
    }

    pub fn note(&self, node: NodeId, is_late: bool, now: Instant) {
        let mut all = self.0.lock();
        let earlier = all.remove(&node).map_or(0, |(looks, _)| looks);
        all.extend(is_late.then_some((node, (earlier + 1, now))));
    }

    /// The latest verdicts, for a quarter of so many `nodes` at most.
    fn among(&self, nodes: usize, now: Instant) -> Vec<NodeId> {
        let all = self.0.lock();
        let mut late =
            Vec::from_iter(all.iter().filter(|(_, (looks, at))| *looks >= LOOKS && now - *at < REMEMBERED));
        late.sort_by_key(|(_, (_, at))| now - *at);
        late.into_iter().take(nodes / 4).map(|(node, _)| *node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 24 nodes, whose answers take `usual` ms, but for the first ones. With how many ms the verdict took.
    async fn late_among(first: &[u64], usual: u64) -> (Vec<u16>, u128) {
        let (began, delay) =
            (Instant::now(), |node: NodeId| *first.get(usize::from(node.0)).unwrap_or(&usual));
        let ask = |node| tokio::time::sleep(Duration::from_millis(delay(node)));
        let late = find_late((0..24).map(NodeId).collect(), ask).await;
        (late.into_iter().map(|node| node.0).collect(), began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_roll_call_names_the_few_slowest_without_waiting_for_them() {
        assert_eq!(late_among(&[4], 1).await, (vec![], 16));
        assert_eq!(late_among(&[1, 10], 1).await, (vec![1], 20));
        assert_eq!(late_among(&[11, 9000, 30, 11], 3).await, (vec![1, 2], 36));
        assert_eq!(late_among(&[20], 10).await, (vec![], 80));
        assert_eq!(late_among(&[1; 12], 9000).await, (vec![], 200));
    }

    #[test]
    fn a_node_is_left_out_for_a_while_after_two_late_looks_in_a_row() {
        let (late, now, node) = (Latecomers::default(), Instant::now(), NodeId(3));
        for is_late in [true, false, true] {
            late.note(node, is_late, now);
            assert_eq!(late.among(8, now), []);
        }
        late.note(node, true, now);
        assert_eq!(late.among(8, now), [node]);
        assert_eq!(late.among(3, now), []);
        assert_eq!(late.among(8, now + REMEMBERED), []);
    }
}
