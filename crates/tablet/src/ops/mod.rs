//! Each request of the protocol as a step, and the checks that several share.

mod apply;
mod changes;
mod commit;
mod convert;
mod count;
mod definition;
mod explicit;
mod inspect;
mod load;
mod lock;
mod named;
mod offer;
mod permit;
mod read;
mod skip;
mod table_lock;
mod watch;

use std::time::Duration;

use lg_lease::{Holder, Term, Turn};
use lg_types::{Error, Mode, Span, Timestamp, Token, TxnId, error};
use lg_value::Layout;

use crate::doubts::DECISION_PATIENCE;
use crate::guests;
use crate::job::{Need, Progress, Step};
use crate::ledger::Lease;
use crate::protocol::{Hold, Wait};
use crate::tablet::Tablet;

pub use apply::Ride;
pub use commit::GATEWAY_PATIENCE;
pub use count::Counter;

/// How long a write may wait for room in the log before it is refused.
const MAX_THROTTLE: Duration = Duration::from_secs(10);
/// A request for this many is served however short of memory the node is.
const FEW_SPANS: usize = 16;
/// A transaction may hold this many leases of a tablet however many others there are. They soon end.
const FEW_HELD: usize = 256;

impl Tablet {
    pub fn check_layout(&self, version: Option<u32>) -> Step<()> {
        let fits_any = version.is_none() || version == Some(Layout::UNSAVED) && !self.is_forfeited();
        if fits_any || version == self.ledger.layout.as_ref().map(|layout| layout.version) {
            return Ok(());
        }
        // The sender may know of a change that has committed, but is not yet decided here.
        match self.ledger.prepared.values().find(|prepared| prepared.batch.layout.is_some()) {
            Some(prepared) => Err(Need::Holder(Holder::Txn(prepared.txn)).into()),
            None if self.is_forfeited() => {
                let message =
                    "part of the table was lost, and `leasegrid accept-loss` has yet to rebuild its indexes";
                Err(error!(SYSTEM_ERROR, "{message}").into())
            }
            None => Err(error!(STALE_PLAN, "the table's definition has changed").into()),
        }
    }

    fn hear_time(&self, time: Timestamp) -> Step<()> {
        Ok(self.host.clock.hear(time)?)
    }

    /// Starts or renews `txn` on a job's first step, and on later ones checks that it has not ended since.
    /// That is also how a waiter is found to be alive when its turn comes.
    fn enter(&mut self, txn: TxnId, progress: &mut Progress, fresh: Timestamp) -> Step<Token> {
        let (holder, term) = (Holder::Txn(txn), self.txn_term());
        let since = match (self.locks.status(holder), progress.since) {
            (Some((since, Term::Until(_))), None) => {
                self.locks.set_term(holder, term);
                since
            }
            (Some((since, Term::Until(deadline))), Some(began)) if since == began => {
                if deadline <= self.uptime.now() {
                    self.expire(holder);
                    return Err(lost_txn_lease().into());
                }
                since
            }
            (None, None) => {
                self.locks.begin(holder, Token(fresh.0), term);
                Token(fresh.0)
            }
            _ => return Err(lost_txn_lease().into()),
        };
        progress.since = Some(since);
        Ok(since)
    }

    /// A prepared transaction's client may have been told that it has committed. So a request that does not queue
    /// must not take its leases for a rival's, nor those that a large one has taken between its rows, or has left
    /// behind at its end.
    fn await_decisions(&mut self, want: Want, span: &Span, progress: &mut Progress) -> Step<()> {
        let (Wait::Skip | Wait::For(Duration::ZERO)) = want.wait else { return Ok(()) };
        self.await_loads(want, span, progress)?;
        if self.locks.is_freeing(span, want.mode) {
            return Err(Need::Turn.into());
        } else if let Some(holder) = self.widened_over(want, span) {
            progress.deadline = None;
            return Err(Need::Holder(holder).into());
        }
        let (arrived, now) = (*progress.arrived.get_or_insert(want.fresh), self.uptime.instant());
        let may_be_over = |&(_, at, prepared): &_| prepared && at <= arrived;
        let Some((holder, ..)) = self.locks.pinned_against(span, want.mode).find(may_be_over) else {
            return Ok(());
        };
        let since = *progress.undecided_since.get_or_insert(self.uptime.now());
        if now >= *progress.deadline.get_or_insert(now + DECISION_PATIENCE) {
            if !self.is_worth_awaiting(holder, since) {
                return Ok(());
            }
            progress.deadline = Some(now + DECISION_PATIENCE / 5);
        }
        Err(Need::Holder(holder).into())
    }

