//! Tells a key that another transaction has written from one that it has only locked.
//!
//! Owners hear of writes only at the commit. So they name the holders, and those holders' gateways are asked.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::{Call, Lane};
use lg_tablet::protocol::{Claimants, Obstacle, Wait};
use lg_types::{HashMap, HashSet, Key, Mode, Result, Span, TableId, TxnId, normalize};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::load::{Staged, find_among};
use crate::local::{PerThread, Thread};
use crate::route::{Leg, Route};
use crate::session::Transaction;
use crate::{Gateway, Isolation, Locking, Session, Table};

/// Without an answer by then, a key counts as written, and its lease is waited for.
const PATIENCE: Duration = Duration::from_secs(2);
/// However short the limit on waits for leases is, a row that is only locked should be skipped.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
/// Most waits are for a write that is being saved, and are over by then.
const BRIEF_WAIT: Duration = Duration::from_millis(20);

/// Asks a gateway which of these sorted keys its transaction has surely not written, and for its last
/// [`Staged::beacon`] in the table.
#[derive(Serialize, Deserialize)]
struct Unwritten {
    txn: TxnId,
    table: TableId,
    keys: Vec<Key>,
}

impl Call for Unwritten {
    const METHOD: u16 = 0x5b0;
    type Reply = (Vec<Key>, Option<Key>);
}

/// What a gateway knows of a transaction's writes, while its session may be busy.
#[derive(Default)]
pub(crate) struct Written {
    /// See [`digest`]. The latest is kept apart, so that a transaction of one write allocates nothing.
    latest_key: Option<u64>,
    keys: HashSet<u64>,
    /// Those that it has asked to lock whole. All their keys count.
    tables: HashSet<TableId>,
    loads: Vec<Staged>,
}

fn digest(table: TableId, key: &Key) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((table, key))
}

/// The time for a question that comes before a wait for a lease.
pub(crate) struct Asking {
    began: Instant,
    until: Instant,
}

impl Asking {
    pub fn before(wait: Wait) -> Asking {
        let limit = if let Wait::For(limit) = wait { limit } else { PATIENCE };
        let began = Instant::now();
        Asking { began, until: began + limit.clamp(LEAST_PATIENCE, PATIENCE) }
    }

    /// A question that went unanswered was part of the wait.
    pub fn count_against(self, wait: &mut Wait) {
        if let Wait::For(limit) = wait
            && self.until <= Instant::now()
        {
            // With no time at all it would be a `NOWAIT`, which sits out loads and takeovers.
            *limit = limit.saturating_sub(self.began.elapsed()).max(Duration::from_millis(1));
        }
    }
}

#[derive(Default)]
pub(crate) struct HeldKeys {
    pub all: Vec<Key>,
    /// Those that may have been.
    pub written: HashSet<Key>,
    /// For those of them whose writers have a [`Staged::beacon`].
    pub beacons: HashMap<Key, Key>,
}

pub(crate) type AllWritten = PerThread<HashMap<TxnId, Written>>;

/// Keeps a transaction's [`Written`] with its gateway.
pub(crate) struct ShownWrites {
    gateway: Arc<Gateway>,
    thread: Thread,
    txn: TxnId,
}

impl ShownWrites {
    pub fn new(gateway: &Arc<Gateway>, txn: TxnId) -> ShownWrites {
        let shown = ShownWrites { gateway: gateway.clone(), thread: Thread::current(), txn };
        shown.with(|_| ());
        shown
    }

    fn with<T>(&self, change: impl FnOnce(&mut Written) -> T) -> T {
        change(self.gateway.written.of(self.thread).lock().entry(self.txn).or_default())
    }

    pub fn show_write(&self, table: TableId, key: &Key, stands: bool) {
        let digest = digest(table, key);
        self.with(|own| {
            if stands {
                own.keys.extend(own.latest_key.replace(digest));
            } else {
                own.latest_key.take_if(|latest| *latest == digest);
                own.keys.remove(&digest);
            }
        });
    }

    pub fn show_table_lock(&self, table: TableId) {
        self.with(|own| own.tables.insert(table));
    }
}

impl Drop for ShownWrites {
    fn drop(&mut self) {
        // The end of a load needs the lock that this takes.
        let written = self.gateway.written.of(self.thread).lock().remove(&self.txn);
        drop(written);
    }
}

impl Transaction {
    pub fn show_loads(&self) {
        if let Some(shown) = self.shown.as_ref().filter(|_| self.has_loaded) {
            let all = self.tables.values().flat_map(|own| &own.loads);
            let loads = all.filter(|own| own.loaded.replaces).cloned().collect();
            drop(shown.with(|own| std::mem::replace(&mut own.loads, loads)));
        }
    }

    /// Call once it has given up leases.
    pub fn hide_ended_table_locks(&self) {
        let is_locked = |table: &TableId| self.tables.get(table).is_some_and(|own| own.is_whole);
        self.shown.iter().for_each(|shown| shown.with(|own| own.tables.retain(is_locked)));
    }
}

