//! The requests and rounds of statements that find their rows by an index, once their node has met those rows.

use std::time::Duration;

use tokio::time::Instant;

use crate::cluster::Cluster;
use crate::{SMALL, on_simulated_clock};

/// Far above all else that a statement waits for on this clock.
const ONE_WAY: Duration = Duration::from_millis(25);
/// A request and its answer, with the owner's confirmation or its write between them. A second round would add half as much at least.
const ONE_ROUND: Duration = ONE_WAY.saturating_mul(5);

/// With the rows that each finds, and its most requests: one for each range of entries, and one for each owner of rows.
const STATEMENTS: [(&str, u64, u64); 6] = [
    ("SELECT * FROM jobs WHERE ref = md5('r7')", 1, 1),
    ("SELECT * FROM jobs WHERE grp BETWEEN 2 AND 11", 30, 7),
    ("SELECT * FROM jobs WHERE no < 60 ORDER BY no DESC LIMIT 20", 20, 7),
    ("SELECT * FROM events e JOIN jobs j ON j.grp = e.id WHERE e.id = 4", 3, 5),
    ("UPDATE jobs SET body = body WHERE ref = md5('r8')", 1, 1),
    (
        "INSERT INTO jobs (id, ref) VALUES (md5('new')::uuid, md5('r9')) ON CONFLICT (ref) DO UPDATE SET body = ''",
        1,
        1,
    ),
];

#[test]
fn rows_that_were_found_lately_take_one_round() {
    let run = on_simulated_clock(async || {
        let mut cluster = Cluster::start(SMALL).await;
        cluster.network.set_delay(ONE_WAY, ONE_WAY);
        cluster.settle().await;
        for (sql, rows, most_requests) in STATEMENTS {
            let (mut requests, mut time) = (u64::MAX, Duration::MAX);
            for _ in 0..8 {
                let run = async |own: &mut Cluster| {
                    let began = Instant::now();
                    assert_eq!(own.run(sql).await, rows, "{sql}");
                    time = time.min(began.elapsed());
                };
                requests = requests.min(cluster.spent_on(run).await[0]);
            }
            println!("{requests} requests in {time:?}: {sql}");
            assert!(requests <= most_requests && time < ONE_ROUND, "{requests} requests in {time:?}: {sql}");
        }
    });
    run.join().unwrap();
}
