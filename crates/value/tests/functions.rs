//! Every function, operator and cast, on extreme arguments. A panic would stop a node, and a result that
//! does not fit its declared type would break a query.

use lg_types::{Result, SqlState};
use lg_value::typing::Typer;
use lg_value::{Coercion, Context, Enum, Expr, Function, Inputs, Labels, Type, Value, Zone};

fn extremes(ty: &Type) -> Vec<Value> {
    let near_one = format!("1.{}1", "0".repeat(2500));
    let texts = match ty {
        Type::Record(fields) => {
            return extremes(&fields[0]).into_iter().map(|own| vec![own].into()).collect();
        }
        Type::Bool => "t|f",
        Type::Int2 => "0|-1|32767|-32768",
        Type::Int4 => "0|1|-1|13|2147483647|-2147483648",
        Type::Int8 => "0|-1|9223372036854775807|-9223372036854775808",
        Type::Oid => "0|4294967295",
        Type::Float4 | Type::Float8 => "0|-0.5|3e38|-3e38|1e-44|NaN|Infinity|-Infinity",
        Type::Numeric(None) => &format!("0|0.00|1|-1|0.5|-3|1e3000|1e-300|9223372036854775807|{near_one}"),
        Type::Numeric(_) => "0|999.99|-999.99|0.01",
        Type::Date => "1970-01-01|4714-11-24 BC|5874897-12-31|infinity|-infinity",
        Type::Time => "00:00|24:00",
        Type::Timestamp | Type::TimestampTz => "epoch|4714-11-25 BC|294246-12-25|infinity|-infinity",
        Type::Interval => {
            "0|1 us|2147483647 mons 2147483647 days 9223372036854775806 us|-2147483647 mons -2147483648 days -9223372036854775808 us|-2147483648 mons -2147483648 days -9223372036854775807 us|9223372036854775807 us"
        }
        Type::Uuid => "00000000000000000000000000000000",
        Type::Json | Type::Jsonb => r#"null|1e400|"é"|[]|[[1], {}]|{"a": {"é": null}}"#,
        Type::Array(_) => "{}|{NULL}|{-1,0,NULL}",
        Type::Cidr => "0.0.0.0/0|255.255.255.255|::/0|ffff::/16",
        Type::Inet => "0.0.0.0/0|255.255.255.255|::/0|ffff::ffff|::1.2.3.4/127",
        Type::Vector => "|1 2",
        Type::Bytea => "|\\xff00",
        Type::Text => "|é|\\|%_(|a b|0|week|epoch|century|UTC+15|Asia/Tokyo|hex|YYYY é\"|DD Mon|%s%I|1:|+é1",
        Type::Byte => "|a",
        Type::Padded => "| |é  ",
        Type::Regtype => "integer|text[]",
        _ => "|é",
    };
    let values = texts.split('|').map(|text| Value::parse(text, ty, &Context::default()).expect(text));
    values.chain([Value::Null]).collect()
}

/// Evaluates `expr` over combinations of its columns' extremes, and returns how many gave a value.
fn exercise(expr: &Expr, types: &[Type]) -> usize {
    let choices: Vec<_> = types.iter().map(extremes).collect();
    let context = Context { zone: Zone::parse("Pacific/Apia").unwrap(), ..Context::default() };
    let (combinations, mut random) =
        (choices.iter().map(Vec::len).product::<usize>(), fastrand::Rng::with_seed(1));
    let run = |n: &usize| {
        let mut rest = if combinations <= 500 { *n } else { random.usize(..combinations) };
        let pick = |values: &Vec<Value>| {
            let value = values[rest % values.len()].clone();
            rest /= values.len();
            value
        };
        let row: Vec<_> = choices.iter().map(pick).collect();
        match expr.eval(&Inputs { row: &row, params: &[], context: &context }) {
            Ok(Value::Null) => false,
            Ok(value) => {
                let text = value.to_text(&expr.ty, &context);
                let again =
                    Value::parse(&text, &expr.ty, &context).map(|again| again.to_text(&expr.ty, &context));
                assert_eq!(again, Ok(text), "{expr:?} of {row:?}");
                true
            }
            Err(error) => {
                assert_ne!(error.state, SqlState::INTERNAL_ERROR, "{error}: {expr:?} of {row:?}");
                false
            }
        }
    };
    (0..combinations.min(500)).filter(run).count()
}

fn call(name: &str, types: &[Type]) -> Result<Expr> {
    Typer::default()
        .call(name, types.iter().enumerate().map(|(at, ty)| Expr::column(at, ty.clone())).collect())
}

fn an_enum() -> Type {
    let mut labels = Labels::default();
    ["", "é"].into_iter().for_each(|label| labels.insert(0, label));
    Type::Enum(Enum { oid: 20_000, name: "mood".into(), labels }.into())
}

fn all_types() -> Vec<Type> {
    let scalars = Type::scalars().filter(|ty| !matches!(ty, Type::Unknown | Type::Reference));
    scalars
        .chain([Type::Numeric(Some((5, 2))), Type::Char(Some(2)), Type::Int4.array(), Type::Text.array()])
        .chain([Type::Padded, an_enum()])
        .collect()
}

#[test]
fn functions_survive_extremes() {
    for signature in Function::signatures() {
        let (name, rest) = signature.split_once('(').unwrap();
        let element = if rest.ends_with(" enums") { "enum" } else { "int4" };
        let params = rest.split_once(')').unwrap().0.replace('T', element).replace("any..", "date, text");
        let ty = |name: &str| match name {
            "record" => Type::Record([Type::Int4].into()),
            "enum" => an_enum(),
            _ => Type::from_name(name.trim_end_matches("..")).unwrap_or(Type::Interval),
        };
        let types: Vec<Type> = params.split_terminator(", ").map(ty).collect();
        exercise(&call(name, &types).expect(signature), &types);
    }
}

#[test]
fn operators_and_casts_survive_extremes() {
    let mut answers = 0;
    for (a, b) in all_types().into_iter().flat_map(|a| all_types().into_iter().map(move |b| (a.clone(), b))) {
        let cast = Typer::default().coerce(Expr::column(0, a.clone()), &b, Coercion::Explicit);
        let types = [a, b];
        let operators = ["+", "-", "*", "/", "%", "<", "="].map(|name| call(name, &types));
        answers +=
            operators.into_iter().chain([cast]).flatten().map(|expr| exercise(&expr, &types)).sum::<usize>();
    }
    assert!(answers > 10_000, "{answers}");
}
