//! `-infinity` is the least integer here, and the negative of the greatest to DuckDB, which files follow.

use lg_value::Value;

pub fn to_file(value: &mut Value) {
    match value {
        Value::Date(days @ i32::MIN) => *days = -i32::MAX,
        Value::Timestamp(micros @ i64::MIN) => *micros = -i64::MAX,
        _ => {}
    }
}

pub fn from_file(value: Value) -> Value {
    match value {
        Value::Date(days) if days == -i32::MAX => Value::Date(i32::MIN),
        Value::Timestamp(micros) if micros == -i64::MAX => Value::Timestamp(i64::MIN),
        other => other,
    }
}
