//! The real network: TCP, tuned for short queues and quick recovery, under mutual TLS.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use lg_types::NodeId;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{Sleep, interval, sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::task::AbortOnDropHandle;

use crate::reader::BurstReader;
use crate::tls::Proof;
use crate::wire::{CONNECT_RETRY, CONNECT_TIMEOUT, Connecting, Dialler, Packets, Socket, Wire};
use crate::writer::RecordWriter;
use crate::{Credentials, NODE_NAME, Names, Net, node};

/// Past this many handshakes under way the oldest is dropped, so silent strangers can neither use up the node's
/// file descriptors nor keep its peers out.
const MAX_HANDSHAKES: usize = 512;
/// A dial waits this long for the name server, if it has an older answer.
const LOOKUP_PATIENCE: Duration = Duration::from_millis(50);
/// With its headers, it fits the 1,280 bytes that IPv6 demands of every link.
const SMALL_SEGMENT_BYTES: u32 = 1200;

impl Net {
    /// Starts a node's transport on the current runtime.
    pub fn listen(id: NodeId, listener: TcpListener, credentials: &Credentials) -> Net {
        Net::listen_with(id, listener, credentials, Arc::default(), true)
    }

    /// Without `quick_retransmits`, TCP keeps its usual timers, as it must before Linux 6.15.
    pub fn listen_with(
        id: NodeId,
        listener: TcpListener,
        credentials: &Credentials,
        names: Arc<Names>,
        quick_retransmits: bool,
    ) -> Net {
        // Room for every peer of a large cluster to dial at once.
        let _ = SockRef::from(&listener).listen(4096);
        use_reno(SockRef::from(&listener));
        // The standard library keys this hasher from the operating system's entropy.
        let boot = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), id);
        let (credentials, handshakes) = (Arc::new(Mutex::new(credentials.clone())), VecDeque::new());
        node::start(
            id,
            boot,
            Tcp { listener, credentials, names, quick_retransmits, pause: None, handshakes },
        )
    }
}

struct Tcp {
    listener: TcpListener,
    credentials: Arc<Mutex<Credentials>>,
    names: Arc<Names>,
    quick_retransmits: bool,
    /// Set after a failed accept, such as for want of file descriptors.
    pause: Option<Pin<Box<Sleep>>>,
    /// Oldest first. Dropping one ends its handshake.
    handshakes: VecDeque<oneshot::Sender<()>>,
}

impl Wire for Tcp {
    fn dialler(&self) -> Dialler {
        let (credentials, quick) = (self.credentials.clone(), self.quick_retransmits);
        let names = self.names.clone();
        Box::new(move |_, address, packets| {
            let (credentials, names) = (credentials.lock().clone(), names.clone());
            Box::pin(async move {
                let address = address.ok_or_else(|| io::Error::other("its address is unknown"))?;
                Ok(secure(
                    timeout(CONNECT_TIMEOUT, connect(&names, &address, packets)).await??,
                    quick,
                    credentials,
                ))
            })
        })
    }

    fn set_credentials(&mut self, credentials: Credentials) {
        *self.credentials.lock() = credentials;
    }

    fn admit(&self, proof: &Proof, id: NodeId) -> io::Result<()> {
        self.credentials.lock().admit(proof, id)
    }

    fn poll_accept(&mut self, cx: &mut Context<'_>) -> Poll<Connecting> {
        let stream = loop {
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(cx));
                self.pause = None;
            }
            match ready!(self.listener.poll_accept(cx)) {
                Ok((stream, _)) => break stream,
                Err(error) => tracing::warn!("cannot accept a connection from a peer: {error}"),
            }
            self.pause = Some(Box::pin(sleep(Duration::from_millis(100))));
        };
        let (credentials, quick) = (self.credentials.lock().clone(), self.quick_retransmits);
        self.handshakes.retain(|handshake| !handshake.is_closed());
        if self.handshakes.len() >= MAX_HANDSHAKES {
            self.handshakes.pop_front();
        }
        let (place, displaced) = oneshot::channel();
        self.handshakes.push_back(place);
        Poll::Ready(Box::pin(async move {
            let (peer, packets) = (stream.peer_addr()?, packets_of(&stream)?);
            let (stream, nearby, waited) = prepare(stream, quick)?;
            let acceptor = TlsAcceptor::from(credentials.server.clone());
            let secure = async move { acceptor.accept_with(stream, |tls| tls.set_buffer_limit(None)).await };
            let stream = tokio::select! { biased;
                stream = aside(secure) => stream??,
                _ = displaced => return Err(io::Error::other("too many handshakes are under way")),
            };
            let proof = Some(credentials.proof_from(peer, stream.get_ref().1)?);
            Ok(Socket { stream: Box::new(stream), proof, nearby, packets, via: None, waited })
        }))
    }
}

