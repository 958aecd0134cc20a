//! Which tablets should move, free of I/O. A move copies no data, so it is cheap, but not free.
//!
//! Busy tablets move to even out requests, and quiet ones to even out bytes, so the two aims do not
//! undo each other. A move must close much of a real gap, and the tablet then rests, so noise moves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lg_mux::Lane;
use lg_types::cluster::{ClusterMap, NodeState, Service, TabletInfo, TabletReport};
use lg_types::{Epoch, HashMap, NodeId, TabletId};
use tokio::time::{Instant, sleep, timeout};

use super::eviction::Evictions;
use super::shape::Shaper;
use super::{Event, Leader};
use crate::placement::Ring;
use crate::planner::EMPTY_BYTES;
use crate::protocol::{IsDiskLate, Reports, Wished};
use crate::{GROUP_SIZE, MIN_NODES};

/// The time between rounds when the pieces of a busy tablet are waiting to be moved, and otherwise.
const ROUND: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(200)];
/// A node sheds tablets only while it has this much more than the average, in percent.
const TOLERANCE: u64 = 15;
/// Below this many requests a second, a node is not worth relieving, and a tablet counts as quiet.
const BUSY_NODE: u64 = 350;
const QUIET_TABLET: u64 = 20;
/// A move empties the tablet's caches, and holds up every renewal that names one of its keys. So a tablet with
/// less than this part of a gap in requests, or of the average node's, moves only once the gap has lasted.
/// The second is for a node with more than twice its due.
const WORTHWHILE_PART: [u64; 2] = [8, 32];
/// For a gap wider than the average node's load, and for a narrower one, which a passing hot range can cause.
const LASTING: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(30)];
const REST: Duration = Duration::from_secs(5);
/// A new owner's measure of requests starts from nothing, so the old one stands for this long.
const WARM_UP: Duration = Duration::from_secs(3);
/// A node that was wrongly taken for dead may be about to be set aside, so it is given no tablets for this long.
const DOUBTED: Duration = Duration::from_secs(3);
/// Groups follow a change of nodes after this long, unless they have no spare left.
const SETTLE: Duration = Duration::from_secs(2);
/// They wait longer for a member that is down. It may be back, and until then its clients' leases are running
/// out, which is no time to pause every tablet that it served.
const AWAIT_RETURN: Duration = Duration::from_secs(10);
/// Clients wait for takeovers, so groups and balance wait too. But only this long, since some may never end.
const TAKEOVERS_FIRST: Duration = Duration::from_secs(3);
const EVICT_AFTER: Duration = Duration::from_secs(1);
/// Longer than a slow write takes to reach the next owner and stall it too.
const FORGET_EVICTIONS_AFTER: Duration = Duration::from_secs(30);
/// With this many of a group's members stalled alike, or with too few prompt disks, it is the cluster that is slow, and
/// takeovers would add to that.
const STALLED_ALIKE: usize = 3;
const EVICT_AMONG_STALLED_AFTER: Duration = Duration::from_secs(15);
/// Moves under way from one owner, for balance and for fresh groups. Each pauses its tablet briefly.
/// The second is for a node with more than twice its due. Its busy tablets wait longer by staying, and beside
/// loads it splits more than it could otherwise shed.
const MOVES_AT_ONCE: [usize; 2] = [4, 32];
/// The owner paces these further.
const REGROUPS_AT_ONCE: usize = 16;

/// Each owner's latest report.
pub type Accounts = BTreeMap<NodeId, Arc<Reports>>;

#[derive(Debug, PartialEq)]
pub struct Move {
    pub tablet: TabletId,
    pub epoch: Epoch,
    pub action: Action,
}

