//! Fields and beginnings of dates and timestamps, with the unit's name read once for the whole column.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int32Array};
use arrow::datatypes::{DataType, Date32Type, TimestampMicrosecondType};
use lg_value::{Context, Expr, Type, Zone};

use super::{Vector, conform, decimal};
use crate::plan::expr::as_constant;

const DAY: i64 = 86_400_000_000;

/// From the year 1 to 9999, where every calendar and range agrees.
pub fn is_ordinary_day(day: i32) -> bool {
    (-719_162..=2_932_896).contains(&day)
}

fn zone_of(ty: &Type, context: &Context) -> Zone {
    if *ty == Type::TimestampTz { context.zone } else { Zone::default() }
}

/// Applies `compute` to each row's local time, in microseconds.
fn of_local(
    values: &Vector,
    ty: &Type,
    context: &Context,
    mut compute: impl FnMut(i64) -> i32,
) -> Option<Int32Array> {
    let zone = zone_of(ty, context);
    let mut of = |at: Option<i64>| match at {
        Some(at) => is_ordinary_day((at / DAY) as i32).then(|| compute(zone.to_local(at))),
        None => Some(0),
    };
    let numbers: Option<Vec<_>> = match ty {
        Type::Date => {
            let days = values.array.as_primitive::<Date32Type>().iter();
            days.map(|day| of(day.map(|day| DAY.saturating_mul(day.into())))).collect()
        }
        Type::Timestamp | Type::TimestampTz => {
            values.array.as_primitive::<TimestampMicrosecondType>().iter().map(of).collect()
        }
        _ => None,
    };
    Some(Int32Array::new(numbers?.into(), values.array.nulls().cloned()))
}

/// `extract` and `date_part`.
pub fn field(expr: &Expr, values: &Vector, context: &Context) -> Option<ArrayRef> {
    let (word, ty) = (as_constant(&expr.args[0])?.as_str()?, &expr.args[1].ty);
    let numbers = of_local(values, ty, context, lg_value::whole_field(word, *ty != Type::Date)?)?;
    if expr.ty == Type::Float8 {
        return arrow::compute::cast(&numbers, &DataType::Float64).ok();
    }
    let numbers = Vector { array: Arc::new(numbers), constant: false };
    conform(decimal::widen(&numbers, &Type::Int4, &Type::Numeric(None))?, &expr.ty).ok()
}

pub fn date(values: &Vector, ty: &Type, context: &Context) -> Option<ArrayRef> {
    let days = of_local(values, ty, context, |local| local.div_euclid(DAY) as i32)?;
    Some(Arc::new(days.reinterpret_cast::<Date32Type>()))
}

/// `date_trunc` in the session's zone.
pub fn truncate(expr: &Expr, values: &Vector, context: &Context) -> Option<ArrayRef> {
    let truncated =
        lg_value::truncation(as_constant(&expr.args[0])?.as_str()?, zone_of(&expr.args[1].ty, context))?;
    let times = values.array.as_primitive_opt::<TimestampMicrosecondType>()?;
    let result = times.try_unary::<_, TimestampMicrosecondType, _>(truncated).ok()?;
    Some(Arc::new(result.with_data_type(lg_columns::data_type(&expr.ty))))
}
