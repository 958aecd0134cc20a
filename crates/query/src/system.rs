//! What a query may use besides stored tables: tables and functions that the gateway computes.

use lg_bind::{Argument, Scope};
use lg_syntax::ast;
use lg_types::Result;
use lg_value::typing::Typer;
use lg_value::{Expr, Type, Value};

/// The system catalogs and session functions of one connection. Only the gateway ever calls it.
#[async_trait::async_trait]
pub trait System: Send + Sync + 'static {
    /// Finds a table such as `leasegrid.nodes`. Asked without a schema only if no stored table has the name.
    fn table(&self, schema: Option<&str>, name: &str) -> Option<SystemTable>;

    /// Asked once in each query, with the schema and name of a [`SystemTable`].
    async fn rows(&self, schema: &str, name: &str) -> Result<Vec<Vec<Value>>>;

    /// As [`Scope::intercept`], for expressions other than subqueries, aggregates and window calls.
    fn intercept(&self, _scope: &mut dyn Scope, _expr: &ast::Expr) -> Result<Option<Expr>> {
        Ok(None)
    }

    /// As [`Scope::function`]. A `Kind::External` in the result is computed by [`System::call`], and
    /// its number must mean the same in every execution of the statement.
    fn function(&self, typer: &mut Typer, name: &str, args: &mut Vec<Argument>) -> Result<Option<Expr>>;

    /// The function has no effects, and gives one answer for the same arguments throughout a statement.
    /// With constant arguments it is then called once, and does not tie its operator to the gateway.
    fn is_stable(&self, _id: usize) -> bool {
        false
    }

    /// Runs on a query thread, once for each row.
    fn call(&self, id: usize, args: &[Value]) -> Result<Value>;
}

#[derive(Clone, Debug)]
pub struct SystemTable {
    pub schema: String,
    pub name: String,
    pub columns: Vec<(String, Type)>,
}
