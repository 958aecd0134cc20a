//! A node's memory for queries.
//!
//! A query is admitted with what it expects to need, and waits its turn if that is not free. Past that it
//! takes more only while no one with as good a claim is waiting, and otherwise spills. It returns everything when it ends.

mod ledger;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use datafusion_common::DataFusionError;
use datafusion_execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use lg_types::{Error, error};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use self::ledger::{Ledger, NEWCOMER_PATIENCE, Waiter};
use crate::share::Claim;

const UNIT: usize = 1 << 20;
/// What a query that expects to need no more may use without asking, so that it never waits behind
/// large ones.
const ALLOWANCE: usize = 16 << 20;

#[derive(Debug)]
pub struct Pool {
    units: usize,
    ledger: Mutex<Ledger>,
    budgets: AtomicU64,
    /// A query has had to wait.
    is_short_of_room: Notify,
}

impl Pool {
    pub fn new(bytes: usize) -> Arc<Pool> {
        let units = bytes / UNIT;
        Arc::new(Pool {
            units,
            ledger: Ledger::new(units).into(),
            budgets: 0.into(),
            is_short_of_room: Notify::new(),
        })
    }

    /// A budget that starts with nothing set aside.
    pub fn unreserved(self: &Arc<Self>, claim: Claim) -> Arc<Budget> {
        Arc::new(Budget {
            pool: self.clone(),
            id: self.budgets.fetch_add(1, Relaxed),
            claim,
            is_in_ledger: false.into(),
            has_run_out: false.into(),
            state: Mutex::new(State { used: 0, held: ALLOWANCE }),
        })
    }

    /// Sets aside up to half the pool, so that no one query holds up all others. `buffers` is for the queues between
    /// operators, and `tables` for the operators themselves. A query that may queue says how long it has `waited` at other nodes.
    pub async fn admit(
        self: &Arc<Self>,
        claim: Claim,
        [buffers, tables]: [usize; 2],
        waited: Option<Duration>,
    ) -> Option<Arc<Budget>> {
        let wanted = buffers.saturating_add(tables);
        if wanted <= ALLOWANCE {
            return Some(self.unreserved(claim));
        }
        let units = (wanted / UNIT).min(self.units / 2);
        let claim = Claim { is_short: claim.is_short && units <= ledger::kept(self.units), ..claim };
        let budget = self.unreserved(claim);
        let overdue = Instant::now() + NEWCOMER_PATIENCE.saturating_sub(waited.unwrap_or_default());
        let (admitted, mut turn) = oneshot::channel();
        budget.is_in_ledger.store(true, Relaxed);
        self.ledger.lock().join_line(budget.id, Waiter { claim, units, overdue, admitted });
        let units = match turn.try_recv() {
            Ok(units) => units,
            Err(_) if waited.is_none() => return None,
            Err(_) => self.await_turn(claim, overdue, turn).await?,
        };
        *budget.state.lock() =
            State { used: buffers.min(units * UNIT / 2), held: ALLOWANCE.max(units * UNIT) };
        Some(budget)
    }

    async fn await_turn(
        &self,
        claim: Claim,
        overdue: Instant,
        mut turn: oneshot::Receiver<usize>,
    ) -> Option<usize> {
        self.is_short_of_room.notify_waiters();
        loop {
            let standstill_ends = self.ledger.lock().standstill_ends(claim);
            let look_again =
                if overdue > Instant::now() { overdue.min(standstill_ends) } else { standstill_ends };
            match timeout_at(look_again, &mut turn).await {
                Ok(units) => return units.ok(),
                Err(_) => self.ledger.lock().advance(),
            }
        }
    }
}

/// One query's share of one node.
#[derive(Debug)]
pub struct Budget {
    pool: Arc<Pool>,
    id: u64,
    pub claim: Claim,
    /// Small queries never take the ledger's lock, which a thread of low priority may hold.
    is_in_ledger: AtomicBool,
    state: Mutex<State>,
    has_run_out: AtomicBool,
}

