//! `INSERT`, and the insert that `COPY FROM` amounts to.

use std::cell::OnceCell;
use std::sync::Arc;

use lg_catalog::{Event, Identity, Index, IndexKind, Privilege, Table};
use lg_syntax::ast;
use lg_types::{Result, error};
use lg_value::{Expr, Update};

use super::defined::refuses_spaces;
use super::{Binder, Clause, Namespace, Relation};
use crate::Columns;
use crate::plan::{Action, BoundIndex, OnConflict, Op, Plan, Write};

/// What an insert's rows must fit.
pub(super) struct Shape {
    table: Arc<Table>,
    /// The positions of the named columns, or of all.
    targets: Vec<usize>,
    /// Without a column list, trailing columns may be left out.
    listed: bool,
    overriding_identity: bool,
    /// Each is bound once a row needs it, since that takes the right to its functions.
    defaults: Vec<OnceCell<Expr>>,
}

/// ORMs write `SET id = excluded.id`, which would otherwise look like a move.
fn drop_same_key(on_conflict: &mut OnConflict, table: &Table) {
    let same_key = |(column, value): &(usize, Expr)| {
        let ty = &table.columns[*column].ty;
        table.key.contains(column)
            && ty.is_integer()
            && *value == Expr::column(table.columns.len() + column, ty.clone())
    };
    if let (Some(update), [None]) = (&mut on_conflict.update, &on_conflict.arbiters[..]) {
        update.set.retain(|assignment| !same_key(assignment));
    }
}

impl Namespace<'_> {
    /// The types of the named columns, or of all, and a whole row over the positions of their values.
    /// Values that `are_read` from a client may have more than their columns hold.
    pub fn given_row(
        self,
        table: &Arc<Table>,
        columns: &[String],
        are_read: bool,
    ) -> Result<(Columns, Vec<Expr>)> {
        let mut binder = Binder::new(self);
        let mut shape = binder.shape(table, columns, true)?;
        let generated = shape.targets.extract_if(.., |at| table.columns[*at].generated.is_some()).last();
        if let Some(position) = generated.filter(|_| shape.listed) {
            return Err(table.columns[position].not_for_copy());
        }
        let describe = |&position: &usize| {
            let lg_catalog::Column { name, ty, .. } = &table.columns[position];
            (
                name.clone(),
                if are_read && refuses_spaces(table, position) { ty.unlimited() } else { ty.clone() },
            )
        };
        let given: Columns = shape.targets.iter().map(describe).collect();
        let values = given.iter().enumerate().map(|(place, (_, ty))| Some(Expr::column(place, ty.clone())));
        let row = binder.whole_row(&shape, values.collect())?;
        Ok((given, row))
    }
}

