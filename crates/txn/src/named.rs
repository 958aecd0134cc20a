//! Finds the leases of an earlier try with the same name.

use lg_tablet::protocol::FindNamed;
use lg_types::{RequestId, Result, Span, TableId, Token};

use crate::route::{Leg, Route};
use crate::{Session, Table, Terms};

/// A lease that is live at all its tablets.
#[derive(Clone, Copy)]
pub(crate) struct Found {
    pub token: Token,
    /// `None` if its tablets disagree, so that nobody can act under it.
    pub user: Option<RequestId>,
}

impl Session {
    /// One answer for each of `spans`, which are sorted. What is left of a range that has partly ended is revoked,
    /// since a new try would wait for it.
    pub(crate) async fn find_named(
        &self,
        table: TableId,
        spans: &[Span],
        terms: &Terms,
    ) -> Result<Vec<Option<Found>>> {
        let Some(name) = &terms.name else { return Ok(vec![None; spans.len()]) };
        let find = |leg: &Leg<Span>| FindNamed {
            spans: leg.items.to_vec(),
            mode: terms.mode,
            role: self.role.clone(),
            name: name.clone(),
        };
        let answers = self.gateway.each(Route::reading(Table::system(table)), spans, find).await?;
        let parts: Vec<_> =
            answers.into_iter().flat_map(|(leg, found)| leg.items.iter().zip(found)).collect();
        let (mut all, mut remains) = (Vec::with_capacity(spans.len()), Vec::new());
        for parts in parts.chunk_by(|a, b| a.0 == b.0) {
            let each = || parts.iter().map(|&(_, part)| part);
            let whole =
                parts[0].1.filter(|first| each().all(|part| part.is_some_and(|part| part.0 == first.0)));
            if whole.is_none() {
                remains.extend(each().flatten().map(|(token, _)| (token, parts[0].0.clone())));
            }
            let is_agreed = each().all(|part| part == whole);
            all.push(whole.map(|(token, user)| Found { token, user: is_agreed.then_some(user) }));
        }
        self.revoke_leases(table, &remains).await?;
        Ok(all)
    }
}
