//! Plans `UPDATE` and `DELETE`.

use lg_catalog::{Privilege, Table};
use lg_syntax::ast::{self, any_expr};
use lg_types::Result;
use lg_value::{Action, ChangePlan, Expr, Kind, Update};

use super::lift::{Lifted, is_subquery};
use super::path::Order;
use super::search::Subject;
use super::{Body, Columns, Lookup, Modify, Planner, Source, Stored, Writing, constraints};
use crate::syntax::{refuse, relation_name};

/// Whether setting these columns moves the row, or one of its index entries.
pub(super) fn moves_keys(table: &Table, set: &[(usize, Expr)]) -> bool {
    let mut keyed = table.indexes.iter().flat_map(|index| &index.columns).chain(&table.key);
    keyed.any(|keyed| set.iter().any(|(column, _)| column == keyed))
}

pub(super) fn exprs_of(update: &Update) -> impl Iterator<Item = &Expr> {
    update.set.iter().map(|(_, value)| value).chain(&update.filter)
}

impl Writing {
    /// Lets the row's owner run `action`, unless one of its expressions needs the session, or could hold
    /// up the owner's thread.
    pub(super) fn offer_to_owner(&mut self, action: Action) {
        let own: Vec<_> = match &action {
            Action::Update(update) | Action::Insert(lg_value::Conflict::Update(update)) => {
                exprs_of(update).collect()
            }
            Action::Delete { filter } => filter.iter().collect(),
            Action::Insert(_) => Vec::new(),
        };
        let stays =
            |expr: &Expr| expr.may_be_slow() || expr.any(&mut |part| matches!(part.kind, Kind::External(_)));
        if !own.into_iter().chain(self.exprs()).any(stays) {
            let returning = self.returning.clone().unwrap_or_default();
            let (table, constraints) = (self.stored.table.name.clone(), self.constraints.clone());
            self.at_owner = Some(ChangePlan { table, action, constraints, returning }.into());
        }
    }
}

impl Planner<'_> {
    pub(super) async fn modify(&mut self, mut clauses: ast::Modify) -> Result<(Body, Option<Columns>)> {
        let name = relation_name(&clauses.table.name)?;
        let alias = clauses.table.alias.clone().unwrap_or_else(|| name.clone());
        let privilege = if clauses.set.is_some() { Privilege::Update } else { Privilege::Delete };
        let subject = Subject { stored: self.table(&name, privilege)?, alias };
        let source = self.rows_to_modify(&subject, &mut clauses).await?;
        let (stored, table) = (&subject.stored, &*subject.stored.table);
        let lifted = if let Source::Search(search) = &source { &search.query.columns[..] } else { &[] };
        let tables = [(subject.alias.as_str(), table)];
        let set = clauses.set.map(|set| self.names(&tables, lifted).assignments(table, &set)).transpose()?;
        let returning = self.names(&tables, lifted).returning(&clauses.returning)?;
        let changes = |column| set.iter().flatten().any(|(own, _)| *own == column);
        let (mut writing, columns) = self.writing(stored, returning, changes)?;
        if clauses.filter.is_some() || set.iter().flatten().any(|(_, value)| reads_columns(value)) {
            self.catalog.check_privilege(self.role, &name, Privilege::Select)?;
        }
        if let Source::Lookup(lookup) = &source
            && lookup.is_one_row()
        {
            let filter = lookup.filter.clone();
            match &set {
                Some(set) if !moves_keys(table, set) => {
                    writing.offer_to_owner(Action::Update(Update { filter, set: set.clone() }))
                }
                None if table.indexes.is_empty() => writing.offer_to_owner(Action::Delete { filter }),
                _ => {}
            }
        }
        Ok((Body::Modify(Box::new(Modify { writing, source, set })), columns))
    }

    async fn rows_to_modify(&mut self, subject: &Subject, clauses: &mut ast::Modify) -> Result<Source> {
        let joined = !clauses.from.is_empty();
        let mut returned = clauses.returning.iter();
        let starred = returned.any(|item| matches!(item, ast::Output::Star { table: None, .. }));
        refuse([(joined && starred, "RETURNING * with FROM or USING")])?;
        let is_foreign = |expr: &ast::Expr| is_subquery(expr) || joined && subject.is_foreign(expr);
        let mut lifted = Lifted::default();
        lifted.lift(&mut clauses.set, is_foreign);
        lifted.lift_from_list(&mut clauses.returning, is_foreign);
        if !joined && lifted.0.is_empty() && !any_expr(&clauses.filter, is_subquery) {
            let mut names = self.names(&[(&subject.alias, &subject.stored.table)], &[]);
            let filter =
                clauses.filter.as_ref().map(|filter| names.condition(filter, "WHERE")).transpose()?;
            if let Some(lookup) = Lookup::choose(&subject.stored, filter.as_ref(), &Order::default(), false) {
                return Ok(Source::Lookup(lookup));
            }
        }
        let table = ast::FromItem {
            source: ast::Source::Relation(ast::Name {
                qualifier: vec![lg_catalog::SCHEMA.into()],
                ..clauses.table.name.clone()
            }),
            alias: Some(ast::Alias { name: subject.alias.clone(), columns: Vec::new() }),
            span: ast::Span::default(),
        };
        let from = [table].into_iter().chain(clauses.from.drain(..)).collect();
        let select = ast::Select { from, filter: clauses.filter.clone(), ..Default::default() };
        let query = ast::Query { with: clauses.with.take(), ..select.into() };
        self.search(subject, query, lifted).await.map(Source::Search)
    }

    pub(super) fn writing(
        &self,
        stored: &Stored,
        returning: Option<(Vec<Expr>, Columns)>,
        changes: impl Fn(usize) -> bool,
    ) -> Result<(Writing, Option<Columns>)> {
        let (returning, columns) = returning.unzip();
        if returning.iter().flatten().any(reads_columns) {
            self.catalog.check_privilege(self.role, &stored.table.name, Privilege::Select)?;
        }
        let constraints = constraints(self.catalog, &stored.table, changes)?;
        Ok((Writing { stored: stored.clone(), constraints, returning, at_owner: None }, columns))
    }
}

fn reads_columns(expr: &Expr) -> bool {
    expr.any(&mut |part| matches!(part.kind, Kind::Column(_)))
}
