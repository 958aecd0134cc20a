//! Whether a log can go on, judged from the map, from refusals and from its progress.

use std::sync::Arc;

use lg_shard::coding::{PARITY, SHARDS};
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, LogRef, Member, NodeInfo, NodeState};

use crate::Health;
use crate::channel::Kind;

/// Counted in scans, not time, so that a node which was itself paused does not blame its stores.
const STUCK_AFTER_SCANS: u32 = 5;
/// A zone that is silent for this long is given up on, even before the map says that it is down.
const CROWD_AFTER_SCANS: u32 = 3;
/// A whole group has a spare for each loss that the code survives.
const SEATS: usize = SHARDS + PARITY;
const CROWDED: &str = "its log may have three shards in one zone, since two stores of another did not answer";

pub(crate) struct Monitor {
    log: LogRef,
    /// The members that were already draining when the log began. A new epoch would not shed them.
    draining: Vec<NodeId>,
    /// For saving and for confirming: how far it was at the last scan, and for how many it has waited there.
    waits: [(u64, u32); 2],
    /// How many stores a new epoch would have that this log cannot use: members' new runs, and nodes for the seats
    /// that are empty or whose members are draining.
    recruits: usize,
    /// By the map, too few of some zone's members are left to hold its shards.
    lacks_a_zone: bool,
    is_crowded: bool,
    worn: Option<String>,
    stuck: Option<Health>,
    ended: Option<String>,
}

impl Monitor {
    pub fn new(log: &LogRef, map: &ClusterMap) -> Monitor {
        let is_draining =
            |node: &NodeId| map.nodes.get(node).is_some_and(|info| info.state == NodeState::Draining);
        let draining = log.members.iter().map(|member| member.node).filter(is_draining).collect();
        Monitor {
            log: log.clone(),
            draining,
            waits: [(0, 0); 2],
            recruits: 0,
            lacks_a_zone: false,
            is_crowded: false,
            worn: None,
            stuck: None,
            ended: None,
        }
    }

    pub fn health(&self) -> Health {
        match (&self.ended, &self.stuck, &self.worn) {
            (Some(why), ..) => Health::Ended(why.clone()),
            (_, Some(stuck), _) => stuck.clone(),
            (.., Some(why)) => Health::Worn(why.clone()),
            _ if self.is_crowded => Health::Crowded(CROWDED.to_owned()),
            _ => Health::Sound,
        }
    }

    pub fn recruits(&self) -> usize {
        self.recruits
    }

    /// Whether to take a spare from another zone, which is better than to stop.
    pub fn may_crowd(&self) -> bool {
        self.lacks_a_zone || self.waits[Kind::Append as usize].1 >= CROWD_AFTER_SCANS
    }

    /// Only a new epoch spreads the records again.
    pub fn set_crowded(&mut self, do_all_zones_answer: bool) {
        self.is_crowded = true;
        if do_all_zones_answer && !self.lacks_a_zone {
            self.worn.get_or_insert_with(|| CROWDED.to_owned());
        }
    }

    pub fn has_ended(&self) -> bool {
        self.ended.is_some()
    }

    pub fn end(&mut self, why: String) {
        self.ended.get_or_insert(why);
    }

    /// Only the map can wear a log. A store's word that it restarted comes sooner, but an epoch opened
    /// before the map shows that would name the old run again.
    pub fn consult(&mut self, map: &ClusterMap) {
        let mut left = self.log.members.len();
        let is_unused =
            |node: &&Arc<NodeInfo>| node.state.is_up_or_slow() && !self.log.members.contains(&node.member());
        let unused = map.nodes.values().filter(is_unused).take(SEATS).count();
        for &Member { node, boot } in &self.log.members {
            let (change, is_gone) = match map.nodes.get(&node).map(|info| (info.state, info.boot)) {
                None | Some((NodeState::Lost | NodeState::Removed, _)) => ("was removed", true),
                Some((_, current)) if current != boot => ("restarted", true),
                Some((NodeState::Draining, _)) if !self.draining.contains(&node) => ("is draining", false),
                Some(_) => continue,
            };
            left -= usize::from(is_gone);
            self.worn.get_or_insert_with(|| format!("node {node}, which holds its log, {change}"));
        }
        let is_draining =
            |member: &&Member| map.is_live(**member) && map.state(member.node) == NodeState::Draining;
        let staying = left - self.log.members.iter().filter(is_draining).count();
        self.recruits = unused.min(SEATS.saturating_sub(staying));
        self.lacks_a_zone = !self.log.trios.can_spread(self.log.seats(|member| map.is_live(member)));
        if left < SHARDS {
            self.end(format!("its log needs {SHARDS} stores, and has {left}"));
        }
    }

    /// Takes how far one kind of work has come, or `None` if none is waiting. Returns whether it is stuck.
    pub fn scan(&mut self, kind: usize, waiting_at: Option<u64>) -> bool {
        let (reached, scans) = &mut self.waits[kind];
        *scans = if waiting_at == Some(*reached) { scans.saturating_add(1) } else { 0 };
        *reached = waiting_at.unwrap_or(u64::MAX);
        *scans >= STUCK_AFTER_SCANS
    }

    pub fn set_stuck(&mut self, stuck: Option<Health>) {
        self.stuck = stuck;
    }
}
