//! Turns parsed SQL expressions into typed ones.
//!
//! The binder knows operators, casts and built-in functions. A [`Scope`] supplies the rest: columns, and
//! whatever needs a session or a plan, such as lease calls, aggregates and subqueries.

mod call;
mod expr;
mod names;

use lg_syntax::ast;
use lg_types::Result;
use lg_value::typing::Typer;
use lg_value::{Expr, Type};

pub use call::function_name;
pub use expr::qualified_interval;
pub use names::{collation, column_name, data_type, time_precision};

/// As a function, or as a subquery's alias, it has what is inside bound as 0.2.0 did: see [`Typer::narrow`].
pub const AS_BEFORE: &str = "leasegrid_as_before";

/// What names mean in one clause of a statement.
pub trait Scope {
    /// Shared by all of the statement's scopes.
    fn typer(&mut self) -> &mut Typer;

    /// The qualifier is empty, a table, or a schema and a table.
    fn column(&mut self, name: &ast::Name) -> Result<Expr>;

    /// `(record).name`
    fn field(&mut self, record: Expr, name: &str) -> Result<Expr> {
        record.field(name)
    }

    /// Whether a table declares the type of this [`Kind::Column`](lg_value::Kind), which is otherwise worked out.
    fn is_stored(&self, _column: usize) -> bool {
        true
    }

    /// The columns in `exprs` that owe nothing to this query's rows: an outer query's, or an uncorrelated subquery's.
    fn foreign_columns(&mut self, _exprs: &[Expr]) -> Vec<usize> {
        Vec::new()
    }

    /// The type that a cast names.
    fn data_type(&self, written: &ast::TypeName) -> Result<Type> {
        data_type(written)
    }

    /// Is given the result of each cast, for a type that has rules of its own.
    fn constrain(&mut self, value: Expr, _to: &ast::TypeName) -> Result<Expr> {
        Ok(value)
    }

    /// Is offered every expression before the binder looks at it, and may call [`bind`] on its parts.
    /// Subqueries, aggregates and window calls that it leaves are errors.
    fn intercept(&mut self, _expr: &ast::Expr) -> Result<Option<Expr>> {
        Ok(None)
    }

    /// What must be true of a row for it to reach what is being bound. Only a scope that has subqueries keeps them.
    fn guards(&mut self) -> Option<&mut Vec<Expr>> {
        None
    }

    /// Is offered each plain function call, `current_user` included, with its arguments bound, before the
    /// built-in ones. It returns `None` and leaves `args` alone if the name is not its own.
    fn function(&mut self, _name: &str, _args: &mut Vec<Argument>) -> Result<Option<Expr>> {
        Ok(None)
    }

    /// Whether a user's function has the name that is called.
    fn has_routine(&self, _call: &ast::Call) -> bool {
        false
    }

    /// Is given such a call, unless a built-in function takes its arguments.
    fn routine(&mut self, call: &ast::Call, _args: Vec<Argument>) -> Result<Expr> {
        Err(lg_types::Error::unsupported(format_args!("calling {} here", call.name)))
    }
}

#[derive(Clone)]
pub struct Argument {
    /// From `name => value`.
    pub name: Option<String>,
    /// May be untyped yet. `ROW(..)` is a `Kind::List` whose fields may be, too.
    pub value: Expr,
}

/// The result may be untyped yet: pass it to the [`Typer`]'s `assign`, `condition`, `coerce` or `settle`.
pub fn bind(scope: &mut dyn Scope, expr: &ast::Expr) -> Result<Expr> {
    expr::Binder { scope, depth: 0 }.bind(expr)
}