fn secure(stream: TcpStream, quick: bool, credentials: Credentials) -> Connecting {
    Box::pin(async move {
        let (peer, packets) = (stream.peer_addr()?, packets_of(&stream)?);
        let (stream, nearby, waited) = prepare(stream, quick)?;
        let name = ServerName::try_from(NODE_NAME).expect("it is a valid name");
        let connector = TlsConnector::from(credentials.client.clone());
        let secure =
            async move { connector.connect_with(name, stream, |tls| tls.set_buffer_limit(None)).await };
        let stream = aside(secure).await?.map_err(explain)?;
        let proof = Some(credentials.proof_from(peer, stream.get_ref().1)?);
        Ok(Socket { stream: Box::new(stream), proof, nearby, packets, via: None, waited })
    })
}

fn explain(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => io::Error::other(format!(
            "it has other secrets, from an authority that this node does not trust ({error})"
        )),
        _ => error,
    }
}

/// Runs a handshake off the core thread.
fn aside<T: Send + 'static>(handshake: impl Future<Output = T> + Send + 'static) -> AbortOnDropHandle<T> {
    AbortOnDropHandle::new(lg_threads::pools::handshakes().spawn(handshake))
}

/// The first of several staggered attempts to be answered.
async fn connect(names: &Arc<Names>, name: &str, packets: Packets) -> io::Result<TcpStream> {
    let addresses = names.resolve(name, LOOKUP_PATIENCE).await?;
    // All at once, since any of them may drop packets.
    let attempt = || select_ok(addresses.iter().map(|address| Box::pin(connect_to(*address, packets))));
    let mut attempts = FuturesUnordered::from_iter([attempt()]);
    let mut retry = interval(CONNECT_RETRY);
    retry.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    retry.reset();
    loop {
        tokio::select! {
            biased;
            Some(result) = attempts.next() => return result.map(|(stream, _)| stream),
            _ = retry.tick() => attempts.push(attempt()),
        }
    }
}

async fn connect_to(address: SocketAddr, packets: Packets) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    use_reno(SockRef::from(&socket));
    if packets == Packets::Small {
        // The dial announces it, so it binds the peer too.
        SockRef::from(&socket).set_tcp_mss(SMALL_SEGMENT_BYTES)?;
    }
    socket.connect(address).await
}

/// Whichever end dialled.
fn packets_of(stream: &TcpStream) -> io::Result<Packets> {
    Ok(if SockRef::from(stream).tcp_mss()? <= SMALL_SEGMENT_BYTES { Packets::Small } else { Packets::Full })
}

/// The budget does the congestion control, so TCP must not hold bytes in the socket, ahead of renewals.
/// BBR's pacing does. So does cubic, which leaves slow start early and then grows only while bytes wait.
/// Reno keeps its window at twice what is used, until a loss. It must be chosen before the socket connects.
fn use_reno(_socket: SockRef<'_>) {
    #[cfg(target_os = "linux")]
    let _ = _socket.set_tcp_congestion(b"reno");
}

type Halves = tokio::io::Join<BurstReader, RecordWriter>;

/// Returns the parts of a [`Socket`], before TLS.
fn prepare(stream: TcpStream, _quick_retransmits: bool) -> io::Result<(Halves, bool, Arc<AtomicU64>)> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    tune(&stream, _quick_retransmits)?;
    let peer = stream.peer_addr()?.ip();
    let nearby = peer.is_loopback() || peer == stream.local_addr()?.ip();
    let ((reader, writer), waited) = (stream.into_split(), Arc::<AtomicU64>::default());
    Ok((tokio::io::join(BurstReader::new(reader, waited.clone()), RecordWriter(writer)), nearby, waited))
}

#[cfg(target_os = "linux")]
fn tune(stream: &TcpStream, quick_retransmits: bool) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    const TCP_RTO_MIN_US: libc::c_int = 45;
    const TCP_DELACK_MAX_US: libc::c_int = 46;
    let set = |level, option, value: libc::c_int| {
        // SAFETY: the descriptor is open, and the pointer and length describe `value`.
        unsafe { libc::setsockopt(stream.as_raw_fd(), level, option, (&raw const value).cast(), 4) == 0 }
    };
    let socket = SockRef::from(stream);
    socket.set_tcp_user_timeout(Some(crate::wire::UNACKNOWLEDGED_TIMEOUT))?;
    // Bytes in the kernel are past the reach of lanes.
    socket.set_tcp_notsent_lowat(crate::link::TURN_BYTES as u32)?;
    set(libc::SOL_SOCKET, libc::SO_TIMESTAMP, 1);
    // A lost packet then costs 8 ms and not 200. Older kernels refuse, and renewals do without.
    if quick_retransmits {
        set(libc::IPPROTO_TCP, TCP_RTO_MIN_US, 8000);
        set(libc::IPPROTO_TCP, TCP_DELACK_MAX_US, 8000);
    }
    Ok(())
}
