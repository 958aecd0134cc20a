//! The transport's contract, over the in-memory network and over TCP.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lg_mux::{
    Authority, Call, Credentials, Holder, Lane, MemoryNetwork, Net, NetError, Open, PeerChange, Receiver,
    Sender,
};
use lg_types::NodeId;
use lg_types::release::{Misfit, Versions};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Call for Echo {
    const METHOD: u16 = 1;
    type Reply = Bytes;
}

#[derive(Serialize, Deserialize)]
struct Numbered(u32, Bytes);

impl Call for Numbered {
    const METHOD: u16 = 2;
    type Reply = ();

    fn is_open_to_barred(&self, from: NodeId) -> bool {
        self.0 == u32::from(from.0)
    }
}

#[derive(Serialize, Deserialize)]
struct Pipe;

impl Open for Pipe {
    const METHOD: u16 = 3;
}

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn noise(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(length as u64).fill(&mut bytes);
    bytes.into()
}

fn echoing(net: Net) -> Net {
    net.serve::<Echo>(|_, Echo(bytes), responder| responder.reply(&bytes));
    net
}

fn memory_pair(seed: u64) -> (MemoryNetwork, Net, Net) {
    let network = MemoryNetwork::new(seed);
    network.set_delay(ms(1), ms(3));
    let (one, two) = (echoing(network.start(ONE)), echoing(network.start(TWO)));
    (network, one, two)
}

async fn tcp_node(id: NodeId, credentials: &Credentials) -> (Net, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (echoing(Net::listen(id, listener, credentials)), address)
}

fn new_credentials() -> Credentials {
    Credentials::from_pem(&Credentials::generate_pem()).unwrap()
}

async fn ping(from: &Net, to: NodeId) -> Result<(), NetError> {
    from.call(to, Lane::Lease, &Echo(noise(8))).await.map(|reply| assert_eq!(reply, noise(8)))
}

/// Opens a stream, and returns the opener's sender and the acceptor's receiver.
async fn pipe(from: &Net, to: &Net) -> (Sender, Receiver) {
    let (accepted, mut queue) = mpsc::unbounded_channel();
    to.accept::<Pipe>(move |_, Pipe, _, receiver| accepted.send(receiver).ok().unwrap());
    (from.open(to.id(), Lane::Exchange, &Pipe).0, queue.recv().await.unwrap())
}

async fn carries_every_size(from: &Net, to: &Net) {
    const SIZES: [usize; 9] = [0, 1, 4096, 0, 16384, 16385, 0, 3_000_000, 7];
    for lane in Lane::ALL {
        for (size, reply) in SIZES.map(|size| (size, from.call(to.id(), lane, &Echo(noise(size))))) {
            assert_eq!(reply.await, Ok(noise(size)));
        }
    }
    let (mut sender, mut receiver) = pipe(from, to).await;
    tokio::spawn(async move {
        for size in SIZES {
            sender.send(noise(size)).await.unwrap();
        }
        sender.finish();
    });
    for size in SIZES {
        assert_eq!(receiver.recv().await, Ok(Some(noise(size))));
    }
    assert_eq!(receiver.recv().await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn messages_of_every_size_reach_a_peer_and_oneself() {
    let (_network, one, two) = memory_pair(1);
    carries_every_size(&one, &two).await;
    carries_every_size(&one, &one).await;
}

#[tokio::test(start_paused = true)]
async fn nothing_that_follows_from_a_call_overtakes_it_while_it_waits_for_its_pass() {
    let ((_network, one, two), (heard, mut arrivals)) = (memory_pair(1), mpsc::unbounded_channel());
    two.serve::<Numbered>(move |_, Numbered(number, _), responder| {
        heard.send(number).unwrap();
        responder.reply(&());
    });
    let ((done, is_done), numbered) =
        (tokio::sync::oneshot::channel(), |number| Numbered(number, Bytes::new()));
    let member = async move {
        let call = |number| one.call_with_pass(TWO, Lane::Commit, &numbered(number));
        let notify = |number| one.notify(TWO, Lane::Commit, &numbered(number));
        let mut replies = vec![call(0), call(1)];
        notify(2);
        drop(call(3));
        std::thread::scope(|scope| drop(scope.spawn(|| notify(4))));
        replies.push(call(5));
        let apart = two.call_with_pass(ONE, Lane::Commit, &Echo(noise(8)));
        replies.extend([call(6), call(7)]);
        done.send((futures::future::try_join_all(replies).await, apart.await))
    };
    lg_threads::crowd::Home::start(tokio::runtime::Handle::current(), 0).unwrap().spawn(member, Vec::new());
    assert_eq!(is_done.await.unwrap(), (Ok(vec![(); 5]), Ok(noise(8))));
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| arrivals.try_recv().ok())), Vec::from_iter(0..8));
}

