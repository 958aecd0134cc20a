//! However much nodes ask of each other, their connection neither breaks nor stalls.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lg_mux::{Call, Lane, MemoryNetwork, Net, NetError};
use lg_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);

/// Asks for a reply of this many bytes.
#[derive(Serialize, Deserialize)]
struct Trade(Bytes, usize);

impl Call for Trade {
    const METHOD: u16 = 1;
    const IS_INDEPENDENT: bool = true;
    type Reply = Bytes;
}

fn zeros(length: usize) -> Bytes {
    vec![0; length].into()
}

fn pair() -> (MemoryNetwork, Net, Net) {
    let network = MemoryNetwork::new(1);
    let [one, two] = [ONE, TWO].map(|id| network.start(id));
    for net in [&one, &two] {
        net.serve(|_, Trade(_, wanted), responder| responder.reply(&zeros(wanted)));
    }
    (network, one, two)
}

fn distant_pair() -> (MemoryNetwork, Net, Net) {
    let nodes = pair();
    nodes.0.set_delay(Duration::from_millis(1), Duration::from_millis(1));
    nodes
}

fn trade(
    from: &Net,
    to: NodeId,
    sent: usize,
    wanted: usize,
) -> impl Future<Output = Result<usize, NetError>> + use<> {
    let reply = from.call(to, Lane::Commit, &Trade(zeros(sent), wanted));
    async { reply.await.map(|bytes| bytes.len()) }
}

#[tokio::test(start_paused = true)]
async fn any_amount_of_calls_and_replies_that_are_awaited_gets_through() {
    for (to, sent, wanted) in [(TWO, 0, 1 << 20), (TWO, 1 << 20, 0), (ONE, 0, 1 << 20)] {
        let (network, one, _two) = pair();
        trade(&one, TWO, 0, 0).await.unwrap();
        network.pause(TWO);
        let trades = Vec::from_iter((0..540).map(|_| trade(&one, to, sent, wanted)));
        sleep(Duration::from_secs(2)).await;
        network.resume(TWO);
        for trade in trades {
            assert_eq!(trade.await, Ok(wanted));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_lets_abandoned_calls_pile_up_is_cut_off() {
    let (network, one, _two) = pair();
    trade(&one, TWO, 0, 0).await.unwrap();
    network.pause(TWO);
    (0..540).for_each(|_| drop(trade(&one, TWO, 1 << 20, 0)));
    assert_eq!(timeout(Duration::from_secs(2), trade(&one, TWO, 0, 0)).await, Ok(Err(NetError::Broken)));
}

#[tokio::test(start_paused = true)]
async fn no_independent_call_or_reply_waits_for_a_far_larger_one() {
    for (sent, wanted) in [(1, 0), (0, 1)] {
        let (_network, one, _two) = distant_pair();
        let mut load = Box::pin(trade(&one, TWO, sent * (30 << 20), wanted * (30 << 20)));
        for size in [100, 20_000, 500_000] {
            trade(&one, TWO, sent * size, wanted * size).await.unwrap();
        }
        assert!(futures::poll!(&mut load).is_pending());
        load.await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_notification_follows_independent_calls_of_every_size() {
    let (_network, one, two) = distant_pair();
    let (seen, mut order) = mpsc::unbounded_channel();
    two.serve(move |_, Trade(_, number), _| seen.send(number).unwrap());
    let sizes = [9 << 20, 2 << 20, 200_000, 20_000, 10];
    let calls = sizes.map(|size| trade(&one, TWO, size, 1));
    one.notify(TWO, Lane::Commit, &Trade(zeros(0), 2));
    join_all(calls).await;
    for expected in [1, 1, 1, 1, 1, 2] {
        assert_eq!(order.recv().await, Some(expected));
    }
}

#[derive(Serialize, Deserialize)]
struct Upload(Bytes);

static ROOM: tokio::sync::Semaphore = tokio::sync::Semaphore::const_new(3 << 20);

impl Call for Upload {
    const METHOD: u16 = 2;
    const IS_INDEPENDENT: bool = true;
    type Reply = ();

    fn make_room(bytes: usize) -> Option<lg_mux::Room> {
        Some(Box::new(ROOM.try_acquire_many(bytes as u32).ok()?))
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_has_its_room_until_it_is_answered_and_one_without_is_passed_over() {
    let (_network, one, two) = distant_pair();
    let (arrived, mut responders) = mpsc::unbounded_channel();
    two.serve(move |_, Upload(_), responder| arrived.send(responder).unwrap());
    for _ in 0..2 {
        let [first, second] = [(); 2].map(|()| one.call(TWO, Lane::Commit, &Upload(zeros(2 << 20))));
        assert_eq!(second.await, Err(NetError::NoRoom));
        responders.recv().await.unwrap().reply(&());
        assert_eq!(first.await, Ok(()));
    }
    assert!(responders.is_empty());
}

/// Makes each of the node's turns long, until `stop` is dropped.
fn slow_down(net: Net, stop: mpsc::Sender<()>) {
    net.clone().before_write(move || {
        std::thread::sleep(Duration::from_millis(1));
        if !stop.is_closed() {
            slow_down(net, stop);
        }
    });
}

#[tokio::test]
async fn a_node_whose_turns_were_long_still_sends_itself_large_messages() {
    let (_network, one, _two) = pair();
    let (stop, running) = mpsc::channel(1);
    slow_down(one.clone(), stop);
    trade(&one, TWO, 1 << 20, 0).await.unwrap();
    drop(running);
    tokio::time::pause();
    assert_eq!(timeout(Duration::from_secs(1), trade(&one, ONE, 0, 1 << 20)).await, Ok(Ok(1 << 20)));
}
