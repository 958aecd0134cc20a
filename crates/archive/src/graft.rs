//! Adds a backup's definitions to a cluster's catalog, as they were stored, since its files fit nothing else.
//!
//! Objects keep their numbers where those are free. One that many share, such as a role or a type, gives way to its namesake.

use std::collections::{BTreeMap, BTreeSet};

use lg_catalog::{
    Access, Catalog, DATABASE, DATABASE_OID, Entry, FIRST_OID, FullName, MAX_NAME_BYTES, Oid, Role, SCHEMA,
    Sequence, Space, Table, UserType, Values,
};
use lg_types::{Error, Result, error};
use lg_value::{Type, Value};
use serde::{Deserialize, Serialize};

use crate::Restore;
use crate::renumber::Renumbering;

/// Advice for a restore into a database that is in use, and has other letters.
pub const OTHER_LOCALE: &str = "What was saved relies on its own locale: restore it into a new cluster, and copy it from there with `pg_dump`";

#[derive(Clone, Serialize, Deserialize)]
pub struct OneTable {
    pub database: Option<String>,
    pub schema: Option<String>,
    pub name: String,
    /// In the same schema.
    pub new_name: String,
}

pub struct Graft {
    /// They still name the backup's storage and counters, which may be in use.
    pub added: Vec<Entry>,
    /// A new cluster's first schema, if the backup has none of that name.
    pub removed: Option<Oid>,
    /// The backup's sequences that give way, each with the cluster's own.
    pub namesakes: Vec<[Sequence; 2]>,
    /// The catalog's from now on, as later numbers are drawn from it.
    pub version: u64,
}

