//! The tables of `information_schema`. Each lists only what a role owns, or has certain privileges on.

use lg_catalog::Privilege::{self, Create, Delete, Insert, Select, Truncate, Update, Usage};
use lg_catalog::{Access, Catalog, Collation, FullName, Identity, IndexKind};
use lg_value::{Type, Value};

use crate::defaults::respelt;
use crate::objects::*;
use crate::pg_catalog::each_attribute;
use crate::{INFORMATION_SCHEMA, PG_CATALOG, Rows, Source, Table, row};

const fn table(name: &'static str, columns: &'static str, rows: fn(&Catalog, &str) -> Rows) -> Table {
    Table { schema: INFORMATION_SCHEMA, name, columns, rows: Source::ByRole(rows) }
}

pub const ANY: &[Privilege] = &[Select, Insert, Update, Delete, Truncate, Usage, Create];
const ON_COLUMNS: &[Privilege] = &[Select, Insert, Update];
const TO_WRITE: &[Privilege] = &[Insert, Update, Delete, Truncate];

pub fn is_shown(catalog: &Catalog, role: &str, access: &Access, by: &[Privilege]) -> bool {
    catalog.is_superuser(role)
        || catalog.is_member(role, &access.owner)
        || by.iter().any(|&privilege| catalog.allows_on_columns(role, access, privilege, []))
}

/// Of a relation that is shown.
fn is_column_shown(catalog: &Catalog, role: &str, relation: &FullName, column: &str) -> bool {
    let Some(access) = catalog.access(relation).filter(|own| !own.column_grants().is_empty()) else {
        return true;
    };
    let position = catalog.column_position(relation, column).ok();
    catalog.is_member(role, &access.owner)
        || ON_COLUMNS.iter().any(|&own| catalog.allows_on_columns(role, access, own, position))
}

fn shown_constraints<'a>(
    catalog: &'a Catalog,
    role: &str,
    by: &[Privilege],
) -> impl Iterator<Item = Constraint<'a>> {
    constraints(catalog).filter(move |c| is_shown(catalog, role, &c.table.access, by))
}

