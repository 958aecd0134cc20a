//! The statements in a backup of 0.1.0, whose definitions are as [`modern_expression`] describes.

use std::ops::Range;

use lg_types::Result;
use lg_value::quote_literal;

use crate::legacy::respelt;
use crate::lexer::tokens;
use crate::{expression, modern_expression, modern_query, query};

/// Whether no release after 0.1.0 can have written this statement. Those add defaults and checks afterwards.
pub fn is_surely_old(statement: &str) -> bool {
    crate::parse(statement).is_err()
        || statement.starts_with("CREATE TABLE ")
            && (!expressions(statement).is_empty() || restorable(statement) != statement)
}

/// Makes the statement parse, since no definition may keep a table's rows from being restored.
pub fn restorable(statement: &str) -> String {
    let statement = &*with_unlimited_chars(statement);
    let mut text = statement.to_owned();
    if statement.starts_with("CREATE VIEW ") {
        let keyword = tokens(statement).find(|token| &statement[token.start..token.end] == "AS");
        let start = keyword.map_or(0, |token| token.end + 1);
        let body = mended(&statement[start..], modern_query, query)
            .unwrap_or_else(|failure| format!("SELECT WHERE {failure}"));
        text = statement[..start].replace(" () AS ", " AS ") + &body;
    } else if statement.starts_with("CREATE TABLE ") {
        for range in expressions(statement).into_iter().rev() {
            // A default has no brackets, which `AT TIME ZONE` or `AND` needs.
            let needs_brackets =
                |own: &String| crate::parse(&format!("CREATE TABLE t (c int DEFAULT {own})")).is_err();
            let own = mended(&statement[range.clone()], modern_expression, expression)
                .unwrap_or_else(|failure| failure);
            let is_default = statement[..range.start].ends_with("DEFAULT ");
            text.replace_range(
                range,
                &if is_default && needs_brackets(&own) { format!("({own})") } else { own },
            );
        }
    }
    // A column may have a name that is now reserved.
    respelt(&text, crate::parse)
}

/// Identity columns did not name their sequences, which keep their names when a table or column is renamed.
/// `sequences` has each name, and the call that finds the sequence from its column.
pub fn with_sequence_names(statement: &str, sequences: &[(String, String)]) -> String {
    let mut text = statement.to_owned();
    let all: Vec<_> =
        tokens(statement).map(|token| (&statement[token.start..token.end], token.end)).collect();
    let [("CREATE", _), ("TABLE", _), (table, _), ..] = all[..] else { return text };
    for (at, words) in all.windows(4).enumerate().rev() {
        let [("AS", _), ("IDENTITY", _), ("(", end), ("INCREMENT", _)] = *words else { continue };
        // An identity's type is a plain integer, so the last comma ends the column before.
        let (column, _) = all[all[..at].iter().rposition(|(word, _)| *word == ",").unwrap_or(3) + 1];
        let quoted = column.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        let column = quoted.map_or(column.into(), |name| name.replace("\"\"", "\""));
        let call = format!("pg_get_serial_sequence({}, {})", quote_literal(table), quote_literal(&column));
        if let Some((name, _)) = sequences.iter().find(|(_, found)| *found == call) {
            text.insert_str(end, &format!("SEQUENCE NAME {name} "));
        }
    }
    text
}

/// A column of `bpchar[]` was written as `character[]`, whose items have the length 1.
fn with_unlimited_chars(statement: &str) -> String {
    let mut text = statement.to_owned();
    if statement.starts_with("CREATE TABLE ") {
        let expressions = expressions(statement);
        let types: Vec<_> = tokens(statement)
            .filter(|token| statement[token.start..].starts_with("character[]"))
            .filter(|token| !expressions.iter().any(|range| range.contains(&token.start)))
            .collect();
        types.iter().rev().for_each(|token| text.replace_range(token.start..token.end, "bpchar"));
    }
    text
}

