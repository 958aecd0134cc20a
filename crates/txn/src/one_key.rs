//! Reads and locks of one key at READ COMMITTED: one request, with no scan or list of spans around it.
//!
//! Whatever is unusual about the key or the answer is left to the general code, which starts afresh.

use std::pin::pin;
use std::sync::Arc;

use lg_tablet::protocol::{Lock, Locked, NarrowRead, Op, Page, Peek, Read, Wait, Window};
use lg_types::cluster::TabletInfo;
use lg_types::{Key, Mode, Result, Span, seldom};
use lg_value::{Row, Unread};

use crate::deadline::Deadline;
use crate::footprint::clip;
use crate::route::Route;
use crate::{Isolation, Lease, Locking, Reading, Session, Snapshot, Table};

const ALL_ROWS: Window = Window { max_rows: u32::MAX, reverse: false };

/// The row or its absence, unless the page was cut short.
fn only_row(mut page: Page) -> Option<Option<Row>> {
    page.rest.is_none().then(|| page.rows.pop().map(|(_, row)| row))
}

impl Session {
    fn is_plain(&self, table: Table) -> bool {
        self.isolation_for(table) == Isolation::ReadCommitted
            && self.leases.are_plain()
            && !self.txn.has_loaded
    }

    pub async fn get(&mut self, table: Table, key: Key) -> Result<Option<Row>> {
        self.get_key(table, &key, Unread::NONE, false).await
    }

    /// If the read `is_all` that its transaction does, nothing need be kept of the lease that its owner has checked.
    pub async fn get_key(
        &mut self,
        table: Table,
        key: &Key,
        unread: Unread,
        is_all: bool,
    ) -> Result<Option<Row>> {
        let has_written = self.txn.tables.get(&table.id).is_some_and(|own| own.writes.contains_key(key));
        if self.is_plain(table) && !has_written {
            let _place = self.admit(table, Some(key)).await?;
            let route = Route::reading(self.as_saved(table)?);
            let read = |tablet: &Arc<TabletInfo>| self.read_request(table, key, tablet);
            let (_, page) = if self.gateway.narrows(unread) {
                self.gateway
                    .ask(route, key, |tablet| NarrowRead { read: read(tablet), is_fresh: false, unread })
                    .await?
            } else {
                self.gateway.ask(route, key, read).await?
            };
            let row = only_row(page);
            if !is_all || row.is_none() {
                self.note_read(table, key);
            }
            if let Some(row) = row {
                return Ok(row);
            }
        }
        seldom(|| self.scan_key(table, key)).await
    }

    /// Reads an entry of a unique index, at a `guess` or the latest. Its absence is sure. But one that it gives may be out of
    /// date, which spares its owner a confirmation. `None` if an ordinary read must tell.
    pub async fn peek(
        &mut self,
        index: Table,
        key: &Key,
        guess: Option<&Snapshot>,
    ) -> Result<Option<Option<Row>>> {
        if !self.sees_only_saved(index)
            || guess.is_some_and(|snapshot| !snapshot.is_guess())
            || self.gateway.host.active_version() < Peek::SINCE
        {
            return Ok(None);
        }
        let page = self.read_saved(index, key, guess, Peek).await?;
        if page.rows.is_empty() {
            guess.map_or(Ok(()), |guess| guess.check_shows(page.newest))?;
        }
        Ok(only_row(page))
    }

    /// [`Session::get_within`] for one key. `None` if a scan must read it.
    pub(crate) async fn get_one(
        &mut self,
        table: Table,
        key: &Key,
        reading: &Reading,
    ) -> Result<Option<Page>> {
        if !self.sees_only_saved(table) || self.gateway.host.active_version() < NarrowRead::SINCE {
            return Ok(None);
        }
        let (snapshot, unread) = (reading.snapshot.as_ref(), reading.unread);
        let narrow = |read| NarrowRead { read, is_fresh: snapshot.is_some_and(Snapshot::is_guess), unread };
        let page = self.read_saved(table, key, snapshot, narrow).await?;
        snapshot.map_or(Ok(()), |snapshot| snapshot.check_shows(page.newest))?;
        Ok(Some(page).filter(|page| page.rest.is_none()))
    }

