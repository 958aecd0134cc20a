//! A network inside one process, for tests and the simulator.
//!
//! It stands in for TCP and TLS only: the handshake, frames, credits and budgets are the real ones.
//! Like TCP, a connection keeps order, holds its bytes through a short partition, breaks in a long
//! one, and cannot be dialled unless both directions work.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use lg_types::{HashMap, HashSet, NodeId};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::gauge::{Traffic, TrafficCounter};
use crate::wire::{
    CONNECT_RETRY, CONNECT_TIMEOUT, Connecting, Dialler, Packets, Socket, UNACKNOWLEDGED_TIMEOUT, Wire,
};
use crate::{Net, node};

/// Works on tokio's paused clock, where a seed replays exactly. Only detours need `set_address`.
#[derive(Clone)]
pub struct MemoryNetwork(Arc<Mutex<World>>);

/// What a node's link carries in a second, each way.
#[derive(Clone, Copy)]
pub struct Capacity {
    pub packets: u64,
    pub bits: u64,
}

const PACKET_BYTES: u64 = 1448;

/// One direction of a node's link.
#[derive(Default)]
struct Line {
    capacity: Option<Capacity>,
    free_at: Duration,
    passed: Traffic,
}

impl Line {
    /// How long a write takes to get through.
    fn pass(&mut self, bytes: u64, now: Duration) -> Duration {
        let packets = bytes.div_ceil(PACKET_BYTES);
        self.passed = self.passed.combine(Traffic { packets, bytes }, u64::saturating_add);
        let Some(capacity) = self.capacity else { return Duration::ZERO };
        let nanos = (packets * 1_000_000_000 / capacity.packets).max(bytes * 8_000_000_000 / capacity.bits);
        self.free_at = self.free_at.max(now) + Duration::from_nanos(nanos);
        self.free_at - now
    }
}

struct World {
    clock: Box<dyn Fn() -> Duration + Send>,
    rng: fastrand::Rng,
    delay: (Duration, Duration),
    distances: HashMap<(NodeId, NodeId), Duration>,
    /// Inbound, then outbound.
    lines: HashMap<NodeId, [Line; 2]>,
    nodes: HashMap<NodeId, Running>,
    blocked: HashSet<(NodeId, NodeId)>,
    paused: HashSet<NodeId>,
    /// By the end that reads them. The two ends of a connection are `id` and `id ^ 1`.
    pipes: HashMap<u64, Pipe>,
    next_pipe: u64,
}

struct Running {
    net: Net,
    incoming: mpsc::UnboundedSender<Socket>,
}

/// One direction of a connection.
struct Pipe {
    from: NodeId,
    to: NodeId,
    /// Each write, with the time it arrives. An empty one is the end.
    writes: VecDeque<(Duration, Bytes)>,
    /// Since when its sender has waited for an acknowledgement that a partition holds up.
    unacknowledged: Option<Duration>,
    reset: bool,
    reader: Option<Waker>,
}

impl MemoryNetwork {
    /// Starts with no delay and no faults.
    pub fn new(seed: u64) -> MemoryNetwork {
        let start = Instant::now();
        MemoryNetwork::with_clock(seed, move || start.elapsed())
    }

    /// For nodes on separate paused runtimes, whose instants cannot be compared.
    pub fn with_clock(seed: u64, clock: impl Fn() -> Duration + Send + 'static) -> MemoryNetwork {
        MemoryNetwork(Arc::new(Mutex::new(World {
            clock: Box::new(clock),
            rng: fastrand::Rng::with_seed(seed),
            delay: Default::default(),
            distances: HashMap::default(),
            lines: HashMap::default(),
            nodes: HashMap::default(),
            blocked: HashSet::default(),
            paused: HashSet::default(),
            pipes: HashMap::default(),
            next_pipe: 0,
        })))
    }

    /// Starts a node's transport on the current runtime. An earlier run of that node crashes.
    pub fn start(&self, node: NodeId) -> Net {
        self.crash(node);
        self.start_twin(node)
    }

    /// The same, but an earlier run lives on, with the connections that it has. Dials reach the new one.
    pub fn start_twin(&self, node: NodeId) -> Net {
        let (incoming, accepted) = mpsc::unbounded_channel();
        let mut world = self.0.lock();
        let net = node::start(node, world.rng.u64(..), Port { network: self.clone(), node, accepted });
        world.nodes.insert(node, Running { net: net.clone(), incoming });
        net
    }

