//! As in PostgreSQL, a value that has a column's domain already is written without a test. That matters only for a NULL
//! which the domain rejects but never saw, such as an outer join's.

use std::collections::BTreeSet;

use lg_catalog::{Oid, Table};
use lg_syntax::ast;
use lg_types::Result;
use lg_value::{Context, Expr, Inputs, Type};

use super::Binder;
use super::declaration::{Declaration, derive};
use crate::plan::expr;

/// A value for a column that has a domain. Each binding of a statement meets them in the same order.
pub(super) struct Given {
    /// Its table and position.
    column: (Oid, usize),
    domain: Oid,
    source: Source,
}

enum Source {
    /// It reads the statement's rows, and so may have the domain.
    Read(Expr),
    /// `ON CONFLICT` has it from the proposed or the stored row, with the domain.
    Kept,
    Converted,
    /// It is converted too, and cannot be computed twice.
    Varying,
}

#[derive(Default)]
pub(super) struct Spared {
    /// Their domains let a row's NULL pass.
    pub columns: BTreeSet<(Oid, usize)>,
    /// The places of those columns' other [`Given`] values, each of which must then be tested by itself.
    converted: BTreeSet<usize>,
}

impl Binder<'_> {
    /// Gives what `convert` makes of `value`, for a column.
    pub(super) fn give(
        &mut self,
        table: &Table,
        position: usize,
        value: Expr,
        convert: impl FnOnce(&mut Self, Expr) -> Result<Expr>,
    ) -> Result<Expr> {
        let Some(domain) = table.columns[position].domain else { return convert(self, value) };
        let both_rows = || table.columns.iter().chain(&table.columns).map(Declaration::of).enumerate();
        let source = match self.over_one_row {
            None if !expr::ids([&value]).is_empty() => Source::Read(value.copy()?),
            Some(_) if derive(&value, &both_rows().collect()).domain == Some(domain) => Source::Kept,
            _ if self.varies(&value) => Source::Varying,
            _ => Source::Converted,
        };
        let is_tested_apart = self.spared.converted.contains(&self.given.len());
        self.given.push(Given { column: (table.oid, position), domain, source });
        let value = convert(self, value)?;
        match is_tested_apart {
            true => Ok(expr::only_if(expr::all(self.domain_tests(Some(domain), &value)?), value)),
            false => Ok(value),
        }
    }

    /// Once this has bound `statement`. Only a `fresh` binder that marks casts can tell which values have a domain.
    pub(super) fn spared_in(&self, statement: &ast::Data, fresh: impl Fn() -> Self) -> Option<Spared> {
        let may_matter = |own: &Given| matches!(&own.source, Source::Read(value) if !fresh().takes_null(own.domain, &value.ty));
        let strict =
            BTreeSet::from_iter(self.given.iter().filter(|own| may_matter(own)).map(|own| own.column));
        if strict.is_empty() {
            return None;
        }
        let mut marked = Binder { marks_casts: true, ..fresh() };
        marked.foresee_whole_rows(statement);
        let (relation, _) = marked.data(statement).ok()?;
        let declared = marked.declared_in(&relation.plan);
        let (mut spared, mut varying) = (Spared::default(), BTreeSet::new());
        for (place, Given { column, domain, source }) in marked.given.iter().enumerate() {
            match (source, &self.given.get(place)?.source) {
                (Source::Kept, _) => continue,
                (Source::Read(value), _) if derive(value, &declared).domain == Some(*domain) => {
                    spared.columns.insert(*column)
                }
                (_, Source::Read(value)) if self.varies(value) => varying.insert(*column),
                (_, Source::Varying) => varying.insert(*column),
                _ => spared.converted.insert(place),
            };
        }
        spared.columns.retain(|column| strict.contains(column) && !varying.contains(column));
        spared.converted.retain(|&place| spared.columns.contains(&self.given[place].column));
        (!spared.columns.is_empty()).then_some(spared)
    }

    fn takes_null(&mut self, domain: Oid, ty: &Type) -> bool {
        let inputs = Inputs { row: &[], params: &[], context: &Context::default() };
        let tests = self.domain_tests(Some(domain), &expr::null(ty.clone()));
        tests.is_ok_and(|all| all.iter().all(|test| test.eval(&inputs).is_ok()))
    }
}
