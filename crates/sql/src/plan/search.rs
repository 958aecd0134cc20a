//! Plans writes and locking reads whose rows only the engine can find.

use lg_catalog::{Privilege, ROW_ID};
use lg_syntax::ast::{self, any_expr, each_expr};
use lg_types::{Error, Result, error};
use lg_value::{Expr, Kind};

use super::lift::{Lifted, is_lifted, is_subquery, select_of};
use super::select::{is_ungrouped, result_column};
use super::{Columns, Planner, RowLock, Search, Select, Source, Stored, Target};
use crate::call;
use crate::syntax::refuse;

/// A table whose rows are leased, and what the statement calls it.
pub(super) struct Subject {
    pub stored: Stored,
    pub alias: String,
}

impl Subject {
    /// The column that `expr` may name. Inside a subquery it may be another table's.
    fn column(&self, expr: &ast::Expr) -> Option<usize> {
        let ast::Expr::Column(name) = expr else { return None };
        let own = name.qualifier.last().is_none_or(|table| *table == self.alias);
        self.stored.table.position(&name.name).ok().filter(|_| own)
    }

    /// Its value needs more than this table's row.
    pub fn is_foreign(&self, expr: &ast::Expr) -> bool {
        let names_column = matches!(expr, ast::Expr::Column(name) if !is_lifted(&name.name));
        is_subquery(expr) || names_column && self.column(expr).is_none()
    }

    fn target(&self, watched: Vec<usize>, first: usize, lifted: &mut Lifted) -> Target {
        let table = &self.stored.table;
        let mut add = |column: usize| {
            let column = &table.columns[column];
            let name = ast::Name::new(if column.hidden { ROW_ID } else { &column.name });
            first + lifted.push(ast::Expr::Column(ast::Name { qualifier: vec![self.alias.clone()], ..name }))
        };
        let key = table.key.iter().map(|&column| add(column)).collect();
        let watched = watched.into_iter().filter(|column| !table.key.contains(column));
        Target {
            stored: self.stored.clone(),
            key,
            watched: watched.map(|column| (column, add(column))).collect(),
        }
    }
}

fn conjuncts(expr: &ast::Expr) -> Vec<&ast::Expr> {
    match expr {
        ast::Expr::And(parts) => parts.iter().flat_map(conjuncts).collect(),
        _ => vec![expr],
    }
}

/// What an item of `FROM` joins.
fn leaves(item: &ast::FromItem) -> Vec<&ast::FromItem> {
    match &item.source {
        ast::Source::Join(join) if item.alias.is_none() => [leaves(&join.right), leaves(&join.left)].concat(),
        _ => vec![item],
    }
}

