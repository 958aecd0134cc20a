//! Advisory locks: explicit leases in the catalog's table, which the gateway renews (journal/advisory-locks.md).
//!
//! A connection has one lease for each key, in the strongest mode that it still wants. Its commits act under all of
//! them, so none is saved once a lock has passed to another. This file counts the locks, `grant` waits for one, and
//! `renew` keeps them.

mod grant;
mod renew;

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use lg_tablet::protocol::{Claimants, Convert, Hold, Obstacle, Wait};
use lg_types::{
    Error, HashSet, Key, Mode, RequestId, Result, Span, SqlState, TableId, Token, error, normalize,
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::route::{Leg, Route};
use crate::{Session, Table};

const TABLE: Table = Table { id: TableId::CATALOG, version: None };

/// How long a lock outlives a node that has died. It is also how long that node, or the lock's owner, may stall.
const TERM: Duration = Duration::from_secs(10);

/// For one connection. Each of its commits names them all.
const MAX_LOCKS: usize = 10_000;

/// What a lock ends with, unless it is unlocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockScope {
    Session,
    Transaction,
}

/// Those of one connection.
pub(crate) struct Locks {
    state: Mutex<State>,
    /// Ends the connection.
    on_loss: Box<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
struct State {
    held: BTreeMap<Key, Held>,
    tokens: HashSet<Token>,
    /// In the order in which they were taken.
    of_transaction: Vec<(Key, Mode)>,
    /// The keys whose leases may be stronger than they need be.
    unsettled: Vec<Key>,
}

struct Held {
    token: Token,
    user: RequestId,
    /// Unknown, like its user, while a [`Convert`] has had no answer.
    mode: Option<Mode>,
    /// No owner lets it run out before this.
    safe_until: Instant,
    /// These two are by mode: shared, then exclusive.
    for_session: [u64; 2],
    for_transaction: [bool; 2],
}

impl Held {
    fn wanted(&self) -> Option<Mode> {
        let is_wanted =
            |&mode: &Mode| self.for_session[mode as usize] > 0 || self.for_transaction[mode as usize];
        [Mode::Exclusive, Mode::Shared].into_iter().find(is_wanted)
    }
}

impl State {
    fn at(&mut self, key: &Key) -> &mut Held {
        self.held.get_mut(key).expect("only its session removes a lock")
    }
}

pub fn lost_advisory_lock() -> Error {
    error!(ADMIN_SHUTDOWN, "terminating connection because it has lost an advisory lock")
}

impl Locks {
    pub fn has(&self, token: Token) -> bool {
        self.state.lock().tokens.contains(&token)
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().held.is_empty()
    }

    pub fn users(&self) -> Vec<RequestId> {
        self.state.lock().held.values().map(|held| held.user).collect()
    }

    /// Takes back the transaction's latest lock, if it has any.
    pub fn undo_last(&self) -> bool {
        let mut state = self.state.lock();
        let Some((key, mode)) = state.of_transaction.pop() else { return false };
        state.at(&key).for_transaction[mode as usize] = false;
        state.unsettled.push(key);
        true
    }

    fn holds(&self) -> Vec<Hold> {
        let hold = |(key, held): (&Key, &Held)| Hold {
            span: Span::Key(key.clone()),
            token: held.token,
            user: Some(held.user),
        };
        self.state.lock().held.iter().map(hold).collect()
    }

    /// Ends the connection if a commit was refused for one of these, and not for an explicit lease.
    async fn end_if_lost(&self, session: &Session, saved: Result<()>) -> Result<()> {
        match saved {
            Err(error) if error.state == SqlState::LEASE_LOST => self.renew(session).await.and(Err(error)),
            saved => saved,
        }
    }

    fn lose(&self) -> Error {
        (self.on_loss)();
        lost_advisory_lock()
    }
}

impl Session {
    pub fn has_advisory_locks(&self) -> bool {
        self.locks.is_some()
    }

