//! One-row statements, run whole at the owner.
//!
//! The first in line for a key takes its lease. Those queued right behind it *ride* along: each computes on
//! the row that the last left, and all share one token, one version and one fsync.

use lg_lease::{Holder, Term};
use lg_log::Fence;
use lg_types::{Key, Mode, Span, TxnId};
use lg_value::{Row, Write};

use super::read::ready;
use super::{Want, no_layout, not_exclusive};
use crate::job::{After, Progress, Serve, Step};
use crate::ledger::{Batch, Outcome};
use crate::protocol::{Applied, Apply, Once};
use crate::record::Entry;
use crate::tablet::{SLICE, Tablet};

pub struct Ride {
    row: Option<Row>,
    changed: bool,
}

impl Apply {
    fn as_txn(&self) -> TxnId {
        TxnId(self.once.id.0)
    }

    /// Computes on `ride`, and logs the answer.
    fn compute(&self, tablet: &mut Tablet, ride: &mut Ride) -> Step<Applied> {
        tablet.check_not_overtaken(self.relies_since)?;
        let layout = tablet.ledger.layout.as_ref().ok_or_else(no_layout)?;
        let outcome = self.change.run_at_owner(layout, ride.row.as_ref())?;
        let affected = outcome.write != Write::Nothing;
        if affected {
            tablet.check_writable(self.under.is_some(), matches!(outcome.write, Write::Put(_)))?;
            let row = if let Write::Put(row) = outcome.write { Some(row) } else { None };
            *ride = Ride { row, changed: true };
        }
        Ok(self.answer(tablet, Applied { affected, returned: outcome.returned }))
    }

    fn answer(&self, tablet: &mut Tablet, applied: Applied) -> Applied {
        tablet.log(Entry::Outcome(self.once.id, Outcome::Applied(applied.clone())));
        applied
    }
}

impl Tablet {
    fn take_riders(&mut self, leader: Holder, key: &Key, ride: Ride) -> Ride {
        self.ride = Some(ride);
        for _ in 0..SLICE {
            let next = self.locks.next_behind(leader, key);
            let Some(rider) = next.and_then(|next| self.parked.rider(next)) else { break };
            self.resume(rider);
            if self.locks.next_behind(leader, key) == next {
                break;
            }
        }
        self.ride.take().expect("each rider puts the row back")
    }
}

impl Serve for Apply {
    type Answer = Applied;
    const ENDS_TXN: bool = true;
    const RIDES: bool = true;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Applied, After)> {
        let (txn, span) = (self.as_txn(), Span::Key(self.key.clone()));
        let holder = Holder::Txn(txn);
        tablet.check_inside(std::iter::once(&span))?;
        let at = tablet.issue()?;
        tablet.enter(txn, progress, at)?;
        if let Some(mut ride) = tablet.ride.take() {
            let applied = self.compute(tablet, &mut ride);
            tablet.ride = Some(ride);
            tablet.free(holder, false);
            return Ok((applied?, After::Saved));
        }
        let want = Want { txn, mode: Mode::Exclusive, wait: self.wait, fresh: at };
        match &self.under {
            Some(hold) => tablet.act_under(txn, hold)?,
            None if tablet.take(want, &span, progress)? => {}
            None => {
                tablet.free(holder, false);
                return Ok((
                    self.answer(tablet, Applied { affected: false, returned: Vec::new() }),
                    After::Saved,
                ));
            }
        }
        let (_, token) = tablet.locks.claim_on(holder, &span, Mode::Exclusive).ok_or_else(not_exclusive)?;
        tablet.await_room(progress)?;
        let row = ready(tablet.rows.get(&self.key, None, progress.fetched.as_deref())?)?.row;
        let mut ride = Ride { row, changed: false };
        let applied = self.compute(tablet, &mut ride)?;
        tablet.locks.set_term(holder, Term::Pinned { at, prepared: false });
        if self.under.is_none() {
            ride = tablet.take_riders(holder, &self.key, ride);
        }
        if ride.changed {
            tablet.locks.check_sole_writer(holder, &span, token);
            tablet.fence(Fence { span, token });
            tablet.write(
                holder,
                Entry::Write(Batch { at, rows: vec![(self.key.clone(), ride.row)], layout: None }),
            );
            // The riders are answered only once the row is visible.
            tablet.saving.hoist();
            if let Some(hold) = self.under.as_ref().filter(|_| self.change.plan.releases) {
                tablet.end_lease(hold.token);
            }
        } else {
            tablet.free(holder, false);
        }
        Ok((applied, After::Saved))
    }

    fn once(&self) -> Option<Once> {
        Some(self.once)
    }

    fn recall(&self, outcome: Outcome) -> Option<Applied> {
        if let Outcome::Applied(applied) = outcome { Some(applied) } else { None }
    }

    fn txn(&self) -> Option<TxnId> {
        Some(self.as_txn())
    }

    fn key(&self) -> Option<&Key> {
        Some(&self.key)
    }
}
