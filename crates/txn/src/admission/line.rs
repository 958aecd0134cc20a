//! Some places, those who wait for one, and the rounds of probes that decide how many there are.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lg_types::{NodeId, Result, error};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};

use super::places::{Places, Round};
use super::refusals::Refusals;
use super::window::Window;

/// A round ends with the answer to a probe, and lasts at least this.
const ROUND: Duration = Duration::from_millis(15);
/// One tablet that does not answer must not shut out the others. After the last of these, the round ends anyway.
const PATIENCE: [Duration; 3] = [Duration::from_millis(100), Duration::from_millis(300), Duration::from_millis(600)];
/// After this long with no round, a window that had shrunk starts afresh.
const LULL: Duration = Duration::from_secs(1);
/// Fewer requests than this are not worth a probe.
const FEW: u16 = 16;

/// Asks one owner something that queues as any request does, but waits for no key and no disk.
pub struct Probe {
    pub owner: NodeId,
    pub send: Box<dyn Fn() -> BoxFuture<'static, ()> + Send>,
}

#[derive(Clone, Copy)]
pub struct Size {
    /// While no probe has been slow.
    pub usual: u16,
    pub least: f64,
}

pub struct Line {
    places: Places,
    has_waiters: AtomicBool,
    has_rounds: AtomicBool,
    size: Size,
    /// Those waiting in this line and the gateway's others.
    crowd: Arc<AtomicUsize>,
    state: Mutex<State>,
}

struct State {
    waiters: VecDeque<Waiter>,
    window: Window,
    refusals: Refusals,
    /// For the last two owners that were asked for. The quicker one counts, so that one slow owner does not
    /// pass for a slow gateway.
    probes: Vec<Probe>,
    last_round: Instant,
    /// Since the last probe was answered or given up.
    has_answers: bool,
}

struct Waiter {
    since: Instant,
    /// A place, or when to tell the client that there is none.
    verdict: oneshot::Sender<Result<Round, Instant>>,
}

pub struct Place {
    line: Arc<Line>,
    round: Round,
}

impl Line {
    pub fn new(size: Size, crowd: Arc<AtomicUsize>) -> Arc<Line> {
        let (window, last_round) = (Window::new(size.usual.into(), size.least), Instant::now());
        let (waiters, refusals, probes, has_waiters, has_rounds) = Default::default();
        let state = Mutex::new(State { waiters, window, refusals, probes, last_round, has_answers: false });
        Arc::new(Line { places: Places::new(size.usual), has_waiters, has_rounds, size, crowd, state })
    }

    /// Requests that are still under way though they have lost their places, and those that wait for one.
    pub fn stragglers(self: &Arc<Self>) -> usize {
        Arc::strong_count(self).saturating_sub(self.places.taken().into())
    }

    /// `since` is when the request began to wait in any line. Unless it must wait, or is the one in a round that
    /// sends the probe, this takes no lock and reads no clock.
    pub async fn enter(self: &Arc<Self>, since: &mut Option<Instant>, probe: impl Fn() -> Probe) -> Result<Place> {
        let free = if self.has_waiters.load(SeqCst) { None } else { self.places.take() };
        let Some(round) = free else {
            return Box::pin(self.clone().wait(*since.get_or_insert_with(Instant::now), probe())).await;
        };
        if !self.has_rounds.load(Relaxed) && self.places.taken() >= FEW.min(self.places.limit() / 2) {
            self.start_rounds(&mut self.state.lock(), probe());
        }
        Ok(Place { line: self.clone(), round })
    }

    async fn wait(self: Arc<Self>, since: Instant, probe: Probe) -> Result<Place> {
        let (verdict, decided) = oneshot::channel();
        {
            let state = &mut self.state.lock();
            state.waiters.push_back(Waiter { since, verdict });
            self.crowd.fetch_add(1, Relaxed);
            self.has_waiters.store(true, SeqCst);
            self.start_rounds(state, probe);
            self.call_waiters(state);
        }
        // If this is dropped just as it gets a place, the place is lost for two rounds.
        match decided.await.expect("a line answers everyone") {
            Ok(round) => Ok(Place { line: self, round }),
            Err(tell) => {
                sleep_until(tell).await;
                Err(error!(INSUFFICIENT_RESOURCES, "the cluster is overloaded")
                    .with_detail("More work is arriving than it can do. This statement was not begun."))
            }
        }
    }

