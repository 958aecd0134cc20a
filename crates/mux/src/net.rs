//! A node's handle on the network.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use lg_types::release::{Misfit, Versions};
use lg_types::{ClusterId, NodeId};
use tokio::sync::{broadcast, oneshot};

use crate::command::{Command, Commands, Handler, Waiter, decode, encode};
use crate::gauge::{Gauge, LinkReading};
use crate::stream::Ends;
use crate::{
    Arrived, Call, Credentials, Lane, LaneStats, LinkStats, NetError, Open, Receiver, Reply, Responder,
    Sender, gather,
};

/// No cluster works over longer links, so a longer measure is of a peer that was paused.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(500);

/// Cheap to clone, and usable from any thread and under any lock: its methods only queue work, and
/// never run a handler or callback themselves.
///
/// Calls, notifications, replies and stream openings arrive in the order they were queued, for each
/// peer and lane, also when the peer is this node. There are two exceptions, for messages of over 4 KiB.
/// Such a reply may be overtaken by anything. Such a request, and those that wait for it, may be overtaken by
/// anything but a notification or a call of the same type. See also [`Call::IS_INDEPENDENT`].
///
/// When a connection breaks, what was queued on it is lost and its calls fail; the next message dials
/// again. Callers own timeouts and retries.
#[derive(Clone)]
pub struct Net(Arc<Inner>);

/// Does not keep the transport running.
pub(crate) struct WeakNet(Weak<Inner>);

impl WeakNet {
    pub fn upgrade(&self) -> Option<Net> {
        self.0.upgrade().map(Net)
    }
}

/// What the node's task last measured.
#[derive(Default)]
pub(crate) struct Paths {
    pub round_trip_micros: AtomicU64,
    pub micros_a_mib: AtomicU64,
    pub turn_nanos: AtomicU64,
    pub gauge: Arc<Gauge>,
}

struct Inner {
    id: NodeId,
    commands: Commands,
    events: broadcast::Sender<PeerEvent>,
    streams_opened: AtomicU64,
    paths: Arc<Paths>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerEvent {
    pub peer: NodeId,
    pub change: PeerChange,
}

/// Closing an idle connection loses nothing, and is not reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerChange {
    Connected,
    /// The connection broke, and messages may have been lost. The transport dials again at once, so
    /// [`PeerChange::Refused`] follows within a round trip if the peer's process has ended.
    Dropped,
    /// The peer's machine answered that the node is not running.
    Refused,
    /// A dial got no answer, or the address is unknown.
    Unreachable,
}

impl Net {
    pub(crate) fn new(
        id: NodeId,
        boot: u64,
        commands: Commands,
        events: broadcast::Sender<PeerEvent>,
        paths: Arc<Paths>,
    ) -> Net {
        // Keys start at random, so a peer's leftover handle cannot name a stream of this run.
        Net(Arc::new(Inner { id, commands, events, streams_opened: AtomicU64::new(boot >> 16), paths }))
    }

    pub(crate) fn downgrade(&self) -> WeakNet {
        WeakNet(Arc::downgrade(&self.0))
    }

    pub fn id(&self) -> NodeId {
        self.0.id
    }

    /// Queues the request at once, before the result is awaited.
    pub fn call<C: Call>(&self, to: NodeId, lane: Lane, request: &C) -> Reply<C::Reply> {
        let (sender, receiver) = oneshot::channel();
        self.request(to, lane, request, Some(Waiter::Future(sender)));
        Reply::new(receiver)
    }

    /// Like [`Net::call`], for a member of a crowd that will now wait for the reply. It is queued with the other calls of the
    /// crowd's pass, or as soon as the reply is dropped. Until then another thread's messages may overtake it.
    pub fn call_with_pass<C: Call>(&self, to: NodeId, lane: Lane, request: &C) -> Reply<C::Reply> {
        let (sender, receiver) = oneshot::channel();
        gather::add(&self.0.commands, Command::call(to, lane, request, Some(Waiter::Future(sender))));
        Reply::new(receiver)
    }

    /// Like [`Net::call`], but needs no task: `then` runs on the transport's, and must not block.
    pub fn call_then<C: Call>(
        &self,
        to: NodeId,
        lane: Lane,
        request: &C,
        then: impl FnOnce(Result<C::Reply, NetError>) + Send + 'static,
    ) {
        let waiter = Waiter::Callback(Box::new(move |body| then(body.and_then(decode))));
        self.request(to, lane, request, Some(waiter));
    }

    /// Sends a request one way. Its handler's reply is discarded.
    pub fn notify<C: Call>(&self, to: NodeId, lane: Lane, request: &C) {
        self.request(to, lane, request, None);
    }

    fn request<C: Call>(&self, to: NodeId, lane: Lane, request: &C, waiter: Option<Waiter>) {
        self.send(Command::call(to, lane, request, waiter));
    }

    /// Handles calls and notifications of type `C`, in place of any earlier handler. It runs on the
    /// transport's task, and must not block.
    pub fn serve<C: Call>(&self, mut handler: impl FnMut(NodeId, C, Responder<C::Reply>) + Send + 'static) {
        self.serve_encoded::<C>(move |from, arrived| {
            if let Some((request, responder)) = arrived.decode() {
                handler(from, request, responder);
            }
        });
    }

    /// The same, for calls that may take too long to decode on the transport's task.
    pub fn serve_encoded<C: Call>(&self, mut handler: impl FnMut(NodeId, Arrived<C>) + Send + 'static) {
        let handler = Handler::Call {
            handler: Box::new(move |from, body, caller| {
                handler(from, Arrived { body, responder: Responder::new(caller) })
            }),
            make_room: C::make_room,
            is_open_to_barred: |body, from| decode(body).is_ok_and(|call: C| call.is_open_to_barred(from)),
        };
        self.send(Command::Serve { method: C::METHOD, handler });
    }

