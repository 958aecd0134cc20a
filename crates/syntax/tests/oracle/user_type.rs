//! PostgreSQL's statements about types, extensions, schemas and databases, as our tree would hold them.

use lg_syntax::ast::*;

use crate::command::{option, preset, role, values};
use crate::define::{cascade, column_named, constraint, storage_option, written};
use crate::expr::{name, type_name};
use crate::postgres::{Node, Read};
use crate::query::{defined_column, relation};

fn kind(node: &mut Node, field: &str) -> Option<ObjectKind> {
    let all = [
        ObjectKind::Type,
        ObjectKind::Domain,
        ObjectKind::Extension,
        ObjectKind::Schema,
        ObjectKind::Database,
        ObjectKind::Publication,
    ];
    all.into_iter().find(|kind| node.is(field, format!("OBJECT_{kind:?}").to_uppercase()))
}

fn object(node: &mut Node) -> Read<Name> {
    if node.kind() == "TypeName" { type_name(node).map(|ty| ty.name) } else { values(node).map(name) }
}

fn published_table(node: &mut Node) -> Read<Name> {
    node.is("pubobjtype", "PUBLICATIONOBJ_TABLE");
    node.one("pubtable", |table| table.one("relation", relation))
}

/// `None` for any other statement.
pub fn define(node: &mut Node) -> Read<Option<Define>> {
    Ok(Some(match node.kind().as_str() {
        "CreateEnumStmt" => {
            Define::CreateEnum { name: name(node.texts("typeName")?), labels: node.texts("vals")? }
        }
        "CompositeTypeStmt" => Define::CreateComposite {
            name: node.one("typevar", relation)?,
            fields: node.all("coldeflist", defined_column)?,
        },
        "CreateDomainStmt" => {
            let mut constraints = Vec::new();
            let value = column_named("value".into(), node, &mut constraints)?;
            Define::CreateDomain(CreateDomain { name: name(node.texts("domainname")?), value, constraints })
        }
        "CreateExtensionStmt" => {
            let options = node.all("options", option)?;
            let given = |name| options.iter().rfind(|own| own.0 == name).map(|own| own.1.concat());
            let (name, if_not_exists) = (node.text("extname"), node.flag("if_not_exists"));
            Define::CreateExtension(CreateExtension {
                name,
                if_not_exists,
                schema: given("schema"),
                version: given("new_version"),
            })
        }
        "CreatePublicationStmt" => {
            let tables = node.all("pubobjects", published_table)?;
            Define::CreatePublication(CreatePublication {
                name: node.text("pubname"),
                tables: (!node.flag("for_all_tables")).then_some(tables),
                options: node.all("options", storage_option)?,
            })
        }
        "AlterPublicationStmt" => {
            let (tables, options) =
                (node.all("pubobjects", published_table)?, node.all("options", storage_option)?);
            let change = match node.text("action").as_str() {
                _ if tables.is_empty() => PublicationChange::SetOptions(options),
                "AP_AddObjects" => PublicationChange::AddTables(tables),
                "AP_DropObjects" => PublicationChange::DropTables(tables),
                _ => PublicationChange::SetTables(tables),
            };
            Define::AlterPublication { name: Name::new(node.text("pubname")), change }
        }
        "CreateSchemaStmt" => Define::CreateSchema {
            name: node.optional_text("schemaname"),
            owner: node.node("authrole").and_then(|mut own| role(&mut own).ok()),
            if_not_exists: node.flag("if_not_exists"),
        },
        "CreatedbStmt" => {
            let options = node.all("options", option)?;
            let given = |name| {
                options.iter().rfind(|own| own.0 == name && !own.1.is_empty()).map(|own| own.1.concat())
            };
            let is_builtin = given("locale_provider").is_some_and(|own| own.eq_ignore_ascii_case("builtin"));
            let locale =
                given("builtin_locale").or(given("lc_ctype").filter(|_| !is_builtin)).or(given("locale"));
            let letters = locale.map(|own| {
                if own.contains('.') { lg_value::Letters::Unicode } else { lg_value::Letters::Ascii }
            });
            Define::CreateDatabase { name: node.text("dbname"), owner: given("owner"), letters }
        }
        "DropdbStmt" => Define::DropObjects {
            kind: ObjectKind::Database,
            names: vec![Name::new(node.text("dbname"))],
            if_exists: node.flag("missing_ok"),
            cascade: !node.all("options", option)?.is_empty(),
        },
        "AlterDatabaseSetStmt" => {
            Define::ConfigureDatabase { name: node.text("dbname"), preset: node.one("setstmt", preset)? }
        }
        "AlterObjectSchemaStmt" if let Some(kind) = kind(node, "objectType") => Define::AlterType {
            kind,
            name: node.one("object", object)?,
            change: TypeChange::SetSchema(node.text("newschema")),
        },
        "AlterEnumStmt" => {
            let change = TypeChange::Enum(enum_change(node));
            Define::AlterType { kind: ObjectKind::Type, name: name(node.texts("typeName")?), change }
        }
        "AlterDomainStmt" => {
            let change = TypeChange::Domain(domain_change(node)?);
            Define::AlterType { kind: ObjectKind::Domain, name: name(node.texts("typeName")?), change }
        }
        "RenameStmt" if let Some(kind) = kind(node, "renameType") => {
            node.skip(&["relationType", "behavior"]);
            Define::AlterType {
                kind,
                name: node.optional("object", object)?.unwrap_or_else(|| Name::new(node.text("subname"))),
                change: TypeChange::Rename(node.text("newname")),
            }
        }
        "AlterOwnerStmt" if let Some(kind) = kind(node, "objectType") => {
            let change = TypeChange::SetOwner(role(&mut node.node("newowner").unwrap()).ok());
            Define::AlterType { kind, name: node.one("object", object)?, change }
        }
        "CommentStmt" if let Some(kind) = kind(node, "objtype") => Define::Comment {
            on: Commented::Object(kind, node.one("object", object)?),
            text: node.optional_text("comment"),
        },
        "DropStmt" if let Some(kind) = kind(node, "removeType") => {
            let (if_exists, cascade) = (node.flag("missing_ok"), cascade(node));
            Define::DropObjects { kind, names: node.all("objects", object)?, if_exists, cascade }
        }
        _ => return Ok(None),
    }))
}

fn enum_change(node: &mut Node) -> EnumChange {
    let label = node.text("newVal");
    match node.optional_text("oldVal") {
        Some(old) => EnumChange::Rename { label: old, to: label },
        None => EnumChange::Add {
            label,
            if_not_exists: node.flag("skipIfNewValExists"),
            neighbour: node.optional_text("newValNeighbor"),
            after: node.flag("newValIsAfter"),
        },
    }
}

fn domain_change(node: &mut Node) -> Read<DomainChange> {
    cascade(node);
    Ok(match node.text("subtype").as_str() {
        "T" => DomainChange::Default(node.optional("def", written)?),
        letter @ ("O" | "N") => DomainChange::NotNull(letter == "O"),
        "C" => DomainChange::AddConstraint(node.one("def", |node| constraint(node, None))?),
        "X" => DomainChange::DropConstraint { name: node.text("name"), if_exists: node.flag("missing_ok") },
        other => return Err(other.into()),
    })
}
