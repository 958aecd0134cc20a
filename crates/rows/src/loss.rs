//! Segments that have fewer than four shards left: which keys that costs, and how to go on without them.
//!
//! The code is systematic, so the data shards that remain can still be read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lg_segment::{Segment, SegmentId};
use lg_shard::coding::PARITY;
use lg_types::cluster::{ClusterMap, Loss, LossKind};
use lg_types::{KeyRange, NodeId, TabletId};

use crate::compaction::Compaction;
use crate::job::Work;
use crate::{Job, Rows};

/// The segments that cannot be repaired, each with the positions of the shards that it lacks.
pub(crate) type Broken = BTreeMap<SegmentId, Vec<usize>>;

impl Rows {
    fn broken(&self, map: &ClusterMap) -> impl Iterator<Item = (&Arc<Segment>, Vec<usize>)> {
        let segments = self.current().manifest.segments();
        let missing = segments.map(|segment| (segment, self.redundancy.missing(segment, map)));
        missing.filter(|(segment, missing)| segment.count_needed(missing) > PARITY)
    }

    /// The keys that broken segments cost, and the nodes whose shards they lack.
    pub(crate) fn unreadable(&self, map: &ClusterMap) -> (Vec<KeyRange>, Vec<NodeId>) {
        let (mut ranges, mut nodes) = (Vec::new(), BTreeSet::new());
        for (segment, missing) in self.broken(map) {
            nodes.extend(missing.iter().map(|&position| segment.stores[position]));
            if !self.current().manifest.row_segments().any(|own| own.id == segment.id) {
                continue;
            }
            let files = missing.iter().filter_map(|&position| segment.files.get(position));
            ranges.extend(files.filter_map(|file| file.range().intersect(&self.range)));
        }
        (KeyRange::union(ranges), Vec::from_iter(nodes))
    }

    pub fn loss(&self, tablet: TabletId, map: &ClusterMap) -> Option<Loss> {
        let (ranges, nodes) = self.shortfall(map).unreadable.clone();
        (!nodes.is_empty()).then_some(Loss {
            table: self.table,
            tablet,
            kind: LossKind::Segments,
            ranges,
            nodes,
        })
    }

    /// Whether it has broken segments that no node's return would mend.
    pub(crate) fn has_final_loss(&self) -> bool {
        let map = self.storage.control.map();
        self.loss(TabletId(0), &map).is_some_and(|loss| loss.awaited(&map).is_empty())
    }

    /// A job that rewrites what is left of the broken segments. It replaces any other maintenance.
    /// Reopen the tablet after installing it, since caches still have the rows that it drops.
    pub fn forfeit(&mut self, map: &ClusterMap) -> Option<Job> {
        let broken = self.broken(map).map(|(segment, missing)| (segment.id, missing)).collect();
        let (runs, segment_bytes) = (&self.current().manifest.runs, self.storage.config.segment_bytes as u64);
        let everything = Compaction::of_everything(runs, &self.range, self.layout.as_ref()?, segment_bytes);
        let job = self.job(Work::Compact(everything.without(broken)));
        self.maintaining = Arc::downgrade(&job.claim);
        Some(job)
    }
}
