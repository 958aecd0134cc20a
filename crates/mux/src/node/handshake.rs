//! How a pair of nodes comes to have exactly one connection, and what happens when it ends.
//!
//! A dialler sends no frame until its greeting is accepted, so the loser of a tie loses no message.
//! When two greetings cross, the connection with small packets wins, or else the lower id's.
//! Nodes of different clusters decline each other, and one that has no cluster yet may talk to any.
//! Nodes whose versions do not fit decline each other too.

use std::io;
use std::task::Poll;
use std::time::Duration;

use lg_types::release::{Misfit, Versions};
use lg_types::{ClusterId, NodeId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Node;
use crate::connection::Connection;
use crate::frame::{Hello, Violation};
use crate::link::Closing;
use crate::tls::Proof;
use crate::wire::{CONNECT_TIMEOUT, Connecting, HANDSHAKE_TIMEOUT, Packets, Socket};
use crate::{Credentials, NetError, PeerChange};

/// The pause after a failed dial. Callers that retry at once are slowed to this pace.
const REDIAL_PAUSE: Duration = Duration::from_millis(25);
/// A declined dial with small packets adds its greeting's round trip to that pause, up to this.
const LONGEST_LAG: Duration = Duration::from_millis(250);
/// A machine answers within a round trip, however busy its node is. A node that replaces a lost one waits this out.
const TWIN_PATIENCE: Duration = Duration::from_millis(250);

pub(super) enum Phase {
    Dialling {
        dial: u64,
        _task: AbortOnDropHandle<()>,
    },
    /// This node's greeting is on its way.
    Greeting {
        connection: Connection,
        deadline: Instant,
    },
    Open {
        connection: Connection,
        hello: Hello,
    },
    Loopback,
}

impl Phase {
    /// Whether its end is no failed dial. That of a detour's greeting may be the relay's doing.
    fn breaks(&self) -> bool {
        match self {
            Phase::Dialling { .. } => false,
            Phase::Greeting { connection, .. } => connection.via().is_some(),
            Phase::Open { .. } | Phase::Loopback => true,
        }
    }
}

pub(super) enum Event {
    Dialled { peer: NodeId, dial: u64, socket: io::Result<Socket> },
    Greeted { socket: Socket, hello: Result<Hello, Violation> },
}

/// Waits for the greeting on an incoming connection.
pub(super) fn greet(connecting: Connecting, events: mpsc::UnboundedSender<Event>) {
    tokio::spawn(timeout(HANDSHAKE_TIMEOUT, async move {
        let (mut socket, mut bytes) = (connecting.await?, [0; Hello::BYTES]);
        socket.stream.read_exact(&mut bytes).await?;
        let _ = events.send(Event::Greeted { socket, hello: Hello::decode(&bytes) });
        io::Result::Ok(())
    }));
}

impl Node {
    pub(super) fn dial(&mut self, peer: NodeId) -> Phase {
        self.counter += 1;
        let (dial, events) = (self.counter, self.events.clone());
        let not_before = self.failed_dials.get(&peer).map(|failed| *failed + REDIAL_PAUSE);
        let connecting = self.detours.clone().dial(peer);
        let task = tokio::spawn(async move {
            if let Some(time) = not_before {
                sleep_until(time).await;
            }
            let socket = timeout(HANDSHAKE_TIMEOUT, connecting).await.unwrap_or_else(|late| Err(late.into()));
            let _ = events.send(Event::Dialled { peer, dial, socket });
        });
        Phase::Dialling { dial, _task: AbortOnDropHandle::new(task) }
    }

    /// Tells `found` if there is one. Every node declines a greeting that is from and to the same id, with its own.
    pub(super) fn find_twin(&self, address: String, found: oneshot::Sender<()>) {
        let (dialled, greeting) = (self.detours.dial_as_own(address), self.hello(self.id, false));
        let Node { id, boot, cluster, .. } = *self;
        tokio::spawn(timeout(CONNECT_TIMEOUT, async move {
            let (mut socket, mut answer) =
                (timeout(TWIN_PATIENCE, dialled).await??.await?, [0; Hello::BYTES]);
            socket.stream.write_all(&greeting).await?;
            socket.stream.flush().await?;
            socket.stream.read_exact(&mut answer).await?;
            if Hello::decode(&answer)
                .is_ok_and(|other| (other.from, other.cluster) == (id, cluster) && other.boot != boot)
            {
                let _ = found.send(());
            }
            io::Result::Ok(())
        }));
    }

    pub(super) fn event(&mut self, event: Event) {
        match event {
            Event::Dialled { peer, dial, socket } => self.dialled(peer, dial, socket),
            Event::Greeted { socket, hello: Ok(hello) } => self.greeted(socket, hello),
            Event::Greeted { socket, hello: Err(violation) } => {
                tracing::warn!("refused a connection: {violation}");
                // No node has this id.
                self.decline(socket, NodeId(0));
            }
        }
    }

    fn dialled(&mut self, id: NodeId, dial: u64, socket: io::Result<Socket>) {
        // Makes this greeting newer than every answer that this node has given.
        self.counter += 1;
        let current =
            |phase: &Phase| matches!(phase, Phase::Dialling { dial: current, .. } if *current == dial);
        match socket.and_then(|socket| self.admit(socket.proof.as_ref(), id).map(|()| socket)) {
            _ if !self.peers.get(&id).is_some_and(|peer| current(&peer.phase)) => {}
            Ok(socket) => {
                let connection = self.connection(id, socket);
                self.set_phase(
                    id,
                    Phase::Greeting { connection, deadline: Instant::now() + HANDSHAKE_TIMEOUT },
                );
            }
            Err(error) => self.disconnect(id, error),
        }
    }

    fn greeted(&mut self, socket: Socket, hello: Hello) {
        let id = hello.from;
        if let Err(error) = self.admit(socket.proof.as_ref(), id) {
            tracing::debug!("refused a connection from node {id}: {error}");
            return self.decline(socket, id);
        }
        let acceptable = match self.peers.get(&id).map(|peer| &peer.phase) {
            _ if self.cluster.zip(hello.cluster).is_some_and(|(own, other)| own != other) => false,
            _ if self.versions.check(hello.versions).is_err() => false,
            _ if hello.to != self.id || id == self.id || id > NodeId::MAX => false,
            // Only the end that lost large packets knows to avoid them.
            Some(Phase::Dialling { .. }) if self.detours.packets(id) == Packets::Small => {
                socket.packets == Packets::Small
            }
            Some(Phase::Greeting { connection, .. }) if connection.packets() != socket.packets => {
                socket.packets == Packets::Small
            }
            Some(Phase::Greeting { .. }) => id < self.id,
            // A newer dial means that the peer has lost the open connection.
            Some(Phase::Open { hello: open, .. }) => hello.boot != open.boot || hello.dials > open.dials,
            _ => true,
        };
        if !acceptable {
            return self.decline(socket, id);
        }
        if self.peers.get(&id).is_some_and(|peer| matches!(peer.phase, Phase::Open { .. })) {
            self.disconnect(id, io::Error::other("the peer dialled again"));
        }
        let connection = self.connection(id, socket);
        self.open(id, connection, hello);
    }

    pub(super) fn read_greeting(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let Phase::Greeting { connection, deadline } = &mut peer.phase else { return };
        let input = match connection.read(&mut self.read_buffer) {
            Poll::Ready(Ok(input)) => input,
            Poll::Ready(Err(error)) => return self.disconnect(id, error),
            Poll::Pending => return,
        };
        let Some((greeting, mut frames)) = input.split_first_chunk() else { return connection.keep(input) };
        match Hello::decode(greeting) {
            Err(Violation::FirstRelease) => self.refuse_misfit(id, Misfit::OtherNeedsFullStop),
            Err(violation) => self.disconnect(id, io::Error::other(violation)),
            Ok(Hello { cluster: Some(other), .. }) if self.cluster.is_some_and(|own| own != other) => {
                let message = format!("a node of another cluster, {other}, has its address");
                if self.strangers.insert(id, other).is_none() {
                    tracing::warn!("node {id} counts as down: {message}");
                }
                self.disconnect(id, io::Error::new(io::ErrorKind::ConnectionRefused, message));
            }
            Ok(hello) if hello.from != id => {
                let message = format!("node {} has its address", hello.from);
                self.disconnect(id, io::Error::new(io::ErrorKind::ConnectionRefused, message));
            }
            Ok(hello) if let Err(misfit) = self.versions.check(hello.versions) => {
                self.refuse_misfit(id, misfit)
            }
            Ok(hello) if hello.busy => {
                // 0.4.0 does not let small packets win, so each may have declined the other. With equal pauses
                // their next greetings would cross too.
                let lag = match connection.packets() {
                    Packets::Small => (*deadline - HANDSHAKE_TIMEOUT).elapsed().min(LONGEST_LAG),
                    Packets::Full => Duration::ZERO,
                };
                // The peer's own dial should arrive during the pause.
                self.failed_dials.insert(id, Instant::now() + lag);
                let phase = self.dial(id);
                self.set_phase(id, phase);
            }
            Ok(hello) => {
                peer.link.connected(connection.is_nearby());
                let result = peer.link.receive(&mut frames, &mut self.shared);
                connection.keep(frames);
                if let Phase::Greeting { connection, .. } =
                    std::mem::replace(&mut peer.phase, Phase::Loopback)
                {
                    peer.phase = Phase::Open { connection, hello };
                }
                self.connected(id);
                if let Err(violation) = result {
                    self.disconnect(id, io::Error::other(violation));
                }
            }
        }
    }

    fn refuse_misfit(&mut self, id: NodeId, misfit: Misfit) {
        if self.misfits.insert(id, misfit) != Some(misfit) {
            tracing::warn!("node {id} counts as down: {misfit}");
        }
        self.disconnect(id, io::Error::new(io::ErrorKind::ConnectionRefused, misfit));
    }

    fn open(&mut self, id: NodeId, connection: Connection, hello: Hello) {
        let nearby = connection.is_nearby();
        self.set_phase(id, Phase::Open { connection, hello });
        self.peers.get_mut(&id).expect("it was just added").link.connected(nearby);
        self.connected(id);
    }

    fn connected(&mut self, id: NodeId) {
        if let Phase::Open { connection, .. } = &self.peers[&id].phase
            && let Some(relay) = connection.via()
        {
            tracing::warn!(
                "node {id} cannot be reached directly, so the connection goes through node {relay}"
            );
            self.detours.survey();
        } else {
            self.detours.note_direct_connection(id);
        }
        self.failed_dials.remove(&id);
        self.strangers.remove(&id);
        self.misfits.remove(&id);
        self.announce(id, PeerChange::Connected);
    }

    /// A peer that had no cluster when it greeted may have joined another since, so it must greet again too.
    pub(super) fn set_cluster(&mut self, cluster: ClusterId) {
        self.cluster = Some(cluster);
        self.disconnect_if(|hello| hello.cluster != Some(cluster), "this node has learnt its cluster");
    }

    pub(super) fn set_versions(&mut self, versions: Versions) {
        if std::mem::replace(&mut self.versions, versions).newest != versions.newest {
            self.misfits.clear();
        }
        self.disconnect_if(|hello| versions.check(hello.versions).is_err(), "its versions no longer fit");
    }

    pub(super) fn set_credentials(&mut self, credentials: Credentials) {
        self.wire.set_credentials(credentials);
        let untrusted = self.peers.iter().filter_map(|(id, peer)| match &peer.phase {
            Phase::Open { connection, .. } | Phase::Greeting { connection, .. } => {
                Some((*id, self.admit(connection.proof(), *id).err()?))
            }
            Phase::Dialling { .. } | Phase::Loopback => None,
        });
        for (id, error) in untrusted.collect::<Vec<_>>() {
            self.disconnect(id, error);
        }
    }

    fn admit(&self, proof: Option<&Proof>, id: NodeId) -> io::Result<()> {
        proof.map_or(Ok(()), |proof| self.wire.admit(proof, id))
    }

    pub(super) fn set_barred(&mut self, id: NodeId, is_barred: bool) {
        if !is_barred {
            self.shared.barred.remove(&id);
        } else if id != self.id && self.shared.barred.insert(id) {
            // Ends the streams that it has open, and its detours with them.
            self.disconnect_if(|hello| hello.from == id, "it has been removed");
        }
    }

    fn disconnect_if(&mut self, is_unwanted: impl Fn(&Hello) -> bool, why: &str) {
        let must_end = |phase: &Phase| matches!(phase, Phase::Open { hello, .. } if is_unwanted(hello));
        let unwanted = self.peers.iter().filter(|(_, peer)| must_end(&peer.phase)).map(|(id, _)| *id);
        for id in unwanted.collect::<Vec<_>>() {
            self.disconnect(id, io::Error::other(why));
        }
    }

    /// Ends a peer's connection or dial.
    pub(super) fn disconnect(&mut self, id: NodeId, error: io::Error) {
        use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, TimedOut, UnexpectedEof};
        let Some(mut peer) = self.peers.remove(&id) else { return };
        // Only the kernel's timeout tells of lost packets. Ours tells of a process that does not run.
        if error.kind() == TimedOut && error.raw_os_error().is_some() {
            self.detours.suspect_narrow(id);
        }
        if matches!(peer.link.state.closing, Closing::Offered | Closing::Agreed) {
            // Whatever was queued since the offer goes on a new connection.
            if peer.link.is_idle() {
                peer.link.fail(NetError::Broken, &mut self.shared);
            } else {
                peer.link.disconnected(&mut self.shared);
                peer.phase = self.dial(id);
                self.peers.insert(id, peer);
            }
        } else if peer.phase.breaks() {
            if error.kind() == TimedOut && matches!(peer.phase, Phase::Open { .. }) {
                self.detours.note_timeout(id);
            }
            peer.link.fail(NetError::Broken, &mut self.shared);
            self.announce(id, PeerChange::Dropped);
            if id != self.id {
                tracing::info!("lost the connection to node {id}: {error}");
                self.link_to(id);
            }
        } else {
            if self.failed_dials.insert(id, Instant::now()).is_none() {
                tracing::info!("cannot connect to node {id}: {error}");
            }
            peer.link.fail(NetError::Unreachable, &mut self.shared);
            let refused =
                matches!(error.kind(), ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof);
            self.announce(id, if refused { PeerChange::Refused } else { PeerChange::Unreachable });
        }
    }

    fn set_phase(&mut self, id: NodeId, phase: Phase) {
        match self.peers.get_mut(&id) {
            Some(peer) => peer.phase = phase,
            None => self.add_peer(id, phase),
        }
        self.ready.push(id);
    }

    fn connection(&self, id: NodeId, socket: Socket) -> Connection {
        Connection::new(socket, self.news.socket_waker(id), &self.hello(id, false))
    }

    /// Answers before closing, so that the dialler can tell why.
    fn decline(&self, mut socket: Socket, to: NodeId) {
        let answer = self.hello(to, true);
        tokio::spawn(timeout(HANDSHAKE_TIMEOUT, async move {
            socket.stream.write_all(&answer).await?;
            socket.stream.shutdown().await
        }));
    }

    fn hello(&self, to: NodeId, busy: bool) -> [u8; Hello::BYTES] {
        let Node { id: from, boot, cluster, counter: dials, versions, .. } = *self;
        Hello { from, to, boot, cluster, dials, busy, versions }.encode()
    }
}
