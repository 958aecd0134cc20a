//! What only the catalog or a plan can tell about a type.

use lg_catalog::Catalog;
use lg_syntax::ast;
use lg_types::{Error, Result};
use lg_value::{Coercion, Kind, Type};

use crate::plan::{Id, Op, Plan, expr};

/// As [`lg_bind::data_type`]. In PostgreSQL each table and view also names a type, which is refused here.
pub fn data_type(written: &ast::TypeName, catalog: &Catalog) -> Result<Type> {
    lg_bind::data_type(written).map_err(|cause| match written.name.relation() {
        Ok(name) if catalog.tables.contains_key(&name) || catalog.views.contains_key(&name) => {
            Error::unsupported(format_args!("the row type of \"{name}\""))
        }
        _ => cause,
    })
}

/// Whether a table or a cast gave the column its type, so that any precision was not worked out from operands.
pub(super) fn is_declared(plan: &Plan, column: Id) -> bool {
    plan.ops().into_iter().any(|op| match op {
        Op::Scan(scan) => scan.columns.iter().any(|(own, _)| own.id == column),
        Op::Compute(computed) => computed.iter().filter(|(own, _)| own.id == column).any(|(_, value)| {
            value.kind == Kind::Cast(Coercion::Explicit)
                || expr::as_column(value).is_some_and(|copied| is_declared(plan, copied))
        }),
        _ => false,
    })
}
