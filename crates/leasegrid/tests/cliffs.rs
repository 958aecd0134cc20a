//! Statements whose cost once grew faster than their job. Each is counted in bytes allocated or in requests, never timed.

mod in_process;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use lg_client::Client;
use lg_threads::busy;
use lg_types::{Host, Result, SqlState};
use tikv_jemallocator::Jemalloc;

static BYTES: AtomicU64 = AtomicU64::new(0);
// The nodes' upkeep runs on the core thread, and grows with the time that passes.
thread_local!(static IS_CORE: Cell<bool> = const { Cell::new(false) });

struct Weighing;

#[global_allocator]
static ALLOCATOR: Weighing = Weighing;

// SAFETY: both calls are passed on unchanged.
unsafe impl GlobalAlloc for Weighing {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        BYTES.fetch_add(if IS_CORE.get() { 0 } else { layout.size() as u64 }, Relaxed);
        // SAFETY: the caller's promises are the same.
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

/// In all SQL here, `#` stands for one of these sizes.
const SIZES: [i64; 2] = [1500, 12_000];

const TABLES: &str = "
    DROP TABLE IF EXISTS ships#, scans#, lists#, empty#, lines#;
    CREATE TABLE ships# (van int, id int, km int, next int[], PRIMARY KEY (van, id));
    INSERT INTO ships# SELECT g % 2, g, 3 * g, ARRAY[g, g + 1, g] FROM generate_series(1, #) g;
    CREATE TABLE scans# (id int PRIMARY KEY, ship int, twin int);
    INSERT INTO scans# SELECT g, (g + 1) / 2, # + 1 - g FROM generate_series(1, #) g;
    CREATE TABLE lists# (id int PRIMARY KEY, items int[]);
    INSERT INTO lists# SELECT g / (# / 30), array_agg(1) FROM generate_series(0, 19999) g GROUP BY 1;
    CREATE TABLE lines# (id int PRIMARY KEY, code text, price int);
    INSERT INTO lines# SELECT g, 'sku' || g % 20, 0 FROM generate_series(1, 4000) g;
    CREATE TABLE empty# (id int PRIMARY KEY, n int)";

/// A query, and its answer for each size.
type Case = (&'static str, fn(i64) -> i64);

/// Their work may grow as their tables do.
const JOINS: [Case; 13] = [
    (
        "SELECT sum((SELECT s.km - p.km FROM ships# p WHERE p.van = s.van AND p.id < s.id ORDER BY p.id DESC LIMIT 1))
         FROM ships# s",
        |n| 6 * (n - 2),
    ),
    (
        "SELECT count((SELECT km FROM ships# p WHERE (p.van, p.id) < (s.van, s.id) ORDER BY van DESC, id DESC LIMIT 1))
         FROM ships# s",
        |n| n - 1,
    ),
    (
        "SELECT sum(id) FROM ships# s WHERE id IN (SELECT id FROM ships# WHERE van = s.van ORDER BY id DESC LIMIT 3)",
        |n| 6 * n - 15,
    ),
    ("SELECT sum(id) FROM ships# s WHERE id IN (SELECT max(id) FROM ships# WHERE van = s.van)", |n| 2 * n - 1),
    ("SELECT sum((SELECT id FROM ships# WHERE van = s.km % 2 ORDER BY id LIMIT 1)) FROM ships# s", |n| 3 * n / 2),
    (
        "SELECT sum(e.id - 2 * s.id + 1) FROM ships# s
         JOIN scans# e ON e.id = (SELECT id FROM scans# WHERE ship = s.id ORDER BY twin LIMIT 1)",
        |n| n / 2,
    ),
    ("SELECT count(*) FROM ships# s JOIN scans# e ON (e.ship = s.id) = true", |n| n),
    ("SELECT count(*) FROM ships# s JOIN scans# e ON (e.ship <> s.id) IS FALSE", |n| n),
    ("SELECT count(*) FROM ships# s JOIN scans# e ON CASE WHEN e.ship = s.id THEN 1 ELSE 0 END = 1", |n| n),
    ("SELECT count(*) FROM ships# s JOIN scans# e ON e.id = s.id OR e.twin = s.id", |n| 2 * n),
    ("SELECT count(*) FROM ships# s JOIN scans# e ON e.ship = s.km OR e.ship IS NULL AND s.km IS NULL", |n| n / 3),
    ("SELECT count(*) FROM ships# s LEFT JOIN scans# e ON e.twin = ANY (s.next)", |n| 2 * n - 1),
    ("SELECT count(*) FROM ships# s WHERE NOT EXISTS (SELECT FROM scans# e WHERE s.km IN (e.ship, e.twin))", |n| 2 * n / 3),
];

/// Only a value that they read grows. `PRICES` is an object of a twelfth as many members, and `IDS` an array.
const VALUES: [Case; 5] = [
    ("SELECT sum((PRICES::jsonb ->> code)::int) FROM lines#", |_| 38_000),
    ("SELECT count(*) FROM lines# WHERE PRICES::jsonb ? code", |_| 4000),
    ("UPDATE lines# SET price = (PRICES::text::jsonb ->> code)::int; SELECT sum(price) FROM lines#", |_| {
        38_000
    }),
    ("UPDATE lines# SET price = (IDS::int[])[id % 20 + 1]; SELECT sum(price) FROM lines#", |_| 38_000),
    ("UPDATE lines# SET price = (id % 20 = ANY (IDS::int[]))::int; SELECT sum(price) FROM lines#", |_| 4000),
];

/// Only their transaction grows.
const AFTER_WRITES: [Case; 6] = [
    (
        "DECLARE c CURSOR FOR SELECT id FROM empty# WHERE id BETWEEN 6 AND 99999; FETCH 1 FROM c; CLOSE c",
        |_| 6,
    ),
    ("DECLARE c CURSOR FOR SELECT id FROM empty# WHERE id > 5 ORDER BY id; FETCH 1 FROM c; CLOSE c", |_| 6),
    ("SELECT max(id) FROM empty#", |n| n),
    ("SELECT id FROM empty# WHERE id > 5 ORDER BY id LIMIT 1", |_| 6),
    (
        "SELECT max(place) FROM (SELECT rank() OVER (ORDER BY n) place FROM empty# WHERE id < 10) ranked",
        |_| 9,
    ),
    (
        "SELECT sum((SELECT id FROM empty# WHERE id > a.id ORDER BY id LIMIT 1)) FROM empty# a WHERE id < 50",
        |_| 1274,
    ),
];

const CHAIN: &str = "
    DROP TABLE IF EXISTS legs;
    CREATE TABLE legs (id int PRIMARY KEY, after int REFERENCES legs ON DELETE CASCADE);
    CREATE INDEX ON legs (after);
    INSERT INTO legs SELECT g, nullif(g - 1, 0) FROM generate_series(1, 2000) g";

const JOBS: &str = "
    DROP TABLE IF EXISTS jobs;
    CREATE TABLE jobs (id int PRIMARY KEY, done int, due int);
    CREATE INDEX ON jobs (done, id);
    INSERT INTO jobs SELECT g, 0, 0 FROM generate_series(1, 200) g";

/// Each reads the index, leases its rows, and leases their entries. The join also reads those rows.
const CLAIMS: [&str; 3] = [
    "UPDATE jobs SET done = 1
     WHERE id = (SELECT id FROM jobs WHERE done = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING done",
    "DELETE FROM jobs
     WHERE id IN (SELECT id FROM jobs WHERE done = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING 1",
    "WITH next AS (SELECT id FROM jobs WHERE done = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)
     UPDATE jobs SET done = 1 FROM next WHERE jobs.id = next.id RETURNING done",
];

/// Each asks its two tables once.
const PIPELINES: [[&str; 4]; 2] = [
    [
        "SELECT due FROM jobs WHERE id = 9",
        "SELECT n FROM empty1500 WHERE id = 1",
        "SELECT done FROM jobs WHERE id = 3",
        "SELECT id FROM jobs WHERE id = 999",
    ],
    [
        "UPDATE jobs SET due = 1 WHERE id = 9",
        "UPDATE jobs SET due = 2 WHERE id = 3",
        "UPDATE empty1500 SET n = 1 WHERE id = 2",
        "DELETE FROM empty1500 WHERE id = 1",
    ],
];

#[derive(Clone, Copy, Debug)]
struct Cost {
    bytes: u64,
    requests: u64,
}

struct Scales {
    client: Client,
    gateway: Arc<Host>,
    faults: Vec<String>,
}

fn sized(sql: &str, size: i64) -> String {
    let list = |item: fn(i64) -> String| Vec::from_iter((0..size / 12).map(item)).join(",");
    sql.replace('#', &size.to_string())
        .replace("PRICES", &format!("'{{{}}}'", list(|n| format!("\"sku{n}\":{n}"))))
        .replace("IDS", &format!("'{{{}}}'", list(|n| n.to_string())))
}

impl Scales {
    /// A stalled machine or a moving tablet may fail any try.
    async fn patiently<T>(&mut self, attempt: impl AsyncFn(&mut Scales) -> Result<T>) -> T {
        let passing = [SqlState::SERIALIZATION_FAILURE, SqlState::OUTCOME_UNKNOWN, SqlState::SYSTEM_ERROR];
        for _ in 0..5 {
            match attempt(self).await {
                Ok(done) => return done,
                Err(error) if passing.contains(&error.state) => eprintln!("{error}"),
                Err(error) => panic!("{error}"),
            }
            self.client.run("ROLLBACK").await.unwrap();
        }
        panic!("every try failed")
    }

    /// The least of three runs, in a transaction that starts with `setup`.
    async fn cost(&mut self, setup: &str, (query, answer): Case, size: i64) -> Cost {
        let (setup, sql) = (sized(&format!("BEGIN; {setup}"), size), sized(query, size));
        self.patiently(async |Scales { client, gateway, .. }| {
            client.run(&setup).await?;
            let mut least = Cost { bytes: u64::MAX, requests: u64::MAX };
            for _ in 0..3 {
                let (bytes, requests) = (BYTES.load(Relaxed), gateway.meters.owner_requests.get());
                assert_eq!(client.run(&sql).await?.only_row()?.get::<i64>(0)?, answer(size), "{query}");
                least.bytes = least.bytes.min(BYTES.load(Relaxed) - bytes);
                least.requests = least.requests.min(gateway.meters.owner_requests.get() - requests);
            }
            client.run("ROLLBACK").await.map(|_| least)
        })
        .await
    }

    /// The median of many runs, since the node's own requests count too.
    async fn requests_of(&mut self, pipeline: &[&'static str], rows: usize) -> u64 {
        self.patiently(async |Scales { client, gateway, .. }| {
            let mut counts = [0; 21];
            for count in &mut counts {
                client.run("BEGIN").await?;
                let before = gateway.meters.owner_requests.get();
                let statements = Vec::from_iter(pipeline.iter().map(|&sql| (sql, &[][..])));
                assert_eq!(client.pipeline(statements).await?.rows.len(), rows, "{pipeline:?}");
                *count = gateway.meters.owner_requests.get() - before;
                client.run("ROLLBACK").await?;
            }
            counts.sort_unstable();
            Ok(counts[counts.len() / 2])
        })
        .await
    }

    /// Also a median.
    async fn requests_of_a_leased_write(&mut self) -> u64 {
        self.patiently(async |Scales { client, gateway, .. }| {
            let acquire = "SELECT lease_acquire('events', 1, ttl => '1h', attach => false, request_id => 'cliffs')";
            let token: i64 = client.run(acquire).await?.only_row()?.get(0)?;
            let write = format!(
                "WITH held AS (SELECT lease_use('events', 1, {token})) UPDATE events SET twin = 0 FROM held WHERE id = 1"
            );
            let mut counts = [0; 21];
            for count in &mut counts {
                let before = gateway.meters.owner_requests.get();
                assert_eq!(client.run(&write).await?.affected(), 1);
                *count = gateway.meters.owner_requests.get() - before;
            }
            counts.sort_unstable();
            Ok(counts[counts.len() / 2])
        })
        .await
    }

    fn check(&mut self, query: &str, what: &str, count: u64, limit: u64) {
        let line = format!("{count} {what}, of at most {limit}: {query}");
        println!("{line}");
        self.faults.extend((count > limit).then_some(line));
    }

    async fn check_growth(&mut self, setup: &str, cases: &[Case], most_times: u64) {
        for &case in cases {
            let (small, large) =
                (self.cost(setup, case, SIZES[0]).await, self.cost(setup, case, SIZES[1]).await);
            self.check(
                case.0,
                "percent of the bytes at an eighth of the size",
                100 * large.bytes / small.bytes,
                100 * most_times,
            );
        }
    }

    async fn check_all(mut self) -> Vec<String> {
        for size in SIZES {
            self.patiently(async |own| own.client.run(&sized(TABLES, size)).await).await;
        }
        self.check_growth("SET LOCAL leasegrid.fast_paths = off", &JOINS, 16).await;
        self.check_growth("", &VALUES, 3).await;
        self.check_growth("INSERT INTO empty# SELECT g, g FROM generate_series(1, #) g", &AFTER_WRITES, 2)
            .await;

        let case: Case = ("SELECT min(id) FROM scans#", |_| 4001);
        let cost = self.cost("DELETE FROM scans# WHERE id <= 4000", case, SIZES[1]).await;
        self.check(case.0, "requests", cost.requests, 40);

        // Each item's row has a copy of its array, which takes about a byte an item while it is packed.
        let case: Case = ("SELECT sum(items[i]) FROM lists#, generate_subscripts(items, 1) i", |_| 20_000);
        let cost = self.cost("", case, SIZES[1]).await;
        self.check(case.0, "bytes an item", cost.bytes / 20_000, 4000);

        let calendar = "SELECT count(twin) FROM generate_series(100, 1000, 100) day
                        LEFT JOIN events ON id >= day AND id < day + 100";
        let events = "DROP TABLE IF EXISTS events; CREATE TABLE events (id int PRIMARY KEY, twin int);
                      INSERT INTO events SELECT g, g FROM generate_series(1, 100000) g";
        self.patiently(async |own| own.client.run(events).await).await;
        let cost = self.cost("SET LOCAL leasegrid.fast_paths = off", (calendar, |_| 1000), 0).await;
        self.check(calendar, "bytes an event", cost.bytes / 100_000, 50);

        self.patiently(async |own| own.client.run(CHAIN).await).await;
        let cascade = "SAVEPOINT s; DELETE FROM legs WHERE id = 4; SELECT max(id) FROM legs; ROLLBACK TO s";
        let cost = self.cost("", (cascade, |_| 3), 0).await;
        self.check(cascade, "requests", cost.requests, 600);

        self.patiently(async |own| own.client.run(JOBS).await).await;
        for (claim, limit) in CLAIMS.into_iter().zip([3, 3, 4]) {
            let requests = self.requests_of(&[claim], 1).await;
            self.check(claim, "requests", requests, limit);
        }
        for (pipeline, rows) in PIPELINES.into_iter().zip([2, 0]) {
            let requests = self.requests_of(&pipeline, rows).await;
            self.check(pipeline[0], "requests in its pipeline", requests, 2);
        }
        let requests = self.requests_of_a_leased_write().await;
        self.check("a write that uses a token", "requests", requests, 2);
        self.faults
    }
}

#[test]
fn costs_grow_no_faster_than_their_jobs() {
    let weigh = |homes: lg_threads::crowd::Homes| {
        IS_CORE.set(true);
        in_process::with_cluster(homes.emptiest().clone(), async |client, gateway| {
            Scales { client, gateway, faults: Vec::new() }.check_all().await
        })
    };
    let faults = busy::run(busy::Config { threads: 2, local_nodes: 1, naps: false }, weigh).unwrap();
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}
