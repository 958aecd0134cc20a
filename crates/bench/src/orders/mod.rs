//! What an order service asks beside the main job: serial keys, indexes, small joins and a queue.
//!
//! Each kind of work runs by itself, in a closed loop. The first wrong answer ends the run.

mod data;
mod owners;
mod work;

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use fastrand::Rng;
use futures::future::try_join_all;
use hdrhistogram::Histogram;
use lg_client::{Client, Url};
use lg_types::say;
use tokio::sync::watch;

use crate::main_job::saved_nothing;
use data::Shop;
use owners::Owners;
use work::{Clerk, Work};

#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// The nodes to connect to.
    #[arg(long, required = true, value_delimiter = ',', env = "LEASEGRID_URL", hide_env_values = true)]
    url: Vec<Url>,
    /// The kinds of work to measure. By default, all that PostgreSQL can do too.
    #[arg(long, value_delimiter = ',')]
    work: Vec<Work>,
    /// Each kind is measured with each of these numbers of connections, but for the queue and the batch.
    #[arg(long, value_delimiter = ',', default_value = "64,256", value_parser = clap::value_parser!(u32).range(1..))]
    clients: Vec<u32>,
    /// Connections that work on the queue.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..))]
    workers: u32,
    /// Connections that send batches.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    batchers: u32,
    /// How long each measurement lasts.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    seconds: u32,
    /// Seconds of unmeasured traffic before each measurement.
    #[arg(long, default_value_t = 2)]
    warmup: u32,
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1_000..=200_000_000))]
    orders: u64,
    /// Decides the data. Random by default.
    #[arg(long)]
    seed: Option<u64>,
    /// Keep the tables of an earlier run, with their size and seed, instead of loading fresh ones.
    #[arg(long)]
    reuse: bool,
    /// Print each measurement as a line of JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Debug, serde::Serialize)]
struct Measurement {
    work: Work,
    clients: u32,
    per_second: f64,
    p50_ms: f64,
    p99_ms: f64,
    /// Requests that were refused with nothing saved. They do not count in the rate.
    refused: u64,
}

impl fmt::Display for Measurement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Measurement { work, clients, per_second, p50_ms, p99_ms, refused } = self;
        let work = work.to_possible_value().expect("none is hidden");
        write!(f, "{:<10} {clients:>4} clients {per_second:>9.1} a second, ", work.get_name())?;
        write!(f, "p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, {refused} refused")
    }
}

/// What one connection did.
struct Shift {
    micros: Histogram<u32>,
    /// Of the requests that were measured.
    busy: Duration,
    added: u64,
    refused: u64,
}

/// Loads, and then prints each measurement once its answers have been checked.
pub async fn run(options: Options) -> Result<()> {
    let threads = std::thread::available_parallelism()?.get().div_ceil(4);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let outcome = runtime.spawn(measure_all(options)).await;
    runtime.shutdown_background();
    outcome?
}

async fn measure_all(options: Options) -> Result<()> {
    let mut client = Client::connect(&options.url[0]).await?;
    let shop = if options.reuse {
        Shop::describe(&mut client).await?
    } else {
        let shop =
            Shop { seed: options.seed.unwrap_or_else(|| fastrand::u64(..1 << 32)), orders: options.orders };
        shop.load(&mut client).await?;
        shop
    };
    let recent = Arc::new(work::recent_orders(shop));
    let portable: Vec<_> = Work::value_variants().iter().copied().filter(|work| !work.is_leased()).collect();
    let owners = watch::Sender::default();
    for &work in if options.work.is_empty() { &portable } else { &options.work } {
        let counts = match work {
            Work::Queue => vec![options.workers],
            Work::Batch => vec![options.batchers],
            _ => options.clients.clone(),
        };
        for clients in counts {
            let connect = |url: &Url| {
                let (url, recent, owners) = (url.clone(), recent.clone(), owners.subscribe());
                let nodes = if work == Work::LeaseDirect { options.url.clone() } else { Vec::new() };
                let connected = tokio::spawn(async move {
                    let to_nodes = try_join_all(nodes.iter().map(Client::connect)).await?;
                    let client = Client::connect(&url).await?;
                    anyhow::Ok(Clerk { client, to_nodes, owners, rng: Rng::new(), shop, recent, last_id: 0 })
                });
                async { connected.await? }
            };
            let connects: Vec<_> = options.url.iter().cycle().take(clients as usize).map(connect).collect();
            let clerks = try_join_all(connects).await?;
            let measured = tokio::select! {
                measured = measure(&options, &mut client, work, clerks) => measured,
                Err(error) = follow_owners(&options.url, &owners), if work == Work::LeaseDirect => Err(error),
            };
            let measured = measured.with_context(|| format!("{work:?} with {clients} clients"))?;
            say(if options.json { serde_json::to_string(&measured)? } else { measured.to_string() })?;
        }
    }
    Ok(())
}

