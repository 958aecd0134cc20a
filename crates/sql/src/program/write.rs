//! Lays out a write, and offers one that names a single row to that row's owner.

use std::sync::Arc;

use lg_catalog::{Event, Table};
use lg_query::Namespace;
use lg_query::plan::{self, OnConflict, Plan, Write, expr};
use lg_types::Result;
use lg_value::{Action, ChangePlan, Conflict, Constraint, Context, Expr, Inputs, Kind, Update, Value};

use super::lay::{Laid, Layer, whole_row, with_read};
use super::{Body, Columns, Insert, Modify, Pipeline, Program, Step, Stored, Writing, asks_session};
use crate::call;

/// The owner weighs only values of no fixed size.
const MAX_STEPS_AT_OWNER: usize = 4096;

pub(super) fn exprs_of(update: &Update) -> impl Iterator<Item = &Expr> {
    update.set.iter().map(|(_, value)| value).chain(&update.filter)
}

/// Whether setting these columns moves the row or one of its index entries, or gives it another parent.
pub(super) fn moves_keys(table: &Table, set: &[(usize, Expr)]) -> bool {
    let referring = table.foreign_keys.iter().flat_map(|key| &key.columns);
    let indexed = table.indexes.iter().flat_map(|index| index.columns_read());
    let mut keyed = table.key.iter().chain(referring).copied().chain(indexed);
    keyed.any(|keyed| set.iter().any(|(column, _)| *column == keyed))
}

fn makes_keys(table: &Table, rows: &[Vec<Expr>]) -> bool {
    let is_drawn =
        |value: &Expr| !value.is_stable() && !value.any(&mut |part| matches!(part.kind, Kind::Column(_)));
    rows.iter().all(|row| table.key.iter().any(|&column| is_drawn(&row[column])))
}

impl Program {
    /// Whether it is an `INSERT .. VALUES` that reads nothing, and so can run together with others.
    pub fn inserts_values(&self) -> bool {
        let is_plain = |insert: &Insert| insert.source.is_unit() && insert.on_conflict.is_none();
        self.closed().is_some_and(|own| own.may_owe_leases())
            && self.stages.is_empty()
            && matches!(&self.body, Body::Insert(insert) if is_plain(insert))
    }
}

impl Layer<'_> {
    pub(super) fn write(&self, write: Write, input: Plan, returning: Option<Vec<Expr>>) -> Result<Body> {
        let Write { table, action, constraints, generated, indexes, triggers } = write;
        let writing = |row: &[_]| -> Result<Writing> {
            let returning = returning.as_ref().map(|exprs| expr::all_positioned(exprs, row)).transpose()?;
            Ok(Writing {
                stored: Stored::new(&table),
                constraints,
                generated,
                indexes,
                triggers,
                returning,
                at_owner: None,
                by_unique: None,
                makes_keys: false,
            })
        };
        let mut set = match action {
            plan::Action::Update(set) => Some(set),
            plan::Action::Delete => None,
            plan::Action::Merge { target, lock, choice, steps } => {
                let outputs = returning.as_deref().unwrap_or_default();
                let (Laid { pipeline: source, row }, merge) =
                    self.merge(input, (Stored::new(&table), &target, lock), (choice, steps), outputs)?;
                return Ok(Body::Modify(Box::new(Modify {
                    writing: writing(&row)?,
                    source,
                    set: None,
                    merge: Some(merge.into()),
                })));
            }
            plan::Action::Insert { mut rows, on_conflict, columns } => {
                let Laid { pipeline, row } = self.lay(input, &with_read(&[], rows.iter().flatten()))?;
                for value in rows.iter_mut().flatten().filter(|_| !row.is_empty()) {
                    *value = expr::positioned(value, &row)?;
                }
                let mut writing = writing(&whole_row(&table, &columns))?;
                writing.makes_keys = makes_keys(&table, &rows) && writing.triggers.is_none();
                let source = Arc::new(pipeline);
                let mut insert = Box::new(Insert { writing, source, rows, on_conflict });
                insert.writing.by_unique = insert.to_upsert();
                return Ok(Body::Insert(insert));
            }
        };
        let read = set.iter().flatten().map(|(_, value)| value).chain(returning.iter().flatten());
        let search = self.unique_search(&input)?;
        let Laid { pipeline: mut source, row } = self.lay(input, &with_read(&[], read))?;
        for (_, value) in set.iter_mut().flatten() {
            *value = expr::positioned(value, &row)?;
        }
        let mut writing = writing(&row)?;
        if let Some((triggers, set)) = writing.triggers.as_ref().zip(set.as_mut())
            && writing.generated.is_empty()
            && let Some(folded) = triggers.folded_into(set)
        {
            (*set, writing.triggers) = (folded, None);
        }
        if let (Some(set), Some(Step::Lock(lock))) = (&set, source.steps.last_mut()) {
            lock.targets[0].new_keys = writing.new_keys(set);
        }
        if let (Some(search), Some(set), true) = (search, &set, row.len() == table.columns.len()) {
            writing.by_unique = search.for_update(&writing, set);
        }
        Ok(Body::Modify(Box::new(Modify { writing, source, set, merge: None })))
    }
}

