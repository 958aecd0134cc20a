//! Reading changes a page at a time. The owner plans one, and any node brings what it needs from segments.

use std::sync::Arc;

use futures::future::try_join_all;
use lg_segment::{Found, Limit};
use lg_types::{Error, Key, KeyRange, Result, Span, Timestamp, error};
use lg_value::Remark;
use serde::{Deserialize, Serialize};

use super::{Cutoff, Kind, Piece, Position, RowChange};
use crate::manifest::Run;
use crate::{Fetch, Rows, Storage};

/// How many of a memtable's changes a plan looks at, and how many keys one lookup asks for.
const MAX_KEYS: usize = 1024;

/// It can be read for a few seconds, after which its segments may be gone.
#[derive(Debug, Serialize, Deserialize)]
pub struct ChangePlan {
    pub range: KeyRange,
    from: Position,
    pieces: Vec<Arc<Piece>>,
    unflushed: ChangePage,
    /// What lies beneath those, if it is needed to tell whether their keys had rows.
    runs: Arc<Vec<Run>>,
}

/// Every change from some position up to `next`, in order. There may be none.
#[derive(Debug, Serialize, Deserialize)]
pub struct ChangePage {
    pub changes: Vec<RowChange>,
    pub next: Position,
}

pub fn changes_are_gone() -> Error {
    error!(SNAPSHOT_TOO_OLD, "the changes that follow this cursor are no longer kept")
}

impl Rows {
    /// Every write at or below `until` must have been applied, and no more may come.
    pub fn plan_changes(
        &self,
        range: &KeyRange,
        from: &Position,
        until: Timestamp,
        bytes: usize,
    ) -> Result<ChangePlan> {
        let Some(history) = self.history().filter(|history| history.since < from.at) else {
            let cutoff = self.history().map_or(Cutoff::Start, |history| history.cutoff);
            return Err(changes_are_gone().with_detail(cutoff.detail()));
        };
        let mut unflushed = ChangePage { changes: Vec::new(), next: Position::after(until) };

        let ahead =
            history.pieces.iter().filter(|piece| piece.newest >= from.at && piece.range.overlaps(range));
        let mut starts =
            Vec::from_iter(ahead.clone().map(|piece| &piece.first).filter(|first| *first > from));
        starts.sort_unstable();
        starts.dedup();
        unflushed.end_before(starts.get(1).copied());

        for generation in self.memtables_from(self.current().unflushed) {
            generation.memtable.copy_changes(range, from, (MAX_KEYS, bytes), &mut unflushed);
        }
        let is_settled = unflushed.changes.iter().all(|change| change.had_row.is_some());
        Ok(ChangePlan {
            range: range.clone(),
            from: from.clone(),
            pieces: ahead.filter(|piece| piece.first < unflushed.next).cloned().collect(),
            runs: if is_settled { Arc::default() } else { self.current().manifest.runs.clone() },
            unflushed,
        })
    }
}

impl ChangePlan {
    /// Takes about `bytes` from each of its segments.
    pub async fn read(mut self, storage: &Arc<Storage>, bytes: usize) -> Result<ChangePage> {
        let stored = self.pieces.iter().map(|piece| piece.read(storage, &self.range, &self.from, bytes));
        let mut pages = try_join_all(stored).await?;
        self.unflushed.end_before(pages.iter().map(|page| &page.next).min());
        storage.find_earlier_rows(&self.runs, &mut self.unflushed.changes).await?;
        let next = self.unflushed.next.clone();
        pages.push(self.unflushed);
        let changes = pages.into_iter().flat_map(|page| page.changes).filter(|change| change.position < next);
        Ok(ChangePage { changes: in_order(changes.collect()), next })
    }
}

impl ChangePage {
    pub(crate) fn end_before(&mut self, end: Option<&Position>) {
        if let Some(end) = end.filter(|end| **end < self.next) {
            self.changes.retain(|change| change.position < *end);
            self.next = end.clone();
        }
    }
}

