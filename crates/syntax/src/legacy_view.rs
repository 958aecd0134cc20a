//! Views of earlier releases, whose text has come to mean something else. System tables have gained columns, which
//! capture names, and `to_char` has come to take numbers.

use std::collections::BTreeMap;

use crate::ast::{self, Command, Define, Expr, Literal};

/// System tables that have changed since, with the columns that they had.
type Tables = &'static [(&'static str, &'static str)];

/// It was an array, and is text in 0.6.0. This takes either, so a view may be respelt twice.
const ARGUMENT_TYPES: &str =
    "string_to_array(translate(btrim(proargtypes::text, '{}'), ',', ' '), ' ')::oid[] AS proargtypes";

const OF_VERSION_5: Tables = &[
    (
        "pg_catalog.pg_proc",
        "oid, proname, pronamespace, proowner, prolang, prokind, proretset, provolatile, pronargs, \
         prorettype, proargtypes, prosrc, proacl",
    ),
    (
        "pg_catalog.pg_trigger",
        "oid, tgrelid, tgparentid, tgname, tgfoid, tgtype, tgenabled, tgisinternal, tgconstraint",
    ),
];

const OF_VERSION_3: Tables = &[
    ("leasegrid.nodes", "id, state, machine, sql_addr, peer_addr, http_addr, voter, tablets"),
    (
        "leasegrid.leases",
        "table_name, key, end_key, mode, token, granted, kind, role, request_id, gateway, ttl_ms, \
         expires_in_ms",
    ),
    (
        "pg_catalog.pg_stat_activity",
        "datname, pid, node, usename, application_name, client_addr, client_port, backend_start, xact_start, \
         query_start, state, query, backend_type, wait_event_type",
    ),
    (
        "pg_catalog.pg_database",
        "datname, datdba, oid, encoding, datlocprovider, datistemplate, datallowconn, datconnlimit, \
         dattablespace, datcollate, datctype, datlocale, daticulocale, daticurules, datacl",
    ),
    (
        "pg_catalog.pg_class",
        "oid, relname, relowner, relkind, relam, relnatts, relchecks, relhasindex, relacl, relnamespace, \
         reltype, reloftype, relfilenode, reltablespace, relpages, reltuples, reltoastrelid, relisshared, \
         relpersistence, relhasrules, relhastriggers, relhassubclass, relrowsecurity, relforcerowsecurity, \
         relispopulated, relreplident, relispartition, reloptions, relpartbound",
    ),
    (
        "pg_catalog.pg_attribute",
        "attrelid, attname, atttypid, attlen, attnum, atttypmod, attndims, attnotnull, atthasdef, \
         attidentity, attcollation, attstorage, attcompression, attgenerated, attisdropped, attislocal, \
         attinhcount, attstattarget, attacl, attoptions, attfdwoptions",
    ),
    ("pg_catalog.pg_attrdef", "adrelid, adnum, adbin, oid"),
    (
        "pg_catalog.pg_type",
        "oid, typname, typlen, typtype, typcategory, typelem, typarray, typinput, typcollation, typowner, \
         typnamespace, typisdefined, typdelim, typrelid, typnotnull, typbasetype, typtypmod, typndims, \
         typdefault, typacl",
    ),
    (
        "pg_catalog.pg_index",
        "indexrelid, indrelid, indnatts, indnkeyatts, indisunique, indisprimary, indkey, indoption, indclass, \
         indcollation, indnullsnotdistinct, indisexclusion, indimmediate, indisclustered, indisvalid, \
         indisready, indislive, indisreplident, indexprs, indpred",
    ),
    (
        "pg_catalog.pg_constraint",
        "oid, conname, contype, conrelid, conindid, conkey, conbin, connamespace, condeferrable, condeferred, \
         conenforced, convalidated, contypid, conparentid, confrelid, confupdtype, confdeltype, \
         confmatchtype, conislocal, coninhcount, connoinherit, conperiod, confkey",
    ),
    ("pg_catalog.pg_depend", "classid, objid, refclassid, refobjid, refobjsubid, deptype, objsubid"),
    (
        "pg_catalog.pg_roles",
        "oid, rolname, rolsuper, rolcreaterole, rolcanlogin, rolinherit, rolcreatedb, rolreplication, \
         rolconnlimit, rolpassword, rolvaliduntil, rolbypassrls, rolconfig",
    ),
    ("pg_catalog.pg_user", "usesysid, usename, usesuper, usecreatedb, passwd"),
    ("pg_catalog.pg_am", "oid, amname, amtype"),
    ("pg_catalog.pg_collation", "oid, collname, collnamespace, collencoding"),
    ("pg_catalog.pg_opclass", "oid, opcmethod, opcname, opcnamespace, opcintype, opcdefault"),
    ("pg_catalog.pg_extension", "oid, extname, extowner, extnamespace, extversion"),
    ("pg_catalog.pg_matviews", "schemaname, matviewname, matviewowner, definition"),
    ("pg_catalog.pg_partitioned_table", "partrelid, partstrat, partnatts, partdefid, partattrs"),
    ("pg_catalog.pg_rewrite", "oid, rulename, ev_class, ev_type, ev_enabled, is_instead"),
    (
        "pg_catalog.pg_proc",
        "oid, proname, pronamespace, proowner, prolang, prokind, proretset, provolatile, pronargs, \
         prorettype, proargtypes, prosrc",
    ),
    ("pg_catalog.pg_statistic_ext", "oid, stxrelid, stxname, stxnamespace, stxstattarget, stxkind"),
    ("pg_catalog.pg_publication", "oid, pubname, pubowner, puballtables"),
    ("information_schema.schemata", "catalog_name, schema_name"),
    (
        "information_schema.columns",
        "table_catalog, table_schema, table_name, column_name, ordinal_position, column_default, is_nullable, \
         data_type, character_maximum_length, numeric_precision, numeric_precision_radix, numeric_scale, \
         datetime_precision, udt_name, is_identity, identity_generation, udt_schema, is_generated, \
         generation_expression, collation_name, domain_name",
    ),
];

