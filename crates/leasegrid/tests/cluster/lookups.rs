//! Small queries run as lookups, by the way that their values make best, and on one snapshot.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::join_all;
use tokio_postgres::Client;
use tokio_postgres::types::ToSql;

use crate::common::Cluster;
use crate::indexes::tolerated;

/// The key or index of each lookup, or nothing if the engine would run it.
async fn ways(client: &Client, query: &str, params: &[&(dyn ToSql + Sync)]) -> String {
    let plan = client.query(&format!("EXPLAIN {query}"), params).await.unwrap();
    let way = |line: &str| Some(line.split_once(" using ")?.1.split_once(':')?.0.to_owned());
    Vec::from_iter(plan.iter().filter_map(|line| way(line.get(0)))).join(" ")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lookups_take_the_cheapest_way_and_see_whole_transactions() {
    let cluster = Cluster::start();
    let client = cluster.connect(1).await;
    let create = "
        CREATE TABLE orders (id int PRIMARY KEY, buyer int, state text, day int, total int);
        CREATE TABLE lines (id int PRIMARY KEY, ord int, price int);
        INSERT INTO orders SELECT n, n % 1000, CASE WHEN n % 999 = 0 THEN 'new' ELSE 'done' END, n / 10, 0
        FROM generate_series(1, 12000) n;
        INSERT INTO lines SELECT n, n / 2, 0 FROM generate_series(1, 2000) n;
        CREATE INDEX by_buyer ON orders (buyer, day); CREATE INDEX by_state ON orders (state);
        CREATE INDEX by_day ON orders (day); CREATE INDEX by_order ON lines (ord)";
    client.batch_execute(create).await.unwrap();

    let either = "SELECT * FROM orders WHERE state = $1 AND day BETWEEN 0 AND $2";
    assert_eq!(ways(&client, either, &[&"done", &5]).await, "by_day");
    assert_eq!(ways(&client, either, &[&"new", &1200]).await, "by_state");
    assert_eq!(ways(&client, either, &[&"done", &1200]).await, "");
    for (query, expected) in [
        ("SELECT * FROM orders WHERE buyer = 7 ORDER BY day DESC LIMIT 3", "by_buyer"),
        ("SELECT * FROM orders WHERE buyer IN (7, 8) ORDER BY day, total LIMIT 3", "by_buyer"),
        ("SELECT * FROM orders WHERE state = 'done' ORDER BY day DESC LIMIT 3", "by_day"),
        ("SELECT * FROM orders WHERE buyer = 7 OR day = 9", "by_buyer by_day"),
        ("SELECT * FROM orders WHERE state LIKE 'ne%'", "by_state"),
        ("SELECT count(*) FROM orders WHERE buyer IS NULL", "by_buyer"),
        ("SELECT min(day), max(id) FROM orders", "by_day orders_pkey"),
        ("SELECT * FROM lines l JOIN orders o ON o.id = l.ord WHERE o.buyer = 7", "by_buyer by_order"),
        ("SELECT * FROM orders o LEFT JOIN lines l ON l.ord = o.id ORDER BY day LIMIT 5", "by_day by_order"),
        ("SELECT * FROM orders WHERE id IN (SELECT ord FROM lines WHERE id < 5)", "lines_pkey orders_pkey"),
        (
            "SELECT (SELECT max(id) FROM lines WHERE ord = o.id) FROM orders o WHERE day = 3",
            "by_day by_order",
        ),
        ("SELECT rank() OVER (ORDER BY total) FROM orders WHERE buyer = 7", "by_buyer"),
        (
            "SELECT * FROM orders WHERE state = 'done' ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED",
            "by_state",
        ),
        ("SELECT * FROM orders WHERE (NULL IS NULL OR day = 1) AND (7 IS NULL OR buyer = 7)", "by_buyer"),
        ("SELECT DISTINCT day FROM orders ORDER BY day LIMIT 3", "by_day"),
        (
            "SELECT FROM orders o JOIN lines l ON l.ord = o.id ORDER BY day LIMIT 1 FOR UPDATE OF o",
            "by_day by_order",
        ),
        ("SELECT * FROM orders o JOIN lines l ON l.price = o.total WHERE o.buyer = 7", "by_buyer"),
        ("DELETE FROM orders WHERE state = 'done' AND day = 4", "by_day"),
    ] {
        assert_eq!(ways(&client, query, &[]).await, expected, "{query}");
    }

    // A node remembers where it last found a unique value, which must not outlast a change made through another.
    let other = cluster.connect(2).await;
    other
        .batch_execute(
            "CREATE TABLE tags (id int PRIMARY KEY, tag int UNIQUE); INSERT INTO tags VALUES (1, 1), (2, 2)",
        )
        .await
        .unwrap();
    for (change, expected) in [
        ("SELECT", Some(1)),
        ("UPDATE tags SET tag = 3 - tag", Some(2)),
        ("UPDATE tags SET id = 5 WHERE id = 2", Some(5)),
        ("UPDATE tags SET tag = NULL WHERE id = 5", None),
    ] {
        other.batch_execute(change).await.unwrap();
        let found = client.query_opt("SELECT id FROM tags WHERE tag = 1", &[]).await.unwrap();
        assert_eq!(found.map(|row| row.get::<_, i32>(0)), expected, "{change}");
    }

    // Each transaction moves a line to the other order, and keeps each order's total the sum of its lines.
    let stop = AtomicBool::new(false);
    let writers = join_all((2..6).map(async |line: u16| {
        let client = cluster.connect(line).await;
        let change = format!(
            "SELECT FROM orders WHERE id IN (1, 2) FOR UPDATE;
             UPDATE lines SET ord = 3 - ord, price = price + 1 WHERE id = {line};
             UPDATE orders o SET total = (SELECT coalesce(sum(price), 0) FROM lines WHERE ord = o.id) WHERE id IN (1, 2)"
        );
        while !stop.load(Relaxed) {
            tolerated(client.batch_execute(&change).await);
        }
    }));
    let reader = async {
        let read = "SELECT o.total::bigint, coalesce(sum(l.price), 0), count(l.id) FROM orders o
                    LEFT JOIN lines l ON l.ord = o.id WHERE o.buyer IN (1, 2) AND o.day = 0 GROUP BY o.id";
        let mut sum = 0;
        while sum < 150 {
            let rows = client.query(read, &[]).await.unwrap();
            let column = |at| rows.iter().map(move |row| row.get::<_, i64>(at));
            assert!(column(0).eq(column(1)) && column(2).sum::<i64>() == 4 && column(0).sum::<i64>() >= sum);
            sum = column(0).sum();
        }
        stop.store(true, Relaxed);
    };
    tokio::join!(writers, reader);
}