#[derive(Debug)]
struct State {
    used: usize,
    /// With its allowance.
    held: usize,
}

impl Drop for Budget {
    fn drop(&mut self) {
        if *self.is_in_ledger.get_mut() {
            self.pool.ledger.lock().leave(self.id, self.claim);
        }
    }
}

impl Budget {
    /// Returns once another query waits for the pool, if this one holds some of it.
    pub async fn until_wanted(&self) {
        loop {
            let next_waiter = self.pool.is_short_of_room.notified();
            if self.is_in_ledger.load(Relaxed) && self.pool.ledger.lock().has_waiters() {
                return;
            }
            next_waiter.await;
        }
    }

    /// From then on the query spills.
    pub fn has_run_out(&self) -> bool {
        self.has_run_out.load(Relaxed)
    }

    fn refusal(&self) -> DataFusionError {
        self.has_run_out.store(true, Relaxed);
        DataFusionError::ResourcesExhausted(String::new())
    }

    pub fn reservation(self: &Arc<Self>) -> MemoryReservation {
        MemoryConsumer::new("operator").register(&(self.clone() as Arc<dyn MemoryPool>))
    }

    /// This budget, for an operator that cannot work in less than `bytes`.
    pub fn assuring(self: &Arc<Self>, bytes: usize) -> Arc<dyn MemoryPool> {
        Arc::new(Assured { budget: self.clone(), bytes, used: 0.into(), most_granted: 0.into() })
    }
}

impl MemoryPool for Budget {
    fn name(&self) -> &str {
        "query budget"
    }

    fn grow(&self, _: &MemoryReservation, bytes: usize) {
        self.state.lock().used += bytes;
    }

    fn shrink(&self, _: &MemoryReservation, bytes: usize) {
        self.state.lock().used -= bytes;
    }

    fn try_grow(&self, _: &MemoryReservation, bytes: usize) -> Result<(), DataFusionError> {
        // Other operators may have overdrawn the budget, which is no reason to fail one that needs nothing.
        if bytes == 0 {
            return Ok(());
        }
        let mut state = self.state.lock();
        let missing = (state.used + bytes).saturating_sub(state.held).div_ceil(UNIT);
        // Transactions and results may have taken the node's memory, and spilling needs some too.
        if state.used + bytes > ALLOWANCE && !lg_memory::has_room(bytes + ALLOWANCE + state.used / 2) {
            return Err(self.refusal());
        }
        if missing > 0 {
            if !self.pool.ledger.lock().grow(self.id, self.claim, missing) {
                return Err(self.refusal());
            }
            self.is_in_ledger.store(true, Relaxed);
            state.held += missing * UNIT;
        }
        state.used += bytes;
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.state.lock().used
    }
}

