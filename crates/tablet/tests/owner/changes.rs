//! How long a tablet keeps its changes, and what a reader gets once they are gone. The simulator checks the rest.

use std::future::pending;
use std::time::Duration;

use lg_rows::{Cutoff, Position};
use lg_txn::{Table, Wait};
use lg_types::{KeyRange, SqlState};
use lg_value::Change;
use tokio::time::sleep;

use crate::cluster::*;
use crate::loads::bulk_load;

pub const DAY: Duration = Duration::from_secs(86_400);

impl Cluster {
    pub async fn start_feed(&self, retention: Duration) -> Position {
        self.gateway.keep_changes(TABLE, Some(retention), false).await.unwrap();
        Position::after(self.gateway.time_of(&[TABLE]).await.unwrap())
    }

    /// The values that were written since, or why they are gone.
    pub async fn feed(&self, from: &Position) -> Result<Vec<i64>, String> {
        let mut reader =
            self.gateway.changes(&self.storage(self.owner()), TABLE, KeyRange::default(), from.clone());
        let (until, mut values) = (self.gateway.time_of(&[TABLE]).await.unwrap(), Vec::new());
        loop {
            match reader.peek(until).await {
                Ok(Some(_)) => values.extend(reader.pop().unwrap().row.as_ref().map(value_of)),
                Ok(None) => return Ok(values),
                Err(gone) if gone.state == SqlState::SNAPSHOT_TOO_OLD => {
                    return Err(gone.detail.unwrap_or_default());
                }
                Err(error) => panic!("{error}"),
            }
        }
    }

    async fn add_one(&self, id: i64) {
        let (mut session, add) = (self.gateway.session("test"), Change::add(1, 1));
        session.apply(Table::new(TABLE, 1), key(id), &add, Wait::Forever, pending()).await.unwrap();
    }

    /// These owners' clocks are far behind, and move only as they hear the gateway's.
    async fn pass(&self, seconds: u32) {
        for _ in 0..seconds {
            sleep(SECOND).await;
            self.gateway.time_of(&[TABLE]).await.unwrap();
        }
    }

    fn segment_bytes(&self) -> u64 {
        self.disks.keys().map(|&node| self.storage(node).stored_bytes()).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn expired_changes_free_their_disk() {
    let c = Cluster::start().await;
    let start = c.start_feed(100 * SECOND).await;
    for value in 0..20 {
        c.load(0..200, value).await;
    }
    c.pass(80).await;
    let kept = c.segment_bytes();
    assert_eq!(c.feed(&start).await, Ok((0..20).flat_map(|value| [value; 200]).collect()));
    let later = c.start_feed(100 * SECOND).await;
    c.pass(200).await;
    assert!(c.segment_bytes() < kept / 4, "from {kept} to {}", c.segment_bytes());
    assert_eq!(c.feed(&start).await, Err(Cutoff::Expired.detail().into()));
    assert_eq!(c.feed(&later).await, Ok(Vec::new()), "it has missed nothing");
}

#[tokio::test(start_paused = true)]
async fn many_small_flushes_do_not_push_changes_out() {
    let c = Cluster::with(lg_tablet::Config { flush_bytes: 64, ..Default::default() }).await;
    c.load(0..1, 0).await;
    let start = c.start_feed(DAY).await;
    for _ in 0..600 {
        c.add_one(0).await;
        sleep(SECOND / 4).await;
    }
    assert_eq!(c.feed(&start).await, Ok((1..=600).collect()));
}

#[tokio::test(start_paused = true)]
async fn too_many_loads_push_the_oldest_out() {
    let c = Cluster::start().await;
    let mut starts = Vec::new();
    for id in 0..260 {
        starts.push(c.start_feed(DAY).await);
        bulk_load(&c, id..id + 1).await.unwrap();
    }
    c.pass(60).await;
    assert_eq!(c.feed(&starts[3]).await, Err(Cutoff::TooMany.detail().into()));
    assert_eq!(c.feed(&starts[4]).await, Ok(vec![7; 256]));
}

#[tokio::test(start_paused = true)]
async fn full_disks_cost_the_changes() {
    let c = Cluster::start().await;
    let start = c.start_feed(DAY).await;
    for value in 0..20 {
        c.load(0..200, value).await;
    }
    c.pass(30).await;
    let kept = c.segment_bytes();
    c.disks.values().for_each(|disk| disk.set_nearly_full(true));
    c.add_one(0).await;
    c.pass(60).await;
    assert!(c.segment_bytes() < kept / 4, "from {kept} to {}", c.segment_bytes());
    assert_eq!(c.feed(&start).await, Err(Cutoff::DiskFull.detail().into()));
}

#[tokio::test(start_paused = true)]
async fn a_retired_table_drops_its_rows_at_once_and_itself_once_its_changes_expire() {
    let c = Cluster::start().await;
    c.load(0..5000, 7).await;
    let start = c.start_feed(100 * SECOND).await;
    c.pass(30).await;
    let whole = c.segment_bytes();
    c.add_one(0).await;
    c.gateway.retire_table(TABLE).await.unwrap();
    let owner = c.owner();
    c.kill(owner);
    c.boot(owner).await;
    c.pass(70).await;
    assert!(c.segment_bytes() < whole / 4, "from {whole} to {}", c.segment_bytes());
    assert_eq!(c.feed(&start).await, Ok(vec![8]));
    c.pass(60).await;
    assert!(!c.control.map().tables.contains_key(&TABLE));
}
