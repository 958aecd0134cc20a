//! A stored call is kept as a name, and is bound anew at each use. So no change to the catalog may lead it to another
//! function, to other fields of that one's rows, or to other values than an index holds (journal/stored-calls.md).

mod aliases;

use std::collections::BTreeSet;

use lg_catalog::{Catalog, Column, Definition, Entry, Oid, Part, Search, Table};
use lg_query::plan::expr;
use lg_query::{IN_TRIGGER, UsedField};
use lg_types::{Error, Result, error};
use lg_value::typing::Typer;
use lg_value::{Expr, Type};

pub use self::aliases::with_old_names;
use crate::system::Vocabulary;

/// What a definition is for.
#[derive(Clone, Copy, PartialEq)]
enum Use {
    Query,
    Default,
    Trigger,
    Check,
    /// Rows or index entries hold its values.
    Stored,
}

/// What a definition comes to in one catalog.
#[derive(Default, PartialEq)]
struct Meaning {
    /// In the order of its text.
    routines: Vec<Oid>,
    /// These two are a query's.
    fields: Vec<UsedField>,
    columns: Vec<Type>,
    /// Unless it needs the session.
    value: Option<Expr>,
}

/// Call after any edit. Only the definitions of entries that pass `counts` are tested.
pub fn check_calls(before: &Catalog, after: &Catalog, counts: impl Fn(&Entry) -> bool) -> Result<()> {
    if !after.has_routines() {
        return Ok(());
    }
    for entry in
        touched(before, after).into_iter().filter_map(|oid| after.entry(oid)).filter(|own| counts(own))
    {
        let old = before.entry(entry.oid());
        let earlier = old.map(calling).unwrap_or_default();
        for own @ (definition, purpose) in calling(entry) {
            let now = meaning(after, entry, own);
            let was = old.filter(|_| earlier.contains(&own)).map(|old| (old, meaning(before, old, own)));
            let holds = match (&was, &now) {
                (Some((old, Ok(was))), Ok(now)) => {
                    now.follows(was, definition, purpose, has_same_row(old, entry))
                }
                // One that is broken already must not block its repair.
                (Some((_, was)), _) => was.is_err(),
                (None, Ok(now)) if now.routines == named(definition) => true,
                (None, _) => !meets_namesakes(definition, before, after),
            };
            if !holds {
                let used = was.and_then(|own| own.1.ok()).unwrap_or_default().fields;
                return Err(refusal(entry, &used, now.err(), after));
            }
        }
    }
    Ok(())
}

/// `entry` has `used` these fields, and would fail with `cause`.
fn refusal(entry: &Entry, used: &[UsedField], cause: Option<Error>, after: &Catalog) -> Error {
    let user = format!("{} \"{}\"", entry.kind(), entry.name());
    let is_dropped = |&(relation, at): &UsedField| after.columns(relation).iter().all(|own| own.0 != at);
    if used.iter().any(is_dropped) {
        return error!(
            DEPENDENT_OBJECTS,
            "cannot drop a column that the {user} takes from a function's rows"
        );
    }
    Error::unsupported(format_args!("changing what a call in the {user} means")).with_detail(match cause {
        Some(cause) => format!("It would fail: {}. Drop what makes that call first.", cause.message),
        None => "It would get another overload, other columns or other values. Drop what makes that call, or rename \
                 the other overload, first.".into(),
    })
}

impl Meaning {
    fn follows(&self, was: &Meaning, definition: &Definition, purpose: Use, has_same_row: bool) -> bool {
        let is_repaired = self.routines == named(definition) && was.routines != self.routines;
        match purpose {
            Use::Stored if has_same_row && was.value.is_some() && was.value != self.value => false,
            Use::Stored | Use::Check if was.value.is_some() && self.value.is_none() => false,
            _ => {
                is_repaired
                    || (&self.routines, &self.fields, &self.columns)
                        == (&was.routines, &was.fields, &was.columns)
            }
        }
    }
}

/// The entries that have changed, and all that may bind otherwise for it.
fn touched(before: &Catalog, after: &Catalog) -> BTreeSet<Oid> {
    let (mut all, mut waiting) = (BTreeSet::new(), Vec::new());
    for change in before.changes(after) {
        all.insert(change.oid);
        // A row type bears on the functions that have it.
        waiting.extend(after.dependents(change.oid).filter_map(Entry::routine).map(|own| own.oid));
        for own in [change.old, change.new].into_iter().flatten().filter_map(Entry::routine) {
            waiting.extend(after.overloads(own.name.schema, &own.name).map(|own| own.oid));
        }
    }
    let mut followed = BTreeSet::new();
    while let Some(oid) = waiting.pop() {
        if followed.insert(oid) {
            let dependents = || after.dependents(oid);
            all.extend(dependents().map(Entry::oid));
            waiting.extend(
                dependents()
                    .filter(|own| own.routine().is_some() || own.user_type().is_some())
                    .map(Entry::oid),
            );
        }
    }
    all
}

fn named(definition: &Definition) -> Vec<Oid> {
    let routine = |part: &Part| if let Part::Routine(oid) = part { Some(*oid) } else { None };
    definition.parts.iter().filter_map(routine).collect()
}

