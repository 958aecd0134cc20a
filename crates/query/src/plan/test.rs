//! What one condition asks of a column or an expression, and which values that allows.

use std::cmp::Ordering;

use lg_types::Result;
use lg_value::key::Order;
use lg_value::{Coercion, Comparison, Context, Env, Expr, Kind, Type, Value};

use super::values::ValueSet;
use super::{Ids, expr};

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Test {
    pub subject: Expr,
    pub form: Form,
    /// It reads nothing of the scanned row.
    pub value: Expr,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Form {
    Compare(Comparison),
    /// `= ANY (value)`.
    Listed,
    /// `<> ALL (value)`.
    Unlisted,
    /// `IS NOT DISTINCT FROM`, and so `IS NULL`.
    Same,
    Distinct,
    Matches(Pattern),
    /// A comparison, once the subject has been cast to a finer kind of time or number.
    Widened(Comparison),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Pattern {
    Start,
    Like,
    LikeInAnyCase,
    Regex,
}

/// Without the casts that change neither a value's bytes in a key nor its order.
fn bare(expr: &Expr) -> &Expr {
    use Type::*;
    let (Kind::Cast(_), [inner]) = (&expr.kind, &expr.args[..]) else { return expr };
    match (&inner.ty, &expr.ty) {
        (Padded, Text | Char(None))
        | (Text | Varchar(_), Text | Varchar(None))
        | (Int2, Int4)
        | (Int2 | Int4, Int8)
        | (Float4, Float8)
        | (Cidr, Inet)
        | (Numeric(_), Numeric(None)) => bare(inner),
        _ => expr,
    }
}

/// Whether the two compute the same. Clients put `::text` after a `varchar` or leave it out as they please.
pub(super) fn is_same(a: &Expr, b: &Expr) -> bool {
    let is_text = |expr: &Expr| matches!(expr.ty, Type::Text | Type::Varchar(_));
    let [a, b] = [a, b].map(|own| Some(bare(own)).filter(|inner| is_text(inner)).unwrap_or(own));
    let is_same_step = match (&a.kind, &b.kind) {
        (Kind::Cast(one), Kind::Cast(other)) => {
            // Only a length, or a time beyond the other type's, makes it matter why the cast was made.
            let is_plain = a.ty.modifier() < 0 && ![one, other].contains(&&Coercion::Comparison);
            a.ty == b.ty && (one == other || is_plain)
        }
        (one, other) => one == other && (a.ty == b.ty || is_text(a) && is_text(b)),
    };
    is_same_step && a.args.len() == b.args.len() && a.args.iter().zip(&b.args).all(|(a, b)| is_same(a, b))
}

/// Whether a key on the one serves the other.
pub fn sorts_alike(a: &Expr, b: &Expr) -> bool {
    is_same(bare(a), bare(b))
}

fn negated(op: Comparison) -> Comparison {
    use Comparison::*;
    match op {
        Eq => Ne,
        Ne => Eq,
        Lt => Ge,
        Le => Gt,
        Gt => Le,
        Ge => Lt,
    }
}

impl Test {
    /// What `condition` asks of `subject` in order to have this `truth`. `own` has the scanned row's columns.
    pub fn of(condition: &Expr, truth: bool, subject: &Expr, own: &Ids) -> Option<Test> {
        let is_tested = |tested: &Expr| sorts_alike(tested, subject);
        let is_widened = |tested: &Expr| {
            matches!(
                (&subject.ty, &tested.ty),
                (Type::Date | Type::Timestamp, Type::Timestamp | Type::TimestampTz)
                    | (Type::Int2 | Type::Int4 | Type::Int8, Type::Numeric(None | Some((_, 0..))))
            ) && matches!(tested.kind, Kind::Cast(_))
                && is_tested(&tested.args[0])
        };
        let test = |form, value: &Expr| {
            let is_given = !expr::reads(value, own) && !expr::is_volatile(value);
            is_given.then(|| Test { subject: subject.clone(), form, value: value.clone() })
        };
        let compared = |tested, op, value| match if truth { op } else { negated(op) } {
            op if is_tested(tested) => test(Form::Compare(op), value),
            op if is_widened(tested) => test(Form::Widened(op), value),
            _ => None,
        };
        let told_apart = |tested, is_distinct, value| match expr::as_constant(value) {
            _ if !is_tested(tested) => None,
            _ if is_distinct => test(Form::Distinct, value),
            None | Some(Value::Null) => test(Form::Same, value),
            Some(_) => test(Form::Compare(Comparison::Eq), value),
        };
        match (&condition.kind, &condition.args[..]) {
            _ if is_tested(condition) => {
                test(Form::Compare(Comparison::Eq), &Expr::constant(truth, Type::Bool))
            }
            (&Kind::Compare(op), [left, right]) => {
                compared(left, op, right).or_else(|| compared(right, op.flip(), left))
            }
            (Kind::Distinct, [left, right]) => {
                told_apart(left, truth, right).or_else(|| told_apart(right, truth, left))
            }
            (Kind::IsNull, [tested]) => told_apart(tested, !truth, &expr::null(subject.ty.clone())),
            (&Kind::Quantified { op, any }, [left, list]) if is_tested(left) => match (op, any) {
                (Comparison::Eq, true) | (Comparison::Ne, false) => {
                    test(if any == truth { Form::Listed } else { Form::Unlisted }, list)
                }
                _ => None,
            },
            (Kind::Call(call), [left, right]) if truth && is_tested(left) => {
                let (pattern, text) =
                    (Pattern::of(call.name())?, expr::as_constant(right).and_then(Value::as_str));
                test(Form::Matches(pattern), right)
                    .filter(|_| text.is_none_or(|text| !pattern.prefix(text).is_empty()))
            }
            _ => None,
        }
    }

    /// It allows one value.
    pub fn fixes(&self) -> bool {
        matches!(self.form, Form::Compare(Comparison::Eq) | Form::Same)
    }

    /// It names each value that it allows.
    pub fn lists(&self) -> bool {
        self.fixes() || self.form == Form::Listed
    }

    pub fn rejects_null(&self) -> bool {
        match self.form {
            Form::Same => false,
            Form::Distinct => expr::as_constant(&self.value) == Some(&Value::Null),
            Form::Unlisted => self.count().is_some_and(|count| count > 0),
            _ => true,
        }
    }

    /// All of [`Test::values`] pass it.
    pub fn is_exact(&self) -> bool {
        !matches!(self.form, Form::Matches(_) | Form::Widened(_))
    }

    /// Whether it sets an upper limit, or else a lower one.
    pub fn bounds(&self, upper: bool) -> bool {
        match self.form {
            Form::Compare(op) | Form::Widened(op) => {
                !op.holds(if upper { Ordering::Greater } else { Ordering::Less })
            }
            form => matches!(form, Form::Matches(_)),
        }
    }

    /// How many values it names, to allow them or to leave them out, if that is known.
    pub fn count(&self) -> Option<usize> {
        match (self.form, &self.value.kind) {
            (Form::Listed | Form::Unlisted, Kind::List) => Some(self.value.args.len()),
            (Form::Listed | Form::Unlisted, _) => Some(expr::as_constant(&self.value)?.as_array()?.len()),
            (Form::Compare(Comparison::Eq | Comparison::Ne) | Form::Same | Form::Distinct, _) => Some(1),
            _ => Some(0),
        }
    }

    /// All that can pass it.
    pub fn values(&self, order: Order, env: &dyn Env) -> Result<ValueSet> {
        let value = &self.value.eval(env)?;
        Ok(match (self.form, value.as_array(), value) {
            (Form::Compare(op), ..) => ValueSet::compared(op, value, order),
            (Form::Same, ..) => ValueSet::of([value], order),
            (Form::Distinct, ..) => ValueSet::of([value], order).complement(),
            (.., Value::Null) => ValueSet::default(),
            (Form::Listed, Some(items), _) => {
                ValueSet::of(items.iter().filter(|item| !item.is_null()), order)
            }
            (Form::Unlisted, Some([]), _) => ValueSet::all(),
            (Form::Unlisted, Some(items), _) if items.iter().any(Value::is_null) => ValueSet::default(),
            (Form::Unlisted, Some(items), _) => {
                ValueSet::of(items.iter().chain([&Value::Null]), order).complement()
            }
            (Form::Matches(pattern), ..) => {
                let prefix = pattern.prefix(value.as_str().unwrap_or_default());
                // Spaces may match the padding of a `char(n)`, which its key lacks.
                ValueSet::texts_with_prefix(prefix.trim_end_matches(' '), order)
            }
            (Form::Widened(_), ..)
                if let Some([least, most]) =
                    narrowed(value, &self.value.ty, &self.subject.ty, env.context()) =>
            {
                let limit = |upper, op, value| match self.bounds(upper) {
                    true => ValueSet::compared(op, value, order),
                    false => ValueSet::not_null(order),
                };
                limit(false, Comparison::Ge, &least).intersect(&limit(true, Comparison::Le, &most))
            }
            _ => ValueSet::not_null(order),
        })
    }
}

impl Pattern {
    fn of(function: &str) -> Option<Pattern> {
        match function {
            "starts_with" | "^@" => Some(Pattern::Start),
            "~~" => Some(Pattern::Like),
            "~~*" => Some(Pattern::LikeInAnyCase),
            "~" => Some(Pattern::Regex),
            _ => None,
        }
    }

    /// What every text that matches begins with.
    fn prefix(self, pattern: &str) -> String {
        match self {
            Pattern::Start => pattern.into(),
            Pattern::Like => literal_start(pattern, "%_", |_| true).0,
            Pattern::LikeInAnyCase => {
                let has_no_case = |c: &char| c.is_ascii() && !c.is_ascii_alphabetic();
                Pattern::Like.prefix(pattern).chars().take_while(has_no_case).collect()
            }
            Pattern::Regex => {
                let anchored =
                    pattern.strip_prefix('^').filter(|rest| !rest.contains('|')).unwrap_or_default();
                // As `SIMILAR TO` wraps it.
                let group = anchored.strip_prefix("(?:").and_then(|rest| rest.strip_suffix(")$"));
                let body = group.filter(|body| !body.contains(['(', ')'])).unwrap_or(anchored);
                let (mut prefix, next) = literal_start(body, ".[]()^$*+?{}", |c| c.is_ascii_punctuation());
                // These may make the last character optional. A bracket may begin a comment before one that does.
                if matches!(next, Some('*' | '?' | '{' | '(')) {
                    prefix.pop();
                }
                prefix
            }
        }
    }
}

/// The characters at the start of `pattern` that stand for themselves, and the `special` one that ends them.
fn literal_start(pattern: &str, special: &str, may_be_escaped: fn(&char) -> bool) -> (String, Option<char>) {
    let (mut literal, mut rest) = (String::new(), pattern.chars());
    loop {
        match rest.next() {
            Some('\\') if let Some(escaped) = rest.next().filter(may_be_escaped) => literal.push(escaped),
            Some(plain) if plain != '\\' && !special.contains(plain) => literal.push(plain),
            end => return (literal, end),
        }
    }
}

/// Two values of the `stored` type. All below the first become less than `value` when cast, and all above the second more.
fn narrowed(value: &Value, ty: &Type, stored: &Type, context: &Context) -> Option<[Value; 2]> {
    /// Further than a zone has ever put its clocks.
    const LEAP: i64 = 26 * 3_600_000_000;
    let &Value::Timestamp(time) = value else {
        let nearest = value.clone().cast(ty, stored, Coercion::Explicit, context).ok()?;
        return Some([nearest.clone(), nearest]);
    };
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
