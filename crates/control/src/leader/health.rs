//! What `status` says. The leader asks every owner afresh, so a clean bill of health is never stale.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use lg_mux::{Lane, Responder};
use lg_types::cluster::{Health, NodePlan, NodeState};
use lg_types::{NodeId, list};
use tokio::time::{Instant, sleep_until, timeout};

use super::census::{Census, INSPECT_TIMEOUT};
use super::departure::Finding;
use super::{Leader, domains};
use crate::protocol::{Answer, Inspected, Outcome, Recency, Request};
use crate::raft::voters_of;
use crate::reach::OutOfReach;
use crate::{MIN_NODES, releases, vitals};

/// Past this many kinds of problem, the rest are only counted.
const MAX_PROBLEMS: usize = 20;
/// Inspections begin this far apart for each node that they ask, so that no number of askers overloads the leader.
const GAP_A_NODE: Duration = Duration::from_millis(2);
/// An asker that has waited for a second asks again.
const LONGEST_GAP: Duration = Duration::from_millis(400);

/// By what is asked for: a survey of some recency, or else the health.
pub(super) type Inspections = BTreeMap<Option<Recency>, NextInspection>;

#[derive(Default)]
pub(super) struct NextInspection {
    not_before: Option<Instant>,
    askers: Vec<Responder<Outcome>>,
}

impl Leader {
    /// One inspection serves all who asked for its kind before it began.
    pub(super) async fn inspect(self: Arc<Self>, request: Request, asker: Responder<Outcome>) {
        let kind = if let Request::Survey(recency) = request { Some(recency) } else { None };
        let not_before = {
            let mut inspections = self.inspections.lock();
            let next = inspections.entry(kind).or_default();
            next.askers.push(asker);
            if next.askers.len() > 1 {
                return;
            }
            next.not_before
        };
        if let Some(time) = not_before.filter(|time| *time > Instant::now()) {
            sleep_until(time).await;
        }
        let gap = LONGEST_GAP.min(GAP_A_NODE * self.feed.map().nodes.len() as u32);
        let next = NextInspection { not_before: Some(Instant::now() + gap), askers: Vec::new() };
        let begun = self.inspections.lock().insert(kind, next).unwrap_or_default();
        let Some(outcome) = self.find_out(request, kind.unwrap_or(Recency::SinceVersion)).await else {
            return;
        };
        for asker in begun.askers {
            asker.reply(&outcome);
            // A large survey takes long to encode.
            tokio::task::yield_now().await;
        }
    }

    async fn find_out(self: Arc<Self>, request: Request, recency: Recency) -> Option<Outcome> {
        let voters = voters_of(&self.raft);
        let lagging = async {
            let map = self.feed.map();
            let is_asked = |node: &NodeId| matches!(request, Request::Health) && map.state(*node).is_live();
            self.lagging(&voters.iter().copied().filter(is_asked).collect(), INSPECT_TIMEOUT).await
        };
        let census = async {
            let census = match request {
                Request::Health => self.take_census_of_health(recency).await,
                _ => self.take_full_census(recency).await,
            };
            let cuts = if let Request::Health = request { self.cuts(&census).await } else { Vec::new() };
            (census, cuts)
        };
        let ((census, cuts), lagging) = join(census, lagging).await;
        // A leader that has lost its majority must not report an old map as healthy.
        timeout(INSPECT_TIMEOUT, self.confirm()).await.ok()?;
        let (this, version) = (self.clone(), census.map.version);
        let summarize = move || match request {
            Request::Survey(_) => Answer::Survey(census.survey()),
            _ => {
                let mut health = assess(this.host.node, &census);
                health.problems.extend(weak_voters(&census, voters, &lagging));
                health.problems.extend(stopped_disks(&census));
                health.problems.extend(domains::problems(&census));
                health.problems.extend(cuts);
                let vitals =
                    census.answers.iter().map(|(node, answer)| (*node, answer.vitals.clone())).collect();
                vitals::assess(&this.host, &vitals, &mut health);
                health.notes.extend(
                    this.absences(&census).chain(held_by_snapshots(&census)).chain(domains::notes(&census)),
                );
                health.notes.extend(releases::note(&census.map));
                this.describe_shards(&census.map, &mut health);
                Answer::Health(health)
            }
        };
        let answer = self.host.blocking(summarize).await;
        Some(Outcome { reign: self.reign(), version, answer })
    }

    /// A problem for each node that has no way to some others, although the leader hears them all.
    async fn cuts(&self, Census { answers, .. }: &Census) -> Vec<String> {
        let ask = async |node: NodeId| {
            let answer = timeout(INSPECT_TIMEOUT, self.net.call(node, Lane::Commit, &OutOfReach));
            let mut peers = answer.await.ok()?.ok()?;
            peers.retain(|peer| answers.contains_key(peer));
            (!peers.is_empty())
                .then(|| format!("node {node} has no way to {}, not even through another", list(peers)))
        };
        join_all(answers.keys().copied().map(ask)).await.into_iter().flatten().take(MAX_PROBLEMS).collect()
    }

