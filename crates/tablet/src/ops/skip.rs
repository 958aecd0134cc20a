//! The requests of a worker that takes the first rows that nobody else holds.
//!
//! The rows ahead of its own are those that other workers are committing. A prepared write may have been acknowledged,
//! so other requests wait for it. These wait only if it could give them a row.

use std::time::Duration;

use lg_lease::Holder;
use lg_rows::{Read as Cached, Version};
use lg_types::{Error, Key, KeyRange, Span, Timestamp, Token, TxnId};
use lg_value::{Row, Value};

use super::{Want, check_count};
use crate::job::{After, Need, Progress, Serve, Step};
use crate::ledger::Batch;
use crate::protocol::{Glance, LockFirst, Locked, MAX_SPANS, Page, Sift, Wait, Window};
use crate::tablet::Tablet;

/// A gateway waits for owners before it tells of an abort, and gives up on one only after far longer than this.
const YOUNG_PREPARE: Duration = Duration::from_millis(250);

impl Tablet {
    /// Whether a young prepare `spoils` the row. If that commits, the row is of no use, and if not, it is still held.
    fn is_being_taken(&self, span: &Span, spoils: impl Fn(Option<Row>) -> bool) -> bool {
        let is_young = |since| self.uptime.instant() - since < YOUNG_PREPARE;
        let mut young = self.ledger.prepared.values().filter(|open| open.since.is_some_and(is_young));
        self.locks.pinned_in(span).next().is_some() && young.any(|open| open.batch.rows_in(span).any(&spoils))
    }

    /// Waits for the writes in `span` that were prepared by `arrived`, but for those that are `harmless`.
    fn await_prepared(&self, span: &Span, arrived: Timestamp, harmless: impl Fn(&Batch) -> bool) -> Step<()> {
        for (holder, at, prepared) in self.locks.pinned_in(span) {
            let is_harmless = || {
                let mut open = self.ledger.prepared.values();
                open.any(|open| {
                    Holder::Txn(open.txn) == holder
                        && open.batch.layout.is_none()
                        && open.loads.is_empty()
                        && harmless(&open.batch)
                })
            };
            if self.applying == Some(holder) || prepared && at <= arrived && !is_harmless() {
                return Err(Need::Holder(holder).into());
            }
        }
        Ok(())
    }
}

impl Batch {
    fn rows_in<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = Option<Row>> {
        let rows = &self.rows[self.rows.partition_point(|(key, _)| key < span.start())..];
        rows.iter()
            .take_while(|(key, _)| span.contains(key))
            .map(|(_, row)| lg_value::Remark::strip(row.clone()))
    }
}

impl Serve for Glance {
    type Answer = Page;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Page, After)> {
        check_count(self.spans.len(), MAX_SPANS)?;
        tablet.check_inside(self.spans.iter())?;
        let arrived = *progress.arrived.get_or_insert_with(|| tablet.host.clock.now());
        // Most prepares take one row each, which is then left out.
        let max_rows = self.window.max_rows.saturating_add(tablet.ledger.prepared.len() as u32);
        let mut page = tablet.page(&self.spans, None, Window { max_rows, ..self.window }, progress)?;
        let covered = match page.rest.clone() {
            None => KeyRange::default(),
            Some(rest) if self.window.reverse => KeyRange { start: rest.end.unwrap_or_default(), end: None },
            Some(rest) => KeyRange { start: Key::default(), end: Some(rest.start) },
        };
        for span in self.spans.iter().filter_map(|span| span.clip(&covered)) {
            tablet.await_prepared(&span, arrived, |batch| batch.rows_in(&span).all(|row| row.is_none()))?;
        }
        page.rows.retain(|(key, _)| !tablet.is_being_taken(&Span::Key(key.clone()), |row| row.is_none()));
        // Counted at the start of its span, it would have the tablet cut off each stretch that it has drained.
        if let Some((first, _)) = page.rows.first() {
            tablet.load.count(first, tablet.uptime.instant());
        }
        Ok((page, After::Confirmed))
    }
}

