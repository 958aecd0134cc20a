//! Spreading segments that were written while few machines could take their shards.

use std::sync::Arc;
use std::time::Duration;

use lg_segment::{Aim, Destinations, Machines, Segment, SegmentId, crowding};
use lg_types::cluster::ClusterMap;
use lg_types::{NodeId, Result};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use crate::redundancy::SEGMENTS_PER_REPAIR;
use crate::{Rows, Storage};

/// The only better store may have a full disk, and each try reads a shard.
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// How a tablet's segments lie on machines. It is kept until the segments or the nodes change.
#[derive(Clone)]
pub(crate) struct Spread {
    /// Only its nodes.
    map: ClusterMap,
    crowding: usize,
    can_improve: bool,
}

impl Rows {
    /// The most shards of one segment that one machine holds.
    pub fn crowding(&self, map: &ClusterMap) -> usize {
        self.spread(map).crowding
    }

    fn spread(&self, map: &ClusterMap) -> Spread {
        let mut tally = self.tally();
        tally.spread.take_if(|kept| !kept.map.nodes.ptr_eq(&map.nodes));
        let survey = || {
            let segments = || self.current().manifest.segments();
            let crowding = segments().map(|segment| crowding(map, &segment.stores)).max().unwrap_or(0);
            let machines = (crowding > 1).then(|| Machines::new(map));
            let can_improve = machines
                .is_some_and(|machines| segments().any(|segment| machines.misplaced(segment).is_some()));
            let map = ClusterMap { nodes: map.nodes.clone(), ..ClusterMap::default() };
            Spread { map, crowding, can_improve }
        };
        tally.spread.get_or_insert_with(survey).clone()
    }

    /// A tablet does not wait in line for a turn, since its repairs would wait behind that.
    pub(crate) fn next_spreading(&mut self, map: &ClusterMap, now: Instant) -> Option<Spreading> {
        if self.redundancy.spread_at.is_some_and(|at| now < at) || !self.spread(map).can_improve {
            return None;
        }
        let (_turn, machines) = (self.storage.spreads.clone().try_acquire_owned().ok()?, Machines::new(map));
        let segments = self.current().manifest.segments();
        let whole = segments.filter(|segment| self.redundancy.missing(segment, map).is_empty());
        let mut shards: Vec<_> =
            whole.filter_map(|segment| Some((segment.clone(), machines.misplaced(segment)?))).collect();
        // Not always the same ones first, since those may be the ones that cannot move.
        let first = (self.storage.host.random() as usize).checked_rem(shards.len())?;
        shards.rotate_left(first);
        shards.truncate(SEGMENTS_PER_REPAIR);
        self.redundancy.spread_at = Some(now + RETRY_AFTER);
        Some(Spreading { shards, _turn })
    }
}

/// Moves one shard of each of a few segments to a machine that holds fewer of them.
pub(crate) struct Spreading {
    shards: Vec<(Arc<Segment>, usize)>,
    _turn: OwnedSemaphorePermit,
}

impl Spreading {
    pub fn segments(&self) -> impl Iterator<Item = SegmentId> {
        self.shards.iter().map(|(segment, _)| segment.id)
    }

    /// Ends early once a store is slow to fail or a node changes, since a repair may be waiting.
    pub async fn run(
        self,
        storage: &Storage,
        group: &[NodeId],
        sent: &Destinations,
    ) -> Result<Vec<(Segment, Vec<usize>)>> {
        let (mut maps, mut moved, mut failure) = (storage.control.watch(), Vec::new(), None);
        let (nodes, started) = (storage.control.map().nodes.clone(), Instant::now());
        let work = async {
            for (segment, position) in &self.shards {
                match storage.segments.repair(segment, &[*position], Aim::Spread, group, sent).await {
                    Ok(segment) => moved.push((segment, vec![*position])),
                    Err(error) => failure = Some(error),
                }
                if failure.is_some() && started.elapsed() > RETRY_AFTER {
                    break;
                }
            }
        };
        tokio::select! { biased;
            () = work => {}
            _ = maps.wait_for(|map| map.nodes != nodes) => {}
        }
        failure.filter(|_| moved.is_empty()).map_or(Ok(moved), Err)
    }
}
