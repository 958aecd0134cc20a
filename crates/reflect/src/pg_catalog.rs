//! The tables of `pg_catalog`.

use lg_catalog::{Catalog, Collation, Identity, Oid, PatternClass};

use lg_value::{Coercion, Type, Value, missing};

use crate::defaults::respelt;
use crate::objects::*;
use crate::opclass::{CLASSES, pattern_class};
use crate::{PG_CATALOG, Rows, Table, acl, comments, row, schemas, user_types};

const HEAP: Oid = 2;
const BTREE: Oid = 403;
const COLLATIONS: [(Oid, Collation); 5] = [
    (100, Collation::Default),
    (950, Collation::C),
    (951, Collation::Posix),
    (962, Collation::UcsBasic),
    (811, Collation::CUtf8),
];
/// The one function that clients look for: it tells them that a type is an array.
pub const ARRAY_IN: (Oid, &str) = (750, "array_in");
pub const ARRAY_IN_SIGNATURE: &str = "array_in(cstring,oid,integer)";

pub const fn table(name: &'static str, columns: &'static str, rows: fn(&Catalog) -> Rows) -> Table {
    Table { schema: PG_CATALOG, name, columns, rows: crate::Source::ForAll(rows) }
}

pub const fn empty(name: &'static str, columns: &'static str) -> Table {
    table(name, columns, |_| Vec::new())
}

