//! `pg_depend`: what each object needs, and what it is dropped with.

use std::collections::BTreeSet;

use lg_catalog::{Catalog, Definition, Entry, IndexKind, Oid, Part, Table};

use crate::objects::*;
use crate::{Rows, row};

/// The catalog that lists an object, its number there, and the number of one of its columns or else 0.
type Address = (Oid, Oid, i64);

/// It keeps the other from being dropped.
const NORMAL: &str = "n";
/// It is dropped with the other.
const AUTOMATIC: &str = "a";
/// It is a part of the other.
const INTERNAL: &str = "i";

fn relation(oid: Oid) -> Address {
    (PG_CLASS_OID, oid, 0)
}

fn user_type(oid: Oid) -> Address {
    (PG_TYPE_OID, oid, 0)
}

fn column(table: &Table, position: usize) -> Address {
    (PG_CLASS_OID, table.oid, table.column_number(position))
}

/// The columns and keys that it uses of a table. Any other relation counts as a whole.
fn needs(catalog: &Catalog, definition: &Definition) -> Vec<Address> {
    let of_part = |part: &Part| match part {
        Part::Name(oid) => vec![relation(*oid)],
        Part::Read(read) => match catalog.entry(read.relation).and_then(Entry::table) {
            Some(table) if !read.used.is_empty() => {
                let columns = read.used.iter().map(|&at| column(table, at));
                columns.chain(read.key.map(|key| (PG_CONSTRAINT_OID, key, 0))).collect()
            }
            _ => vec![relation(read.relation)],
        },
        Part::Type(oid) | Part::Label(oid, _) => vec![user_type(*oid)],
        Part::Function(extension, _) => vec![(PG_EXTENSION_OID, *extension, 0)],
        Part::Routine(oid) => vec![(PG_PROC_OID, *oid, 0)],
        Part::Text(_) | Part::Column(_) => Vec::new(),
    };
    definition.parts.iter().flat_map(of_part).collect()
}

pub fn rows(catalog: &Catalog) -> Rows {
    let mut all = BTreeSet::new();
    let mut add = |own: Address, kind: &'static str, needed: Vec<Address>| {
        all.extend(needed.into_iter().map(|other| (own, other, kind)));
    };
    let columns = |table, positions: &[usize]| positions.iter().map(|&at| column(table, at)).collect();
    for own in relations(catalog).filter(|own| !matches!(own.kind, Kind::Index(_))) {
        add(relation(own.oid), NORMAL, vec![(PG_NAMESPACE_OID, own.schema, 0)]);
    }
    for own in catalog.extensions() {
        add((PG_EXTENSION_OID, own.oid, 0), NORMAL, vec![(PG_NAMESPACE_OID, own.name.schema, 0)]);
    }
    for own in catalog.routines() {
        let address = |oid| match catalog.entry(oid) {
            Some(Entry::UserType(_)) => user_type(oid),
            Some(Entry::Routine(_)) => (PG_PROC_OID, oid, 0),
            Some(Entry::Extension(_)) => (PG_EXTENSION_OID, oid, 0),
            _ => relation(oid),
        };
        add(
            (PG_PROC_OID, own.oid, 0),
            NORMAL,
            own.needs().map(address).chain([(PG_NAMESPACE_OID, own.name.schema, 0)]).collect(),
        );
    }
    for own in catalog.user_types() {
        add(
            user_type(own.oid),
            NORMAL,
            own.enums().map(user_type).chain([(PG_NAMESPACE_OID, own.name.schema, 0)]).collect(),
        );
    }
    for (own, domain) in crate::user_types::domains(catalog) {
        let of_default = domain.value.default.iter().flat_map(|default| needs(catalog, default));
        add(user_type(own.oid), NORMAL, domain.value.user_types().map(user_type).chain(of_default).collect());
        for check in &domain.checks {
            add((PG_CONSTRAINT_OID, check.oid, 0), AUTOMATIC, vec![user_type(own.oid)]);
            add((PG_CONSTRAINT_OID, check.oid, 0), NORMAL, needs(catalog, &check.condition));
        }
    }
    for table in catalog.tables() {
        table
            .visible()
            .for_each(|(at, own)| add(column(table, at), NORMAL, own.user_types().map(user_type).collect()));
    }
    for sequence in catalog.sequences() {
        let Some((oid, position)) = sequence.owned_by else { continue };
        let Some(table) = catalog.entry(oid).and_then(Entry::table) else { continue };
        let is_identity = table.columns[position].identity_sequence() == Some(sequence.oid);
        let kind = if is_identity { INTERNAL } else { AUTOMATIC };
        add(relation(sequence.oid), kind, vec![column(table, position)]);
    }
    for index in indexes(catalog) {
        let shape = index.shape();
        let mut read: Vec<_> = columns(index.table, &Vec::from_iter(shape.columns_read()));
        read.extend(index.key_columns().is_empty().then(|| relation(index.table.oid)));
        add(relation(index.oid), NORMAL, shape.definitions().flat_map(|own| needs(catalog, own)).collect());
        if index.kind == IndexKind::Constraint {
            let constraint = (PG_CONSTRAINT_OID, index.oid, 0);
            add(relation(index.oid), INTERNAL, vec![constraint]);
            add(constraint, AUTOMATIC, read);
        } else {
            add(relation(index.oid), AUTOMATIC, read);
        }
    }
    for (table, check) in catalog.tables().flat_map(|own| own.checks.iter().map(move |c| (own, c))) {
        let (constraint, named) = ((PG_CONSTRAINT_OID, check.oid, 0), columns(table, &check.columns));
        add(constraint, NORMAL, [named.clone(), needs(catalog, &check.condition)].concat());
        add(constraint, AUTOMATIC, if named.is_empty() { vec![relation(table.oid)] } else { named });
    }
    for own in catalog.tables().flat_map(|table| foreign_keys(catalog, table)) {
        let Some(Reference { key, parent, .. }) = own.foreign else { continue };
        let constraint = (PG_CONSTRAINT_OID, own.oid, 0);
        add(constraint, AUTOMATIC, columns(own.table, &own.columns));
        add(
            constraint,
            NORMAL,
            [columns(parent, &key.parent_columns), vec![relation(key.parent_key)]].concat(),
        );
    }
    for (table, trigger) in crate::triggers::all(catalog) {
        let (own, named) = ((PG_TRIGGER_OID, trigger.oid, 0), Vec::from_iter(trigger.columns_named()));
        let tested = trigger.condition.iter().flat_map(|own| needs(catalog, own));
        add(own, AUTOMATIC, vec![relation(table.oid)]);
        add(
            own,
            NORMAL,
            tested.chain([(PG_PROC_OID, trigger.function, 0)]).chain(columns(table, &named)).collect(),
        );
    }
    for default in defaults(catalog) {
        let own = (PG_ATTRDEF_OID, default.oid, 0);
        add(own, AUTOMATIC, vec![column(default.table, default.position)]);
        add(own, NORMAL, needs(catalog, default.value));
    }
    for (rule, view, query) in rules(catalog) {
        let rule = (PG_REWRITE_OID, rule, 0);
        add(rule, INTERNAL, vec![relation(view.oid())]);
        add(rule, NORMAL, needs(catalog, query));
    }
    let row = |(own, other, kind): (Address, Address, &str)| {
        row![own.0, own.1, own.2, other.0, other.1, other.2, kind]
    };
    all.into_iter().map(row).collect()
}
