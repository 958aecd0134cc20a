//! PostgreSQL's statements about functions and procedures, as our tree would hold them.

use lg_catalog::{Parallel, ParameterMode, Volatility};
use lg_syntax::ast::*;

use crate::command::{preset, role, values};
use crate::define::{cascade, written};
use crate::expr::{function, name, type_name};
use crate::postgres::{Node, Read};

pub fn kind(node: &mut Node, field: &str) -> Option<RoutineKind> {
    let all = [RoutineKind::Function, RoutineKind::Procedure, RoutineKind::Routine];
    all.into_iter().find(|kind| node.is(field, format!("OBJECT_{kind:?}").to_uppercase()))
}

fn routine_type(node: &mut Node) -> Read<RoutineType> {
    let (is_column, ty) = (node.flag("pct_type"), type_name(node)?);
    Ok(if is_column { RoutineType::OfColumn(ty.name) } else { RoutineType::Named(ty) })
}

fn parameter(node: &mut Node) -> Read<RoutineParameter> {
    let word = node.text("mode");
    let mode = match &word["FUNC_PARAM_".len()..] {
        "OUT" => ParameterMode::Out,
        "INOUT" => ParameterMode::InOut,
        "VARIADIC" => ParameterMode::Variadic,
        "TABLE" => ParameterMode::Table,
        _ => ParameterMode::In,
    };
    let (ty, default) = (node.one("argType", routine_type)?, node.optional("defexpr", written)?);
    Ok(RoutineParameter {
        name: node.optional_text("name"),
        mode,
        has_mode: word != "FUNC_PARAM_DEFAULT",
        ty,
        default,
    })
}

pub fn routine_name(node: &mut Node, kind: RoutineKind) -> Read<RoutineName> {
    node.skip(&["objargs"]);
    let parameters =
        (!node.flag("args_unspecified")).then(|| node.all("objfuncargs", parameter)).transpose()?;
    Ok(RoutineName { kind, name: name(node.texts("objname")?), parameters })
}

fn options(node: &mut Node, field: &str) -> Read<Vec<RoutineOption>> {
    let option = |node: &mut Node| {
        node.is("defaction", "DEFELEM_UNSPEC");
        let name = node.text("defname");
        if name == "set" {
            return node.one("arg", preset).map(|own| Some(RoutineOption::Set(own)));
        }
        let value = node.one("arg", values)?.concat();
        Ok(Some(match (name.as_str(), value.as_str()) {
            ("language", _) => RoutineOption::Language(value),
            ("as", _) => RoutineOption::Body(value),
            ("volatility", "immutable") => RoutineOption::Volatility(Volatility::Immutable),
            ("volatility", "stable") => RoutineOption::Volatility(Volatility::Stable),
            ("volatility", _) => RoutineOption::Volatility(Volatility::Volatile),
            ("strict", on) => RoutineOption::Strict(on == "true"),
            ("security", on) => RoutineOption::Definer(on == "true"),
            ("parallel", "safe") => RoutineOption::Parallel(Parallel::Safe),
            ("parallel", "restricted") => RoutineOption::Parallel(Parallel::Restricted),
            ("parallel", "unsafe") => RoutineOption::Parallel(Parallel::Unsafe),
            ("cost", _) => RoutineOption::Cost(value),
            ("rows", _) => RoutineOption::Rows(value),
            ("leakproof", "false") => return Ok(None),
            _ => return Err(name),
        }))
    };
    Ok(node.all(field, option)?.into_iter().flatten().collect())
}

/// `None` for any other statement.
pub fn command(node: &mut Node) -> Read<Option<Command>> {
    let alter = |node: &mut Node, field, kind, change| {
        Ok::<_, String>(Define::AlterRoutine {
            name: node.one(field, |own| routine_name(own, kind))?,
            change,
        })
    };
    let define = match node.kind().as_str() {
        "DoStmt" => {
            let body = |own| if let RoutineOption::Body(body) = own { Some(Command::Do(body)) } else { None };
            return Ok(options(node, "args")?.into_iter().find_map(body));
        }
        "CallStmt" => {
            let call = Call { is_of_procedure: true, ..node.one("funccall", function)? };
            let outputs = vec![Output::Expr { expr: Expr::Call(call.into()), alias: None }];
            return Ok(Some(Command::Call(
                Data::Query(Select { outputs, ..Select::default() }.into()).into(),
            )));
        }
        "CreateFunctionStmt" => Define::CreateRoutine(create(node)?),
        "AlterFunctionStmt" if let Some(kind) = kind(node, "objtype") => {
            let change = RoutineChange::Options(options(node, "actions")?);
            alter(node, "func", kind, change)?
        }
        "AlterObjectSchemaStmt" if let Some(kind) = kind(node, "objectType") => {
            let change = RoutineChange::SetSchema(node.text("newschema"));
            alter(node, "object", kind, change)?
        }
        "RenameStmt" if let Some(kind) = kind(node, "renameType") => {
            node.skip(&["relationType", "behavior"]);
            let change = RoutineChange::Rename(node.text("newname"));
            alter(node, "object", kind, change)?
        }
        "AlterOwnerStmt" if let Some(kind) = kind(node, "objectType") => {
            let change = RoutineChange::SetOwner(role(&mut node.node("newowner").unwrap()).ok());
            alter(node, "object", kind, change)?
        }
        "CommentStmt" if let Some(kind) = kind(node, "objtype") => Define::Comment {
            on: Commented::Routine(node.one("object", |own| routine_name(own, kind))?),
            text: node.optional_text("comment"),
        },
        "DropStmt" if let Some(kind) = kind(node, "removeType") => {
            let (if_exists, cascade) = (node.flag("missing_ok"), cascade(node));
            Define::DropRoutines {
                kind,
                names: node.all("objects", |own| routine_name(own, kind))?,
                if_exists,
                cascade,
            }
        }
        _ => return Ok(None),
    };
    Ok(Some(Command::Define(define.into())))
}

fn create(node: &mut Node) -> Read<CreateRoutine> {
    let (parameters, mut options) = (node.all("parameters", parameter)?, options(node, "options")?);
    options
        .extend(node.optional("sql_body", |body| body.one("returnval", written))?.map(RoutineOption::Value));
    let (returns_set, returns) =
        node.optional("returnType", |ty| Ok((ty.flag("setof"), routine_type(ty)?)))?.unzip();
    Ok(CreateRoutine {
        kind: if node.flag("is_procedure") { RoutineKind::Procedure } else { RoutineKind::Function },
        name: name(node.texts("funcname")?),
        or_replace: node.flag("replace"),
        returns: returns.filter(|_| parameters.iter().all(|own| own.mode != ParameterMode::Table)),
        parameters,
        returns_set: returns_set == Some(true),
        options,
    })
}
