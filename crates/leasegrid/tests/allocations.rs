//! Counts what the sessions' thread allocates for each of the main job's statements.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use lg_client::{Answer, Client, Param};
use lg_mux::MemoryNetwork;
use lg_node::Node;
use lg_shard::MemoryDisk;
use lg_threads::busy;
use lg_threads::crowd::Home;
use lg_types::{Host, NodeId, Result};
use tikv_jemallocator::Jemalloc;
use tokio::net::TcpListener;

const CREATE: &str =
    "CREATE TABLE IF NOT EXISTS shipments (id bigint PRIMARY KEY, version bigint, status text)";
const READ: &str = "SELECT id, version, status FROM shipments WHERE id = $1";
const LOCK: &str = "SELECT id, version, status FROM shipments WHERE id = $1 FOR UPDATE";
const WRITE: &str = "UPDATE shipments SET version = $2, status = $3 WHERE id = $1";
const INSERT: &str = "INSERT INTO shipments VALUES ($1, 0, $2)";
const ACQUIRE: &str = "SELECT lease_acquire('shipments', $1)";
const RELEASE: &str = "SELECT lease_release($1)";

/// rustls copies each record that it opens or seals.
const IN_RUSTLS: usize = 2;
/// Beyond those; journal/the-gateways-cost.md says what they are for. A statement that asks an owner has one to spare,
/// since random ids decide whether its request is short enough to need no block of its own.
const LIMITS: [(&str, usize); 10] = [
    ("insert", 11),
    ("read", 6),
    ("begin", 0),
    ("lock", 7),
    ("write", 4),
    ("commit", 7),
    ("acquire", 8),
    ("leased read", 7),
    ("leased write", 9),
    ("release", 8),
];

static ALLOCATIONS: AtomicUsize = AtomicUsize::new(0);
thread_local!(static IS_COUNTED: Cell<bool> = const { Cell::new(false) });

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: both calls are passed on unchanged. A block grows by way of them, and so counts again.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if IS_COUNTED.get() {
            ALLOCATIONS.fetch_add(1, Relaxed);
        }
        // SAFETY: the caller's promises are the same.
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

async fn start_node(network: &MemoryNetwork, id: u16) -> (Node, Arc<MemoryDisk>) {
    let control = lg_control::Config {
        zone: None,
        machine: format!("machine-{id}"),
        peer_addr: format!("node-{id}"),
        sql_addr: String::new(),
        http_addr: String::new(),
        seeds: (1..=6).map(|seed| (NodeId(seed), format!("node-{seed}"))).collect(),
        remove_after: Duration::from_secs(3600),
    };
    let (rows, tablet) = Default::default();
    let store = lg_shard::Config { file_bytes: 64 << 10, ..Default::default() };
    let (config, disk) = (lg_node::Config { control, store, rows, tablet }, MemoryDisk::new(id.into()));
    let host = Host::simulated(NodeId(id), Duration::from_secs(1_800_000_000), id.into());
    let node = Node::start(host, network.start(NodeId(id)), disk.clone(), config);
    let node = node.await.unwrap();
    node.join().await.unwrap();
    (node, disk)
}

async fn serve_sql((node, disk): &(Node, Arc<MemoryDisk>), home: Home) -> (lg_sql::Server, String) {
    let (host, net, control) = (node.host.clone(), node.net.clone(), node.plane.clone());
    let queries = lg_query::Config { memory_bytes: 1 << 30, spill_dir: "/nonexistent".into() };
    let engine =
        lg_query::Engine::start(host.clone(), net.clone(), control.clone(), node.storage.clone(), queries);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("postgresql://leasegrid:secret@{}/leasegrid", listener.local_addr().unwrap());
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let tls =
        lg_tls::certificate::server_config(&made.cert.pem(), &made.signing_key.serialize_pem()).unwrap();
    let access = lg_sql::Access::new(lg_sql::Tls::new(tls, &made.cert.pem()).unwrap(), "secret".into());
    let (gateway, disk) = (node.gateway.clone(), disk.clone());
    (lg_sql::start(lg_sql::Config { host, net, control, gateway, engine, disk, listener, home, access }), url)
}

/// Keeps each step's least count, since some runs also fill a cache, wait in line or follow a tablet.
struct Meter {
    client: Client,
    least: BTreeMap<&'static str, usize>,
}

impl Meter {
    async fn run(&mut self, step: &'static str, sql: &'static str, params: &[Param<'_>]) -> Result<Answer> {
        let before = ALLOCATIONS.load(Relaxed);
        let answer = self.client.query(sql, params).await?;
        let least = self.least.entry(step).or_insert(usize::MAX);
        *least = (ALLOCATIONS.load(Relaxed) - before).min(*least);
        Ok(answer)
    }

    async fn run_all(&mut self, id: u32) -> Result<Answer> {
        // On a stalled machine, the last round may have lost its lease.
        self.client.run("ROLLBACK; SELECT lease_release()").await?;
        if self.least.is_empty() {
            self.client.run(CREATE).await?;
        }
        let status = "x".repeat(300);
        self.run("insert", INSERT, &[&id, &status]).await?;
        self.run("read", READ, &[&id]).await?;
        self.run("begin", "BEGIN", &[]).await?;
        self.run("lock", LOCK, &[&id]).await?;
        self.run("write", WRITE, &[&id, &1, &"sent"]).await?;
        self.run("commit", "COMMIT", &[]).await?;
        let token: u64 = self.run("acquire", ACQUIRE, &[&id]).await?.only_row()?.get(0)?;
        self.run("leased read", READ, &[&id]).await?;
        self.run("leased write", WRITE, &[&id, &2, &"sent"]).await?;
        self.run("release", RELEASE, &[&token]).await
    }
}

async fn measure(home: Home) -> BTreeMap<&'static str, usize> {
    home.spawn(async { IS_COUNTED.set(true) }, Vec::new());
    let network = MemoryNetwork::new(1);
    let nodes = join_all((1..=6).map(|id| start_node(&network, id))).await;
    let servers = join_all(nodes.iter().map(|node| serve_sql(node, home.clone()))).await;
    let client = Client::connect(&servers[0].1.parse().unwrap()).await.unwrap();
    let (mut meter, mut whole_rounds) = (Meter { client, least: BTreeMap::new() }, 0);
    for id in 0..100 {
        match meter.run_all(id).await {
            Ok(_) if whole_rounds == 40 => return meter.least,
            Ok(_) => whole_rounds += 1,
            Err(error) => eprintln!("{error}"),
        }
    }
    panic!("most rounds failed")
}

#[test]
fn prepared_statements_on_one_key_allocate_little() {
    let least = busy::run(busy::Config { threads: 2, local_nodes: 1, naps: false }, measure).unwrap();
    println!("{least:?}");
    assert!(least["begin"] > 0, "nothing is counted");
    for (step, limit) in LIMITS {
        assert!(least[step] <= IN_RUSTLS + limit, "{step} allocates more than it did: {least:?}");
    }
}
