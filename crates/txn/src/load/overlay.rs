//! Lets a transaction read the rows that it has loaded.

use futures::future::BoxFuture;
use lg_rows::{Entry, Found, Limit};
use lg_tablet::protocol::{PAGE_BYTES, Page};
use lg_types::{Key, KeyRange, Result, Span};

use super::Staged;
use crate::read::overlay;
use crate::route::reaching;

const ALL: Limit = Limit { rows: usize::MAX, bytes: PAGE_BYTES, reverse: false };

fn clip(spans: &[Span], range: &KeyRange) -> Vec<Span> {
    reaching(spans, range).iter().filter_map(|span| span.clip(range)).collect()
}

/// What the last of `loads` to have each of these sorted keys has for it, and the keys that none has.
pub(crate) async fn find_among(loads: &[Staged], mut keys: Vec<Key>) -> Result<(Vec<Entry>, Vec<Key>)> {
    let mut all = Vec::new();
    for staged in loads.iter().rev() {
        let found = staged.find(&keys).await?;
        keys.retain(|key| found.binary_search_by(|(own, _)| own.cmp(key)).is_err());
        all.extend(found);
    }
    Ok((all, keys))
}

impl Staged {
    /// Boxed, since every scan's type would otherwise have all of the segments' code in it.
    fn read(&self, spans: Vec<Span>, limit: Limit) -> BoxFuture<'_, Result<Found>> {
        let Staged { loaded, notice, .. } = self;
        Box::pin(
            notice.load.persist_on(loaded, move || loaded.read(&notice.load.storage, spans.clone(), limit)),
        )
    }

    /// Its first rows in sorted spans: all, or at least as many as are `enough`.
    async fn first_rows(&self, mut spans: Vec<Span>, enough: usize) -> Result<Vec<Entry>> {
        let mut rows = Vec::new();
        while !spans.is_empty() && rows.len() < enough {
            let page = self.read(spans.clone(), Limit { rows: enough, ..ALL }).await?;
            rows.extend(page.entries);
            spans = page.rest.map_or_else(Vec::new, |rest| clip(&spans, &rest));
        }
        Ok(rows)
    }

    /// Its rows and deletions with these keys, which are sorted.
    pub async fn find(&self, keys: &[Key]) -> Result<Vec<Entry>> {
        self.first_rows(keys.iter().cloned().map(Span::Key).collect(), usize::MAX).await
    }

    pub(super) async fn has_key_in(&self, span: &Span) -> Result<bool> {
        Ok(!self.first_rows(vec![span.clone()], 1).await?.is_empty())
    }

    /// Adds its rows to the first page of `spans` that lies `within` a range. The page may then end sooner.
    pub async fn lay_over(
        &self,
        page: &mut Page,
        spans: &[Span],
        within: &KeyRange,
        limit: Limit,
    ) -> Result<()> {
        let covered = match (&page.rest, limit.reverse) {
            (None, _) => within.clone(),
            (Some(rest), false) => KeyRange { end: Some(rest.start.clone()), ..within.clone() },
            (Some(rest), true) => KeyRange { start: rest.end.clone().unwrap_or_default(), ..within.clone() },
        };
        let own = self.read(clip(spans, &covered), limit).await?;
        if let Some(rest) = own.rest.filter(|rest| rest.overlaps(&covered)) {
            page.rows.retain(|(key, _)| !rest.contains(key));
            page.rest = rest.intersect(within);
        }
        let rows = limit.walk(own.entries.into_iter());
        page.rows = overlay(std::mem::take(&mut page.rows), rows, limit.reverse);
        Ok(())
    }
}
