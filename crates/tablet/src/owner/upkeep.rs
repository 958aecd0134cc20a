//! What a serving tablet does besides answering: flushing, trimming, compacting, and choosing its own end.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lg_log::{Health, Lsn};
use lg_rows::{Edit, Job};
use lg_types::cluster::{ClusterMap, Loss, LossKind, NodeState, TabletInfo, Wish};
use lg_types::{Key, Mode, NodeId, Result, Span, SqlState, TableId, Timestamp, shrunk};
use tokio::time::{Instant, sleep};

use super::slot::Slot;
use super::{Node, forfeit, readers, recut, room};
use crate::protocol::SNAPSHOT_TERM;
use crate::record::{Entry, bytes_of};
use crate::tablet::{SLICE, SLICE_BYTES, SPLIT_LEASES, Tablet};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The most such delays before a compaction that found no room is tried again.
const FULL_DELAYS: u64 = 24;

/// A quiet tablet flushes after this long, so that its rows take coded columns' space and not a log's.
const IDLE_FLUSH: Duration = Duration::from_secs(10);
/// But a flush makes six files, and its checkpoint lists every segment. So past this many, a quiet tablet first waits
/// for this much log for each, which is several times what the checkpoint has of one.
const FEW_SEGMENTS: u64 = 8;
const LOG_PER_SEGMENT: u64 = 1 << 10;
/// After this long without a write, any row is worth a flush.
const COLD_FLUSH: Duration = Duration::from_secs(600);

/// A move or split copies the log while requests wait, so a longer one is flushed first.
const SHORT_LOG: u64 = 256 << 10;
/// What writers may add during that flush. On a slow link a load would otherwise refill the log, and
/// copying it would stop reads and renewals for seconds.
const LAST_GROWTH: u64 = 2 << 20;

/// A split that relieves a node copies as much without a flush, if the link carries it within this time.
const QUICK_COPY: Duration = Duration::from_millis(50);

/// The bytes of log that a flush allows a large prepare for each second, and the most that it waits for one. Writers
/// wait for the flush, and give up after twice as long.
const SAVED_A_SECOND: u64 = 16 << 20;
const MAX_FLUSH_DELAY: Duration = Duration::from_secs(5);

/// More snapshots may come into danger while some are frozen, but writers may be waiting. Any later ones follow the flush.
const FREEZE_ROUNDS: usize = 3;

/// Bounds how many tablets load may cut a table into, for each node, and one tablet into at once.
const MAX_LOAD_SPLITS: usize = 512;
const MAX_PIECES: usize = 32;

/// A tablet swamps its node with this many times the node's other load.
const SWAMPING: f32 = 4.0;

/// How often a merge looks for a moment when no transaction holds a lease, and for how many looks.
const LULL_POLL: Duration = Duration::from_millis(2);
const LULL_POLLS: usize = 100;

pub enum Change {
    Move(NodeId),
    Split(Vec<Key>),
    /// With the tablets that follow it. It comes first.
    Merge(Vec<Arc<Slot>>),
    Forfeit(Loss),
}

