//! Runs handlers and wakes callers, on the runtime that started the transport.
//!
//! The transport hands over what each of its turns brought as one batch. So if it has a thread of its
//! own, the node's core thread pays for one wake-up a batch, and never for a socket or a cipher.

use std::borrow::Cow;
use std::future::poll_fn;
use std::ops::Range;
use std::task::{Context, Poll};

use lg_types::{HashMap, NodeId};
use tokio::sync::{broadcast, mpsc};

use crate::command::{Caller, Handler, Waiter};
use crate::{NetError, PeerEvent, Receiver, Responder, Sender};

/// When the handlers are this many turns behind, the transport waits for them, and stops reading.
const MAX_BATCHES: usize = 256;

pub(crate) enum Arrival {
    Call { from: NodeId, method: u16, body: Body, caller: Option<Caller> },
    Reply { waiter: Waiter, body: Result<Body, NetError> },
    Stream { from: NodeId, method: u16, body: Body, ends: Box<(Sender, Receiver)> },
    Change(PeerEvent),
    Serve { method: u16, handler: Handler },
}

pub(crate) enum Body {
    /// Small messages share their batch's one buffer.
    Shared(Range<usize>),
    Own(Vec<u8>),
}

#[derive(Default)]
pub(crate) struct Batch {
    pub arrivals: Vec<Arrival>,
    bodies: Vec<u8>,
}

impl Batch {
    pub fn keep(&mut self, body: Cow<[u8]>) -> Body {
        match body {
            Cow::Owned(body) => Body::Own(body),
            Cow::Borrowed(body) => {
                self.bodies.extend_from_slice(body);
                Body::Shared(self.bodies.len() - body.len()..self.bodies.len())
            }
        }
    }

    pub fn fail(&mut self, waiter: Waiter, error: NetError) {
        self.arrivals.push(Arrival::Reply { waiter, body: Err(error) });
    }

    /// Leaves an empty batch, with room for as much again.
    fn take(&mut self) -> Batch {
        let (arrivals, bodies) = (self.arrivals.len(), self.bodies.len());
        let next = Batch { arrivals: Vec::with_capacity(arrivals), bodies: Vec::with_capacity(bodies) };
        std::mem::replace(self, next)
    }
}

/// See [`crate::Net::before_write`].
pub(crate) type Chore = Box<dyn FnOnce() + Send>;

/// Where the transport finds its handlers.
pub(crate) enum Handlers {
    Here(Dispatcher),
    /// The transport has its thread to itself.
    Apart(mpsc::Sender<Batch>),
}

impl Handlers {
    pub async fn hand_over(&mut self, batch: &mut Batch) {
        match self {
            Handlers::Here(dispatcher) => dispatcher.dispatch(batch),
            Handlers::Apart(_) if batch.arrivals.is_empty() => {}
            // It fails only once the handlers' runtime has ended.
            Handlers::Apart(batches) => drop(batches.send(batch.take()).await),
        }
    }
}

pub(crate) struct Dispatcher {
    handlers: HashMap<u16, Handler>,
    changes: broadcast::Sender<PeerEvent>,
    /// Unbounded, because every turn empties it.
    queue: mpsc::UnboundedReceiver<Chore>,
    chores: Vec<Chore>,
}

impl Dispatcher {
    pub fn new(changes: broadcast::Sender<PeerEvent>, queue: mpsc::UnboundedReceiver<Chore>) -> Dispatcher {
        Dispatcher { handlers: HashMap::default(), changes, queue, chores: Vec::new() }
    }

    /// Dispatches on the current runtime, until the transport ends.
    pub fn spawn(mut self) -> Handlers {
        let (sender, mut queue) = mpsc::channel(MAX_BATCHES);
        let mut batches = Vec::new();
        tokio::spawn(poll_fn(move |cx| {
            let polled = queue.poll_recv_many(cx, &mut batches, MAX_BATCHES);
            batches.drain(..).for_each(|mut batch| self.dispatch(&mut batch));
            if polled == Poll::Ready(0) {
                return Poll::Ready(());
            }
            // Other tasks get their turn before the next batch.
            if polled.is_ready() {
                cx.waker().wake_by_ref();
            }
            self.take_chores(cx);
            self.run_chores();
            Poll::Pending
        }));
        Handlers::Apart(sender)
    }

    /// Says whether any are waiting to be run.
    pub fn take_chores(&mut self, cx: &mut Context<'_>) -> bool {
        while let Poll::Ready(Some(chore)) = self.queue.poll_recv(cx) {
            self.chores.push(chore);
        }
        !self.chores.is_empty()
    }

    pub fn run_chores(&mut self) {
        self.chores.drain(..).for_each(|chore| chore());
    }

    pub fn dispatch(&mut self, Batch { arrivals, bodies }: &mut Batch) {
        let bytes = |body| match body {
            Body::Shared(range) => Cow::Borrowed(&bodies[range]),
            Body::Own(body) => Cow::Owned(body),
        };
        for arrival in arrivals.drain(..) {
            match arrival {
                Arrival::Call { from, method, body, caller } => match self.handlers.get_mut(&method) {
                    Some(Handler::Call(handler)) => handler(from, &bytes(body), caller),
                    _ => Responder::<()>::new(caller).answer(Err(NetError::NotServed)),
                },
                Arrival::Reply { waiter, body } => waiter.complete(body.map(bytes)),
                Arrival::Stream { from, method, body, ends } => match self.handlers.get_mut(&method) {
                    Some(Handler::Stream(handler)) => handler(from, &bytes(body), ends.0, ends.1),
                    _ => ends.0.fail(NetError::NotServed),
                },
                Arrival::Change(event) => drop(self.changes.send(event)),
                Arrival::Serve { method, handler } => drop(self.handlers.insert(method, handler)),
            }
        }
        bodies.clear();
    }
}
