//! The map changes only by deltas. The leader works one out, Raft orders it, and every node applies it.
//!
//! A delta holds results, not commands, so nodes need not agree on how placement works, only on its
//! outcome. It applies to exactly one version, so a deposed leader's plans come to nothing.

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use lg_types::cluster::{ClusterMap, Era, NodeInfo, Placement, PlacementEdit, TabletInfo, Timeline};
use lg_types::release::{Release, Version};
use lg_types::{ClusterId, Epoch, Key, NodeId, TableId, TabletId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::history::{History, LEAP};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delta {
    /// The version that it was planned on.
    pub base: u64,
    pub edits: Vec<Edit>,
    /// The era that it begins.
    pub era: Option<Era>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    Node(Arc<NodeInfo>),
    /// Replaces the tablets that start in its range.
    Tablet(Arc<TabletInfo>),
    DropTable(TableId),
    Voters(Vec<NodeId>),
    Cluster(ClusterId),
    OldMap(Arc<OldMap>),
    /// Replaces everything, the history too. Its delta has no other edit, and begins an era.
    Map(Arc<ClusterMap>),
    Release(NodeId, Release),
    Activate(Version),
    Zone(NodeId, Option<String>),
    Placement(PlacementEdit),
    Timeline(Arc<Timeline>),
    ScanCeiling(Timestamp),
    HeldBack(Option<Version>),
}

/// What [`Edit::Map`] held before version 4.
#[derive(Debug, Serialize, Deserialize)]
pub struct OldMap(#[serde(with = "MapOfVersion3")] ClusterMap);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ClusterMap")]
struct MapOfVersion3 {
    version: u64,
    #[serde(deserialize_with = "lg_types::cluster::maps::flat")]
    nodes: OrdMap<NodeId, Arc<NodeInfo>>,
    voters: Vec<NodeId>,
    #[serde(deserialize_with = "lg_types::cluster::maps::nested")]
    tables: OrdMap<TableId, OrdMap<Key, Arc<TabletInfo>>>,
    cluster: Option<ClusterId>,
    eras: Vec<Era>,
    #[serde(deserialize_with = "lg_types::cluster::maps::flat")]
    joined: OrdMap<NodeId, u64>,
    #[serde(deserialize_with = "lg_types::cluster::maps::flat")]
    closed: OrdMap<TabletId, u64>,
    #[serde(skip)]
    active: Version,
    #[serde(skip)]
    releases: OrdMap<NodeId, Release>,
    #[serde(skip)]
    zones: OrdMap<NodeId, String>,
    #[serde(skip)]
    placement: Placement,
    #[serde(skip)]
    timeline: Arc<Timeline>,
    #[serde(skip)]
    scan_ceiling: Timestamp,
    #[serde(skip)]
    held_back: Option<Version>,
}

/// Brings a whole map that was encoded in an earlier `version` up to date.
pub fn upgrade_map(map: &[u8], version: u32) -> Bytes {
    // Each version has added fields at the end, and a zero is none: a cluster, three collections, and seven more.
    let added = match version {
        1 => 11,
        2 => 10,
        3 => 7,
        _ => 0,
    };
    [map, &[0; 11][..added]].concat().into()
}

impl Delta {
    /// Goes on from `copy` in place of version `base`. Stores may hold logs of the epochs that came next in the history
    /// that is given up, and their shards must not mix with new ones. So epochs leap as versions do.
    pub fn going_on_from(copy: &ClusterMap, base: u64, era: Era) -> Delta {
        let mut map = copy.clone();
        for tablet in copy.tablets() {
            let epoch = Epoch(tablet.epoch.0 + LEAP);
            Edit::Tablet(Arc::new(TabletInfo { epoch, move_to: None, ..TabletInfo::clone(tablet) }))
                .apply(&mut map);
        }
        Delta { base, edits: vec![Edit::Map(Arc::new(map))], era: Some(era) }
    }

    /// The version that it leads to.
    pub fn version(&self) -> u64 {
        self.era.map_or(self.base + u64::from(!self.edits.is_empty()), |era| era.after + 1)
    }

    /// What [`Delta::apply`] does to a map's history.
    pub fn extend(&self, history: &mut History) {
        if history.version == self.base {
            if let Some(map) = self.edits.first().and_then(Edit::whole_map) {
                *history = History::of(map);
            }
            self.era.into_iter().for_each(|era| history.begin(era));
            history.version = self.version();
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Arc<NodeInfo>> {
        self.edits.iter().flat_map(|edit| match edit {
            Edit::Node(node) => vec![node],
            _ => edit.whole_map().into_iter().flat_map(|map| map.nodes.values()).collect(),
        })
    }

    /// Returns whether `map` changed.
    pub fn apply(&self, map: &mut ClusterMap) -> bool {
        let applies = map.version == self.base && self.version() > self.base;
        if applies {
            let mut history = History::of(map);
            self.edits.iter().for_each(|edit| edit.apply(map));
            self.extend(&mut history);
            (map.version, map.eras) = (history.version, history.eras);
        }
        applies
    }
}

impl Edit {
    pub fn whole_map(&self) -> Option<&ClusterMap> {
        match self {
            Edit::OldMap(old) => Some(&old.0),
            Edit::Map(map) => Some(map),
            _ => None,
        }
    }

    pub fn apply(&self, map: &mut ClusterMap) {
        match self {
            Edit::Node(node) => {
                if map.nodes.insert(node.id, node.clone()).is_none() {
                    map.joined.insert(node.id, map.version);
                }
            }
            Edit::Tablet(tablet) => {
                let tablets = map.tables.entry(tablet.table).or_default();
                let covered = tablets.range::<_, Key>(&tablet.range).skip(1).map(|(start, _)| start.clone());
                covered.collect::<Vec<_>>().iter().for_each(|start| drop(tablets.remove(start)));
                let before = tablets.insert(tablet.range.start.clone(), tablet.clone());
                if tablet.is_open() {
                    map.closed.remove(&tablet.id);
                } else if before.is_none_or(|before| before.is_open()) {
                    map.closed.insert(tablet.id, map.version);
                }
            }
            Edit::DropTable(table) => {
                for tablet in map.tables.remove(table).unwrap_or_default().values() {
                    map.closed.remove(&tablet.id);
                }
            }
            Edit::Voters(voters) => map.voters.clone_from(voters),
            Edit::Cluster(cluster) => map.cluster = Some(*cluster),
            Edit::OldMap(whole) => map.clone_from(&whole.0),
            Edit::Map(whole) => map.clone_from(whole),
            Edit::Release(node, release) => drop(map.releases.insert(*node, release.clone())),
            Edit::Activate(version) => map.active = *version,
            Edit::Zone(node, Some(zone)) => drop(map.zones.insert(*node, zone.clone())),
            Edit::Zone(node, None) => drop(map.zones.remove(node)),
            Edit::Placement(edit) => map.placement.apply(edit),
            Edit::Timeline(timeline) => map.timeline = timeline.clone(),
            Edit::ScanCeiling(ceiling) => map.scan_ceiling = *ceiling,
            Edit::HeldBack(version) => map.held_back = *version,
        }
    }
}

impl std::fmt::Display for Delta {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} edits to version {}", self.edits.len(), self.base)
    }
}

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("plain data always encodes").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_map_has_a_timeline_only_from_its_version_on() {
        let mut timeline = Timeline::default();
        timeline.keep_ceiling_above(lg_types::Timestamp::MIN);
        let old =
            ClusterMap { active: Timeline::SINCE - 1, timeline: timeline.into(), ..ClusterMap::default() };
        assert_eq!(encode(&old)[..], [0, 0, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, 0, 0, 0]);
        let read = |map: &ClusterMap| postcard::from_bytes::<(ClusterMap, u8)>(&encode(&(map, 7u8))).unwrap();
        let new = ClusterMap { active: Timeline::SINCE, ..old.clone() };
        assert_eq!((read(&old).1, read(&new).1, read(&new).0.timeline), (7, 7, new.timeline));
    }

    #[test]
    fn a_map_keeps_its_scans_ceiling_from_its_version_on() {
        let read = |active| {
            let map = ClusterMap { active, scan_ceiling: Timestamp(9), ..ClusterMap::default() };
            let (map, after) = postcard::from_bytes::<(ClusterMap, u8)>(&encode(&(map, 7u8))).unwrap();
            (map.scan_ceiling, after)
        };
        assert_eq!([5, 6].map(read), [(Timestamp::MIN, 7), (Timestamp(9), 7)]);
    }

    #[test]
    fn a_whole_map_in_a_delta_of_version_3_is_read_and_written_as_it_was() {
        let (empty, era) = ([(); 0].as_slice(), Era { id: 9, after: LEAP });
        let map = (41u64, empty, [NodeId(3)].as_slice(), empty, Some(7u64), empty, empty, empty);
        let written = encode(&(5u64, [(5u32, map)].as_slice(), Some(era)));
        let delta: Delta = postcard::from_bytes(&written).unwrap();
        assert_eq!(encode(&delta), written);
        let mut map = ClusterMap { version: 5, ..ClusterMap::default() };
        assert!(delta.apply(&mut map));
        assert_eq!((map.voters, map.cluster, map.eras), (vec![NodeId(3)], Some(ClusterId(7)), vec![era]));
    }

    #[test]
    fn a_map_that_claims_too_many_nodes_is_refused() {
        let bytes = postcard::to_allocvec(&(1u64, 1u64 << 60)).unwrap();
        assert!(postcard::from_bytes::<super::OldMap>(&bytes).is_err());
        assert!(postcard::from_bytes::<super::ClusterMap>(&bytes).is_err());
    }
}
