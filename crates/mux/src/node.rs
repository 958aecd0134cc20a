//! The task that owns a node's links and sockets.
//!
//! Each turn reads the sockets that are ready, runs their handlers, writes once to
//! each peer that has anything queued, and then lets the runtime's other tasks run.

mod handshake;
mod inputs;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use lg_threads::doorbell;
use lg_types::release::{Misfit, Release, Versions};
use lg_types::{ClusterId, HashMap, NodeId};
use tokio::sync::{broadcast, mpsc};
use tokio::task::coop::unconstrained;
use tokio::time::Instant;

use self::handshake::{Event, Phase};
use self::inputs::{Inputs, News};
use crate::command::{Chore, Command, Commands, check_size};
use crate::detour::Detours;
use crate::gauge::Gauge;
use crate::link::{Closing, Link, Shared, TURN_BYTES, Tick};
use crate::net::Paths;
use crate::wire::Wire;
use crate::{Lane, LaneStats, MAX_MESSAGE_BYTES, Net, NetError, PeerChange, PeerEvent};

/// A peer that lets this much pile up that nobody waits for is cut off, which fails its calls and frees the memory.
const MAX_UNAWAITED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// The bulk that one turn may write from each budget, which bounds how long a small message waits.
const TURN_BULK_BYTES: u64 = 256 << 10;
/// With this many calls and replies on the commit lane in a tick, their latency comes before bulk's speed.
const SERVING_MESSAGES: u64 = 4000;
/// Enough for a request to oneself, the batch that it joins, and the answers to both.
const ROUNDS_BEFORE_WRITE: usize = 4;
const TURNS_AVERAGED: u64 = 128;

struct Node {
    id: NodeId,
    boot: u64,
    cluster: Option<ClusterId>,
    strangers: BTreeMap<NodeId, ClusterId>,
    versions: Versions,
    misfits: BTreeMap<NodeId, Misfit>,
    started: Instant,
    wire: Box<dyn Wire>,
    peers: HashMap<NodeId, Box<Peer>>,
    shared: Shared,
    detours: Arc<Detours>,
    /// When each unreachable peer's last dial failed.
    failed_dials: HashMap<NodeId, Instant>,
    /// Numbers dials and sessions.
    counter: u64,
    /// Peers that may have something to write.
    dirty: Vec<NodeId>,
    /// Peers whose sockets have woken.
    ready: Vec<NodeId>,
    news: Arc<News>,
    events: mpsc::UnboundedSender<Event>,
    changes: broadcast::Sender<PeerEvent>,
    chores: Vec<Chore>,
    /// The turn was full of bulk, so what waits for the next is waiting behind traffic.
    is_behind: bool,
    /// Since when the task has been behind without a break.
    behind_since: Option<u64>,
    /// Since the last tick.
    commit_messages: u64,
    paths: Arc<Paths>,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
}

struct Peer {
    link: Link,
    phase: Phase,
    dirty: bool,
}

/// Starts the task on the current runtime.
pub(crate) fn start(id: NodeId, boot: u64, wire: impl Wire) -> Net {
    let (commands, command_queue) = Commands::new();
    let news = News::new(commands.bell.clone());
    let (events, event_queue) = mpsc::unbounded_channel();
    let changes = broadcast::Sender::new(1024);
    let gauge = Arc::new(Gauge::new(wire.traffic_counter()));
    let paths = Arc::new(Paths { gauge: gauge.clone(), ..Paths::default() });
    let net = Net::new(id, boot, commands.clone(), changes.clone(), paths.clone());
    let relayed = events.clone();
    let accept = move |socket| handshake::greet(Box::pin(async { Ok(socket) }), relayed.clone());
    let detours = Detours::start(&net, boot, wire.dialler(), accept);
    let node = Node {
        id,
        boot,
        cluster: None,
        strangers: BTreeMap::new(),
        versions: Release::own().versions(0),
        misfits: BTreeMap::new(),
        started: Instant::now(),
        wire: Box::new(wire),
        peers: HashMap::default(),
        shared: Shared { gauge, ..Shared::new(commands) },
        detours,
        failed_dials: HashMap::default(),
        counter: 0,
        dirty: Vec::new(),
        ready: Vec::new(),
        news: news.clone(),
        events,
        changes,
        chores: Vec::new(),
        is_behind: false,
        behind_since: None,
        commit_messages: 0,
        paths,
        // Larger than any frame, so that a read always makes progress.
        read_buffer: vec![0; TURN_BYTES + (32 << 10)],
        write_buffer: Vec::new(),
    };
    let inputs = Inputs::new(command_queue, event_queue, news);
    // A turn bounds its own work, and tokio's budget would cut it short between read and write.
    tokio::spawn(unconstrained(node.run(inputs)));
    net
}

