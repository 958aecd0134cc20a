//! An index is built beside its table's writers, and a long load beside other changes of definition.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::SinkExt;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use crate::common::Cluster;
use crate::indexes::tolerated;

const ROWS: i32 = 40_000;
const PATIENCE: Duration = Duration::from_secs(120);

/// Keeps the codes unique, also by trading them.
async fn write(client: &Client, random: &mut fastrand::Rng) -> Option<()> {
    let (id, other) = (random.i32(1..=ROWS), random.i32(1..=ROWS));
    let change = match random.u8(..4) {
        0 => format!("UPDATE parcels SET hub = {other} WHERE id BETWEEN {id} AND {id} + 5"),
        1 => format!("DELETE FROM parcels WHERE id = {id}"),
        2 => {
            format!("INSERT INTO parcels VALUES ({id}, 0, {}) ON CONFLICT DO NOTHING", random.i64(1 << 40..))
        }
        _ => format!(
            "BEGIN; SELECT FROM parcels WHERE id IN ({id}, {other}) FOR UPDATE;
             UPDATE parcels p SET code = q.code FROM parcels q
             WHERE p.id IN ({id}, {other}) AND q.id = {id} + {other} - p.id; COMMIT"
        ),
    };
    let done = tolerated(client.batch_execute(&change).await);
    client.batch_execute("ROLLBACK").await.unwrap();
    done
}

