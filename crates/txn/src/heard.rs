//! Keeps a node that has just started from sending a tablet an id of its last run, whose outcome that would recall.
//!
//! Any answer of a tablet lifts this node's clock past the ids that it has seen. So a request's id is drawn only once each
//! tablet that it is for has answered. The grants that a commit or a batch of acquires rests on count too.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use futures::future::join_all;
use lg_tablet::protocol::Blockers;
use lg_types::{HashSet, Key, KeyRange, Result, SqlState, TableId, TabletId, seldom};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::route::Route;
use crate::{Gateway, Table};

const ASK_AGAIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Heard {
    is_incomplete: AtomicBool,
    /// Some that have answered meanwhile.
    tablets: Mutex<HashSet<TabletId>>,
}

/// It waits for nothing but the owner's authority.
fn probe() -> Blockers {
    Blockers { txns: Vec::new() }
}

impl Gateway {
    /// From this call until its future ends, new work first asks its own tablets.
    pub fn hear_every_tablet(self: Arc<Self>) -> impl Future<Output = ()> {
        self.heard.is_incomplete.store(true, Release);
        async move {
            let _ = self.control.watch().wait_for(|map| map.version > 0).await;
            while self.control.refresh().await.is_err() {
                sleep(ASK_AGAIN).await;
            }
            let tables = Vec::from_iter(self.control.map().tables.keys().copied());
            join_all(tables.into_iter().map(|table| self.hear_all_of(table))).await;
            self.heard.is_incomplete.store(false, Release);
            *self.heard.tablets.lock() = HashSet::default();
        }
    }

    async fn hear_all_of(&self, table: TableId) {
        while let Err(error) = self.ask_each(Table::system(table), &KeyRange::default(), |_| probe()).await
            && error.state != SqlState::STALE_PLAN
        {
            sleep(ASK_AGAIN).await;
        }
    }

    /// Whether some tablet has yet to answer this run.
    pub fn has_unheard_tablets(&self) -> bool {
        self.heard.is_incomplete.load(Acquire)
    }

    /// Call before drawing an id for the tablets of `range`.
    pub async fn hear_within(&self, table: TableId, range: &KeyRange) -> Result<()> {
        let map = self.control.map();
        let starts = map.tablets_in(table, range).map(|tablet| (&tablet.range.start).max(&range.start));
        self.hear_from(table, Vec::from_iter(starts)).await
    }

    /// The same, for the tablets of `keys`.
    pub(crate) async fn hear_from(&self, table: TableId, keys: impl IntoIterator<Item = &Key>) -> Result<()> {
        for key in keys {
            if !self.has_unheard_tablets() {
                break;
            }
            let tablet = self.atlas.tablet_at(table, key);
            if !tablet.is_some_and(|tablet| self.heard.tablets.lock().contains(&tablet.id)) {
                let (tablet, _) =
                    seldom(|| self.ask(Route::reading(Table::system(table)), key, |_| probe())).await?;
                self.heard.tablets.lock().insert(tablet.id);
            }
        }
        Ok(())
    }
}
