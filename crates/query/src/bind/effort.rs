//! A short statement may reach long definitions. It is brief only if their text is short too.

use lg_catalog::{Catalog, Column, Definition, Oid, Part, Routine, Table};
use lg_types::{Result, error};

use super::{Binder, Effort, Namespace};

/// Parsing and binding this much takes about a millisecond.
const MAX_BRIEF_BYTES: usize = 4096;

/// Counts text as often as it would be bound. Each method gives up with `None` once that is too much.
pub(super) struct Scales<'a> {
    catalog: &'a Catalog,
    bytes: usize,
}

impl Scales<'_> {
    fn text(&mut self, text: &str) -> Option<()> {
        // Even an empty one counts, so that a circle of definitions ends.
        self.bytes += 8 + text.len();
        (self.bytes <= MAX_BRIEF_BYTES).then_some(())
    }

    fn definitions<'d>(&mut self, all: impl IntoIterator<Item = &'d Definition>) -> Option<()> {
        all.into_iter().flat_map(|own| &own.parts).try_for_each(|part| match part {
            Part::Text(text) => self.text(text),
            Part::Routine(oid) => self.routine(self.catalog.routine_numbered(*oid)?),
            Part::Type(oid) => self.domain(Some(*oid)),
            _ => Some(()),
        })
    }

    pub(super) fn routine(&mut self, routine: &Routine) -> Option<()> {
        self.text(&routine.body)?;
        self.definitions(routine.parameters.iter().flat_map(|own| &own.default))
    }

    pub(super) fn domain(&mut self, domain: Option<Oid>) -> Option<()> {
        self.catalog.domains(domain).try_for_each(|(ty, own)| {
            self.text(&ty.name)?;
            self.definitions(own.checks.iter().map(|check| &check.condition).chain(&own.value.default))
        })
    }

    pub(super) fn indexes(&mut self, table: &Table) -> Option<()> {
        self.definitions(table.indexes.iter().flat_map(|index| index.definitions()))
    }

    pub(super) fn write(&mut self, table: &Table) -> Option<()> {
        for Column { default, generated, domain, .. } in &table.columns {
            self.definitions(default.iter().chain(generated))?;
            self.domain(*domain)?;
        }
        for trigger in &table.triggers {
            self.definitions(&trigger.condition)?;
            if trigger.rule.is_before && trigger.rule.is_for_rows {
                self.routine(self.catalog.routine_numbered(trigger.function)?)?;
            }
        }
        self.definitions(table.checks.iter().map(|check| &check.condition))?;
        self.indexes(table)
    }
}

impl Namespace<'_> {
    /// Whether all that a write to `table` needs can be bound on a thread that others depend on.
    pub fn binds_briefly(self, table: &Table) -> bool {
        Scales { catalog: self.catalog, bytes: 0 }.write(table).is_some()
    }
}

impl Binder<'_> {
    /// Call before binding the definitions that `what` puts on the scales.
    pub(super) fn weigh(&mut self, what: impl FnOnce(&mut Scales) -> Option<()>) -> Result<()> {
        if self.effort == Effort::Full {
            return Ok(());
        }
        let mut scales = Scales { catalog: self.catalog, bytes: self.weight };
        let fits = what(&mut scales).is_some() && scales.bytes <= MAX_BRIEF_BYTES;
        self.weight = scales.bytes;
        fits.then_some(()).ok_or_else(|| error!(STATEMENT_TOO_COMPLEX, "a definition may take long to bind"))
    }
}
