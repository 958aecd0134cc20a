//! Runs requests without a task or timer each.
//!
//! A request is a *job* that takes *steps*. A step never waits: it finishes, fails, or names what it needs
//! and is parked. When that may have changed, the step runs again from the top and so rechecks everything.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lg_lease::Holder;
use lg_log::{Fence, Health, Ticket};
use lg_rows::{Fetch, Fetched};
use lg_types::{Error, HashMap, Key, Timestamp, Token, TxnId, error};
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::ledger::Outcome;
use crate::ops::disks_full;
use crate::protocol::{Once, Refusal, SNAPSHOT_TERM};
use crate::record::{Entry, Record};
use crate::saving::Effect;
use crate::tablet::Tablet;

/// Ten times the largest stampede planned for. Each costs a few hundred bytes besides its request.
const MAX_PARKED: usize = 100_000;

/// Time for a flush, and for the snapshots that need its memtables to have had their term.
const MAX_WAIT_FOR_MEMORY: Duration = SNAPSHOT_TERM.saturating_add(Duration::from_secs(2));

/// In order of arrival.
pub type JobId = u64;

pub type Step<T> = Result<T, Stop>;

pub enum Stop {
    Fail(Error),
    Wait(Need),
}

pub enum Need {
    /// For this holder to get its turn, or to end.
    Holder(Holder),
    /// The same, for either of two.
    Holders([Holder; 2]),
    Rows(Box<Fetch>),
    /// For something about the whole tablet: its ceiling, room in its log, or its last open prepare.
    Change,
    /// To let others run.
    Turn,
}

/// What an answer waits for.
#[derive(Clone, Copy, PartialEq)]
pub enum After {
    Nothing,
    /// The epoch's confirmation. The answer shows only what is saved.
    Confirmed,
    /// The record that the step added to, whose saving is also its authority.
    Saved,
    /// The same, but that record may wait a little for another to share.
    SavedAtLeisure,
    /// The whole log so far, and a confirmation.
    Settled,
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Fail(error)
    }
}

impl From<Need> for Stop {
    fn from(need: Need) -> Stop {
        Stop::Wait(need)
    }
}

/// What a job keeps between steps.
#[derive(Default)]
pub struct Progress {
    pub ticket: Option<Ticket>,
    /// Which run of its transaction it began under.
    pub since: Option<Token>,
    /// How many spans or rows it is done with.
    pub cursor: usize,
    /// When it stops waiting for a lease.
    pub deadline: Option<Instant>,
    /// The uptime at which it first waited for a prepare's decision, though it does not queue.
    pub undecided_since: Option<Duration>,
    /// See [`Lock::passes_table_locks`](crate::protocol::Lock::passes_table_locks).
    pub passes_table_locks: bool,
    /// The version that it names is, as of this step, only an [`Offer`](crate::protocol::Offer).
    pub names_offer: bool,
    /// See [`LockUnchanged`](crate::protocol::LockUnchanged).
    pub snapshot: Option<Timestamp>,
    pub throttled_since: Option<Instant>,
    /// See [`Writes::is_under_term`](crate::protocol::Writes::is_under_term).
    pub is_under_term: bool,
    /// When a large write first found the node's memtables over their limit.
    pub crowded_since: Option<Instant>,
    /// Writes admitted after this are not its concern.
    pub arrived: Option<Timestamp>,
    /// See [`Request::waited`](crate::protocol::Request::waited).
    pub first_sent: Option<Instant>,
    /// When a read of the latest rows chose to become a snapshot, or a change of definition began to await its turn.
    pub cut: Option<Timestamp>,
    pub skipped: Vec<u32>,
    pub fences: Vec<Fence>,
    pub load_fences: Vec<Fence>,
    pub fetched: Option<Box<Fetched>>,
    /// A large write's rows, as far as its cursor.
    pub encoded: Record,
    /// Set from outside: the next step fails with this.
    pub failure: Option<Error>,
}

/// One kind of request, as the owner runs it.
pub trait Serve: Send + 'static {
    type Answer: Send;
    /// Whether a failure ends its transaction's leases here.
    const ENDS_TXN: bool = false;
    /// Whether it is its transaction's last request, which no notice about an earlier wait concerns.
    const COMMITS: bool = false;
    /// Whether it can share the record of the same kind of job ahead of it in line.
    const RIDES: bool = false;
    /// Whether it keeps leases alive, and so goes ahead of a backlog.
    const RENEWS: bool = false;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Self::Answer, After)>;

    /// Set if its outcome is remembered.
    fn once(&self) -> Option<Once> {
        None
    }

    /// Its answer, given what an earlier copy achieved.
    fn recall(&self, _: Outcome) -> Option<Self::Answer> {
        None
    }

    /// Whether its transaction may hold keys for other such requests, which its success must leave held.
    fn is_part(&self) -> bool {
        false
    }

    /// Whether it asks for more than the earlier request of its identity did. One that was made for several
    /// tablets does, if they have merged meanwhile.
    fn goes_beyond(&self, _: &Outcome, _: &Tablet) -> bool {
        false
    }

    fn txn(&self) -> Option<TxnId> {
        None
    }

    /// Where its load falls.
    fn key(&self) -> Option<&Key> {
        None
    }
}

