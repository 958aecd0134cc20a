//! What a member may ask of its crowd. Outside a crowd these change nothing.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::{Context, Poll};

use crate::prefetch::{self, Lines};

const STEPS_PER_POLL: u8 = 128;
/// A member that waits for many things at once gains little from any one.
const MAX_NEEDS: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub enum Stage {
    Read,
    #[default]
    Run,
}

/// What a member says of itself while it is polled.
#[derive(Clone, Copy, Default)]
pub(super) struct Wishes {
    /// Where to continue: in this pass if `at_once`, and otherwise when it is woken.
    pub stage: Stage,
    pub at_once: bool,
    pub is_urgent: bool,
    steps: u8,
}

thread_local! {
    pub(super) static NEEDS: RefCell<Vec<Lines>> = const { RefCell::new(Vec::new()) };
    /// `None` while no member is being polled.
    static STAGE: Cell<Option<Stage>> = const { Cell::new(None) };
    static WISHES: Cell<Wishes> = const { Cell::new(Wishes { stage: Stage::Run, at_once: false, is_urgent: false, steps: 0 }) };
}

/// Polls a member in `stage`, and notes what it asks for.
pub(super) fn hear<T>(stage: Stage, poll: impl FnOnce() -> T) -> (T, Wishes) {
    STAGE.set(Some(stage));
    WISHES.take();
    let polled = poll();
    STAGE.set(None);
    (polled, WISHES.get())
}

/// Whether this member was woken while it waited for its socket.
pub fn is_reading() -> bool {
    STAGE.get() == Some(Stage::Read) || crate::crowd::trial::on(5)
}

pub(super) fn is_member() -> bool {
    STAGE.get().is_some()
}

/// Lets the rest of the batch catch up first, if `stage` is still to come in this pass. Nothing between here and
/// the member's top may go on with other work when this is pending, so call it from a plain chain of `await`s.
pub fn reach(stage: Stage) -> impl Future<Output = ()> {
    prefetch::continue_ahead();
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
    prefetch::continue_ahead();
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
    if !WISHES.get().at_once {
        WISHES.set(Wishes { stage: Stage::Read, ..WISHES.get() });
    }
}

/// These are prefetched with this member's own state when it is next woken.
pub fn resume_with(lines: Lines) {
    if is_member() && crate::crowd::trial::on(2) {
        NEEDS.with_borrow_mut(|needs| needs.extend(Some(lines).filter(|_| needs.len() < MAX_NEEDS)));
    }
}

/// When this member is next woken, it waits in no line.
pub fn resume_first() {
    WISHES.set(Wishes { is_urgent: true, ..WISHES.get() });
}
