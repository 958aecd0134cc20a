//! Clients that would take all of a node's memory, or never let go of its threads.

use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error};

use crate::common::Cluster;
use crate::queries::lines;

const BUDGET_MIB: usize = 128;

async fn start() -> (Cluster, Client) {
    let cluster = Cluster::start_with(6, &["--", "--memory-mib", &BUDGET_MIB.to_string()]);
    let client = cluster.connect(1).await;
    let setup = "CREATE TABLE notes (id int PRIMARY KEY, body text, size int);
        INSERT INTO notes SELECT i, repeat('n', CASE i WHEN 1 THEN 2000000 ELSE 100 END) FROM generate_series(1, 5000) i";
    client.batch_execute(setup).await.unwrap();
    (cluster, client)
}

fn code<T>(outcome: Result<T, Error>) -> Option<SqlState> {
    outcome.err()?.code().cloned()
}

/// Runs statements until one fails.
async fn pile_up(client: &Client, most: usize, statement: impl Fn(usize) -> String) -> Option<SqlState> {
    for nth in 0..most {
        if let Some(code) = code(client.batch_execute(&statement(nth)).await) {
            return Some(code);
        }
    }
    None
}

#[tokio::test]
async fn a_statement_that_outgrows_the_budget_fails_and_its_session_goes_on() {
    let (_cluster, client) = start().await;
    let copies = vec!["body"; 150].join(", ");
    let nested = (0..28).fold("'\"'::text".to_owned(), |inner, _| format!("ROW({inner})"));
    for statement in [
        format!("SELECT {copies} FROM notes WHERE id = 1"),
        format!("SELECT {copies} FROM notes WHERE size IS NULL"),
        format!("UPDATE notes SET size = cardinality(ARRAY[{copies}]) WHERE id = 1"),
        format!("SELECT {nested}"),
        "SELECT repeat(body, 2000) FROM notes WHERE id BETWEEN 2 AND 5000 FOR UPDATE".into(),
        "SELECT string_to_array(repeat('a,', 300), ',')::char(1000000)[]".into(),
        "SELECT jsonb_typeof(('[' || repeat('{\"a\":1},', 1000000) || '1]')::jsonb)".into(),
        "SELECT count(*) FROM (SELECT repeat(body, 2000) FROM notes WHERE id > 1 ORDER BY 1 LIMIT 4000) sorted".into(),
        "DECLARE kept CURSOR WITH HOLD FOR SELECT repeat(body, 2000) FROM notes WHERE id > 1".into(),
    ] {
        let refusal = code(client.batch_execute(&statement).await);
        assert_eq!(refusal, Some(SqlState::OUT_OF_MEMORY), "{statement:.100}");
    }
    client
        .batch_execute(&format!(
            "CREATE TABLE wide ({})",
            Vec::from_iter((0..1000).map(|n| format!("c{n} int"))).join(", ")
        ))
        .await
        .unwrap();
    let mut sink = std::pin::pin!(client.copy_in("COPY wide FROM STDIN (FORMAT csv)").await.unwrap());
    sink.send(Bytes::from(format!("{}\n", ",".repeat(999)).repeat(8000))).await.unwrap();
    assert_eq!(code(sink.finish().await), Some(SqlState::OUT_OF_MEMORY));

    // These make far more than the budget, but need little of it at once.
    let streamed = "SELECT sum(length(repeat(body, 2000))) FROM notes WHERE id > 1";
    assert_eq!(lines(&client, streamed).await.unwrap(), [(4999 * 200_000).to_string()]);
    let running = "SELECT max(length(so_far)) FROM (SELECT string_agg(body, '') OVER (ORDER BY id) AS so_far FROM notes WHERE id BETWEEN 2 AND 2501) w";
    assert_eq!(lines(&client, running).await.unwrap(), ["250000"]);
}

#[tokio::test]
async fn what_sessions_keep_shares_one_budget_and_small_statements_go_on() {
    let (cluster, client) = start().await;
    let (mut holders, megabyte) = (Vec::new(), "x".repeat(1 << 20));
    let prepare = |nth| format!("PREPARE p{nth} AS SELECT '{megabyte}'");
    let kept = cluster.connect(1).await;
    assert_eq!(pile_up(&kept, BUDGET_MIB, prepare).await, Some(SqlState::OUT_OF_MEMORY));
    // No one of these transactions is large.
    let insert = |session: usize| {
        format!(
            "BEGIN; INSERT INTO notes SELECT {session} * 100 + i, repeat('n', 100000) FROM generate_series(1, 20) i"
        )
    };
    let refusal = loop {
        assert!(holders.len() < BUDGET_MIB / 2, "open transactions have no limit");
        let holder = cluster.connect(1).await;
        match code(holder.batch_execute(&insert(100 + holders.len())).await) {
            Some(code) => break code,
            None => holders.push(holder),
        }
    };
    assert_eq!(refusal, SqlState::OUT_OF_MEMORY);
    let long_message = format!("SELECT 1 -- {}", megabyte.repeat(20));
    assert_eq!(code(client.batch_execute(&long_message).await), Some(SqlState::OUT_OF_MEMORY));
    for session in [&client, &kept] {
        let update = "BEGIN; SELECT id FROM notes WHERE id = 7 FOR UPDATE; UPDATE notes SET size = 1 WHERE id = 7; COMMIT;
            SELECT lease_acquire('notes', 8); SELECT lease_renew(); SELECT lease_release()";
        session.batch_execute(update).await.unwrap();
    }
    for holder in &holders {
        holder.batch_execute("COMMIT").await.unwrap();
    }
    kept.batch_execute("DEALLOCATE ALL").await.unwrap();
    client.batch_execute(&long_message).await.unwrap();
    client.batch_execute(&insert(1000)).await.unwrap();
    let savepoint = |_| format!("SET app.note = '{}'; SAVEPOINT s;", &megabyte[..8000]).repeat(1000);
    assert_eq!(pile_up(&client, 50, savepoint).await, Some(SqlState::OUT_OF_MEMORY));
}

#[tokio::test]
async fn a_timeout_stops_a_computation_in_the_middle() {
    let (_cluster, client) = start().await;
    client.batch_execute("SET statement_timeout = '200ms'").await.unwrap();
    let slow_row = vec!["length(md5(body))"; 100].join(" + ");
    for statement in [
        "SELECT ln((id || repeat('9', 3000))::numeric) FROM notes WHERE id BETWEEN 2 AND 5000".into(),
        format!("SELECT {} FROM notes WHERE id = 1", vec![slow_row; 100].join(", ")),
        "SELECT count(*) FROM notes WHERE id > 1 AND repeat(body, 300) LIKE '%' || repeat(body, 30) || 'z%'"
            .into(),
    ] {
        // More often than there are threads, which would all be taken if a computation outlived its statement.
        for _ in 0..5 {
            assert_eq!(
                code(client.batch_execute(&statement).await),
                Some(SqlState::QUERY_CANCELED),
                "{statement:.100}"
            );
        }
    }
    client.batch_execute("RESET statement_timeout").await.unwrap();
    assert_eq!(lines(&client, "SELECT count(*) FROM notes").await.unwrap(), ["5000"]);
}