/// A request and the way back to its sender. Dropping it answers [`Refusal::Moved`] or [`Refusal::Unserved`].
pub trait Job: Send {
    fn step(&mut self, tablet: &mut Tablet) -> Result<After, Need>;
    fn progress(&mut self) -> &mut Progress;
    fn op(&self) -> Traits<'_>;
    /// Keeps only what the last step decided. The rest is freed while the processor still has it cached, and so the
    /// next job is built in warm memory.
    fn finish(self: Box<Self>) -> Box<dyn Answer>;
}

/// What is left of a job that has taken its last step. Dropping it is like dropping the job.
pub trait Answer: Send {
    fn send(&mut self);
}

pub struct Traits<'a> {
    pub txn: Option<TxnId>,
    pub key: Option<&'a Key>,
    pub saves: bool,
    pub commits: bool,
    pub rides: bool,
    pub renews: bool,
}

struct Call<O: Serve, R: FnOnce(Result<O::Answer, Refusal>)> {
    op: O,
    layout: Option<u32>,
    progress: Progress,
    owed: Owed<O::Answer, R>,
}

struct Owed<T, R: FnOnce(Result<T, Refusal>)> {
    result: Option<Result<T, Refusal>>,
    reply: Option<R>,
}

pub fn new<O: Serve>(
    op: O,
    layout: Option<u32>,
    reply: impl FnOnce(Result<O::Answer, Refusal>) + Send + 'static,
) -> Box<dyn Job> {
    let owed = Owed { result: None, reply: Some(reply) };
    Box::new(Call { op, layout, progress: Progress::default(), owed })
}

impl<O: Serve, R: FnOnce(Result<O::Answer, Refusal>) + Send> Call<O, R> {
    fn attempt(&mut self, tablet: &mut Tablet) -> Step<(O::Answer, After)> {
        if let Some(error) = self.progress.failure.take() {
            return Err(error.into());
        }
        self.progress.names_offer = tablet.is_offered(self.layout);
        if !self.progress.names_offer {
            // It no longer waits for a lease, and a deadline that has passed would wake it without end.
            tablet.check_layout(self.layout).inspect_err(|_| self.progress.deadline = None)?;
        }
        self.await_memory(tablet)?;
        self.op.step(tablet, &mut self.progress)
    }

    /// Slows large writes, which would otherwise cost even the newest snapshots their rows. In the end they go on,
    /// since on full disks only a delete makes room for the flush.
    fn await_memory(&mut self, tablet: &Tablet) -> Step<()> {
        if self.progress.encoded.bytes() == 0
            || self.progress.is_under_term
            || !tablet.rows.is_short_of_memory()
        {
            return Ok(());
        }
        let now = tablet.uptime.instant();
        let waited = now - *self.progress.crowded_since.get_or_insert(now);
        if waited < MAX_WAIT_FOR_MEMORY { Err(Need::Change.into()) } else { Ok(()) }
    }

    fn give_up(&self, tablet: &mut Tablet) {
        match self.op.txn() {
            Some(txn) if O::ENDS_TXN => tablet.end_unless_pinned(txn),
            Some(txn) => tablet.stop_waiting(txn),
            None => {}
        }
    }
}

