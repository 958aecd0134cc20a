//! The ends of a stream: whole messages in order, under credit, closed by an explicit end.
//!
//! A sender may start a message while it has any credit left, so a message of any size gets through,
//! and a stream holds at most its window plus one message. Credit returns as the consumer takes data.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::future::poll_fn;
use futures::task::AtomicWaker;
use lg_types::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

use crate::NetError;
use crate::command::{Command, Commands, StreamCommand, check_size};
use crate::switches::switches;

/// Every stream starts with this credit and never has a smaller window, so none can starve another.
pub(crate) const MIN_WINDOW: usize = 32 << 10;
/// A sender waits while this much has not left the node: enough to cover the time it takes to wake,
/// and to keep this link busy while the sender waits for another.
const MAX_UNSENT: i64 = 1 << 20;

/// The first message of a stream, which says what it is for.
pub trait Open: Serialize + DeserializeOwned + Send + 'static {
    /// Unique among all calls and streams.
    const METHOD: u16;
}

/// The credit that a message takes. Empty messages take memory too.
pub(crate) fn cost(message_bytes: usize) -> usize {
    message_bytes + 64
}

/// What a [`Sender`] waits on. It has no lock, which a low-priority thread could be holding.
#[derive(Default)]
pub(crate) struct Gate {
    pub credit: AtomicI64,
    unsent: AtomicI64,
    closed: OnceLock<NetError>,
    waker: AtomicWaker,
}

impl Gate {
    pub fn add_credit(&self, bytes: u32) {
        if self.credit.fetch_add(bytes.into(), SeqCst) <= 0 {
            self.waker.wake();
        }
    }

    pub fn sent(&self, message_bytes: usize) {
        if self.unsent.fetch_sub(cost(message_bytes) as i64, SeqCst) >= lg_threads::knobs::or(9, MAX_UNSENT as u64) as i64 {
            self.waker.wake();
        }
    }

    pub fn close(&self, error: NetError) {
        let _ = self.closed.set(error);
        self.waker.wake();
    }
}

/// A message, the end (`None`), or a failure.
pub(crate) type Delivery = Result<Option<Bytes>, NetError>;

/// The transport's hold on a [`Sender`], which fails once this is gone.
pub(crate) struct GateKeeper(pub Arc<Gate>);

impl Drop for GateKeeper {
    fn drop(&mut self) {
        self.0.close(NetError::Broken);
    }
}

/// The transport's hold on a [`Sender`] and its [`Receiver`].
pub(crate) struct Ends {
    pub key: u64,
    pub gate: GateKeeper,
    /// Bounded by the stream's window.
    pub deliveries: mpsc::UnboundedSender<Delivery>,
}

impl Ends {
    pub fn new(commands: &Commands, peer: NodeId, key: u64) -> (Ends, Sender, Receiver) {
        let credit = if switches().credits { MIN_WINDOW as i64 } else { i64::MAX / 2 };
        let gate = Arc::new(Gate { credit: AtomicI64::new(credit), ..Gate::default() });
        let (deliveries, queue) = mpsc::unbounded_channel();
        let route = Route { commands: commands.clone(), peer, key };
        let sender = Sender {
            route: route.clone(),
            gate: gate.clone(),
            end: Err(NetError::Dropped),
            leaving: Default::default(),
        };
        (Ends { key, gate: GateKeeper(gate), deliveries }, sender, Receiver { route, queue, end: None })
    }

    pub fn fail(self, error: NetError) {
        self.gate.0.close(error.clone());
        let _ = self.deliveries.send(Err(error));
    }
}

#[derive(Clone)]
struct Route {
    commands: Commands,
    peer: NodeId,
    key: u64,
}

impl Route {
    fn send(&self, command: StreamCommand) {
        self.commands.send(Command::Stream { peer: self.peer, key: self.key, command });
    }
}

/// Writes one direction of a stream. Dropping it unfinished fails the receiver with [`NetError::Dropped`].
pub struct Sender {
    route: Route,
    gate: Arc<Gate>,
    /// What the receiver is told when this is dropped.
    end: Result<(), NetError>,
    /// The messages that may not have left yet, and their cost. Were the transport the last to hold one, it
    /// would free it under the allocator's lock for a thread of low priority, and could wait there for 100 ms.
    leaving: (VecDeque<Bytes>, i64),
}

