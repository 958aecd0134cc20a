//! Buffers changes to rows together with their index entries, and keeps keys unique.

use lg_catalog::{Catalog, Index, Privilege, Table};
use lg_txn::{Claims, Isolation, Rivals};
use lg_types::{Error, HashMap, HashSet, Key, Result, SqlState, error};
use lg_value::{Context, Row, Type, Value};

use super::published::published_unique;
use super::{Arguments, Values, index};
use crate::driver::{Attempt, Executor, Later};
use crate::program::Writing;
use crate::session::needs_lease;

/// Keys travel with every lease and beside every shard.
const MAX_KEY_BYTES: usize = 4096;

/// The most leases that are left for a commit to take, which an owner does in one step.
pub const MAX_OWED: usize = lg_tablet::protocol::MAX_SPANS;

/// One row's change. The old row is leased already.
pub struct Edit {
    pub old: Option<(Key, Values)>,
    pub new: Option<Values>,
}

/// Some edits, checked and encoded, that are still to be leased and buffered.
pub(super) struct Changes {
    /// The rows that keep their keys.
    pub in_place: Vec<(Key, Row)>,
    /// The table's own come first. None is empty.
    pub moves: Vec<Moves>,
}

impl Changes {
    pub fn bytes(&self) -> usize {
        let bytes = |key: &Key, row: &Row| size_of::<(Key, Row)>() + key.len() + row.0.len();
        let freed = self.moves.iter().flat_map(|moves| &moves.freed).map(|key| size_of::<Key>() + key.len());
        let filled = self.moves.iter().flat_map(|moves| &moves.filled).map(|(key, row, _)| bytes(key, row));
        self.in_place.iter().map(|(key, row)| bytes(key, row)).chain(freed).chain(filled).sum()
    }

    /// Has each key freed no later than it is filled, so that rows of different batches may trade places too.
    pub fn free_in_time(batches: &mut [Changes]) {
        if batches.len() < 2 {
            return;
        }
        let mut fillers = HashMap::<(Option<usize>, Key), (usize, usize)>::default();
        for number in 0..batches.len() {
            let (earlier, rest) = batches.split_at_mut(number);
            for (place, moves) in rest[0].moves.iter_mut().enumerate() {
                for key in std::mem::take(&mut moves.freed) {
                    match fillers.get(&(moves.index, key.clone())) {
                        Some(&(batch, place)) => earlier[batch].moves[place].freed.push(key),
                        None => moves.freed.push(key),
                    }
                }
                for (key, ..) in &moves.filled {
                    fillers.entry((moves.index, key.clone())).or_insert((number, place));
                }
            }
        }
        batches.iter_mut().for_each(|changes| changes.moves.retain(|moves| !moves.is_empty()));
    }
}

/// The keys that some edits free and fill, in a table or in one of its indexes.
#[derive(Default)]
pub(super) struct Moves {
    /// The position of the index, if they are an index's.
    pub index: Option<usize>,
    pub freed: Vec<Key>,
    /// Each with the position of its edit.
    pub filled: Vec<(Key, Row, usize)>,
}

impl Moves {
    fn is_empty(&self) -> bool {
        self.freed.is_empty() && self.filled.is_empty()
    }

    /// Also returns the position of the first to fill a key again. Keys are freed first, so that rows may trade places.
    fn claims(&self, is_unique: bool) -> (Vec<(Key, bool)>, Option<usize>) {
        let (mut vacated, mut filled, mut repeated) = (HashSet::default(), HashSet::default(), None);
        if is_unique && self.freed.len() + self.filled.len() > 1 {
            vacated.extend(&self.freed);
            repeated = self.filled.iter().position(|(key, ..)| !filled.insert(key));
        }
        let filled = self.filled.iter().map(|(key, ..)| (key.clone(), is_unique && !vacated.contains(key)));
        (self.freed.iter().map(|key| (key.clone(), false)).chain(filled).collect(), repeated)
    }
}

pub(super) fn check_size(key: &Key, row: &Row) -> Result<()> {
    check_key_size(key).and_then(|()| row.check_size())
}

/// Some values of other types are equal, but stored differently.
pub(super) fn is_identical(a: &Value, b: &Value) -> bool {
    matches!(a, Value::Null | Value::Int(_) | Value::Text(_)) && a == b
}

pub fn check_key_size(key: &Key) -> Result<()> {
    match key.len() {
        ..=MAX_KEY_BYTES => Ok(()),
        bytes => Err(error!(LIMIT_EXCEEDED, "a key of {bytes} bytes is over the limit of {MAX_KEY_BYTES}")),
    }
}

