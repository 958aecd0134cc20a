//! Fails a transaction that read a table before an `ACCESS EXCLUSIVE` lock had ended, and that writes after it.
//!
//! Reads and such locks do not wait for each other, yet the lock's holder counts on coming wholly before or after each
//! reader. So its commit writes a mark for the table. A reader looks at the marks' times as it commits, but only if a
//! table that it writes may have been locked or changed since its first read.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_catalog::Catalog;
use lg_txn::{Isolation, Locking, Reading};
use lg_types::{Key, Mode, Result, Span, TableId, Timestamp, error};
use lg_value::{Row, Value};
use smallvec::SmallVec;

use super::Session;
use crate::program::{Body, Closed, Program, Source};
use crate::store::{self, Section};

/// Tables share so many marks, which therefore need never be removed.
const MARKS: u64 = 4096;

/// The tables that a transaction has read without a lease.
#[derive(Clone, Default)]
pub struct FirstReads {
    /// As of the first.
    catalog: Option<Arc<Catalog>>,
    /// Each shows all that was written up to its time. The earliest comes first.
    tables: SmallVec<[(TableId, Timestamp); 4]>,
    /// The same for those in which it has only explicit leases. Those keep out all but a change of definition.
    leased: SmallVec<[(TableId, Timestamp); 1]>,
    has_skipped_rows: bool,
}

/// It sorts after the commits, so no sweep takes it.
fn mark(table: TableId) -> (Key, Row) {
    store::row(Section::Commits, &format!("locked {:03x}", table.0 % MARKS), Value::Null, Value::Null)
}

/// Whether the names by which `storage` was read in `old` lead to no other values in `new`.
fn keeps_its_names(storage: TableId, old: &Catalog, new: &Catalog) -> bool {
    old.table_in(storage).zip(new.table_in(storage)).is_some_and(|(was, is)| {
        was.name == is.name
            && old.schema_name(was.name.schema) == new.schema_name(is.name.schema)
            && was
                .visible()
                .all(|(place, column)| is.position(&column.name).ok().is_none_or(|now| now == place))
    })
}

/// Those in which `program` goes by a snapshot, if only to learn which rows are absent. A lease by key shows the latest.
fn searched_tables(program: &Program) -> Vec<TableId> {
    let searches = program.bodies().map(Body::source).filter(|own| own.needs_snapshot());
    let tables = searches.flat_map(|own| match &own.source {
        Source::Values(_) => &[][..],
        Source::Lookup(lookup) => std::slice::from_ref(&lookup.stored.table),
        Source::Query(part) => &part.common.tables,
    });
    tables.map(|table| table.id).collect()
}

impl Session {
    /// `program` has run, but not before `since`.
    pub fn note_reads(&mut self, program: &Program, since: Timestamp) {
        let isolation = self.transaction.isolation();
        let tables: SmallVec<[_; 4]> = match isolation {
            // A lease there has waited for any such lock, and keeps out the next.
            Isolation::ReadCommitted => {
                program.sources.iter().map(|own| own.id).filter(|&id| !self.txn.holds_any_in(id)).collect()
            }
            Isolation::RepeatableRead => searched_tables(program).into(),
            Isolation::Serializable => return,
        };
        for table in tables {
            let FirstReads { catalog, tables, leased, .. } = &self.transaction.first_reads;
            if tables.iter().chain(leased).any(|(read, _)| *read == table) {
                continue;
            } else if catalog.is_none() {
                self.transaction.first_reads.catalog = Some(self.catalog());
            }
            let (reads, read) = (&mut self.transaction.first_reads, (table, self.txn.date_of_read(since)));
            match isolation == Isolation::ReadCommitted && self.txn.relies_on_any_in(table) {
                true => reads.leased.push(read),
                false => reads.tables.push(read),
            }
        }
    }

    /// Whether `program` writes children, and would do the same at any later snapshot, given its leases.
    pub(super) fn only_writes_children(&self, program: &Closed) -> bool {
        let (source, Some(writing)) = (program.body.source(), program.body.writing()) else { return false };
        // A change to a parent searches for its children.
        let is_no_parent = || !self.catalog().is_referenced(&writing.stored.table);
        program.stages.is_empty()
            && !writing.stored.table.foreign_keys.is_empty()
            && !source.needs_snapshot()
            && match &program.body {
                Body::Insert(insert) => {
                    let only_adds = insert.on_conflict.as_ref().is_none_or(|own| own.update.is_none());
                    source.lock().is_none() && (only_adds || is_no_parent())
                }
                Body::Modify(modify) => modify.merge.is_none() && is_no_parent(),
                _ => false,
            }
    }

