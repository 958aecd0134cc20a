//! Leases a whole table without holding one tablet while it waits for another.
//!
//! Each tablet grants its part by itself. So a lock only keeps its places until its turn has come in all, and a
//! transaction that it waits for in one tablet can still pass it in another.

use std::pin::pin;
use std::time::Duration;

use futures::future::try_join_all;
use lg_tablet::protocol::{AwaitTurn, Drain, Lock, LockBriefly, Locked as Grant, Wait};
use lg_types::{KeyRange, Mode, Result, Span, SqlState, Timestamp};

use crate::deadline::Deadline;
use crate::holder::Holder;
use crate::leases::Asker;
use crate::route::{Leg, Route};
use crate::{Gateway, Session, Table};

/// How long the first try of a change of definition waits for transactions to end. Each later one waits twice as long.
const FIRST_PATIENCE: Duration = Duration::from_millis(50);
/// From here on it ousts the transactions that began after it, which could otherwise keep it waiting for good.
const LAST_PATIENCE: Duration = Duration::from_millis(200);
/// Each search for deadlocks asks all of them.
const AWAITED_AT_ONCE: usize = 32;

pub(crate) struct Turns<'a, 's> {
    session: &'a Session,
    gateway: &'a Gateway,
    holder: &'a Holder,
    asker: Asker,
    route: Route,
    spans: &'s [Span],
    mode: Mode,
    /// For all tablets together.
    deadline: Deadline,
    began: Timestamp,
}

impl Session {
    pub(crate) fn turns<'s>(
        &mut self,
        table: Table,
        spans: &'s [Span],
        mode: Mode,
        wait: Wait,
    ) -> Turns<'_, 's> {
        let (asker, (session, holder)) = (self.asker(), self.with_holder());
        Turns {
            session,
            gateway: &session.gateway,
            asker,
            holder,
            route: Route::reading(table),
            spans,
            mode,
            deadline: Deadline::start(if wait == Wait::Forever { session.patience } else { wait }),
            began: session.gateway.host.clock.now(),
        }
    }
}

impl<'s> Turns<'_, 's> {
    /// Waits until the one key could be leased.
    pub async fn await_one(&self) -> Result<()> {
        self.wait(self.await_next(&KeyRange::default(), false)).await.map(drop)
    }

    /// The same, or until that wait is found to be part of a deadlock.
    pub async fn await_unless_deadlocked(&self) -> Result<()> {
        let turn = async {
            match self.await_next(&KeyRange::default(), false).await {
                Err(error) if error.state == SqlState::DEADLOCK => Ok(()),
                turn => turn.map(drop),
            }
        };
        self.holder.do_without_next();
        self.wait(turn).await
    }

    /// Waits in the first tablet that has a span `within` these keys, and returns the keys after it.
    async fn await_next(&self, within: &KeyRange, keeps_place: bool) -> Result<Option<KeyRange>> {
        let request = |leg: &Leg<Span>| {
            let wait = self.deadline.left();
            self.holder.line_up(leg, self.spans, self.mode, wait, self.began);
            AwaitTurn { lock: self.lock(leg, wait), keeps_place }
        };
        let step = self.gateway.step(self.route, self.spans, within, request).await?;
        Ok(step.and_then(|(leg, ())| leg.rest(within, false)))
    }

    /// Takes them all at once. Where its turn has not come, or someone has passed its place, it goes back to keeping
    /// places, and awaits those tablets.
    pub async fn take_all(&self) -> Result<Vec<(Leg<'s, Span>, Grant)>> {
        let mut patience = FIRST_PATIENCE;
        loop {
            let busy = match self.wait(self.try_all(patience)).await? {
                // A tablet that has just merged was asked for each half, but a new layout needs one lease on all of it.
                Ok(grants) if self.spans.len() == 1 && has_repeats(&grants) => continue,
                Ok(grants) => return Ok(grants),
                Err(busy) => busy,
            };
            let loosen = |leg: &Leg<Span>| self.turn(leg, Wait::Skip);
            self.wait(self.gateway.each_by_owner(self.route, self.spans, loosen)).await?;
            for some in busy.chunks(AWAITED_AT_ONCE) {
                self.wait(try_join_all(Vec::from_iter(some.iter().map(|keys| self.await_in(keys))))).await?;
            }
            patience = (2 * patience).min(LAST_PATIENCE);
        }
    }

    async fn await_in(&self, keys: &KeyRange) -> Result<()> {
        let mut rest = Some(keys.clone());
        while let Some(within) = rest {
            rest = self.await_next(&within, true).await?;
        }
        Ok(())
    }

    /// Gets in line everywhere, and then asks for all.
    async fn try_all(&self, patience: Duration) -> Result<Tried<'s, Grant>> {
        let (gateway, route, spans) = (self.gateway, self.route, self.spans);
        if self.mode != Mode::DefinitionChange {
            // This reserves its places in all the others.
            self.await_next(&KeyRange::default(), true).await?;
            let grants = gateway.each_by_owner(route, spans, |leg| self.unseen(leg, Wait::Skip)).await?;
            return Ok(all_or_busy(grants, |grant| grant.skipped.is_empty().then_some(grant)));
        }
        // Writers under explicit leases pass its places, and so must be held back until those that have begun are done.
        let (wait, ousts) = (Wait::For(patience), patience == LAST_PATIENCE);
        let drains =
            gateway.each_by_owner(route, spans, |leg| Drain { turn: self.turn(leg, wait), ousts }).await?;
        if let Err(busy) = all_or_busy(drains, |is_drained| is_drained.then_some(())) {
            return Ok(Err(busy));
        }
        let grants = gateway.each_by_owner(route, spans, |leg| LockBriefly(self.unseen(leg, wait))).await?;
        Ok(all_or_busy(grants, |grant| grant))
    }

    fn turn(&self, leg: &Leg<Span>, wait: Wait) -> AwaitTurn {
        AwaitTurn { lock: self.unseen(leg, wait), keeps_place: true }
    }

    /// A request that ends by itself, so that no search for deadlocks need ask about it.
    fn unseen(&self, leg: &Leg<Span>, wait: Wait) -> Lock {
        self.holder.visit_without_waiting(&leg.tablet);
        self.lock(leg, wait)
    }

    fn lock(&self, leg: &Leg<Span>, wait: Wait) -> Lock {
        Lock { began: Some(self.began), ..self.holder.lock(leg.spans(), self.mode, wait) }
    }

    /// Owners get their time to answer even when none is left to queue.
    async fn wait<T>(&self, requests: impl Future<Output = Result<T>>) -> Result<T> {
        let (requests, deadline) = (pin!(requests), Deadline::start(self.deadline.left()));
        self.holder.wait(self.asker.clone(), deadline, pin!(self.session.unless_doomed(requests))).await?
    }
}

/// What all tablets have given, or else the keys of those that were busy.
type Tried<'s, T> = Result<Vec<(Leg<'s, Span>, T)>, Vec<KeyRange>>;

fn all_or_busy<'s, A, T>(answers: Vec<(Leg<'s, Span>, A)>, given: impl Fn(A) -> Option<T>) -> Tried<'s, T> {
    let (mut all, mut busy) = (Vec::with_capacity(answers.len()), Vec::new());
    for (leg, answer) in answers {
        match given(answer) {
            Some(given) => all.push((leg, given)),
            None => busy.push(leg.covers),
        }
    }
    if busy.is_empty() { Ok(all) } else { Err(busy) }
}

fn has_repeats(grants: &[(Leg<Span>, Grant)]) -> bool {
    grants.windows(2).any(|pair| pair[0].0.tablet.id == pair[1].0.tablet.id)
}
