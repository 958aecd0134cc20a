//! Lifts the literals out of a statement, so that one plan serves every statement of that shape.

use std::borrow::Cow;

use lg_value::Type;

use crate::lexer::{Kind, tokens};

/// A statement with parameters in place of its literals. Where the grammar wants a literal, as after `DATE`,
/// the shape does not parse, and the statement is planned by itself.
#[derive(Debug, PartialEq)]
pub struct Shape<'a> {
    pub text: String,
    /// The type that each literal has by itself.
    pub types: Vec<Type>,
    literals: Vec<&'a str>,
}

impl<'a> Shape<'a> {
    /// `None` unless it reads or writes rows, and has literals but no parameters.
    pub fn of(statement: &'a str) -> Option<Shape<'a>> {
        let mut tokens = tokens(statement).map(|token| (token, &statement[token.start..token.end]));
        let (_, first) = tokens.next()?;
        ["select", "update", "insert", "delete"].iter().find(|verb| first.eq_ignore_ascii_case(verb))?;
        let text = String::with_capacity(statement.len() + 8);
        let (mut shape, mut copied) = (Shape { text, types: Vec::new(), literals: Vec::new() }, 0);
        let mut lifted = false;
        for (token, text) in tokens {
            let follows_literal = std::mem::take(&mut lifted);
            let (ty, literal) = match token.kind {
                Kind::PlainString => (Type::Unknown, &text[1..text.len() - 1]),
                Kind::Integer => match text.parse::<i64>() {
                    Ok(number) if number < 1 << 31 => (Type::Int4, text),
                    // The type of 2^31 depends on a sign before it.
                    Ok(number) if number > 1 << 31 => (Type::Int8, text),
                    _ => continue,
                },
                Kind::Parameter => return None,
                // A mistake after a literal, but not after a parameter.
                Kind::Punctuation if follows_literal && matches!(text, "[" | ".") => return None,
                _ => continue,
            };
            shape.types.push(ty);
            shape.literals.push(literal);
            let mut digits = itoa::Buffer::new();
            shape.text.extend([&statement[copied..token.start], " $", digits.format(shape.types.len()), " "]);
            (copied, lifted) = (token.end, true);
        }
        shape.text.push_str(&statement[copied..]);
        (copied > 0).then_some(shape)
    }

    pub fn literals(&self) -> impl Iterator<Item = Cow<'a, str>> {
        self.literals
            .iter()
            .map(|&text| if text.contains('\'') { text.replace("''", "'").into() } else { text.into() })
    }
}