/// Text that parses, or else a condition that fails and shows it.
fn mended<T>(
    written: &str,
    modern: fn(&str) -> String,
    parse: fn(&str) -> Result<T>,
) -> Result<String, String> {
    let text = modern(written);
    match parse(&text) {
        Ok(_) => Ok(text),
        Err(cause) => Err(format!(
            "leasegrid_unusable({})",
            quote_literal(&format!("{}, in: {written}", cause.message))
        )),
    }
}

/// Where a `CREATE TABLE` has its defaults and checks.
fn expressions(statement: &str) -> Vec<Range<usize>> {
    let (mut found, mut depth, mut open, mut previous) = (Vec::new(), 0, None, "");
    for token in tokens(statement) {
        let word = &statement[token.start..token.end];
        match (word, depth, open) {
            ("DEFAULT", 1, None) if previous != "BY" => open = Some(token.end + 1),
            ("CHECK", 1, None) => open = Some(token.end + 1),
            ("," | ")", 1, Some(start)) => {
                let text = &statement[start..token.start];
                let range = match text.strip_suffix(" NOT NULL").filter(|rest| !rest.ends_with(" IS")) {
                    Some(default) => start..start + default.len(),
                    None if statement[..start].ends_with("CHECK ") => start + 1..token.start - 1,
                    None => start..token.start,
                };
                found.push(range);
                open = None;
            }
            _ => {}
        }
        depth += i32::from(matches!(word, "(" | "[")) - i32::from(matches!(word, ")" | "]"));
        previous = word;
    }
    found
}

#[cfg(test)]
mod tests {
    use super::{restorable, with_sequence_names};

    #[test]
    fn identity_columns_get_their_sequences_names() {
        let table = |[one, other]: [&str; 2]| {
            format!(
                r#"CREATE TABLE "T" (id integer GENERATED ALWAYS AS IDENTITY ({one}INCREMENT BY 1) NOT NULL,
                n numeric(4, 2), "a "",b" bigint GENERATED BY DEFAULT AS IDENTITY ({other}INCREMENT BY 2))"#
            )
        };
        let sequences = [("other", "t", "id"), ("order", r#""T""#, "id"), (r#""S""#, r#""T""#, r#"a ",b"#)]
            .map(|(name, table, column)| {
                (name.into(), format!("pg_get_serial_sequence('{table}', '{column}')"))
            });
        let named = with_sequence_names(&table(["", ""]), &sequences);
        assert_eq!(named, table(["SEQUENCE NAME order ", r#"SEQUENCE NAME "S" "#]));
        assert_eq!(with_sequence_names(&named, &sequences), named);
        assert!(crate::parse(&restorable(&named)).is_ok());
    }

    #[test]
    fn each_definition_is_mended_or_set_aside() {
        let table = "CREATE TABLE t (id integer GENERATED BY DEFAULT AS IDENTITY (CACHE 1) NOT NULL, \
            a date DEFAULT now() AT TIME ZONE 'utc' NOT NULL, b boolean DEFAULT f(1, 2) IS NOT NULL, \
            c text[] DEFAULT ARRAY['a', 'b'], CONSTRAINT one CHECK (order > 0), CONSTRAINT two CHECK (a +))";
        let mended = restorable(table);
        for part in [
            "BY DEFAULT AS IDENTITY (CACHE 1) NOT NULL,",
            "DEFAULT (now() AT TIME ZONE 'utc') NOT NULL,",
            "DEFAULT (f(1, 2) IS NOT NULL),",
            "DEFAULT ARRAY['a', 'b'],",
            "CHECK (\"order\" > 0),",
            "CHECK (leasegrid_unusable('syntax error at end of input, in: a +')))",
        ] {
            assert!(mended.contains(part), "{mended}");
        }
        let view = restorable("CREATE VIEW v (a) AS SELECT ARRAY[[1]] AS a");
        assert!(
            view.contains("leasegrid_unusable(") && view.ends_with("in: SELECT ARRAY[[1]] AS a')"),
            "{view}"
        );
        assert_eq!(restorable("CREATE VIEW v () AS SELECT FROM t"), "CREATE VIEW v AS SELECT FROM t");
        assert!(crate::parse(&mended).is_ok() && crate::parse(&view).is_ok());
    }
}
