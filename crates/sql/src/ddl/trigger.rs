//! Makes, changes and drops triggers. Each change raises its table's version, so tablets refuse the plans from before it.

use std::collections::BTreeSet;

use lg_catalog::{
    Catalog, Declared, Entry, Event, FullName, Privilege, Switch, Table, Trigger, no_such_relation,
};
use lg_syntax::ast::{self, CreateTrigger, RoutineKind, RoutineName, TriggerChange};
use lg_types::{Error, Result, SqlState, error};

use super::reach::Reach;
use super::{Editor, check_name};
use crate::resolve::invalid;
use crate::syntax::refuse;

fn taken(name: &str, table: &Table) -> Error {
    error!(DUPLICATE_OBJECT, "trigger \"{name}\" for relation \"{}\" already exists", table.name)
}

impl Editor<'_> {
    pub(super) async fn change_trigger(
        &mut self,
        name: &str,
        on: &ast::Name,
        change: &TriggerChange,
    ) -> Result<&'static str> {
        let (tag, if_exists) = match change {
            TriggerChange::Create(_) => ("CREATE TRIGGER", false),
            TriggerChange::Rename(_) => ("ALTER TRIGGER", false),
            TriggerChange::Drop { if_exists } => ("DROP TRIGGER", *if_exists),
        };
        let Some(on) = self.existing(on, if_exists, no_such_relation)? else { return Ok(tag) };
        if let TriggerChange::Create(_) = change {
            lg_catalog::check_routines_are_active()?;
            refuse([(self.catalog.view(&on).is_some(), "a trigger on a view")])?;
            self.catalog.check_schema(&self.session.role, on.schema, Privilege::Usage)?;
            self.catalog.check_privilege(&self.session.role, &on, Privilege::Usage)?;
        } else if let Ok(Err(absent)) = self.catalog.table(&on).map(|table| table.trigger_named(name)) {
            return self.missing(absent, if_exists).map(|()| tag);
        } else {
            self.check_owner(&on)?;
        }
        let mut table = self.lease_table(&on).await?;
        table.check_is_plain()?;
        match change {
            TriggerChange::Create(create) => self.create_trigger(&mut table, name, create)?,
            TriggerChange::Rename(to) if to != name && table.trigger_named(to).is_ok() => {
                return Err(taken(to, &table));
            }
            TriggerChange::Rename(to) => {
                let place = check_name(to).and_then(|()| table.trigger_named(name))?;
                table.triggers[place].name.clone_from(to)
            }
            TriggerChange::Drop { .. } => table.triggers.retain(|own| own.name != name),
        }
        table.triggers.sort_by(|a, b| a.name.cmp(&b.name));
        self.put_table(&table);
        Ok(tag)
    }

    fn create_trigger(&mut self, table: &mut Table, name: &str, create: &CreateTrigger) -> Result<()> {
        check_name(name).and_then(|()| check_rule(create))?;
        let mut columns = Vec::new();
        for column in &create.columns {
            match table.position(column)? {
                at if columns.contains(&at) => {
                    return Err(error!(DUPLICATE_COLUMN, "column \"{column}\" specified more than once"));
                }
                at => columns.push(at),
            }
        }
        let condition =
            create.condition.as_ref().map(|own| self.resolver()?.trigger_condition(own, table, &create.rule));
        let condition = condition.transpose()?;
        let (kind, parameters) = (RoutineKind::Function, Some(Vec::new()));
        let function = self.routine(&RoutineName { kind, name: create.function.clone(), parameters })?;
        // `COPY` and foreign keys' actions check no rights for what a condition calls.
        let tested = condition.iter().flat_map(|own| own.types_and_functions());
        for own in tested.filter_map(|oid| self.catalog.routine_numbered(oid)).chain([&function]) {
            self.catalog.check_execute(&self.session.role, own)?;
        }
        if function.returns != Declared::Trigger || function.returns_set {
            return Err(invalid(format!("function {} must return type trigger", function.name)));
        }
        let oid = match table.trigger_named(name) {
            Ok(place) if create.or_replace && table.triggers[place].rule.timing.is_none() => {
                table.triggers.remove(place).oid
            }
            Ok(_) => return Err(taken(name, table)),
            Err(_) => self.new_oid(),
        };
        let (name, function, rule) = (name.into(), function.oid, create.rule.clone());
        table.triggers.push(Trigger {
            oid,
            name,
            function,
            rule,
            columns,
            condition,
            switch: Switch::Enabled,
        });
        Ok(())
    }

    /// A plan may have a trigger's body folded into it, and need nothing but its table's version to run.
    pub(super) async fn renew_folded_triggers(&mut self) -> Result<()> {
        let replaced = self.before.changes(&self.catalog).filter_map(|change| change.old?.routine());
        let mut folded = replaced.filter(|own| own.returns == Declared::Trigger).cloned().collect::<Vec<_>>();
        folded.retain(|own| lg_routine::compile(own).is_ok_and(|code| code.assignments().is_some()));
        self.renew_named(&Vec::from_iter(folded.iter().map(|own| own.oid))).await
    }

    /// The tables whose triggers have lost something since `before`.
    pub(super) fn tables_with_broken_triggers(&self, before: &Catalog) -> BTreeSet<FullName> {
        let edited = before.edits(&self.catalog).filter_map(|edit| edit.new);
        let tables = edited.chain(self.catalog.affected_since(before)).filter_map(Entry::table);
        let broken =
            tables.filter(|table| !table.triggers.iter().all(|own| own.is_whole(table, &self.catalog)));
        broken.map(|table| table.name.clone()).collect()
    }

    /// For `TRUNCATE`, which has changed nothing yet. Its `AFTER` triggers wait for the statement's end.
    pub(super) async fn fire_for_truncate(&mut self, names: &[FullName]) -> Result<()> {
        let mut all = Vec::new();
        for name in names {
            self.catalog.check_privilege(&self.session.role, name, Privilege::Truncate)?;
            let Ok(table) = self.catalog.table(name) else { continue };
            all.extend(self.viewer().namespace().triggers(table, &[Event::Truncate], |_| false)?);
        }
        // They must see all the rows that go.
        for name in names.iter().filter(|_| !all.is_empty()) {
            let table = self.lease_rows(name, Reach::Leases, false).await?;
            self.session.txn.bar_readers(table.id).await?;
        }
        for triggers in &all {
            self.executor().before_write(triggers, None).await?;
        }
        for triggers in &all {
            self.executor().after_write(triggers).await?;
        }
        if let Some(draft) = self.session.transaction.draft.as_ref().filter(|_| !all.is_empty()) {
            // They may have changed definitions.
            (self.base, self.catalog) = (Some(draft.base.clone()), self.session.searched_catalog());
            self.before = self.catalog.clone();
        }
        Ok(())
    }
}

