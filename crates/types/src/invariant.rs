//! Rules that the core checks as it runs, in every build.
//!
//! A node that has broken one must stop before it saves or answers anything more. Others then take over from
//! the log. So these are for a node's own state: what a peer or a client sends gets an error instead.

use std::cell::Cell;
use std::fmt::Arguments;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

static BROKEN: AtomicBool = AtomicBool::new(false);

thread_local!(static IS_CONTAINED: Cell<bool> = const { Cell::new(false) });

/// Like `assert!`, but the node stops even on a thread where it would survive a panic.
#[macro_export]
macro_rules! invariant {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            $crate::invariant::broken(format_args!($($message)+))
        }
    };
}

#[cold]
#[track_caller]
pub fn broken(what: Arguments) -> ! {
    BROKEN.store(true, SeqCst);
    panic!("broken invariant: {what}")
}

/// For the panic hook that ends the process.
pub fn is_broken() -> bool {
    BROKEN.load(SeqCst)
}

/// Runs work that changes nothing, so that the node can outlive its panic. `None` if it panicked.
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let was_contained = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    outcome.ok()
}

/// For that hook too: whether this thread is inside [`contain`].
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}