    /// It has no lease or write in `table` that a read would have to mind.
    fn sees_only_saved(&self, table: Table) -> bool {
        self.is_ordinary() && !self.txn.tables.contains_key(&table.id)
    }

    async fn read_saved<O: Op<Output = Page>>(
        &mut self,
        table: Table,
        key: &Key,
        snapshot: Option<&Snapshot>,
        make: impl Fn(Read) -> O,
    ) -> Result<Page> {
        let (_place, at) = (self.admit(table, Some(key)).await?, snapshot.map(Snapshot::at));
        let read = |tablet: &Arc<TabletInfo>| make(Read { at, ..self.read_request(table, key, tablet) });
        Ok(self.gateway.ask(Route::reading(table), key, read).await?.1)
    }

    async fn scan_key(&mut self, table: Table, key: &Key) -> Result<Option<Row>> {
        let mut scan = self.scan(table, vec![Span::Key(key.clone())], Reading::default()).await?;
        Ok(scan.all().await?.pop().map(|(_, row)| row))
    }

    fn read_request(&self, table: Table, key: &Key, tablet: &TabletInfo) -> Read {
        let under = self.leases.at(table.id, key).and_then(|lease| clip(&lease.hold(), &tablet.range));
        Read { spans: vec![Span::Key(key.clone())], at: None, window: ALL_ROWS, under: Vec::from_iter(under) }
    }

    /// An owner has shown the row of `key`, and has checked any explicit lease on it.
    pub fn note_read(&mut self, table: Table, key: &Key) {
        let under = self.leases.at(table.id, key).map(Lease::hold);
        self.acted_under(table, under.as_slice());
    }

    /// [`Session::lock`] for a caller that wants one key's row. A key that is skipped has none.
    pub async fn lock_key(&mut self, table: Table, key: &Key, locking: Locking) -> Result<Option<Row>> {
        if self.is_plain(table) && locking.wait != Wait::Skip && self.leases.at(table.id, key).is_none() {
            let (table, span) = (self.as_saved(table)?, Span::Key(key.clone()));
            if !self.txn.tables.get(&table.id).is_some_and(|own| own.holds(&span, locking.mode)) {
                self.take_key(table, span, locking).await?;
            }
            if let Some(row) = self.txn.tables.get(&table.id).and_then(|own| own.known(key)) {
                return Ok(row.clone());
            }
        }
        let mut locked = seldom(|| self.lock_spans(table, vec![Span::Key(key.clone())], locking)).await?;
        Ok(locked.rows.pop().map(|(_, row)| row))
    }

    async fn take_key(
        &mut self,
        table: Table,
        span: Span,
        Locking { mode, mut wait, .. }: Locking,
    ) -> Result<()> {
        let key = span.start();
        let _place = self.admit_within(table, Some(key), &mut wait).await?;
        self.txn.grow(key.len())?;
        let passes_table_locks = self.passes_table_locks(table.id, wait);
        let (asker, (this, holder), deadline) = (self.asker(), self.with_holder(), Deadline::start(wait));
        let lock = |tablet: &_| {
            holder.visit(tablet);
            Lock {
                window: ALL_ROWS,
                passes_table_locks,
                ..holder.lock(vec![span.clone()], mode, deadline.left())
            }
        };
        let route = Route::reading(table);
        let (_, grant) = {
            let asked = pin!(this.gateway.ask(route, key, lock));
            holder.wait(asker, deadline, pin!(this.unless_doomed(asked))).await??
        };
        self.accept_key(table, key, mode, grant)
    }

    /// Keeps the lease and its row, even if it then fails.
    fn accept_key(&mut self, table: Table, key: &Key, mode: Mode, grant: Locked) -> Result<()> {
        let in_time = self.note_grant(table, &grant);
        let footprint = self.txn.footprint(table.id);
        footprint.granted(table, Span::Key(key.clone()), mode, grant.token);
        footprint.keys.get_mut(key).expect("just granted").saved = only_row(grant.page);
        in_time
    }
}
