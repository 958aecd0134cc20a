//! Expressions that only catalog queries use.

use lg_bind::{Argument, Scope, bind};
use lg_syntax::ast;
use lg_types::Result;
use lg_value::{Coercion, Expr, Type};

use crate::functions::{CAST, FIELD_OF_IDENTITY, function};

const IDENTIFY: &str = "pg_identify_object";

/// As [`Scope::intercept`].
pub fn intercept(scope: &mut dyn Scope, expr: &ast::Expr) -> Result<Option<Expr>> {
    match expr {
        ast::Expr::Cast(operand, ty) if !ty.array => match ty.name.builtin() {
            Some(
                kind @ ("regclass" | "regtype" | "regnamespace" | "regrole" | "regproc" | "regprocedure"),
            ) => reference(scope, operand, kind),
            _ => Ok(None),
        },
        ast::Expr::Cast(operand, ty) if ty.name.builtin() == Some("regtype") => {
            let operand = bind(scope, operand)?;
            scope.typer().coerce(operand, &Type::Regtype.array(), Coercion::Explicit).map(Some)
        }
        ast::Expr::Field(record, field)
            if let ast::Expr::Call(call) = &**record
                && call.name.builtin() == Some(IDENTIFY) =>
        {
            let args = call.args.iter().map(|arg| bind(scope, &arg.value));
            let args = args.chain([Ok(Expr::constant(&**field, Type::Text))]).collect::<Result<Vec<_>>>()?;
            function(scope.typer(), FIELD_OF_IDENTITY, &mut positional(args))
        }
        ast::Expr::Subscripts(operand, subscripts)
            if let (ast::Expr::Column(column), [ast::Subscript::Index(index)]) =
                (&**operand, &subscripts[..])
                && column.name == "proargtypes" =>
        {
            argument_type(scope, column, index)
        }
        ast::Expr::Call(_) => expand_array(scope, expr, "unnest"),
        ast::Expr::Field(pair, field) => match field.as_str() {
            "n" => expand_array(scope, pair, "generate_subscripts"),
            "x" => Ok(Some(bind(scope, pair)?).filter(|item| item.ty == Type::Int2)),
            _ => Ok(None),
        },
        _ => Ok(None),
    }
}

fn positional(values: impl IntoIterator<Item = Expr>) -> Vec<Argument> {
    values.into_iter().map(|value| Argument { name: None, value }).collect()
}

fn reference(scope: &mut dyn Scope, operand: &ast::Expr, kind: &str) -> Result<Option<Expr>> {
    let operand = bind(scope, operand)?;
    function(scope.typer(), CAST, &mut positional([operand, Expr::constant(kind, Type::Text)]))
}

/// psql picks overloads by `proargtypes[n]`. That column is the text of a vector, which counts from 0.
fn argument_type(scope: &mut dyn Scope, column: &ast::Name, index: &ast::Expr) -> Result<Option<Expr>> {
    let vector = scope.column(column)?;
    if vector.ty != Type::Text {
        return Ok(None);
    }
    let (index, typer) = (bind(scope, index)?, scope.typer());
    let items = typer.call("string_to_array", vec![vector, Expr::constant(" ", Type::Text)])?;
    let index = typer.coerce(index, &Type::Int4, Coercion::Assignment)?;
    let place = typer.call("+", vec![index, Expr::constant(1, Type::Int4)])?;
    let item = typer.call("subscript", vec![items, place])?;
    typer.coerce(item, &Type::Oid, Coercion::Explicit).map(Some)
}

/// JDBC lists a key's columns with `_pg_expandarray(indkey)`, a set of pairs: each item `x` and its place `n`.
/// There are no named records here, so the call stands for its items, and `.n` for their places.
fn expand_array(scope: &mut dyn Scope, call: &ast::Expr, with: &str) -> Result<Option<Expr>> {
    let ast::Expr::Call(call) = call else { return Ok(None) };
    if call.name.name != "_pg_expandarray" || call.name.qualifier != [crate::INFORMATION_SCHEMA] {
        return Ok(None);
    }
    let [ast::Argument { name: None, value: vector }] = &call.args[..] else { return Ok(None) };
    let vector = bind(scope, vector)?;
    let array = scope.typer().coerce(vector, &Type::Int2.array(), Coercion::Implicit)?;
    let dimension = (with != "unnest").then(|| Expr::constant(1, Type::Int4));
    scope.function(with, &mut positional([array].into_iter().chain(dimension)))
}
