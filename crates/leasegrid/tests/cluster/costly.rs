//! No statement holds up an owner or a core thread, or leaves a large answer in a log.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;

use crate::common::Cluster;
use crate::queries::lines;

/// Each of these takes a good part of a second on a long run of `a`.
fn searches(text: &str) -> String {
    Vec::from_iter((0..300).map(|n| format!("{text} LIKE '%{}b{n}%'", "a_".repeat(120)))).join(" OR ")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_statement_can_be_stopped_and_its_node_serves_others() {
    let cluster = Cluster::start_with(8, &["--", "--threads", "1"]);
    let (client, other) = (cluster.connect(1).await, cluster.connect(1).await);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int, v text); INSERT INTO t VALUES (1, 0, repeat('a', 1000000))";
    client.batch_execute(setup).await.unwrap();

    let update = format!("UPDATE t SET n = 1 WHERE id = 1 AND ({})", searches("v"));
    client.batch_execute("SET statement_timeout = 1000").await.unwrap();
    assert_eq!(client.batch_execute(&update).await.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    client.batch_execute("RESET statement_timeout").await.unwrap();

    let slow = searches("repeat($1, 1000000)");
    let padded =
        Vec::from_iter((0..300).map(|n| format!("$1::char(2000000) LIKE '%{}{n}'", "_".repeat(100))));
    for select in
        [format!("SELECT 1 FROM t WHERE id = ({slow})::int"), format!("SELECT {}", padded.join(" OR "))]
    {
        let prepared = client.prepare(&select).await.unwrap();
        let meanwhile = async {
            sleep(Duration::from_millis(500)).await;
            let answer =
                timeout(Duration::from_secs(20), lines(&other, "SELECT n FROM t WHERE id = 1")).await;
            assert_eq!(answer.unwrap().unwrap(), ["0"]);
            client.cancel_token().cancel_query(tokio_postgres::NoTls).await.unwrap();
        };
        let (answer, ()) = tokio::join!(client.query(&prepared, &[&"a"]), meanwhile);
        assert_eq!(answer.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_its_owner_declines_happens_once() {
    let cluster = Cluster::start();
    let client = cluster.connect(1).await;
    client.batch_execute("CREATE TABLE t (id serial PRIMARY KEY, n int, v text)").await.unwrap();
    let long = "a".repeat(20_000);
    let answers = async |sql: &str, start: &str| {
        assert_eq!(lines(&client, sql).await.unwrap(), [format!("{start}{long}")], "{sql}");
    };
    answers("INSERT INTO t (n, v) VALUES (0, repeat('a', 20000)) RETURNING id || v", "1").await;
    answers("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n || v", "1").await;
    answers(
        "INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n RETURNING n || v",
        "6",
    )
    .await;
    client.batch_execute("SELECT lease_acquire('t', 1, ttl => '1 hour')").await.unwrap();
    answers("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n || v", "7").await;
    client.batch_execute("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING v, lease_release()").await.unwrap();

    let other = cluster.connect(2).await;
    assert_eq!(lines(&other, "SELECT n FROM t WHERE id = 1 FOR UPDATE NOWAIT").await.unwrap(), ["8"]);
    let error = client.batch_execute("UPDATE t SET n = v::int WHERE id = 1").await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::INVALID_TEXT_REPRESENTATION));
    let huge = format!("UPDATE t SET n = 0, v = v || $1 WHERE id = 1 RETURNING {}", ["v"; 18].join(", "));
    let error = client.execute(&huge, &[&"a".repeat(15_000_000)]).await.unwrap_err();
    assert!(
        matches!(error.code(), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED | &SqlState::OUT_OF_MEMORY)),
        "{error:?}"
    );
    answers("DELETE FROM t WHERE id = 1 RETURNING n || v", "8").await;
    assert_eq!(lines(&other, "SELECT count(*) FROM t").await.unwrap(), ["0"]);
}
