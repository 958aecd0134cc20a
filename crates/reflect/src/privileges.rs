//! `has_table_privilege` and its kin. Each takes a role or else means the session's, then its object, and then a list of
//! privileges, of which any will do.

use lg_catalog::Privilege::{self, *};
use lg_catalog::{PUBLIC, no_such_relation};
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

/// Everybody may read the catalogs. A number that is nobody's gives NULL.
fn on_relation(call: &Call, objects: usize, known: &[Privilege]) -> Result<Value> {
    let at = call.args.len() - 1 - objects;
    let (name, is_system) = (call.relation(at)?, crate::is_system_relation(call.text(at)));
    let access = match call.catalog.access(&name) {
        _ if is_system => None,
        None if name.is_empty() => return Ok(Value::Null),
        access => Some(access.ok_or_else(|| no_such_relation(&name))?),
    };
    has_any(call, objects, |role, word| {
        let privilege = called(known, word)?;
        Some(access.map_or(privilege == Select, |access| call.catalog.allows(role, access, privilege)))
    })
}

pub fn on_table(call: &Call) -> Result<Value> {
    on_relation(call, 1, &[Select, Insert, Update, Delete, Truncate])
}

pub fn on_sequence(call: &Call) -> Result<Value> {
    on_relation(call, 1, &[Select, Update, Usage])
}

/// Privileges are granted on whole tables.
pub fn on_any_column(call: &Call) -> Result<Value> {
    on_relation(call, 1, &[Select, Insert, Update])
}

pub fn on_schema(call: &Call) -> Result<Value> {
    let given = call.text(call.args.len() - 2);
    let found = namespaces(call.catalog).find(|own| own.1 == given || given.parse() == Ok(own.0));
    let schema = call.catalog.schema_numbered(found.ok_or_else(|| lg_catalog::no_such_schema(given))?.0);
    has_any(call, 1, |role, word| {
        let privilege = called(&[Usage, Create], word)?;
        Some(schema.map_or(privilege == Usage, |own| call.catalog.allows(role, &own.access, privilege)))
    })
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
