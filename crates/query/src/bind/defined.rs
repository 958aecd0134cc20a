//! What users have defined for expressions: types, and extensions' functions.

use lg_bind::Argument;
use lg_catalog::{Available, Column, Domain, Oid, SCHEMA, Table};
use lg_syntax::ast;
use lg_types::{Error, Result, error};
use lg_value::{Comparison, Expr, Kind, Type, Value, missing, quote_identifier};

use super::{Binder, find_field, find_unqualified, refuse};
use crate::Effect;
use crate::plan::expr;

/// A `bpchar` column of 0.1.0 or 0.2.0 cannot hold trailing spaces. A check may count on their being dropped.
pub(super) fn refuses_spaces(table: &Table, position: usize) -> bool {
    table.columns[position].ty.holds(&Type::Char(None))
        && !table.checks.iter().any(|check| check.columns.contains(&position))
}

impl Binder<'_> {
    /// Conditions that are true, or else fail with the error for a `value` that breaks a rule of `domain`.
    pub(super) fn domain_tests(&mut self, domain: Option<Oid>, value: &Expr) -> Result<Vec<Expr>> {
        self.weigh(|scales| scales.domain(domain))?;
        let (catalog, mut rules) = (self.catalog, Vec::new());
        let domains = Vec::from_iter(catalog.domains(domain));
        for (ty, domain) in domains.iter().rev() {
            let (name, table) = (domains[0].0.sql(catalog), domain.as_table());
            if domain.value.not_null {
                let is_null = Expr::new(Kind::IsNull, Type::Bool, vec![value.copy()?]);
                rules.push((is_null.negated_if(true), Domain::violation(&name, None)));
            }
            for check in &domain.checks {
                let (mut condition, value) = (
                    self.with_letters_of(ty.name.schema, |own| {
                        own.without_notes(|own| own.check(&table, check))
                    })?,
                    value.copy()?,
                );
                condition.rewrite(&mut |part| {
                    if part.kind == Kind::Column(0) {
                        part.clone_from(&value);
                    }
                });
                rules.push((condition, Domain::violation(&name, Some(&check.name))));
            }
        }
        rules.into_iter().map(|(condition, error)| self.true_or(condition, error)).collect()
    }

    pub(super) fn before_cast_to_domain(&mut self, operand: &ast::Expr, domain: Oid) -> Result<()> {
        match operand {
            ast::Expr::Param(number @ 1..) => self.infer_domain(number - 1, domain),
            ast::Expr::Column(name) if self.over_one_row.is_none() => {
                let column = expr::as_column(&lg_bind::Scope::column(self, name)?);
                self.casts_to_own_domain =
                    column.is_some_and(|id| self.stored.get(&id) == Some(&Some(domain)));
            }
            _ => {}
        }
        Ok(())
    }

    /// `pg_typeof` of a table's column or of a cast, if that has a domain. No bound value says so.
    pub(super) fn typeof_domain(&mut self, call: &ast::Call) -> Result<Option<Expr>> {
        let (Some("pg_typeof"), [ast::Argument { name: None, value }]) =
            (call.name.builtin(), &call.args[..])
        else {
            return Ok(None);
        };
        let catalog = self.catalog;
        let ty = match value {
            _ if *call != ast::Call::new(call.name.clone(), [value.clone()]) => None,
            // What is stored keeps its values.
            _ if self.routines.are_stored => None,
            ast::Expr::Cast(_, to) => to.name.user_type(catalog).map(|own| own.oid),
            ast::Expr::Column(name) if !self.prefers_variable(name) => self.declared_domain(name),
            _ => None,
        };
        let Some((domain, _)) = catalog.domains(ty).next() else { return Ok(None) };
        self.system.note_definition();
        let name = Expr::constant(Value::reference(domain.oid, &domain.sql(catalog)), Type::Regtype);
        Ok(Some(expr::after(vec![lg_bind::bind(self, value)?], name)))
    }

    /// That of the table's column which `name` itself refers to.
    fn declared_domain(&self, ast::Name { qualifier, name, .. }: &ast::Name) -> Option<Oid> {
        let field = match qualifier.last() {
            Some(table) => find_field(self.table_fields(table).ok()?, name).ok()?,
            None => self.levels.iter().rev().find_map(|level| find_unqualified(&level.fields, name).ok()?),
        };
        let (table, position) = field?.stored?;
        self.catalog.entry(table)?.table()?.columns.get(position)?.domain
    }

    /// A parameter's first use gives it its type, which may be a domain.
    pub(super) fn infer_domain(&mut self, param: usize, domain: Oid) {
        if self.typer.params.get(param).is_none_or(|ty| *ty == Type::Unknown) {
            self.param_domains.push((param, domain));
        }
    }

    /// As [`Column::assign`], for a value that the statement gives.
    pub(super) fn assign(&mut self, table: &Table, position: usize, value: Expr) -> Result<Expr> {
        let column = &table.columns[position];
        if let (&Kind::Param(param), Type::Unknown) = (&value.kind, &value.ty) {
            column
                .domain
                .filter(|_| !self.returned_params.contains(&param))
                .into_iter()
                .for_each(|domain| self.infer_domain(param, domain));
            // Of two columns that it is given to at once, neither has the first say.
            self.param_domains.retain(|&(own, domain)| own != param || column.domain == Some(domain));
        }
        let may_have_spaces = !matches!(value.ty.element().unwrap_or(&value.ty), Type::Char(_));
        if refuses_spaces(table, position) && may_have_spaces && !self.varies(&value) {
            return self.without_spaces(column, value);
        }
        column.assign(&mut self.typer, value)
    }

    fn without_spaces(&mut self, column: &Column, value: Expr) -> Result<Expr> {
        let whole = self.typer.assign(value, &column.name, &column.ty.unlimited())?;
        let cut = column.assign(&mut self.typer, whole.copy()?)?;
        let [before, after] = [whole, cut.copy()?].map(|own| self.typer.call("concat", vec![own]));
        let is_whole = self.typer.compare(Comparison::Eq, before?, after?)?;
        let name = quote_identifier(&column.name);
        let error = error!(
            FEATURE_NOT_SUPPORTED,
            "a bpchar column of 0.2.0 or before cannot keep trailing spaces: use ALTER COLUMN {name} TYPE bpchar"
        );
        Ok(expr::only_if(self.true_or(is_whole, error)?, cut))
    }

    /// True unless `condition` is false, when it fails.
    pub(super) fn true_or(&mut self, condition: Expr, Error { state, message, .. }: Error) -> Result<Expr> {
        let failure = Expr::constant(format!("{}{message}", state.as_str()), Type::Text);
        self.typer.call("domain_check", vec![condition, failure])
    }

    /// As [`lg_bind::Scope::constrain`].
    pub(super) fn within_domain(&mut self, value: Expr, to: &ast::TypeName) -> Result<Expr> {
        if matches!(value.ty.element().unwrap_or(&value.ty), Type::Record(_)) {
            // Its fields may be a table's columns, and no literal of it is rewritten when their types change.
            let is_view = self.notes.as_ref().is_some_and(|own| !own.are_on_body);
            let is_stored = self.within.is_some() || is_view || self.is_in_definition();
            refuse([(is_stored, "a cast to a composite type in a definition")])?;
            self.system.note_definition();
        }
        let value = super::types::as_one_value(value);
        let Some(own) = to.name.user_type(self.catalog) else { return Ok(value) };
        self.system.note_definition();
        if to.name.bare().is_none() && self.names_need_usage() {
            self.type_schemas.push(own.name.schema);
        }
        if std::mem::take(&mut self.casts_to_own_domain) {
            return Ok(value);
        }
        let value = self.typer.round_time(value, own.domain().and_then(|own| own.value.time_precision))?;
        let tests = self.domain_tests(Some(own.oid), &value)?;
        if tests.is_empty() {
            return Ok(value);
        }
        // Each test computes it again.
        let varies = value.is_volatile() || self.system.effect_of(&value) != Effect::None;
        refuse([(varies, "casting a volatile value to a domain that has constraints")])?;
        let ty = value.ty.clone();
        Ok(Expr::new(Kind::Case, ty.clone(), vec![Expr::joined(Kind::And, tests), value, expr::null(ty)]))
    }

    /// As [`lg_bind::Scope::function`].
    pub(super) fn extension_function(
        &mut self,
        called: &str,
        args: &mut Vec<Argument>,
    ) -> Result<Option<Expr>> {
        let Some((extension, name)) = Available::with_function(called) else { return Ok(None) };
        let is_there = self.has_all_extensions || self.catalog.extension_with(called).is_some();
        if !is_there || args.iter().any(|arg| arg.name.is_some()) {
            return Err(missing::no_function(called, &Vec::from_iter(args.iter().map(|arg| &arg.value.ty))));
        } else if extension.refuses(name) {
            return Err(Error::unsupported(format_args!("the function {name} of {}", extension.name)));
        }
        self.system.note_definition();
        self.typer.call(&format!("{SCHEMA}.{name}"), args.drain(..).map(|arg| arg.value).collect()).map(Some)
    }
}
