//! Measures small calls among eight nodes on loopback, each on its own thread as in a real node.
//!
//! `cargo run --release -p lg-mux --example calls -- [CALLERS_A_NODE]`

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lg_mux::{Call, Credentials, Lane, Net};
use lg_types::NodeId;

const NODES: u16 = 8;
const SECONDS: u64 = 3;

#[derive(serde::Serialize, serde::Deserialize)]
struct Echo(Bytes);

impl Call for Echo {
    const METHOD: u16 = 1;
    type Reply = Bytes;
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let callers: u64 = std::env::args().nth(1).map_or(Ok(64), |text| text.parse())?;
    let credentials = Credentials::from_pem(&Credentials::generate_pem())?;
    let listeners = (0..NODES).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let addresses = listeners.iter().map(TcpListener::local_addr).collect::<Result<Vec<_>, _>>()?;
    let calls = Arc::new(AtomicU64::new(0));
    for (id, listener) in (1..).zip(listeners) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let entered = runtime.enter();
        listener.set_nonblocking(true)?;
        let net = Net::listen(NodeId(id), listener.try_into()?, &credentials);
        net.serve::<Echo>(|_, Echo(bytes), responder| responder.reply(&bytes));
        (1..).zip(&addresses).for_each(|(id, address)| net.set_address(NodeId(id), address.to_string()));
        (0..callers).for_each(|_| drop(tokio::spawn(call_forever(net.clone(), calls.clone()))));
        drop(entered);
        std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    }
    std::thread::sleep(Duration::from_secs(1));
    let before = calls.load(Relaxed);
    std::thread::sleep(Duration::from_secs(SECONDS));
    let rate = (calls.load(Relaxed) - before) / SECONDS;
    println!("{rate} calls a second; each takes {} µs", callers * u64::from(NODES) * 1_000_000 / rate.max(1));
    Ok(())
}

async fn call_forever(net: Net, calls: Arc<AtomicU64>) {
    let request = Echo(Bytes::from_static(&[0; 200]));
    loop {
        for _ in 0..16 {
            let other = NodeId((net.id().0 - 1 + fastrand::u16(1..NODES)) % NODES + 1);
            net.call(other, Lane::Commit, &request).await.expect("no node fails");
        }
        calls.fetch_add(16, Relaxed);
    }
}
