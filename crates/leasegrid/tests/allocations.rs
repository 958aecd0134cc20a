//! Counts what the sessions' thread allocates for each of the main job's statements.

mod in_process;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use lg_client::{Answer, Client, Param};
use lg_threads::busy;
use lg_threads::crowd::Homes;
use lg_types::Result;
use tikv_jemallocator::Jemalloc;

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

async fn measure(homes: Homes) -> BTreeMap<&'static str, usize> {
    let home = homes.emptiest().clone();
    home.spawn(async { IS_COUNTED.set(true) }, Vec::new());
    in_process::with_cluster(home, async |client, _| least_counts(client).await).await
}

async fn least_counts(client: Client) -> BTreeMap<&'static str, usize> {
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