/// A lock under a limit reads through the index however many rows it finds, and here from the entries alone.
async fn assert_index_agrees(client: &Client, column: &str, index: &str) {
    let through =
        format!("SELECT id, {column}::bigint FROM parcels p ORDER BY p.{column}, id LIMIT 999999 FOR SHARE");
    let plan = client.query(&format!("EXPLAIN {through}"), &[]).await.unwrap();
    assert!(plan.iter().any(|line| line.get::<_, &str>(0).contains(index)));
    let rows = async |query: &str| -> Vec<(i32, i64)> {
        client.query(query, &[]).await.unwrap().iter().map(|row| (row.get(0), row.get(1))).collect()
    };
    let stored = rows(&format!("SELECT id, {column}::bigint FROM parcels ORDER BY {column} + 0, id")).await;
    assert!(rows(&through).await == stored, "{index} differs from its table");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_index_built_beside_writers_and_a_death_lists_every_row_once() {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    let create = format!(
        "CREATE TABLE parcels (id int PRIMARY KEY, hub int, code bigint);
         INSERT INTO parcels SELECT n, n % 100, -n FROM generate_series(1, {ROWS}) n"
    );
    admin.batch_execute(&create).await.unwrap();
    let owner = "SELECT min(owner) FROM leasegrid.tablets WHERE table_name = 'parcels'";
    let victim = admin.query_one(owner, &[]).await.unwrap().get::<_, i32>(0) as u16;
    let others: Vec<_> = (1..=8).filter(|node| *node != victim).collect();
    let (admin, holder) = (cluster.connect(others[0]).await, cluster.connect(others[1]).await);
    let (done, stop) = (AtomicU64::new(0), AtomicBool::new(false));
    let writers = join_all(others[..4].iter().map(async |&node| {
        let (client, mut random) = (cluster.connect(node).await, fastrand::Rng::with_seed(node.into()));
        while !stop.load(Relaxed) {
            done.fetch_add(write(&client, &mut random).await.is_some().into(), Relaxed);
        }
    }));
    let more_writes = async |count| {
        let target = done.load(Relaxed) + count;
        while done.load(Relaxed) < target {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let build = async |statement| {
        while let Err(error) = admin.batch_execute(statement).await {
            assert!(
                error.code().is_some_and(|state| ["40001", "58000"].contains(&state.code())),
                "{error:?}"
            );
        }
    };
    let changes = async {
        // The build cannot end before this transaction does, and writers must get on meanwhile.
        holder.batch_execute("BEGIN; INSERT INTO parcels VALUES (0, 7, 0)").await.unwrap();
        tokio::join!(build("CREATE INDEX CONCURRENTLY by_hub ON parcels (hub)"), async {
            let waiting = "SELECT FROM leasegrid.leases WHERE table_name = 'parcels' AND token IS NULL AND coalesce(key, '') = ''";
            while holder.query(waiting, &[]).await.unwrap().is_empty() {}
            more_writes(100).await;
            holder.batch_execute("COMMIT").await.unwrap();
        });
        tokio::join!(build("CREATE UNIQUE INDEX by_code ON parcels (code)"), async {
            more_writes(20).await;
            cluster.kill(victim);
        });
        more_writes(50).await;
        stop.store(true, Relaxed);
    };
    timeout(PATIENCE, async { tokio::join!(writers, changes) }).await.unwrap();
    // An entry that outlived its row now lists that row a second time.
    let refill = format!(
        "INSERT INTO parcels SELECT n, -1, n FROM generate_series(1, {ROWS}) n WHERE NOT EXISTS (SELECT FROM parcels WHERE id = n)"
    );
    admin.batch_execute(&refill).await.unwrap();
    assert_index_agrees(&admin, "hub", "by_hub").await;
    assert_index_agrees(&admin, "code", "by_code").await;

    let state =
        async |statement| admin.batch_execute(statement).await.unwrap_err().code().unwrap().code().to_owned();
    assert_eq!(state("CREATE UNIQUE INDEX CONCURRENTLY ON parcels (hub)").await, "23505");
    admin.batch_execute("DROP INDEX CONCURRENTLY by_hub").await.unwrap();
    let left = admin.query("SELECT FROM pg_indexes WHERE tablename = 'parcels'", &[]).await.unwrap();
    assert_eq!(left.len(), 2);
    assert_eq!(state("BEGIN; CREATE INDEX CONCURRENTLY ON parcels (hub)").await, "25001");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_definitions_change_during_a_load_and_a_create_table_as() {
    let cluster = Cluster::start();
    let [loader, copier, admin, waiter] =
        join_all([1, 2, 3, 4].map(|node| cluster.connect(node))).await.try_into().unwrap();
    let create = "CREATE TABLE loaded (id int PRIMARY KEY); CREATE TABLE gate (id int PRIMARY KEY);
                  INSERT INTO gate VALUES (1); CREATE USER clerk";
    admin.batch_execute(create).await.unwrap();
    let holder = cluster.connect(5).await;
    holder.batch_execute("BEGIN; UPDATE gate SET id = 1").await.unwrap();
    let until = async |condition: &str| {
        while !admin.query_one(&format!("SELECT {condition}"), &[]).await.unwrap().get::<_, bool>(0) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let waits = |start| {
        format!(
            "EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE '{start}%' AND wait_event_type = 'Lock')"
        )
    };

    let mut sink = Box::pin(loader.copy_in("COPY loaded FROM STDIN").await.unwrap());
    sink.send(bytes::Bytes::from(String::from_iter((0..120_000).map(|id| format!("{id}\n"))))).await.unwrap();
    let copy = copier.batch_execute("CREATE TABLE copied AS SELECT id FROM gate FOR SHARE");
    let alter = async {
        until("EXISTS (SELECT FROM leasegrid.leases WHERE table_name = 'loaded')").await;
        waiter.batch_execute("ALTER TABLE loaded ADD note text").await
    };
    let others = async {
        until(&format!("{} AND {}", waits("CREATE"), waits("ALTER"))).await;
        for change in
            ["CREATE TABLE other (id int)", "GRANT SELECT ON loaded, other TO clerk", "DROP TABLE other"]
        {
            admin.batch_execute(change).await.unwrap();
        }
        holder.batch_execute("COMMIT").await.unwrap();
        sink.as_mut().finish().await
    };
    let (copied, altered, loaded) =
        timeout(PATIENCE, async { tokio::join!(copy, alter, others) }).await.unwrap();
    assert_eq!((copied.unwrap(), altered.unwrap(), loaded.unwrap()), ((), (), 120_000));
    let check = "SELECT (SELECT count(*) FROM loaded WHERE note IS NULL), (SELECT count(*) FROM copied),
                        has_table_privilege('clerk', 'loaded', 'SELECT')";
    let row = admin.query_one(check, &[]).await.unwrap();
    assert_eq!((row.get(0), row.get(1), row.get(2)), (120_000i64, 1i64, true));
}
