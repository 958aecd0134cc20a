//! Keeps a transaction's leases and queued requests alive, and frees them when it ends.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, join_all};
use lg_mux::Lane;
use lg_tablet::IsDecided;
use lg_tablet::protocol::{KeepAlive, Lock, Obstacle, Reserve, TRANSACTION_TERM, Unlock, Wait};
use lg_types::cluster::TabletInfo;
use lg_types::{Error, HashMap, HashSet, KeyRange, Mode, Result, Span, TableId, TabletId, Timestamp, TxnId};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use crate::deadline::{Deadline, Overdue};
use crate::doom::Doubts;
use crate::explicit::NO_ROWS;
use crate::few::FewMap;
use crate::gateway::TICK;
use crate::giving_way::{GivesWay, gave_way};
use crate::leases::Asker;
use crate::local::{PerThread, Thread};
use crate::route::{Leg, Telling};
use crate::stale_entries::Entries;
use crate::{Gateway, Table};

/// How long a silent owner may hold up the end of a transaction, or of its part behind a savepoint.
pub(crate) const ENDING_PATIENCE: Duration = Duration::from_secs(1);

/// Each is listed by the thread that it began on.
pub(crate) struct Holders(PerThread<HashMap<TxnId, Holding>>);

impl Default for Holders {
    fn default() -> Holders {
        Holders(PerThread::new(HashMap::default))
    }
}

pub(crate) struct Holding {
    /// The [number](crate::Session::number) of the session that has asked for its leases.
    pub session: u32,
    /// Where it may hold or await a lease. These may have moved or split since.
    pub tablets: FewMap<TabletId, Arc<TabletInfo>>,
    /// Those of them that it has asked since its last wait ended. It can be waiting only there.
    pub asked: FewMap<TabletId, Arc<TabletInfo>>,
    pub waiting: Option<Waiting>,
    /// It can do without what it waits for, so a deadlock is best broken there.
    pub can_do_without: bool,
    /// The same, for all its waits.
    pub loses_deadlocks: bool,
    /// It has had a [`Mode::DefinitionChange`], for which the holders of explicit leases may be waiting.
    pub redefines: bool,
    renewed: Instant,
    pub doubts: Doubts,
    has_failed: bool,
    /// Its client may have been told how it has ended.
    is_decided: bool,
    /// Its last request has already waited in vain for an owner.
    is_overdue: bool,
    pub gives_way: Option<GivesWay>,
    /// It is about to give way.
    pub is_in_the_way: bool,
    pub has_given_way: bool,
    /// Someone has waited for it since [`crate::Session::take_was_awaited`].
    pub was_awaited: bool,
    /// The tables in which someone has ever waited for it.
    pub awaited_in: Vec<TableId>,
    pub entries: Option<Box<Entries>>,
}

pub(crate) struct Waiting {
    asker: Asker,
    /// The gateway's tick wakes it then, so that a wait needs no timer of its own.
    overdue: Option<(Instant, Waker)>,
}

impl Holders {
    pub fn is_empty(&self) -> bool {
        self.0.all().all(|holders| holders.lock().is_empty())
    }

    pub fn find<T>(&self, txn: TxnId, mut with: impl FnMut(&mut Holding) -> T) -> Option<T> {
        self.0.all().find_map(|holders| holders.lock().get_mut(&txn).map(&mut with))
    }

    /// Those that are asking for a lease, for a connection that keeps one of `obstacles` meanwhile.
    pub fn waiting_with(&self, obstacles: &[Obstacle]) -> Vec<TxnId> {
        let keeps_any = |waiting: &Waiting| obstacles.iter().any(|obstacle| waiting.asker.keeps(obstacle));
        let mut txns = Vec::new();
        self.for_each(|txn, holding| {
            txns.extend(holding.waiting.as_ref().is_some_and(keeps_any).then_some(txn))
        });
        txns
    }

    pub fn wake_overdue(&self) {
        let (now, mut wakers) = (Instant::now(), Vec::new());
        self.for_each(|_, holding| {
            let overdue = holding.waiting.as_ref().and_then(|waiting| waiting.overdue.as_ref());
            wakers.extend(overdue.filter(|(at, _)| *at <= now).map(|(_, waker)| waker.clone()));
        });
        wakers.into_iter().for_each(Waker::wake);
    }

