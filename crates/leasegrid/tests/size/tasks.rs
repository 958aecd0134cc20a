//! What nodes do between statements. A task's cost is what it adds to that of an idle cluster.

use std::array::from_fn;
use std::time::Duration;

use lg_types::NodeId;
use lg_types::cluster::{Command, Control};
use tokio::time::sleep;

use crate::cluster::{Cluster, Cost, Meters};
use crate::forms;
use crate::subscriber::Subscriber;

const SECOND: Duration = Duration::from_secs(1);
/// A quiet tablet flushes within this time.
const PERIOD: Duration = Duration::from_secs(12);
/// For a task to begin or to end, such as with a takeover.
const LEAD: Duration = Duration::from_secs(4);

/// A connection runs one of these, and is then left open.
const LEFT_OPEN: [(&str, &str); 5] = [
    ("open snapshot", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM events WHERE id = 7"),
    (
        "open cursor",
        "BEGIN; DECLARE c CURSOR FOR SELECT * FROM events WHERE id > 5 ORDER BY id; FETCH 2 FROM c",
    ),
    ("open row lock", "BEGIN; SELECT * FROM events WHERE id = 7 FOR UPDATE"),
    ("open advisory lock", "SELECT pg_advisory_lock(7)"),
    ("open explicit lease", "SELECT lease_acquire('events', 7)"),
];

/// What follows from one of these takes a while.
const WITH_SEQUELS: [(&str, &str); 4] = [
    ("scan", "SELECT * FROM events WHERE at BETWEEN 5 AND 9"),
    ("flush", "UPDATE events SET body = '' WHERE id = 7"),
    ("flush of indexes", "DELETE FROM jobs WHERE no = 70"),
    ("new table", "CREATE TABLE fresh (id int PRIMARY KEY); INSERT INTO fresh VALUES (1)"),
];

/// Each is written once while a slot of it is read.
const PUBLISHED: [(&str, &str); 2] =
    [("fresh", "UPDATE fresh SET id = 2"), ("events", "UPDATE events SET at = 8 WHERE id = 7")];

struct Ledger {
    /// The latest idle period.
    idle: Meters,
    costs: Vec<(String, Cost)>,
}

impl Ledger {
    /// Takes off the costlier of the idle periods before and after, since an idle cluster's habits change too.
    async fn add(&mut self, name: &str, cluster: &mut Cluster, spent: Meters) {
        let after = over_a_period(cluster, async |_| {}).await;
        let before = std::mem::replace(&mut self.idle, after);
        self.add_over(name, spent, from_fn(|nth| before[nth].max(after[nth])));
    }

    fn add_over(&mut self, name: &str, spent: Meters, idle: Meters) {
        let slack = from_fn(|nth| Cost::SLACK[nth] + idle[nth] / 10);
        let spent = from_fn(|nth| spent[nth].saturating_sub(idle[nth]));
        self.costs.push((format!("task/{name}"), Cost { spent, slack, rows: 0 }));
    }
}

/// The journals' scrub allocates much for seconds on end, so the quietest second stands for its memory.
async fn over_a_period(cluster: &mut Cluster, start: impl AsyncFnOnce(&mut Cluster)) -> Meters {
    let mut seconds = vec![cluster.spent_on(async |own| tokio::join!(start(own), sleep(SECOND)).0).await];
    for _ in 1..PERIOD.as_secs() {
        seconds.push(cluster.spent_on(async |_| sleep(SECOND).await).await);
    }
    let each = |nth: usize| seconds.iter().map(move |second| second[nth]);
    [each(0).sum(), each(1).sum(), each(2).min().unwrap() * PERIOD.as_secs()]
}

pub async fn costs(cluster: &mut Cluster) -> Vec<(String, Cost)> {
    // Its merges would be counted.
    cluster.run("DROP TABLE queue").await;
    cluster.settle().await;
    let mut ledger = Ledger { idle: over_a_period(cluster, async |_| {}).await, costs: Vec::new() };
    ledger.add_over("idle", ledger.idle, [0; 3]);

    for (name, sql) in LEFT_OPEN {
        let mut client = cluster.connect().await;
        let spent = over_a_period(cluster, async |_| drop(client.run(sql).await.unwrap())).await;
        drop(client);
        sleep(LEAD).await;
        ledger.add(name, cluster, spent).await;
    }
    for (name, sql) in WITH_SEQUELS {
        let spent = over_a_period(cluster, async |own| _ = own.run(sql).await).await;
        ledger.add(name, cluster, spent).await;
    }
    let spent = over_a_period(cluster, move_a_tablet).await;
    ledger.add("move", cluster, spent).await;
    replicate(cluster, &mut ledger).await;

    cluster.network.pause(NodeId(cluster.members.len() as u16));
    sleep(LEAD).await;
    ledger.add_over("node away", over_a_period(cluster, async |_| {}).await, ledger.idle);
    ledger.costs
}

async fn replicate(cluster: &mut Cluster, ledger: &mut Ledger) {
    for (table, write) in PUBLISHED {
        cluster.run(&format!("CREATE PUBLICATION {table} FOR TABLE {table}")).await;
        let mut subscriber = Subscriber::start(cluster.url(), table).await;
        let spent = over_a_period(cluster, async |own| _ = own.run(write).await).await;
        subscriber.await_commit().await;
        drop(subscriber);
        sleep(LEAD).await;
        cluster.run(&format!("SELECT pg_drop_replication_slot('{table}')")).await;
        ledger.add(&format!("slot of {table}"), cluster, spent).await;
    }
    let forms = forms::of_replication();
    let costs = cluster.costs_of(&forms).await;
    ledger.costs.extend(forms.into_iter().map(|form| form.name).zip(costs));
    cluster.run("DROP PUBLICATION fresh, events").await;
    cluster.settle().await;
    ledger.idle = over_a_period(cluster, async |_| {}).await;
}

async fn move_a_tablet(cluster: &mut Cluster) {
    let plane = &cluster.members[0].node.plane;
    let map = plane.map();
    let tablet = map.tablets().last().unwrap();
    let (table, epoch, to) = (tablet.table, tablet.epoch, Some(tablet.owner.node));
    plane.propose(Command::Reassign { table, tablet: tablet.id, epoch, to }).await.unwrap();
}