    /// A note on each node that is away, set aside or on its way out.
    fn absences(&self, census: &Census) -> impl Iterator<Item = String> {
        let map = &census.map;
        map.nodes.values().filter_map(move |node| {
            let (id, finding) = (node.id, self.departures.lock().finding(node));
            // A draining node is still a last resort for shards, so an old proof is not enough.
            let is_used = || {
                map.voters.contains(&id)
                    || census.answers.values().any(|answer| answer.condition.writing_to.contains(&id))
                    || map.tablets().any(|tablet| census.depends(tablet, id) == Some(true))
            };
            let left = match finding {
                Finding::Tablets { left, .. } => format!("; {} may still need it", tablets(left)),
                Finding::Unproved | Finding::Free => String::new(),
            };
            Some(match (node.state, node.plan) {
                (NodeState::Removed, _) => return None,
                (_, NodePlan::Leave) if map.takes_shards(node) => {
                    format!(
                        "node {id} is not removed until {MIN_NODES} others are up, and takes shards meanwhile"
                    )
                }
                (state, NodePlan::Leave) => {
                    format!("node {id} is {}, and being removed{left}", state.as_str())
                }
                (_, NodePlan::Drain) if finding == Finding::Free && !is_used() => Health::drained(id),
                (NodeState::Down, _) => format!("node {id} is down{left}"),
                (NodeState::Slow, _) => {
                    format!("node {id} is far slower than the others, and is set aside until it has kept up for a while")
                }
                (NodeState::Stalled, _) => format!("node {id} is set aside, since its disk does not answer"),
                (NodeState::Draining, _) => format!("node {id} is draining{left}"),
                _ => return None,
            })
        })
    }
}

/// A note on each node that would be free to go but for long readers.
fn held_by_snapshots(census: &Census) -> impl Iterator<Item = String> {
    let reports = census.map.tablets().filter_map(|tablet| census.report(tablet));
    let at_work = census.answers.keys().filter(|node| census.is_at_work(**node));
    let held = BTreeSet::from_iter(reports.flat_map(|report| &report.stores_of_snapshots).chain(at_work));
    let is_leaving = |id: &&NodeId| {
        let node = census.map.nodes.get(*id).filter(|node| node.state != NodeState::Removed);
        node.is_some_and(|node| matches!(node.plan, NodePlan::Drain | NodePlan::Leave))
    };
    held.into_iter().filter(is_leaving).map(|id| Health::awaits_snapshots(*id))
}

fn tablets(count: usize) -> String {
    format!("{count} tablet{}", if count == 1 { "" } else { "s" })
}

fn assess(leader: NodeId, census: &Census) -> Health {
    let (Census { map, answers: answered, .. }, mut troubled) = (census, BTreeMap::<String, usize>::new());
    for tablet in map.tablets() {
        let (owner, report) = (tablet.owner.node, census.report(tablet));
        let mut members = tablet.log.iter().flat_map(|log| &log.members);
        let mut stores = report.iter().flat_map(|report| report.stores.iter().flatten());
        let lost_log = members.find(|member| !map.is_live(**member) || !answered.contains_key(&member.node));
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
        } else if let Some(store) =
            stores.find(|store| answered[store].condition.has_stalled_reads || !map.state(**store).can_save())
        {
            format!("segment shards on node {store}, whose disk answers no reads")
        } else {
            continue;
        };
        *troubled.entry(trouble).or_default() += 1;
    }

    let disk = |(node, answer): (&NodeId, &Inspected)| {
        Some(format!("node {node}: {}", answer.condition.disk_trouble.as_ref()?))
    };
    let disks: Vec<_> = answered.iter().filter_map(disk).collect();
    let takes_writes = |(node, answer): &(&NodeId, &Inspected)| {
        answer.condition.disk_trouble.is_none() && map.takes_shards(&map.nodes[*node])
    };
    let mut problems = Vec::new();
    if answered.len() < MIN_NODES {
        problems.push(format!("only {} nodes answer, and a write needs {MIN_NODES}", answered.len()));
    } else if answered.iter().filter(takes_writes).count() < MIN_NODES {
        problems.push(format!("fewer than {MIN_NODES} disks take writes"));
    } else if map.tables.is_empty() {
        problems.push("the cluster is still being founded".into());
    }
    let unlisted: usize = troubled.values().skip(MAX_PROBLEMS).sum();
    problems
        .extend(troubled.iter().take(MAX_PROBLEMS).map(|(why, count)| format!("{}: {why}", tablets(*count))));
    problems.extend((unlisted > 0).then(|| format!("{} with other problems", tablets(unlisted))));
    Health { leader, problems, troubled_tablets: troubled.values().sum(), notes: disks, ..Health::default() }
}

/// Such a node keeps its tablets and its place in logs for the seconds that it takes to be found stalled.
fn stopped_disks(Census { map, answers, .. }: &Census) -> impl Iterator<Item = String> {
    answers
        .iter()
        .filter(|(node, answer)| answer.condition.has_disk_stopped() && map.state(**node).can_save())
        .map(|(node, _)| format!("node {node}'s disk failed a write, and it has yet to be set aside"))
}

/// The map survives two more losses only if all five voters have it. The map's list of them follows Raft's.
fn weak_voters(
    census: &Census,
    mut voters: BTreeSet<NodeId>,
    lagging: &BTreeSet<NodeId>,
) -> impl Iterator<Item = String> {
    voters.extend(&census.map.voters);
    voters.into_iter().filter_map(|node| match census.answers.get(&node) {
        None => Some(format!("voter {node} is away, and has yet to be replaced")),
        Some(answer) if answer.is_behind || lagging.contains(&node) => {
            Some(format!("voter {node} has yet to catch up with the cluster's map"))
        }
        Some(answer) if answer.condition.is_disk_full => {
            Some(format!("voter {node} has a full disk, and has yet to be replaced"))
        }
        Some(_) => None,
    })
}
