use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use lg_types::BootId;
use lg_types::cluster::{NodeInfo, NodeState, PlacementEdit};

use super::*;
use crate::planner::Planner;

fn join(planner: &mut Planner, ids: RangeInclusive<u16>, machines: u16) {
    for id in ids {
        let (machine, (peer_addr, sql_addr, http_addr)) =
            (format!("{:04}", id % machines), Default::default());
        let (id, boot, state, plan) = (NodeId(id), BootId(1), NodeState::Up, NodePlan::Stay);
        planner.join(NodeInfo { id, boot, state, machine, peer_addr, sql_addr, http_addr, plan });
    }
}

/// Returns how many seats of the old sets have changed hands.
fn rearrange(planner: &mut Planner) -> usize {
    let old = planner.map().placement.sets.clone();
    rearranged(planner.map()).into_iter().for_each(|sets| planner.place(PlacementEdit::Sets(sets)));
    planner.finish();
    assert_eq!(rearranged(planner.map()), None);
    let both = old.iter().zip(&*planner.map().placement.sets);
    both.map(|(old, new)| old.iter().filter(|node| !new.contains(node)).count()).sum()
}

fn founded(nodes: u16, machines: u16) -> Planner {
    let mut planner = Planner::new(ClusterMap::default(), 1);
    join(&mut planner, 1..=nodes, machines);
    rearrange(&mut planner);
    planner
}

fn grown(nodes: u16) -> Planner {
    let mut planner = founded(8, u16::MAX);
    for first in (9..=nodes).step_by(8) {
        join(&mut planner, first..=nodes.min(first + 7), u16::MAX);
        rearrange(&mut planner);
    }
    planner
}

fn sets_of(planner: &Planner, id: u16) -> Vec<&Vec<NodeId>> {
    planner.map().placement.sets.iter().filter(|set| set.contains(&NodeId(id))).collect()
}

/// How many sets it shares with each.
fn peers(planner: &Planner, id: u16) -> BTreeMap<NodeId, usize> {
    let mut peers = BTreeMap::new();
    sets_of(planner, id).into_iter().flatten().for_each(|peer| *peers.entry(*peer).or_default() += 1);
    peers.remove(&NodeId(id));
    peers
}

#[test]
fn each_of_200_nodes_has_its_seats_and_dozens_of_peers() {
    for planner in [founded(200, 200), grown(200)] {
        for id in 1..=200 {
            assert!((6..=8).contains(&sets_of(&planner, id).len()));
            assert!(peers(&planner, id).len() >= 45, "node {id} has {:?}", peers(&planner, id));
        }
    }
}

#[test]
fn only_the_seats_of_a_node_that_joins_or_leaves_change_hands() {
    let mut planner = founded(50, u16::MAX);
    join(&mut planner, 51..=51, u16::MAX);
    assert!((6..=7).contains(&rearrange(&mut planner)));
    planner.set_state(NodeId(3), NodeState::Down);
    (1..=51).for_each(|id| planner.place(PlacementEdit::Disk(NodeId(id), 1000 + u64::from(id % 30))));
    assert_eq!(rearrange(&mut planner), 0);
    let seats = sets_of(&planner, 9).len();
    planner.set_plan(NodeId(9), NodePlan::Drain);
    assert_eq!((rearrange(&mut planner), sets_of(&planner, 9).len()), (seats, 0));
}

#[test]
fn seats_follow_the_sizes_of_disks() {
    let mut planner = founded(60, 60);
    let size = |id| [1, 500, 3000].get(usize::from(id) - 1).copied().unwrap_or(1000);
    (1..=60).for_each(|id| planner.place(PlacementEdit::Disk(NodeId(id), size(id))));
    rearrange(&mut planner);
    let seats = [1, 2, 3].map(|id| sets_of(&planner, id).len());
    assert!(matches!(seats, [1, 3..=4, 19..=22]), "{seats:?}");
}

#[test]
fn sets_spread_over_machines_and_over_zones_that_are_named_later() {
    for nodes in [12, 24, 60] {
        let mut planner = founded(nodes, 12);
        (1..=nodes).for_each(|id| planner.set_zone(NodeId(id), Some(format!("zone {}", id % 3))));
        rearrange(&mut planner);
        for set in &*planner.map().placement.sets {
            assert_eq!(BTreeSet::from_iter(set.iter().map(|node| node.0 % 12)).len(), WIDTH);
            assert_eq!([0, 1, 2].map(|zone| set.iter().filter(|node| node.0 % 3 == zone).count()), [3; 3]);
        }
    }
}

#[test]
fn any_series_of_changes_leaves_full_sets_that_then_rest() {
    for seed in 0..40 {
        let (mut rng, mut nodes) = (fastrand::Rng::with_seed(seed), 6);
        let (machines, zones) = (rng.u16(1..30), rng.u16(1..6));
        let mut planner = founded(nodes, machines);
        for _ in 0..20 {
            let (any, more) = (NodeId(rng.u16(1..=nodes)), rng.u16(..4));
            join(&mut planner, nodes + 1..=nodes + more, machines);
            nodes += more;
            (1..=nodes)
                .for_each(|id| planner.set_zone(NodeId(id), Some((id % machines % zones).to_string())));
            planner.place(PlacementEdit::Disk(any, rng.u64(..5000)));
            planner.set_plan(any, if rng.bool() { NodePlan::Drain } else { NodePlan::Stay });
            rearrange(&mut planner);
            let members = planner.map().nodes.values().filter(|node| node.plan == NodePlan::Stay).count();
            for set in &*planner.map().placement.sets {
                assert_eq!(BTreeSet::from_iter(set).len(), members.min(WIDTH));
            }
        }
    }
}

#[test]
#[ignore = "it prints the figures for docs/scaling.md"]
fn odds() {
    let fatal = |groups: &[&[Vec<NodeId>]], nodes: u16| {
        let mut triples = BTreeSet::new();
        for mut group in groups.concat() {
            group.sort();
            for (a, b) in (0..group.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
                triples.extend((0..b).map(|c| [group[a], group[b], group[c]]));
            }
        }
        600.0 * triples.len() as f64 / (0..3).map(|less| f64::from(nodes - less)).product::<f64>()
    };
    for nodes in [12, 24, 50, 200, 1000] {
        for (how, mut planner) in [("founded", founded(nodes, nodes)), ("grown", grown(nodes))] {
            let logs = Vec::from_iter((1..=nodes).map(|id| planner.ring().group(NodeId(id))));
            let sets = &planner.map().placement.sets;
            let [logs, both] = [fatal(&[&logs], nodes), fatal(&[&logs, sets], nodes)];
            // Each set's survivors share four times its part of the lost node's bytes.
            let busiest = |id| {
                let peers = peers(&planner, id);
                400 * peers.values().max().unwrap() / peers.values().sum::<usize>()
            };
            let mut busiest = Vec::from_iter((1..=nodes).map(busiest));
            busiest.sort_unstable();
            println!(
                "{nodes} {how}: {logs:.3}% of triples share a log, and {both:.3}% a log or a set. The busiest link \
                 carries {}% of the median node's bytes, and at worst {}%",
                busiest[busiest.len() / 2],
                busiest[busiest.len() - 1]
            );
        }
    }
}
