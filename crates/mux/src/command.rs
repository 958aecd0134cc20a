//! What the handles that other crates hold ask of the node's transport task.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use lg_threads::doorbell::Doorbell;
use lg_types::release::{Misfit, Versions};
use lg_types::{ClusterId, NodeId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use tokio::sync::{mpsc, oneshot};

use crate::stream::Ends;
use crate::{
    Call, Credentials, Lane, LaneStats, LinkStats, MAX_MESSAGE_BYTES, NetError, Receiver, Room, Sender,
};

/// Most messages are short, and so need no allocation that one thread makes and another frees.
pub(crate) type Encoded = SmallVec<[u8; 96]>;

pub(crate) enum Command {
    Call { to: NodeId, lane: Lane, method: u16, body: Encoded, waiter: Option<Waiter>, is_independent: bool },
    Calls(Vec<Command>),
    Reply { to: NodeId, session: u64, lane: Lane, id: u64, body: Result<Encoded, NetError> },
    Open { to: NodeId, lane: Lane, method: u16, body: Encoded, ends: Ends },
    Stream { peer: NodeId, key: u64, command: StreamCommand },
    Serve { method: u16, handler: Handler },
    SetAddress { node: NodeId, address: String },
    SetCluster(ClusterId),
    SetCredentials(Box<Credentials>),
    SetBarred { node: NodeId, is_barred: bool },
    FindTwin { address: String, reply: oneshot::Sender<()> },
    Strangers(oneshot::Sender<BTreeMap<NodeId, ClusterId>>),
    SetVersions(Versions),
    Misfits(oneshot::Sender<BTreeMap<NodeId, Misfit>>),
    Stats(oneshot::Sender<Vec<LinkStats>>),
    Totals(oneshot::Sender<[LaneStats; 4]>),
    Chore(Chore),
    Shutdown,
}

impl Command {
    pub fn call<C: Call>(to: NodeId, lane: Lane, request: &C, waiter: Option<Waiter>) -> Command {
        let (method, is_independent) = (C::METHOD, C::IS_INDEPENDENT);
        Command::Call { to, lane, method, body: encode(request), waiter, is_independent }
    }
}

pub(crate) enum StreamCommand {
    Send(Bytes),
    End(Result<(), NetError>),
    Consumed(usize),
    /// The receiver was dropped.
    Stop,
}

/// Unbounded, because the task empties it on every turn into queues that have bounds.
#[derive(Clone)]
pub(crate) struct Commands {
    queue: mpsc::UnboundedSender<Command>,
    pub bell: Arc<Doorbell>,
}

impl Commands {
    pub fn new() -> (Commands, mpsc::UnboundedReceiver<Command>) {
        let (queue, receiver) = mpsc::unbounded_channel();
        (Commands { queue, bell: Arc::default() }, receiver)
    }

    /// After a shutdown, dropping the command fails whoever waits on it.
    pub fn send(&self, command: Command) {
        lg_threads::crowd::release_held();
        let _ = self.queue.send(command);
        self.bell.ring();
    }

    pub fn is(&self, other: &Commands) -> bool {
        Arc::ptr_eq(&self.bell, &other.bell)
    }
}

/// One connection's lifetime. What was asked on one connection is never answered on another.
pub(crate) struct Session {
    pub commands: Commands,
    pub peer: NodeId,
    pub id: u64,
    pub alive: AtomicBool,
}

/// The call that a reply belongs to.
pub(crate) struct Caller {
    pub session: Arc<Session>,
    pub lane: Lane,
    pub id: u64,
    pub _room: Option<Room>,
}

/// See [`crate::Net::before_write`].
pub(crate) type Chore = Box<dyn FnOnce() + Send>;
type CallHandler = dyn FnMut(NodeId, Cow<[u8]>, Option<Caller>) + Send;
type StreamHandler = dyn FnMut(NodeId, &[u8], Sender, Receiver) + Send;
type Callback = dyn FnOnce(Result<&[u8], NetError>) + Send;

pub(crate) enum Handler {
    /// The functions are those of its [`crate::Call`].
    Call {
        handler: Box<CallHandler>,
        make_room: fn(usize) -> Option<Room>,
        is_open_to_barred: fn(&[u8], NodeId) -> bool,
    },
    Stream(Box<StreamHandler>),
}

pub(crate) enum Waiter {
    Future(oneshot::Sender<Result<Encoded, NetError>>),
    Callback(Box<Callback>),
}

impl Waiter {
    /// Whether a task still waits for the reply.
    pub fn is_task(&self) -> bool {
        matches!(self, Waiter::Future(future) if !future.is_closed())
    }

    pub fn complete(self, reply: Result<Cow<[u8]>, NetError>) {
        match (self, reply) {
            (Waiter::Future(future), reply) => drop(future.send(reply.map(|body| match body {
                Cow::Borrowed(bytes) => Encoded::from_slice(bytes),
                Cow::Owned(bytes) => Encoded::from_vec(bytes),
            }))),
            (Waiter::Callback(callback), Ok(body)) => callback(Ok(&body)),
            (Waiter::Callback(callback), Err(error)) => callback(Err(error)),
        }
    }
}

pub(crate) fn encode<T: Serialize + ?Sized>(value: &T) -> Encoded {
    // Writing to a slice is quicker than to a vector, and then a short message allocates nothing.
    match postcard::to_slice(value, &mut [0; 512]) {
        Ok(bytes) => Encoded::from_slice(bytes),
        Err(_) => {
            let size = postcard::experimental::serialized_size(value).expect("messages are plain data");
            postcard::to_extend(value, Vec::with_capacity(size)).expect("messages are plain data").into()
        }
    }
}

pub(crate) fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, NetError> {
    postcard::from_bytes(body).map_err(|_| NetError::Malformed)
}

pub(crate) fn check_size(body: &[u8]) -> Result<(), NetError> {
    if body.len() > MAX_MESSAGE_BYTES { Err(NetError::TooLarge) } else { Ok(()) }
}
