//! Functions that read the catalog, and the look-ups behind `regclass` and its kin.

use lg_bind::Argument;
use lg_catalog::{Catalog, Entry, FullName, Oid, SYSTEM_SCHEMAS, Space, no_such_relation};
use lg_types::{Error, PgLsn, Result, error};
use lg_value::typing::Typer;
use lg_value::{Coercion, Expr, Type, Value, quote_identifier};

use crate::acl::default_grants;
use crate::objects::*;
use crate::pg_catalog::{ARRAY_IN, ARRAY_IN_SIGNATURE};
use crate::{INFORMATION_SCHEMA, Sizes, comments, privileges, routines, sizes, usage, user_types};

/// The [`lg_value::Kind::External`] numbers from here up belong to [`call`].
pub const FIRST_ID: usize = 1000;

type Code = fn(&Call) -> Result<Value>;

/// Names separated by spaces; argument types, of which those after `|` may be left out; the result's type.
/// All but `format_type` give NULL for a NULL argument.
static FUNCTIONS: &[(&str, &str, Type, Code)] = &[
    ("format_type", "oid int4", Type::Text, |c| {
        // A bare `character` would have the length 1.
        if c.args[1].as_int().is_some_and(|modifier| modifier < 0)
            && let Some(ty) =
                Type::from_oid(c.oid()).filter(|ty| ty.holds(&Type::Char(None)) || ty.holds(&Type::Padded))
        {
            return Ok(lg_catalog::type_sql(&ty).into());
        }
        let modifier = c.args[1].as_int().unwrap_or(-1) as i32;
        Ok(user_types::type_name(c.catalog, c.oid(), modifier).unwrap_or("???".into()).into())
    }),
    ("pg_get_expr", "text oid | bool", Type::Text, |c| Ok(c.args[0].clone())),
    ("pg_get_userbyid", "oid", Type::Name, |c| {
        let role = c.catalog.entry(c.oid()).and_then(Entry::role);
        Ok(role.map_or_else(|| format!("unknown (OID={})", c.oid()), |role| role.name.clone()).into())
    }),
    ("pg_get_indexdef", "oid | int4 bool", Type::Text, |c| {
        let describe = |index: Index| match c.args.get(1).and_then(Value::as_int).unwrap_or(0) {
            0 => index.definition(c.catalog),
            n => index.column_sql(c.catalog, (n - 1) as usize),
        };
        Ok(c.table()
            .and_then(|table| indexes_of(table).find(|index| index.oid == c.oid()))
            .map(describe)
            .into())
    }),
    ("pg_get_constraintdef", "oid | bool", Type::Text, |c| {
        let found =
            c.table().and_then(|table| constraints_of(c.catalog, table).find(|own| own.oid == c.oid()));
        let of_domain = || {
            let (_, domain, check) = user_types::checks(c.catalog).find(|own| own.2.oid == c.oid())?;
            Some(user_types::check_definition(c.catalog, domain, check))
        };
        Ok(found.map(|own| own.definition()).or_else(of_domain).into())
    }),
    ("pg_get_viewdef", "text | bool", Type::Text, |c| {
        let query = c.catalog.named(&c.relation(0)?).and_then(Entry::query);
        Ok(query.map(|query| format!(" {};", query.sql(c.catalog))).into())
    }),
    ("pg_get_triggerdef", "oid | bool", Type::Text, |c| {
        let is_pretty = c.args.get(1) == Some(&Value::Bool(true));
        let describe = |(table, own)| crate::triggers::definition(c.catalog, table, own, is_pretty);
        Ok(c.catalog.trigger(c.oid()).map(describe).into())
    }),
    ("pg_get_ruledef", "oid | bool", Type::Text, |c| {
        let rule = |(_, view, query): (_, &Entry, &lg_catalog::Definition)| {
            let (name, query) = (c.catalog.qualified_sql(&view.full_name()), query.sql(c.catalog));
            format!("CREATE RULE \"_RETURN\" AS\n    ON SELECT TO {name} DO INSTEAD  {query};")
        };
        Ok(rules(c.catalog).find(|own| own.0 == c.oid()).map(rule).into())
    }),
    ("pg_get_serial_sequence", "text text", Type::Text, |c| {
        let name = c.relation(0)?;
        if c.catalog.view(&name).is_some_and(|view| view.columns.iter().any(|(own, _)| own == c.text(1))) {
            return Ok(Value::Null);
        }
        let table = c.catalog.table(&name)?;
        let sequence = sequence_of(c.catalog, table, table.position(c.text(1))?);
        Ok(sequence.map(|sequence| c.catalog.qualified_sql(&sequence.name)).into())
    }),
    ("leasegrid_definitions", "", Type::Json, |c| match c.catalog.is_superuser(c.role) {
        true => Ok(serde_json::to_string(&crate::Script::of(c.catalog)).map_err(Error::internal)?.into()),
        false => Err(error!(
            INSUFFICIENT_PRIVILEGE,
            "only a superuser may read all definitions, which include passwords"
        )),
    }),
    ("has_table_privilege", "text text | text", Type::Bool, privileges::on_table),
    ("has_sequence_privilege", "text text | text", Type::Bool, privileges::on_sequence),
    ("has_any_column_privilege", "text text | text", Type::Bool, privileges::on_any_column),
    ("has_column_privilege", "text text text | text", Type::Bool, privileges::on_column),
    ("has_schema_privilege", "text text | text", Type::Bool, privileges::on_schema),
    ("has_database_privilege", "text text | text", Type::Bool, privileges::on_database),
    ("acldefault", "char oid", Type::Unknown, |c| {
        let owner = c.catalog.entry(c.args[1].as_int().unwrap_or(0) as Oid).and_then(Entry::role);
        default_grants(c.text(0), owner.map_or("", |role| &role.name)).map(Value::Array)
    }),
    ("pg_has_role", "text text | text", Type::Bool, privileges::on_role),
    ("pg_tablespace_location", "oid", Type::Text, |_| Ok("".into())),
    ("pg_table_is_visible", "oid", Type::Bool, |c| Ok((!c.is_hidden(c.oid())).into())),
    ("pg_type_is_visible", "oid", Type::Bool, |c| {
        let relation = c.oid().checked_sub(routines::ARRAY_OF_ROWS).unwrap_or(c.oid());
        if c.catalog.row_type(relation).is_some() {
            return Ok((!c.is_hidden(relation)).into());
        }
        let own =
            c.catalog.type_numbered(c.oid()).or_else(|| c.catalog.type_numbered(c.oid().wrapping_sub(1)));
        Ok(own.is_none_or(|own| c.catalog.is_visible(Space::Types, &own.name)).into())
    }),
    ("pg_collation_is_visible", "oid", Type::Bool, |_| Ok(true.into())),
    ("pg_function_is_visible", "oid", Type::Bool, |c| {
        Ok(c.routine().is_none_or(|own| own.is_visible(c.catalog)).into())
    }),
    ("pg_get_functiondef", "oid", Type::Text, |c| {
        Ok(c.routine().map(|own| routines::definition(c.catalog, own)).into())
    }),
    ("pg_get_function_arguments", "oid", Type::Text, |c| {
        Ok(c.routine().map(|own| routines::arguments(c.catalog, own, Some(crate::defaults::respelt))).into())
    }),
    ("pg_get_function_identity_arguments", "oid", Type::Text, |c| {
        Ok(c.routine().map(|own| routines::arguments(c.catalog, own, None)).into())
    }),
    ("pg_get_function_result", "oid", Type::Text, |c| {
        Ok(c.routine().and_then(|own| routines::result(c.catalog, own)).into())
    }),
    ("has_function_privilege", "text text | text", Type::Bool, privileges::on_function),
    ("to_regproc", "text", Type::Reference, |c| Ok(c.routine_by_name("regproc")?.into())),
    ("to_regprocedure", "text", Type::Reference, |c| Ok(c.routine_by_name("regprocedure")?.into())),
    ("current_schemas", "bool", Type::Unknown, |c| {
        let temporary = c.catalog.schema_named(lg_catalog::TEMPORARY_SCHEMA).map(|own| &*own.name);
        let implicit = temporary.into_iter().chain([crate::PG_CATALOG]).filter(|_| c.args[0] == true.into());
        Ok(Value::Array(
            implicit
                .filter(|own| c.path().all(|named| named != *own))
                .chain(c.path())
                .map(Value::from)
                .collect(),
        ))
    }),
    ("current_schema", "", Type::Name, |c| Ok(c.path().next().into())),
    ("pg_encoding_to_char", "int4", Type::Name, |c| Ok(if c.oid() == 6 { "UTF8" } else { "" }.into())),
    ("leasegrid_label", "oid text", Type::Text, |c| {
        let label = |_| c.catalog.label(&FullName::new(c.oid(), c.text(1)));
        Ok(c.catalog.schema_numbered(c.oid()).map_or(c.text(1).into(), label).into())
    }),
    ("pg_is_other_temp_schema", "oid", Type::Bool, |c| Ok(is_of_other_session(c.catalog, c.oid()).into())),
    ("pg_relation_is_publishable", "oid", Type::Bool, |c| {
        let table = c.catalog.entry(c.oid()).and_then(Entry::table);
        Ok(table.is_some_and(|table| c.catalog.may_publish(table).is_some()).into())
    }),
    ("pg_my_temp_schema", "", Type::Oid, |c| {
        Ok(c.catalog.schema_named(lg_catalog::TEMPORARY_SCHEMA).map_or(0, |own| own.oid).into())
    }),
    ("obj_description", "oid | text", Type::Text, |c| {
        let class = c.args.get(1).map(|_| system_relations().find(|own| own.1 == c.text(1)).map(|own| own.0));
        let is_listed = |own: Oid| {
            ![PG_AUTHID_OID, PG_DATABASE_OID].contains(&own) && class.is_none_or(|class| class == Some(own))
        };
        Ok(comments::find(c.catalog, c.oid(), |own| own.column == 0 && is_listed(own.class)))
    }),
    ("shobj_description", "oid text", Type::Text, |c| {
        Ok(comments::find(c.catalog, c.oid(), |own| {
            matches!((own.class, c.text(1)), (PG_AUTHID_OID, "pg_authid") | (PG_DATABASE_OID, "pg_database"))
        }))
    }),
    ("col_description", "oid int4", Type::Text, |c| {
        Ok(comments::find(c.catalog, c.oid(), |own| {
            own.class == PG_CLASS_OID && c.args[1] == own.column.into()
        }))
    }),
    // No object has a partition or any of these definitions.
    ("pg_partition_ancestors", "oid", Type::Oid, nothing),
    (
        "pg_get_statisticsobjdef_columns pg_get_partkeydef pg_get_function_sqlbody",
        "oid | bool",
        Type::Text,
        nothing,
    ),
    ("pg_table_size", "text", Type::Int8, sizes::own),
    ("pg_relation_size", "text | text", Type::Int8, sizes::own),
    ("pg_indexes_size", "text", Type::Int8, sizes::indexes),
    ("pg_total_relation_size", "text", Type::Int8, sizes::total),
    ("pg_database_size", "text", Type::Int8, sizes::database),
    ("pg_tablespace_size", "text", Type::Int8, nothing),
    ("to_regclass", "text", Type::Reference, |c| Ok(c.by_name("regclass").into())),
    ("to_regtype", "text", Type::Reference, |c| Ok(c.by_name("regtype").into())),
    ("to_regnamespace", "text", Type::Reference, |c| Ok(c.by_name("regnamespace").into())),
    ("to_regrole", "text", Type::Reference, |c| Ok(c.by_name("regrole").into())),
    (FIELD_OF_IDENTITY, "oid oid int4 text", Type::Text, identify),
    (CAST, "text text", Type::Reference, cast),
    (usage::CHECKED_NAME, "text", Type::Text, usage::checked_name),
    ("pg_get_replica_identity_index", "oid", Type::Oid, |c| {
        Ok(c.table().and_then(|table| table.primary_key.as_ref()).map(|key| key.oid).into())
    }),
    ("pg_last_wal_receive_lsn", "", Type::Text, nothing),
    ("pg_wal_lsn_diff", "text text", Type::Int8, |c| {
        let (later, earlier) = (c.text(0).parse::<PgLsn>()?, c.text(1).parse::<PgLsn>()?);
        Ok(Value::Int(later.0.0.wrapping_sub(earlier.0.0) as i64))
    }),
];