pub static TABLES: &[Table] = &[
    table("pg_namespace", "oid oid, nspname name, nspowner oid, nspacl text[]", schemas::namespaces),
    table(
        "pg_database",
        "datname name, datdba oid, oid oid, datacl text[], encoding int4, datlocprovider char, datistemplate bool, \
         datallowconn bool, datconnlimit int4, dattablespace oid, datcollate text, datctype text, \
         datlocale text, daticulocale text, daticurules text, \
         datcollversion text, datfrozenxid int8=0, datminmxid int8=0",
        schemas::databases,
    ),
    table(
        "pg_class",
        "oid oid, relname name, relowner oid, relkind char, relam oid, relnatts int2, relchecks int2, relhasindex bool, \
         relacl text[], relnamespace oid, relhasrules bool, reloptions text[], relhastriggers bool, relpersistence char, relispopulated bool, reltype oid, reloftype oid=0, relfilenode oid=0, reltablespace oid=0, \
         relpages int4=0, reltuples float4=-1, reltoastrelid oid=0, relisshared bool=f, \
         relhassubclass bool=f, relrowsecurity bool=f, \
         relforcerowsecurity bool=f, relreplident char=d, relispartition bool=f, \
         relpartbound text, relallvisible int4=0, relfrozenxid int8=0, relminmxid int8=0",
        classes,
    ),
    table(
        "pg_attribute",
        "attrelid oid, attname name, atttypid oid, attlen int2, attnum int2, atttypmod int4, attndims int2, \
         attnotnull bool, atthasdef bool, attidentity char, attcollation oid, attgenerated char, attstorage char, \
         attcompression char, attisdropped bool, attislocal bool, attinhcount int2, attstattarget int2, \
         attacl text[], attoptions text[], attfdwoptions text[], attalign char, atthasmissing bool=f, attmissingval text[]",
        |catalog| {
            let mut rows = each_attribute(all_relations(catalog), |relation, a| {
                let identity =
                    a.identity().map_or("", |kind| if kind == Identity::Always { "a" } else { "d" });
                let (ty, dimensions) = (a.ty, i64::from(a.ty.element().is_some()));
                let ((declared, modifier), generated) =
                    (a.declared_type(), if a.is_generated() { "s" } else { "" });
                let typed = row![relation.oid, a.name, declared, ty.size(), a.number, modifier, dimensions];
                Some(
                    [
                        typed,
                        row![
                            a.not_null(),
                            a.expression().is_some(),
                            identity,
                            collation(ty, a.collation),
                            generated
                        ],
                        row![
                            "p",
                            "",
                            false,
                            true,
                            0,
                            Value::Null,
                            acl::of_column(catalog, relation.oid, a.name)
                        ],
                    ]
                    .concat(),
                )
            });
            rows.extend(dropped_columns(catalog));
            rows
        },
    ),
    table("pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin text", |catalog| {
        let describe = |own: ColumnDefault| {
            row![
                own.oid,
                own.table.oid,
                own.table.column_number(own.position),
                respelt(own.value.sql_in(catalog, Some(own.table)))
            ]
        };
        defaults(catalog).map(describe).collect()
    }),
    table(
        "pg_type",
        "oid oid, typname name, typlen int2, typtype char, typcategory char, typelem oid, typarray oid, \
         typinput regclass, typcollation oid, typowner oid, typnamespace oid=11, typnotnull bool=f, typbasetype oid=0, \
         typtypmod int4=-1, typndims int4=0, typdefault text, typdefaultbin text, typisdefined bool=t, typdelim char=,, \
         typrelid oid=0, typacl text[], typstorage char=p",
        types,
    ),
    table(
        "pg_index",
        "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, indisprimary bool, \
         indkey int2vector, indoption int2vector, indclass int2vector, indcollation int2vector, indnullsnotdistinct bool, \
         indexprs text, indpred text, indisexclusion bool=f, indimmediate bool=t, indisclustered bool=f, indisvalid bool=t, indisready bool=t, \
         indislive bool=t, indisreplident bool=f",
        |catalog| indexes(catalog).map(|index| index.describe(catalog)).collect(),
    ),
    table(
        "pg_constraint",
        "oid oid, conname name, connamespace oid, contype char, conrelid oid, conindid oid, conkey int2[], conbin text, contypid oid=0, \
         condeferrable bool=f, condeferred bool=f, convalidated bool=t, confrelid oid=0, confkey int2[], confupdtype char= , \
         confdeltype char= , confmatchtype char= , confdelsetcols int2[], conenforced bool=t, \
         conparentid oid=0, conislocal bool=t, coninhcount int2=0, connoinherit bool=f, conperiod bool=f",
        |catalog| {
            let describe = |c: Constraint| {
                let is_valid = !c.is_unproven_check();
                let index =
                    if c.condition.is_some() { 0 } else { c.foreign.map_or(c.oid, |own| own.key.parent_key) };
                let foreign = c.foreign.map(|Reference { key, parent, .. }| {
                    let (rules, set) = (key.rules, &key.set_columns);
                    [
                        row![rules.timing.is_deferrable(), rules.timing.is_deferred(), !rules.is_not_valid],
                        row![parent.oid, numbers(parent, &key.parent_columns)],
                        row![rules.on_update.letter(), rules.on_delete.letter()],
                        row![if rules.is_full { "f" } else { "s" }],
                        row![(!set.is_empty()).then(|| numbers(c.table, set))],
                    ]
                    .concat()
                });
                let own = row![
                    c.oid,
                    c.name,
                    c.table.name.schema,
                    c.kind[..1].to_lowercase(),
                    c.table.oid,
                    index,
                    numbers(c.table, &c.columns),
                    c.condition,
                    0
                ];
                [own, foreign.unwrap_or_else(|| row![false, false, is_valid])].concat()
            };
            let of_domains = user_types::checks(catalog).map(|(own, domain, check)| {
                row![
                    check.oid,
                    &*check.name,
                    own.name.schema,
                    "c",
                    0,
                    0,
                    Value::Null,
                    check.sql(catalog, &domain.as_table()),
                    own.oid
                ]
            });
            constraints(catalog).map(describe).chain(of_domains).collect()
        },
    ),
    table(
        "pg_sequence",
        "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8, seqcycle bool=f",
        |catalog| {
            catalog
                .sequences()
                .map(|s| row![s.oid, s.ty.oid(), s.start, s.increment, s.max, s.min, s.cache])
                .collect()
        },
    ),
    table(
        "pg_depend",
        "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4, deptype char",
        crate::depend::rows,
    ),
    table(
        "pg_roles",
        "oid oid, rolname name, rolsuper bool, rolcreaterole bool, rolcanlogin bool, rolcreatedb bool, rolconfig text[], rolinherit bool, \
         rolreplication bool, rolconnlimit int4, rolpassword text=********, rolvaliduntil timestamptz, \
         rolbypassrls bool=f",
        |catalog| {
            catalog
                .roles()
                .cloned()
                .chain(
                    catalog
                        .roles()
                        .any(|role| catalog.reads_all(&role.name))
                        .then(|| crate::objects::read_all().into()),
                )
                .map(|role| {
                    row![
                        role.oid,
                        &*role.name,
                        role.superuser,
                        role.superuser,
                        role.login,
                        role.superuser || role.creates_databases,
                        schemas::preset_list(&role.settings),
                        true,
                        role.replicates || role.name == lg_catalog::ADMIN,
                        role.connection_limit.map_or(-1, i64::from)
                    ]
                })
                .collect()
        },
    ),
    table(
        "pg_user",
        "usesysid oid, usename name, usesuper bool, usecreatedb bool, useconfig text[], passwd text=********",
        |catalog| {
            catalog
                .roles()
                .filter(|role| role.login)
                .map(|role| {
                    row![
                        role.oid,
                        &*role.name,
                        role.superuser,
                        role.superuser || role.creates_databases,
                        schemas::preset_list(&role.settings)
                    ]
                })
                .collect()
        },
    ),
    table(
        "pg_auth_members",
        "roleid oid, member oid, grantor oid, admin_option bool=f, inherit_option bool=t, set_option bool=t",
        |catalog| {
            let pairs = catalog.roles().flat_map(|role| role.member_of.iter().map(|group| (group, role.oid)));
            pairs
                .map(|(group, member)| row![role_oid(catalog, group), member, first_role(catalog).oid])
                .collect()
        },
    ),
    table("pg_am", "oid oid, amname name, amtype char, amhandler oid", |_| {
        vec![row![HEAP, "heap", "t"], row![BTREE, "btree", "i"]]
    }),
    table(
        "pg_collation",
        "oid oid, collname name, collnamespace oid=11, collowner oid=10, collencoding int4=-1",
        |_| COLLATIONS.iter().map(|(oid, collation)| row![*oid, collation.name()]).collect(),
    ),
    table(
        "pg_tablespace",
        "oid oid, spcname name, spcowner oid, spcacl text[], spcoptions text[]",
        |catalog| vec![row![1663, "pg_default", first_role(catalog).oid]],
    ),
    table(
        "pg_tables",
        "schemaname name, tablename name, tableowner name, hasindexes bool, tablespace name",
        |catalog| {
            catalog
                .tables()
                .filter(|table| table.materialized.is_none())
                .map(|table| {
                    row![
                        catalog.schema_name(table.name.schema),
                        &*table.name,
                        &*table.access.owner,
                        has_index(table)
                    ]
                })
                .collect()
        },
    ),
    table("pg_views", "schemaname name, viewname name, viewowner name, definition text", |catalog| {
        catalog
            .views()
            .map(|view| {
                row![
                    catalog.schema_name(view.name.schema),
                    &*view.name,
                    &*view.access.owner,
                    view.query.sql(catalog)
                ]
            })
            .collect()
    }),
    table(
        "pg_indexes",
        "schemaname name, tablename name, indexname name, indexdef text, tablespace name",
        |catalog| {
            indexes(catalog)
                .map(|index| {
                    row![
                        catalog.schema_name(index.table.name.schema),
                        &*index.table.name,
                        index.name,
                        index.definition(catalog)
                    ]
                })
                .collect()
        },
    ),
    table(
        "pg_description",
        "objoid oid, classoid oid, objsubid int4, description text",
        comments::on_relations,
    ),
    table("pg_shdescription", "objoid oid, classoid oid, description text", comments::on_roles),
    table("pg_enum", "oid oid, enumtypid oid, enumsortorder float4, enumlabel name", user_types::labels),
    empty("pg_range", "rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid"),
    table(
        "pg_opclass",
        "oid oid, opcname name, opcintype oid, opcdefault bool, opcmethod oid=403, opcnamespace oid=11, opcowner oid=10",
        |_| {
            let patterns = PatternClass::ALL
                .map(|own| row![pattern_class(own).0, own.name(), pattern_class(own).1, false]);
            CLASSES.iter().map(|&(oid, name, ty)| row![oid, name, ty, true]).chain(patterns).collect()
        },
    ),
    table(
        "pg_extension",
        "oid oid, extname name, extowner oid, extnamespace oid, extversion text, extrelocatable bool, extconfig oid[], extcondition text[]",
        user_types::extensions,
    ),
    table(
        "pg_available_extensions",
        "name name, default_version text, installed_version text, comment text",
        user_types::available_extensions,
    ),
    table(
        "pg_matviews",
        "schemaname name, matviewname name, matviewowner name, tablespace name, hasindexes bool, ispopulated bool, definition text",
        materialized_views,
    ),
    empty("pg_inherits", "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool"),
    empty(
        "pg_partitioned_table",
        "partrelid oid, partstrat char, partnatts int2, partdefid oid, partattrs int2vector, partclass oid[]",
    ),
    table(
        "pg_rewrite",
        "oid oid, ev_class oid, rulename name=_RETURN, ev_type char=1, ev_enabled char=O, is_instead bool=t",
        |catalog| rules(catalog).map(|(rule, view, _)| row![rule, view.oid()]).collect(),
    ),
    // Clients read `proargtypes` as an `oidvector`'s text.
    table(
        "pg_proc",
        "oid oid, proname name, pronamespace oid, proowner oid, prolang oid, prokind char, proretset bool, \
         provolatile char, pronargs int2, prorettype oid, proargtypes text, prosrc text, proacl text[], proisstrict bool, \
         prosecdef bool, proparallel char, procost float4, prorows float4, proconfig text[], pronargdefaults int2, \
         provariadic oid, proallargtypes oid[], proargmodes char[], proargnames text[], proleakproof bool=f, \
         prosupport text=-, probin text, protrftypes oid[], prosqlbody text",
        crate::routines::rows,
    ),
    table(
        "pg_trigger",
        "oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2, tgenabled char, \
         tgisinternal bool, tgconstraint oid, tgdeferrable bool, tginitdeferred bool, tgnargs int2, \
         tgattr int2vector, tgqual text, tgoldtable name, tgnewtable name, tgconstrrelid oid=0, tgconstrindid oid=0",
        crate::triggers::rows,
    ),
    empty(
        "pg_policy",
        "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles oid[], polqual text, polwithcheck text",
    ),
    empty(
        "pg_statistic_ext",
        "oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int2, stxkind char[]",
    ),
    table(
        "pg_publication",
        "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, pubdelete bool, \
         pubtruncate bool, pubviaroot bool=f",
        crate::publications::publications,
    ),
    empty("pg_publication_namespace", "oid oid, pnpubid oid, pnnspid oid"),
    table(
        "pg_publication_rel",
        "oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2vector",
        crate::publications::named_tables,
    ),
    // A table's place in this list is its number, so new ones go last.
    empty(
        "pg_policies",
        "schemaname name, tablename name, policyname name, permissive text, roles name[], cmd text, qual text, with_check text",
    ),
    table(
        "pg_sequences",
        "schemaname name, sequencename name, sequenceowner name, data_type regtype, start_value int8, min_value int8, \
         max_value int8, increment_by int8, cycle bool, cache_size int8",
        |catalog| {
            let describe = |s: &lg_catalog::Sequence| {
                let named = row![
                    catalog.schema_name(s.name.schema),
                    &*s.name,
                    &*s.access.owner,
                    Value::regtype(&s.ty)
                ];
                [named, row![s.start, s.min, s.max, s.increment, false, s.cache]].concat()
            };
            catalog.sequences().map(|sequence| describe(sequence)).collect()
        },
    ),
    table(
        "pg_cast",
        "oid oid, castsource oid, casttarget oid, castcontext char, castfunc oid, castmethod char",
        casts,
    ),
    table("pg_get_keywords", "word text, catcode char, barelabel bool", |_| {
        missing::keywords()
            .into_iter()
            .map(|(word, category, is_bare)| row![word, category, is_bare])
            .collect()
    }),
    // Tools list relations through these. Nothing keeps their counters, so asking for one is refused.
    table("pg_stat_all_tables", "relid oid, schemaname name, relname name, n_live_tup int8", listed_tables),
    table("pg_stat_user_tables", "relid oid, schemaname name, relname name, n_live_tup int8", listed_tables),
    table("pg_statio_all_tables", "relid oid, schemaname name, relname name", listed_tables),
    table("pg_statio_user_tables", "relid oid, schemaname name, relname name", listed_tables),
    table("pg_stat_all_indexes", LISTED_INDEX, listed_indexes),
    table("pg_stat_user_indexes", LISTED_INDEX, listed_indexes),
];

