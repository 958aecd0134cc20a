//! A slot's life: it is made at a snapshot, used by one session at a time, and moved on by its client's word.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lg_catalog::{Catalog, Entry, MAX_NAME_BYTES, Publication};
use lg_rows::Position;
use lg_txn::{Isolation, LockScope, Wait};
use lg_types::{Error, Key, Mode, PgLsn, Result, SqlState, Timestamp, error};
use lg_value::Value;
use lg_wire::pgoutput::CHANGES_LEAD;
use lg_wire::replication::SnapshotUse;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::check_may_replicate;
use crate::activity::Ending;
use crate::server::Node;
use crate::session::{Block, Session};
use crate::store::{self, Section, Shapes, Slot, Tail};

/// A client that has just left one connection may come with the next before its slot is free.
const HANDOVER: Duration = Duration::from_secs(2);

/// A reader that has not saved its slot for so long has gone with its node.
const READER_TERM: Duration = Duration::from_secs(15);

/// The columns of `pg_replication_slots`.
pub const SLOTS: &str = "slot_name name, plugin name, slot_type text, datoid oid, database name, temporary bool, active bool, \
    active_pid int4, xmin int8, catalog_xmin int8, restart_lsn text, confirmed_flush_lsn text, wal_status text, \
    safe_wal_size int8, two_phase bool, conflicting bool";

/// Keeps a new slot's snapshot open for others to import.
pub struct Exported {
    pub name: String,
    _holders: (lg_txn::Session, Arc<Timestamp>),
}

fn lock_of(name: &str) -> Key {
    store::key_of(Section::Advisory, &format!("slot {name}"))
}

fn check_name(name: &str) -> Result<()> {
    let is_plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    if !is_plain || !(1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Err(Error::new(SqlState(*b"42602"), format!("\"{name}\" is no name for a replication slot"))
            .with_detail(format!(
                "It takes 1 to {MAX_NAME_BYTES} lower case letters, digits and underscores."
            )));
    }
    Ok(())
}

async fn lock(
    txn: &mut lg_txn::Session,
    name: &str,
    on_loss: impl Fn() + Clone + Send + Sync + 'static,
) -> Result<()> {
    check_name(name)?;
    let wait = Wait::For(HANDOVER);
    loop {
        match txn
            .advisory_lock(lock_of(name), Mode::Exclusive, LockScope::Session, wait, on_loss.clone())
            .await
        {
            // A slow owner says nothing of another session.
            Err(late) if lg_txn::went_unanswered(&late) => {}
            Err(taken) if taken.state == SqlState::LOCK_NOT_AVAILABLE => {
                return Err(error!(
                    OBJECT_IN_USE,
                    "replication slot \"{name}\" is active in another session"
                ));
            }
            locked => return locked,
        }
    }
}

async fn drop_unless(
    txn: &mut lg_txn::Session,
    name: &str,
    waits: bool,
    is_cancelled: impl Fn() -> bool,
) -> Result<()> {
    while let Err(error) = lock(txn, name, || {}).await {
        if !waits || error.state != SqlState::OBJECT_IN_USE || is_cancelled() {
            return Err(error);
        }
    }
    let mut dropped = Ok(());
    if !is_cancelled() {
        let gateway = txn.gateway().clone();
        dropped =
            Slot::update(&gateway, name, |old| old.map(|_| None).ok_or_else(|| Slot::missing(name))).await;
        // One that stays is of no later slot.
        let _ = Tail::save(&gateway, name, None).await;
    }
    txn.advisory_unlock(lock_of(name), Mode::Exclusive).await.and(dropped)
}

/// A slot that is being made, by its name and time. It goes again if that fails or is cancelled.
pub struct Unfinished(Arc<Node>, Option<(String, Timestamp)>);

impl Unfinished {
    fn remove(&mut self) -> Option<JoinHandle<Result<()>>> {
        let ((name, created), gateway) = (self.1.take()?, self.0.gateway.clone());
        Some(tokio::spawn(async move {
            Slot::update(&gateway, &name, |old| Ok(old.filter(|own| own.created != created))).await
        }))
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.remove();
    }
}

impl Session {
    async fn check_may_use_slots(&mut self) -> Result<()> {
        self.node.check_finalized(Publication::SINCE, "a replication slot")?;
        self.node.store.initialize().await?;
        let catalog = self.node.store.refresh().await?;
        self.check_role(&catalog).and_then(|()| check_may_replicate(&catalog, &self.role))
    }

