//! Rows come back from Arrow byte for byte, and comparable columns order as SQL does.

use arrow::array::make_comparator;
use arrow::compute::SortOptions;
use lg_value::{Column, Context, Layout, Row, Type, Value};

/// Each type with values in rising order. Those joined by `=` are equal.
fn samples() -> Vec<(Type, &'static str)> {
    vec![
        (Type::Bool, "f|t"),
        (Type::Int2, "-32768|0|32767"),
        (Type::Int4, "-2147483648|7"),
        (Type::Int8, "-9223372036854775808|9223372036854775807"),
        (Type::Float4, "-Infinity|-0=0|0.1|NaN=-NaN"),
        (Type::Float8, "-1e300|0=-0|Infinity|-NaN=NaN"),
        (Type::Numeric(Some((38, 2))), "-999999999999999999999999999999999999.99|0|1.5"),
        (Type::Numeric(Some((4, -2))), "100|999900"),
        (Type::Numeric(None), "-1e60|-2|0=0.00|1e-300|1.5=1.500|10"),
        (Type::Char(Some(3)), "|a=a |é"),
        (Type::Bytea, "|\\x00|\\xff"),
        (Type::Date, "-infinity|0044-03-15 BC|2024-02-29|infinity"),
        (Type::Time, "00:00|24:00"),
        (Type::Timestamp, "-infinity|3000-01-01 00:00:00.000001"),
        (Type::TimestampTz, "2024-01-01 01:00+01=2024-01-01|infinity"),
        (Type::Interval, "-1 us|1 day=24 hours|1 mon=30 days|2000000000 hours"),
        (Type::Uuid, "00000000000000000000000000000001|ff000000000000000000000000000000"),
        (Type::Numeric(None).array(), "{}|{1.0}={1}|{1,2}|{1,NULL}|{10}"),
    ]
}

fn values(ty: &Type, texts: &str) -> Vec<Value> {
    let present = texts.split(['|', '=']).map(|text| Value::parse(text, ty, &Context::default()).unwrap());
    present.chain([Value::Null]).collect()
}

#[test]
fn rows_come_back_unchanged_and_short_ones_are_filled_in() {
    for (ty, texts) in samples() {
        let values = values(&ty, texts);
        let columns = vec![Column { ty: ty.clone(), missing: values[0].clone() }; 2];
        let layout = Layout { version: 2, columns, key: vec![0], require_lease: false };
        let rows: Vec<Row> = values.iter().map(|value| Row::encode([value])).collect();
        let arrays = lg_columns::from_rows(&layout, &[0, 1], &rows).unwrap();
        assert_eq!(*arrays[0].data_type(), lg_columns::data_type(&ty));
        let filled: Vec<Row> = values.iter().map(|value| Row::encode([value, &values[0]])).collect();
        assert_eq!(lg_columns::to_rows(&layout, &arrays).unwrap(), filled, "{ty}");
        let sliced: Vec<_> = arrays.iter().map(|array| array.slice(1, 1)).collect();
        assert_eq!(lg_columns::to_rows(&layout, &sliced).unwrap(), filled[1..2], "{ty}");
    }
}

#[test]
fn comparable_columns_order_as_sql_does() {
    for (ty, texts) in samples() {
        let ranks: Vec<_> = texts
            .split('|')
            .enumerate()
            .flat_map(|(rank, equal)| equal.split('=').map(move |_| rank))
            .collect();
        let array =
            lg_columns::comparable(&ty, &lg_columns::from_values(&ty, &values(&ty, texts)).unwrap()).unwrap();
        let compare = make_comparator(&array, &array, SortOptions::default()).unwrap();
        for next in 1..ranks.len() {
            assert_eq!(compare(next - 1, next), ranks[next - 1].cmp(&ranks[next]), "{ty}, value {next}");
        }
    }
}
