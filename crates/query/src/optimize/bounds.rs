//! The bounds that a scan's filter sets on its columns, by which it skips files.

use lg_rows::ColumnBounds;
use lg_value::{Comparison, Type, Value};

use crate::plan::{Id, Scan, expr};

/// The filter's comparisons of a column with constants. A list counts as its least and greatest item.
fn tests(scan: &Scan, id: Id) -> Vec<(Comparison, &Value)> {
    let direct = scan.filter.iter().filter_map(expr::column_test).filter(|test| test.0 == id);
    let mut tests: Vec<_> = direct.map(|(_, op, value)| (op, value)).collect();
    if let Some(values) = choices(scan, id) {
        tests.extend(values.iter().min_by(|a, b| a.compare(b)).map(|&least| (Comparison::Ge, least)));
        tests.extend(values.iter().max_by(|a, b| a.compare(b)).map(|&greatest| (Comparison::Le, greatest)));
    }
    tests
}

/// The only values that the filter allows a column, if it lists them.
fn choices(scan: &Scan, id: Id) -> Option<Vec<&Value>> {
    let lists = scan.filter.iter().filter_map(|condition| match expr::column_test(condition) {
        Some((column, Comparison::Eq, value)) => Some((column, std::slice::from_ref(value))),
        _ => expr::column_list(condition),
    });
    let (_, shortest) = lists.filter(|(column, _)| *column == id).min_by_key(|(_, values)| values.len())?;
    Some(shortest.iter().filter(|value| !value.is_null()).collect())
}

pub fn column_bounds(scan: &Scan) -> Vec<ColumnBounds> {
    let mut all = Vec::new();
    for (column, position) in scan.columns.iter().filter(|(column, _)| has_bounds(&column.ty)) {
        let (mut min, mut max) = (i64::MIN, i64::MAX);
        for (op, value) in tests(scan, column.id) {
            match (op, as_integer(value)) {
                (Comparison::Gt | Comparison::Ge, Some(least)) => min = min.max(least),
                (Comparison::Lt | Comparison::Le, Some(greatest)) => max = max.min(greatest),
                _ => {}
            }
        }
        all.extend(((min, max) != (i64::MIN, i64::MAX)).then_some(ColumnBounds {
            column: *position,
            min,
            max,
        }));
    }
    all
}

pub fn has_bounds(ty: &Type) -> bool {
    ty.is_integer() || matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz)
}

pub fn as_integer(value: &Value) -> Option<i64> {
    match *value {
        Value::Int(n) | Value::Timestamp(n) => Some(n),
        Value::Date(days) => Some(days.into()),
        _ => None,
    }
}
