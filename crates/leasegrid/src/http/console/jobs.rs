//! The long work that the cluster is doing, and how much of it is left.

use anyhow::{Context, Result};
use lg_node::Node;
use lg_types::cluster::{Control, NodeState};

use super::activity::{Listing, ask};
use crate::http::{Site, metrics};

pub const LOADS: &str = "
    SELECT 'Loading ' || name, 'node ' || node,
           format('%s: %s rows sorted, %s merged, %s s', phase, rows_sorted, rows_merged, round(elapsed_ms / 1000))
    FROM leasegrid.loads leasegrid_console ORDER BY elapsed_ms DESC";

/// What it is, where it runs, and its progress.
type Job = [String; 3];

pub async fn list(site: &Site) -> Listing {
    let (upkeep, compaction, loads) = tokio::join!(upkeep(&site.node), compaction(&site.node), loads(site));
    let (mut jobs, mut unknown) = (Vec::from_iter(compaction), Vec::new());
    for (kind, found) in [("Rebuilds, moves and scrubs", upkeep), ("Loads and index builds", loads)] {
        match found {
            Ok(found) => jobs.extend(found),
            Err(error) => unknown.push(format!("{kind} are unknown: {error:#}.")),
        }
    }
    let mut listing = Listing::first_of(jobs.into_iter().map(Vec::from));
    listing.omissions.extend(unknown);
    listing
}

async fn upkeep(node: &Node) -> Result<Vec<Job>> {
    let (health, mut jobs) = (node.plane.health().await.ok().context("no leader answers")?, Vec::new());
    for (job, bytes) in
        [("Rebuilding shards", health.shards.to_rebuild), ("Moving shards", health.shards.to_move)]
    {
        jobs.extend((bytes > 0).then(|| [job.into(), "all nodes".into(), left(bytes)]));
    }
    jobs.extend(health.oldest_unchecked.map(|oldest| {
        [
            "Scrubbing".into(),
            "all nodes".into(),
            format!("every file was checked or written in the last {} s", oldest.seconds),
        ]
    }));
    for member in node.plane.map().nodes.values().filter(|member| member.state == NodeState::Draining) {
        let bytes = health.shards.by_store.get(&member.id).copied().unwrap_or(0);
        jobs.push(["Draining".into(), format!("node {}", member.id), left(bytes)]);
    }
    Ok(jobs)
}

async fn compaction(node: &Node) -> Option<Job> {
    let mut readings = metrics::read_all(node).await;
    readings.retain(|reading| reading.bytes_to_compact > 0);
    let place = match &readings[..] {
        [] => return None,
        [only] => format!("node {}", only.node),
        several => format!("{} nodes", several.len()),
    };
    Some([
        "Compacting".into(),
        place,
        left(readings.iter().map(|reading| reading.bytes_to_compact as i64).sum()),
    ])
}

async fn loads(site: &Site) -> Result<Vec<Job>> {
    let rows = ask(site, LOADS).await?.rows;
    Ok(rows.iter().map(|row| [0, 1, 2].map(|column| row.text(column).unwrap_or_default().into())).collect())
}

fn left(bytes: i64) -> String {
    format!("{} MiB left", (bytes.max(0) as u64).div_ceil(1 << 20))
}
