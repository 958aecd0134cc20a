//! 64 workers stream into one client that reads slowly, then not at all. Credits must hold them back
//! without holding back anything else, and a cancel must free them.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use lg_client::Client;
use lg_types::SqlState;
use tokio::runtime::Handle;
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::{Instant, sleep};

use super::holders::Holders;
use super::{Options, freight};
use crate::cluster::Cluster;
use crate::figures::Report;

const SLOW_QUERY: &str =
    "COPY (SELECT a.cargo FROM lab_freight a JOIN lab_freight b ON a.pair = b.id) TO STDOUT";
/// Shuffles too, over the same connections and into the same node.
const OTHER_QUERY: &str = "SELECT count(*) FROM lab_freight a JOIN lab_freight b ON a.pair = b.id";
const BYTES_A_SECOND: f64 = 1e6;

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    freight::load(cluster, options.rows()).await?;
    block_in_place(|| cluster.wait_until_healthy())?;
    let holders = Holders::start(cluster).await?;
    holders.idle(report).await;
    let mut other = freight::analyst(cluster, 1).await?;
    let alone_ms = median_ms(&mut other, Instant::now() + Duration::from_secs(3)).await?;
    let before = resident_mib(cluster)?;

    let mut client = freight::analyst(cluster, 1).await?;
    let pid: i32 = client.run("SELECT pg_backend_pid()").await?.only_row()?.get(0)?;
    let (start, slow_for, (resume, resumed)) = (Instant::now(), options.phase(), mpsc::channel::<()>());
    let reader = spawn_blocking(move || {
        let mut bytes = 0;
        Handle::current().block_on(client.copy_out(SLOW_QUERY, |data| {
            bytes += data.len();
            // Once `resume` is dropped, neither wait lasts.
            let due = start + Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND);
            let _ = if start.elapsed() < slow_for {
                resumed.recv_timeout(due - Instant::now()).ok()
            } else {
                resumed.recv().ok()
            };
            Ok(())
        }))
    });
    let end = start + 2 * options.phase();
    let beside = async {
        // By then the slow query's own scans have filled every window.
        sleep(options.phase() / 2).await;
        median_ms(&mut other, end).await
    };
    let (beside_ms, growth_mib) = tokio::try_join!(beside, most_growth(cluster, &before, end))?;
    holders.judge("stalled", start, report).await;
    report.figure("most_growth_of_a_node_mib", growth_mib);
    report.promise("no node grows by more than 256 MiB", growth_mib <= 256.0);
    report.figure("other_query_alone_ms", alone_ms);
    report.figure("other_query_beside_ms", beside_ms);
    report.promise("another query keeps 70% of its speed", beside_ms * 0.7 <= alone_ms);

    let held = open_streams(&mut other).await?;
    let cancelled = Instant::now();
    other.run(&format!("SELECT pg_cancel_backend({pid})")).await?;
    while open_streams(&mut other).await? > 0 && cancelled.elapsed() < Duration::from_secs(5) {
        sleep(Duration::from_millis(10)).await;
    }
    let freed = cancelled.elapsed();
    report.figure("streams_before_the_cancel", held);
    report.figure("freed_after_ms", freed.as_secs_f64() * 1e3);
    report.promise("a cancel frees every stream within 1 s", held > 0 && freed < Duration::from_secs(1));
    drop(resume);
    let told = reader.await?.is_err_and(|error| error.state == SqlState::QUERY_CANCELED);
    report.promise("the partial result ends with error 57014", told);
    holders.finish(report).await;
    Ok(())
}

async fn median_ms(client: &mut Client, until: Instant) -> Result<f64> {
    let mut times = Vec::new();
    while times.len() < 3 || Instant::now() < until {
        let start = Instant::now();
        client.run(OTHER_QUERY).await?;
        times.push(start.elapsed());
    }
    times.sort();
    Ok(times[times.len() / 2].as_secs_f64() * 1e3)
}

fn resident_mib(cluster: &Cluster) -> Result<Vec<f64>> {
    cluster.all().map(|node| cluster.resident_mib(node)).collect()
}

async fn most_growth(cluster: &Cluster, before: &[f64], until: Instant) -> Result<f64> {
    let mut most = 0.0;
    while Instant::now() < until {
        most =
            resident_mib(cluster)?.iter().zip(before).map(|(now, before)| now - before).fold(most, f64::max);
        sleep(Duration::from_millis(100)).await;
    }
    Ok(most)
}

/// Query streams that the nodes still have open.
async fn open_streams(client: &mut Client) -> Result<u64> {
    let links = client.run("SELECT exchange_streams FROM leasegrid.links").await?;
    Ok(links.rows.iter().map(|row| row.get::<u64>(0)).sum::<Result<u64, _>>()?)
}
