//! Constant expressions that fail. PostgreSQL computes them while it plans, so they fail even if no row reaches them.
//!
//! It does not once it has dropped their branch or their subquery's column, and it sees through more than we do. So
//! this looks only at the outermost query, and stops at any condition that PostgreSQL might know the value of.

use lg_types::Result;
use lg_value::{Context, Expr, Inputs, Kind, Type, Value};

use super::Binder;
use crate::plan::Id;

enum Known {
    Constant(Value),
    /// It certainly depends on the row.
    Varies,
    Unsure,
}

impl Binder<'_> {
    /// For `work` that binds parts of an expression, which the whole may drop.
    pub(super) fn in_parts<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let around = std::mem::replace(&mut self.may_be_dropped, true);
        let result = work(self);
        self.may_be_dropped = around;
        result
    }

    pub(super) fn check_constants(&self, whole: &Expr) {
        let is_outermost = self.levels.len() == 1 && !self.in_view && self.over_one_row.is_none();
        if !is_outermost || self.may_be_dropped {
            return;
        }
        let is_aggregate = |id| self.levels[0].aggregates.iter().any(|(column, _)| column.id == id);
        let varies = |id| self.stored.contains(&id) || self.generated.contains(&id) || is_aggregate(id);
        if let Err(error) = know(whole, &varies)
            && error.state.as_str().starts_with("22")
        {
            self.system.note_failing_constant(error);
        }
    }
}

fn know(expr: &Expr, varies: &dyn Fn(Id) -> bool) -> Result<Known> {
    let know = |part| know(part, varies);
    match (&expr.kind, &expr.args[..]) {
        (Kind::Const(value), _) => Ok(Known::Constant(value.clone())),
        (Kind::Column(id), _) if varies(*id) => Ok(Known::Varies),
        (Kind::Case, [branches @ .., otherwise]) => {
            let mut is_open = false;
            let mut last = otherwise;
            for [condition, result] in branches.as_chunks().0 {
                match know(condition)? {
                    Known::Unsure => return Ok(Known::Unsure),
                    Known::Varies => is_open = know(result).map(|_| true)?,
                    Known::Constant(Value::Bool(true)) => {
                        last = result;
                        break;
                    }
                    Known::Constant(_) => {}
                }
            }
            know(last).map(|known| if is_open { Known::Varies } else { known })
        }
        (Kind::And | Kind::Or | Kind::Coalesce, parts) => {
            let decides = |value: &Value| match expr.kind {
                Kind::Coalesce => !value.is_null(),
                _ => value.as_bool() == Some(expr.kind == Kind::Or),
            };
            let mut result = Known::Unsure;
            for part in parts {
                match know(part)? {
                    Known::Varies => result = Known::Varies,
                    Known::Constant(value) if !decides(&value) => {}
                    _ => return Ok(Known::Unsure),
                }
            }
            Ok(result)
        }
        (
            Kind::Cast(_) | Kind::Arithmetic(_) | Kind::Compare(_) | Kind::Not | Kind::IsNull | Kind::Call(_),
            args,
        ) => step(expr, args.iter().map(know).collect::<Result<_>>()?),
        _ => Ok(Known::Unsure),
    }
}

fn step(expr: &Expr, args: Vec<Known>) -> Result<Known> {
    let is_plain = |ty: &Type| {
        ty.is_number() || *ty == Type::Bool || ty.is_string() && !matches!(expr.kind, Kind::Call(_))
    };
    let mut constants = Vec::new();
    for (known, arg) in args.into_iter().zip(&expr.args) {
        match known {
            Known::Unsure | Known::Constant(Value::Null) => return Ok(Known::Unsure),
            Known::Constant(value) => constants.push(Expr::constant(value, arg.ty.clone())),
            Known::Varies => {}
        }
    }
    if constants.len() < expr.args.len() {
        return Ok(Known::Varies);
    }
    let alone = Expr::new(expr.kind.clone(), expr.ty.clone(), constants);
    if alone.any(&mut |part| !is_plain(&part.ty)) || alone.is_volatile() || alone.may_be_slow() {
        return Ok(Known::Unsure);
    }
    alone.eval(&Inputs { row: &[], params: &[], context: &Context::default() }).map(Known::Constant)
}
