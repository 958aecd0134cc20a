//! Finds the rows of a write or a locking read, and leases them.
//!
//! Keys and plain ranges are leased outright, and the grant brings their rows. Otherwise candidates come from
//! a snapshot, and each is checked again once it is held, since it may have changed meanwhile.

use std::time::Duration;

use lg_syntax::ast::IfTaken;
use lg_txn::{Isolation, Locking, Wait};
use lg_types::{Error, HashSet, Key, Result, Span};
use lg_value::{Row, key};

use super::read::{Window, find, passes};
use super::{Arguments, BATCH_ROWS, Held, Values};
use crate::plan::{Lookup, Reach, RowLock, Search, Select, Source, Stored};
use crate::session::Session;

/// The latest version of a row that is now leased, and what the search computed for it.
pub(super) struct Found {
    pub key: Key,
    pub row: Row,
    pub extra: Values,
}

impl Found {
    /// The row that the plan's expressions are over.
    pub fn values(&mut self, stored: &Stored) -> Result<Values> {
        let mut values = stored.layout.decode(&self.row)?;
        values.append(&mut self.extra);
        Ok(values)
    }
}

impl Source {
    fn leased_table(&self) -> Result<&Stored> {
        match self {
            Source::Lookup(lookup) => Ok(&lookup.stored),
            Source::Search(search) => Ok(&search.targets[0].stored),
            Source::Unit | Source::Query(_) => Err(Error::internal("there are no rows to lease")),
        }
    }
}

fn keeps(lookup: &Lookup, row: &Row, arguments: &Arguments) -> Result<bool> {
    Ok(lookup.filter.is_none() || passes(&lookup.filter, &lookup.stored.layout.decode(row)?, arguments)?)
}

impl Session {
    /// How long a lease may be waited for.
    pub fn patience(&self) -> Wait {
        self.settings.lock_timeout.map_or(Wait::Forever, Wait::For)
    }

    pub(super) fn patience_for(&self, lock: RowLock) -> Wait {
        match lock.if_taken {
            IfTaken::Wait => self.patience(),
            IfTaken::Fail => Wait::For(Duration::ZERO),
            IfTaken::Skip => Wait::Skip,
        }
    }

    pub(super) async fn select_locked(
        &mut self,
        select: &Select,
        lock: RowLock,
        mut window: Window,
        arguments: &Arguments,
    ) -> Result<Vec<Values>> {
        if matches!(select.source, Source::Unit) {
            return Ok(vec![
                self.evaluate_all(select.output.as_deref().unwrap_or_default(), arguments.over(&[]), 1)
                    .await?,
            ]);
        }
        let mut found = self.lease_rows(&select.source, lock, window, arguments).await?;
        window.cut(&mut found);
        let stored = select.source.leased_table()?;
        let mut rows = found.into_iter().map(|mut found| found.values(stored)).collect::<Result<Vec<_>>>()?;
        self.project(select.output.as_deref().unwrap_or_default(), &mut rows, arguments).await?;
        Ok(rows)
    }

    pub(super) async fn lease_rows(
        &mut self,
        source: &Source,
        lock: RowLock,
        window: Window,
        arguments: &Arguments,
    ) -> Result<Vec<Found>> {
        let wait = self.patience_for(lock);
        let (locking, wanted) = (Locking::new(lock.mode, wait), window.end());
        match source {
            Source::Lookup(lookup) if self.leases_outright(lookup, wait, wanted) => {
                let spans = lookup.spans(&arguments.over(&[]))?;
                self.venue.heavy_if_rows(spans.len()).await;
                let rows = self.lease(lookup.stored.storage(), spans, locking).await?;
                self.venue.heavy_if_page(&rows).await;
                let mut found = Vec::with_capacity(rows.len());
                for (key, row) in rows {
                    if keeps(lookup, &row, arguments)? {
                        found.push(Found { key, row, extra: Vec::new() });
                    }
                }
                if lookup.reverse {
                    found.reverse();
                }
                Ok(found)
            }
            Source::Lookup(lookup) => {
                Box::pin(self.lease_looked_up(lookup, locking, wanted, arguments)).await
            }
            Source::Search(search) => loop {
                // Leases are kept, so each round finds fewer rows that could still change.
                if let Some(found) = Box::pin(self.lease_searched(search, locking, wanted, arguments)).await?
                {
                    return Ok(found);
                }
            },
            other => other.leased_table().map(|_| Vec::new()),
        }
    }

    /// A range's lease also holds its gaps, which REPEATABLE READ would take for a conflict if they were filled.
    fn leases_outright(&self, lookup: &Lookup, wait: Wait, wanted: Option<usize>) -> bool {
        let whole_range = lookup.filter.is_none()
            && wait != Wait::Skip
            && self.transaction.isolation() != Isolation::RepeatableRead;
        match lookup.reach() {
            _ if lookup.index.is_some() => false,
            _ if wanted.is_some() => wanted > Some(0) && lookup.is_one_row(),
            Reach::Rows => true,
            Reach::Prefix | Reach::ClosedRange => whole_range,
            Reach::OpenRange | Reach::Everything => false,
        }
    }

