//! Where tablets should be cut and joined, free of I/O.
//!
//! When keys rise and the newest rows are the busy ones, splitting and moving a busy tablet is always too
//! late, and pauses the very requests that it should help. So tablets are cut *ahead* of the highest key,
//! while they are empty, and dealt out to the nodes in turn. Once the hot range has passed over them, they
//! are gathered on one node and joined, as are any other small, quiet neighbours.
//!
//! One owner cannot cut them fast enough for a large cluster, and least of all once the hot range has caught
//! up with it. There the keys ahead are first dealt out in *blocks*, which their owners cut at the same time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lg_types::cluster::{ClusterMap, NodeState, TabletInfo, TabletReport, Wish};
use lg_types::{HashMap, HashSet, Key, KeyRange, NodeId, TableId, TabletId};
use tokio::time::Instant;

use super::balance::{Accounts, Move, hand_over};
use crate::MIN_NODES;

/// With fewer requests a second than this, a table is no burden to one owner.
const BUSY_TABLE: f32 = 2000.0;
/// The speed of the highest key is measured over this long.
const HISTORY: Duration = Duration::from_secs(3);
/// In seconds at that speed: how long a cut and a move may take, and how far ahead they are started.
const LEAD: f64 = 0.5;
const HORIZON: f64 = 3.0;
/// In seconds too: the width from which ordinary splits keep up.
const WIDEST: f64 = 60.0;
/// A tablet is wide enough to get this many requests, which bounds the cost of cutting and joining.
const LEAST_REQUESTS: f32 = 10_000.0;
/// With this many busy tablets each, one more or fewer matters little to a node.
const BUSY_PER_NODE: f64 = 6.0;
/// Tablets made or joined at once.
const BATCH: usize = 16;

/// Neighbours are joined if together they are at most this full.
const JOINED_FULLNESS: f32 = 0.25;
/// A join pauses its tablets, so half a batch may go after the first wait, and fewer after the second.
const QUIET_FOR: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(20)];
const JOIN_PATIENCE: Duration = Duration::from_secs(30);
/// A busy table that falls quiet all over keeps its shape for this long, since its traffic may well return.
const LULL: Duration = Duration::from_secs(60);
/// A table keeps this many tablets for each node, ready for when it is busy again, unless they are empty.
const KEPT_PER_NODE: usize = 2;

#[derive(Default)]
pub struct Shaper {
    fronts: HashMap<TableId, Front>,
    last_busy: HashMap<TableId, Instant>,
    quiet_since: HashMap<TabletId, Instant>,
    joins: Vec<Join>,
    /// Tablets that are where they are for a reason, which balancing must leave alone.
    pub placed: HashSet<TabletId>,
    /// For owners. Each is repeated every round, until it is granted or given up.
    pub wishes: Vec<(NodeId, Wish)>,
}

/// What is known of a busy table's highest key.
#[derive(Default)]
struct Front {
    highest: VecDeque<(Instant, Key)>,
    dealt: HashSet<TabletId>,
    dealt_blocks: HashSet<TabletId>,
    last_dealt_to: Option<NodeId>,
    /// While keys are rising: where the hot range starts, and when that was last seen.
    hot: Option<(Key, Instant)>,
}

struct Join {
    tablets: Vec<TabletId>,
    at: NodeId,
    since: Instant,
}

type Seen<'a> = (&'a TabletInfo, Option<&'a TabletReport>);

