//! What the oracle cannot judge: scripts, limits, the words of errors, and older definitions.

use lg_syntax::{modern_expression, modern_query, parse, statements};
use lg_types::SqlState;
use proptest::prelude::*;

#[test]
fn semicolons_in_quotes_and_comments_do_not_split() {
    let script = "; a ';''' \";\" E'\\';' $x$;$$$x$ /* ; /* ; */ ; */ b -- ;\n ;; c$1 $1;-- end";
    let first = "a ';''' \";\" E'\\';' $x$;$$$x$ /* ; /* ; */ ; */ b";
    assert_eq!(statements(script).collect::<Vec<_>>(), [first, "c$1 $1"]);
}

/// On a stack an eighth the size of a node's.
fn state(text: String) -> Option<SqlState> {
    let thread = std::thread::Builder::new().stack_size(4 << 20);
    thread.spawn(move || parse(&text).err().map(|error| error.state)).unwrap().join().unwrap()
}

#[test]
fn long_lists_pass_and_long_chains_do_not() {
    assert_eq!(state(format!("insert into t values (0){}", ", (1, 2 + 3)".repeat(6000))), None);
    assert_eq!(state(format!("select case{} end", " when a then b".repeat(6000))), None);
    assert_eq!(state(format!("select a{}", " or a".repeat(2400))), None);
    assert_eq!(state(format!("select 1 from a{}", ", a join a on a".repeat(6000))), None);
    let chains = [
        ("select 1", "+1"),
        ("select ", "+-"),
        ("select 1", " and a"),
        ("select ", "("),
        ("select ", "not "),
        ("select ", "case when "),
        ("select 1", " + case when a then b end"),
        ("select 1", "+ (a.end, 1)"),
        ("select a", "[1]"),
        ("select 1", "::int"),
        ("select 1", " isnull"),
        ("select (a)", ".a[1]"),
        ("select 1", " union select 1, 2"),
        ("select 1", " intersect select 1"),
        ("select from a", " cross join a"),
        ("select from a", " join a"),
    ];
    for (start, link) in chains {
        for length in [6000, 100_000] {
            let text = start.to_owned() + &link.repeat(length);
            assert_eq!(state(text), Some(SqlState::STATEMENT_TOO_COMPLEX), "{length} of {link}");
        }
    }
    let chains_of_chains = format!("select {}1{}", "(".repeat(100), ("+1".repeat(100) + ")").repeat(100));
    assert_eq!(state(chains_of_chains), Some(SqlState::STATEMENT_TOO_COMPLEX));
}

#[test]
fn a_mistake_is_named_and_placed() {
    for (text, message, position) in [
        ("/* é */ SELECT 'north' 'south'", "syntax error at or near \"'south'\"", 24),
        ("SELECT 1 FROM t GROUP kg", "syntax error at or near \"kg\"", 23),
        ("SELECT 1 +", "syntax error at end of input", 11),
        ("SELECT 1 < 2 < 3", "syntax error at or near \"<\"", 14),
        ("SELECT 3kg", "trailing junk after a number at or near \"3kg\"", 8),
        ("SELECT $1kg", "trailing junk after a number at or near \"$1kg\"", 8),
        ("SELECT date $1", "syntax error at or near \"$1\"", 13),
        ("SELECT 'open", "unterminated quoted string at or near \"'open\"", 8),
        ("CREATE TABEL t ()", "syntax error at or near \"TABEL\"", 8),
    ] {
        let error = parse(text).unwrap_err();
        let found = (error.state, &*error.message, error.position.map(u32::from));
        assert_eq!(found, (SqlState::SYNTAX_ERROR, message, Some(position)));
    }
}

#[test]
fn what_we_lack_is_refused_by_name() {
    for (text, feature) in [
        ("SELECT kg BETWEEN SYMMETRIC 2 AND 1", "BETWEEN SYMMETRIC"),
        ("SELECT sum(kg) OVER (ROWS 1 PRECEDING EXCLUDE TIES)", "a frame with EXCLUDE TIES"),
        ("SELECT * FROM t TABLESAMPLE system (1)", "TABLESAMPLE"),
        ("UPDATE t SET stops[2] = 'c'", "assigning to an item of an array or of jsonb"),
        ("DELETE FROM t WHERE CURRENT OF c", "WHERE CURRENT OF"),
        ("CREATE TABLE t (a int REFERENCES u MATCH PARTIAL)", "MATCH PARTIAL"),
        ("CREATE INDEX ON t (a) INCLUDE (b DESC)", "an expression, an operator class or an order in INCLUDE"),
        ("ALTER TABLE t ALTER a SET STATISTICS 5", "ALTER COLUMN SET STATISTICS"),
        ("CREATE OR REPLACE FUNCTION f() BEGIN ATOMIC SELECT 1; END", "BEGIN ATOMIC"),
        ("GRANT SELECT ON t TO a WITH GRANT OPTION", "WITH GRANT OPTION or WITH ADMIN OPTION"),
    ] {
        assert_eq!(parse(text).unwrap_err(), lg_types::Error::unsupported(feature));
    }
}

#[test]
fn definitions_of_version_1_are_spelled_as_postgresql_would() {
    for (old, new) in [
        ("kg > 0", "kg > 0"),
        ("Order > 0 AND left > end", r#""order" > 0 AND "left" > "end""#),
        ("id > 0 AND kg + 1 > 0 = true", "(id > 0) AND (((kg + 1) > 0) = true)"),
        ("~a - 1 < @b + c * 2", "(((~a) - 1) < ((@b) + (c * 2)))"),
        ("code ~ '^' || prefix", "(code ~ ('^' || prefix))"),
        ("@~a", "@ ~a"),
        ("N'a ' = CHAR 'abc'", "'a ' = CHAR(1) 'abc'"),
        ("INTERVAL '2' DECADE", "date_trunc('decade', INTERVAL '2 decades')"),
        ("INTERVAL '1:2' MINUTE TO SECOND", "INTERVAL '1:2' SECOND"),
        ("INTERVAL (n || ' days')", r#""interval" (n || ' days')"#),
        ("1 + f(a, b)[1] = ANY([1])", "1 + (f(a, b))[1] = ANY( ARRAY[1])"),
        ("-a ^ b + ~c * 2", "-a ^ b + ~c * 2"),
        ("SUBSTR(code FROM 2) <> substr(code, 1)", "substring(code FROM 2) <> substr(code, 1)"),
        ("INTERVAL '1' DAYS < INTERVAL '2' WEEK", "INTERVAL '1' DAY < INTERVAL '2 weeks'"),
        ("kg +", "kg +"),
    ] {
        assert_eq!(modern_expression(old), new);
    }
    assert_eq!(
        modern_query("SELECT limit, desc AS 'It''s', INTERVAL '3' HOURS FROM t WHERE group = 'é'"),
        r#"SELECT "limit", "desc" AS "It's", INTERVAL '3' HOUR FROM t WHERE "group" = 'é'"#
    );
}

proptest! {
    #[test]
    fn any_text_is_cut_into_parts_of_itself(text in "(select |[$'\"eu&\\\\;/*()é1. \n-]){0,30}") {
        for statement in statements(&text) {
            prop_assert!(text.contains(statement));
            prop_assert!(parse(statement).err().is_none_or(|error| error.state != SqlState::INTERNAL_ERROR));
        }
    }
}