    /// Ends the node's process: its connections break, and dials are refused.
    pub fn crash(&self, node: NodeId) {
        if let Some(running) = self.change(|world| world.nodes.remove(&node)) {
            running.net.shutdown();
        }
        self.resume(node);
    }

    /// Holds all of the node's traffic, as stopping its process would.
    pub fn pause(&self, node: NodeId) {
        self.change(|world| world.paused.insert(node));
    }

    pub fn resume(&self, node: NodeId) {
        self.change(|world| world.paused.remove(&node));
    }

    /// Delays each write by a random time in this range, keeping each connection's order.
    pub fn set_delay(&self, min: Duration, max: Duration) {
        self.0.lock().delay = (min, max.max(min));
    }

    /// Adds this to the delay of what `from` sends to `to`.
    pub fn set_distance(&self, from: NodeId, to: NodeId, delay: Duration) {
        self.0.lock().distances.insert((from, to), delay);
    }

    /// What the node's link cannot carry waits in a queue, which drops nothing.
    pub fn set_capacity(&self, node: NodeId, capacity: Option<Capacity>) {
        self.0.lock().lines.entry(node).or_default().iter_mut().for_each(|line| line.capacity = capacity);
    }

    /// All that the node has ever sent.
    pub fn sent(&self, node: NodeId) -> Traffic {
        self.0.lock().lines.entry(node).or_default()[1].passed
    }

    /// Silently holds what `from` sends to `to`.
    pub fn block(&self, from: NodeId, to: NodeId) {
        self.change(|world| world.blocked.insert((from, to)));
    }

    /// Blocks both directions between every node of one side and every node of the other.
    pub fn partition(&self, one: &[NodeId], other: &[NodeId]) {
        let pairs = one.iter().flat_map(|&a| other.iter().flat_map(move |&b| [(a, b), (b, a)]));
        self.change(|world| world.blocked.extend(pairs));
    }

    /// Ends every block and partition.
    pub fn heal(&self) {
        self.change(|world| {
            world.blocked.clear();
            world.pipes.values_mut().for_each(|pipe| pipe.unacknowledged = None);
        });
    }

    /// Resets the connection between two nodes, losing what is in flight.
    pub fn break_connection(&self, one: NodeId, other: NodeId) {
        self.change(|world| {
            for pipe in world.pipes.values_mut() {
                pipe.reset |= [(one, other), (other, one)].contains(&(pipe.from, pipe.to));
            }
        });
    }

    /// How many connections between two nodes are open at both ends.
    pub fn connections(&self, one: NodeId, other: NodeId) -> usize {
        let pipes = &self.0.lock().pipes;
        pipes
            .iter()
            .filter(|(id, pipe)| (pipe.from, pipe.to) == (one, other) && pipes.contains_key(&(*id ^ 1)))
            .count()
    }

    /// Applies a change, and has every reader look again.
    fn change<T>(&self, change: impl FnOnce(&mut World) -> T) -> T {
        let mut world = self.0.lock();
        let result = change(&mut world);
        world.pipes.values_mut().for_each(Pipe::wake);
        result
    }

    async fn connect(self, from: NodeId, to: NodeId) -> io::Result<Socket> {
        while self.0.lock().is_cut(from, to) {
            sleep(CONNECT_RETRY).await;
        }
        let round_trip = 2 * self.0.lock().draw_delay();
        if !round_trip.is_zero() {
            sleep(round_trip).await;
        }
        let (id, incoming) = {
            let mut world = self.0.lock();
            let incoming = world.nodes.get(&to).ok_or(io::ErrorKind::ConnectionRefused)?.incoming.clone();
            let id = world.next_pipe;
            world.next_pipe += 2;
            world.pipes.extend([(id, Pipe::new(to, from)), (id ^ 1, Pipe::new(from, to))]);
            (id, incoming)
        };
        let socket = |id| Socket {
            proof: None,
            stream: Box::new(End { network: self.clone(), id, timer: None }),
            nearby: false,
            packets: Packets::Full,
            via: None,
            waited: Arc::default(),
        };
        let _ = incoming.send(socket(id ^ 1));
        Ok(socket(id))
    }
}

impl World {
    fn is_cut(&self, one: NodeId, other: NodeId) -> bool {
        self.blocked.contains(&(one, other)) || self.blocked.contains(&(other, one))
    }

