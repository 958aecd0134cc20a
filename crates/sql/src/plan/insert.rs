//! Plans `INSERT`, and the insert that `COPY FROM` amounts to.

use std::sync::Arc;

use lg_catalog::{Identity, IndexKind, Privilege, Table};
use lg_syntax::ast;
use lg_types::{Result, error};
use lg_value::{Action, Conflict, Expr, Type, Update};

use super::lift::{Lifted, is_subquery, select_of};
use super::modify::moves_keys;
use super::{Body, Columns, Insert, OnConflict, Planner, Select, Source};
use crate::syntax::{refuse, relation_name};

/// The positions of the named columns, or of all.
fn targets(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    if let Some((_, name)) = names.iter().enumerate().find(|(at, name)| names[..*at].contains(name)) {
        return Err(error!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once"));
    }
    match names {
        [] => Ok(table.visible().map(|(position, _)| position).collect()),
        _ => names.iter().map(|name| table.position(name)).collect(),
    }
}

/// What an insert's rows must fit.
struct Shape<'a> {
    table: &'a Table,
    targets: Vec<usize>,
    /// Without a column list, trailing columns may be left out.
    listed: bool,
    overriding_identity: bool,
    defaults: Vec<Expr>,
}

impl Shape<'_> {
    /// A whole row, from `count` values. `value` gets a place in the list and its column, and gives `None`
    /// for the default.
    fn row(
        &self,
        count: usize,
        mut value: impl FnMut(usize, usize) -> Result<Option<Expr>>,
    ) -> Result<Vec<Expr>> {
        if count > self.targets.len() {
            return Err(error!(SYNTAX_ERROR, "INSERT has more expressions than target columns"));
        } else if self.listed && count < self.targets.len() {
            return Err(error!(SYNTAX_ERROR, "INSERT has more target columns than expressions"));
        }
        let mut row = self.defaults.clone();
        for (place, &position) in self.targets[..count].iter().enumerate() {
            let (Some(value), column) = (value(place, position)?, &self.table.columns[position]) else {
                continue;
            };
            if column.identity == Some(Identity::Always) && !self.overriding_identity {
                return Err(error!(
                    GENERATED_ALWAYS,
                    "cannot insert a non-DEFAULT value into column \"{}\"", column.name
                ));
            }
            row[position] = value;
        }
        Ok(row)
    }
}

