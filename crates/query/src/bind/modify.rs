//! `UPDATE` and `DELETE`, and what they share with `INSERT`.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{Event, Identity, Privilege, Table};
use lg_syntax::ast;
use lg_types::{Error, Result, SqlState, error};
use lg_value::{Expr, Kind, Type};

use super::select::{Output, Source};
use super::{Binder, Clause, Namespace, Relation, steps};
use crate::Effect;
use crate::plan::{Action, Column, Ids, Locked, Op, Plan, RowLock, SortKey, Write, expr};

impl<'a> Namespace<'a> {
    /// `pg_catalog` is searched first, so a user's relation with such a name needs its schema.
    pub fn is_system_table(self, name: &ast::Name) -> bool {
        name.bare().is_some_and(|name| self.system.table(None, name).is_some())
    }

    pub fn table_to_write(self, written: &ast::Name) -> Result<&'a Arc<Table>> {
        let catalog = self.catalog;
        let name = &written.relation(catalog).map_err(|cause| match cause.state {
            SqlState::INVALID_SCHEMA_NAME => lg_catalog::no_such_relation(&written.to_string()),
            _ => cause,
        })?;
        match catalog.table(name) {
            _ if self.is_system_table(written) => {
                Err(Error::unsupported("writing or locking a system table"))
            }
            Err(_) if catalog.view(name).is_some() => {
                Err(Error::unsupported("writing or locking through a view"))
            }
            Err(_) if catalog.has_relation(name) => {
                Err(error!(WRONG_OBJECT_TYPE, "\"{name}\" is not a table"))
            }
            found => found.and_then(|table| table.check_is_plain().map(|()| table)),
        }
    }
}

/// From version 18, PostgreSQL's `RETURNING` knows the rows `old` and `new`.
fn name_old_and_new(cause: Error) -> Error {
    let is_missing = [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN].contains(&cause.state);
    match ["\"old\"", "\"new\""].iter().find(|name| is_missing && cause.message.contains(*name)) {
        Some(name) => Error::unsupported(format_args!("the row {name} in RETURNING")),
        None => cause,
    }
}

