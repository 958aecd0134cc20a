//! Functions of numbers.

use std::sync::LazyLock;

use bigdecimal::{BigDecimal, RoundingMode, Signed, Zero};
use lg_types::{Result, error};

use super::{Call, Table, failure};
use crate::arithmetic::{division_by_zero, float, integer};
use crate::{Arithmetic, Type, Value, moments, numeric};

pub const TABLE: Table = &[
    (
        "+(int2) int2; +(int4) int4; +(int8) int8; +(numeric) numeric; +(float4) float4; +(float8) float8",
        |c| Ok(c.args[0].clone()),
    ),
    ("-(int2) int2; -(int4) int4; -(int8) int8", |c| integer(c.int(0)?.checked_neg(), &c.expr.ty)),
    ("-(float4) float4; -(float8) float8", |c| Ok((-c.float(0)?).into())),
    ("-(numeric) numeric", |c| Ok((-c.numeric(0)?).into())),
    ("abs(int2) int2; abs(int4) int4; abs(int8) int8", |c| integer(c.int(0)?.checked_abs(), &c.expr.ty)),
    ("abs(float4) float4; abs(float8) float8", |c| Ok(c.float(0)?.abs().into())),
    ("abs(numeric) numeric", |c| Ok(c.numeric(0)?.abs().into())),
    ("sign(float8) float8", |c| c.float(0).map(|x| f64::from(i8::from(x > 0.0) - i8::from(x < 0.0)).into())),
    ("sign(numeric) numeric", |c| Ok(c.numeric(0)?.signum().into())),
    (
        "mod(int2, int2) int2; mod(int4, int4) int4; mod(int8, int8) int8; mod(numeric, numeric) numeric",
        |c| Arithmetic::Modulo.apply(c.args[0].clone(), c.args[1].clone(), &c.expr.ty),
    ),
    ("div(numeric, numeric) numeric", |c| {
        let (a, b, _) = numeric::aligned(c.numeric(0)?.clone(), c.numeric(1)?.clone());
        Ok(numeric::bounded(a.checked_div(&b).ok_or_else(division_by_zero)?.into())?.into())
    }),
    ("gcd(int4, int4) int4; gcd(int8, int8) int8", |c| {
        let (mut a, mut b) = (c.int(0)?, c.int(1)?);
        while b != 0 {
            (a, b) = (b, a.wrapping_rem(b));
        }
        integer(a.checked_abs(), &c.expr.ty)
    }),
    ("&(int2, int2) int2; &(int4, int4) int4; &(int8, int8) int8", |c| Ok((c.int(0)? & c.int(1)?).into())),
    ("|(int2, int2) int2; |(int4, int4) int4; |(int8, int8) int8", |c| Ok((c.int(0)? | c.int(1)?).into())),
    ("#(int2, int2) int2; #(int4, int4) int4; #(int8, int8) int8", |c| Ok((c.int(0)? ^ c.int(1)?).into())),
    ("~(int2) int2; ~(int4) int4; ~(int8) int8", |c| Ok((!c.int(0)?).into())),
    ("<<(int2, int4) int2; <<(int4, int4) int4; <<(int8, int4) int8", shift),
    (">>(int2, int4) int2; >>(int4, int4) int4; >>(int8, int4) int8", shift),
    ("round(float8) float8", |c| Ok(c.float(0)?.round_ties_even().into())),
    ("trunc(float8) float8", |c| Ok(c.float(0)?.trunc().into())),
    ("floor(float8) float8", |c| Ok(c.float(0)?.floor().into())),
    ("ceil(float8) float8; ceiling(float8) float8", |c| Ok(c.float(0)?.ceil().into())),
    ("round(numeric) numeric; round(numeric, int4) numeric", |c| round(c, RoundingMode::HalfUp)),
    ("trunc(numeric) numeric; trunc(numeric, int4) numeric", |c| round(c, RoundingMode::Down)),
    ("floor(numeric) numeric", |c| round(c, RoundingMode::Floor)),
    ("ceil(numeric) numeric; ceiling(numeric) numeric", |c| round(c, RoundingMode::Ceiling)),
    ("scale(numeric) int4", |c| Ok(numeric::scale(c.numeric(0)?).into())),
    ("trim_scale(numeric) numeric", |c| Ok(numeric::trim(c.numeric(0)?).into())),
    ("sqrt(float8) float8", |c| has_root(c.float(0)? < 0.0).and(Ok(c.float(0)?.sqrt().into()))),
    ("sqrt(numeric) numeric", |c| {
        has_root(c.numeric(0)?.is_negative())?;
        Ok(numeric::square_root(c.numeric(0)?).into())
    }),
    // A sum and its count. Unlike `/`, it may underflow to zero. The sum starts from 0, so it is never -0.
    ("mean(float8, float8) float8", |c| Ok(((c.float(0)? + 0.0) / c.float(1)?).into())),
    ("cbrt(float8) float8", |c| Ok(cube_root(c.float(0)?).into())),
    ("exp(float8) float8", |c| {
        c.float(0).and_then(|x| float(x.exp(), &Type::Float8, x.is_infinite(), x.is_infinite()))
    }),
    ("exp(numeric) numeric", |c| Ok(numeric::exp(c.numeric(0)?)?.into())),
    ("ln(float8) float8", |c| has_log(c.float(0)? <= 0.0).and(Ok(c.float(0)?.ln().into()))),
    ("log(float8) float8; log10(float8) float8", |c| {
        has_log(c.float(0)? <= 0.0).and(Ok(c.float(0)?.log10().into()))
    }),
    ("ln(numeric) numeric", |c| log(None, c.numeric(0)?)),
    ("log(numeric) numeric; log10(numeric) numeric", |c| log(Some(&10.into()), c.numeric(0)?)),
    ("log(numeric, numeric) numeric", |c| log(Some(c.numeric(0)?), c.numeric(1)?)),
    ("^(float8, float8) float8; power(float8, float8) float8; pow(float8, float8) float8", |c| {
        let (base, exponent) = (c.float(0)?, c.float(1)?);
        has_power(base == 0.0 && exponent < 0.0, base < 0.0 && exponent.fract().abs() > 0.0)?;
        let infinite = base.is_infinite() || exponent.is_infinite();
        float(base.powf(exponent), &Type::Float8, infinite, infinite || base == 0.0)
    }),
    ("^(numeric, numeric) numeric; power(numeric, numeric) numeric; pow(numeric, numeric) numeric", |c| {
        let (base, exponent) = (c.numeric(0)?, c.numeric(1)?);
        has_power(base.is_zero() && exponent.is_negative(), base.is_negative() && !exponent.is_integer())?;
        Ok(numeric::power(base, exponent)?.into())
    }),
    ("spread(text, numeric[]) numeric; spread(text, float8[]) float8", |c| {
        moments::spread(c.text(0)?, c.array(1)?)
    }),
    ("regression(text, float8[]) float8", |c| moments::regression(c.text(0)?, c.array(1)?)),
    (
        "width_bucket(float8, float8, float8, int4) int4; width_bucket(numeric, numeric, numeric, int4) int4",
        width_bucket,
    ),
    ("width_bucket(T, T[]) int4", |c| match c.array(1)? {
        bounds if bounds.contains(&Value::Null) => {
            failure(b"22004", "thresholds array must not contain NULLs")
        }
        bounds => Ok((bounds.partition_point(|bound| bound.compare(c.args[0]).is_le()) as i64).into()),
    }),
    ("pi() float8", |_| Ok(std::f64::consts::PI.into())),
    ("degrees(float8) float8", |c| {
        c.float(0).and_then(|x| float(x / 1f64.to_radians(), &Type::Float8, x.is_infinite(), true))
    }),
    ("radians(float8) float8", |c| {
        c.float(0).and_then(|x| float(x.to_radians(), &Type::Float8, true, x == 0.0))
    }),
    ("sin(float8) float8", |c| trigonometry(c, f64::sin)),
    ("cos(float8) float8", |c| trigonometry(c, f64::cos)),
    ("tan(float8) float8", |c| trigonometry(c, f64::tan)),
    ("asin(float8) float8", |c| trigonometry(c, f64::asin)),
    ("acos(float8) float8", |c| trigonometry(c, f64::acos)),
    ("atan(float8) float8", |c| trigonometry(c, f64::atan)),
    ("atan2(float8, float8) float8", |c| Ok(c.float(0)?.atan2(c.float(1)?).into())),
    ("random() float8 volatile", |_| Ok(fastrand::f64().into())),
    ("random(int4, int4) int4 volatile; random(int8, int8) int8 volatile", |c| {
        match c.int(0)?..=c.int(1)? {
            range if range.is_empty() => {
                failure(b"22023", "lower bound must be less than or equal to upper bound")
            }
            range => Ok(fastrand::i64(range).into()),
        }
    }),
    // PostgreSQL has one for `bigint` too, which would make a call with an `integer` ambiguous.
    ("pg_size_pretty(numeric) text", |c| {
        let bytes = c.numeric(0)?;
        let mut halves = bytes.with_scale(0).into_bigint_and_exponent().0 * 2_i32;
        let mut units = ["bytes", "kB", "MB", "GB", "TB", "PB"].as_slice();
        while halves.abs() >= (20 * 1024 - 1).into() && units.len() > 1 {
            (halves, units) = (halves / 1024, &units[1..]);
        }
        let rounded = BigDecimal::from((halves.signum() + halves) / 2_i32);
        Ok(format!("{} {}", numeric::to_string(if units[0] == "bytes" { bytes } else { &rounded }), units[0])
            .into())
    }),
];

