//! Function calls.

use lg_syntax::ast;
use lg_types::{Result, error};
use lg_value::{Coercion, Expr, Kind, Type, missing};

use crate::Argument;
use crate::expr::Binder;

const AGGREGATES: [&str; 10] =
    ["count", "sum", "avg", "min", "max", "bool_and", "bool_or", "every", "array_agg", "string_agg"];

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
        let bind =
            |arg: &ast::Argument| Ok(Argument { name: arg.name.clone(), value: self.bind(&arg.value)? });
        let args = call.args.iter().map(bind).collect::<Result<_>>()?;
        let bound = self.call_with(&name, args)?;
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

    fn call_with(&mut self, name: &str, mut args: Vec<Argument>) -> Result<Expr> {
        if let Some(own) = self.scope.function(name, &mut args)? {
            return Ok(own);
        }
        let mut args = positional(name, args)?;
        let typer = self.scope.typer();
        match (name, args.len()) {
            ("row", _) => Ok(Expr::row(args)),
            ("coalesce", 1..) => {
                typer.unify(args, "COALESCE").map(|(args, ty)| Expr::new(Kind::Coalesce, ty, args))
            }
            (_, 1) if let Some(ty) = Type::from_name(name) => {
                typer.coerce(args.swap_remove(0), &ty, Coercion::Explicit)
            }
            _ => typer.call(name, args),
        }
    }
}

/// Of the built-in functions, only `make_interval` names its arguments. They default to zero.
fn positional(function: &str, args: Vec<Argument>) -> Result<Vec<Expr>> {
    const FIELDS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
    let names = if function == "make_interval" { &FIELDS[..] } else { &[] };
    let mut values = vec![Expr::constant(0, Type::Int4); names.len().max(args.len())];
    for (index, Argument { name, value }) in args.into_iter().enumerate() {
        let place = name.map_or(Ok(index), |name| {
            names.iter().position(|known| *known == name).ok_or_else(|| missing::argument(function, &name))
        });
        values[place?] = value;
    }
    Ok(values)
}
