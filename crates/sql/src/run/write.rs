//! Buffers changes to rows together with their index entries, and keeps keys unique.

use lg_txn::Locking;
use lg_types::{Error, HashSet, Key, Mode, Result, error};
use lg_value::{Row, Value};

use super::lookup::find;
use super::{Arguments, Values, index};
use crate::program::Writing;
use crate::session::Session;

/// Keys travel with every lease and beside every shard.
const MAX_KEY_BYTES: usize = 4096;

/// One row's change. The old row is leased already.
pub struct Edit {
    pub old: Option<(Key, Values)>,
    pub new: Option<Values>,
}

/// The keys that some edits free and fill, in a table or in one of its indexes.
#[derive(Default)]
struct Moves {
    freed: Vec<Key>,
    /// Each with the position of its edit.
    filled: Vec<(Key, Row, usize)>,
}

pub(super) fn check_size(key: &Key, row: &Row) -> Result<()> {
    check_key_size(key).and_then(|()| row.check_size())
}

pub fn check_key_size(key: &Key) -> Result<()> {
    match key.len() {
        ..=MAX_KEY_BYTES => Ok(()),
        bytes => Err(error!(LIMIT_EXCEEDED, "a key of {bytes} bytes is over the limit of {MAX_KEY_BYTES}")),
    }
}

impl Writing {
    fn show(&self, columns: &[usize], row: &[Value], arguments: &Arguments) -> String {
        let text = |&at: &usize| {
            if row[at].is_null() {
                "null".into()
            } else {
                row[at].to_text(&self.stored.table.columns[at].ty, &arguments.context)
            }
        };
        columns.iter().map(text).collect::<Vec<_>>().join(", ")
    }

    fn duplicate(&self, constraint: &str, columns: &[usize], edit: &Edit, arguments: &Arguments) -> Error {
        let row = edit.new.as_deref().unwrap_or_default();
        lg_value::duplicate_key(
            constraint,
            &self.stored.table.names(columns),
            &self.show(columns, row, arguments),
        )
    }
}

impl Session {
    /// Tests a new row against the table's constraints.
    pub fn check(&self, writing: &Writing, row: &[Value], arguments: &Arguments) -> Result<()> {
        let (table, env) = (&writing.stored.table, self.env(arguments.over(row)));
        let broken =
            writing.constraints.iter().try_for_each(|constraint| constraint.check(&table.name, &env));
        broken.map_err(|error| match table.primary_key {
            Some(_) => error.with_detail(format!(
                "The failing row has the key ({})=({}).",
                table.names(&table.key),
                writing.show(&table.key, row, arguments)
            )),
            None => error,
        })
    }

    pub async fn write(&mut self, writing: &Writing, edits: &[Edit], arguments: &Arguments) -> Result<()> {
        let (stored, mut moves) = (&writing.stored, Moves::default());
        for (position, Edit { old, new }) in edits.iter().enumerate() {
            let old = old.as_ref().map(|(key, _)| key);
            old.map_or(Ok(()), |key| self.check_write(&stored.table, key))?;
            let Some(new) = new else {
                moves.freed.extend(old.cloned());
                continue;
            };
            self.check(writing, new, arguments).inspect_err(|_| self.blame(position))?;
            let (key, row) = (stored.layout.key_of(new), Row::encode(new));
            check_size(&key, &row).inspect_err(|_| self.blame(position))?;
            self.check_write(&stored.table, &key).inspect_err(|_| self.blame(position))?;
            if old == Some(&key) {
                self.buffer(stored.storage(), key, Some(row))?;
            } else {
                if old.is_some() {
                    self.txn.note_key_change(stored.table.id);
                }
                moves.freed.extend(old.cloned());
                moves.filled.push((key, row, position));
            }
        }
        if !moves.freed.is_empty() || !moves.filled.is_empty() {
            let duplicate = |at: usize| {
                writing.duplicate(stored.table.key_name(), &stored.table.key, &edits[at], arguments)
            };
            Box::pin(self.make_moves(stored.storage(), moves, true, duplicate)).await?;
        }
        for position in 0..stored.table.indexes.len() {
            Box::pin(self.write_index(writing, position, edits, arguments)).await?;
        }
        Ok(())
    }

    pub async fn write_index(
        &mut self,
        writing: &Writing,
        position: usize,
        edits: &[Edit],
        arguments: &Arguments,
    ) -> Result<()> {
        let (index, mut moves) = (&writing.stored.table.indexes[position], Moves::default());
        for (at, Edit { old, new }) in edits.iter().enumerate() {
            let old = old.as_ref().map(|(key, values)| index::entry(index, values, key));
            let entry =
                new.as_ref().map(|values| index::entry(index, values, &writing.stored.layout.key_of(values)));
            if old != entry {
                moves.freed.extend(old.map(|(key, _)| key));
                if let Some((key, row)) = entry {
                    check_size(&key, &row).inspect_err(|_| self.blame(at))?;
                    moves.filled.push((key, row, at));
                }
            }
        }
        let duplicate = |at: usize| writing.duplicate(&index.name, &index.columns, &edits[at], arguments);
        self.make_moves(index::storage(index), moves, index.is_unique(), duplicate).await
    }

    /// Frees keys before it fills any, so that rows may trade places.
    async fn make_moves(
        &mut self,
        storage: lg_txn::Table,
        Moves { freed, filled }: Moves,
        may_clash: bool,
        duplicate: impl Fn(usize) -> Error,
    ) -> Result<()> {
        if let Some(fill) = self.transaction.fills.iter_mut().find(|fill| fill.id == storage.id) {
            self.progress.wrote = true;
            let added = fill.add(filled.into_iter().map(|(key, row, _)| (key, row))).await;
            self.progress.failed_row = fill.failed_row;
            return added;
        }
        let locking = Locking {
            fetch: may_clash,
            to_fill: true,
            any_order: true,
            ..Locking::new(Mode::Exclusive, self.patience())
        };
        let keys: Vec<_> = freed.iter().chain(filled.iter().map(|(key, ..)| key)).collect();
        let existing = self.lease_keys(storage, keys.into_iter(), locking).await?;
        let (vacated, mut taken): (HashSet<_>, _) = (freed.iter().collect(), HashSet::default());
        for &(ref key, _, position) in filled.iter().filter(|_| may_clash) {
            if find(&existing, key).is_some() && !vacated.contains(key) || !taken.insert(key) {
                self.blame(position);
                return Err(duplicate(position));
            }
        }
        freed.into_iter().try_for_each(|key| self.buffer(storage, key, None))?;
        filled.into_iter().try_for_each(|(key, row, _)| self.buffer(storage, key, Some(row)))
    }

    fn blame(&mut self, edit: usize) {
        self.progress.failed_row = Some(self.progress.rows_before + edit as u64);
    }

    pub(super) fn buffer(&mut self, storage: lg_txn::Table, key: Key, row: Option<Row>) -> Result<()> {
        self.progress.wrote = true;
        self.transaction.rows_written += 1 + row.as_ref().map_or(0, |row| row.0.len() >> 10);
        self.txn.write(storage.id, key, row)
    }
}
