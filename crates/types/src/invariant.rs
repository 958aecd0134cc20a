//! Rules that the core checks as it runs, in every build.
//!
//! A node that has broken one must stop before it saves or answers anything more. Others then take over from
//! the log. So these are for a node's own state: what a peer or a client sends gets an error instead.

use std::fmt::Arguments;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

static BROKEN: AtomicBool = AtomicBool::new(false);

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
