//! What a condition asks of one column, and which keys that allows.

use lg_types::{Key, KeyRange};
use lg_value::{Coercion, Comparison, Context, Expr, Kind, Type, Value, key};

use super::{Ids, Scan, expr};

const WILDCARDS: [char; 3] = ['%', '_', '\\'];

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Test {
    pub form: Form,
    /// It reads nothing of the scanned row.
    pub value: Expr,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Form {
    Compare(Comparison),
    /// `= ANY (value)`.
    Listed,
    Null,
    NotNull,
    Like,
    /// A comparison, once the column has been cast from this type to a finer kind of time.
    Widened(Comparison, Type),
}

impl Test {
    /// It allows one value.
    pub fn fixes(&self) -> bool {
        matches!(self.form, Form::Compare(Comparison::Eq) | Form::Null)
    }

    /// Its range has no key that fails it.
    pub fn is_exact(&self) -> bool {
        !matches!(self.form, Form::Like | Form::Widened(..))
    }

    /// Whether it sets an upper limit, or else a lower one.
    pub fn bounds(&self, upper: bool) -> bool {
        match self.form {
            Form::Compare(op) | Form::Widened(op, _) => {
                !op.holds(if upper { std::cmp::Ordering::Greater } else { std::cmp::Ordering::Less })
            }
            _ => self.form == Form::Like,
        }
    }

    /// How many values an equality allows, if that is known.
    pub fn count(&self) -> Option<usize> {
        match &self.value.kind {
            _ if self.fixes() => Some(1),
            Kind::List => Some(self.value.args.len()),
            _ => Some(expr::as_constant(&self.value)?.as_array()?.len()),
        }
    }

    /// The keys after `prefix` that a limit allows, given its value.
    pub fn range(&self, prefix: &[&Value], value: &Value, context: &Context) -> Option<KeyRange> {
        let with = |last| key::encode(prefix.iter().copied().chain([last]));
        let known = || KeyRange { start: Key::default(), end: Some(with(&Value::Null)) };
        match &self.form {
            Form::Compare(op) => passing(prefix, *op, value),
            Form::Like => {
                // Spaces may match the padding of a `char(n)`, which its key lacks.
                let start =
                    Value::Text(value.as_str()?.split(WILDCARDS).next()?.trim_end_matches(' ').into());
                // Without the byte that ends a text.
                Some(KeyRange::with_prefix(with(&start).split_last()?.1.into()))
            }
            Form::Widened(_, stored) => {
                let &Value::Timestamp(time) = value else { return None };
                let Some([least, most]) = narrowed(time, &self.value.ty, stored, context) else {
                    return Some(known());
                };
                let limit = |upper, op, value| {
                    if self.bounds(upper) { passing(prefix, op, value) } else { Some(known()) }
                };
                limit(false, Comparison::Ge, &least)?.intersect(&limit(true, Comparison::Le, &most)?)
            }
            _ => Some(known()),
        }
    }
}

/// Two values of the `stored` type. All below the first become less than `time` when cast, and all above the second more.
fn narrowed(time: i64, ty: &Type, stored: &Type, context: &Context) -> Option<[Value; 2]> {
    /// Further than a zone has ever put its clocks.
    const LEAP: i64 = 26 * 3_600_000_000;
    let cast = |time, from, to| Value::Timestamp(time).cast(from, to, Coercion::Explicit, context).ok();
    // By each offset that the zone has around then.
    let local = |shift: i64| match cast(time.checked_add(shift)?, ty, &Type::Timestamp)? {
        Value::Timestamp(local) => local.checked_sub(shift),
        _ => None,
    };
    let [before, then, after] = [local(-LEAP)?, local(0)?, local(LEAP)?];
    let stored = |local| cast(local, &Type::Timestamp, stored);
    Some([stored(before.min(then).min(after))?, stored(before.max(then).max(after))?])
}

/// Of the keys that start with `prefix`, this range has just those whose next column passes a test other than `<>`.
pub fn passing(prefix: &[&Value], op: Comparison, value: &Value) -> Option<KeyRange> {
    let with = |last| key::encode(prefix.iter().copied().chain([last]));
    let equal = KeyRange::with_prefix(with(value));
    // NULL sorts last, and passes no comparison.
    let upwards = |start| KeyRange { start, end: Some(with(&Value::Null)) };
    Some(match op {
        _ if value.is_null() => return None,
        Comparison::Eq => equal,
        Comparison::Ne => KeyRange::default(),
        Comparison::Lt => KeyRange { end: Some(equal.start), ..KeyRange::default() },
        Comparison::Le => KeyRange { end: equal.end, ..KeyRange::default() },
        Comparison::Gt => upwards(equal.end?),
        Comparison::Ge => upwards(equal.start),
    })
}

impl Scan {
    /// What `condition` asks of the column at `position`. `own` has all of the scan's columns.
    pub(super) fn test_of(&self, position: usize, condition: &Expr, own: &Ids) -> Option<Test> {
        let (column, _) = self.columns.iter().find(|(_, own)| *own == position)?;
        let is_column = |tested: &Expr| expr::as_column(tested) == Some(column.id);
        let is_cast = |tested: &Expr| matches!(tested.kind, Kind::Cast(_)) && is_column(&tested.args[0]);
        let is_tested = |tested: &Expr| {
            is_column(tested)
                || is_cast(tested)
                    && matches!(
                        (&column.ty, &tested.ty),
                        (Type::Varchar(_) | Type::Padded, Type::Text) | (Type::Padded, Type::Char(None))
                    )
        };
        let is_widened = |tested: &Expr| {
            let types = (&column.ty, &tested.ty);
            is_cast(tested)
                && matches!(types, (Type::Date | Type::Timestamp, Type::Timestamp | Type::TimestampTz))
        };
        let is_given = |value| !expr::reads(value, own) && !expr::is_volatile(value);
        let compared = |tested, op, value: &Expr| match op {
            _ if op == Comparison::Ne || expr::reads(value, own) || expr::is_volatile(value) => None,
            _ if is_tested(tested) => Some((Form::Compare(op), value.clone())),
            _ => is_widened(tested).then(|| (Form::Widened(op, column.ty.clone()), value.clone())),
        };
        let is_null = |test: &Expr| test.kind == Kind::IsNull && is_tested(&test.args[0]);
        let is_anchored = |pattern| {
            !expr::as_constant(pattern)
                .and_then(Value::as_str)
                .is_some_and(|text| text.starts_with(WILDCARDS))
        };
        let is_true = |truth| (Form::Compare(Comparison::Eq), Expr::constant(truth, Type::Bool));
        let (form, value) = match (&condition.kind, &condition.args[..]) {
            (&Kind::Compare(op), [left, right]) => {
                compared(left, op, right).or_else(|| compared(right, op.flip(), left))?
            }
            (Kind::Quantified { op: Comparison::Eq, any: true }, [left, right])
                if is_tested(left) && is_given(right) =>
            {
                (Form::Listed, right.clone())
            }
            (Kind::Call(call), [left, right])
                if call.name() == "~~" && is_tested(left) && is_given(right) =>
            {
                is_anchored(right).then(|| (Form::Like, right.clone()))?
            }
            _ if is_tested(condition) => is_true(true),
            _ if is_null(condition) => (Form::Null, expr::null(column.ty.clone())),
            (Kind::Not, [test]) if is_tested(test) => is_true(false),
            (Kind::Not, [test]) if is_null(test) => (Form::NotNull, expr::null(column.ty.clone())),
            // `IS TRUE` and the like.
            (Kind::Not, [Expr { kind: Kind::Distinct, args, .. }])
                if !expr::as_constant(&args[1])?.is_null() =>
            {
                compared(&args[0], Comparison::Eq, &args[1])?
            }
            _ => return None,
        };
        Some(Test { form, value })
    }
}
