//! What a query may use besides stored tables: tables and functions that the gateway computes.

use futures::future::BoxFuture;
use lg_bind::{Argument, Scope};
use lg_syntax::ast;
use lg_types::{Error, Result};
use lg_value::typing::Typer;
use lg_value::{Expr, Kind, Type, Value};

/// The system catalogs and session functions of one connection. Only the gateway ever calls it.
// Not `async_trait`, whose bounds on lifetimes keep the compiler from caching its proofs of `Send`. That costs minutes.
pub trait System: Send + Sync + 'static {
    /// Finds a table such as `leasegrid.nodes`. Without a schema, only `pg_catalog` is searched.
    fn table(&self, schema: Option<&str>, name: &str) -> Option<SystemTable>;

    /// Asked once in each query, with the schema and name of a [`SystemTable`].
    fn rows<'f>(&'f self, schema: &'f str, name: &'f str) -> BoxFuture<'f, Result<Vec<Vec<Value>>>>;

    /// The positions of the columns that take much work to find out.
    fn costly_columns(&self, _schema: &str, _name: &str) -> &[usize] {
        &[]
    }

    /// Asked instead of [`System::rows`] where none of those is read. They may be NULL.
    fn cheap_rows<'f>(&'f self, schema: &'f str, name: &'f str) -> BoxFuture<'f, Result<Vec<Vec<Value>>>> {
        self.rows(schema, name)
    }

    /// As [`Scope::intercept`], for expressions other than subqueries, aggregates and window calls.
    fn intercept(&self, _scope: &mut dyn Scope, _expr: &ast::Expr) -> Result<Option<Expr>> {
        Ok(None)
    }

    /// As [`Scope::function`]. The number of a `Kind::External` in the result
    /// must mean the same in every execution of the statement.
    fn function(&self, typer: &mut Typer, name: &str, args: &mut Vec<Argument>) -> Result<Option<Expr>>;

    /// Whether the role that `catalog` is searched by may use the schemas that `written` names in quotes, or before an
    /// extension's function.
    fn may_name(&self, _catalog: &lg_catalog::Catalog, _written: &ast::Expr) -> bool {
        true
    }

    /// The statement has a constant expression that fails. It can be prepared or define a view, but not run.
    fn note_failing_constant(&self, _error: Error) {}

    /// The statement relies on a type or an extension, which no tablet vouches for.
    fn note_definition(&self) {}

    /// The role that will run what is bound, and so needs `EXECUTE` on each function in it. `None` if it is only looked at.
    fn caller(&self) -> Option<&str> {
        None
    }

    /// If `expr` reads what was last drawn from a sequence: the numbers of two calls that let it do so later. The first
    /// notes the draws so far. The second, given that note and its row's place from 1, makes them the latest again.
    fn calls_to_recall_draws(&self, _expr: &Expr) -> Option<[usize; 2]> {
        None
    }

    /// The key of a new row in a table that has no primary key.
    fn row_id(&self) -> Expr;

    fn effect(&self, id: usize) -> Effect;

    /// Whether the function gives the setting that its first argument names.
    fn tells_setting(&self, _id: usize) -> bool {
        false
    }

    fn effect_of(&self, expr: &Expr) -> Effect {
        Effect::of(expr, &|id| self.effect(id))
    }

    /// Computes a function that has no effect. With constant arguments it is called once, and does not tie its
    /// operator to the gateway.
    fn call(&self, id: usize, args: &[Value]) -> Result<Value>;
}

/// What a call does besides giving a value. Only the session makes those that do anything.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effect {
    /// It gives one answer for the same arguments throughout a statement.
    None,
    /// It changes a setting, on which later expressions may depend.
    Configures,
    Acts,
    /// It acts on an explicit lease.
    Leases,
}

impl Effect {
    /// The greatest among the calls in `expr`.
    pub fn of(expr: &Expr, of_call: &dyn Fn(usize) -> Effect) -> Effect {
        let own = if let Kind::External(id) = expr.kind { of_call(id) } else { Effect::None };
        expr.args.iter().map(|arg| Effect::of(arg, of_call)).fold(own, Effect::max)
    }
}

pub fn misplaced_call() -> Error {
    Error::unsupported("a lease call, or another function that acts, in this place").with_detail(
        "It would run an unpredictable number of times there. Put it in the select list of the statement, \
         or of a subquery in its own FROM or WITH.",
    )
}

#[derive(Clone, Debug)]
pub struct SystemTable {
    pub schema: String,
    pub name: String,
    pub columns: Vec<(String, Type)>,
    /// What its hidden column `tableoid` shows, if it has one.
    pub oid: Option<lg_catalog::Oid>,
}
