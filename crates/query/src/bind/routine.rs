//! Calls of users' functions and procedures, and the variables that their own statements read.

mod inline;
mod late;
mod lift;
mod overload;
mod place;
mod spare;

use std::sync::Arc;

use lg_bind::Argument;
use lg_catalog::{Catalog, Declared, Definition, Oid, Precedence, Routine, Volatility};
use lg_routine::Formula;
use lg_syntax::ast;
use lg_types::{Error, HashMap, Result, SqlState, error};
use lg_value::{Coercion, Collation, Derived, Expr, Fields, Kind, Type};

pub(super) use self::inline::IN_BODY;
use self::overload::{Given, Match};
use super::{Binder, Clause, Field, Reach, refuse};
use crate::plan::Ids;
use crate::plan::expr::{self, ROUTINE, STABLE_ROUTINE};

/// Of bodies and parameters' defaults within each other. Each may be as deep as any expression.
const MAX_DEPTH: usize = 8;
/// Defaults that call each other twice double with each level.
const MAX_DEFAULT_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Routines {
    /// Each that is called, with the place of its name in the statement's text, if it is there.
    pub called: Vec<(Option<usize>, Oid)>,
    /// The columns that `FROM` lists for the function that is being bound.
    pub listed: Option<Type>,
    /// What the last function calls its one output.
    pub heading: Option<String>,
    /// The user's type, table or view that the last function returns.
    pub named_result: Option<Oid>,
    /// No name finds one.
    pub are_hidden: bool,
    /// The calls are in an index, a check, a generated column or a trigger's condition, or in the defaults that those leave to.
    pub are_stored: bool,
    /// No subquery becomes a call unless it has to.
    pub avoids_calls: bool,
    /// A subquery becomes one even if its functions are only stable.
    pub defers_stable: bool,
    /// What is bound from now on may run after a volatile function, or after `set_config`.
    follows_volatile: bool,
    pub follows_set_config: bool,
    /// The shared queries that may call a volatile one.
    pub volatile_queries: Ids,
    /// Those whose bodies are being put in their calls' places.
    inlining: Vec<Oid>,
    /// Those bodies, and the defaults that are being bound.
    depth: usize,
    work: Work,
}

/// What one statement has done for its calls so far.
#[derive(Default)]
struct Work {
    formulas: HashMap<Oid, Option<Arc<Formula>>>,
    inlined: usize,
    body_bytes: usize,
    default_bytes: usize,
}

impl Routines {
    pub fn written(&self) -> Vec<(usize, Oid)> {
        self.called.iter().filter_map(|&(place, oid)| Some((place?, oid))).collect()
    }
}

/// As a parameter or a result has it: without a length or a scale.
pub fn declared_type(written: &ast::TypeName, catalog: &Catalog) -> Result<Declared> {
    let (name, is_array) = (written.name.builtin().filter(|_| !written.array), written.array);
    if let Some((pseudo, ..)) = Declared::PSEUDO.iter().find(|own| Some(own.1) == name) {
        return Ok(pseudo.clone());
    } else if name == Some("void") {
        return Ok(Declared::VOID);
    } else if let Some(oid) = super::types::row_named(&written.name, catalog) {
        return Ok(Declared::Named { oid, is_array });
    }
    let ty = super::data_type(written, catalog)?;
    Ok(match written.name.user_type(catalog) {
        Some(own) => Declared::Named { oid: own.oid, is_array },
        None => Declared::BuiltIn(ty.unlimited()),
    })
}

