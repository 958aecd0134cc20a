//! The analysts' join, and the invariants that its answer must satisfy.
//!
//! It audits scans against manifests. That compares text from both sides, so both must be shuffled whole.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use indicatif::ProgressBar;
use lg_client::Client;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::data::{REGIONS, SCANS_PER_SHIPMENT};
use super::driver::PASSING;
use super::orders::saved_nothing;
use super::report::InPlace;
use super::{JoinsAlone, Shared, progress_bar};

const JOIN: &str = "SELECT c.region,
        count(e.seq) AS scans,
        sum(CASE WHEN strpos(s.manifest, e.parcel) > 0 THEN 1 ELSE 0 END) AS on_manifest,
        sum(CASE WHEN e.seq > 1 THEN 0 ELSE 1 END) AS shipments,
        sum(CASE WHEN e.seq > 1 THEN 0 ELSE s.version END) AS versions,
        sum(CASE WHEN e.seq > 1 THEN 0 ELSE s.balance_cents END) AS balance_cents
    FROM bench_shipments s
    JOIN bench_customers c ON c.id = s.customer_id
    LEFT JOIN bench_events e ON e.shipment_id = s.id";

fn join_text(job: &Shared) -> String {
    format!("{JOIN}{}\n    GROUP BY c.region", job.data.without_history())
}

/// How long each join took; `None` for one that failed.
pub type JoinTimes = Vec<Option<Duration>>;

pub struct Analysts {
    times: watch::Receiver<JoinTimes>,
    _running: JoinSet<()>,
}

impl Analysts {
    pub fn start(job: &Arc<Shared>) -> Analysts {
        let (record, times) = watch::channel(JoinTimes::new());
        let mut running = JoinSet::new();
        for analyst in 0..job.options.analysts as usize {
            running.spawn(back_to_back(job.clone(), analyst, record.clone()));
        }
        Analysts { times, _running: running }
    }

    /// Returns at once if there are no analysts.
    pub async fn first_result(&self) {
        let _ = self.times.clone().wait_for(|times| !times.is_empty()).await;
    }

    /// Unfinished joins are cancelled and left out.
    pub async fn stop(self) -> JoinTimes {
        self.times.borrow().clone()
    }
}

async fn back_to_back(job: Arc<Shared>, mut node: usize, record: watch::Sender<JoinTimes>) {
    loop {
        let time = async { join(&job, &mut job.connect(&mut node).await?).await }.await;
        record.send_modify(|times| times.push(time.as_ref().ok().copied()));
        if let Err(error) = time {
            let passing = saved_nothing(&error) || PASSING.contains(&error.state);
            job.ledger.check(passing, || format!("a join failed with {error}"));
            sleep(Duration::from_millis(100)).await;
        }
        node += 1;
    }
}

/// Joins of each analyst in one timing.
const TIMED: u32 = 3;

/// The first join warms the caches and tells how much is shuffled; the next three are timed.
/// It waits for nothing, so that the first trial still meets whatever loading has left to do.
pub async fn alone(job: &Shared) -> Result<JoinsAlone> {
    let progress = progress_bar("joins alone", 1 + u64::from(TIMED));
    let mut client = job.connect(&mut 0).await?;
    set_workers(job, &mut client).await?;
    let [shuffled_bytes, wire_bytes, workers] =
        shuffle_of(job, &mut client).await.context("the first join")?;
    progress.inc(1);
    let seconds = time_alone(job, &progress).await?;
    progress.finish_and_clear();
    Ok(JoinsAlone { seconds, shuffled_bytes, wire_bytes, workers, in_place: None })
}

/// Runs the join for its bytes before and after encoding, and its workers.
async fn shuffle_of(job: &Shared, client: &mut Client) -> lg_types::Result<[Option<u64>; 3]> {
    let plan = client.run(&format!("EXPLAIN ANALYZE {}", join_text(job))).await?;
    let summary = plan.rows.iter().find_map(|row| row.text(0)?.trim().strip_prefix("Shuffled: "));
    let mut figures =
        summary.into_iter().flat_map(str::split_whitespace).filter_map(|word| word.parse().ok());
    Ok(std::array::from_fn(|_| figures.next()))
}

/// One join as the planner would have it. That is not the main job's, so its figures stand apart.
async fn in_place(job: &Shared) -> Result<Option<InPlace>> {
    let mut client = job.connect(&mut 0).await?;
    client.run(&format!("SET leasegrid.workers = {}", job.options.workers)).await?;
    let started = Instant::now();
    let [_, wire_bytes, _] = shuffle_of(job, &mut client).await?;
    Ok(wire_bytes.map(|wire_bytes| InPlace { seconds: started.elapsed().as_secs_f64(), wire_bytes }))
}

