//! Columns that are offered to tablets, which serve plans with and without them.

use std::future::pending;

use lg_tablet::protocol::{Hold, Lock, Offer, OpenPrepares, Prepare, Wait, Writes};
use lg_txn::{Locking, Table};
use lg_types::{Mode, Result, SqlState, Timestamp};
use lg_value::{Column, Layout, Row, Type, Value};
use tokio::time::sleep;

use crate::cluster::*;
use crate::inheritance::{Change, undergo};
use crate::spreading::{cut, merge_all};

fn wider(default: i64) -> Layout {
    let mut wider = layout(2);
    wider.columns.push(Column { ty: Type::Int8, missing: Value::Int(default) });
    wider
}

fn row_of(values: &[i64]) -> Row {
    Row::encode(&Vec::from_iter(values.iter().copied().map(Value::Int)))
}

async fn with_offer(default: i64) -> Cluster {
    let c = Cluster::start().await;
    c.finalize();
    c.load(0..100, 0).await;
    c.gateway.session("test").offer_layout(Table::new(TABLE, 1), wider(default)).await.unwrap();
    c
}

async fn write(c: &Cluster, version: u32, values: &[i64]) -> Result<()> {
    let (mut session, locking) = (c.gateway.session("test"), Locking::new(Mode::Exclusive, Wait::Forever));
    session.lock(Table::new(TABLE, version), vec![at(values[0])], locking).await?;
    session.write(TABLE, key(values[0]), Some(row_of(values)))?;
    session.commit().await
}

async fn stored(c: &Cluster, version: u32, id: i64) -> Result<Row> {
    c.gateway.session("test").get(Table::new(TABLE, version), key(id)).await.map(Option::unwrap)
}

/// Adds one to a column at the owner.
async fn add(c: &Cluster, version: u32, id: i64, column: usize) -> Result<Vec<Value>> {
    let (mut session, change) = (c.gateway.session("test"), lg_value::Change::add(column, 1));
    Ok(session.apply(Table::new(TABLE, version), key(id), &change, Wait::Forever, pending()).await?.returned)
}

#[tokio::test(start_paused = true)]
async fn old_plans_are_served_until_a_new_column_has_a_value_which_then_lasts() {
    for event in [Change::Takeover, Change::Move, Change::Split] {
        let c = with_offer(7).await;
        write(&c, 2, &[1, 5, 7]).await.unwrap();
        // A flush, and so a checkpoint.
        sleep(30 * SECOND).await;
        undergo(&c, event).await;
        add(&c, 2, 2, 1).await.unwrap();
        add(&c, 1, 1, 1).await.unwrap();
        assert_eq!((stored(&c, 1, 1).await, stored(&c, 1, 2).await), (Ok(row(1, 6)), Ok(row(2, 1))));

        write(&c, 2, &[1, 6, 9]).await.unwrap();
        undergo(&c, Change::Takeover).await;
        assert_eq!(state(write(&c, 1, &[1, 0]).await), SqlState::STALE_PLAN);
        assert_eq!(add(&c, 2, 60, 2).await, Ok(vec![Value::Int(8)]));
        assert_eq!(state(add(&c, 1, 60, 1).await), SqlState::STALE_PLAN);
        sleep(30 * SECOND).await;
        undergo(&c, Change::Move).await;
        assert_eq!(stored(&c, 2, 1).await, Ok(row_of(&[1, 6, 9])));
        assert_eq!(stored(&c, 2, 60).await, Ok(row_of(&[60, 0, 8])));
    }
}

#[tokio::test(start_paused = true)]
async fn the_latest_offer_outlasts_a_late_copy_and_a_merge() {
    let c = with_offer(1).await;
    cut(&c, &[50]).await;
    let latest = Offer { layout: wider(2), at: c.now() };
    c.ask(TABLE, 60, latest).await.unwrap();
    c.ask(TABLE, 60, Offer { layout: wider(3), at: Timestamp::MIN }).await.unwrap();
    merge_all(&c, 120 * SECOND).await;
    assert_eq!(c.tablets().len(), 1);
    assert_eq!(add(&c, 2, 1, 2).await, Ok(vec![Value::Int(3)]));
}

#[tokio::test(start_paused = true)]
async fn an_offer_that_failed_does_not_stand_for_a_change_with_its_version() {
    let c = with_offer(1).await;
    let txn = c.txn();
    let whole = lg_types::Span::Range(Default::default());
    let lock = Lock { spans: vec![whole.clone()], mode: Mode::DefinitionChange, ..lock(txn, 0) };
    let hold = Hold { span: whole, token: c.ask(TABLE, 0, lock).await.unwrap().token, user: None };
    let writes = Writes { holds: vec![hold], layout: Some(wider(2)), ..Default::default() };
    let (once, participants) = (c.once(), vec![(TABLE, Default::default())]);
    c.ask(TABLE, 0, Prepare { once, txn, writes, participants }).await.unwrap();
    c.gateway.settle_layout(Table::new(TABLE, 2)).await.unwrap();
    assert_eq!(c.ask(TABLE, 0, OpenPrepares).await, Ok(Vec::new()), "it has waited");
    assert_eq!(add(&c, 2, 1, 2).await, Ok(vec![Value::Int(3)]));
}

#[tokio::test(start_paused = true)]
async fn a_settled_offer_shuts_old_plans_out_but_not_their_commits() {
    let c = with_offer(7).await;
    cut(&c, &[50]).await;
    let (mut old, locking) = (c.gateway.session("test"), Locking::new(Mode::Exclusive, Wait::Forever));
    old.lock(Table::new(TABLE, 1), vec![at(1)], locking).await.unwrap();
    old.write(TABLE, key(1), Some(row(1, 5))).unwrap();
    c.gateway.settle_layout(Table::new(TABLE, 2)).await.unwrap();
    assert_eq!(state(stored(&c, 1, 60).await), SqlState::STALE_PLAN);
    old.commit().await.unwrap();
    assert_eq!(add(&c, 2, 1, 2).await, Ok(vec![Value::Int(8)]));
    assert_eq!(stored(&c, 2, 1).await, Ok(row_of(&[1, 5, 8])));
}