    fn for_each(&self, mut with: impl FnMut(TxnId, &mut Holding)) {
        for holders in self.0.all() {
            holders.lock().iter_mut().for_each(|(&txn, holding)| with(txn, holding));
        }
    }
}

/// One transaction, as owners know it. Dropping it frees all that it holds.
pub(crate) struct Holder {
    gateway: Arc<Gateway>,
    thread: Thread,
    pub id: TxnId,
}

impl Holder {
    pub fn new(gateway: &Arc<Gateway>, id: TxnId) -> Holder {
        let holding = Holding {
            session: 0,
            tablets: FewMap::default(),
            asked: FewMap::default(),
            waiting: None,
            can_do_without: false,
            loses_deadlocks: false,
            redefines: false,
            renewed: Instant::now(),
            doubts: Doubts::default(),
            has_failed: false,
            is_decided: false,
            is_overdue: false,
            gives_way: None,
            is_in_the_way: false,
            has_given_way: false,
            was_awaited: false,
            awaited_in: Vec::new(),
            entries: None,
        };
        let thread = Thread::current();
        let mut holders = gateway.holders.0.of(thread).lock();
        if holders.is_empty() {
            gateway.busy.notify_one();
        }
        holders.insert(id, holding);
        Holder { gateway: gateway.clone(), thread, id }
    }

    pub fn with<T>(&self, change: impl FnOnce(&mut Holding) -> T) -> T {
        change(
            self.gateway
                .holders
                .0
                .of(self.thread)
                .lock()
                .get_mut(&self.id)
                .expect("registered until dropped"),
        )
    }

    pub fn give_way_in(&self, tables: GivesWay) {
        self.with(|holding| holding.gives_way = Some(tables));
    }

    /// Call before the commit, which must not be disturbed. Fails if it is too late.
    pub fn stop_giving_way(&self) -> Result<()> {
        let has_given_way = self.with(|holding| {
            holding.gives_way = None;
            holding.has_given_way
        });
        if has_given_way { Err(gave_way()) } else { Ok(()) }
    }

    /// Call before asking `tablet` for a lease.
    pub fn visit(&self, tablet: &Arc<TabletInfo>) {
        self.with(|holding| {
            holding.tablets.insert(tablet.id, tablet.clone());
            holding.asked.insert(tablet.id, tablet.clone());
        });
    }

    /// The same, for a reservation or a request that never queues. Searches for deadlocks will not ask there.
    pub fn visit_without_waiting(&self, tablet: &Arc<TabletInfo>) {
        self.with(|holding| holding.tablets.insert(tablet.id, tablet.clone()));
    }

    /// Call before asking for the leases of one `leg` of `spans`. Returns [`Lock::began`](lg_tablet::protocol::Lock).
    ///
    /// Leases are taken in key order, but a range joins all its lines at once. Otherwise later requests would take its
    /// far end, and wait with that in hand for their own, until the holders formed one chain.
    pub fn line_up(
        &self,
        leg: &Leg<Span>,
        spans: &[Span],
        mode: Mode,
        wait: Wait,
        began: Timestamp,
    ) -> Option<Timestamp> {
        self.visit(&leg.tablet);
        let is_first = *spans[0].start() >= leg.covers.start;
        let ([Span::Range(range)], true) = (spans, is_first && wait.queues()) else {
            return (!is_first).then_some(began);
        };
        let rest = leg.rest(range, false)?;
        let (map, reserve) =
            (self.gateway.control.map(), Reserve { txn: self.id, range: rest.clone(), mode, began });
        let later =
            map.tablets_in(leg.tablet.table, &rest).inspect(|tablet| self.visit_without_waiting(tablet));
        self.gateway.tell_each(later.map(|tablet| (tablet, reserve.clone())), Telling::Call);
        Some(began)
    }

    /// `tablet` has freed this transaction's leases by itself. But that may have overtaken a large request that it gave up on.
    /// Only an [`Unlock`] is sure to follow those, since it keeps behind the one of [`Holder::leave_queues`].
    pub fn leave(&self, tablet: &TabletInfo) {
        self.with(|holding| (!holding.has_failed).then(|| holding.tablets.remove(&tablet.id)));
    }

    /// Call before its client hears what became of its prepares.
    pub fn note_decided(&self) {
        self.with(|holding| holding.is_decided = true);
    }

    /// Whether a request has failed. It may have got some of its leases, which then stay without anyone's record.
    pub fn has_failed(&self) -> bool {
        self.with(|holding| holding.has_failed)
    }

