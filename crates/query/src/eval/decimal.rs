//! Exact arithmetic on numerics whose digits fit 128 bits. Anything larger is declined.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Int64Type};
use lg_value::{Arithmetic, Type, Value};

use super::Vector;

fn wrap(digits: Decimal128Array, scale: i8) -> Option<ArrayRef> {
    Some(Arc::new(digits.with_precision_and_scale(DECIMAL128_MAX_PRECISION, scale).ok()?))
}

fn unwrap(vector: &Vector) -> Option<(&Decimal128Array, i8)> {
    vector.array.as_primitive_opt::<Decimal128Type>().map(|digits| (digits, digits.scale()))
}

pub fn constant(value: &Value) -> Option<ArrayRef> {
    let Value::Numeric(number) = value else { return None };
    let (digits, scale) = number.as_bigint_and_scale();
    wrap(vec![i128::try_from(&*digits).ok()?].into(), scale.try_into().ok()?)
}

/// Casts to a numeric type that cannot round or overflow.
pub fn widen(vector: &Vector, from: &Type, to: &Type) -> Option<ArrayRef> {
    let (digits, scale) = match *from {
        Type::Int2 => (5, 0),
        Type::Int4 => (10, 0),
        Type::Int8 => (19, 0),
        Type::Numeric(declared) => declared.unwrap_or((u16::MAX, 0)),
        _ => return None,
    };
    let mut exact = vector.clone();
    if from.is_integer() {
        let integers = arrow::compute::cast(&vector.array, &DataType::Int64).ok()?;
        exact.array = wrap(integers.as_primitive::<Int64Type>().unary(i128::from), 0)?;
    }
    let whole = |digits: u16, scale: i16| i32::from(digits) - i32::from(scale);
    match *to {
        Type::Numeric(None) => Some(exact.array),
        Type::Numeric(Some((room, wanted)))
            if wanted >= scale && whole(room, wanted) >= whole(digits, scale) =>
        {
            rescale(&exact, wanted.try_into().ok()?).map(|vector| vector.array)
        }
        _ => None,
    }
}

/// Both operands at the greater of their scales.
pub fn align(a: &Vector, b: &Vector) -> Option<[Vector; 2]> {
    let scale = unwrap(a)?.1.max(unwrap(b)?.1);
    Some([rescale(a, scale)?, rescale(b, scale)?])
}

fn rescale(vector: &Vector, scale: i8) -> Option<Vector> {
    let (digits, own) = unwrap(vector)?;
    let digits = match 10i128.checked_pow(u32::try_from(scale - own).ok()?)? {
        1 => digits.clone(),
        factor => digits.try_unary(|n| multiply(n, factor).ok_or(())).ok()?,
    };
    Some(Vector { array: wrap(digits, scale)?, constant: vector.constant })
}

/// As in PostgreSQL, a sum has the greater scale and a product the sum of the scales.
pub fn arithmetic(op: Arithmetic, a: &Vector, b: &Vector) -> Option<ArrayRef> {
    if op == Arithmetic::Multiply {
        return wrap(combine(a, b, multiply)?, unwrap(a)?.1.checked_add(unwrap(b)?.1)?);
    }
    let [a, b] = align(a, b)?;
    let digits = match op {
        Arithmetic::Add => combine(&a, &b, i128::checked_add)?,
        Arithmetic::Subtract => combine(&a, &b, i128::checked_sub)?,
        _ => return None,
    };
    wrap(digits, unwrap(&a)?.1)
}

/// Most numbers fit 64 bits, and then their product needs no check.
#[inline]
pub fn multiply(a: i128, b: i128) -> Option<i128> {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ => a.checked_mul(b),
    }
}

fn combine(a: &Vector, b: &Vector, op: impl Fn(i128, i128) -> Option<i128>) -> Option<Decimal128Array> {
    let (left, right) = (unwrap(a)?.0, unwrap(b)?.0);
    let mut fits = true;
    let mut apply = |x: i128, y: i128| {
        op(x, y).unwrap_or_else(|| {
            fits = false;
            0
        })
    };
    let (digits, nulls): (Vec<_>, _) = match (a.constant, b.constant) {
        (true, _) => {
            (right.values().iter().map(|&y| apply(left.value(0), y)).collect(), right.nulls().cloned())
        }
        (_, true) => {
            (left.values().iter().map(|&x| apply(x, right.value(0))).collect(), left.nulls().cloned())
        }
        _ => (
            left.values().iter().zip(right.values()).map(|(&x, &y)| apply(x, y)).collect(),
            NullBuffer::union(left.nulls(), right.nulls()),
        ),
    };
    let null_constant = a.constant && left.is_null(0) || b.constant && right.is_null(0);
    (fits && !null_constant).then(|| Decimal128Array::new(digits.into(), nulls))
}