impl Graft {
    /// A single table comes to belong to `role`.
    pub fn plan(saved: &Catalog, present: &Catalog, restore: &Restore, role: &str) -> Result<Graft> {
        // Every cluster has the first database and its schema, so those are only its own once it has changed them
        // or has tables. But the backup's own cluster may have changed them back since.
        let may_replace = restore.only.is_none()
            && present.lasting().tables().next().is_none()
            && (!restore.is_in_place || present.version < saved.version);
        let (mut initial, mut present) = (Catalog::initial(), present.clone());
        initial.put(initial.with_letters(initial.database(DATABASE)?, present.database(DATABASE)?.letters)?);
        saved.databases().try_for_each(|database| database.letters.check_active())?;
        if saved.has_routines()
            || saved.entries().filter_map(Entry::user_type).any(|own| own.fields().is_some())
        {
            lg_catalog::check_routines_are_active()?;
        }
        if restore.only.is_none() {
            saved.check_replication_is_active()?;
        }
        let is_untouched =
            |own: &Entry| may_replace && initial.entry(own.oid()).is_some_and(|first| first.is_like(own));
        let removed = present.schema(DATABASE_OID, SCHEMA).map(|own| own.oid).filter(|&oid| {
            saved.schema(DATABASE_OID, SCHEMA).is_none()
                && present.entry(oid).is_some_and(is_untouched)
                && present.contents(oid).next().is_none()
        });
        removed.into_iter().for_each(|oid| present.remove(oid));
        let present = &present;
        let (own, mut shared) = match &restore.only {
            None => saved
                .entries()
                .cloned()
                .partition(|entry| matches!(entry.place().0, Space::Relations | Space::Routines)),
            Some(only) => only.entries(saved, role)?,
        };
        shared.sort_by_key(|entry| {
            (entry.database().is_none(), entry.schema().is_none(), entry.routine().is_some())
        });
        let domain_checks = BTreeSet::from_iter(present.entries().flat_map(checks_of_domain));
        let (mut numbers, mut version) = (BTreeMap::new(), present.version.max(saved.version));
        let (mut new, mut matched) = (Vec::new(), Vec::new());
        for (entry, is_shared) in
            shared.iter().map(|entry| (entry, true)).chain(own.iter().map(|entry| (entry, false)))
        {
            let (space, within) = entry.place();
            let name = FullName::new(*numbers.get(&within).unwrap_or(&within), entry.name());
            if let Some(other) = find(present, space, &name)
                .or_else(|| same_routine(present, &name, entry, &numbers))
                .filter(|other| is_shared && other.kind() == entry.kind())
            {
                check_may_stand_in(entry, other, restore.is_in_place)?;
                numbers.extend(numbers_of(entry).zip(numbers_of(other)));
                matched.push((entry, other));
                continue;
            }
            let comes_along = matches!(
                entry,
                Entry::Sequence(_) | Entry::UserType(_) | Entry::Extension(_) | Entry::Routine(_)
            );
            if is_shared && restore.only.is_some() && !comes_along {
                return Err(error!(
                    UNDEFINED_OBJECT,
                    "the table needs the {} \"{name}\": create it first",
                    entry.kind()
                ));
            }
            let moves = numbers_of(entry).any(|oid| {
                present.entry_with(oid).is_some()
                    || present.type_numbered(oid - 1).is_some()
                    || domain_checks.contains(&oid)
            });
            for oid in numbers_of(entry).filter(|_| moves) {
                version += 1;
                numbers.insert(oid, FIRST_OID.wrapping_add(version as Oid));
            }
            new.push(entry);
        }
        let have_moved = numbers.iter().any(|(old, new)| old != new);
        let mean_others = match (&restore.only, restore.is_in_place) {
            (None, false) => have_moved,
            (None, true) => new.iter().any(|entry| numbers.contains_key(&entry.oid())),
            (Some(_), is_in_place) => !is_in_place || present.version < saved.version,
        };
        if mean_others {
            own.iter().filter_map(Entry::table).try_for_each(|table| check_holds_no_numbers(table))?;
        }

        let number = &mut |oid| numbers.get(&oid).copied().unwrap_or(oid);
        let mut renumbering = Renumbering { number, refresh: &|ty| present.refreshed(ty) };
        let (mut added, mut namesakes, mut merged) = (Vec::new(), Vec::new(), present.clone());
        for (entry, other) in matched {
            let entry = renumbering.entry(entry.clone());
            if let Some((own, other)) = entry.user_type().zip(other.user_type()) {
                check_means_the_same(own, other)?;
            }
            if let Some((own, other)) = entry.sequence().zip(other.sequence()) {
                namesakes.push([own, other].map(|sequence| Sequence::clone(sequence)));
            }
            let mut relettered = None;
            if let Some((own, other)) = entry.database().zip(other.database())
                && own.letters != other.letters
            {
                let refusal =
                    |cause: Error| Error::new(cause.state, format!("{}. {OTHER_LOCALE}", cause.message));
                relettered = Some(present.with_letters(other, own.letters).map_err(refusal)?.into());
            }
            added.extend((is_untouched(other) && !entry.is_like(other)).then_some(entry).or(relettered));
        }
        for entry in new {
            let entry = added.push_mut(renumbering.entry(entry.clone()));
            check_names_are_free(&merged, entry)?;
            merged.put(entry.clone());
        }
        Ok(Graft { added, removed, namesakes, version })
    }
}

impl OneTable {
    pub fn find(&self, saved: &Catalog) -> Option<Table> {
        let database = saved.database(self.database.as_deref().unwrap_or(DATABASE)).ok()?;
        let schema = saved.schema(database.oid, self.schema.as_deref().unwrap_or(SCHEMA))?;
        Some(Table::clone(saved.table(&FullName::new(schema.oid, &self.name)).ok()?))
    }