impl Binder<'_> {
    pub(super) fn names_routine(&self, call: &ast::Call) -> bool {
        call.is_of_procedure
            || !self.routines.are_hidden
                && self.catalog.routines_named(&call.name.qualifier, &call.name.name).next().is_some()
    }

    /// As [`lg_bind::Scope::routine`].
    pub(super) fn call_routine(&mut self, call: &ast::Call, args: Vec<Argument>) -> Result<Expr> {
        let found = self.choose(call, &args)?;
        let routine = found.routine;
        self.weigh(|scales| scales.routine(routine))?;
        // Every plan names all of a table's indexes, and nobody sees their entries.
        if let Some(role) = self.system.caller().filter(|_| self.over_one_row != Some("index expressions")) {
            self.catalog.check_execute(role, routine)?;
        }
        let is_written = self.within.is_none() && self.typer.literals.is_some();
        self.routines.called.push((is_written.then_some(call.name.span.start), routine.oid));
        self.type_schemas
            .extend((self.names_need_usage() && call.name.bare().is_none()).then_some(routine.name.schema));
        self.typer.has_passing_constant |= routine.traits.volatility != Volatility::Immutable;
        let (args, ty) = (self.routine_arguments(&found, args)?, self.result_type(&found)?);
        let inlined = self.inline(routine, &args, &ty);
        self.routines.named_result = routine.returns.named();
        // Its body may have had no time for its own calls.
        self.weigh(|_| Some(()))?;
        if let Some(value) = inlined {
            self.routines.heading = heading_of(routine);
            return Ok(value);
        }
        let (is_volatile, clause) = (routine.traits.volatility == Volatility::Volatile, self.level().clause);
        refuse([
            (
                routine.returns_set && (ty.element().is_some() || ty == Type::Void),
                "a set of arrays or of void",
            ),
            (
                routine.returns_set && !matches!(clause, Clause::Select | Clause::From),
                &format!("a set-returning function in {}", clause.name()),
            ),
            // It would run after all rows are written, if there is a subquery beside it. 0.6.0 took a formula.
            (
                is_volatile && clause == Clause::Scalar("RETURNING") && self.formula_of(routine).is_none(),
                "a volatile function of a user's in RETURNING",
            ),
        ])?;
        self.routines.follows_volatile |= is_volatile;
        let first = [Expr::constant(routine.oid, Type::Oid), expr::null(ty.clone())];
        let kind = Kind::External(if is_volatile { ROUTINE } else { STABLE_ROUTINE });
        let ty = if routine.returns_set { ty.array() } else { ty };
        let collation = collation_of(&args);
        let last = collation.map(|own| Expr::constant(own.name(), Type::Text));
        let mut value = Expr::new(kind, ty, first.into_iter().chain(args).chain(last).collect())
            .collated(collation.map(Derived::Implicit).unwrap_or_default());
        if routine.returns_set || clause == Clause::From {
            value = self.once(value);
        }
        self.routines.heading = heading_of(routine);
        if !routine.returns_set {
            return Ok(value);
        }
        let items = self.set_function("unnest", &[Argument { name: None, value }])?;
        items.ok_or_else(|| Error::internal("unnest returns no set"))
    }

    /// One for each parameter that is given, with its type.
    fn routine_arguments(&mut self, found: &Match, args: Vec<Argument>) -> Result<Vec<Expr>> {
        let mut all = Vec::new();
        for (parameter, given) in found.routine.given().zip(&found.given) {
            let value = match (given, &parameter.default) {
                (Given::At(place), _) => args[*place].value.clone(),
                (Given::Rest(first), _) => {
                    let ty = found.type_of(&parameter.ty, self.catalog)?;
                    let element = ty.element().unwrap_or(&ty);
                    let items = args[*first..]
                        .iter()
                        .map(|own| self.typer.coerce(own.value.clone(), element, Coercion::Implicit));
                    Expr::new(Kind::List, ty.clone(), items.collect::<Result<_>>()?)
                }
                (Given::Default, Some(default)) => self.default_argument(found.routine, default)?,
                (Given::Default, None) => return Err(Error::internal("an argument is missing")),
            };
            all.push(match parameter.ty {
                Declared::Record => self.typer.settle(value)?,
                _ => self.typer.coerce(
                    value,
                    &found.type_of(&parameter.ty, self.catalog)?,
                    Coercion::Assignment,
                )?,
            });
        }
        Ok(all)
    }

    fn default_argument(&mut self, routine: &Routine, default: &Definition) -> Result<Expr> {
        let too_complex = || {
            error!(
                STATEMENT_TOO_COMPLEX,
                "the defaults of {} {} are too deep or too large",
                routine.noun(),
                routine.name
            )
        };
        let text = default.sql(self.catalog);
        self.routines.work.default_bytes += text.len();
        if self.routines.depth >= MAX_DEPTH || self.routines.work.default_bytes > MAX_DEFAULT_BYTES {
            return Err(too_complex());
        }
        let written = lg_syntax::expression(&text)?;
        // A default's calls are stored if the call that it is for is.
        let are_stored = self.routines.are_stored;
        self.routines.depth += 1;
        let bound = self.without_notes(|own| {
            own.over_row(None, "DEFAULT expressions", |own| {
                own.routines.are_stored = are_stored;
                lg_bind::bind(own, &written)
            })
        });
        self.routines.depth -= 1;
        let is_nested = self.routines.depth > 0;
        bound.and_then(|own| {
            (!is_nested || expr::is_of_safe_size(&own)).then_some(own).ok_or_else(too_complex)
        })
    }

    /// That of one row, if it returns a set.
    fn result_type(&mut self, found: &Match) -> Result<Type> {
        let routine = found.routine;
        match routine.returns {
            Declared::Trigger => {
                Err(error!(FEATURE_NOT_SUPPORTED, "trigger functions can only be called as triggers"))
            }
            Declared::Record if routine.outputs().next().is_none() => {
                self.routines.listed.take().ok_or_else(|| {
                    Error::unsupported("a function that returns record, without a column definition list,")
                })
            }
            Declared::Record => {
                let field = |(own, number): (&lg_catalog::Parameter, usize)| {
                    let name = own.name.clone().unwrap_or_else(|| format!("column{number}"));
                    Ok((name, found.type_of(&own.ty, self.catalog)?))
                };
                Ok(Type::Record(Fields::named(
                    routine.outputs().zip(1..).map(field).collect::<Result<Vec<_>>>()?,
                )))
            }
            ref other => found.type_of(other, self.catalog),
        }
    }

    /// A stored definition sees no variables.
    fn variable(&mut self, qualifier: &[String], name: &str) -> Option<(Expr, Precedence)> {
        let variables = self
            .catalog
            .search
            .variables
            .as_ref()
            .filter(|_| self.within.is_none() && !self.is_in_definition())?;
        let is_named = |parts: &Vec<String>| {
            parts.split_last().is_some_and(|(last, rest)| last == name && rest == qualifier)
        };
        let place = variables.names.iter().position(is_named)?;
        let value = match variables.values.0.get(place) {
            Some((ty, value)) => Expr::constant(value.clone(), ty.clone()),
            None => self.typer.param(place).ok()?,
        };
        (value.ty != Type::Void).then_some((value, variables.precedence))
    }

    /// Whether `written` names a variable that hides any column.
    pub(super) fn prefers_variable(&mut self, written: &ast::Name) -> bool {
        matches!(self.variable(&written.qualifier, &written.name), Some((_, Precedence::Variable)))
    }

    /// As [`lg_bind::Scope::column`].
    pub(super) fn column_or_variable(&mut self, written: &ast::Name) -> Result<Expr> {
        match (self.column_in_scope(written), self.variable(&written.qualifier, &written.name)) {
            (column, None) => column,
            (_, Some((variable, Precedence::Variable))) => Ok(variable),
            (Ok(_), Some((_, Precedence::Neither))) => {
                Err(error!(AMBIGUOUS_COLUMN, "column reference \"{written}\" is ambiguous")
                    .with_detail("It could refer to either a PL/pgSQL variable or a table column."))
            }
            (Err(error), Some((variable, _))) if error.state != SqlState::AMBIGUOUS_COLUMN => Ok(variable),
            (column, _) => column,
        }
    }

    /// What `row.*` stands for, if that names a variable and no table.
    pub(super) fn fields_of_variable(&mut self, row: &ast::Name) -> Option<Result<Vec<Field>>> {
        let (value, _) = self.variable(std::slice::from_ref(&row.name), "*")?;
        let (Type::Record(fields), Err(_)) = (&value.ty, self.table_fields(&row.name)) else { return None };
        let field =
            |name: String| Ok(Field::new(None, name.clone(), value.clone().field(&name)?, Reach::Plain));
        Some(fields.names().map(field).collect())
    }
}

/// That of a call's parameters and variables, unless it is the database's.
fn collation_of(args: &[Expr]) -> Option<Collation> {
    Derived::among(args).known().filter(|own| *own != Collation::Default)
}

fn heading_of(routine: &Routine) -> Option<String> {
    routine.outputs().next().filter(|_| routine.outputs().count() == 1)?.name.clone()
}
