//! What a tablet's segments lack. Reports and upkeep ask several times a second, so it is counted only when a
//! manifest, a node or what is known of its stores changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_segment::{Fingerprint, Placer, Segment};
use lg_shard::coding::PARITY;
use lg_types::cluster::{ClusterMap, NodeState};
use lg_types::{KeyRange, NodeId, list};

use super::{Runs, live_boot};
use crate::Rows;
use crate::needed::Needed;

pub(crate) struct Shortfall {
    /// There is a new one whenever a node changes.
    placer: Arc<Placer>,
    lost: BTreeSet<Fingerprint>,
    vouched: Arc<Runs>,
    /// Some store has reported damage since the last audit.
    has_news: bool,
    pub needed: Arc<Needed>,
    /// The stores of those that are not up, or have lost a shard.
    pub ailing: BTreeSet<NodeId>,
    /// The live ones that may have lost something unnoticed.
    pub doubtful: BTreeSet<NodeId>,
    /// The stores that are still vouched for, though they are no longer live.
    pub departed: Vec<NodeId>,
    /// All its stores are up and vouched for, and have lost nothing.
    pub is_undisturbed: bool,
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
        let has_news = self.storage.segments.damage_reports() != self.redundancy.damage_reports;
        let holds = |kept: &Arc<Shortfall>| {
            Arc::ptr_eq(&kept.placer, &placer)
                && Arc::ptr_eq(&kept.vouched, &self.redundancy.vouched)
                && (kept.has_news, &kept.lost) == (has_news, &self.redundancy.lost)
        };
        kept.filter(holds).unwrap_or_else(|| {
            let counted = Arc::new(self.count_shortfall(map, placer, has_news));
            self.tally().shortfall.insert(counted).clone()
        })
    }

    fn count_shortfall(&self, map: &ClusterMap, placer: Arc<Placer>, has_news: bool) -> Shortfall {
        let (needed, manifest) = (self.needed(), &self.current().manifest);
        let current = BTreeSet::from_iter(manifest.segments().map(|segment| segment.id));
        let (mut short, mut worst, mut lacking, mut stores_of_broken) =
            (0, 0, BTreeSet::new(), BTreeSet::new());
        let (stores, vouched) = (self.tally().stores.clone(), self.redundancy.vouched.clone());
        let mut ailing =
            BTreeSet::from_iter(stores.iter().copied().filter(|&store| map.state(store) != NodeState::Up));
        for segment in needed.values() {
            let missing = self.redundancy.missing(segment, map);
            ailing.extend(missing.iter().map(|&position| segment.stores[position]));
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
        let is_doubtful = |store: &NodeId| {
            live_boot(map, *store).is_some_and(|boot| has_news || vouched.get(store) != Some(&Some(boot)))
        };
        let doubtful =
            BTreeSet::from_iter(needed.values().flat_map(|segment| segment.stores).filter(is_doubtful));
        let unchecked = || format!("its shards on nodes {} have yet to be checked", list(doubtful.iter()));
        let has_departed =
            |(store, run): &(&NodeId, &Option<_>)| run.is_some() && live_boot(map, **store).is_none();
        Shortfall {
            placer,
            lost: self.redundancy.lost.clone(),
            is_undisturbed: !has_news
                && self.redundancy.lost.is_empty()
                && ailing.is_empty()
                && !stores.iter().any(is_doubtful),
            summary: summary.or_else(|| (!doubtful.is_empty()).then(unchecked)),
            departed: vouched.iter().filter(has_departed).map(|(store, _)| *store).collect(),
            vouched,
            has_news,
            ailing,
            doubtful,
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
