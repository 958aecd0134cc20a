//! Times one tablet's storage alone: eight nodes in one process, with real files, TCP and TLS.
//!
//! `cargo run --release -p lg-rows --example storage [ROWS [BLOCK_CACHE_MIB]]`

use std::sync::Arc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use futures::{StreamExt, TryStreamExt, stream};
use lg_control::LocalCluster;
use lg_mux::{Credentials, Net};
use lg_rows::{Config, Job, Read, Rows, ScanOptions, Storage};
use lg_shard::RealDisk;
use lg_types::cluster::{Command, NodeState};
use lg_types::{Host, Key, KeyRange, NodeId, TableId};
use lg_value::{Column, Layout, Row, Type, Value};
use tokio::net::TcpListener;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TABLE: TableId = TableId(7);
const FLUSH_ROWS: usize = 100_000;

struct Node {
    host: Arc<Host>,
    net: Net,
    storage: Arc<Storage>,
}

struct Bench {
    control: LocalCluster,
    nodes: Vec<Node>,
    rows: Rows,
    count: i64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let number = |nth| std::env::args().nth(nth).map(|text| text.parse::<u32>().expect("a number"));
    let (count, block_cache_mib) = (number(1).unwrap_or(2_000_000).into(), number(2).unwrap_or(0));
    let mut config = Config { row_cache_bytes: 1 << 20, tidy_after: Duration::MAX, ..Config::default() };
    config.segments.block_cache_bytes = u64::from(block_cache_mib) << 20;
    let (dir, control) = (tempfile::tempdir().unwrap(), LocalCluster::default());
    let nodes = start_nodes(dir.path(), &control, &config).await;
    control.command(Command::CreateTable { table: TABLE, seen: u64::MAX });
    let mut rows = Rows::open(nodes[0].storage.clone(), TABLE, KeyRange::default(), Default::default());
    rows.set_layout(Arc::new(layout()));
    let mut bench = Bench { control, nodes, rows, count };

    bench.write("load", (0..count).collect()).await;
    let stored = bench.rows.manifest().stored_bytes() as f64;
    println!(
        "{:.0} bytes a row, {:.0} on disk",
        bench.rows.bytes() as f64 / count as f64,
        stored / count as f64
    );
    bench.read("fresh").await;
    bench.write("update a fifth", (0..count / 5).map(|_| fastrand::i64(0..count)).collect()).await;
    bench.read("a fifth updated").await;
    bench.write("update a tenth more", (0..count / 10).map(|_| fastrand::i64(0..count)).collect()).await;

    bench.update_in_small_flushes().await;

    for node in &bench.nodes[6..] {
        node.net.shutdown();
        bench.control.set_state(node.host.node, NodeState::Down);
    }
    bench.read("two down").await;
    bench.nodes[6..].iter().for_each(|node| bench.control.set_state(node.host.node, NodeState::Removed));
    let meter = Meter::start();
    bench.maintain().await;
    assert_eq!(bench.rows.trouble(&bench.control.map()), None);
    meter.report(
        "rebuild two nodes, per MB",
        bench.rows.manifest().stored_bytes() as usize / 4 / 1_000_000,
        "",
    );
}

/// Each on a core thread of its own, but the first, which owns the tablet, on this one.
async fn start_nodes(dir: &std::path::Path, control: &LocalCluster, config: &Config) -> Vec<Node> {
    let credentials = Credentials::from_pem(&Credentials::generate_pem()).unwrap();
    let (mut nodes, mut addresses) = (Vec::new(), Vec::new());
    for id in 1..=8 {
        let mut core = tokio::runtime::Handle::current();
        if id > 1 {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            core = runtime.handle().clone();
            std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
        }
        let (host, disk) = (Host::real(NodeId(id)), RealDisk::open(dir.join(id.to_string())).unwrap());
        let (control, credentials, config) = (control.join(&host), credentials.clone(), config.clone());
        let start = async move {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let net = Net::listen(host.node, listener, &credentials);
            let storage = Storage::start(host.clone(), net.clone(), disk, control, config).await.unwrap();
            (Node { host, net, storage }, address)
        };
        let (node, address) = core.spawn(start).await.unwrap();
        addresses.push((node.host.node, address));
        nodes.push(node);
    }
    for (id, address) in addresses {
        nodes.iter().for_each(|node| node.net.set_address(id, &address));
    }
    nodes
}

/// Shaped like the main job's shipments.
fn layout() -> Layout {
    use Type::*;
    let types = [Int8, Int8, Int4, Int4, Text, Text, Text, Text, Int8, Int8, Int8, TimestampTz];
    Layout {
        version: 1,
        columns: types.map(|ty| Column { ty, missing: Value::Null }).into(),
        key: vec![0],
        require_lease: false,
    }
}

fn key(id: i64) -> Key {
    lg_value::key::encode([&Value::Int(id)])
}

fn shipment(id: i64) -> Row {
    const WORDS: [&str; 8] =
        ["bearings", "cotton", "coffee beans", "tiles", "wire", "glassware", "paper", "olive oil"];
    let mut rng = Rng::with_seed(id as u64);
    let mut text = |parts| {
        let part = |_| format!("{} {} {:x}; ", WORDS[rng.usize(..8)], WORDS[rng.usize(..8)], rng.u32(..));
        Value::Text((0..parts).map(part).collect())
    };
    let texts = [text(1), text(1), text(6), Value::Text(WORDS[id as usize % 3].into())];
    let before = [id, rng.i64(0..100_000), rng.i64(0..100), rng.i64(0..2_000_000)].map(Value::Int);
    let after = [Value::Int(0), Value::Int(0), Value::Int(0), Value::Timestamp(rng.i64(0..1 << 45))];
    Row::encode(before.iter().chain(&texts).chain(&after))
}

