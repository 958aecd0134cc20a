//! Function calls.

use lg_types::{Error, Result, error};
use lg_value::{Coercion, Expr, Kind, Type};
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments};

use crate::expr::Binder;
use crate::{Argument, function_name, identifier};

const AGGREGATES: [&str; 10] =
    ["count", "sum", "avg", "min", "max", "bool_and", "bool_or", "every", "array_agg", "string_agg"];

/// The arguments of a call, each with its name if it has one.
pub fn arguments(args: &[FunctionArg]) -> Result<Vec<(Option<String>, &ast::Expr)>> {
    fn one(arg: &FunctionArg) -> Result<(Option<String>, &ast::Expr)> {
        match arg {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Ok((None, value)),
            FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. }
            | FunctionArg::ExprNamed {
                name: ast::Expr::Identifier(name),
                arg: FunctionArgExpr::Expr(value),
                ..
            } => Ok((Some(identifier(name)), value)),
            _ => Err(error!(SYNTAX_ERROR, "\"{arg}\" cannot be an argument here")),
        }
    }
    args.iter().map(one).collect()
}

impl Binder<'_> {
    pub(crate) fn function(&mut self, function: &ast::Function) -> Result<Expr> {
        let name = function_name(function);
        if function.over.is_some() {
            return Err(Error::new(lg_types::SqlState(*b"42P20"), "window functions are not allowed here"));
        }
        if AGGREGATES.contains(&name.as_str()) {
            return Err(error!(GROUPING_ERROR, "aggregate functions are not allowed here"));
        }
        let plain = function.filter.is_none()
            && function.within_group.is_empty()
            && function.null_treatment.is_none();
        let written = match &function.args {
            FunctionArguments::None if plain => Vec::new(),
            FunctionArguments::List(list)
                if plain && list.duplicate_treatment.is_none() && list.clauses.is_empty() =>
            {
                arguments(&list.args)?
            }
            FunctionArguments::Subquery(_) => return Err(Error::unsupported("a subquery here")),
            _ => return Err(Error::unsupported(format!("this form of {name}()"))),
        };
        let args = written.into_iter().map(|(name, value)| Ok(Argument { name, value: self.bind(value)? }));
        let args = args.collect::<Result<_>>()?;
        self.call_with(&name, args)
    }

    pub(crate) fn call_with(&mut self, name: &str, mut args: Vec<Argument>) -> Result<Expr> {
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
            let place = names.iter().position(|known| *known == name);
            place
                .ok_or_else(|| error!(UNDEFINED_FUNCTION, "function {function} has no argument named {name}"))
        });
        values[place?] = value;
    }
    Ok(values)
}