impl Node {
    async fn run(mut self, mut inputs: Inputs) {
        while !inputs.stopped {
            self.take_inputs(&mut inputs);
            if inputs.stopped {
                break;
            } else if self.has_work() {
                self.turn(&mut inputs);
                tokio::task::yield_now().await;
            } else {
                self.news.bell.rung().await;
            }
        }
        for (_, peer) in self.peers.drain() {
            peer.link.fail(NetError::Broken, &mut self.shared);
        }
    }

    fn has_work(&mut self) -> bool {
        if std::mem::take(&mut self.is_behind) {
            return true;
        }
        self.behind_since = None;
        !(self.dirty.is_empty() && self.ready.is_empty() && self.chores.is_empty())
    }

    fn turn(&mut self, inputs: &mut Inputs) {
        let began = self.shared.now;
        // Those who get replies are woken before the chores and the writes, and work beside them.
        doorbell::batch(|| self.read_all());
        doorbell::batch(|| self.finish_local_work(inputs));
        if !inputs.stopped {
            self.write_all();
        }
        self.read_clock();
        for budgets in &mut self.shared.budgets {
            budgets.inbound.note_turn(self.shared.now - began, self.shared.now);
            budgets.outbound.note_turn(self.shared.now - began, self.shared.now);
        }
        let sum =
            self.paths.turn_nanos.load(Relaxed) * (TURNS_AVERAGED - 1) + (self.shared.now - began) * 1000;
        self.paths.turn_nanos.store(sum / TURNS_AVERAGED, Relaxed);
        if self.is_behind {
            self.behind_since.get_or_insert(began);
        }
    }

    /// Delivers this node's messages to itself and runs chores, so that what follows from them leaves
    /// in this turn.
    fn finish_local_work(&mut self, inputs: &mut Inputs) {
        self.take_commands(inputs);
        for _ in 0..ROUNDS_BEFORE_WRITE {
            let has_own_mail = self.peers.get(&self.id).is_some_and(|own| own.dirty);
            if inputs.stopped || (!has_own_mail && self.chores.is_empty()) {
                return;
            }
            if has_own_mail {
                self.write(self.id);
                self.take_commands(inputs);
            }
            self.chores.drain(..).for_each(|chore| chore());
            self.take_commands(inputs);
        }
    }

    /// Readings are subtracted throughout, and a virtual machine's monotonic clock can step back.
    fn read_clock(&mut self) {
        self.shared.now = self.shared.now.max(self.started.elapsed().as_micros() as u64);
    }

    fn command(&mut self, command: Command) {
        let now = self.shared.now;
        if let Command::Call { lane: Lane::Commit, .. } | Command::Reply { lane: Lane::Commit, .. } = command
        {
            self.commit_messages += 1;
        }
        match command {
            Command::Call { to, lane, method, body, waiter, is_independent } => {
                match (check_size(&body), waiter) {
                    (Ok(()), waiter) => {
                        self.link_to(to).call(lane, method, body, waiter, is_independent, now)
                    }
                    (Err(error), Some(waiter)) => waiter.complete(Err(error)),
                    (Err(error), None) => tracing::error!(method, "dropped a notification: {error}"),
                }
            }
            Command::Calls(calls) => calls.into_iter().for_each(|call| self.command(call)),
            Command::Open { to, lane, method, body, ends } => match check_size(&body) {
                Ok(()) => self.link_to(to).open(lane, method, body, ends, now),
                Err(error) => ends.fail(error),
            },
            Command::Reply { to, session, lane, id, body } => {
                if let Some(peer) = self.peers.get_mut(&to).filter(|peer| peer.link.session.id == session) {
                    peer.link.reply(lane, id, body, now);
                    peer.mark(&mut self.dirty);
                }
            }
            Command::Stream { peer, key, command } => {
                if let Some(peer) = self.peers.get_mut(&peer) {
                    peer.link.stream_command(key, command, &mut self.shared);
                    peer.mark(&mut self.dirty);
                }
            }
            Command::Serve { method, handler } => drop(self.shared.handlers.insert(method, handler)),
            Command::Chore(chore) => self.chores.push(chore),
            // That is how the map says that it knows none.
            Command::SetAddress { address, .. } if address.is_empty() => {}
            Command::SetAddress { node, address } => self.detours.set_address(node, address),
            Command::SetCluster(cluster) => self.set_cluster(cluster),
            Command::SetCredentials(credentials) => self.set_credentials(*credentials),
            Command::SetBarred { node, is_barred } => self.set_barred(node, is_barred),
            Command::FindTwin { address, reply } => self.find_twin(address, reply),
            Command::Strangers(reply) => drop(reply.send(self.strangers.clone())),
            Command::SetVersions(versions) => self.set_versions(versions),
            Command::Misfits(reply) => drop(reply.send(self.misfits.clone())),
            Command::Stats(reply) => {
                let open = self.peers.values().filter_map(|peer| match &peer.phase {
                    Phase::Open { connection, .. } => Some(peer.link.stats(connection.via(), &self.shared)),
                    _ => None,
                });
                let mut links: Vec<_> = open.collect();
                links.sort_by_key(|link| link.peer);
                let _ = reply.send(links);
            }
            Command::Totals(reply) => {
                let past = |(bytes_sent, bytes_received)| LaneStats {
                    bytes_sent,
                    bytes_received,
                    ..LaneStats::default()
                };
                let mut totals = self.shared.past_bytes.map(past);
                for peer in self.peers.values() {
                    totals.iter_mut().zip(peer.link.lanes()).for_each(|(total, lane)| total.add(&lane));
                }
                let _ = reply.send(totals);
            }
            Command::Shutdown => {}
        }
    }