#[derive(Debug, PartialEq)]
pub enum Action {
    HandOver(NodeId, &'static str),
    /// A new epoch in a fresh group, without the last entry that a handover would have to save.
    Reopen,
    Evict,
}

#[derive(Default)]
pub struct Balancer {
    memory: HashMap<TabletId, Memory>,
    shaper: Shaper,
    evictions: Evictions,
    /// Since when each node has had too many requests.
    busy_since: HashMap<NodeId, Instant>,
    /// The nodes as last seen, and since when they have been so.
    nodes: Option<(ClusterMap, Instant)>,
    /// When each node came back without a restart.
    doubted: HashMap<NodeId, Instant>,
    full_disks: BTreeSet<NodeId>,
    /// When each store was last found waiting for its disk. That stands until owners have had time to report its answer.
    late_disks: BTreeMap<NodeId, Instant>,
}

#[derive(Clone, Copy, Default)]
struct Memory {
    /// Requests a second, and bytes.
    weight: [u64; 2],
    epoch: Option<(Epoch, Instant)>,
    is_opening: bool,
    moved: Option<Instant>,
    /// Until its first report, the piece of a busy tablet would pass for a quiet one.
    is_weighed: bool,
    stalled_since: Option<Instant>,
    evictions: u32,
}

const LOAD: usize = 0;
const SIZE: usize = 1;

/// One round's view of a node that is up, as it will be once the moves under way are done.
#[derive(Default)]
struct Share<'a> {
    weight: [u64; 2],
    movable: Vec<(&'a TabletInfo, [u64; 2])>,
    moving: usize,
    /// How long it has had too many requests.
    busy_for: Duration,
    /// It began the round with more than twice its due of requests. It then sheds all the excess in that round, since
    /// twice its due is more than a node of a busy cluster can serve.
    is_swamped: bool,
}

impl Balancer {
    pub fn plan(&mut self, map: &ClusterMap, accounts: &Accounts, now: Instant) -> Vec<Move> {
        self.remember(map, accounts, now);
        let up = map.nodes.values().filter(|node| node.state == NodeState::Up);
        let mut shares: BTreeMap<NodeId, Share> = up.map(|node| (node.id, Share::default())).collect();
        let (ring, mut groups) =
            (Ring::new(map).with_full_disks(self.full_disks.clone()), HashMap::default());
        let unchanged = self.nodes.as_ref().map_or(Duration::ZERO, |(_, since)| now - *since);
        let (mut moves, mut homeless, mut regroups) = (Vec::new(), Vec::new(), Vec::new());
        self.shaper.plan(map, accounts, now, &mut moves);
        let mut placed_load = 0;
        let has_stalled = |tablet: &&Arc<TabletInfo>| self.memory[&tablet.id].stalled_since.is_some();
        let stalled: BTreeSet<_> =
            map.tablets().filter(has_stalled).map(|tablet| tablet.owner.node).collect();
        let yields =
            unchanged < TAKEOVERS_FIRST && map.tablets().any(|tablet| is_being_taken_over(map, tablet));

        for tablet in map.tablets() {
            let (owner, memory) =
                (tablet.owner.node, self.memory.get_mut(&tablet.id).expect("just remembered"));
            if memory.is_stranded(map, tablet, &stalled, &self.late_disks, now)
                && memory.stalled_since.is_some_and(|since| self.evictions.allow(tablet, since, now))
            {
                (memory.evictions, memory.stalled_since) = (memory.evictions + 1, None);
                moves.push(Move { tablet: tablet.id, epoch: tablet.epoch, action: Action::Evict });
                continue;
            }
            let fresh = groups.entry(owner).or_insert_with(|| ring.group(owner));
            let has_hung_disk = || tablet.group.iter().any(|node| map.state(*node) == NodeState::Stalled);
            let lacks_disks = report_of(tablet, accounts).is_some_and(is_full)
                || memory.stalled_since.is_some() && has_hung_disk();
            if lacks_disks && !ring.has_room(&tablet.group) && ring.has_room(fresh) {
                moves.push(Move { tablet: tablet.id, epoch: tablet.epoch, action: Action::Reopen });
                continue;
            }
            let target = tablet.move_to.filter(|to| shares.contains_key(to));
            let Some(share) = shares.get_mut(&target.unwrap_or(owner)) else {
                homeless.extend(map.is_live(tablet.owner).then_some((&**tablet, memory.weight)));
                continue;
            };
            // Those in a moving hot range are dealt out evenly, and their load is gone before a move helps.
            let is_placed = self.shaper.placed.contains(&tablet.id);
            share.add(if is_placed { [0; 2] } else { memory.weight });
            placed_load += if is_placed { memory.weight[LOAD] } else { 0 };
            if target.is_some() || !tablet.is_open() {
                // One that cannot open must not keep the others from their turn.
                let is_stuck = !tablet.is_open() && memory.stalled_since.is_some();
                shares.entry(owner).and_modify(|share| share.moving += usize::from(!is_stuck));
            } else if needs_regroup(map, tablet, fresh, unchanged) {
                regroups.push(tablet);
            } else if !is_placed && memory.is_weighed && memory.moved.is_none_or(|moved| now - moved >= REST)
            {
                share.movable.push((tablet, memory.weight));
            }
        }
        // With too few left, a new owner could not open its log.
        if shares.is_empty() || map.nodes.values().filter(|node| node.state.can_save()).count() < MIN_NODES {
            return moves;
        }

        for tablet in regroups {
            let share = shares.get_mut(&tablet.owner.node).expect("its owner is up");
            if live_stores(map, tablet) < MIN_NODES || !yields && share.moving < REGROUPS_AT_ONCE {
                share.moving += 1;
                moves.push(hand_over(tablet, tablet.owner.node, "its group is out of date"));
            }
        }
        if shares.keys().any(|node| !self.doubted.contains_key(node)) {
            shares.retain(|node, _| !self.doubted.contains_key(node));
        }
        let balancing_from = moves.len();
        for (tablet, weight) in homeless {
            let by = if weight[LOAD] >= QUIET_TABLET { LOAD } else { SIZE };
            if let Some((to, share)) = shares.iter_mut().min_by_key(|(_, share)| share.weight[by]) {
                share.add(weight);
                moves.push(hand_over(tablet, *to, "its owner is leaving or slow"));
            }
        }
        // The rest of the load is out of balance only by what it adds to that.
        let placed_each = placed_load / shares.len() as u64;
        shares.values_mut().for_each(|share| share.add([placed_each, 0]));
        self.note_busy_nodes(&mut shares, now);
        if !yields {
            level(&mut shares, LOAD, &mut moves);
            level(&mut shares, SIZE, &mut moves);
        }
        for step in &moves[balancing_from..] {
            self.memory.entry(step.tablet).and_modify(|memory| memory.moved = Some(now));
        }
        moves
    }