    /// Returns the position at which it begins. Its snapshot has every transaction before that.
    pub async fn create_slot(
        &mut self,
        name: &str,
        plugin: &str,
        snapshot: SnapshotUse,
    ) -> Result<(PgLsn, Option<Exported>)> {
        self.check_may_use_slots().await?;
        check_name(name)?;
        if plugin != "pgoutput" {
            return Err(Error::unsupported(format_args!("the output plugin \"{plugin}\"")));
        }
        match (snapshot, self.transaction.block) {
            (SnapshotUse::Use, Block::None) => {
                return Err(error!(
                    ACTIVE_TRANSACTION,
                    "a slot's snapshot can only be used inside a transaction"
                ));
            }
            (SnapshotUse::Export, Block::Open) => {
                return Err(error!(
                    ACTIVE_TRANSACTION,
                    "a slot's snapshot cannot be exported inside a transaction"
                ));
            }
            _ => {}
        }
        // A table that leaves waits only for the slots that it sees, so the row must be older than the snapshot.
        let (first, _) = self.slot_from_now(name, SnapshotUse::Nothing).await?;
        let (gateway, created) = (self.node.gateway.clone(), first.created);
        self.unfinished_slot = Some(Unfinished(self.node.clone(), Some((name.into(), created))).into());
        let begun = async {
            Slot::update(&gateway, name, |old| match old {
                Some(_) => Err(error!(DUPLICATE_OBJECT, "replication slot \"{name}\" already exists")),
                None => Ok(Some(first)),
            })
            .await?;
            self.begin_slot(name, created, snapshot).await
        };
        let begun = begun.await;
        if let (Ok(_), Some(finished)) = (&begun, &mut self.unfinished_slot) {
            finished.1 = None;
        }
        self.remove_unfinished_slot().await.and(begun)
    }

    /// Call before a client hears of an error, since a cancel drops [`Session::create_slot`] halfway.
    pub async fn remove_unfinished_slot(&mut self) -> Result<()> {
        match self.unfinished_slot.take().and_then(|mut own| own.remove()) {
            Some(removal) => removal.await.map_err(Error::internal)?,
            None => Ok(()),
        }
    }

    /// Moves a new slot on to its snapshot.
    async fn begin_slot(
        &mut self,
        name: &str,
        created: Timestamp,
        snapshot: SnapshotUse,
    ) -> Result<(PgLsn, Option<Exported>)> {
        // A commit that has looked for slots without finding this one must come before its snapshot.
        if !self.transaction.holds_catalog() {
            let mut txn = self.node.gateway.session(crate::ADMIN);
            self.node.store.lock_version(&mut txn, self.patience()).await?;
            txn.rollback().await;
        }
        let (slot, txn) = self.slot_from_now(name, snapshot).await?;
        let (begins, at) = (PgLsn(slot.confirmed), Arc::new(slot.created));
        let exported = (snapshot != SnapshotUse::Nothing)
            .then(|| Exported { name: self.offer_snapshot(&at), _holders: (txn, at) });
        if let Some(exported) = exported.as_ref().filter(|_| snapshot == SnapshotUse::Use) {
            self.import_snapshot(&exported.name).await?;
        }
        Progress::save(&self.node, Slot { created, ..slot }, None).await?;
        Ok((begins, exported.filter(|_| snapshot == SnapshotUse::Export)))
    }

    /// With the transaction that holds its snapshot.
    async fn slot_from_now(&mut self, name: &str, snapshot: SnapshotUse) -> Result<(Slot, lg_txn::Session)> {
        let mut txn = self.node.gateway.session(crate::ADMIN);
        txn.set_isolation(Isolation::RepeatableRead);
        let at = match snapshot {
            SnapshotUse::Nothing => txn.transaction_snapshot().await?.at(),
            _ => txn.portable_snapshot(None, &[]).await?,
        };
        let catalog = self.node.store.updated(&mut txn, &Catalog::default()).await?;
        let published = catalog
            .tables()
            .filter(|own| !own.publications.is_empty() && catalog.may_publish(own) == Some(self.database));
        let tables = published.filter_map(|own| Some((own.oid, own.feed.as_ref()?.since))).collect();
        let slot = Slot {
            name: name.into(),
            database: self.database,
            created: at,
            confirmed: Position::after(at).at,
            shapes: Shapes { version: catalog.version, tables },
            reader: None,
            is_lost: false,
        };
        Ok((slot, txn))
    }

    pub async fn drop_slot(&mut self, name: &str, waits: bool) -> Result<()> {
        self.check_may_use_slots().await?;
        let (mut apart, name) = (self.node.gateway.session(crate::ADMIN), name.to_owned());
        let (answer, answered) = oneshot::channel();
        // A cancel must not leave it locked, even by a grant that is on its way.
        tokio::spawn(async move {
            let dropped = drop_unless(&mut apart, &name, waits, || answer.is_closed()).await;
            let _ = answer.send(dropped);
        });
        answered.await.map_err(Error::internal)?
    }

    /// The session ends if it ever loses the lock, as it does when its node is cut off.
    pub async fn lock_slot(&mut self, name: &str) -> Result<()> {
        self.check_may_use_slots().await?;
        let activity = self.activity.clone();
        lock(&mut self.txn, name, move || activity.end(Ending::LostLock)).await
    }