/// Takes the text of a name or number, and the type to cast it to. No identifier is spelt like this.
pub const CAST: &str = "::";

/// Takes the arguments of `pg_identify_object`, and the name of a field of its result.
pub const FIELD_OF_IDENTITY: &str = "pg_identify_object.";

fn nothing(_: &Call) -> Result<Value> {
    Ok(Value::Null)
}

/// As [`lg_bind::Scope::function`].
pub fn function_names() -> impl Iterator<Item = &'static str> {
    FUNCTIONS.iter().flat_map(|entry| entry.0.split(' '))
}

pub fn function(typer: &mut Typer, name: &str, args: &mut Vec<Argument>) -> Result<Option<Expr>> {
    let Some(index) = FUNCTIONS.iter().position(|entry| entry.0.split(' ').any(|own| own == name)) else {
        return Ok(None);
    };
    lg_value::check_released("function", name)?;
    let (_, takes, returns, _) = &FUNCTIONS[index];
    let types: Vec<Type> = takes.split(' ').filter_map(Type::from_name).collect();
    let required = takes.split(' ').take_while(|word| !matches!(*word, "|" | "")).count();
    if !(required..=types.len()).contains(&args.len()) || args.iter().any(|arg| arg.name.is_some()) {
        return Err(lg_value::missing::function(name, &Vec::from_iter(args.iter().map(|arg| &arg.value.ty))));
    }
    usage::check_computed_name(typer, name, args)?;
    let args = args.drain(..).zip(&types).map(|(arg, ty)| typer.coerce(arg.value, ty, Coercion::Assignment));
    let ty = match name {
        "current_schemas" => Type::Name.array(),
        "acldefault" => Type::Text.array(),
        _ => returns.clone(),
    };
    Ok(Some(Expr::new(lg_value::Kind::External(FIRST_ID + index), ty, args.collect::<Result<_>>()?)))
}