impl Shaper {
    pub fn plan(&mut self, map: &ClusterMap, accounts: &Accounts, now: Instant, moves: &mut Vec<Move>) {
        let up = map.nodes.values().filter(|node| node.state == NodeState::Up);
        let up: Vec<NodeId> = up.map(|node| node.id).collect();
        let (mut fronts, quiet_since) =
            (std::mem::take(&mut self.fronts), std::mem::take(&mut self.quiet_since));
        self.placed.clear();
        self.wishes.clear();
        // With too few, a new owner could not open its log.
        if up.len() < MIN_NODES {
            return;
        }
        self.pursue_joins(map, accounts, &up, now, moves);
        self.last_busy.retain(|_, busy| now - *busy < LULL);

        for (&table, tablets) in &map.tables {
            let report = |tablet: &TabletInfo| accounts.get(&tablet.owner.node)?.get(&tablet.id);
            let tablets: Vec<Seen> = tablets.values().map(|tablet| (&**tablet, report(tablet))).collect();
            let mut cold = &tablets[..];
            if tablets.iter().map(rate).sum::<f32>() >= BUSY_TABLE {
                let mut front = fronts.remove(&table).unwrap_or_default();
                let cuts = front.plan(&tablets, &up, now, moves);
                if let Some((start, _)) = &front.hot {
                    cold = &cold[..cold.partition_point(|(tablet, _)| !tablet.range.ends_after(start))];
                }
                let mut kept = BTreeMap::<_, Vec<_>>::new();
                for (tablet, _) in
                    tablets[cold.len()..].iter().filter(|seen| front.dealt.contains(&seen.0.id))
                {
                    kept.entry(tablet.owner.node).or_default().push(tablet.id);
                }
                front.dealt = kept.values().flatten().copied().collect();
                self.placed.extend(&front.dealt);
                self.wishes.extend(kept.into_iter().map(|(owner, tablets)| (owner, Wish::Keep(tablets))));
                self.wishes.extend(cuts.into_iter().flatten());
                self.fronts.insert(table, front);
                self.last_busy.insert(table, now);
            } else if self.last_busy.contains_key(&table) {
                continue;
            }
            let surplus = cold.len().saturating_sub(KEPT_PER_NODE * up.len());
            self.find_joins(cold, surplus, &quiet_since, now);
        }
    }

    fn pursue_joins(
        &mut self,
        map: &ClusterMap,
        accounts: &Accounts,
        up: &[NodeId],
        now: Instant,
        moves: &mut Vec<Move>,
    ) {
        if self.joins.is_empty() {
            return;
        }
        let by_id: HashMap<_, _> = map.tablets().map(|tablet| (tablet.id, tablet)).collect();
        let fullness = |id: &TabletId| accounts.get(&by_id.get(id)?.owner.node)?.get(id)?.fullness;
        self.joins.retain(|join| {
            now - join.since < JOIN_PATIENCE
                && up.contains(&join.at)
                && join.tablets.iter().all(|id| by_id.contains_key(id))
                // Tablets that are busy again must be free to leave the node that they were gathered on.
                && join.tablets.iter().filter_map(fullness).sum::<f32>() <= 2.0 * JOINED_FULLNESS
        });
        for join in &self.joins {
            let tablets = join.tablets.iter().map(|id| by_id[id]);
            let mut away = tablets.filter(|tablet| tablet.owner.node != join.at).peekable();
            if away.peek().is_none() {
                self.wishes.push((join.at, Wish::Join(join.tablets.clone())));
            }
            let ready = away.filter(|tablet| tablet.is_open() && tablet.move_to.is_none());
            moves.extend(ready.map(|tablet| hand_over(tablet, join.at, "to be joined to its neighbours")));
            self.placed.extend(&join.tablets);
        }
    }

