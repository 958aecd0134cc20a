//! Every way to write a row meets the same refusals.

use lg_tablet::protocol::*;
use lg_types::{KeyRange, Result, Span, SqlState};
use lg_value::{Change, Layout};
use tokio::time::sleep;

use crate::cluster::*;
use crate::loads::prepare_for;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    Commit,
    Prepare,
    Statement,
    Counter,
    Load,
    WithLayout,
}

const ROUTES: [Route; 6] =
    [Route::Commit, Route::Prepare, Route::Statement, Route::Counter, Route::Load, Route::WithLayout];

/// The third column is a counter's.
fn wide(require_lease: bool) -> Layout {
    let narrow = layout(2);
    Layout { columns: vec![narrow.columns[0].clone(); 3], require_lease, ..narrow }
}

/// A load of rows 2 to 9, whose transaction holds no lease.
async fn unleased_load(c: &Cluster) -> Prepare {
    let load = prepare_for(c, 2..10).await;
    c.ask(TABLE, 1, Unlock { txn: load.txn, keep_leases: false }).await.unwrap();
    load
}

/// Writes under a transaction's lease, once `hinder` has run.
async fn write(route: Route, hinder: impl AsyncFn(&Cluster)) -> Result<()> {
    let c = Cluster::start().await;
    c.define(TABLE, wide(false)).await;
    c.load(1..2, 0).await;
    let load = unleased_load(&c).await;
    hinder(&c).await;
    let (once, txn) = (c.once(), load.txn);
    if !matches!(route, Route::Statement | Route::Counter) {
        c.ask(TABLE, 1, Lock { spans: vec![Span::Range(KeyRange::default())], ..lock(txn, 1) })
            .await
            .unwrap();
    }
    let layout = (route == Route::WithLayout).then(|| wide(false));
    let writes = Writes { rows: vec![(key(1), Some(row(1, 1)))], layout, ..Writes::default() };
    match route {
        Route::Commit | Route::WithLayout => c.ask(TABLE, 1, Commit { once, txn, writes }).await.map(drop),
        Route::Prepare => c.ask(TABLE, 1, Prepare { writes, ..load }).await.map(drop),
        Route::Load => c.ask(TABLE, 1, load).await.map(drop),
        Route::Statement => {
            let (wait, change) = (Wait::Forever, Change::add(1, 1));
            c.ask(TABLE, 1, Apply { once, key: key(1), under: None, wait, change, relies_since: None })
                .await
                .map(drop)
        }
        Route::Counter => c
            .ask(TABLE, 1, Count { txn, key: key(1), column: 1, stopped_by: 2, step: 1, unit: 1 })
            .await
            .map(drop),
    }
}

async fn check(routes: &[Route], expected: Option<SqlState>, hinder: impl AsyncFn(&Cluster)) {
    for &route in routes {
        assert_eq!(write(route, &hinder).await.err().map(|error| error.state), expected, "{route:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_writes_if_nothing_hinders_it() {
    check(&ROUTES, None, async |_| ()).await;
}

#[tokio::test(start_paused = true)]
async fn none_adds_rows_that_could_not_be_flushed() {
    let fill = async |c: &Cluster| {
        c.disks.values().for_each(|disk| disk.set_nearly_full(true));
        sleep(13 * SECOND).await;
    };
    check(&ROUTES, Some(SqlState::DISK_FULL), fill).await;
}

#[tokio::test(start_paused = true)]
async fn none_writes_to_a_retired_table() {
    check(&ROUTES, Some(SqlState::SERIALIZATION_FAILURE), async |c| {
        _ = c.ask(TABLE, 1, Retire).await.unwrap()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn none_passes_require_lease_unless_it_changes_the_definition() {
    let require = async |c: &Cluster| c.define(TABLE, wide(true)).await;
    check(&ROUTES[..5], Some(SqlState::NOT_IN_PREREQUISITE_STATE), require).await;
}

#[tokio::test(start_paused = true)]
async fn a_load_needs_a_lease_on_its_keys() {
    let c = Cluster::start().await;
    let load = unleased_load(&c).await;
    c.acquire(2).await.unwrap();
    assert_eq!(state(c.ask(TABLE, 1, load).await), SqlState::NOT_IN_PREREQUISITE_STATE);
}

#[tokio::test(start_paused = true)]
async fn one_explicit_lease_does_not_take_a_whole_load_past_require_lease() {
    let c = Cluster::start().await;
    let mut load = unleased_load(&c).await;
    c.define(TABLE, wide(true)).await;
    load.writes.holds.push(c.acquire(2).await.unwrap());
    c.ask(TABLE, 1, Lock { spans: vec![between(3, 10)], ..lock(load.txn, 3) }).await.unwrap();
    assert_eq!(state(c.ask(TABLE, 1, load).await), SqlState::NOT_IN_PREREQUISITE_STATE);
}
