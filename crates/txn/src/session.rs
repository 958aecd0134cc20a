//! One connection's transaction: its life, its buffered writes and its savepoints.

mod give_up;
pub(crate) mod others_writes;

use std::sync::Arc;

use lg_tablet::protocol::{Hold, Vouch, Wait};
use lg_types::{Key, KeyRange, Result, TableId, Timestamp, Token, TxnId, error, seldom};
use lg_value::{Layout, Row};
use smallvec::SmallVec;

use self::others_writes::ShownWrites;
use crate::advisory::Locks;
use crate::few::FewMap;
use crate::footprint::Footprint;
use crate::giving_way::GivesWay;
use crate::holder::Holder;
use crate::key_writes::Intent;
use crate::leases::{Asker, Leases};
use crate::load::Staged;
use crate::read::concurrent_update;
use crate::{Frame, Gateway, Snapshot, Table, Unsaved, news};

/// The gateway holds a transaction's writes and leases in memory until it commits.
pub const MAX_TRANSACTION_BYTES: usize = 1 << 30;
/// What a row or a lease costs in memory beyond its own bytes, roughly.
const ENTRY_BYTES: usize = 96;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    /// One snapshot, taken at the first read. Leasing a row that changed since then fails.
    RepeatableRead,
    /// Reads take shared leases.
    Serializable,
}

/// A session is always in a transaction: ending one starts the next, at READ COMMITTED.
pub struct Session {
    pub(crate) gateway: Arc<Gateway>,
    pub(crate) role: String,
    /// Names it in [`Gateway::waiting_sessions`].
    pub number: u32,
    /// Limits the waits that are given no limit of their own, such as a SERIALIZABLE read's.
    pub patience: Wait,
    pub frame: Frame,
    /// See [`Session::note_second_try`].
    pub(crate) tried_again: Timestamp,
    pub leases: Leases,
    pub(crate) locks: Option<Arc<Locks>>,
    pub(crate) txn: Transaction,
}

#[derive(Default)]
pub(crate) struct Transaction {
    pub isolation: Isolation,
    pub holder: Option<Holder>,
    /// It comes with its holder.
    pub shown: Option<ShownWrites>,
    /// Until its holder takes it.
    pub gives_way: Option<GivesWay>,
    /// See [`Session::lose_deadlocks`]. Its holder has a copy.
    loses_deadlocks: bool,
    /// Its holder has [`Entries`](crate::stale_entries::Entries).
    pub shares_entries: bool,
    pub snapshot: Option<Snapshot>,
    /// Storage that it has filled from rows that are newer than that snapshot.
    pub newer_copies: Vec<TableId>,
    /// In each table or index, one range around [its refills](Session::note_refills).
    pub refilled: FewMap<TableId, KeyRange>,
    pub tables: FewMap<TableId, Footprint>,
    /// See [`Session::note_sources`].
    pub sources: FewMap<TableId, Timestamp>,
    /// Requests that relied on a lease. A lone one vouches for itself; several need a last check.
    pub leased_requests: usize,
    /// The latest change of a row's key that a grant has told of.
    pub rekeyed: Timestamp,
    pub has_loaded: bool,
    /// What `leased_requests` was once it had leased their keys.
    pub leased_loads_at: Option<usize>,
    /// As of the start of its commit.
    pub has_only_loads: bool,
    bytes: usize,
    /// Kept only once there is a savepoint.
    pub undo: Option<Vec<Undo>>,
    pub remarks: Option<Box<crate::remarks::Remarks>>,
}

pub(crate) enum Undo {
    Transient(TableId, Key, Option<Row>),
    Refill(TableId, Key),
    Write(TableId, Key, Option<Option<Row>>),
    Layout(TableId, Option<Box<Layout>>),
    Intent(TableId, Key, Intent),
    Release(Token),
    Load(TableId),
    AdvisoryLock,
}

#[derive(Clone, Copy, Debug)]
pub struct Savepoint(usize);