    fn find_joins(
        &mut self,
        tablets: &[Seen],
        mut surplus: usize,
        quiet_since: &HashMap<TabletId, Instant>,
        now: Instant,
    ) {
        // How full each is, and for how long it has been small and quiet.
        let mut candidates = Vec::with_capacity(tablets.len());
        for (tablet, report) in tablets {
            let fullness = report.and_then(|report| report.fullness);
            let fullness = fullness.filter(|&fullness| fullness <= JOINED_FULLNESS);
            if self.placed.contains(&tablet.id) {
                surplus = surplus.saturating_sub(1);
            }
            let candidate = fullness.filter(|_| !self.placed.contains(&tablet.id)).map(|fullness| {
                let since = quiet_since.get(&tablet.id).copied().unwrap_or(now);
                self.quiet_since.insert(tablet.id, since);
                (fullness, now - since)
            });
            candidates.push(candidate);
        }

        let mut first = 0;
        while first < tablets.len() {
            let (mut full, mut youngest, mut count, mut are_idle) = (0.0, Duration::MAX, 0, true);
            for &(fullness, age) in candidates[first..].iter().map_while(Option::as_ref) {
                full += fullness;
                // A search for a range's first row asks each empty tablet in turn, so none is worth keeping.
                are_idle &= age >= QUIET_FOR[1] && is_empty(&tablets[first + count]);
                let most = if are_idle { BATCH } else { surplus.min(BATCH) };
                if full > JOINED_FULLNESS || age < QUIET_FOR[0] || count > most {
                    break;
                }
                (youngest, count) = (youngest.min(age), count + 1);
            }
            let group = &tablets[first..first + count];
            first += count.max(1);
            if count > BATCH / 2 || count > 1 && youngest >= QUIET_FOR[1] {
                let largest = group.iter().max_by_key(|(_, report)| report.map(|report| report.bytes));
                let (at, tablets) = (largest.unwrap_or(&group[0]).0.owner.node, group.iter());
                self.joins.push(Join { tablets: tablets.map(|seen| seen.0.id).collect(), at, since: now });
                surplus = surplus.saturating_sub(count - 1);
            }
        }
    }
}

fn rate((_, report): &Seen) -> f32 {
    report.map_or(0.0, |report| report.requests_per_second)
}

fn is_empty((_, report): &Seen) -> bool {
    report.is_some_and(|report| report.bytes == 0 && report.last_key.is_none())
}

impl Front {
    /// Deals out the empty tablets, and returns the cuts that are due.
    fn plan(
        &mut self,
        tablets: &[Seen],
        up: &[NodeId],
        now: Instant,
        moves: &mut Vec<Move>,
    ) -> Option<Vec<(NodeId, Wish)>> {
        self.hot.take_if(|(_, seen)| now - *seen > HISTORY);
        let highest = tablets.iter().rev().find_map(|(_, report)| (*report)?.last_key.clone())?;
        self.highest.retain(|(seen, _)| now - *seen <= HISTORY);
        self.highest.push_back((now, highest.clone()));
        let line = Line::through(&self.highest[0].1, &highest);
        let (front, speed) = (line.position(&highest), self.speed(&line)?);

        // Requests come from about twice as far back as their median does.
        let depth = 2.0 * (front - median_request(tablets, &line, front)) as f64 / speed;
        let narrowest = f64::from(LEAST_REQUESTS / tablets.iter().map(rate).sum::<f32>());
        let seconds = narrowest.max(depth / (BUSY_PER_NODE * up.len() as f64));
        if seconds > WIDEST {
            return None;
        }
        let keys_in = |seconds: f64| (speed * seconds) as u128;
        let (width, soon) = (keys_in(seconds).max(1), front.saturating_add(keys_in(LEAD)));
        let block = width.saturating_mul(BATCH as u128);
        let in_blocks = up.len() > 2 * BATCH;
        let reach =
            if in_blocks { keys_in(2.0 * HORIZON).max(block.saturating_mul(4)) } else { keys_in(HORIZON) };
        let horizon = soon.saturating_add(reach.max(width));
        self.hot = Some((line.key(front.saturating_sub(keys_in(depth))), now));

        // One that was cut far too wide is left to ordinary splits and moves.
        let is_wide = |range| matches!(line.span(range), (start, end) if (end - start) / 4 > width);
        for (tablet, _) in tablets.iter().filter(|(tablet, _)| is_wide(&tablet.range)) {
            self.dealt.remove(&tablet.id);
        }

        let ahead = &tablets[tablets.partition_point(|(tablet, _)| line.span(&tablet.range).1 <= soon)..];
        let (mut wishes, dealt_blocks) = (Vec::new(), std::mem::take(&mut self.dealt_blocks));
        for (tablet, _) in ahead {
            let (start, end) = line.span(&tablet.range);
            let (from, is_empty) = (start.max(soon), start > front);
            if (end - from) / 2 <= width {
                if is_empty && self.dealt.insert(tablet.id) {
                    self.deal(tablet, up, moves);
                }
                continue;
            }
            if in_blocks && is_empty {
                self.dealt_blocks.insert(tablet.id);
                if !dealt_blocks.contains(&tablet.id) {
                    self.deal(tablet, up, moves);
                    continue;
                }
            }
            if from <= horizon {
                let step = if in_blocks && (end - from) / 2 > block { block } else { width };
                let steps = (0..=BATCH as u128).map(|nth| from.saturating_add(step.saturating_mul(nth)));
                let cuts = steps.take_while(|&cut| cut < end - step / 2).map(|cut| line.key(cut));
                wishes.push((tablet.owner.node, Wish::Cut(tablet.id, cuts.collect())));
            }
        }
        Some(wishes)
    }

