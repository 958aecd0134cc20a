//! A request whose client gave up on it, and which is still on its way.

use std::future::pending;

use lg_txn::{Locking, Table, Terms, Wait};
use lg_types::Mode;
use lg_value::Change;
use tokio::time::sleep;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn an_abandoned_write_cannot_land_after_its_own_connection_has_read_again() {
    let (c, table) = (Cluster::start().await, Table::new(TABLE, 1));
    c.load(1..2, 0).await;
    let mut session = c.gateway.session("test");
    let terms = Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait: SECOND, attach: true, name: None };
    session.acquire(table, vec![at(1)], &terms).await.unwrap();

    // An idle owner must save a new clock ceiling before it admits a write, but not before a read.
    sleep(5 * SECOND).await;
    c.stall_disks(true);
    assert!(
        waits(SECOND / 10, session.apply(table, key(1), &Change::add(1, 1), Wait::Forever, pending())).await
    );
    let read = session.lock(table, vec![at(1)], Locking::new(Mode::Exclusive, Wait::Forever));
    let (read, ()) = tokio::join!(read, async {
        sleep(SECOND / 10).await;
        c.stall_disks(false);
    });
    let read = value_of(&read.unwrap().rows[0].1);

    sleep(SECOND).await;
    assert_eq!(c.get(TABLE, 1).await, Some(read));
    session.write(TABLE, key(1), Some(row(1, read + 10))).unwrap();
    session.commit().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_acquire_that_is_abandoned_while_it_is_saved_is_given_back() {
    let (c, table) = (Cluster::start().await, Table::new(TABLE, 1));
    let terms = Terms { mode: Mode::Exclusive, ttl: 3600 * SECOND, wait: SECOND, attach: true, name: None };
    for spans in [vec![at(1)], vec![at(2), between(5, 9)]] {
        c.load(0..1, 0).await;
        c.stall_disks(true);
        assert!(waits(SECOND / 10, c.gateway.session("test").acquire(table, spans.clone(), &terms)).await);
        c.stall_disks(false);
        c.gateway.session("test").acquire(table, spans, &terms).await.unwrap();
    }
}
