//! PostgreSQL's other statements, as our tree would hold them.

use lg_catalog::{Class, Privilege};
use lg_syntax::ast::*;
use lg_types::Mode;

use crate::define::define;
use crate::expr::{decimal, expr, literal, type_name};
use crate::postgres::{Node, Read};
use crate::query::{data, relation};

pub fn preset(node: &mut Node) -> Read<Preset> {
    match set(node)? {
        Command::Set { name, value, .. } => Ok(Preset { name: Some(name), value }),
        Command::Reset(name) => Ok(Preset { name, value: None }),
        _ => node.unknown(),
    }
}

pub fn role(node: &mut Node) -> Read<String> {
    match node.text("roletype").as_str() {
        "ROLESPEC_CSTRING" => Ok(node.text("rolename")),
        "ROLESPEC_PUBLIC" => Ok("public".into()),
        other => Err(other.into()),
    }
}

pub fn values(node: &mut Node) -> Read<Vec<String>> {
    Ok(vec![match node.kind().as_str() {
        "List" => return Ok(node.all("items", values)?.concat()),
        "String" => node.text("sval"),
        "Integer" => node.number("ival").to_string(),
        "Float" => decimal(&node.text("fval")),
        "Boolean" => node.flag("boolval").to_string(),
        "A_Star" => "*".into(),
        "RoleSpec" => role(node)?,
        "TypeName" => type_name(node)?.name.to_string().replace("pg_catalog.", ""),
        _ => match literal(node)? {
            Literal::Number(text) | Literal::String(text) => text,
            _ => return node.unknown(),
        },
    }])
}

pub fn option(node: &mut Node) -> Read<(String, Vec<String>)> {
    node.is("defaction", "DEFELEM_UNSPEC");
    Ok((node.text("defname"), node.optional("arg", values)?.unwrap_or_default()))
}

fn modes(node: &mut Node, field: &str) -> Read<Modes> {
    let mut modes = Modes::default();
    for (name, value) in node.all(field, option)? {
        match (name.as_str(), value[0].as_str()) {
            ("transaction_isolation", level) => modes.isolation = Isolation::parse(level),
            ("transaction_read_only", on) => modes.read_only = Some(on == "1"),
            ("transaction_deferrable", "0") => {}
            _ => return Err(name),
        }
    }
    Ok(modes)
}

fn hint(tag: &'static str) -> Command {
    Command::Hint { tag, tables: Vec::new() }
}

