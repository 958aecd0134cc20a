//! Keeping every segment at six shards: finding what is lost, and replacing the most endangered first.

mod absence;
mod shortfall;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, stream};
use lg_segment::{Aim, Destinations, Fingerprint, Segment, SegmentId};
use lg_shard::coding::{PARITY, SHARDS};
use lg_types::cluster::{ClusterMap, NodeState};
use lg_types::release::Version;
use lg_types::{BootId, NodeId, Result, SqlState};
use tokio::sync::SemaphorePermit;
use tokio::time::Instant;

pub(crate) use self::absence::Absences;
use self::absence::is_absent;
pub(crate) use self::shortfall::Shortfall;
use crate::job::Work;
use crate::{Manifest, Rows, Storage};

/// A job's progress is saved only when it ends, and others wait for their turn meanwhile.
pub(crate) const SEGMENTS_PER_REPAIR: usize = 4;

const AUDIT_PAUSE: Duration = Duration::from_secs(1);

type Runs = BTreeMap<NodeId, Option<BootId>>;

/// What a tablet knows about the stores of its segments.
#[derive(Clone, Default)]
pub(crate) struct Redundancy {
    /// The run of each store that is known to have its shards, but for `lost`.
    /// After a restart it may have an old or empty disk. A [`Shortfall`] shares it, and so notices any change.
    vouched: Arc<Runs>,
    /// Likewise for the shards that were added since the last audit began, which it did not ask about.
    added: Runs,
    lost: BTreeSet<Fingerprint>,
    damage_reports: u64,
    audited_at: Option<Instant>,
    /// The active version, as last seen. An audit under a later one may find more.
    version: Version,
    last_tried: Option<SegmentId>,
    /// All that the last search for repairs went by, if it found none.
    searched: Option<(Weak<Shortfall>, Waits)>,
    /// Holds back spreading, after a try that moved nothing.
    pub spread_at: Option<Instant>,
    /// Likewise for moves into sets and to emptier disks.
    pub balance_at: Option<Instant>,
    /// The last job was one of spreading.
    pub has_spread: bool,
    /// The last repair came to nothing, and no compaction has been tried since.
    pub has_failed_repair: bool,
}

/// How far the wait for one store has come. Nothing else about a repair depends on the time.
#[derive(Clone, Copy, PartialEq)]
struct Wait {
    is_expected: bool,
    is_with_its_zone: bool,
    is_over: bool,
    /// For a segment that can bear no further loss.
    is_over_in_danger: bool,
}

type Waits = BTreeMap<NodeId, Wait>;

/// What a node knew of all stores before others wrote to them. A store that has not restarted since has what it took.
#[derive(Clone, Debug)]
pub struct Witness {
    map: Arc<ClusterMap>,
    damage_reports: u64,
}

/// Asks these runs of stores for their shards.
pub(crate) struct Audit {
    shards: BTreeMap<(NodeId, BootId), Vec<Fingerprint>>,
    damage_reports: u64,
}

pub(crate) struct Findings {
    audit: Audit,
    /// For each store that was asked, in order: what it has lost, if it answered.
    answers: Vec<Option<Vec<Fingerprint>>>,
}

pub(crate) struct Repair {
    segments: Vec<(Arc<Segment>, Vec<usize>)>,
    /// How many shards each of them lacks.
    lacking: usize,
}

/// Only a run that has all of a store's shards is vouched for.
fn agree(runs: &mut Runs, store: NodeId, boot: Option<BootId>) {
    let known = runs.entry(store).or_insert(boot);
    *known = known.filter(|&known| Some(known) == boot);
}

fn live_boot(map: &ClusterMap, store: NodeId) -> Option<BootId> {
    map.nodes.get(&store).filter(|node| node.state.is_live()).map(|node| node.boot)
}

impl Redundancy {
    pub fn unaudited(manifest: &Manifest) -> Redundancy {
        let vouched =
            manifest.segments().flat_map(|segment| segment.stores).map(|store| (store, None)).collect();
        Redundancy { vouched: Arc::new(vouched), ..Redundancy::default() }
    }

