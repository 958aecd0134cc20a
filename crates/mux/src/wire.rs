//! What the transport needs from a network, real or in memory.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use futures::future::BoxFuture;
use lg_types::NodeId;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::gauge::{TrafficCounter, machine_traffic};
use crate::tls::{Credentials, Proof};

/// A dial that the peer's machine has not answered by then fails.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A dial tries again this often, so a healed partition does not wait for TCP's own back-off.
pub(crate) const CONNECT_RETRY: Duration = Duration::from_millis(100);
/// A connection breaks when the peer's machine has acknowledged nothing for this long.
pub(crate) const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(2);
/// The peer's process gets longer than its machine, since it may only be busy.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// An authenticated byte stream.
pub(crate) struct Socket {
    pub stream: Box<dyn Stream>,
    /// `None` in memory, and on a detour, where the relay has checked both ends.
    pub proof: Option<Proof>,
    /// The peer is on this machine.
    pub nearby: bool,
    pub packets: Packets,
    /// The node that relays it, if it is a detour.
    pub via: Option<NodeId>,
    /// How many microseconds the bytes read last had been on this machine.
    pub waited: Arc<AtomicU64>,
}

pub(crate) type Connecting = BoxFuture<'static, io::Result<Socket>>;

/// The size of a connection's packets, in both directions.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Packets {
    Full,
    /// For a way that silently drops large ones.
    Small,
}

/// Dials a node at its address, if that is known. The future is ready once the node's machine has answered.
pub(crate) type Dialler =
    Box<dyn Fn(NodeId, Option<String>, Packets) -> BoxFuture<'static, io::Result<Connecting>> + Send + Sync>;

pub(crate) trait Wire: Send + 'static {
    fn dialler(&self) -> Dialler;

    fn traffic_counter(&self) -> TrafficCounter {
        Box::new(machine_traffic)
    }

    /// For the connections that are made from now on.
    fn set_credentials(&mut self, _: Credentials) {}

    /// Fails unless today's credentials take `proof` for that of this node.
    fn admit(&self, _proof: &Proof, _: NodeId) -> io::Result<()> {
        Ok(())
    }

    /// The next connection from a peer, still to be authenticated.
    fn poll_accept(&mut self, cx: &mut std::task::Context<'_>) -> std::task::Poll<Connecting>;
}