/// Computes a call that [`function`] or [`intercept`](crate::intercept) made, for the session of `role`.
pub fn call(
    catalog: &Catalog,
    role: &str,
    sizes: Option<&Sizes>,
    id: usize,
    args: &[Value],
) -> Result<Value> {
    let entry = id.checked_sub(FIRST_ID).and_then(|index| FUNCTIONS.get(index));
    let (name, .., code) = entry.ok_or_else(|| Error::internal(format!("no catalog function {id}")))?;
    let strict = if *name == "format_type" { 1 } else { args.len() };
    if args.iter().take(strict).any(Value::is_null) {
        Ok(Value::Null)
    } else {
        code(&Call { catalog, role, sizes, args })
    }
}

pub struct Call<'a> {
    pub catalog: &'a Catalog,
    pub role: &'a str,
    pub sizes: Option<&'a Sizes>,
    pub args: &'a [Value],
}

impl Call<'_> {
    fn oid(&self) -> Oid {
        self.shown(self.args[0].as_int().unwrap_or(0) as Oid)
    }

    /// Every number that a client gives comes through here. One of another database becomes nobody's.
    pub fn shown(&self, oid: Oid) -> Oid {
        if self.catalog.hides(oid) { Oid::MAX } else { oid }
    }

    /// The table that the first argument is the number of, or of whose index or constraint it is.
    fn table(&self) -> Option<&lg_catalog::Table> {
        Some(self.catalog.entry_with(self.oid())?.table()?)
    }

    fn routine(&self) -> Option<&lg_catalog::Routine> {
        Some(self.catalog.routine_numbered(self.oid())?)
    }

    /// No catalog lists what is built in.
    fn routine_by_name(&self, kind: &str) -> Result<Option<Value>> {
        let name = split_name(self.text(0).split('(').next().unwrap_or_default()).1;
        match self.by_name(kind) {
            None if lg_value::missing::is_function(&name) => {
                Err(Error::unsupported(format_args!("the {kind} \"{}\"", self.text(0))))
            }
            found => Ok(found),
        }
    }

    pub fn text(&self, index: usize) -> &str {
        self.args[index].as_str().unwrap_or("")
    }

    /// The schemas of `search_path` that exist and may be used, each once.
    fn path(&self) -> impl Iterator<Item = &str> {
        let (Catalog { search, .. }, mut seen) = (self.catalog, std::collections::BTreeSet::new());
        let name = |item| {
            self.catalog
                .schema_in_path(search, item)
                .map(|own| &*own.name)
                .or(SYSTEM_SCHEMAS.contains(&item).then_some(item))
        };
        search.path().filter_map(name).filter(move |name| seen.insert(*name))
    }

    /// The relation whose name or number an argument has. It is empty for a number that is nobody's.
    pub fn relation(&self, index: usize) -> Result<FullName> {
        if let Ok(oid) = self.text(index).parse() {
            return Ok(self.catalog.name_of(self.shown(oid)).unwrap_or_default());
        }
        let oid = self
            .relation_named(self.text(index))
            .ok_or_else(|| no_such_relation(&split_name(self.text(index)).1))?;
        Ok(self
            .catalog
            .name_of(oid)
            .unwrap_or_else(|| FullName::new(PG_CATALOG_OID, split_name(self.text(index)).1)))
    }

    /// `pg_catalog` is searched first.
    fn relation_named(&self, text: &str) -> Option<Oid> {
        let written = lg_syntax::qualified_name(text).ok()?;
        let system = system_relations().find(|own| Some(own.1) == written.builtin());
        system
            .map(|own| own.0)
            .or_else(|| standard_relation(text))
            .or_else(|| self.catalog.oid(&written.relation(self.catalog).ok()?))
    }

    /// Every object that a reference of this type can name, but for relations and types.
    fn objects(&self, kind: &str) -> Vec<(Oid, &str)> {
        match kind {
            "regnamespace" => namespaces(self.catalog).collect(),
            "regrole" => self.catalog.roles().map(|role| (role.oid, &*role.name)).collect(),
            _ => vec![ARRAY_IN],
        }
    }

    fn by_name(&self, kind: &str) -> Option<Value> {
        let oid = match kind {
            "regtype" => routines::type_named(self.catalog, self.text(0))?,
            "regclass" => self.relation_named(self.text(0))?,
            "regproc" | "regprocedure" if let Some(own) = routines::named_in(self.catalog, self.text(0)) => {
                own.oid
            }
            "regprocedure" => (self.text(0).replace(' ', "") == ARRAY_IN_SIGNATURE).then_some(ARRAY_IN.0)?,
            _ => {
                let written = lg_syntax::qualified_name(self.text(0)).ok()?;
                let name = if kind == "regproc" { written.builtin() } else { written.bare() };
                self.objects(kind).into_iter().find(|own| Some(own.1) == name)?.0
            }
        };
        self.by_number(kind, oid)
    }

    /// Whether it is a user's relation that its name alone does not find.
    fn is_hidden(&self, oid: Oid) -> bool {
        self.catalog.name_of(oid).is_some_and(|name| {
            !self.catalog.is_visible(Space::Relations, &name) || system_relations().any(|own| own.1 == &*name)
        })
    }

    fn by_number(&self, kind: &str, oid: Oid) -> Option<Value> {
        let numbered = |own: (Oid, &str)| (own.0 == oid).then(|| quote_identifier(own.1));
        let shown = match kind {
            "regtype" => user_types::type_name(self.catalog, oid, -1)?,
            "regproc" | "regprocedure" if let Some(own) = self.catalog.routine_numbered(oid) => match kind {
                "regproc" => own.name_sql(self.catalog),
                _ => own.signature(self.catalog),
            },
            "regprocedure" => (oid == ARRAY_IN.0).then_some(ARRAY_IN_SIGNATURE)?.into(),
            "regclass" => match self.catalog.name_of(oid) {
                Some(name) if self.is_hidden(oid) => self.catalog.qualified_sql(&name),
                Some(name) => quote_identifier(&name),
                None => system_relations().find_map(numbered).or_else(|| {
                    Some(format!("{INFORMATION_SCHEMA}.{}", standard_relations().find_map(numbered)?))
                })?,
            },
            _ => self.objects(kind).into_iter().find_map(numbered)?,
        };
        Some(Value::reference(oid, &shown))
    }
}

