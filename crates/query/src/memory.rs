//! A node's memory for queries.
//!
//! A query is admitted with what it expects to need, and waits its turn if that is not free. Past that it
//! takes more only while no one is waiting, and otherwise spills. It returns everything when it ends.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use datafusion_common::DataFusionError;
use datafusion_execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use lg_types::{Error, error};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

const UNIT: usize = 1 << 20;
/// What a query that expects to need no more may use without asking, so that it never waits behind
/// large ones.
const ALLOWANCE: usize = 16 << 20;
/// Clients that stop reading may keep the pool for ever. So if no large query has been admitted for this long, the
/// first in line starts with what is free, and spills.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(30);

pub struct Pool {
    free: Arc<Semaphore>,
    units: usize,
    /// Held by the first of those that wait.
    line: tokio::sync::Mutex<()>,
    last_admitted: Mutex<Instant>,
}

impl Pool {
    pub fn new(bytes: usize) -> Pool {
        let units = (bytes / UNIT).min(u32::MAX as usize);
        Pool {
            free: Arc::new(Semaphore::new(units)),
            units,
            line: Default::default(),
            last_admitted: Instant::now().into(),
        }
    }

    pub fn used_bytes(&self) -> usize {
        (self.units - self.free.available_permits()) * UNIT
    }

    /// A budget that starts with nothing set aside.
    pub fn unreserved(&self) -> Arc<Budget> {
        Arc::new(Budget {
            pool: self.free.clone(),
            has_run_out: false.into(),
            state: Mutex::new(State { used: 0, allowance: ALLOWANCE, permit: None }),
        })
    }

    /// Sets aside up to half the pool, so that one stalled client cannot hold up everyone. `buffers` is
    /// for the queues between operators, and `tables` for the operators themselves.
    pub async fn admit(&self, buffers: usize, tables: usize, wait: bool) -> Option<Arc<Budget>> {
        let wanted = buffers.saturating_add(tables);
        let units = if wanted <= ALLOWANCE { 0 } else { (wanted / UNIT).min(self.units / 2) };
        let permit = if wait && units > 0 {
            self.await_turn(units as u32).await
        } else {
            self.free.clone().try_acquire_many_owned(units as u32).ok()
        }?;
        if units > 0 {
            *self.last_admitted.lock() = Instant::now();
        }
        let units = permit.num_permits();
        let budget = self.unreserved();
        *budget.state.lock() = State {
            used: buffers.min(units * UNIT / 2),
            allowance: ALLOWANCE.saturating_sub(units * UNIT),
            permit: Some(permit),
        };
        Some(budget)
    }

    async fn await_turn(&self, units: u32) -> Option<OwnedSemaphorePermit> {
        let _first = self.line.lock().await;
        let deadline = *self.last_admitted.lock() + LONGEST_STANDSTILL;
        let permit = match timeout_at(deadline, self.free.clone().acquire_many_owned(units)).await {
            Ok(permit) => permit.ok(),
            Err(_) => {
                (0..=units).rev().find_map(|fewer| self.free.clone().try_acquire_many_owned(fewer).ok())
            }
        };
        // Before the next in line looks.
        *self.last_admitted.lock() = Instant::now();
        permit
    }
}

/// One query's share of one node.
#[derive(Debug)]
pub struct Budget {
    pool: Arc<Semaphore>,
    state: Mutex<State>,
    has_run_out: AtomicBool,
}

#[derive(Debug)]
struct State {
    used: usize,
    /// What it holds besides its permit.
    allowance: usize,
    permit: Option<OwnedSemaphorePermit>,
}

impl Budget {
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
        let held =
            state.allowance + state.permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits) * UNIT;
        let missing = (state.used + bytes).saturating_sub(held).div_ceil(UNIT);
        // Transactions and results may have taken the node's memory, and spilling needs some too.
        if state.used + bytes > ALLOWANCE && !lg_memory::has_room(bytes + ALLOWANCE + state.used / 2) {
            return Err(self.refusal());
        }
        if missing > 0 {
            let more = u32::try_from(missing)
                .ok()
                .and_then(|units| self.pool.clone().try_acquire_many_owned(units).ok());
            let mut more = more.ok_or_else(|| self.refusal())?;
            state.permit.take().into_iter().for_each(|earlier| more.merge(earlier));
            state.permit = Some(more);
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
    use super::*;

    #[test]
    fn an_overdrawn_budget_refuses_only_those_who_need_more() {
        let budget = Pool::new(UNIT).unreserved();
        let (sort, count) = (budget.reservation(), budget.reservation());
        sort.grow(2 * ALLOWANCE);
        assert!(count.try_grow(0).is_ok());
        assert!(count.try_grow(1).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_behind_idle_queries_moves_one_at_a_time() {
        let (pool, began) = (Pool::new(8 * ALLOWANCE), Instant::now());
        let admit = async || (pool.admit(0, usize::MAX, true).await.unwrap(), began.elapsed());
        let all = futures::future::join_all([admit(), admit(), admit(), admit()]).await;
        assert!(
            all.iter().map(|(_, waited)| *waited).eq([0, 0, 1, 2].map(|turns| turns * LONGEST_STANDSTILL))
        );
    }
}
