//! `has_table_privilege` and its kin. Each takes a role or else means the session's, then its object, and then a list of
//! privileges, of which any will do.

use lg_catalog::Privilege::{self, *};
use lg_catalog::{FullName, PUBLIC, no_such_relation};
use lg_types::{Result, error};
use lg_value::Value;

use crate::functions::Call;
use crate::objects::namespaces;

/// `holds` is given the role and one privilege in capitals, and gives `None` if that does not apply.
fn has_any(call: &Call, objects: usize, holds: impl Fn(&str, &str) -> Option<bool>) -> Result<Value> {
    let role = match call.args.len() - objects {
        1 => call.role,
        _ => {
            match (call.text(0), call.text(0).parse().ok().and_then(|oid| call.catalog.entry(oid)?.role())) {
                (name, _) if name == PUBLIC || call.catalog.role(name).is_some() => name,
                (_, Some(role)) => &role.name,
                (name, None) => return Err(error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")),
            }
        }
    };
    let mut any = false;
    for word in call.text(call.args.len() - 1).split(',').map(str::trim) {
        let unknown = || error!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{word}\"");
        any |= holds(role, &word.to_uppercase()).ok_or_else(unknown)?;
    }
    Ok(any.into())
}

/// A member has every privilege of its role, but cannot pass that on.
pub fn on_role(call: &Call) -> Result<Value> {
    let given = call.text(call.args.len() - 2);
    let numbered = given.parse().ok().and_then(|oid| call.catalog.entry(oid)?.role());
    let group = numbered.map_or(given, |own| &own.name);
    has_any(call, 1, |role, word| match word {
        "MEMBER" | "USAGE" | "SET" => Some(call.catalog.acts_as(role, group)),
        _ => word.ends_with(" OPTION").then(|| call.catalog.is_superuser(role)),
    })
}

/// Everybody may read the catalogs. A number that is nobody's gives NULL.
fn on_relation(call: &Call, objects: usize, known: &[Privilege], by_column: bool) -> Result<Value> {
    let at = call.args.len() - 1 - objects;
    let (name, is_system) = (call.relation(at)?, crate::is_system_relation(call.text(at)));
    let access = match call.catalog.access(&name) {
        _ if is_system => None,
        None if name.is_empty() => return Ok(Value::Null),
        access => Some(access.ok_or_else(|| no_such_relation(&name))?),
    };
    let column =
        (objects == 2 && !is_system).then(|| position(call, &name, call.text(at + 1))).transpose()?;
    has_any(call, objects, |role, word| {
        let privilege = called(known, word)?;
        Some(access.map_or(privilege == Select, |access| match by_column {
            true => call.catalog.allows_on_columns(role, access, privilege, column),
            false => call.catalog.allows(role, access, privilege),
        }))
    })
}

/// Of a column that is given by its name or its number.
fn position(call: &Call, relation: &FullName, given: &str) -> Result<usize> {
    let numbered = || {
        let (number, table) = (given.parse::<i64>().ok()?, call.catalog.table(relation).ok());
        let mut positions =
            call.catalog.columns(call.catalog.oid(relation)?).into_iter().map(|(position, _)| position);
        positions.find(|&own| table.map_or(own as i64 + 1, |table| table.column_number(own)) == number)
    };
    call.catalog.column_position(relation, given).or_else(|missing| numbered().ok_or(missing))
}

pub fn on_table(call: &Call) -> Result<Value> {
    on_relation(call, 1, &[Select, Insert, Update, Delete, Truncate], false)
}

pub fn on_sequence(call: &Call) -> Result<Value> {
    on_relation(call, 1, &[Select, Update, Usage], false)
}

pub fn on_any_column(call: &Call) -> Result<Value> {
    on_relation(call, 1, &[Select, Insert, Update], true)
}

pub fn on_column(call: &Call) -> Result<Value> {
    on_relation(call, 2, &[Select, Insert, Update], true)
}

pub fn on_schema(call: &Call) -> Result<Value> {
    let given = call.text(call.args.len() - 2);
    let found = namespaces(call.catalog).find(|own| own.1 == given || given.parse() == Ok(own.0));
    let schema = call.catalog.schema_numbered(found.ok_or_else(|| lg_catalog::no_such_schema(given))?.0);
    has_any(call, 1, |role, word| {
        let privilege = called(&[Usage, Create], word)?;
        Some(
            schema.map_or(privilege == Usage, |own| {
                call.catalog.allows_in_schema(role, &own.access, privilege)
            }),
        )
    })
}

pub fn on_function(call: &Call) -> Result<Value> {
    let given = call.text(call.args.len() - 2);
    let routine = match given.parse() {
        Ok(oid) if let Some(own) = call.catalog.routine_numbered(call.shown(oid)) => own,
        Ok(_) => return Ok(Value::Null),
        Err(_) => crate::routines::named_in(call.catalog, given)
            .ok_or_else(|| error!(UNDEFINED_FUNCTION, "function \"{given}\" does not exist"))?,
    };
    has_any(call, 1, |role, word| Some(call.catalog.allows(role, &routine.access, called(&[Execute], word)?)))
}

pub fn on_database(call: &Call) -> Result<Value> {
    let given = call.text(call.args.len() - 2);
    let numbered = call.catalog.databases().find(|own| given.parse() == Ok(own.oid));
    let database = numbered.map_or_else(|| call.catalog.database(given), Ok)?;
    has_any(call, 1, |role, word| {
        let privilege =
            called(&[Create, Temporary, Connect], if word == "TEMP" { "TEMPORARY" } else { word })?;
        Some(call.catalog.allows(role, &database.access, privilege))
    })
}

fn called(known: &[Privilege], word: &str) -> Option<Privilege> {
    known.iter().copied().find(|known| format!("{known:?}").eq_ignore_ascii_case(word))
}
