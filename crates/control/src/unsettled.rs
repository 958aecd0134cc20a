//! The part of the data about which some question is still open.
//!
//! In a large cluster some tablet is always splitting or moving, so no one round of asking hears from all.
//! Answers are therefore kept by key range, and add up over rounds.

use std::collections::BTreeMap;

use lg_types::cluster::{ClusterMap, TabletInfo};
use lg_types::{KeyRange, TableId};

#[derive(Clone)]
pub struct Unsettled(BTreeMap<TableId, Vec<KeyRange>>);

impl Unsettled {
    pub fn everything(map: &ClusterMap) -> Unsettled {
        Unsettled(map.tables.keys().map(|table| (*table, vec![KeyRange::default()])).collect())
    }

    /// Strikes off the tablets that are `settled`, and the tables that are gone.
    pub fn narrow(&mut self, map: &ClusterMap, mut settled: impl FnMut(&TabletInfo) -> bool) {
        self.0.retain(|table, ranges| {
            let left = ranges
                .iter()
                .flat_map(|range| map.tablets_in(*table, range).map(move |tablet| (range, tablet)));
            let left = left.filter(|(_, tablet)| !settled(tablet));
            *ranges = left.filter_map(|(range, tablet)| range.intersect(&tablet.range)).collect();
            !ranges.is_empty()
        });
    }

    /// About how many tablets are left.
    pub fn count(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }
}