    /// The link to queue a message on. It is dialled if it is new.
    fn link_to(&mut self, id: NodeId) -> &mut Link {
        if !self.peers.contains_key(&id) {
            let phase = if id == self.id { Phase::Loopback } else { self.dial(id) };
            self.add_peer(id, phase);
        }
        let peer = self.peers.get_mut(&id).expect("it was just added");
        peer.mark(&mut self.dirty);
        &mut peer.link
    }

    fn add_peer(&mut self, id: NodeId, phase: Phase) {
        self.counter += 1;
        let mut link = Link::new(id, self.counter, self.shared.commands.clone());
        if id == self.id {
            link.connected(true);
        }
        self.peers.insert(id, Box::new(Peer { link, phase, dirty: false }));
    }

    fn read_all(&mut self) {
        let mut ready = std::mem::take(&mut self.ready);
        let read: usize = ready.drain(..).map(|peer| self.read(peer)).sum();
        self.is_behind |= read as u64 >= TURN_BULK_BYTES;
        ready.append(&mut self.ready);
        self.ready = ready;
    }

    /// Returns how many bytes it read.
    fn read(&mut self, id: NodeId) -> usize {
        self.read_clock();
        let Some(peer) = self.peers.get_mut(&id) else { return 0 };
        // The same waker reports room to write.
        peer.mark(&mut self.dirty);
        let Phase::Open { connection, .. } = &mut peer.phase else {
            self.read_greeting(id);
            return 0;
        };
        let Poll::Ready(input) = connection.read(&mut self.read_buffer) else { return 0 };
        let size = input.as_ref().map_or(0, |input| input.len());
        self.is_behind |= size >= TURN_BYTES;
        // Waiting behind bulk is a queue like any other. Waiting for a processor or for requests is not.
        let behind = self.behind_since.map_or(0, |since| self.shared.now - since);
        let idle = connection.waited().saturating_sub(behind);
        self.shared.idle = idle.try_into().unwrap_or(u32::MAX);
        let result = input.and_then(|mut input| {
            peer.link.receive(&mut input, &mut self.shared).map_err(io::Error::other)?;
            connection.keep(input);
            Ok(())
        });
        match result {
            Ok(()) if peer.link.state.closing != Closing::Agreed => {}
            Ok(()) => self.disconnect(id, io::ErrorKind::UnexpectedEof.into()),
            Err(error) => self.disconnect(id, error),
        }
        size
    }

    fn write_all(&mut self) {
        self.account();
        // Small messages must not queue behind the bulk of their own turn. A long turn can afford to write twice.
        if self.shared.budgets[0].outbound.limit.is_bursty() {
            self.write_dirty();
            // Writing to oneself is also reading, and nothing else would tell the budgets of what came.
            self.account();
        }
        if self.permit() {
            self.dirty.sort_by_key(|id| self.peers.get(id).map(|peer| peer.link.state.pacing.allowance()));
        }
        self.write_dirty();
    }

    /// Tells the budgets what has changed on the links, and grants what they now have room for.
    fn account(&mut self) {
        for id in &self.dirty {
            if let Some(peer) = self.peers.get_mut(id) {
                peer.link.account(&mut self.shared);
            }
        }
        self.grant();
    }

    fn write_dirty(&mut self) {
        let mut dirty = std::mem::take(&mut self.dirty);
        dirty.drain(..).for_each(|id| self.write(id));
        dirty.append(&mut self.dirty);
        self.dirty = dirty;
    }

    /// Hands out whatever room the budgets have.
    fn allot(&mut self) {
        self.grant();
        self.permit();
    }

    fn grant(&mut self) {
        for budgets in &mut self.shared.budgets {
            while let Some(share) = budgets.inbound.allot(self.shared.now) {
                let peer = self.peers.get_mut(&share.peer).expect("a flow ends with its link");
                peer.link.state.pacing.grant(share);
                peer.mark(&mut self.dirty);
            }
        }
    }

