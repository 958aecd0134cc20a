//! One process of a flood: the real transport, with endless streams and renewals in place of a database.
//!
//! All peers follow one timetable: connect, renew on idle links, then renew while the streams run.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use lg_mux::{Call, Credentials, Lane, Net, Open};
use lg_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::time::{Instant, interval_at, sleep_until};

use crate::figures::Latencies;

pub const CONNECT: Duration = Duration::from_millis(500);
pub const IDLE: Duration = Duration::from_millis(1500);
/// A renewal that is still unanswered this long after the end has outlasted its lease.
const GRACE: Duration = Duration::from_secs(3);
const RENEW_EVERY: Duration = Duration::from_millis(25);
static BATCH: [u8; 64 << 10] = [0; 64 << 10];

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Pattern {
    /// Every worker sends to every other
    AllToAll,
    /// Every worker sends to one more node
    Incast,
    /// One more node sends to every worker
    FanOut,
}

#[derive(Debug, clap::Args)]
pub struct Options {
    /// This peer's place in --peers, from 1
    #[arg(long)]
    id: u16,
    /// Every peer's address. The hubs come first.
    #[arg(long, value_delimiter = ',')]
    peers: Vec<SocketAddr>,
    #[arg(long)]
    pattern: Pattern,
    /// How many peers an incast goes to, or a fan-out comes from
    #[arg(long, default_value_t = 1)]
    hubs: u16,
    /// Streams to each receiver
    #[arg(long, default_value_t = 4)]
    streams: usize,
    /// The cluster's credentials, as `leasegrid init` writes them
    #[arg(long)]
    credentials: PathBuf,
    /// When the timetable starts, in milliseconds since 1970
    #[arg(long)]
    start: u64,
    #[arg(long)]
    seconds: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    pub idle: Latencies,
    pub loaded: Latencies,
    pub bytes_received: u64,
}

#[derive(Serialize, Deserialize)]
struct Renew([u8; 32]);

impl Call for Renew {
    const METHOD: u16 = 0x001;
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
struct Shuffle;

impl Open for Shuffle {
    const METHOD: u16 = 0x002;
}

pub async fn run(options: Options) -> Result<Outcome> {
    let Options { id, hubs, pattern, .. } = options;
    let own = options.peers.get(usize::from(id).wrapping_sub(1)).context("--id is not a place in --peers")?;
    let credentials = Credentials::from_pem(&std::fs::read_to_string(&options.credentials)?)?;
    let net = Net::listen(NodeId(id), TcpListener::bind(own).await?, &credentials);
    (1..).zip(&options.peers).for_each(|(id, address)| net.set_address(NodeId(id), address.to_string()));

    let start = SystemTime::UNIX_EPOCH + Duration::from_millis(options.start);
    let start = Instant::now() + start.duration_since(SystemTime::now()).context("--start has passed")?;
    let (flood, outcome) = (start + CONNECT + IDLE, Arc::new(Mutex::new(Outcome::default())));
    let end = flood + Duration::from_secs(options.seconds);
    serve(&net, outcome.clone(), end);

    let is_hub = id <= hubs;
    let linked = |other: &u16| *other != id && (pattern == Pattern::AllToAll || (*other <= hubs) != is_hub);
    for other in (1..=options.peers.len() as u16).filter(linked).map(NodeId) {
        if pattern == Pattern::AllToAll || !is_hub {
            tokio::spawn(renew(net.clone(), other, outcome.clone(), [start, flood, end]));
        }
        if pattern == Pattern::AllToAll || is_hub == (pattern == Pattern::FanOut) {
            (0..options.streams).for_each(|_| drop(tokio::spawn(send(net.clone(), other, flood))));
        }
    }
    // The streams stop at the end, and renewals still under way get their chance.
    sleep_until(end + GRACE).await;
    Ok(std::mem::take(&mut outcome.lock()))
}

fn serve(net: &Net, outcome: Arc<Mutex<Outcome>>, end: Instant) {
    net.serve::<Renew>(|_, _, responder| responder.reply(&()));
    net.accept::<Shuffle>(move |_, _, _, mut receiver| {
        let outcome = outcome.clone();
        tokio::spawn(async move {
            while let Ok(Some(batch)) = receiver.recv().await
                && Instant::now() < end
            {
                outcome.lock().bytes_received += batch.len() as u64;
            }
        });
    });
}

async fn send(net: Net, to: NodeId, from: Instant) {
    sleep_until(from).await;
    let (mut sender, _) = net.open(to, Lane::Exchange, &Shuffle);
    while sender.send(Bytes::from_static(&BATCH)).await.is_ok() {}
}

/// Renews on schedule whether or not earlier renewals were answered, timing each from when it was due.
async fn renew(net: Net, owner: NodeId, outcome: Arc<Mutex<Outcome>>, [start, flood, end]: [Instant; 3]) {
    let mut schedule = interval_at(start + RENEW_EVERY.mul_f64(fastrand::f64()), RENEW_EVERY);
    while let due = schedule.tick().await
        && due < end
    {
        let phase: fn(&mut Outcome) -> &mut Latencies =
            if due < flood { |all| &mut all.idle } else { |all| &mut all.loaded };
        let request = (due >= start + CONNECT).then(|| phase(&mut outcome.lock()).begin());
        let outcome = outcome.clone();
        net.call_then(owner, Lane::Lease, &Renew([0; 32]), move |reply| {
            if let (Ok(()), Some(request)) = (reply, request) {
                phase(&mut outcome.lock()).answer(request, due.elapsed());
            }
        });
    }
}
