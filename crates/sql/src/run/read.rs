//! Reads that take no lease of their own, a batch of rows at a time.

use std::sync::Arc;

use lg_txn::{Reading, Scan};
use lg_types::{Error, Key, Result, error};
use lg_value::{Expr, Row, Value};

use super::eval::acquires_together;
use super::index::Opened;
use super::{Arguments, Count, Held, Output, Values};
use crate::heavy::LIGHT_ROWS;
use crate::plan::{Lookup, Select, Source};
use crate::session::Session;

/// The rest of a `SELECT`.
pub struct Stream {
    select: Arc<Select>,
    arguments: Arguments,
    progress: Progress,
}

struct Progress {
    origin: Origin,
    window: Window,
}

enum Origin {
    Unit,
    Table(Cursor),
    Query(lg_query::Rows),
    Finished,
}

/// The stored rows that a lookup's paths reach, before its filter.
#[expect(clippy::large_enum_variant, reason = "a box would cost every point read an allocation")]
pub(super) enum Cursor {
    Scan(Scan),
    Index(Opened),
}

/// What is left of `OFFSET` and `LIMIT`.
#[derive(Clone, Copy)]
pub(super) struct Window {
    skip: usize,
    take: usize,
}

impl Window {
    pub const ALL: Window = Window { skip: 0, take: usize::MAX };

    pub fn of(select: &Select, arguments: &Arguments) -> Result<Window> {
        let count = |expr: &Option<Expr>, default, negative: fn() -> Error| match expr
            .as_ref()
            .map(|expr| expr.eval(&arguments.over(&[])))
            .transpose()?
        {
            Some(Value::Int(count)) => usize::try_from(count).map_err(|_| negative()),
            _ => Ok(default),
        };
        Ok(Window {
            skip: count(&select.offset, 0, || error!(INVALID_OFFSET, "OFFSET must not be negative"))?,
            take: count(&select.limit, usize::MAX, || error!(INVALID_LIMIT, "LIMIT must not be negative"))?,
        })
    }

    /// How many rows it still needs to see, if it has a limit.
    pub fn end(self) -> Option<usize> {
        (self.take < usize::MAX).then(|| self.skip.saturating_add(self.take))
    }

    pub fn cut<T>(&mut self, rows: &mut Vec<T>) {
        self.skip -= rows.drain(..self.skip.min(rows.len())).len();
        rows.truncate(self.take);
        if self.take < usize::MAX {
            self.take -= rows.len();
        }
    }
}

/// In rows that are sorted by key.
pub(super) fn find<'a>(rows: &'a [(Key, Row)], key: &Key) -> Option<&'a Row> {
    rows.binary_search_by(|(own, _)| own.cmp(key)).ok().map(|position| &rows[position].1)
}

pub(super) fn passes(filter: &Option<Expr>, row: &[Value], arguments: &Arguments) -> Result<bool> {
    filter.as_ref().map_or(Ok(true), |filter| filter.is_true(&arguments.over(row)))
}

impl Stream {
    /// Its later rows would show this transaction's later writes.
    pub fn sees_later_writes(&self) -> bool {
        matches!(self.progress.origin, Origin::Table(Cursor::Index(_)))
    }
}

