//! Spells in which a node may be down without a rebuild. They end by the cluster's time, so no restart prolongs one.

use std::time::Duration;

use lg_types::cluster::{NodeState, PlacementEdit};
use lg_types::{NodeId, Timestamp};
use tokio::time::Instant;

use super::Term;

/// Data has less redundancy meanwhile, so a slip of the operator's must not last for weeks.
const LONGEST: Duration = Duration::from_secs(24 * 3600);
/// The cluster's time moves by less than this when clocks are only brought into step.
const LEAST_LEAP: Duration = Duration::from_secs(10);

impl Term {
    pub(super) fn set_maintenance(&mut self, node: NodeId, length: Option<Duration>) -> Result<(), String> {
        self.is_member(node)?;
        if length > Some(LONGEST) {
            return Err("maintenance may last up to 24 hours; for longer, drain the node".into());
        }
        if length.is_some() && self.planner.map().state(node) == NodeState::Lost {
            return Err(format!("node {node} is declared lost; `drain --cancel` ends its removal"));
        }
        let now = self.allow_for_leap();
        let until = length.map(|length| now.plus(length));
        self.planner.place(PlacementEdit::Maintenance(node, until));
        Ok(())
    }

    pub(super) fn end_maintenance(&mut self) {
        let now = self.allow_for_leap();
        for (node, until) in self.planner.map().placement.maintenance.clone() {
            if until <= now || self.planner.map().state(node).is_written_off() {
                tracing::info!("node {node}'s maintenance has ended");
                self.planner.place(PlacementEdit::Maintenance(node, None));
            }
        }
    }

    /// A restore moves the cluster's time on, and the spells' ends must move with it. Returns that time.
    fn allow_for_leap(&mut self) -> Timestamp {
        let now = self.leader.cluster_time();
        if let Some((looked, then)) = self.last_time.replace((Instant::now(), now))
            && let leap = now.since(then).saturating_sub(looked.elapsed())
            && leap > LEAST_LEAP
        {
            for (node, until) in self.planner.map().placement.maintenance.clone() {
                self.planner.place(PlacementEdit::Maintenance(node, Some(until.plus(leap))));
            }
        }
        now
    }
}
