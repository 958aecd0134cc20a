//! Secondary indexes: how their entries are stored, and how rows are read through them.
//!
//! An index is a table of its own, written in the same transaction as the rows. An entry is the indexed
//! values, a tie-breaker and the row's key. Where the values must be unique the tie-breaker is NULL, so two
//! rows that would clash need the same lease. Elsewhere the row's key takes its place.

use lg_catalog::{Index, Table};
use lg_txn::{Reading, Scan, Snapshot};
use lg_types::{Error, Key, KeyRange, Result, Span, Timestamp};
use lg_value::{Layout, Row, Type, Value, key};

use super::BATCH_ROWS;
use super::lookup::{Cursor, Pages, find};
use crate::program::Stored;
use crate::session::Session;

/// An index's layout never changes, until dropping it raises this.
const VERSION: u32 = 1;

/// A lookup that finds more asks all of the table's tablets for its snapshot.
const FEW_ENTRIES: usize = 16;

pub fn storage(index: &Index) -> lg_txn::Table {
    lg_txn::Table::new(index.id, VERSION)
}

pub fn layout(table: &Table, index: &Index) -> Layout {
    let types = index
        .columns
        .iter()
        .map(|&column| table.columns[column].ty.clone())
        .chain([Type::Bytea, Type::Bytea]);
    let columns = types.map(|ty| lg_value::Column { ty, missing: Value::Null }).collect();
    Layout { version: VERSION, columns, key: (0..=index.columns.len()).collect(), require_lease: false }
}

/// The key that any row with these indexed values would need, if only one may have them.
pub fn unique_key(index: &Index, values: &[Value]) -> Option<Key> {
    let indexed = index.columns.iter().map(|&column| &values[column]);
    (index.is_unique() && !indexed.clone().any(Value::is_null))
        .then(|| key::encode(indexed.chain([&Value::Null])))
}

pub fn entry(index: &Index, values: &[Value], row: &Key) -> (Key, Row) {
    let (indexed, row) = (index.columns.iter().map(|&column| &values[column]), Value::Bytes(row.to_vec()));
    match unique_key(index, values) {
        Some(key) => (key, Row::encode(indexed.chain([&Value::Null, &row]))),
        None => (key::encode(indexed.clone().chain([&row])), Row::encode(indexed.chain([&row]))),
    }
}

/// The key of the row that an entry points to.
pub fn row_key(entry: &Row) -> Result<Key> {
    match entry.decode()?.into_iter().rfind(|value| !value.is_null()) {
        Some(Value::Bytes(key)) => Ok(key[..].into()),
        _ => Err(Error::internal("an index entry names no row")),
    }
}

pub struct IndexScan {
    entries: Scan,
    table: lg_txn::Table,
    snapshot: Option<Snapshot>,
}

impl Session {
    pub(super) async fn open_index(
        &mut self,
        stored: &Stored,
        index: &Index,
        spans: Vec<Span>,
        mut reading: Reading,
    ) -> Result<Cursor> {
        if self.transaction.isolation() == lg_txn::Isolation::ReadCommitted && reading.snapshot.is_none() {
            // A first look shows which tablets the snapshot must ask: far fewer than all of the table's.
            let limit = Some(reading.limit.map_or(BATCH_ROWS, |limit| limit.min(BATCH_ROWS)));
            let began = self.node.host.clock.now();
            let mut look =
                self.txn.scan(storage(index), spans.clone(), Reading { limit, ..reading.clone() }).await?;
            let first = look.all().await?;
            let is_whole =
                first.len() <= FEW_ENTRIES && (Some(first.len()) != limit || limit == reading.limit);
            let are_ranges = spans.iter().all(|span| matches!(span, Span::Range(_)));
            let still_since = (is_whole && are_ranges && look.newest <= began).then_some(began);
            if let Some(rows) = self.without_snapshot(stored, index, &spans, &first, still_since).await? {
                self.venue.heavy_if_page(&rows).await;
                return Ok(Cursor::of_rows(rows));
            }
            let table = stored.storage();
            let mut ranges: Vec<_> = spans.iter().map(|span| (storage(index), span.to_range())).collect();
            match first.len() {
                // A row that joins these later was written after this statement began.
                few @ ..=FEW_ENTRIES if Some(few) != limit => {
                    for (_, entry) in &first {
                        ranges.push((table, Span::Key(row_key(entry)?).to_range()));
                    }
                }
                _ => ranges.push((table, KeyRange::default())),
            }
            reading.snapshot = Some(self.txn.snapshot(&ranges).await?);
        }
        let snapshot = reading.snapshot.clone();
        let entries = self.txn.scan(storage(index), spans, reading).await?;
        Ok(Cursor::of_pages(Pages::Index(Box::new(IndexScan { entries, table: stored.storage(), snapshot }))))
    }

    /// No entries are an answer in themselves. So is one row that still has the unique values asked for.
    ///
    /// So are the rows of entries that have been still since the statement began, if the rows have too. A change
    /// that the entries lack reached their owner later, and so has a later time, also at the rows.
    async fn without_snapshot(
        &mut self,
        stored: &Stored,
        index: &Index,
        spans: &[Span],
        entries: &[(Key, Row)],
        still_since: Option<Timestamp>,
    ) -> Result<Option<Vec<(Key, Row)>>> {
        if let Some(began) = still_since.filter(|_| !entries.is_empty()) {
            let (rows, newest) = self.rows_of(stored.storage(), entries, None).await?;
            return Ok((newest <= began).then_some(rows));
        }
        let ([Span::Key(wanted)], [(_, entry)]) = (spans, entries) else {
            return Ok(entries.is_empty().then(Vec::new));
        };
        let key = row_key(entry)?;
        let Some(row) = self.txn.get(stored.storage(), key.clone()).await? else { return Ok(None) };
        Ok((unique_key(index, &stored.layout.decode(&row)?).as_ref() == Some(wanted))
            .then(|| vec![(key, row)]))
    }

    /// The next rows, in the order of the index.
    pub(super) async fn next_indexed(&mut self, scan: &mut IndexScan) -> Result<Option<Vec<(Key, Row)>>> {
        let Some(entries) = scan.entries.next(BATCH_ROWS).await? else { return Ok(None) };
        self.venue.heavy_if_rows(entries.len()).await;
        Ok(Some(self.rows_of(scan.table, &entries, scan.snapshot.clone()).await?.0))
    }

    /// In the order of `entries`, with a time at or above their last write.
    async fn rows_of(
        &mut self,
        table: lg_txn::Table,
        entries: &[(Key, Row)],
        snapshot: Option<Snapshot>,
    ) -> Result<(Vec<(Key, Row)>, Timestamp)> {
        let keys = entries.iter().map(|(_, entry)| row_key(entry)).collect::<Result<Vec<_>>>()?;
        let spans = keys.iter().cloned().map(Span::Key).collect();
        let mut scan = self.txn.scan(table, spans, Reading { snapshot, ..Reading::default() }).await?;
        let rows = scan.all().await?;
        let found = |key: Key| find(&rows, &key).cloned().map(|row| (key, row));
        Ok((keys.into_iter().filter_map(found).collect(), scan.newest))
    }
}
