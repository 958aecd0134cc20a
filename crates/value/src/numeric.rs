//! Exact decimal numbers, with PostgreSQL's rules for the scale of each result.

use bigdecimal::num_bigint::{BigInt, Sign};
use bigdecimal::{BigDecimal, One, Pow, RoundingMode, Signed, ToPrimitive, Zero};
use lg_types::{Error, Result, error};

use crate::Type;
use crate::text::{invalid, parse_integer};

const MAX_WHOLE_DIGITS: i64 = 131_072;
const MAX_SCALE: i64 = 16_383;
/// A result that cannot be exact has at least this many significant digits...
const SIGNIFICANT: i64 = 16;
/// ...but never more decimals than this.
const MAX_CHOSEN_SCALE: i64 = 1000;

pub fn overflow() -> Error {
    error!(NUMERIC_OUT_OF_RANGE, "value overflows numeric format")
}

pub fn not_finite() -> Error {
    Error::unsupported("NaN or infinity in a numeric")
}

pub fn scale(number: &BigDecimal) -> i64 {
    number.fractional_digit_count()
}

/// The digits before the point. Negative if zeros follow the point.
fn whole_digits(number: &BigDecimal) -> i64 {
    number.digits() as i64 - scale(number)
}

fn power_of_ten(exponent: i64) -> BigInt {
    BigInt::from(10).pow(exponent as u64)
}

/// Brings a result within what a numeric can hold.
pub fn bounded(number: BigDecimal) -> Result<BigDecimal> {
    let small = number.as_bigint_and_scale().0.bits() < 1024 && (0..=MAX_SCALE).contains(&scale(&number));
    match small {
        true => Ok(number),
        false if !number.is_zero() && whole_digits(&number) > MAX_WHOLE_DIGITS => Err(overflow()),
        false => Ok(round(&number, scale(&number).clamp(0, MAX_SCALE), RoundingMode::HalfUp)),
    }
}

/// To `places` decimals, which may be negative.
pub fn round(number: &BigDecimal, places: i64, mode: RoundingMode) -> BigDecimal {
    let rounded = number.with_scale_round(places.clamp(-MAX_WHOLE_DIGITS - 1, MAX_SCALE), mode);
    if places < 0 { rounded.with_scale(0) } else { rounded }
}

pub fn trim(number: &BigDecimal) -> BigDecimal {
    number.with_scale(scale(&number.normalized()).max(0))
}

pub fn fit(number: &mut BigDecimal, precision: u16, places: i16) -> Result<()> {
    let whole = i64::from(precision) - i64::from(places);
    if scale(number) != places.into() {
        *number = round(number, places.into(), RoundingMode::HalfUp);
    }
    if number.is_zero() || whole_digits(number) <= whole {
        return Ok(());
    }
    let bound = if whole == 0 { "1".into() } else { format!("10^{whole}") };
    Err(error!(NUMERIC_OUT_OF_RANGE, "numeric field overflow").with_detail(format!(
        "A field with precision {precision}, scale {places} must round to an absolute value less than {bound}."
    )))
}

/// The type of numerics that have at most `whole` digits before the point and exactly `scale` after it.
pub fn exact_type(whole: i64, scale: i64) -> Type {
    let precision = (whole.max(0) + scale).max(1);
    Type::Numeric((precision <= 1000).then_some((precision as u16, scale as i16)))
}

pub fn type_of(number: &BigDecimal) -> Type {
    exact_type(whole_digits(number), scale(number))
}

/// The inverse of [`exact_type`].
pub fn shape(ty: &Type) -> Option<(i64, i64)> {
    match *ty {
        Type::Int2 => Some((5, 0)),
        Type::Int4 => Some((10, 0)),
        Type::Int8 => Some((19, 0)),
        Type::Numeric(Some((precision, scale))) => {
            Some(((i64::from(precision) - i64::from(scale)).max(0), scale.max(0).into()))
        }
        _ => None,
    }
}

