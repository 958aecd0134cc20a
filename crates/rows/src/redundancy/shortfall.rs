//! What a tablet's segments lack. Reports and upkeep ask several times a second for as long as a node is away, so it
//! is counted only when a manifest, a node or the list of lost shards changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_segment::{Fingerprint, Placer, Segment};
use lg_shard::coding::PARITY;
use lg_types::cluster::ClusterMap;
use lg_types::{KeyRange, NodeId, list};

use crate::Rows;
use crate::needed::Needed;

pub(crate) struct Shortfall {
    /// There is a new one whenever a node changes.
    placer: Arc<Placer>,
    lost: BTreeSet<Fingerprint>,
    pub needed: Arc<Needed>,
    /// All the stores of those.
    pub stores: BTreeSet<NodeId>,
    /// For [`Rows::trouble`].
    pub summary: Option<String>,
    /// Bytes, of the current manifest.
    pub to_rebuild: i64,
    /// The stores of the segments that lack too many shards to be repaired.
    pub stores_of_broken: BTreeSet<NodeId>,
    /// For [`Rows::loss`].
    pub unreadable: (Vec<KeyRange>, Vec<NodeId>),
}

impl Rows {
    pub(crate) fn shortfall(&self, map: &ClusterMap) -> Arc<Shortfall> {
        let (placer, kept) = (self.storage.segments.placer(map), self.tally().shortfall.clone());
        let holds =
            |kept: &Arc<Shortfall>| Arc::ptr_eq(&kept.placer, &placer) && kept.lost == self.redundancy.lost;
        kept.filter(holds).unwrap_or_else(|| {
            let counted = Arc::new(self.count_shortfall(map, placer));
            self.tally().shortfall.insert(counted).clone()
        })
    }

    fn count_shortfall(&self, map: &ClusterMap, placer: Arc<Placer>) -> Shortfall {
        let (needed, manifest) = (self.needed(), &self.current().manifest);
        let current = BTreeSet::from_iter(manifest.segments().map(|segment| segment.id));
        let (mut short, mut worst, mut lacking, mut stores_of_broken) =
            (0, 0, BTreeSet::new(), BTreeSet::new());
        for segment in needed.values() {
            let missing = self.redundancy.missing(segment, map);
            let lacks = missing.len().min(segment.count_needed(&missing).max(PARITY));
            if lacks > PARITY {
                stores_of_broken.extend(segment.stores);
                // Nothing can be done for it, and it goes with its snapshot.
                if !current.contains(&segment.id) {
                    continue;
                }
            }
            (short, worst) = (short + usize::from(lacks > 0), worst.max(lacks));
            lacking.extend(missing.into_iter().map(|position| segment.stores[position]));
        }
        let missing_bytes = |segment: &Arc<Segment>| -> i64 {
            let missing = self.redundancy.missing(segment, map).into_iter();
            missing.map(|position| self.counted_bytes(segment, position)).sum()
        };
        let summary = outlook(worst).map(|outlook| {
            format!(
                "{short} of its {} segments lack shards on nodes {}; {outlook}",
                needed.len(),
                list(lacking)
            )
        });
        Shortfall {
            placer,
            lost: self.redundancy.lost.clone(),
            stores: needed.values().flat_map(|segment| segment.stores).collect(),
            summary,
            to_rebuild: manifest.segments().map(missing_bytes).sum(),
            stores_of_broken,
            unreadable: self.unreadable(map),
            needed,
        }
    }
}

/// If the worst segment lacks so many shards.
fn outlook(lacks: usize) -> Option<&'static str> {
    match lacks {
        0 => None,
        1 => Some("one more loss can be borne"),
        2 => Some("no more losses can be borne"),
        _ => Some("some rows cannot be read until one returns, or `accept-loss` gives them up"),
    }
}