    /// Frees all that it holds, and waits for that.
    pub async fn end(self) {
        // Otherwise dropping it does all that there is to do.
        if self.with(|holding| !holding.is_overdue && !holding.tablets.is_empty()) {
            await_owners(self.unlock_except(&[])).await;
        }
    }

    /// Starts to free what it holds in other tablets than `kept`. After a failure it spares none, as in [`Holder::leave`].
    pub fn unlock_except(&self, kept: &[Arc<TabletInfo>]) -> Vec<JoinHandle<()>> {
        let kept: HashSet<_> = kept.iter().map(|tablet| tablet.id).collect();
        let others = self.with(|holding| {
            let is_due = |tablet: &&Arc<TabletInfo>| holding.has_failed || !kept.contains(&tablet.id);
            let others = Vec::from_iter(holding.tablets.values().filter(is_due).cloned());
            others.iter().for_each(|tablet| drop(holding.tablets.remove(&tablet.id)));
            others
        });
        self.gateway.unlock(self.id, others)
    }

    /// Runs requests that may queue for leases.
    pub async fn wait<T>(
        &self,
        asker: Asker,
        deadline: Deadline,
        mut requests: Pin<&mut impl Future<Output = Result<T>>>,
    ) -> Result<Result<T>, Overdue> {
        let (overdue_at, mut is_new) = (deadline.overdue_at(), true);
        let note = |waker: &Waker| {
            let overdue = overdue_at.map(|at| (at, waker.clone()));
            self.with(|holding| {
                holding.session = asker.session;
                (holding.waiting.replace(Waiting { asker: asker.clone(), overdue }), holding.redefines)
            })
        };
        let mut deadlock = None::<BoxFuture<Error>>;
        let mut queued = Queued { holder: self, answered: false, is_overdue: false };
        let answer = poll_fn(|context| {
            let was_new = std::mem::take(&mut is_new);
            if was_new && let (_, true) = note(context.waker()) {
                deadlock = Some(self.gateway.await_deadlock_with_holder(self.id, asker.clone()).boxed());
            }
            if let Some(Poll::Ready(error)) = deadlock.as_mut().map(|search| search.poll_unpin(context)) {
                return Poll::Ready(Ok(Err(error)));
            }
            match (requests.as_mut().poll(context), overdue_at.filter(|_| !was_new)) {
                (Poll::Pending, Some(at)) if at <= Instant::now() => Poll::Ready(Err(Overdue)),
                (Poll::Pending, Some(_)) => {
                    note(context.waker());
                    Poll::Pending
                }
                (answer, _) => answer.map(Ok),
            }
        });
        let answer = answer.await;
        queued.is_overdue = answer.is_err();
        let answer = answer?;
        queued.answered = answer.is_ok();
        // That has cancelled its wait.
        if answer.is_err() && self.with(|holding| holding.has_given_way) {
            return Ok(Err(gave_way()));
        }
        Ok(answer)
    }

    /// Call before a [`Holder::wait`] that should be the one to fail in a deadlock.
    pub fn do_without_next(&self) {
        self.with(|holding| holding.can_do_without = true);
    }

    /// Fails this transaction's queued requests.
    pub fn leave_queues(&self) {
        let (known, map) = (self.with(|holding| holding.tablets.clone()), self.gateway.control.map());
        let tablets = known.values().flat_map(|tablet| map.tablets_in(tablet.table, &tablet.range));
        let unlocks = tablets.map(|tablet| (tablet, Unlock { txn: self.id, keep_leases: true }));
        // On the lane of the requests that it undoes, so that it cannot overtake them.
        self.gateway.tell_each(unlocks, Telling::Notice(Lane::Commit));
    }

    /// Whether someone has waited for it in `table`. It then passes those who wait for a whole tablet there, since a
    /// search for deadlocks would otherwise have to let it pass in each tablet anew.
    pub fn was_awaited_in(&self, table: TableId) -> bool {
        self.with(|holding| holding.awaited_in.contains(&table))
    }

    /// A request for all of `spans`, and none of their rows.
    pub fn lock(&self, spans: Vec<Span>, mode: Mode, wait: Wait) -> Lock {
        Lock {
            txn: self.id,
            spans,
            mode,
            wait,
            max_spans: u32::MAX,
            window: NO_ROWS,
            began: None,
            passes_table_locks: false,
        }
    }
}

