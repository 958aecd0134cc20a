//! A node's way to every segment in the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use arc_swap::ArcSwapOption;
use lg_mux::{Call, Lane, Net, NetError};
use lg_shard::Disk;
use lg_types::cluster::{Control, Member, NodeState};
use lg_types::{HashMap, Host, KeyRange, NodeId, Result, Span, TableId};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::cache::FadingCache;
use crate::format::{Bounds, Index, Search, from_section};
use crate::mirror::Mirror;
use crate::protocol::{Damaged, Find, Identify, Lookup, Released};
use crate::rebuild::ScanPatience;
use crate::scan::Keys;
use crate::scrub::Scrubber;
use crate::store::{Store, another_run};
use crate::transfer::Transfers;
use crate::upkeep::Upkeep;
use crate::{Cache, Config, Destinations, Filter, Fingerprint, Found, Limit, Placer, Segment, ShardRef};

/// When stores are slow because they are busy, more rebuilds than this would only make it worse.
const MAX_HEDGES: usize = 32;

pub struct Segments {
    pub(crate) host: Arc<Host>,
    pub(crate) net: Net,
    pub(crate) control: Arc<dyn Control>,
    pub(crate) config: Config,
    pub(crate) store: Arc<Store>,
    pub(crate) hedges: Arc<Semaphore>,
    /// When each store last answered on the commit lane.
    pub(crate) last_answers: parking_lot::Mutex<HashMap<NodeId, Instant>>,
    pub(crate) lookups: lg_mux::Usual,
    pub(crate) scan_patience: ScanPatience,
    pub(crate) transfers: Transfers,
    pub(crate) placer: ArcSwapOption<Placer>,
    /// Apart from the store's, so that no lookup waits for a lock that a low-priority thread holds.
    pub(crate) scan_indexes: FadingCache<Fingerprint, Arc<Index>>,
    pub(crate) scan_bounds: FadingCache<Fingerprint, Arc<Bounds>>,
    pub(crate) scan_keys: FadingCache<(Fingerprint, KeyRange), Keys>,
    pub(crate) mirrors: Cache<Fingerprint, Arc<Mirror>>,
    /// The files that are on their way into `mirrors`, and whether each is still wanted there.
    pub(crate) copying: parking_lot::Mutex<BTreeMap<Fingerprint, bool>>,
    pub(crate) destinations: parking_lot::Mutex<Vec<Weak<Destinations>>>,
    damage_reports: Arc<AtomicU64>,
    probes: lg_types::Patience<2000>,
    _upkeep: JoinSet<()>,
}

impl Segments {
    /// Also serves this node's own shards, and looks after them until it is dropped.
    pub async fn start(
        host: Arc<Host>,
        net: Net,
        disk: Arc<dyn Disk>,
        control: Arc<dyn Control>,
        config: Config,
    ) -> Result<Arc<Segments>> {
        let (store, notices) = Store::start(host.clone(), &net, disk, control.clone(), &config).await?;
        let damage_reports = Arc::new(AtomicU64::new(0));
        let reports = damage_reports.clone();
        net.serve(move |_, Damaged, responder| {
            reports.fetch_add(1, Relaxed);
            responder.reply(&());
        });

        let scrubber = Scrubber::start(store.clone(), &config).await;
        let upkeep = Upkeep {
            store: store.clone(),
            net: net.clone(),
            control: control.clone(),
            config: config.clone(),
            untold: Default::default(),
            is_telling: Default::default(),
        };
        let mut tasks = JoinSet::new();
        tasks.spawn(async move {
            let (suspects, sweep) =
                (upkeep.scrub_suspects(notices.suspects), upkeep.sweep_forever(notices.released));
            futures::future::join3(upkeep.scrub_forever(&scrubber), suspects, sweep).await;
        });
        let (scan_indexes, hedges) =
            (FadingCache::new(config.index_cache_bytes), Arc::new(Semaphore::new(MAX_HEDGES)));
        let segments = Arc::new(Segments {
            scan_bounds: FadingCache::new(config.index_cache_bytes / 4),
            scan_keys: FadingCache::new(config.index_cache_bytes / 2),
            mirrors: crate::cache(config.block_cache_bytes, 1),
            host,
            net,
            control,
            config,
            store,
            hedges,
            scan_patience: Default::default(),
            last_answers: Default::default(),
            lookups: Default::default(),
            transfers: Default::default(),
            placer: Default::default(),
            copying: Default::default(),
            destinations: Default::default(),
            scan_indexes,
            damage_reports,
            probes: Default::default(),
            _upkeep: tasks,
        });
        segments.serve_transfers();
        Ok(segments)
    }

    pub(crate) fn is_live(&self, store: NodeId) -> bool {
        self.state(store).is_live()
    }

    pub(crate) fn state(&self, store: NodeId) -> NodeState {
        self.control.map().state(store)
    }

    /// The run of `store` that is a member.
    pub(crate) fn member(&self, store: NodeId) -> Result<Member> {
        self.control.map().nodes.get(&store).map(|node| node.member()).ok_or_else(another_run)
    }

