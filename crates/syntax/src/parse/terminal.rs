//! Names, strings and numbers.

use lg_types::{Result, error};

use super::Parser;
use crate::ast::Name;
use crate::keyword::{Class, class};
use crate::lexer::{Kind, is_space};
use crate::literal;

/// A database, a schema and a relation.
const MAX_NAME_PARTS: usize = 3;

impl Parser<'_> {
    /// Whether the token at `distance` is a name, given that the keywords of `allowed` are.
    pub(super) fn is_name(&self, distance: usize, allowed: &[Class]) -> bool {
        let token = self.ahead(distance);
        match token.kind {
            Kind::Word => {
                let own = class(token.text);
                own == Class::Free || allowed.contains(&own)
            }
            kind => kind == Kind::QuotedName,
        }
    }

    pub(super) fn sees_name(&self) -> bool {
        self.is_name(0, &[Class::Column])
    }

    fn name_among(&mut self, allowed: &[Class]) -> Result<String> {
        if self.is_name(0, allowed) { self.label() } else { Err(self.unexpected()) }
    }

    /// Of a column, a table, a cursor and most other things.
    pub(super) fn name(&mut self) -> Result<String> {
        self.name_among(&[Class::Column])
    }

    /// Of a function, an argument or a type.
    pub(super) fn function_name(&mut self) -> Result<String> {
        self.name_among(&[Class::Function])
    }

    /// Of a role or an option.
    pub(super) fn unreserved_word(&mut self) -> Result<String> {
        self.name_among(&[Class::Column, Class::Function])
    }

    /// A name where every keyword is one.
    pub fn label(&mut self) -> Result<String> {
        match (self.kind(), self.peek()) {
            (Kind::Word, word) if word != "not" || !self.sees_infix() => {
                self.take();
                Ok(word.into())
            }
            (Kind::QuotedName, _) => self.quoted(),
            _ => Err(self.unexpected()),
        }
    }

    /// `a.b.c`, whose first part is read by `first`. It stops before `.*`.
    pub fn dotted(&mut self, first: fn(&mut Self) -> Result<String>) -> Result<Name> {
        let (start, mut qualifier, mut name) = (self.at, Vec::new(), first(self)?);
        while !self.sees(". *") && self.eat(".") {
            qualifier.push(std::mem::replace(&mut name, self.label()?));
        }
        Ok(Name { qualifier, name, span: self.span(start) })
    }

    pub(super) fn qualified_name(&mut self) -> Result<Name> {
        let (first, name) = (self.at, self.dotted(Self::name)?);
        if name.qualifier.len() >= MAX_NAME_PARTS {
            let error = error!(SYNTAX_ERROR, "improper qualified name (too many dotted names): {name}");
            return Err(self.locate(error, first));
        }
        Ok(name)
    }

    /// No table has children, so `ONLY` and `*` change nothing.
    pub(super) fn relation(&mut self) -> Result<Name> {
        if !self.eat("only") {
            self.qualified_name().inspect(|_| _ = self.eat("*"))
        } else if self.sees("(") {
            self.bracketed(Self::qualified_name)
        } else {
            self.qualified_name()
        }
    }

    pub(super) fn is_string(&self, distance: usize) -> bool {
        matches!(self.ahead(distance).kind, Kind::PlainString | Kind::String)
    }

    pub(super) fn string(&mut self) -> Result<String> {
        if self.is_string(0) { self.quoted() } else { Err(self.unexpected()) }
    }

    fn quoted(&mut self) -> Result<String> {
        let (first, token) = (self.at, self.take());
        let escape = if token.starts_with(['u', 'U']) && self.eat("uescape") { self.escape()? } else { '\\' };
        literal::text(token, escape).map_err(|error| self.locate(error, first))
    }

    fn escape(&mut self) -> Result<char> {
        if !self.is_string(0) || self.peek().starts_with('u') {
            return Err(self.mistake("UESCAPE must be followed by a simple string literal"));
        }
        match *self.quoted()?.as_bytes() {
            [byte] if !byte.is_ascii_hexdigit() && !b"+'\"".contains(&byte) && !is_space(byte) => {
                Ok(byte.into())
            }
            _ => Err(self.locate(error!(SYNTAX_ERROR, "invalid Unicode escape character"), self.at - 1)),
        }
    }

    /// A number comes next, with or without a sign.
    pub(super) fn sees_number(&self) -> bool {
        let signed = matches!(self.peek(), "+" | "-");
        matches!(self.ahead(signed.into()).kind, Kind::Integer | Kind::Decimal)
    }

    pub(super) fn number(&mut self) -> Result<String> {
        let negative = self.eat_any(&["+", "-"]) == Some("-");
        if !matches!(self.kind(), Kind::Integer | Kind::Decimal) {
            return Err(self.unexpected());
        }
        literal::number(self.take()).map(|digits| if negative { format!("-{digits}") } else { digits })
    }

    /// Without a sign.
    pub(super) fn integer(&mut self) -> Result<i32> {
        let digits = if self.kind() == Kind::Integer { literal::number(self.peek()).ok() } else { None };
        let value = digits.and_then(|digits| digits.parse().ok()).ok_or_else(|| self.unexpected())?;
        self.take();
        Ok(value)
    }

    pub(super) fn word_or_string(&mut self) -> Result<String> {
        if self.is_string(0) { self.string() } else { self.unreserved_word() }
    }

    pub(super) fn truth_word_or_string(&mut self) -> Result<String> {
        if matches!(self.peek(), "true" | "false" | "on") { self.label() } else { self.word_or_string() }
    }

    /// Of a setting or an option.
    pub(super) fn value(&mut self) -> Result<String> {
        if self.sees_number() { self.number() } else { self.truth_word_or_string() }
    }
}