/// Times the joins again after the trials, while the cluster settles. The quickest timing counts, the `first`
/// included, so that neither loading nor the trials' newer rows flatter the speed beside updates.
pub async fn settled(job: &Shared, first: JoinsAlone) -> Result<JoinsAlone> {
    let (progress, mut timings) = (progress_bar("joins alone, again", 0), Vec::new());
    while !has_settled(&timings) {
        progress.inc_length(TIMED.into());
        timings.push(time_alone(job, &progress).await?);
    }
    progress.finish_and_clear();
    Ok(JoinsAlone {
        seconds: timings.into_iter().fold(first.seconds, f64::min),
        in_place: in_place(job).await?,
        ..first
    })
}

/// Neither of the last two timings is 5% quicker than every one before them.
fn has_settled(timings: &[f64]) -> bool {
    let least = |timings: &[f64]| timings.iter().copied().fold(f64::INFINITY, f64::min);
    timings.split_last_chunk::<2>().is_some_and(|(earlier, last)| least(last) >= 0.95 * least(earlier))
}

/// The mean, in seconds.
async fn time_alone(job: &Shared, progress: &ProgressBar) -> Result<f64> {
    let analysts = (0..job.options.analysts as usize).map(async |mut node| {
        let (mut client, mut total) = (job.connect(&mut node).await?, Duration::ZERO);
        for _ in 0..TIMED {
            total += join(job, &mut client).await?;
            progress.inc(1);
        }
        anyhow::Ok(total / TIMED)
    });
    Ok((try_join_all(analysts).await?.iter().sum::<Duration>() / job.options.analysts).as_secs_f64())
}

/// The main job shuffles both sides. PostgreSQL and releases before 0.6.0 lack the setting for that.
async fn set_workers(job: &Shared, client: &mut Client) -> lg_types::Result<()> {
    let name = "'leasegrid.joins_in_place'";
    let both_sides =
        format!("SELECT set_config({name}, 'off', false) WHERE current_setting({name}, true) = 'on'");
    client.run(&format!("{both_sides}; SET leasegrid.workers = {}", job.options.workers)).await.map(drop)
}

/// Runs the join and checks its answer.
pub async fn join(job: &Shared, client: &mut Client) -> lg_types::Result<Duration> {
    let ledger = &job.ledger;
    set_workers(job, client).await?;
    let (started, least_shipments, least_versions) =
        (Instant::now(), ledger.count.low(), ledger.versions.low());
    let rows = client.run(&join_text(job)).await?.rows;
    let time = started.elapsed();
    job.assistants.catch_up().await;
    let (mut unseen, mut shipments, mut versions, mut balance) = (job.scans_by_region, 0, 0, 0);
    for row in &rows {
        let (region, scans, on_manifest): (usize, u64, u64) = (row.get(0)?, row.get(1)?, row.get(2)?);
        let expected = unseen.get_mut(region).map(std::mem::take);
        ledger.check(expected == Some(scans) && on_manifest == scans, || {
            format!("missing or duplicate rows: a join found {scans} scans in region {region}, {on_manifest} of them on manifests, not {expected:?}")
        });
        shipments += row.get::<u64>(3)?;
        versions += row.get::<u64>(4)?;
        balance += row.get::<i64>(5)?;
    }
    ledger.check(unseen == [0; REGIONS as usize], || format!("a join left out regions: {unseen:?}"));
    ledger.check(balance == 0, || format!("a join saw part of a transfer: the balances add up to {balance}"));
    ledger.check_between("a join's count of shipments", shipments, least_shipments, ledger.count.high());
    ledger.check_between("a join's sum of versions", versions, least_versions, ledger.versions.high());
    Ok(time)
}

pub fn scans_by_region(data: super::Tidewater) -> [u64; REGIONS as usize] {
    let mut scans = [0; REGIONS as usize];
    (1..=data.shipments)
        .for_each(|id| scans[data.region_of(data.customer_of(id)) as usize] += SCANS_PER_SHIPMENT);
    scans
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timing_goes_on_while_joins_get_quicker() {
        let timings = [2.0, 2.1, 1.5, 1.2, 1.3, 1.19, 0.5];
        assert_eq!((0..timings.len()).find(|&count| has_settled(&timings[..count])), Some(6));
    }
}
