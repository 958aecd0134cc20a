//! Every kernel against the row-by-row definition, on the values where they are most likely to part.

use lg_bind::Scope;
use lg_syntax::ast;
use lg_value::typing::Typer;

use super::*;

const BIG: &str = "99999999999999999999999999999999999999";
/// With both changes of New York's clocks, and a time before it had a zone.
const TIMES: [&str; 8] = [
    "2026-03-08 07:30:15.5+00",
    "2026-11-01 05:59:59+00",
    "2026-11-01 06:30+00",
    "2027-01-01 02:00+00",
    "1800-12-31 23:59:59.9",
    "0001-01-01 01:00+00",
    "0044-03-15 12:00 BC",
    "-infinity",
];

const DOCUMENTS: [&str; 7] = [
    "{}",
    r#"["a", {"a": 1}]"#,
    r#""a""#,
    r#"{"a": null, "\"": ""}"#,
    r#"{"": {"a": [1, "}"]}, "a": "x\"\\\n", "é": 1.50}"#,
    r#"{"\"": "\\", "a": {"a": "é, :"}, "é": "\""}"#,
    r#"{"a": "é", "aa": true}"#,
];

fn samples() -> Vec<(Type, Vec<&'static str>)> {
    vec![
        (Type::Int2, vec!["0", "-1", "7", "32767", "-32768"]),
        (Type::Int4, vec!["0", "-1", "3", "2147483647", "-2147483648"]),
        (Type::Int8, vec!["0", "-1", "7", "9223372036854775807", "-9223372036854775808"]),
        (Type::Float4, vec!["0.1", "-0", "NaN"]),
        (Type::Float8, vec!["0", "-0", "0.1", "1e308", "1e-308", "NaN", "-Infinity"]),
        (Type::Numeric(Some((15, 2))), vec!["0", "-0.01", "7", "9999999999999.99"]),
        (Type::Numeric(Some((38, 0))), vec!["0", "7", BIG]),
        (
            Type::Numeric(None),
            vec![
                "7.000",
                "1e40",
                "0.000",
                "-2.5",
                "0.00005",
                "9999.99995",
                "10000",
                "0.33333333333333333333",
            ],
        ),
        (Type::Text, vec!["", "a", "é", "bé\na", "a ", "%", "bAd"]),
        (Type::Jsonb, DOCUMENTS.into()),
        (Type::Char(Some(3)), vec!["a", "ab "]),
        (Type::Date, vec!["2026-02-28", "0044-03-15 BC", "infinity"]),
        (Type::Timestamp, TIMES.into()),
        (Type::TimestampTz, TIMES.into()),
        (Type::Bool, vec!["t", "f"]),
    ]
}

const EXPRESSIONS: &str = "a + b; a - b; a * b; a / b; a % b; a * b * b; 1 - a; a * 0.5; a + NULL; a = b; a < b;
    a >= b; a <> 7; 0.5 < a; a IN (0, 7); a NOT IN (0, NULL); a NOT IN ('a', 'é'); a IS NULL; a AND b; a OR NOT b;
    coalesce(a, b); coalesce(a, 0); CASE WHEN a > b THEN a ELSE b END; CASE WHEN b <> 0 THEN a / b END;
    CASE WHEN a > 0 THEN 1 WHEN a < 0 THEN 2.5 END; a::int4; a::int8; a::float8; a::text; a::numeric;
    round(a, 0); round(a, 4); round(a, -1); a / b + a; a / 3 < b; (a / b)::float8; a::numeric(20,4); a::numeric(3,0); a::timestamp; a LIKE 'a'; a LIKE '%a'; a NOT LIKE '_'; a LIKE 'b_%';
    a LIKE '\\%'; a ILIKE '%A_'; a ILIKE 'É'; lower(a); upper(a); length(a); substr(a, 2); substr(a, 1, 2);
    substr(a, 0, 2); substr(a, 2, 0); substring(a, 9, 1); substr(a, 1, -1); a || b; 'é' || a; a || NULL::text;
    a -> 'a'; a ->> 'a'; a ->> 'é'; a ->> '\"'; a -> ''; a -> 'a' ->> 'a'; a ->> 0; strpos(a, b); strpos(a, 'a'); extract(year FROM a); extract(day FROM a) + 1;
    extract(hour FROM a); extract(second FROM a); extract(isodow FROM a); extract(epoch FROM a); a::date;
    date_part('Minutes', a); date_part('week', a); date_part('timezone', a); date_part('soon', a);
    date_trunc('hour', a); date_trunc('day', a); date_trunc('week', a); date_trunc('MON', a); date_trunc('dow', a)";

