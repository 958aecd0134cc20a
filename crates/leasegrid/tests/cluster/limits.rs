//! Each limit in `docs/sql.md`: what lies just inside it works, and what lies past it is refused.
//!
//! The stories have the sizes of rows and keys and the depth of views, and `protocol` has messages and nesting.

use std::io::Read;
use std::net::TcpStream;
use std::process::Command;

use std::time::Duration;

use tokio_postgres::{Client, Config, NoTls};

use crate::common::{Cluster, PROGRAM};
use crate::queries::lines;

/// Makes SQL that has so many of something.
type Statement<'a> = &'a dyn Fn(usize) -> String;

/// The SQLSTATE, and the message.
async fn outcome(client: &Client, sql: &str) -> String {
    match client.batch_execute(sql).await {
        Ok(()) => "00000".into(),
        Err(error) => match error.as_db_error() {
            Some(refusal) => format!("{} {}", refusal.code().code(), refusal.message()),
            None => panic!("{error}"),
        },
    }
}

fn list(count: usize, separator: &str, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((1..=count).map(item)).join(separator)
}

#[tokio::test]
async fn counts_are_refused_one_past_their_limits() {
    let cluster = Cluster::start();
    let columns = |count| list(count, ", ", |n| format!("c{n} int"));
    let names = |count| list(count, ", ", |n| format!("c{n}"));
    let cases: [(usize, &str, Statement); 11] = [
        (1600, "54011", &|n| format!("CREATE TABLE t ({})", columns(n - 1) + ", id int PRIMARY KEY")),
        (1664, "54011", &|n| format!("SELECT {}", list(n, ", ", |n| n.to_string()))),
        (1664, "54011", &|n| {
            format!("SELECT count(*) FROM unnest({})", list(n, ", ", |n| format!("ARRAY[{n}]")))
        }),
        (32, "54011", &|n| format!("CREATE TABLE t ({}, PRIMARY KEY ({}))", columns(n), names(n))),
        (32, "54011", &|n| format!("CREATE TABLE t ({}); CREATE INDEX ON t ({})", columns(n), names(n))),
        (63, "42622", &|n| format!("CREATE TABLE {} (id int)", "t".repeat(n))),
        (65_535, "54000", &|n| format!("PREPARE p AS SELECT ${n}::int")),
        (200, "54001", &|n| format!("SELECT {}1{}", "(".repeat(n), ")".repeat(n))),
        (100_000, "54000", &|n| "SAVEPOINT s;".repeat(n)),
        (10_000, "54000", &|n| list(n, ";", |n| format!("PREPARE p{n} AS SELECT 1"))),
        (10_000, "54000", &|n| list(n, ";", |n| format!("DECLARE c{n} CURSOR FOR SELECT 1"))),
    ];
    for (limit, refusal, statement) in cases {
        for (count, expected) in [(limit, "00000"), (limit + 1, refusal)] {
            let (client, sql) = (cluster.connect(1).await, format!("BEGIN; {}", statement(count)));
            let outcome = outcome(&client, &sql).await;
            assert!(outcome.starts_with(expected), "{count}: {sql:.60}: {outcome}");
            client.batch_execute("ROLLBACK").await.unwrap();
        }
    }
    let tokens = format!("SELECT 1 IN ({}1)", "1,".repeat(1_000_000));
    let refusal = "54000 a statement has more than 2000000 tokens: use COPY";
    assert_eq!(outcome(&cluster.connect(1).await, &tokens).await, refusal);
}

#[tokio::test]
async fn sizes_past_their_limits_are_refused_and_save_nothing() {
    let cluster = Cluster::start();
    let client = cluster.connect(1).await;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY, v text)").await.unwrap();
    let insert = |mebibytes: usize| {
        list(mebibytes / 8, ";", |id| format!("INSERT INTO t VALUES ({id}, repeat('v', 8 << 20))"))
    };
    let hold = |mebibytes: usize| {
        format!(
            "DECLARE c CURSOR WITH HOLD FOR SELECT repeat('v', 1 << 20) || i FROM generate_series(1, {mebibytes}) i"
        )
    };
    let lease = |first: usize, last: usize| {
        format!("SELECT lease_acquire('t', i, ttl => '1 hour') FROM generate_series({first}, {last}) i")
    };
    for (sql, expected) in [
        (format!("BEGIN; {}; ROLLBACK", insert(1016)), "00000"),
        (insert(1024), "54000 a transaction may write and lease at most 1024 MiB"),
        // The table has one tablet.
        (insert(264), "54000 a transaction may write at most 256 MiB to one tablet"),
        (hold(1030), "54000 a statement may lock, return or hold at most 1024 MiB of rows"),
        (lease(1, 1_000_001), "54000 a connection may hold at most 1000000 leases"),
    ] {
        assert_eq!(outcome(&client, &sql).await, expected, "{sql:.60}");
    }
    let left =
        "SELECT (SELECT count(*) FROM t) + (SELECT count(*) FROM leasegrid.leases WHERE kind = 'explicit')";
    assert_eq!(client.query_one(left, &[]).await.unwrap().get::<_, i64>(0), 0);
}