    fn draw_delay(&mut self) -> Duration {
        let (min, max) = self.delay;
        min + (max - min).mul_f64(self.rng.f64())
    }

    /// Writes from the end `id`.
    fn write(&mut self, id: u64, bytes: Bytes) {
        let now = (self.clock)();
        let mut arrival = now + self.draw_delay();
        if let Some(&Pipe { from, to, .. }) = self.pipes.get(&(id ^ 1)) {
            let [inbound, outbound] = [(to, 0), (from, 1)]
                .map(|(node, way)| self.lines.entry(node).or_default()[way].pass(bytes.len() as u64, now));
            arrival += inbound.max(outbound) + self.distances.get(&(from, to)).copied().unwrap_or_default();
        }
        let cut = self.pipes.get(&id).is_some_and(|own| self.is_cut(own.from, own.to));
        if let Some(own) = self.pipes.get_mut(&id).filter(|own| cut && own.unacknowledged.is_none()) {
            own.unacknowledged = Some(now);
            own.wake();
        }
        if let Some(pipe) = self.pipes.get_mut(&(id ^ 1)) {
            pipe.writes.push_back((arrival, bytes));
            pipe.wake();
        }
    }
}

impl Pipe {
    fn new(from: NodeId, to: NodeId) -> Pipe {
        Pipe { from, to, writes: VecDeque::new(), unacknowledged: None, reset: false, reader: None }
    }

    fn wake(&mut self) {
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
    }
}

/// One node's attachment to the network.
struct Port {
    network: MemoryNetwork,
    node: NodeId,
    accepted: mpsc::UnboundedReceiver<Socket>,
}

impl Wire for Port {
    fn dialler(&self) -> Dialler {
        let (network, node) = (self.network.clone(), self.node);
        Box::new(move |peer, _, _| {
            let connect = network.clone().connect(node, peer);
            Box::pin(async {
                let socket = timeout(CONNECT_TIMEOUT, connect).await??;
                Ok(Box::pin(async { Ok(socket) }) as Connecting)
            })
        })
    }

    fn traffic_counter(&self) -> TrafficCounter {
        let (world, node) = (Arc::downgrade(&self.network.0), self.node);
        Box::new(move || {
            let count =
                |world: &mut World| world.lines.entry(node).or_default().each_ref().map(|line| line.passed);
            world.upgrade().map_or_else(Default::default, |world| count(&mut world.lock()))
        })
    }

    fn poll_accept(&mut self, cx: &mut Context<'_>) -> Poll<Connecting> {
        match ready!(self.accepted.poll_recv(cx)) {
            Some(socket) => Poll::Ready(Box::pin(async { Ok(socket) })),
            None => Poll::Pending,
        }
    }
}

struct End {
    network: MemoryNetwork,
    id: u64,
    timer: Option<Pin<Box<Sleep>>>,
}

impl AsyncRead for End {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let world = &mut *this.network.0.lock();
        let now = (world.clock)();
        let pipe = world.pipes.get_mut(&this.id).expect("a pipe lives as long as its reader");
        let gives_up = pipe.unacknowledged.map(|since| since + UNACKNOWLEDGED_TIMEOUT);
        if pipe.reset || gives_up.is_some_and(|time| time <= now) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        let held = world.blocked.contains(&(pipe.from, pipe.to))
            || world.paused.contains(&pipe.from)
            || world.paused.contains(&pipe.to);
        let next = pipe.writes.front_mut().filter(|_| !held);
        let arrival = next.as_ref().map(|(arrival, _)| *arrival);
        if let Some((_, bytes)) = next.filter(|(arrival, _)| *arrival <= now) {
            let size = bytes.len().min(out.remaining());
            out.put_slice(&bytes[..size]);
            bytes.advance(size);
            if size > 0 && bytes.is_empty() {
                pipe.writes.pop_front();
            }
            return Poll::Ready(Ok(()));
        }
        pipe.reader = Some(cx.waker().clone());
        this.timer = arrival.into_iter().chain(gives_up).min().map(|time| Box::pin(sleep(time - now)));
        if this.timer.as_mut().is_some_and(|timer| timer.as_mut().poll(cx).is_ready()) {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }
}

impl AsyncWrite for End {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if !bytes.is_empty() {
            self.network.0.lock().write(self.id, Bytes::copy_from_slice(bytes));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let mut world = self.network.0.lock();
        world.pipes.remove(&self.id);
        world.write(self.id, Bytes::new());
    }
}
