//! Expressions that only catalog queries use.

use lg_bind::{Argument, Scope, bind, function_name};
use lg_types::Result;
use lg_value::{Coercion, Expr, Type};
use sqlparser::ast::{self, AccessExpr};

use crate::functions::{CAST, function};

/// As [`Scope::intercept`].
pub fn intercept(scope: &mut dyn Scope, expr: &ast::Expr) -> Result<Option<Expr>> {
    match expr {
        ast::Expr::Cast {
            expr,
            data_type: ty @ (ast::DataType::Regclass | ast::DataType::Custom(..)),
            ..
        } => {
            let written = ty.to_string().to_ascii_lowercase();
            match written.trim_start_matches("pg_catalog.") {
                kind @ ("regclass" | "regtype" | "regnamespace" | "regrole" | "regproc") => {
                    reference(scope, expr, kind)
                }
                _ => Ok(None),
            }
        }
        ast::Expr::Function(_) => expand_array(scope, expr, "unnest"),
        ast::Expr::CompoundFieldAccess { root, access_chain } => match (&**root, &access_chain[..]) {
            (ast::Expr::Nested(pair), [AccessExpr::Dot(ast::Expr::Identifier(field))]) => match &*field.value
            {
                "n" => expand_array(scope, pair, "generate_subscripts"),
                "x" => Ok(Some(bind(scope, pair)?).filter(|item| item.ty == Type::Int2)),
                _ => Ok(None),
            },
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

/// JDBC lists a key's columns with `_pg_expandarray(indkey)`, a set of pairs: each item `x` and its place `n`.
/// There are no named records here, so the call stands for its items, and `.n` for their places.
fn expand_array(scope: &mut dyn Scope, call: &ast::Expr, with: &str) -> Result<Option<Expr>> {
    let ast::Expr::Function(call @ ast::Function { args: ast::FunctionArguments::List(list), .. }) = call
    else {
        return Ok(None);
    };
    if function_name(call) != "information_schema._pg_expandarray" {
        return Ok(None);
    }
    let [(None, vector)] = lg_bind::arguments(&list.args)?[..] else { return Ok(None) };
    let vector = bind(scope, vector)?;
    let array = scope.typer().coerce(vector, &Type::Int2.array(), Coercion::Implicit)?;
    let dimension = (with != "unnest").then(|| Expr::constant(1, Type::Int4));
    scope.function(with, &mut positional([array].into_iter().chain(dimension)))
}
