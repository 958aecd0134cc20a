//! Hands the calls of a crowd's pass to the transport as one command.
//!
//! Each command takes several cache lines from the transport's core, and waits for them in turn (journal/express-lane.md).
//!
//! Nothing that follows from a gathered call may overtake it. So all are handed over as soon as their thread queues anything
//! else, or a caller stops waiting or leaves the thread.

use std::cell::RefCell;

use lg_threads::crowd;

use crate::command::{Command, Commands};

#[derive(Default)]
struct Gathered {
    /// `None` while there are no calls.
    transport: Option<Commands>,
    calls: Vec<Command>,
}

thread_local!(static GATHERED: RefCell<Gathered> = RefCell::default());

/// Outside a crowd, `call` is queued at once.
pub(crate) fn add(transport: &Commands, call: Command) {
    if GATHERED.with_borrow(|own| own.transport.as_ref().is_some_and(|own| !own.is(transport))) {
        crowd::release_held();
    }
    if !crowd::hold_back(hand_over) {
        return transport.send(call);
    }
    GATHERED.with_borrow_mut(|own| {
        own.transport.get_or_insert_with(|| transport.clone());
        own.calls.push(call);
    });
}

fn hand_over() {
    let (transport, command) = GATHERED.with_borrow_mut(|Gathered { transport, calls }| {
        let command = match calls.len() {
            1 => calls.remove(0),
            count => Command::Calls(std::mem::replace(calls, Vec::with_capacity(count))),
        };
        (transport.take().expect("it came with the first call"), command)
    });
    transport.send(command);
}