impl Insert {
    /// Inserts rows that are handed to it, with values for the named columns or for all. Also returns those columns.
    pub fn of_given(namespace: Namespace, table: &Arc<Table>, names: &[String]) -> Result<(Insert, Columns)> {
        let (columns, row) = namespace.given_row(table, names, true)?;
        let mut insert = Insert::of_row(namespace, table, row)?;
        insert.writing.triggers = namespace.triggers(table, &[Event::Insert], |_| false)?;
        Ok((insert, columns))
    }

    /// Of values that have the types of all its columns.
    pub fn of_whole_rows(namespace: Namespace, table: &Arc<Table>) -> Result<Insert> {
        Insert::of_row(namespace, table, namespace.given_row(table, &[], false)?.1)
    }

    fn of_row(namespace: Namespace, table: &Arc<Table>, row: Vec<Expr>) -> Result<Insert> {
        let (writing, source) = (Writing::of(namespace, table)?, Arc::new(Pipeline::unit()));
        Ok(Insert { writing, source, rows: vec![row], on_conflict: None })
    }

    fn action_at_owner(&self) -> Option<Action> {
        let table = &self.writing.stored.table;
        let [row] = &self.rows[..] else { return None };
        if !self.source.is_unit()
            || !table.indexes.is_empty()
            || !table.foreign_keys.is_empty()
            // If a dump has made it, only sessions know of that option.
            || table.require_lease && table.primary_key.is_none()
            || row.iter().any(call::needs_transaction)
        {
            return None;
        }
        Some(Action::Insert(match &self.on_conflict {
            None => Conflict::Fail { constraint: table.key_name().into(), columns: table.names(&table.key) },
            Some(OnConflict { update: None, .. }) => Conflict::Nothing,
            Some(OnConflict { update: Some(update), .. }) if moves_keys(table, &update.set) => return None,
            Some(OnConflict { update: Some(update), .. }) => Conflict::Update(update.clone()),
        }))
    }
}

impl Modify {
    pub(super) fn action_at_owner(&self) -> Option<Action> {
        let (lookup, lock) = self.source.locked_lookup().filter(|(lookup, _)| lookup.access.is_one_row())?;
        let (table, filter) = (&lookup.stored.table, lookup.filter.clone());
        match &self.set {
            Some(set) => {
                (!moves_keys(table, set)).then(|| Action::Update(Update { filter, set: set.clone() }))
            }
            // Rows may refer to it.
            None if lock.mode == lg_types::Mode::Total => None,
            None => table.indexes.is_empty().then_some(Action::Delete { filter }),
        }
    }
}

impl Body {
    pub(super) fn offer_to_owner(&mut self) {
        match self {
            Body::Select(_) => {}
            Body::Insert(insert) => insert.writing.offer(insert.action_at_owner()),
            Body::Modify(modify) => modify.writing.offer(modify.action_at_owner()),
        }
    }
}

impl Writing {
    /// For whole new rows. It has no triggers.
    pub fn of(namespace: Namespace, table: &Arc<Table>) -> Result<Writing> {
        Ok(Writing {
            stored: Stored::new(table),
            constraints: namespace.constraints(table)?,
            generated: namespace.generated(table)?,
            indexes: namespace.indexes(table)?,
            triggers: None,
            returning: None,
            at_owner: None,
            by_unique: None,
            makes_keys: false,
        })
    }