const LISTED_INDEX: &str = "relid oid, indexrelid oid, schemaname name, relname name, indexrelname name";

fn materialized_views(catalog: &Catalog) -> Rows {
    let describe = |table @ lg_catalog::Table { name, access, .. }: &lg_catalog::Table| {
        let own = table.materialized.as_ref()?;
        Some(row![
            catalog.schema_name(name.schema),
            &**name,
            &*access.owner,
            Value::Null,
            has_index(table),
            own.is_populated,
            own.query.sql(catalog)
        ])
    };
    catalog.tables().filter_map(|table| describe(table)).collect()
}

fn listed_tables(catalog: &Catalog) -> Rows {
    catalog
        .tables()
        .map(|table| row![table.oid, catalog.schema_name(table.name.schema), &*table.name])
        .collect()
}

fn listed_indexes(catalog: &Catalog) -> Rows {
    indexes(catalog)
        .map(|index| {
            row![
                index.table.oid,
                index.oid,
                catalog.schema_name(index.table.name.schema),
                &*index.table.name,
                index.name
            ]
        })
        .collect()
}

/// Those of PostgreSQL's that work here.
fn casts(_: &Catalog) -> Rows {
    let contexts = [(Coercion::Implicit, "i"), (Coercion::Assignment, "a"), (Coercion::Explicit, "e")];
    let pairs = Type::scalars().flat_map(|from| Type::scalars().map(move |to| (from.clone(), to)));
    let describe = |(oid, (from, to)): (Oid, (Type, Type))| {
        let (_, context) = contexts.iter().find(|(how, _)| how.allows(&from, &to))?;
        Some(row![oid, from.oid(), to.oid(), *context])
    };
    (10_100..)
        .zip(pairs.filter(|(from, to)| missing::is_listed_cast(from, to)))
        .filter_map(describe)
        .collect()
}

