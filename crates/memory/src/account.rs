//! What one client holds, and how much it may.
//!
//! An account may hold three times what is left of the budget. So one client alone gets three quarters, room remains
//! however many there are, and as the node fills it is the largest that are refused first. Only growth is refused.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicU64};

use lg_types::{Error, error};

const SHARE_OF_FREE: isize = 3;
/// An account may grow by this much without asking, and so a statement on a few rows never asks.
const STEP_BYTES: isize = 64 << 10;
/// An account of this size has its share until the budget is overdrawn by a quarter.
const SMALL_BYTES: isize = 1 << 20;
/// The node's total hears of an account's changes in steps of this, so that small statements share no counter.
const REPORT_BYTES: usize = 64 << 10;
/// In place of what an account has reported, once it no longer counts.
const CLOSED: isize = isize::MIN;

static BUDGET: AtomicIsize = AtomicIsize::new(isize::MAX);
static TOTAL: AtomicIsize = AtomicIsize::new(0);
static SPARE: AtomicIsize = AtomicIsize::new(isize::MAX);
static REFUSALS: AtomicU64 = AtomicU64::new(0);

/// Until this is called there is no limit.
pub fn set_budget(bytes: usize) {
    BUDGET.store(bytes as isize, Relaxed);
}

/// How much more the whole process may take. Clients get no more than this, whatever is left of their budget.
pub fn set_spare(bytes: isize) {
    SPARE.store(bytes, Relaxed);
}

/// Whether the process has used up its memory, so that it should take on nothing large for another node either.
pub fn is_short() -> bool {
    SPARE.load(Relaxed) < 0
}

pub struct Usage {
    pub budget: usize,
    pub held: usize,
    pub refusals: u64,
}

pub fn usage() -> Usage {
    let [budget, held] = [&BUDGET, &TOTAL].map(|bytes| bytes.load(Relaxed).max(0) as usize);
    Usage { budget, held, refusals: REFUSALS.load(Relaxed) }
}

pub struct Account {
    held: AtomicIsize,
    /// It asks again when it holds more.
    allowed: AtomicIsize,
    /// Its part of [`TOTAL`].
    reported: AtomicIsize,
}

fn with_slack(bytes: isize) -> isize {
    bytes + bytes / 16 + STEP_BYTES
}

impl Account {
    pub fn new() -> Account {
        Account { held: 0.into(), allowed: STEP_BYTES.into(), reported: 0.into() }
    }

    pub fn held(&self) -> isize {
        self.held.load(Relaxed)
    }

    /// The allocator calls this, so it must not allocate.
    pub fn add(&self, bytes: isize) {
        let held = self.held.fetch_add(bytes, Relaxed) + bytes;
        if bytes < 0 {
            self.allowed.fetch_min(with_slack(held), Relaxed);
        }
        let is_due = |reported: isize| reported != CLOSED && reported.abs_diff(held) >= REPORT_BYTES;
        if let Ok(earlier) = self.reported.try_update(Relaxed, Relaxed, |old| is_due(old).then_some(held)) {
            TOTAL.fetch_add(held - earlier, Relaxed);
        }
    }

    /// Only further growth will be questioned.
    pub fn accept_holdings(&self) {
        self.allowed.store(self.held() + STEP_BYTES, Relaxed);
    }

    #[inline]
    pub fn may_grow(&self, bytes: usize) -> bool {
        self.held().saturating_add_unsigned(bytes) <= self.allowed.load(Relaxed) || self.ask(bytes)
    }

    /// Whether all that it holds and `bytes` more are within its share.
    #[cold]
    pub fn ask(&self, bytes: usize) -> bool {
        let wanted = self.held().saturating_add_unsigned(bytes);
        let budget = BUDGET.load(Relaxed);
        let free = budget
            .saturating_sub(TOTAL.load(Relaxed))
            .min(SPARE.load(Relaxed))
            .saturating_sub_unsigned(bytes);
        let fits = wanted <= STEP_BYTES
            || wanted <= SMALL_BYTES && free > -budget / 4
            || wanted / SHARE_OF_FREE <= free;
        if fits {
            self.allowed.store(with_slack(self.held()), Relaxed);
        }
        fits
    }

    #[cold]
    pub fn refusal(&self, is_first: bool) -> Error {
        REFUSALS.fetch_add(is_first.into(), Relaxed);
        let Usage { budget, held, .. } = usage();
        error!(OUT_OF_MEMORY, "out of memory: this needs more than its share of the node's budget")
            .with_detail(format!(
                "It holds {} MiB. All clients hold {} MiB of {} MiB, which --memory-mib sets.",
                self.held() >> 20,
                held >> 20,
                budget >> 20
            ))
    }

    /// What its client has left behind, as in a cache, is the node's own.
    pub fn close(&self) {
        let reported = self.reported.swap(CLOSED, Relaxed);
        if reported != 0 {
            TOTAL.fetch_sub(reported, Relaxed);
        }
    }
}