    fn note_busy_nodes(&mut self, shares: &mut BTreeMap<NodeId, Share>, now: Instant) {
        let (limit, earlier) = (limit(shares, LOAD), std::mem::take(&mut self.busy_since));
        for (&node, share) in shares.iter_mut().filter(|(_, share)| share.weight[LOAD] > limit) {
            let since = earlier.get(&node).copied().unwrap_or(now);
            self.busy_since.insert(node, since);
            share.busy_for = now - since;
            share.is_swamped = share.weight[LOAD] > 2 * limit;
        }
    }

    fn remember(&mut self, map: &ClusterMap, accounts: &Accounts, now: Instant) {
        self.doubted.retain(|_, since| now - *since < DOUBTED);
        self.late_disks.retain(|_, seen| now - *seen < EVICT_AFTER);
        if self.nodes.as_ref().is_none_or(|(seen, _)| seen.nodes != map.nodes) {
            let seen = self.nodes.iter().flat_map(|(seen, _)| seen.nodes.values());
            let back = seen.filter(|node| node.state == NodeState::Down && map.is_live(node.member()));
            self.doubted.extend(back.map(|node| (node.id, now)));
            self.nodes = Some((ClusterMap { nodes: map.nodes.clone(), ..ClusterMap::default() }, now));
        }
        let update = |tablet: &Arc<TabletInfo>| {
            let mut memory = self.memory.get(&tablet.id).copied().unwrap_or_default();
            memory.is_opening |= memory.epoch.take_if(|(epoch, _)| *epoch != tablet.epoch).is_some();
            if std::mem::replace(&mut memory.is_opening, !tablet.is_open()) && tablet.is_open() {
                self.evictions.has_opened(tablet, now);
            }
            let (_, since) = *memory.epoch.get_or_insert((tablet.epoch, now));
            memory.weight[SIZE] = memory.weight[SIZE].max(EMPTY_BYTES);
            let report = report_of(tablet, accounts);
            if let Some(report) = report {
                let floor = if now - since < WARM_UP { memory.weight } else { [0; 2] };
                let load = report.requests_per_second as u64;
                memory.weight = [load.max(floor[LOAD]), (report.bytes + EMPTY_BYTES).max(floor[SIZE])];
            }
            memory.is_weighed |= report.is_some() || now - since >= WARM_UP;
            let stalled = report.is_some_and(|report| report.stalled);
            memory.stalled_since = stalled.then(|| memory.stalled_since.unwrap_or(now).max(since));
            if !stalled && tablet.is_open() && now - since > FORGET_EVICTIONS_AFTER {
                memory.evictions = 0;
            }
            (tablet.id, memory)
        };
        self.memory = map.tablets().map(update).collect();
        self.evictions.forget_settled(|id| self.memory.get(&id).is_some_and(|own| own.is_opening), now);
    }
}

impl Memory {
    /// Whether the owner is stuck although its stores are up. Evictions back off, in case it is the stores.
    fn is_stranded(
        &self,
        map: &ClusterMap,
        tablet: &TabletInfo,
        stalled: &BTreeSet<NodeId>,
        late_disks: &BTreeMap<NodeId, Instant>,
        now: Instant,
    ) -> bool {
        let Some(since) = self.stalled_since else { return false };
        let live = || tablet.group.iter().filter(|node| map.nodes[*node].state.is_live());
        let is_to_blame = tablet.group.iter().filter(|node| stalled.contains(node)).count() < STALLED_ALIKE
            && live().filter(|node| !late_disks.contains_key(node)).count() >= MIN_NODES;
        let patience = if is_to_blame { EVICT_AFTER } else { EVICT_AMONG_STALLED_AFTER };
        now - since >= patience.max(EVICT_AFTER * (1 << (self.evictions / 2).min(5)))
            && live().count() >= MIN_NODES
    }
}

impl Share<'_> {
    fn add(&mut self, weight: [u64; 2]) {
        self.weight = [LOAD, SIZE].map(|by| self.weight[by] + weight[by]);
    }
}