fn show<'a>(values: impl Iterator<Item = (&'a Value, &'a Type)>, context: &Context) -> String {
    let text =
        |(value, ty): (&Value, _)| if value.is_null() { "null".into() } else { value.to_text(ty, context) };
    values.map(text).collect::<Vec<_>>().join(", ")
}

fn show_key(table: &Table, row: &[Value], context: &Context) -> String {
    show(table.key.iter().map(|&at| (&row[at], &table.columns[at].ty)), context)
}

/// `stored` is a row of the table, or an entry of that index.
pub(super) fn duplicate(
    catalog: &Catalog,
    table: &Table,
    index: Option<&Index>,
    stored: &Row,
    context: &Context,
) -> Result<Error> {
    let row = stored.decode()?;
    let (constraint, names, values) = match index {
        Some(Index { name, keys, .. }) => {
            let names = Vec::from_iter(keys.iter().map(|key| key.sql(catalog, table))).join(", ");
            (&**name, names, show(row.iter().zip(keys.iter().map(|key| key.ty(table))), context))
        }
        None => (table.key_name(), table.names(&table.key), show_key(table, &row, context)),
    };
    Ok(lg_value::duplicate_key(constraint, &names, &values).breaking(&table.name, constraint))
}

impl Writing {
    pub(super) fn storage(&self, index: Option<usize>) -> lg_txn::Table {
        index.map_or(self.stored.storage(), |position| index::storage(self.indexes[position].id))
    }
}

pub(super) fn changed_by_routine() -> Error {
    let message = "a row to be changed was already modified by a function that this statement called";
    Error::new(SqlState(*b"27000"), message)
}