/// Ends the transaction even if its commit is dropped. It is too large to move into that future.
struct Ending<'a>(&'a mut Session);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.txn = Transaction::default();
    }
}

impl Gateway {
    /// Only `role` may use, renew or release the leases that the session acquires.
    pub fn session(self: &Arc<Self>, role: &str) -> Session {
        Session {
            gateway: self.clone(),
            role: role.into(),
            number: 0,
            patience: Wait::Forever,
            frame: Frame::default(),
            tried_again: Timestamp::MIN,
            leases: Leases::default(),
            locks: None,
            txn: Transaction::default(),
        }
    }
}

impl Session {
    pub fn gateway(&self) -> &Arc<Gateway> {
        &self.gateway
    }

    /// Whether the transaction has leased, written or loaded anything in `table`.
    pub fn has_touched(&self, table: TableId) -> bool {
        self.txn.tables.get(&table).is_some()
    }

    /// Call before the transaction's first read.
    pub fn set_isolation(&mut self, isolation: Isolation) {
        self.txn.isolation = isolation;
    }

    /// Lets a transaction that has its level take a look at another, on which nothing that it does will rely.
    pub fn read_at(&mut self, isolation: Isolation) {
        self.txn.isolation = isolation;
    }

    /// Whether the transaction holds, has written or has acted under anything, as far as can be known.
    pub fn holds_leases(&self) -> bool {
        !self.txn.tables.is_empty() || self.txn.holder.as_ref().is_some_and(Holder::has_failed)
    }

    pub(crate) fn asker(&self) -> Asker {
        self.leases.asker(self.number, self.txn.holder.as_ref().map(|holder| holder.id), self.locks.clone())
    }

    /// Buffers a write, or a delete. The key must have been locked exclusively.
    pub fn write(&mut self, table: TableId, key: Key, row: Option<Row>) -> Result<()> {
        let size = |row: &Option<Row>| row.as_ref().map_or(0, |row| row.0.len());
        let txn = &mut self.txn;
        txn.grow(key.len() + size(&row))?;
        txn.shown.iter().for_each(|shown| shown.show_write(table, &key, true));
        let own = txn.footprint(table);
        let may_fill = row.is_some() && (own.inserts || own.rekeys);
        let before = own.writes.insert(key.clone(), row);
        if may_fill {
            own.note_fill(matches!(before, Some(None)).then_some(&key));
        }
        if own.intent(&key).is_some_and(|intent| *intent == Intent::ForUpdate) {
            txn.raise_intent(table, &key, Intent::KeyWrite);
        }
        match (&mut txn.undo, before) {
            (Some(undo), before) => undo.push(Undo::Write(table, key, before)),
            (None, Some(before)) => txn.bytes -= ENTRY_BYTES + key.len() + size(&before),
            (None, None) => {}
        }
        Ok(())
    }

    /// Notes that a row of `table` has moved to another key. Its waiters would otherwise take it for deleted.
    pub fn note_key_change(&mut self, table: TableId) {
        self.txn.footprint(table).rekeys = true;
    }

    /// Call before inserting a row. If the transaction frees its key first, waiters would take the new row for the old.
    pub fn note_insert(&mut self, table: TableId, _key: &Key) {
        self.txn.tables.get_mut(&table).into_iter().for_each(|own| own.inserts = true);
    }

    /// Call once a load has put rows at new keys. It has none that is among the buffered writes.
    pub fn note_loaded_keys(&mut self, table: TableId) {
        self.txn.tables.get_mut(&table).into_iter().for_each(|own| own.note_fill(None));
    }

    /// Whether a row may have changed its key after `time`, in a tablet where this transaction has leased since.
    pub fn keys_changed_since(&self, time: Timestamp) -> bool {
        self.txn.rekeyed > time
    }

    /// Whether a key of `table` that this transaction has leased was last written after `time`.
    pub fn has_leased_newer(&self, table: TableId, time: Timestamp) -> bool {
        self.txn.tables.get(&table).is_some_and(|footprint| footprint.newest > time)
    }

