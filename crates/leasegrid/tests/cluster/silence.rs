//! An owner that does not answer is not taken to have said that a lease is held.

use std::time::Duration;

use tokio::time::sleep;

use crate::common::Cluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_is_not_in_progress_again_nor_a_free_row_taken() {
    let cluster = Cluster::start();
    let (asker, taker) = (cluster.connect(1).await, cluster.connect(1).await);
    asker.batch_execute("CREATE TABLE docks (id int PRIMARY KEY)").await.unwrap();
    let id: String = asker.query_one("SELECT pg_current_xact_id()::text", &[]).await.unwrap().get(0);
    let status = asker.prepare(&format!("SELECT pg_xact_status('{id}')")).await.unwrap();
    let take = taker.prepare("SELECT lease_try_acquire('docks', $1::int) IS NOT NULL").await.unwrap();
    assert_eq!(asker.query_one(&status, &[]).await.unwrap().get::<_, &str>(0), "committed");
    assert!(taker.query_one(&take, &[&1]).await.unwrap().get::<_, bool>(0));

    (2..=8).for_each(|node| cluster.pause(node));
    let resume = async {
        sleep(Duration::from_secs(6)).await;
        (2..=8).for_each(|node| cluster.resume(node));
    };
    let (status, taken, ()) =
        tokio::join!(asker.query_one(&status, &[]), taker.query_one(&take, &[&2]), resume);
    assert_eq!(status.unwrap().get::<_, &str>(0), "committed");
    assert_eq!(taken.unwrap_err().code().unwrap().code(), "58000");
}
