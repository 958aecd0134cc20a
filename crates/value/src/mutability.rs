//! Which expressions give the same value for the same row, in every session and at every time.

use crate::typing::Typer;
use crate::{Expr, Kind, Type, Value, Zone};

impl Type {
    fn is_dated(&self) -> bool {
        [Type::Date, Type::Time, Type::Timestamp, Type::TimestampTz].iter().any(|own| self.holds(own))
    }

    /// A setting or a new label can change its text.
    pub(crate) fn has_mutable_text(&self) -> bool {
        match self {
            Type::Array(element) => element.has_mutable_text(),
            Type::Record(fields) => fields.iter().any(Type::has_mutable_text),
            _ => self.is_dated() || matches!(self, Type::Interval | Type::Enum(_)),
        }
    }
}

impl Typer {
    /// For the only expression that it has built.
    pub fn is_immutable(&self, value: &Expr) -> bool {
        value.is_immutable() && !self.has_passing_constant
    }
}

impl Expr {
    pub fn is_immutable(&self) -> bool {
        !self.any(&mut Expr::step_is_mutable)
    }

    /// It may take a zone's abbreviation, which means something else in [some sessions](Zone::has_usual_abbreviations).
    /// PostgreSQL calls it immutable all the same.
    pub fn may_abbreviate_zone(&self) -> bool {
        self.may_take_zone(|name| Zone::pinned(name) != name)
    }

    /// Another release of the tz database may give it another value.
    pub fn follows_tzdata(&self) -> bool {
        self.may_take_zone(|name| !matches!(Zone::parse(name), Ok(Zone::Fixed(_))))
    }

    /// Whether it converts by a zone whose name is computed, or passes the `test`.
    fn may_take_zone(&self, test: impl Fn(&str) -> bool) -> bool {
        self.any(&mut |part| match (&part.kind, &part.args[..]) {
            (Kind::Call(function), [zone, _] | [_, _, zone])
                if matches!((function.name(), part.args.len()), ("timezone", 2) | ("date_trunc", 3)) =>
            {
                match &zone.kind {
                    Kind::Const(Value::Text(name)) => test(name),
                    _ => zone.ty.is_string(),
                }
            }
            _ => false,
        })
    }

    fn step_is_mutable(&self) -> bool {
        let has = |test: fn(&Type) -> bool| self.args.iter().map(|arg| &arg.ty).chain([&self.ty]).any(test);
        let is_zoned = has(|ty| ty.holds(&Type::TimestampTz));
        match self.kind {
            Kind::External(_) => true,
            // A definition spells it so that every session reads it alike.
            Kind::Cast(_) if self.is_unread_literal() => false,
            Kind::Cast(_) => {
                is_zoned || has(Type::has_mutable_text) && has(|ty| ty.element().unwrap_or(ty).is_string())
            }
            // It casts its first argument to the type of its second.
            Kind::NullIf => is_zoned && self.args[0].ty != self.args[1].ty,
            Kind::Call(function) if function.is_volatile() => true,
            Kind::Call(function) => match (function.name(), self.args.len()) {
                (_, 0) => self.ty.is_dated(),
                ("enum_first" | "enum_last" | "enum_range" | "pg_typeof", _) => true,
                ("age", 1) | ("to_char" | "to_date" | "to_timestamp", 2) => true,
                ("timezone" | "round_time", 2) | ("to_timestamp", 1) | ("date_trunc", 3) => false,
                (
                    "greatest" | "least" | "nullif" | "isfinite" | "date_bin" | "num_nulls" | "num_nonnulls",
                    _,
                ) => false,
                ("-", 2) if self.ty == Type::Interval => false,
                _ => is_zoned || function.prints() && has(Type::has_mutable_text),
            },
            _ => false,
        }
    }
}
