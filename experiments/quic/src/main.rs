//! A peer for `leasegrid lab flood --program`, over QUIC with stream priorities and no budget.
//!
//! It keeps the timetable of the lab's own peer. `QUIC_BBR=1` replaces cubic.

use std::cell::RefCell;
use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::pem::PemObject;
use quinn::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use quinn::{ClientConfig, Connection, Endpoint, ServerConfig, TokioRuntime, TransportConfig};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{Instant, interval_at, sleep_until};

const CONNECT: Duration = Duration::from_millis(500);
const IDLE: Duration = Duration::from_millis(1500);
const GRACE: Duration = Duration::from_secs(3);
const RENEW_EVERY: Duration = Duration::from_millis(25);
static BATCH: [u8; 64 << 10] = [0; 64 << 10];

#[derive(Parser)]
struct Options {
    #[arg(long)]
    id: usize,
    #[arg(long, value_delimiter = ',')]
    peers: Vec<SocketAddr>,
    #[arg(long)]
    pattern: String,
    #[arg(long)]
    hubs: usize,
    #[arg(long)]
    streams: usize,
    #[arg(long)]
    credentials: PathBuf,
    #[arg(long)]
    start: u64,
    #[arg(long)]
    seconds: u64,
}

struct Run {
    options: Options,
    start: Instant,
    flood: Instant,
    end: Instant,
    /// Idle, then loaded, in microseconds. `u32::MAX` is unanswered.
    latencies: RefCell<[Vec<u32>; 2]>,
    bytes_received: RefCell<u64>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    let endpoint = endpoint(&options)?;
    let start = SystemTime::UNIX_EPOCH + Duration::from_millis(options.start);
    let start = Instant::now() + start.duration_since(SystemTime::now())?;
    let flood = start + CONNECT + IDLE;
    let end = flood + Duration::from_secs(options.seconds);
    let (latencies, bytes_received) = Default::default();
    let run = Rc::new(Run { options, start, flood, end, latencies, bytes_received });
    let tasks = LocalSet::new();
    tasks.spawn_local(dial(run.clone(), endpoint.clone()));
    tasks.spawn_local(accept(run.clone(), endpoint));
    tasks.run_until(sleep_until(end + GRACE)).await;
    let ([idle, loaded], bytes) = (run.latencies.take(), run.bytes_received.take());
    println!("{}", serde_json::json!({ "idle": idle, "loaded": loaded, "bytes_received": bytes }));
    Ok(())
}

fn endpoint(options: &Options) -> Result<Endpoint> {
    let mut transport = TransportConfig::default();
    // A full send window blocks every stream alike, so it must exceed the streams' own windows.
    transport.stream_receive_window((1u32 << 20).into()).send_window(1 << 30);
    if std::env::var_os("QUIC_BBR").is_some() {
        transport.congestion_controller_factory(Arc::new(quinn::congestion::BbrConfig::default()));
    }
    let (transport, pem) = (Arc::new(transport), std::fs::read(&options.credentials)?);
    let certificates = CertificateDer::pem_slice_iter(&pem).collect::<Result<Vec<_>, _>>()?;
    let mut roots = RootCertStore::empty();
    roots.add(certificates[0].clone())?;
    let key = PrivateKeyDer::from_pem_slice(&pem)?;
    let mut server = ServerConfig::with_single_cert(certificates[1..].to_vec(), key)?;
    let mut client = ClientConfig::with_root_certificates(Arc::new(roots))?;
    server.transport_config(transport.clone());
    client.transport_config(transport);
    let socket = UdpSocket::bind(options.peers[options.id - 1])?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    let mut endpoint = Endpoint::new(Default::default(), Some(server), socket, Arc::new(TokioRuntime))?;
    endpoint.set_default_client_config(client);
    Ok(endpoint)
}

/// The later peer of each pair dials.
async fn dial(run: Rc<Run>, endpoint: Endpoint) -> Result<()> {
    let Options { id, hubs, pattern, peers, .. } = &run.options;
    sleep_until(run.start).await;
    for address in &peers[..if pattern == "all-to-all" {
        id - 1
    } else if id > hubs {
        *hubs
    } else {
        0
    }] {
        let (run, connecting) = (run.clone(), endpoint.connect(*address, "node.leasegrid.invalid")?);
        spawn_local(async { link(run, connecting.await?).await });
    }
    Ok(())
}

async fn accept(run: Rc<Run>, endpoint: Endpoint) {
    while let Some(incoming) = endpoint.accept().await {
        let run = run.clone();
        spawn_local(async { link(run, incoming.await?).await });
    }
}

async fn link(run: Rc<Run>, connection: Connection) -> Result<()> {
    let Options { id, hubs, pattern, streams, .. } = &run.options;
    if pattern == "all-to-all" || id > hubs {
        spawn_local(renew(run.clone(), connection.clone()));
    }
    if pattern == "all-to-all" || (id <= hubs) == (pattern == "fan-out") {
        (0..*streams).for_each(|_| drop(spawn_local(send(run.clone(), connection.clone()))));
    }
    spawn_local(answer(connection.clone()));
    loop {
        let (run, mut stream) = (run.clone(), connection.accept_uni().await?);
        spawn_local(async move {
            while let Ok(Some(chunk)) = stream.read_chunk(usize::MAX, true).await
                && Instant::now() < run.end
            {
                *run.bytes_received.borrow_mut() += chunk.bytes.len() as u64;
            }
            // Dropping the stream would make the sender stop, as the end of the lab's own does.
        });
    }
}

async fn send(run: Rc<Run>, connection: Connection) -> Result<()> {
    sleep_until(run.flood).await;
    let mut stream = connection.open_uni().await?;
    loop {
        stream.write_chunk(Bytes::from_static(&BATCH)).await?;
    }
}

async fn answer(connection: Connection) -> Result<()> {
    let (mut replies, mut requests) = connection.accept_bi().await?;
    replies.set_priority(1)?;
    loop {
        requests.read_exact(&mut [0; 32]).await?;
        replies.write_all(&[0]).await?;
    }
}

/// Renews on schedule whether or not earlier renewals were answered, timing each from when it was due.
async fn renew(run: Rc<Run>, connection: Connection) -> Result<()> {
    let (mut requests, mut replies) = connection.open_bi().await?;
    requests.set_priority(1)?;
    let first = run.start + CONNECT + RENEW_EVERY.mul_f64(fastrand::f64());
    let mut slots = Vec::new();
    for due in (0..).map(|count| first + RENEW_EVERY * count).take_while(|due| *due < run.end) {
        let phase = usize::from(due >= run.flood);
        let latencies = &mut run.latencies.borrow_mut()[phase];
        slots.push((due, phase, latencies.len()));
        latencies.push(u32::MAX);
    }
    let count = slots.len();
    spawn_local(async move {
        let mut schedule = interval_at(first, RENEW_EVERY);
        for _ in 0..count {
            schedule.tick().await;
            requests.write_all(&[0; 32]).await?;
        }
        anyhow::Ok(())
    });
    for (due, phase, index) in slots {
        replies.read_exact(&mut [0]).await?;
        run.latencies.borrow_mut()[phase][index] = due.elapsed().as_micros() as u32;
    }
    Ok(())
}