/// The role that was made with the cluster owns what nobody created.
fn first_role(catalog: &Catalog) -> &lg_catalog::Role {
    catalog.roles().min_by_key(|role| role.oid).expect("the administrator cannot be dropped")
}

fn all_relations(catalog: &Catalog) -> impl Iterator<Item = Relation<'_>> {
    relations(catalog)
        .chain(user_types::composite_relations(catalog))
        .chain(system_tables(&first_role(catalog).name))
}

fn has_index(table: &lg_catalog::Table) -> bool {
    table.primary_key.is_some() || !table.indexes.is_empty()
}

pub fn collation(ty: &Type, declared: Option<Collation>) -> Oid {
    let own = match ty.element().unwrap_or(ty) {
        Type::Name => Some(Collation::C),
        ty => ty.is_string().then_some(Collation::Default),
    };
    COLLATIONS.iter().find(|known| Some(known.1) == declared.or(own)).map_or(0, |known| known.0)
}

/// `pg_dump` needs a row for every number.
fn dropped_columns(catalog: &Catalog) -> impl Iterator<Item = Vec<Value>> {
    catalog.tables().flat_map(|table| {
        let dropped = table.columns.iter().enumerate().filter(|(_, own)| own.hidden && !own.is_row_id());
        dropped.map(|(position, own)| {
            let number = table.column_number(position);
            let name = format!("........pg.dropped.{number}........");
            row![
                table.oid,
                name,
                0,
                own.ty.size(),
                number,
                -1,
                0,
                false,
                false,
                "",
                0,
                "",
                "p",
                "",
                true,
                true,
                0
            ]
        })
    })
}