    /// These stores took shards from other nodes. Without a `witness`, nobody here knows when.
    pub fn adopt(
        &mut self,
        stores: impl Iterator<Item = NodeId>,
        witness: Option<&Witness>,
        storage: &Storage,
    ) {
        // The audit that followed a report of damage has not asked about these shards.
        let witness = witness.filter(|witness| witness.damage_reports == storage.segments.damage_reports());
        stores.for_each(|store| self.add(store, witness.and_then(|witness| live_boot(&witness.map, store))));
    }

    fn add(&mut self, store: NodeId, boot: Option<BootId>) {
        agree(Arc::make_mut(&mut self.vouched), store, boot);
        agree(&mut self.added, store, boot);
    }

    /// Adds what a neighbour knows of its own segments.
    pub fn absorb(&mut self, other: &Redundancy) {
        other.vouched.iter().for_each(|(&store, &boot)| self.add(store, boot));
        self.lost.extend(&other.lost);
    }

    /// A frozen snapshot has written `segment`, if it is the `writer`, or else has inherited it.
    pub fn take_on(&mut self, segment: &Segment, writer: &Redundancy) {
        segment
            .stores
            .into_iter()
            .for_each(|store| self.add(store, writer.added.get(&store).copied().flatten()));
    }

    pub fn is_lost(&self, segment: &Segment, position: usize) -> bool {
        self.lost.contains(&segment.fingerprint(position))
    }

    /// These stores took shards, at some time after `map`.
    pub fn wrote(&mut self, stores: impl Iterator<Item = NodeId>, map: &ClusterMap) {
        stores.for_each(|store| self.add(store, live_boot(map, store)));
    }

    pub fn repaired(&mut self, segment: &Segment, positions: &[usize], map: &ClusterMap) {
        self.wrote(positions.iter().map(|&position| segment.stores[position]), map);
        positions.iter().for_each(|&position| _ = self.lost.remove(&segment.fingerprint(position)));
        (self.spread_at, self.balance_at) = (None, None);
        // With no room elsewhere, a shard goes back to a draining or stalled node.
        self.has_failed_repair &= positions.iter().all(|&position| {
            matches!(map.state(segment.stores[position]), NodeState::Draining | NodeState::Stalled)
        });
    }

    pub fn audited(&mut self, Findings { audit, answers }: Findings) {
        (self.damage_reports, self.audited_at) = (audit.damage_reports, Some(Instant::now()));
        let vouched = Arc::make_mut(&mut self.vouched);
        for (((store, boot), asked), answer) in audit.shards.into_iter().zip(answers) {
            vouched.insert(store, answer.is_some().then_some(boot));
            self.added.get(&store).into_iter().for_each(|&added| agree(vouched, store, added));
            if let Some(lost) = answer {
                asked.iter().for_each(|shard| _ = self.lost.remove(shard));
                self.lost.extend(lost);
            }
        }
    }

    pub fn missing(&self, segment: &Segment, map: &ClusterMap) -> Vec<usize> {
        let is_missing = |&position: &usize| {
            live_boot(map, segment.stores[position]).is_none() || self.is_lost(segment, position)
        };
        (0..SHARDS).filter(is_missing).collect()
    }

    pub fn next(
        &mut self,
        storage: &Storage,
        shortfall: &Arc<Shortfall>,
        map: &ClusterMap,
        now: Instant,
    ) -> Option<Work> {
        for &store in &shortfall.departed {
            // Audits pass it over meanwhile, and its word of any damage may not arrive.
            Arc::make_mut(&mut self.vouched).insert(store, None);
        }
        let version = storage.host.active_version();
        if std::mem::replace(&mut self.version, version) != version {
            self.audited_at = None;
        }
        if shortfall.is_undisturbed
            && self.audited_at.is_some_and(|audited| now - audited < storage.config.audit_every)
        {
            return None;
        }
        if !self.lost.is_empty() {
            let current: BTreeSet<_> = shortfall.needed.values().map(|segment| segment.id).collect();
            self.lost.retain(|lost| current.contains(&lost.shard.segment));
        }
        let audit = self.audit(storage, shortfall, map, now).inspect(|_| self.added.clear());
        audit.map(Work::Audit).or_else(|| self.repair(storage, shortfall, map).map(Work::Repair))
    }

