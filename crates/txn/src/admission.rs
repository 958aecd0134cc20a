//! Keeps an overloaded cluster finishing what it has begun.
//!
//! Past a hundred or so requests from each gateway, more only lengthen an owner's queues, hold leases for
//! longer, and slow the very moves that would relieve it. So new work takes one of a few places for its owner,
//! or waits in line for one. A session that holds a lease needs none, since it is what others wait for.
//!
//! A request may itself be waiting for a lease, and must not keep its place meanwhile. From here that looks just
//! like a slow owner. So while there is a line, the owner is sent a *probe*, which queues as any request does but
//! waits for no lease. Requests that a probe has overtaken lose their places.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::BoxFuture;
use lg_tablet::protocol::Blockers;
use lg_types::{HashMap, Key, NodeId, Result, Span, TableId, error};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::{Gateway, Session, Table};

const PLACES: usize = 128;
/// A place lasts until the end of the next round. A round ends with the answer to a probe, and lasts at least this.
const ROUND: Duration = Duration::from_millis(15);
/// One tablet that does not answer must not shut out the owner's others.
const LONGEST_ROUND: Duration = Duration::from_millis(250);
/// Once a gateway's lines have been long for some time, they take no more than this in all.
const LONG_LINE: usize = 1024;
const LONG_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Admission {
    lines: Mutex<HashMap<NodeId, Arc<Line>>>,
    waiting: Arc<AtomicUsize>,
}

/// The places for one owner.
struct Line {
    free: Semaphore,
    state: Mutex<State>,
    /// In this line and all the others.
    all_waiting: Arc<AtomicUsize>,
}

#[derive(Default)]
struct State {
    round: u64,
    /// Places taken in this round, and in the last.
    taken: [usize; 2],
    waiting: usize,
    long_since: Option<Instant>,
    has_rounds: bool,
    /// Of the latest arrival, since tablets come and go.
    probe: Option<Probe>,
}

type Probe = Box<dyn Fn() -> BoxFuture<'static, ()> + Send>;

pub(crate) struct Place {
    line: Arc<Line>,
    /// `None` while in line.
    round: Option<u64>,
}

impl Admission {
    fn line(&self, owner: NodeId) -> Arc<Line> {
        let new = || Line {
            free: Semaphore::new(PLACES),
            state: Mutex::default(),
            all_waiting: self.waiting.clone(),
        };
        self.lines.lock().entry(owner).or_insert_with(|| new().into()).clone()
    }
}

impl Line {
    async fn enter(self: Arc<Self>, probe: impl FnOnce() -> Probe) -> Result<Place> {
        if self.free.try_acquire().map(SemaphorePermit::forget).is_err() {
            return Box::pin(self.wait(probe())).await;
        }
        let round = self.state.lock().take();
        Ok(Place { line: self, round })
    }

    async fn wait(self: Arc<Self>, probe: Probe) -> Result<Place> {
        {
            let mut state = self.state.lock();
            let is_lasting = state.long_since.is_some_and(|since| since.elapsed() >= LONG_FOR);
            if is_lasting && self.all_waiting.load(Relaxed) >= LONG_LINE {
                return Err(error!(
                    INSUFFICIENT_RESOURCES,
                    "the cluster is overloaded: {LONG_LINE} statements already wait at this node"
                ));
            }
            (state.waiting, state.probe) = (state.waiting + 1, Some(probe));
            self.all_waiting.fetch_add(1, Relaxed);
            if !std::mem::replace(&mut state.has_rounds, true) {
                tokio::spawn(self.clone().run_rounds());
            }
        }
        let mut place = Place { line: self.clone(), round: None };
        self.free.acquire().await.expect("it is never closed").forget();
        let mut state = self.state.lock();
        self.stop_waiting(&mut state);
        place.round = state.take();
        Ok(place)
    }

    fn stop_waiting(&self, state: &mut State) {
        state.waiting -= 1;
        self.all_waiting.fetch_sub(1, Relaxed);
    }

    async fn run_rounds(self: Arc<Self>) {
        while self.end_round() {
            let (least, probe) =
                (sleep(ROUND), self.state.lock().probe.as_ref().expect("someone has waited")());
            let _ = timeout(LONGEST_ROUND, probe).await;
            least.await;
        }
    }

