//! Whether an accused node is down, free of I/O.
//!
//! A wrong verdict costs only a takeover, but a loaded machine must not cause them. So the leader never
//! takes a witness's word alone: it probes the accused itself, also through voters and witnesses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, Member};
use tokio::time::Instant;

use crate::MIN_NODES;
use crate::protocol::Accuse;

/// Witnesses repeat themselves several times in this.
const TESTIMONY_LASTS: Duration = Duration::from_millis(400);
/// How long the leader's probe may go unanswered, with two accusers and with one.
const WITH_TWO: Duration = Duration::from_millis(100);
const WITH_ONE: Duration = Duration::from_millis(1000);
/// How long two witnesses must insist if the accused does answer a probe. The transport nearly always
/// finds them a detour sooner.
const PARTIAL_PARTITION: Duration = Duration::from_secs(4);
/// A node that is back this soon after its verdict was only slow.
const FALSE_ALARM: Duration = Duration::from_secs(2);
/// Several such nodes in this time mean that machines are overloaded, and takeovers would add to that.
/// A probe then gets [`WHILE_WARY`] longer.
const WARY_FOR: Duration = Duration::from_secs(60);
const WARY_FROM: usize = 3;
const WHILE_WARY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Probe {
    Answered,
    Refused,
    /// A later run of the node answered, and has not managed to join.
    Restarted,
    /// The connection broke, which proves nothing.
    Lost,
}

#[derive(Default)]
pub struct Court {
    cases: BTreeMap<NodeId, Case>,
    convicted: BTreeMap<NodeId, Instant>,
    false_alarms: BTreeMap<NodeId, Instant>,
}

struct Case {
    member: Member,
    /// Who has spoken lately, when, and whether they found it silent.
    accusers: BTreeMap<NodeId, (Instant, bool)>,
    /// Since when two or more have found it silent.
    several_since: Option<Instant>,
    unanswered_since: Option<Instant>,
    probing: bool,
    last_probe: Option<Probe>,
}

impl Court {
    pub fn is_idle(&self) -> bool {
        self.cases.is_empty()
    }

    /// Returns whether to probe the accused now.
    pub fn accuse(
        &mut self,
        map: &ClusterMap,
        by: NodeId,
        &Accuse { member, silent }: &Accuse,
        now: Instant,
    ) -> bool {
        if !map.is_live(member) || !is_live(map, by) {
            return false;
        }
        self.cases.retain(|_, case| map.is_live(case.member));
        let case = self.cases.entry(member.node).or_insert_with(|| Case {
            member,
            several_since: None,
            accusers: BTreeMap::new(),
            unanswered_since: None,
            probing: false,
            last_probe: None,
        });
        case.accusers.insert(by, (now, silent));
        case.unanswered_since.get_or_insert(now);
        !std::mem::replace(&mut case.probing, true)
    }

    pub fn probed(&mut self, member: Member, probe: Probe) {
        if let Some(case) = self.cases.get_mut(&member.node).filter(|case| case.member == member) {
            (case.probing, case.last_probe) = (false, Some(probe));
            case.unanswered_since.take_if(|_| probe == Probe::Answered);
        }
    }

    /// The run of `node` that was declared down has come back.
    pub fn returned(&mut self, node: NodeId, now: Instant) {
        if self.convicted.remove(&node).is_some_and(|at| now - at <= FALSE_ALARM) {
            self.false_alarms.insert(node, now);
        }
    }

    /// The next node to declare down, and why. The most accused goes first, since the word of a node
    /// that is down no longer counts: when two sides accuse each other, the smaller one loses.
    /// A leader that has been stalling itself waits longer by `allowance`. The nodes of an `outage` have been probed
    /// already, and need no accuser.
    pub fn verdict(
        &mut self,
        map: &ClusterMap,
        outage: &[Member],
        allowance: Duration,
        now: Instant,
    ) -> Option<(NodeId, String)> {
        if let Some(member) = outage.iter().find(|member| map.is_live(**member)) {
            self.convicted.insert(member.node, now);
            return Some((member.node, "no node of its zone answers".into()));
        }
        self.cases.retain(|_, case| {
            case.accusers.retain(|by, (at, _)| now - *at < TESTIMONY_LASTS && is_live(map, *by));
            let several = case.accusers.values().filter(|(_, silent)| *silent).count() >= 2;
            case.several_since = several.then(|| case.several_since.unwrap_or(now));
            map.is_live(case.member) && !case.accusers.is_empty()
        });
        self.false_alarms.retain(|_, at| now - *at < WARY_FOR);
        // A zone that was away for a moment is one alarm, and no sign of overload.
        let alarms = BTreeSet::from_iter(self.false_alarms.keys().map(|node| map.zone(*node).ok_or(node)));
        let grace = allowance / 4 + if alarms.len() >= WARY_FROM { WHILE_WARY } else { Duration::ZERO };
        let can_spare_one = || map.nodes.values().filter(|node| node.state.is_live()).count() > MIN_NODES;
        let guilty = self.cases.values().filter_map(|case| {
            let unanswered = case.unanswered_since.map_or(Duration::ZERO, |since| now - since);
            let agreed = case.several_since.map_or(Duration::ZERO, |since| now - since);
            let finding = match case.last_probe {
                Some(Probe::Refused) => "its connection was refused",
                Some(Probe::Restarted) if unanswered >= WITH_TWO => "it has restarted and not rejoined",
                _ if unanswered.min(agreed) >= WITH_TWO + grace || unanswered >= WITH_ONE + grace => {
                    "it does not answer the leader"
                }
                _ if agreed >= PARTIAL_PARTITION + grace && can_spare_one() => {
                    "they have found no way round to it"
                }
                _ => return None,
            };
            Some((case, finding))
        });
        let (case, finding) = guilty.max_by_key(|(case, _)| case.accusers.len())?;
        let accusers: Vec<_> = case.accusers.keys().map(NodeId::to_string).collect();
        let node = case.member.node;
        self.cases.remove(&node);
        self.convicted.insert(node, now);
        Some((node, format!("witnesses lost it (nodes {}), and {finding}", accusers.join(", "))))
    }
}

fn is_live(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_some_and(|node| node.state.is_live())
}
