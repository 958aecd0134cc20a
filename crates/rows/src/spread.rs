//! Moving shards of whole segments: apart, where they share a zone or machine, into their sets, and to emptier disks.

use std::sync::Arc;
use std::time::Duration;

use lg_segment::{Aim, Destinations, Placer, Segment, SegmentId};
use lg_shard::coding::SHARDS;
use lg_types::Result;
use lg_types::cluster::{ClusterMap, Holdings, Levels, NodeState, Offer};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};

use crate::redundancy::SEGMENTS_PER_REPAIR;
use crate::scales::Account;
use crate::{Rows, Storage};

/// The only better store may have a full disk, and each try reads a shard.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// After a search that found no shard to even the disks with, or none that control permitted.
const SEARCH_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// A job takes up no further segment after this long, since its tablet's compaction may be waiting.
const LONGEST_JOB: Duration = Duration::from_secs(10);
/// Nothing waits for these moves, so a store takes them at this part of the rate of repairs.
const LEISURE: u32 = 2;
/// A shard moves only between disks that differ by its size, and this part of a full segment more.
const LEAST_GAP: usize = 32;

/// How a tablet's segments lie. It is kept until they, the nodes or the sets change.
pub(crate) struct Spread {
    placer: Arc<Placer>,
    crowding: [usize; 2],
    has_crowded: bool,
    has_strays: bool,
    holdings: Arc<Holdings>,
}

impl Rows {
    /// The most shards of one segment that one zone holds, once all nodes have one.
    pub fn zone_crowding(&self, map: &ClusterMap) -> usize {
        self.spread(map).crowding[0]
    }

    /// The most shards of one segment that one machine holds.
    pub fn crowding(&self, map: &ClusterMap) -> usize {
        self.spread(map).crowding[1]
    }

    fn spread(&self, map: &ClusterMap) -> Arc<Spread> {
        let (to_rebuild, placer) = (self.shortfall(map).to_rebuild, self.storage.segments.placer(map));
        let mut tally = self.tally();
        tally
            .spread
            .take_if(|kept| !Arc::ptr_eq(&kept.placer, &placer) || kept.holdings.to_rebuild != to_rebuild);
        tally.spread.get_or_insert_with(|| Arc::new(self.survey(map, placer, to_rebuild))).clone()
    }

    fn survey(&self, map: &ClusterMap, placer: Arc<Placer>, to_rebuild: i64) -> Spread {
        let (mut crowding, mut has_crowded, mut has_strays) = ([0; 2], false, false);
        let mut holdings = Holdings { tablets: 1, to_rebuild, ..Holdings::default() };
        for segment in self.current().manifest.segments() {
            let ([zone, machine], crowded) = (placer.crowding(segment), placer.crowded(segment));
            crowding = [crowding[0].max(zone), crowding[1].max(machine)];
            has_crowded |= crowded.is_some();
            for (position, store) in segment.stores.into_iter().enumerate() {
                let is_stray =
                    placer.is_stray(segment, position) && placer.spares(segment, position).next().is_some();
                has_strays |= is_stray;
                let bytes = self.counted_bytes(segment, position);
                *holdings.by_store.entry(store).or_default() += bytes;
                if is_stray || crowded == Some(position) || map.state(store) == NodeState::Draining {
                    holdings.to_move += bytes;
                }
            }
        }
        Spread { placer, crowding, has_crowded, has_strays, holdings: Arc::new(holdings) }
    }

    /// Of the tablets that share a segment, the first counts it.
    pub(crate) fn counted_bytes(&self, segment: &Segment, position: usize) -> i64 {
        if self.range.contains(segment.first()) { segment.shard_bytes(position) as i64 } else { 0 }
    }

    /// Call it only while no job is moving shards, since the account has those moves already.
    pub(crate) fn update_account(&mut self, map: &ClusterMap) {
        let holdings = self.spread(map).holdings.clone();
        self.account.get_or_insert_with(|| self.storage.scales.open_account()).set(holdings);
    }

    /// A tablet does not wait in line for a turn, since its repairs would wait behind that.
    pub(crate) fn next_spreading(
        &mut self,
        map: &ClusterMap,
        now: Instant,
        is_quiet: bool,
    ) -> Option<Spreading> {
        let _turn = self.storage.spreads.clone().try_acquire_owned().ok()?;
        let (spread, is_due) = (self.spread(map), |at: Option<Instant>| at.is_none_or(|at| at <= now));
        if spread.has_crowded && is_due(self.redundancy.spread_at) {
            let segments =
                self.some_whole_segments(usize::MAX, map, |segment| spread.placer.crowded(segment).is_some());
            if !segments.is_empty() {
                self.redundancy.spread_at = Some(now + RETRY_AFTER);
                return Some(Spreading { segments, account: None, _turn });
            }
        }
        let levels = self.storage.scales.uneven_levels();
        if map.placement.is_paused
            || !spread.has_strays && levels.is_none()
            || !is_due(self.redundancy.balance_at)
        {
            return None;
        }
        self.redundancy.balance_at = Some(now + SEARCH_AGAIN_AFTER);
        // Compaction will soon rewrite a busy tablet's newer runs, and any segment that is shared since a split.
        let segments = self.some_whole_segments(if is_quiet { usize::MAX } else { 1 }, map, |segment| {
            self.range.contains(segment.first())
                && self.range.contains(segment.last())
                && !self.storage.offers(&spread.placer, levels.as_deref(), segment).is_empty()
        });
        (!segments.is_empty()).then(|| Spreading { segments, account: self.account.clone(), _turn })
    }

