//! The triggers that a write fires, and the transition tables that their functions read.

use std::sync::Arc;

use lg_catalog::{Column, Event, Part, Routine, Table, Trigger};
use lg_syntax::ast;
use lg_types::Result;
use lg_value::{Expr, Fields, Type};

use super::{Binder, Namespace, refuse};
use crate::plan::{BoundTrigger, Rooted, Triggers, expr};

/// The clause that sees the rows `old` and `new`.
pub const IN_TRIGGER: &str = "trigger WHEN conditions";

/// A variable whose name ends so is a transition table, as an array of rows. No text has an empty name.
pub const TRANSITION_TABLE: &str = "";

impl Namespace<'_> {
    /// For a write that may cause these `events`, and whose updates name the columns that pass `names`.
    pub fn triggers(
        self,
        table: &Arc<Table>,
        events: &[Event],
        names: impl Fn(usize) -> bool,
    ) -> Result<Option<Arc<Triggers>>> {
        // As in PostgreSQL, a `BEFORE` trigger may change any input of a generated column, even if it does not fire.
        let may_set_any = |own: &Trigger| {
            own.rule.is_before && own.rule.is_for_rows && own.rule.events.contains(&Event::Update)
        };
        let is_generated_anew = |column: &Column| {
            column.generated.is_some() && table.triggers.iter().any(may_set_any)
                || (0..table.columns.len()).any(|input| column.follows(input) && names(input))
        };
        let (sets, mut all) = (|at| names(at) || is_generated_anew(&table.columns[at]), Vec::new());
        for trigger in &table.triggers {
            for &event in events.iter().filter(|&&event| trigger.fires_on(event, sets)) {
                all.push(self.trigger(table, trigger, event)?);
            }
        }
        Ok((!all.is_empty()).then(|| {
            let fields = Fields::named(table.visible().map(|(_, own)| (own.name.clone(), own.ty.clone())));
            let assigned =
                all.iter().flat_map(|own: &BoundTrigger| &own.assignments).flatten().map(|own| &own.1);
            let may_be_slow = Expr::are_slow(assigned.chain(all.iter().flat_map(|own| &own.condition)));
            Arc::new(Triggers {
                may_be_slow,
                table: table.clone(),
                row_type: Type::Record(fields),
                events: events.into(),
                all,
            })
        }))
    }

    fn trigger(self, table: &Table, trigger: &Trigger, event: Event) -> Result<BoundTrigger> {
        let mut binder = Binder::new(self);
        let condition = trigger.condition.as_ref().map(|definition| {
            let written = lg_syntax::expression(&definition.sql_in(self.catalog, Some(table)))?;
            let bound = binder.over_row(Some(table), IN_TRIGGER, |own| lg_bind::bind(own, &written))?;
            binder.typer.condition(bound, "WHEN")
        });
        let condition = condition.transpose()?;
        let sets_row = trigger.rule.is_before && trigger.rule.is_for_rows && event != Event::Delete;
        let function = self.catalog.routine_numbered(trigger.function).filter(|_| sets_row);
        let assignments = function.and_then(|function| binder.assignments_of(function, table));
        Ok(BoundTrigger { trigger: trigger.clone(), event, condition, assignments })
    }
}

impl Binder<'_> {
    /// As [`Namespace::triggers`]. The writer must be allowed the functions that their conditions call.
    pub(super) fn triggers(
        &mut self,
        table: &Arc<Table>,
        events: &[Event],
        sets: impl Fn(usize) -> bool,
    ) -> Result<Option<Arc<Triggers>>> {
        let triggers = self.namespace().triggers(table, events, sets)?;
        let conditions = triggers.iter().flat_map(|own| &own.all).flat_map(|own| &own.trigger.condition);
        for part in conditions.flat_map(|own| &own.parts) {
            if let Part::Routine(oid) = part {
                self.routines.called.push((None, *oid));
            }
        }
        Ok(triggers)
    }

    /// `None` leaves the function to the session, which also reports whatever is wrong with it.
    fn assignments_of(&mut self, function: &Routine, table: &Table) -> Option<Vec<(usize, Expr)>> {
        if function.traits.settings.keys().any(|name| name != "search_path") {
            return None;
        }
        self.routines.are_hidden = true;
        let mut all = Vec::new();
        for (field, written) in lg_routine::compile(function).ok()?.assignments()? {
            let position =
                table.position(&field).ok().filter(|_| self.system.may_name(self.catalog, &written))?;
            let value = self.over_row(Some(table), IN_TRIGGER, |own| lg_bind::bind(own, &written)).ok()?;
            all.push((position, table.columns[position].assign(&mut self.typer, value).ok()?));
        }
        // Such values are the same for every role and search path, and whatever becomes of other functions.
        let is_closed = self.routines.called.is_empty() && !all.iter().any(|own| expr::needs_gateway(&own.1));
        is_closed.then_some(all)
    }

    pub(super) fn transition_table(&mut self, name: &ast::Name) -> Result<Option<(Vec<String>, Rooted)>> {
        let variables = self.catalog.search.variables.as_ref().filter(|_| self.within.is_none());
        let is_named =
            |own: &Vec<String>| *own == [&name.name, TRANSITION_TABLE] && name.qualifier.is_empty();
        let Some(place) = variables.and_then(|own| own.names.iter().position(is_named)) else {
            return Ok(None);
        };
        refuse([(self.typer.params.len() <= place, "a transition table in a definition")])?;
        let query = lg_syntax::query(&format!("SELECT * FROM unnest(${})", place + 1))?;
        self.seeing(Vec::new(), |binder| binder.settled_query(&query)).map(Some)
    }
}