/// The schema, if given, and the name, from text such as `public."Orders"`.
fn split_name(text: &str) -> (Option<String>, String) {
    lg_syntax::qualified_name(text).map(|mut found| (found.qualifier.pop(), found.name)).unwrap_or_default()
}

/// The table in `information_schema` that has this full name.
fn standard_relation(text: &str) -> Option<Oid> {
    let (schema, name) = split_name(text);
    (schema? == INFORMATION_SCHEMA).then(|| standard_relations().find(|own| own.1 == name))?.map(|own| own.0)
}

/// Whether `text` is the name or number of a table in `pg_catalog` or `information_schema`.
pub fn is_system_relation(text: &str) -> bool {
    let (schema, name) = split_name(text);
    schema.is_none_or(|schema| schema == crate::PG_CATALOG)
        && system_relations().any(|own| own.1 == name || text.parse() == Ok(own.0))
        || standard_relation(text).is_some()
        || standard_relations().any(|own| text.parse() == Ok(own.0))
}

fn cast(call: &Call) -> Result<Value> {
    let (text, kind) = (call.text(0), call.text(1));
    match text.parse() {
        Ok(oid) => Ok(call
            .by_number(kind, call.shown(oid))
            .unwrap_or_else(|| Value::reference(oid, if oid == 0 { "-" } else { text }))),
        Err(_) if kind == "regclass" => call.by_name(kind).ok_or_else(|| no_such_relation(text)),
        Err(_) if kind.starts_with("regproc") => call
            .routine_by_name(kind)?
            .ok_or_else(|| error!(UNDEFINED_FUNCTION, "function \"{text}\" does not exist")),
        Err(_) => call
            .by_name(kind)
            .ok_or_else(|| error!(UNDEFINED_OBJECT, "{} \"{text}\" does not exist", &kind[3..])),
    }
}

/// One field of `pg_identify_object`.
fn identify(call: &Call) -> Result<Value> {
    let [_, oid, number] = [0, 1, 2].map(|index| call.args[index].as_int().unwrap_or(0));
    if call.oid() != PG_CLASS_OID || number != 0 {
        return Err(Error::unsupported("pg_identify_object of anything but a relation"));
    }
    let Some(relation) = call.catalog.relation_numbered(call.shown(oid as Oid)) else {
        return Ok(Value::Null);
    };
    let name = quote_identifier(relation.name);
    Ok(match call.text(3) {
        "type" => relation.own_entry().map_or("index", Entry::kind).into(),
        "schema" => quote_identifier(call.catalog.schema_name(relation.full_name().schema)).into(),
        "name" => name.into(),
        "identity" => call.catalog.qualified_sql(&relation.full_name()).into(),
        other => return Err(error!(UNDEFINED_COLUMN, "column \"{other}\" not found in data type record")),
    })
}
