//! Whole-column versions of the common operators. `None` leaves the work to the row-by-row definition.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::kernels::{boolean, cmp, comparison, numeric, zip::zip};
use arrow::compute::{cast, is_not_null, is_null};
use arrow::datatypes::{DataType, Date32Type, Float64Type, Int64Type, TimestampMicrosecondType};
use lg_types::HashSet;
use lg_value::{Arithmetic, Comparison, Context, Expr, Kind, Type, Value};

use super::{Vector, conform, decimal, digits, search, text, time};
use crate::plan::expr::{ONLY_ROW, as_constant};

/// Applies `expr`'s operator to its computed arguments, of which at least one is not constant.
pub fn apply(expr: &Expr, args: &[Vector], rows: usize, context: &Context) -> Option<ArrayRef> {
    let truth = |vector: &Vector| Some(vector.clone().full(rows).ok()?.as_boolean_opt()?.clone());
    let result = match (&expr.kind, args) {
        (Kind::Arithmetic(op), [a, b]) => return arithmetic(*op, a, b, rows, &expr.ty),
        (Kind::Cast(_), [from]) if expr.ty == Type::Date => {
            return time::date(from, &expr.args[0].ty, context);
        }
        (Kind::Cast(_), [from]) => return convert(from, &expr.args[0].ty, &expr.ty),
        (Kind::Call(function), _) => return call(function.name(), expr, args, rows, context),
        (Kind::Case, [arms @ .., otherwise]) => {
            return choose(
                arms.chunks(2).map(|arm| Some((truth(&arm[0])?, &arm[1]))),
                otherwise,
                &expr.ty,
                rows,
            );
        }
        // It has been computed for every row, so it failed on none.
        (Kind::Attempt, [value]) => return value.clone().full(rows).ok(),
        (Kind::Coalesce, [options @ .., last]) => {
            let arms =
                options.iter().map(|arg| Some((is_not_null(&arg.clone().full(rows).ok()?).ok()?, arg)));
            return choose(arms, last, &expr.ty, rows);
        }
        (Kind::External(ONLY_ROW), [count, value]) => {
            let most = arrow::compute::max(count.array.as_primitive::<Int64Type>());
            return value.clone().full(rows).ok().filter(|_| most <= Some(1));
        }
        (Kind::Compare(op), [a, b]) => compare(*op, a, b, rows, &expr.args[0].ty)?,
        (&Kind::Quantified { op, any }, [a, _])
            if op == if any { Comparison::Eq } else { Comparison::Ne } =>
        {
            among(a, as_constant(&expr.args[1])?.as_array()?, any)?
        }
        (Kind::And | Kind::Or, [first, rest @ ..]) => {
            let connect = if expr.kind == Kind::And { boolean::and_kleene } else { boolean::or_kleene };
            rest.iter().try_fold(truth(first)?, |all, next| connect(&all, &truth(next)?).ok())?
        }
        (Kind::Not, [a]) => boolean::not(&truth(a)?).ok()?,
        (Kind::IsNull, [a]) if !matches!(expr.args[0].ty, Type::Record(_)) => is_null(&a.array).ok()?,
        _ => return None,
    };
    Some(Arc::new(result))
}

fn retyped(vector: &Vector, to: &DataType) -> Option<Vector> {
    Some(Vector { array: cast(&vector.array, to).ok()?, constant: vector.constant })
}

fn compare(op: Comparison, a: &Vector, b: &Vector, rows: usize, ty: &Type) -> Option<BooleanArray> {
    let [a, b] = match (a.array.data_type(), b.array.data_type()) {
        (DataType::Decimal128(..), DataType::Decimal128(..)) => decimal::align(a, b)?,
        _ if matches!(ty, Type::Numeric(_)) => return digits::compare(op, [a, b], rows),
        (left, right) if left == right && lg_columns::compares_natively(ty) => [a.clone(), b.clone()],
        (left, right) if left.is_integer() && right.is_integer() => {
            [retyped(a, &DataType::Int64)?, retyped(b, &DataType::Int64)?]
        }
        (left, right) if left.is_floating() && right.is_floating() => {
            let plain = |side: &Vector| {
                let array =
                    lg_columns::comparable(&Type::Float8, &retyped(side, &DataType::Float64)?.array).ok()?;
                Some(Vector { array, constant: side.constant })
            };
            [plain(a)?, plain(b)?]
        }
        _ => return None,
    };
    [cmp::eq, cmp::neq, cmp::lt, cmp::lt_eq, cmp::gt, cmp::gt_eq][op as usize](&a, &b).ok()
}

