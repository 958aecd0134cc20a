//! Measures connections that each send a request as soon as the last is answered.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use hdrhistogram::Histogram;
use lg_client::Client;

use crate::main_job::saved_nothing;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Period {
    /// How long each measurement lasts.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    seconds: u32,
    /// Seconds of unmeasured traffic before each measurement.
    #[arg(long, default_value_t = 2)]
    warmup: u32,
}

pub trait Worker: Send + 'static {
    /// What one request added to the tally, or `None` if no work is left.
    fn serve(&mut self) -> impl Future<Output = Result<Option<u64>>> + Send;
    /// After a request that was refused.
    fn recover(&mut self) -> impl Future<Output = Result<()>> + Send;
}

#[derive(Debug, serde::Serialize)]
pub struct Measurement {
    work: String,
    clients: usize,
    per_second: f64,
    p50_ms: f64,
    p99_ms: f64,
    /// Requests that were refused with nothing saved. They do not count in the rate.
    refused: u64,
}

impl fmt::Display for Measurement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Measurement { work, clients, per_second, p50_ms, p99_ms, refused } = self;
        write!(f, "{work:<10} {clients:>4} clients {per_second:>9.1} a second, ")?;
        write!(f, "p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, {refused} refused")
    }
}

impl Measurement {
    pub fn print(&self, as_json: bool) -> Result<()> {
        Ok(lg_types::say(if as_json { serde_json::to_string(self)? } else { self.to_string() })?)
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

/// Runs `work` on a quarter of the cores.
pub async fn on_own_threads(work: impl Future<Output = Result<()>> + Send + 'static) -> Result<()> {
    let threads = std::thread::available_parallelism()?.get().div_ceil(4);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let outcome = runtime.spawn(work).await;
    runtime.shutdown_background();
    outcome?
}

/// Fails unless the result of the query `tally` rises by just what the workers were told that they had added.
pub async fn measure(
    work: &str,
    workers: Vec<impl Worker>,
    period: Period,
    (client, tally): (&mut Client, Option<&str>),
) -> Result<Measurement> {
    let (clients, before) = (workers.len(), total(client, tally).await?);
    let start = Instant::now() + Duration::from_secs(period.warmup.into());
    let end = start + Duration::from_secs(period.seconds.into());
    let shifts = workers.into_iter().map(|worker| tokio::spawn(work_shift(worker, start, end)));
    let shifts = try_join_all(shifts.map(|shift| async { shift.await? })).await?;

    let (rise, acknowledged) =
        (total(client, tally).await? - before, shifts.iter().map(|shift| i128::from(shift.added)).sum());
    ensure!(rise == acknowledged, "the tables' total rose by {rise}, but {acknowledged} was acknowledged");

    let mut micros = Histogram::<u32>::new(3)?;
    shifts.iter().try_for_each(|shift| micros.add(&shift.micros))?;
    ensure!(!micros.is_empty(), "no request was measured: try more data or less --warmup");
    let busy = shifts.iter().map(|shift| shift.busy.as_secs_f64()).sum::<f64>() / clients as f64;
    Ok(Measurement {
        work: work.into(),
        clients,
        per_second: micros.len() as f64 / busy,
        p50_ms: micros.value_at_quantile(0.5) as f64 / 1e3,
        p99_ms: micros.value_at_quantile(0.99) as f64 / 1e3,
        refused: shifts.iter().map(|shift| shift.refused).sum(),
    })
}

async fn total(client: &mut Client, tally: Option<&str>) -> Result<i128> {
    let Some(sum) = tally else { return Ok(0) };
    Ok(client.run(&format!("SELECT coalesce(({sum}), 0)")).await?.only_row()?.get(0)?)
}

/// Measures the requests that end after `start`, and begins none after `end`.
async fn work_shift(mut worker: impl Worker, start: Instant, end: Instant) -> Result<Shift> {
    let mut shift = Shift { micros: Histogram::new(3)?, busy: Duration::ZERO, added: 0, refused: 0 };
    let mut began = Instant::now();
    while began < end {
        let is_served = match worker.serve().await {
            Ok(None) => break,
            Ok(Some(added)) => {
                shift.added += added;
                true
            }
            Err(error) if error.downcast_ref().is_some_and(saved_nothing) => {
                worker.recover().await?;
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