/// Flushes whenever the log has grown, until the tablet should move, split or merge.
pub async fn flush_until_change(node: &Node, slot: &Arc<Slot>) -> Change {
    let (mut checkpoint, mut flushed_at) = (None, Instant::now());
    loop {
        let due = |tablet: &mut Tablet, wish: Option<Wish>| {
            tablet.flush_after = node.flush_after();
            tablet.node_is_busy = node.requests_per_second.load(Relaxed) as f32 > node.config.split_rate;
            let idle = tablet.rows.unflushed_bytes() > 0
                && tablet.unwritten_for() > shrunk(quiet_before_flush(tablet), Duration::ZERO);
            let change = wanted_change(node, slot, tablet, wish.as_ref());
            let is_ending = change.is_some() || matches!(wish, Some(Wish::Join(_)));
            let enough = match change {
                Some(Change::Split(_)) if splits_unflushed(node, tablet) => LAST_GROWTH,
                _ if is_ending => SHORT_LOG,
                _ => u64::MAX,
            };
            let is_crowded = free_memory(tablet, flushed_at);
            let is_due = idle
                || is_crowded
                || tablet.logged_rows.hold_up_a_load()
                || tablet.cannot_flush
                || tablet.log_growth() >= enough.min(tablet.flush_after);
            let flush = is_due && !has_large_fresh_prepare(tablet);
            tablet.write_limit = (flush && change.is_some()).then(|| tablet.saving.appended() + LAST_GROWTH);
            (flush, tablet.snapshots_to_freeze(false).next().is_some(), change)
        };
        let look = || {
            let wish = slot.wish();
            let (flush, freeze, change) = slot.with(|tablet| due(tablet, wish.clone()))?;
            let change = change.or_else(|| wanted_merge(node, slot, wish?));
            (flush || freeze || change.is_some()).then_some((flush, change))
        };
        let (flush_due, change) = slot.until(look).await;
        let (mut failed, mut must_rest) = (false, false);
        if flush_due && let Err(error) = flush(node, slot, &mut checkpoint).await {
            tracing::warn!("tablet {} could not flush: {error}", slot.info.id);
            failed = true;
            // Dropping a table frees space, and must write to the catalog.
            if error.state == SqlState::DISK_FULL && slot.info.table != TableId::CATALOG {
                slot.on(run_out_of_room).await;
            }
        }
        failed |= flush_due && slot.on(|tablet| tablet.cannot_flush).await;
        if flush_due {
            flushed_at = Instant::now();
        }
        // Only now, since most young snapshots end during the flush.
        if matches!(change, Some(Change::Move(_))) {
            slot.on(|tablet| _ = tablet.write_limit.get_or_insert(tablet.saving.appended() + LAST_GROWTH))
                .await;
            readers::hear_of_young(node, std::slice::from_ref(slot), flushed_at).await;
            readers::keep_for_move(slot).await;
        } else if let Some(Change::Merge(all)) = &change {
            readers::hear_of_young(node, all, flushed_at).await;
        } else if change.is_some() && flushed_at.elapsed() < SNAPSHOT_TERM {
            // A split or a forfeit that fails ends as a move does.
            readers::hear_of_young(node, std::slice::from_ref(slot), flushed_at).await;
        }
        if (!flush_due || change.is_some() && !failed)
            && let Err(error) = freeze_snapshots(slot, false).await
        {
            tracing::warn!("tablet {} could not save a snapshot: {error}", slot.info.id);
            must_rest = true;
        }
        // A split would copy the unflushed rows to new logs. On full disks that never ends, and requests wait.
        let change = change.filter(|change| !failed || matches!(change, Change::Move(_)));
        // A tablet that has stopped cannot start again without control, so it first checks that control is up.
        if let Some(change) = change {
            if node.control.refresh().await.is_ok() && is_possible(node, &change).await {
                return change;
            }
            failed = true;
        }
        if failed || must_rest {
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Requests pile up at a tablet that has most of its node's load, for longer during a flush than during a copy.
fn splits_unflushed(node: &Node, tablet: &Tablet) -> bool {
    let other_load = node.requests_per_second.load(Relaxed) as f32 - tablet.load.per_second;
    tablet.load.sustained() > SWAMPING * other_load.max(node.config.split_rate)
        && node.net.time_to_send(tablet.log_growth()) <= QUICK_COPY
}

/// Deletions and retired tables free space only once they are flushed, and so do the logs in a full store.
fn quiet_before_flush(tablet: &Tablet) -> Duration {
    let listed = (tablet.rows.segment_count() as u64).saturating_sub(FEW_SEGMENTS);
    let is_worth_it = tablet.log_growth() >= listed * LOG_PER_SEGMENT
        || tablet.rows.has_unflushed_deletions()
        || tablet.ledger.retired
        || matches!(tablet.saving.health(), Health::Full(_));
    if is_worth_it { IDLE_FLUSH } else { COLD_FLUSH }
}

/// Writers go before the readers of changes.
fn run_out_of_room(tablet: &mut Tablet) {
    tablet.cannot_flush = true;
    room::give_up_changes(tablet);
}

/// If the node's memtables hold too much, gives up the snapshots that have had their term. Returns whether to flush
/// as well: many tablets can fill the node together, though none has a long log.
fn free_memory(tablet: &mut Tablet, flushed_at: Instant) -> bool {
    if !tablet.rows.is_short_of_memory() {
        return false;
    }
    tablet.snapshots.borrow_for_scans(&tablet.rows);
    tablet.rows.give_up_snapshots_before(tablet.host.clock.now().minus(SNAPSHOT_TERM));
    tablet.rows.unflushed_bytes() > 0 && flushed_at.elapsed() > SNAPSHOT_TERM
}

/// Once this returns true for a merge, its tablets must stop before anything else runs.
async fn is_possible(node: &Node, change: &Change) -> bool {
    let Change::Merge(all) = change else { return true };
    for _ in 0..LULL_POLLS {
        if recut::can_merge(node, all) {
            return true;
        }
        sleep(LULL_POLL).await;
    }
    false
}

fn wanted_merge(node: &Node, slot: &Slot, wish: Wish) -> Option<Change> {
    let Wish::Join(ids) = wish else { return None };
    let [first, _, ..] = ids[..] else { return None };
    if first != slot.info.id {
        return None;
    }
    let all: Vec<_> = ids.into_iter().map(|id| node.slot(id)).collect::<Option<_>>()?;
    let is_short = |slot: &Arc<Slot>| slot.with(|tablet| tablet.log_growth() < 2 * SHORT_LOG) == Some(true);
    (recut::can_merge(node, &all) && all.iter().all(is_short)).then_some(Change::Merge(all))
}

/// A checkpoint would copy all its rows, and it is about to be decided. A longer one takes longer to save.
fn has_large_fresh_prepare(tablet: &Tablet) -> bool {
    let saving = Duration::from_secs(1 + tablet.log_growth() / SAVED_A_SECOND).min(MAX_FLUSH_DELAY);
    let recently = tablet.host.clock.now().minus(saving);
    let is_large = |rows: &[_]| rows.len() > SLICE || rows.iter().map(bytes_of).sum::<usize>() > SLICE_BYTES;
    tablet.ledger.prepared.values().any(|open| open.batch.at > recently && is_large(&open.batch.rows))
}

pub async fn compact(node: &Node, slot: &Arc<Slot>) -> Infallible {
    loop {
        let next = |tablet: &mut Tablet| {
            tablet.rows.expects_loads = !tablet.ledger.expected.is_empty();
            tablet.rows.is_retired = tablet.ledger.retired && !tablet.is_participant();
            tablet.rows.maintain(&node.control.map())
        };
        let job = slot.until(|| slot.with(next).flatten()).await;
        if let Err(error) = install(slot, Some(job), Lsn::default()).await {
            tracing::warn!("tablet {} could not compact or repair: {error}", slot.info.id);
            // Compactions that fit the reserve only one at a time must not keep meeting.
            let extra = if error.state == SqlState::DISK_FULL { node.host.random() % FULL_DELAYS } else { 0 };
            sleep(RETRY_DELAY * (1 + extra as u32)).await;
        }
    }
}

/// Checkpoints, writes out every row logged before that, and only then trims.
///
/// Nothing can be trimmed while flushes fail, so a failed one leaves its `checkpoint` to the next.
///
/// Until the disks have room again, only deletions and a long log are worth part of their reserve, and the tablet takes no more rows.
async fn flush(node: &Node, slot: &Arc<Slot>, checkpoint: &mut Option<(Lsn, u64)>) -> Result<()> {
    let is_cramped = slot.on(|tablet| tablet.cannot_flush).await
        && !node.storage.has_room(&stores_for(&node.control.map(), slot)).await;
    let frees_room = |tablet: &mut Tablet| {
        // Leases and refusals are logged too, so the log must be trimmed even if that means writing its last rows.
        let has_rows = tablet.rows.unflushed_bytes() > 0;
        let must_trim =
            tablet.log_growth() >= if has_rows { tablet.log_limit() / 2 } else { tablet.flush_after };
        // Only a load of deletions can write its segments now.
        must_trim || tablet.rows.has_unflushed_deletions() || tablet.logged_rows.hold_up_a_load()
    };
    if is_cramped && !slot.on(frees_room).await {
        return Ok(());
    }
    let (before, bytes) = match *checkpoint {
        Some(saved) => saved,
        None => {
            let logged = slot.on(|tablet| (tablet.checkpoint(), tablet.saving.appended())).await;
            slot.settled().await;
            *checkpoint.insert(logged)
        }
    };
    // The flush may be one that frees space.
    freeze_snapshots(slot, true)
        .await
        .or_else(|error| if error.state == SqlState::DISK_FULL { Ok(()) } else { Err(error) })?;
    let start = |tablet: &mut Tablet| (!tablet.has_prepared_load()).then(|| tablet.rows.flush());
    let job = slot.until(|| slot.with(start).flatten()).await;
    let manifest_bytes =
        install(slot, if is_cramped { job.map(Job::shrinking) } else { job }, before).await?;
    *checkpoint = None;
    let trim = |tablet: &mut Tablet| {
        tablet.saving.log().trim(before);
        tablet.logged_rows.trimmed = tablet.logged_rows.before_checkpoint;
        // What every flush logs is no reason for another.
        (tablet.flushed_bytes, tablet.cannot_flush) = (bytes + manifest_bytes, is_cramped);
        tablet.parked.wake_on_change();
        // A split, or its segments to compact, may be due now.
        tablet.urgent = true;
    };
    slot.on(trim).await;
    Ok(())
}

async fn freeze_snapshots(slot: &Arc<Slot>, is_flushing: bool) -> Result<()> {
    for _ in 0..FREEZE_ROUNDS {
        let start = |tablet: &mut Tablet| {
            tablet.keep_passed_snapshots();
            let times: Vec<_> = tablet.snapshots_to_freeze(is_flushing).collect();
            (!times.is_empty()).then(|| (tablet.snapshots.freeze(&times, &tablet.rows), times))
        };
        let Some((job, times)) = slot.on(start).await else { break };
        save_frozen(slot, &times, job).await?;
    }
    Ok(())
}

/// A flush's own entry comes later in the log, so these need not be awaited.
async fn save_frozen(slot: &Arc<Slot>, times: &[Timestamp], job: Option<Job>) -> Result<()> {
    let edit = run(job).await;
    let save = |tablet: &mut Tablet| {
        // Full disks may stay so, and their memtables with them.
        if edit.as_ref().is_err_and(|error| error.state == SqlState::DISK_FULL) {
            times.iter().for_each(|&at| tablet.snapshots.thaw(at));
        }
        for entry in tablet.snapshots.install(times, edit?) {
            tablet.log(entry);
        }
        tablet.parked.wake_on_change();
        Ok(())
    };
    slot.on(save).await
}

async fn run(job: Option<Job>) -> Result<Option<Edit>> {
    let Some(job) = job else { return Ok(None) };
    job.run().await.map(Some)
}

/// Runs a job and saves the list of segments that results, which holds all rows logged up to `flushed`.
/// Returns how many bytes of log that took.
async fn install(slot: &Arc<Slot>, job: Option<Job>, flushed: Lsn) -> Result<u64> {
    let edit = run(job).await?;
    let log = |tablet: &mut Tablet| {
        let changed = edit.is_some_and(|edit| tablet.rows.install(edit));
        (changed || flushed != Lsn::default()).then(|| {
            let manifest = tablet.rows.manifest();
            let (revision, start) = (manifest.revision, tablet.saving.appended());
            tablet.log(Entry::Segments { manifest, flushed });
            tablet.saving.join();
            (revision, tablet.saving.appended() - start)
        })
    };
    let Some((revision, bytes)) = slot.on(log).await else { return Ok(0) };
    slot.settled().await;
    slot.on(|tablet| tablet.rows.manifest_saved(revision)).await;
    Ok(bytes)
}

fn stores_for(map: &ClusterMap, slot: &Slot) -> Vec<NodeId> {
    let info = map.tablet_at(slot.info.table, &slot.info.range.start).filter(|info| info.id == slot.info.id);
    info.unwrap_or(&slot.info).group.clone()
}

fn wanted_change(node: &Node, slot: &Slot, tablet: &Tablet, wish: Option<&Wish>) -> Option<Change> {
    let (map, info) = (node.control.map(), node.current(&slot.info)?);
    if let Some(to) = info.move_to {
        return (to != node.host.node || tablet.should_regroup).then_some(Change::Move(to));
    }
    if let Some(Wish::Forfeit(mark @ Loss { kind: LossKind::Forfeited, .. }, _)) = wish {
        return (tablet.may_forfeit() && !tablet.is_forfeited()).then(|| Change::Forfeit(mark.clone()));
    } else if let Some(Wish::Forfeit(..)) = wish {
        let loss = tablet.rows.loss(info.id, &map).filter(|_| tablet.may_forfeit())?;
        return forfeit::is_wished(wish, &loss, &map).map(|_| Change::Forfeit(loss));
    }
    match tablet.saving.health() {
        Health::Sound | Health::Crowded(_) => {}
        Health::Worn(_) if tablet.should_regroup => return Some(Change::Move(node.host.node)),
        _ => return None,
    }
    if tablet.locks.claim_count() > tablet.ledger.leases.len() + recut::MAX_LEASES || tablet.ledger.retired {
        return None;
    }
    let (rate, node_rate) = (tablet.load.sustained(), node.requests_per_second.load(Relaxed) as f32);
    // Pieces of half or less let control even out the nodes.
    let busy = !matches!(wish, Some(Wish::Keep(_)))
        && rate > node.config.split_rate
        && !tablet.locks.is_crowded_with_ranges()
        && 2.0 * rate > node_rate
        && map.tables[&info.table].len() < MAX_LOAD_SPLITS * nodes_up(&map);
    // Each round of cuts and moves takes most of a second, so one round should do. The node's other load tells
    // what any node can take.
    let piece_rate = ((node_rate - tablet.load.per_second) / 2.0).max(node.config.split_rate / 2.0);
    let pieces = ((tablet.load.latest() / piece_rate) as usize).min(MAX_PIECES).min(3 * nodes_up(&map));
    let large = tablet.rows.own_bytes() > node.split_bytes(&map, &info);
    let mut cuts = match wish {
        Some(Wish::Cut(_, cuts)) => cuts.clone(),
        _ if busy && let Some(cuts) = tablet.load.cuts(pieces) => cuts,
        _ if let Some(cuts) = cuts_between_leases(tablet) => cuts,
        _ if large => vec![tablet.rows.split_key()?],
        _ => return None,
    };
    cuts.retain(|at| *at != info.range.start && info.range.contains(at));
    cuts.dedup();
    (!cuts.is_empty()).then_some(Change::Split(cuts))
}

/// For a tablet with too many. Shared ranges do not count, since each part might keep them all.
fn cuts_between_leases(tablet: &Tablet) -> Option<Vec<Key>> {
    let leases = Some(&tablet.ledger.leases).filter(|leases| leases.len() > SPLIT_LEASES)?;
    let sample = leases.values().take(SLICE);
    let apart = sample.filter(|lease| lease.mode == Mode::Exclusive || matches!(lease.span, Span::Key(_)));
    let mut starts: Vec<_> = apart.map(|lease| lease.span.start()).collect();
    starts.sort_unstable();
    let pieces = (starts.len() * leases.len() / SLICE / (SPLIT_LEASES / 2)).min(MAX_PIECES);
    let cuts = (1..pieces).map(|piece| starts[piece * starts.len() / pieces]);
    let cuts: Vec<_> = cuts.filter(|at| **at > tablet.range.start).cloned().collect();
    (!cuts.is_empty()).then_some(cuts)
}

fn nodes_up(map: &ClusterMap) -> usize {
    map.nodes.values().filter(|node| node.state == NodeState::Up).count().max(1)
}

impl Node {
    fn split_bytes(&self, map: &ClusterMap, info: &TabletInfo) -> u64 {
        let tablets = map.tables.get(&info.table).map_or(0, |tablets| tablets.len() as u64);
        (self.config.split_bytes.saturating_mul(tablets) / nodes_up(map) as u64)
            .max(self.config.split_bytes / 8)
    }

    /// See [`lg_types::cluster::TabletReport::fullness`].
    pub(super) fn fullness(&self, map: &ClusterMap, info: &TabletInfo, tablet: &Tablet) -> Option<f32> {
        let size = tablet.rows.bytes() as f32 / self.split_bytes(map, info) as f32;
        let size = size.max(tablet.ledger.leases.len() as f32 / SPLIT_LEASES as f32);
        tablet.may_merge().then(|| size.max(tablet.load.per_second / (2.0 * self.config.split_rate)))
    }
}