pub fn each_attribute<'a>(
    relations: impl Iterator<Item = Relation<'a>>,
    row: impl Fn(&Relation, Attribute) -> Option<Vec<Value>>,
) -> Rows {
    let of_relation = |relation: Relation| {
        relation.attributes().into_iter().filter_map(|own| row(&relation, own)).collect::<Rows>()
    };
    relations.flat_map(of_relation).collect()
}

fn classes(catalog: &Catalog) -> Rows {
    let describe = |relation: Relation| {
        let (kind, method, checks, indexed) = match relation.kind {
            Kind::Table(table) => (
                if table.materialized.is_some() { "m" } else { "r" },
                HEAP,
                table.checks.len(),
                has_index(table),
            ),
            Kind::Index(_) => ("i", BTREE, 0, false),
            Kind::View(_) => ("v", 0, 0, false),
            Kind::Sequence => ("S", 0, 0, false),
            Kind::System(_) => ("r", HEAP, 0, false),
            Kind::Composite(_) => ("c", 0, 0, false),
        };
        let letters = if matches!(relation.kind, Kind::Sequence) { acl::OF_SEQUENCE } else { acl::OF_TABLE };
        let options = match relation.kind {
            Kind::Table(table) => {
                table.options().map(|(name, value)| Value::Text(format!("{name}={value}"))).collect()
            }
            _ => Vec::new(),
        };
        let owner = role_oid(catalog, relation.owner);
        let columns = match relation.kind {
            // Dropped ones count.
            Kind::Table(table) => table.column_number(table.columns.len() - 1),
            _ => relation.attributes().len() as i64,
        };
        row![
            relation.oid,
            relation.name,
            owner,
            kind,
            method,
            columns,
            checks as i64,
            indexed,
            catalog.entry(relation.oid).and_then(|own| acl::list(own.access()?, letters)),
            relation.schema,
            kind == "v",
            (!options.is_empty()).then_some(options),
            // psql looks for foreign keys only then.
            matches!(relation.kind, Kind::Table(own) if !own.triggers.is_empty() || !own.foreign_keys.is_empty() || catalog.is_referenced(own)),
            if catalog.is_temporary_schema(relation.schema) { "t" } else { "p" },
            !matches!(relation.kind, Kind::Table(own) if own.materialized.as_ref().is_some_and(|own| !own.is_populated)),
            // A row type has its relation's number.
            if matches!(relation.kind, Kind::Table(_) | Kind::View(_)) { relation.oid } else { 0 }
        ]
    };
    all_relations(catalog).map(describe).collect()
}

