//! Checks a statement's reads against the leases that it was granted, and ends the statement.

use std::collections::BTreeMap;
use std::time::Duration;

use lg_types::{HashMap, KeyRange, Result, Span, TableId, Timestamp, Token};
use lg_value::Row;
use tokio::time::timeout;

use crate::footprint::normalize;
use crate::leases::{Grant, without};
use crate::{Extent, Reading, Session, Snapshot, Table, Unsaved};

/// A failed statement waits this long for its leases to be free. After that they are released behind its back.
const GIVING_BACK: Duration = Duration::from_secs(1);

/// How the running statement reads and leases. One that runs inside it has a frame of its own.
#[derive(Default)]
pub struct Frame {
    /// The statement locks rows of these with `NOWAIT`, so its SERIALIZABLE reads do not wait there either.
    pub impatient_in: Vec<TableId>,
    /// The writes that reads show, while later ones are hidden.
    pub(crate) visible: Option<Box<HashMap<TableId, Unsaved>>>,
    /// See [`Session::rely_since`].
    pub(crate) relies_since: Option<Timestamp>,
    /// See [`Session::rely_again`].
    pub(crate) cannot_start_again: bool,
}

impl Session {
    /// Fails if `snapshot` hides a write among `reads` to a key that the statement has acquired, or that the
    /// transaction has acted under.
    pub async fn check_grants(&mut self, reads: &[(Table, KeyRange)], snapshot: &Snapshot) -> Result<()> {
        for (table, range) in reads {
            let asked = self.leases.grants_after(0).filter(|(leased, _)| *leased == table.id);
            let used = self.txn.tables.get(&table.id).into_iter().flat_map(|own| own.explicit.values());
            let spans = asked.map(|(_, span)| span).chain(used.map(|hold| &hold.span));
            let spans: Vec<_> = spans.filter_map(|span| span.clip(range)).collect();
            if !spans.is_empty() {
                self.settle(table.id).await?;
            }
            self.check_unchanged(*table, spans, snapshot).await?;
        }
        Ok(())
    }

    /// Whether keys of these leases have a write that one of `extents` lacks, and that `laid_over` does not make up for. Like
    /// any read, it shuts out their earlier users. Each lease comes with a time up to which no write counts.
    pub async fn hides_write_under(
        &mut self,
        table: TableId,
        leases: &[(Token, Timestamp)],
        extents: &[Extent],
        laid_over: &Unsaved,
    ) -> Result<bool> {
        let mut by_time = BTreeMap::<_, Vec<_>>::new();
        for &(token, known) in leases {
            let Some(lease) = self.leases.in_use(token) else { continue };
            for extent in extents.iter().filter(|extent| extent.table == table) {
                lease
                    .span
                    .clip(&extent.keys)
                    .into_iter()
                    .for_each(|span| by_time.entry(extent.until.max(known)).or_default().push(span));
            }
        }
        for (until, spans) in by_time {
            if self.has_write_after(table, spans, until, laid_over).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The same for the keys of `table` that the statement has acquired or taken over, and a write after `until`.
    pub async fn has_granted_write_after(&mut self, table: TableId, until: Timestamp) -> Result<bool> {
        let granted = self.leases.grants_after(0).filter(|(leased, _)| *leased == table);
        let spans = Vec::from_iter(granted.map(|(_, span)| span.clone()));
        Ok(!spans.is_empty() && self.has_write_after(table, spans, until, &Unsaved::default()).await?)
    }

    async fn has_write_after(
        &mut self,
        table: TableId,
        spans: Vec<Span>,
        until: Timestamp,
        laid_over: &Unsaved,
    ) -> Result<bool> {
        self.settle(table).await?;
        let mut outsider = self.gateway.session(&self.role);
        let spans = outsider.leave_out_equal(table, normalize(spans), laid_over).await?;
        let has_range = spans.iter().any(|span| matches!(span, Span::Range(_)));
        let mut scan = outsider.start_scan(Table::system(table), spans, Reading::default())?;
        if has_range {
            // Without one, a range of an idle tablet looks new.
            scan.take_snapshot().await?;
        }
        while scan.next(usize::MAX).await?.is_some() {}
        Ok(scan.newest > until)
    }

    /// `spans`, without the keys whose saved rows are just as `writes` has them.
    async fn leave_out_equal(
        &mut self,
        table: TableId,
        spans: Vec<Span>,
        writes: &Unsaved,
    ) -> Result<Vec<Span>> {
        let mut keys = Vec::from_iter(
            spans.iter().flat_map(|span| writes.range(&span.to_range())).map(|(key, _)| key.clone()),
        );
        if keys.is_empty() {
            return Ok(spans);
        }
        let saved = BTreeMap::from_iter(self.get_all(Table::system(table), keys.clone(), None).await?);
        keys.retain(|key| writes.get(key).and_then(Option::as_ref) == saved.get(key));
        let equal = Vec::from_iter(keys.into_iter().map(Span::Key));
        Ok(spans.iter().flat_map(|span| without(span.to_range(), &equal)).collect())
    }

    /// Fails if `snapshot` has hidden a write among `reads` to a key that the statement was granted, or took over, after
    /// its first `count`, unless that left a row which `looks_alike`. Like any read, it shuts out a lease's earlier user.
    pub async fn check_grants_after(
        &mut self,
        count: usize,
        reads: &[(Table, KeyRange)],
        snapshot: &Snapshot,
        looks_alike: impl Fn(TableId, &Row, &Row) -> Result<bool>,
    ) -> Result<()> {
        let mut read = BTreeMap::<_, Vec<_>>::new();
        for (leased, span) in self.leases.grants_after(count) {
            let ranges = reads.iter().filter(|(table, _)| table.id == leased);
            read.entry(leased).or_default().extend(ranges.filter_map(|(_, range)| span.clip(range)));
        }
        read.retain(|_, spans| !spans.is_empty());
        let outsider = self.gateway.session(&self.role);
        for (table, spans) in read {
            self.settle(table).await?;
            outsider.check_alike(table, spans, snapshot, |old, new| looks_alike(table, old, new)).await?;
        }
        Ok(())
    }

    /// The transaction may read after a request that relied on a lease, so that request cannot stand for its last check.
    pub fn note_further_reads(&mut self) {
        self.txn.leased_requests += 1;
    }

    /// The client has its answer.
    pub fn statement_succeeded(&mut self) {
        self.leases.statement_succeeded();
        if self.txn.leased_requests > 0 {
            self.note_further_reads();
        }
    }

    /// Undoes what it did to explicit leases, and gives back those that it was granted, unless they have names.
    pub async fn statement_failed(&mut self) {
        self.frame = Frame::default();
        let mut granted = Vec::new();
        for Grant { lease: lease @ (table, _, token), is_named, was_held } in self.leases.statement_failed() {
            // A savepoint may let the transaction go on.
            if let Some(footprint) = self.txn.tables.get_mut(&table).filter(|_| !was_held) {
                footprint.explicit.remove(&token);
                self.txn.withdraw_hold(table, token);
            }
            granted.extend((!is_named).then_some(lease));
        }
        if !granted.is_empty() {
            let apart = self.gateway.session(&self.role);
            let releases =
                self.gateway.runtime.spawn(async move { apart.release_despite_outages(granted, None).await });
            let _ = timeout(GIVING_BACK, releases).await;
        }
    }
}