    fn call_waiters(&self, state: &mut State) {
        let now = Instant::now();
        while let Some(first) = state.waiters.front() {
            let verdict = if first.verdict.is_closed() {
                Err(now)
            } else if let Some(tell) = state.refusals.refuse(first.since, now) {
                Err(tell)
            } else if let Some(round) = self.places.take() {
                state.refusals.admitted += 1.0;
                if state.window.size < 1.0 {
                    self.places.set_limit(0);
                }
                Ok(round)
            } else {
                return;
            };
            let _ = state.waiters.pop_front().expect("it is the first").verdict.send(verdict);
            self.crowd.fetch_sub(1, Relaxed);
        }
        self.has_waiters.store(false, SeqCst);
    }

    fn start_rounds(self: &Arc<Self>, state: &mut State, probe: Probe) {
        state.probes.retain(|other| other.owner != probe.owner);
        state.probes.insert(0, probe);
        state.probes.truncate(2);
        if !self.has_rounds.swap(true, Relaxed) {
            if state.last_round.elapsed() > LULL {
                state.window.restart(self.size.usual.into());
                self.places.set_limit(state.window.size as u16);
            }
            tokio::spawn(self.clone().run_rounds());
        }
    }

    async fn run_rounds(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            let length = self.resize(self.probe().await);
            sleep_until(began + length).await;
            if !self.end_round(began) {
                return;
            }
        }
    }

    /// How long the first probe to be answered took. While none is, more go to the latest arrivals' keys.
    async fn probe(&self) -> Option<Duration> {
        let mut sent = FuturesUnordered::new();
        for patience in PATIENCE {
            let now = Instant::now();
            sent.extend(self.state.lock().probes.iter().map(|probe| (probe.send)().map(move |()| now.elapsed())));
            if let Ok(took) = timeout(patience, sent.next()).await {
                return took;
            }
        }
        None
    }

    /// Returns how long this round is to last.
    fn resize(&self, probe: Option<Duration>) -> Duration {
        let state = &mut *self.state.lock();
        let is_full = !state.waiters.is_empty();
        // An owner that answers nothing at all is away, which says nothing of its load.
        let is_slow = std::mem::take(&mut state.has_answers);
        let probe = probe.or(is_slow.then(|| PATIENCE.iter().sum()));
        if let Some(probe) = probe {
            let room = 4.0 * f64::from(self.places.taken()) + state.waiters.len() as f64;
            state.window.observe(probe, room.max(self.size.usual.into()), is_full);
        }
        if state.window.size >= 1.0 {
            self.places.set_limit(state.window.size as u16);
            self.call_waiters(state);
        }
        tracing::debug!(target: "adm", "{} {} wait {} crowd {} adm {:.0} ans {:.0}", if self.size.least < 1.0 { format!("owner{}", state.probes[0].owner) } else { "node".into() }, state.window.show(), state.waiters.len(), self.crowd.load(Relaxed), state.refusals.admitted, state.refusals.answered);
        probe.unwrap_or_default().div_f64(state.window.size.min(1.0)).clamp(ROUND, LULL)
    }

    /// Requests that a probe has overtaken wait for something else than the queue, and lose their places.
    /// Returns whether there is still a line.
    fn end_round(&self, began: Instant) -> bool {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        self.places.end_round();
        self.places.set_limit(state.window.size.max(1.0) as u16);
        let oldest = state.waiters.front().map(|first| first.since);
        state.refusals.end_round(now - began, oldest, self.crowd.load(Relaxed), now);
        state.last_round = now;
        self.has_rounds.store(oldest.is_some(), Relaxed);
        self.call_waiters(state);
        oldest.is_some()
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.line.places.give_back(self.round);
        if self.line.has_waiters.load(SeqCst) {
            let state = &mut self.line.state.lock();
            state.refusals.answered += 1.0;
            state.has_answers = true;
            self.line.call_waiters(state);
        }
    }
}
