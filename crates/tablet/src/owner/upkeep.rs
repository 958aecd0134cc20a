//! What a serving tablet does besides answering: flushing, trimming, compacting, and choosing its own end.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lg_log::{Health, Lsn};
use lg_rows::Job;
use lg_types::cluster::{ClusterMap, NodeState};
use lg_types::{Key, NodeId, Result};
use tokio::time::sleep;

use super::Node;
use super::slot::Slot;
use crate::record::Entry;
use crate::tablet::{SLICE, Tablet};

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// A quiet tablet flushes after this long, so that its rows take coded columns' space and not a log's.
const IDLE_FLUSH: Duration = Duration::from_secs(10);

/// A move or split copies the log while requests wait, so a longer one is flushed first.
const SHORT_LOG: u64 = 256 << 10;

/// A split copies leases in one step, so it waits until there are fewer.
const MAX_SPLIT_LEASES: usize = 200_000;

/// Tablets never merge, so a wandering hot range may cut a table into only this many for each node.
const MAX_LOAD_SPLITS: usize = 512;

/// A log that is worn from its start is not reopened more often than this.
const WORN_GRACE: Duration = Duration::from_secs(2);

pub enum Change {
    Move(NodeId),
    Split(Key),
}

/// Flushes whenever the log has grown, until the tablet should move or split.
pub async fn flush_until_change(node: &Node, slot: &Arc<Slot>) -> Change {
    loop {
        let due = |tablet: &mut Tablet| {
            tablet.flush_after = node.flush_after();
            let idle = tablet.unwritten_for() > IDLE_FLUSH && tablet.rows.unflushed_bytes() > 0;
            let change = wanted_change(node, slot, tablet);
            let enough =
                if change.is_some() { SHORT_LOG.min(tablet.flush_after) } else { tablet.flush_after };
            let flush = (idle || tablet.log_growth() >= enough) && !has_large_fresh_prepare(tablet);
            (flush || change.is_some()).then_some((flush, change))
        };
        let (flush_due, change) = slot.until(|| slot.with(due).flatten()).await;
        let mut failed = false;
        if flush_due && let Err(error) = flush(node, slot).await {
            tracing::warn!("tablet {} could not flush: {error}", slot.info.id);
            failed = true;
        }
        // A tablet that has stopped cannot start again without control, so it first checks that control is up.
        if let Some(change) = change {
            if node.control.refresh().await.is_ok() {
                return change;
            }
            failed = true;
        }
        if failed {
            sleep(RETRY_DELAY).await;
        }
    }
}

/// A checkpoint would copy all its rows, and it is about to be decided.
fn has_large_fresh_prepare(tablet: &Tablet) -> bool {
    let recently = tablet.host.clock.now().minus(Duration::from_secs(1));
    tablet.ledger.prepared.values().any(|open| open.batch.rows.len() > SLICE && open.batch.at > recently)
}

pub async fn compact(node: &Node, slot: &Arc<Slot>) -> Infallible {
    loop {
        let job =
            slot.until(|| slot.with(|tablet| tablet.rows.maintain(&node.control.map())).flatten()).await;
        if let Err(error) = install(node, slot, Some(job), Lsn::default()).await {
            tracing::warn!("tablet {} could not compact or repair: {error}", slot.info.id);
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Checkpoints, writes out every row logged before that, and only then trims.
async fn flush(node: &Node, slot: &Arc<Slot>) -> Result<()> {
    let (before, bytes) = slot.on(|tablet| (tablet.checkpoint(), tablet.saving.appended())).await;
    slot.settled().await;
    install(node, slot, slot.on(|tablet| tablet.rows.flush()).await, before).await?;
    let trim = |tablet: &mut Tablet| {
        tablet.saving.log().trim(before);
        tablet.flushed_bytes = bytes;
        tablet.parked.wake_on_change();
        // Its halves, or its segments to compact, may be due now.
        tablet.urgent = true;
    };
    slot.on(trim).await;
    Ok(())
}

/// Runs a job and saves the list of segments that results, which holds all rows logged up to `flushed`.
async fn install(node: &Node, slot: &Arc<Slot>, job: Option<Job>, flushed: Lsn) -> Result<()> {
    let edit = match job {
        Some(job) => Some(job.run(stores_for(&node.control.map(), slot)).await?),
        None => None,
    };
    let log = |tablet: &mut Tablet| {
        let changed = edit.is_some_and(|edit| tablet.rows.install(edit));
        (changed || flushed != Lsn::default()).then(|| {
            let manifest = tablet.rows.manifest();
            let revision = manifest.revision;
            tablet.log(Entry::Segments { manifest, flushed });
            revision
        })
    };
    if let Some(revision) = slot.on(log).await {
        slot.settled().await;
        slot.on(|tablet| tablet.rows.manifest_saved(revision)).await;
    }
    Ok(())
}

fn stores_for(map: &ClusterMap, slot: &Slot) -> Vec<NodeId> {
    let info = map.tablet_at(slot.info.table, &slot.info.range.start).filter(|info| info.id == slot.info.id);
    info.unwrap_or(&slot.info).group.clone()
}

fn wanted_change(node: &Node, slot: &Slot, tablet: &Tablet) -> Option<Change> {
    let (map, info) = (node.control.map(), node.current(&slot.info)?);
    if let Some(to) = info.move_to {
        return Some(Change::Move(to));
    }
    match tablet.saving.health() {
        Health::Sound => {}
        // Control asks for a fresh group when it can offer a better one. This covers what it cannot see.
        Health::Worn(_) if tablet.uptime.now() > WORN_GRACE => return Some(Change::Move(node.host.node)),
        _ => return None,
    }
    if tablet.locks.claim_count() > MAX_SPLIT_LEASES || tablet.ledger.retired {
        return None;
    }
    let tablets = map.tables[&info.table].len();
    let (bytes, rate) = (tablet.rows.bytes(), tablet.load.per_second);
    let nodes = || map.nodes.values().filter(|node| node.state == NodeState::Up).count().max(1);
    let least = node.config.split_bytes / 8;
    let large =
        bytes > least && bytes > node.config.split_bytes.saturating_mul(tablets as u64) / nodes() as u64;
    // Pieces of half or less let control even out the nodes.
    let busy = rate > node.config.split_rate
        && 2.0 * rate > node.requests_per_second.load(Relaxed) as f32
        && tablets < MAX_LOAD_SPLITS * nodes();
    let by_load = tablet.load.cut.clone().filter(|_| busy);
    let at = by_load.or_else(|| large.then(|| tablet.rows.split_key()).flatten())?;
    (at != info.range.start && info.range.contains(&at)).then_some(Change::Split(at))
}
