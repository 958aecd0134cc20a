//! Puts a function's body in its call's place, if that provably changes nothing (journal/inlining.md). Then owners,
//! workers and indexes can compute it.

use std::sync::Arc;

use lg_catalog::{Available, Language, PUBLIC, Privilege, Routine, Search, Volatility};
use lg_routine::Formula;
use lg_syntax::ast;
use lg_types::{Error, Result};
use lg_value::typing::Typer;
use lg_value::{Coercion, Collation, Expr, Kind, Type};

use super::{Binder, MAX_DEPTH};
use crate::bind::Clause;
use crate::bind::literals::depends_on_reader;
use crate::bind::snapshots::Snapshots;
use crate::plan::expr;
use crate::{Effect, Namespace};

/// In one statement, since functions that call each other twice double with each level.
const MAX_INLINED: usize = 1000;
const MAX_INLINED_BYTES: usize = 4 << 20;
pub(in crate::bind) const IN_BODY: &str = "function bodies";

impl Binder<'_> {
    /// `None` leaves the call to the session, which also reports whatever is wrong with the body.
    pub(super) fn inline(&mut self, routine: &Routine, args: &[Expr], ty: &Type) -> Option<Expr> {
        let has_domain = routine
            .needs()
            .any(|oid| self.catalog.type_numbered(oid).is_some_and(|own| own.domain().is_some()));
        let work = &self.routines.work;
        if routine.is_procedure
            || routine.returns_set
            || routine.traits.is_definer
            || routine.traits.settings.keys().any(|name| name != "search_path")
            || routine.parameters.len() != args.len()
            || has_domain
            || self.routines.depth >= MAX_DEPTH
            || self.routines.inlining.contains(&routine.oid)
            || (work.inlined >= MAX_INLINED || work.body_bytes > MAX_INLINED_BYTES)
                && !self.routines.are_stored
            || args.iter().any(|arg| self.varies(arg))
        {
            return None;
        }
        let collation = super::collation_of(args);
        let mut body = self.body_of(routine, args, ty, collation)?;
        if self.routines.are_stored && collation.is_some() {
            // Indexes and rows hold what it has always computed.
            let heeding = std::mem::replace(&mut body, self.body_of(routine, args, ty, None)?);
            self.typer.has_lost_collation |= heeding.value != body.value;
        }
        let effect_of = |id| if id == expr::STABLE_ROUTINE { Effect::None } else { self.system.effect(id) };
        let effect = Effect::of(&body.value, &effect_of);
        // A volatile function reads at a snapshot of its own, unless PostgreSQL inlines it too.
        let is_plain_sql = routine.language == Language::Sql
            && !routine.traits.is_strict
            && routine.traits.settings.is_empty();
        let has_own_snapshot = routine.traits.volatility == Volatility::Volatile
            && !is_plain_sql
            && expr::calls_stable_routine(&body.value);
        let needs_own_call = expr::any_call(&body.value, &[expr::ROUTINE])
            || has_own_snapshot && self.snapshots == Snapshots::Own;
        // An argument must not see the body's settings. And only a whole call can be moved out of a subquery.
        let configures = body
            .value
            .any(&mut |part| matches!(part.kind, Kind::External(id) if effect_of(id) == Effect::Configures));
        let is_lateral = self.levels.last().is_some_and(|own| own.clause == Clause::From);
        let around = || if is_lateral { expr::ids(args) } else { self.outer_columns() };
        if needs_own_call
            || effect == Effect::Leases
            || configures && !args.iter().all(Expr::is_immutable)
            || effect != Effect::None && !expr::ids(args).is_disjoint(&around())
        {
            return None;
        }
        let varies = effect != Effect::None || body.value.is_volatile();
        let mut value = with_every_argument(body.value, routine, args, varies);
        let (has_sets, mut room) = (self.sees_grouping_sets(), 0..expr::MAX_SIZE);
        value.rewrite(&mut |part| {
            if let Kind::Param(number) = part.kind
                && room.nth(expr::size(&args[number])).is_some()
            {
                *part = if has_sets { marked(&args[number], routine) } else { args[number].clone() };
            }
        });
        // PL/pgSQL fails only for a row that reaches the fault.
        let fails_early = || {
            routine.language == Language::PlPgSql
                && !self.routines.are_stored
                && self.has_failing_constant(&value)
        };
        if room.is_empty() || !expr::is_of_safe_size(&value) || fails_early() {
            return None;
        }
        if has_own_snapshot {
            self.snapshots = Snapshots::Shared;
        }
        self.routines.called.extend(body.called.into_iter().map(|oid| (None, oid)));
        self.typer.has_passing_constant |= body.has_passing_constant;
        Some(value)
    }

    /// A statement compiles each body once.
    pub(super) fn formula_of(&mut self, routine: &Routine) -> Option<Arc<Formula>> {
        let work = &mut self.routines.work;
        let compile = || {
            work.body_bytes += routine.body.len();
            Some(Arc::new(lg_routine::compile(routine).ok()?.formula()?))
        };
        let formula = work.formulas.entry(routine.oid).or_insert_with(compile).clone()?;
        work.inlined += 1;
        work.body_bytes += routine.body.len();
        Some(formula)
    }

    /// `None` unless it is bound as its own call would bind it.
    fn body_of(
        &mut self,
        routine: &Routine,
        args: &[Expr],
        ty: &Type,
        collation: Option<Collation>,
    ) -> Option<Body> {
        let (formula, is_stored) = (self.formula_of(routine)?, self.routines.are_stored);
        let own_path = routine.traits.settings.get("search_path").and_then(|path| lg_syntax::name_list(path));
        let has_path = own_path.is_some();
        let search = match own_path {
            Some(path) => Search { path: Some(path.into()), ..self.catalog.search.clone() },
            None => self.catalog.search.clone(),
        };
        let catalog = &self.catalog.searched_by(search);
        let typer = Typer { params: args.iter().map(|arg| arg.ty.clone()).collect(), ..Typer::default() };
        let mut inner = Binder::with_typer(Namespace { catalog, system: self.system }, typer);
        // Its author may mean a function of their own by the name of an extension's.
        let is_unclear = |part: &ast::Expr| matches!(part, ast::Expr::Call(call) if inner.names_routine(call) && Available::with_function(&call.name.to_string()).is_some());
        if is_stored
            && (formula.names_type() || self.typer.literals.is_some() && formula.any_part(is_unclear))
        {
            return None;
        }
        (inner.effort, inner.weight, inner.typer.letters) = (self.effort, self.weight, self.typer.letters);
        inner.typer.collations = vec![collation; args.len()];
        inner.routines.inlining = [&self.routines.inlining[..], &[routine.oid]].concat();
        inner.snapshots = self.snapshots;
        inner.routines.depth = self.routines.depth + 1;
        inner.routines.work = std::mem::take(&mut self.routines.work);
        // What is stored or checked must not depend on the path of whoever writes, nor on what may be dropped.
        (inner.routines.are_hidden, inner.has_all_extensions) = (is_stored, is_stored);
        let bound =
            inner.over_row(None, IN_BODY, |inner| inner.body_as_value(&formula, ty, routine.language));
        (self.routines.work, self.weight) = (std::mem::take(&mut inner.routines.work), inner.weight);
        self.snapshots = inner.snapshots;
        let value = bound.ok()?;
        if has_path && expr::needs_gateway(&value) || !is_stored && !inner.may_use_names_in(&formula) {
            return None;
        }
        // Nothing has spelt a body's dates so that every session reads them alike.
        let has_passing_constant = inner.typer.has_passing_constant || value.any(&mut depends_on_reader);
        Some(Body {
            value,
            called: inner.routines.called.iter().map(|own| own.1).collect(),
            has_passing_constant,
        })
    }

    /// For the body that it has bound. Whoever calls a function needs the rights to what that names.
    fn may_use_names_in(&self, formula: &Formula) -> bool {
        let (catalog, role) = (self.catalog, self.catalog.search.role.as_deref().unwrap_or(PUBLIC));
        let mut called = self.routines.called.iter().filter_map(|own| catalog.routine_numbered(own.1));
        called.all(|own| catalog.check_execute(role, own).is_ok())
            && self.type_schemas.iter().all(|&own| catalog.check_schema(role, own, Privilege::Usage).is_ok())
            && formula.exprs().into_iter().all(|own| self.system.may_name(catalog, own))
    }

    fn sees_grouping_sets(&mut self) -> bool {
        let level = self.level();
        level.has_sets && level.clause != Clause::AggregateArgument
    }

    fn body_as_value(&mut self, formula: &Formula, ty: &Type, language: Language) -> Result<Expr> {
        let convert = |binder: &mut Self, written, ty: &Type| {
            let value = lg_bind::bind(binder, written)?;
            // PL/pgSQL has made text of it by then.
            let value = if language == Language::PlPgSql && value.is_row() {
                binder.typer.settle(value)?
            } else {
                value
            };
            match Coercion::Assignment.allows(&value.ty, ty) {
                true => binder.typer.coerce(value, ty, Coercion::Assignment),
                false => Err(Error::unsupported("a conversion through text")),
            }
        };
        match formula {
            Formula::Value(written) => convert(self, written, ty),
            Formula::If(condition, branches) => {
                let mut args = vec![convert(self, condition, &Type::Bool)?];
                for branch in &**branches {
                    args.push(self.body_as_value(branch, ty, language)?);
                }
                Ok(Expr::new(Kind::Case, ty.clone(), args))
            }
        }
    }
}

