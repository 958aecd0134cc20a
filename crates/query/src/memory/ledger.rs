//! Who holds a node's memory for queries, and who gets it next (journal/fair-shares.md).
//!
//! Short queries have a quarter as much again to themselves. Each kind has a line, in which the role that holds least for its share is first.

use std::collections::BTreeMap;
use std::time::Duration;

use lg_catalog::Oid;
use lg_types::HashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::share::Claim;

/// Queries may keep the pool for hours. So if none of a line has been admitted for this long, its first starts with
/// what is free, and spills.
pub const LONGEST_STANDSTILL: Duration = Duration::from_secs(30);
/// The same, for a query whose role holds nothing.
pub const NEWCOMER_PATIENCE: Duration = Duration::from_secs(5);

/// Amounts are in units of the pool.
#[derive(Debug)]
pub struct Ledger {
    units: usize,
    long: Kind,
    short: Kind,
}

/// The long queries, or the short ones.
#[derive(Debug)]
struct Kind {
    held: HashMap<u64, usize>,
    by_role: HashMap<Oid, usize>,
    total: usize,
    /// By arrival.
    line: BTreeMap<u64, Waiter>,
    last_admitted: Instant,
}

#[derive(Debug)]
pub struct Waiter {
    pub claim: Claim,
    pub units: usize,
    /// When it has waited [`NEWCOMER_PATIENCE`], here and at earlier nodes.
    pub overdue: Instant,
    pub admitted: oneshot::Sender<usize>,
}

/// What short queries have besides a pool of so many `units`.
pub fn kept(units: usize) -> usize {
    units / 4
}

impl Kind {
    fn new() -> Kind {
        let (held, by_role, total, line) = Default::default();
        Kind { held, by_role, total, line, last_admitted: Instant::now() }
    }

    fn rank(&self, claim: Claim) -> usize {
        (self.by_role.get(&claim.role).unwrap_or(&0) << 20) / claim.share as usize
    }

    fn first(&self) -> Option<(u64, &Waiter)> {
        self.line.iter().map(|(id, waiter)| (*id, waiter)).min_by_key(|(_, own)| self.rank(own.claim))
    }

    fn add(&mut self, id: u64, claim: Claim, units: usize) {
        *self.held.entry(id).or_default() += units;
        *self.by_role.entry(claim.role).or_default() += units;
        self.total += units;
    }
}

impl Ledger {
    pub fn new(units: usize) -> Ledger {
        Ledger { units, long: Kind::new(), short: Kind::new() }
    }

    fn kind(&mut self, is_short: bool) -> &mut Kind {
        if is_short { &mut self.short } else { &mut self.long }
    }

    fn room(&self, is_short: bool) -> usize {
        let free =
            self.units.saturating_sub(self.long.total + self.short.total.saturating_sub(kept(self.units)));
        let unused_kept = kept(self.units).saturating_sub(self.short.total);
        match is_short {
            false => free,
            true if self.long.line.is_empty() => free + unused_kept,
            true => unused_kept,
        }
    }

    pub fn has_waiters(&self) -> bool {
        !self.long.line.is_empty() || !self.short.line.is_empty()
    }

    pub fn standstill_ends(&mut self, claim: Claim) -> Instant {
        self.kind(claim.is_short).last_admitted + LONGEST_STANDSTILL
    }

    pub fn join_line(&mut self, id: u64, waiter: Waiter) {
        self.kind(waiter.claim.is_short).line.insert(id, waiter);
        self.advance();
    }

    /// Admits those whose turn it is.
    pub fn advance(&mut self) {
        let now = Instant::now();
        for is_short in [false, true] {
            while let (room, kind) = (self.room(is_short), self.kind(is_short))
                && let Some((id, first)) = kind.first()
                && (first.units <= room
                    || kind.last_admitted + LONGEST_STANDSTILL <= now
                    || first.overdue <= now && kind.rank(first.claim) == 0)
            {
                let Waiter { claim, units, admitted, .. } = kind.line.remove(&id).expect("it was first");
                // With nothing, its role would still count as a newcomer.
                let units = units.min(room).max(1);
                kind.add(id, claim, units);
                kind.last_admitted = now;
                let _ = admitted.send(units);
            }
        }
    }

    /// Lets a running query have more, unless one that waits has as good a claim.
    pub fn grow(&mut self, id: u64, claim: Claim, units: usize) -> bool {
        let room = self.room(claim.is_short);
        let kind = self.kind(claim.is_short);
        let is_next = kind.first().is_none_or(|(_, first)| kind.rank(claim) < kind.rank(first.claim));
        (is_next && units <= room).then(|| kind.add(id, claim, units)).is_some()
    }

    pub fn leave(&mut self, id: u64, claim: Claim) {
        let kind = self.kind(claim.is_short);
        kind.line.remove(&id);
        if let Some(units) = kind.held.remove(&id) {
            kind.total -= units;
            kind.by_role.entry(claim.role).and_modify(|held| *held -= units);
            kind.by_role.retain(|_, held| *held > 0);
        }
        self.advance();
    }
}
