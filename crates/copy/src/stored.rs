//! Values that a table can hold, though no client can send them. Backups must carry them all the same.

use lg_value::{Context, Type, Value};

/// The calendar repeats after this many years, which have this many days.
const ERA: (i64, i64) = (400, 146_097);
const MICROS_A_DAY: i64 = 86_400_000_000;
/// From 1970 to 2000, where the binary forms count from.
const EPOCH_DAYS: i32 = 10_957;

/// Reads a field that [`Value::read`] has refused.
pub fn read(bytes: &[u8], binary: bool, ty: &Type) -> Option<Value> {
    match (binary, ty) {
        (false, _) => parse(str::from_utf8(bytes).ok()?, ty),
        (true, Type::Date) => {
            i32::from_be_bytes(bytes.try_into().ok()?).checked_add(EPOCH_DAYS).map(Value::Date)
        }
        (true, Type::Timestamp | Type::TimestampTz) => {
            let micros = i64::from_be_bytes(bytes.try_into().ok()?);
            micros.checked_add(i64::from(EPOCH_DAYS) * MICROS_A_DAY).map(Value::Timestamp)
        }
        (true, _) => None,
    }
}

fn parse(text: &str, ty: &Type) -> Option<Value> {
    let plain = |ty: &Type| Value::parse(text, ty, &Context::default());
    match (plain(ty), ty) {
        (Ok(value), _) => Some(value),
        (_, Type::Array(element)) => {
            let item = |item: &Value| item.as_str().map_or(Some(Value::Null), |text| parse(text, element));
            let items = plain(&Type::Text.array()).ok()?;
            items.as_array()?.iter().map(item).collect::<Option<_>>().map(Value::Array)
        }
        // Functions nest JSON deeper than input may. It is held as its text.
        (Err(deep), _) if deep.state == lg_types::SqlState::STATEMENT_TOO_COMPLEX => Some(text.into()),
        (_, Type::Date | Type::Timestamp | Type::TimestampTz) => beyond_the_calendar(text, ty),
        (_, Type::Reference | Type::Regtype) => {
            text.split_once(' ').and_then(|(oid, name)| Some(Value::reference(oid.parse().ok()?, name)))
        }
        _ => None,
    }
}

/// A change of zone or `date_trunc` has carried it past either end, so it is read one era further in.
fn beyond_the_calendar(text: &str, ty: &Type) -> Option<Value> {
    let (year, rest) = text.split_once('-')?;
    let within = format!("{:04}-{rest}", year.parse::<i64>().ok()?.checked_sub(ERA.0)?);
    let days = if text.ends_with(" BC") { -ERA.1 } else { ERA.1 };
    match Value::parse(&within, ty, &Context::default()).ok()? {
        Value::Date(date) => date.checked_add(days as i32).map(Value::Date),
        Value::Timestamp(micros) => micros.checked_add(days * MICROS_A_DAY).map(Value::Timestamp),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_past_either_end_come_back_in_both_forms() {
        let first = -2_440_588;
        for (value, ty) in [
            (Value::Date(first - 1), Type::Date),
            (Value::Timestamp(i64::from(first) * MICROS_A_DAY - 1), Type::Timestamp),
            (Value::Timestamp(i64::from(first - 100_000) * MICROS_A_DAY), Type::TimestampTz),
            (Value::Timestamp(i64::MAX - 10 * MICROS_A_DAY), Type::Timestamp),
        ] {
            let (text, mut binary) = (value.to_text(&ty, &Context::default()), Vec::new());
            assert!(Value::parse(&text, &ty, &Context::default()).is_err(), "{text}");
            value.write_binary(&ty, &mut binary);
            assert_eq!(read(&binary, true, &ty).as_ref(), Some(&value));
            let (list, ty) = (Value::Array(vec![value, Value::Null]), ty.array());
            assert_eq!(read(list.to_text(&ty, &Context::default()).as_bytes(), false, &ty), Some(list));
        }
    }
}