    /// Returns whether there is still a line.
    fn end_round(&self) -> bool {
        let mut state = self.state.lock();
        let overtaken = state.taken[1];
        self.free.add_permits(overtaken);
        (state.round, state.taken) = (state.round + 1, [0, state.taken[0]]);
        state.has_rounds = state.waiting > 0;
        // A line behind requests that are blocked is no sign of overload.
        let is_long = self.all_waiting.load(Relaxed) >= LONG_LINE / 2 && overtaken < PLACES * 3 / 4;
        state.long_since =
            (is_long && state.has_rounds).then(|| state.long_since.unwrap_or_else(Instant::now));
        state.has_rounds
    }
}

impl State {
    fn take(&mut self) -> Option<u64> {
        self.taken[0] += 1;
        Some(self.round)
    }
}

impl Session {
    /// Hold the result while the request is under way. One for several owners counts for its `first` key's.
    pub(crate) async fn admit(&self, table: Table, first: Option<&Key>) -> Result<Option<Place>> {
        let is_new = table.version.is_some() && !self.holds_leases() && self.attached.len() == 0;
        let Some(key) = first.filter(|_| is_new) else { return Ok(None) };
        let gateway = &self.gateway;
        let owner = gateway.atlas.tablet_at(table.id, key).map(|tablet| tablet.owner.node);
        let Some(owner) = owner else { return Ok(None) };
        gateway.admission.line(owner).enter(|| gateway.probe(table.id, key)).await.map(Some)
    }
}

impl Gateway {
    /// Asks the tablet of `key` who holds up nobody.
    fn probe(self: &Arc<Self>, table: TableId, key: &Key) -> Probe {
        let (gateway, range) = (Arc::downgrade(self), Span::Key(key.clone()).to_range());
        Box::new(move || {
            let (gateway, range) = (gateway.upgrade(), range.clone());
            Box::pin(async move {
                let Some(gateway) = gateway else { return };
                let _ =
                    gateway.ask_each(Table::system(table), &range, |_| Blockers { txns: Vec::new() }).await;
            })
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let state = &mut *self.line.state.lock();
        let Some(round) = self.round else { return self.line.stop_waiting(state) };
        if let Some(taken) = state.taken.get_mut((state.round - round) as usize) {
            *taken -= 1;
            self.line.free.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    fn probe(takes: Duration) -> Probe {
        Box::new(move || Box::pin(sleep(takes)))
    }

    /// How many of `clients` are refused, if each asks again and again for `seconds` and an answer `takes` so long.
    async fn refused(clients: usize, takes: Duration, seconds: u64) -> usize {
        let (line, started) = (Admission::default().line(NodeId(1)), Instant::now());
        let client = |_| {
            let line = line.clone();
            tokio::spawn(async move {
                while started.elapsed().as_secs() < seconds {
                    let _place = line.clone().enter(|| probe(Duration::ZERO)).await?;
                    sleep(takes).await;
                }
                Result::<()>::Ok(())
            })
        };
        let ends = join_all((0..clients).map(client)).await;
        assert_eq!((line.free.available_permits(), line.all_waiting.load(Relaxed)), (PLACES, 0));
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

    #[tokio::test(start_paused = true)]
    async fn a_slow_owner_gets_no_more_than_its_places_and_holds_up_no_other() {
        let (admission, takes) = (Admission::default(), Duration::from_millis(200));
        let (inside, most) = (&AtomicUsize::new(0), &AtomicUsize::new(0));
        let to_slow = join_all((0..LONG_LINE).map(async |_| {
            let _place = admission.line(NodeId(1)).enter(|| probe(takes)).await.unwrap();
            most.fetch_max(inside.fetch_add(1, Relaxed) + 1, Relaxed);
            sleep(takes - ROUND).await;
            inside.fetch_sub(1, Relaxed);
        }));
        let to_other = async {
            sleep(takes).await;
            let asked = Instant::now();
            admission.line(NodeId(2)).enter(|| probe(takes)).await.unwrap();
            asked.elapsed()
        };
        let (_, waited) = tokio::join!(to_slow, to_other);
        assert_eq!((most.load(Relaxed), waited), (PLACES, Duration::ZERO));
    }
}