fn width_bucket(call: &Call) -> Result<Value> {
    let ([value, first, last], count) = ([0, 1, 2].map(|at| &call.args[at]), call.int(3)?);
    let (direction, is) = (
        first.compare(last),
        |at: usize, test: fn(f64) -> bool| matches!(*call.args[at], Value::Float(x) if test(x)),
    );
    if count <= 0 || direction.is_eq() || is(0, f64::is_nan) || (1..3).any(|at| is(at, |x| !x.is_finite())) {
        return failure(
            b"2201G",
            "width_bucket needs a number, two finite bounds that differ, and a count above zero",
        );
    }
    let passed = match (value, first, last) {
        _ if value.compare(first) == direction => -1,
        _ if value.compare(last) != direction => count,
        // Halves cannot overflow.
        (Value::Float(x), Value::Float(a), Value::Float(b)) => {
            ((count as f64 * ((x / 2.0 - a / 2.0) / (b / 2.0 - a / 2.0))) as i64).min(count - 1)
        }
        _ => {
            let [part, whole] = [call.numeric(0)? - call.numeric(1)?, call.numeric(2)? - call.numeric(1)?];
            let (part, whole, _) = numeric::aligned(part, whole);
            (part * count / whole).try_into().unwrap_or(count)
        }
    };
    integer(Some(passed + 1), &Type::Int4)
}