impl Binder<'_> {
    pub(super) fn insert(&mut self, insert: &ast::Insert) -> Result<Relation> {
        let table = self.target_table(&insert.table.name, Privilege::Insert)?;
        let shape = self.shape(&table, &insert.columns, insert.overriding_identity)?;
        let (plan, rows) = match &insert.source {
            None => (Plan::unit(), vec![self.with_defaults(&shape, vec![None; table.columns.len()])?]),
            Some(query) => self.proposed_rows(&shape, query)?,
        };
        let alias = insert.table.alias.as_ref().unwrap_or(&table.name.local);
        let indexes = self.namespace().indexes(&table)?;
        let mut on_conflict = insert
            .on_conflict
            .as_ref()
            .map(|on| self.on_conflict(&table, &indexes, alias, on))
            .transpose()?;
        let update = on_conflict.as_ref().and_then(|own| own.update.as_ref());
        let events = [Event::Insert, Event::Update];
        let sets = |column| update.iter().flat_map(|own| &own.set).any(|own| own.0 == column);
        let triggers = self.triggers(&table, &events[..1 + usize::from(update.is_some())], sets)?;
        on_conflict.iter_mut().for_each(|own| drop_same_key(own, &table));
        let constraints = self.constraints(&table, |_| true)?;
        self.in_level(|binder| {
            let columns = binder.written_row(&table, alias);
            let own = columns.iter().map(|(column, _)| column.id).collect();
            let write = Write {
                table: table.clone(),
                action: Action::Insert { rows, on_conflict, columns },
                constraints,
                generated: binder.generated(&table, |_| true)?,
                indexes,
                triggers,
            };
            binder.returning(plan.then(Op::Write(Box::new(write))), &insert.returning, &table, &own)
        })
    }

    pub(super) fn shape(
        &mut self,
        table: &Arc<Table>,
        names: &[String],
        overriding_identity: bool,
    ) -> Result<Shape> {
        let targets: Vec<_> = match names {
            [] => table.visible().map(|(position, _)| position).collect(),
            _ => names.iter().map(|name| table.position(name)).collect::<Result<_>>()?,
        };
        if let Some(at) = (0..names.len()).find(|&at| targets[..at].contains(&targets[at])) {
            return Err(error!(DUPLICATE_COLUMN, "column \"{}\" specified more than once", names[at]));
        }
        self.typer.letters = self.catalog.letters_of(table).unwrap_or(self.typer.letters);
        let defaults = vec![OnceCell::new(); table.columns.len()];
        Ok(Shape { table: table.clone(), targets, listed: !names.is_empty(), overriding_identity, defaults })
    }

    /// `None` among the values stands for a default.
    fn whole_row(&mut self, shape: &Shape, values: Vec<Option<Expr>>) -> Result<Vec<Expr>> {
        if values.len() > shape.targets.len() {
            return Err(error!(SYNTAX_ERROR, "INSERT has more expressions than target columns"));
        } else if shape.listed && values.len() < shape.targets.len() {
            return Err(error!(SYNTAX_ERROR, "INSERT has more target columns than expressions"));
        }
        let mut row = vec![None; shape.defaults.len()];
        for (value, &position) in values.into_iter().zip(&shape.targets) {
            self.require(Privilege::Insert, (shape.table.oid, position));
            let (Some(value), column) = (value, &shape.table.columns[position]) else { continue };
            if column.identity == Some(Identity::Always) && !shape.overriding_identity
                || column.generated.is_some()
            {
                let name = &column.name;
                return Err(error!(
                    GENERATED_ALWAYS,
                    "cannot insert a non-DEFAULT value into column \"{name}\""
                ));
            }
            row[position] = Some(self.assign(&shape.table, position, value)?);
        }
        self.with_defaults(shape, row)
    }

    fn with_defaults(&mut self, shape: &Shape, row: Vec<Option<Expr>>) -> Result<Vec<Expr>> {
        let fill = |(position, value): (usize, Option<Expr>)| {
            let known = &shape.defaults[position];
            match value.or_else(|| known.get().cloned()) {
                Some(value) => Ok(value),
                None => self.default(&shape.table, position).map(|own| known.get_or_init(|| own).clone()),
            }
        };
        row.into_iter().enumerate().map(fill).collect()
    }

    pub(super) fn row_of_values(&mut self, shape: &Shape, row: &[ast::Expr]) -> Result<Vec<Expr>> {
        let value = |value| (value != &ast::Expr::Default).then(|| lg_bind::bind(self, value)).transpose();
        let values = row.iter().map(value).collect::<Result<_>>()?;
        self.whole_row(shape, values)
    }

    /// A plan, and the whole rows that each of its rows yields. The values of a bare `VALUES` need no common type.
    fn proposed_rows(&mut self, shape: &Shape, query: &ast::Query) -> Result<(Plan, Vec<Vec<Expr>>)> {
        let is_bare = query.order.is_empty()
            && query.limit.is_none()
            && query.offset.is_none()
            && query.locks.is_empty();
        let (ast::Body::Values(rows), true) = (&query.body, is_bare) else {
            let Relation { plan, outputs } = self.query(query)?;
            let row = self.whole_row(shape, outputs.into_iter().map(|(_, value)| Some(value)).collect())?;
            return Ok((plan, vec![row]));
        };
        if rows.iter().any(|row| row.len() != rows[0].len()) {
            return Err(error!(SYNTAX_ERROR, "VALUES lists must all be the same length"));
        }
        let outer_ctes = self.with(&query.with, query)?;
        let bound = self.in_level(|binder| {
            binder.level().clause = Clause::Scalar("VALUES");
            let mut whole = Vec::with_capacity(rows.len());
            for row in rows {
                whole.push(binder.row_of_values(shape, row)?);
            }
            let mut plan = binder.attach_subqueries(Plan::unit());
            binder.configure_before_subqueries(&mut plan, whole.iter_mut().flatten());
            Ok((plan, whole))
        });
        self.ctes.truncate(outer_ctes);
        bound
    }

    /// The unique indexes that `target` means, by their positions. `None` is the primary key.
    fn arbiters(
        &mut self,
        table: &Table,
        indexes: &[Arc<BoundIndex>],
        alias: &str,
        target: Option<&ast::Arbiter>,
    ) -> Result<Vec<Option<usize>>> {
        let unique = (0..indexes.len()).filter(|&at| indexes[at].is_unique).map(Some);
        let mut all = Vec::from_iter(table.primary_key.iter().map(|_| None).chain(unique));
        let missing = match target {
            None => return Ok(all),
            Some(ast::Arbiter::Constraint(name)) => {
                let is_named = |own: &Index| own.kind == IndexKind::Constraint && own.name == *name;
                all.retain(|own| own.map_or(table.key_name() == name, |at| is_named(&table.indexes[at])));
                table.no_such_constraint(name)
            }
            Some(ast::Arbiter::Inferred(keys, condition)) => {
                let column = |at: usize| Expr::column(at, table.columns[at].ty.clone());
                let (values, condition) = self.over_rows(table, &[alias], "index expressions", |binder| {
                    let values = keys.iter().map(|key| binder.typed(key)).collect::<Result<Vec<_>>>()?;
                    Ok((values, condition.as_ref().map(|own| binder.test(own, "WHERE")).transpose()?))
                })?;
                let key = Vec::from_iter(table.key.iter().copied().map(column));
                let is_key =
                    key.iter().all(|own| values.contains(own)) && values.iter().all(|own| key.contains(own));
                all.retain(|own| {
                    own.map_or(is_key, |at| indexes[at].is_inferred_from(&values, condition.as_ref()))
                });
                error!(
                    INVALID_COLUMN_REFERENCE,
                    "there is no unique constraint matching the ON CONFLICT specification"
                )
            }
        };
        if all.is_empty() { Err(missing) } else { Ok(all) }
    }

    fn on_conflict(
        &mut self,
        table: &Table,
        indexes: &[Arc<BoundIndex>],
        alias: &str,
        on: &ast::OnConflict,
    ) -> Result<OnConflict> {
        let arbiters = self.arbiters(table, indexes, alias, on.arbiter.as_ref())?;
        if on.arbiter.is_some() {
            self.privileges.extend([(table.name.clone(), Privilege::Select)]);
            let read = |own: &Option<usize>| {
                own.map_or_else(|| table.key.iter().copied().collect(), |at| table.indexes[at].columns_read())
            };
            arbiters
                .iter()
                .flat_map(read)
                .for_each(|position| self.require(Privilege::Select, (table.oid, position)));
        }
        let Some(assignments) = &on.set else { return Ok(OnConflict { arbiters, update: None }) };
        if on.arbiter.is_none() {
            return Err(error!(
                SYNTAX_ERROR,
                "ON CONFLICT DO UPDATE requires inference specification or constraint name"
            ));
        }
        self.privileges.extend([(table.name.clone(), Privilege::Update)]);
        let update = self.over_rows(table, &[alias, "excluded"], "ON CONFLICT DO UPDATE", |binder| {
            let set = binder.assignments(table, assignments)?;
            Ok(Update {
                filter: on.filter.as_ref().map(|filter| binder.test(filter, "WHERE")).transpose()?,
                set,
            })
        })?;
        Ok(OnConflict { arbiters, update: Some(update) })
    }
}
