//! Measures the log alone: eight nodes on threads of one process, with TLS on loopback and real files.
//!
//! `cargo run --release -p lg-log --example commit -- --rate 50000`

#[path = "../tests/harness/mod.rs"]
mod harness;
#[path = "../tests/harness/real.rs"]
mod real;

use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use harness::{Map, Owned, fence};
use hdrhistogram::Histogram;
use lg_log::Floor;
use lg_mux::Credentials;
use lg_types::Token;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const NODES: u16 = 8;
const TABLETS_PER_NODE: u64 = 8;
const CHECKPOINT_EVERY: u64 = 1000;

#[derive(Clone, Copy, Parser)]
struct Options {
    /// Records a second over all nodes, at random times. Zero sends one at a time to one tablet.
    #[arg(long, default_value_t = 50_000)]
    rate: u64,
    /// The size of each record.
    #[arg(long, default_value_t = 350)]
    bytes: usize,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Ask for authority instead of appending.
    #[arg(long)]
    confirm: bool,
    /// Halfway, freeze one store that owns nothing for this many milliseconds.
    #[arg(long)]
    freeze: Option<u64>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (options, dir, map) = (Options::parse(), tempfile::tempdir().unwrap(), Map::new());
    let credentials = Credentials::from_pem(&Credentials::generate_pem()).unwrap();
    let mut nodes = Vec::new();
    for id in 1..=NODES {
        nodes.push(real::start(id, real::disk(dir.path(), id), &map, &credentials).await);
    }
    real::introduce(&nodes);
    let owners = &nodes[usize::from(options.freeze.is_some())..];
    let count = if options.rate == 0 { 1 } else { owners.len() as u64 * TABLETS_PER_NODE };
    let mut tablets = Vec::new();
    for (id, owner) in (0..count).zip(owners.iter().cycle()) {
        tablets.push((owner, map.take_over(id, &owner.node, "first").await.0));
    }

    let (start, cpu_before, time) = (Instant::now(), cpu_time(), Duration::from_secs(options.seconds));
    let gap = (options.rate > 0).then(|| Duration::from_secs(count).div_f64(options.rate as f64));
    let spawn = |(owner, owned): (&real::Running, Owned)| {
        owner.runtime.spawn(load(owned, options, gap, start + time))
    };
    let loads: Vec<_> = tablets.into_iter().map(spawn).collect();
    if let Some(millis) = options.freeze {
        sleep(time / 2).await;
        nodes[0].runtime.spawn(async move { std::thread::sleep(Duration::from_millis(millis)) });
    }
    let mut all = Histogram::<u64>::new(3).unwrap();
    for load in loads {
        all += load.await.unwrap();
    }
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| all.value_at_quantile(quantile));
    println!(
        "{:.0}/s; p50 {p50} µs, p99 {p99}, p99.9 {p999}, max {}; {:.1} µs of CPU each, on all nodes together",
        all.len() as f64 / start.elapsed().as_secs_f64(),
        all.max(),
        (cpu_time() - cpu_before).as_micros() as f64 / all.len() as f64,
    );
    let (successor, start) = (&nodes[nodes.len() - 1].node, Instant::now());
    let recovered = successor.logs.recover(&map.assign(0, successor), |_| ()).await.unwrap();
    let bytes: usize = recovered.payloads.iter().map(|(_, payload)| payload.len()).sum();
    println!("one log of {:.1} MB sealed and read in {:.1?}", bytes as f64 / 1e6, start.elapsed());
    nodes.into_iter().for_each(real::Running::kill);
}

/// Loads one tablet, and returns the microseconds that each request took.
async fn load(owned: Owned, options: Options, gap: Option<Duration>, end: Instant) -> Histogram<u64> {
    let (sender, mut sent) = mpsc::unbounded_channel();
    let (mut watched, payload) = (owned.clone(), Bytes::from(vec![7; options.bytes]));
    let send = async move {
        let (mut owned, mut due, mut token) = (owned, Instant::now(), 0);
        while due < end {
            token += 1;
            let number = match options.confirm {
                true => owned.log.confirm().0,
                false => {
                    owned.log.append(payload.clone(), &[fence(&fastrand::u64(..).to_be_bytes(), token)]).0
                }
            };
            sender.send((number, Instant::now())).unwrap();
            if token % CHECKPOINT_EVERY == 0 && !options.confirm {
                owned.log.trim(owned.progress.borrow().saved);
                owned.log.append_with_floor(Bytes::new(), Floor { below: Token(token), except: Vec::new() });
            }
            match gap {
                Some(gap) => due += gap.mul_f64(-(1.0 - fastrand::f64()).ln()),
                None => due = reached(&mut owned, options, number).await,
            }
            if due > Instant::now() {
                sleep_until(due).await;
            }
        }
    };
    let measure = async {
        let mut micros = Histogram::new(3).unwrap();
        while let Some((number, at)) = sent.recv().await {
            micros.record((reached(&mut watched, options, number).await - at).as_micros() as u64).unwrap();
        }
        micros
    };
    tokio::join!(send, measure).1
}

async fn reached(owned: &mut Owned, options: Options, number: u64) -> Instant {
    let done = |progress: &lg_log::Progress| {
        number <= if options.confirm { progress.confirmed.0 } else { progress.saved.0 }
    };
    owned.until(done).await.unwrap();
    Instant::now()
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}
