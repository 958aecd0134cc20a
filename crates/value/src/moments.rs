//! What a variance is computed from, as an array of three numbers that can be summed in parts.
//!
//! For numerics they are the count, the sum and the sum of squares, all exact. For floats the third is the sum of squared
//! distances from the mean (Youngs and Cramer), since subtracting two large sums would cancel their digits.

use bigdecimal::{BigDecimal, Signed};
use lg_types::{Result, error};

use crate::arithmetic::float;
use crate::{Type, Value, numeric};

/// Adds a float, a numeric or other moments. `moments` starts as NULL.
pub fn add(moments: &mut Value, term: &Value) -> Result<()> {
    let other = match term {
        Value::Float(x) => vec![1.0.into(), term.clone(), if x.is_finite() { 0.0 } else { f64::NAN }.into()],
        Value::Numeric(x) => vec![BigDecimal::from(1).into(), term.clone(), numeric::multiply(x, x).into()],
        _ => term.as_array().unwrap_or_default().to_vec(),
    };
    let Value::Array(own) = moments else {
        *moments = other.into();
        return Ok(());
    };
    if let Some((own_floats, other)) = floats(own).zip(floats(&other)) {
        *own = merge(own_floats, other)?.into();
        return Ok(());
    }
    if let Some((own_floats, other)) = floats(own).zip(floats(&other)) {
        *own = merge_pairs(own_floats, other)?;
        return Ok(());
    }
    for pair in own.iter_mut().zip(other) {
        // These sums may pass the limits of a numeric where the variance does not.
        if let (Value::Numeric(sum), Value::Numeric(term)) = pair {
            let (a, b, scale) = numeric::aligned(std::mem::take(sum), *term);
            **sum = BigDecimal::new(a + b, scale);
        }
    }
    Ok(())
}

fn floats<const N: usize>(moments: &[Value]) -> Option<[f64; N]> {
    let mut all = [0.0; N];
    for (float, moment) in all.iter_mut().zip(moments.as_array::<N>()?) {
        let Value::Float(x) = moment else { return None };
        *float = *x;
    }
    Some(all)
}

/// The moments of pairs are the count, the two sums, and the sums of the distances' products: xx, yy and xy.
fn merge_pairs(own @ [n, ..]: [f64; 6], other @ [m, ..]: [f64; 6]) -> Result<Vec<Value>> {
    let gap = |a: usize, b: usize| match m {
        1.0 => {
            let distance = |at: usize| other[at] * (n + 1.0) - (own[at] + other[at]);
            distance(a) * distance(b) * (1.0 / ((n + 1.0) * n))
        }
        _ => n * m * (own[a] / n - other[a] / m) * (own[b] / n - other[b] / m) / (n + m),
    };
    let (gaps, is_infinite) =
        ([0.0, 0.0, 0.0, gap(1, 1), gap(2, 2), gap(1, 2)], own.iter().chain(&other).any(|x| !x.is_finite()));
    (0..6).map(|at| float(own[at] + other[at] + gaps[at], &Type::Float8, is_infinite, true)).collect()
}

/// The result of the aggregate `name`, such as `corr` or `regr_slope`, from the moments of pairs.
pub(crate) fn regression(name: &str, moments: &[Value]) -> Result<Value> {
    let [count, x, y, xx, yy, xy] =
        floats(moments).ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "a regression needs six moments"))?;
    let known = |moment, is_finite| if is_finite { moment } else { f64::NAN };
    let (xx, yy, xy) =
        (known(xx, x.is_finite()), known(yy, y.is_finite()), known(xy, x.is_finite() && y.is_finite()));
    Ok(Value::Float(match name {
        "regr_avgx" => x / count,
        "regr_avgy" => y / count,
        "regr_sxx" => xx,
        "regr_syy" => yy,
        "regr_sxy" => xy,
        "covar_pop" => xy / count,
        "covar_samp" if count > 1.0 => xy / (count - 1.0),
        "corr" if xx != 0.0 && yy != 0.0 => xy / (xx * yy).sqrt(),
        "regr_r2" if xx != 0.0 => {
            if yy == 0.0 {
                1.0
            } else {
                xy * xy / (xx * yy)
            }
        }
        "regr_slope" if xx != 0.0 => xy / xx,
        "regr_intercept" if xx != 0.0 => (y - x * xy / xx) / count,
        _ => return Ok(Value::Null),
    }))
}

fn merge([n, sum, spread]: [f64; 3], [m, other_sum, other_spread]: [f64; 3]) -> Result<[Value; 3]> {
    let gap = match m {
        // One more value, rounded as PostgreSQL does.
        1.0 => (other_sum * (n + 1.0) - (sum + other_sum)).powi(2) / ((n + 1.0) * n),
        _ => n * m * (sum / n - other_sum / m).powi(2) / (n + m),
    };
    let checked = |x| float(x, &Type::Float8, !sum.is_finite() || !other_sum.is_finite(), true);
    Ok([(n + m).into(), checked(sum + other_sum)?, checked(spread + other_spread + gap)?])
}

/// The result of the aggregate `name`, such as `var_pop` or `stddev`.
pub(crate) fn spread(name: &str, moments: &[Value]) -> Result<Value> {
    let (lost, root) = (u8::from(!name.ends_with("_pop")), name.starts_with("stddev"));
    if let Some([count, _, spread]) = floats(moments) {
        let variance = (count > lost.into()).then(|| spread / (count - f64::from(lost)));
        return Ok(variance.map(|variance| if root { variance.sqrt() } else { variance }).into());
    }
    let (count, sum, squares) = match moments {
        [Value::Numeric(count), Value::Numeric(sum), Value::Numeric(squares)] if **count > lost => {
            (count, sum, squares)
        }
        [_, _, _] => return Ok(Value::Null),
        _ => return Err(error!(INVALID_PARAMETER_VALUE, "a variance needs three moments")),
    };
    let (scaled, squared, scale) =
        numeric::aligned(numeric::multiply(count, squares), numeric::multiply(sum, sum));
    let excess = BigDecimal::new(scaled - squared, scale);
    if !excess.is_positive() {
        return Ok(BigDecimal::from(0).into());
    }
    let variance = numeric::divide(&excess, &numeric::multiply(count, &(&**count - BigDecimal::from(lost))));
    let result = if root { numeric::root_to(&variance, numeric::scale(&variance)) } else { variance };
    Ok(numeric::bounded(result)?.into())
}
