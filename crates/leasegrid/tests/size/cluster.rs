//! A cluster of some size on the calling thread, and what it counts.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fmt;
use std::time::Duration;

use futures::future::join_all;
use lg_client::Client;
use lg_mux::MemoryNetwork;
use lg_shard::Disk;
use lg_threads::crowd::Home;
use lg_types::cluster::Control;
use tikv_jemallocator::Jemalloc;
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::forms::{self, Form};
use crate::in_process::{Member, serve_sql, start_nodes};

thread_local!(static ALLOCATED: Cell<u64> = const { Cell::new(0) });

struct Weighing;

#[global_allocator]
static ALLOCATOR: Weighing = Weighing;

// SAFETY: both calls are passed on unchanged.
unsafe impl GlobalAlloc for Weighing {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.set(ALLOCATED.get() + layout.size() as u64);
        // SAFETY: the caller's promises are the same.
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

const MOMENT: Duration = Duration::from_millis(1);
/// Long enough for a quiet tablet to flush and tidy up.
const QUIET: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, PartialEq)]
pub struct Size {
    /// Of rows, and so of files and tablets.
    pub scale: u64,
    pub nodes: u16,
}

/// Requests to owners, bytes sent between nodes, and bytes allocated, all for the whole cluster.
pub type Meters = [u64; 3];

#[derive(Clone)]
pub struct Cost {
    pub spent: Meters,
    /// What may be added to each without being growth.
    pub slack: Meters,
    pub rows: u64,
}

impl Cost {
    /// About what it takes to ask four more tablets.
    pub const SLACK: Meters = [4, 1000, 20_000];

    /// Of the meter that has grown most.
    pub fn growth_since(&self, before: &Cost) -> f64 {
        let growth = |nth: usize| self.spent[nth] as f64 / (before.spent[nth] + self.slack[nth]) as f64;
        (0..3).map(growth).fold(0.0, f64::max)
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [requests, sent, allocated] = self.spent;
        write!(out, "{requests} requests, {sent} B sent, {} kB allocated", allocated / 1000)
    }
}

pub struct Cluster {
    pub network: MemoryNetwork,
    pub members: Vec<Member>,
    servers: Vec<(lg_sql::Server, String)>,
    pub client: Client,
}

impl Cluster {
    pub async fn start(size: Size) -> Cluster {
        // Whenever no task can run, the clock leaps to the next timer, even if a client's message is on its way.
        tokio::spawn(async {
            loop {
                sleep(MOMENT).await;
            }
        });
        // Rebuilds, scrubs, sweeps and audits are for every file, so none may begin.
        let never = Duration::from_secs(3600);
        let segments = lg_segment::Config {
            block_cache_bytes: 4 << 20,
            sweep_every: never,
            scrub_rest: never,
            ..Default::default()
        };
        let rows = lg_rows::Config {
            segment_bytes: 8 << 10,
            row_cache_bytes: 1 << 20,
            filter_cache_bytes: 1 << 20,
            rebuild_after: never,
            audit_every: never,
            segments,
            ..Default::default()
        };
        // A table has the square root of its size times its nodes, over this, in tablets.
        let split_bytes = 2500 * u64::from(size.nodes) / size.scale;
        let tablet = lg_tablet::Config { split_bytes, split_rate: f32::MAX, ..Default::default() };
        let (network, home) = (MemoryNetwork::new(1), Home::start(Handle::current(), 0).unwrap());
        // A journal allocates each new file. With small ones, nearly every run of a form that saves would pay for that.
        let store = lg_shard::Config::default();
        let members = start_nodes(&network, size.nodes, store, rows, tablet).await;
        let servers = join_all(members.iter().map(|member| serve_sql(member, home.clone()))).await;
        let client = Client::connect(&servers[0].1.parse().unwrap()).await.unwrap();
        let mut cluster = Cluster { network, members, servers, client };
        for sql in forms::tables(size.scale) {
            cluster.run(&sql).await;
        }
        cluster.settle().await;
        cluster.run("ANALYZE").await;
        cluster
    }

    pub fn url(&self) -> &str {
        &self.servers[0].1
    }

    pub async fn connect(&self) -> Client {
        Client::connect(&self.url().parse().unwrap()).await.unwrap()
    }

    /// Returns how many rows it has read or written.
    pub async fn run(&mut self, sql: &str) -> u64 {
        let answer = self.client.run(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        answer.affected().max(answer.rows.len() as u64)
    }

    /// Waits until tablets have stopped splitting and moving.
    pub async fn settle(&self) {
        let mut maps = self.members[0].node.plane.watch();
        while tokio::time::timeout(QUIET, maps.changed()).await.is_ok() {}
    }

    pub fn tablets(&self) -> usize {
        self.members[0].node.plane.map().tablets().count()
    }

    pub async fn files(&self) -> usize {
        let lists = join_all(self.members.iter().map(|member| member.disk.list("segments"))).await;
        lists.into_iter().map(|files| files.unwrap().len()).sum()
    }

    /// What the cluster spends on `work`, and on all else that it does meanwhile.
    pub async fn spent_on(&mut self, work: impl AsyncFnOnce(&mut Cluster)) -> Meters {
        let ([requests, sent], allocated) = (self.traffic().await, ALLOCATED.get());
        work(self).await;
        let (allocated, after) = (ALLOCATED.get() - allocated, self.traffic().await);
        [after[0] - requests, after[1] - sent, allocated]
    }

    async fn traffic(&self) -> [u64; 2] {
        let nodes = || self.members.iter().map(|member| &member.node);
        let lanes = join_all(nodes().map(|node| node.net.totals())).await;
        let requests = nodes().map(|node| node.host.meters.owner_requests.get()).sum();
        [requests, lanes.iter().flatten().map(|lane| lane.bytes_sent).sum()]
    }

    /// The least that each has cost. A first run fills caches, and the nodes' upkeep may fall into a few in a row.
    pub async fn costs_of(&mut self, forms: &[Form]) -> Vec<Cost> {
        let mut costs = vec![Cost { spent: [u64::MAX; 3], slack: Cost::SLACK, rows: 0 }; forms.len()];
        for runs in [3, 2] {
            for (form, cost) in forms.iter().zip(&mut costs) {
                for _ in 0..runs {
                    let spent = self.spent_on(async |own| cost.rows = own.run_whole(form).await).await;
                    cost.spent = std::array::from_fn(|nth| cost.spent[nth].min(spent[nth]));
                }
            }
        }
        costs
    }

    async fn run_whole(&mut self, form: &Form) -> u64 {
        let mut rows = 0;
        for sql in &form.messages {
            rows += self.run(sql).await;
        }
        // Leases are released, and workers end, after the answer.
        sleep(MOMENT).await;
        rows
    }
}
