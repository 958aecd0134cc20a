//! `json_to_record` and its kin, whose columns are listed where they are called.

use lg_syntax::ast;
use lg_types::{Error, Result};
use lg_value::{Coercion, Comparison, Expr, Kind, Type, Value};

use super::sets::json_function;
use super::{Binder, refuse};
use crate::plan::expr;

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
            Type::Array(item) => self.json_items(member, item)?,
            _ => self.json_text(member)?,
        };
        // Only a cast would cut a string short.
        let value = self.typer.coerce(value, &ty.base(), Coercion::Explicit)?;
        let value = self.typer.coerce(value, &ty, Coercion::Assignment)?;
        self.typer.round_time(value, lg_bind::time_precision(written))
    }

    fn json_text(&mut self, member: Expr) -> Result<Expr> {
        self.typer.call("#>>", vec![member, Expr::constant(Value::Array(Vec::new()), Type::Text.array())])
    }

    /// As `text[]`, from an array or from a string that spells one of SQL's.
    fn json_items(&mut self, member: Expr, item: &Type) -> Result<Expr> {
        let (texts, text) = (Type::Text.array(), |text: &str| Expr::constant(text, Type::Text));
        let listed = if matches!(item, Type::Json | Type::Jsonb) {
            Expr { ty: texts.clone(), ..self.typer.call("json_items", vec![member.copy()?])? }
        } else {
            self.typer.call("json_item_texts", vec![member.copy()?])?
        };
        let type_of = format!("{}_typeof", member.ty);
        let first = self.typer.call("->", vec![member.copy()?, Expr::constant(0, Type::Int4)])?;
        let first_kind = self.typer.call(&type_of, vec![first])?;
        let is_flat = self.typer.compare(Comparison::Ne, first_kind, text("array"))?;
        let listed =
            expr::only_if(self.true_or(is_flat, Error::unsupported("a multidimensional array"))?, listed);
        let kind = self.typer.call(&type_of, vec![member.copy()?])?;
        let is_string = self.typer.compare(Comparison::Eq, kind, text("string"))?;
        let spelt = self.json_text(member)?;
        let spelt = self.typer.coerce(spelt, &texts, Coercion::Explicit)?;
        Ok(Expr::new(Kind::Case, texts, vec![is_string, spelt, listed]))
    }
}