impl<O: Serve, R: FnOnce(Result<O::Answer, Refusal>) + Send + 'static> Job for Call<O, R> {
    fn step(&mut self, tablet: &mut Tablet) -> Result<After, Need> {
        let once = self.op.once();
        let earlier = once.and_then(|once| tablet.ledger.recall(once, tablet.uptime.now()));
        if let Some(outcome) = earlier.filter(|outcome| !self.op.goes_beyond(outcome, tablet)) {
            let reused = || error!(OUTCOME_UNKNOWN, "one identity was given to two different requests");
            let result = match outcome {
                Outcome::Failed(error) => Err(*error),
                outcome => self.op.recall(outcome).ok_or_else(reused),
            };
            if result.is_err() || !self.op.is_part() {
                self.give_up(tablet);
            }
            self.owed.result = Some(result.map_err(Refusal::Failed));
            return Ok(After::Settled);
        }
        let is_full = matches!(tablet.saving.health(), Health::Full(_));
        let step = if is_full && once.is_some() { Err(Need::Change.into()) } else { self.attempt(tablet) };
        let (result, after) = match step {
            Ok((answer, after)) => (Ok(answer), after),
            Err(Stop::Wait(Need::Change)) if is_full => {
                self.give_up(tablet);
                self.owed.result = Some(Err(Refusal::Unable(disks_full())));
                return Ok(After::Nothing);
            }
            Err(Stop::Wait(need)) => return Err(need),
            Err(Stop::Fail(error)) => {
                self.give_up(tablet);
                // Saved, so that no copy that is still on its way can succeed.
                if let Some(once) = once {
                    tablet.log(Entry::Outcome(once.id, Outcome::Failed(Box::new(error.clone()))));
                }
                (Err(Refusal::Failed(error)), if once.is_some() { After::Saved } else { After::Settled })
            }
        };
        self.owed.result = Some(result);
        Ok(after)
    }

    fn progress(&mut self) -> &mut Progress {
        &mut self.progress
    }

    fn op(&self) -> Traits<'_> {
        Traits {
            txn: self.op.txn(),
            key: self.op.key(),
            saves: self.op.once().is_some(),
            commits: O::COMMITS,
            rides: O::RIDES,
            renews: O::RENEWS,
        }
    }

    fn finish(self: Box<Self>) -> Box<dyn Answer> {
        Box::new(self.owed)
    }
}

impl<T: Send, R: FnOnce(Result<T, Refusal>) + Send> Answer for Owed<T, R> {
    fn send(&mut self) {
        if let Some((reply, result)) = self.reply.take().zip(self.result.take()) {
            reply(result);
        }
    }
}

impl<T, R: FnOnce(Result<T, Refusal>)> Drop for Owed<T, R> {
    fn drop(&mut self) {
        if let Some(reply) = self.reply.take() {
            // Only a step that succeeds logs what was asked for.
            let has_run = matches!(self.result, Some(Ok(_)));
            reply(Err(if has_run { Refusal::Moved } else { Refusal::Unserved }));
        }
    }
}

/// The jobs that wait. The lists may name jobs that have moved on; waking one needlessly is harmless.
#[derive(Default)]
pub struct Parked {
    last_id: JobId,
    jobs: BTreeMap<JobId, Box<dyn Job>>,
    on_holder: HashMap<Holder, SmallVec<[JobId; 1]>>,
    of_txn: BTreeSet<(TxnId, JobId)>,
    on_change: Vec<JobId>,
    on_turn: Vec<JobId>,
    /// A long step has run since the last tick.
    is_turn_taken: bool,
    deadlines: BTreeSet<(Instant, JobId)>,
    woken: VecDeque<JobId>,
    /// New jobs. They stay here only while the tablet has had its share of the thread.
    backlog: VecDeque<Box<dyn Job>>,
    /// For the shell to run, and hand back to [`Tablet::fetched`].
    pub fetches: Vec<(JobId, Fetch)>,
}

impl Parked {
    /// Unless a save is what woke them, their confirmations are stale: an owner that was deposed while they
    /// waited could otherwise expire a lease or hear a verdict, and answer on the strength of it.
    pub fn wake_for(&mut self, holder: Holder, by_save: bool) {
        for id in self.on_holder.remove(&holder).unwrap_or_default() {
            if let Some(job) = self.jobs.get_mut(&id) {
                job.progress().ticket.take_if(|_| !by_save);
                self.woken.push_back(id);
            }
        }
    }

    /// Fails the jobs of `txn`, whatever they wait for. One that has yet to get in line would otherwise start it anew.
    pub fn fail(&mut self, txn: TxnId, error: impl Fn() -> Error) {
        self.fail_unless(txn, |_| false, error);
    }

    pub fn fail_unless(&mut self, txn: TxnId, is_spared: impl Fn(Traits) -> bool, error: impl Fn() -> Error) {
        for (_, id) in self.of_txn.range((txn, 0)..=(txn, JobId::MAX)) {
            if let Some(job) = self.jobs.get_mut(id).filter(|job| !is_spared(job.op())) {
                job.progress().failure = Some(error());
                self.woken.push_back(*id);
            }
        }
    }

    /// A job with which `holder` waits in line, and which can share another's record.
    pub fn rider(&self, holder: Holder) -> Option<JobId> {
        let rides = |id: &JobId| {
            self.jobs
                .get(id)
                .map(|job| job.op())
                .is_some_and(|op| op.rides && op.txn.map(Holder::Txn) == Some(holder))
        };
        self.on_holder.get(&holder)?.iter().copied().find(rides)
    }

    pub fn awaits_change(&self) -> bool {
        !self.on_change.is_empty()
    }