    /// At REPEATABLE READ: where it has leased a key that has changed since its snapshot, as to fill a freed one.
    pub fn tables_past_snapshot(&self) -> impl Iterator<Item = TableId> {
        let at = self.txn.snapshot.as_ref().map(Snapshot::at);
        let tables = self.txn.tables.iter().map(|(&table, _)| table);
        tables.filter(move |&table| at.is_some_and(|at| self.has_leased_newer(table, at)))
    }

    /// It has filled `copies` with the latest rows of `source`, which were last written at or before `newest`.
    pub fn note_copy(&mut self, source: TableId, newest: Timestamp, copies: impl Iterator<Item = TableId>) {
        let txn = &mut self.txn;
        if txn.snapshot.as_ref().is_some_and(|own| newest > own.at()) || txn.newer_copies.contains(&source) {
            txn.newer_copies.extend(copies);
        }
    }

    /// A copy's rows are the transaction's own writes, so no owner can tell that its snapshot does not have them.
    pub(crate) fn check_not_newer_copy(&self, table: TableId) -> Result<()> {
        if self.txn.newer_copies.contains(&table) { Err(concurrent_update()) } else { Ok(()) }
    }

    /// Buffers a new layout. The whole table must have been locked exclusively.
    pub fn set_layout(&mut self, table: TableId, layout: Layout) {
        let footprint = self.txn.footprint(table);
        footprint.was_redefined = true;
        let before = footprint.layout.replace(layout.into());
        if let Some(undo) = &mut self.txn.undo {
            undo.push(Undo::Layout(table, before));
        }
    }

    /// Fails unless every tablet of `table` would serve a plan for its version.
    pub async fn confirm_layout(&mut self, table: Table) -> Result<()> {
        let (table, txn) = (self.as_saved(table)?, self.txn.holder(&self.gateway).id);
        let whole = self.txn.tables.get_mut(&table.id).filter(|own| own.is_whole);
        if table.version.is_none() || whole.as_ref().is_none_or(|own| own.confirmed != table.version) {
            self.gateway.ask_all(table, &KeyRange::default(), Vouch { txn, holds: Vec::new() }).await?;
            whole.into_iter().for_each(|own| own.confirmed = table.version);
        }
        Ok(())
    }

    /// This transaction's writes so far, for a query to lay over its scans.
    pub fn unsaved_writes(&self, table: TableId) -> Unsaved {
        self.txn.tables.get(&table).map(|footprint| footprint.writes.clone()).unwrap_or_default()
    }

    /// `table` as its owners know it: a layout that this transaction has yet to save is not theirs.
    pub fn as_saved(&self, table: Table) -> Result<Table> {
        match (self.txn.tables.get(&table.id), table.version) {
            (Some(Footprint { layout: Some(_), .. }), Some(_)) => Ok(Table::new(table.id, Layout::UNSAVED)),
            (Some(own), Some(planned)) if own.bound_version().is_some_and(|bound| bound != planned) => {
                Err(error!(STALE_PLAN, "the table's definition changed"))
            }
            _ => Ok(table),
        }
    }

    /// No lease may be owed.
    pub fn savepoint(&mut self) -> Savepoint {
        self.txn.tables.values_mut().for_each(|own| _ = own.replaced.get_or_insert_default());
        Savepoint(self.txn.undo.get_or_insert_default().len())
    }

