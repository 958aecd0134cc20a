//! The keys that a connection lost with an attached lease, once no owner could refuse them for it.
//!
//! An owner refuses the token of a lease that has ended. But the connection cannot keep presenting that token
//! when it has leased some of the keys again, or when the table has other storage. It then refuses them itself.

use std::collections::BTreeSet;

use lg_types::{Error, KeyRange, Result, Span, TableId, Token, error};

use crate::missed::sent_behind;
use crate::route::reaching;

/// Nearly always empty, so it has no index.
#[derive(Clone, Default)]
pub(crate) struct Lost(Vec<Loss>);

/// It lasts until all its tokens are released, or all its keys are acquired again.
#[derive(Clone)]
struct Loss {
    table: TableId,
    /// Sorted, and apart.
    spans: Vec<Span>,
    /// None, if the keys were never granted: see [`crate::Session::statement_failed`].
    tokens: BTreeSet<Token>,
}

/// Storage that takes the place of a table's earlier storage.
#[derive(Clone, Copy, Debug)]
pub struct Heir {
    pub table: TableId,
    /// Otherwise nobody can tell which of its rows a lease stood for, and all are refused.
    pub same_keys: bool,
}

impl Lost {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn tokens(&self) -> BTreeSet<Token> {
        self.0.iter().flat_map(|loss| &loss.tokens).copied().collect()
    }

    pub fn has(&self, token: Token) -> bool {
        self.0.iter().any(|loss| loss.tokens.contains(&token))
    }

    pub fn has_keys_in(&self, table: TableId) -> bool {
        self.0.iter().any(|loss| loss.table == table)
    }

    pub fn add(&mut self, table: TableId, span: Span, token: Token) {
        self.0.push(Loss { table, spans: vec![span], tokens: [token].into() });
    }

    /// An acquire of `spans`, which are sorted, has failed.
    pub fn add_missed(&mut self, table: TableId, spans: Vec<Span>) {
        self.0.push(Loss { table, spans, tokens: BTreeSet::new() });
    }

    pub fn has_missed(&self) -> bool {
        self.0.iter().any(|loss| loss.tokens.is_empty())
    }

    pub fn forget_missed(&mut self) {
        self.0.retain(|loss| !loss.tokens.is_empty());
    }

    /// Fails if a key of `spans`, which are sorted, is lost.
    pub fn check(&self, table: TableId, spans: &[Span]) -> Result<()> {
        let meets = |loss: &&Loss| {
            loss.table == table && loss.spans.iter().any(|own| !reaching(spans, &own.to_range()).is_empty())
        };
        self.0.iter().find(meets).map_or(Ok(()), |loss| Err(lost(&Vec::from_iter(loss.tokens.clone()))))
    }

    /// A lease with which keys of `span` were lost.
    pub fn token_within(&self, table: TableId, span: &Span) -> Option<Token> {
        let meets = |loss: &&Loss| loss.table == table && !reaching(&loss.spans, &span.to_range()).is_empty();
        self.0.iter().filter(meets).find_map(|loss| loss.tokens.first().copied())
    }

    pub fn release(&mut self, token: Token) {
        self.0.retain_mut(|loss| !loss.tokens.remove(&token) || !loss.tokens.is_empty());
    }

    /// Adds the losses of `earlier` that have been released since.
    pub fn restore(&mut self, earlier: Lost) {
        let kept = self.tokens();
        self.0.extend(
            earlier.0.into_iter().filter(|loss| loss.tokens.is_empty() || !loss.tokens.is_subset(&kept)),
        );
    }

    /// The connection has acquired `spans`, which are sorted.
    pub fn regain(&mut self, table: TableId, spans: &[Span]) {
        for loss in self.0.iter_mut().filter(|loss| loss.table == table) {
            loss.spans = loss.spans.iter().flat_map(|own| without(own.to_range(), spans)).collect();
        }
        self.0.retain(|loss| !loss.spans.is_empty());
    }

    pub fn pass_on(&mut self, table: TableId, heirs: &[Heir]) {
        let losses: Vec<_> = self.0.extract_if(.., |loss| loss.table == table).collect();
        for &Heir { table, same_keys } in heirs.iter().filter(|_| !losses.is_empty()) {
            if same_keys {
                self.0.extend(losses.iter().map(|loss| Loss { table, ..loss.clone() }));
            } else {
                let tokens = losses.iter().flat_map(|loss| &loss.tokens).copied().collect();
                self.0.push(Loss { table, spans: vec![Span::Range(KeyRange::default())], tokens });
            }
        }
    }
}

/// The parts of `range` that lie outside the sorted `holes`.
fn without(range: KeyRange, holes: &[Span]) -> Vec<Span> {
    let (mut parts, mut next) = (Vec::new(), Some(range.start.clone()));
    for hole in reaching(holes, &range) {
        parts.extend(next.map(|start| KeyRange { start, end: Some(hole.start().clone()) }));
        next = hole.to_range().end;
    }
    parts.extend(next.map(|start| KeyRange { start, end: range.end }));
    parts.into_iter().filter(|part| !part.is_empty()).map(Span::Range).collect()
}

pub(crate) fn lost(tokens: &[Token]) -> Error {
    let names: Vec<_> = tokens.iter().map(Token::to_string).collect();
    match &names[..] {
        [] => sent_behind(),
        [token] => error!(LEASE_LOST, "the lease with token {token} has ended"),
        _ => error!(LEASE_LOST, "{} leases have ended", names.len())
            .with_detail(format!("Tokens: {}.", names.join(", "))),
    }
}

#[cfg(test)]
mod tests {
    use lg_types::Key;

    use super::*;

    #[test]
    fn only_the_keys_acquired_again_are_regained() {
        let key = |byte: u8| Key::from(&[byte][..]);
        let range = |start, end| Span::Range(KeyRange { start: key(start), end: Some(key(end)) });
        let (table, mut lost) = (TableId(7), Lost::default());
        lost.add(table, range(2, 9), Token(1));
        lost.regain(table, &[range(0, 3), Span::Key(key(5)), range(8, 20)]);
        let refused = (0..12).filter(|&byte| lost.check(table, &[Span::Key(key(byte))]).is_err());
        assert_eq!(Vec::from_iter(refused), [3, 4, 6, 7]);
        lost.regain(table, &[range(3, 8)]);
        assert!(lost.is_empty());
    }
}
