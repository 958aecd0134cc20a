//! What this crate takes from the parser, and small helpers around it.

use lg_catalog::{Catalog, Relation, Search, Space};

use lg_syntax::ast::{self, VisitorMut, WalkMut};
pub use lg_syntax::ast::{Admin, Command, CopyOption, Grant, GrantOn, Modes, RoleOption, TransactionControl};
pub use lg_syntax::{parse, statements};
use lg_types::{Error, Result};
use lg_value::Type;

/// The relation that a function's argument names: `Orders`, `public."Orders"`.
pub fn relation_in_text<'a>(catalog: &'a Catalog, search: &Search, text: &str) -> Result<Relation<'a>> {
    let is_plain = |part: &str| part.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    let found = if is_plain(text) {
        catalog.find(search, Space::Relations, &[""; 0], text)
    } else if let Some((schema, name)) =
        text.split_once('.').filter(|(schema, name)| is_plain(schema) && is_plain(name))
    {
        catalog.find(search, Space::Relations, &[schema], name)
    } else {
        lg_syntax::qualified_name(text)
            .and_then(|own| catalog.find(search, Space::Relations, &own.qualifier, &own.name))
    };
    found.ok().flatten().ok_or_else(|| lg_catalog::no_such_relation(text))
}

/// JDBC sends `{? = call f(?)}` as `f($1, $2)`, where `$1` is `void` and stands for the result. PostgreSQL drops it too.
/// A procedure's outputs do count as arguments, so in a `CALL` it stays, without a type. Returns the parameters' types.
pub fn without_void(statement: &mut ast::Data, declared: &[Type], is_call: bool) -> Vec<Type> {
    if declared.contains(&Type::Void) && !is_call {
        statement.walk_mut(&mut VoidArguments(declared));
    }
    declared.iter().map(|ty| if is_call && *ty == Type::Void { Type::Unknown } else { ty.clone() }).collect()
}

struct VoidArguments<'a>(&'a [Type]);

impl VoidArguments<'_> {
    fn drop_from(&self, call: &mut ast::Call) {
        let is_void = |number: usize| self.0.get(number.wrapping_sub(1)) == Some(&Type::Void);
        call.args.retain(|own| !matches!(own.value, ast::Expr::Param(number) if is_void(number)));
    }
}

impl VisitorMut for VoidArguments<'_> {
    fn expr(&mut self, expr: &mut ast::Expr) {
        if let ast::Expr::Call(call) = expr {
            self.drop_from(call);
        }
    }

    fn item(&mut self, item: &mut ast::FromItem) {
        if let ast::Source::Function { call, .. } = &mut item.source {
            self.drop_from(call);
        }
    }
}

/// Refuses the first feature that is present.
pub fn refuse<const N: usize>(features: [(bool, &str); N]) -> Result<()> {
    features
        .into_iter()
        .find(|(present, _)| *present)
        .map_or(Ok(()), |(_, name)| Err(Error::unsupported(name)))
}
