//! Finds the candidates for a lock under a limit, as a queue's worker asks: in order, and a few at a time.

use std::sync::Arc;

use lg_query::plan::BoundIndex;
use lg_syntax::ast::IfTaken;
use lg_txn::{Isolation, Reading, Scan};
use lg_types::{HashSet, Key, KeyRange, Result, Span};
use lg_value::{Row, Unread};

use super::lookup::{Cursor, Pages, find};
use super::{ALL, BATCH_ROWS, Execution, index};
use crate::driver::Executor;
use crate::program::{Lookup, Pipeline, Stored};

/// Room in the first page for the rows that other workers hold.
const LIKELY_TAKEN: usize = 31;

pub(super) struct Claim {
    length: usize,
    /// It passes over rows that others hold, and ends with its statement.
    skips: bool,
    /// An entry has all that is read before the grant brings its row.
    entries_suffice: bool,
    /// The grant checks each entry against its row, so the first page may have some that are out of date.
    pub is_checked: bool,
}

pub(super) struct Candidates {
    claim: Claim,
    stored: Stored,
    index: Option<Arc<BoundIndex>>,
    spans: Vec<Span>,
    reading: Reading,
    scan: Option<Scan>,
    /// The rows of a first page that was read without a snapshot, or its entries if they are checked.
    given: HashSet<Key>,
}

impl Claim {
    /// `None` for a lookup that can be a plain scan. Its lock is sure to want `wanted` rows. One that `is_brief` ends with this call.
    pub fn of(
        executor: &Executor,
        pipeline: &Pipeline,
        lookup: &Lookup,
        wanted: usize,
        is_brief: bool,
    ) -> Option<Claim> {
        let target = &pipeline.lock()?.targets[0];
        // Otherwise it shows the rows of its snapshot.
        let shows_grants = target.lock.mode.keeps_row();
        let skips = shows_grants && target.lock.if_taken == IfTaken::Skip && is_brief && wanted < ALL;
        let index = lookup.access.index.as_ref();
        let tells_all =
            |own: &Arc<BoundIndex>| target.watched.iter().chain(&own.columns_read).all(|&at| own.tells(at));
        let entries_suffice = shows_grants
            && pipeline.locked_lookup().is_some()
            && lookup.filter.is_none()
            && index.is_some_and(tells_all)
            && !executor.session.txn.has_loaded_new_keys(lookup.stored.table.id);
        let length = wanted.saturating_add(LIKELY_TAKEN).min(BATCH_ROWS);
        let is_checked = index.is_some()
            && entries_suffice
            && is_brief
            && executor.skipping_target(pipeline, wanted).is_some();
        (skips || index.is_some()).then_some(Claim { length, skips, entries_suffice, is_checked })
    }
}

impl Candidates {
    fn storage(&self) -> lg_txn::Table {
        self.index.as_ref().map_or(self.stored.storage(), |own| index::storage(own.id))
    }
}

impl Executor<'_> {
    /// A worker that skips nearly always finds its rows in one page, which needs no snapshot to agree with itself.
    pub(super) async fn open_claim(
        &mut self,
        lookup: &Lookup,
        claim: Claim,
        execution: &Execution,
    ) -> Result<Cursor> {
        let Lookup { stored, access, .. } = lookup;
        if access.index.is_some() {
            self.session.txn.check_before_index(stored.storage()).await?;
        }
        let snapshot = execution.seen.as_ref().map(|seen| seen.snapshot.clone());
        let mut candidates = Box::new(Candidates {
            claim,
            stored: stored.clone(),
            index: access.index.clone(),
            spans: access.spans(&execution.arguments.over(&[]))?,
            reading: Reading { reverse: access.reverse, limit: None, snapshot, unread: lookup.unread },
            scan: None,
            given: HashSet::default(),
        });
        self.session.venue.heavy_if_rows(candidates.spans.len()).await;
        if !candidates.claim.skips {
            self.settle_snapshot(&mut candidates).await?;
        }
        Ok(Cursor::of_pages(Pages::Claim(candidates)))
    }

    fn lacks_snapshot(&self, candidates: &Candidates) -> bool {
        candidates.reading.snapshot.is_none()
            && self.session.transaction.isolation() == Isolation::ReadCommitted
    }

    /// Starts from the first key again, at a snapshot, if it has had none.
    async fn settle_snapshot(&mut self, candidates: &mut Candidates) -> Result<()> {
        if self.lacks_snapshot(candidates) {
            let mut ranges: Vec<_> =
                candidates.spans.iter().map(|span| (candidates.storage(), span.to_range())).collect();
            let reads_rows = candidates.index.is_some() && !candidates.claim.entries_suffice;
            ranges.extend(reads_rows.then(|| (candidates.stored.storage(), KeyRange::default())));
            (candidates.reading.snapshot, candidates.scan) =
                (Some(self.session.txn.snapshot(&ranges).await?), None);
        }
        Ok(())
    }

    pub(super) async fn next_candidates(
        &mut self,
        candidates: &mut Candidates,
    ) -> Result<Option<Vec<(Key, Row)>>> {
        match &candidates.scan {
            Some(scan) if scan.is_finished() => return Ok(None),
            Some(_) => self.settle_snapshot(candidates).await?,
            None => {}
        }
        let (storage, is_glance) = (candidates.storage(), self.lacks_snapshot(candidates));
        let Candidates { claim, stored, index, spans, reading, scan, given } = candidates;
        if scan.is_none() {
            let unread = if index.is_some() { Unread::NONE } else { reading.unread };
            let reading = Reading { unread, ..reading.clone() };
            *scan = self.session.txn.scans(storage, vec![spans.clone()], reading).await?.pop();
        }
        scan.iter_mut().for_each(|scan| scan.glances = is_glance && claim.is_checked);
        let mut page =
            self.session.txn.next_pages(storage, scan.as_mut_slice(), claim.length).await?.concat();
        claim.length = BATCH_ROWS.min(4 * claim.length);
        let mut is_new =
            |(key, _): &(Key, Row)| if is_glance { given.insert(key.clone()) } else { !given.contains(key) };
        page.retain(|entry| !claim.is_checked || is_new(entry));
        match index {
            Some(index) if claim.entries_suffice => {
                page = page.iter().map(|(_, entry)| index.sketch(entry)).collect::<Result<_>>()?
            }
            Some(index) => page = self.rows_of(stored, index, page, reading.clone()).await?,
            None => {}
        }
        page.retain(|row| claim.is_checked || is_new(row));
        Ok(Some(page))
    }

    /// In the order of `entries`. Without a snapshot a row may have left its entry since, and is then left out.
    async fn rows_of(
        &mut self,
        stored: &Stored,
        index: &BoundIndex,
        entries: Vec<(Key, Row)>,
        reading: Reading,
    ) -> Result<Vec<(Key, Row)>> {
        let keys = entries.iter().map(|(_, entry)| index.row_key(entry)).collect::<Result<Vec<_>>>()?;
        let rows = self.session.txn.get_within(stored.storage(), keys.clone(), reading, usize::MAX).await?;
        let (rows, mut found) = (rows.unwrap_or_default(), Vec::new());
        for (key, (entry, _)) in keys.into_iter().zip(entries) {
            if let Some(row) = find(&rows, &key)
                && index.entry(&stored.layout.decode(row)?, &key)?.is_some_and(|own| own.0 == entry)
            {
                found.push((key, row.clone()));
            }
        }
        Ok(found)
    }
}
