//! How late a write a connection may have learnt of, since its leases were last found to agree with all that it knew.
//!
//! The date goes with the connection's task, and every owner's answer raises it. So no way to read rows can lack it.

use std::any::Any;
use std::cell::Cell;

use lg_tablet::protocol::{self as op, Locked, Op, Page};
use lg_types::Timestamp;
use tokio::task::futures::TaskLocalFuture;

tokio::task_local!(static NEWEST: Cell<Timestamp>);

macro_rules! methods {
    ($($op:ident)*) => { &[$(op::$op::METHOD),*] };
}

/// These answer about leases, clocks, sequences, the catalog's version or the asker's own writes.
const SHOW_NO_ROWS: &[u16] = methods!(
    Vouch Unlock GiveBack GiveUp AwaitTurn Drain LockBriefly Claimants AreReadersBarred Commit Prepare Decide
    Acquire Use Renew RenewAll RenewSoon AreLive FindLeases Release ReleaseLocal LockNamed
    Now NodeNow Count CountOnce Watch IsTableLocked
);

/// Outside of such a scope, anything may have been learnt.
pub fn scope<F: Future>(work: F) -> TaskLocalFuture<Cell<Timestamp>, F> {
    NEWEST.scope(Cell::new(Timestamp::MIN), work)
}

/// The connection has learnt something that may show writes up to `time`.
pub fn note(time: Timestamp) {
    let _ = NEWEST.try_with(|newest| newest.set(newest.get().max(time)));
}

/// A page bears its own date. Any other answer may show all that its owner had at `clock`.
pub(crate) fn note_answer<O: Op>(answer: &O::Output, clock: Timestamp) {
    // Those that came together are noted one by one.
    if !SHOW_NO_ROWS.contains(&O::METHOD) && O::METHOD & op::TOGETHER == 0 {
        note(page_of(answer).map_or(clock, |page| page.newest));
    }
}

pub(crate) fn page_of(answer: &dyn Any) -> Option<&Page> {
    let first_free = || answer.downcast_ref::<(Vec<bool>, Locked)>().map(|(_, grant)| grant);
    answer.downcast_ref().or_else(|| answer.downcast_ref().or_else(first_free).map(|grant| &grant.page))
}

pub(crate) fn newest() -> Timestamp {
    NEWEST.try_with(Cell::get).unwrap_or(Timestamp::MAX)
}

pub(crate) fn forget() {
    let _ = NEWEST.try_with(|newest| newest.set(Timestamp::MIN));
}
