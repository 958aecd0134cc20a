//! Binds and evaluates expressions, and compares with what PostgreSQL 18 answered.
//!
//! Each line of `answers.txt` is an expression, ` => `, and its type and text, or its error's SQLSTATE.

use lg_bind::Scope;
use lg_syntax::ast;
use lg_types::{Result, SqlState, error};
use lg_value::typing::Typer;
use lg_value::{Context, Expr, Inputs, Row, Type, Value, Zone};

#[derive(Default)]
struct Columns(Typer);

impl Scope for Columns {
    fn typer(&mut self) -> &mut Typer {
        &mut self.0
    }

    /// A column's name is its type's.
    fn column(&mut self, name: &ast::Name) -> Result<Expr> {
        Type::from_name(&name.name)
            .map(|ty| Expr::column(0, ty))
            .ok_or_else(|| error!(UNDEFINED_COLUMN, "{name}"))
    }
}

fn bind(sql: &str) -> Result<(Expr, Vec<Type>)> {
    let mut scope = Columns::default();
    let expr = lg_bind::bind(&mut scope, &lg_syntax::expression(sql)?)?;
    Ok((scope.0.settle(expr)?, scope.0.finish()))
}

fn answer(sql: &str) -> Result<String> {
    let context = Context { zone: Zone::parse("America/New_York")?, ..Context::default() };
    let (expr, _) = bind(sql)?;
    let sent: Expr = postcard::from_bytes(&postcard::to_stdvec(&expr).unwrap()).unwrap();
    let value = sent.eval(&Inputs { row: &[], params: &[], context: &context })?;
    let stored = Row::encode([&value]).decode()?.remove(0);
    let text = if value == Value::Null { "NULL".into() } else { stored.to_text(&expr.ty, &context) };
    Ok(format!("{}: {}", expr.ty.base(), text.replace('\n', "\\n")))
}

#[test]
fn answers_are_postgresqls() {
    let wrong: Vec<String> = include_str!("answers.txt")
        .lines()
        .filter_map(|line| line.rsplit_once(" => "))
        .filter_map(|(sql, expected)| {
            let found = answer(sql).unwrap_or_else(|error| format!("{:?}", error.state));
            (found != expected).then(|| format!("{sql}\n  is {found}\n not {expected}"))
        })
        .collect();
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_parameter_takes_the_type_of_its_use() {
    for (sql, expected) in [
        ("int8 = $1 AND $2", "bigint boolean"),
        ("int4 = ANY ($1) OR varchar IN ($2, $3)", "integer[] character varying character varying"),
        ("timestamptz + $2 > $1::date", "date interval"),
        ("$1::numeric(5,2) + $1 * $2", "numeric numeric"),
        ("lower($1) || $2 LIKE $3", "text text text"),
        ("coalesce($1, int2) < 3 AND $2 IS NULL", "smallint text"),
    ] {
        let types: Vec<String> = bind(sql).unwrap().1.iter().map(Type::to_string).collect();
        assert_eq!(types.join(" "), expected, "{sql}");
    }
}

#[test]
fn expressions_that_would_exhaust_a_node_are_refused() {
    let doubling = (0..20).fold("bool".to_string(), |inner, _| format!("({inner} BETWEEN false AND true)"));
    for sql in [vec!["1"; 300].join(" + "), doubling] {
        assert_eq!(bind(&sql).unwrap_err().state, SqlState::STATEMENT_TOO_COMPLEX);
    }
    for sql in [
        "repeat('abc', 100000000)",
        "repeat('a', 9000000) LIKE '%' || repeat('a', 1000000) || 'b'",
        "translate(repeat('a', 9000000), repeat('b', 1000000), '')",
        "regexp_replace(repeat('a', 100000), 'a|a.*b', '', 'g')",
    ] {
        assert_eq!(answer(sql).unwrap_err().state, SqlState::LIMIT_EXCEEDED);
        assert!(bind(sql).unwrap().0.may_be_slow());
    }
    for pattern in ["repeat('(', 300) || repeat(')', 300)", "repeat('(a)', 300)", "repeat('a', 300000)"] {
        assert_eq!(answer(&format!("'a' ~ ({pattern})")).unwrap_err().state, SqlState::STATEMENT_TOO_COMPLEX);
    }
    assert!(!bind("~int8 + 1 > length(substring(text, 2))").unwrap().0.may_be_slow());
    assert_eq!(answer(&vec!["1 = 2"; 2000].join(" OR ")).unwrap(), "boolean: f");
}

#[test]
fn a_random_operand_of_case_is_drawn_once() {
    for _ in 0..100 {
        assert_eq!(answer("CASE random(1, 2) WHEN 1 THEN 'x' WHEN 2 THEN 'x' END").unwrap(), "text: x");
    }
}

#[test]
fn only_simple_steps_may_run_on_a_shared_thread() {
    for sql in [
        "text LIKE 'a%'",
        "text ILIKE 'a%'",
        "translate(text, text, '')",
        "btrim(text, text)",
        "substring(text, text)",
        "text::jsonb @> text::jsonb",
        "text::numeric",
        "ROW(text)::text",
        "concat(ARRAY[text])",
        "quote_literal(text)",
        "ARRAY[int8] && ARRAY[int8]",
    ] {
        let expr = bind(sql).unwrap().0;
        assert!(!expr.is_proportional() && expr.may_be_slow(), "{sql}");
    }
    for sql in [
        "int8 * 2 - 1",
        "int8 + 1.5",
        "text || int8",
        "lower(text) IN ('a', 'b')",
        "now() + interval '1 day'",
    ] {
        let expr = bind(sql).unwrap().0;
        assert!(expr.is_proportional() && !expr.may_be_slow(), "{sql}");
    }
    for sql in ["text::char(2000000) || 'a'", "int8::numeric / 3 / 7", &vec!["text < text"; 100].join(" OR ")]
    {
        assert!(bind(sql).unwrap().0.may_be_slow(), "{sql}");
    }
}