impl LockFirst {
    /// Whether the candidate is worth leasing.
    fn is_unchanged(
        &self,
        tablet: &Tablet,
        key: &Key,
        values: &[Value],
        arrived: Timestamp,
        progress: &Progress,
    ) -> Step<bool> {
        let span = Span::Key(key.clone());
        // Nobody else can have changed a row that it keeps, and the values may be unsaved ones of its own.
        if tablet.locks.keeps_rows(Holder::Txn(self.txn), &span) {
            return Ok(true);
        }
        let layout = tablet.layout_for(progress)?;
        if self.columns.iter().any(|&column| column >= layout.columns.len()) {
            return Err(Error::internal("a candidate has a column that its table lacks").into());
        }
        let differs = |row: Option<Row>| {
            let Some(row) = row else { return true };
            let mut read = self.columns.iter().zip(values);
            read.any(|(&column, value)| layout.get(&row, column).is_ok_and(|own| own != *value))
        };
        tablet.await_prepared(&span, arrived, |batch| batch.rows_in(&span).any(differs))?;
        if tablet.is_being_taken(&span, differs) {
            return Ok(false);
        }
        // A row that is cold was not written lately, and its taker checks it again in any case.
        Ok(
            !matches!(tablet.rows.get(key, None, None)?, Cached::Ready(Version { row, .. }) if differs(row.clone())),
        )
    }
}

impl Serve for LockFirst {
    type Answer = (Vec<bool>, Locked);

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Self::Answer, After)> {
        check_count(self.candidates.len(), MAX_SPANS)?;
        let fresh = tablet.issue()?;
        tablet.enter(self.txn, progress, fresh)?;
        progress.passes_table_locks = self.passes_table_locks;
        let want = Want { txn: self.txn, mode: self.mode, wait: Wait::Skip, fresh };
        let arrived = *progress.arrived.get_or_insert(fresh);
        while progress.cursor - progress.skipped.len() < self.count as usize
            && let Some((key, values)) = self.candidates.get(progress.cursor)
        {
            let span = Span::Key(key.clone());
            tablet.check_inside(std::iter::once(&span))?;
            let is_own = tablet.locks.claim_on(Holder::Txn(self.txn), &span, self.mode).is_some();
            let is_wanted = !is_own && self.is_unchanged(tablet, key, values, arrived, progress)?;
            if is_wanted {
                tablet.await_decisions(want, &span, progress)?;
                // A deadline that has passed would keep waking the wait for a later candidate.
                progress.deadline = None;
            }
            // It asks for its own too, so that a late `GiveUp` leaves that.
            if !((is_own || is_wanted) && tablet.take(want, &span, progress)?) {
                progress.skipped.push(progress.cursor as u32);
            }
            progress.cursor += 1;
        }
        let mut taken = vec![true; progress.cursor];
        progress.skipped.iter().for_each(|&position| taken[position as usize] = false);
        let held = self.candidates.iter().zip(&taken).filter(|(_, is_taken)| **is_taken);
        let mut spans: Vec<_> = held.map(|((key, _), _)| Span::Key(key.clone())).collect();
        spans.sort_by(|a, b| a.start().cmp(b.start()));
        spans.dedup();
        let page = match self.candidates.first() {
            Some((first, _)) if spans.is_empty() => tablet.page_of_skipped(first, self.mode),
            _ => tablet.page(&spans, None, Window { max_rows: u32::MAX, reverse: false }, progress)?,
        };
        tablet.load.keep_together(self.candidates.iter().map(|(key, _)| key));
        let grant = Locked {
            token: Token(fresh.0),
            skipped: Vec::new(),
            page,
            rekeyed: tablet.rekeyed,
            table_unlocked: tablet.table_unlocked,
            has_seen_table_lock: tablet.has_seen_table_lock,
        };
        Ok(((taken, grant), After::Confirmed))
    }

    fn txn(&self) -> Option<TxnId> {
        Some(self.txn)
    }

    fn key(&self) -> Option<&Key> {
        self.candidates.first().map(|(key, _)| key)
    }
}

impl Serve for Sift {
    type Answer = Vec<bool>;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Vec<bool>, After)> {
        let Sift(first @ LockFirst { txn, mode, candidates, .. }) = &*self;
        check_count(candidates.len(), MAX_SPANS)?;
        let (own, fresh) = (Holder::Txn(*txn), tablet.host.clock.now());
        let want = Want { txn: *txn, mode: *mode, wait: Wait::Skip, fresh };
        let mut is_free = |(key, values): &(Key, Vec<Value>)| -> Step<bool> {
            let span = Span::Key(key.clone());
            tablet.check_inside(std::iter::once(&span))?;
            if tablet.locks.claim_on(own, &span, *mode).is_some() {
                return Ok(true);
            } else if !first.is_unchanged(tablet, key, values, fresh, progress)? {
                return Ok(false);
            }
            tablet.await_decisions(want, &span, &mut Progress::default())?;
            Ok(tablet
                .locks
                .claims_against(&span, *mode)
                .all(|claim| claim.holder == own || claim.token.is_none()))
        };
        // What would make a `LockFirst` wait or fail is left for one to meet.
        Ok((
            candidates.iter().map(|candidate| is_free(candidate).unwrap_or(true)).collect(),
            After::Confirmed,
        ))
    }
}