    pub async fn unlock_slot(&mut self, name: &str) -> Result<()> {
        self.txn.advisory_unlock(lock_of(name), Mode::Exclusive).await.map(drop)
    }
}

/// How far a stream has been sent, and how much of that its client has saved.
pub struct Progress {
    pub slot: Slot,
    /// Every transaction before this has gone to the client.
    pub sent: Timestamp,
    /// When it was last sent one, or confirmed any.
    pub moved: Instant,
    /// Those that the slot has yet to reach, each with the position from which it holds.
    shapes: VecDeque<(Timestamp, Shapes)>,
}

impl Progress {
    pub fn new(slot: Slot) -> Progress {
        Progress { sent: slot.confirmed, slot, moved: Instant::now(), shapes: VecDeque::new() }
    }

    pub fn note_sent(&mut self, reached: Timestamp, shapes: Vec<(Timestamp, Shapes)>) {
        self.sent = reached;
        self.shapes.extend(shapes);
    }

    pub fn confirm(&mut self, flushed: Timestamp) {
        let flushed = flushed.min(self.sent);
        if flushed > self.slot.confirmed {
            (self.slot.confirmed, self.slot.is_lost, self.moved) = (flushed, false, Instant::now());
            while let Some((_, shapes)) = self.shapes.pop_front_if(|(from, _)| *from <= flushed) {
                self.slot.shapes = shapes;
            }
        }
    }

    /// `reader` is the pid of a session that goes on.
    pub async fn save(node: &Node, slot: Slot, reader: Option<u32>) -> Result<()> {
        let (name, reader) = (slot.name.clone(), reader.map(|pid| (pid, node.host.clock.now())));
        Slot::update(&node.gateway, &name, |old| match old {
            Some(old) if old.created == slot.created && old.confirmed <= slot.confirmed => {
                Ok(Some(Slot { reader, ..slot }))
            }
            // This session has lost its lock, and is about to hear so.
            _ => Err(error!(OBJECT_IN_USE, "replication slot \"{name}\" has been taken over")),
        })
        .await
    }
}

/// The pid of the session that streams from it.
pub(super) fn reader_of(node: &Node, slot: &Slot) -> Option<u32> {
    slot.reader.filter(|(_, heard)| node.host.age(*heard) < READER_TERM).map(|(pid, _)| pid)
}

/// The rows of `pg_replication_slots`.
pub async fn slots(node: &Node, catalog: &Catalog) -> Result<Vec<Vec<Value>>> {
    let describe = |slot: Slot, reads_from: Timestamp| {
        let pid = reader_of(node, &slot);
        let mut feeds =
            slot.shapes.tables.keys().filter_map(|&oid| catalog.entry(oid)?.table()?.feed.as_ref());
        let status = match feeds.any(|feed| node.host.age(reads_from) > feed.retention) {
            _ if slot.is_lost => "lost",
            true => "unreserved",
            false => "reserved",
        };
        let [restart, confirmed] = [CHANGES_LEAD, 0]
            .map(|lead| Value::from(PgLsn(Timestamp(slot.confirmed.0.saturating_sub(lead))).to_string()));
        let database = catalog.entry(slot.database).map(Entry::name);
        let names =
            [slot.name.into(), "pgoutput".into(), "logical".into(), slot.database.into(), database.into()];
        let reader = [false.into(), pid.is_some().into(), pid.into(), Value::Null, Value::Null];
        let state = [restart, confirmed, status.into(), Value::Null, false.into(), false.into()];
        names.into_iter().chain(reader).chain(state).collect()
    };
    let mut rows = Vec::new();
    for slot in Slot::all(&node.gateway).await? {
        let reads_from = slot.clone().past_tail(&node.gateway).await?.0.confirmed;
        rows.push(describe(slot, reads_from));
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_passes_nothing_unsent_and_has_the_shapes_of_its_position() {
        let (shapes, created) = (|version| Shapes { version, ..Shapes::default() }, Timestamp(9));
        let (name, reader, is_lost) = Default::default();
        let mut progress = Progress::new(Slot {
            name,
            database: 5,
            created,
            confirmed: Timestamp(10),
            shapes: shapes(1),
            reader,
            is_lost,
        });
        progress.note_sent(Timestamp(40), vec![(Timestamp(20), shapes(2)), (Timestamp(30), shapes(3))]);
        for (flushed, confirmed, version) in [(0, 10, 1), (19, 19, 1), (20, 20, 2), (15, 20, 2), (99, 40, 3)]
        {
            progress.confirm(Timestamp(flushed));
            assert_eq!((progress.slot.confirmed.0, progress.slot.shapes.version), (confirmed, version));
        }
    }
}
