//! One checker for each promise. They judge only what clients sent and got back.

mod durability;
mod exclusion;
mod fencing;
mod renewals;
mod snapshots;

use std::collections::BTreeMap;

use lg_types::{Mode, SqlState, Token};

use crate::history::{Kind, Moment, Op, OpId};

pub struct Violation {
    pub checker: &'static str,
    pub what: String,
}

/// Only the promises about renewals and errors depend on these.
#[derive(Clone, Copy)]
pub struct Conditions {
    /// No fault struck. Tablets still flush, split and move.
    pub is_calm: bool,
    /// None but drains, splits and merges did, which lose no snapshot.
    pub is_planned: bool,
    pub clocks_keep_pace: bool,
}

type Verdict = Result<(), String>;

/// The history, with what every checker works out from it.
struct Record<'a> {
    ops: &'a [Op],
    /// Each register's writes, in the longest list that anyone saw.
    order: BTreeMap<i64, &'a [OpId]>,
    /// A read of every register after all else had ended, unless the cluster never got that far.
    last_read: Option<&'a Op>,
    leases: Vec<Lease<'a>>,
    conditions: Conditions,
}

/// An explicit lease that was granted.
struct Lease<'a> {
    acquire: &'a Op,
    granted: Moment,
    token: Token,
    mode: Mode,
    /// The operations that acted under it.
    uses: Vec<&'a Op>,
}

macro_rules! ensure {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            return Err(format!($($message)+));
        }
    };
}
use ensure;

pub fn all(ops: &[Op], last_read: Option<OpId>, conditions: Conditions) -> Vec<Violation> {
    let record = Record::new(ops, last_read, conditions);
    let verdicts = [
        ("durability", durability::check(&record)),
        ("fencing", fencing::check(&record)),
        ("exclusion", exclusion::check(&record)),
        ("snapshots", snapshots::check(&record)),
        ("renewals", renewals::check(&record)),
        ("errors", check_errors(&record)),
    ];
    verdicts
        .into_iter()
        .filter_map(|(checker, verdict)| Some(Violation { checker, what: verdict.err()? }))
        .collect()
}

/// Every error is one that the manual tells a program how to act on.
fn check_errors(record: &Record) -> Verdict {
    use SqlState as S;
    let conflicts = [
        S::LEASE_LOST,
        S::LOCK_NOT_AVAILABLE,
        S::SERIALIZATION_FAILURE,
        S::DEADLOCK,
        S::QUERY_CANCELED,
        S::STALE_PLAN,
    ];
    let failures = [S::OUTCOME_UNKNOWN, S::SYSTEM_ERROR, S::SNAPSHOT_TOO_OLD];
    for (op, error) in record.ops.iter().filter_map(|op| Some((op, op.error()?))) {
        // An owner declines to return a row of 8 KiB. SQL would then write it under a lease.
        let is_long = |register: &i64| {
            record.writes_of(*register).iter().map(|write| write.to_string().len() + 1).sum::<usize>() > 8000
        };
        let is_declined = error.state == S::TOO_COSTLY && op.registers.iter().any(is_long);
        if is_declined || error.state == S::CONTENDED && op.prize.is_some() {
            continue;
        }
        let is_failure = failures.contains(&error.state) || error.state.as_str().starts_with("53");
        // A commit cannot learn its fate from a table that is dropped under it.
        let meets = |other: &Op| {
            other.succeeded().is_none_or(|ended| ended > op.invoked)
                && op.ended.as_ref().is_some_and(|(ended, _)| *ended > other.invoked)
        };
        let met_a_drop = || record.ops.iter().any(|other| other.kind == Kind::DropTable && meets(other));
        ensure!(error.state != S::SNAPSHOT_TOO_OLD || !record.conditions.is_planned, "op {}: {error}", op.id);
        let has_cause = !record.conditions.is_calm || (error.state == S::OUTCOME_UNKNOWN && met_a_drop());
        ensure!(conflicts.contains(&error.state) || (is_failure && has_cause), "op {}: {error}", op.id);
    }
    Ok(())
}

impl<'a> Record<'a> {
    fn new(ops: &'a [Op], last_read: Option<OpId>, conditions: Conditions) -> Record<'a> {
        let mut order = BTreeMap::<i64, &[OpId]>::new();
        for row in ops.iter().flat_map(|op| &op.seen) {
            let longest = order.entry(row.number()).or_default();
            *longest = std::cmp::max_by_key(*longest, &row.writes, |writes| writes.len());
        }
        let lease = |acquire: &'a Op| {
            let Kind::Acquire { mode, .. } = acquire.kind else { return None };
            let uses = ops.iter().filter(|op| op.under == Some(acquire.id)).collect();
            Some(Lease { acquire, granted: acquire.succeeded()?, token: acquire.token?, mode, uses })
        };
        let leases = ops.iter().filter_map(lease).collect();
        Record { ops, order, last_read: last_read.map(|id| &ops[id]), leases, conditions }
    }

    fn writes_of(&self, register: i64) -> &'a [OpId] {
        self.order.get(&register).copied().unwrap_or_default()
    }

    /// Where a write stands among its register's, if anyone saw it.
    fn position(&self, write: &Op, register: i64) -> Option<usize> {
        self.writes_of(register).iter().position(|&id| id == write.id)
    }

    /// Each pair of leases on a register, the lower token first.
    fn lease_pairs(&self) -> impl Iterator<Item = (&Lease<'a>, &Lease<'a>, i64)> {
        let pairs = self.leases.iter().flat_map(|low| self.leases.iter().map(move |high| (low, high)));
        pairs.filter(|(low, high)| (low.token, low.acquire.id) < (high.token, high.acquire.id)).flat_map(
            |(low, high)| {
                let shared =
                    low.acquire.registers.iter().filter(|register| high.acquire.registers.contains(register));
                shared.map(move |&register| (low, high, register))
            },
        )
    }
}

impl Op {
    /// How many writes of `register` it was shown.
    fn seen_of(&self, register: i64) -> Option<usize> {
        self.seen.iter().find(|row| row.number() == register).map(|row| row.writes.len())
    }
}
