//! The system's tables and functions as names and types alone, for binding without a session.

use lg_bind::{Argument, Scope};
use lg_catalog::Catalog;
use lg_query::{System, SystemTable};
use lg_syntax::ast;
use lg_types::{Error, Result};
use lg_value::typing::Typer;
use lg_value::{Expr, Value};

use crate::call;

pub struct Vocabulary;

#[async_trait::async_trait]
impl System for Vocabulary {
    fn table(&self, schema: Option<&str>, name: &str) -> Option<SystemTable> {
        super::cluster_table(schema, name).or_else(|| super::catalog_table(schema, name))
    }

    async fn rows(&self, _: &str, name: &str) -> Result<Vec<Vec<Value>>> {
        Err(Error::internal(format!("{name} was read without a session")))
    }

    fn intercept(&self, scope: &mut dyn Scope, expr: &ast::Expr) -> Result<Option<Expr>> {
        lg_reflect::intercept(scope, expr)
    }

    fn function(&self, typer: &mut Typer, name: &str, args: &mut Vec<Argument>) -> Result<Option<Expr>> {
        match call::bind(typer, &Catalog::default(), name, args)? {
            None => lg_reflect::function(typer, name, args),
            own => Ok(own),
        }
    }

    fn call(&self, id: usize, _: &[Value]) -> Result<Value> {
        Err(Error::internal(format!("function {id} was called without a session")))
    }
}
