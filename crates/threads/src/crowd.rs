//! Runs the hundreds of connections that share a thread, a batch at a time and a stage at a time.
//!
//! One statement passes through more code than a core's caches hold, half of it the kernel's. So a pass first lets
//! each member of its batch read, then lets each run, and then lets each send.
//!
//! A pass takes only a few of those that are ready, and the rest keep their place in line. Urgent members, and the
//! thread's other tasks, therefore never wait behind more than one pass, even when 10,000 are woken at once.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::task::{Context, Poll, Wake, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use slab::Slab;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::coop::unconstrained;

use crate::prefetch::Lines;

/// One or two milliseconds' work. Larger batches are cheaper, but keep an urgent member waiting for longer.
const PER_PASS: usize = 64;
const STEPS_PER_POLL: u8 = 128;

#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub enum Stage {
    Read,
    #[default]
    Run,
    Send,
}

/// What a member says of itself while it is polled.
#[derive(Clone, Copy, Default)]
struct Wishes {
    /// Where to continue: in this pass if `at_once`, and otherwise when it is woken.
    stage: Stage,
    at_once: bool,
    is_urgent: bool,
    steps: u8,
}

thread_local! {
    /// `None` while no member is being polled.
    static STAGE: Cell<Option<Stage>> = const { Cell::new(None) };
    static WISHES: Cell<Wishes> = const { Cell::new(Wishes { stage: Stage::Run, at_once: false, is_urgent: false, steps: 0 }) };
}

/// Lets the rest of the batch catch up first, if `stage` is still to come in this pass. Nothing between here and
/// the member's top may go on with other work when this is pending, so call it from a plain chain of `await`s.
pub fn reach(stage: Stage) -> impl Future<Output = ()> {
    poll_fn(move |_| match STAGE.get() {
        Some(now) if now < stage => {
            WISHES.set(Wishes { stage, at_once: true, ..WISHES.get() });
            Poll::Pending
        }
        _ => Poll::Ready(()),
    })
}

/// Goes to the back of the line after many steps without a wait. Members have this in place of Tokio's budget.
pub fn poll_step(context: &mut Context) -> Poll<()> {
    if STAGE.get().is_none() {
        return std::pin::pin!(tokio::task::coop::consume_budget()).poll(context);
    }
    let wishes = WISHES.get();
    if wishes.steps == STEPS_PER_POLL {
        context.waker().wake_by_ref();
        return Poll::Pending;
    }
    WISHES.set(Wishes { steps: wishes.steps + 1, ..wishes });
    Poll::Ready(())
}

pub fn take_step() -> impl Future<Output = ()> {
    poll_fn(poll_step)
}

/// This member is about to wait for its socket.
pub fn resume_by_reading() {
    WISHES.set(Wishes { stage: Stage::Read, ..WISHES.get() });
}

/// When this member is next woken, it waits in no line.
pub fn resume_first() {
    WISHES.set(Wishes { is_urgent: true, ..WISHES.get() });
}

