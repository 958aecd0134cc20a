//! Guesses which rows a write must keep key shares out of, before it leases them (journal/key-shares.md).
//!
//! To wait for a sharer with the row in hand would deadlock if that sharer went on to update it. So as in PostgreSQL, a
//! row that is about to lose a key is leased totally at once. A wrong guess can only cost a wait.

use lg_query::plan::expr::is_volatile;
use lg_txn::{Locking, Wait};
use lg_types::{HashMap, HashSet, Key, Mode, Result, Span, normalize};
use lg_value::{Expr, Value};

use super::{Arguments, Values, count_calls};
use crate::driver::Executor;
use crate::program::{Lookup, Stored};

/// Each takes a round.
const MAX_RUNS: usize = 16;

/// What a write will do to the keys of a row.
#[derive(Clone, Copy)]
pub(super) struct Outlook<'a> {
    pub new_keys: &'a [(usize, Expr)],
    pub filter: Option<&'a Expr>,
    /// What those read after the row's own columns.
    pub beside: &'a [Value],
}

impl Executor<'_> {
    pub(super) fn may_be_shared(&self, stored: &Stored) -> bool {
        self.session.catalog().is_referenced(&stored.table)
    }

    /// The mode in which to lease the `spans` of a lookup.
    pub(super) async fn mode_for_lookup(
        &mut self,
        (Lookup { stored, filter, .. }, spans): (&Lookup, &[Span]),
        new_keys: &[(usize, Expr)],
        locking: Locking,
        arguments: &Arguments,
    ) -> Result<Mode> {
        let total = match filter.as_ref().filter(|filter| !is_volatile(filter)) {
            _ if !new_keys.is_empty() => {
                let outlook = Outlook { new_keys, filter: filter.as_ref(), beside: &[] };
                self.about_to_change(stored, spans, |_| outlook, arguments).await?
            }
            Some(filter) if locking.wait != Wait::Skip && !locking.descending && !has_ranges(spans) => {
                self.unless_held_and_rejected(stored, spans, filter, arguments).await?
            }
            _ => return Ok(locking.mode),
        };
        self.lease_some_totally(stored, spans, &total, locking).await
    }

    /// The mode in which to lease the keys of `rows`. Those without an outlook will be deleted.
    pub(super) async fn mode_for_rows(
        &mut self,
        stored: &Stored,
        rows: Vec<(Key, Option<Outlook<'_>>)>,
        locking: Locking,
        arguments: &Arguments,
    ) -> Result<Mode> {
        let all = normalize(rows.iter().map(|(key, _)| Span::Key(key.clone())).collect());
        let updated = HashMap::from_iter(rows.iter().filter_map(|(key, outlook)| Some((key, (*outlook)?))));
        let unsure = updated.iter().filter(|(_, outlook)| !outlook.new_keys.is_empty());
        let spans = Vec::from_iter(unsure.map(|(&key, _)| Span::Key(key.clone())));
        let mut total = self.about_to_change(stored, &spans, |key| updated[key], arguments).await?;
        total.extend(rows.iter().filter(|(_, outlook)| outlook.is_none()).map(|(key, _)| key.clone()));
        self.lease_some_totally(stored, &all, &total, locking).await
    }

    /// The rows in `spans` whose keys would change if they were written now. Of a range, the first few will do.
    async fn about_to_change<'a>(
        &mut self,
        stored: &Stored,
        spans: &[Span],
        outlook: impl Fn(&Key) -> Outlook<'a>,
        arguments: &Arguments,
    ) -> Result<HashSet<Key>> {
        let (mut scan, mut found) =
            (self.session.txn.look_ahead(stored.storage(), spans)?, HashSet::default());
        let needs_all = !has_ranges(spans);
        while (needs_all || found.is_empty())
            && let Some(page) = scan.next(usize::MAX).await?
        {
            self.session.venue.heavy_if_page(&page).await;
            for (key, row) in page {
                if self.changes_key(stored.layout.decode(&row)?, outlook(&key), arguments) {
                    found.insert(key);
                }
            }
        }
        Ok(found)
    }

    /// A value that comes to a call which acts, such as `nextval`, counts as new. Other errors are for the write to report.
    fn changes_key(&self, mut row: Values, outlook: Outlook, arguments: &Arguments) -> bool {
        row.extend_from_slice(outlook.beside);
        let differs = |(column, value): &(usize, Expr)| match self.compute(value, arguments.over(&row)) {
            Ok(new) => new != row[*column],
            Err(_) => count_calls(std::slice::from_ref(value)) > 0,
        };
        self.passes(outlook.filter, &row, arguments).unwrap_or(false) && outlook.new_keys.iter().any(differs)
    }

    /// To take a row that it does not hold in the weaker mode first could deadlock a later statement with a sharer.
    async fn unless_held_and_rejected(
        &mut self,
        stored: &Stored,
        keys: &[Span],
        filter: &Expr,
        arguments: &Arguments,
    ) -> Result<HashSet<Key>> {
        let (table, txn) = (stored.storage(), &self.session.txn);
        let is_held = |key: &&Span| {
            txn.holds(table.id, key, Mode::Exclusive) || txn.leases.at(table.id, key.start()).is_some()
        };
        let held = Vec::from_iter(keys.iter().filter(is_held).map(Span::start));
        let mut total = HashSet::from_iter(keys.iter().map(Span::start).cloned());
        let locking = Locking::new(Mode::Exclusive, self.session.patience());
        for (key, row) in self.lease_keys(table, held.into_iter(), locking).await? {
            if matches!(self.passes(Some(filter), &stored.layout.decode(&row)?, arguments), Ok(false)) {
                total.remove(&key);
            }
        }
        Ok(total)
    }

    /// If only some of the sorted `spans` are `total`, it leases each in its own mode, unless that would take too many
    /// rounds. Returns the mode in which to go on and lease them all.
    async fn lease_some_totally(
        &mut self,
        stored: &Stored,
        spans: &[Span],
        total: &HashSet<Key>,
        locking: Locking,
    ) -> Result<Mode> {
        let mode = |span: &Span| if total.contains(span.start()) { Mode::Total } else { Mode::Exclusive };
        let runs = Vec::from_iter(spans.chunk_by(|a, b| mode(a) == mode(b)));
        if total.is_empty() {
            return Ok(Mode::Exclusive);
        } else if has_ranges(spans) || !(2..=MAX_RUNS).contains(&runs.len()) {
            return Ok(Mode::Total);
        }
        for run in runs {
            self.lease(stored.storage(), run.to_vec(), Locking { mode: mode(&run[0]), ..locking }).await?;
        }
        Ok(Mode::Exclusive)
    }
}

fn has_ranges(spans: &[Span]) -> bool {
    spans.iter().any(|span| matches!(span, Span::Range(_)))
}
