//! Finds the leases of other tries of an acquire with a name. Those may be under way, or granted, at any time.

use lg_tablet::protocol::{FindNamed, LockNamed};
use lg_types::{HashSet, RequestId, Result, Span, TableId, Token};

use crate::acquire::Acquiring;
use crate::holder::Holder;
use crate::route::{Leg, Route};
use crate::{Session, Table, Terms};

/// A lease that is live at all its tablets.
#[derive(Clone, Copy)]
pub(crate) struct Found {
    pub token: Token,
    /// `None` if its tablets disagree, so that nobody can act under it.
    pub user: Option<RequestId>,
}

/// Pairs each part of a span with its tablet's answer.
fn parts<T>(answers: Vec<(Leg<'_, Span>, Vec<T>)>) -> Vec<(&Span, T)> {
    answers.into_iter().flat_map(|(leg, found)| leg.items.iter().zip(found)).collect()
}

impl Session {
    fn ask_for(&self, leg: &Leg<Span>, name: &str, terms: &Terms) -> FindNamed {
        FindNamed { spans: leg.items.to_vec(), mode: terms.mode, role: self.role.clone(), name: name.into() }
    }

    /// The leases of this name on any of `spans`, which are sorted.
    pub(crate) async fn find_named(
        &self,
        table: TableId,
        spans: &[Span],
        terms: &Terms,
    ) -> Result<Vec<Found>> {
        let Some(name) = &terms.name else { return Ok(Vec::new()) };
        let find = |leg: &Leg<Span>| self.ask_for(leg, name, terms);
        let parts = parts(self.gateway.each(Route::reading(Table::system(table)), spans, find).await?);
        let whole = |parts: &[(&Span, Option<(Token, RequestId)>)]| {
            let (token, user) = parts[0].1?;
            let is_agreed = parts.iter().all(|part| part.1 == parts[0].1);
            let is_whole = parts.iter().all(|part| part.1.is_some_and(|part| part.0 == token));
            is_whole.then_some(Found { token, user: is_agreed.then_some(user) })
        };
        Ok(parts.chunk_by(|a, b| a.0 == b.0).filter_map(whole).collect())
    }
}

impl Acquiring<'_> {
    /// Holds each of `spans` that has no lease of this name. What is left of a range that has partly ended is
    /// revoked, since this try could neither have it nor replace it.
    pub(crate) async fn hold_named(&self, spans: &[Span], name: &str) -> Result<Holder> {
        let (session, mut holder, mut earlier) = (self.session, self.holder(), Torn::default());
        let began = holder.id.0;
        loop {
            let lock = |leg: &Leg<Span>| {
                let wait = self.deadline.left();
                LockNamed {
                    txn: holder.id,
                    named: session.ask_for(leg, name, self.terms),
                    wait,
                    began: holder.line_up(leg, spans, self.terms.mode, wait, began),
                    seen: earlier.0.iter().map(|(token, _)| *token).max(),
                    found: Vec::new(),
                    passes_table_locks: self.passes_table_locks() || holder.was_awaited_in(self.table.id),
                }
            };
            let torn = Torn::among(&parts(self.lock_in_order(&holder, spans, lock).await?));
            if torn.0.is_empty() {
                return Ok(holder);
            }
            // Going back to the first span with later ones in hand could deadlock.
            holder.end().await;
            session.revoke_leases(self.table.id, &torn.ended_since(&earlier)).await?;
            (holder, earlier) = (self.holder(), torn);
        }
    }
}

/// Ranges that were found at some of their tablets, and not at others.
#[derive(Default)]
struct Torn(Vec<(Token, Span)>);

impl Torn {
    fn among(parts: &[(&Span, Option<Token>)]) -> Torn {
        let torn =
            parts.chunk_by(|a, b| a.0 == b.0).filter(|parts| parts.iter().any(|part| part.1 != parts[0].1));
        Torn(torn.flatten().filter_map(|&(span, token)| Some((token?, span.clone()))).collect())
    }

    /// Those that have surely ended. Tablets answer at different times, so one may have answered before the grant.
    /// But not if it was asked after the token had been seen, in an `earlier` round.
    fn ended_since(&self, earlier: &Torn) -> Vec<(Token, Span)> {
        let seen: HashSet<_> = earlier.0.iter().map(|(token, _)| token).collect();
        self.0.iter().filter(|(token, _)| seen.contains(token)).cloned().collect()
    }
}
