//! A lease lasts for its term, whatever fails, and renewals among healthy nodes take under 200 ms.
//!
//! Simulated links have no bandwidth to saturate. Here, renewals must only stay quick while tablets
//! flush, split and move; the lab measures them under a flood.

use std::time::Duration;

use lg_types::SqlState;

use super::{Lease, Record, Verdict, ensure};
use crate::history::{Kind, Moment, Op};

const LIMIT: Duration = Duration::from_millis(200);
/// Nodes take turns, so their clocks may differ by one.
const TURN: Duration = Duration::from_millis(3);

pub(super) fn check(record: &Record) -> Verdict {
    for op in record.ops.iter().filter(|op| op.kind == Kind::Renew && record.conditions.is_calm) {
        // A client that hung up may have done so at once. Those that never do would still show a delay.
        let took = op.ended.as_ref().map_or(Duration::ZERO, |(at, _)| at.time - op.invoked.time);
        ensure!(took < LIMIT, "renewal {} took {took:?}", op.id);
    }
    if !record.conditions.clocks_keep_pace {
        return Ok(());
    }
    for (low, high, _) in record.lease_pairs().filter(|(low, high, _)| low.mode.conflicts_with(high.mode)) {
        let (old, new) = (low.acquire.id, high.acquire.id);
        ensure!(
            may_have_ended(record, low, high.granted),
            "lease {new} was granted during the term of lease {old}"
        );
    }
    // One user of a pooled lease takes it from another, who is told that it is lost.
    for lease in
        record.leases.iter().filter(|lease| matches!(lease.acquire.kind, Kind::Acquire { pooled: false, .. }))
    {
        for op in
            lease.uses.iter().filter(|op| op.error().is_some_and(|error| error.state == SqlState::LEASE_LOST))
        {
            let is_due = op.ended.as_ref().is_some_and(|(at, _)| may_have_ended(record, lease, *at));
            ensure!(
                is_due,
                "op {} was told that lease {} had ended, during its term",
                op.id,
                lease.acquire.id
            );
        }
    }
    Ok(())
}

fn may_have_ended(record: &Record, lease: &Lease, at: Moment) -> bool {
    let Kind::Acquire { ttl, .. } = lease.acquire.kind else { return true };
    let before = || lease.uses.iter().filter(|op| op.invoked < at);
    let renewed =
        before().filter(|op| op.kind == Kind::Renew && op.succeeded().is_some()).map(|op| op.invoked.time);
    let revokes = |op: &&Op| op.kind == Kind::Revoke && lease.acquire.registers.contains(&op.registers[0]);
    // Even one that failed, and is still on its way, ends only leases that it had found.
    let could_hit = |op: &Op| {
        op.invoked < at && op.ended.as_ref().is_none_or(|(ended, _)| *ended > lease.acquire.invoked)
    };
    record.ops.iter().filter(revokes).any(could_hit)
        || before().any(|op| op.kind == Kind::Release)
        || renewed.fold(lease.acquire.invoked.time, Duration::max) + ttl <= at.time + TURN
}