    /// Fails with `LOCK_NOT_AVAILABLE` after `wait`. `on_loss` is called, from any thread, if a lock is ever lost.
    pub async fn advisory_lock(
        &mut self,
        key: Key,
        mode: Mode,
        scope: LockScope,
        wait: Wait,
        on_loss: impl Fn() + Send + Sync + 'static,
    ) -> Result<()> {
        self.settle_advisory_locks().await?;
        let start = || Locks::start(self.gateway.session(&self.role), Box::new(on_loss));
        let locks = self.locks.get_or_insert_with(start).clone();
        self.leases.show_advisory(&locks);
        let (held, count) = {
            let state = locks.state.lock();
            (state.held.get(&key).map(|held| (held.mode, held.safe_until)), state.held.len())
        };
        match held {
            Some((_, safe_until)) if safe_until <= Instant::now() => return Err(locks.lose()),
            Some((Some(held), _)) if held.covers(mode) => {}
            Some(_) => self.upgrade(&locks, &key, wait).await?,
            None if count == MAX_LOCKS => {
                return Err(error!(
                    LIMIT_EXCEEDED,
                    "a connection can have at most {MAX_LOCKS} advisory locks"
                ));
            }
            None => {
                let held = self.unless_doomed(pin!(self.await_lock(&key, mode, wait))).await?;
                let mut state = locks.state.lock();
                state.tokens.insert(held.token);
                state.held.insert(key.clone(), held);
            }
        }
        let mut state = locks.state.lock();
        if scope == LockScope::Session {
            state.at(&key).for_session[mode as usize] += 1;
        } else if !std::mem::replace(&mut state.at(&key).for_transaction[mode as usize], true) {
            state.of_transaction.push((key, mode));
            self.txn.note_advisory_lock();
        }
        Ok(())
    }

    /// Those of `keys` that only other connections have locked, in a mode that conflicts with `mode`.
    pub async fn advisory_locks_of_others(&self, mut keys: Vec<Key>, mode: Mode) -> Result<HashSet<Key>> {
        let is_own =
            |key: &Key| self.locks.as_ref().is_some_and(|own| own.state.lock().held.contains_key(key));
        keys.retain(|key| self.gateway.host.active_version() >= Claimants::SINCE && !is_own(key));
        let spans = normalize(keys.into_iter().map(Span::Key).collect());
        let keys_of = |leg: &Leg<Span>| Vec::from_iter(leg.items.iter().map(Span::start).cloned());
        let answers =
            self.gateway.each(Route::reading(TABLE), &spans, |leg| Claimants { keys: keys_of(leg), mode });
        let claimed = answers.await?.into_iter().flat_map(|(leg, all)| keys_of(&leg).into_iter().zip(all));
        // A transaction's claim may be all that is left of a commit that has been answered.
        let is_lock = |holder: &Obstacle| matches!(holder, Obstacle::Lease(..));
        Ok(claimed.filter_map(|(key, holders)| holders.iter().any(is_lock).then_some(key)).collect())
    }

    /// Takes back one of the session's calls for this lock. `false` if there was none.
    pub async fn advisory_unlock(&mut self, key: Key, mode: Mode) -> Result<bool> {
        let Some(locks) = &self.locks else { return Ok(false) };
        {
            let mut state = locks.state.lock();
            match state.held.get_mut(&key) {
                Some(held) if held.safe_until <= Instant::now() => return Err(locks.lose()),
                Some(held) if held.for_session[mode as usize] > 0 => held.for_session[mode as usize] -= 1,
                _ => return Ok(false),
            }
            state.unsettled.push(key);
        }
        self.settle_advisory_locks().await.map(|()| true)
    }

