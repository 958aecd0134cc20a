//! `json_to_record` and its kin, whose columns are listed where they are called.

use lg_syntax::ast;
use lg_types::{Error, Result};
use lg_value::{Coercion, Expr, Type, Value};

use super::sets::json_function;
use super::{Binder, refuse};

/// A call that gives the object for each row.
pub fn objects_of(call: &ast::Call) -> Result<ast::Call> {
    let (name, args) =
        (call.name.builtin().and_then(json_function), call.args.iter().map(|arg| arg.value.clone()));
    match name {
        Some((ty, "to_recordset")) => {
            Ok(ast::Call::new(ast::Name::new(format!("{ty}_array_elements")), args))
        }
        Some((ty, "to_record")) => Ok(ast::Call::new(ast::Name::new(ty.name()), args)),
        _ => Err(Error::unsupported("a column definition list for this function")),
    }
}

impl Binder<'_> {
    pub(super) fn json_column(
        &mut self,
        object: &Expr,
        (name, written): &(String, ast::TypeName),
    ) -> Result<Expr> {
        refuse([(
            written.name.user_type(self.catalog).is_some(),
            "a user's type in a column definition list",
        )])?;
        let ty = lg_bind::data_type(written)?;
        let member = self
            .typer
            .call("json_column", vec![object.copy()?, Expr::constant(name.as_str(), Type::Text)])?;
        let value = match &ty {
            Type::Json | Type::Jsonb => member,
            Type::Array(item) if matches!(**item, Type::Json | Type::Jsonb) => {
                self.typer.call("json_items", vec![member])?
            }
            Type::Array(_) => self.typer.call("json_item_texts", vec![member])?,
            _ => self
                .typer
                .call("#>>", vec![member, Expr::constant(Value::Array(Vec::new()), Type::Text.array())])?,
        };
        // Only a cast would cut a string short.
        let value = self.typer.coerce(value, &ty.base(), Coercion::Explicit)?;
        let value = self.typer.coerce(value, &ty, Coercion::Assignment)?;
        self.typer.round_time(value, lg_bind::time_precision(written))
    }
}
