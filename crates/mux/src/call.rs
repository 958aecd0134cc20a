//! The two ends of a call.

use std::borrow::Cow;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use lg_types::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;

use crate::NetError;
use crate::command::{Caller, Command, Encoded, check_size, decode, encode};

/// A request. Hold bulk bytes in it as `bytes::Bytes`: serde walks a `Vec<u8>` one byte at a time.
pub trait Call: Serialize + DeserializeOwned + Send + 'static {
    /// Unique among all calls and streams.
    const METHOD: u16;
    /// Calls of this type need not keep their order, so one may overtake a larger one.
    const IS_INDEPENDENT: bool = false;
    /// `()` for a request that is only ever sent with [`crate::Net::notify`].
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// Asked at the receiver, as a call of this size begins to arrive, unless it is all in one frame. With `None` it
    /// is passed over, and fails with [`NetError::NoRoom`].
    fn make_room(_bytes: usize) -> Option<Room> {
        Some(Box::new(()))
    }

    /// Whether `from` may ask this though it is barred. See [`crate::Net::set_barred`].
    fn is_open_to_barred(&self, _from: NodeId) -> bool {
        false
    }
}

/// Kept until its call is answered.
pub type Room = Box<dyn Send + Sync>;

/// The answer to a call that is already on its way. Dropping this does not recall it.
#[must_use = "use `notify` when the reply does not matter"]
pub struct Reply<R> {
    receiver: oneshot::Receiver<Result<Encoded, NetError>>,
    reply: PhantomData<fn() -> R>,
}

impl<R> Reply<R> {
    pub(crate) fn new(receiver: oneshot::Receiver<Result<Encoded, NetError>>) -> Reply<R> {
        Reply { receiver, reply: PhantomData }
    }
}

/// What a caller does after giving up must not overtake a call that is still [gathered](crate::gather).
impl<R> Drop for Reply<R> {
    fn drop(&mut self) {
        if !self.receiver.is_terminated() {
            lg_threads::crowd::release_held();
        }
    }
}

impl<R: DeserializeOwned> Future for Reply<R> {
    type Output = Result<R, NetError>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        lg_threads::prefetch::step();
        let body = ready!(Pin::new(&mut self.receiver).poll(cx)).unwrap_or(Err(NetError::Broken));
        let reply = body.and_then(|body| decode(&body));
        lg_threads::prefetch::step();
        Poll::Ready(reply)
    }
}

/// A call that is not decoded yet.
pub struct Arrived<'a, C: Call> {
    pub(crate) body: Cow<'a, [u8]>,
    pub(crate) responder: Responder<C::Reply>,
}

impl<C: Call> Arrived<'_, C> {
    pub fn bytes(&self) -> usize {
        self.body.len()
    }

    /// It copies nothing, unless the call came in one frame.
    pub fn into_owned(self) -> Arrived<'static, C> {
        Arrived { body: Cow::Owned(self.body.into_owned()), responder: self.responder }
    }

    /// A call that is malformed has failed.
    pub fn decode(mut self) -> Option<(C, Responder<C::Reply>)> {
        let request = decode(&self.body).map_err(|error| self.responder.answer(Err(error))).ok()?;
        Some((request, self.responder))
    }
}

/// Answers one call, at any later time and from any thread, on the lane that it came by.
/// Dropping it fails the call with [`NetError::Dropped`].
pub struct Responder<R> {
    /// `None` for a notification.
    caller: Option<Caller>,
    reply: PhantomData<fn(R)>,
}

impl<R> Responder<R> {
    pub(crate) fn new(caller: Option<Caller>) -> Responder<R> {
        Responder { caller, reply: PhantomData }
    }

    /// Whether a reply can still arrive: false once the call's connection is known to have broken.
    pub fn is_connected(&self) -> bool {
        self.caller.as_ref().is_some_and(|caller| caller.session.alive.load(Relaxed))
    }

    pub fn reply(mut self, reply: &R)
    where
        R: Serialize,
    {
        if self.caller.is_some() {
            let body = encode(reply);
            self.answer(check_size(&body).map(|()| body).map_err(|_| NetError::ReplyTooLarge));
        }
    }

    pub(crate) fn answer(&mut self, body: Result<Encoded, NetError>) {
        if let Some(Caller { session, lane, id, .. }) = self.caller.take() {
            session.commands.send(Command::Reply { to: session.peer, session: session.id, lane, id, body });
        }
    }
}

impl<R> Drop for Responder<R> {
    fn drop(&mut self) {
        self.answer(Err(NetError::Dropped));
    }
}

impl<R> std::fmt::Debug for Responder<R> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Responder")
    }
}