impl Gateway {
    pub(crate) fn serve_writes(self: &Arc<Self>) {
        let gateway = self.clone();
        self.net.serve::<Unwritten>(move |_, Unwritten { txn, table, mut keys }, responder| {
            let loads = gateway.written.all().find_map(|all| {
                let all = all.lock();
                let own = all.get(&txn).filter(|own| !own.tables.contains(&table))?;
                let is_written = |digest| own.latest_key == Some(digest) || own.keys.contains(&digest);
                keys.retain(|key| !is_written(digest(table, key)));
                Some(Vec::from_iter(own.loads.iter().filter(|load| load.table.id == table).cloned()))
            });
            let Some(loads) = loads else { return responder.reply(&(Vec::new(), None)) };
            gateway.runtime.spawn(async move {
                let unwritten = find_among(&loads, keys).await.map(|(_, rest)| rest).unwrap_or_default();
                responder.reply(&(unwritten, loads.iter().rev().find_map(Staged::beacon)))
            });
        });
    }

    /// Ends only if others have locked the row of `key`, and not written it.
    pub async fn await_only_locked(self: Arc<Self>, table: Table, key: Key) {
        sleep(BRIEF_WAIT).await;
        let ask = async { self.session("").rows_only_locked(table, vec![key]).await };
        if Box::pin(ask).await.unwrap_or_default().is_empty() {
            std::future::pending().await
        }
    }
}

impl Session {
    /// Those of `keys` with rows that other transactions have locked, and not written. It leases nothing.
    pub async fn rows_only_locked(&mut self, table: Table, mut keys: Vec<Key>) -> Result<HashSet<Key>> {
        keys.retain(|key| {
            !self.holds(table.id, &Span::Key(key.clone()), Mode::Exclusive)
                && self.leases.at(table.id, key).is_none()
        });
        let may_ask = self.txn.isolation != Isolation::Serializable
            && self.gateway.host.active_version() >= Claimants::SINCE;
        if keys.is_empty() || !may_ask {
            return Ok(HashSet::default());
        }
        let asking = Asking::before(self.patience);
        let held = timeout_at(asking.until, self.held_by_others(table, keys, Mode::Exclusive, &asking)).await;
        let HeldKeys { all: mut keys, written, .. } = held.ok().transpose()?.unwrap_or_default();
        keys.retain(|key| !written.contains(key));
        let mut found = HashSet::default();
        if !keys.is_empty() {
            for (key, _) in Box::pin(self.get_all(table, keys, None)).await? {
                // A row that has changed since the snapshot is judged under its lease.
                if Box::pin(self.check_not_newer(table, &key)).await.is_ok() {
                    found.insert(key);
                }
            }
        }
        Ok(found)
    }

    /// Waits for the transactions that have written any of `keys`, but for none that has only locked one.
    pub async fn await_writers(&mut self, table: Table, keys: Vec<Key>, mut wait: Wait) -> Result<()> {
        let (asking, began) = (Asking::before(wait), self.gateway.host.clock.now());
        let written = Vec::from_iter(self.held_by_others(table, keys, Mode::Shared, &asking).await?.written);
        if written.is_empty() {
            return Ok(());
        }
        asking.count_against(&mut wait);
        let spans = written.iter().cloned().map(Span::Key).collect();
        self.lock(table, spans, Locking { wait, ..Locking::without_rows(Mode::Shared) }).await?;
        self.give_up_unwritten(table.id, written, began).await
    }

    /// Those of `keys` on which others have leases that conflict with `mode`.
    pub(crate) async fn held_by_others(
        &self,
        table: Table,
        keys: Vec<Key>,
        mode: Mode,
        asking: &Asking,
    ) -> Result<HeldKeys> {
        let (gateway, spans) = (&self.gateway, normalize(keys.into_iter().map(Span::Key).collect()));
        let keys_of = |leg: &Leg<Span>| Vec::from_iter(leg.items.iter().map(Span::start).cloned());
        let (route, request) = (Route::reading(Table::system(table.id)), |leg: &Leg<Span>| Claimants {
            keys: keys_of(leg),
            mode,
        });
        let own = self.txn.holder.as_ref().map(|holder| Obstacle::Txn(holder.id));
        let (mut held, mut by_txn) = (HeldKeys::default(), BTreeMap::<TxnId, Vec<Key>>::new());
        for (leg, claimants) in gateway.each(route, &spans, request).await? {
            for (key, mut others) in keys_of(&leg).into_iter().zip(claimants) {
                others.retain(|&other| Some(other) != own);
                held.all.extend((!others.is_empty()).then(|| key.clone()));
                for other in others {
                    match other {
                        Obstacle::Txn(txn) => by_txn.entry(txn).or_default().push(key.clone()),
                        Obstacle::Lease(..) => _ = held.written.insert(key.clone()),
                    }
                }
            }
        }
        let ask = |(txn, mut keys): (TxnId, Vec<Key>)| async move {
            keys.dedup();
            let question = Unwritten { txn, table: table.id, keys: keys.clone() };
            let answer =
                timeout_at(asking.until, gateway.net.call(txn.0.issuer(), Lane::Commit, &question)).await;
            let (unwritten, beacon) = answer.ok().and_then(Result::ok).unwrap_or_default();
            keys.retain(|key| unwritten.binary_search(key).is_err());
            (keys, beacon)
        };
        for (keys, beacon) in join_all(Vec::from_iter(by_txn.into_iter().map(ask))).await {
            held.beacons.extend(keys.iter().filter_map(|key| Some((key.clone(), beacon.clone()?))));
            held.written.extend(keys);
        }
        Ok(held)
    }
}