    /// Opens a stream in both directions, usable at once. The directions are independent: drop the
    /// half that is not needed.
    pub fn open<O: Open>(&self, to: NodeId, lane: Lane, header: &O) -> (Sender, Receiver) {
        // Even keys are streams that this node opened. The peer knows them by the next odd number.
        let key = 2 * self.0.streams_opened.fetch_add(1, Relaxed);
        let (ends, sender, receiver) = Ends::new(&self.0.commands, to, key);
        self.send(Command::Open { to, lane, method: O::METHOD, body: encode(header), ends });
        (sender, receiver)
    }

    /// Handles streams of type `O`. It runs on the transport's task, and must not block.
    pub fn accept<O: Open>(&self, mut handler: impl FnMut(NodeId, O, Sender, Receiver) + Send + 'static) {
        let handler = Handler::Stream(Box::new(move |from, body, sender, receiver| match decode(body) {
            Ok(header) => handler(from, header, sender, receiver),
            Err(error) => sender.abort(error.into()),
        }));
        self.send(Command::Serve { method: O::METHOD, handler });
    }

    /// Runs `chore` on the transport's task, once this turn's messages have been handled. What it sends
    /// joins this turn's writes, so it suits work that gathers many requests into a batch.
    pub fn before_write(&self, chore: impl FnOnce() + Send + 'static) {
        self.send(Command::Chore(Box::new(chore)));
    }

    /// Says where `node` listens, as `host:port`. Nothing is dialled until there is something to send.
    /// If that address does not answer, the connection goes through another node that reaches it.
    pub fn set_address(&self, node: NodeId, address: impl Into<String>) {
        self.send(Command::SetAddress { node, address: address.into() });
    }

    /// From now on, this node has no connection with a node of any other cluster.
    pub fn set_cluster(&self, cluster: ClusterId) {
        self.send(Command::SetCluster(cluster));
    }

    /// Connections go on, but for those made with a key whose authority these no longer trust.
    pub fn set_credentials(&self, credentials: Credentials) {
        self.send(Command::SetCredentials(credentials.into()));
    }

    /// A barred node's calls and streams fail with [`NetError::Barred`], and its notifications are dropped. The only
    /// exceptions are those of [`Call::is_open_to_barred`]. It can still be called.
    pub fn set_barred(&self, node: NodeId, is_barred: bool) {
        self.send(Command::SetBarred { node, is_barred });
    }

    /// Whether another process answers at `address` under this node's id, and for its cluster. That one is not disturbed.
    pub async fn has_twin_at(&self, address: String) -> bool {
        let (reply, found) = oneshot::channel();
        self.send(Command::FindTwin { address, reply });
        found.await.is_ok()
    }

    /// The nodes at whose address another cluster answered last.
    pub async fn strangers(&self) -> BTreeMap<NodeId, ClusterId> {
        let (sender, receiver) = oneshot::channel();
        self.send(Command::Strangers(sender));
        receiver.await.unwrap_or_default()
    }

    /// From now on, this node has no connection with a node that does not fit these.
    pub fn set_versions(&self, versions: Versions) {
        self.send(Command::SetVersions(versions));
    }

    /// The nodes whose versions did not fit when they last answered.
    pub async fn misfits(&self) -> BTreeMap<NodeId, Misfit> {
        let (sender, receiver) = oneshot::channel();
        self.send(Command::Misfits(sender));
        receiver.await.unwrap_or_default()
    }

    /// Changes of connections from now on, for failure detection.
    pub fn events(&self) -> broadcast::Receiver<PeerEvent> {
        self.0.events.subscribe()
    }

    /// The distance to this node's farther peers, without queueing. A time limit that spans round trips allows for it.
    pub fn round_trip(&self) -> Duration {
        Duration::from_micros(self.0.paths.round_trip_micros.load(Relaxed)).min(LONGEST_ROUND_TRIP)
    }

    /// How long its turns have lately taken. A request waits for about one at each hop.
    pub fn usual_turn(&self) -> Duration {
        // Turns are timed in whole microseconds, and none takes no time.
        Duration::from_nanos(self.0.paths.turn_nanos.load(Relaxed)).max(Duration::from_micros(1))
    }

    /// How long this much bulk takes to leave while the link is full. A time limit on a large write allows for it.
    pub fn time_to_send(&self, bytes: u64) -> Duration {
        Duration::from_micros(self.0.paths.micros_a_mib.load(Relaxed).saturating_mul(bytes) >> 20)
    }

    /// What this machine's link has done since the last reading. `None` until enough paths have been timed.
    pub fn read_link(&self) -> Option<LinkReading> {
        self.0.paths.gauge.take()
    }

    /// The open connections, by peer.
    pub async fn links(&self) -> Vec<LinkStats> {
        let (sender, receiver) = oneshot::channel();
        self.send(Command::Stats(sender));
        receiver.await.unwrap_or_default()
    }

    /// Each lane over all links, including this node's link to itself. Byte counts cover the whole run,
    /// and the delay is the longest.
    pub async fn totals(&self) -> [LaneStats; 4] {
        let (sender, receiver) = oneshot::channel();
        self.send(Command::Totals(sender));
        receiver.await.unwrap_or_default()
    }

    /// Drops every connection and handler, as the end of the process would.
    /// So does dropping the last clone.
    pub fn shutdown(&self) {
        self.send(Command::Shutdown);
    }

    fn send(&self, command: Command) {
        self.0.commands.send(command);
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.commands.send(Command::Shutdown);
    }
}

impl std::fmt::Debug for Net {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Net({})", self.id())
    }
}
