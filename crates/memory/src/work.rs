//! On whose behalf a thread is working, and whether it should go on.

use std::cell::Cell;
use std::ptr::null;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use lg_types::{Error, Result, error};

use crate::account::Account;
use crate::memo::Memo;

const NO_DEADLINE: u64 = u64::MAX;

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

thread_local!(static CURRENT: Cell<*const Work> = const { Cell::new(null()) });

/// A session's statements, one after another, or a query on one node.
pub struct Work {
    account: Arc<Account>,
    open: Arc<Open>,
    is_cancelled: AtomicBool,
    /// It stays refused, so code that passes over an error cannot hide it from the next check.
    is_refused: AtomicBool,
    /// In microseconds from the epoch.
    deadline: AtomicU64,
    pub(crate) memo: Memo,
}

/// Shared by all work on one account.
struct Open(Arc<Account>);

impl Drop for Open {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Default for Work {
    /// Shares the account of the work that starts it, if any.
    fn default() -> Work {
        let open = with_current(|parent| parent.open.clone());
        let open = open.unwrap_or_else(|| Arc::new(Open(Arc::new(Account::new()))));
        let (is_cancelled, is_refused, memo) = Default::default();
        Work { account: open.0.clone(), open, is_cancelled, is_refused, deadline: NO_DEADLINE.into(), memo }
    }
}

/// Puts back the work that was interrupted, on unwinding too.
struct Restore(*const Work);

impl Drop for Restore {
    #[inline]
    fn drop(&mut self) {
        CURRENT.set(self.0);
    }
}

impl Work {
    /// Pays for what `step` allocates, and answers its checks.
    #[inline]
    pub fn run<T>(&self, step: impl FnOnce() -> T) -> T {
        let _restore = Restore(CURRENT.replace(self));
        step()
    }

    /// Forgets how the last statement ended.
    pub fn restart(&self, timeout: Option<Duration>) {
        self.is_cancelled.store(false, Relaxed);
        self.proceed(timeout);
    }

    /// As [`Work::restart`], within one message, where a cancel stands until some statement has heeded it.
    pub fn proceed(&self, timeout: Option<Duration>) {
        self.is_refused.store(false, Relaxed);
        self.set_timeout(timeout);
    }

    /// Frees what was [`memoized`](crate::memoized).
    pub fn forget_results(&self) {
        self.memo.clear();
    }

    /// From now.
    pub fn set_timeout(&self, timeout: Option<Duration>) {
        self.deadline
            .store(timeout.map_or(NO_DEADLINE, |timeout| micros(EPOCH.elapsed() + timeout)), Relaxed);
    }

    /// From now on, only what it adds to its holdings can be refused.
    pub fn accept_holdings(&self) {
        self.account.accept_holdings();
    }

    /// The state that it keeps elsewhere in memory.
    pub fn shared_state(&self) -> &impl Sized {
        &*self.account
    }

    pub fn cancel(&self) {
        self.is_cancelled.store(true, Relaxed);
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Relaxed)
    }

    pub(crate) fn account(&self) -> &Arc<Account> {
        &self.account
    }

    #[inline]
    fn reserve(&self, bytes: usize) -> Result<()> {
        if !self.is_refused.load(Relaxed) && self.account.may_grow(bytes) {
            Ok(())
        } else {
            Err(self.refuse())
        }
    }

    #[cold]
    fn refuse(&self) -> Error {
        self.account.refusal(!self.is_refused.swap(true, Relaxed))
    }

    #[inline]
    fn check(&self) -> Result<()> {
        match self.deadline.load(Relaxed) {
            _ if self.is_cancelled() => Err(cancelled()),
            deadline if deadline != NO_DEADLINE && deadline <= micros(EPOCH.elapsed()) => Err(timed_out()),
            _ => self.reserve(0),
        }
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

#[cold]
pub fn cancelled() -> Error {
    error!(QUERY_CANCELED, "canceling statement due to user request")
}

#[cold]
pub fn timed_out() -> Error {
    error!(QUERY_CANCELED, "canceling statement due to statement timeout")
}

#[inline]
pub(crate) fn with_current<T>(look: impl FnOnce(&Work) -> T) -> Option<T> {
    // SAFETY: it is set only while `Work::run` borrows the work, further up this thread's stack.
    unsafe { CURRENT.get().as_ref() }.map(look)
}

/// Fails if this thread's work must end. It takes a few loads, and a reading of the clock if there is a deadline.
#[inline]
pub fn check() -> Result<()> {
    with_current(Work::check).unwrap_or(Ok(()))
}

/// Call it before allocating what may be far more than the work already holds. It sets nothing aside.
#[inline]
pub fn reserve(bytes: usize) -> Result<()> {
    with_current(|work| work.reserve(bytes)).unwrap_or(Ok(()))
}

/// As [`reserve`], for work that has another way if the answer is no.
pub fn has_room(bytes: usize) -> bool {
    with_current(|work| work.account.may_grow(bytes)).unwrap_or(true)
}

/// For something that outlasts its statement, and so must not be added without end, however small it is.
pub fn check_holdings() -> Result<()> {
    with_current(|work| if work.account.ask(0) { Ok(()) } else { Err(work.refuse()) }).unwrap_or(Ok(()))
}

/// For the node's own work, whose result others will use: nobody pays for it, and no check in it fails.
pub fn uncharged<T>(step: impl FnOnce() -> T) -> T {
    let _restore = Restore(CURRENT.replace(null()));
    step()
}

/// The bytes on this thread's account.
pub fn held() -> usize {
    with_current(|work| work.account.held() as usize).unwrap_or(0)
}
