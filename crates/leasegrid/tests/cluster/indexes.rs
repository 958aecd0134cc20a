//! Under load, changes of definition and a node's death, indexes agree with their table and reads with each other.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tokio_postgres::Client;

use crate::common::Cluster;

const ACCOUNTS: i32 = 40;

/// Errors that a client is told to retry, or that the workload brings on itself.
pub fn tolerated<T>(result: Result<T, tokio_postgres::Error>) -> Option<T> {
    let known = |error: &tokio_postgres::Error| {
        error
            .code()
            .is_some_and(|state| ["40001", "40P01", "40003", "23505", "58000"].contains(&state.code()))
    };
    result.map_err(|error| assert!(known(&error), "{error:?}")).ok()
}

/// Every write keeps the total at zero, and each account in one of the branches 0 to 3.
async fn work(client: &Client, random: &mut fastrand::Rng) -> Option<()> {
    let (from, to) = (random.i32(1..=ACCOUNTS), random.i32(1..=ACCOUNTS));
    match random.u8(..5) {
        0 | 1 => {
            let level = random.choice(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])?;
            let transfer = format!(
                "BEGIN ISOLATION LEVEL {level}; UPDATE accounts SET balance = balance - 1 WHERE id = {from};
                 UPDATE accounts SET balance = balance + 1, branch = (branch + 1) % 4 WHERE id = {to}; COMMIT"
            );
            let done = tolerated(client.batch_execute(&transfer).await);
            client.batch_execute("ROLLBACK").await.unwrap();
            done
        }
        2 => tolerated(
            client
                .execute("UPDATE accounts SET code = $1 WHERE id = $2", &[&random.i32(1..=2 * ACCOUNTS), &to])
                .await,
        )
        .map(drop),
        3 => {
            let rows = tolerated(
                client.query("SELECT balance FROM accounts WHERE branch BETWEEN 0 AND 3", &[]).await,
            )?;
            assert_eq!((rows.len() as i32, rows.iter().map(|row| row.get::<_, i32>(0)).sum()), (ACCOUNTS, 0));
            Some(())
        }
        _ => {
            let rows = tolerated(client.query("SELECT code FROM accounts WHERE code = $1", &[&to]).await)?;
            assert!(rows.len() <= 1 && rows.iter().all(|row| row.get::<_, i32>(0) == to));
            Some(())
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn indexes_stay_true_under_load_changes_and_a_death() {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    let create = format!(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, branch int, code int UNIQUE);
         INSERT INTO accounts SELECT n, 0, n % 4, n FROM generate_series(1, {ACCOUNTS}) n"
    );
    admin.batch_execute(&create).await.unwrap();
    let owner = "SELECT owner FROM leasegrid.tablets WHERE table_name = 'accounts_code_key'";
    let victim = admin.query_one(owner, &[]).await.unwrap().get::<_, i32>(0) as u16;
    let others: Vec<_> = (1..=8).filter(|node| *node != victim).collect();
    let (admin, done, stop) = (cluster.connect(others[0]).await, AtomicU64::new(0), AtomicBool::new(false));

    let workers = join_all(others.iter().map(async |&node| {
        let (client, mut random) = (cluster.connect(node).await, fastrand::Rng::with_seed(node.into()));
        while !stop.load(Relaxed) {
            done.fetch_add(work(&client, &mut random).await.is_some().into(), Relaxed);
        }
    }));
    let changes = async {
        let changes = [
            "CREATE INDEX by_branch ON accounts (branch)",
            "ALTER TABLE accounts ADD COLUMN note text DEFAULT 'none'",
            "DROP INDEX by_branch",
            "CREATE INDEX by_branch ON accounts (branch, balance)",
            "ALTER TABLE accounts ALTER note TYPE varchar(9)",
            "ALTER TABLE accounts DROP COLUMN note",
        ];
        for (step, change) in changes.into_iter().enumerate() {
            if step == 1 {
                cluster.kill(victim);
            }
            while tolerated(admin.batch_execute(change).await).is_none() {}
            let target = done.load(Relaxed) + 200;
            while done.load(Relaxed) < target {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        stop.store(true, Relaxed);
    };
    tokio::time::timeout(Duration::from_secs(300), async { tokio::join!(workers, changes) }).await.unwrap();

    let all = async |filter: &str| {
        let rows = admin.query(&format!("SELECT * FROM accounts WHERE {filter}"), &[]).await.unwrap();
        let mut rows =
            Vec::from_iter(rows.iter().map(|row| [0, 1, 2, 3].map(|column| row.get::<_, i32>(column))));
        rows.sort_unstable();
        rows
    };
    let stored = all("id > 0").await;
    assert_eq!(stored.iter().map(|[_, balance, ..]| balance).sum::<i32>(), 0);
    assert_eq!(all("code BETWEEN 1 AND 1000").await, stored);
    for branch in 0..4 {
        assert_eq!(
            all(&format!("branch = {branch}")).await,
            Vec::from_iter(stored.iter().copied().filter(|row| row[2] == branch))
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_small_lookup_sees_both_rows_of_a_transaction_or_neither() {
    let cluster = Cluster::start();
    let (writer, stop) = (cluster.connect(1).await, AtomicBool::new(false));
    let create = "CREATE TABLE accounts (id int PRIMARY KEY, balance int, branch int);
        CREATE INDEX ON accounts (branch); INSERT INTO accounts VALUES (1, 0, 0), (2, 0, 1)";
    writer.batch_execute(create).await.unwrap();
    // The second account joins the first one's branch exactly when it is owed something.
    let writes = async {
        for owed in (1..=400).map(|round| round % 2) {
            let change = format!(
                "BEGIN; UPDATE accounts SET balance = -{owed} WHERE id = 1;
                 UPDATE accounts SET balance = {owed}, branch = 1 - {owed} WHERE id = 2; COMMIT"
            );
            writer.batch_execute(&change).await.unwrap();
        }
        stop.store(true, Relaxed);
    };
    let reads = join_all((2..=5).map(async |node| {
        let reader = cluster.connect(node).await;
        while !stop.load(Relaxed) {
            let rows = reader.query("SELECT balance FROM accounts WHERE branch = 0", &[]).await.unwrap();
            let balances = Vec::from_iter(rows.iter().map(|row| row.get::<_, i32>(0)));
            assert!(balances == [0] || balances == [-1, 1], "{balances:?}");
        }
    }));
    tokio::join!(writes, reads);
}