    /// From the oldest `runs`. Not always the same ones first, since those may be the ones that cannot move.
    fn some_whole_segments(
        &self,
        runs: usize,
        map: &ClusterMap,
        is_wanted: impl Fn(&Segment) -> bool,
    ) -> Vec<Segment> {
        let manifest = &self.current().manifest;
        let mut all = Vec::from_iter(manifest.runs.iter().take(runs).flat_map(|run| &run.0));
        all.extend(manifest.history_segments());
        let first = self.storage.host.random() as usize % all.len().max(1);
        all.rotate_left(first);
        let wanted = all
            .into_iter()
            .filter(|segment| is_wanted(segment) && self.redundancy.missing(segment, map).is_empty());
        wanted.take(SEGMENTS_PER_REPAIR).map(|segment| Segment::clone(segment)).collect()
    }
}

impl Storage {
    /// The ways to bring one of the segment's shards into its set, or if there are none, to even the disks.
    fn offers(&self, placer: &Placer, levels: Option<&Levels>, segment: &Segment) -> Vec<Offer> {
        let (mut offers, least_gap) = (Vec::new(), (self.config.segment_bytes / LEAST_GAP) as i64);
        for position in 0..SHARDS {
            let (from, bytes) = (segment.stores[position], segment.shard_bytes(position) as i64);
            let (is_stray, takes) = (
                placer.is_stray(segment, position),
                LEISURE * self.config.segments.time_to_repair(bytes as u64),
            );
            let evens = |to| {
                levels.is_some_and(|levels| levels.gain_by(from, to, bytes + least_gap))
                    && self.scales.is_steady(to)
            };
            let targets = placer
                .spares(segment, position)
                .filter(|&to| (is_stray || evens(to)) && !self.scales.has_refused(to));
            offers.extend(targets.map(|to| Offer { from, to, bytes, is_stray, takes }));
        }
        if offers.iter().any(|offer| offer.is_stray) {
            offers.retain(|offer| offer.is_stray);
        }
        offers
    }
}

/// Moves shards of a few segments. Each is finished before the next: one that lies half in its set adds to the triples
/// of nodes whose loss would be fatal.
pub(crate) struct Spreading {
    segments: Vec<Segment>,
    /// For moves that need control's permit. Those that spread a crowded segment do not.
    account: Option<Arc<Account>>,
    _turn: OwnedSemaphorePermit,
}

impl Spreading {
    pub fn segments(&self) -> impl Iterator<Item = SegmentId> {
        self.segments.iter().map(|segment| segment.id)
    }

    /// Ends early once a node changes, since a repair may be waiting.
    pub async fn run(self, storage: &Storage, sent: &Destinations) -> Result<Vec<(Segment, Vec<usize>)>> {
        let (mut maps, mut segments, mut failure) = (storage.control.watch(), self.segments.clone(), None);
        let (nodes, started) = (storage.control.map().nodes.clone(), Instant::now());
        let work = async {
            for segment in segments.iter_mut().take_while(|_| started.elapsed() < LONGEST_JOB) {
                failure = self.finish(storage, segment, sent).await.err().or(failure.take());
            }
        };
        let is_over =
            |map: &Arc<ClusterMap>| map.nodes != nodes || self.account.is_some() && map.placement.is_paused;
        tokio::select! { biased;
            () = work => {}
            _ = maps.wait_for(is_over) => {}
        }
        let changes = segments.into_iter().zip(&self.segments).map(|(new, old)| {
            let positions = Vec::from_iter((0..SHARDS).filter(|&nth| new.stores[nth] != old.stores[nth]));
            (new, positions)
        });
        let moved = Vec::from_iter(changes.filter(|(_, positions)| !positions.is_empty()));
        failure.filter(|_| moved.is_empty()).map_or(Ok(moved), Err)
    }

    async fn finish(&self, storage: &Storage, segment: &mut Segment, sent: &Destinations) -> Result<()> {
        for _ in 0..SHARDS {
            let Some((position, aim)) = self.next_move(storage, segment).await else { break };
            *segment = storage.segments.repair(segment, &[position], aim, sent).await.inspect_err(|_| {
                if let Aim::At(store) = aim {
                    storage.scales.note_refusal(store);
                }
            })?;
        }
        Ok(())
    }

    async fn next_move(&self, storage: &Storage, segment: &Segment) -> Option<(usize, Aim)> {
        let placer = storage.segments.placer(&storage.control.map());
        let Some(account) = &self.account else { return Some((placer.crowded(segment)?, Aim::Spread)) };
        let offers = storage.offers(&placer, storage.scales.uneven_levels().as_deref(), segment);
        let permit = account.ask_to_move(Some(offers).filter(|offers| !offers.is_empty())?).await?;
        sleep(permit.after).await;
        Some((segment.shard_on(permit.offer.from)?.position.into(), Aim::At(permit.offer.to)))
    }
}