fn types(catalog: &Catalog) -> Rows {
    let mut rows = Vec::new();
    for ty in Type::scalars() {
        let category = user_types::category(&ty);
        let kind = if matches!(ty, Type::Void | Type::Unknown) { "p" } else { "b" };
        let (name, array, owner) = (ty.name(), ty.clone().array().oid(), first_role(catalog).oid);
        let is_spaced = matches!(category, "D" | "I" | "T")
            || matches!(name, "numeric" | "uuid" | "json" | "jsonb" | "void");
        let input = Value::reference(0, &format!("{name}{}in", if is_spaced { "_" } else { "" }));
        rows.push(row![
            ty.oid(),
            name,
            ty.size(),
            kind,
            category,
            ty.element().map_or(0, Type::oid),
            array,
            input,
            collation(&ty, None),
            owner
        ]);
        if array != 0 {
            let input = Value::reference(ARRAY_IN.0, ARRAY_IN.1);
            rows.push(row![
                array,
                format!("_{name}"),
                -1,
                kind,
                "A",
                ty.oid(),
                0,
                input,
                collation(&ty, None),
                owner
            ]);
        }
    }
    rows.extend(crate::routines::pseudo_types(first_role(catalog).oid));
    rows.extend(user_types::types(catalog));
    rows
}