/// A crowd on a runtime of one thread, which others can add to.
#[derive(Clone)]
pub struct Home(mpsc::UnboundedSender<(BoxFuture<'static, ()>, Vec<Lines>)>);

impl Home {
    pub fn start(runtime: &Handle) -> Home {
        let (home, mut arrivals) = mpsc::unbounded_channel();
        runtime.spawn(unconstrained(async move {
            let mut crowd = Crowd::default();
            loop {
                tokio::select! {
                    biased;
                    Some((task, state)) = arrivals.recv() => crowd.add(task, state),
                    () = crowd.pass() => {}
                }
            }
        }));
        Home(home)
    }

    /// `state` is prefetched whenever `task` is woken. A panic ends that task alone.
    pub fn spawn(&self, task: impl Future + Send + 'static, state: Vec<Lines>) {
        // It fails only once the runtime has ended.
        let _ = self.0.send((Box::pin(AssertUnwindSafe(task).catch_unwind().map(drop)), state));
    }

    /// Waits as long as a member that is woken now.
    pub async fn wait_in_line(&self) {
        let (reached, wait) = oneshot::channel::<()>();
        self.spawn(async move { drop(reached) }, Vec::new());
        let _ = wait.await;
    }
}

/// Poll it outside Tokio's budget, which all members would share.
pub struct Crowd<T: ?Sized> {
    members: Slab<Member<T>>,
    woken: Arc<Mutex<Woken>>,
    /// Swapped with the list in `woken`.
    taken: Vec<usize>,
    line: VecDeque<usize>,
    stages: [Vec<usize>; 3],
}

struct Member<T: ?Sized> {
    task: Pin<Box<T>>,
    bell: Arc<Bell>,
    waker: Waker,
    state: Vec<Lines>,
    wishes: Wishes,
}

#[derive(Default)]
struct Woken {
    members: Vec<usize>,
    /// Present while the crowd sleeps.
    crowd: Option<Waker>,
}

struct Bell {
    /// The member is woken, in line or gone.
    has_rung: AtomicBool,
    member: usize,
    woken: Arc<Mutex<Woken>>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.has_rung.swap(true, AcqRel) {
            let mut woken = self.woken.lock();
            woken.members.push(self.member);
            let crowd = woken.crowd.take();
            drop(woken);
            crowd.into_iter().for_each(Waker::wake);
        }
    }
}

impl<T: ?Sized> Default for Crowd<T> {
    fn default() -> Self {
        let (members, woken, taken, line, stages) = Default::default();
        Crowd { members, woken, taken, line, stages }
    }
}

impl<T: Future<Output = ()> + ?Sized> Crowd<T> {
    pub fn add(&mut self, task: Pin<Box<T>>, mut state: Vec<Lines>) {
        let place = self.members.vacant_entry();
        let bell = Arc::new(Bell { has_rung: false.into(), member: place.key(), woken: self.woken.clone() });
        state.push(Lines::of(&*task));
        let (waker, wishes) = (Waker::from(bell.clone()), Wishes::default());
        place.insert(Member { task, bell, waker, state, wishes }).waker.wake_by_ref();
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Waits until some members are ready, and takes a batch of them through the stages.
    pub async fn pass(&mut self) {
        poll_fn(|context| self.poll_batch(context)).await;
        for stage in [Stage::Read, Stage::Run, Stage::Send] {
            let mut batch = std::mem::take(&mut self.stages[stage as usize]);
            self.prefetch(batch.first());
            for (at, &member) in batch.iter().enumerate() {
                self.prefetch(batch.get(at + 1));
                self.poll_member(member, stage);
            }
            batch.clear();
            self.stages[stage as usize] = batch;
        }
        // Unlike a wake-up, this lets the runtime look at its sockets and timers first.
        if !self.line.is_empty() || !self.woken.lock().members.is_empty() {
            tokio::task::yield_now().await;
        }
    }

    fn poll_batch(&mut self, context: &mut Context) -> Poll<()> {
        let mut woken = self.woken.lock();
        if woken.members.is_empty() && self.line.is_empty() {
            woken.crowd = Some(context.waker().clone());
            return Poll::Pending;
        }
        std::mem::swap(&mut woken.members, &mut self.taken);
        drop(woken);
        let mut taken = std::mem::take(&mut self.taken);
        for member in taken.drain(..) {
            match self.members.get(member).is_some_and(|member| member.wishes.is_urgent) {
                true => self.admit(member),
                false => self.line.push_back(member),
            }
        }
        self.taken = taken;
        for _ in 0..PER_PASS.min(self.line.len()) {
            let member = self.line.pop_front().expect("it was counted");
            self.admit(member);
        }
        Poll::Ready(())
    }

    /// A member that rang its bell in its last poll has gone, and another may have its number. That one is then
    /// polled once more than it asked for.
    fn admit(&mut self, member: usize) {
        if let Some(Member { wishes, state, bell, .. }) = self.members.get(member) {
            Lines::of(&state[..]).prefetch();
            Lines::of(&**bell).prefetch();
            self.stages[wishes.stage as usize].push(member);
        }
    }

    fn prefetch(&self, next: Option<&usize>) {
        let next = next.and_then(|&next| self.members.get(next));
        if let Some(next) = next.filter(|next| !next.wishes.at_once) {
            next.state.iter().for_each(|lines| lines.prefetch());
        }
    }

    fn poll_member(&mut self, number: usize, stage: Stage) {
        let Some(member) = self.members.get_mut(number) else { return };
        if !member.wishes.at_once {
            member.bell.has_rung.swap(false, AcqRel);
        }
        STAGE.set(Some(stage));
        WISHES.take();
        let context = &mut Context::from_waker(&member.waker);
        let polled = member.task.as_mut().poll(context);
        STAGE.set(None);
        member.wishes = WISHES.get();
        if polled.is_ready() {
            member.bell.has_rung.store(true, Relaxed);
            self.members.remove(number);
        } else if member.wishes.at_once {
            self.stages[member.wishes.stage as usize].push(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_batch_finishes_each_stage_before_any_member_begins_the_next() {
        let (mut crowd, steps) = (Crowd::default(), &Mutex::new(String::new()));
        for _ in 0..3 {
            let member = async move {
                resume_by_reading();
                tokio::task::yield_now().await;
                for (stage, letter) in [(Stage::Read, 'r'), (Stage::Run, 'x'), (Stage::Send, 's')] {
                    reach(stage).await;
                    steps.lock().push(letter);
                }
            };
            crowd.add(Box::pin(member), Vec::new());
        }
        while !crowd.is_empty() {
            crowd.pass().await;
        }
        assert_eq!(*steps.lock(), "rrrxxxsss");
    }

    #[tokio::test]
    async fn neither_a_panic_nor_an_endless_member_stops_the_others() {
        let home = Home::start(&Handle::current());
        home.spawn(async { panic!("on purpose") }, Vec::new());
        let steps = Arc::new(Mutex::new(0));
        let counted = steps.clone();
        let endless = async move {
            loop {
                take_step().await;
                *counted.lock() += 1;
            }
        };
        home.spawn(endless, Vec::new());
        let (ran, has_run) = oneshot::channel();
        home.spawn(async move { ran.send(*steps.lock()) }, Vec::new());
        assert_eq!(has_run.await, Ok(u32::from(STEPS_PER_POLL)));
    }
}
