//! Distributed queries with little memory, skewed keys, slow clients and failing nodes.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error, NoTls, SimpleQueryMessage};

use crate::common::Cluster;

/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Each row with its cells joined by `|`.
pub async fn lines(client: &Client, query: &str) -> Result<Vec<String>, Error> {
    let line = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|at| row.get(at).unwrap_or("")).collect::<Vec<_>>().join("|"))
        }
        _ => None,
    };
    Ok(client.simple_query(query).await?.into_iter().filter_map(line).collect())
}

async fn wide(cluster: &Cluster, node: u16, workers: usize) -> Client {
    let client = cluster.connect(node).await;
    client.batch_execute(&format!("SET leasegrid.workers = {workers}")).await.unwrap();
    client
}

async fn plan(client: &Client, query: &str) -> String {
    lines(client, &format!("EXPLAIN ANALYZE {query}")).await.unwrap().join("\n")
}

/// A busy machine may plan a few times without its sample.
async fn plan_with(client: &Client, query: &str, wanted: &str) -> String {
    let started = Instant::now();
    loop {
        let plan = plan(client, query).await;
        if let Some(line) = plan.lines().find(|line| line.contains(wanted)) {
            return line.into();
        }
        assert!(started.elapsed() < PATIENCE, "{plan}");
    }
}