impl Binder<'_> {
    pub(super) fn modify(&mut self, modify: &ast::Modify) -> Result<Relation> {
        let privilege = if modify.set.is_some() { Privilege::Update } else { Privilege::Delete };
        let table = self.target_table(&modify.table.name, privilege)?;
        self.in_level(|binder| {
            let alias = modify.table.alias.as_ref().unwrap_or(&table.name.local);
            let (mut plan, columns) = binder.joined_to_target(&table, alias, &modify.from)?;
            let (own, scan) = (columns.iter().map(|column| column.id).collect(), columns[0].expr());
            if plan.any_expr(|expr| expr::reads(expr, &own)) {
                return Err(error!(
                    INVALID_COLUMN_REFERENCE,
                    "invalid reference to FROM-clause entry for table \"{alias}\""
                ));
            }
            if let Some(filter) = &modify.filter {
                let conditions = binder.conditions(filter, Clause::Scalar("WHERE"))?;
                plan = binder.attach_subqueries(plan).filter(conditions);
            }
            let mut set = modify.set.as_ref().map(|set| binder.assignments(&table, set)).transpose()?;
            let sets = |column| set.iter().flatten().any(|(own, _)| *own == column);
            let triggers = binder.triggers(
                &table,
                &[if set.is_some() { Event::Update } else { Event::Delete }],
                sets,
            )?;
            let may_set_any = set.is_some() && triggers.as_ref().is_some_and(|own| own.may_change_rows());
            let changes = |column| may_set_any || sets(column);
            let constraints = if set.is_some() { binder.constraints(&table, changes)? } else { Vec::new() };
            let generated = binder.generated(&table, changes)?;
            plan = binder.attach_subqueries(plan);
            // They are computed in the order of the columns.
            let values =
                BTreeMap::from_iter(set.iter_mut().flatten().map(|(column, value)| (*column, value)));
            binder.name_missed_settings(&plan, values.into_values());
            let lock = if set.is_some() {
                RowLock::TO_WRITE
            } else {
                RowLock::to_delete(&table, binder.namespace().catalog)
            };
            let write = Write {
                table: table.clone(),
                action: set.map_or(Action::Delete, Action::Update),
                constraints,
                generated,
                triggers,
                indexes: binder.namespace().indexes(&table)?,
            };
            let plan = plan.then(Op::Lock(vec![Locked { scan, lock }]));
            binder.returning(plan.then(Op::Write(Box::new(write))), &modify.returning, &table, &own)
        })
    }

    /// The stored table that a statement writes or locks. A `WITH` query of the same name does not hide it.
    pub(super) fn target_table(&mut self, name: &ast::Name, privilege: Privilege) -> Result<Arc<Table>> {
        let table = self.namespace().table_to_write(name)?;
        self.weigh(|scales| scales.write(table))?;
        self.privileges.push((table.name.clone(), privilege));
        Ok(table.clone())
    }

    /// The list of `SET`.
    pub(super) fn assignments(
        &mut self,
        table: &Table,
        list: &[ast::Assignment],
    ) -> Result<Vec<(usize, Expr)>> {
        let mut set = Vec::new();
        for ast::Assignment { column: name, value } in list {
            let position = table.position(name)?;
            if set.iter().any(|(other, _)| *other == position) {
                return Err(error!(SYNTAX_ERROR, "multiple assignments to same column \"{name}\""));
            }
            self.require(Privilege::Update, (table.oid, position));
            let column = &table.columns[position];
            let value = match value {
                ast::Expr::Default => self.default(table, position)?,
                _ if column.identity == Some(Identity::Always) || column.generated.is_some() => {
                    return Err(error!(GENERATED_ALWAYS, "column \"{name}\" can only be updated to DEFAULT"));
                }
                _ => self.in_clause(Clause::Scalar("UPDATE"), |binder| lg_bind::bind(binder, value))?,
            };
            set.push((position, value));
        }
        for (position, column) in table.visible().filter(|(_, own)| own.generated.is_some()) {
            if set.iter().any(|own| column.follows(own.0)) && set.iter().all(|own| own.0 != position) {
                set.push((position, expr::null(column.ty.clone())));
            }
        }
        // Only now, so that one parameter in two columns must suit both.
        set.into_iter()
            .map(|(position, value)| Ok((position, self.assign(table, position, value)?)))
            .collect()
    }

    /// Completes a write to `table`. Its role must also be allowed to read the table if it reads the `own` columns.
    pub(super) fn returning(
        &mut self,
        mut write: Plan,
        list: &[ast::Output],
        table: &Table,
        own: &Ids,
    ) -> Result<Relation> {
        let only_adds = |action: &Action| match action {
            Action::Insert { on_conflict, .. } => on_conflict.as_ref().is_none_or(|own| own.update.is_none()),
            _ => false,
        };
        self.level().changed =
            matches!(&write.op, Op::Write(own) if !only_adds(&own.action)).then_some(table.oid);
        self.level().clause = Clause::Scalar("RETURNING");
        let mut bind = || {
            let bound = self.outputs(list)?.into_iter().map(|Output { name, source }| match source {
                Source::Written(written) => Ok((name, self.typed(written)?)),
                Source::Field(expr) => Ok((name, expr)),
            });
            bound.collect::<Result<Vec<_>>>()
        };
        let mut outputs = bind().map_err(name_old_and_new)?;
        if outputs.is_empty() && !list.is_empty() {
            return Err(error!(SYNTAX_ERROR, "RETURNING must have at least one column"));
        }
        self.name_settings_across_write(&mut write, &mut outputs);
        let plan = self.attach_after_write(write, &mut outputs);
        self.name_missed_settings(&plan, outputs.iter_mut().map(|(_, output)| output));
        let written = plan.ops().into_iter().filter(|op| !matches!(op, Op::Lock(_))).flat_map(Op::exprs);
        if written.chain(outputs.iter().map(|(_, expr)| expr)).any(|expr| expr::reads(expr, own)) {
            self.privileges.push((table.name.clone(), Privilege::Select));
        }
        Ok(Relation { plan, outputs })
    }

    /// The subqueries of `RETURNING` run once all rows are written, as joins, which keep no order.
    fn attach_after_write(&mut self, write: Plan, outputs: &mut [(String, Expr)]) -> Plan {
        if self.level().steps.iter().all(|step| step.nested().is_none()) {
            return self.attach_subqueries(write);
        }
        let (later, mut calls) = (steps::adds(&self.level().steps), Vec::new());
        let (mut rest, mut recall) = (outputs.to_vec(), None);
        let by_row = outputs.iter().any(|(_, output)| self.configures_by_row(output));
        self.name_overtaken_settings(rest.iter_mut().map(|(_, output)| output));
        // A row's calls must keep their order, so either all of them move or none does.
        if rest.iter_mut().all(|(_, output)| self.take_calls(output, &later, by_row, &mut calls)) {
            outputs.swap_with_slice(&mut rest);
        } else {
            calls.clear();
            // Later rows will have drawn from sequences by then.
            if let Some([note, again]) =
                outputs.iter().find_map(|(_, expr)| self.system.calls_to_recall_draws(expr))
            {
                let draws = self.names.column("draws", Type::Int8.array());
                calls.push((draws.clone(), Expr::new(Kind::External(note), draws.ty.clone(), Vec::new())));
                recall = Some((again, draws));
            }
        }
        let (numbered, place) = self.number_rows(write.compute(calls), Vec::new(), Vec::new());
        let keys = vec![SortKey { expr: place.expr(), descending: false, nulls_first: false }];
        let recalled = recall.map(|(again, draws)| {
            let call = Expr::new(Kind::External(again), Type::Bool, vec![draws.expr(), place.expr()]);
            (self.names.column("recalled", Type::Bool), call)
        });
        self.attach_subqueries(numbered).then(Op::Sort { keys, keep: None }).compute(Vec::from_iter(recalled))
    }

    /// Moves to `calls` the parts that call the session, so that each follows its own row's write. Says whether it
    /// could: they must read nothing of `later`, and act on no lease.
    ///
    /// If settings change `by_row`, each `set_config` is also left in place. It then refuses if a subquery saw another row's.
    fn take_calls(
        &mut self,
        part: &mut Expr,
        later: &Ids,
        by_row: bool,
        calls: &mut Vec<(Column, Expr)>,
    ) -> bool {
        let is_call = |part: &Expr| matches!(part.kind, Kind::External(id) if id != expr::ONLY_ROW);
        if !part.any(&mut { is_call }) {
            return true;
        } else if !expr::reads(part, later) && self.system.effect_of(part) != Effect::Leases {
            let column = self.names.column("returning", part.ty.clone());
            if !by_row || !self.configures(part) {
                calls.push((column.clone(), std::mem::replace(part, column.expr())));
                return true;
            } else if self.is_set_config(part) && [0, 2].iter().all(|&at| !self.varies(&part.args[at])) {
                calls.push((column.clone(), part.clone()));
                part.args[1] = column.expr();
                return true;
            }
        }
        let branches = matches!(part.kind, Kind::Case | Kind::Switch | Kind::Coalesce | Kind::And | Kind::Or);
        !branches
            && !is_call(part)
            && part.args.iter_mut().all(|argument| self.take_calls(argument, later, by_row, calls))
    }
}
