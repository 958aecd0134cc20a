//! Plans `UPDATE` and `DELETE`.

use lg_catalog::{Privilege, Table};
use lg_types::{Error, Result};
use lg_value::{Action, ChangePlan, Expr, Kind, Update};
use sqlparser::ast;

use super::lift::{Lifted, any_expr, blank_query, is_subquery, select_of};
use super::path::Order;
use super::search::Subject;
use super::{Body, Columns, Lookup, Modify, Planner, Source, Stored, Writing, constraints};
use crate::syntax::refuse;

/// What `UPDATE` and `DELETE` have in common.
struct Clauses {
    with: Option<ast::With>,
    table: ast::TableWithJoins,
    others: Vec<ast::TableWithJoins>,
    set: Option<Vec<ast::Assignment>>,
    filter: Option<ast::Expr>,
    returning: Option<Vec<ast::SelectItem>>,
}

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
    pub(super) async fn update(
        &mut self,
        update: ast::Update,
        with: Option<ast::With>,
    ) -> Result<(Body, Option<Columns>)> {
        let ast::Update {
            table,
            assignments,
            from,
            selection: filter,
            returning,
            output,
            or,
            order_by,
            limit,
            ..
        } = update;
        refuse([
            (!order_by.is_empty() || limit.is_some(), "UPDATE with ORDER BY or LIMIT"),
            (output.is_some() || or.is_some(), "this form of UPDATE"),
        ])?;
        let others = match from {
            Some(
                ast::UpdateTableFromKind::AfterSet(others) | ast::UpdateTableFromKind::BeforeSet(others),
            ) => others,
            None => Vec::new(),
        };
        self.modify(Clauses { with, table, others, set: Some(assignments), filter, returning }).await
    }

    pub(super) async fn delete(
        &mut self,
        delete: ast::Delete,
        with: Option<ast::With>,
    ) -> Result<(Body, Option<Columns>)> {
        let ast::Delete {
            tables, from, using, selection: filter, returning, output, order_by, limit, ..
        } = delete;
        refuse([(!order_by.is_empty() || limit.is_some(), "DELETE with ORDER BY or LIMIT")])?;
        let (ast::FromTable::WithFromKeyword(from) | ast::FromTable::WithoutKeyword(from)) = from;
        let one = <[_; 1]>::try_from(from).ok().filter(|_| tables.is_empty() && output.is_none());
        let [table] = one.ok_or_else(|| Error::unsupported("this form of DELETE"))?;
        self.modify(Clauses { with, table, others: using.unwrap_or_default(), set: None, filter, returning })
            .await
    }

    async fn modify(&mut self, mut clauses: Clauses) -> Result<(Body, Option<Columns>)> {
        refuse([(!clauses.table.joins.is_empty(), "writing to a join")])?;
        let (name, alias) = self.plain_table(&clauses.table.relation)?;
        let privilege = if clauses.set.is_some() { Privilege::Update } else { Privilege::Delete };
        let subject = Subject { stored: self.table(&name, privilege)?, alias };
        let source = self.rows_to_modify(&subject, &mut clauses).await?;
        let (stored, table) = (&subject.stored, &*subject.stored.table);
        let lifted = if let Source::Search(search) = &source { &search.query.columns[..] } else { &[] };
        let tables = [(subject.alias.as_str(), table)];
        let set = clauses.set.map(|set| self.names(&tables, lifted).assignments(table, &set)).transpose()?;
        let returning =
            clauses.returning.map(|list| self.names(&tables, lifted).output(&list)).transpose()?;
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

    async fn rows_to_modify(&mut self, subject: &Subject, clauses: &mut Clauses) -> Result<Source> {
        let joined = !clauses.others.is_empty();
        let mut returned = clauses.returning.iter().flatten();
        let starred = returned.any(|item| matches!(item, ast::SelectItem::Wildcard(_)));
        refuse([(joined && starred, "RETURNING * with FROM or USING")])?;
        let is_foreign = |expr: &ast::Expr| is_subquery(expr) || joined && subject.is_foreign(expr);
        let mut lifted = Lifted::default();
        lifted.lift(&mut clauses.set, is_foreign);
        lifted.lift_from_list(clauses.returning.as_deref_mut().unwrap_or_default(), is_foreign);
        if !joined && lifted.0.is_empty() && !any_expr(&clauses.filter, is_subquery) {
            let mut names = self.names(&[(&subject.alias, &subject.stored.table)], &[]);
            let filter =
                clauses.filter.as_ref().map(|filter| names.condition(filter, "WHERE")).transpose()?;
            if let Some(lookup) = Lookup::choose(&subject.stored, filter.as_ref(), &Order::default(), false) {
                return Ok(Source::Lookup(lookup));
            }
        }
        let mut query = blank_query(clauses.with.take())?;
        if let Some(select) = select_of(&mut query) {
            select.from = [clauses.table.clone()].into_iter().chain(clauses.others.drain(..)).collect();
            select.selection = clauses.filter.clone();
        }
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
