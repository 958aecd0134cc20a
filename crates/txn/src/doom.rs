//! Ends the wait of a transaction that has lost a lease. It can only fail, and would hold others up until then.
//!
//! Owners do not say that they lack a lease. But one is lost only if its tablet gets a new epoch, or this node fails to
//! renew it or is taken for dead. After each, the gateway's tick has a waiter ask.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Poll, Waker};

use futures::future::{BoxFuture, FutureExt};
use lg_types::{Result, SqlState};

use crate::holder::Holder;
use crate::{Gateway, Session};

/// Counts the events that may have cost a transaction a lease.
#[derive(Default)]
pub(crate) struct Doubts {
    /// This node's own stalls, and the verdicts on it.
    pub lapses: u64,
    /// The count up to which its leases are known to have lasted, and a later one that its wait has yet to look into.
    cleared: u64,
    raised: Option<u64>,
    /// Of its latest wait, which may be over.
    waker: Option<Waker>,
}

impl Doubts {
    /// `epochs` adds up those of its tablets that have changed. Returns whom to wake.
    pub fn raise(&mut self, epochs: u64) -> Option<Waker> {
        let count = epochs.wrapping_add(self.lapses);
        self.raised = (count != self.cleared).then_some(count);
        self.raised.and_then(|_| self.waker.take())
    }
}

impl Gateway {
    pub(crate) fn doubt_all_leases(&self) {
        for (txn, _) in self.transactions() {
            self.holders.find(txn, |holding| holding.doubts.lapses += 1);
        }
    }
}

impl Session {
    /// Begins the transaction for owners, if it has not yet.
    pub(crate) fn with_holder(&mut self) -> (&Session, &Holder) {
        self.txn.holder(&self.gateway);
        (self, self.txn.holder.as_ref().expect("just made"))
    }

    /// Runs `wait`, unless the transaction turns out to have lost a lease meanwhile.
    pub(crate) fn unless_doomed<T>(
        &self,
        mut wait: Pin<&mut impl Future<Output = Result<T>>>,
    ) -> impl Future<Output = Result<T>> {
        let holder = self.txn.holder.as_ref().filter(|_| !self.txn.tables.is_empty());
        let (mut check, mut is_new) = (None::<BoxFuture<Result<()>>>, true);
        poll_fn(move |context| {
            let answer = wait.as_mut().poll(context);
            let (Poll::Pending, Some(holder)) = (&answer, holder) else { return answer };
            let raised = holder.with(|holding| {
                holding.doubts.waker = Some(context.waker().clone());
                holding.doubts.raised.take()
            });
            // Most waits are over before the next tick, and leave the question to the commit.
            if let (false, Some(count), None) = (std::mem::take(&mut is_new), raised, &check) {
                check = Some(self.clear_doubts(holder, count).boxed());
            }
            if let Some(Poll::Ready(outcome)) = check.as_mut().map(|check| check.poll_unpin(context)) {
                check = None;
                outcome?;
            }
            Poll::Pending
        })
    }

    async fn clear_doubts(&self, holder: &Holder, count: u64) -> Result<()> {
        // The commit of a load takes its leases again.
        match self.check_leases(holder.id, |_, own| !own.has_only_loads()).await {
            Err(lost) if matches!(lost.state, SqlState::SERIALIZATION_FAILURE | SqlState::LEASE_LOST) => {
                Err(lost)
            }
            // Any other failure is for the commit to meet.
            _ => {
                holder.with(|holding| holding.doubts.cleared = count);
                Ok(())
            }
        }
    }
}