    /// Returns whether there is bulk to write.
    fn permit(&mut self) -> bool {
        let mut has_bulk = false;
        for budgets in &mut self.shared.budgets {
            let mut bulk = 0;
            while bulk < TURN_BULK_BYTES
                && let Some(share) = budgets.outbound.allot(self.shared.now)
            {
                let peer = self.peers.get_mut(&share.peer).expect("a flow ends with its link");
                peer.link.state.pacing.permit(share);
                peer.mark(&mut self.dirty);
                bulk += share.bytes;
            }
            self.is_behind |= bulk >= TURN_BULK_BYTES;
            has_bulk |= bulk > 0;
        }
        has_bulk
    }

    fn write(&mut self, id: NodeId) {
        if let Err(error) = self.try_write(id) {
            self.disconnect(id, error);
        }
    }

    fn try_write(&mut self, id: NodeId) -> io::Result<()> {
        self.read_clock();
        let Some(peer) = self.peers.get_mut(&id) else { return Ok(()) };
        peer.dirty = false;
        let out = &mut self.write_buffer;
        out.clear();
        let more = match &mut peer.phase {
            Phase::Dialling { .. } => false,
            Phase::Greeting { connection, .. } => {
                let _ = connection.flush()?;
                false
            }
            Phase::Open { connection, .. } => {
                if connection.flush()?.is_ready() {
                    peer.link.transmit(out, self.shared.now);
                }
                !out.is_empty() && connection.write(out)?.is_ready() && out.len() >= TURN_BYTES
            }
            Phase::Loopback => {
                peer.link.transmit(out, self.shared.now);
                self.shared.idle = 0;
                peer.link.receive(&mut &out[..], &mut self.shared).map_err(io::Error::other)?;
                !out.is_empty()
            }
        };
        if more {
            peer.mark(&mut self.dirty);
        }
        Ok(())
    }

    fn tick(&mut self) {
        let is_serving = std::mem::take(&mut self.commit_messages) >= SERVING_MESSAGES;
        self.shared.budgets.iter_mut().for_each(|budgets| budgets.set_serving(is_serving));
        let mut dead = Vec::new();
        for (id, peer) in &mut self.peers {
            if peer.link.unawaited_bytes() > MAX_UNAWAITED_BYTES {
                dead.push((*id, io::Error::other("512 MiB are queued for it")));
                continue;
            }
            let tick = match &mut peer.phase {
                Phase::Open { .. } => peer.link.tick(),
                Phase::Greeting { deadline, .. } if *deadline < Instant::now() => Tick::Dead,
                _ => Tick::Nothing,
            };
            match tick {
                Tick::Nothing => {}
                Tick::Transmit => peer.mark(&mut self.dirty),
                Tick::Dead => dead.push((*id, io::ErrorKind::TimedOut.into())),
            }
        }
        dead.into_iter().for_each(|(id, error)| self.disconnect(id, error));
        self.measure_paths();
        self.measure_small_messages();
        let neighbours = self.peers.iter().filter(|(id, peer)| peer.link.state.nearby && **id != self.id);
        self.shared.budgets[0].set_neighbours(neighbours.count() as u64);
    }

    fn measure_small_messages(&mut self) {
        let mut sums = [[0; 2]; 2];
        for state in self.peers.values().map(|peer| &peer.link.state) {
            let (sum, rates) = (&mut sums[usize::from(state.nearby)], state.pacing.small_rates());
            *sum = [sum[0] + rates[0], sum[1] + rates[1]];
        }
        self.shared.budgets.iter_mut().zip(sums).for_each(|(budgets, sum)| budgets.set_small_rates(sum));
    }

    fn measure_paths(&self) {
        let open = self.peers.values().filter(|peer| matches!(peer.phase, Phase::Open { .. }));
        let mut trips = Vec::from_iter(open.map(|peer| peer.link.stats(None, &self.shared).round_trip));
        trips.sort_unstable();
        // The upper quartile, as a log needs three quarters of its stores.
        if let Some(trip) = trips.get(trips.len() * 3 / 4) {
            self.paths.round_trip_micros.store(trip.as_micros() as u64, Relaxed);
        }
        let paces =
            self.shared.budgets.iter().map(|budgets| budgets.outbound.limit.micros_a_mib(self.shared.now));
        self.paths.micros_a_mib.store(paces.max().unwrap_or(0), Relaxed);
    }

    fn announce(&self, peer: NodeId, change: PeerChange) {
        let _ = self.changes.send(PeerEvent { peer, change });
    }
}

impl Peer {
    fn mark(&mut self, dirty: &mut Vec<NodeId>) {
        if !std::mem::replace(&mut self.dirty, true) {
            dirty.push(self.link.session.peer);
        }
    }
}
