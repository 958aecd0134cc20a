//! What the interpreter needs of a session.

use std::sync::Arc;

use futures::future::BoxFuture;
use lg_catalog::{Oid, Variables};
use lg_types::{Error, Result};
use lg_value::{Collation, Context, Type, Value};

use crate::VariableType;

// Not `async_trait`, whose bounds on lifetimes keep the compiler from caching its proofs of `Send`. That costs minutes.
pub trait Machine: Send {
    fn run<'f>(&'f mut self, request: Request<'f>) -> BoxFuture<'f, Result<Answer>>;

    /// The next rows of a query that was [`Wanted::InParts`]. None are left once it gives none.
    fn fetch(&mut self, cursor: usize) -> BoxFuture<'_, Result<Vec<Vec<Value>>>>;

    fn close(&mut self, cursor: usize);

    fn shape(&self, ty: &VariableType) -> Result<Shape>;

    /// Comes for the shape of each parameter, variable and result.
    fn note_shape(&mut self, shape: &Shape);

    /// Fails if `ty` holds a row type that another transaction has changed since the call began. Rows go by position.
    fn check_current(&self, ty: &Type) -> Result<()>;

    /// The type of a [`Shape::relation`], if the call itself may have changed that.
    fn altered_row(&self, relation: Oid) -> Option<Type>;

    /// The [`Shape::rules`] of one of its columns.
    fn field_rules(&self, relation: Oid, field: &str) -> Option<String>;

    fn field_collation(&self, relation: Oid, field: &str) -> Option<Collation>;

    fn context(&self) -> Context;

    fn setting(&self, name: &str) -> Option<&str>;

    fn tell(&mut self, level: Level, message: Error) -> BoxFuture<'_, Result<()>>;

    /// Comes before each step, so that a loop leaves time for others, and for a cancel.
    fn step(&mut self) -> BoxFuture<'_, Result<()>>;

    /// Notes a state that [`Machine::undo_block`] can go back to. Such blocks nest.
    fn begin_block(&mut self);

    fn end_block(&mut self);

    /// Ends the block, and takes back what it did. Fails if its error may stem from a lost lease.
    fn undo_block(&mut self) -> BoxFuture<'_, Result<()>>;
}

/// One statement, with a type and a value for each of its parameters.
pub struct Request<'a> {
    pub text: &'a str,
    /// Among the statements that are written in the body.
    pub number: Option<usize>,
    pub variables: Option<&'a Arc<Variables>>,
    pub types: Vec<Type>,
    pub values: Vec<Value>,
    pub wanted: Wanted,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Wanted {
    All,
    /// A query may stop after so many rows.
    First(usize),
    /// A query that leases rows may leave the later ones to the cursor with this number.
    InParts(usize),
    /// It runs to its end, and keeps no row.
    Count,
}

type Columns = dyn AsRef<[(String, Type)]> + Send + Sync;

#[derive(Default)]
pub struct Answer {
    /// `None` if it returns no rows.
    pub columns: Option<Arc<Columns>>,
    pub rows: Vec<Vec<Value>>,
    /// How many rows it read or wrote, unless it is a command.
    pub count: Option<u64>,
    pub is_write: bool,
    /// It defines something, so its count is not for `FOUND`.
    pub is_definition: bool,
    /// For a `CALL`: the parameter that was given for each output, if one was.
    pub outputs: Option<Vec<Option<usize>>>,
}

/// The values that a variable or a result can have.
#[derive(Clone, Default)]
pub struct Shape {
    /// `None` takes the type of each value.
    pub ty: Option<Type>,
    /// A type to cast each value to as well, which has rules that `ty` does not show, as a domain has.
    pub rules: Option<String>,
    pub collation: Option<Collation>,
    /// The table, view or composite type whose row it is.
    pub relation: Option<Oid>,
}

#[derive(Clone, Copy)]
pub enum Level {
    /// `DEBUG` and `LOG`.
    Debug,
    Notice,
    Warning,
}

impl Answer {
    pub(crate) fn columns(&self) -> &[(String, Type)] {
        self.columns.as_deref().map_or(&[], AsRef::as_ref)
    }
}

impl From<Type> for Shape {
    fn from(ty: Type) -> Shape {
        Shape { ty: Some(ty), ..Shape::default() }
    }
}
