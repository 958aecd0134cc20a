//! Arrow's values as the text that the cluster reads back exactly, in a column of a given type.

use anyhow::{Context, Result, bail};
use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Date32Type, Int64Type, TimeUnit};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use lg_value::{Type, Value};

use crate::infinity;

/// What a file says of a column beyond its type in Arrow.
#[derive(Clone, Copy)]
pub(super) struct Marks {
    pub has_uuids: bool,
    /// Its extreme nanoseconds are infinities. Other writers mean days in 1677 and 2262.
    pub is_from_duckdb: bool,
}

pub(super) fn texts(array: &dyn Array, ty: &Type, marks: Marks) -> Result<Vec<Value>> {
    use DataType::*;
    let each = |text: &dyn Fn(usize) -> Result<String>| {
        let nulls = array.logical_nulls();
        let is_null = |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        (0..array.len())
            .map(|row| if is_null(row) { Ok(Value::Null) } else { text(row).map(Value::from) })
            .collect()
    };
    let options = FormatOptions::new().with_display_error(false);
    let formatted = |prefix: &str| {
        let formatter = ArrayFormatter::try_new(array, &options)?;
        each(&|row| Ok(prefix.to_owned() + &formatter.value(row).try_to_string()?))
    };
    let cast_to = |other: &DataType| texts(&cast(array, other)?, ty, marks);
    let show = |value: Value, ty: &Type| value.to_text(ty, &Default::default());
    let is_dated = matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz);
    match (array.data_type(), ty) {
        // Writers give any type to a column that has no values.
        _ if array.logical_null_count() == array.len() => Ok(vec![Value::Null; array.len()]),
        (Dictionary(_, values), _) => cast_to(values),
        // The shortest digits of a narrow float name another number among wider ones.
        (Float16, _) | (Float32, Type::Float8) => cast_to(&Float64),
        // The values are in UTC whatever the zone's name, which Arrow may not know.
        (Timestamp(unit, Some(zone)), _) if &**zone != "+00:00" => {
            cast_to(&Timestamp(*unit, Some("+00:00".into())))
        }
        (Timestamp(unit, zone), _) => {
            let (ticks, formatter) = (cast(array, &Int64)?, ArrayFormatter::try_new(array, &options)?);
            let own = if zone.is_some() { Type::TimestampTz } else { Type::Timestamp };
            each(&|row| match ticks.as_primitive::<Int64Type>().value(row) {
                end if end.saturating_abs() == i64::MAX
                    && (marks.is_from_duckdb || *unit != TimeUnit::Nanosecond) =>
                {
                    Ok(show(infinity::from_file(Value::Timestamp(end)), &own))
                }
                ticks if is_dated => Ok(show(Value::Timestamp(micros(ticks, unit)?), &own)),
                _ => Ok(formatter.value(row).try_to_string()?),
            })
        }
        (Date64, _) if is_dated => cast_to(&Timestamp(TimeUnit::Millisecond, None)),
        (Date32, _) => each(&|row| {
            let days = array.as_primitive::<Date32Type>().value(row);
            Ok(show(infinity::from_file(Value::Date(days)), &Type::Date))
        }),
        (Duration(unit), Type::Interval) => {
            let ticks = cast(array, &Int64)?;
            each(&|row| {
                Ok(format!("{} microseconds", micros(ticks.as_primitive::<Int64Type>().value(row), unit)?))
            })
        }
        // Arrow cannot show the end of a day.
        (Time32(unit) | Time64(unit), Type::Time) => {
            let ticks = cast(array, &Int64)?;
            each(&|row| match micros(ticks.as_primitive::<Int64Type>().value(row), unit)? {
                time @ 0..=86_400_000_000 => Ok(show(Value::Time(time), ty)),
                _ => bail!("a time is out of range"),
            })
        }
        (Binary | LargeBinary | BinaryView | FixedSizeBinary(_), Type::Bytea) => formatted("\\x"),
        (FixedSizeBinary(16), _) if marks.has_uuids || *ty == Type::Uuid => each(&|row| {
            Ok(show(Value::Uuid(array.as_fixed_size_binary().value(row).try_into()?), &Type::Uuid))
        }),
        // Some writers do not mark their strings.
        (LargeBinary, _) => each(&|row| Ok(str::from_utf8(array.as_binary::<i64>().value(row))?.into())),
        (Binary | BinaryView | FixedSizeBinary(_), _) => cast_to(&LargeBinary),
        (List(_), Type::Array(item)) => each(&|row| {
            let items = texts(&array.as_list::<i32>().value(row), item, marks)?;
            Ok(show(Value::Array(items), &Type::Array(Type::Text.into())))
        }),
        (List(_), _) => {
            bail!("a list cannot be loaded as {ty}: it needs an array, and those have one dimension")
        }
        (LargeList(item) | FixedSizeList(item, _), _) => cast_to(&List(item.clone())),
        (number, Type::Bytea | Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval)
            if number.is_numeric() =>
        {
            bail!("{number} cannot be loaded as {ty}, since the file does not say what its numbers mean")
        }
        // The reader would drop the months of Parquet's own intervals.
        (other, _) if other.is_nested() || matches!(other, Interval(_)) => {
            bail!("{other} cannot be loaded as {ty}")
        }
        _ => formatted(""),
    }
}

/// Halves go to the even one, as when the cluster reads more digits.
fn micros(ticks: i64, unit: &TimeUnit) -> Result<i64> {
    let micros = match unit {
        TimeUnit::Second => ticks.checked_mul(1_000_000),
        TimeUnit::Millisecond => ticks.checked_mul(1000),
        TimeUnit::Microsecond => Some(ticks),
        TimeUnit::Nanosecond => {
            let (whole, rest) = (ticks.div_euclid(1000), ticks.rem_euclid(1000));
            Some(whole + i64::from(rest + (whole & 1) > 500))
        }
    };
    micros.context("a time is out of range")
}
