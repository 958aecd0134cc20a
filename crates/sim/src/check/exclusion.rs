//! Grants are never effectively doubled, and a reader sees every write saved before it began.

use super::{Lease, Record, Verdict, ensure};
use crate::history::{Kind, Op};

pub(super) fn check(record: &Record) -> Verdict {
    for (low, high, register) in
        record.lease_pairs().filter(|(low, high, _)| low.mode.conflicts_with(high.mode))
    {
        let acts = |op: &&&Op| {
            op.kind != Kind::Release && op.registers.contains(&register) && op.succeeded().is_some()
        };
        if let Some(op) = low.uses.iter().filter(acts).find(|op| op.invoked > high.granted) {
            let (old, new) = (low.acquire.id, high.acquire.id);
            return Err(format!(
                "op {} succeeded under lease {old}, after lease {new} had replaced it",
                op.id
            ));
        }
    }
    for lease in &record.leases {
        check_undisturbed(record, lease)?;
        check_ended(record, lease)?;
    }
    for op in record.ops {
        for row in &op.seen {
            let (register, position) = (row.number(), record.position(op, row.number()));
            let is_next = position.is_none_or(|position| position == row.writes.len());
            ensure!(
                is_next,
                "another write came between op {}'s read and write of register {register}",
                op.id
            );
        }
    }
    check_prizes(record)?;
    record.order.keys().try_for_each(|&register| check_fresh(record, register))
}

/// No key is inserted twice.
fn check_prizes(record: &Record) -> Verdict {
    let mut winners = std::collections::BTreeMap::new();
    let took_effect = |op: &&Op| {
        op.succeeded().is_some()
            || op.registers.iter().any(|&register| record.position(op, register).is_some())
    };
    for op in record.ops.iter().filter(took_effect) {
        if let Some(earlier) = op.prize.and_then(|prize| winners.insert(prize, op.id)) {
            return Err(format!("ops {earlier} and {} both inserted one key", op.id));
        }
    }
    Ok(())
}

/// Once a release or a revocation is acknowledged, nothing succeeds under the lease.
fn check_ended(record: &Record, lease: &Lease) -> Verdict {
    let revocations = record.ops.iter().filter(|op| op.kind == Kind::Revoke && op.invoked > lease.granted);
    let releases = lease.uses.iter().copied().filter(|op| op.kind == Kind::Release);
    for (end, ended) in revocations.chain(releases).filter_map(|op| Some((op, op.succeeded()?))) {
        let is_ended =
            |register: &i64| end.registers.contains(register) && lease.acquire.registers.contains(register);
        for op in lease.uses.iter().filter(|op| op.kind != Kind::Release && op.invoked > ended) {
            let acted = op.succeeded().is_some() && op.registers.iter().any(is_ended);
            ensure!(
                !acted,
                "op {} succeeded under lease {}, which op {} had ended",
                op.id,
                lease.acquire.id,
                end.id
            );
        }
    }
    Ok(())
}

/// Between any two things that a lease's holder did, nobody else wrote.
fn check_undisturbed(record: &Record, lease: &Lease) -> Verdict {
    for &register in &lease.acquire.registers {
        let done = lease.uses.iter().filter(|op| op.succeeded().is_some());
        let seen: Vec<usize> = done.filter_map(|op| op.seen_of(register)).collect();
        let (Some(&first), Some(&last)) = (seen.iter().min(), seen.iter().max()) else { continue };
        for write in &record.writes_of(register)[first..last] {
            let is_own = lease.uses.iter().any(|op| op.id == *write);
            ensure!(
                is_own,
                "write {write} changed register {register} while lease {} held it",
                lease.acquire.id
            );
        }
    }
    Ok(())
}

/// Whatever had been acknowledged or shown when an operation began, it sees too.
fn check_fresh(record: &Record, register: i64) -> Verdict {
    let known_after =
        |op: &Op| Some((op.succeeded()?, op.seen_of(register)? + usize::from(op.kind == Kind::Write), op.id));
    let known: Vec<_> = record.ops.iter().filter_map(known_after).collect();
    for (op, seen) in record.ops.iter().filter_map(|op| Some((op, op.seen_of(register)?))) {
        if let Some((.., earlier)) = known.iter().find(|&&(at, writes, _)| at < op.invoked && writes > seen) {
            return Err(format!(
                "op {} read register {register} as it was before op {earlier}, which had ended",
                op.id
            ));
        }
    }
    Ok(())
}
