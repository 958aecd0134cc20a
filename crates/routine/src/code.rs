//! What a body is compiled to. Control flow is jumps, so only calls take stack.

use std::sync::Arc;

use lg_catalog::Variables;
use lg_syntax::ast::{Name, TypeName};
use lg_types::{Error, SqlState};

use crate::Level;
use crate::condition::Condition;

/// A variable's position. The parameters come first, in order.
pub type Slot = usize;
/// A position in [`Code::labels`].
pub type Label = usize;

#[derive(Default)]
pub struct Code {
    pub(crate) steps: Vec<Step>,
    /// The step that each leads to.
    pub(crate) labels: Vec<usize>,
    pub(crate) variables: Vec<Variable>,
    pub(crate) parameters: usize,
    pub(crate) outputs: Vec<Slot>,
    pub(crate) found: Slot,
    /// Between variables and columns. `None` leaves that to a setting.
    pub(crate) precedence: Option<lg_catalog::Precedence>,
    /// The errors of the parts that use what Leasegrid lacks.
    pub refusals: Vec<Error>,
}

#[derive(Clone, Default)]
pub struct Variable {
    pub name: String,
    pub is_constant: bool,
    pub not_null: bool,
    /// It is declared with `[]`.
    pub is_array: bool,
}

pub enum VariableType {
    Named(TypeName),
    /// `table.column%TYPE`
    OfColumn(Name),
    /// `table%ROWTYPE`
    OfRow(Name),
}

pub enum Declaration {
    Written(VariableType),
    /// `variable%TYPE`
    Like(Source),
    /// It takes the type of each value that it is given.
    Any,
}

/// A statement. An expression is the `SELECT` of it.
pub struct Sql {
    /// Among those of its body.
    pub number: usize,
    pub text: String,
    pub variables: Option<Arc<Variables>>,
    /// For each parameter, unless the text skips its number.
    pub sources: Vec<Option<Source>>,
}

/// A variable, or one of its fields.
#[derive(Clone)]
pub struct Source {
    pub slot: Slot,
    pub field: Option<String>,
}

pub enum Query {
    Written(Sql),
    /// `EXECUTE text USING values`
    Computed {
        text: Sql,
        values: Vec<Sql>,
    },
}

pub struct Destination {
    pub targets: Vec<Source>,
    pub is_strict: bool,
}

pub enum Items {
    Range { from: Sql, to: Sql, by: Option<Sql>, is_reversed: bool },
    Rows(Query),
    Elements(Sql),
}

pub struct Raise {
    /// `None` is an error.
    pub level: Option<Level>,
    /// With the words that named it.
    pub state: Option<(SqlState, String)>,
    /// The text around each `%`, and what takes their places.
    pub format: Option<(Vec<String>, Vec<Sql>)>,
    pub options: Vec<(Item, Sql)>,
}

/// What `RAISE` can set and `GET DIAGNOSTICS` can read.
#[derive(Clone, Copy, PartialEq)]
pub enum Item {
    RowCount,
    State,
    Message,
    Detail,
    Hint,
    Table,
    Column,
    Constraint,
}

pub enum Step {
    Declare {
        slot: Slot,
        ty: Declaration,
        is_array: bool,
        default: Option<Sql>,
    },
    Assign {
        target: Source,
        index: Option<Sql>,
        value: Sql,
    },
    /// It first leaves the guards of this depth and above.
    Jump {
        to: Label,
        depth: usize,
    },
    Unless {
        condition: Sql,
        to: Label,
    },
    Run {
        query: Query,
        into: Option<Destination>,
    },
    /// `PERFORM`
    Discard(Sql),
    /// A loop's items go by the label of its end.
    Open {
        items: Items,
        end: Label,
    },
    Next {
        targets: Vec<Source>,
        end: Label,
    },
    Close {
        end: Label,
    },
    Return(Option<Sql>),
    ReturnNext(Option<Sql>),
    ReturnQuery(Query),
    /// The last statement of a body in SQL.
    ReturnRows(Sql),
    Raise(Box<Raise>),
    /// A handler's error goes by the slot of its `SQLSTATE`.
    RaiseAgain(Slot),
    Assert {
        condition: Sql,
        message: Option<Sql>,
    },
    Diagnose {
        target: Source,
        item: Item,
        caught: Option<Slot>,
    },
    /// Begins a block that has handlers, and lies within `depth` others. `SQLERRM` has the slot after `caught`.
    Guard {
        handlers: Vec<(Vec<Condition>, Label)>,
        caught: Slot,
        depth: usize,
    },
    Fail(Error),
}