#[tokio::test]
async fn tcp_carries_messages_and_reports_a_dead_peer() {
    let credentials = new_credentials();
    let ((one, _), (two, address)) = (tcp_node(ONE, &credentials).await, tcp_node(TWO, &credentials).await);
    one.set_address(TWO, &address);
    carries_every_size(&one, &two).await;
    carries_every_size(&two, &one).await;

    let mut events = one.events();
    two.shutdown();
    assert_eq!(events.recv().await.unwrap().change, PeerChange::Dropped);
    assert_eq!(events.recv().await.unwrap().change, PeerChange::Refused);
    assert_eq!(ping(&one, TWO).await, Err(NetError::Unreachable));
}

#[tokio::test]
async fn tcp_refuses_another_cluster_and_the_wrong_node() {
    let credentials = new_credentials();
    let (_two, address) = tcp_node(TWO, &credentials).await;
    let (stranger, _) = tcp_node(ONE, &new_credentials()).await;
    stranger.set_address(TWO, &address);
    assert_eq!(ping(&stranger, TWO).await, Err(NetError::Unreachable));

    let (one, _) = tcp_node(ONE, &credentials).await;
    one.set_address(NodeId(3), &address);
    assert_eq!(ping(&one, NodeId(3)).await, Err(NetError::Unreachable));
    assert_eq!(ping(&one, NodeId(4)).await, Err(NetError::Unreachable));
    assert!(Credentials::from_pem("not a certificate").is_err());
}

fn issued(authority: &Authority, holder: NodeId, others: &[&Authority]) -> Credentials {
    let anchor =
        |other: &&Authority| Credentials::authority_in(&other.issue(Holder::Anyone).unwrap()).unwrap();
    let others = Vec::from_iter(others.iter().map(anchor));
    Credentials::trusting(&authority.issue(Holder::Node(holder)).unwrap(), &others).unwrap()
}

#[tokio::test]
async fn a_key_serves_only_the_node_that_it_names() {
    let authority = Authority::generate().unwrap();
    let (one, one_address) = tcp_node(ONE, &issued(&authority, ONE, &[])).await;
    let (impostor, address) = tcp_node(TWO, &issued(&authority, NodeId(3), &[])).await;
    one.set_address(TWO, address);
    assert_eq!(ping(&one, TWO).await, Err(NetError::Unreachable));
    impostor.set_address(ONE, one_address);
    assert_ne!(tokio::time::timeout(ms(500), ping(&impostor, ONE)).await, Ok(Ok(())));

    let reread = Authority::from_key_pem(&authority.key_pem()).unwrap();
    impostor.set_credentials(issued(&reread, TWO, &[]));
    assert_eq!(ping(&impostor, ONE).await, Ok(()));
}