async fn measure(
    options: &Options,
    client: &mut Client,
    work: Work,
    clerks: Vec<Clerk>,
) -> Result<Measurement> {
    let (shop, clients) = (clerks[0].shop, clerks.len() as u32);
    if work == Work::Queue {
        shop.load_jobs(client).await?;
    }
    let before = tally(client, work, shop).await?;
    let start = Instant::now() + Duration::from_secs(options.warmup.into());
    let end = start + Duration::from_secs(options.seconds.into());
    let shifts = clerks.into_iter().map(|clerk| tokio::spawn(work_shift(clerk, work, start, end)));
    let shifts = try_join_all(shifts.map(|shift| async { shift.await? })).await?;

    let (rise, acknowledged) =
        (tally(client, work, shop).await? - before, shifts.iter().map(|shift| i128::from(shift.added)).sum());
    ensure!(rise == acknowledged, "the tables' total rose by {rise}, but {acknowledged} was acknowledged");
    if let Some((table, condition)) = work.indexed(shop) {
        let indexed = client.run(&format!("SELECT id FROM {table} WHERE {condition}")).await?.rows.len();
        let count = format!("SELECT count(*) FROM {table} WHERE ({condition})::int = 1");
        let scanned: usize = client.run(&count).await?.only_row()?.get(0)?;
        ensure!(
            indexed == scanned,
            "{table} has {scanned} rows with {condition}, and its index has {indexed}"
        );
    }

    let mut micros = Histogram::<u32>::new(3)?;
    shifts.iter().try_for_each(|shift| micros.add(&shift.micros))?;
    ensure!(!micros.is_empty(), "no request was measured: try more --orders or less --warmup");
    let busy = shifts.iter().map(|shift| shift.busy.as_secs_f64()).sum::<f64>() / f64::from(clients);
    Ok(Measurement {
        work,
        clients,
        per_second: micros.len() as f64 / busy,
        p50_ms: micros.value_at_quantile(0.5) as f64 / 1e3,
        p99_ms: micros.value_at_quantile(0.99) as f64 / 1e3,
        refused: shifts.iter().map(|shift| shift.refused).sum(),
    })
}

async fn follow_owners(urls: &[Url], owners: &watch::Sender<Owners>) -> Result<()> {
    let mut client = Client::connect(&urls[0]).await?;
    loop {
        owners.send_replace(Owners::read(&mut client, urls).await?);
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

async fn tally(client: &mut Client, work: Work, shop: Shop) -> Result<i128> {
    let Some(sum) = work.tally(shop) else { return Ok(0) };
    Ok(client.run(&format!("SELECT coalesce(({sum}), 0)")).await?.only_row()?.get(0)?)
}

/// Measures the requests that end after `start`, and begins none after `end`.
async fn work_shift(mut clerk: Clerk, work: Work, start: Instant, end: Instant) -> Result<Shift> {
    let mut shift = Shift { micros: Histogram::new(3)?, busy: Duration::ZERO, added: 0, refused: 0 };
    let mut began = Instant::now();
    while began < end {
        let served = clerk.serve(work).await;
        let is_served = match served {
            Ok(None) => break,
            Ok(Some(added)) => {
                shift.added += added;
                true
            }
            Err(error) if error.downcast_ref().is_some_and(saved_nothing) => {
                for client in clerk.to_nodes.iter_mut().chain([&mut clerk.client]) {
                    client.run(if work.is_leased() { "SELECT lease_release()" } else { "ROLLBACK" }).await?;
                }
                shift.refused += 1;
                false
            }
            Err(error) => return Err(error),
        };
        let ended = Instant::now();
        if ended > start {
            shift.busy += ended - began;
            if is_served {
                shift.micros.record((ended - began).as_micros() as u64)?;
            }
        }
        began = ended;
    }
    Ok(shift)
}
