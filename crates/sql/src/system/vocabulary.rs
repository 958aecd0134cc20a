//! The system's tables and functions as names and types alone, for binding without a session.

use futures::future::BoxFuture;
use lg_bind::{Argument, Scope};
use lg_catalog::Catalog;
use lg_query::{Effect, Namespace, System, SystemTable};
use lg_syntax::ast;
use lg_types::{Error, Result};
use lg_value::typing::Typer;
use lg_value::{Expr, Value};

use crate::call;

pub struct Vocabulary;

impl Vocabulary {
    pub fn beside(catalog: &Catalog) -> Namespace<'_> {
        Namespace { catalog, system: &Vocabulary }
    }
}

impl System for Vocabulary {
    fn may_name(&self, catalog: &Catalog, written: &ast::Expr) -> bool {
        crate::resolve::check_written_names(catalog, written).is_ok()
    }

    fn table(&self, schema: Option<&str>, name: &str) -> Option<SystemTable> {
        super::cluster_table(schema, name).or_else(|| super::catalog_table(schema, name))
    }

    fn rows<'f>(&'f self, _: &'f str, name: &'f str) -> BoxFuture<'f, Result<Vec<Vec<Value>>>> {
        Box::pin(async move { Err(Error::internal(format!("{name} was read without a session"))) })
    }

    fn intercept(&self, scope: &mut dyn Scope, expr: &ast::Expr) -> Result<Option<Expr>> {
        call::intercept(scope, expr)?.map_or_else(|| lg_reflect::intercept(scope, expr), |own| Ok(Some(own)))
    }

    fn function(&self, typer: &mut Typer, name: &str, args: &mut Vec<Argument>) -> Result<Option<Expr>> {
        match call::bind(typer, &Catalog::default(), name, args)? {
            None => lg_reflect::function(typer, name, args),
            own => Ok(own),
        }
    }

    fn row_id(&self) -> Expr {
        call::row_id()
    }

    fn effect(&self, id: usize) -> Effect {
        call::effect_of_call(id)
    }

    fn call(&self, id: usize, _: &[Value]) -> Result<Value> {
        Err(Error::internal(format!("function {id} was called without a session")))
    }
}