    /// Undoes the writes since `savepoint`. Leases stay: see [`Session::give_up_since`].
    pub fn rollback_to(&mut self, savepoint: Savepoint) {
        self.hide_writes(false);
        let Transaction { undo: Some(undo), tables, shown, remarks, .. } = &mut self.txn else { return };
        // What the statement that failed had begun.
        tables.values_mut().for_each(|footprint| (footprint.owed, footprint.escalates) = (None, false));
        for step in undo.drain(savepoint.0.min(undo.len())..).rev() {
            match step {
                Undo::Write(table, key, Some(row)) => {
                    drop(tables.or_insert_with(table, Footprint::default).writes.insert(key, row))
                }
                Undo::Write(table, key, None) => {
                    shown.iter().for_each(|shown| shown.show_write(table, &key, false));
                    tables.or_insert_with(table, Footprint::default).writes.remove(&key)
                }
                Undo::Transient(table, key, before) => {
                    let transient = &mut remarks.get_or_insert_default().transient;
                    transient.remove(&(table, key.clone()));
                    transient.extend(before.map(|row| ((table, key), row)));
                }
                Undo::Refill(table, key) => {
                    _ = remarks.get_or_insert_default().refilled.remove(&(table, key))
                }
                Undo::Layout(table, layout) => {
                    tables.or_insert_with(table, Footprint::default).layout = layout
                }
                Undo::Intent(table, key, before) => {
                    let intent = tables.get_mut(&table).and_then(|own| own.intent(&key));
                    intent.into_iter().for_each(|intent| *intent = before)
                }
                Undo::Load(table) => drop(tables.or_insert_with(table, Footprint::default).loads.pop()),
                Undo::Release(token) => self.leases.undo_deferred(token),
                Undo::AdvisoryLock => _ = self.locks.as_deref().map(Locks::undo_last),
            }
        }
        self.txn.show_loads();
    }

    /// Whether a commit would find nothing to save, check, free or forget, and so can be left out.
    pub fn is_blank(&self) -> bool {
        self.txn.is_blank()
            && self.leases.outlast_transaction()
            && !self.leases.watches_writes()
            && !self.has_advisory_locks()
    }

    /// Saves the transaction and ends it, whatever the result. One that only locked confirms its leases.
    pub async fn commit(&mut self) -> Result<()> {
        let ending = Ending(self);
        let result = if ending.0.txn.tables.is_empty() {
            Ok(())
        } else if ending.0.txn.has_loaded {
            seldom(|| ending.0.save_with_loads()).await
        } else if ending.0.has_advisory_locks() {
            seldom(|| ending.0.save_under_locks()).await
        } else {
            ending.0.save().await
        };
        let holder = ending.0.txn.holder.take();
        drop(ending);
        self.end(holder, result.is_ok()).await;
        result
    }

    pub(crate) async fn save(&mut self) -> Result<()> {
        if self.txn.tables.values().any(Footprint::may_admit_sharers) {
            seldom(|| self.admit_sharers_to_plain_writes()).await?;
        }
        let txn = &self.txn;
        txn.keep_entries()?;
        txn.holder.iter().try_for_each(Holder::stop_giving_way)?;
        let written = txn.tables.values().filter(|footprint| footprint.has_writes());
        let under: SmallVec<[Token; 2]> =
            written.flat_map(|footprint| footprint.explicit.keys().copied()).collect();
        for owed in txn.tables.values().filter_map(|own| own.owed.as_ref()) {
            self.gateway.hear_from(owed.table.id, owed.keys.keys()).await?;
        }
        // One that owes all its leases is new work.
        let owed = txn.tables.values().find_map(|own| own.owed.as_ref()).filter(|_| txn.holder.is_none());
        let _place = match owed {
            Some(owed) => seldom(|| self.admit_as_new(owed.table, owed.keys.keys().next())).await?,
            None => None,
        };
        if owed.is_some() {
            self.txn.holder(&self.gateway).with(|holding| holding.session = self.number);
        }
        let is_under_term = self.leases.count() > 0 || !under.is_empty();
        if self.txn.remarks.is_some() {
            self.txn.add_remarks()?;
        }
        self.leases.begin_write(&under);
        let saved = self.txn.commit(&self.gateway, is_under_term).await;
        self.leases.end_write(&under, saved)
    }

    /// [`Session::commit`] for a statement outside a transaction block. It skips the last check of a
    /// statement that made one request and wrote nothing, unless it has read later rows since that grant.
    pub async fn commit_statement(&mut self) -> Result<()> {
        let needs_check =
            |own: &Footprint| own.has_writes() || own.explicit.is_empty() && own.is_behind(news::newest());
        if self.txn.leased_requests <= 1 && !self.txn.tables.values().any(needs_check) {
            self.txn.tables = FewMap::default();
        }
        self.commit().await
    }