    /// The table with its own sequences, and all else that those need.
    fn entries(&self, saved: &Catalog, role: &str) -> Result<(Vec<Entry>, Vec<Entry>)> {
        let OneTable { name, new_name, .. } = self;
        let mut table = self
            .find(saved)
            .ok_or_else(|| error!(UNDEFINED_TABLE, "there was no table \"{name}\" at that moment"))?;
        if table.access.owner.starts_with(Role::UNFINISHED) {
            return Err(error!(
                NOT_IN_PREREQUISITE_STATE,
                "a restore of \"{name}\" had not finished at that moment"
            ));
        }
        // It would come back as a table, which can always be read.
        if table.materialized.as_ref().is_some_and(|view| !view.is_populated) {
            return Err(error!(
                NOT_IN_PREREQUISITE_STATE,
                "materialized view \"{name}\" had not been populated at that moment"
            ));
        }
        if !(1..=MAX_NAME_BYTES).contains(&new_name.len()) {
            return Err(error!(NAME_TOO_LONG, "a name must have 1 to {MAX_NAME_BYTES} bytes"));
        }
        // Other tables' rows are not of the same moment.
        (table.foreign_keys, table.disabled_keys, table.materialized) = Default::default();
        table.publications.clear();
        table.imply_feed();
        // They would write to the tables that those of the original do.
        table.triggers.clear();
        table.name.local.clone_from(new_name);
        let mut taken = BTreeSet::new();
        let mut renamed = |part: &str, oid: Oid| name_of_part(part, oid, name, new_name, &mut taken);
        table.primary_key.iter_mut().for_each(|key| key.name = renamed(&key.name, key.oid));
        table.indexes.iter_mut().for_each(|index| index.name = renamed(&index.name, index.oid));
        let sequences = saved.dependents(table.oid).filter(|entry| entry.sequence().is_some());
        let mut own = Vec::from_iter(
            sequences.map(|own| own.clone().with_name(table.name.sibling(&renamed(own.name(), own.oid())))),
        );
        own.push(table.with_live_comments().into());

        let (mut all, mut next) = (own.clone(), 0);
        while let Some(entry) = all.get(next).cloned() {
            let number = &mut |oid: Oid| {
                let array_of = || saved.entry(oid.checked_sub(1)?).filter(|own| own.user_type().is_some());
                let needed = saved
                    .entry(oid)
                    .or_else(array_of)
                    .filter(|own| all.iter().all(|known| known.oid() != own.oid()));
                all.extend(needed.map(|needed| match needed.sequence() {
                    Some(sequence) => Sequence { owned_by: None, ..Sequence::clone(sequence) }.into(),
                    None => needed.clone(),
                }));
                oid
            };
            Renumbering { number, refresh: &Type::clone }.entry(entry);
            next += 1;
        }
        // Rights may have been taken away since.
        // A function that ran as its owner would now run as the one who restores.
        if let Some(own) = all.iter().filter_map(Entry::routine).find(|own| own.traits.is_definer) {
            return Err(Error::unsupported(format_args!(
                "restoring one table that calls the SECURITY DEFINER function {}",
                own.name
            )));
        }
        let mut all = Vec::from_iter(all.iter().map(|entry| entry.with_access(Access::owned_by(role))));
        let shared = all.split_off(own.len());
        Ok((all, shared))
    }
}

/// `orders_pkey` becomes `copy_pkey`, and `by_day` becomes `copy_by_day`.
fn name_of_part(
    part: &str,
    oid: Oid,
    old_table: &str,
    new_table: &str,
    taken: &mut BTreeSet<String>,
) -> String {
    let name: String = match part.strip_prefix(old_table) {
        _ if old_table == new_table => part.into(),
        Some(rest) => format!("{new_table}{rest}"),
        None => format!("{new_table}_{part}"),
    };
    if name.len() <= MAX_NAME_BYTES && taken.insert(name.clone()) {
        return name;
    }
    let suffix = format!("_{oid}");
    format!("{}{suffix}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - suffix.len())])
}

/// A type's array has the number after its own.
fn numbers_of(entry: &Entry) -> impl Iterator<Item = Oid> {
    [entry.oid()]
        .into_iter()
        .chain(entry.user_type().map(|own| own.oid + 1))
        .chain(entry.parts())
        .chain(checks_of_domain(entry))
}

fn checks_of_domain(entry: &Entry) -> impl Iterator<Item = Oid> {
    entry
        .user_type()
        .and_then(|own| own.domain())
        .into_iter()
        .flat_map(|own| &own.checks)
        .map(|check| check.oid)
}

/// In `name`, a schema has its database in the place of a schema.
fn find<'a>(catalog: &'a Catalog, space: Space, name: &FullName) -> Option<&'a Entry> {
    catalog.entry_with(match space {
        Space::Relations => catalog.oid(name)?,
        Space::Types => catalog.user_type(name)?.oid,
        Space::Extensions => {
            let database = |schema| catalog.schema_numbered(schema).map(|own| own.database);
            let mut all = catalog.entries().filter_map(Entry::extension);
            all.find(|own| {
                own.name.local == name.local && database(own.name.schema) == database(name.schema)
            })?
            .oid
        }
        Space::Routines => return None,
        Space::Schemas => catalog.schema(name.schema, name)?.oid,
        Space::Databases => catalog.database(name).ok()?.oid,
        Space::Roles => catalog.role(name)?.oid,
        Space::Publications => catalog.publication(name.schema, name).ok()?.oid,
    })
}

