//! What losing a zone or a machine would cost, by where logs, segments and the map now lie.

use std::collections::{BTreeMap, BTreeSet};

use lg_types::cluster::{ClusterMap, LogRef, Member, NodeState, TRIO, ZONE_SHARDS};
use lg_types::{Epoch, NodeId, list};

use super::census::Census;
use crate::MIN_NODES;
use crate::placement::Ring;
use crate::raft::VOTERS;

/// Past this many nodes without a zone, they are only counted.
const MOST_LISTED: usize = 20;

/// What a log would suffer, least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Harm {
    None,
    /// Under six stores are left, so it cannot save a handover.
    Takeover,
    Loss,
}

pub fn notes(census: &Census) -> impl Iterator<Item = String> {
    (!census.map.zones.is_empty()).then(|| zones(census)).flatten().into_iter().chain(machines(census))
}

/// What has yet to be spread over the zones. An operator waits for health before working on the next one.
pub fn problems(census: &Census) -> Vec<String> {
    let map = &census.map;
    if !map.is_zoned() {
        return Vec::new();
    }
    let (ring, mut fresh) = (Ring::new(map), BTreeMap::new());
    let mut least_harm = |owner| {
        *fresh.entry(owner).or_insert_with(|| worst(map, &LogRef::new(Epoch(0), &ring.group(owner), map)).0)
    };
    let mut logs = map.tablets().filter_map(|tablet| Some((tablet.owner.node, tablet.log.as_ref()?)));
    let up = by_zone(map, map.nodes.keys().filter(|node| map.state(**node) == NodeState::Up));
    let room: usize = up.values().map(|up| ZONE_SHARDS.min(*up)).sum();
    let kinds = [
        ("logs", logs.any(|(owner, log)| worst(map, log).0 > least_harm(owner))),
        ("segments", room >= MIN_NODES && zone_crowding(census) > ZONE_SHARDS),
        ("voters", room >= VOTERS && ring.zone_crowding(&map.voters) > VOTERS / 2),
    ];
    let behind = kinds.into_iter().filter(|(_, is_behind)| *is_behind);
    behind.map(|(kind, _)| format!("some {kind} have yet to be spread over the zones")).collect()
}

fn by_zone<'a>(map: &'a ClusterMap, nodes: impl Iterator<Item = &'a NodeId>) -> BTreeMap<&'a str, usize> {
    let mut counts = BTreeMap::new();
    nodes.filter_map(|node| map.zone(*node)).for_each(|zone| *counts.entry(zone).or_default() += 1);
    counts
}

/// The zone with most of those `nodes` that are live, and how many live ones the others have.
fn largest<'a>(map: &'a ClusterMap, nodes: impl Iterator<Item = &'a NodeId>) -> (&'a str, usize) {
    let counts = by_zone(map, nodes.filter(|node| map.state(**node).can_save()));
    let all: usize = counts.values().sum();
    counts
        .into_iter()
        .map(|(zone, count)| (zone, all - count))
        .min_by_key(|(_, left)| *left)
        .unwrap_or_default()
}

/// The zone that `log` would miss most, on top of the members that are away already.
fn worst<'a>(map: &'a ClusterMap, log: &LogRef) -> (Harm, &'a str) {
    let harm = |zone| {
        let is_gone =
            |member: Member| map.zone(member.node) == Some(zone) || !map.state(member.node).can_save();
        match log.members.len() - log.seats(is_gone).count() {
            _ if !log.can_do_without(is_gone) => (Harm::Loss, zone),
            ..MIN_NODES => (Harm::Takeover, zone),
            _ => (Harm::None, zone),
        }
    };
    let zones = BTreeSet::from_iter(log.members.iter().filter_map(|member| map.zone(member.node)));
    zones.into_iter().map(harm).max().unwrap_or((Harm::None, ""))
}

fn zone_crowding(census: &Census) -> usize {
    census.map.tablets().filter_map(|tablet| Some(census.report(tablet)?.zone_crowding)).max().unwrap_or(0)
}

fn zones(census: &Census) -> Option<String> {
    let map = &*census.map;
    let members = map.nodes.keys().filter(|node| !map.state(**node).is_written_off());
    let (zoned, unzoned): (Vec<&NodeId>, Vec<_>) = members.partition(|node| map.zone(**node).is_some());
    if zoned.is_empty() {
        return None;
    } else if !unzoned.is_empty() {
        let which = match unzoned.len() {
            ..=MOST_LISTED => format!("nodes {}", list(unzoned)),
            count => format!("{count} nodes"),
        };
        return Some(format!("losing one zone could lose data: zones count only once {which} have one too"));
    }
    let (harm, zone) = map.tablets().flat_map(|tablet| &tablet.log).map(|log| worst(map, log)).max()?;
    let is_weakened =
        map.tablets().any(|tablet| census.report(tablet).is_none_or(|report| report.trouble.is_some()));
    Some(if harm == Harm::Loss {
        format!("losing zone {zone:?} could lose data: some logs have too few stores elsewhere")
    } else if let shards @ TRIO.. = zone_crowding(census) {
        format!("losing one zone could lose data: {shards} shards of one segment share a zone")
    } else if is_weakened {
        "losing one zone could lose data until every tablet is at full redundancy".into()
    } else if let (zone, left @ ..MIN_NODES) = largest(map, map.nodes.keys()) {
        format!(
            "losing zone {zone:?} would lose no data, but stop tablets: {left} nodes would be left, and they need {MIN_NODES}"
        )
    } else if let (zone, left) = largest(map, map.voters.iter())
        && left <= VOTERS / 2
    {
        format!("losing zone {zone:?} would stop takeovers: too few voters are elsewhere")
    } else if harm == Harm::Takeover {
        format!(
            "losing zone {zone:?} would lose no data, but end open transactions: another zone has under {TRIO} nodes"
        )
    } else {
        "every row stays readable and writable if any one zone fails".into()
    })
}

fn machines(census: &Census) -> Option<String> {
    let (map, ring) = (&census.map, Ring::new(&census.map));
    let shards = |group: &Vec<NodeId>| {
        let (log, machine) = (LogRef::new(Epoch(0), group, map), |node| &map.nodes[&node].machine);
        let is_spared = |node: &NodeId| log.can_do_without(|member| machine(member.node) == machine(*node));
        ring.crowding(group).min(if group.iter().all(is_spared) { 2 } else { usize::MAX })
    };
    let groups: BTreeSet<_> = map.tablets().map(|tablet| &tablet.group).collect();
    let groups = groups.into_iter().map(shards).max().unwrap_or(0);
    let segments =
        map.tablets().filter_map(|tablet| Some(census.report(tablet)?.crowding)).max().unwrap_or(0);
    let voters = ring.crowding(&map.voters);
    Some(if groups > 2 {
        format!("losing one machine could lose data: {groups} stores of one group share a machine")
    } else if segments > 2 {
        format!("losing one machine could lose data: {segments} shards of one segment share a machine")
    } else if voters > VOTERS / 2 {
        "losing one machine could stop takeovers: most voters share a machine".into()
    } else if groups.max(segments) == 2 {
        "data survives the loss of one machine, but not of two".into()
    } else if voters == 2 {
        "losing two machines could stop takeovers: two voters share a machine".into()
    } else {
        return None;
    })
}
