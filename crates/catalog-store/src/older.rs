//! Catalogs of formats 1 to 3, which were keyed by name and stored their fields by position.
//!
//! These types are frozen as those releases had them. `D` is a default, a check or a query: plain text in format 1.

use std::collections::{BTreeMap, BTreeSet};

use lg_catalog::{
    self as now, Access, Catalog, Collation, Entry, FullName, Identity, IndexKind, MAX_NAME_BYTES, Oid,
};
use lg_types::{Result, TableId, error};
use lg_value::{Type, Value};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::rows::{Definitions, Section, start_of};

/// Gives the defaults, checks and views of a catalog of this format the text that means the same today. That takes
/// the binder, which lies above this crate.
pub type Upgrade = fn(format: i64, Catalog) -> Result<Catalog>;

#[derive(Deserialize)]
struct Table<D> {
    oid: Oid,
    name: String,
    id: TableId,
    version: u32,
    columns: Vec<Column<D>>,
    key: Vec<usize>,
    primary_key: Option<(Oid, String)>,
    indexes: Vec<(Oid, String, TableId, Vec<usize>, IndexKind)>,
    checks: Vec<(Oid, String, D, Vec<usize>)>,
    require_lease: bool,
    #[serde(deserialize_with = "access")]
    access: Access,
}

fn access<'de, D: serde::Deserializer<'de>>(from: D) -> std::result::Result<Access, D::Error> {
    Deserialize::deserialize(from).map(|(owner, grants)| Access::with_grants(owner, grants))
}

#[derive(Deserialize)]
struct Column<D> {
    name: String,
    ty: Type,
    not_null: bool,
    default: Option<D>,
    identity: Option<Identity>,
    missing: Value,
    hidden: bool,
}

/// Follows a table in format 3. Both are by the column's position.
#[derive(Default, Deserialize)]
struct Labels {
    not_null_names: BTreeMap<usize, String>,
    collations: BTreeMap<usize, Collation>,
}

#[derive(Deserialize)]
struct View<D, Reads> {
    oid: Oid,
    name: String,
    query: D,
    columns: Vec<(String, Type)>,
    _reads: Reads,
    #[serde(deserialize_with = "access")]
    access: Access,
}

#[derive(Deserialize)]
struct Sequence {
    oid: Oid,
    name: String,
    ty: Type,
    start: i64,
    increment: i64,
    min: i64,
    max: i64,
    cache: i64,
    counter: u64,
    first: i64,
    owned_by: Option<(Oid, usize)>,
    #[serde(deserialize_with = "access")]
    access: Access,
}

#[derive(Deserialize)]
struct Role {
    oid: Oid,
    name: String,
    superuser: bool,
    login: bool,
    create: bool,
    verifier: Option<String>,
    member_of: BTreeSet<String>,
}

#[derive(Deserialize)]
struct Definition {
    parts: Vec<Part>,
    words: BTreeSet<String>,
    sealed: bool,
}

/// A relation's number comes with the name that it had then.
#[derive(Deserialize)]
enum Part {
    Text(String),
    Column(usize),
    Name((Oid, String)),
    Read {
        relation: (Oid, String),
        alias: String,
        columns: Vec<(usize, String)>,
        used: BTreeSet<usize>,
        key: Option<Oid>,
    },
}

impl Definition {
    fn converted(self) -> now::Definition {
        let convert = |part| match part {
            Part::Text(text) => now::Part::Text(text),
            Part::Column(position) => now::Part::Column(position),
            Part::Name((relation, _)) => now::Part::Name(relation),
            Part::Read { relation: (relation, _), alias, columns, used, key } => {
                now::Part::Read(now::Read { relation, alias, columns, used, key })
            }
        };
        let Definition { parts, words, sealed } = self;
        now::Definition { parts: parts.into_iter().map(convert).collect(), words, sealed }
    }
}

impl<D> Table<D> {
    fn converted(self, convert: fn(D) -> now::Definition, mut labels: Labels) -> Entry {
        let Table {
            oid,
            name,
            id,
            version,
            columns,
            key,
            primary_key,
            indexes,
            checks,
            require_lease,
            access,
        } = self;
        let column = |(position, Column { name, ty, not_null, default, identity, missing, hidden })| {
            let mut column = now::Column::new(name, ty);
            (column.not_null, column.identity, column.missing, column.hidden) =
                (not_null, identity, missing, hidden);
            column.default = Option::map(default, convert);
            column.not_null_name = labels.not_null_names.remove(&position);
            column.collation = labels.collations.remove(&position);
            column
        };
        let index = |(oid, name, id, columns, kind)| now::Index::new(oid, name, id, columns, kind);
        let check = |(oid, name, condition, columns)| now::Check {
            oid,
            name,
            condition: convert(condition),
            is_not_valid: false,
            columns,
        };
        let mut table = now::Table {
            id,
            version,
            key,
            require_lease,
            access,
            ..now::Table::new(oid, FullName::public(name))
        };
        table.columns = columns.into_iter().enumerate().map(column).collect();
        table.primary_key = primary_key.map(|(oid, name)| now::PrimaryKey { oid, name });
        table.indexes = indexes.into_iter().map(index).collect();
        table.checks = checks.into_iter().map(check).collect();
        table.into()
    }
}

