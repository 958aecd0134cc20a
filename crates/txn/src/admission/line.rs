//! Some places, those who wait for one, and the rounds of probes that decide how many there are.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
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
/// Probes add to the load, so where requests are few and slow, a round lasts long enough for this many.
const REQUESTS_A_ROUND: f64 = 32.0;
const LONGEST_ROUND: Duration = Duration::from_millis(500);
/// One tablet that does not answer must not shut out the others, so more probes follow after each of these waits, in
/// milliseconds. After the last the round ends anyway. An owner's line is slower to add to what may be a queue.
const PATIENCE_FOR_ALL: &[u64] = &[40, 40, 60, 80, 80, 100, 100, 200, 300];
const PATIENCE_FOR_OWNER: &[u64] = &[100, 300, 600];
const UNANSWERED: Duration = Duration::from_secs(1);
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
    /// Or else for one owner.
    pub is_for_all: bool,
}

/// What a gateway's lines know together.
#[derive(Default)]
pub struct Common {
    /// Those who wait in any of them, or for their refusal.
    crowd: AtomicUsize,
    /// Counted only while there are stragglers.
    pub admitted: AtomicU64,
    refusals: Mutex<Refusals>,
    /// The delay that the gateway's own line could not shorten. No owner's line need find that out again.
    base: Mutex<f64>,
}

pub struct Line {
    places: Places,
    has_waiters: AtomicBool,
    has_rounds: AtomicBool,
    /// A request took long, so the next one sends a probe, however few there are.
    is_suspect: AtomicBool,
    /// Since the last probe was answered or given up.
    has_answers: AtomicBool,
    size: Size,
    common: Arc<Common>,
    state: Mutex<State>,
}

struct State {
    waiters: VecDeque<Waiter>,
    window: Window,
    flow: Flow,
    /// For the last two owners that were asked for. The quicker one counts, so that one slow owner does not
    /// pass for a slow gateway.
    probes: Vec<Probe>,
    starts: u64,
    last_round: Instant,
}

impl State {
    fn aim(&mut self, probe: Probe) {
        self.probes.retain(|other| other.owner != probe.owner);
        self.probes.insert(0, probe);
        self.probes.truncate(2);
    }
}

/// Waiters that were let in, and requests that ended while anyone waited, over the last eight rounds or so.
#[derive(Default)]
struct Flow {
    admitted: f64,
    answered: f64,
}

impl Flow {
    /// A line behind requests that wait for a key, or for an owner that is away, is no sign of overload.
    fn is_steady(&self) -> bool {
        self.answered > self.admitted / 2.0
    }

    fn fade(&mut self) {
        (self.admitted, self.answered) = (self.admitted * 7.0 / 8.0, self.answered * 7.0 / 8.0);
    }
}

/// Counts a request until it has a place or its refusal, or is dropped.
struct InCrowd<'a>(&'a AtomicUsize);