/// Shifts wrap, as they do in C on x86.
fn shift(call: &Call) -> Result<Value> {
    let (n, by) = (call.int(0)?, call.int(1)? & if call.expr.ty == Type::Int8 { 63 } else { 31 });
    let shifted = if call.name == "<<" { n << by } else { n >> by };
    Ok(match call.expr.ty {
        Type::Int2 => (shifted as i16).into(),
        Type::Int4 => (shifted as i32).into(),
        _ => shifted.into(),
    })
}

fn round(call: &Call, mode: RoundingMode) -> Result<Value> {
    Ok(numeric::bounded(numeric::round(call.numeric(0)?, call.int_or(1, 0), mode))?.into())
}

/// The C library's, as in PostgreSQL and as for the other functions of floats. Rust links a `cbrt` of its own in
/// that one's place, whose last digit differs.
fn cube_root(x: f64) -> f64 {
    type Root = extern "C" fn(f64) -> f64;
    // SAFETY: the name ends with NUL, and the result is null or a function whose type the C standard fixes.
    static SYSTEM: LazyLock<Option<Root>> = LazyLock::new(|| unsafe {
        std::mem::transmute::<*mut libc::c_void, Option<Root>>(libc::dlsym(libc::RTLD_NEXT, c"cbrt".as_ptr()))
    });
    SYSTEM.map_or_else(|| x.cbrt(), |root| root(x))
}

fn has_root(negative: bool) -> Result<()> {
    if negative { failure(b"2201F", "cannot take square root of a negative number") } else { Ok(()) }
}

fn has_log(not_positive: bool) -> Result<()> {
    if not_positive {
        failure(b"2201E", "cannot take logarithm of zero or a negative number")
    } else {
        Ok(())
    }
}

fn has_power(zero_to_negative: bool, negative_to_fraction: bool) -> Result<()> {
    match (zero_to_negative, negative_to_fraction) {
        (true, _) => failure(b"2201F", "zero raised to a negative power is undefined"),
        (_, true) => {
            failure(b"2201F", "a negative number raised to a non-integer power yields a complex result")
        }
        _ => Ok(()),
    }
}

fn log(base: Option<&BigDecimal>, number: &BigDecimal) -> Result<Value> {
    has_log(!number.is_positive() || base.is_some_and(|base| !base.is_positive()))?;
    numeric::log(base, number).map(Value::from)
}

fn trigonometry(call: &Call, function: fn(f64) -> f64) -> Result<Value> {
    match (call.float(0)?, function(call.float(0)?)) {
        (x, y) if y.is_nan() && !x.is_nan() => Err(error!(NUMERIC_OUT_OF_RANGE, "input is out of range")),
        (_, y) => Ok(y.into()),
    }
}
