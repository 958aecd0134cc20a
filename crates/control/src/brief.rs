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
    /// Of the tablets that the asker takes to be this owner's.
    pub expected: Digest,
}

/// Stands for a set of tablets, whose ids are random.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Digest(u64);

/// Which tablet's report stands for which others.
#[derive(Default, Serialize, Deserialize)]
pub struct Sharers {
    /// Sorted. Each with the one whose report it has.
    listed: Vec<(TabletId, TabletId)>,
    /// For all others, if the owner has just the expected tablets.
    rest: Option<TabletId>,
}

impl Digest {
    pub fn add(&mut self, tablet: TabletId) {
        self.0 = self.0.wrapping_add(tablet.0);
    }
}

impl Sharers {
    /// `tablet` must be among the expected ones.
    pub fn report<'a>(&self, shared: &'a Reports, tablet: TabletId) -> Option<&'a TabletReport> {
        let listed =
            self.listed.binary_search_by_key(&tablet, |(own, _)| *own).ok().map(|nth| self.listed[nth].1);
        shared.get(&tablet).or_else(|| shared.get(&listed.or(self.rest)?))
    }
}

impl InspectBriefly {
    pub const SINCE: Version = 6;
}

impl lg_mux::Call for InspectBriefly {
    const METHOD: u16 = 0x268;
    type Reply = (Inspected, Sharers);
}

pub fn condense(all: &Reports, watched: &BTreeSet<NodeId>, expected: Digest) -> (Reports, Sharers) {
    let (mut kinds, mut digest) = (BTreeMap::<_, Vec<_>>::new(), Digest::default());
    for (&id, report) in all {
        let needed = |stores: &Vec<_>| Vec::from_iter(watched.iter().filter(|node| stores.contains(*node)));
        let kind = (&report.trouble, report.stores.as_ref().map(needed), report.loss.as_ref().map(|_| id));
        kinds.entry(kind).or_default().push(id);
        digest.add(id);
    }
    let merge = |ids: &Vec<TabletId>| {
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
        (ids[0], report)
    };
    let rest = kinds.values().max_by_key(|ids| ids.len()).filter(|_| digest == expected).map(|ids| ids[0]);
    let others = kinds.values().filter(|ids| Some(ids[0]) != rest);
    let mut listed = Vec::from_iter(others.flat_map(|ids| ids[1..].iter().map(|&own| (own, ids[0]))));
    listed.sort_unstable();
    (kinds.values().map(merge).collect(), Sharers { listed, rest })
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
        let mut digest = Digest::default();
        all.keys().for_each(|&id| digest.add(id));
        for expected in [digest, Digest::default()] {
            let (shared, sharers) = condense(&all, &BTreeSet::from([NodeId(2)]), expected);
            assert_eq!((shared.len(), sharers.listed.len() < 200), (6, expected == digest));
            assert_eq!(sharers.report(&shared, TabletId(999)).is_some(), expected == digest);
            for (&id, own) in &all {
                let told = sharers.report(&shared, id).unwrap();
                let needs = |report: &TabletReport, node| {
                    report.stores.as_ref().map(|all| all.contains(&NodeId(node)))
                };
                assert_eq!((&own.trouble, needs(own, 2)), (&told.trouble, needs(told, 2)));
                assert!(
                    (0..8).all(|node| needs(own, node) <= needs(told, node)) && own.crowding <= told.crowding
                );
            }
        }
    }
}
