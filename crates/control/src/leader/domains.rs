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

const KINDS: [&str; 3] = ["logs", "segments", "voters"];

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

/// What has yet to be spread. An operator waits for health before working on the next zone or machine.
pub fn problems(census: &Census) -> Vec<String> {
    let ring = Ring::new(&census.map);
    let by_zones = if census.map.is_zoned() { crowded_in_zones(census, &ring) } else { [false; 3] };
    let problem = |((kind, in_zones), on_machines): ((_, bool), bool)| {
        let domains = in_zones.then_some("zones").or(on_machines.then_some("machines"))?;
        Some(format!("some {kind} have yet to be spread over the {domains}"))
    };
    KINDS.into_iter().zip(by_zones).zip(crowded_on_machines(census, &ring)).filter_map(problem).collect()
}

/// For each of [`KINDS`], whether it would bear the loss of fewer machines than the nodes that are up allow.
fn crowded_on_machines(census: &Census, ring: &Ring) -> [bool; 3] {
    let (map, mut fresh) = (&census.map, BTreeMap::new());
    let mut most_borne = |owner| {
        *fresh
            .entry(owner)
            .or_insert_with(|| machines_borne(map, &LogRef::new(Epoch(0), &ring.group(owner), map)))
    };
    let mut logs = map.tablets().filter_map(|tablet| Some((tablet.owner.node, tablet.log.as_ref()?)));
    let could_spread =
        |count, crowding: usize| (1..crowding.min(TRIO)).any(|each| has_room(map, count, each));
    [
        logs.any(|(owner, log)| machines_borne(map, log) < most_borne(owner)),
        could_spread(MIN_NODES, crowding(census)),
        could_spread(VOTERS, ring.crowding(&map.voters)),
    ]
}

/// Whether `count` nodes are up with only `each` on a machine, once they lie as evenly as can be over the zones.
fn has_room(map: &ClusterMap, count: usize, each: usize) -> bool {
    let (mut machines, is_zoned) = (BTreeMap::new(), map.is_zoned());
    for node in map.nodes.values().filter(|node| node.state == NodeState::Up) {
        machines.entry(&node.machine).or_insert((map.zone(node.id).filter(|_| is_zoned), 0)).1 += 1;
    }
    let room = |to_a_zone: usize, each: usize| -> usize {
        let mut zones = BTreeMap::<_, usize>::new();
        machines.values().for_each(|&(zone, up)| *zones.entry(zone).or_default() += each.min(up));
        zones.into_values().map(|room| room.min(to_a_zone)).sum()
    };
    let to_a_zone = (ZONE_SHARDS..=count).find(|&to_a_zone| room(to_a_zone, count) >= count);
    to_a_zone.is_some_and(|to_a_zone| room(to_a_zone, each) >= count)
}

/// How many machines `log` can do without, whichever they are.
fn machines_borne(map: &ClusterMap, log: &LogRef) -> usize {
    let machines = Vec::from_iter(log.members.iter().map(|member| &map.nodes[&member.node].machine));
    let seats =
        |machine| machines.iter().enumerate().filter(move |(_, own)| *own == machine).map(|(seat, _)| seat);
    let bears_one = machines.iter().all(|machine| log.trios.can_do_without(seats(machine)));
    usize::from(bears_one) + usize::from(machines.iter().all(|machine| seats(machine).count() == 1))
}

fn crowded_in_zones(census: &Census, ring: &Ring) -> [bool; 3] {
    let (map, mut fresh) = (&census.map, BTreeMap::new());
    let mut least_harm = |owner| {
        *fresh.entry(owner).or_insert_with(|| worst(map, &LogRef::new(Epoch(0), &ring.group(owner), map)).0)
    };
    let mut logs = map.tablets().filter_map(|tablet| Some((tablet.owner.node, tablet.log.as_ref()?)));
    let up = by_zone(map, map.nodes.keys().filter(|node| map.state(**node) == NodeState::Up));
    let room: usize = up.values().map(|up| ZONE_SHARDS.min(*up)).sum();
    [
        logs.any(|(owner, log)| worst(map, log).0 > least_harm(owner)),
        room >= MIN_NODES && zone_crowding(census) > ZONE_SHARDS,
        room >= VOTERS && ring.zone_crowding(&map.voters) > VOTERS / 2,
    ]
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

fn crowding(census: &Census) -> usize {
    census.map.tablets().filter_map(|tablet| Some(census.report(tablet)?.crowding)).max().unwrap_or(0)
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
    let shards = |log: &LogRef| match machines_borne(map, log) {
        0 => ring.crowding(&Vec::from_iter(log.members.iter().map(|member| member.node))),
        borne => TRIO - borne,
    };
    let groups = map.tablets().flat_map(|tablet| &tablet.log).map(shards).max().unwrap_or(0);
    let segments = crowding(census);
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
