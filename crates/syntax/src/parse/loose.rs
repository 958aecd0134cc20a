//! How operators bound in release 0.1.0, whose stored definitions must keep their meaning.

use lg_types::Result;

use super::Parser;
use super::expr::Level;
use crate::ast::Span;

/// Reads `text` as 0.1.0 did, and gives the stretch of each operator that has no brackets around it.
pub fn operations<T>(text: &str, rule: fn(&mut Parser) -> Result<T>) -> Result<Vec<Span>> {
    Parser::read(text, |parser| {
        parser.loose = Some(Vec::new());
        rule(parser).map(|_| parser.loose.take().unwrap_or_default())
    })
}

impl Parser<'_> {
    /// An operator and its operands run from the token at `first` to here.
    pub(super) fn note_operation(&mut self, first: usize) {
        if self.loose.is_some() && self.tokens[first.saturating_sub(1)].past as usize != self.at + 1 {
            let span = self.span(first);
            self.loose.get_or_insert_default().push(span);
        }
    }

    /// The level of the next operator, where it was not today's.
    pub(super) fn loose_infix(&self) -> Option<Level> {
        self.loose.as_ref()?;
        match self.peek() {
            "~" | "~*" | "!~" | "!~*" | "~~" | "~~*" | "!~~" | "!~~*" => Some(Level::Comparison),
            "operator" => Some(Level::Membership),
            _ => None,
        }
    }
}
