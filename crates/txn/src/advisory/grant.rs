//! Waits for an advisory lock, and finds the deadlocks that it is part of.
//!
//! It waits for a transaction lease, of which a cancel leaves nothing, and only then makes that explicit. Owners report
//! no waits for explicit leases. But each cycle through an advisory lock has a waiter here, which looks for it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use lg_tablet::protocol::{Acquire, Lock, Wait};
use lg_types::{Error, Key, Mode, Result, Span, SqlState, Timestamp, TxnId, error};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::renew::{RENEW_EVERY, safe_until};
use super::{Held, Locks, TABLE, TERM};
use crate::deadline::Deadline;
use crate::explicit::Errand;
use crate::holder::Holder;
use crate::once::Identity;
use crate::route::Route;
use crate::{Locking, Session};

const AT_ONCE: Wait = Wait::For(Duration::ZERO);

/// A waiter first looks for a deadlock after this long, and then half as often each time, down to once a second.
const FIRST_SEARCH: Duration = Duration::from_millis(125);

/// How often a sharer that wants the lock alone asks whether the others have gone.
const UPGRADE_EVERY: Duration = Duration::from_millis(25);

/// Whoever leases this key may give up for a deadlock. So its other waiters do not. No value is encoded like this.
const VICTIM: &[u8] = &[u8::MAX];

/// A cycle that is found this often in a row is a deadlock, even if some line's order is part of it.
const MAX_SEARCHES: usize = 10;

/// What a waiter does about a cycle that it is on.
enum Remedy {
    /// It goes to the front of its line.
    Pass,
    /// It gives up. This holds [`VICTIM`] until it has left the line.
    Fail(Box<Session>),
}

impl Session {
    /// For a key that the connection does not hold.
    pub(super) async fn await_lock(&self, key: &Key, mode: Mode, wait: Wait) -> Result<Held> {
        self.gateway.hear_from(TABLE.id, Some(key)).await?;
        let deadline = Deadline::start(wait);
        loop {
            let granted = async {
                let holder = self.line_up(key, mode, deadline).await?;
                self.make_explicit(holder, key.clone(), mode).await
            };
            match granted.await {
                // Its owner has changed, or this node has stalled.
                Ok(None) => {}
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {}
                Ok(Some(held)) => return Ok(held),
                Err(error) => return Err(error),
            }
        }
    }

    /// For a key that it shares. Its place in line is never granted, but keeps new sharers out and shows what it waits for.
    pub(super) async fn upgrade(&self, locks: &Arc<Locks>, key: &Key, wait: Wait) -> Result<()> {
        let deadline = Deadline::start(wait);
        let mut refusal = pin!(async {
            loop {
                match self.line_up(key, Mode::Exclusive, deadline).await {
                    Ok(_) => return locks.lose(),
                    Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {}
                    Err(error) => return error,
                }
            }
        });
        while !self.convert(locks, key, Mode::Exclusive).await? {
            if let Ok(error) = tokio::time::timeout(UPGRADE_EVERY, &mut refusal).await {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Returns a holder that has the key.
    async fn line_up(&self, key: &Key, mode: Mode, deadline: Deadline) -> Result<Holder> {
        let mut began = None;
        loop {
            let holder = Holder::new(&self.gateway, TxnId(self.gateway.host.clock.now()));
            let granted = async {
                let asked = self.gateway.ask(Route::reading(TABLE), key, |tablet| {
                    holder.visit(tablet);
                    Lock { began, ..holder.lock(vec![Span::Key(key.clone())], mode, deadline.left()) }
                });
                holder.wait(self.asker(), deadline, pin!(asked)).await?
            };
            tokio::select! {
                biased;
                granted = granted => return granted.map(|_| holder),
                remedy = Box::pin(self.await_cycle(holder.id)) => match remedy {
                    Remedy::Pass => began = Some(Timestamp::MIN),
                    Remedy::Fail(_victim) => return Err(error!(DEADLOCK, "deadlock detected")),
                },
            }
        }
    }

    async fn await_cycle(&self, waiter: TxnId) -> Remedy {
        let (gateway, asker, mut pause, mut found) = (&self.gateway, self.asker(), FIRST_SEARCH, 0);
        // A cycle through its place in line also runs through someone behind it who keeps something, and who will find that.
        if asker.keeps_nothing() {
            return std::future::pending().await;
        }
        loop {
            sleep(pause).await;
            pause = (2 * pause).min(8 * FIRST_SEARCH);
            found = if gateway.holds_up_itself(waiter, &asker, false).await { found + 1 } else { 0 };
            if found > 0 && gateway.is_only_in_line(waiter).await {
                return Remedy::Pass;
            }
            let is_deadlocked = || gateway.holds_up_itself(waiter, &asker, found < MAX_SEARCHES);
            let (mut victim, key) = (gateway.session(&self.role), Span::Key(VICTIM.into()));
            if found > 0
                && is_deadlocked().await
                && victim.lock(TABLE, vec![key], Locking::without_rows(Mode::Exclusive)).await.is_ok()
                && is_deadlocked().await
            {
                return Remedy::Fail(Box::new(victim));
            }
            drop(victim);
            if found > 0 {
                gateway.let_others_pass(waiter, &asker).await;
            }
        }
    }

    /// `None` if it no longer has the key. It runs apart, so that a lease which nobody waits for any more is given back.
    async fn make_explicit(&self, holder: Holder, key: Key, mode: Mode) -> Result<Option<Held>> {
        let (apart, (answer, answered)) = (self.gateway.session(&self.role), oneshot::channel());
        self.gateway.runtime.spawn(async move {
            if let Err(Ok(Some(Held { token, .. }))) =
                answer.send(apart.acquire_held(&holder, &key, mode).await)
            {
                apart.release_despite_outages(vec![(TABLE.id, Span::Key(key), token)], None).await;
            }
        });
        answered.await.map_err(Error::internal)?
    }

    async fn acquire_held(&self, holder: &Holder, key: &Key, mode: Mode) -> Result<Option<Held>> {
        let (identity, span, mut asked) =
            (Identity::new(&self.gateway), Span::Key(key.clone()), Instant::now());
        let acquire = |_: &_| Acquire {
            once: identity.once,
            txn: holder.id,
            spans: vec![(span.clone(), None)],
            mode,
            ttl: TERM,
            wait: AT_ONCE,
            role: self.role.clone(),
            name: None,
            passes_table_locks: false,
        };
        // A lease that was granted unheard runs out by itself.
        let (tablet, tokens) = match self.gateway.ask(Route::reading(TABLE), key, acquire).await {
            Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => return Ok(None),
            answer => answer?,
        };
        holder.leave(&tablet);
        let (token, user, (for_session, for_transaction)) = (tokens[0], identity.once.id, Default::default());
        while asked.elapsed() > 3 * RENEW_EVERY {
            asked = Instant::now();
            if self.ask_about_one(TABLE.id, span.clone(), token, Errand::Renew).await?.is_none() {
                return Ok(None);
            }
        }
        Ok(Some(Held {
            token,
            user,
            mode: Some(mode),
            safe_until: safe_until(asked),
            for_session,
            for_transaction,
        }))
    }
}