impl Drop for InCrowd<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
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
    pub fn new(size: Size, common: Arc<Common>) -> Arc<Line> {
        let (window, last_round) = (Window::new(size.usual.into()), Instant::now());
        let (waiters, flow, probes, has_waiters, has_rounds, is_suspect, has_answers) = Default::default();
        let state = Mutex::new(State { waiters, window, flow, probes, last_round, starts: 0 });
        Arc::new(Line {
            places: Places::new(size.usual),
            has_waiters,
            has_rounds,
            is_suspect,
            has_answers,
            size,
            common,
            state,
        })
    }

    /// Whether more than a few requests wait for a place, or are still under way though they have lost theirs.
    pub fn has_stragglers(self: &Arc<Self>) -> bool {
        self.requests() > usize::from(self.places.taken() + self.size.usual / 32)
    }

    /// The places that are taken here, and the requests that wait in any of the gateway's lines.
    #[cfg(test)]
    pub fn occupancy(&self) -> (u16, usize) {
        (self.places.taken(), self.common.crowd.load(Relaxed))
    }

    /// Each holds the line, as do the gateway and the rounds.
    fn requests(self: &Arc<Self>) -> usize {
        Arc::strong_count(self).saturating_sub(2)
    }

    /// `since` is when the request began to wait in any line. Unless it must wait, or is the one in a round that
    /// sends the probe, this takes no lock and reads no clock.
    pub async fn enter(
        self: &Arc<Self>,
        since: &mut Option<Instant>,
        probe: impl Fn() -> Probe,
    ) -> Result<Place> {
        let free = if self.has_waiters.load(SeqCst) { None } else { self.places.take() };
        let Some(round) = free else {
            return Box::pin(self.clone().wait(*since.get_or_insert_with(Instant::now), probe())).await;
        };
        let few = FEW.min(self.size.usual / if self.size.is_for_all { 8 } else { 2 });
        let is_busy = || self.requests() >= few.into() || self.is_suspect.load(Relaxed);
        if !self.has_rounds.load(Relaxed) && is_busy() {
            let state = &mut self.state.lock();
            // Most of these go to the owner that was quickest, or a slow one would get more probes than requests.
            state.starts += 1;
            if state.probes.is_empty() || state.starts.is_multiple_of(8) || !self.size.is_for_all {
                state.aim(probe());
            }
            self.start_rounds(state);
        }
        Ok(Place { line: self.clone(), round })
    }

    async fn wait(self: Arc<Self>, since: Instant, probe: Probe) -> Result<Place> {
        let (verdict, decided) = oneshot::channel();
        self.common.crowd.fetch_add(1, Relaxed);
        let _counted = InCrowd(&self.common.crowd);
        {
            let state = &mut self.state.lock();
            state.waiters.push_back(Waiter { since, verdict });
            self.has_waiters.store(true, SeqCst);
            state.aim(probe);
            self.start_rounds(state);
            self.call_waiters(state);
        }
        // If this is dropped just as it gets a place, the place is lost for two rounds.
        match decided.await.expect("a line answers everyone") {
            Ok(round) => Ok(Place { line: self.clone(), round }),
            Err(tell) => {
                sleep_until(tell).await;
                Err(error!(INSUFFICIENT_RESOURCES, "the cluster is overloaded")
                    .with_detail("More work is arriving than it can do. This statement was not begun."))
            }
        }
    }

    fn call_waiters(&self, state: &mut State) {
        let (now, may_refuse) = (Instant::now(), self.has_answers.load(Relaxed) && state.flow.is_steady());
        let refuse = |since| may_refuse.then(|| self.common.refusals.lock().refuse(since, now)).flatten();
        while let Some(first) = state.waiters.front() {
            let verdict = if first.verdict.is_closed() {
                Err(now)
            } else if let Some(tell) = refuse(first.since) {
                Err(tell)
            } else if let Some(round) = self.places.take() {
                state.flow.admitted += 1.0;
                Ok(round)
            } else {
                return;
            };
            let _ = state.waiters.pop_front().expect("it is the first").verdict.send(verdict);
        }
        self.has_waiters.store(false, SeqCst);
    }

    fn start_rounds(self: &Arc<Self>, state: &mut State) {
        if !self.has_rounds.swap(true, Relaxed) {
            self.is_suspect.store(false, Relaxed);
            if state.last_round.elapsed() > LULL {
                state.window.restart();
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

    /// How long the first probe to be answered took. Once they are overdue, more go to the latest arrivals' keys.
    async fn probe(&self) -> Option<Duration> {
        let (mut sent, began) = (FuturesUnordered::new(), Instant::now());
        let overdue = began + Duration::from_secs_f64(2.0 * self.state.lock().window.last_probe);
        for &patience in if self.size.is_for_all { PATIENCE_FOR_ALL } else { PATIENCE_FOR_OWNER } {
            let now = Instant::now();
            let send = |probe: &Probe| {
                let owner = probe.owner;
                (probe.send)().map(move |()| (owner, now.elapsed()))
            };
            if sent.is_empty() || now >= overdue {
                sent.extend(self.state.lock().probes.iter().map(send));
            }
            if let Ok(Some((owner, took))) = timeout(Duration::from_millis(patience), sent.next()).await {
                let probes = &mut self.state.lock().probes;
                // A slower owner has enough to do. It is asked again when a request is next for it.
                if probes.iter().any(|probe| probe.owner == owner) {
                    probes.retain(|probe| probe.owner == owner);
                }
                return Some(took);
            }
        }
        None
    }

    /// Returns how long this round is to last.
    fn resize(&self, probe: Option<Duration>) -> Duration {
        let state = &mut *self.state.lock();
        let is_full = !state.waiters.is_empty();
        // An owner that answers nothing at all is away, which says nothing of its load.
        let is_slow = self.has_answers.swap(false, Relaxed);
        let probe = probe.or(is_slow.then_some(UNANSWERED));
        if probe.is_none() {
            state.flow = Flow::default();
        }
        if let Some(probe) = probe {
            let wanted = 4.0 * f64::from(self.places.taken() + 1) + state.waiters.len() as f64;
            let is_strict = self.common.refusals.lock().is_strict(Instant::now());
            let mut base = self.common.base.lock();
            if !self.size.is_for_all {
                state.window.base = state.window.base.max(*base);
            }
            state.window.observe(probe, wanted, is_full, is_strict);
            if self.size.is_for_all {
                *base = state.window.base;
            }
        }
        self.places.set_limit(state.window.size as u16);
        self.call_waiters(state);
        let queued = (probe.unwrap_or_default().as_secs_f64() - state.window.base).max(0.0);
        Duration::from_secs_f64(queued * REQUESTS_A_ROUND / state.window.size).clamp(ROUND, LONGEST_ROUND)
    }

    /// Requests that a probe has overtaken wait for something else than the queue, and lose their places.
    /// Returns whether there is still a line.
    fn end_round(&self, began: Instant) -> bool {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        self.places.end_round();
        let oldest = state.waiters.front().map(|first| first.since);
        // Until the delay is near its target, it may yet prove to be no queue. But an ill owner's never settles there.
        let is_queue = |since| !state.window.is_far || now - since > UNANSWERED;
        let overdue = oldest.filter(|&since| state.flow.is_steady() && is_queue(since));
        let Common { crowd, admitted, refusals, .. } = &*self.common;
        refusals.lock().is_gateway_full |= self.size.is_for_all && oldest.is_some();
        refusals.lock().end_round(overdue, crowd.load(Relaxed), admitted.load(Relaxed), [began, now]);
        state.flow.fade();
        state.last_round = now;
        self.has_rounds.store(oldest.is_some(), Relaxed);
        self.call_waiters(state);
        oldest.is_some()
    }
}

impl Place {
    /// If this request has taken long, has `other`'s line find out whether that is for a queue.
    pub fn blame(&self, other: &Place) {
        if self.line.places.is_long_ago(self.round) {
            other.line.is_suspect.store(true, Relaxed);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.line.places.give_back(self.round);
        let has_waiters = self.line.has_waiters.load(SeqCst);
        // An owner whose queue outlasts its probes may have no waiters, as places lapse. It must not pass for one that is away.
        if has_waiters || !self.line.size.is_for_all {
            self.line.has_answers.store(true, Relaxed);
        }
        if has_waiters {
            let state = &mut self.line.state.lock();
            state.flow.answered += 1.0;
            self.line.call_waiters(state);
        }
    }
}