pub fn command(node: &mut Node) -> Read<Command> {
    if let Some(own) = crate::trigger::definition(node)? {
        return Ok(Command::Define(own.into()));
    }
    if let Some(own) = crate::routine::command(node)? {
        return Ok(own);
    }
    Ok(match node.kind().as_str() {
        "SelectStmt" | "InsertStmt" | "UpdateStmt" | "DeleteStmt" | "MergeStmt" => Command::Data(data(node)?),
        "TransactionStmt" => Command::Transaction(transaction(node)?),
        "VariableSetStmt" => set(node)?,
        "VariableShowStmt" => {
            Command::Show(Some(node.text("name").to_lowercase()).filter(|name| name != "all"))
        }
        "ExplainStmt" => {
            let options = node.all("options", option)?;
            let json = options
                .iter()
                .rfind(|own| own.0 == "format")
                .is_some_and(|own| own.1.concat().to_lowercase() == "json");
            let analyze = options.into_iter().rfind(|(name, _)| name == "analyze");
            let analyze = analyze
                .is_some_and(|(_, value)| !["false", "off", "0"].contains(&&*value.concat().to_lowercase()));
            match (node.one("query", command)?, Explain { analyze, json }) {
                (Command::Execute { name, arguments, .. }, how) => {
                    Command::Execute { name, arguments, explain: Some(how) }
                }
                (Command::Data(data), how) => Command::Explain { how, data },
                _ => return node.unknown(),
            }
        }
        "PrepareStmt" => Command::Prepare {
            name: node.text("name"),
            types: node.all("argtypes", type_name)?,
            text: format!("{:?}", Command::Data(node.one("query", data)?)),
        },
        "ExecuteStmt" => {
            Command::Execute { name: node.text("name"), arguments: node.all("params", expr)?, explain: None }
        }
        "DeallocateStmt" if node.flag("isall") => Command::Deallocate(None),
        "DeallocateStmt" => Command::Deallocate(node.optional_text("name")),
        "DeclareCursorStmt" => match node.number("options") {
            bits if bits & 2 != 0 => return Err("SCROLL".into()),
            bits => Command::Declare {
                name: node.text("portalname"),
                binary: bits & 1 != 0,
                hold: bits & 0x20 != 0,
                data: node.one("query", data)?,
            },
        },
        "FetchStmt" if node.is("direction", "FETCH_FORWARD") => Command::Fetch {
            name: node.text("portalname"),
            count: Some(node.number("howMany") as u64).filter(|&count| count != i64::MAX as u64),
            skip: node.flag("ismove"),
        },
        "ClosePortalStmt" => Command::Close(node.optional_text("portalname")),
        "CopyStmt" => copy(node)?,
        "LockStmt" => {
            let level = node.number("mode");
            Command::Lock {
                tables: node.all("relations", relation)?,
                mode: match level {
                    1 => None,
                    5 => Some(Mode::Shared),
                    7 | 8 => Some(Mode::Exclusive),
                    _ => return node.unknown(),
                },
                bars_readers: level == 8,
                nowait: node.flag("nowait"),
            }
        }
        "DiscardStmt" if node.is("target", "DISCARD_ALL") => Command::DiscardAll,
        "DiscardStmt" if node.is("target", "DISCARD_PLANS") => hint("DISCARD"),
        "DiscardStmt" if node.is("target", "DISCARD_TEMP") => {
            Command::Define(Box::new(Define::DiscardTemporary))
        }
        "UnlistenStmt" => Command::Unlisten(node.optional_text("conditionname")),
        "ListenStmt" => Command::Listen(node.text("conditionname")),
        "NotifyStmt" => {
            Command::Notify { channel: node.text("conditionname"), payload: node.text("payload") }
        }
        "ConstraintsSetStmt" => Command::SetConstraints {
            names: node.all("constraints", relation)?,
            deferred: node.flag("deferred"),
        },
        "CheckPointStmt" => hint("CHECKPOINT"),
        "VacuumStmt" => {
            node.skip(&["options"]);
            let tables =
                node.all("rels", |node| node.texts("va_cols").and_then(|_| node.one("relation", relation)))?;
            Command::Hint { tag: if node.flag("is_vacuumcmd") { "VACUUM" } else { "ANALYZE" }, tables }
        }
        "CreateRoleStmt"
        | "AlterRoleStmt"
        | "DropRoleStmt"
        | "GrantStmt"
        | "GrantRoleStmt"
        | "AlterRoleSetStmt"
        | "AlterDefaultPrivilegesStmt" => Command::Admin(admin(node)?),
        _ => Command::Define(Box::new(define(node)?)),
    })
}

fn transaction(node: &mut Node) -> Read<TransactionControl> {
    use TransactionControl::*;
    Ok(match &node.text("kind")["TRANS_STMT_".len()..] {
        "BEGIN" => Begin { modes: modes(node, "options")?, tag: "BEGIN" },
        "START" => Begin { modes: modes(node, "options")?, tag: "START TRANSACTION" },
        "COMMIT" => Commit { chain: node.flag("chain") },
        "ROLLBACK" => Rollback { chain: node.flag("chain") },
        "SAVEPOINT" => Savepoint(node.text("savepoint_name")),
        "RELEASE" => Release(node.text("savepoint_name")),
        "ROLLBACK_TO" => RollbackTo(node.text("savepoint_name")),
        other => return Err(other.into()),
    })
}