    pub async fn rollback(&mut self) {
        let holder = std::mem::take(&mut self.txn).holder;
        self.end(holder, false).await;
    }

    async fn end(&mut self, holder: Option<Holder>, saved: bool) {
        let releases = self.leases.end_transaction(saved);
        if let Some(holder) = holder {
            holder.end().await;
        }
        if !releases.is_empty() {
            seldom(|| self.release_now_or_later(releases)).await;
        }
        if self.has_advisory_locks() {
            seldom(|| self.end_transaction_locks()).await;
        }
    }
}

impl Transaction {
    /// Whether it is as it began.
    fn is_blank(&self) -> bool {
        // Every field is named, so that a new one does not compile until it has its place here.
        matches!(self, Transaction {
            isolation: Isolation::ReadCommitted,
            holder: None,
            shown: None,
            gives_way: None,
            loses_deadlocks: false,
            shares_entries: false,
            snapshot: None,
            newer_copies,
            refilled,
            tables,
            sources,
            leased_requests: 0,
            rekeyed: Timestamp::MIN,
            has_loaded: false,
            leased_loads_at: None,
            has_only_loads: false,
            bytes: 0,
            undo: None,
            remarks: None,
        } if newer_copies.is_empty() && refilled.is_empty() && tables.is_empty() && sources.is_empty())
    }

    pub fn holder(&mut self, gateway: &Arc<Gateway>) -> &Holder {
        let holder = self.holder.get_or_insert_with(|| {
            let holder = Holder::new(gateway, TxnId(gateway.host.clock.now()));
            self.shown = Some(ShownWrites::new(gateway, holder.id));
            if self.loses_deadlocks {
                holder.with(|holding| holding.loses_deadlocks = true);
            }
            holder
        });
        self.gives_way.take().into_iter().for_each(|tables| holder.give_way_in(tables));
        holder
    }

    pub fn footprint(&mut self, table: TableId) -> &mut Footprint {
        let replaced = self.undo.as_ref().map(|_| Vec::new());
        self.tables.or_insert_with(table, || Footprint { replaced, ..Footprint::default() })
    }

    /// The explicit lease of this token, if it has acted under that.
    pub fn hold(&self, table: TableId, token: Token) -> Option<&Hold> {
        self.tables.get(&table)?.explicit.get(&token)
    }

    pub fn add_load(&mut self, table: TableId, staged: Staged) {
        (self.has_loaded, self.leased_loads_at) = (true, None);
        self.footprint(table).loads.push(staged);
        self.show_loads();
        self.undo.iter_mut().for_each(|undo| undo.push(Undo::Load(table)));
    }

    pub fn raise_intent(&mut self, table: TableId, key: &Key, to: Intent) {
        let intent = self.tables.get_mut(&table).and_then(|own| own.intent(key));
        if let Some(intent) = intent.filter(|intent| **intent < to) {
            let before = std::mem::replace(intent, to);
            self.undo.iter_mut().for_each(|undo| undo.push(Undo::Intent(table, key.clone(), before)));
        }
    }

    pub fn note_release(&mut self, token: Token) {
        self.undo.iter_mut().for_each(|undo| undo.push(Undo::Release(token)));
    }

    pub fn note_advisory_lock(&mut self) {
        self.undo.iter_mut().for_each(|undo| undo.push(Undo::AdvisoryLock));
    }

    /// Makes room for one more row or lease.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        if self.bytes + bytes + ENTRY_BYTES > MAX_TRANSACTION_BYTES {
            let limit = MAX_TRANSACTION_BYTES >> 20;
            return Err(error!(LIMIT_EXCEEDED, "a transaction may write and lease at most {limit} MiB"));
        }
        lg_memory::reserve(0)?;
        self.bytes += bytes + ENTRY_BYTES;
        Ok(())
    }
}
