//! The nodes that answer this gateway far later than the rest, which its next joins do without.
//!
//! Late packets, or a host that takes cores away, slow a node's bulk traffic far more than its steps.

use std::time::Duration;

use lg_types::{HashMap, NodeId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Engine;

/// A late node takes this many times as long to answer as most do, and longer than any that does no harm.
const RATIO: u32 = 3;
const HARMLESS: Duration = Duration::from_millis(5);
/// It must be late at so many looks in a row. It is tried again this long after the last.
const LOOKS: u32 = 2;
const REMEMBERED: Duration = Duration::from_secs(30);

/// At how many looks in a row each was late, and when last.
#[derive(Default)]
pub struct Latecomers(Mutex<HashMap<NodeId, (u32, Instant)>>);

impl Engine {
    pub(crate) fn late_nodes(&self) -> Vec<NodeId> {
        self.latecomers.among(self.control.map().nodes.len(), Instant::now())
    }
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
