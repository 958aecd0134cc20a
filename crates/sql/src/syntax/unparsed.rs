//! Valid PostgreSQL that the parser cannot read, so that it is refused by name and not as bad syntax.

use lg_types::Error;

use super::lexer::words_of;

/// How a statement starts, and the clauses that it may go on with.
const CLAUSES: &[(&str, &[&str])] = &[
    (
        "alter table",
        &[
            "all in tablespace",
            "alter constraint",
            "attach partition",
            "cluster on",
            "collate",
            "detach partition",
            "drop expression",
            "drop identity",
            "inherit",
            "n_distinct",
            "not of",
            "of",
            "restart",
            "set access method",
            "set cache",
            "set generated",
            "set increment",
            "set maxvalue",
            "set minvalue",
            "set schema",
            "set start",
            "set statistics",
            "set without",
            "storage",
            "compression",
            "tablespace",
            "toast",
            "with",
        ],
    ),
    ("alter index", &["attach partition", "if exists", "reset", "set"]),
    ("create", &["on only", "check option", "security_barrier", "tablespace"]),
    (
        "create table",
        &["compression", "including", "excluding", "of", "storage", "toast", "using", "without oids"],
    ),
    ("drop index", &["concurrently"]),
    ("update", &["where current of"]),
    ("delete", &["where current of"]),
    ("insert", &["overriding user value"]),
];

pub fn refusal(statement: &str) -> Option<Error> {
    let words = format!(" {} ", words_of(statement).collect::<Vec<_>>().join(" ").to_lowercase());
    let has = |phrase: &str| words.contains(&format!(" {phrase} "));
    if words.split_once(" on conflict ").is_some_and(|(_, rest)| {
        rest.split_once(" do ").is_some_and(|(target, _)| target.split(' ').any(|word| word == "where"))
    }) {
        return Some(Error::unsupported("ON CONFLICT with an index's predicate"));
    }
    let mut candidates = CLAUSES.iter().filter(|(start, _)| words[1..].starts_with(start));
    let (start, clause) =
        candidates.find_map(|(start, clauses)| Some((start, clauses.iter().find(|clause| has(clause))?)))?;
    Some(Error::unsupported(format!("{start} .. {clause}").to_uppercase()))
}

#[cfg(test)]
mod tests {
    use lg_types::SqlState;

    use crate::syntax::parse;

    #[test]
    fn missing_features_are_named_and_mistakes_are_not() {
        for (statement, name) in [
            ("ALTER TABLE t ALTER n SET STATISTICS 100", "SET STATISTICS"),
            ("alter table t /* ! */ set\nschema other", "SET SCHEMA"),
            ("ALTER TABLE t ALTER n DROP IDENTITY", "DROP IDENTITY"),
            ("CREATE TABLE v (LIKE t INCLUDING ALL)", "INCLUDING"),
            ("CREATE VIEW w AS SELECT * FROM t WITH CHECK OPTION", "CHECK OPTION"),
            ("DROP INDEX CONCURRENTLY i", "CONCURRENTLY"),
            ("DELETE FROM t WHERE CURRENT OF c", "CURRENT OF"),
            ("INSERT INTO t VALUES (1) ON CONFLICT (id) WHERE n > 0 DO NOTHING", "predicate"),
        ] {
            let error = parse(statement).err().unwrap();
            assert!(
                error.state == SqlState::FEATURE_NOT_SUPPORTED && error.message.contains(name),
                "{error}"
            );
        }
        for statement in ["ALTER TABLE t FROB x", "ALTER TABLE t FROB 'set schema'", "CREATE TABLE t (a int"]
        {
            assert_eq!(parse(statement).err().unwrap().state, SqlState::SYNTAX_ERROR);
        }
    }
}