pub static TABLES: &[Table] = &[
    table("schemata", "catalog_name name, schema_name name, schema_owner name", crate::schemas::schemata),
    table(
        "tables",
        "table_catalog name, table_schema name, table_name name, table_type varchar",
        |catalog, role| {
            let describe = |own: Relation| {
                let kind = match own.kind {
                    Kind::Table(_) if catalog.is_temporary_schema(own.schema) => "LOCAL TEMPORARY",
                    Kind::Table(_) => "BASE TABLE",
                    _ => "VIEW",
                };
                named(catalog, &FullName::new(own.schema, own.name), row![kind])
            };
            tables_and_views(catalog, role, ANY).map(describe).collect()
        },
    ),
    table(
        "domains",
        "domain_catalog name, domain_schema name, domain_name name, data_type varchar, domain_default varchar, \
         udt_catalog name, udt_schema name, udt_name name",
        |catalog, _| crate::user_types::standard_domains(catalog),
    ),
    table(
        "views",
        "table_catalog name, table_schema name, table_name name, view_definition varchar, is_updatable varchar=NO",
        |catalog, role| {
            let describe = |view: &lg_catalog::View| {
                let query = is_shown(catalog, role, &view.access, &[]).then(|| view.query.sql(catalog));
                named(catalog, &view.name, row![query])
            };
            catalog
                .views()
                .filter(|view| is_shown(catalog, role, &view.access, ANY))
                .map(|view| describe(view))
                .collect()
        },
    ),
    table(
        "columns",
        "table_catalog name, table_schema name, table_name name, column_name name, ordinal_position int4, \
         column_default varchar, is_nullable varchar, data_type varchar, character_maximum_length int4, \
         character_octet_length int4, numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, \
         datetime_precision int4, collation_catalog name, collation_schema name, collation_name name, udt_catalog name, \
         udt_schema name, udt_name name, dtd_identifier name, is_updatable varchar, is_identity varchar, \
         is_generated varchar, generation_expression varchar, domain_catalog name, domain_schema name, domain_name name, \
         identity_generation varchar, identity_start varchar, identity_increment varchar, identity_maximum varchar, \
         identity_minimum varchar, identity_cycle varchar=NO, \
         is_self_referencing varchar=NO, interval_type varchar, interval_precision int4, character_set_catalog name, \
         character_set_schema name, character_set_name name, \
         scope_catalog name, scope_schema name, scope_name name, maximum_cardinality int4",
        |catalog, role| {
            each_attribute(tables_and_views(catalog, role, ON_COLUMNS), |relation, own| {
                let name = FullName::new(relation.schema, relation.name);
                is_column_shown(catalog, role, &name, own.name)
                    .then(|| named(catalog, &name, column(catalog, relation, own)))
            })
        },
    ),
    table(
        "sequences",
        "sequence_catalog name, sequence_schema name, sequence_name name, data_type varchar, start_value varchar, \
         minimum_value varchar, maximum_value varchar, increment varchar, cycle_option varchar=NO",
        |catalog, role| {
            let describe = |s: &lg_catalog::Sequence| {
                let numbers = [s.start, s.min, s.max, s.increment].map(|n| n.to_string().into());
                named(catalog, &s.name, [&row![s.ty.to_string()][..], &numbers].concat())
            };
            let columns = catalog.tables().flat_map(|table| &table.columns);
            let identities =
                std::collections::BTreeSet::from_iter(columns.filter_map(|own| own.identity_sequence()));
            catalog
                .sequences()
                .filter(|own| !identities.contains(&own.oid) && is_shown(catalog, role, &own.access, ANY))
                .map(|own| describe(own))
                .collect()
        },
    ),
    table(
        "table_constraints",
        "constraint_catalog name, constraint_schema name, constraint_name name, table_catalog name, table_schema name, \
         table_name name, constraint_type varchar, is_deferrable varchar, initially_deferred varchar",
        |catalog, role| {
            let describe = |c: Constraint| {
                let timing = c.rules().timing;
                let own = row![c.kind, yes_no(timing.is_deferrable()), yes_no(timing.is_deferred())];
                named(catalog, &c.table.name.sibling(c.name), named(catalog, &c.table.name, own))
            };
            shown_constraints(catalog, role, TO_WRITE).map(describe).collect()
        },
    ),
    table(
        "check_constraints",
        "constraint_catalog name, constraint_schema name, constraint_name name, check_clause varchar",
        |catalog, role| {
            shown_constraints(catalog, role, &[])
                .filter_map(|c| Some(named(catalog, &c.table.name.sibling(c.name), row![c.condition?])))
                .collect()
        },
    ),
    table("key_column_usage", COLUMN_USAGE, |catalog, role| {
        column_usage(catalog, shown_constraints(catalog, role, ON_COLUMNS).filter(|c| c.condition.is_none()))
    }),
    table("constraint_column_usage", COLUMN_USAGE, |catalog, role| {
        column_usage(
            catalog,
            constraints(catalog)
                .map(|c| match c.foreign {
                    Some(own) => {
                        Constraint { table: own.parent, columns: own.key.parent_columns.clone(), ..c }
                    }
                    None => c,
                })
                .filter(|c| is_shown(catalog, role, &c.table.access, &[])),
        )
    }),
    table(
        "referential_constraints",
        "constraint_catalog name, constraint_schema name, constraint_name name, unique_constraint_catalog name, \
         unique_constraint_schema name, unique_constraint_name name, match_option varchar, update_rule varchar, delete_rule varchar",
        |catalog, role| {
            let describe = |c: Constraint| {
                let (key, rules) = (parent_index(c.foreign?)?, c.rules());
                let unique = if key.kind == IndexKind::Constraint {
                    named(catalog, &key.table.name.sibling(key.name), Vec::new())
                } else {
                    vec![Value::Null; 3]
                };
                let actions = [rules.on_update, rules.on_delete].map(|own| own.words().to_uppercase().into());
                Some(named(
                    catalog,
                    &c.table.name.sibling(c.name),
                    [&unique[..], &[if rules.is_full { "FULL" } else { "NONE" }.into()], &actions].concat(),
                ))
            };
            shown_constraints(catalog, role, TO_WRITE).filter_map(describe).collect()
        },
    ),
    table(
        "routines",
        "specific_catalog name, specific_schema name, specific_name name, routine_catalog name, routine_schema name, \
         routine_name name, routine_type varchar, data_type varchar, routine_definition varchar, external_language varchar, \
         security_type varchar",
        crate::routines::standard_rows,
    ),
    table(
        "triggers",
        "trigger_catalog name, trigger_schema name, trigger_name name, event_manipulation varchar, \
         event_object_catalog name, event_object_schema name, event_object_table name, action_order int4, \
         action_condition varchar, action_statement varchar, action_orientation varchar, action_timing varchar, \
         action_reference_old_table name, action_reference_new_table name",
        crate::triggers::standard_rows,
    ),
];

const COLUMN_USAGE: &str = "constraint_catalog name, constraint_schema name, constraint_name name, table_catalog name, \
    table_schema name, table_name name, column_name name, ordinal_position int4, position_in_unique_constraint int4";

/// The standard names each object with its catalog and schema.
pub fn named(catalog: &Catalog, name: &FullName, rest: Vec<Value>) -> Vec<Value> {
    [row![catalog.database_name(), catalog.schema_name(name.schema), &**name], rest].concat()
}

fn tables_and_views<'a>(
    catalog: &'a Catalog,
    role: &str,
    by: &[Privilege],
) -> impl Iterator<Item = Relation<'a>> {
    relations(catalog).filter(move |own| {
        matches!(own.kind, Kind::Table(lg_catalog::Table { materialized: None, .. }) | Kind::View(_))
            && !is_of_other_session(catalog, own.schema)
            && catalog
                .entry(own.oid)
                .and_then(|own| own.access())
                .is_some_and(|own| is_shown(catalog, role, own, by))
    })
}