    /// Makes a call that changes nothing. A broken connection earns a second try: it may have led to an
    /// earlier run of the node, and with two other stores away there is no way round this one.
    pub async fn ask<C: Call>(&self, node: NodeId, lane: Lane, call: &C) -> Result<C::Reply, NetError> {
        let reply = match self.net.call(node, lane, call).await {
            Err(NetError::Broken) => self.net.call(node, lane, call).await,
            reply => reply,
        }?;
        if lane == Lane::Commit {
            self.last_answers.lock().insert(node, Instant::now());
        }
        Ok(reply)
    }

    /// The rows of sorted, disjoint spans in one file. One round trip, unless its store fails.
    pub async fn lookup(
        self: &Arc<Self>,
        segment: &Arc<Segment>,
        file: usize,
        spans: Vec<Span>,
        limit: Limit,
    ) -> Result<Found> {
        self.host.meters.cold_lookups.add(1);
        if let Some(found) = self.look_up_in_mirror(segment, file, &spans, limit) {
            return found;
        }
        let lookup = Lookup { shard: segment.shard(file), index: segment.files[file].index, spans, limit };
        let (find, store) = (Find { lookup, filter: segment.files[file].filter }, segment.stores[file]);
        let lookup = &find.lookup;
        let direct = || async {
            match self.host.active_version() >= Find::SINCE {
                true => self.ask(store, Lane::Commit, &find).await?,
                false => self.ask(store, Lane::Commit, lookup).await?,
            }
        };
        let access = segment.access(file, Lane::Commit);
        let rebuild = || async {
            let index = match self.store.cached_index(lookup) {
                Some(index) => index,
                None => {
                    let bytes = self.rebuild(access, &[lookup.index]).await?;
                    let index = self.host.blocking(move || Index::decode(&bytes)).await?;
                    self.store.cache_index(lookup, index.clone());
                    index
                }
            };
            let search = Search::new(&index, &lookup.spans, limit);
            let bytes = self.rebuild(access, &search.extents(&index)).await?;
            match search.is_quick(&index) {
                true => search.finish(&index, &bytes),
                false => self.host.blocking(move || search.finish(&index, &bytes)).await,
            }
        };
        self.hedge(access, direct, rebuild).await
    }

    pub async fn filter(&self, segment: &Segment, file: usize) -> Result<Filter> {
        from_section(&self.read(segment.access(file, Lane::Commit), &[segment.files[file].filter]).await?)
    }

    /// Those of `shards` that `store` has lost, or `None` if it does not answer.
    pub async fn lost(&self, store: NodeId, shards: Vec<Fingerprint>) -> Option<Vec<Fingerprint>> {
        let probe = Identify(self.member(store).ok()?.boot, shards);
        let sound = self.probes.wait(self.ask(store, Lane::Commit, &probe)).await?.ok()??;
        Some(probe.1.into_iter().zip(sound).filter_map(|(shard, sound)| (!sound).then_some(shard)).collect())
    }

    /// The tables that this node's own store has shards of.
    pub fn stored_tables(&self) -> BTreeSet<TableId> {
        self.store.files.load().values().map(|file| file.table).collect()
    }

    /// Whether it may have one with any of these keys.
    pub fn may_store(&self, table: TableId, range: &KeyRange) -> bool {
        let files = self.store.files.load();
        files.values().any(|file| {
            file.table == table && file.label.get().is_none_or(|label| label.range.overlaps(range))
        })
    }

    /// What this node's own store has on disk.
    pub fn stored_bytes(&self) -> u64 {
        self.store.files.load().values().map(|file| file.len).sum()
    }

    /// Whether this node's own disk has stopped answering reads of shards.
    pub fn has_stalled_reads(&self) -> bool {
        self.store.reads.is_stalled()
    }

    /// Rises whenever a store reports damage to a segment of one of this node's tablets.
    pub fn damage_reports(&self) -> u64 {
        self.damage_reports.load(Relaxed)
    }

    /// Hints to their stores that these segments may no longer be needed there.
    pub fn release<'a>(&self, segments: impl IntoIterator<Item = &'a Segment>) {
        self.release_stores(
            segments.into_iter().inspect(|segment| self.forget(segment, &KeyRange::default())),
        );
    }

    /// The same for segments that live on elsewhere, and so stay in this node's caches.
    pub fn release_stores<'a>(&self, segments: impl IntoIterator<Item = &'a Segment>) {
        let mut by_store: BTreeMap<NodeId, Vec<ShardRef>> = BTreeMap::new();
        for segment in segments {
            for (position, store) in segment.stores.into_iter().enumerate() {
                by_store.entry(store).or_default().push(segment.shard(position));
            }
        }
        for (store, shards) in by_store.into_iter().filter(|(store, _)| self.is_live(*store)) {
            self.net.notify(store, Lane::Background, &Released(shards));
        }
    }
}