/// For whoever computes `definition` without a session's binding, which would have checked this.
pub fn check_may_compute(catalog: &Catalog, role: &str, definition: &Definition) -> Result<()> {
    let mut called = named(definition).into_iter().filter_map(|oid| catalog.routine_numbered(oid));
    called.try_for_each(|routine| catalog.check_execute(role, routine))
}

/// The conditions that a new value of `column` must pass for its domains.
pub fn domain_checks<'a>(catalog: &'a Catalog, column: &Column) -> impl Iterator<Item = &'a Definition> {
    catalog.domains(column.domain).flat_map(|(_, own)| &own.checks).map(|own| &own.condition)
}

/// A restored definition may be broken as it was. But the cluster's own overloads must not take its calls.
fn meets_namesakes(definition: &Definition, before: &Catalog, after: &Catalog) -> bool {
    let mut called = named(definition).into_iter().filter_map(|oid| after.routine_numbered(oid));
    called.any(|own| before.overloads(own.name.schema, &own.name).any(|other| other.oid != own.oid))
}

/// Its definitions that call a function.
fn calling(entry: &Entry) -> Vec<(&Definition, Use)> {
    let mut all = Vec::from_iter(entry.query().map(|own| (own, Use::Query)));
    let (table, domain) = (entry.table(), entry.user_type().and_then(|own| own.domain()));
    let columns = || table.into_iter().flat_map(|own| &own.columns).chain(domain.map(|own| &own.value));
    let parameters = entry.routine().into_iter().flat_map(|own| &own.parameters);
    let defaults = columns().flat_map(|own| &own.default).chain(parameters.flat_map(|own| &own.default));
    all.extend(defaults.map(|own| (own, Use::Default)));
    let checks = table.map(|own| &own.checks).or(domain.map(|own| &own.checks));
    all.extend(checks.into_iter().flatten().map(|own| (&own.condition, Use::Check)));
    let indexed = table.into_iter().flat_map(|own| &own.indexes).flat_map(|own| own.definitions());
    all.extend(columns().flat_map(|own| &own.generated).chain(indexed).map(|own| (own, Use::Stored)));
    let conditions = table.into_iter().flat_map(|own| &own.triggers).flat_map(|own| &own.condition);
    all.extend(conditions.map(|own| (own, Use::Trigger)));
    all.retain(|(own, _)| !named(own).is_empty());
    all
}

/// Otherwise its values are rightly bound anew.
fn has_same_row(old: &Entry, new: &Entry) -> bool {
    let shape = |table: &Table| {
        Vec::from_iter(table.visible().map(|(at, own)| (at, own.name.clone(), own.ty.clone(), own.collation)))
    };
    old.table().map(|own| shape(own)) == new.table().map(|own| shape(own))
}

/// As by a session in the entry's own database.
pub(super) fn seen_from(catalog: &Catalog, entry: &Entry) -> Catalog {
    let schema = catalog.schema_numbered(entry.place().1);
    let temporary = schema.filter(|own| own.session.is_some()).map(|own| own.oid);
    catalog.searched_by(Search { database: schema.map(|own| own.database), temporary, ..Search::default() })
}

fn meaning(catalog: &Catalog, entry: &Entry, (definition, purpose): (&Definition, Use)) -> Result<Meaning> {
    let catalog = &seen_from(catalog, entry);
    let in_order = |mut calls: Vec<(usize, Oid)>| {
        calls.sort_unstable();
        calls.dedup();
        calls.into_iter().map(|own| own.1).collect()
    };
    if purpose == Use::Query {
        let (columns, notes) =
            lg_query::take_notes(&lg_syntax::query(&definition.sql(catalog))?, catalog, &Vocabulary)?;
        let of_field =
            |&(relation, at): &UsedField| Some(catalog.entry(relation)?.table()?.columns[at].ty.clone());
        let types = columns.into_iter().map(|own| own.1).chain(notes.fields.iter().filter_map(of_field));
        // A whole row follows its table, and an enum may get more labels.
        let follows =
            |ty: &Type| matches!(ty.element().unwrap_or(ty), Type::Record(_)) || ty.enumeration().is_some();
        let columns = types.filter(|ty| !follows(ty)).collect();
        return Ok(Meaning {
            routines: in_order(notes.routines),
            fields: notes.fields,
            columns,
            value: None,
        });
    }
    let of_domain = entry.user_type().and_then(|own| own.domain()).map(|own| own.as_table());
    let table = entry.table().map(|own| &**own).or(of_domain.as_ref()).filter(|_| purpose != Use::Default);
    let (tree, names) =
        (lg_syntax::expression(&definition.sql_in(catalog, table))?, Vocabulary::beside(catalog));
    let clause = match purpose {
        Use::Default => "DEFAULT expressions",
        Use::Trigger => IN_TRIGGER,
        _ => "check constraints",
    };
    let value = Some(names.scalar(&mut Typer::default(), table, &tree, clause)?)
        .filter(|own| !expr::calls_routine(own));
    Ok(Meaning { routines: in_order(names.routines_in(table, &tree, clause)?), value, ..Meaning::default() })
}