impl Sender {
    /// Waits for credit, then queues `message`. If cancelled, it has sent nothing.
    /// Messages of 16 to 256 KiB suit best.
    pub async fn send(&mut self, message: Bytes) -> Result<(), NetError> {
        poll_fn(|cx| self.poll_ready(cx)).await?;
        self.send_now(message)
    }

    /// Ready when there is credit for one more message.
    pub fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), NetError>> {
        self.gate.waker.register(cx.waker());
        match self.gate.closed.get() {
            Some(error) => Poll::Ready(Err(error.clone())),
            None if self.has_credit() => Poll::Ready(Ok(())),
            None => Poll::Pending,
        }
    }

    pub fn has_credit(&self) -> bool {
        self.gate.credit.load(SeqCst) > 0 && self.gate.unsent.load(SeqCst) < lg_threads::knobs::or(9, MAX_UNSENT as u64) as i64
    }

    /// Queues `message`. Call it once after each successful [`Sender::poll_ready`].
    pub fn send_now(&mut self, message: Bytes) -> Result<(), NetError> {
        check_size(&message)?;
        let cost = cost(message.len()) as i64;
        self.gate.credit.fetch_sub(cost, SeqCst);
        let unsent = self.gate.unsent.fetch_add(cost, SeqCst);
        self.forget_all_but(unsent);
        self.leaving.0.push_back(message.clone());
        self.leaving.1 += cost;
        self.route.send(StreamCommand::Send(message));
        Ok(())
    }

    fn forget_all_but(&mut self, unsent: i64) {
        let (messages, held) = &mut self.leaving;
        while let Some(gone) = messages.pop_front_if(|_| *held > unsent) {
            *held -= cost(gone.len()) as i64;
        }
    }

    /// Tells, at any later time, whether messages are waiting for the link. If none is, only the receiver
    /// can be holding the stream up.
    pub fn watch_link(&self) -> impl Fn() -> bool + use<> {
        let gate = self.gate.clone();
        move || gate.unsent.load(SeqCst) > 0
    }

    /// Returns once the receiver has been dropped or the connection has broken.
    pub async fn closed(&mut self) -> NetError {
        poll_fn(|cx| {
            self.gate.waker.register(cx.waker());
            self.gate.closed.get().cloned().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Ends the stream after all that was sent.
    pub fn finish(mut self) {
        self.end = Ok(());
    }

    /// Fails the stream with [`NetError::Aborted`]. Messages that have not left yet are discarded.
    pub fn abort(mut self, error: lg_types::Error) {
        self.end = Err(NetError::Aborted(Box::new(error)));
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.route.send(StreamCommand::End(std::mem::replace(&mut self.end, Ok(()))));
    }
}

/// Reads one direction of a stream. Dropping it early fails the sender with [`NetError::Dropped`].
pub struct Receiver {
    route: Route,
    queue: mpsc::UnboundedReceiver<Delivery>,
    end: Option<Delivery>,
}

impl Receiver {
    /// The next message, or `None` once the sender has finished and everything has been read.
    /// Safe to cancel.
    pub async fn recv(&mut self) -> Result<Option<Bytes>, NetError> {
        poll_fn(|cx| self.poll_recv(cx)).await
    }

    pub fn poll_recv(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, NetError>> {
        if let Some(end) = &self.end {
            return Poll::Ready(end.clone());
        }
        let delivery = ready!(self.queue.poll_recv(cx)).unwrap_or(Err(NetError::Broken));
        match &delivery {
            Ok(Some(message)) => self.route.send(StreamCommand::Consumed(cost(message.len()))),
            end => self.end = Some(end.clone()),
        }
        Poll::Ready(delivery)
    }
}

impl futures::Stream for Receiver {
    type Item = Result<Bytes, NetError>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.poll_recv(cx).map(Result::transpose)
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.route.send(StreamCommand::Stop);
    }
}