struct Pair([Type; 2], Typer);

impl Scope for Pair {
    fn typer(&mut self) -> &mut Typer {
        &mut self.1
    }

    fn column(&mut self, name: &ast::Name) -> Result<Expr> {
        let position = usize::from(name.name == "b");
        Ok(Expr::column(position, self.0[position].clone()))
    }
}

#[test]
fn kernels_agree_with_the_definitions() {
    let zone = lg_value::Zone::parse("America/New_York").unwrap();
    let eval = Evaluator { context: Context { zone, ..Context::default() }, system: None };
    let values = |(ty, texts): &(Type, Vec<&str>)| -> Vec<Value> {
        texts.iter().map(|text| Value::parse(text, ty, &eval.context).unwrap()).chain([Value::Null]).collect()
    };
    let (samples, mut compared) = (samples(), 0);
    for text in EXPRESSIONS.split(';') {
        let parsed = lg_syntax::expression(text).unwrap();
        for (a, b) in samples.iter().flat_map(|a| samples.iter().map(move |b| (a, b))) {
            let types = [a.0.clone(), b.0.clone()];
            let Ok(mut expr) = lg_bind::bind(&mut Pair(types.clone(), Typer::default()), &parsed) else {
                continue;
            };
            expr.rewrite(&mut |part| crate::optimize::fold(part, &[], &eval));
            // One row at a time, or a row that a kernel declines would hide its answers for the others.
            for row in
                values(a).into_iter().flat_map(|x| values(b).into_iter().map(move |y| vec![x.clone(), y]))
            {
                let show = |value: Value| (value.is_null(), value.to_text(&expr.ty, &eval.context));
                let batch = Batch::from_rows(&types, std::slice::from_ref(&row)).unwrap();
                let projected = eval.project(std::slice::from_ref(&expr), &batch);
                let found =
                    projected.map(|batch| show(batch.to_rows([&expr.ty]).unwrap().remove(0).remove(0)));
                assert_eq!(found, eval.value(&expr, &row).map(show), "{text} of {row:?} as {types:?}");
                compared += 1;
            }
        }
    }
    assert!(compared > 50_000, "only {compared} cases were bound");
}

#[test]
fn numerics_of_mixed_scales_keep_their_digits() {
    let (eval, mut rng) =
        (Evaluator { context: Context::default(), system: None }, fastrand::Rng::with_seed(1));
    let types = [Type::Numeric(None), Type::Numeric(None)];
    for text in
        "a + b; a - b; a * b; a / b; a < b; a = b; a::float8; a::numeric(12,3); round(a, 2)".split(';')
    {
        let parsed = lg_syntax::expression(text).unwrap();
        let mut expr = lg_bind::bind(&mut Pair(types.clone(), Typer::default()), &parsed).unwrap();
        expr.rewrite(&mut |part| crate::optimize::fold(part, &[], &eval));
        let mut computed = 0;
        for _ in 0..5000 {
            let mut number = || {
                let most = 10i128.pow(rng.u32(..24));
                Value::from(lg_value::BigDecimal::new(rng.i128(-most..=most).into(), rng.i64(0..12)))
            };
            let row = vec![number(), number()];
            let batch = Batch::from_rows(&types, std::slice::from_ref(&row)).unwrap();
            let args = Vec::from_iter(expr.args.iter().map(|arg| eval.vector(arg, &batch).unwrap()));
            let Some(column) = kernels::apply(&expr, &args, 1, &eval.context) else { continue };
            let found = lg_columns::to_values(&expr.ty, &column).unwrap().remove(0);
            let show = |value: Value| value.to_text(&expr.ty, &eval.context);
            assert_eq!(show(found), show(eval.value(&expr, &row).unwrap()), "{text} of {row:?}");
            computed += 1;
        }
        assert!(computed > 2500, "{text}: only {computed} had a kernel");
    }
}
