//! Users' types and extensions, as the catalogs list them and as a backup makes them again.

use std::collections::BTreeSet;

use lg_catalog::{Available, Catalog, Check, Column, Domain, Entry, FullName, Oid, UserType, Values};
use lg_value::{Type, Value, quote_identifier as quoted, quote_literal};

use crate::defaults::respelt;
use crate::objects::{Kind, Relation, role_oid, type_with_modifier};
use crate::pg_catalog::{ARRAY_IN, collation};
use crate::routines::ARRAY_OF_ROWS;
use crate::script::{collate, column_type};
use crate::{Rows, Script, row};

/// A label has no number of its own, so it takes one far above all others.
const FIRST_LABEL: Oid = 0x7000_0000;
/// So does the relation that lists a composite type's fields.
const FIRST_COMPOSITE: Oid = 0x5000_0000;

/// Types' names, each with its schema.
type Taken = BTreeSet<(Oid, String)>;

pub fn composite_relations(catalog: &Catalog) -> impl Iterator<Item = Relation<'_>> {
    catalog.user_types().filter_map(|own| {
        let (oid, kind) = (FIRST_COMPOSITE.wrapping_add(own.oid), Kind::Composite(own.fields()?));
        Some(Relation { oid, schema: own.name.schema, name: &own.name, owner: &own.access.owner, kind })
    })
}

pub fn domains(catalog: &Catalog) -> impl Iterator<Item = (&UserType, &Domain)> {
    catalog.user_types().filter_map(|own| Some((&**own, own.domain()?)))
}

/// As `format_type` spells any type.
pub fn type_name(catalog: &Catalog, oid: Oid, modifier: i32) -> Option<String> {
    let Some(ty) = catalog.type_from_oid(oid) else { return crate::routines::type_name(catalog, oid) };
    Some(match (catalog.type_numbered(oid), ty) {
        (Some(own), _) => own.sql(catalog),
        (_, Type::Array(_)) if let Some(own) = catalog.type_numbered(oid - 1) => own.sql(catalog) + "[]",
        (_, ty) => type_with_modifier(&ty, modifier),
    })
}

/// The number and the modifier of the type that it was declared with.
pub fn declared_type(column: &Column) -> (Oid, i32) {
    column.domain.map_or((column.ty.oid(), column.type_modifier()), |domain| (domain, -1))
}

/// Their rows in `pg_type`.
pub fn types(catalog: &Catalog) -> Rows {
    let tables = catalog.tables().map(|own| (own.oid, &own.name, &own.access));
    let relations =
        Vec::from_iter(tables.chain(catalog.views().map(|own| (own.oid, &own.name, &own.access))));
    let names = catalog.user_types().map(|own| &own.name).chain(relations.iter().map(|own| own.1));
    let (mut rows, mut taken) =
        (Vec::new(), Taken::from_iter(names.map(|own| (own.schema, own.local.clone()))));
    for own in catalog.user_types() {
        let (ty, owner) = (own.ty(), role_oid(catalog, &own.access.owner));
        let Some(Domain { value, .. }) = own.domain() else {
            let relation = own.fields().map(|_| FIRST_COMPOSITE.wrapping_add(own.oid));
            rows.extend(with_array([own.oid, own.oid + 1], &own.name, owner, relation, &mut taken));
            continue;
        };
        let ((base, modifier), input) = (declared_type(value), Value::reference(0, "domain_in"));
        let default = value.default.as_ref().map(|own| respelt(own.sql(catalog)));
        let parts = [
            row![own.oid, &*own.name, ty.size(), "d", category(&ty), 0, 0, input],
            row![collation(&ty, value.collation), owner, own.name.schema, value.not_null, base, modifier],
            row![i64::from(ty.element().is_some()), default.clone(), default],
        ];
        rows.push(parts.concat());
    }
    for (oid, name, access) in relations {
        rows.extend(with_array(
            [oid, oid + ARRAY_OF_ROWS],
            name,
            role_oid(catalog, &access.owner),
            Some(oid),
            &mut taken,
        ));
    }
    rows
}

/// The rows of a type whose fields are those of `relation`, or else of an enum, and of its array.
fn with_array(
    [oid, array]: [Oid; 2],
    name: &FullName,
    owner: Oid,
    relation: Option<Oid>,
    taken: &mut Taken,
) -> [Vec<Value>; 2] {
    let mut array_name = format!("_{name}");
    while !taken.insert((name.schema, array_name.clone())) {
        array_name.insert(0, '_');
    }
    let (size, kind, category, input) =
        if relation.is_some() { (-1, "c", "C", "record_in") } else { (4, "e", "E", "enum_in") };
    let parts = [
        row![oid, &**name, size, kind, category, 0, array, Value::reference(0, input), 0, owner],
        row![name.schema, false, 0, -1, 0, Value::Null, Value::Null, true, ",", relation.unwrap_or(0)],
    ];
    let input = Value::reference(ARRAY_IN.0, ARRAY_IN.1);
    [parts.concat(), row![array, array_name, -1, "b", "A", oid, 0, input, 0, owner, name.schema]]
}

