//! A name that is written with its schema needs `USAGE` on that. One that a stored definition has needs none.

use lg_catalog::{Catalog, Oid, Privilege};
use lg_syntax::ast::{self, Literal};
use lg_types::Result;

use super::constants::TAKE_A_RELATION;
use crate::syntax::relation_in_text;

/// For the role that `catalog` is searched by.
pub fn check_type_name(catalog: &Catalog, written: &ast::TypeName) -> Result<()> {
    check(catalog, schema_of_type(catalog, written))
}

pub(super) fn check_casts(catalog: &Catalog, tree: &impl ast::Walk) -> Result<()> {
    check_each(catalog, tree, |expr| match expr {
        ast::Expr::Cast(_, to) => schema_of_type(catalog, to),
        _ => None,
    })
}

/// As in `'sales.orders'::regclass`, or before an extension's function. A name that is computed needs no right.
pub fn check_written_names(catalog: &Catalog, tree: &impl ast::Walk) -> Result<()> {
    check_each(catalog, tree, |expr| {
        let (operand, is_type) = match expr {
            ast::Expr::Cast(operand, to) if !to.array => match to.name.builtin()? {
                kind @ ("regclass" | "regtype") => (&**operand, kind == "regtype"),
                _ => return None,
            },
            ast::Expr::Call(call)
                if call.name.bare().is_none()
                    && let Some(extension) = catalog.extension_with(&call.name.to_string()) =>
            {
                return Some(extension.name.schema);
            }
            ast::Expr::Call(call) => match (call.name.builtin()?, &call.args[..]) {
                (
                    "has_table_privilege" | "has_sequence_privilege" | "has_any_column_privilege",
                    [.., name, _],
                )
                | ("to_regclass" | "pg_get_viewdef" | "pg_get_serial_sequence", [name, ..]) => {
                    (&name.value, false)
                }
                (function, [name, ..]) if TAKE_A_RELATION.contains(&function) => (&name.value, false),
                ("to_regtype", [name]) => (&name.value, true),
                _ => return None,
            },
            _ => return None,
        };
        match operand {
            ast::Expr::Literal(Literal::String(text), _) if text.contains('.') => match is_type {
                true => schema_of_type(catalog, &lg_syntax::type_name(text).ok()?),
                false => Some(relation_in_text(catalog, &catalog.search, text).ok()?.full_name().schema),
            },
            _ => None,
        }
    })
}

fn schema_of_type(catalog: &Catalog, ast::TypeName { name, .. }: &ast::TypeName) -> Option<Oid> {
    let is_qualified = name.bare().is_none() && name.span.end > 0;
    Some(is_qualified.then(|| name.user_type(catalog))??.name.schema)
}

fn check_each(
    catalog: &Catalog,
    tree: &impl ast::Walk,
    schema: impl Fn(&ast::Expr) -> Option<Oid>,
) -> Result<()> {
    let mut schemas = Vec::new();
    if catalog.search.role.as_deref().is_some_and(|role| !catalog.is_superuser(role)) {
        ast::each_expr(tree, |expr| schemas.extend(schema(expr)));
    }
    check(catalog, schemas)
}

pub(super) fn check(catalog: &Catalog, schemas: impl IntoIterator<Item = Oid>) -> Result<()> {
    let Some(role) = &catalog.search.role else { return Ok(()) };
    schemas.into_iter().try_for_each(|schema| catalog.check_schema(role, schema, Privilege::Usage))
}
