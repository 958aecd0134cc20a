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
        let (min, max) = extremes(tests(scan, column.id));
        all.extend(((min, max) != (i64::MIN, i64::MAX)).then_some(ColumnBounds {
            column: *position,
            min,
            max,
        }));
    }
    all
}

/// The least and greatest integer that may pass. A strict test leaves its constant out, which most rows may have, as in `n > 0`.
fn extremes(tests: Vec<(Comparison, &Value)>) -> (i64, i64) {
    let (mut min, mut max) = (i64::MIN, i64::MAX);
    for (op, value) in tests {
        match (op, as_integer(value)) {
            (Comparison::Ge, Some(least)) => min = min.max(least),
            (Comparison::Gt, Some(below)) => min = min.max(below.saturating_add(1)),
            (Comparison::Le, Some(greatest)) => max = max.min(greatest),
            (Comparison::Lt, Some(above)) => max = max.min(above.saturating_sub(1)),
            _ => {}
        }
    }
    (min, max)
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

#[cfg(test)]
mod tests {
    use Comparison::{Ge, Gt, Le, Lt};

    use super::*;

    #[test]
    fn a_strict_test_excludes_its_constant() {
        let of = |op, n| extremes(vec![(op, &Value::Int(n))]);
        assert_eq!([of(Gt, 0), of(Ge, 0)], [(1, i64::MAX), (0, i64::MAX)]);
        assert_eq!([of(Lt, 0), of(Le, 0)], [(i64::MIN, -1), (i64::MIN, 0)]);
        assert_eq!([of(Gt, i64::MAX), of(Lt, i64::MIN)], [(i64::MAX, i64::MAX), (i64::MIN, i64::MIN)]);
    }
}
