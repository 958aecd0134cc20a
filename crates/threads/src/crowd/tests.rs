use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::*;

async fn socket_and_peer() -> (Socket, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let own = listener.accept().await.unwrap().0;
    own.set_nodelay(true).unwrap();
    (Socket::new(own), peer)
}

async fn read(socket: &mut Socket) -> std::io::Result<Vec<u8>> {
    poll_fn(|context| socket.poll_read::<8, _>(context, |bytes| bytes.to_vec())).await
}

#[tokio::test]
async fn what_the_kernel_leaves_of_a_queued_message_is_sent_while_its_member_waits_to_read() {
    let (home, (mut socket, mut peer)) =
        (Home::start(Handle::current(), 0).unwrap(), socket_and_peer().await);
    let message = Vec::from_iter((0..32 << 20).map(|at| (at % 251) as u8));
    let (copy, mut arrived, (heard, answer)) = (message.clone(), vec![0; message.len()], oneshot::channel());
    assert!(!socket.queue(|_| panic!("this is no member")));
    let member = async move {
        assert!(socket.queue(|out| out.extend(copy)));
        heard.send(read(&mut socket).await.unwrap())
    };
    home.spawn(member, Vec::new());
    let arrival = tokio::time::timeout(Duration::from_secs(120), peer.read_exact(&mut arrived));
    arrival.await.expect("the member is woken").unwrap();
    peer.write_all(b"k").await.unwrap();
    assert!(arrived == message && answer.await.unwrap() == b"k");
}

#[tokio::test]
async fn no_write_or_end_overtakes_a_queued_message_whichever_thread_sends_it() {
    let (home, mut peers, mut sockets) = (Home::start(Handle::current(), 1).unwrap(), Vec::new(), Vec::new());
    for _ in 0..100 {
        let (socket, peer) = socket_and_peer().await;
        sockets.push(socket);
        peers.push(peer);
    }
    for mut socket in sockets {
        let member = async move {
            for byte in (0..200).step_by(2) {
                assert!(socket.queue(|out| out.push(byte)) && !socket.queue(|_| {}));
                poll_fn(|context| socket.poll_write(context, &[byte + 1])).await.unwrap();
            }
            socket.queue(|out| out.push(200))
        };
        home.spawn(member, Vec::new());
    }
    for mut peer in peers {
        let mut arrived = Vec::new();
        peer.read_to_end(&mut arrived).await.unwrap();
        assert_eq!(arrived, Vec::from_iter(0..=200));
    }
}

#[tokio::test]
async fn neither_a_panic_nor_an_endless_member_stops_the_others() {
    let home = Home::start(Handle::current(), 0).unwrap();
    home.spawn(async { panic!("on purpose") }, Vec::new());
    let steps = Arc::new(Mutex::new(0));
    let counted = steps.clone();
    let endless = async move {
        loop {
            take_step().await;
            *counted.lock() += 1;
        }
    };
    home.spawn(endless, Vec::new());
    let (ran, has_run) = oneshot::channel();
    home.spawn(async move { ran.send(*steps.lock()) }, Vec::new());
    assert_eq!(has_run.await, Ok(128));
}

#[tokio::test]
async fn spares_share_a_long_line_and_lose_no_wake_up() {
    let (home, (ran, mut threads)) =
        (Home::start(Handle::current(), 2).unwrap(), tokio::sync::mpsc::unbounded_channel());
    // Each passes a baton to the next, which may be in another thread's batch just then.
    let batons = Arc::new(Vec::from_iter((0..2000).map(|_| tokio::sync::Semaphore::new(1))));
    for own in 0..batons.len() {
        let (batons, ran) = (batons.clone(), ran.clone());
        let member = async move {
            loop {
                batons[own].acquire().await.unwrap().forget();
                batons[(own + 7) % batons.len()].add_permits(1);
                tokio::task::yield_now().await;
                if ran.send(std::thread::current().id()).is_err() {
                    return;
                }
            }
        };
        home.spawn(member, Vec::new());
    }
    let (mut seen, mut steps) = (std::collections::HashSet::new(), 0);
    while steps < 100_000 || seen.len() < 3 {
        seen.insert(
            tokio::time::timeout(Duration::from_secs(60), threads.recv())
                .await
                .expect("no member is left asleep"),
        );
        steps += 1;
    }
}