pub fn parse(text: &str) -> Result<BigDecimal> {
    let trimmed = text.trim_ascii();
    match parse_integer(trimmed) {
        Some(integer) if integer.unsigned_abs() < i128::MAX as u128 => return Ok(integer.into()),
        Some(_) if trimmed.contains(char::is_alphabetic) => {
            return Err(Error::unsupported("a number of more than 126 bits that is not decimal"));
        }
        _ => {}
    }
    let unsigned = trimmed.strip_prefix(['+', '-']).unwrap_or(trimmed);
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let well_formed = |part: &str| {
        part.is_empty()
            || part.split('_').all(|run| !run.is_empty() && run.bytes().all(|b| b.is_ascii_digit()))
    };
    let exponent = parse_integer(exponent).filter(|_| !exponent.contains(char::is_alphabetic));
    let exponent = exponent.map(|n| n.clamp(i32::MIN.into(), i32::MAX.into()) as i64);
    let exponent = exponent.filter(|_| well_formed(whole) && well_formed(fraction));
    let Some(exponent) = exponent.filter(|_| whole.len() + fraction.len() > 0) else {
        let special = ["nan", "inf", "infinity"].iter().any(|word| unsigned.eq_ignore_ascii_case(word));
        return Err(if special { not_finite() } else { invalid(&Type::Numeric(None), text) });
    };
    let digits = || whole.bytes().chain(fraction.bytes()).filter(u8::is_ascii_digit).map(|b| b - b'0');
    let scale = (fraction.bytes().filter(u8::is_ascii_digit).count() as i64).saturating_sub(exponent);
    let count = digits().count() as i64;
    if !(-MAX_WHOLE_DIGITS..=MAX_SCALE).contains(&scale) || count - scale > MAX_WHOLE_DIGITS {
        return Err(overflow());
    }
    let magnitude = match count {
        ..=38 => digits().fold(0i128, |number, digit| number * 10 + i128::from(digit)).into(),
        _ => BigInt::from_radix_be(Sign::Plus, &digits().collect::<Vec<_>>(), 10).unwrap_or_default(),
    };
    bounded(BigDecimal::new(if trimmed.starts_with('-') { -magnitude } else { magnitude }, scale))
}

pub fn write(number: &BigDecimal, out: &mut Vec<u8>) {
    let (digits, scale) = number.as_bigint_and_scale();
    if digits.is_negative() {
        out.push(b'-');
    }
    let (mut small, large);
    let text = match digits.magnitude().to_u128() {
        Some(magnitude) => {
            small = itoa::Buffer::new();
            small.format(magnitude)
        }
        None => {
            large = digits.magnitude().to_string();
            &large
        }
    };
    out.extend(std::iter::repeat_n(b'0', (scale + 1 - text.len() as i64).max(0) as usize));
    out.extend_from_slice(text.as_bytes());
    if scale > 0 {
        out.insert(out.len() - scale as usize, b'.');
    }
}

pub fn to_string(number: &BigDecimal) -> String {
    let mut out = Vec::new();
    write(number, &mut out);
    out.into_iter().map(char::from).collect()
}

/// Keeps as many digits as the float is sure of.
pub fn from_float(x: f64, digits: usize) -> Result<BigDecimal> {
    if x.is_finite() { Ok(trim(&parse(&format!("{x:.0$e}", digits - 1))?)) } else { Err(not_finite()) }
}

/// PostgreSQL's own form: base-10000 digits without zeros at either end, and the place of the first.
pub fn to_groups(number: &BigDecimal) -> (i64, Vec<u16>) {
    if number.is_zero() {
        return (0, Vec::new());
    }
    let fraction_groups = (scale(number) + 3) / 4;
    let digits = number.with_scale(fraction_groups * 4).into_bigint_and_scale().0.to_radix_be(100).1;
    let group = |pair: &[u8]| pair.iter().fold(0, |group, &digit| group * 100 + u16::from(digit));
    let mut groups: Vec<u16> = digits.rchunks(2).rev().map(group).collect();
    let weight = groups.len() as i64 - fraction_groups - 1;
    while groups.pop_if(|last| *last == 0).is_some() {}
    (weight, groups)
}

pub fn from_groups(sign: Sign, weight: i64, groups: &[u16], scale: i64) -> Option<BigDecimal> {
    if scale > MAX_SCALE || groups.iter().any(|&group| group > 9999) {
        return None;
    }
    let digits: Vec<u8> =
        groups.iter().flat_map(|group| [(group / 100) as u8, (group % 100) as u8]).collect();
    let digits = BigInt::from_radix_be(sign, &digits, 100)?;
    Some(BigDecimal::new(digits, 4 * (groups.len() as i64 - weight - 1)).with_scale(scale))
}

/// Both numbers' digits at their common scale. `BigDecimal`'s own operators may drop a zero's scale.
pub fn aligned(a: BigDecimal, b: BigDecimal) -> (BigInt, BigInt, i64) {
    let common = scale(&a).max(scale(&b));
    let digits = |number: BigDecimal| match number.into_bigint_and_scale() {
        (digits, scale) if scale == common => digits,
        (digits, scale) => digits * power_of_ten(common - scale),
    };
    (digits(a), digits(b), common)
}

pub fn multiply(a: &BigDecimal, b: &BigDecimal) -> BigDecimal {
    BigDecimal::new(&*a.as_bigint_and_scale().0 * &*b.as_bigint_and_scale().0, scale(a) + scale(b))
}

