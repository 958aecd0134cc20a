//! Connections through a third node, for two nodes that cannot reach each other.
//!
//! The relay joins two streams, and knows nothing of the bytes. Greetings, lanes and budgets run from end
//! to end, so to every layer above, a partial partition is a connection that broke once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared, select_ok};
use lg_types::{HashMap, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::{Instant, sleep, timeout};

use crate::link::TURN_BYTES;
use crate::net::WeakNet;
use crate::wire::{
    CONNECT_RETRY, CONNECT_TIMEOUT, Connecting, Dialler, Packets, Socket, UNACKNOWLEDGED_TIMEOUT,
};
use crate::{Call, Lane, LinkStats, Net, Open, Receiver, Sender};

/// A dial looks for a relay once two of its attempts have had no answer.
const LOOK_AFTER: Duration = CONNECT_RETRY.saturating_mul(2);
/// How many peers one dial asks. The next dial draws others.
const ASKED: usize = 12;
/// How long a machine gets to answer a dial that only tests the way to it.
const TEST_TIMEOUT: Duration = Duration::from_millis(500);
/// A relay that is silent for this many slices is left. A stall of this node counts as one slice at most.
const SILENT_SLICES: u32 = 6;
const SLICE: Duration = Duration::from_millis(250);
/// Changing back to the direct way breaks the connection, so it waits this long for a moment without streams.
const SPARE_STREAMS: Duration = Duration::from_secs(60);
/// A way that takes dials, and whose connections time out this soon after each other, drops some packets, such as large ones.
const RELAPSE: Duration = Duration::from_secs(5);
/// No test would show that such a way has mended. Trying it costs another stall.
const SHUN_FOR: Duration = Duration::from_secs(300);
/// A process that has ended refuses dials as a firewall does, so searches for a way round get this far apart.
const SLOWEST_SEARCH: Duration = Duration::from_secs(8);
const SURVEY_EVERY: Duration = Duration::from_secs(5);

/// Asks for a way to `to`. The node at the far end accepts with an empty message.
#[derive(Serialize, Deserialize)]
struct Tunnel {
    to: NodeId,
}

impl Open for Tunnel {
    const METHOD: u16 = 0x0f0;
}

#[derive(Serialize, Deserialize)]
struct Knock;

impl Call for Knock {
    const METHOD: u16 = 0x0f1;
    type Reply = ();
}

pub(crate) struct Detours {
    id: NodeId,
    net: WeakNet,
    dialler: Dialler,
    state: Mutex<State>,
}

struct State {
    addresses: HashMap<NodeId, String>,
    /// The tests under way, which all who ask for the same node share.
    tests: HashMap<NodeId, WeakShared<BoxFuture<'static, bool>>>,
    /// When each node's direct connection last timed out.
    timeouts: HashMap<NodeId, Instant>,
    shunned_until: HashMap<NodeId, Instant>,
    /// The nodes whose ways may drop large packets, and until when that is assumed.
    narrow_until: HashMap<NodeId, Instant>,
    refusals: HashMap<NodeId, Refusals>,
    surveyed: Option<Instant>,
    rng: fastrand::Rng,
}

/// Those of one node, since it last had a direct connection.
struct Refusals {
    since: Instant,
    next_search: Instant,
    /// The last search got through, so the node runs, and a firewall refuses for it.
    has_way_round: bool,
}

impl Detours {
    /// `accept` gets the connections that relays bring to this node.
    pub fn start(
        net: &Net,
        seed: u64,
        dialler: Dialler,
        accept: impl Fn(Socket) + Send + 'static,
    ) -> Arc<Detours> {
        let (addresses, tests, timeouts, shunned_until, narrow_until, refusals, surveyed) =
            Default::default();
        let state = Mutex::new(State {
            addresses,
            tests,
            timeouts,
            shunned_until,
            narrow_until,
            refusals,
            surveyed,
            rng: fastrand::Rng::with_seed(seed),
        });
        let detours = Arc::new(Detours { id: net.id(), net: net.downgrade(), dialler, state });
        let this = detours.clone();
        net.serve::<Knock>(|_, Knock, responder| responder.reply(&()));
        net.accept::<Tunnel>(move |relay, tunnel, mut sender, receiver| {
            if tunnel.to != this.id {
                tokio::spawn(this.clone().relay(tunnel, sender, receiver));
            } else if sender.send_now(Default::default()).is_ok() {
                accept(this.socket(relay, (sender, receiver), std::future::pending()));
            }
        });
        detours
    }

    pub fn set_address(&self, node: NodeId, address: String) {
        self.state.lock().addresses.insert(node, address);
    }

    fn address(&self, node: NodeId) -> Option<String> {
        self.state.lock().addresses.get(&node).cloned()
    }

    pub fn note_timeout(&self, peer: NodeId) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.timeouts.insert(peer, now).is_some_and(|last| now < last + RELAPSE) {
            state.shunned_until.insert(peer, now + SHUN_FOR);
        }
    }

    /// The peer's machine has not acknowledged something.
    pub fn suspect_narrow(&self, peer: NodeId) {
        self.state.lock().narrow_until.insert(peer, Instant::now() + SHUN_FOR);
    }

    fn forget_narrow(&self, peer: NodeId) {
        self.state.lock().narrow_until.remove(&peer);
    }

    pub fn packets(&self, peer: NodeId) -> Packets {
        let is_narrow =
            self.state.lock().narrow_until.get(&peer).is_some_and(|until| Instant::now() < *until);
        if is_narrow { Packets::Small } else { Packets::Full }
    }

    fn is_shunned(&self, peer: NodeId) -> bool {
        self.state.lock().shunned_until.get(&peer).is_some_and(|until| Instant::now() < *until)
    }

    pub fn dial_as_own(&self, address: String) -> BoxFuture<'static, io::Result<Connecting>> {
        (self.dialler)(self.id, Some(address), Packets::Full)
    }

    /// Dials directly, and through a relay if the peer's machine does not answer, or the direct way is barred or shunned.
    pub async fn dial(self: Arc<Self>, peer: NodeId) -> io::Result<Socket> {
        if self.is_shunned(peer)
            && let Ok(Some(socket)) = timeout(CONNECT_TIMEOUT, self.find(peer)).await
        {
            return Ok(socket);
        }
        let (address, packets) = (self.address(peer), self.packets(peer));
        let mut direct = (self.dialler)(peer, address.clone(), packets);
        let early = timeout(LOOK_AFTER, &mut direct).await;
        // Then small packets fare no better.
        if !matches!(early, Ok(Ok(_))) {
            self.forget_narrow(peer);
        }
        let answered = match early {
            Ok(answered) => answered,
            Err(_) if address.is_none() => direct.await,
            Err(_) => tokio::select! {
                biased;
                answered = direct => match answered {
                    Err(error) if error.kind() != io::ErrorKind::ConnectionRefused => return Err(error),
                    answered => answered,
                },
                Some(socket) = self.find(peer) => return Ok(socket),
            },
        };
        match answered {
            Ok(connecting) => self.secure(peer, packets, connecting).await,
            Err(error) if address.is_none() => Err(error),
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                self.go_round_refusal(peer).await.ok_or(error)
            }
            // As when there is no route to it.
            Err(error) => timeout(CONNECT_TIMEOUT, self.find(peer)).await.ok().flatten().ok_or(error),
        }
    }

    /// Takeovers wait for the news of a refusal. So a dial fails at once, until a search on the side has got through.
    async fn go_round_refusal(self: Arc<Self>, peer: NodeId) -> Option<Socket> {
        let has_way_round = {
            let (mut state, now) = (self.state.lock(), Instant::now());
            let first = Refusals { since: now, next_search: now + LOOK_AFTER, has_way_round: false };
            let refusals = state.refusals.entry(peer).or_insert(first);
            if !refusals.has_way_round && now < refusals.next_search {
                return None;
            }
            refusals.next_search = now + (now - refusals.since).min(SLOWEST_SEARCH);
            refusals.has_way_round
        };
        let search = async move {
            let socket = timeout(CONNECT_TIMEOUT, self.find(peer)).await.ok().flatten();
            let refusals = &mut self.state.lock().refusals;
            if socket.is_some() {
                refusals.entry(peer).and_modify(|refusals| refusals.has_way_round = true);
            } else if has_way_round {
                refusals.remove(&peer);
            }
            socket
        };
        if has_way_round {
            return search.await;
        }
        tokio::spawn(search);
        None
    }

    pub fn note_direct_connection(&self, peer: NodeId) {
        self.state.lock().refusals.remove(&peer);
    }

    /// A handshake has large packets too.
    async fn secure(&self, peer: NodeId, packets: Packets, mut connecting: Connecting) -> io::Result<Socket> {
        if packets == Packets::Small {
            let socket = connecting.await?;
            tracing::warn!(
                "the way to node {peer} may drop large packets, so the connection uses small ones"
            );
            return Ok(socket);
        } else if let Ok(socket) = timeout(UNACKNOWLEDGED_TIMEOUT, &mut connecting).await {
            return socket;
        }
        self.suspect_narrow(peer);
        connecting.await.inspect(|_| self.forget_narrow(peer))
    }

    async fn links(&self) -> Vec<LinkStats> {
        let Some(net) = self.net.upgrade() else { return Vec::new() };
        net.links().await
    }

    async fn link(&self, peer: NodeId) -> Option<LinkStats> {
        self.links().await.into_iter().find(|link| link.peer == peer)
    }

    /// Whom to ask, each with whether it is connected already. Those come first.
    async fn relays(&self, peer: NodeId) -> Vec<(NodeId, bool)> {
        let links = self.links().await;
        let State { addresses, rng, .. } = &mut *self.state.lock();
        let way = |node: &NodeId| match links.binary_search_by_key(node, |link| link.peer) {
            Ok(found) => links[found].via.is_none().then_some((*node, true)),
            Err(_) => Some((*node, false)),
        };
        let mut relays: Vec<_> =
            addresses.keys().filter(|node| ![self.id, peer].contains(node)).filter_map(way).collect();
        rng.shuffle(&mut relays);
        relays.sort_by_key(|(_, is_connected)| !is_connected);
        relays.truncate(ASKED);
        relays
    }

    /// Takes the first relay that gets through.
    async fn find(self: &Arc<Self>, peer: NodeId) -> Option<Socket> {
        let relays = self.relays(peer).await;
        if relays.is_empty() {
            return None;
        }
        let ask = |(relay, is_connected)| async move {
            (is_connected || self.test(relay).await).then_some(()).ok_or(())?;
            self.open(relay, Tunnel { to: peer }).await.map(|ends| (relay, ends))
        };
        let ((relay, ends), _) = select_ok(relays.into_iter().map(ask).map(Box::pin)).await.ok()?;
        let this = self.clone();
        let until = async move {
            tokio::select! {
                biased;
                () = this.lose(relay) => {}
                () = this.mend(peer) => tracing::info!("node {peer} can be reached directly again"),
            }
        };
        Some(self.socket(relay, ends, until))
    }

    async fn open(&self, next: NodeId, tunnel: Tunnel) -> Result<(Sender, Receiver), ()> {
        let (sender, mut receiver) = self.net.upgrade().ok_or(())?.open(next, Lane::Lease, &tunnel);
        receiver.recv().await.ok().flatten().map(|_| (sender, receiver)).ok_or(())
    }

    /// Both legs are direct. Otherwise the search for a dead node would spread, and never end.
    async fn relay(self: Arc<Self>, tunnel: Tunnel, mut sender: Sender, receiver: Receiver) -> Option<()> {
        let to = tunnel.to;
        let is_direct = match self.link(to).await {
            Some(link) => link.via.is_none(),
            None => self.test(to).await,
        };
        is_direct.then_some(())?;
        let (onward, back) = timeout(CONNECT_TIMEOUT, self.open(to, tunnel)).await.ok()?.ok()?;
        sender.send_now(Default::default()).ok()?;
        tokio::select! {
            biased;
            passed = pass_on(receiver, onward) => passed,
            passed = pass_on(back, sender) => passed,
        }
    }

    /// Whether the node's machine answers a direct dial.
    async fn test(&self, node: NodeId) -> bool {
        let address = self.address(node);
        let dial = || {
            timeout(TEST_TIMEOUT, (self.dialler)(node, address, Packets::Full))
                .map(|end| matches!(end, Ok(Ok(_))))
        };
        let test = {
            let tests = &mut self.state.lock().tests;
            let test =
                tests.get(&node).and_then(WeakShared::upgrade).unwrap_or_else(|| dial().boxed().shared());
            tests.extend(test.downgrade().map(|test| (node, test)));
            test
        };
        test.await
    }

    /// Returns when the relay falls silent. Its connections would take ten seconds to notice a pause.
    async fn lose(&self, relay: NodeId) {
        let knock = || self.net.upgrade().map(|net| net.call(relay, Lane::Lease, &Knock));
        'knocks: while let Some(mut answer) = knock() {
            for _ in 0..SILENT_SLICES {
                if timeout(SLICE, &mut answer).await.is_ok() {
                    sleep(SLICE).await;
                    continue 'knocks;
                }
            }
            return;
        }
    }

    /// Returns when the direct way works again.
    async fn mend(&self, peer: NodeId) {
        let mut since = None;
        loop {
            sleep(TEST_TIMEOUT).await;
            since =
                (!self.is_shunned(peer) && self.test(peer).await).then(|| since.unwrap_or_else(Instant::now));
            let Some(since) = since else { continue };
            let has_streams = |link: LinkStats| link.lanes.iter().any(|lane| lane.streams > 0);
            if since.elapsed() >= SPARE_STREAMS || !self.link(peer).await.is_some_and(has_streams) {
                return;
            }
        }
    }

    /// Where one link is cut, others may be. An idle one would find out only when a request needs it.
    pub fn survey(self: &Arc<Self>) {
        let surveyed = &mut self.state.lock().surveyed;
        if surveyed.is_none_or(|at| at.elapsed() >= SURVEY_EVERY) {
            *surveyed = Some(Instant::now());
            let this = self.clone();
            tokio::spawn(async move {
                let (links, net) = (this.links().await, this.net.upgrade()?);
                links.iter().for_each(|link| net.notify(link.peer, Lane::Lease, &Knock));
                Some(())
            });
        }
    }

    /// One end of a tunnel, which closes when `until` returns.
    fn socket(
        &self,
        relay: NodeId,
        (sender, receiver): (Sender, Receiver),
        until: impl Future<Output = ()> + Send + 'static,
    ) -> Socket {
        let (near, far) = tokio::io::duplex(TURN_BYTES);
        let (reader, writer) = tokio::io::split(far);
        tokio::spawn(async {
            tokio::select! {
                biased;
                _ = send_all(reader, sender) => {}
                _ = receive_all(receiver, writer) => {}
                () = until => {}
            }
        });
        Socket {
            stream: Box::new(near),
            proof: None,
            nearby: false,
            packets: Packets::Full,
            via: Some(relay),
            waited: Arc::default(),
        }
    }
}

async fn pass_on(mut from: Receiver, mut to: Sender) -> Option<()> {
    loop {
        to.send(from.recv().await.ok()??).await.ok()?;
    }
}

async fn send_all(mut from: tokio::io::ReadHalf<DuplexStream>, mut to: Sender) -> Option<()> {
    let mut buffer = BytesMut::new();
    loop {
        buffer.reserve(TURN_BYTES / 4);
        from.read_buf(&mut buffer).await.ok().filter(|size| *size > 0)?;
        to.send(buffer.split().freeze()).await.ok()?;
    }
}

async fn receive_all(mut from: Receiver, mut to: tokio::io::WriteHalf<DuplexStream>) -> Option<()> {
    loop {
        to.write_all(&from.recv().await.ok()??).await.ok()?;
    }
}