impl Bench {
    async fn finish(&mut self, job: Job) {
        self.rows.install(job.run().await.unwrap());
        self.rows.manifest_saved(self.rows.manifest().revision);
        self.rows.set_horizon(self.nodes[0].host.clock.now());
    }

    async fn maintain(&mut self) {
        while let Some(job) = self.rows.maintain(&self.control.map()) {
            self.finish(job).await;
        }
    }

    async fn write(&mut self, name: &str, ids: Vec<i64>) {
        let rows: Vec<_> = ids.iter().map(|&id| (key(id), shipment(id))).collect();
        let meter = Meter::start();
        for rows in rows.chunks(FLUSH_ROWS) {
            let at = self.nodes[0].host.clock.now();
            rows.iter().for_each(|(key, row)| self.rows.put(key.clone(), at, Some(row.clone())));
            let job = self.rows.flush().unwrap();
            self.finish(job).await;
            self.maintain().await;
        }
        meter.report(name, ids.len(), "");
    }

    /// As in a large tablet, whose flushes are a thousandth of its size.
    async fn update_in_small_flushes(&mut self) {
        let host = self.nodes[0].host.clone();
        let (before, mut updated) = (host.meters.segment_bytes_written.get(), 0);
        for _ in 0..750 {
            let at = self.nodes[0].host.clock.now();
            for id in (0..self.count / 1000).map(|_| fastrand::i64(0..self.count)) {
                let row = shipment(id);
                updated += row.0.len();
                self.rows.put(key(id), at, Some(row));
            }
            let job = self.rows.flush().unwrap();
            self.finish(job).await;
            self.maintain().await;
        }
        let written = host.meters.segment_bytes_written.get() - before;
        println!(
            "{:.1} bytes of segments, with parity, for each byte updated",
            written as f64 / updated as f64
        );
    }

    async fn read(&mut self, name: &str) {
        self.look_up(&format!("{name}: lookups, warming"), 64, 200_000).await;
        self.look_up(&format!("{name}: lookups, 1 at a time"), 1, 10_000).await;
        self.look_up(&format!("{name}: lookups, 64 at a time"), 64, 100_000).await;
        self.scan(&format!("{name}: scan 3 columns"), vec![1, 3, 7]).await;
        self.scan(&format!("{name}: scan all columns"), (0..12).collect()).await;
    }

    async fn look_up(&self, name: &str, at_once: usize, lookups: usize) {
        let look_up = |_| async {
            let (key, started, mut fetched) = (key(fastrand::i64(0..self.count)), Instant::now(), None);
            loop {
                match self.rows.get(&key, None, fetched.as_ref()).unwrap() {
                    Read::Ready(version) => {
                        return version.row.map(|_| started.elapsed()).expect("it exists");
                    }
                    Read::Cold(fetch) => fetched = Some(fetch.run().await.unwrap()),
                }
            }
        };
        let meter = Meter::start();
        let mut times: Vec<_> =
            stream::iter(0..lookups).map(look_up).buffer_unordered(at_once).collect().await;
        times.sort();
        meter.report(
            name,
            lookups,
            &format!("p50 {:.0?}, p99 {:.0?}", times[lookups / 2], times[lookups * 99 / 100]),
        );
    }

    async fn scan(&mut self, name: &str, columns: Vec<usize>) {
        const TIMES: usize = 5;
        let options = Arc::new(ScanOptions {
            layout: layout(),
            columns,
            bounds: vec![],
            overlay: vec![],
            ordered: false,
        });
        let parts = self.rows.plan_scan(&KeyRange::default(), self.nodes[0].host.clock.now()).unwrap();
        let run = |part: lg_rows::ScanPart| {
            let node = &self.nodes[usize::from(part.node.0) - 1];
            let batches = node.storage.scan(part, options.clone());
            node.host
                .background_runtime()
                .spawn(batches.try_fold(0, async |rows, batch| Ok(rows + batch.num_rows())))
        };
        let (sent, meter) = (self.bytes_sent().await, Meter::start());
        for _ in 0..TIMES {
            let counts: Vec<_> =
                stream::iter(parts.clone()).map(run).buffer_unordered(8).try_collect().await.unwrap();
            assert_eq!(counts.into_iter().map(Result::unwrap).sum::<usize>(), self.count as usize);
        }
        let rows = TIMES * self.count as usize;
        meter.report(
            name,
            rows,
            &format!("{} B sent", self.bytes_sent().await.saturating_sub(sent) / rows as u64),
        );
    }

    async fn bytes_sent(&self) -> u64 {
        let links = futures::future::join_all(self.nodes.iter().map(|node| node.net.links())).await.concat();
        links.iter().flat_map(|link| &link.lanes).map(|lane| lane.bytes_sent).sum()
    }
}

/// The time, CPU and file reads of the whole process.
struct Meter(Instant, f64, f64);

impl Meter {
    fn start() -> Meter {
        let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        let io = std::fs::read_to_string("/proc/self/io").expect("this is Linux");
        let read = io.split_whitespace().nth(1).unwrap().parse().unwrap();
        Meter(Instant::now(), cpu.tv_sec as f64 * 1e6 + cpu.tv_nsec as f64 / 1e3, read)
    }

    fn report(self, name: &str, count: usize, more: &str) {
        let (end, count) = (Meter::start(), count as f64);
        let (rate, cpu, read) =
            (count / (end.0 - self.0).as_secs_f64(), (end.1 - self.1) / count, (end.2 - self.2) / count);
        println!("{name:<42} {rate:>11.0}/s {cpu:>9.3} µs CPU {read:>8.0} B read  {more}");
    }
}
