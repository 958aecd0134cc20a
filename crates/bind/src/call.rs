//! Function calls.

use lg_syntax::ast;
use lg_types::{HashSet, Result, SqlState, error};
use lg_value::{Coercion, Expr, Kind, Type, missing};

use crate::Argument;
use crate::expr::{Binder, cast_target, has_subquery};

const AGGREGATES: [&str; 10] =
    ["count", "sum", "avg", "min", "max", "bool_and", "bool_or", "every", "array_agg", "string_agg"];

/// Only the binder's own formulas call these.
const INTERNAL: [&str; 21] = [
    "among_sorted",
    "commonest",
    "comparable",
    "domain_check",
    "interval_with_repeats",
    "json_column",
    "json_item_texts",
    "json_items",
    "json_keys",
    "json_member_texts",
    "json_members",
    "jsonb_order",
    "mean",
    "null_fields",
    "pinned_zones",
    "record_field",
    "regression",
    "rethrow",
    "round_time",
    "spread",
    "subscript",
];

/// A function's name, with its schema unless that is `pg_catalog`.
pub fn function_name(call: &ast::Call) -> String {
    call.name.builtin().map_or_else(|| call.name.to_string(), String::from)
}

impl Binder<'_> {
    pub(crate) fn function(&mut self, call: &ast::Call) -> Result<Expr> {
        let name = function_name(call);
        if call.over.is_some() {
            return Err(error!(WINDOWING_ERROR, "window functions are not allowed here"));
        }
        if AGGREGATES.contains(&name.as_str()) {
            return Err(error!(GROUPING_ERROR, "aggregate functions are not allowed here"));
        }
        check_names(&call.args)?;
        let is_guarded = name == "coalesce" && has_subquery(call.args.iter().skip(1).map(|arg| &arg.value));
        let mut args = Vec::new();
        for arg in &call.args {
            let value = self.bind(&arg.value)?;
            if is_guarded {
                self.guard(match value.is_row() {
                    true => Expr::constant(false, Type::Bool),
                    false => Expr::new(Kind::IsNull, Type::Bool, vec![value.clone()]),
                });
            }
            args.push(Argument { name: arg.name.clone(), value });
        }
        let bound = match self.scope.has_routine(call) {
            true => self.built_in_or_routine(call, args)?,
            false => self.call_with(&name, args)?,
        };
        let clauses = [
            (call.star, "*"),
            (call.distinct, "DISTINCT"),
            (call.within_group, "WITHIN GROUP"),
            (!call.order.is_empty(), "ORDER BY"),
            (call.filter.is_some(), "FILTER"),
        ];
        match clauses.iter().find(|(present, _)| *present) {
            Some((_, clause)) => {
                Err(error!(WRONG_OBJECT_TYPE, "{clause} specified, but {name} is not an aggregate function"))
            }
            None => Ok(bound),
        }
    }

    /// What is built in comes first, so that nobody's function can take over another's calls or definitions.
    fn built_in_or_routine(&mut self, call: &ast::Call, args: Vec<Argument>) -> Result<Expr> {
        let Some(name) = call.name.builtin().filter(|_| !call.is_of_procedure) else {
            return self.scope.routine(call, args);
        };
        let typer = self.scope.typer().clone();
        match self.call_with(name, args.clone()) {
            Err(first)
                if matches!(first.state, SqlState::UNDEFINED_FUNCTION | SqlState::FEATURE_NOT_SUPPORTED) =>
            {
                *self.scope.typer() = typer;
                let routine = self.scope.routine(call, args);
                routine.map_err(|own| if own.state == SqlState::UNDEFINED_FUNCTION { first } else { own })
            }
            built_in => built_in,
        }
    }

    fn call_with(&mut self, name: &str, mut args: Vec<Argument>) -> Result<Expr> {
        if let Some(own) = self.scope.function(name, &mut args)? {
            return Ok(own);
        }
        let typer = self.scope.typer();
        if name == "make_interval" {
            return typer.call(name, interval_fields(args)?);
        }
        if let Some(argument) = args.iter().find_map(|arg| arg.name.as_ref()) {
            return Err(missing::argument(name, argument));
        }
        let mut args: Vec<_> = args.into_iter().map(|arg| arg.value).collect();
        if let ("timezone", [zone, _]) | ("date_trunc", [_, _, zone]) = (name, &mut args[..]) {
            typer.pin_zones(zone)?;
        }
        match (name, args.len()) {
            ("current_timestamp" | "localtime" | "localtimestamp", 1)
                if let Kind::Const(lg_value::Value::Int(digits @ 0..)) = args[0].kind =>
            {
                typer.call(name, Vec::new()).and_then(|now| typer.round_time(now, Some(digits.min(6) as u8)))
            }
            ("row", _) => Ok(Expr::row(args)),
            ("pg_typeof", 1) if args[0].ty == Type::Unknown && matches!(args[0].kind, Kind::Const(_)) => {
                typer.coerce(Expr::constant("unknown", Type::Unknown), &Type::Regtype, Coercion::Explicit)
            }
            ("coalesce", 1..) => {
                typer.unify(args, "COALESCE").map(|(args, ty)| Expr::new(Kind::Coalesce, ty, args))
            }
            (_, 1)
                if let Some(ty) = Type::from_name(name)
                    && !matches!(args[0].ty, Type::Record(_)) =>
            {
                typer.coerce(args.swap_remove(0), &cast_target(ty), Coercion::Explicit)
            }
            // Nor is an operator in quotes a function.
            _ if INTERNAL.contains(&name)
                || !name.starts_with(char::is_alphabetic) && !name.starts_with('_') =>
            {
                Err(missing::no_function(name, &Vec::from_iter(args.iter().map(|arg| &arg.ty))))
            }
            _ => typer.call(name, args),
        }
    }
}

/// The arguments of `make_interval`, in order. They default to zero.
fn interval_fields(args: Vec<Argument>) -> Result<Vec<Expr>> {
    const FIELDS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
    let mut values = vec![None; FIELDS.len().max(args.len())];
    for (index, Argument { name, value }) in args.into_iter().enumerate() {
        let place = name.as_ref().map_or(Some(index), |name| FIELDS.iter().position(|known| known == name));
        if place.is_none_or(|place| values[place].replace(value).is_some()) {
            let name = name.unwrap_or_default();
            return Err(error!(
                UNDEFINED_FUNCTION,
                "function make_interval has no free place for argument \"{name}\""
            ));
        }
    }
    Ok(values.into_iter().map(|value| value.unwrap_or(Expr::constant(0, Type::Int4))).collect())
}

fn check_names(args: &[ast::Argument]) -> Result<()> {
    let mut names = HashSet::default();
    args.iter().try_for_each(|arg| match &arg.name {
        Some(name) if !names.insert(name) => {
            Err(error!(SYNTAX_ERROR, "argument name \"{name}\" used more than once"))
        }
        None if !names.is_empty() => {
            Err(error!(SYNTAX_ERROR, "positional argument cannot follow named argument"))
        }
        _ => Ok(()),
    })
}