/// `IN` or `NOT IN` a list of integers or strings that has no NULL.
fn among(values: &Vector, list: &[Value], wanted: bool) -> Option<BooleanArray> {
    fn tester<T: std::hash::Hash + Eq + Copy>(items: Vec<T>) -> impl Fn(T) -> bool {
        const SHORT: usize = 8;
        let set: HashSet<T> = items.iter().skip(SHORT).copied().collect();
        move |value| items.iter().take(SHORT).any(|item| *item == value) || set.contains(&value)
    }
    let array = (!list.is_empty()).then_some(&values.array)?;
    Some(if let Some(texts) = array.as_string_opt::<i32>() {
        let items: Vec<_> = list.iter().map(Value::as_str).collect::<Option<_>>()?;
        // Most rows are turned away by their length and first byte, with no call to compare them.
        let outline =
            |text: &str| 1u64 << ((text.len() + 5 * usize::from(text.bytes().next().unwrap_or(0))) % 64);
        let (outlines, listed) = (items.iter().fold(0, |all, item| all | outline(item)), tester(items));
        let is_listed = |text| outlines & outline(text) != 0 && listed(text);
        BooleanArray::new(
            BooleanBuffer::collect_bool(texts.len(), |row| is_listed(texts.value(row)) == wanted),
            texts.nulls().cloned(),
        )
    } else {
        let listed = tester(list.iter().map(Value::as_int).collect::<Option<_>>()?);
        BooleanArray::from_unary(cast(array, &DataType::Int64).ok()?.as_primitive::<Int64Type>(), |n| {
            listed(n) == wanted
        })
    })
}

fn arithmetic(op: Arithmetic, a: &Vector, b: &Vector, rows: usize, ty: &Type) -> Option<ArrayRef> {
    match ty {
        Type::Numeric(_) => {
            return decimal::arithmetic(op, a, b).or_else(|| digits::arithmetic(op, [a, b], rows, ty));
        }
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Float8 => {}
        _ => return None,
    }
    let held = lg_columns::data_type(ty);
    let (a, b) = (retyped(a, &held)?, retyped(b, &held)?);
    let result =
        [numeric::add, numeric::sub, numeric::mul, numeric::div, numeric::rem][op as usize](&a, &b).ok()?;
    // PostgreSQL makes errors of some infinite results, and of zeros from underflow.
    let plain = |x: f64| x.is_finite() && (x != 0.0 || matches!(op, Arithmetic::Add | Arithmetic::Subtract));
    result
        .as_primitive_opt::<Float64Type>()
        .is_none_or(|floats| floats.iter().flatten().all(plain))
        .then_some(result)
}

fn convert(vector: &Vector, from: &Type, to: &Type) -> Option<ArrayRef> {
    match (from, to) {
        (_, Type::Numeric(_)) if let Some(wider) = decimal::widen(vector, from, to) => Some(wider),
        (Type::Numeric(_), &Type::Numeric(Some((_, scale)))) => {
            digits::round(vector, scale.try_into().ok()?, to)
        }
        (Type::Numeric(_), Type::Float8) => Some(Arc::new(digits::floats(vector)?)),
        (_, Type::Text | Type::Varchar(None)) if from.is_string() && *from != Type::Padded => {
            Some(vector.array.clone())
        }
        (Type::Int2, Type::Int4)
        | (Type::Int2 | Type::Int4 | Type::Int8, Type::Int8 | Type::Float8 | Type::Text)
        | (Type::Float4, Type::Float8) => cast(&vector.array, &lg_columns::data_type(to)).ok(),
        (Type::Date, Type::Timestamp) => {
            let midnight =
                |day| time::is_ordinary_day(day).then(|| i64::from(day) * 86_400_000_000).ok_or(());
            let days = vector.array.as_primitive::<Date32Type>();
            Some(Arc::new(days.try_unary::<_, TimestampMicrosecondType, _>(midnight).ok()?))
        }
        _ => None,
    }
}

