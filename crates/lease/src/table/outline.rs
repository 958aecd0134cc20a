//! Who blocks whom, for people. The work grows with the holders and waiters, and hardly with what they hold.

use std::collections::BTreeMap;

use lg_types::{Mode, Span, Token};

use super::{Claim, LockTable};
use crate::{ClaimView, Holder};

impl LockTable {
    /// One claim of each holder, which is exclusive if any is.
    pub fn samples(&self) -> impl Iterator<Item = ClaimView<'_>> {
        self.live.values().filter_map(|&holding| {
            let mut held = self.holdings[holding].held.iter().map(|&claim| &self.claims[claim]);
            let writing = held.clone().find(|claim| claim.mode.covers(Mode::Exclusive) && !claim.is_reserved);
            writing.or_else(|| held.find(|claim| !claim.is_reserved)).map(|claim| self.view(claim))
        })
    }

    /// Each waiting claim, with the name of its wait and the claim that it follows.
    pub fn waiters(&self) -> impl Iterator<Item = (ClaimView<'_>, Token, ClaimView<'_>)> {
        let waiting = self.live.values().flat_map(|&holding| &self.holdings[holding].waiting);
        waiting.map(|&claim| &self.claims[claim]).filter(|claim| !claim.is_reserved).filter_map(|claim| {
            let waiting = claim.waiting?;
            Some((self.view(claim), waiting.name, self.view(&self.claims[waiting.follows])))
        })
    }

    /// A claim that conflicts with one on `span`, for each of at `most` so many holders.
    pub fn holders_against<'a>(&'a self, span: &'a Span, mode: Mode, most: usize) -> Vec<ClaimView<'a>> {
        if self.is_searched_by_holder(span) && mode != Mode::DefinitionChange {
            let is_rival = |claim: &Claim| mode.conflicts_with(claim.mode);
            let found = self.live.values().filter_map(|&holding| self.find_held(holding, span, is_rival));
            return found.take(most).map(|claim| self.view(&self.claims[claim])).collect();
        }
        let (mut found, mut claims) = (BTreeMap::<Holder, _>::new(), self.claims_against(span, mode));
        while let Some(claim) = claims.next().filter(|_| found.len() < most) {
            found.entry(claim.holder).or_insert(claim);
        }
        found.into_values().collect()
    }
}