fn set(node: &mut Node) -> Read<Command> {
    node.skip(&["jumble_args"]);
    let (name, local) = (node.text("name").to_lowercase(), node.flag("is_local"));
    Ok(match node.text("kind").as_str() {
        "VAR_SET_VALUE" => {
            let values = node.all("args", values)?.concat();
            let value = if name == "search_path" { lg_catalog::name_list(values) } else { values.join(", ") };
            Command::Set { name, value: Some(value), local }
        }
        "VAR_SET_DEFAULT" => Command::Set { name, value: None, local },
        "VAR_SET_MULTI" if name == "transaction snapshot" => {
            Command::SetSnapshot(node.all("args", values)?.concat().concat())
        }
        "VAR_SET_MULTI" => {
            Command::SetTransaction { modes: modes(node, "args")?, session: name != "transaction" }
        }
        "VAR_RESET" => Command::Reset(Some(name)),
        "VAR_RESET_ALL" => Command::Reset(None),
        other => return Err(other.into()),
    })
}

fn copy(node: &mut Node) -> Read<Command> {
    // A flag in the notation without brackets is `true` there, and has no argument here.
    let flag = |node: &mut Node| {
        let bare = node.clone().node("arg").is_some_and(|arg| arg.kind() == "Boolean");
        option(node).map(|(name, value)| (name, if bare { Vec::new() } else { value }))
    };
    let (columns, options) = (node.texts("attlist")?, node.all("options", flag)?);
    if node.flag("is_from") {
        return Ok(Command::CopyFrom { table: node.one("relation", relation)?, columns, options });
    }
    let Some(name) = node.optional("relation", relation)? else {
        return Ok(Command::CopyTo { table: None, data: node.one("query", data)?, options });
    };
    let column = |name: &String| Output::Expr { expr: Expr::Column(Name::new(name)), alias: None };
    let star = columns.is_empty().then_some(Output::Star { table: None, span: Span::default() });
    let from = vec![FromItem { source: Source::Relation(name.clone()), alias: None, span: Span::default() }];
    let select =
        Select { outputs: columns.iter().map(column).chain(star).collect(), from, ..Select::default() };
    Ok(Command::CopyTo { table: Some(name), data: Box::new(Data::Query(select.into())), options })
}

fn role_options(node: &mut Node) -> Read<Vec<RoleOption>> {
    let each = |(name, mut value): (String, Vec<String>)| match (name.as_str(), value == ["true"]) {
        ("superuser", on) => Some(Ok(RoleOption::Superuser(on))),
        ("canlogin", on) => Some(Ok(RoleOption::Login(on))),
        ("createdb", on) => Some(Ok(RoleOption::CreatesDatabases(on))),
        ("isreplication", on) => Some(Ok(RoleOption::Replicates(on))),
        ("password", _) => Some(Ok(RoleOption::Password(value.pop()))),
        ("addroleto", _) => Some(Ok(RoleOption::InRoles(value))),
        ("inherit", true) | ("createrole" | "bypassrls", false) => None,
        _ => Some(Err(name)),
    };
    node.all("options", option)?.into_iter().filter_map(each).collect()
}

