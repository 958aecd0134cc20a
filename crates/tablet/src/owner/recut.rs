//! Splits and merges, which are one operation: some neighbours stop, and new tablets take over their keys.
//!
//! The new ones save their state in logs of their own, and then replace the old in the map by
//! compare-and-set. The old never serve again, since a change that seems to have failed may yet apply; if
//! it really has, they get new epochs.

use std::sync::Arc;

use lg_rows::Rows;
use lg_types::cluster::{Command, TabletInfo};
use lg_types::{Key, KeyRange, TableId, TabletId};
use tokio::time::Instant;

use super::Node;
use super::lifecycle::{hand_over, log_ended, propose, reassign, start_log, unless_over};
use super::slot::Slot;
use crate::inheritance::Inheritance;
use crate::ledger::clip;
use crate::record::TxnLeases;
use crate::tablet::Tablet;

/// Leases are copied in one step, so a tablet whose transactions hold more waits.
pub const MAX_LEASES: usize = 200_000;

/// `old` have stopped, and this is the first one's task. Returns the new tablets.
pub async fn recut(node: &Node, old: &[Arc<Slot>], cuts: Vec<Key>) -> Vec<Arc<Slot>> {
    let (first, started, mut slots) = (&old[0], Instant::now(), Vec::new());
    let (table, end) = (first.info.table, &old[old.len() - 1].info.range.end);
    let prepare = async {
        futures::future::join_all(old.iter().map(Slot::settled)).await;
        let mut new = Vec::new();
        for range in (KeyRange { start: first.info.range.start.clone(), end: end.clone() }).cut(&cuts) {
            let share = |slot: &Arc<Slot>| slot.with(|tablet| tablet.bequeath(table, &range));
            let shares: Option<Vec<_>> = old.iter().map(share).collect();
            let from = Inheritance::join(shares?.into_iter().flatten().collect());
            let id = TabletId(node.host.random());
            slots.push(node.add_slot(Arc::new(TabletInfo { id, range, ..TabletInfo::clone(&first.info) })));
            new.push(start_log(node, &slots[new.len()], &first.info, from).await);
        }
        let saved = |slot| async move {
            tokio::select! {
                biased;
                _ = log_ended(slot) => Err(()),
                () = slot.settled() => Ok(()),
            }
        };
        futures::future::try_join_all(slots.iter().map(saved)).await.ok().map(|_| new)
    };
    // A new tablet that is stuck is not in the map, so control would never hear of it.
    if let Some(Some(Some(new))) = unless_over(node, first, node.recuts.wait(prepare)).await {
        let epochs = old.iter().map(|slot| (slot.info.id, slot.info.epoch)).collect();
        propose(node, Command::Recut { table, old: epochs, cuts, new }).await;
        let now = node.control.map().tablet_at(table, &first.info.range.start).map(|now| now.id);
        // Should a successor's change have won instead, each new tablet finds that it is not in the map.
        if now != Some(first.info.id) {
            let (verb, took) =
                (if old.len() == 1 { "split tablet" } else { "merged tablets" }, started.elapsed());
            tracing::info!("{verb} {} into {} in {took:.1?}", names(old), names(&slots));
            let renewed = old.iter().map(|slot| node.renewed_since_stop(slot.info.id, slot.info.epoch));
            let renewed = renewed.collect::<Option<Vec<_>>>().map(|each| each.concat());
            for slot in &slots {
                slot.with(|tablet| tablet.inherit_renewals(renewed.as_deref()));
            }
            reopen(node, &old[1..]).await;
            return slots;
        }
    }
    for slot in &slots {
        if let Some(unborn) = slot.close() {
            unborn.saving.into_log().discard();
        }
        node.remove_slot(slot);
    }
    let own = async {
        if node.current(&first.info).is_some() {
            unless_over(node, first, hand_over(node, first, node.host.node)).await;
        }
    };
    tokio::join!(biased; own, reopen(node, &old[1..]));
    Vec::new()
}

/// Gives new epochs to those that were stopped for a merge, and are still in the map.
async fn reopen(node: &Node, stopped: &[Arc<Slot>]) {
    let left = stopped.iter().filter(|slot| node.current(&slot.info).is_some());
    futures::future::join_all(left.map(|slot| reassign(node, slot, node.host.node))).await;
}

fn names(slots: &[Arc<Slot>]) -> String {
    slots.iter().map(|slot| slot.info.id.to_string()).collect::<Vec<_>>().join(", ")
}