struct Body {
    /// Its parameters are the function's.
    value: Expr,
    called: Vec<lg_catalog::Oid>,
    has_passing_constant: bool,
}

/// A call computes each argument, whether or not the body reads it. One may fail, or be why a body that `varies` runs for
/// each row. PostgreSQL inlines SQL too, and so spares that the failures.
fn with_every_argument(body: Expr, routine: &Routine, args: &[Expr], varies: bool) -> Expr {
    let param = |at: usize| Expr::new(Kind::Param(at), args[at].ty.clone(), Vec::new());
    let value = match routine.traits.is_strict && !args.is_empty() {
        true => expr::only_if(
            expr::all((0..args.len()).map(|at| expr::not(expr::is_null(param(at)))).collect()),
            body,
        ),
        false => crate::bind::types::as_one_value(body),
    };
    let matters = |arg: &Expr| {
        routine.language == Language::PlPgSql && expr::may_fail(arg) || varies && !expr::ids([arg]).is_empty()
    };
    let spared = (0..args.len()).filter(|&at| matters(&args[at]) && !always_reads(&value, at));
    expr::after(Vec::from_iter(spared.map(param)), value)
}

fn always_reads(value: &Expr, param: usize) -> bool {
    let sure = match value.kind {
        Kind::Param(own) => return own == param,
        Kind::Attempt => 0,
        Kind::Case | Kind::Switch | Kind::Coalesce | Kind::And | Kind::Or | Kind::Quantified { .. } => 1,
        _ => usize::MAX,
    };
    value.args.iter().take(sure).any(|arg| always_reads(arg, param))
}

/// The same value, in a form that no other expression has. A part of the body is then never taken for a key that some
/// grouping set lacks.
fn marked(arg: &Expr, routine: &Routine) -> Expr {
    expr::after(vec![Expr::constant(routine.oid, Type::Oid)], arg.clone()).collated(arg.collation)
}
