//! An inspection that brings one report for each kind of tablet, so that what the leader hears does not grow with the data.

use std::collections::{BTreeMap, BTreeSet};

use lg_types::cluster::TabletReport;
use lg_types::release::Version;
use lg_types::{NodeId, TabletId};
use serde::{Deserialize, Serialize};

use crate::protocol::{Inspect, Inspected, Reports};

/// An [`Inspect`] for an asker that needs no loads or sizes. Tablets share a report if they have the same trouble, and
/// need the same of the `watched` stores. It names every store that any of them needs, and their worst crowding.
#[derive(Serialize, Deserialize)]
pub struct InspectBriefly {
    pub inspect: Inspect,
    pub watched: BTreeSet<NodeId>,
}

/// Each tablet that has a report, with the others that share it.
pub type Sharers = Vec<(TabletId, Vec<TabletId>)>;

impl InspectBriefly {
    pub const SINCE: Version = 6;
}

impl lg_mux::Call for InspectBriefly {
    const METHOD: u16 = 0x268;
    type Reply = (Inspected, Sharers);
}

pub fn condense(all: &Reports, watched: &BTreeSet<NodeId>) -> (Reports, Sharers) {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for (&id, report) in all {
        let needed = |stores: &Vec<_>| Vec::from_iter(watched.iter().filter(|node| stores.contains(*node)));
        let kind = (&report.trouble, report.stores.as_ref().map(needed), report.loss.as_ref().map(|_| id));
        kinds.entry(kind).or_default().push(id);
    }
    let merge = |ids: Vec<TabletId>| {
        let each = || ids.iter().map(|id| &all[id]);
        let union = |of: fn(&TabletReport) -> &[NodeId]| {
            let mut nodes = BTreeSet::new();
            nodes.extend(each().flat_map(of));
            Vec::from_iter(nodes)
        };
        let first = &all[&ids[0]];
        let report = TabletReport {
            trouble: first.trouble.clone(),
            loss: first.loss.clone(),
            stores: first.stores.as_ref().map(|_| union(|own| own.stores.as_deref().unwrap_or_default())),
            stores_of_snapshots: union(|own| &own.stores_of_snapshots),
            crowding: each().map(|own| own.crowding).max().unwrap_or(0),
            zone_crowding: each().map(|own| own.zone_crowding).max().unwrap_or(0),
            ..TabletReport::default()
        };
        ((ids[0], report), (ids[0], ids[1..].to_vec()))
    };
    kinds.into_values().map(merge).unzip()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_report_is_exact_for_watched_stores_and_leaves_out_no_other() {
        let report = |number: u64| TabletReport {
            trouble: number.is_multiple_of(5).then(|| "it is stuck".into()),
            stores: (!number.is_multiple_of(7))
                .then(|| (0..8).filter(|bit| number >> bit & 1 == 1).map(NodeId).collect()),
            crowding: number as usize % 3,
            ..TabletReport::default()
        };
        let all = Reports::from_iter((0..256).map(|number| (TabletId(number), report(number))));
        let (shared, sharers) = condense(&all, &BTreeSet::from([NodeId(2)]));
        assert_eq!(shared.len(), 6);
        let mut seen = Vec::new();
        for (first, others) in sharers {
            for id in others.into_iter().chain([first]) {
                let (own, told) = (&all[&id], &shared[&first]);
                let needs = |report: &TabletReport, node| {
                    report.stores.as_ref().map(|all| all.contains(&NodeId(node)))
                };
                assert_eq!((&own.trouble, needs(own, 2)), (&told.trouble, needs(told, 2)));
                assert!(
                    (0..8).all(|node| needs(own, node) <= needs(told, node)) && own.crowding <= told.crowding
                );
                seen.push(id);
            }
        }
        seen.sort_unstable();
        assert!(seen.iter().eq(all.keys()));
    }
}