/// The cluster's function that does all that `saved` does. An index may hold its results.
fn same_routine<'a>(
    catalog: &'a Catalog,
    name: &FullName,
    saved: &Entry,
    numbers: &BTreeMap<Oid, Oid>,
) -> Option<&'a Entry> {
    saved.routine()?;
    let number = &mut |oid| numbers.get(&oid).copied().unwrap_or(oid);
    let saved = Renumbering { number, refresh: &Type::clone }.entry(saved.clone());
    let saved = saved.routine()?;
    let is_same = |own: &&std::sync::Arc<lg_catalog::Routine>| {
        (&own.parameters, &own.returns, &own.body, &own.traits)
            == (&saved.parameters, &saved.returns, &saved.body, &saved.traits)
    };
    catalog.entry(catalog.overloads(name.schema, name).find(is_same)?.oid)
}

/// For the cluster's `present` namesake of something that many share. What it means is compared once it has its numbers.
fn check_may_stand_in(saved: &Entry, present: &Entry, is_in_place: bool) -> Result<()> {
    match saved {
        // Its subscribers would get the restored tables' changes.
        Entry::Publication(own) => {
            let has_them_anyway = present.publication().is_some_and(|other| {
                own.has_all_tables && other.has_all_tables && own.operations == other.operations
            });
            match has_them_anyway || is_in_place && own.oid == present.oid() {
                true => Ok(()),
                false => Err(already_there(&own.name, "another publication ")),
            }
        }
        Entry::Table(_)
        | Entry::View(_)
        | Entry::Sequence(_)
        | Entry::UserType(_)
        | Entry::Routine(_)
        | Entry::Role(_)
        | Entry::Extension(_)
        | Entry::Schema(_)
        | Entry::Database(_) => Ok(()),
    }
}

fn check_names_are_free(catalog: &Catalog, entry: &Entry) -> Result<()> {
    if let Some(new) = entry.routine()
        && catalog.overloads(new.name.schema, &new.name).any(|own| own.takes_the_same_as(new))
    {
        return Err(already_there(&new.name, "another function "));
    }
    let (Space::Relations | Space::Types, schema) = entry.place() else { return Ok(()) };
    let mut names = [entry.name()]
        .into_iter()
        .chain(entry.names().map(|own| own.1))
        .map(|name| FullName::new(schema, name));
    let taken = names.find(|name| catalog.has_relation(name) || catalog.user_type(name).is_some());
    taken.map_or(Ok(()), |name| Err(already_there(&name, "")))
}

fn already_there(name: &str, what: &str) -> Error {
    error!(
        DUPLICATE_OBJECT,
        "the cluster already has {what}\"{name}\": drop or rename it, or restore into a new cluster"
    )
}

/// An enum's stored values must have the same labels, and a domain's must have passed the same checks.
fn check_means_the_same(saved: &UserType, present: &UserType) -> Result<()> {
    let is_same = match (&saved.values, &present.values) {
        (Values::Enum(labels), Values::Enum(_)) => {
            let value = |label, own: &UserType| Value::parse(label, &own.ty(), &Default::default()).ok();
            labels.names().all(|label| value(label, saved) == value(label, present))
        }
        (Values::Composite(saved), Values::Composite(present)) => saved == present,
        (Values::Domain(saved), Values::Domain(present)) => {
            let [own, other] = [saved, present].map(|domain| {
                let (value, checks) = (&domain.value, domain.checks.iter().map(|check| &check.condition));
                (&value.ty, value.time_precision, value.domain, value.not_null, Vec::from_iter(checks))
            });
            own == other
        }
        _ => false,
    };
    if is_same { Ok(()) } else { Err(already_there(&present.name, "another type ")) }
}

/// Its rows are not decoded, so the numbers in them would come to mean other objects.
fn check_holds_no_numbers(table: &Table) -> Result<()> {
    match table.visible().find(|(_, own)| own.ty.element().unwrap_or(&own.ty).is_reference()) {
        Some((_, column)) => Err(error!(
            FEATURE_NOT_SUPPORTED,
            "the column \"{}\" of \"{}\" holds objects' numbers, which mean others here: restore all into a new cluster, or use `leasegrid backup`",
            column.name,
            table.name
        )),
        None => Ok(()),
    }
}