    async fn lease_looked_up(
        &mut self,
        lookup: &Lookup,
        locking: Locking,
        wanted: Option<usize>,
        arguments: &Arguments,
    ) -> Result<Vec<Found>> {
        let (mut found, mut held, limit) = (Vec::new(), Held::default(), wanted.unwrap_or(usize::MAX));
        // Some candidates will be gone or taken, so the scan cannot stop at the limit.
        let mut cursor = self.open(lookup, None, arguments).await?;
        while found.len() < limit
            && let Some(page) = self.next_stored(&mut cursor).await?
        {
            let mut candidates = page.into_iter().filter_map(|(key, row)| {
                keeps(lookup, &row, arguments).map(|keep| keep.then_some(key)).transpose()
            });
            loop {
                let keys = candidates
                    .by_ref()
                    .take(BATCH_ROWS.min(limit - found.len()))
                    .collect::<Result<Vec<_>>>()?;
                if keys.is_empty() {
                    break;
                }
                let latest = self.lease_keys(lookup.stored.storage(), keys.iter(), locking).await?;
                for key in keys {
                    let Some(row) = find(&latest, &key) else { continue };
                    if passes(&lookup.condition, &lookup.stored.layout.decode(row)?, arguments)? {
                        held.add(size_of::<Found>() + row.0.len())?;
                        found.push(Found { key, row: row.clone(), extra: Vec::new() });
                    }
                }
            }
        }
        Ok(found)
    }

    /// `None` if something that the engine relied on has changed.
    async fn lease_searched(
        &mut self,
        search: &Search,
        locking: Locking,
        wanted: Option<usize>,
        arguments: &Arguments,
    ) -> Result<Option<Vec<Found>>> {
        let (mut found, mut held, limit) = (Vec::new(), Held::default(), wanted.unwrap_or(usize::MAX));
        let (mut rows, mut stale) = (self.start_query(&search.query, arguments).await?, false);
        while found.len() < limit
            && let Some(batch) = rows.next().await?
        {
            self.venue.heavy_if_rows(batch.len()).await;
            let mut batch = batch.into_iter();
            while found.len() < limit && batch.len() > 0 {
                let candidates: Vec<_> = batch.by_ref().take(limit - found.len()).collect();
                let mut leased = Vec::new();
                for target in &search.targets {
                    // The key is NULL where an outer join found no row.
                    let key_of = |row: &Values| {
                        (!row[target.key[0]].is_null())
                            .then(|| key::encode(target.key.iter().map(|&at| &row[at])))
                    };
                    let keys: Vec<_> = candidates.iter().map(key_of).collect();
                    let latest =
                        self.lease_keys(target.stored.storage(), keys.iter().flatten(), locking).await?;
                    leased.push((keys, latest));
                }
                'candidates: for (number, extra) in candidates.into_iter().enumerate() {
                    let mut first = Found { key: Key::default(), row: Row::encode([]), extra: Vec::new() };
                    for (position, (target, (keys, latest))) in search.targets.iter().zip(&leased).enumerate()
                    {
                        let Some(key) = &keys[number] else { continue };
                        let Some(row) = find(latest, key) else { continue 'candidates };
                        let values = target.stored.layout.decode(row)?;
                        if position == 0 {
                            if !passes(&search.filter, &values, arguments)? {
                                continue 'candidates;
                            }
                            (first.key, first.row) = (key.clone(), row.clone());
                        }
                        stale |= target
                            .watched
                            .iter()
                            .any(|&(column, at)| values[column].compare(&extra[at]).is_ne());
                    }
                    held.add(size_of::<Found>() + first.row.0.len())?;
                    held.add_values(&extra)?;
                    found.push(Found { extra, ..first });
                }
            }
        }
        Ok((!stale).then_some(found))
    }

    /// The latest rows, in key order, of those keys that have one and were not skipped.
    pub(super) async fn lease_keys(
        &mut self,
        table: lg_txn::Table,
        keys: impl Iterator<Item = &Key>,
        locking: Locking,
    ) -> Result<Vec<(Key, Row)>> {
        let spans: Vec<_> = keys.cloned().map(Span::Key).collect();
        if spans.is_empty() { Ok(Vec::new()) } else { self.lease(table, spans, locking).await }
    }

    pub async fn lease(
        &mut self,
        table: lg_txn::Table,
        spans: Vec<Span>,
        locking: Locking,
    ) -> Result<Vec<(Key, Row)>> {
        let _waiting = self.activity.leasing();
        Ok(self.txn.lock(table, spans, locking).await?.rows)
    }
}

/// A join can reach a row more than once, and it is written only the first time.
pub(super) fn keep_first_of_each(found: &mut Vec<Found>) {
    let mut seen = HashSet::default();
    found.retain(|found| seen.insert(found.key.clone()));
}