    pub fn wake_on_change(&mut self) {
        self.woken.extend(self.on_change.drain(..));
    }

    /// Call before a step that takes a millisecond or more. However many arrive together, renewals pass between them.
    pub fn take_turn(&mut self) -> Step<()> {
        if std::mem::replace(&mut self.is_turn_taken, true) { Err(Need::Turn.into()) } else { Ok(()) }
    }

    pub fn wake_due(&mut self, now: Instant) {
        self.is_turn_taken = false;
        self.woken.extend(self.on_turn.drain(..));
        while let Some(&(_, id)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            self.deadlines.pop_first();
            self.woken.push_back(id);
        }
    }

    pub fn wants_turn(&self) -> bool {
        !self.on_turn.is_empty() || !self.woken.is_empty() || !self.backlog.is_empty()
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        // A tree that was emptied keeps its root, which `first` would wait to load.
        if self.deadlines.is_empty() { None } else { self.deadlines.first().map(|(deadline, _)| *deadline) }
    }

    fn park(&mut self, id: JobId, mut job: Box<dyn Job>, need: Need) {
        let mut follow = |holder| {
            let waiting = self.on_holder.entry(holder).or_default();
            if waiting.last() != Some(&id) {
                waiting.push(id);
            }
            self.deadlines.extend(job.progress().deadline.map(|deadline| (deadline, id)));
        };
        match need {
            Need::Holder(holder) => follow(holder),
            Need::Holders(holders) => holders.into_iter().for_each(follow),
            Need::Rows(fetch) => self.fetches.push((id, *fetch)),
            Need::Change => self.on_change.push(id),
            Need::Turn => self.on_turn.push(id),
        }
        self.of_txn.extend(job.op().txn.map(|txn| (txn, id)));
        self.jobs.insert(id, job);
    }
}

impl Tablet {
    pub fn submit(&mut self, mut job: Box<dyn Job>) {
        if let Some(key) = job.op().key {
            self.load.count(key, self.uptime.instant());
            // Renewals and releases have no key, and are what lets a long line shorten.
            if self.parked.jobs.len() + self.parked.backlog.len() >= MAX_PARKED {
                let error =
                    error!(INSUFFICIENT_RESOURCES, "{MAX_PARKED} requests already wait for these rows");
                job.progress().failure = Some(error);
            }
        }
        if job.op().renews { self.start(job) } else { self.parked.backlog.push_back(job) }
    }

    /// Runs the first step of the oldest job that has had none. Returns whether there was one.
    pub fn start_next(&mut self) -> bool {
        self.parked.backlog.pop_front().map(|job| self.start(job)).is_some()
    }

    pub fn start(&mut self, job: Box<dyn Job>) {
        self.parked.last_id += 1;
        self.run(self.parked.last_id, job);
    }

    pub fn fetched(&mut self, id: JobId, fetched: Result<Fetched, Error>) {
        let Some(job) = self.parked.jobs.get_mut(&id) else { return };
        match fetched {
            Ok(fetched) => job.progress().fetched = Some(Box::new(fetched)),
            Err(error) => job.progress().failure = Some(error),
        }
        self.resume(id);
    }

    /// Runs the next job whose wait may be over. Returns whether there was one.
    pub fn resume_next(&mut self) -> bool {
        self.parked.woken.pop_front().map(|id| self.resume(id)).is_some()
    }

    pub fn resume(&mut self, id: JobId) {
        let Some(mut job) = self.parked.jobs.remove(&id) else { return };
        if let Some(txn) = job.op().txn {
            self.parked.of_txn.remove(&(txn, id));
        }
        if let Some(deadline) = job.progress().deadline {
            self.parked.deadlines.remove(&(deadline, id));
        }
        self.run(id, job);
    }

    fn run(&mut self, id: JobId, mut job: Box<dyn Job>) {
        let next = job.step(self);
        let ticket =
            |job: &mut Box<dyn Job>| *job.progress().ticket.get_or_insert_with(|| self.saving.confirm());
        match next {
            Ok(After::Nothing) => job.finish().send(),
            Ok(After::Saved) => self.saving.then(Effect::Answer(job.finish())),
            Ok(After::SavedAtLeisure) => self.saving.answer_at_leisure(job.finish()),
            Ok(After::Confirmed) => {
                let ticket = ticket(&mut job);
                self.saving.answer_when_confirmed(ticket, job.finish());
            }
            Ok(After::Settled) => {
                let ticket = ticket(&mut job);
                self.saving.then(Effect::Confirm(ticket, job.finish()));
            }
            Err(need) => {
                // Asked for now, so that the round trip overlaps the wait.
                if !job.op().saves {
                    ticket(&mut job);
                }
                self.parked.park(id, job, need);
            }
        }
    }
}
