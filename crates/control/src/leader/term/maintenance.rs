//! Spells in which a node may be down without a rebuild. They end by the cluster's time, so no restart prolongs one.

use std::time::Duration;

use lg_types::NodeId;
use lg_types::cluster::{NodeState, PlacementEdit};

use super::Term;

/// Data has less redundancy meanwhile, so a slip of the operator's must not last for weeks.
const LONGEST: Duration = Duration::from_secs(24 * 3600);

impl Term {
    pub(super) fn set_maintenance(&mut self, node: NodeId, length: Option<Duration>) -> Result<(), String> {
        self.is_member(node)?;
        if length > Some(LONGEST) {
            return Err("maintenance may last up to 24 hours; for longer, drain the node".into());
        }
        if length.is_some() && self.planner.map().state(node) == NodeState::Lost {
            return Err(format!("node {node} is declared lost; `drain --cancel` ends its removal"));
        }
        let until = length.map(|length| self.leader.cluster_time().plus(length));
        self.planner.place(PlacementEdit::Maintenance(node, until));
        Ok(())
    }

    pub(super) fn end_maintenance(&mut self) {
        for (node, until) in self.planner.map().placement.maintenance.clone() {
            if until <= self.leader.cluster_time() || self.planner.map().state(node).is_written_off() {
                tracing::info!("node {node}'s maintenance has ended");
                self.planner.place(PlacementEdit::Maintenance(node, None));
            }
        }
    }
}
