//! Triggers, which belong to their table (journal/triggers.md).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Definition, Oid, Part, Table, Timing};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trigger {
    pub oid: Oid,
    pub name: String,
    pub function: Oid,
    pub rule: TriggerRule,
    /// The list of `UPDATE OF`.
    pub columns: Vec<usize>,
    /// `WHEN`. Each of its columns follows `old.` or `new.`.
    pub condition: Option<Definition>,
    pub switch: Switch,
}

/// All of a trigger's definition that names no object.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TriggerRule {
    pub is_before: bool,
    pub events: BTreeSet<Event>,
    pub is_for_rows: bool,
    /// The names of its transition tables.
    pub old_table: Option<String>,
    pub new_table: Option<String>,
    /// If it is a constraint trigger.
    pub timing: Option<Timing>,
    pub arguments: Vec<String>,
}

/// In the order in which PostgreSQL prints them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Event {
    Insert,
    Delete,
    Update,
    Truncate,
}

/// What `ENABLE` or `DISABLE TRIGGER` has said last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Switch {
    Enabled,
    Disabled,
    /// No session is a replica's, so it never fires.
    Replica,
    Always,
}

impl Event {
    pub const ALL: [Event; 4] = [Event::Insert, Event::Delete, Event::Update, Event::Truncate];

    pub fn word(self) -> &'static str {
        ["INSERT", "DELETE", "UPDATE", "TRUNCATE"][self as usize]
    }
}

impl Switch {
    pub const ALL: [Switch; 4] = [Switch::Enabled, Switch::Disabled, Switch::Replica, Switch::Always];

    /// As `ALTER TABLE` has them.
    pub fn words(self) -> &'static str {
        ["enable trigger", "disable trigger", "enable replica trigger", "enable always trigger"]
            [self as usize]
    }
}

impl TriggerRule {
    pub fn when(&self) -> &'static str {
        if self.is_before { "BEFORE" } else { "AFTER" }
    }

    pub fn level(&self) -> &'static str {
        if self.is_for_rows { "ROW" } else { "STATEMENT" }
    }

    pub fn has_transition_tables(&self) -> bool {
        self.old_table.is_some() || self.new_table.is_some()
    }
}

impl Trigger {
    /// An update `sets` some columns.
    pub fn fires_on(&self, event: Event, sets: impl Fn(usize) -> bool) -> bool {
        matches!(self.switch, Switch::Enabled | Switch::Always)
            && self.rule.events.contains(&event)
            && (event != Event::Update || self.columns.is_empty() || self.columns.iter().any(|&at| sets(at)))
    }

    /// The positions of the columns that it lists or tests.
    pub fn columns_named(&self) -> impl Iterator<Item = usize> {
        let parts = self.condition.iter().flat_map(|own| &own.parts);
        let tested = parts.filter_map(|part| if let Part::Column(at) = part { Some(*at) } else { None });
        self.columns.iter().copied().chain(tested)
    }

    pub(crate) fn needs(&self) -> impl Iterator<Item = Oid> {
        self.condition.iter().flat_map(Definition::objects).chain([self.function])
    }

    /// Whether it still has all that it names.
    pub fn is_whole(&self, table: &Table, catalog: &Catalog) -> bool {
        self.needs().all(|oid| catalog.entry_with(oid).is_some())
            && self.columns_named().all(|at| !table.columns[at].hidden)
    }
}

impl Table {
    /// With their numbers.
    pub fn constraint_triggers(&self) -> impl Iterator<Item = (Oid, &str)> {
        self.triggers.iter().filter(|own| own.rule.timing.is_some()).map(|own| (own.oid, &*own.name))
    }

    /// Its place among [`Table::triggers`].
    pub fn trigger_named(&self, name: &str) -> lg_types::Result<usize> {
        self.triggers.iter().position(|own| own.name == name).ok_or_else(|| {
            lg_types::error!(
                UNDEFINED_OBJECT,
                "trigger \"{name}\" for table \"{}\" does not exist",
                self.name
            )
        })
    }
}

impl Catalog {
    pub fn trigger(&self, oid: Oid) -> Option<(&Table, &Trigger)> {
        let table = self.entry_with(oid)?.table()?;
        Some((table, table.triggers.iter().find(|own| own.oid == oid)?))
    }
}
