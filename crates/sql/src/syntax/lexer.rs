//! One cheap pass over SQL text, before the parser sees it.
//!
//! It cuts a script into statements, bounds how large and deep their trees can be, and lifts literals out
//! of a statement so that one plan serves every statement of that shape.

use lg_types::{Result, error};
use lg_value::Type;

/// A syntax tree takes a few hundred bytes a token.
const MAX_TOKENS: usize = 2_000_000;

/// Bounds the depth of a tree, which is walked and dropped by recursion. It counts the tokens of an
/// expression and of those around it; the items of a list count apart.
const MAX_CHAIN: usize = 5_000;

/// Of brackets and `CASE`.
const MAX_NESTING: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Word,
    Number,
    /// `'text'`
    String,
    /// Quoted names, parameters, and strings in the other notations.
    Opaque,
    Symbol(u8),
}

struct Token<'a> {
    kind: Kind,
    start: usize,
    text: &'a str,
}

/// Never fails: what is malformed is left for the parser to name.
fn tokens(text: &str) -> impl Iterator<Item = Token<'_>> {
    let mut at = 0;
    std::iter::from_fn(move || {
        loop {
            let (start, rest) = (at, &text.as_bytes()[at..]);
            let (kind, length) = match *rest {
                [] => return None,
                [b' ' | b'\t' | b'\n' | b'\r' | b'\x0c', ..] => (None, 1),
                [b'-', b'-', ..] => (None, run(rest, |byte| byte != b'\n' && byte != b'\r')),
                [b'/', b'*', ..] => comment(rest),
                [b'\'', ..] => quoted(rest, 0, false, Kind::String),
                [b'"', ..] => quoted(rest, 0, false, Kind::Opaque),
                [b'e' | b'E', b'\'', ..] => quoted(rest, 1, true, Kind::Opaque),
                [b'b' | b'B' | b'x' | b'X' | b'n' | b'N', b'\'', ..] => quoted(rest, 1, false, Kind::Opaque),
                [b'u' | b'U', b'&', b'\'', ..] => quoted(rest, 2, false, Kind::Opaque),
                [b'$', ..] => (Some(Kind::Opaque), dollar(rest)),
                [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => {
                    (Some(Kind::Number), run(rest, |byte| is_name(byte) || byte == b'.'))
                }
                [byte, ..] if is_name(byte) => {
                    (Some(Kind::Word), run(rest, |byte| is_name(byte) || byte == b'$'))
                }
                [byte, ..] => (Some(Kind::Symbol(byte)), 1),
            };
            at += length;
            if let Some(kind) = kind {
                return Some(Token { kind, start, text: &text[start..at] });
            }
        }
    })
}