/// For each row, the result of the first arm that holds.
fn choose<'v>(
    arms: impl DoubleEndedIterator<Item = Option<(BooleanArray, &'v Vector)>>,
    otherwise: &Vector,
    ty: &Type,
    rows: usize,
) -> Option<ArrayRef> {
    let usual = |vector: &Vector| {
        Some(Vector { array: conform(vector.array.clone(), ty).ok()?, constant: vector.constant })
    };
    let chosen = arms.rev().try_fold(usual(otherwise)?, |later, arm| {
        let (holds, result) = arm?;
        Some(Vector { array: zip(&holds, &usual(result)?, &later).ok()?, constant: false })
    });
    chosen?.full(rows).ok()
}

fn call(name: &str, expr: &Expr, args: &[Vector], rows: usize, context: &Context) -> Option<ArrayRef> {
    let constant = |index: usize| as_constant(expr.args.get(index)?);
    let (word, count) =
        (|index| constant(index)?.as_str(), |index| usize::try_from(constant(index)?.as_int()?).ok());
    // Padding counts in a pattern match on char(n).
    let is_text = |index: usize| matches!(expr.args[index].ty, Type::Text | Type::Varchar(_));
    Some(match (name, args) {
        ("~~" | "!~~", [value, pattern]) if is_text(0) && !word(1)?.contains('\\') => Arc::new(
            if name == "~~" { comparison::like(value, pattern) } else { comparison::nlike(value, pattern) }
                .ok()?,
        ),
        ("strpos", [within, wanted]) if is_text(0) && is_text(1) && expr.ty == Type::Int4 => {
            let (within, wanted) = (within.clone().full(rows).ok()?, wanted.clone().full(rows).ok()?);
            let (within, wanted) = (within.as_string::<i32>(), wanted.as_string::<i32>());
            let positions = search::positions(within, wanted);
            Arc::new(Int32Array::new(positions.into(), NullBuffer::union(within.nulls(), wanted.nulls())))
        }
        ("~~*", [value, pattern]) if is_text(0) && !word(1)?.contains('\\') => {
            let lower = |own: &Vector| {
                Some(Vector {
                    array: text::recased(own.array.as_string(), <[u8]>::to_ascii_lowercase)?,
                    ..*own
                })
            };
            Arc::new(comparison::like(&lower(value)?, &lower(pattern)?).ok()?)
        }
        ("lower", [value]) if is_text(0) => {
            text::recased(value.array.as_string(), <[u8]>::to_ascii_lowercase)?
        }
        ("upper", [value]) if is_text(0) => {
            text::recased(value.array.as_string(), <[u8]>::to_ascii_uppercase)?
        }
        ("length" | "char_length", [value]) if is_text(0) => text::length(value.array.as_string()),
        ("substr" | "substring", [value, _, rest @ ..]) if is_text(0) => {
            let taken = if rest.is_empty() { usize::MAX } else { count(2)? };
            text::substring(value.array.as_string(), count(1)?.checked_sub(1)?, taken)?
        }
        ("||", [a, b]) if is_text(0) && is_text(1) => text::joined([a, b], rows)?,
        ("->" | "->>", [value, _]) if expr.args[0].ty == Type::Jsonb => {
            text::member(value.array.as_string(), word(1)?, name == "->>")?
        }
        ("round", [value, _]) if matches!(expr.ty, Type::Numeric(_)) => {
            digits::round(value, count(1)?.try_into().ok()?, &expr.ty)?
        }
        ("extract" | "date_part", [_, values]) => time::field(expr, values, context)?,
        ("date_trunc", [_, values]) => time::truncate(expr, values, context)?,
        _ => return None,
    })
}
