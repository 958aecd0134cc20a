//! Replies for another thread, delivered with one wake-up for a whole turn's.
//!
//! Waking each caller's task from the transport's thread would cost that thread a system call apiece.

use std::cell::Cell;

use tokio::sync::{mpsc, oneshot};

use crate::NetError;

pub(crate) type Answer = Result<Vec<u8>, NetError>;

/// Unbounded, because it holds at most one reply for each call that its thread made.
pub(crate) type Mailbox = &'static mpsc::UnboundedSender<(oneshot::Sender<Answer>, Answer)>;

thread_local!(pub(crate) static MAILBOX: Cell<Option<Mailbox>> = const { Cell::new(None) });

/// For a runtime that has one thread, makes many calls, and lasts as long as the process. It never ends.
pub async fn take_replies_in_batches() {
    let (mailbox, mut replies) = mpsc::unbounded_channel();
    MAILBOX.set(Some(Box::leak(Box::new(mailbox))));
    while let Some((caller, answer)) = replies.recv().await {
        let _ = caller.send(answer);
    }
}
