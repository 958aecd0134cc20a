//! A statement without its constants, under which `pg_stat_statements` counts it.

use std::fmt::Write;

use crate::lexer::{Kind, Token, tokens};

/// FNV-1a, which is the same on every machine and in every release.
#[derive(Clone, Copy, PartialEq)]
struct Hash(u64);

impl Hash {
    const EMPTY: Hash = Hash(0xcbf2_9ce4_8422_2325);

    fn with(self, bytes: impl IntoIterator<Item = u8>) -> Hash {
        let step = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        Hash(bytes.into_iter().chain([0]).fold(self.0, step))
    }
}

fn is_constant(token: &Token) -> bool {
    matches!(token.kind, Kind::PlainString | Kind::String | Kind::Bits | Kind::Integer | Kind::Decimal)
}

/// It ignores spacing, comments, the case of words, a number's sign, and the length of a list of values.
pub fn shape_id(text: &str) -> u64 {
    let (mut hash, mut is_in_list, mut lacks_operand) = (Hash::EMPTY, false, false);
    for token in tokens(text) {
        let own = &text[token.start..token.end];
        let is = |words: &[&str]| words.iter().any(|word| own.eq_ignore_ascii_case(word));
        let is_value = is_constant(&token) || token.kind == Kind::Parameter;
        let is_sign =
            lacks_operand && own == "-" && text[token.end..].starts_with(|next: char| next.is_ascii_digit());
        lacks_operand = token.kind == Kind::Operator || matches!(own, "(" | ",");
        if own == ";"
            || is_sign
            || is_in_list && (is_value || is(&["(", "[", ",", ")", "-", "null", "true", "false"]))
        {
            continue;
        }
        is_in_list = is(&["in", "values", "array"]);
        hash = match token.kind {
            _ if is_value => hash.with(*b"$"),
            Kind::Word => hash.with(own.bytes().map(|byte| byte.to_ascii_lowercase())),
            _ => hash.with(own.bytes()),
        };
    }
    hash.0
}

/// With parameters in place of its constants, and cut short at `max_bytes`.
pub fn shape(statement: &str, max_bytes: usize) -> String {
    let parameters = tokens(statement).filter(|token| token.kind == Kind::Parameter);
    let last = parameters.filter_map(|own| statement[own.start + 1..own.end].parse::<u32>().ok()).max();
    let (mut text, mut copied) = (String::new(), 0);
    let mut constants = tokens(statement).filter(is_constant).zip(u64::from(last.unwrap_or(0)) + 1..);
    while text.len() < max_bytes {
        let next = constants.next();
        let plain = &statement[copied..next.map_or(statement.len(), |(constant, _)| constant.start)];
        text.push_str(&plain[..plain.floor_char_boundary(max_bytes)]);
        let Some((constant, number)) = next.filter(|_| plain.len() < max_bytes) else { break };
        let _ = write!(text, "${number}");
        copied = constant.end;
    }
    text[..text.floor_char_boundary(max_bytes)].trim().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn constants_become_parameters_after_the_statements_own() {
        assert_eq!(shape("SELECT 'a', $2, $x$b$x$, 1.5 AS \"7\"", 99), "SELECT $3, $2, $4, $5 AS \"7\"");
        assert_eq!(shape("SELECT ééé, 'secret'", 10), "SELECT é");
    }

    #[test]
    fn only_statements_of_one_shape_share_an_id() {
        let shapes = [
            [
                "SELECT a FROM t WHERE b IN (1, 2) AND c = 'x'",
                "select a /* */ from T where b in ($1) and c=$2;",
            ],
            [
                "SELECT a FROM \"T\" WHERE b IN (1) AND c = 1",
                "SELECT a FROM \"T\" WHERE b IN (-1, 3) AND c = 2",
            ],
            ["INSERT INTO t VALUES (1, 'a')", "INSERT INTO t VALUES (2, NULL), (3, 'c')"],
            ["UPDATE t SET a = a + -5 WHERE b = 1", "UPDATE t SET a = a + 5 WHERE b=-1"],
            ["SELECT a = ANY (ARRAY[1])", "SELECT a = ANY (ARRAY[-1, 2])"],
            ["SELECT a = -b", "SELECT a=-b"],
            ["SELECT a = b", "SELECT a=b"],
            ["SELECT 1, 2", "SELECT 3,4"],
            ["SELECT 1", "SELECT 2"],
            ["SELECT a b", "SELECT a  b"],
            ["SELECT ab", "SELECT AB"],
        ];
        let ids = shapes.map(|pair| pair.map(shape_id));
        assert!(ids.iter().all(|[one, other]| one == other), "{ids:?}");
        assert_eq!(std::collections::BTreeSet::from(ids).len(), shapes.len());
    }
}