/// Spells a query so that it means what it did up to version 3. `None` if it already does.
pub fn query_of_version_3(old: &str) -> Option<String> {
    respelt(old, 3)
}

/// Likewise up to version 5. Nothing that is stored tells such a query from a later one.
pub fn query_of_version_5(old: &str) -> Option<String> {
    respelt(old, 5)
}

fn respelt(old: &str, version: u8) -> Option<String> {
    let (mut insertions, mut text) = (Insertions(BTreeMap::new(), version), old.to_owned());
    ast::Walk::walk(&crate::query(old).ok()?, &mut insertions);
    insertions.0.iter().rev().for_each(|(&at, more)| text.insert_str(at, more));
    (text != old).then_some(text)
}

/// The same for a statement in a backup.
pub fn view_of_version(version: u8, statement: &str) -> Option<String> {
    let Command::Define(define) = crate::parse(statement).ok()? else { return None };
    let Define::CreateView(view) = *define else { return None };
    let (before, after) = statement.rsplit_once(&view.query)?;
    Some([before, &respelt(&view.query, version)?, after].concat())
}

/// By their places in the text, for a query of this version.
struct Insertions(BTreeMap<usize, String>, u8);

impl ast::Visitor for Insertions {
    fn expr(&mut self, expr: &Expr) {
        if let (Expr::Call(call), ..=3) = (expr, self.1)
            && call.name.builtin() == Some("to_char")
            && let Some(Expr::Literal(Literal::String(_) | Literal::Null, span)) =
                call.args.first().map(|own| &own.value)
            && span.end > 0
        {
            self.0.insert(span.end, "::timestamptz".into());
        }
    }

    fn item(&mut self, item: &ast::FromItem) {
        let mut tables = OF_VERSION_3.iter().filter(|_| self.1 <= 3).chain(OF_VERSION_5);
        if let ast::Source::Relation(name) = &item.source
            && let Some(full) = name.qualifier.last().map(|schema| format!("{schema}.{}", name.name))
            && let Some((_, columns)) = tables.find(|own| own.0 == full)
        {
            let columns = columns.replace("proargtypes", ARGUMENT_TYPES);
            self.0.insert(name.span.start, format!("(SELECT {columns} FROM "));
            self.0.insert(
                name.span.end,
                if item.alias.is_some() { ")".into() } else { format!(") {} ", name.name) },
            );
        }
    }
}
