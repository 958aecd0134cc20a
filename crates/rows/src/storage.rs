//! What a node's tablets and queries share: caches, limits, and the way to every segment.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use lg_mux::Net;
use lg_segment::{Cache, Codebooks, Filter, Fingerprint, Segments};
use lg_shard::Disk;
use lg_shard::coding::PARITY;
use lg_types::cluster::{Control, Holdings};
use lg_types::{Host, KeyRange, NodeId, Result, TableId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::cache::RowCache;
use crate::load::Loads;
use crate::memtable::Memtables;
use crate::redundancy::Absences;
use crate::scales::Scales;

#[derive(Clone, Debug)]
pub struct Config {
    pub row_cache_bytes: u64,
    pub filter_cache_bytes: u64,
    /// Past this, tablets flush early and give up old snapshots. Half as much again, and they give up all snapshots.
    pub memtable_bytes: u64,
    /// The values in a full segment, before encoding. A scan works on a quarter of one at a time.
    pub segment_bytes: usize,
    /// Writers may be waiting for a flush, and each segment costs it many syncs. So it makes larger ones sooner than more.
    pub flush_segments: usize,
    /// How many tasks of loads run at once. Each writes one segment at a time, and waits for its six stores.
    pub load_tasks: usize,
    /// After this long without a write, a tablet compacts even for a small gain.
    pub tidy_after: Duration,
    /// How long a store may be down before its shards are rebuilt elsewhere.
    /// A segment that lacks two waits a quarter as long.
    pub rebuild_after: Duration,
    /// The same for a store whose whole zone is down.
    pub rebuild_zone_after: Duration,
    /// How long disks must have been uneven, and a store up, before shards move to it to even them.
    pub balance_after: Duration,
    /// The size of this node's disk. Nodes get shards in proportion to theirs.
    pub disk_bytes: u64,
    /// How often stores are asked whether they still have a tablet's shards, if nothing prompts it.
    pub audit_every: Duration,
    pub segments: lg_segment::Config,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            row_cache_bytes: 128 << 20,
            filter_cache_bytes: 256 << 20,
            memtable_bytes: 1 << 30,
            segment_bytes: 32 << 20,
            flush_segments: 128,
            load_tasks: crate::load::TASKS_A_NODE,
            tidy_after: Duration::from_secs(10),
            rebuild_after: Duration::from_secs(20),
            rebuild_zone_after: Duration::from_secs(1800),
            balance_after: Duration::from_secs(10),
            disk_bytes: 1 << 40,
            audit_every: Duration::from_secs(60),
            segments: lg_segment::Config::default(),
        }
    }
}

impl Config {
    /// Sizes and times at which a few hundred rows reach every path, for tests and simulation.
    pub fn tiny() -> Config {
        let second = Duration::from_secs(1);
        Config {
            row_cache_bytes: 32 << 10,
            segment_bytes: 4 << 10,
            flush_segments: usize::MAX,
            tidy_after: 2 * second,
            rebuild_after: 4 * second,
            rebuild_zone_after: 60 * second,
            balance_after: second,
            audit_every: 5 * second,
            segments: lg_segment::Config {
                block_cache_bytes: 4 << 10,
                sweep_every: 3 * second,
                scrub_rest: 3 * second,
                ..Default::default()
            },
            ..Config::default()
        }
    }
}

pub struct Storage {
    pub(crate) host: Arc<Host>,
    pub(crate) control: Arc<dyn Control>,
    pub(crate) config: Config,
    pub(crate) core: Handle,
    pub(crate) segments: Arc<Segments>,
    /// Each key's latest version, by its tablet's lineage. Every write goes through it.
    pub(crate) rows: Mutex<RowCache>,
    pub(crate) filters: Cache<Fingerprint, Filter>,
    pub(crate) codebooks: Codebooks,
    pub(crate) memtables: Arc<Memtables>,
    /// The part of the memtables that long scans have borrowed.
    pub(crate) lent_bytes: AtomicU64,
    // Each kind of job has turns of its own, so that none waits behind a less urgent kind.
    pub(crate) flushes: Semaphore,
    pub(crate) compactions: Semaphore,
    /// A permit for each segment that is being repaired, by the number of shards that it lacks.
    pub(crate) repairs: [Semaphore; PARITY + 1],
    pub(crate) spreads: Arc<Semaphore>,
    /// Has a permit for each byte of long rows that may be on their way from stores.
    pub(crate) long_lookups: Semaphore,
    pub(crate) loads: Loads,
    pub(crate) absences: Arc<Absences>,
    pub(crate) scales: Arc<Scales>,
    _tasks: [AbortOnDropHandle<()>; 2],
}