fn yes_no(is_so: bool) -> &'static str {
    if is_so { "YES" } else { "NO" }
}

fn parent_index(reference: Reference<'_>) -> Option<Index<'_>> {
    indexes_of(reference.parent).find(|index| index.oid == reference.key.parent_key)
}

fn column_usage<'a>(catalog: &'a Catalog, constraints: impl Iterator<Item = Constraint<'a>>) -> Rows {
    let columns = |c: Constraint<'a>| {
        let name = catalog.entry_with(c.oid).map(|own| own.full_name().sibling(c.name)).unwrap_or_default();
        (1..).zip(c.columns).map(move |(place, at)| {
            let in_parent = c.foreign.and_then(|own| {
                let wanted = own.key.parent_columns[place as usize - 1];
                Some(parent_index(own)?.key_columns().iter().position(|&column| column == wanted)? as i64 + 1)
            });
            named(
                catalog,
                &name,
                named(catalog, &c.table.name, row![&*c.table.columns[at].name, place, in_parent]),
            )
        })
    };
    constraints.flat_map(columns).collect()
}

/// Its `data_type`, `udt_schema` and `udt_name`.
pub fn type_names<'a>(catalog: &'a Catalog, ty: &Type) -> (String, &'a str, String) {
    let own = ty.enumeration().and_then(|own| catalog.type_numbered(own.oid));
    let schema = own.map_or(PG_CATALOG, |own| catalog.schema_name(own.name.schema));
    match ty {
        Type::Array(_) => ("ARRAY".into(), schema, format!("_{}", ty.name())),
        Type::Enum(_) => ("USER-DEFINED".into(), schema, ty.name().into()),
        _ => (ty.base().to_string(), schema, ty.name().into()),
    }
}

fn column(catalog: &Catalog, relation: &Relation, attribute: Attribute) -> Vec<Value> {
    let ty = attribute.ty;
    let (kind, udt_schema, udt) = type_names(catalog, ty);
    let length = if let Type::Varchar(length) | Type::Char(length) = *ty { length } else { None };
    let (precision, radix, scale) = match *ty {
        _ if ty.is_integer() => (Some(i32::from(ty.size()) * 8), Some(2), Some(0)),
        Type::Float4 => (Some(24), Some(2), None),
        Type::Float8 => (Some(53), Some(2), None),
        Type::Numeric(digits) => {
            (digits.map(|digits| digits.0.into()), Some(10), digits.map(|digits| digits.1))
        }
        _ => (None, None, None),
    };
    let fraction = match ty {
        Type::Date => Some(0),
        Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => {
            Some(attribute.stored.and_then(|own| own.time_precision).map_or(6, i32::from))
        }
        _ => None,
    };
    let octets = matches!(ty, Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Padded)
        .then(|| length.map_or(1 << 30, |characters| 4 * characters));
    let table = if let Kind::Table(table) = relation.kind { Some(table) } else { None };
    let mut default = attribute.expression().map(|own| respelt(own.sql_in(catalog, table)));
    let generated = default.take_if(|_| attribute.is_generated());
    let domain = catalog.domains(attribute.stored.and_then(|own| own.domain)).next().map(|own| &own.0.name);
    let is_required = attribute.not_null()
        || catalog
            .domains(attribute.stored.and_then(|own| own.domain))
            .take(1)
            .any(|own| own.1.value.not_null);
    let collation = attribute.collation.filter(|own| *own != Collation::Default).map(Collation::name);
    [
        row![attribute.name, attribute.number, default, yes_no(!is_required)],
        row![kind, length, octets, precision, radix, scale, fraction],
        row![collation.map(|_| catalog.database_name()), collation.map(|_| PG_CATALOG), collation],
        row![
            catalog.database_name(),
            udt_schema,
            udt,
            attribute.number.to_string(),
            yes_no(attribute.stored.is_some())
        ],
        row![yes_no(attribute.identity().is_some())],
        row![if generated.is_some() { "ALWAYS" } else { "NEVER" }, generated],
        domain.map_or(vec![Value::Null; 3], |name| named(catalog, name, Vec::new())),
        identity(catalog, attribute).unwrap_or_default(),
    ]
    .concat()
}

fn identity(catalog: &Catalog, attribute: Attribute) -> Option<Vec<Value>> {
    let sequence = catalog.entry(attribute.stored?.identity_sequence()?)?.sequence()?;
    let kind = if attribute.identity()? == Identity::Always { "ALWAYS" } else { "BY DEFAULT" };
    let numbers =
        [sequence.start, sequence.increment, sequence.max, sequence.min].map(|n| n.to_string().into());
    Some([&row![kind][..], &numbers].concat())
}