pub async fn wait_until(client: &Client, condition: &str) {
    let started = Instant::now();
    while lines(client, &format!("SELECT {condition}")).await.unwrap() != ["t"] {
        assert!(started.elapsed() < PATIENCE, "still waiting until {condition}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

const RUNNING: &str = "EXISTS (SELECT FROM leasegrid.queries WHERE workers > 0)";

/// A join of two series that shuffles both, and its answer.
fn series_join(rows: u64) -> (String, [String; 1]) {
    let query = format!(
        "SELECT count(*), sum(a + b) FROM generate_series(1, {rows}::int8) a JOIN generate_series(1, {rows}::int8) b ON a = b"
    );
    (query, [format!("{rows}|{}", rows * (rows + 1))])
}

#[tokio::test]
async fn joins_groups_and_sorts_that_do_not_fit_spill_or_queue_and_keep_their_answers() {
    let cluster = Cluster::start_with(6, &["--", "--query-memory-mib", "16"]);
    let client = wide(&cluster, 1, 6).await;
    let (join, joined) = series_join(6_000_000);
    let full = "SELECT count(a), count(b), count(*) FROM generate_series(1, 6000000) a
        FULL JOIN generate_series(3000001, 9000000) b ON a = b";
    let groups = "SELECT count(*), min(n), max(n) FROM (SELECT count(*) n FROM generate_series(1, 8000000) i GROUP BY i % 4000000) g";
    let common_key = "SELECT count(*) FROM generate_series(1, 8000000) i
        GROUP BY CASE WHEN i % 5 > 0 THEN i END ORDER BY 1 DESC LIMIT 1";
    let null_keys = "SELECT count(*), sum(a - b) FROM generate_series(1, 3000000) a FULL JOIN generate_series(1, 3000000) b
        ON CASE WHEN a % 2 = 0 THEN a END = CASE WHEN b % 2 = 0 THEN b END";
    for (query, answer) in [
        (&*join, &*joined[0]),
        (full, "6000000|6000000|9000000"),
        (groups, "4000000|2|2"),
        (common_key, "1600000"),
        (null_keys, "4500000|0"),
    ] {
        assert_eq!(lines(&client, query).await.unwrap(), [answer]);
        let plan = plan(&client, query).await;
        assert!(plan.contains("Spilled: ") && !plan.contains("Spilled: 0 "), "{plan}");
    }
    let sorted = "SELECT i FROM generate_series(1, 5000000::int8) i ORDER BY -i OFFSET 4999998";
    assert_eq!(lines(&client, sorted).await.unwrap(), ["2", "1"]);

    let scrambled = "SELECT i * 7919 % 100003 AS n, repeat('x', 40) || i FROM generate_series(1, 100002::int8) i ORDER BY n DESC";
    plan_with(&client, scrambled, "Gather sorted runs").await;
    let numbers = lines(&client, scrambled).await.unwrap();
    assert!(
        numbers
            .iter()
            .map(|line| line.split('|').next().unwrap().parse().ok())
            .eq((1..=100_002).rev().map(Some))
    );

    let (join, joined) = series_join(2_000_000);
    let run = async |node| lines(&wide(&cluster, node, 12).await, &join).await.unwrap();
    for answer in join_all((1..=6).cycle().take(12).map(run)).await {
        assert_eq!(answer, joined);
    }
    let one_group =
        lines(&client, "SELECT cardinality(array_agg(i)) FROM generate_series(1, 9000000) i").await;
    assert_eq!(one_group.unwrap_err().code(), Some(&SqlState::OUT_OF_MEMORY));
}

#[tokio::test]
async fn a_partition_a_percentile_and_reused_rows_that_do_not_fit_spill() {
    let cluster = Cluster::start_with(6, &["--", "--query-memory-mib", "16"]);
    let client = wide(&cluster, 1, 6).await;
    let window =
        "SELECT count(*) FILTER (WHERE rest = 400001 - i AND total = 80000200000 AND next = i + 1) FROM (
        SELECT i, count(*) OVER (ORDER BY i ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS rest,
            sum(i) OVER (ORDER BY i ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS total,
            lead(i) OVER (ORDER BY i) AS next FROM generate_series(1, 400000) i) own";
    let median = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY i * 7919 % 3000017) FROM generate_series(1, 3000016::int8) i";
    let texts = "SELECT percentile_disc(ARRAY[0, 0.5]) WITHIN GROUP (ORDER BY lpad(i::text, 40, '0') DESC) =
        ARRAY[lpad('600000', 40, '0'), lpad('300001', 40, '0')] FROM generate_series(1, 600000) i GROUP BY i > 0";
    let reused = "WITH long AS (SELECT id, max(repeat('x', 200) || i) AS note FROM stretch, generate_series(first, last) i,
        LATERAL (SELECT i AS id) own GROUP BY 1) SELECT count(*) FROM long a JOIN long b ON a.id = b.id + 1 AND a.note <> b.note";
    client
        .batch_execute(
            "CREATE TABLE stretch (first int PRIMARY KEY, last int); INSERT INTO stretch VALUES (1, 600000)",
        )
        .await
        .unwrap();
    for (query, answer) in [(window, "399999"), (median, "1500008.5"), (texts, "t"), (reused, "599999")] {
        assert_eq!(lines(&client, query).await.unwrap(), [answer]);
        let plan = plan(&client, query).await;
        assert!(plan.contains("Spilled: ") && !plan.contains("Spilled: 0 "), "{plan}");
    }
}

#[tokio::test]
async fn a_with_query_is_computed_once_on_the_workers_and_only_leading_rows_are_shuffled() {
    let cluster = Cluster::start_with(6, &[]);
    let client = wide(&cluster, 1, 6).await;
    client.batch_execute("CREATE TABLE scans (id int PRIMARY KEY, hub int, kg int)").await.unwrap();
    client
        .batch_execute("INSERT INTO scans SELECT i, i % 10, i % 1000 FROM generate_series(1, 100000) i")
        .await
        .unwrap();
    for word in ["", "MATERIALIZED"] {
        let query = format!(
            "WITH hubs AS {word} (SELECT hub, sum(kg) AS kg, max(id) AS last FROM scans GROUP BY 1)
            SELECT count(*), max(a.last) FROM hubs a JOIN hubs b ON a.hub = b.hub + 1 WHERE b.kg > (SELECT avg(kg) FROM hubs)"
        );
        assert_eq!(lines(&client, &query).await.unwrap(), ["4|99999"]);
        let plan = plan(&client, &query).await;
        assert_eq!([plan.matches("Scan scans").count(), plan.matches("Reuse 1").count()], [1, 3], "{plan}");
        // Only the two totals are gathered.
        assert_eq!(plan.matches("Gather").count(), 2, "{plan}");
    }
    let first = "SELECT sum(id) FROM (SELECT id, row_number() OVER (PARTITION BY hub ORDER BY id DESC) AS place FROM scans) own
        WHERE place <= 2";
    assert_eq!(lines(&client, first).await.unwrap(), ["1999810"]);
    let shuffle = plan_with(&client, first, "Shuffle by hub").await;
    let rows: u32 = shuffle.split(", rows=").nth(1).unwrap().split(',').next().unwrap().parse().unwrap();
    assert!(rows < 20_000, "{shuffle}");
}

#[tokio::test]
async fn text_that_is_stored_in_codes_gives_the_answers_of_computed_text() {
    let cluster = Cluster::start_with(6, &["--", "--query-memory-mib", "16"]);
    let client = wide(&cluster, 1, 6).await;
    let setup = "CREATE TABLE stored (id int PRIMARY KEY, note text, label char(40), data jsonb);
        CREATE VIEW first AS SELECT i AS id,
            CASE WHEN i % 7 > 0 THEN i * 7919 % 100003 || CASE WHEN i < 90000 THEN ' crates of tea ' ELSE ' ящиков ' END || i END AS note,
            ('Harbour Road ' || i * 104729::int8 % 1000003)::char(40) AS label,
            jsonb_build_object('weight', i * 7919 % 1000003) AS data FROM generate_series(1, 120000) i;
        INSERT INTO stored SELECT * FROM first";
    for statement in setup.split(';') {
        client.batch_execute(statement).await.unwrap();
    }
    // So few rows are too few for the exchange to learn symbols of its own.
    let gather = plan_with(&client, "SELECT label FROM stored WHERE id % 20 = 0", "Gather").await;
    let bytes = |name| gather.split(name).nth(1).unwrap().split(',').next().unwrap().parse::<u32>().unwrap();
    assert!(2 * bytes("wire bytes=") < bytes(", bytes="), "{gather}");

    let changes = "UPDATE stored SET note = 'lost' WHERE id % 501 = 0;
        DELETE FROM stored WHERE id % 703 = 0;
        CREATE VIEW computed AS SELECT id, CASE WHEN id % 501 = 0 THEN 'lost' ELSE note END AS note, label, data
            FROM first WHERE id % 703 > 0";
    for statement in changes.split(';') {
        client.batch_execute(statement).await.unwrap();
    }

    let spilling = "SELECT count(*), count(*) FILTER (WHERE a.note < b.note), max(a.note)
        FROM (SELECT id * 20 + i AS k, note FROM t, generate_series(0, 19) i) a
        JOIN (SELECT id * 20 + i AS k, note FROM t, generate_series(30, 49) i) b USING (k)";
    let plan = plan(&client, &format!("WITH t AS NOT MATERIALIZED (TABLE stored) {spilling}")).await;
    assert!(plan.contains("Spilled: ") && !plan.contains("Spilled: 0 "), "{plan}");
    for query in [
        spilling,
        "SELECT * FROM t WHERE CASE WHEN id % 2 = 1 THEN length(note) / (id % 2) = 23 END",
        "SELECT a.note, a.data, b.label FROM t a FULL JOIN t b ON a.id * 13 % 100000 = b.id",
        "SELECT a.label, b.note FROM t a JOIN t b USING (id) WHERE strpos(a.note, right(b.label, 1)) > 2",
        "SELECT label, min(note), count(*) FROM t GROUP BY label",
        "SELECT * FROM t ORDER BY note, id LIMIT 30000",
    ] {
        let answer = async |source| {
            let mut rows = lines(&client, &format!("WITH t AS NOT MATERIALIZED (TABLE {source}) {query}"))
                .await
                .unwrap();
            rows.sort_unstable();
            rows
        };
        let (found, expected) = (answer("stored").await, answer("computed").await);
        assert!(found == expected && !found.is_empty(), "{query}");
    }
    let row = async |source| lines(&client, &format!("SELECT * FROM {source} WHERE id = 8")).await.unwrap();
    assert_eq!(row("stored").await, row("computed").await);
}

#[tokio::test]
async fn hot_keys_stay_in_place_and_join_filters_reach_the_scan() {
    let cluster = Cluster::start();
    let client = wide(&cluster, 2, 16).await;
    let setup = "CREATE TABLE parcels (id int PRIMARY KEY, sender int);
        CREATE TABLE senders (id int PRIMARY KEY, tier int);
        INSERT INTO parcels SELECT i, CASE WHEN i % 10 < 3 THEN 7 ELSE i END FROM generate_series(1, 40000) i;
        INSERT INTO senders SELECT i, i % 100 FROM generate_series(1, 20000) i";
    client.batch_execute(setup).await.unwrap();

    let skewed =
        "SELECT count(*), count(s.id), sum(tier) FROM parcels p LEFT JOIN senders s ON s.id = p.sender";
    plan_with(&client, skewed, "leaving 1 hot keys in place").await;
    assert_eq!(lines(&client, skewed).await.unwrap(), ["40000|26000|798000"]);

    let selective = "SELECT count(*) FROM parcels p JOIN senders s ON s.id = p.sender WHERE tier = 5";
    let scan = plan_with(&client, selective, "with join filter on sender").await;
    assert_eq!(lines(&client, selective).await.unwrap(), ["200"]);
    let rows: u32 = scan.rsplit("rows=").next().unwrap().trim_end_matches(')').parse().unwrap();
    assert!((200..1000).contains(&rows), "{scan}");
}

#[tokio::test]
async fn parents_meet_each_of_their_children_once() {
    let cluster = Cluster::start();
    let client = wide(&cluster, 2, 4).await;
    let setup = "CREATE TABLE parents (id int PRIMARY KEY, name text);
        CREATE TABLE children (id int PRIMARY KEY, parent int);
        INSERT INTO parents SELECT i, md5(i::text) || md5(i::text) FROM generate_series(0, 39999) i;
        INSERT INTO children SELECT i, i % 40000 FROM generate_series(0, 99999) i";
    client.batch_execute(setup).await.unwrap();

    // Every parent has two children, and half have a third. The condition rejects all those of every tenth.
    let join = "SELECT count(*), count(name), sum(c.id) FILTER (WHERE name IS NOT NULL)
        FROM parents p FULL JOIN children c ON p.id = c.parent AND (p.id + c.id) % 20 > 0";
    plan_with(&client, join, "(id = parent)").await;
    let sum: u64 = (0..100_000).filter(|id| id % 10 > 0).sum();
    assert_eq!(lines(&client, join).await.unwrap(), [format!("104000|94000|{sum}")]);
}

#[tokio::test]
async fn keys_shuffled_in_stretches_meet_those_shuffled_otherwise() {
    let cluster = Cluster::start();
    let client = wide(&cluster, 2, 16).await;
    let setup = "CREATE TABLE long (id int8 PRIMARY KEY, other int);
        CREATE TABLE short (id int PRIMARY KEY);
        INSERT INTO long SELECT i, nullif(i * 7919 % 300007 - 100000, 5) FROM generate_series(-100000, 199999::int8) i;
        INSERT INTO short SELECT i FROM generate_series(-10000, 19999) i";
    client.batch_execute(setup).await.unwrap();

    let other = |id: i64| Some(id * 7919 % 300_007 - 100_000).filter(|&other| other != 5);
    let partners = (-100_000..200_000).filter_map(other).filter(|id| (-100_000..200_000).contains(id));
    let scattered =
        "SELECT count(*) FILTER (WHERE a.other = b.id) FROM long a FULL JOIN long b ON a.other = b.id";
    // Each group's rows are already on workers, by stretches of different lengths.
    let regrouped = "SELECT count(*) FILTER (WHERE a.id = b.id)
        FROM (SELECT id FROM long GROUP BY id) a FULL JOIN (SELECT id FROM short GROUP BY id) b ON a.id = b.id";
    for (query, matches) in [(scattered, partners.count()), (regrouped, 30_000)] {
        plan_with(&client, query, "in stretches of").await;
        assert_eq!(lines(&client, query).await.unwrap(), [matches.to_string()]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_worker_is_retried_but_an_error_after_rows_that_cannot_be_repeated() {
    let cluster = Cluster::start();
    let (client, watcher) = (wide(&cluster, 1, 16).await, cluster.connect(1).await);
    let (join, joined) = series_join(10_000_000);
    for (victim, pause) in [(8, false), (7, true)] {
        let fault = async {
            wait_until(&watcher, RUNNING).await;
            if pause { cluster.pause(victim) } else { cluster.kill(victim) }
        };
        let struck = Cell::new(false);
        // The join repeats, so the watcher cannot miss it.
        let joins = async {
            while !struck.get() {
                assert_eq!(lines(&client, &join).await.unwrap(), joined);
            }
        };
        tokio::join!(joins, fault.map(|()| struck.set(true)));
    }
    cluster.resume(7);

    let endless = "SELECT i, random() FROM generate_series(1, 100000000000) i";
    let endless = client.query_raw(endless, [0; 0]).await.unwrap();
    let mut rows = std::pin::pin!(endless);
    rows.next().await.unwrap().unwrap();
    cluster.kill(6);
    let ending = rows.try_for_each(async |_| Ok(())).await.unwrap_err();
    assert_eq!(ending.code(), Some(&SqlState::SYSTEM_ERROR));
}

/// This query never ends, and each node has the memory for two of it. So a queued one starts only when
/// another has been freed on every node.
#[tokio::test(flavor = "multi_thread")]
async fn cancelling_or_losing_the_gateway_frees_every_worker() {
    const ENDLESS: &str = "SELECT count(*) FROM generate_series(1, 100000000000) a
        JOIN generate_series(1, 2500000) b ON a + b < 0";
    let cluster = Cluster::start_with(8, &["--", "--query-memory-mib", "256"]);
    let watcher = cluster.connect(2).await;
    let wait_for = async |running: u32, queued: u32| {
        let states = format!(
            "(SELECT count(*) FILTER (WHERE state <> 'queued') = {running} AND count(*) FILTER (WHERE state = 'queued') = {queued}
            FROM leasegrid.queries WHERE workers > 0 OR state = 'queued')"
        );
        wait_until(&watcher, &states).await
    };
    let start = async |node| {
        let client = wide(&cluster, node, 8).await;
        (client.cancel_token(), tokio::spawn(async move { lines(&client, ENDLESS).await }))
    };
    let (cancel, cancelled) = start(1).await;
    wait_for(1, 0).await;
    let _orphan = start(8).await;
    wait_for(2, 0).await;
    let _waiting = (start(3).await, start(4).await);
    wait_for(2, 2).await;

    cancel.cancel_query(NoTls).await.unwrap();
    assert_eq!(cancelled.await.unwrap().unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    wait_for(2, 1).await;
    cluster.kill(8);
    wait_for(2, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_sees_one_snapshot_while_transfers_commit() {
    let cluster = Cluster::start();
    let (analyst, writer) = (wide(&cluster, 1, 16).await, cluster.connect(5).await);
    for table in ["here", "there"] {
        let setup = format!(
            "CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} SELECT generate_series(1, 5000), 100"
        );
        writer.batch_execute(&setup).await.unwrap();
    }
    let done = Cell::new(false);
    let transfers = async {
        let mut committed = 0;
        for id in (1..=5000).step_by(7).cycle().take_while(|_| !done.get()) {
            let both = format!(
                "UPDATE here SET n = n - 1 WHERE id = {id}; UPDATE there SET n = n + 1 WHERE id = {id}"
            );
            writer.batch_execute(&both).await.unwrap();
            committed += 1;
        }
        committed
    };
    let audit =
        "SELECT count(*) FILTER (WHERE h.n + t.n = 200), sum(t.n) FROM here h JOIN there t USING (id)";
    let audits = async {
        let (mut states, mut changed) = (std::collections::BTreeSet::new(), Instant::now());
        while states.len() < 30 {
            let state = lines(&analyst, audit).await.unwrap().remove(0);
            assert!(state.starts_with("5000|") && changed.elapsed() < PATIENCE, "{state}");
            if states.insert(state) {
                changed = Instant::now();
            }
        }
        done.set(true);
    };
    let (committed, ()) = tokio::join!(transfers, audits);
    assert_eq!(lines(&analyst, audit).await.unwrap(), [format!("5000|{}", 500_000 + committed)]);
}

#[tokio::test]
async fn a_deep_plan_runs_and_one_too_deep_for_the_stack_is_refused() {
    let cluster = Cluster::start();
    let client = cluster.connect(1).await;
    client.batch_execute(&format!("SET statement_timeout = '{}s'", PATIENCE.as_secs())).await.unwrap();
    for call in ["sum(random() * 0 + #)::int", "max(#) OVER (ORDER BY g + #)"] {
        let query = |count: usize| {
            let calls: Vec<_> = (1..=count).map(|number| call.replace('#', &number.to_string())).collect();
            format!("SELECT greatest({}) FROM generate_series(1, 1) g", calls.join(", "))
        };
        assert_eq!(lines(&client, &query(990)).await.unwrap(), ["990"], "{call}");
        let refused = lines(&client, &query(20_000)).await.unwrap_err();
        assert_eq!(refused.code(), Some(&SqlState::STATEMENT_TOO_COMPLEX), "{call}");
    }
}

#[tokio::test]
async fn a_join_on_the_larger_sides_key_sends_only_the_other_and_keeps_its_answer() {
    let cluster = Cluster::start_with(6, &["--", "--segment-kib", "256"]);
    let client = wide(&cluster, 2, 9).await;
    let wire_bytes = |plan: String| -> u64 {
        plan.split(" on the wire").next().unwrap().rsplit(' ').next().unwrap().parse().unwrap()
    };
    for (ty, key) in [
        ("int8", "i * 3 - 50000"),
        ("uuid", "md5(i::text)::uuid"),
        ("text", "md5(i::text)"),
        ("date", "date '1900-01-01' + i"),
    ] {
        // Over 100,000 rows make a load, which writes files at once. Some children have no parent, or no key.
        let setup = format!(
            "DROP TABLE IF EXISTS parents, children;
            CREATE TABLE parents (id {ty}, n int, note text, PRIMARY KEY (id, n));
            CREATE TABLE children (parent {ty}, n int);
            INSERT INTO parents SELECT {key}, i % 3, md5(i || 'a') || md5(i || 'b') FROM generate_series(1, 110000) i;
            INSERT INTO children SELECT CASE WHEN i % 100 > 0 THEN {key} END, i % 2 FROM generate_series(-5000, 120000, 7) i"
        );
        client.batch_execute(&setup).await.unwrap();
        let summary = "count(*), count(id), count(parent), sum(ascii(note) + c.n)";
        for query in [
            format!("SELECT {summary} FROM parents p FULL JOIN children c ON parent = id"),
            format!("SELECT {summary} FROM parents p FULL JOIN children c ON p.n = c.n AND parent = id"),
            // The groups, with NULL's, and the second join rely on where the first has left the rows.
            "SELECT count(*), max(n), max(note) FROM (SELECT count(*) n, max(note) note
            FROM children c LEFT JOIN parents p ON id = parent GROUP BY parent) g"
                .into(),
            format!(
                "SELECT {summary} FROM (SELECT parent AS own FROM children) d FULL JOIN
            (parents p LEFT JOIN children c ON parent = id) ON own = id"
            ),
        ] {
            client.batch_execute("SET leasegrid.joins_in_place = off").await.unwrap();
            let (shuffled, expected) = (plan(&client, &query).await, lines(&client, &query).await.unwrap());
            client.batch_execute("RESET leasegrid.joins_in_place").await.unwrap();
            assert_eq!(lines(&client, &query).await.unwrap(), expected, "{ty}: {query}");
            if query.contains("parents p FULL") {
                plan_with(&client, &query, "to the nodes that store").await;
                assert!(wire_bytes(plan(&client, &query).await) * 2 < wire_bytes(shuffled), "{ty}: {query}");
            }
        }
    }
}