    /// Call at the end of a first statement that has leased all that it read. If it has waited behind a table lock, its
    /// snapshot would fail the block for any later read of that table.
    pub async fn renew_overtaken_snapshot<T>(&mut self, _: Closed<'_, T>) -> Result<()> {
        // A load leases its keys only as it commits.
        let must_stay = self.transaction.exported.is_some()
            || self.transaction.first_reads.has_skipped_rows
            || self.txn.has_loads();
        if !must_stay && self.txn.forget_snapshot_if_overtaken() {
            self.transaction.has_catalog_of_snapshot = false;
            self.fix_snapshot().await?;
        }
        Ok(())
    }

    pub fn first_reads(&self) -> FirstReads {
        self.transaction.first_reads.clone()
    }

    /// Nothing is left of the reads since.
    pub fn restore_first_reads(&mut self, earlier: FirstReads) {
        self.transaction.first_reads = earlier;
    }

    /// `DO NOTHING` has skipped a row, which no lease keeps as it was.
    pub fn note_skipped_row(&mut self) {
        self.transaction.first_reads.has_skipped_rows = true;
    }

    pub(super) fn has_written_rows(&self) -> bool {
        self.transaction.rows_written > 0 || self.txn.has_loads()
    }

    pub(super) fn may_be_overtaken(&self) -> bool {
        let FirstReads { catalog: Some(then), tables, .. } = &self.transaction.first_reads else {
            return false;
        };
        let now = self.catalog();
        let version = |catalog: &Catalog, storage| catalog.table_in(storage).map(|table| table.version);
        self.txn.written_tables().any(|(storage, unlocked)| {
            tables.first().is_some_and(|&(_, since)| unlocked > since)
                || !Arc::ptr_eq(then, &now) && version(then, storage) != version(&now, storage)
        })
    }

    /// Call before the commit.
    pub(super) async fn check_not_overtaken(&self) -> Result<()> {
        if !self.may_be_overtaken() {
            return Ok(());
        }
        let (FirstReads { catalog, tables, leased, .. }, now) =
            (&self.transaction.first_reads, self.catalog());
        let is_changed = |&&(storage, _): &&_| {
            let then = catalog.as_ref().and_then(|then| then.table_in(storage));
            then.zip(now.table_in(storage)).is_some_and(|(was, is)| was.version != is.version)
        };
        let tables = Vec::from_iter(tables.iter().chain(leased.iter().filter(is_changed)).copied());
        if tables.is_empty() {
            return Ok(());
        }
        let mut apart = self.node.gateway.session(&self.role);
        let keys = tables.iter().map(|&(table, _)| vec![Span::Key(mark(table).0)]).collect();
        let mut scans = apart.scans(store::TABLE, keys, Reading::default()).await?;
        let marks = apart.next_pages(store::TABLE, &mut scans, 1).await?;
        // A name that one commit frees and another takes leaves no mark.
        let then = catalog.as_ref().filter(|_| self.transaction.draft.is_none());
        let has_other_names = |table| {
            then.is_some_and(|then| {
                then.table_in(table).and(now.table_in(table)).is_some() && !keeps_its_names(table, then, &now)
            })
        };
        for ((&(table, since), scan), mark) in tables.iter().zip(scans).zip(marks) {
            if !mark.is_empty() && scan.newest > since || has_other_names(table) {
                let table = catalog.as_ref().and_then(|catalog| catalog.table_in(table));
                let name = table.map_or("a table".into(), |table| format!("\"{}\"", table.name));
                return Err(error!(
                    SERIALIZATION_FAILURE,
                    "could not serialize access: {name} was locked and changed after this transaction read it"
                ));
            }
        }
        Ok(())
    }

    /// Call before the commit. A lock under which no row has changed, nor what a name stands for, leaves its readers alone.
    pub(super) async fn mark_locked_tables(&mut self) -> Result<()> {
        let (saved, own) = (self.node.store.known().catalog.clone(), self.catalog());
        let is_due = |&storage: &TableId| {
            saved.table_in(storage).is_some_and(|table| !saved.is_temporary_schema(table.name.schema))
                && (self.has_written_rows() || !keeps_its_names(storage, &saved, &own))
        };
        let mut locked = BTreeSet::from_iter(self.txn.barred_tables());
        // A table's move to another schema, or a new name for its schema, bars no readers.
        if let Some(draft) = &self.transaction.draft {
            let edited = draft.base.edits(&draft.current).filter_map(|edit| Some(edit.old?.table()?.id));
            let is_kept = |&storage: &TableId| own.table_in(storage).is_some();
            locked.extend(edited.filter(is_kept).filter(|&storage| !keeps_its_names(storage, &saved, &own)));
        }
        let marks = Vec::from_iter(locked.into_iter().filter(is_due).map(mark));
        if !marks.is_empty() {
            let keys = marks.iter().map(|(key, _)| Span::Key(key.clone())).collect();
            self.txn.lock(store::TABLE, keys, Locking::without_rows(Mode::Exclusive)).await?;
        }
        marks.into_iter().try_for_each(|(key, row)| self.txn.write(store::TABLE.id, key, Some(row)))
    }
}