pub fn hand_over(tablet: &TabletInfo, to: NodeId, reason: &'static str) -> Move {
    Move { tablet: tablet.id, epoch: tablet.epoch, action: Action::HandOver(to, reason) }
}

/// Whether an owner's report has several busy tablets that its last one lacked.
pub fn shows_busy_pieces(last: &Reports, report: &Reports) -> bool {
    let new = report.iter().filter(|(id, _)| !last.contains_key(id));
    new.filter(|(_, piece)| piece.requests_per_second as u64 >= BUSY_NODE).count() > 1
}

fn report_of<'a>(tablet: &TabletInfo, accounts: &'a Accounts) -> Option<&'a TabletReport> {
    accounts.get(&tablet.owner.node)?.get(&tablet.id)
}

fn is_full(report: &TabletReport) -> bool {
    report.service == Service::Full
}

fn is_being_taken_over(map: &ClusterMap, tablet: &TabletInfo) -> bool {
    let writer = tablet.log.as_ref().and_then(|log| log.writer());
    !tablet.is_open() && map.is_live(tablet.owner) && writer.is_some_and(|writer| !map.is_live(writer))
}

fn live_stores(map: &ClusterMap, tablet: &TabletInfo) -> usize {
    tablet.log.iter().flat_map(|log| &log.members).filter(|member| map.is_live(**member)).count()
}

/// `unchanged` is how long the nodes have been as they are.
fn needs_regroup(map: &ClusterMap, tablet: &TabletInfo, fresh: &[NodeId], unchanged: Duration) -> bool {
    let members = || tablet.log.iter().flat_map(|log| &log.members);
    let usable = live_stores(map, tablet);
    let available = fresh.iter().filter(|node| map.nodes[*node].state.is_live()).count();
    let restarted = members().any(|member| !map.is_live(*member) && map.nodes[&member.node].state.is_live());
    let urgent = restarted || (usable < available && usable < GROUP_SIZE - 1);
    let awaits = members().any(|member| map.nodes[&member.node].state == NodeState::Down);
    let is_spread =
        tablet.log.iter().all(|log| log.trios.can_spread(log.seats(|member| map.is_live(member))));
    let settled = unchanged >= if awaits && is_spread { AWAIT_RETURN } else { SETTLE };
    // A wish for a node that is no longer up is replaced, so that the owner does not wait on it.
    let stale_wish = tablet.move_to.is_some();
    let differs =
        || tablet.group.len() != fresh.len() || fresh.iter().any(|node| !tablet.group.contains(node));
    available >= MIN_NODES && (urgent || stale_wish || (settled && (differs() || usable < available)))
}

fn mean(shares: &BTreeMap<NodeId, Share>, by: usize) -> u64 {
    shares.values().map(|share| share.weight[by]).sum::<u64>() / shares.len() as u64
}

/// The most that a node may have without shedding tablets.
fn limit(shares: &BTreeMap<NodeId, Share>, by: usize) -> u64 {
    (mean(shares, by) * (100 + TOLERANCE) / 100).max(if by == LOAD { BUSY_NODE } else { 0 })
}

