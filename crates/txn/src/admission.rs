//! Keeps an overloaded cluster finishing what it has begun.
//!
//! Past a few hundred requests from each gateway, more only lengthen every queue, the renewals' too, and
//! hold leases for longer. So new work takes one of a few places, or waits in line for one. A session that
//! holds a lease needs none, since it is what others wait for. A request may itself be waiting for a lease or
//! for a failed owner, so its place is taken back after a short time.

use std::sync::Arc;
use std::time::Duration;

use lg_types::{Result, error};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::{Session, Table};

const PLACES: usize = 256;
/// A place lasts until the end of the next round.
const ROUND: Duration = Duration::from_millis(30);
/// Once the line has been long for a second, it takes no more than this.
const LONG_LINE: usize = 1024;
const LONG_ROUNDS: u32 = 33;

pub(crate) struct Admission {
    free: Semaphore,
    state: Mutex<State>,
}

struct State {
    round: u64,
    round_began: Instant,
    /// Places taken in this round, and in the last.
    taken: [usize; 2],
    waiting: usize,
    long_rounds: u32,
    has_timer: bool,
}

pub(crate) struct Place {
    admission: Arc<Admission>,
    /// `None` while in line.
    round: Option<u64>,
}

impl Admission {
    pub fn new() -> Admission {
        let round_began = Instant::now();
        let state =
            State { round: 0, round_began, taken: [0; 2], waiting: 0, long_rounds: 0, has_timer: false };
        Admission { free: Semaphore::new(PLACES), state: Mutex::new(state) }
    }

    async fn enter(self: &Arc<Self>) -> Result<Place> {
        {
            let mut state = self.state.lock();
            self.end_round_if_due(&mut state);
            if let Ok(permit) = self.free.try_acquire() {
                permit.forget();
                return Ok(Place { admission: self.clone(), round: state.take() });
            }
            if state.waiting >= LONG_LINE && state.long_rounds >= LONG_ROUNDS {
                return Err(error!(
                    INSUFFICIENT_RESOURCES,
                    "the cluster is overloaded: {LONG_LINE} statements already wait at this node"
                ));
            }
            state.waiting += 1;
            if !std::mem::replace(&mut state.has_timer, true) {
                tokio::spawn(self.clone().end_rounds());
            }
        }
        let mut place = Place { admission: self.clone(), round: None };
        Box::pin(self.free.acquire()).await.expect("it is never closed").forget();
        let mut state = self.state.lock();
        state.waiting -= 1;
        place.round = state.take();
        Ok(place)
    }

    /// Runs while there is a line, in case no newcomer ends the round.
    async fn end_rounds(self: Arc<Self>) {
        loop {
            sleep(ROUND).await;
            let mut state = self.state.lock();
            self.end_round_if_due(&mut state);
            if state.waiting == 0 {
                state.has_timer = false;
                return;
            }
        }
    }

    fn end_round_if_due(&self, state: &mut State) {
        let now = Instant::now();
        if now < state.round_began + ROUND {
            return;
        }
        let unanswered = state.taken[1];
        self.free.add_permits(unanswered);
        (state.round, state.round_began, state.taken) = (state.round + 1, now, [0, state.taken[0]]);
        // A line behind requests that are blocked is no sign of overload.
        let is_long = state.waiting >= LONG_LINE / 2 && unanswered < PLACES * 3 / 4;
        state.long_rounds = if is_long { state.long_rounds.saturating_add(1) } else { 0 };
    }
}

impl State {
    fn take(&mut self) -> Option<u64> {
        self.taken[0] += 1;
        Some(self.round)
    }
}

impl Session {
    /// Hold the result while the request is under way.
    pub(crate) async fn admit(&self, table: Table) -> Result<Option<Place>> {
        if table.version.is_none() || self.holds_leases() || self.attached.len() > 0 {
            return Ok(None);
        }
        self.gateway.admission.enter().await.map(Some)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Admission { free, state } = &*self.admission;
        let state = &mut *state.lock();
        let Some(round) = self.round else { return state.waiting -= 1 };
        if let Some(taken) = state.taken.get_mut((state.round - round) as usize) {
            *taken -= 1;
            free.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// How many of `clients` are refused, if each asks again and again for `seconds` and an answer `takes` so long.
    async fn refused(clients: usize, takes: Duration, seconds: u64) -> usize {
        let (admission, started) = (Arc::new(Admission::new()), Instant::now());
        let client = |_| {
            let admission = admission.clone();
            tokio::spawn(async move {
                while started.elapsed().as_secs() < seconds {
                    let _place = admission.enter().await?;
                    sleep(takes).await;
                }
                Result::<()>::Ok(())
            })
        };
        let ends = join_all((0..clients).map(client)).await;
        assert_eq!((admission.free.available_permits(), admission.state.lock().waiting), (PLACES, 0));
        ends.into_iter().filter(|end| end.as_ref().unwrap().is_err()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_excess_of_a_lasting_overload_is_refused() {
        let takes = Duration::from_millis(10);
        assert_eq!(refused(LONG_LINE, takes, 3).await, 0);
        // Those just given a place count as waiting until they run.
        assert!((1000 - PLACES..=1000).contains(&refused(LONG_LINE + 1000, takes, 3).await));
    }

    #[tokio::test(start_paused = true)]
    async fn blocked_requests_give_up_their_places_and_cause_no_refusal() {
        let started = Instant::now();
        assert_eq!(refused(10_000, Duration::from_millis(1500), 4).await, 0);
        assert!(started.elapsed() < Duration::from_secs(8));
    }
}