pub fn category(ty: &Type) -> &'static str {
    match ty {
        _ if ty.is_number() || ty.is_reference() || *ty == Type::Oid => "N",
        _ if ty.is_string() => "S",
        Type::Array(_) | Type::Vector => "A",
        Type::Byte => "Z",
        Type::Void => "P",
        Type::Unknown => "X",
        Type::Bool => "B",
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => "D",
        Type::Enum(_) => "E",
        Type::Inet | Type::Cidr => "I",
        Type::Interval => "T",
        _ => "U",
    }
}

pub fn labels(catalog: &Catalog) -> Rows {
    let mut rows = Vec::new();
    for own in catalog.user_types() {
        let Values::Enum(labels) = &own.values else { continue };
        for (place, label) in (1..).zip(labels.names()) {
            rows.push(row![FIRST_LABEL + rows.len() as Oid, own.oid, f64::from(place), label]);
        }
    }
    rows
}

pub fn checks(catalog: &Catalog) -> impl Iterator<Item = (&UserType, &Domain, &Check)> {
    domains(catalog).flat_map(|(own, domain)| domain.checks.iter().map(move |check| (own, domain, check)))
}

pub fn check_definition(catalog: &Catalog, domain: &Domain, check: &Check) -> String {
    format!("CHECK ({})", check.sql(catalog, &domain.as_table()))
}

/// The rows of `information_schema.domains`.
pub fn standard_domains(catalog: &Catalog) -> Rows {
    let describe = |(own, Domain { value, .. }): (&UserType, &Domain)| {
        let default = value.default.as_ref().map(|own| respelt(own.sql(catalog)));
        let (kind, schema, name) = crate::standard::type_names(catalog, &value.ty);
        crate::standard::named(catalog, &own.name, row![kind, default, catalog.database_name(), schema, name])
    };
    domains(catalog).map(describe).collect()
}

pub fn extensions(catalog: &Catalog) -> Rows {
    let describe = |available: &Available| {
        let own = catalog.extension(available.name)?;
        Some(row![
            own.oid,
            available.name,
            role_oid(catalog, &own.access.owner),
            own.name.schema,
            available.version,
            false
        ])
    };
    Available::ALL.iter().filter_map(describe).collect()
}

pub fn available_extensions(catalog: &Catalog) -> Rows {
    let describe = |own: &Available| {
        row![own.name, own.version, catalog.extension(own.name).map(|_| own.version), own.summary]
    };
    Available::ALL.iter().map(describe).collect()
}

impl Script {
    /// In the order in which they were made, but each after those that it is built on, which a restore may have numbered anew.
    pub(crate) fn types(&mut self, catalog: &Catalog) {
        let base = |oid: &_| catalog.entry(*oid)?.user_type()?.domain()?.value.user_types().last();
        let mut types = Vec::from_iter(catalog.entries().filter_map(Entry::user_type));
        types.sort_by_cached_key(|own| {
            let chain = std::iter::successors(Some(own.oid), base);
            (own.fields().is_some(), chain.clone().max(), chain.count())
        });
        for own in types {
            let name = own.sql(catalog);
            self.list(catalog, "TYPE", &own.name);
            self.before_rows.push(match &own.values {
                Values::Enum(labels) => {
                    let labels = Vec::from_iter(labels.names().map(quote_literal));
                    format!("CREATE TYPE {name} AS ENUM ({})", labels.join(", "))
                }
                Values::Composite(fields) => {
                    let spell = |(name, ty): &(String, Type)| {
                        format!(
                            "{} {}",
                            quoted(name),
                            column_type(catalog, &Column::new(name.clone(), ty.clone()))
                        )
                    };
                    format!("CREATE TYPE {name} AS ({})", Vec::from_iter(fields.iter().map(spell)).join(", "))
                }
                Values::Domain(domain) => {
                    let (base, collation) = (column_type(catalog, &domain.value), collate(&domain.value));
                    let not_null = if domain.value.not_null { " NOT NULL" } else { "" };
                    format!("CREATE DOMAIN {name} AS {base}{}{not_null}", collation.unwrap_or_default())
                }
            });
            self.after_rows.push(format!("ALTER TYPE {name} OWNER TO {}", quoted(&own.access.owner)));
        }
    }

    /// These come late, since they may name any relation or type.
    pub(crate) fn domain_expressions(&mut self, catalog: &Catalog) {
        for (own, domain) in domains(catalog) {
            let default =
                domain.value.default.as_ref().map(|own| format!("SET DEFAULT {}", own.sql(catalog)));
            let add = |check: &Check| {
                format!("ADD CONSTRAINT {} {}", quoted(&check.name), check_definition(catalog, domain, check))
            };
            let changes = default.into_iter().chain(domain.checks.iter().map(add));
            self.before_rows
                .extend(changes.map(|change| format!("ALTER DOMAIN {} {change}", own.sql(catalog))));
        }
    }
}