/// The scale for an inexact result whose first digit is about `magnitude` places before the point.
fn chosen_scale(magnitude: i64, at_least: i64) -> i64 {
    (SIGNIFICANT - magnitude).max(at_least).min(MAX_CHOSEN_SCALE)
}

/// `b` must not be zero.
pub fn divide(a: &BigDecimal, b: &BigDecimal) -> BigDecimal {
    let ((a_weight, a_groups), (b_weight, b_groups)) = (to_groups(a), to_groups(b));
    let weight = a_weight - b_weight - i64::from(a_groups.first() <= b_groups.first());
    divide_to(a, b, chosen_scale(weight * 4, scale(a).max(scale(b))))
}

pub fn divide_to(a: &BigDecimal, b: &BigDecimal, places: i64) -> BigDecimal {
    let (a, b, _) = aligned(a.clone(), b.clone());
    round(&BigDecimal::new(a * power_of_ten(places + 1) / b, places + 1), places, RoundingMode::HalfUp)
}

/// `number` must not be negative.
pub fn square_root(number: &BigDecimal) -> BigDecimal {
    root_to(number, chosen_scale(to_groups(number).0 * 2 + 1, scale(number)))
}

pub fn root_to(number: &BigDecimal, places: i64) -> BigDecimal {
    let root = number.with_scale(2 * (places + 1)).into_bigint_and_scale().0.sqrt();
    round(&BigDecimal::new(root, places + 1), places, RoundingMode::HalfUp)
}

/// Decimals carried beyond those that are shown, so that a series' rounding errors stay out of sight.
const GUARD_DIGITS: i64 = 24;

/// A float close to the logarithm of a number that is not zero, however large it is.
fn rough_log10(number: &BigDecimal) -> f64 {
    let digits = number.as_bigint_and_scale().0.abs();
    let leading = BigDecimal::new(digits, number.digits() as i64 - 1).with_prec(17);
    leading.to_f64().unwrap_or(1.0).log10() + (whole_digits(number) - 1) as f64
}

/// Takes square roots until the series for `ln((1 + z) / (1 - z))` converges quickly.
fn logarithm(number: &BigDecimal, places: i64) -> BigDecimal {
    // A tiny number would need as many more places as it has zeros.
    if let zeros @ 100.. = -whole_digits(number) {
        let shifted = BigDecimal::new(number.as_bigint_and_scale().0.into_owned(), scale(number) - zeros);
        return logarithm(&shifted, places) - logarithm(&10.into(), places + 5) * BigDecimal::from(zeros);
    }
    let places = places + GUARD_DIGITS + (-whole_digits(number)).max(0);
    let one = power_of_ten(places);
    let (mut x, mut doublings) = (number.with_scale(places).into_bigint_and_scale().0, 1);
    while (&x - &one).abs() * 100 > one {
        (x, doublings) = ((x * &one).sqrt(), doublings + 1);
    }
    let z = (&x - &one) * &one / (&x + &one);
    let (square, mut term, mut sum, mut divisor) = (&z * &z / &one, z, BigInt::zero(), 1u32);
    while !term.is_zero() {
        sum += &term / divisor;
        (term, divisor) = (term * &square / &one, divisor + 2);
    }
    BigDecimal::new(sum << doublings, places)
}

/// Sums the series for a small fraction of the exponent, then squares the result back up.
/// `magnitude` is about the result's decimal logarithm, and chooses its scale.
fn exponential(exponent: &BigDecimal, magnitude: f64, least_scale: i64) -> Result<BigDecimal> {
    const HALVINGS: u32 = 20;
    if magnitude > 2600.0 {
        let too_slow = || Error::unsupported("an inexact power of more than 2,600 digits");
        return Err(if magnitude < MAX_WHOLE_DIGITS as f64 { too_slow() } else { overflow() });
    }
    let shown = chosen_scale(magnitude.max(-2600.0) as i64, least_scale);
    if magnitude < -2600.0 {
        return Ok(BigDecimal::new(BigInt::zero(), shown));
    }
    let places = shown + GUARD_DIGITS + magnitude.max(0.0) as i64;
    let one = power_of_ten(places);
    let x = exponent.with_scale(places).into_bigint_and_scale().0 / (1 << HALVINGS);
    let (mut term, mut sum, mut divisor) = (one.clone(), BigInt::zero(), 1u32);
    while !term.is_zero() {
        sum += &term;
        (term, divisor) = (term * &x / &one / divisor, divisor + 1);
    }
    let result = (0..HALVINGS).fold(sum, |sum, _| &sum * &sum / &one);
    Ok(round(&BigDecimal::new(result, places), shown, RoundingMode::HalfUp))
}

