//! One tablet's lock table, free of I/O.
//!
//! A *holder* is a transaction or an explicit lease. It has *claims* on rows and ranges, each in some
//! [`Mode`], and each either held or waiting in line. Claims are granted first come, first served, and a
//! freed key goes straight to its next waiter, so no one polls and a mass expiry causes no stampede.
//!
//! A holder's claims all end together. The table only says whose term is over; the caller ends them,
//! since an explicit lease's end must be durable before its keys move on. While a holder's writes are on
//! their way to the log it is *pinned* and cannot expire, which is the "settle" in "fence, settle, grant".

mod index;
mod table;
mod tree;

use std::time::Duration;

use lg_types::{Mode, Span, Timestamp, Token, TxnId};
use serde::{Deserialize, Serialize};

pub use table::LockTable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Holder {
    Txn(TxnId),
    /// An explicit lease, named by its token.
    Lease(Token),
}

/// What keeps a holder's claims alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Term {
    /// Until this reading of the caller's clock.
    Until(Duration),
    /// Until the caller says otherwise: its grant or its end is being saved.
    Saving,
    /// Until its writes, which will commit at `at` or later, are applied or dropped.
    Pinned { at: Timestamp, prepared: bool },
}

/// How a request stands in line.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    /// It is served before those that arrived later. A request for several spans arrives once, since each time that
    /// it went to the back, it would hold up the lines of its earlier spans for that long.
    pub arrived: Timestamp,
    pub queues: bool,
    /// It only keeps a place for a request that is still at another tablet. That becomes a claim like any other when
    /// the request comes, and until then gives way to any that is ahead of it, even after its turn has come.
    pub reserves: bool,
    /// It waits for holders alone, as after [`LockTable::let_pass`].
    pub passes: bool,
}

/// A claim that is held.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub span: Span,
    pub mode: Mode,
    pub token: Token,
}

/// One claim, for display.
#[derive(Clone, Copy, Debug)]
pub struct ClaimView<'a> {
    pub holder: Holder,
    pub term: Term,
    pub span: &'a Span,
    pub mode: Mode,
    /// `None` while it waits.
    pub token: Option<Token>,
    /// See [`Turn::reserves`].
    pub is_reserved: bool,
}

/// One edge of the graph in which deadlocks are cycles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaitsFor {
    pub waiter: TxnId,
    /// Names the wait. A later one of the same waiter has another name.
    pub wait: Token,
    pub holder: TxnId,
    /// The holder has what the waiter wants. Otherwise it may only be holding up a waiter that is ahead.
    pub is_direct: bool,
}