fn admin(node: &mut Node) -> Read<Admin> {
    Ok(match node.kind().as_str() {
        "CreateRoleStmt" => {
            let login = RoleOption::Login(node.text("stmt_type") == "ROLESTMT_USER");
            Admin::CreateRole {
                name: node.text("role"),
                options: [login].into_iter().chain(role_options(node)?).collect(),
            }
        }
        "AlterRoleStmt" if node.is("action", 1) => {
            Admin::AlterRole { name: node.one("role", role)?, options: role_options(node)? }
        }
        "AlterRoleSetStmt" => Admin::AlterRole {
            name: node.one("role", role)?,
            options: vec![RoleOption::Preset(node.one("setstmt", preset)?)],
        },
        "AlterDefaultPrivilegesStmt" => {
            let options = node.all("options", option)?;
            let [owners, schemas] = ["roles", "schemas"].map(|name| {
                options.iter().filter(|own| own.0 == name).flat_map(|own| own.1.clone()).collect()
            });
            let Admin::Grant(Grant { revoke, on: GrantOn::All(class, _, privileges), columns, grantees }) =
                node.one("action", admin)?
            else {
                return node.unknown();
            };
            Admin::Grant(Grant {
                revoke,
                on: GrantOn::Future { owners, schemas, class, privileges },
                columns,
                grantees,
            })
        }
        "DropRoleStmt" => {
            Admin::DropRoles { names: node.all("roles", role)?, if_exists: node.flag("missing_ok") }
        }
        _ => {
            node.skip(&["behavior"]);
            let grantees = node.all(if node.has("grantees") { "grantees" } else { "grantee_roles" }, role)?;
            let mut columns = Vec::new();
            let on = granted(node, &mut columns)?;
            Admin::Grant(Grant { revoke: !node.flag("is_grant"), on, columns, grantees })
        }
    })
}

fn granted(node: &mut Node, columns: &mut Vec<(String, Vec<Privilege>)>) -> Read<GrantOn> {
    use Privilege::*;
    let named = |node: &mut Node| Ok(node.text("priv_name"));
    if node.has("granted_roles") {
        return node.all("granted_roles", named).map(GrantOn::Roles);
    }
    let names = node.all("privileges", |node| Ok((named(node)?, node.texts("cols")?)))?;
    let is = |own: &Privilege, name: &str| name.is_empty() || format!("{own:?}").to_lowercase() == name;
    for (name, listed) in &names {
        let held = Vec::from_iter([Select, Insert, Update].into_iter().filter(|own| is(own, name)));
        columns.extend(listed.iter().map(|column| (column.clone(), held.clone())));
    }
    let has =
        |own: &Privilege| names.is_empty() || names.iter().any(|(name, on)| on.is_empty() && is(own, name));
    let among = |all: &[Privilege]| Vec::from_iter(all.iter().copied().filter(has));
    let (of_relations, of_schemas) =
        (among(&[Select, Insert, Update, Delete, Truncate, Usage]), among(&[Usage, Create]));
    if let Some(kind) = crate::routine::kind(node, "objtype") {
        return Ok(match node.text("targtype") == "ACL_TARGET_OBJECT" {
            true => GrantOn::Routines(node.all("objects", |own| crate::routine::routine_name(own, kind))?),
            false => GrantOn::AllRoutines(kind, node.texts("objects")?),
        });
    }
    Ok(match (node.text("targtype") == "ACL_TARGET_OBJECT", node.text("objtype").as_str()) {
        (true, kind @ ("OBJECT_TABLE" | "OBJECT_SEQUENCE")) => {
            let class = if kind == "OBJECT_TABLE" { Class::Tables } else { Class::Sequences };
            GrantOn::Relations(class, node.all("objects", relation)?, of_relations)
        }
        (true, "OBJECT_SCHEMA") => GrantOn::Objects(ObjectKind::Schema, node.texts("objects")?, of_schemas),
        (true, "OBJECT_DATABASE") => GrantOn::Objects(
            ObjectKind::Database,
            node.texts("objects")?,
            among(&[Create, Temporary, Connect]),
        ),
        (false, "OBJECT_TABLE") => GrantOn::All(Class::Tables, node.texts("objects")?, of_relations),
        (false, "OBJECT_SEQUENCE") => GrantOn::All(Class::Sequences, node.texts("objects")?, of_relations),
        (false, "OBJECT_SCHEMA") => GrantOn::All(Class::Schemas, Vec::new(), of_schemas),
        _ => return node.unknown(),
    })
}
