//! What `status` says. The leader asks every owner afresh, so a clean bill of health is never stale.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lg_mux::{Lane, Responder};
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, Health, NodeState};
use tokio::time::{sleep, timeout};

use super::Leader;
use crate::MIN_NODES;
use crate::placement::Ring;
use crate::protocol::{Answer, Inspect, Inspected, Outcome, Reports, Request};
use crate::raft::VOTERS;

const INSPECT_TIMEOUT: Duration = Duration::from_millis(950);
/// Past this many kinds of problem, the rest are only counted.
const MAX_PROBLEMS: usize = 20;

impl Leader {
    pub(super) async fn inspect(&self, request: Request, responder: Responder<Outcome>) {
        let map = self.feed.map();
        let owners: BTreeSet<_> = map.tablets().map(|tablet| tablet.owner.node).collect();
        let ask = |node: NodeId| {
            self.net.call(
                node,
                Lane::Commit,
                &Inspect { version: if owners.contains(&node) { map.version } else { 0 } },
            )
        };
        let linked: BTreeSet<_> = self.net.links().await.into_iter().map(|link| link.peer).collect();
        let live = map.nodes.values().filter(|node| node.state.is_live()).map(|node| node.id);
        let mut asking = Vec::new();
        for (index, node) in live.enumerate() {
            // A thousand handshakes at once would keep the leader from its heartbeats.
            if !linked.contains(&node) && index % 4 == 3 {
                sleep(Duration::from_millis(1)).await;
            }
            asking.push(timeout(INSPECT_TIMEOUT, ask(node)).map(move |answer| (node, answer)));
        }
        let answers = join_all(asking).await;
        let by_owner: BTreeMap<_, _> =
            answers.into_iter().filter_map(|(node, a)| Some((node, a.ok()?.ok()?))).collect();
        // A leader that has lost its majority must not report an old map as healthy.
        if timeout(INSPECT_TIMEOUT, self.confirm()).await.is_err() {
            return;
        }
        let (leader, version) = (self.host.node, map.version);
        let summarize = move || {
            let current = map
                .tablets()
                .filter_map(|t| Some((t.id, by_owner.get(&t.owner.node)?.tablets.get(&t.id)?.clone())));
            let reports: Reports = current.collect();
            match request {
                Request::Reports => Answer::Reports(reports),
                _ => Answer::Health(assess(leader, &map, &reports, &by_owner)),
            }
        };
        let answer = self.host.blocking(summarize).await;
        responder.reply(&Outcome { reign: self.reign(), version, answer });
    }
}

fn assess(
    leader: NodeId,
    map: &ClusterMap,
    reports: &Reports,
    answered: &BTreeMap<NodeId, Inspected>,
) -> Health {
    let mut troubled = BTreeMap::<String, usize>::new();
    let mut in_use = BTreeSet::new();
    for tablet in map.tablets() {
        let (owner, report) = (tablet.owner.node, reports.get(&tablet.id));
        let members = tablet.log.iter().flat_map(|log| &log.members);
        let stores = report.iter().flat_map(|report| &report.stores).copied();
        in_use.extend(members.clone().map(|member| member.node).chain(stores.clone()).chain([owner]));
        let lost_log =
            members.clone().find(|member| !map.is_live(**member) || !answered.contains_key(&member.node));
        let trouble = if let Some(trouble) = report.and_then(|report| report.trouble.clone()) {
            trouble
        } else if !tablet.is_open() {
            format!("being taken over by node {owner}")
        } else if report.is_none() {
            format!("no word from the owner, node {owner}")
        } else if let Some(member) = lost_log {
            format!("log shards on node {}, which is away or has restarted", member.node)
        } else if let Some(store) = stores.clone().find(|store| !answered.contains_key(store)) {
            format!("segment shards on node {store}, which is away")
        } else {
            continue;
        };
        *troubled.entry(trouble).or_default() += 1;
    }

    let disk = |(node, answer): (&NodeId, &Inspected)| {
        Some(format!("node {node}: {}", answer.disk_trouble.as_ref()?))
    };
    let disks: Vec<_> = answered.iter().filter_map(disk).collect();
    let mut problems = Vec::new();
    if answered.len() < MIN_NODES {
        problems.push(format!("only {} nodes answer, and a write needs {MIN_NODES}", answered.len()));
    } else if answered.len() - disks.len() < MIN_NODES {
        problems.push(format!("fewer than {MIN_NODES} disks take writes"));
    } else if map.tables.is_empty() {
        problems.push("the cluster is still being founded".into());
    }
    let unlisted: usize = troubled.values().skip(MAX_PROBLEMS).sum();
    let tablets = |count: usize| format!("{count} tablet{}", if count == 1 { "" } else { "s" });
    problems
        .extend(troubled.iter().take(MAX_PROBLEMS).map(|(why, count)| format!("{}: {why}", tablets(*count))));
    problems.extend((unlisted > 0).then(|| format!("{} with other problems", tablets(unlisted))));
    Health {
        leader,
        problems,
        troubled_tablets: troubled.values().sum(),
        notes: disks.into_iter().chain(notes(map, &in_use)).collect(),
    }
}

fn notes(map: &ClusterMap, in_use: &BTreeSet<NodeId>) -> Vec<String> {
    let mut notes = Vec::new();
    for node in map.nodes.values() {
        let id = node.id;
        notes.extend(match node.state {
            NodeState::Down => Some(format!("node {id} is down")),
            NodeState::Draining if in_use.contains(&id) || map.voters.contains(&id) => {
                Some(format!("node {id} is draining"))
            }
            NodeState::Draining => Some(Health::drained(id)),
            _ => None,
        });
    }
    let ring = Ring::new(map);
    let groups: BTreeSet<_> = map.tablets().map(|tablet| &tablet.group).collect();
    let crowding = groups.into_iter().map(|group| ring.crowding(group)).max().unwrap_or(0);
    if crowding > 2 {
        notes.push(format!(
            "losing one machine could lose data: {crowding} stores of one group share a machine"
        ));
    } else if ring.crowding(&map.voters) > VOTERS / 2 {
        notes.push("losing one machine could stop takeovers: most voters share a machine".into());
    } else if crowding == 2 {
        notes.push("data survives the loss of one machine, but not of two".into());
    }
    notes
}