    /// Audits are spaced out, so that a store that never answers cannot hold up repair and compaction.
    fn audit(
        &self,
        storage: &Storage,
        shortfall: &Shortfall,
        map: &ClusterMap,
        now: Instant,
    ) -> Option<Audit> {
        let (every, since) = (storage.config.audit_every, self.audited_at.map(|audited| now - audited));
        let is_due = since
            .is_none_or(|since| since >= every || since >= AUDIT_PAUSE && !shortfall.doubtful.is_empty());
        if !is_due {
            return None;
        }
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for segment in shortfall.needed.values() {
            for (position, store) in segment.stores.into_iter().enumerate() {
                if let Some(boot) = live_boot(map, store) {
                    shards.entry((store, boot)).or_default().push(segment.fingerprint(position));
                }
            }
        }
        if shards.is_empty() {
            return None;
        }
        Some(Audit { shards, damage_reports: storage.segments.damage_reports() })
    }

    fn repair(&mut self, storage: &Storage, shortfall: &Arc<Shortfall>, map: &ClusterMap) -> Option<Repair> {
        let (waits, now) = (waits(storage, shortfall, map), Arc::downgrade(shortfall));
        if self.searched.as_ref().is_some_and(|(then, earlier)| then.ptr_eq(&now) && *earlier == waits) {
            return None;
        }
        let mut needy = Vec::new();
        for segment in shortfall.needed.values() {
            let missing = self.missing(segment, map);
            let positions = to_replace(segment, &missing, &waits, map);
            if !positions.is_empty() && segment.count_needed(&missing) <= PARITY {
                needy.push((missing.len(), segment, positions));
            }
        }
        self.searched = needy.is_empty().then_some((now, waits));
        let worst = needy.iter().map(|(missing, ..)| *missing).max()?;
        needy.retain(|(missing, ..)| *missing == worst);
        // Those that find no room must not keep the others waiting.
        needy.sort_by_key(|(_, segment, _)| (Some(segment.id) <= self.last_tried, segment.id));
        needy.truncate(SEGMENTS_PER_REPAIR);
        self.last_tried = needy.last().map(|(_, segment, _)| segment.id);
        let segments =
            needy.into_iter().map(|(_, segment, positions)| (segment.clone(), positions)).collect();
        Some(Repair { segments, lacking: worst })
    }
}

fn waits(storage: &Storage, shortfall: &Shortfall, map: &ClusterMap) -> Waits {
    let wait = |store: NodeId| {
        let is_past =
            |limit| !is_absent(map.state(store)) || storage.absences.down_for(map, store) >= Some(limit);
        Wait {
            is_expected: map.placement.maintenance.contains_key(&store),
            is_with_its_zone: storage.absences.is_with_its_zone(map, store),
            is_over: is_past(storage.config.rebuild_after),
            is_over_in_danger: is_past(storage.config.rebuild_after / 4),
        }
    };
    shortfall.ailing.iter().map(|&store| (store, wait(store))).collect()
}