    fn deal(&mut self, tablet: &TabletInfo, up: &[NodeId], moves: &mut Vec<Move>) {
        let next = up.iter().find(|&&node| Some(node) > self.last_dealt_to).or(up.first());
        self.last_dealt_to = next.copied();
        let elsewhere = next.filter(|&&node| node != tablet.owner.node);
        moves.extend(elsewhere.map(|&node| hand_over(tablet, node, "rising keys will reach it")));
    }

    /// The lower of its speeds in two halves of the history, so that one leap does not count.
    fn speed(&self, line: &Line) -> Option<f64> {
        let [first, middle, last] =
            [0, self.highest.len() / 2, self.highest.len() - 1].map(|nth| &self.highest[nth]);
        let between = |(then, from): &(Instant, Key), (now, to): &(Instant, Key)| {
            line.position(to).saturating_sub(line.position(from)) as f64 / (*now - *then).as_secs_f64()
        };
        let is_known = last.0 - first.0 >= HISTORY / 3;
        is_known.then(|| between(first, middle).min(between(middle, last))).filter(|&speed| speed > 0.0)
    }
}

/// The position that has half of the table's requests above it, taking each tablet's as evenly spread.
fn median_request(tablets: &[Seen], line: &Line, front: u128) -> u128 {
    let mut left = tablets.iter().map(rate).sum::<f32>() / 2.0;
    for seen in tablets.iter().rev() {
        if rate(seen) >= left {
            let (start, end) = line.span(&seen.0.range);
            let (start, end) = (start.min(front), end.min(front));
            return end.saturating_sub(((end - start) as f64 * f64::from(left / rate(seen))) as u128);
        }
        left -= rate(seen);
    }
    0
}

/// Reads the keys near some recent ones as numbers, whatever their type.
struct Line<'a> {
    prefix: &'a [u8],
    /// Of the keys that it makes.
    len: usize,
}

impl Line<'_> {
    /// Leaves room for keys that differ in earlier bytes than these two do.
    fn through<'a>(earlier: &Key, key: &'a Key) -> Line<'a> {
        let shared = key.iter().zip(earlier.iter()).take_while(|(a, b)| a == b).count();
        Line { prefix: &key[..shared.saturating_sub(8)], len: key.len() }
    }

    fn position(&self, key: &Key) -> u128 {
        match key.strip_prefix(self.prefix) {
            Some(rest) => u128::from_be_bytes(std::array::from_fn(|nth| rest.get(nth).copied().unwrap_or(0))),
            None if **key < *self.prefix => 0,
            None => u128::MAX,
        }
    }

    fn span(&self, range: &KeyRange) -> (u128, u128) {
        (self.position(&range.start), range.end.as_ref().map_or(u128::MAX, |end| self.position(end)))
    }

    fn key(&self, position: u128) -> Key {
        let mut key = [self.prefix, &position.to_be_bytes()].concat();
        key.truncate(self.len);
        key[..].into()
    }
}

#[cfg(test)]
pub(super) mod tests;
