//! Statements that define functions and procedures.

use lg_catalog::{Parallel, ParameterMode, Volatility};

use super::{Name, Preset, TypeName, Written};

/// The word by which a statement names its object. `ROUTINE` will do for both others.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RoutineKind {
    Function,
    Procedure,
    Routine,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateRoutine {
    pub kind: RoutineKind,
    pub name: Name,
    pub or_replace: bool,
    /// The columns of `RETURNS TABLE` come last.
    pub parameters: Vec<RoutineParameter>,
    pub returns: Option<RoutineType>,
    pub returns_set: bool,
    pub options: Vec<RoutineOption>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct RoutineParameter {
    pub name: Option<String>,
    pub mode: ParameterMode,
    /// The mode is written, even if it is `IN`.
    pub has_mode: bool,
    pub ty: RoutineType,
    pub default: Option<Written>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RoutineType {
    Named(TypeName),
    /// `table.column%TYPE`
    OfColumn(Name),
}

#[derive(Clone, Debug, PartialEq)]
pub enum RoutineOption {
    Language(String),
    Body(String),
    /// `RETURN value`, in place of a body.
    Value(Written),
    Volatility(Volatility),
    Strict(bool),
    Definer(bool),
    Parallel(Parallel),
    Cost(String),
    Rows(String),
    Set(Preset),
}

/// One that exists. It needs no parameters if it has no overloads.
#[derive(Clone, Debug, PartialEq)]
pub struct RoutineName {
    pub kind: RoutineKind,
    pub name: Name,
    pub parameters: Option<Vec<RoutineParameter>>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RoutineChange {
    Rename(String),
    SetSchema(String),
    /// `None` is the session's role.
    SetOwner(Option<String>),
    Options(Vec<RoutineOption>),
}