impl Storage {
    /// Call it on the core runtime. It also serves the shards on `disk`.
    pub async fn start(
        host: Arc<Host>,
        net: Net,
        disk: Arc<dyn Disk>,
        control: Arc<dyn Control>,
        config: Config,
    ) -> Result<Arc<Storage>> {
        let loads = Loads::new(net.clone(), config.load_tasks);
        let memtables = Memtables::serve(host.clone(), &net);
        let (absences, scales) = (Arc::new(Absences::new(&config)), Scales::new(control.clone(), &config));
        let tracking = absences.clone().track(host.clone(), net.clone(), control.watch());
        let reporting = scales.clone().report_forever(host.clone(), config.disk_bytes);
        let segments = Segments::start(host.clone(), net, disk, control.clone(), config.segments.clone());
        let storage = Arc::new(Storage {
            segments: segments.await?,
            core: Handle::current(),
            rows: Mutex::new(RowCache::new(config.row_cache_bytes as usize)),
            filters: lg_segment::cache(config.filter_cache_bytes, 1),
            codebooks: Codebooks::new(config.segment_bytes),
            memtables,
            lent_bytes: 0.into(),
            flushes: Semaphore::new(4),
            compactions: Semaphore::new(2),
            spreads: Arc::new(Semaphore::new(2)),
            repairs: [2, 8, 8].map(Semaphore::new),
            long_lookups: Semaphore::new(crate::fetch::LONG_LOOKUP_BYTES as usize),
            loads,
            absences,
            scales,
            _tasks: [tokio::spawn(tracking), tokio::spawn(reporting)].map(AbortOnDropHandle::new),
            host,
            control,
            config,
        });
        storage.serve_loads();
        Ok(storage)
    }

    /// The stores that this node's running jobs and loads have sent shards to.
    pub fn writing_to(&self) -> BTreeSet<NodeId> {
        self.segments.writing_to()
    }

    /// Whether six stores, of `group` or not, would take new rows.
    pub async fn has_room(&self, group: &[NodeId]) -> bool {
        self.segments.has_room(group).await
    }

    /// Whether it is known that no new segment would find room.
    pub async fn is_full(&self, group: &[NodeId]) -> bool {
        self.segments.is_full(group).await
    }

    /// The tables that this node's own store has shards of.
    pub fn stored_tables(&self) -> BTreeSet<TableId> {
        self.segments.stored_tables()
    }

    /// Whether it may have one with any of these keys.
    pub fn may_store(&self, table: TableId, range: &KeyRange) -> bool {
        self.segments.may_store(table, range)
    }

    /// What this node's own store has on disk.
    pub fn stored_bytes(&self) -> u64 {
        self.segments.stored_bytes()
    }

    /// Where the shards of this node's tablets lie.
    pub fn holdings(&self) -> Holdings {
        self.scales.total()
    }

    pub fn has_stalled_reads(&self) -> bool {
        self.segments.has_stalled_reads()
    }

    /// The size of a full file, which is as much as a scan or a compaction takes from one run at a time.
    pub(crate) fn file_bytes(&self) -> u64 {
        (self.config.segment_bytes / lg_shard::coding::DATA) as u64
    }

    /// Freeing many rows takes too long for the core thread, and a thread of low priority would only pass them on.
    pub(crate) fn discard(&self, garbage: impl Send + 'static, after: Duration) {
        let host = self.host.clone();
        self.core.spawn(async move {
            tokio::time::sleep(after).await;
            host.spawn_blocking(|| drop(garbage));
        });
    }
}
