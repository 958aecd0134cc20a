//! The balancer, against owners that work off a queue.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use lg_types::TableId;
use lg_types::cluster::{Command, LogRef, TabletReport};

use super::*;
use crate::leader::balance::{Accounts, Action, Balancer};
use crate::leader::shape::tests::cluster_with_a_table;
use crate::protocol::Reports;

const ROUND: Duration = Duration::from_millis(200);

/// Twelve owners must each open a hundred tablets, and open one in so many rounds. One that waits is stalled.
/// Returns the evictions, and the rounds until all are open.
fn open_all(rounds_each: impl Fn(NodeId) -> u32) -> (usize, u32) {
    let (mut planner, mut balancer, start) = (cluster_with_a_table(12), Balancer::default(), Instant::now());
    for table in 100..1299 {
        planner.command(Command::CreateTable { table: TableId(table), seen: planner.map().version });
    }
    let (mut queues, mut evictions) = (BTreeMap::<NodeId, VecDeque<Arc<TabletInfo>>>::new(), 0);
    let mut seen = HashMap::default();
    for round in 1..3000 {
        planner.finish();
        let (map, mut reports) = (planner.map().clone(), BTreeMap::<NodeId, Reports>::new());
        if map.tablets().all(|tablet| tablet.is_open()) {
            return (evictions, round);
        }
        for tablet in map.tablets() {
            if seen.insert(tablet.id, tablet.epoch) != Some(tablet.epoch) {
                queues.entry(tablet.owner.node).or_default().push_back(tablet.clone());
            }
            let report = TabletReport { stalled: !tablet.is_open(), ..TabletReport::default() };
            reports.entry(tablet.owner.node).or_default().insert(tablet.id, report);
        }
        let accounts = Accounts::from_iter(reports.into_iter().map(|(node, own)| (node, Arc::new(own))));
        for step in balancer.plan(&map, &accounts, start + ROUND * round) {
            if step.action == Action::Evict {
                planner.evict(step.tablet);
                evictions += 1;
            }
        }
        // Work on a tablet that was taken meanwhile is done in vain.
        for (_, queue) in queues.iter_mut().filter(|(node, _)| round % rounds_each(**node) == 0) {
            if let Some(info) = queue.pop_front() {
                let log = LogRef::new(info.epoch, &info.group, &map);
                planner.command(Command::Open { table: info.table, tablet: info.id, log });
            }
        }
    }
    panic!("not all are open after {evictions} evictions");
}

#[test]
fn owners_that_are_only_behind_work_off_their_queues() {
    let (evictions, rounds) = open_all(|_| 5);
    assert!(evictions < 100 && rounds < 600, "{evictions} evictions in {rounds} rounds");
}

#[test]
fn an_owner_that_opens_nothing_loses_all_its_tablets() {
    let (evictions, rounds) = open_all(|node| if node == NodeId(3) { u32::MAX } else { 1 });
    assert!(evictions >= 100 && rounds < 300, "{evictions} evictions in {rounds} rounds");
}