/// Moves tablets from the heaviest nodes to the lightest.
fn level(shares: &mut BTreeMap<NodeId, Share>, by: usize, moves: &mut Vec<Move>) {
    let (limit, usual_load) = (limit(shares, by), mean(shares, LOAD));
    let quiet = QUIET_TABLET.max(usual_load / 1000);
    let mut ranked: BTreeSet<_> = shares.iter().map(|(node, share)| (share.weight[by], *node)).collect();
    while let (Some((most, from)), Some(&(least, to))) = (ranked.pop_last(), ranked.first()) {
        if most <= limit {
            return;
        }
        let (gap, source) = (most - least, shares.get_mut(&from).expect("ranked from shares"));
        let is_passing = by == LOAD && source.busy_for < LASTING[usize::from(gap <= usual_load)];
        let is_far_over = most > 2 * limit || by == LOAD && source.is_swamped;
        let part = WORTHWHILE_PART[usize::from(is_far_over)];
        // Bytes have no such floor, since a node may have thousands of tablets that are all alike.
        let negligible = if by == LOAD { gap / 1000 } else { 0 };
        let lightest = if is_passing { gap.max(usual_load) / part } else { negligible };
        let helps = |weight: &[u64; 2]| {
            (lightest + 1..=gap * 7 / 10).contains(&weight[by]) && (by == LOAD || weight[LOAD] < quiet)
        };
        let candidates = source.movable.iter().enumerate().filter(|(_, (_, weight))| helps(weight));
        let best = candidates.min_by_key(|(_, (_, weight))| weight[by].abs_diff(gap / 2));
        let at_once = MOVES_AT_ONCE[usize::from(is_far_over)];
        let Some((index, _)) = best.filter(|_| source.moving < at_once) else { continue };
        let (tablet, weight) = source.movable.swap_remove(index);
        source.moving += 1;
        source.weight = [LOAD, SIZE].map(|by| source.weight[by] - weight[by]);
        shares.entry(to).and_modify(|target| target.add(weight));
        ranked.remove(&(least, to));
        ranked.extend([(most - weight[by], from), (least + weight[by], to)]);
        moves.push(hand_over(
            tablet,
            to,
            if by == LOAD { "to even out requests" } else { "to even out bytes" },
        ));
    }
}

impl Leader {
    pub(super) async fn keep_balance(&self) {
        let (mut balancer, mut full) = (Balancer::default(), BTreeMap::new());
        loop {
            let tablets: usize = self.feed.map().tables.values().map(|tablets| tablets.len()).sum();
            sleep(ROUND[0] + Duration::from_micros(10) * tablets as u32).await;
            let _ = timeout(ROUND[1] - ROUND[0], self.busy_tablet_split.notified()).await;
            // An idle cluster asks nobody, and stays quiet.
            let suspects = self.stores_where(is_full).into_iter().chain(full.keys().copied()).collect();
            self.note_full_disks(&suspects, &mut full).await;
            if self.host.active_version() >= IsDiskLate::SINCE {
                let suspects = self.stores_where(|report| report.stalled);
                let late = self
                    .ask_about_disks(&suspects, &IsDiskLate)
                    .await
                    .into_iter()
                    .filter(|(_, is_late)| *is_late);
                balancer.late_disks.extend(late.map(|(node, _)| (node, Instant::now())));
            }
            if !full.keys().eq(&balancer.full_disks) {
                balancer.full_disks = full.keys().copied().collect();
                let _ = self.events.send(Event::FullDisks(balancer.full_disks.clone())).await;
            }
            let (map, accounts, now) = (self.feed.map(), self.accounts.lock().clone(), Instant::now());
            let moves;
            (moves, balancer) =
                self.host.blocking(move || (balancer.plan(&map, &accounts, now), balancer)).await;
            for (owner, wish) in balancer.shaper.wishes.drain(..) {
                self.net.notify(owner, Lane::Commit, &Wished(wish));
            }
            if !moves.is_empty() {
                let _ = self.events.send(Event::Moves(moves)).await;
            }
        }
    }

    /// The groups of the tablets that report some trouble.
    fn stores_where(&self, has_trouble: fn(&TabletReport) -> bool) -> BTreeSet<NodeId> {
        let (map, accounts) = (self.feed.map(), self.accounts.lock().clone());
        let troubled = map.tablets().filter(|tablet| report_of(tablet, &accounts).is_some_and(has_trouble));
        troubled.flat_map(|tablet| &tablet.group).copied().collect()
    }
}

#[cfg(test)]
mod tests;