#[tokio::test]
async fn a_connection_outlasts_new_credentials_until_its_authority_is_dropped() {
    let (old, new) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let (one, one_address) = tcp_node(ONE, &issued(&old, ONE, &[&new])).await;
    let (two, two_address) = tcp_node(TWO, &issued(&old, TWO, &[])).await;
    one.set_address(TWO, two_address);
    two.set_address(ONE, one_address);
    let (mut sender, mut receiver) = pipe(&one, &two).await;
    two.set_credentials(issued(&new, TWO, &[&old]));
    assert_eq!(ping(&two, ONE).await, Ok(()));
    sender.send(noise(9)).await.unwrap();
    assert_eq!(receiver.recv().await, Ok(Some(noise(9))));

    two.set_credentials(issued(&new, TWO, &[]));
    assert_eq!(receiver.recv().await, Err(NetError::Broken));
    assert!(ping(&one, TWO).await.is_err() && ping(&two, ONE).await.is_err());
    one.set_credentials(issued(&new, ONE, &[]));
    // A dial with the old key may still be under way.
    let reconnect = async { while ping(&one, TWO).await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(120), reconnect).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_barred_node_loses_its_streams_and_may_ask_only_what_is_open_to_it() {
    let (_network, one, two) = memory_pair(1);
    let (heard, mut numbers) = mpsc::unbounded_channel();
    two.serve::<Numbered>(move |_, Numbered(number, _), responder| {
        heard.send(number).unwrap();
        responder.reply(&());
    });
    let (_sender, mut receiver) = pipe(&one, &two).await;
    two.set_barred(ONE, true);
    assert_eq!(receiver.recv().await, Err(NetError::Broken));
    sleep(ms(100)).await;
    assert_eq!(ping(&one, TWO).await, Err(NetError::Barred));
    assert_eq!(one.open(TWO, Lane::Exchange, &Pipe).1.recv().await, Err(NetError::Barred));
    one.notify(TWO, Lane::Commit, &Numbered(7, noise(0)));
    assert_eq!(one.call(TWO, Lane::Commit, &Numbered(2, noise(0))).await, Err(NetError::Barred));
    assert_eq!(one.call(TWO, Lane::Commit, &Numbered(1, noise(0))).await, Ok(()));
    assert_eq!(numbers.recv().await, Some(1));
    two.set_barred(ONE, false);
    assert_eq!(ping(&one, TWO).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_speak_the_active_version_is_cut_off_and_learns_why() {
    let (_network, old, new) = memory_pair(2);
    old.set_versions(Versions { oldest: 7, newest: 7, active: 7 });
    new.set_versions(Versions { oldest: 7, newest: 8, active: 7 });
    assert!(ping(&old, TWO).await.is_ok());

    new.set_versions(Versions { oldest: 7, newest: 8, active: 8 });
    sleep(ms(100)).await;
    assert_eq!(ping(&old, TWO).await, Err(NetError::Unreachable));
    assert_eq!(ping(&new, ONE).await, Err(NetError::Unreachable));
    assert_eq!(old.misfits().await, [(TWO, Misfit::OwnIsOutdated { newest: 7, active: 8 })].into());

    old.set_versions(Versions { oldest: 7, newest: 8, active: 7 });
    assert!(ping(&old, TWO).await.is_ok());
    assert!(old.misfits().await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_lane_keeps_order_and_a_renewal_overtakes_bulk() {
    let (_network, one, two) = memory_pair(2);
    let (seen, mut order) = mpsc::unbounded_channel();
    two.serve::<Numbered>(move |_, Numbered(number, _), _| seen.send(number).unwrap());
    one.notify(TWO, Lane::Commit, &Numbered(1, noise(1 << 20)));
    one.notify(TWO, Lane::Commit, &Numbered(2, noise(1)));
    one.notify(TWO, Lane::Lease, &Numbered(0, noise(1)));
    for expected in 0..3 {
        assert_eq!(order.recv().await, Some(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_call_or_reply_holds_up_no_other_request() {
    let (_network, one, two) = memory_pair(2);
    let (seen, mut arrived) = mpsc::unbounded_channel();
    two.serve::<Numbered>(move |_, Numbered(number, _), _| seen.send(number).unwrap());
    two.serve::<Echo>(|_, Echo(bytes), responder| responder.reply(&noise(bytes.len() * bytes.len())));
    one.notify(TWO, Lane::Commit, &Numbered(1, noise(4 << 20)));
    let mut large = one.call(TWO, Lane::Commit, &Echo(noise(2000)));
    for _ in 0..3 {
        assert_eq!(one.call(TWO, Lane::Commit, &Echo(noise(3))).await, Ok(noise(9)));
    }
    assert!(arrived.is_empty() && futures::poll!(&mut large).is_pending());
    assert_eq!((large.await, arrived.recv().await), (Ok(noise(4_000_000)), Some(1)));
}

#[tokio::test(start_paused = true)]
async fn calls_of_one_type_keep_their_order_and_a_notification_follows_them_whatever_their_sizes() {
    for seed in 0..20 {
        let ((_network, one, two), mut rng) = (memory_pair(seed), fastrand::Rng::with_seed(seed));
        let (seen, mut order) = mpsc::unbounded_channel();
        let last = seen.clone();
        two.serve::<Numbered>(move |_, Numbered(number, _), _| seen.send(number).unwrap());
        two.serve::<Echo>(move |_, _, _| last.send(100).unwrap());
        for number in 0..100 {
            let size = if number > 3 * seed as u32 && rng.u8(..10) == 0 { 50_000 } else { rng.usize(..8000) };
            drop(one.call(TWO, Lane::Commit, &Numbered(number, noise(size))));
        }
        one.notify(TWO, Lane::Commit, &Echo(noise(1)));
        for expected in 0..=100 {
            assert_eq!(order.recv().await, Some(expected), "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn calls_time_their_path_without_a_packet_for_that() {
    let (network, one, two) = memory_pair(1);
    network.set_delay(ms(1), ms(1));
    two.serve::<Numbered>(|_, _, responder| {
        tokio::spawn(async move {
            sleep(ms(5)).await;
            responder.reply(&());
        });
    });
    ping(&one, TWO).await.unwrap();
    sleep(ms(100)).await;
    network.set_distance(TWO, ONE, ms(10));
    let packets = || network.sent(ONE).packets + network.sent(TWO).packets;
    let before = packets();
    for _ in 0..20 {
        one.call(TWO, Lane::Commit, &Numbered(0, Bytes::new())).await.unwrap();
        sleep(ms(300)).await;
    }
    assert_eq!(packets() - before, 40);
    assert!(one.links().await[0].network_delay >= ms(9));
}

#[tokio::test(start_paused = true)]
async fn a_chore_runs_after_all_the_messages_of_its_turn() {
    let (_network, one, two) = memory_pair(2);
    let ((seen, mut order), net) = (mpsc::unbounded_channel(), two.clone());
    two.serve::<Numbered>(move |_, Numbered(number, _), _| {
        seen.send(number).unwrap();
        let seen = seen.clone();
        net.before_write(move || seen.send(number + 2).unwrap());
    });
    (0..2).for_each(|number| one.notify(TWO, Lane::Commit, &Numbered(number, noise(1))));
    for expected in 0..4 {
        assert_eq!(order.recv().await, Some(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn crossing_dials_leave_one_connection_and_lose_nothing() {
    for seed in 0..200 {
        let (network, one, two) = memory_pair(seed);
        network.set_delay(ms(0), ms(20));
        let mut events = one.events();
        let late = async {
            sleep(ms(seed % 40)).await;
            ping(if seed % 2 == 0 { &one } else { &two }, if seed % 2 == 0 { TWO } else { ONE }).await
        };
        let early = if seed % 2 == 0 { ping(&two, ONE) } else { ping(&one, TWO) };
        assert_eq!(tokio::join!(early, late), (Ok(()), Ok(())), "seed {seed}");
        sleep(ms(200)).await;
        assert_eq!(network.connections(ONE, TWO), 1, "seed {seed}");
        assert_eq!(events.try_recv().unwrap().change, PeerChange::Connected);
        assert!(events.is_empty(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_closes_and_a_message_that_races_the_close_arrives() {
    for offset in 0..120 {
        let (network, one, two) = memory_pair(offset);
        let start = Instant::now();
        ping(&one, TWO).await.unwrap();
        tokio::time::sleep_until(start + ms(59_995 + offset / 4)).await;
        let (from, to) = if offset % 2 == 0 { (&one, TWO) } else { (&two, ONE) };
        assert_eq!(ping(from, to).await, Ok(()), "offset {offset}");
        let mut events = one.events();
        sleep(ms(63_000)).await;
        assert_eq!(network.connections(ONE, TWO), 0);
        assert!(events.try_recv().is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_fails_calls_and_healing_reconnects_at_once() {
    for one_way in [false, true] {
        let (network, one, _two) = memory_pair(3);
        ping(&one, TWO).await.unwrap();
        if one_way {
            network.block(TWO, ONE)
        } else {
            network.partition(&[ONE], &[TWO])
        }
        assert_eq!(ping(&one, TWO).await, Err(NetError::Broken));
        assert_eq!(ping(&one, TWO).await, Err(NetError::Unreachable));
        let waiting = one.call(TWO, Lane::Lease, &Echo(noise(1)));
        sleep(ms(1234)).await;
        network.heal();
        let healed = Instant::now();
        assert_eq!(waiting.await, Ok(noise(1)));
        assert!(healed.elapsed() < ms(150));
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_pause_only_delays_and_a_long_one_breaks() {
    let (network, one, _two) = memory_pair(4);
    ping(&one, TWO).await.unwrap();
    network.pause(TWO);
    let waiting = one.call(TWO, Lane::Lease, &Echo(noise(1)));
    sleep(ms(8000)).await;
    network.resume(TWO);
    assert_eq!(waiting.await, Ok(noise(1)));
    network.pause(TWO);
    assert_eq!(ping(&one, TWO).await, Err(NetError::Broken));
}

#[tokio::test(start_paused = true)]
async fn a_late_reply_never_answers_a_call_on_the_next_connection() {
    let (network, one, two) = memory_pair(5);
    let (held, mut responders) = mpsc::unbounded_channel();
    two.serve::<Echo>(move |_, _, responder| held.send(responder).unwrap());
    let first = one.call(TWO, Lane::Commit, &Echo(noise(1)));
    let stale = responders.recv().await.unwrap();
    network.break_connection(ONE, TWO);
    assert_eq!(first.await, Err(NetError::Broken));

    let second = one.call(TWO, Lane::Commit, &Echo(noise(2)));
    let fresh = responders.recv().await.unwrap();
    assert!(!stale.is_connected() && fresh.is_connected());
    stale.reply(&noise(1));
    drop(fresh);
    assert_eq!(second.await, Err(NetError::Dropped));
    assert_eq!(one.call(TWO, Lane::Commit, &Numbered(0, noise(0))).await, Err(NetError::NotServed));
}

#[tokio::test(start_paused = true)]
async fn a_stuck_consumer_holds_little_and_stalls_nobody_else() {
    let (_network, one, two) = memory_pair(6);
    let (mut sender, stuck) = pipe(&one, &two).await;
    let sent = Arc::new(AtomicUsize::new(0));
    let count = sent.clone();
    let producer = tokio::spawn(async move {
        while sender.send(noise(10_000)).await.is_ok() {
            count.fetch_add(10_000, Relaxed);
        }
        sender.closed().await
    });
    carries_every_size(&one, &two).await;
    sleep(ms(30_000)).await;
    assert_eq!(sent.load(Relaxed), 40_000);
    drop(stuck);
    assert_eq!(producer.await.unwrap(), NetError::Dropped);
}

#[tokio::test(start_paused = true)]
async fn a_stream_never_ends_cleanly_unless_its_sender_finished() {
    let (network, one, two) = memory_pair(7);
    let (sender, mut receiver) = pipe(&one, &two).await;
    drop(sender);
    assert_eq!(receiver.recv().await, Err(NetError::Dropped));

    let (mut sender, mut receiver) = pipe(&one, &two).await;
    let error = lg_types::Error::internal("out of luck");
    sender.send(noise(1 << 20)).await.unwrap();
    sender.abort(error.clone());
    assert_eq!(receiver.recv().await, Err(NetError::Aborted(Box::new(error))));

    let (mut sender, mut receiver) = pipe(&one, &two).await;
    sender.send(noise(1 << 20)).await.unwrap();
    sender.finish();
    sleep(ms(10)).await;
    network.crash(ONE);
    assert_eq!(receiver.recv().await, Err(NetError::Broken));
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seed| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(async {
            let ((_network, one, two), start) = (memory_pair(seed), Instant::now());
            carries_every_size(&one, &two).await;
            start.elapsed()
        })
    };
    assert_eq!(run(8), run(8));
    assert_ne!(run(8), run(9));
}

/// Four nodes that are all connected, until the first two are cut off from each other.
async fn cut_pair() -> (MemoryNetwork, Vec<Net>) {
    let network = MemoryNetwork::new(9);
    network.set_delay(ms(1), ms(3));
    let nodes: Vec<_> = (1..=4).map(|id| echoing(network.start(NodeId(id)))).collect();
    for (from, to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to.id()))) {
        from.set_address(to, "known");
        ping(from, to).await.unwrap();
    }
    network.block(TWO, ONE);
    assert_eq!(ping(&nodes[0], TWO).await, Err(NetError::Broken));
    (network, nodes)
}

async fn relay_to_two(one: &Net) -> Option<NodeId> {
    ping(one, TWO).await.unwrap();
    one.links().await.iter().find(|link| link.peer == TWO).unwrap().via
}

#[tokio::test(start_paused = true)]
async fn a_cut_link_is_relayed_and_its_mending_spares_a_stream() {
    let (network, nodes) = cut_pair().await;
    let (accepted, mut streams) = mpsc::unbounded_channel();
    nodes[1].accept::<Pipe>(move |from, _, _, receiver| accepted.send((from, receiver)).unwrap());
    let (mut sender, _) = nodes[0].open(TWO, Lane::Exchange, &Pipe);
    let (from, mut receiver) = streams.recv().await.unwrap();
    assert_eq!(from, ONE);
    network.heal();
    for size in [1, 100_000, 5_000_000, 0] {
        sender.send(noise(size)).await.unwrap();
        assert_eq!(receiver.recv().await, Ok(Some(noise(size))));
        sleep(ms(2000)).await;
    }
    assert!(relay_to_two(&nodes[0]).await.is_some());
    drop((sender, receiver));
    sleep(ms(1000)).await;
    assert_eq!(relay_to_two(&nodes[0]).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_dies_or_pauses_is_replaced_and_the_peer_is_not_blamed() {
    for fail in [MemoryNetwork::crash, MemoryNetwork::pause] {
        let (network, nodes) = cut_pair().await;
        let (first, mut events) = (relay_to_two(&nodes[0]).await.unwrap(), nodes[0].events());
        fail(&network, first);
        let failed = Instant::now();
        while ping(&nodes[0], TWO).await.is_err() {}
        assert!(failed.elapsed() < ms(2200));
        assert_ne!(relay_to_two(&nodes[0]).await.unwrap(), first);
        while let Ok(event) = events.try_recv() {
            assert_ne!((event.peer, event.change), (TWO, PeerChange::Refused));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_search_for_a_lost_node_ends_and_an_idle_detour_closes() {
    let (network, nodes) = cut_pair().await;
    relay_to_two(&nodes[0]).await.unwrap();
    let lost = NodeId(9);
    network.partition(&[lost], &[1, 2, 3, 4].map(NodeId));
    nodes.iter().for_each(|node| node.set_address(lost, "known"));
    assert_eq!(ping(&nodes[0], lost).await, Err(NetError::Unreachable));
    let mut events = nodes[2].events();
    sleep(ms(140_000)).await;
    assert!(events.try_recv().is_err());
    for node in &nodes {
        assert!(node.links().await.iter().all(|link| link.peer == node.id()));
    }
}
