//! Changes of definition beside explicit leases.

use std::pin::pin;
use std::time::Duration;

use lg_tablet::protocol::Wait;
use lg_txn::{Locking, Session, Table, Terms};
use lg_types::{Mode, Result, SqlState};
use tokio::time::sleep;

use crate::cluster::*;
use crate::inheritance::{Change, undergo};
use crate::spreading::cut;

async fn holder_of(c: &Cluster, ids: &[i64], ttl: Duration) -> Session {
    let mut holder = c.gateway.session("test");
    let terms = Terms { mode: Mode::Exclusive, ttl, wait: SECOND, attach: true, name: None };
    holder.acquire(Table::new(TABLE, 1), ids.iter().copied().map(at).collect(), &terms).await.unwrap();
    holder
}

async fn write(holder: &mut Session, version: u32, id: i64) -> Result<()> {
    holder
        .lock(Table::new(TABLE, version), vec![at(id)], Locking::new(Mode::Exclusive, Wait::Forever))
        .await?;
    holder.write(TABLE, key(id), Some(row(id, version.into())))
}

async fn begin_change(c: &Cluster) -> Session {
    let mut change = c.gateway.session("test");
    change.lock_definition(Table::new(TABLE, 1), Wait::Forever).await.unwrap();
    change.set_layout(TABLE, layout(2));
    change
}

#[tokio::test(start_paused = true)]
async fn a_change_waits_for_a_write_under_a_lease_through_a_move_and_a_split() {
    for event in [Change::Move, Change::Split] {
        let c = Cluster::start().await;
        c.finalize();
        let mut holder = holder_of(&c, &[1], 600 * SECOND).await;
        write(&mut holder, 1, 1).await.unwrap();
        let mut change = pin!(begin_change(&c));
        assert!(tokio::join!(waits(20 * SECOND, &mut change), undergo(&c, event)).0);
        holder.commit().await.unwrap();
        change.await.commit().await.unwrap();
        assert_eq!((c.get(TABLE, 1).await, holder.renew_all().await), (Some(1), Ok(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_has_lost_its_share_is_not_saved_across_a_change() {
    for is_committed in [false, true] {
        let c = Cluster::start().await;
        c.finalize();
        let mut holder = holder_of(&c, &[1], 600 * SECOND).await;
        write(&mut holder, 1, 1).await.unwrap();
        undergo(&c, Change::Takeover).await;
        let mut change = begin_change(&c).await;
        if is_committed {
            change.commit().await.unwrap();
        }
        let expected = if is_committed { SqlState::SERIALIZATION_FAILURE } else { SqlState::CONTENDED };
        assert_eq!(state(holder.commit().await), expected);
        change.commit().await.unwrap();
        assert_eq!(c.get(TABLE, 1).await, None);
        write(&mut holder, 2, 1).await.unwrap();
        holder.commit().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_outlasts_a_change_that_holds_up_its_write_and_no_other_does() {
    let c = Cluster::start().await;
    c.finalize();
    let (mut busy, mut idle) = (holder_of(&c, &[1], 3 * SECOND).await, holder_of(&c, &[2], 3 * SECOND).await);
    let mut change = begin_change(&c).await;
    let slow = async {
        sleep(8 * SECOND + SECOND / 2).await;
        change.commit().await.unwrap();
    };
    assert_eq!(state(tokio::join!(write(&mut busy, 1, 1), slow).0), SqlState::STALE_PLAN);
    sleep(2 * SECOND).await;
    assert_eq!((busy.renew_all().await, state(idle.renew_all().await)), (Ok(1), SqlState::LEASE_LOST));
}

#[tokio::test(start_paused = true)]
async fn a_change_gets_through_blocks_that_overlap_without_end() {
    for pause in [SECOND / 100, SECOND] {
        let c = Cluster::start().await;
        c.finalize();
        cut(&c, &[50]).await;
        let keep_writing = async |id: i64| {
            let mut holder = holder_of(&c, &[id, 50 + id], 600 * SECOND).await;
            sleep(pause * id as u32 / 2).await;
            loop {
                for id in [id, 50 + id] {
                    write(&mut holder, 1, id).await?;
                    sleep(pause).await;
                }
                holder.commit().await?;
            }
        };
        let change = async {
            sleep(5 * SECOND).await;
            let began = tokio::time::Instant::now();
            begin_change(&c).await.commit().await.unwrap();
            began.elapsed()
        };
        let (took, ends): (_, Vec<Result<()>>) =
            tokio::join!(change, futures::future::join_all((0..4).map(keep_writing)));
        assert!(took < 10 * pause, "{took:?}");
        // Short blocks all finish, and only their successors find that their plans are old.
        assert!(pause == SECOND || ends.into_iter().all(|end| state(end) == SqlState::STALE_PLAN));
    }
}