    /// The part of `set` that is about [`Table::referable_columns`], with the generated ones spelt out.
    pub fn new_keys(&self, set: &[(usize, Expr)]) -> Vec<(usize, Expr)> {
        let find = |all: &[(usize, Expr)], at| Some(all.iter().find(|(own, _)| *own == at)?.1.clone());
        let new_value = |column| {
            let (given, mut generated) = (find(set, column)?, find(&self.generated, column));
            generated.iter_mut().for_each(|value| expr::substitute(value, |input| find(set, input)));
            Some((column, generated.unwrap_or(given)))
        };
        self.stored.table.referable_columns().into_iter().filter_map(new_value).collect()
    }

    /// Completes a new row, once its other columns have their values. Nothing may read it before.
    pub fn generate(
        &self,
        row: &mut [Value],
        is_written: impl Fn(usize) -> bool,
        session: &Context,
    ) -> Result<()> {
        for (position, value) in &self.generated {
            // A backup may have brought one that is not immutable, which follows no session.
            let context = match value.may_abbreviate_zone() && value.is_immutable() {
                true if self.triggers.is_none()
                    && !expr::ids([value]).into_iter().chain([*position]).any(&is_written) =>
                {
                    continue;
                }
                true => session,
                false => &Context::default(),
            };
            row[*position] = value.eval(&Inputs { row, params: &[], context })?;
        }
        Ok(())
    }

    /// As [`Triggers::go_by_rows`](plan::Triggers::go_by_rows).
    pub fn goes_by_rows(&self) -> bool {
        self.triggers.as_ref().is_some_and(|own| own.go_by_rows())
    }

    /// Whether `RETURNING` may read the row's own write, and so must follow it.
    pub fn returns_late(&self) -> bool {
        self.returning.iter().flatten().any(expr::calls_volatile_routine)
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.checks()
            .chain(self.generated.iter().map(|(_, value)| value))
            .chain(self.indexes.iter().flat_map(|index| index.exprs()))
            .chain(self.returning.iter().flatten())
    }

    fn checks(&self) -> impl Iterator<Item = &Expr> {
        self.constraints.iter().filter_map(|constraint| match constraint {
            Constraint::Check { condition, .. } => Some(condition),
            Constraint::NotNull { .. } => None,
        })
    }

    fn offer(&mut self, action: Option<Action>) {
        let plan = |action| self.plan_at_owner(action, self.returning.clone().unwrap_or_default());
        self.at_owner = action.and_then(plan).map(Into::into);
    }

    /// `None` if it generates a column or fires a trigger, if its commit must empty the table,
    /// or if one of its expressions needs the session or could hold up the owner's thread.
    pub(super) fn plan_at_owner(&self, action: Action, returning: Vec<Expr>) -> Option<ChangePlan> {
        // Every field is named, so that whoever gives writes a new duty must say whether a one-row plan can do it.
        let Writing {
            stored,
            constraints,
            generated,
            triggers,
            indexes: _,
            returning: _,
            at_owner: _,
            by_unique: _,
            makes_keys: _,
        } = self;
        let own: Vec<_> = match &action {
            Action::Update(update) | Action::Guess(update) | Action::Insert(Conflict::Update(update)) => {
                exprs_of(update).collect()
            }
            Action::Delete { filter } => filter.iter().collect(),
            Action::Insert(_) => Vec::new(),
        };
        let mut steps = 0..MAX_STEPS_AT_OWNER;
        let mut is_too_long = |expr: &Expr| expr.any(&mut |_| steps.next().is_none());
        let is_unfit = |expr: &Expr| is_too_long(expr) || !expr.is_proportional() || asks_session(expr);
        let only_inserts =
            matches!(&action, Action::Insert(conflict) if !matches!(conflict, Conflict::Update(_)));
        if !generated.is_empty()
            || !only_inserts && !stored.table.publications.is_empty() && !stored.table.has_replica_identity()
            || matches!(action, Action::Delete { .. }) && stored.table.publishes_deleted_rows()
            || triggers.is_some()
            || stored.table.on_commit != Default::default()
            || own.into_iter().chain(self.checks()).chain(&returning).any(is_unfit)
        {
            return None;
        }
        let (table, constraints) = (stored.table.name.to_string(), constraints.clone());
        Some(ChangePlan { table, action, constraints, returning, releases: false })
    }
}
