//! One-row statements, run whole at the owner.
//!
//! The first in line for a key takes its lease. Those queued right behind it *ride* along: each computes on
//! the row that the last left, and all share one token, one version and one fsync. If the tablet keeps its changes,
//! each has a version of its own.

use lg_lease::{Holder, Term};
use lg_log::Fence;
use lg_types::{Error, Key, Mode, Span, Timestamp, TxnId, invariant};
use lg_value::{Action, Row, Write};

use super::Want;
use super::permit::Writing;
use super::read::ready;
use crate::job::{After, Progress, Serve, Step};
use crate::ledger::{Batch, Outcome};
use crate::protocol::{Applied, Apply, Once};
use crate::record::Entry;
use crate::saving::Effect;
use crate::tablet::{SLICE, SLICE_BYTES, Tablet};

pub struct Ride {
    leader: Holder,
    fence: Fence,
    row: Option<Row>,
    changed: bool,
    /// A row has taken the place of one that an earlier rider deleted.
    refills: bool,
    versions: Vec<(Timestamp, Option<Row>)>,
}

impl Apply {
    fn as_txn(&self) -> TxnId {
        TxnId(self.once.id.0)
    }

    /// Computes on `ride`, and logs the answer.
    fn compute(
        &self,
        tablet: &mut Tablet,
        ride: &mut Ride,
        at: Timestamp,
        progress: &Progress,
    ) -> Step<Applied> {
        tablet.check_not_overtaken(self.relies_since)?;
        let layout = tablet.layout_for(progress)?;
        let outcome = invariant::contain(|| self.change.run_at_owner(layout, ride.row.as_ref()))
            .ok_or_else(|| Error::internal("an expression panicked; see the log of its row's owner"))??;
        let affected = outcome.write != Write::Nothing;
        if affected {
            let writing = Writing { adds: matches!(outcome.write, Write::Put(_)), sets_layout: false };
            tablet.permit(ride.leader, std::slice::from_ref(&ride.fence), writing)?;
            let mut row = if let Write::Put(row) = outcome.write { Some(row) } else { None };
            tablet.fit_to_layout(row.iter_mut())?;
            ride.versions.extend(tablet.rows.keeps_changes().then(|| (at, row.clone())));
            ride.refills |= ride.changed && ride.row.is_none();
            (ride.row, ride.changed) = (row, true);
        }
        Ok(self.answer(tablet, Applied { affected, returned: outcome.returned }))
    }

    /// A wrong guess must not wait behind its row's holder. Once it is in line, it stays.
    fn has_guessed_wrong(&self, tablet: &Tablet, progress: &Progress) -> Step<bool> {
        if progress.since.is_some() || !matches!(self.change.plan.action, Action::Guess(_)) {
            return Ok(false);
        }
        let row = ready(tablet.rows.get(&self.key, None, progress.fetched.as_deref())?)?.row;
        let layout = tablet.layout_for(progress)?;
        Ok(invariant::contain(|| self.change.misses(layout, row.as_ref())).unwrap_or(true))
    }

    fn answer(&self, tablet: &mut Tablet, applied: Applied) -> Applied {
        tablet.log(Entry::Outcome(self.once.id, Outcome::Applied(applied.clone())));
        applied
    }
}

impl Ride {
    fn is_long(&self) -> bool {
        self.row.as_ref().is_some_and(|row| self.versions.len() * row.0.len() > SLICE_BYTES)
    }
}

impl Tablet {
    fn write_ride(&mut self, key: &Key, at: Timestamp, ride: Ride) {
        self.fence(ride.fence);
        if ride.refills {
            self.refills.expect(ride.leader, vec![key.clone()]);
        }
        let write = |at, row| Entry::Write(Batch { at, rows: vec![(key.clone(), row)], layout: None });
        if ride.versions.len() <= 1 {
            return self.write(ride.leader, write(at, ride.row));
        }
        ride.versions.iter().for_each(|(at, row)| drop(self.log(write(*at, row.clone()))));
        let versions = ride.versions.into_iter().map(|(at, row)| (key.clone(), at, row));
        self.saving.then(Effect::Versions(ride.leader, versions.collect()));
    }

    fn take_riders(&mut self, key: &Key, ride: Ride) -> Ride {
        let leader = ride.leader;
        self.ride = Some(ride);
        for _ in 0..SLICE {
            let next = self.locks.next_behind(leader, key);
            let Some(rider) = next.and_then(|next| self.parked.rider(next)) else { break };
            self.resume(rider);
            if self.locks.next_behind(leader, key) == next || self.ride.as_ref().is_some_and(Ride::is_long) {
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
        if self.has_guessed_wrong(tablet, progress)? {
            // Saved, so that no copy that is still on its way can succeed.
            return Ok((
                self.answer(tablet, Applied { affected: false, returned: Vec::new() }),
                After::Saved,
            ));
        }
        let at = tablet.issue()?;
        tablet.enter(txn, progress, at)?;
        if let Some(mut ride) = tablet.ride.take() {
            let applied = self.compute(tablet, &mut ride, at, progress);
            tablet.ride = Some(ride);
            tablet.free(holder, false);
            return Ok((applied?, After::Saved));
        }
        let want = Want { txn, mode: Mode::Exclusive, wait: self.wait, fresh: at };
        let is_taken = match &self.under {
            Some(hold) => {
                tablet.check_hold(hold)?;
                tablet.share_definition(want, &span, progress)?
            }
            None => tablet.take(want, &span, progress)?,
        };
        if !is_taken {
            tablet.free(holder, false);
            return Ok((
                self.answer(tablet, Applied { affected: false, returned: Vec::new() }),
                After::Saved,
            ));
        }
        self.under.iter().try_for_each(|hold| tablet.act_under(txn, hold))?;
        let fence = tablet.fence_of(holder, &self.key)?;
        tablet.await_room(Tablet::has_room_to_write, progress)?;
        let row = ready(tablet.rows.get(&self.key, None, progress.fetched.as_deref())?)?.row;
        let mut ride =
            Ride { leader: holder, fence, row, changed: false, refills: false, versions: Vec::new() };
        let applied = self.compute(tablet, &mut ride, at, progress)?;
        tablet.locks.set_term(holder, Term::Pinned { at, prepared: false });
        if self.under.is_none() {
            ride = tablet.take_riders(&self.key, ride);
        }
        if ride.changed {
            tablet.write_ride(&self.key, at, ride);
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