#[tokio::test]
async fn neither_clients_nor_silent_strangers_can_use_up_a_node() {
    let cluster = Cluster::start();
    cluster.connect(2).await.batch_execute("CREATE USER clerk PASSWORD 'clerk'").await.unwrap();
    cluster.kill(1);
    let mut up = Command::new("sh");
    up.args(["-c", "ulimit -n 400 && exec \"$0\" up --detach --dir \"$1\"", PROGRAM]).arg(cluster.dir());
    assert!(up.output().unwrap().status.success());

    let admin: Config = cluster.url(1).parse().unwrap();
    let dial = || TcpStream::connect(("127.0.0.1", admin.get_ports()[0])).unwrap();
    let mut strangers = Vec::from_iter((0..450).map(|_| dial()));
    let mut clerk = admin.clone();
    clerk.user("clerk").password("clerk");
    let mut sessions = Vec::new();
    // A quarter of the descriptors is the node's own, and 100 are for logins.
    for (role, limit) in [(clerk, 100), (admin.clone(), 200)] {
        let refusal = loop {
            match role.connect(NoTls).await {
                Ok(session) => sessions.push(session),
                Err(error) => break error,
            }
        };
        assert_eq!((sessions.len(), refusal.code().map(|state| state.code())), (limit, Some("53300")));
    }
    // The oldest made room for others, and the newest runs out of time.
    strangers.push(dial());
    for stranger in &mut strangers {
        stranger.set_read_timeout(Some(std::time::Duration::from_secs(120))).unwrap();
        assert_eq!(stranger.read(&mut [0]).unwrap(), 0);
    }
}

/// Each of these once took time, memory or stack that grew with every step of its chain.
#[tokio::test]
async fn long_chains_are_planned_in_bounded_work() {
    let cluster = Cluster::start_with(6, &["--", "--memory-mib", "512"]);
    let client = cluster.connect(1).await;
    let tables = list(16, ";", |n| {
        format!(
            "CREATE TABLE t{n} (id int PRIMARY KEY, a int, b int, c int); CREATE INDEX ON t{n} (a);
            CREATE INDEX ON t{n} (b); CREATE INDEX ON t{n} (c); INSERT INTO t{n} VALUES (1, 1, 1, 1), (2, 2, 1, 1)"
        )
    });
    client.batch_execute(&tables).await.unwrap();
    let large = "CREATE TABLE s0 (id int PRIMARY KEY, a int); INSERT INTO s0 SELECT n, n % 5 FROM generate_series(1, 1000) n";
    client.batch_execute(large).await.unwrap();

    let chain = |count, step: &str, end: &str| {
        let steps =
            list(count, ", ", |n| format!("s{n} AS ({})", step.replace("FROM", &format!("FROM s{}", n - 1))));
        format!("WITH {steps} {}", end.replace("FROM", &format!("FROM s{count}")))
    };
    let (thrice, joined) =
        ("SELECT CASE WHEN a < 0 THEN -a ELSE a END AS a FROM", "SELECT count(*) FROM JOIN t1 USING (a)");
    let least = "SELECT a FROM ORDER BY a LIMIT 1";
    let joins =
        list(15, " ", |n| format!("JOIN t{0} ON t{0}.a = t{n}.id AND t{0}.b = 1 AND t{0}.c = 1", n + 1));
    let groups = list(40, ";", |n| {
        let earlier = n - 1;
        format!("CREATE ROLE a{n}; CREATE ROLE b{n}; GRANT a{n}, b{n} TO a{earlier}, b{earlier}")
    });
    for (sql, answer) in [
        (chain(60, &format!("SELECT a{} AS a FROM", "+0".repeat(240)), joined), "400"),
        (chain(25, thrice, joined), "400"),
        (chain(25, &format!("{thrice} GROUP BY 1"), joined), "2"),
        (chain(25, &format!("{thrice} GROUP BY 1"), least), "0"),
        (chain(25, &format!("{thrice} UNION ALL SELECT 7"), least), "0"),
        (chain(60, "SELECT -(-(-(-(-(-a))))) AS a FROM", "SELECT count(*) FROM WHERE a = 1"), "200"),
        (format!("SELECT count(*) FROM t1 {joins} WHERE t1.id = 2"), "1"),
        (
            format!(
                "CREATE ROLE a0; CREATE ROLE b0; {groups}; SELECT has_table_privilege('a0', 's0', 'SELECT')"
            ),
            "f",
        ),
    ] {
        let rows = tokio::time::timeout(Duration::from_secs(120), lines(&client, &sql)).await;
        assert_eq!(rows.expect(&sql).unwrap(), [answer], "{sql}");
    }
}