struct Queued<'a> {
    holder: &'a Holder,
    answered: bool,
    is_overdue: bool,
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.holder.with(|holding| {
            holding.has_failed |= !self.answered;
            holding.is_overdue = self.is_overdue;
            holding.can_do_without = false;
            holding.asked = FewMap::default();
            holding.waiting.take()
        });
        if !self.answered {
            self.holder.leave_queues();
        }
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        let holding = self.gateway.holders.0.of(self.thread).lock().remove(&self.id);
        let tablets = holding.expect("registered until dropped").tablets;
        if !tablets.is_empty() {
            self.gateway.unlock(self.id, tablets.values().cloned().collect());
        }
    }
}

/// Gives owners the time to hear that a transaction has ended, so that whoever its client tells finds its rows free.
/// The tasks go on if that takes too long.
pub(crate) async fn await_owners(tasks: Vec<JoinHandle<()>>) {
    if !tasks.is_empty() {
        let _ = Box::pin(timeout(ENDING_PATIENCE, join_all(tasks))).await;
    }
}

impl Gateway {
    pub(crate) fn serve_decisions(self: &Arc<Self>) {
        let gateway = self.clone();
        self.net.serve::<IsDecided>(move |_, IsDecided(txn), responder| {
            responder.reply(&gateway.holders.find(txn, |holding| holding.is_decided).unwrap_or(false))
        });
    }

    /// Asked, not told: leases follow a tablet that moves, and would block others for a whole term.
    pub(crate) fn unlock(
        self: &Arc<Self>,
        txn: TxnId,
        mut tablets: Vec<Arc<TabletInfo>>,
    ) -> Vec<JoinHandle<()>> {
        tablets.sort_unstable_by(|a, b| (a.table, &a.range.start).cmp(&(b.table, &b.range.start)));
        let unlock = |run: &[Arc<TabletInfo>]| {
            let (gateway, table) = (self.clone(), Table::system(run[0].table));
            let keys =
                KeyRange { start: run[0].range.start.clone(), end: run[run.len() - 1].range.end.clone() };
            self.runtime.spawn(async move {
                let asked = gateway.ask_all(table, &keys, Unlock { txn, keep_leases: false });
                let _ = timeout(TRANSACTION_TERM, asked).await;
            })
        };
        tablets
            .chunk_by(|a, b| a.table == b.table && a.range.end.as_ref() == Some(&b.range.start))
            .map(unlock)
            .collect()
    }

    /// The numbers of the sessions that are asking for a lease.
    pub fn waiting_sessions(&self) -> HashSet<u32> {
        let mut sessions = HashSet::default();
        self.holders.for_each(|_, holding| {
            sessions.extend(holding.waiting.as_ref().map(|waiting| waiting.asker.session))
        });
        sessions
    }

    /// Each transaction that owners may know of, with the number of its session.
    pub fn transactions(&self) -> Vec<(TxnId, u32)> {
        let mut all = Vec::new();
        self.holders.for_each(|txn, holding| all.push((txn, holding.session)));
        all
    }

    /// One message to each owner renews all that this gateway holds there.
    pub(crate) fn keep_holders_alive(&self) {
        let (now, map, mut doubting) = (Instant::now(), self.control.map(), Vec::new());
        let mut due = BTreeMap::<TabletId, (Arc<TabletInfo>, Vec<TxnId>)>::new();
        self.holders.for_each(|txn, holding| {
            if now - holding.renewed >= 2 * TICK {
                holding.doubts.lapses += u64::from(now - holding.renewed > TRANSACTION_TERM / 2);
                holding.renewed = now;
                let epochs = holding.tablets.values().flat_map(|known| {
                    let now = map.tablets_in(known.table, &known.range);
                    now.filter(|own| (own.id, own.epoch) != (known.id, known.epoch))
                        .map(|own| own.id.0 ^ own.epoch.0)
                });
                doubting.extend(holding.doubts.raise(epochs.fold(0, u64::wrapping_add)));
                for (&id, tablet) in holding.tablets.iter() {
                    due.entry(id).or_insert_with(|| (tablet.clone(), Vec::new())).1.push(txn);
                }
            }
        });
        doubting.into_iter().for_each(Waker::wake);
        let renewals = due.values().flat_map(|(known, txns)| {
            map.tablets_in(known.table, &known.range).map(|tablet| (tablet, KeepAlive { txns: txns.clone() }))
        });
        self.tell_each(renewals, Telling::Notice(Lane::Lease));
    }
}
