//! What a member may ask of its crowd. Outside a crowd these change nothing.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::{Context, Poll};

const STEPS_PER_POLL: u8 = 128;

/// What a member says of itself while it is polled.
#[derive(Clone, Copy, Default)]
pub(super) struct Wishes {
    pub is_urgent: bool,
    steps: u8,
}

thread_local! {
    /// `None` while no member is being polled.
    static WISHES: Cell<Option<Wishes>> = const { Cell::new(None) };
    static HELD_BACK: Cell<Option<fn()>> = const { Cell::new(None) };
}

/// Polls a member, and notes what it asks for.
pub(super) fn hear<T>(poll: impl FnOnce() -> T) -> (T, Wishes) {
    WISHES.set(Some(Wishes::default()));
    (poll(), WISHES.take().unwrap_or_default())
}

pub(super) fn is_member() -> bool {
    WISHES.get().is_some()
}

/// Has `release` called once, on this thread, when the pass's members have run. `false` outside a crowd.
pub fn hold_back(release: fn()) -> bool {
    is_member().then(|| HELD_BACK.set(Some(release))).is_some()
}

/// Releases now what the pass's members have [held back](hold_back). A member calls it before it goes to another thread.
pub fn release_held() {
    HELD_BACK.take().into_iter().for_each(|release| release());
}

/// Goes to the back of the line after many steps without a wait. Members have this in place of Tokio's budget.
pub fn poll_step(context: &mut Context) -> Poll<()> {
    let Some(wishes) = WISHES.get() else {
        return std::pin::pin!(tokio::task::coop::consume_budget()).poll(context);
    };
    crate::prefetch::step();
    if wishes.steps == STEPS_PER_POLL {
        context.waker().wake_by_ref();
        return Poll::Pending;
    }
    WISHES.set(Some(Wishes { steps: wishes.steps + 1, ..wishes }));
    Poll::Ready(())
}

pub fn take_step() -> impl Future<Output = ()> {
    poll_fn(poll_step)
}

/// When this member is next woken, it waits in no line.
pub fn resume_first() {
    WISHES.set(WISHES.get().map(|wishes| Wishes { is_urgent: true, ..wishes }));
}
