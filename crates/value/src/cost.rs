//! Which expressions may run on a thread that others depend on.
//!
//! Only listed operations may, so a new one is slow until someone shows that it is not.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use lg_types::{Error, Result, error};

use crate::{Arithmetic, Expr, Kind, Type, Value};

/// The most effort that a statement may take for each row, on its session's own thread. A step on integers is 1.
const LIGHT_EFFORT: usize = 4096;
/// A step on a text, which is short if it is there at all.
const TEXT_EFFORT: usize = 32;
/// A text that is padded or repeated to this many characters is still short.
const SHORT_TEXT: u64 = 4096;
/// The total [`Value::weight`] that an owner handles for one statement: about a millisecond's worth.
const OWNER_WEIGHT: usize = 1 << 20;

/// Calls whose time and result are at most proportional to their arguments, besides those on types of fixed size.
const PROPORTIONAL: &str = "+ - || ^@ abs array_append array_length cardinality ceil ceiling char_length \
    character_length concat date_part date_trunc domain_check extract floor greatest least leasegrid_unusable left length \
    lower md5 null_fields nullif num_nonnulls num_nulls octet_length pinned_zones rethrow right round sign starts_with subscript \
    substr substring timezone trunc upper";

impl Type {
    fn is_fixed(&self) -> bool {
        use Type::*;
        self.is_integer()
            || matches!(self, Bool | Float4 | Float8 | Oid | Uuid | Void)
            || matches!(self, Date | Time | Timestamp | TimestampTz | Interval)
    }

    /// Its text may be any multiple of its size, or the reverse.
    fn is_nested(&self) -> bool {
        matches!(self.element().unwrap_or(self), Type::Json | Type::Jsonb | Type::Record(_))
    }
}

impl Expr {
    /// Each of its steps takes time in proportion to the [`Value::weight`] of its operands.
    pub fn is_proportional(&self) -> bool {
        !self.any(&mut |step| !step.step_is_proportional())
    }

    /// It must not run on its session's own thread, even if its rows and parameters are small.
    pub fn may_be_slow(&self) -> bool {
        Expr::are_slow([self])
    }

    /// As [`Expr::may_be_slow`], for all of these together.
    pub fn are_slow<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> bool {
        let mut effort = 0;
        let mut exceeds = |step: &Expr| {
            effort += step.step_effort();
            effort > LIGHT_EFFORT || !step.step_is_proportional()
        };
        exprs.into_iter().any(|expr| expr.any(&mut exceeds))
    }

    fn step_is_proportional(&self) -> bool {
        let mut types = self.args.iter().map(|arg| &arg.ty).chain([&self.ty]);
        match &self.kind {
            // Padding can be far longer than its text.
            _ if self.ty.holds(&Type::Padded) => false,
            Kind::Call(_) if self.longest_text().is_some_and(|length| length <= SHORT_TEXT) => true,
            Kind::Call(_) if types.clone().all(Type::is_fixed) => true,
            Kind::Call(function) => {
                let is_pattern = function.name() == "substring" && self.args[1].ty.is_string();
                let prints_array = self.ty.is_string()
                    && function.name() != "subscript"
                    && types.clone().any(|ty| ty.element().is_some());
                PROPORTIONAL.split(' ').any(|name| name == function.name())
                    && !(is_pattern || prints_array || types.any(Type::is_nested))
            }
            Kind::Cast(_) => is_plain_cast(&self.args[0].ty, &self.ty),
            _ => true,
        }
    }

    fn step_effort(&self) -> usize {
        // A numeric without a declared size can have a hundred thousand digits after a few steps.
        let has_any_size = |arg: &Expr| arg.ty == Type::Numeric(None) && !matches!(arg.kind, Kind::Const(_));
        match (&self.kind, &self.ty) {
            (Kind::Const(value), ty) => 1 + value.weight(ty) / 1024,
            (Kind::Arithmetic(Arithmetic::Add | Arithmetic::Subtract), ty) if !ty.is_fixed() => {
                8 * TEXT_EFFORT
            }
            (Kind::Arithmetic(_), _) if self.args.iter().any(has_any_size) => LIGHT_EFFORT,
            (_, ty) if ty.is_fixed() => 1,
            (_, ty) => match ty.element().unwrap_or(ty) {
                Type::Char(Some(length)) => TEXT_EFFORT + *length as usize / 8,
                _ => TEXT_EFFORT,
            },
        }
    }

    /// A bound on the characters of a text that is padded or repeated to a constant size.
    fn longest_text(&self) -> Option<u64> {
        let count = || match self.args.get(1)?.kind {
            Kind::Const(Value::Int(count)) => Some(count.max(0) as u64),
            _ => None,
        };
        match &self.kind {
            Kind::Const(Value::Text(text)) => Some(text.len() as u64),
            Kind::Call(function) if matches!(function.name(), "lpad" | "rpad") => count(),
            Kind::Call(function) if function.name() == "repeat" => {
                self.args[0].longest_text()?.max(1).checked_mul(count()?)
            }
            _ => None,
        }
    }
}

fn is_plain_cast(from: &Type, to: &Type) -> bool {
    match (from, to) {
        (Type::Array(from), Type::Array(to)) => is_plain_cast(from, to),
        _ if from == to => true,
        _ if from.element().is_some() || from.is_nested() => false,
        (_, Type::Numeric(_)) => from.is_number(),
        _ => to.is_fixed() || to.is_string(),
    }
}

/// What an owner may still spend on one statement.
pub struct Allowance(AtomicUsize);

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance(OWNER_WEIGHT.into())
    }
}

impl Allowance {
    pub(crate) fn spend(&self, weight: usize) -> Result<()> {
        self.0.store(self.0.load(Relaxed).checked_sub(weight).ok_or_else(too_costly)?, Relaxed);
        Ok(())
    }
}

pub(crate) fn too_costly() -> Error {
    error!(TOO_COSTLY, "the statement is too costly for its row's owner to run")
}
