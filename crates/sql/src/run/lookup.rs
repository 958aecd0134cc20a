//! Reads the rows of a lookup, a page at a time.

use std::vec;

use lg_query::plan::RowLock;
use lg_txn::{Locked, Locking, Reading, Scan};
use lg_types::{Key, KeyRange, Result, Span};
use lg_value::{Kind, Row, Value};

use super::claim::Candidates;
use super::{ALL, Arguments, Execution, Held, Values};
use crate::driver::Executor;
use crate::program::{Lock, Lookup};

/// The stored rows that a lookup reaches, before its filter.
pub(super) struct Cursor {
    /// These have been read, and come next.
    read: vec::IntoIter<(Key, Row)>,
    rest: Option<Pages>,
}

#[expect(clippy::large_enum_variant, reason = "a box would cost every lookup an allocation")]
pub(super) enum Pages {
    Table(Scan),
    Claim(Box<Candidates>),
}

impl Cursor {
    pub fn of_rows(rows: Vec<(Key, Row)>) -> Cursor {
        Cursor { read: rows.into_iter(), rest: None }
    }

    pub fn of_pages(pages: Pages) -> Cursor {
        Cursor { read: Default::default(), rest: Some(pages) }
    }

    /// A scan is fixed when it starts, but a claim starts more as it goes.
    pub fn sees_later_writes(&self) -> bool {
        matches!(self.rest, Some(Pages::Claim(_)))
    }
}

/// In rows that are sorted by key.
pub(super) fn find<'a>(rows: &'a [(Key, Row)], key: &Key) -> Option<&'a Row> {
    rows.binary_search_by(|(own, _)| own.cmp(key)).ok().map(|position| &rows[position].1)
}

impl Executor<'_> {
    /// Along the table's key. No more than `wanted` rows need pass the filter.
    pub(super) async fn open(
        &mut self,
        lookup: &Lookup,
        wanted: usize,
        execution: &Execution,
    ) -> Result<Cursor> {
        let Lookup { stored, access, filter, .. } = lookup;
        let spans = access.spans(&execution.arguments.over(&[]))?;
        self.session.venue.heavy_if_rows(spans.len()).await;
        let reading = Reading {
            reverse: access.reverse,
            limit: (wanted < ALL && filter.is_none()).then_some(wanted),
            snapshot: execution.seen.as_ref().map(|seen| seen.snapshot.clone()),
        };
        let scan = self.session.txn.scan(stored.storage(), spans, reading).await?;
        self.attempt.lookups.iter_mut().for_each(|lookups| lookups.extend(scan.read_without_snapshot()));
        Ok(Cursor::of_pages(Pages::Table(scan)))
    }

    /// Leases the lookup's keys and ranges, whose grants bring their latest rows.
    pub(super) async fn lease_outright(
        &mut self,
        lookup: &Lookup,
        lock: RowLock,
        arguments: &Arguments,
    ) -> Result<Cursor> {
        let spans = lookup.access.spans(&arguments.over(&[]))?;
        self.session.venue.heavy_if_rows(spans.len()).await;
        let ranges = Vec::from_iter(spans.iter().filter(|span| matches!(span, Span::Range(_))).cloned());
        let locking = Locking {
            descending: lookup.access.reverse && lock.keeps_order(),
            may_leave_rest: !lookup.access.reverse
                && !self.session.txn.hides_writes()
                && ranges.len() == spans.len(),
            ..self.locking(lock)
        };
        let Locked { mut rows, rest, .. } =
            self.session.txn.lock(lookup.stored.storage(), spans, locking).await?;
        if lookup.access.reverse {
            rows.reverse();
        }
        rows.retain(|(key, _)| !self.session.txn.has_hidden_write(lookup.stored.table.id, key));
        self.attempt.rows_read += rows.len();
        self.session.venue.heavy_if_page(&rows).await;
        let Some(rest) = rest.map(|start| KeyRange { start, end: None }) else {
            return Ok(Cursor::of_rows(rows));
        };
        let rest = ranges.iter().filter_map(|range| range.clip(&rest)).collect();
        let scan = Box::pin(self.session.txn.scan(lookup.stored.storage(), rest, Reading::default())).await?;
        Ok(Cursor { read: rows.into_iter(), rest: Some(Pages::Table(scan)) })
    }

    /// The next rows that pass the filter: `most` at most, and perhaps none. If they go straight to a `lock`,
    /// which reads them again, only the columns that it needs are filled.
    pub(super) async fn next_looked_up(
        &mut self,
        lookup: &Lookup,
        lock: Option<&Lock>,
        cursor: &mut Cursor,
        most: usize,
        arguments: &Arguments,
    ) -> Result<Option<Vec<Values>>> {
        if cursor.read.len() == 0 {
            let Some(page) = self.next_page(cursor).await? else { return Ok(None) };
            cursor.read = page.into_iter();
        }
        // A lock that skips also compares the columns of the index.
        let (lock, mut tested) = (lock.filter(|_| lookup.access.index.is_none()), Vec::new());
        if let Some(filter) = lock.and(lookup.filter.as_ref()) {
            filter.any(&mut |part| {
                tested.extend(if let Kind::Column(column) = part.kind { Some(column) } else { None });
                false
            });
        }
        let mut rows = Vec::with_capacity(most.min(cursor.read.len()));
        let filter = lookup.filter.as_ref().map(|filter| filter.settled(rows.capacity(), &arguments.params));
        while rows.len() < most
            && let Some((_, row)) = cursor.read.next()
        {
            let layout = &lookup.stored.layout;
            let row = match lock {
                None => layout.decode(&row)?,
                Some(lock) => {
                    let mut values = vec![Value::Null; layout.columns.len()];
                    for &column in layout.key.iter().chain(&lock.targets[0].watched).chain(&tested) {
                        values[column] = layout.get(&row, column)?;
                    }
                    values
                }
            };
            rows.extend(self.passes(filter.as_deref(), &row, arguments)?.then_some(row));
        }
        Ok(Some(rows))
    }

    pub(super) async fn read_to_end(&mut self, cursor: &mut Cursor) -> Result<()> {
        let (mut rows, mut held) = (Vec::from_iter(&mut cursor.read), Held::default());
        while let Some(page) = self.next_page(cursor).await? {
            page.iter().try_for_each(|(_, row)| held.add(size_of::<(Key, Row)>() + row.0.len()))?;
            rows.extend(page);
        }
        *cursor = Cursor::of_rows(rows);
        Ok(())
    }

    async fn next_page(&mut self, cursor: &mut Cursor) -> Result<Option<Vec<(Key, Row)>>> {
        let rows = match &mut cursor.rest {
            Some(Pages::Table(scan)) => scan.next(usize::MAX).await?,
            Some(Pages::Claim(candidates)) => Box::pin(self.next_candidates(candidates)).await?,
            None => None,
        };
        self.attempt.rows_read += rows.as_ref().map_or(0, Vec::len);
        self.session.venue.heavy_if_page(rows.as_deref().unwrap_or_default()).await;
        Ok(rows)
    }
}
