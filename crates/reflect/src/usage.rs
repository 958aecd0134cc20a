//! A name in a parameter or a computed text needs `USAGE` on its schema.
//!
//! A literal is checked when its statement is bound. In a stored definition it needs no right, and nor does a number.
//! A name that is made of a row's columns is not checked, since it may be computed before the condition that guards it.

use lg_bind::Argument;
use lg_catalog::Privilege;
use lg_types::Result;
use lg_value::typing::Typer;
use lg_value::{Kind, Type, Value};

use crate::functions::{CAST, Call, function};

/// Gives its argument, if the session may use the schema that it names. No identifier is spelt like this.
pub const CHECKED_NAME: &str = "::name";

/// Wraps the argument of the function `called` that names a relation or a type.
pub fn check_computed_name(typer: &mut Typer, called: &str, args: &mut [Argument]) -> Result<()> {
    let is_in_schema = |kind: &Argument| {
        ["regclass", "regtype"].map(|own| Kind::Const(own.into())).contains(&kind.value.kind)
    };
    let Argument { value, .. } = match (called, args) {
        (CAST, [name, kind]) if is_in_schema(kind) => name,
        ("has_table_privilege" | "has_sequence_privilege" | "has_any_column_privilege", [.., name, _])
        | ("to_regclass" | "to_regtype" | "pg_get_viewdef" | "pg_get_serial_sequence", [name, ..])
        | ("pg_table_size" | "pg_indexes_size" | "pg_relation_size" | "pg_total_relation_size", [name, ..]) => {
            name
        }
        _ => return Ok(()),
    };
    if (value.ty.is_string() || matches!((&value.kind, &value.ty), (Kind::Param(_), Type::Unknown)))
        && !value.any(&mut |part| matches!(part.kind, Kind::Column(_)))
        && let Some(checked) =
            function(typer, CHECKED_NAME, &mut vec![Argument { name: None, value: value.clone() }])?
    {
        *value = checked;
    }
    Ok(())
}

pub fn checked_name(call: &Call) -> Result<Value> {
    let text = call.text(0);
    if let Ok(name) =
        lg_syntax::qualified_name(text).or_else(|_| lg_syntax::type_name(text).map(|ty| ty.name))
        && let Some(Ok(schema)) = name.qualifier.last().map(|own| call.catalog.schema_named(own))
    {
        call.catalog.check_schema(call.role, schema.oid, Privilege::Usage)?;
    }
    Ok(text.into())
}
