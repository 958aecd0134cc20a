//! How a feed begins: tablets keep their changes, and a snapshot that any node can read gives the rows before those.

use std::time::Duration;

use futures::future::try_join_all;
use lg_tablet::protocol::{Keep, KeepChanges, Now, OpenPrepares, Read, Window};
use lg_types::{Key, KeyRange, Result, Span, SqlState, TableId, Timestamp};
use lg_value::Row;

use crate::route::Route;
use crate::{Gateway, Table};

fn read(span: Span, at: Timestamp) -> Read {
    Read {
        spans: vec![span],
        at: Some(at),
        window: Window { max_rows: u32::MAX, reverse: false },
        under: Vec::new(),
    }
}

impl Gateway {
    /// Has a table's tablets keep their changes for so long, or not at all. They then have all that follow any later
    /// snapshot. If the storage `is_new`, and so has never had a row, they have all.
    pub async fn keep_changes(
        &self,
        table: TableId,
        retention: Option<Duration>,
        is_new: bool,
    ) -> Result<()> {
        let keep = KeepChanges { retention, chosen: self.host.clock.now(), is_new };
        self.ask_all(Table::system(table), &KeyRange::default(), keep).await.map(drop)
    }

    /// A time at or above every write to these tables that was acknowledged before the call.
    pub async fn time_of(&self, tables: &[TableId]) -> Result<Timestamp> {
        self.time_in(&Vec::from_iter(tables.iter().map(|&table| (table, KeyRange::default())))).await
    }

    pub(crate) async fn time_in(&self, ranges: &[(TableId, KeyRange)]) -> Result<Timestamp> {
        let clocks = ranges.iter().map(|(table, range)| async {
            match self.ask_all(Table::system(*table), range, Now).await {
                // Dropped meanwhile. Whoever reads it will hear so.
                Err(error) if error.state == SqlState::STALE_PLAN => Ok(Vec::new()),
                clocks => clocks,
            }
        });
        for clock in try_join_all(clocks).await?.into_iter().flatten() {
            self.host.clock.observe(clock);
        }
        Ok(self.host.clock.now())
    }

    /// Has a table's snapshot kept for `term`, whatever becomes of this node. Fails if some tablet has lost it.
    pub async fn hold_snapshot(&self, table: TableId, at: Timestamp, term: Duration) -> Result<()> {
        let (table, all) = (Table::system(table), KeyRange::default());
        self.save_snapshot(table, Keep { at, term }).await?;
        self.ask_each(table, &all, |part| read(Span::Key(part.start.clone()), at)).await.map(drop)
    }

    pub(crate) async fn save_snapshot(&self, table: Table, keep: Keep) -> Result<()> {
        self.ask_each(table, &KeyRange::default(), |_| keep.clone()).await?;
        // This is answered only once all that the tablet has logged is saved.
        self.ask_each(table, &KeyRange::default(), |_| OpenPrepares).await.map(drop)
    }

    /// A row as of `at`. No later write to it gets a time so early.
    pub async fn row_at(&self, table: TableId, key: &Key, at: Timestamp) -> Result<Option<Row>> {
        let route = Route::reading(Table::system(table));
        let (_, mut page) = self.ask(route, key, |_| read(Span::Key(key.clone()), at)).await?;
        Ok(page.rows.pop().map(|(_, row)| row))
    }

    /// Some of a snapshot's rows from `start` on, and the key to go on from unless those were the last.
    pub async fn snapshot_page(
        &self,
        table: TableId,
        at: Timestamp,
        start: &Key,
    ) -> Result<(Vec<(Key, Row)>, Option<Key>)> {
        let rest = |end| read(Span::Range(KeyRange { start: start.clone(), end }), at);
        let route = Route::reading(Table::system(table));
        let (tablet, page) = self.ask(route, start, |tablet| rest(tablet.range.end.clone())).await?;
        let rest = page.rest.map(|rest| rest.start).filter(|next| tablet.range.contains(next));
        Ok((page.rows, rest.or(tablet.range.end.clone())))
    }
}