impl fmt::Display for Budget {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

#[derive(Debug)]
struct Assured {
    budget: Arc<Budget>,
    bytes: usize,
    used: AtomicUsize,
    /// The most that the budget has granted to a part that can spill.
    most_granted: AtomicUsize,
}

impl Assured {
    /// A sort spills by merging what it holds, which copies the keys. That must not fail for being full.
    fn bytes_for(&self, consumer: &MemoryConsumer) -> usize {
        self.bytes + if consumer.can_spill() { 0 } else { self.most_granted.load(Relaxed) * 3 / 2 }
    }
}

impl MemoryPool for Assured {
    fn name(&self) -> &str {
        self.budget.name()
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.used.fetch_add(bytes, Relaxed);
        self.budget.grow(reservation, bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.used.fetch_sub(bytes, Relaxed);
        self.budget.shrink(reservation, bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<(), DataFusionError> {
        match self.budget.try_grow(reservation, bytes) {
            Ok(()) => {
                let used = self.used.fetch_add(bytes, Relaxed) + bytes;
                if reservation.consumer().can_spill() {
                    self.most_granted.fetch_max(used, Relaxed);
                }
            }
            Err(_) if self.reserved() + bytes <= self.bytes_for(reservation.consumer()) => {
                self.grow(reservation, bytes)
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.used.load(Relaxed)
    }
}

impl fmt::Display for Assured {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.budget.fmt(f)
    }
}

pub fn exhausted(what: &str) -> Error {
    error!(OUT_OF_MEMORY, "{what} does not fit in the node's memory for queries")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::ledger::LONGEST_STANDSTILL;
    use super::*;

    #[test]
    fn an_overdrawn_budget_refuses_only_those_who_need_more() {
        let budget = Pool::new(UNIT).unreserved(Claim::NOBODY);
        let (sort, count) = (budget.reservation(), budget.reservation());
        sort.grow(2 * ALLOWANCE);
        assert!(count.try_grow(0).is_ok());
        assert!(count.try_grow(1).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_behind_idle_queries_moves_one_at_a_time() {
        let (pool, began) = (Pool::new(8 * ALLOWANCE), Instant::now());
        let admit = async || (admit_large(&pool, Claim::NOBODY).await, began.elapsed());
        let all = futures::future::join_all([admit(), admit(), admit(), admit()]).await;
        assert!(
            all.iter().map(|(_, waited)| *waited).eq([0, 0, 1, 2].map(|turns| turns * LONGEST_STANDSTILL))
        );
    }

    async fn admit_large(pool: &Arc<Pool>, claim: Claim) -> Arc<Budget> {
        pool.admit(claim, [0, usize::MAX], Some(Duration::ZERO)).await.unwrap()
    }

    fn of_role(role: u32, share: u32) -> Claim {
        Claim { role, share, is_short: false }
    }

    #[tokio::test(start_paused = true)]
    async fn short_queries_pass_the_line_of_a_full_pool() {
        let (pool, long) = (Pool::new(64 * ALLOWANCE), of_role(1, 100));
        let running = admit_large(&pool, long).await;
        let grown = running.reservation();
        grown.try_grow(64 * ALLOWANCE).unwrap();
        assert!(running.until_wanted().now_or_never().is_none());
        let mut waiting = admit_large(&pool, long).boxed();
        assert!((&mut waiting).now_or_never().is_none());
        assert!(running.until_wanted().now_or_never().is_some());

        let short = || {
            pool.admit(Claim { is_short: true, ..long }, [0, 8 * ALLOWANCE], None).now_or_never().flatten()
        };
        let admitted = [short(), short(), short()];
        assert_eq!(admitted.each_ref().map(Option::is_some), [true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_pool_is_divided_by_share() {
        let pool = Pool::new(24 * ALLOWANCE);
        let admit = |claim| pool.admit(claim, [0, 2 * ALLOWANCE], Some(Duration::ZERO)).boxed();
        let first = futures::future::join_all((0..12).map(|_| admit(of_role(1, 100)))).await;
        let mut line = Vec::from_iter(
            [of_role(1, 100), of_role(2, 300)].into_iter().flat_map(|own| [own; 20]).map(admit),
        );
        assert!(line.iter_mut().all(|next| next.now_or_never().is_none()));
        drop(first);
        let admitted = Vec::from_iter(line.iter_mut().filter_map(|next| next.now_or_never()?));
        let count = |role| admitted.iter().filter(|budget| budget.claim.role == role).count();
        assert_eq!([count(1), count(2)], [3, 9]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_role_that_holds_nothing_starts_soon_and_grows_before_the_line_moves() {
        let (pool, began, crowd) = (Pool::new(64 * ALLOWANCE), Instant::now(), of_role(1, 100));
        let (_first, second) = (admit_large(&pool, crowd).await, admit_large(&pool, crowd).await);
        let mut waiting = admit_large(&pool, crowd).boxed();
        assert!((&mut waiting).now_or_never().is_none());
        let newcomer = admit_large(&pool, of_role(2, 100)).await;
        assert_eq!(began.elapsed(), NEWCOMER_PATIENCE);
        assert!(newcomer.reservation().try_grow(4 * ALLOWANCE).is_err());
        drop(second);
        assert!(newcomer.reservation().try_grow(4 * ALLOWANCE).is_ok());
    }
}