fn is_name(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn run(bytes: &[u8], test: impl Fn(u8) -> bool) -> usize {
    bytes.iter().position(|&byte| !test(byte)).unwrap_or(bytes.len())
}

fn comment(bytes: &[u8]) -> (Option<Kind>, usize) {
    let (mut depth, mut at) = (1, 2);
    while depth > 0 {
        (depth, at) = match bytes[at..] {
            [] => return (Some(Kind::Opaque), at),
            [b'/', b'*', ..] => (depth + 1, at + 2),
            [b'*', b'/', ..] => (depth - 1, at + 2),
            _ => (depth, at + 1),
        };
    }
    (None, at)
}

fn quoted(bytes: &[u8], open: usize, backslashes: bool, kind: Kind) -> (Option<Kind>, usize) {
    let (quote, mut at) = (bytes[open], open + 1);
    loop {
        at += match bytes[at..] {
            [] => return (Some(Kind::Opaque), at),
            [b'\\', _, ..] if backslashes => 2,
            [first, second, ..] if first == quote && second == quote => 2,
            [last, ..] if last == quote => return (Some(kind), at + 1),
            _ => 1,
        };
    }
}

/// `$1`, or `$tag$ text $tag$`.
fn dollar(bytes: &[u8]) -> usize {
    let name = 1 + run(&bytes[1..], is_name);
    if bytes.get(name) != Some(&b'$') || bytes[1].is_ascii_digit() {
        return name;
    }
    let (tag, rest) = bytes.split_at(name + 1);
    memchr::memmem::find(rest, tag).map_or(bytes.len(), |end| end + 2 * tag.len())
}

/// The statements of a script that are not empty, without their semicolons.
pub fn statements(script: &str) -> impl Iterator<Item = &str> {
    let mut tokens = tokens(script);
    std::iter::from_fn(move || {
        let ends = |token: &Token| token.kind == Kind::Symbol(b';');
        let first = tokens.find(|token| !ends(token))?;
        let last = tokens.by_ref().take_while(|token| !ends(token)).last();
        let last = last.as_ref().unwrap_or(&first);
        Some(&script[first.start..last.start + last.text.len()])
    })
}

/// Its keywords and unquoted names.
pub fn words_of(statement: &str) -> impl Iterator<Item = &str> {
    tokens(statement).filter(|token| token.kind == Kind::Word).map(|token| token.text)
}

/// Refuses a statement whose tree could be too large or too deep.
pub fn check_size(statement: &str) -> Result<()> {
    /// One pair of brackets.
    #[derive(Default)]
    struct Level {
        /// Tokens in the current item of the list.
        chain: usize,
        /// The deepest brackets in the current item.
        inner: usize,
        deepest_item: usize,
        /// Set operations and joins nest across commas.
        links: usize,
    }
    impl Level {
        fn depth(&self) -> usize {
            self.links + self.deepest_item.max(self.chain + self.inner)
        }

        fn next_item(&mut self) {
            *self = Level { deepest_item: self.depth() - self.links, links: self.links, ..Level::default() };
        }
    }
    let (mut level, mut outer) = (Level::default(), Vec::new());
    for (count, token) in tokens(statement).enumerate() {
        let is = |word: &str| token.kind == Kind::Word && token.text.eq_ignore_ascii_case(word);
        if matches!(token.kind, Kind::Symbol(b'(' | b'[')) || is("case") {
            outer.push((std::mem::take(&mut level), is("case")));
        } else if let Some((parent, _)) =
            outer.pop_if(
                |(_, case)| if *case { is("end") } else { matches!(token.kind, Kind::Symbol(b')' | b']')) },
            )
        {
            level = Level { inner: parent.inner.max(level.depth()), chain: parent.chain + 1, ..parent };
        } else if token.kind == Kind::Symbol(b',') || is("when") {
            level.next_item();
        } else if is("union") || is("except") || is("intersect") || is("join") {
            level.links += 10;
            level.next_item();
        } else {
            level.chain += 1;
        }
        if level.depth() + outer.len() > MAX_CHAIN {
            return Err(error!(STATEMENT_TOO_COMPLEX, "an expression is more than {MAX_CHAIN} tokens deep"));
        }
        if outer.len() > MAX_NESTING {
            return Err(error!(
                STATEMENT_TOO_COMPLEX,
                "a statement is nested more than {MAX_NESTING} levels deep"
            ));
        }
        if count >= MAX_TOKENS {
            return Err(error!(LIMIT_EXCEEDED, "a statement has more than {MAX_TOKENS} tokens: use COPY"));
        }
    }
    Ok(())
}

/// A statement with parameters in place of its literals.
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
        let mut tokens = tokens(statement);
        let first = tokens.next()?.text;
        ["select", "update", "insert", "delete"].iter().find(|verb| first.eq_ignore_ascii_case(verb))?;
        let text = String::with_capacity(statement.len() + 8);
        let (mut shape, mut copied) = (Shape { text, types: Vec::new(), literals: Vec::new() }, 0);
        for token in tokens {
            let (ty, literal) = match (token.kind, token.text.parse::<i64>()) {
                (Kind::String, _) => (Type::Unknown, &token.text[1..token.text.len() - 1]),
                (Kind::Number, Ok(number)) if number < 1 << 31 => (Type::Int4, token.text),
                // The type of 2^31 depends on a sign before it.
                (Kind::Number, Ok(number)) if number > 1 << 31 => (Type::Int8, token.text),
                (Kind::Opaque, _) if token.text.starts_with('$') => return None,
                _ => continue,
            };
            shape.types.push(ty);
            shape.literals.push(literal);
            let mut digits = itoa::Buffer::new();
            shape.text.extend([&statement[copied..token.start], " $", digits.format(shape.types.len()), " "]);
            copied = token.start + token.text.len();
        }
        shape.text.push_str(&statement[copied..]);
        (copied > 0).then_some(shape)
    }

    pub fn literals(&self) -> impl Iterator<Item = std::borrow::Cow<'a, str>> {
        self.literals
            .iter()
            .map(|&text| if text.contains('\'') { text.replace("''", "'").into() } else { text.into() })
    }
}

#[cfg(test)]
mod tests {
    use lg_types::SqlState;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn semicolons_in_quotes_and_comments_do_not_split() {
        let script = "; a ';''' \";\" E'\\';' $x$;$$$x$ /* ; /* ; */ ; */ b -- ;\n ;; c$1 $1;-- end";
        let first = "a ';''' \";\" E'\\';' $x$;$$$x$ /* ; /* ; */ ; */ b";
        assert_eq!(statements(script).collect::<Vec<_>>(), [first, "c$1 $1"]);
    }

    #[test]
    fn long_lists_pass_and_long_chains_do_not() {
        let state = |start: &str, part: &str| {
            check_size(&(start.to_owned() + &part.repeat(6000))).err().map(|e| e.state)
        };
        assert_eq!(state("insert into t values (0)", ", (1, 2 + 3)"), None);
        assert_eq!(state("select case", " when a then b"), None);
        for part in
            ["+1", "(", "::int", " union select 1, 2", "[1]", " + case when a then b end", "+ (a.end, 1)"]
        {
            assert_eq!(state("select 1", part), Some(SqlState::STATEMENT_TOO_COMPLEX), "{part}");
        }
    }

    #[test]
    fn a_shape_keeps_what_a_parameter_cannot_stand_for() {
        let shape = Shape::of("UPDATE t2 SET a='it''s', b=1.5 WHERE id=3000000000").unwrap();
        assert_eq!(shape.text, "UPDATE t2 SET a= $1 , b=1.5 WHERE id= $2 ");
        assert_eq!(shape.types, [Type::Unknown, Type::Int8]);
        assert_eq!(shape.literals().collect::<Vec<_>>(), ["it's", "3000000000"]);
        assert_eq!(Shape::of("SELECT 1, $1"), None);
    }

    proptest! {
        #[test]
        fn any_text_is_cut_into_parts_of_itself(text in "(select |[$'\"e\\\\;/*()é1. -]){0,30}") {
            for statement in statements(&text) {
                prop_assert!(check_size(statement).is_ok() && text.contains(statement));
                prop_assert!(Shape::of(statement).is_none_or(|shape| shape.literals().count() == shape.types.len()));
            }
        }
    }
}