/// Sorts changes that come from the oldest source first, and leaves one for each position. A transaction may have
/// written over its own load, and a successor replays some writes that were flushed already.
pub(super) fn in_order(mut changes: Vec<RowChange>) -> Vec<RowChange> {
    changes.sort_by(|a, b| a.position.cmp(&b.position));
    changes.dedup_by(|later, first| {
        let is_same = later.position == first.position;
        if is_same {
            let transient =
                Remark::row(first.row.take()).filter(|_| later.row.is_none() && first.had_row == Some(false));
            first.row = later.row.take().or(transient.map(|row| Remark::Transient.on(&row)));
        }
        is_same
    });
    changes
}

impl Piece {
    pub(super) async fn read(
        &self,
        storage: &Arc<Storage>,
        range: &KeyRange,
        from: &Position,
        bytes: usize,
    ) -> Result<ChangePage> {
        let mut page = ChangePage { changes: Vec::new(), next: Position::after(Timestamp::MAX) };
        let (from, limit) = (from.max(&self.first), Limit { rows: usize::MAX, bytes, reverse: false });
        let Some(range) = self.range.intersect(range) else { return Ok(page) };
        match &self.kind {
            Kind::Load { replaces } => {
                let rest = range.intersect(&KeyRange { start: from.key.clone(), end: None });
                let Some(rest) = rest else { return Ok(page) };
                let run = Run(self.run.segments_in(&rest).to_vec());
                let fetch = Fetch::of_run(storage.clone(), run, vec![Span::Range(rest)], limit);
                let Found { entries, rest } = fetch.run().await?.into_found();
                let position = |key| Position { at: self.newest, key };
                let change =
                    |(key, row)| RowChange { position: position(key), row, had_row: Some(*replaces) };
                page.changes.extend(entries.into_iter().map(change));
                page.end_before(rest.map(|rest| position(rest.start)).as_ref());
            }
            Kind::Changes(lasts) => {
                let file = lasts.partition_point(|last| last < from);
                let Some(last) = lasts.get(file) else { return Ok(page) };
                let rest = vec![Span::Range(KeyRange { start: from.to_key(), end: None })];
                let Found { entries, rest } =
                    storage.segments.lookup(&self.run.0[0], file, rest, limit).await?;
                for entry in entries {
                    let change = RowChange::from_entry(entry)?;
                    page.changes.extend(range.contains(&change.position.key).then_some(change));
                }
                let next_file =
                    (file + 1 < lasts.len()).then(|| Position { at: last.at, key: last.key.next() });
                page.end_before(
                    rest.map(|rest| Position::from_key(&rest.start)).transpose()?.or(next_file).as_ref(),
                );
            }
        }
        Ok(page)
    }
}

impl Storage {
    /// Looks in `runs` for the keys of those changes that do not know whether they had a row.
    pub(super) async fn find_earlier_rows(
        self: &Arc<Self>,
        runs: &Arc<Vec<Run>>,
        changes: &mut [RowChange],
    ) -> Result<()> {
        let mut unsure = Vec::from_iter(changes.iter_mut().filter(|change| change.had_row.is_none()));
        unsure.sort_by(|a, b| a.position.key.cmp(&b.position.key));
        let mut rest = &mut unsure[..];
        while !rest.is_empty() {
            let mut keys: Vec<Key> = rest.iter().take(MAX_KEYS).map(|own| own.position.key.clone()).collect();
            keys.dedup();
            let limit = Limit { rows: MAX_KEYS, bytes: usize::MAX, reverse: false };
            let fetch =
                Fetch::of_runs(self.clone(), runs.clone(), keys.into_iter().map(Span::Key).collect(), limit);
            let fetched = fetch.run().await?;
            while let Some(row) = rest.first().and_then(|change| fetched.get(&change.position.key)) {
                rest[0].had_row = Some(row.is_some());
                rest = &mut rest[1..];
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lg_value::{Row, Value};

    use super::*;

    #[test]
    fn a_loaded_row_that_its_transaction_deletes_is_transient_however_often_that_is_replayed() {
        let row = Row::encode([&Value::Int(1)]);
        let change = |row, had_row| RowChange { position: Position::default(), row, had_row: Some(had_row) };
        let changes = vec![change(Some(row.clone()), false), change(None, true), change(None, false)];
        assert_eq!(in_order(changes), [change(Some(Remark::Transient.on(&row)), false)]);
    }
}
