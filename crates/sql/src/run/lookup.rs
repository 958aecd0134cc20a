//! Reads the rows of a lookup, a page at a time.

use std::vec;

use lg_query::plan::Reach;
use lg_txn::{Locked, Locking, Reading, Scan};
use lg_types::{Key, KeyRange, Mode, Result, Span, SqlState, normalize};
use lg_value::{Kind, Row, Value};

use super::claim::Candidates;
use super::{ALL, Arguments, Execution, Held, Values};
use crate::driver::Executor;
use crate::program::{Lock, Lookup, Target};

/// More are read a page at a time.
const MAX_GATHERED_KEYS: usize = 4096;
const MAX_GATHERED_BYTES: usize = 8 << 20;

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
pub fn find<'a>(rows: &'a [(Key, Row)], key: &Key) -> Option<&'a Row> {
    rows.binary_search_by(|(own, _)| own.cmp(key)).ok().map(|position| &rows[position].1)
}

impl Executor<'_> {
    /// Along the table's key. No more than `wanted` rows need pass the filter.
    pub(super) async fn open(
        &mut self,
        lookup: &Lookup,
        wanted: usize,
        is_locked: bool,
        execution: &Execution,
    ) -> Result<Cursor> {
        let Lookup { stored, access, filter, .. } = lookup;
        let spans = access.spans(&execution.arguments.over(&[]))?;
        self.session.venue.heavy_if_rows(spans.len()).await;
        let reading = Reading {
            reverse: access.reverse,
            limit: (wanted < ALL && filter.is_none()).then_some(wanted),
            snapshot: execution.seen.as_ref().map(|seen| seen.snapshot.clone()),
            unread: lookup.unread,
        };
        if (2..=MAX_GATHERED_KEYS.min(wanted)).contains(&spans.len())
            && access.reach() == Reach::Rows
            && !self.attempt.may_leave_rows
            && let Some(rows) = Box::pin(self.gather(stored.storage(), &spans, &reading)).await?
        {
            return Ok(Cursor::of_rows(rows));
        }
        // A lock or a later lease will tell by their times which writes it lacks.
        let is_dated = is_locked || self.attempt.may_leave_rows;
        let mut scan = self.session.txn.open_scan(stored.storage(), spans, reading, is_dated).await?;
        scan.snapshot_at().into_iter().for_each(|at| self.note_snapshot(at));
        if self.attempt.may_leave_rows && !is_locked && scan.is_finished() {
            // Its owners need not keep that snapshot.
            let rows = Box::pin(scan.all()).await?;
            self.session.venue.heavy_if_page(&rows).await;
            return Ok(Cursor::of_rows(rows));
        }
        Ok(Cursor::of_pages(Pages::Table(scan)))
    }

    /// Reads `keys` in one round, where a scan would take a snapshot and then ask their tablets in turn.
    async fn gather(
        &mut self,
        table: lg_txn::Table,
        keys: &[Span],
        reading: &Reading,
    ) -> Result<Option<Vec<(Key, Row)>>> {
        let (gateway, keys) =
            (&self.session.node.gateway, Vec::from_iter(keys.iter().map(Span::start).cloned()));
        let hull = KeyRange { start: keys[0].clone(), end: keys.last().map(Key::next) };
        if gateway.by_tablet(table.id, &hull).len() == 1 {
            return Ok(None);
        }
        let snapshot = reading.snapshot.clone().or_else(|| Some(gateway.guess_snapshot()));
        let mut rows = match self
            .session
            .txn
            .get_within(table, keys, Reading { snapshot, ..*reading }, MAX_GATHERED_BYTES)
            .await
        {
            Ok(Some(rows)) => rows,
            Err(error) if error.state != SqlState::SNAPSHOT_TOO_OLD => return Err(error),
            _ => return Ok(None),
        };
        if reading.reverse {
            rows.reverse();
        }
        self.attempt.rows_read += rows.len();
        self.session.venue.heavy_if_page(&rows).await;
        Ok(Some(rows))
    }

    /// Whether its first rows all pass the filter. Then no other way to them is likely to be shorter.
    pub(super) async fn starts_well(
        &mut self,
        lookup: &Lookup,
        cursor: &mut Cursor,
        arguments: &Arguments,
    ) -> Result<bool> {
        cursor.read = self.next_page(cursor).await?.unwrap_or_default().into_iter();
        Ok(cursor.read.as_slice().iter().all(|(_, row)| {
            let row = lookup.stored.layout.decode(row);
            row.and_then(|row| self.passes(lookup.filter.as_ref(), &row, arguments)).unwrap_or(false)
        }))
    }

    /// Leases the lookup's keys and ranges, whose grants bring their latest rows.
    pub(super) async fn lease_outright(
        &mut self,
        lookup: &Lookup,
        &Target { lock, ref new_keys, .. }: &Target,
        arguments: &Arguments,
    ) -> Result<Cursor> {
        let mut spans = lookup.access.spans(&arguments.over(&[]))?;
        self.session.venue.heavy_if_rows(spans.len()).await;
        let ranges = Vec::from_iter(spans.iter().filter(|span| matches!(span, Span::Range(_))).cloned());
        let mut locking = Locking {
            descending: lookup.access.reverse && lock.keeps_order(),
            may_leave_rest: !lookup.access.reverse
                && !self.session.txn.hides_writes()
                && ranges.len() == spans.len(),
            ..self.locking(lock)
        };
        if lock.mode == Mode::Total || !new_keys.is_empty() && self.may_be_shared(&lookup.stored) {
            spans = self.session.txn.set_writes_apart(lookup.stored.table.id, normalize(spans));
            locking.mode =
                Box::pin(self.mode_for_lookup((lookup, &spans), new_keys, locking, arguments)).await?;
        }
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