pub fn exp(number: &BigDecimal) -> Result<BigDecimal> {
    exponential(number, decimal_magnitude(number), scale(number))
}

/// From a natural logarithm to a decimal one. Near a power of ten, a result's scale hangs on how the factor is rounded.
#[expect(clippy::approx_constant, reason = "PostgreSQL takes 15 digits of it")]
fn decimal_magnitude(natural: &BigDecimal) -> f64 {
    natural.to_f64().unwrap_or(f64::MAX) * 0.434_294_481_903_252
}

/// How many places before the point a logarithm's first digit is, as PostgreSQL estimates it.
fn log_magnitude(log: &BigDecimal, number: &BigDecimal) -> i64 {
    let distance = number - BigDecimal::one();
    match distance.abs() * 10 <= 1 {
        true if distance.is_zero() => 0,
        true => whole_digits(&distance) - 1,
        false => rough_log10(log) as i64,
    }
}

/// `number` must be positive, and `base` too. Without a base the logarithm is natural.
pub fn log(base: Option<&BigDecimal>, number: &BigDecimal) -> Result<BigDecimal> {
    let least_scale = scale(number).max(base.map_or(0, scale));
    let places = 2 * (SIGNIFICANT + least_scale).min(MAX_CHOSEN_SCALE);
    let natural = logarithm(number, places);
    let magnitude = log_magnitude(&natural, number);
    Ok(match base.map(|base| (base, logarithm(base, places))) {
        Some((_, unit)) if unit.is_zero() => return Err(crate::arithmetic::division_by_zero()),
        None => round(&natural, chosen_scale(magnitude, least_scale), RoundingMode::HalfUp),
        Some((base, unit)) => {
            divide_to(&natural, &unit, chosen_scale(magnitude - log_magnitude(&unit, base), least_scale))
        }
    })
}

/// A negative `base` needs a whole exponent, and zero one that is not negative.
pub fn power(base: &BigDecimal, exponent: &BigDecimal) -> Result<BigDecimal> {
    let least_scale = scale(base).max(scale(exponent));
    if base.is_zero() {
        let is_integer = exponent.is_integer() && exponent.to_i32().is_some();
        let places = chosen_scale(0, if is_integer { least_scale } else { 0 });
        return Ok(BigDecimal::from(u8::from(exponent.is_zero())).with_scale(places));
    }
    // Past these the result is out of range or rounds to zero, and its exact form could have millions of digits.
    let magnitude = rough_log10(base) * exponent.to_f64().unwrap_or(f64::MAX);
    if magnitude > (MAX_WHOLE_DIGITS + 1) as f64 {
        return Err(overflow());
    } else if magnitude < -(MAX_CHOSEN_SCALE + 2) as f64 {
        return Ok(BigDecimal::new(BigInt::zero(), MAX_CHOSEN_SCALE));
    }
    let whole = exponent.to_i64().filter(|_| exponent.is_integer());
    if let Some(n) =
        whole.filter(|n| n.unsigned_abs().saturating_mul(base.digits()) < MAX_WHOLE_DIGITS as u64)
    {
        let places = chosen_scale(magnitude as i64, least_scale);
        let exact = BigDecimal::new(
            Pow::pow(&*base.as_bigint_and_scale().0, n.unsigned_abs()),
            scale(base) * n.abs(),
        );
        let rounded = || round(&exact, places, RoundingMode::HalfUp);
        return bounded(if n < 0 { divide_to(&BigDecimal::one(), &exact, places) } else { rounded() });
    }
    let magnitude = magnitude.clamp(-2600.0, 2600.0);
    let places = least_scale.min(MAX_CHOSEN_SCALE)
        + magnitude.abs() as i64
        + whole_digits(exponent).clamp(0, MAX_CHOSEN_SCALE)
        + SIGNIFICANT;
    let log = logarithm(&base.abs(), places);
    // Unless the exponent is an `integer`, PostgreSQL chooses the scale from a logarithm of eight digits.
    let rough = |number: &BigDecimal| {
        round(number, (8 - log_magnitude(&log, &base.abs())).max(0), RoundingMode::HalfUp)
    };
    let magnitude = match whole.map(i32::try_from) {
        Some(Ok(_)) => decimal_magnitude(&multiply(&log, exponent)),
        _ => decimal_magnitude(&rough(&multiply(&rough(&log), exponent))),
    };
    let result = exponential(&multiply(&log, exponent), magnitude, least_scale)?;
    Ok(if base.is_negative() && !exponent.half().is_integer() { -result } else { result })
}