impl Planner<'_> {
    fn shape<'a>(
        &mut self,
        table: &'a Table,
        columns: &[String],
        overriding_identity: bool,
    ) -> Result<Shape<'a>> {
        let mut names = self.names(&[], &[]);
        let defaults = (0..table.columns.len())
            .map(|position| names.assigned(table, position, None))
            .collect::<Result<_>>()?;
        Ok(Shape {
            table,
            targets: targets(table, columns)?,
            listed: !columns.is_empty(),
            overriding_identity,
            defaults,
        })
    }

    /// Also returns the columns that the data must have.
    pub fn copy_from(&mut self, table: &str, columns: &[String]) -> Result<(Insert, Columns)> {
        let stored = self.table(table, Privilege::Insert)?;
        let shape = self.shape(&stored.table, columns, true)?;
        let given = shape.targets.iter().map(|&position| &stored.table.columns[position]);
        let given: Columns = given.map(|column| (column.name.clone(), column.ty.clone())).collect();
        let row = shape.row(given.len(), |place, _| Ok(Some(Expr::column(place, given[place].1.clone()))))?;
        let (writing, source) =
            (self.writing(&stored, None, |_| true)?.0, Arc::new(Select::of(Source::Unit, None)));
        Ok((Insert { writing, source, rows: vec![row], on_conflict: None }, given))
    }

    pub(super) async fn insert(&mut self, insert: ast::Insert) -> Result<(Body, Option<Columns>)> {
        let ast::Insert { with, columns, overriding_identity, .. } = insert;
        let name = relation_name(&insert.table.name)?;
        let stored = self.table(&name, Privilege::Insert)?;
        let (table, alias) = (&*stored.table, insert.table.alias.unwrap_or(name));
        let shape = self.shape(table, &columns, overriding_identity)?;
        let (source, rows) = match insert.source {
            None => (Select::of(Source::Unit, None), vec![shape.defaults.clone()]),
            Some(mut query) => {
                refuse([(with.is_some() && query.with.is_some(), "WITH both before and inside an INSERT")])?;
                query.with = query.with.or(with);
                let bare = query.order.is_empty()
                    && query.limit.is_none()
                    && query.offset.is_none()
                    && query.locks.is_empty();
                match query.body {
                    ast::Body::Values(values) if bare => {
                        self.insert_values(&shape, values, query.with).await?
                    }
                    _ => self.insert_select(&shape, query).await?,
                }
            }
        };
        let on_conflict = insert.on_conflict.map(|on| self.on_conflict(table, &alias, on)).transpose()?;
        let returning = self.names(&[(&alias, table)], &[]).returning(&insert.returning)?;
        let (mut writing, columns) = self.writing(&stored, returning, |_| true)?;
        let conflict = match &on_conflict {
            None => {
                Some(Conflict::Fail { constraint: table.key_name().into(), columns: table.names(&table.key) })
            }
            Some(OnConflict { update: None, .. }) => Some(Conflict::Nothing),
            Some(OnConflict { update: Some(update), .. }) => {
                (!moves_keys(table, &update.set)).then(|| Conflict::Update(update.clone()))
            }
        };
        let one_row = rows.len() == 1 && matches!(source, Select { source: Source::Unit, output: None, .. });
        if let Some(conflict) = conflict.filter(|_| one_row && table.indexes.is_empty()) {
            writing.offer_to_owner(Action::Insert(conflict));
        }
        Ok((Body::Insert(Box::new(Insert { writing, source: Arc::new(source), rows, on_conflict })), columns))
    }

    async fn insert_values(
        &mut self,
        shape: &Shape<'_>,
        mut values: Vec<Vec<ast::Expr>>,
        with: Option<ast::With>,
    ) -> Result<(Select, Vec<Vec<Expr>>)> {
        if values.iter().any(|row| row.len() != values[0].len()) {
            return Err(error!(SYNTAX_ERROR, "VALUES lists must all be the same length"));
        }
        let (mut lifted, mut source) = (Lifted::default(), Source::Unit);
        lifted.lift(&mut values, is_subquery);
        if !lifted.0.is_empty() {
            let query = ast::Query { with, ..ast::Select { outputs: lifted.0, ..Default::default() }.into() };
            source = Source::Query(self.engine_query(query).await?);
        }
        let mut names =
            self.names(&[], if let Source::Query(query) = &source { &query.columns } else { &[] });
        let rows = values.iter().map(|row| {
            shape.row(row.len(), |place, position| {
                (row[place] != ast::Expr::Default)
                    .then(|| names.assigned(shape.table, position, Some(&row[place])))
                    .transpose()
            })
        });
        let rows = rows.collect::<Result<_>>()?;
        Ok((Select::of(source, None), rows))
    }

    async fn insert_select(
        &mut self,
        shape: &Shape<'_>,
        mut query: ast::Query,
    ) -> Result<(Select, Vec<Vec<Expr>>)> {
        // A select list would make text of an untyped literal or parameter. Here its column gives the type.
        let items = select_of(&mut query).into_iter().flat_map(|select| &mut select.outputs);
        for (item, &position) in items.zip(&shape.targets) {
            let ast::Output::Expr { expr, .. } = item else { break };
            let ty = &shape.table.columns[position].ty;
            let untyped = matches!(expr, ast::Expr::Literal(..) | ast::Expr::Param(_))
                && lg_bind::bind(&mut self.names(&[], &[]), expr)?.ty == Type::Unknown;
            if untyped && !ty.element().unwrap_or(ty).is_string() {
                *expr =
                    ast::Expr::Cast(Box::new(expr.clone()), Box::new(lg_syntax::type_name(&ty.to_string())?));
            }
        }
        let (select, columns) = self.select(query).await?;
        let row = shape.row(columns.len(), |place, position| {
            let (given, column) =
                (Expr::column(place, columns[place].1.clone()), &shape.table.columns[position]);
            self.typer.assign(given, &column.name, &column.ty).map(Some)
        })?;
        Ok((select, vec![row]))
    }

    fn on_conflict(&mut self, table: &Table, alias: &str, on: ast::OnConflict) -> Result<OnConflict> {
        let arbiters = arbiters(table, on.arbiter.as_ref())?;
        let Some(assignments) = on.set else {
            return Ok(OnConflict { arbiters, update: None });
        };
        if on.arbiter.is_none() {
            return Err(error!(
                SYNTAX_ERROR,
                "ON CONFLICT DO UPDATE requires inference specification or constraint name"
            ));
        }
        for privilege in [Privilege::Update, Privilege::Select] {
            self.catalog.check_privilege(self.role, &table.name, privilege)?;
        }
        let mut names = self.names(&[(alias, table), ("excluded", table)], &[]);
        let mut set = names.assignments(table, &assignments)?;
        // ORMs write `SET id = excluded.id`, which would otherwise look like a move.
        let same_key = |(column, value): &(usize, Expr)| {
            let ty = &table.columns[*column].ty;
            table.key.contains(column)
                && ty.is_integer()
                && *value == Expr::column(table.columns.len() + column, ty.clone())
        };
        set.retain(|assignment| arbiters != [None] || !same_key(assignment));
        let filter = on.filter.map(|filter| names.condition(&filter, "WHERE")).transpose()?;
        Ok(OnConflict { arbiters, update: Some(Update { filter, set }) })
    }
}

fn arbiters(table: &Table, target: Option<&ast::Arbiter>) -> Result<Vec<Option<usize>>> {
    let primary = table.primary_key.iter().map(|key| (None, Some(&key.name), &table.key));
    let unique = table.indexes.iter().enumerate().filter(|(_, index)| index.is_unique());
    let unique = unique.map(|(at, index)| {
        (Some(at), (index.kind == IndexKind::Constraint).then_some(&index.name), &index.columns)
    });
    let all = primary.chain(unique);
    match target {
        None => Ok(all.map(|(arbiter, ..)| arbiter).collect()),
        Some(ast::Arbiter::Constraint(name)) => {
            let found =
                all.into_iter().find(|(_, own, _)| *own == Some(name)).map(|(arbiter, ..)| vec![arbiter]);
            found.ok_or_else(|| table.no_such_constraint(name))
        }
        Some(ast::Arbiter::Columns(names)) => {
            let given = names.iter().map(|name| table.position(name)).collect::<Result<Vec<_>>>()?;
            let same = |own: &[usize]| {
                own.iter().all(|at| given.contains(at)) && given.iter().all(|at| own.contains(at))
            };
            let found: Vec<_> = all.filter(|(.., own)| same(own)).map(|(arbiter, ..)| arbiter).collect();
            if found.is_empty() {
                return Err(error!(
                    INVALID_COLUMN_REFERENCE,
                    "there is no unique constraint matching the ON CONFLICT specification"
                ));
            }
            Ok(found)
        }
    }
}
