//! Puts a function's body in its call's place, if that only computes a value. Then owners, workers and indexes can.

use lg_catalog::{Language, Routine, Search, Volatility};
use lg_routine::Formula;
use lg_types::{Error, Result};
use lg_value::typing::Typer;
use lg_value::{Coercion, Expr, Kind, Type};

use super::{Binder, Routines};
use crate::Namespace;
use crate::plan::expr;

/// In one statement, since functions that call each other twice double with each level.
const MAX_INLINED: usize = 1000;
const MAX_DEPTH: usize = 8;
const IN_BODY: &str = "function bodies";

impl Binder<'_> {
    /// `None` leaves the call to the session, which also reports whatever is wrong with the body.
    pub(super) fn inline(&mut self, routine: &Routine, args: &[Expr], ty: &Type) -> Option<Expr> {
        let has_domain = routine
            .needs()
            .any(|oid| self.catalog.type_numbered(oid).is_some_and(|own| own.domain().is_some()));
        // What is stored or checked must not depend on the path of whoever writes, nor on what may be dropped.
        let is_stored =
            self.is_in_definition() && !matches!(self.over_one_row, Some("DEFAULT expressions" | IN_BODY));
        let Routines { inlining, inlined, .. } = &self.routines;
        if routine.is_procedure
            || routine.returns_set
            || routine.traits.is_definer
            || routine.traits.settings.keys().any(|name| name != "search_path")
            || routine.parameters.len() != args.len()
            || has_domain
            || inlining.len() == MAX_DEPTH
            || inlining.contains(&routine.oid)
            || *inlined >= MAX_INLINED && !is_stored
            || args.iter().any(|arg| self.varies(arg))
        {
            return None;
        }
        let formula = lg_routine::compile(routine).ok()?.formula()?;
        let own_path = routine.traits.settings.get("search_path").and_then(|path| lg_syntax::name_list(path));
        let has_path = own_path.is_some();
        let search = match own_path {
            Some(path) => Search { path: Some(path.into()), ..self.catalog.search.clone() },
            None => self.catalog.search.clone(),
        };
        let catalog = &self.catalog.searched_by(search);
        let typer = Typer { params: args.iter().map(|arg| arg.ty.clone()).collect(), ..Typer::default() };
        let mut inner = Binder::with_typer(Namespace { catalog, system: self.system }, typer);
        inner.typer.letters = self.typer.letters;
        inner.routines.inlining = [&self.routines.inlining[..], &[routine.oid]].concat();
        inner.routines.inlined = self.routines.inlined + 1;
        let bound =
            inner.over_row(None, IN_BODY, |inner| inner.body_as_value(&formula, ty, routine.language));
        self.routines.inlined = inner.routines.inlined;
        let mut value = bound.ok()?;
        let names_others =
            !inner.routines.called.is_empty() || !inner.type_schemas.is_empty() || formula.names_type();
        let asks_session = expr::needs_gateway(&value);
        if is_stored && names_others
            || has_path && asks_session
            || self.system.effect_of(&value) == crate::Effect::Leases
            || routine.traits.volatility != Volatility::Volatile && expr::any_call(&value, &[expr::ROUTINE])
        {
            return None;
        }
        let mut room = 0..expr::MAX_SIZE;
        value.rewrite(&mut |part| {
            if let Kind::Param(number) = part.kind
                && room.nth(expr::size(&args[number])).is_some()
            {
                part.clone_from(&args[number]);
            }
        });
        if room.is_empty() || !expr::is_of_safe_size(&value) {
            return None;
        }
        self.routines.called.extend(inner.routines.called.into_iter().map(|(_, oid)| (None, oid)));
        self.type_schemas.extend(inner.type_schemas);
        self.typer.has_passing_constant |= inner.typer.has_passing_constant;
        let given =
            args.iter().filter(|_| routine.traits.is_strict).map(|arg| expr::not(expr::is_null(arg.clone())));
        Some(match Vec::from_iter(given) {
            none if none.is_empty() => super::super::types::as_one_value(value),
            given => expr::only_if(expr::all(given), value),
        })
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