/// A new type would change what a trigger tests.
pub(super) fn check_unused_by_triggers(table: &Table, position: usize) -> Result<()> {
    match table.triggers.iter().find(|own| own.columns_named().any(|at| at == position)) {
        Some(Trigger { name, .. }) => Err(Error::new(
            SqlState::FEATURE_NOT_SUPPORTED,
            "cannot alter type of a column used in a trigger definition",
        )
        .with_detail(format!("The trigger {name} uses {}.", table.columns[position].name))),
        None => Ok(()),
    }
}

fn check_rule(CreateTrigger { rule, columns, .. }: &CreateTrigger) -> Result<()> {
    let (has, has_tables) = (|event| rule.events.contains(&event), rule.has_transition_tables());
    refuse([(has(Event::Truncate) && rule.is_for_rows, "a TRUNCATE trigger FOR EACH ROW")])?;
    if has_tables && rule.is_before {
        return Err(invalid("transition table name can only be specified for an AFTER trigger".into()));
    }
    refuse([
        (has_tables && has(Event::Truncate), "a TRUNCATE trigger with transition tables"),
        (has_tables && rule.events.len() > 1, "a trigger with transition tables and more than one event"),
        (has_tables && !columns.is_empty(), "a trigger with transition tables and a column list"),
    ])?;
    let flaw = if rule.new_table.is_some() && has(Event::Delete) {
        "NEW TABLE can only be specified for an INSERT or UPDATE trigger"
    } else if rule.old_table.is_some() && has(Event::Insert) {
        "OLD TABLE can only be specified for a DELETE or UPDATE trigger"
    } else if has_tables && rule.old_table == rule.new_table {
        "OLD TABLE name and NEW TABLE name cannot be the same"
    } else {
        return Ok(());
    };
    Err(invalid(flaw.into()))
}