impl Session {
    pub(super) async fn select(&mut self, select: &Arc<Select>, arguments: &Arguments) -> Result<Output> {
        let window = Window::of(select, arguments)?;
        if let Some(lock) = select.lock {
            let rows = self.select_locked(select, lock, window, arguments).await?;
            return Ok(Output::rows("SELECT", Count::Returned, rows));
        }
        let origin = match &select.source {
            Source::Unit => Origin::Unit,
            Source::Lookup(lookup) => Origin::Table(self.open(lookup, window.end(), arguments).await?),
            Source::Query(query) => Origin::Query(Box::pin(self.start_query(query, arguments)).await?),
            Source::Search(_) => return Err(Error::internal("a search has no lock")),
        };
        let (mut progress, mut rows) = (Progress { origin, window }, Vec::new());
        let (whole, mut held) = (select.output.as_deref().is_some_and(acquires_together), Held::default());
        // A short result is complete here, and so needs no stream. A query's first rows do not wait for more.
        while (whole
            || rows.len() <= LIGHT_ROWS && (rows.is_empty() || !matches!(select.source, Source::Query(_))))
            && let Some(batch) = self.next_unprojected(select, &mut progress, arguments).await?
        {
            batch.iter().filter(|_| whole).try_for_each(|row| held.add_values(row))?;
            if rows.is_empty() { rows = batch } else { rows.extend(batch) }
        }
        if let Some(output) = &select.output {
            self.project(output, &mut rows, arguments).await?;
        }
        let unfinished = !matches!(progress.origin, Origin::Finished);
        let more = unfinished
            .then(|| Box::new(Stream { select: select.clone(), arguments: arguments.clone(), progress }));
        Ok(Output { more, ..Output::rows("SELECT", Count::Returned, rows) })
    }

    /// `None` at the end. The batch before that may be empty.
    pub async fn next_rows(&mut self, stream: &mut Stream) -> Result<Option<Vec<Values>>> {
        let Stream { select, arguments, progress } = stream;
        let mut rows = self.next_unprojected(select, progress, arguments).await?;
        if let (Some(rows), Some(output)) = (&mut rows, &select.output) {
            self.project(output, rows, arguments).await?;
        }
        Ok(rows)
    }

    async fn next_unprojected(
        &mut self,
        select: &Select,
        progress: &mut Progress,
        arguments: &Arguments,
    ) -> Result<Option<Vec<Values>>> {
        let batch = match (&mut progress.origin, &select.source) {
            _ if progress.window.take == 0 => None,
            (Origin::Unit, _) => {
                progress.origin = Origin::Finished;
                Some(vec![Vec::new()])
            }
            (Origin::Query(rows), _) => rows.next().await?,
            (Origin::Table(cursor), Source::Lookup(lookup)) => match self.next_stored(cursor).await? {
                Some(stored) => {
                    let mut rows = Vec::with_capacity(stored.len());
                    for (_, row) in stored {
                        let row = lookup.stored.layout.decode(&row)?;
                        rows.extend(passes(&lookup.filter, &row, arguments)?.then_some(row));
                    }
                    Some(rows)
                }
                None => None,
            },
            _ => None,
        };
        let Some(mut rows) = batch else {
            progress.origin = Origin::Finished;
            return Ok(None);
        };
        self.venue.heavy_if_rows(rows.len()).await;
        progress.window.cut(&mut rows);
        Ok(Some(rows))
    }

    /// No more than `wanted` rows need pass the filter.
    pub(super) async fn open(
        &mut self,
        lookup: &Lookup,
        wanted: Option<usize>,
        arguments: &Arguments,
    ) -> Result<Cursor> {
        let spans = lookup.spans(&arguments.over(&[]))?;
        self.venue.heavy_if_rows(spans.len()).await;
        let reading = Reading {
            reverse: lookup.reverse,
            limit: wanted.filter(|_| lookup.filter.is_none()),
            snapshot: None,
        };
        match lookup.index {
            None => self.txn.scan(lookup.stored.storage(), spans, reading).await.map(Cursor::Scan),
            Some(index) => {
                let index = &lookup.stored.table.indexes[index];
                Box::pin(self.open_index(lookup, index, spans, reading)).await.map(Cursor::Index)
            }
        }
    }

    pub(super) async fn next_stored(&mut self, cursor: &mut Cursor) -> Result<Option<Vec<(Key, Row)>>> {
        let rows = match cursor {
            Cursor::Scan(scan) => scan.next(usize::MAX).await?,
            Cursor::Index(Opened::All(rows)) => Some(std::mem::take(rows)).filter(|rows| !rows.is_empty()),
            Cursor::Index(Opened::Scan(scan)) => Box::pin(self.next_indexed(scan)).await?,
        };
        self.venue.heavy_if_page(rows.as_deref().unwrap_or_default()).await;
        Ok(rows)
    }
}