/// The missing shards that are due to be rebuilt, or if there are none, those on draining nodes and on disks that stay stalled.
fn to_replace(segment: &Segment, missing: &[usize], waits: &Waits, map: &ClusterMap) -> Vec<usize> {
    let state = |position: usize| map.state(segment.stores[position]);
    let spares = |state| {
        let others = map.nodes.values().filter(|node| !segment.stores.contains(&node.id));
        others.filter(move |node| node.state == state && map.takes_shards(node))
    };
    let wait = |position: usize| waits[&segment.stores[position]];
    let is_expected = |position: usize| wait(position).is_expected;
    let in_danger = missing.len() >= PARITY;
    let has_waited =
        |&position: &usize| wait(position).is_over || in_danger && wait(position).is_over_in_danger;
    let is_due = |&position: &usize| match state(position) {
        NodeState::Down if wait(position).is_with_its_zone => false,
        NodeState::Down if is_expected(position) => in_danger && missing.iter().all(has_waited),
        _ => has_waited(&position),
    };
    let mut due = Vec::from_iter(missing.iter().copied().filter(is_due));
    due.sort_by_key(|&position| is_expected(position));
    // A slow or drained node is better than none. A live store that has lost a shard can take it again itself.
    let mut takers = [NodeState::Up, NodeState::Slow, NodeState::Draining].into_iter().flat_map(spares);
    due.retain(|&position| state(position).is_live() || takers.next().is_some());
    // One ends the danger. A zone takes so long to rebuild that all segments get their fifth before any gets its sixth.
    let zone = |position: usize| map.zone(segment.stores[position]);
    if let [first, second] = due[..]
        && (is_expected(second) || zone(first).is_some() && zone(first) == zone(second))
    {
        due.pop();
    }
    if !due.is_empty() {
        return due;
    }
    let is_leaving = |&position: &usize| match state(position) {
        NodeState::Stalled => !is_expected(position) && has_waited(&position),
        state => state == NodeState::Draining,
    };
    (0..SHARDS).filter(is_leaving).zip(spares(NodeState::Up)).map(|(position, _)| position).collect()
}

impl Audit {
    pub async fn run(self, storage: &Storage) -> Findings {
        let ask = |(&(store, _), shards): (&(NodeId, BootId), &Vec<_>)| {
            storage.segments.lost(store, shards.clone())
        };
        let answers = futures::future::join_all(self.shards.iter().map(ask)).await;
        Findings { audit: self, answers }
    }
}

impl Repair {
    pub fn segments(&self) -> impl Iterator<Item = SegmentId> {
        self.segments.iter().map(|(segment, _)| segment.id)
    }

    /// A drain has one source for all owners, and a rebuild has dozens.
    fn at_once(&self) -> usize {
        if self.lacking == 0 { 1 } else { self.segments.len() }
    }

    pub async fn turn<'a>(&self, storage: &'a Storage) -> Option<SemaphorePermit<'a>> {
        storage.repairs[self.lacking.min(PARITY)].acquire_many(self.at_once() as u32).await.ok()
    }

    /// Fails only if no segment could be repaired.
    pub async fn run(self, storage: &Storage, sent: &Destinations) -> Result<Vec<(Segment, Vec<usize>)>> {
        let at_once = self.at_once();
        let repair = |(segment, mut positions): (Arc<Segment>, Vec<usize>)| async move {
            let mut alone = if positions.len() > 1 { positions.clone() } else { Vec::new() };
            loop {
                match storage.segments.repair(&segment, &positions, Aim::Durable, sent).await {
                    // There may be room for one.
                    Err(error)
                        if error.state == SqlState::DISK_FULL
                            && let Some(one) = alone.pop() =>
                    {
                        positions = vec![one]
                    }
                    repaired => return repaired.map(|new| (new, positions)),
                }
            }
        };
        let mut outcomes = stream::iter(self.segments).map(repair).buffered(at_once);
        let (mut repaired, mut failure) = (Vec::new(), None);
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(segment) => repaired.push(segment),
                Err(error) => failure = Some(error),
            }
        }
        failure.filter(|_| repaired.is_empty()).map_or(Ok(repaired), Err)
    }
}

impl Rows {
    pub fn witness(&self) -> Witness {
        Witness { map: self.storage.control.map(), damage_reports: self.storage.segments.damage_reports() }
    }

    /// Whether every store that is up has said which of its shards it still has.
    pub fn is_audited(&self, map: &ClusterMap) -> bool {
        self.shortfall(map).doubtful.is_empty()
    }

    /// Why its segments are not known to be at full redundancy.
    pub fn trouble(&self, map: &ClusterMap) -> Option<String> {
        self.shortfall(map).summary.clone()
    }
}