impl Planner<'_> {
    /// Finds the rows of `subject` that `query` reaches. Its select list becomes `lifted` and their keys.
    pub(super) async fn search(
        &mut self,
        subject: &Subject,
        mut query: ast::Query,
        mut lifted: Lifted,
    ) -> Result<Search> {
        if any_expr(&query, call::names_action) {
            return Err(call::misplaced());
        }
        let select = select_of(&mut query).ok_or_else(|| Error::internal("a search is not a SELECT"))?;
        let all = select.filter.iter().flat_map(conjuncts).cloned();
        let (foreign, own): (Vec<_>, Vec<_>) =
            all.partition(|part| any_expr(part, |expr| subject.is_foreign(expr)));
        let mut watched = Vec::new();
        let mut watch = |expr: &ast::Expr| watched.extend(subject.column(expr));
        each_expr(&foreign, &mut watch);
        each_expr(&select.from, &mut watch);
        each_expr(&lifted.0, &mut watch);
        watched.sort_unstable();
        watched.dedup();
        let targets = vec![subject.target(watched, 0, &mut lifted)];
        select.outputs = lifted.0;
        let query = self.engine_query(query).await?;
        let mut names = self.names(&[(&subject.alias, &subject.stored.table)], &[]);
        let mut own = own.iter().map(|part| names.condition(part, "WHERE")).collect::<Result<Vec<_>>>()?;
        // Asking `random() < 0.5` twice would pass a quarter of the rows.
        own.retain(|part| {
            !part.any(&mut |expr| matches!(expr.kind, Kind::Call(function) if function.is_volatile()))
        });
        let filter = own.into_iter().reduce(|a, b| Expr::new(Kind::And, lg_value::Type::Bool, vec![a, b]));
        Ok(Search { query, targets, filter })
    }

    pub(super) async fn locking_search(
        &mut self,
        mut query: ast::Query,
        lock: RowLock,
    ) -> Result<(Select, Columns)> {
        let (offset, limit) = self.window(&query)?;
        (query.limit, query.offset) = (None, None);
        let locks = std::mem::take(&mut query.locks);
        let select = select_of(&mut query).filter(|select| is_ungrouped(select));
        let select = select
            .ok_or_else(|| Error::unsupported("FOR UPDATE with DISTINCT, GROUP BY or a set operation"))?;
        let subjects = self.locked_tables(select, &locks)?;
        let alone = matches!(&select.from[..], [from] if !matches!(from.source, ast::Source::Join(_)));
        let (search, output, columns) = match &subjects[..] {
            [subject] if alone => self.search_one_table(subject, query).await?,
            _ => self.search_join(&subjects, query).await?,
        };
        Ok((
            Select { source: Source::Search(search), lock: Some(lock), output: Some(output), offset, limit },
            columns,
        ))
    }

    fn locked_tables(&self, select: &ast::Select, locks: &[ast::Lock]) -> Result<Vec<Subject>> {
        let every = locks.iter().any(|lock| lock.of.is_empty());
        let mut named: Vec<_> = locks.iter().flat_map(|lock| &lock.of).cloned().collect();
        let mut subjects = Vec::new();
        for item in select.from.iter().flat_map(leaves) {
            let table = self.plain_table(item);
            if every || table.as_ref().is_ok_and(|(_, alias)| named.contains(alias)) {
                let (name, alias) = table?;
                named.retain(|other| *other != alias);
                subjects.push(Subject { stored: self.table(&name, Privilege::Update)?, alias });
            }
        }
        if let Some(name) = named.first() {
            return Err(error!(
                UNDEFINED_TABLE,
                "relation \"{name}\" in FOR UPDATE clause not found in FROM clause"
            ));
        }
        refuse([(subjects.is_empty(), "FOR UPDATE without a table")]).map(|()| subjects)
    }

    /// The session computes the result from the latest rows, so a change to one needs no second search.
    async fn search_one_table(
        &mut self,
        subject: &Subject,
        mut query: ast::Query,
    ) -> Result<(Search, Vec<Expr>, Columns)> {
        let mut list =
            select_of(&mut query).map(|select| std::mem::take(&mut select.outputs)).unwrap_or_default();
        let column = |name: &String| (name.clone(), ast::Expr::Column(ast::Name::new(name)));
        let results: Vec<_> = (list.iter())
            .flat_map(|item| match item {
                ast::Output::Expr { expr, alias } => {
                    vec![(alias.clone().unwrap_or_else(|| lg_bind::column_name(expr)), expr.clone())]
                }
                _ => subject.stored.table.visible().map(|(_, own)| column(&own.name)).collect(),
            })
            .collect();
        for item in &mut query.order {
            if let Some(position) = result_column(&item.expr, results.iter().map(|(name, _)| name.as_str())) {
                let missing = || {
                    error!(
                        INVALID_COLUMN_REFERENCE,
                        "ORDER BY position {} is not in select list",
                        position + 1
                    )
                };
                item.expr = results.get(position).ok_or_else(missing)?.1.clone();
            }
        }
        let mut lifted = Lifted::default();
        lifted.lift_from_list(&mut list, is_subquery);
        let search = self.search(subject, query, lifted).await?;
        let tables = [(subject.alias.as_str(), &*subject.stored.table)];
        let (output, columns) = self.names(&tables, &search.query.columns).output(&list)?;
        Ok((search, output, columns))
    }

    /// The engine computes the result, which stands only if the leased rows are just as it saw them.
    async fn search_join(
        &mut self,
        subjects: &[Subject],
        mut query: ast::Query,
    ) -> Result<(Search, Vec<Expr>, Columns)> {
        let columns = self.engine_query(query.clone()).await?.columns.clone();
        let mut lifted = Lifted::default();
        let target = |subject: &Subject| {
            let watched = subject.stored.table.visible().map(|(position, _)| position).collect();
            subject.target(watched, columns.len(), &mut lifted)
        };
        let targets = subjects.iter().map(target).collect();
        select_of(&mut query).into_iter().for_each(|select| select.outputs.append(&mut lifted.0));
        let first = subjects[0].stored.table.columns.len();
        let output =
            (first..).zip(&columns).map(|(position, (_, ty))| Expr::column(position, ty.clone())).collect();
        Ok((Search { query: self.engine_query(query).await?, targets, filter: None }, output, columns))
    }
}