impl Executor<'_> {
    /// Tests a new row against the table's constraints.
    pub fn check(&self, writing: &Writing, row: &[Value], arguments: &Arguments) -> Result<()> {
        let (table, env) = (&writing.stored.table, self.env(arguments.over(row)));
        let broken =
            writing.constraints.iter().try_for_each(|constraint| constraint.check(&table.name, &env));
        broken.map_err(|error| match table.primary_key {
            Some(_) if self.may_show_rows(table) => error.with_detail(format!(
                "The failing row has the key ({})=({}).",
                table.names(&table.key),
                show_key(table, row, &arguments.context)
            )),
            _ => error,
        })
    }

    /// In an error's detail. A table that is being made is its role's own, though no catalog has it yet.
    pub(super) fn may_show_rows(&self, table: &Table) -> bool {
        let allowed =
            self.session.catalog().check_privilege(&self.session.role, &table.name, Privilege::Select);
        !allowed.is_err_and(|error| error.state == SqlState::INSUFFICIENT_PRIVILEGE)
    }

    /// What every kind of write does to a row before [`Executor::write`]: it fires the `BEFORE` triggers, and then
    /// generates columns. `is_named` tells which columns an update sets. `false` if the row is to be skipped.
    pub(super) async fn ready_row(
        &mut self,
        writing: &Writing,
        (old, mut new): (Option<&[Value]>, Option<&mut [Value]>),
        is_named: impl Fn(usize) -> bool,
        arguments: &Arguments,
    ) -> Result<bool> {
        if let Some(triggers) = &writing.triggers
            && !self.before_row(triggers, old, new.as_deref_mut()).await?
        {
            return Ok(false);
        }
        let is_written = |at| old.is_none() || is_named(at);
        new.map_or(Ok(()), |row| writing.generate(row, is_written, &arguments.context)).map(|()| true)
    }

    pub async fn write(&mut self, writing: &Writing, edits: &[Edit], arguments: &Arguments) -> Result<()> {
        let changes = self.changes(writing, edits, arguments)?;
        self.make_changes(writing, changes, arguments).await?;
        self.queue_after(writing, edits).await
    }

    /// Queues the `AFTER` triggers. Only a write that does not [go by rows](Writing::goes_by_rows) may do so early.
    pub(super) async fn queue_after(&mut self, writing: &Writing, edits: &[Edit]) -> Result<()> {
        if let Some(triggers) = &writing.triggers {
            for Edit { old, new } in edits {
                self.after_row(triggers, old.as_ref().map(|(_, row)| &row[..]), new.as_deref()).await?;
            }
        }
        Ok(())
    }

    pub(super) fn changes(
        &mut self,
        writing: &Writing,
        edits: &[Edit],
        arguments: &Arguments,
    ) -> Result<Changes> {
        let (stored, mut moves, mut in_place) = (&writing.stored, Moves::default(), Vec::new());
        if !stored.table.publications.is_empty() {
            self.check_replica_identity(&stored.table, edits)?;
            self.note_deleted_rows(stored, edits)?;
        }
        for (position, Edit { old, new }) in edits.iter().enumerate() {
            let old = old.as_ref().map(|(key, _)| key);
            old.map_or(Ok(()), |key| self.check_write(&stored.table, key))?;
            let Some(new) = new else {
                moves.freed.extend(old.cloned());
                continue;
            };
            self.check(writing, new, arguments).inspect_err(|_| self.blame(position))?;
            let (key, row) = (stored.layout.key_of(new), Row::encode(new));
            // A backup spells out the defaults of added columns, which its rows did not have to store.
            let fits =
                if self.session.is_restoring()? { check_key_size(&key) } else { check_size(&key, &row) };
            fits.inspect_err(|_| self.blame(position))?;
            self.check_write(&stored.table, &key).inspect_err(|_| self.blame(position))?;
            if old == Some(&key) {
                in_place.push((key, row));
            } else {
                if old.is_some() {
                    self.session.txn.note_key_change(stored.table.id);
                } else {
                    self.session.txn.note_insert(stored.table.id, &key);
                }
                moves.freed.extend(old.cloned());
                moves.filled.push((key, row, position));
            }
        }
        let mut all = Vec::from_iter((!moves.is_empty()).then_some(moves));
        for position in 0..stored.table.indexes.len() {
            all.extend(Some(self.index_moves(writing, position, edits)?).filter(|moves| !moves.is_empty()));
        }
        if !self.attempt.duties.are_noted() {
            if all.iter().any(|moves| !moves.freed.is_empty())
                || edits.iter().any(|edit| edit.replaces(&stored.table.key))
            {
                self.note_parents(stored, edits);
            }
            self.attempt.duties.note_children(&stored.table, edits);
        }
        Ok(Changes { in_place, moves: all })
    }

    pub(super) async fn make_changes(
        &mut self,
        writing: &Writing,
        changes: Changes,
        arguments: &Arguments,
    ) -> Result<()> {
        let (Changes { in_place, moves }, table) = (changes, writing.stored.storage());
        if self.attempt.lets_routines_write {
            let freed = moves.iter().filter(|own| own.index.is_none()).flat_map(|own| &own.freed);
            if in_place
                .iter()
                .map(|own| &own.0)
                .chain(freed)
                .any(|key| self.session.txn.has_hidden_write(table.id, key))
            {
                return Err(changed_by_routine());
            }
        }
        in_place.into_iter().try_for_each(|(key, row)| self.buffer(table, key, Some(row)))?;
        if !moves.is_empty() {
            Box::pin(self.make_moves(writing, moves, arguments)).await?;
        }
        if self.needs_many_parents() { Box::pin(self.find_parents_early()).await } else { Ok(()) }
    }

    pub async fn write_index(
        &mut self,
        writing: &Writing,
        position: usize,
        edits: &[Edit],
        arguments: &Arguments,
    ) -> Result<()> {
        let moves = self.index_moves(writing, position, edits)?;
        self.make_moves(writing, vec![moves], arguments).await
    }

    fn index_moves(&mut self, writing: &Writing, position: usize, edits: &[Edit]) -> Result<Moves> {
        let index = &writing.indexes[position];
        let mut moves = Moves { index: Some(position), ..Moves::default() };
        for (at, Edit { old, new }) in edits.iter().enumerate() {
            let mut keyed = index.columns_read.iter().chain(&writing.stored.table.key);
            if let (Some((_, old)), Some(new)) = (old, new)
                && keyed.all(|&column| is_identical(&old[column], &new[column]))
            {
                continue;
            }
            let key = new.as_ref().map(|values| writing.stored.layout.key_of(values));
            let (old, new) =
                (old.as_ref().map(|(key, values)| (key, &values[..])), key.as_ref().zip(new.as_deref()));
            let change = index::entry_change(index, old, new).inspect_err(|_| self.blame(at))?;
            if let Some((entry, (row, _))) = change.freed.as_ref().zip(old)
                && let Some(unique) = published_unique(&writing.stored.table, position)
            {
                self.session.txn.note_freed_value(unique, entry, row)?;
            }
            moves.freed.extend(change.freed);
            moves.filled.extend(change.filled.map(|(key, entry)| (key, entry, at)));
        }
        Ok(moves)
    }

    async fn make_moves(&mut self, writing: &Writing, all: Vec<Moves>, arguments: &Arguments) -> Result<()> {
        // A change of definition wants even a key that was made for its row, and goes from the table to its indexes.
        // Only a lone statement can run again if that deadlocks.
        let is_safe = self.attempt.alone || self.session.txn.holds_any_in(writing.stored.table.id);
        let has_rivals = all[0].index.is_none() && !(writing.makes_keys && is_safe);
        let (mut to_buffer, mut claims, mut clashes) = (Vec::new(), Vec::new(), Vec::new());
        for moves in all {
            let table = writing.storage(moves.index);
            if let Some(fill) = self.session.transaction.fills.iter_mut().find(|fill| fill.id == table.id) {
                self.attempt.wrote = true;
                Box::pin(fill.add(moves.filled.into_iter().map(|(key, row, _)| (key, row)).collect()))
                    .await?;
                continue;
            }
            if moves.index.is_some() {
                self.session.txn.note_entries(table.id);
            }
            let is_unique = moves.index.is_none_or(|at| writing.stored.table.indexes[at].is_unique());
            let rivals = match moves.index {
                Some(_) if is_unique => Rivals::ForValues,
                _ if !has_rivals => Rivals::None,
                Some(_) => Rivals::BehindRows,
                None => Rivals::ForRows,
            };
            let (keys, repeated) = moves.claims(is_unique);
            clashes.extend(repeated.map(|position| (to_buffer.len(), position)));
            claims.push(Claims { table, rivals, keys });
            to_buffer.push((table, moves));
        }
        let reads_on =
            !self.attempt.alone && self.session.transaction.isolation() == Isolation::RepeatableRead;
        let vacant = Vec::from_iter(claims.iter().filter(|_| reads_on).map(|own| (own.table, own.vacant())));
        let count: usize = claims.iter().map(|claims| claims.keys.len()).sum();
        let (patience, &Attempt { alone, later, .. }) = (self.session.patience(), &*self.attempt);
        if alone && later == Later::All && self.session.transaction.rows_written + count > MAX_OWED {
            self.attempt.later = Later::Nothing;
            self.session.txn.take_owed(patience).await?;
        }
        let owe = |claims: &Claims| match self.attempt.later {
            Later::Nothing => false,
            Later::Entries => {
                matches!(claims.rivals, Rivals::None | Rivals::BehindRows)
                    && claims.table.id != writing.stored.table.id
            }
            Later::All => true,
        };
        let occupied: HashSet<_> = self.session.txn.claim(claims, patience, owe).await?.into_iter().collect();
        for (place, (table, moves)) in to_buffer.iter().enumerate().filter(|_| !occupied.is_empty()) {
            let taken = moves.filled.iter().position(|(key, ..)| occupied.contains(&(table.id, key.clone())));
            clashes.extend(taken.map(|position| (place, position)));
        }
        let clashes = clashes
            .into_iter()
            .map(|(place, position)| (to_buffer[place].1.index, &to_buffer[place].1.filled[position]));
        if let Some((index, (_, row, edit))) = clashes.min_by_key(|&(index, (.., edit))| (*edit, index)) {
            self.blame(*edit);
            let (table, catalog) = (&writing.stored.table, self.session.catalog());
            let mut error =
                duplicate(&catalog, table, index.map(|at| &table.indexes[at]), row, &arguments.context)?;
            error.detail.take_if(|_| !self.may_show_rows(&writing.stored.table));
            return Err(error);
        }
        for (table, keys) in vacant {
            Box::pin(self.session.txn.note_refills(table, keys)).await?;
        }
        for (table, Moves { index, freed, filled }) in to_buffer {
            let mut deleted = freed.iter().filter(|_| index.is_none());
            deleted.try_for_each(|key| self.note_deletion(&writing.stored.table, key))?;
            freed.into_iter().try_for_each(|key| self.buffer(table, key, None))?;
            if index.is_none() {
                self.note_inserts(&writing.stored.table, filled.iter().map(|(key, ..)| key))?;
            }
            filled.into_iter().try_for_each(|(key, row, _)| self.buffer(table, key, Some(row)))?;
        }
        Ok(())
    }

    fn blame(&mut self, edit: usize) {
        self.attempt.failed_row = Some(self.attempt.rows_before + edit as u64);
    }

    pub(super) fn buffer(&mut self, storage: lg_txn::Table, key: Key, row: Option<Row>) -> Result<()> {
        self.note_written(1 + row.as_ref().map_or(0, |row| row.0.len() >> 10));
        self.session.txn.write(storage.id, key, row)
    }

    pub(super) fn note_written(&mut self, rows: usize) {
        self.attempt.wrote = true;
        // It has met any `LOCK TABLE` by now, and a new owner of an index must not make it fail.
        self.session.txn.rely_since(None);
        if self.session.transaction.rows_written == 0 {
            self.session.activity.doing().has_written = true;
        }
        self.session.transaction.rows_written += rows;
    }

    /// Owners enforce `require_lease` as well, but not for a commit that also changes the table's definition.
    pub fn check_write(&self, table: &Table, key: &Key) -> Result<()> {
        self.session.txn.leases.check_not_missed(table.id, Some(key))?;
        match self.session.requires_lease(table) && self.session.txn.leases.at(table.id, key).is_none() {
            true => Err(needs_lease(table)),
            false => Ok(()),
        }
    }
}