impl<D, Reads> View<D, Reads> {
    fn converted(self, convert: fn(D) -> now::Definition, version: u32) -> Entry {
        let View { oid, name, query, columns, access, .. } = self;
        let name = FullName::public(name);
        now::View { oid, name, query: convert(query), columns, access, version, ..Default::default() }.into()
    }
}

/// A role's right to create goes to `public`, which is that schema's.
fn entry(
    format: i64,
    section: i64,
    bytes: &[u8],
    number: i64,
    public: &mut Access,
) -> postcard::Result<Entry> {
    fn parse<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<T> {
        postcard::from_bytes(bytes)
    }
    Ok(match (section, format) {
        (1, 1) => parse::<Table<String>>(bytes)?.converted(now::Definition::text, Labels::default()),
        (1, _) => {
            let (table, rest): (Table<Definition>, _) = postcard::take_from_bytes(bytes)?;
            table.converted(
                Definition::converted,
                if rest.is_empty() { Labels::default() } else { parse(rest)? },
            )
        }
        (2, 1) => parse::<View<String, Vec<String>>>(bytes)?.converted(now::Definition::text, 0),
        (2, _) => parse::<View<Definition, ()>>(bytes)?.converted(Definition::converted, number as u32),
        (3, _) => {
            let Sequence {
                oid,
                name,
                ty,
                start,
                increment,
                min,
                max,
                cache,
                counter,
                first,
                owned_by,
                access,
            } = parse(bytes)?;
            now::Sequence {
                start,
                increment,
                min,
                max,
                cache,
                counter,
                first,
                owned_by,
                access,
                ..now::Sequence::new(oid, FullName::public(name), ty)
            }
            .into()
        }
        _ => {
            let Role { oid, name, superuser, login, create, verifier, member_of } = parse(bytes)?;
            public.set(&name, &[now::Privilege::Create], create);
            now::Role { oid, name, superuser, login, verifier, member_of, ..Default::default() }.into()
        }
    })
}

/// Release 0.1.0 let a new table's key or sequence take the table's own name, or each other's.
fn with_free_names(entry: Entry, catalog: &Catalog) -> Entry {
    let numbered = |name: &str, oid: Oid| {
        let suffix = format!("_{oid}");
        format!("{}{suffix}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - suffix.len())])
    };
    match &entry {
        Entry::Table(table)
            if let Some(key) = table.primary_key.as_ref().filter(|key| key.name == table.name.local) =>
        {
            let key = now::PrimaryKey { name: numbered(&key.name, key.oid), ..key.clone() };
            now::Table { primary_key: Some(key), ..now::Table::clone(table) }.into()
        }
        Entry::Sequence(own) if catalog.has_relation(&own.name) => now::Sequence {
            name: FullName::public(numbered(&own.name, own.oid)),
            ..now::Sequence::clone(own)
        }
        .into(),
        _ => entry,
    }
}

/// It does not set the version.
pub fn decode(format: i64, rows: &Definitions, upgrade: Upgrade) -> Result<Catalog> {
    let mut catalog = Catalog::initial();
    let mut public = now::Schema::clone(catalog.schema_named(now::SCHEMA)?);
    for (_, row) in rows.range(start_of(Section::Entries)..) {
        let [Value::Int(section), Value::Text(name), Value::Bytes(bytes), number] = &row.decode()?[..] else {
            return Err(error!(DATA_CORRUPTED, "the catalog has a row that is no definition"));
        };
        let entry = entry(format, *section, bytes, number.as_int().unwrap_or(0), &mut public.access).ok();
        let entry = entry.filter(|entry| catalog.entry_with(entry.oid()).is_none());
        let entry = entry.ok_or_else(|| error!(DATA_CORRUPTED, "the definition of \"{name}\" is damaged"))?;
        catalog.put(with_free_names(entry, &catalog));
    }
    catalog.put(public);
    upgrade(format, catalog)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_or_sequence_with_the_name_of_its_table_gets_another() {
        let key = Some(now::PrimaryKey { oid: 2, name: "t".into() });
        let table = now::Table { primary_key: key, ..now::Table::new(1, FullName::public("t")) };
        let mut catalog = Catalog::default();
        for entry in [table.into(), now::Sequence::new(3, FullName::public("t"), Type::Int8).into()] {
            catalog.put(with_free_names(entry, &catalog));
        }
        assert_eq!(["t", "t_2", "t_3"].map(|name| catalog.oid(&FullName::public(name))), [1, 2, 3].map(Some));
    }
}