    /// Takes a transaction lease. `false` means that it is taken, and `wait` says to skip it.
    fn take(&mut self, want: Want, span: &Span, progress: &mut Progress) -> Step<bool> {
        if self.locks.held_by(Holder::Txn(want.txn)) > FEW_HELD && !guests::has_room_for_many_leases(0) {
            return Err(guests::too_many_leases().into());
        }
        self.await_opening(want, progress)?;
        let now = self.uptime.instant();
        let queue = match want.wait {
            Wait::Forever => true,
            Wait::For(limit) => !limit.is_zero() && progress.deadline.is_none_or(|deadline| now < deadline),
            Wait::Skip => false,
        };
        let here = *progress.arrived.get_or_insert(want.fresh);
        let arrived = progress.first_sent.map_or(here, |sent| want.fresh.minus(now - sent).min(here));
        // Whoever changes a key has its row already, so those in line are waiting for it. For a share, see `definition`.
        let passes = matches!(want.mode, Mode::KeyChange | Mode::DefinitionShare)
            || progress.passes_table_locks && self.locks.is_behind_all_of(span, want.mode, &self.range);
        let turn = Turn { arrived, queues: queue, reserves: false, passes };
        if self.locks.lock(Holder::Txn(want.txn), span, want.mode, Token(want.fresh.0), turn) {
            return Ok(true);
        }
        match want.wait {
            Wait::Skip => return Ok(false),
            _ if !queue => return Err(not_in_time().into()),
            _ if self.locks.upgrades_in_vain(Holder::Txn(want.txn)) => return Err(deadlock().into()),
            Wait::For(limit) => progress.deadline = progress.deadline.or(now.checked_add(limit)),
            Wait::Forever => {}
        }
        Err(Need::Holder(Holder::Txn(want.txn)).into())
    }

    /// A lease that has not ended. One that is past its term ends here, without waiting for the sweep.
    fn live_lease(&mut self, token: Token) -> Option<&Lease> {
        if let (_, Term::Until(deadline)) = self.locks.status(Holder::Lease(token))?
            && deadline <= self.uptime.now()
        {
            self.expire(Holder::Lease(token));
        }
        self.ledger.leases.get(&token)
    }

    /// The mode of the explicit lease that `hold` rightly claims.
    fn check_hold(&mut self, hold: &Hold) -> Step<Mode> {
        let token = hold.token;
        match self.live_lease(token).filter(|lease| lease.span.covers(&hold.span)) {
            Some(lease) if Some(lease.user) == hold.user => Ok(lease.mode),
            Some(_) => Err(error!(LEASE_LOST, "lease {token} was taken over by a later lease_use").into()),
            None => Err(lost_lease(token).into()),
        }
    }

    /// Waits for the admitted writes in `span` that `matters` picks by their time and whether prepared.
    fn await_writes(&self, span: &Span, matters: impl Fn(Timestamp, bool) -> bool) -> Step<()> {
        let mut pinned = self.locks.pinned_in(span);
        match pinned.find(|&(holder, at, prepared)| matters(at, prepared) || self.applying == Some(holder)) {
            Some((holder, ..)) => Err(Need::Holder(holder).into()),
            None => Ok(()),
        }
    }

    fn await_room(&self, has_room: fn(&Tablet) -> bool, progress: &mut Progress) -> Step<()> {
        let now = self.uptime.instant();
        if has_room(self) {
            Ok(())
        } else if now - *progress.throttled_since.get_or_insert(now) < MAX_THROTTLE {
            Err(Need::Change.into())
        } else {
            Err(error!(INSUFFICIENT_RESOURCES, "writes are arriving faster than stores can save them").into())
        }
    }

    fn check_inside<'a>(&self, mut spans: impl Iterator<Item = &'a Span>) -> Step<()> {
        let inside = |span: &Span| match span {
            Span::Key(key) => self.range.contains(key),
            Span::Range(range) => self.range.covers(range),
        };
        if spans.all(inside) {
            Ok(())
        } else {
            Err(Error::internal("a key was sent to the wrong tablet").into())
        }
    }
}

/// A transaction's terms for taking leases in one step.
#[derive(Clone, Copy)]
struct Want {
    txn: TxnId,
    mode: Mode,
    wait: Wait,
    /// The token for what it is granted.
    fresh: Timestamp,
}

fn check_count(count: usize, limit: usize) -> Step<()> {
    if count > FEW_SPANS && lg_memory::is_short() {
        return Err(
            error!(OUT_OF_MEMORY, "out of memory: a tablet's owner has no room for so many keys").into()
        );
    } else if count <= limit {
        return Ok(());
    }
    Err(error!(LIMIT_EXCEEDED, "one request may name at most {limit} keys or ranges of a tablet").into())
}

pub fn disks_full() -> Error {
    error!(DISK_FULL, "too few nodes have room on their disks")
}

fn no_layout() -> Error {
    error!(STALE_PLAN, "the table has no definition yet")
}

fn not_in_time() -> Error {
    error!(LOCK_NOT_AVAILABLE, "could not obtain the lease in time")
}

fn deadlock() -> Error {
    error!(DEADLOCK, "deadlock detected")
}

fn lost_txn_lease() -> Error {
    error!(SERIALIZATION_FAILURE, "the transaction lost a lease")
}

fn lost_lease(token: Token) -> Error {
    error!(LEASE_LOST, "lease {token} has ended")
}

fn not_exclusive() -> Error {
    error!(NOT_IN_PREREQUISITE_STATE, "a write needs an exclusive lease")
}