    /// The transaction keeps its own.
    pub async fn advisory_unlock_all(&mut self) -> Result<()> {
        if let Some(locks) = &self.locks {
            let State { held, unsettled, .. } = &mut *locks.state.lock();
            held.values_mut().for_each(|held| held.for_session = [0; 2]);
            unsettled.extend(held.keys().cloned());
        }
        self.settle_advisory_locks().await
    }

    pub(crate) async fn end_transaction_locks(&mut self) {
        while self.locks.as_deref().is_some_and(Locks::undo_last) {}
        // A failure has ended the connection.
        let _ = self.settle_advisory_locks().await;
    }

    /// Weakens or releases the leases of the locks that have been taken back, as by [`Session::rollback_to`].
    pub async fn settle_advisory_locks(&mut self) -> Result<()> {
        let Some(locks) = self.locks.clone() else { return Ok(()) };
        let (mut ended, mut changed) = (Vec::new(), BTreeMap::new());
        {
            let State { held, tokens, unsettled, .. } = &mut *locks.state.lock();
            for key in unsettled.iter() {
                match held.get(key).map(|own| (own.wanted(), own.mode, own.token)) {
                    Some((None, _, token)) => {
                        held.remove(key);
                        tokens.remove(&token);
                        ended.push((TABLE.id, Span::Key(key.clone()), token));
                    }
                    Some((Some(wanted), mode, _)) if mode != Some(wanted) => {
                        _ = changed.insert(key.clone(), wanted)
                    }
                    _ => {}
                }
            }
            self.locks.take_if(|_| held.is_empty());
        }
        if !ended.is_empty() {
            let apart = self.gateway.session(&self.role);
            let release = async move { apart.release_despite_outages(ended, None).await };
            let _ = timeout(TERM, self.gateway.runtime.spawn(release)).await;
        }
        for (key, mode) in changed {
            if !matches!(self.convert(&locks, &key, mode).await, Ok(true)) {
                return Err(locks.lose());
            }
        }
        locks.state.lock().unsettled.clear();
        Ok(())
    }

    /// `false` if another holder is in the way.
    async fn convert(&self, locks: &Locks, key: &Key, mode: Mode) -> Result<bool> {
        let (token, before) = {
            let mut state = locks.state.lock();
            if state.unsettled.last() != Some(key) {
                state.unsettled.push(key.clone());
            }
            (state.at(key).token, state.at(key).mode.take())
        };
        let convert = Convert { token, mode, user: RequestId(self.gateway.host.clock.now()) };
        let (_, is_done) = match self.gateway.ask(Route::reading(TABLE), key, |_| convert).await {
            Err(error) if error.state == SqlState::LEASE_LOST => return Err(locks.lose()),
            answer => answer?,
        };
        let mut state = locks.state.lock();
        let held = state.at(key);
        (held.mode, held.user) = if is_done { (Some(mode), convert.user) } else { (before, held.user) };
        Ok(is_done)
    }

    /// [`Session::save`], for a connection that has locks.
    pub(crate) async fn save_under_locks(&mut self) -> Result<()> {
        self.settle_advisory_locks().await?;
        let has_writes = self.txn.tables.values().any(|own| own.has_writes());
        let Some(locks) = self.locks.clone().filter(|_| has_writes) else { return self.save().await };
        self.acted_under(TABLE, &locks.holds());
        let saved = self.save().await;
        locks.end_if_lost(self, saved).await
    }

    /// Commits `side`, which has written for this connection apart from its transaction, under the connection's locks.
    pub async fn commit_beside(&mut self, mut side: Session) -> Result<()> {
        self.settle_advisory_locks().await?;
        let Some(locks) = &self.locks else { return side.commit().await };
        side.acted_under(TABLE, &locks.holds());
        locks.end_if_lost(self, side.commit().await).await
    }

    /// Fails, and ends the connection, unless it still had all its locks when this was called.
    pub async fn confirm_advisory_locks(&self) -> Result<()> {
        let Some(locks) = &self.locks else { return Ok(()) };
        Box::pin(locks.renew(self)).await
    }
}
