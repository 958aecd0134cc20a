//! Leases a whole table without holding one tablet while it waits for another.
//!
//! Each tablet grants its part by itself. So a lock only keeps its places until its turn has come in all, and a
//! transaction that it waits for in one tablet can still pass it in another.

use std::pin::pin;

use lg_tablet::protocol::{AwaitTurn, Lock, Locked as Grant, Wait};
use lg_types::{KeyRange, Mode, Result, Span, SqlState, Timestamp};

use crate::deadline::Deadline;
use crate::holder::Holder;
use crate::leases::Asker;
use crate::route::{Leg, Route};
use crate::{Gateway, Session, Table};

pub(crate) struct Turns<'a, 's> {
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
        Turns {
            gateway: &self.gateway,
            asker: self.asker(),
            holder: self.txn.holder(&self.gateway),
            route: Route::reading(table),
            spans,
            mode,
            deadline: Deadline::start(if wait == Wait::Forever { self.patience } else { wait }),
            began: self.gateway.host.clock.now(),
        }
    }
}

impl<'s> Turns<'_, 's> {
    /// Waits until each span could be leased, in key order.
    pub async fn await_all(&self, keeps_place: bool) -> Result<()> {
        self.await_within(KeyRange::default(), keeps_place).await
    }

    async fn await_within(&self, keys: KeyRange, keeps_place: bool) -> Result<()> {
        let mut rest = Some(keys);
        while let Some(within) = rest {
            rest = self.wait(self.await_next(&within, keeps_place)).await?;
        }
        Ok(())
    }

    /// Waits until the one key could be leased, or until that wait is found to be part of a deadlock.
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
    /// places. Only those tablets are awaited one by one, since each costs a round.
    pub async fn take_all(&self) -> Result<Vec<(Leg<'s, Span>, Grant)>> {
        let at_once = |leg: &Leg<Span>| {
            self.holder.visit_without_waiting(&leg.tablet);
            self.lock(leg, Wait::Skip)
        };
        let mut busy = Vec::new();
        loop {
            // This reserves its places in all the others.
            self.wait(self.await_next(&KeyRange::default(), true)).await?;
            for keys in busy {
                self.await_within(keys, true).await?;
            }
            let grants = self.wait(self.gateway.each(self.route, self.spans, at_once)).await?;
            let skipped = grants.iter().filter(|(_, grant)| !grant.skipped.is_empty());
            busy = Vec::from_iter(skipped.map(|(leg, _)| leg.covers.clone()));
            if busy.is_empty() {
                // A tablet that has just merged was asked for each half, but a new layout needs one lease on all of it.
                if self.spans.len() == 1
                    && grants.windows(2).any(|pair| pair[0].0.tablet.id == pair[1].0.tablet.id)
                {
                    continue;
                }
                return Ok(grants);
            }
            let loosen = |leg: &Leg<Span>| AwaitTurn { lock: at_once(leg), keeps_place: true };
            self.wait(self.gateway.each(self.route, self.spans, loosen)).await?;
        }
    }

    fn lock(&self, leg: &Leg<Span>, wait: Wait) -> Lock {
        Lock { began: Some(self.began), ..self.holder.lock(leg.spans(), self.mode, wait) }
    }

    /// Owners get their time to answer even when none is left to queue.
    async fn wait<T>(&self, requests: impl Future<Output = Result<T>>) -> Result<T> {
        self.holder.wait(self.asker.clone(), Deadline::start(self.deadline.left()), pin!(requests)).await?
    }
}