/// Whether these tablets could merge if they stopped at this moment.
pub fn can_merge(node: &Node, slots: &[Arc<Slot>]) -> bool {
    let is_staying = |slot: &Arc<Slot>| {
        slot.is_serving() && node.current(&slot.info).is_some_and(|info| info.move_to.is_none())
    };
    let look = |tablet: &mut Tablet| {
        // A commit checks that its transaction has been known here since before each grant. After a merge,
        // one that lost its leases in one tablet would pass by those that it kept in another.
        let is_free = tablet.ledger.prepared.is_empty() && tablet.txn_leases().is_empty();
        let is_ready =
            tablet.rows.prepare_to_join() && is_free && tablet.may_merge() && !tablet.awaits_renewals;
        let (oldest, pinned) = tablet.snapshots.bounds(&tablet.rows).filter(|_| is_ready)?;
        Some((tablet.ledger.layout.as_ref().map(|layout| layout.version), oldest, pinned))
    };
    // Each is asked, since that also tells it to get ready.
    let seen: Vec<_> = slots.iter().map(|slot| slot.with(look).flatten()).collect();
    let Some(seen) = seen.into_iter().collect::<Option<Vec<_>>>() else { return false };
    let oldest = seen.iter().map(|(_, oldest, _)| *oldest).max().unwrap_or_default();
    slots.iter().all(is_staying)
        && slots.is_sorted_by(|a, b| {
            a.info.table == b.info.table && a.info.range.end.as_ref() == Some(&b.info.range.start)
        })
        && seen.iter().all(|&(layout, _, pinned)| layout == seen[0].0 && pinned >= oldest)
}

impl Tablet {
    /// Whether nothing lasting keeps it from merging. A lease that reaches into a neighbour does, as it may
    /// have ended there. So does a loss, until it has a true layout again: all forfeited ones have one version,
    /// and some no columns. So does a load, which a neighbour may have stopped expecting.
    pub fn may_merge(&self) -> bool {
        !self.ledger.retired
            && self.ledger.expected.is_empty()
            && !self.is_forfeited()
            && self.locks.claim_count() <= MAX_LEASES
            && !self.ledger.reaches_past(&self.range)
    }

    /// What it has of `range`, if anything.
    fn bequeath(&mut self, table: TableId, range: &KeyRange) -> Option<Inheritance> {
        let range = range.intersect(&self.range)?;
        let mut ledger = self.ledger.part(table, &range);
        // The heir keeps this clock, so it needs no leap past the ceiling.
        ledger.ceiling = self.host.clock.now();
        let part = |txn: TxnLeases| TxnLeases { grants: clip(&txn.grants, &range), ..txn };
        Some(Inheritance {
            terms: self.terms(&ledger),
            ledger,
            rows: self.rows.part(range.clone()),
            txns: self.txn_leases().into_iter().map(part).filter(|txn| !txn.grants.is_empty()).collect(),
            loaders: self.loading_txns(),
            batches: self.batches.clone(),
            table_unlocked: self.last_table_lock(),
            key_history: Some(self.key_history(&range)),
            snapshots: self.snapshots.part(&range),
            // A batch's tokens may be on their way for as long as the split takes.
            first_floor: Some(self.floor),
            requests_per_second: self.load.per_second_in(&range),
            range,
        })
    }
}

impl Inheritance {
    /// One or more that follow each other. Several must have passed [`can_merge`].
    fn join(mut shares: Vec<Inheritance>) -> Inheritance {
        let mut whole = shares.remove(0);
        let mut rows = vec![whole.rows];
        for next in shares {
            // No transaction was told of a lease here, and none may seem to have been known all along.
            whole.txns.clear();
            whole.range.end = next.range.end;
            whole.ledger.absorb(next.ledger);
            whole.key_history = whole.key_history.zip(next.key_history).map(|(own, next)| own.join(next));
            whole.terms.extend(next.terms);
            let ((at, is_seen), next_lock) = (whole.table_unlocked, next.table_unlocked);
            whole.table_unlocked = (at.max(next_lock.0), is_seen || next_lock.1);
            whole.snapshots.absorb(next.snapshots);
            whole.requests_per_second += next.requests_per_second;
            rows.push(next.rows);
        }
        Inheritance { rows: Rows::join(rows), ..whole }
    }
}
