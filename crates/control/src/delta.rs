//! The map changes only by deltas. The leader works one out, Raft orders it, and every node applies it.
//!
//! A delta holds results, not commands, so nodes need not agree on how placement works, only on its
//! outcome. It applies to exactly one version, so a deposed leader's plans come to nothing.

use std::sync::Arc;

use lg_types::cluster::{ClusterMap, Era, NodeInfo, TabletInfo};
use lg_types::{ClusterId, Epoch, Key, NodeId, TableId};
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
    /// Replaces everything, the history too. Its delta has no other edit, and begins an era.
    Map(Arc<ClusterMap>),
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
            if let [Edit::Map(map)] = &self.edits[..] {
                *history = History::of(map);
            }
            self.era.into_iter().for_each(|era| history.begin(era));
            history.version = self.version();
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Arc<NodeInfo>> {
        self.edits.iter().flat_map(|edit| match edit {
            Edit::Node(node) => vec![node],
            Edit::Map(map) => map.nodes.values().collect(),
            _ => Vec::new(),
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
            Edit::Map(whole) => map.clone_from(whole),
        }
    }
}

impl std::fmt::Display for Delta {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} edits to version {}", self.edits.len(), self.base)
    }
}

pub fn encode(value: &impl Serialize) -> bytes::Bytes {
    postcard::to_stdvec(value).expect("plain data always encodes").into()
}
