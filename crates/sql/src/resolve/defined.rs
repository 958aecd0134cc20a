//! Names of users' types, labels and functions, and of extensions' functions, which a definition follows and depends on.

use lg_catalog::{Oid, Part};
use lg_syntax::ast;
use lg_types::Result;
use lg_value::{Context, Enum, Type, Value};

use super::{Edits, Resolver, text};

impl Resolver<'_> {
    /// Each that is `called` comes with the place of its name.
    pub(super) fn fix_routines(
        self,
        tree: &impl ast::Walk,
        called: &[(usize, Oid)],
        edits: &mut Edits,
    ) -> Result<()> {
        let mut schemas = Vec::new();
        ast::each_call(tree, |call| {
            if let Some(&(_, oid)) = called.iter().find(|own| own.0 == call.name.span.start) {
                edits.replace(call.name.span, [Part::Routine(oid)]);
                schemas.extend(self.catalog.entry(oid).map(|own| own.place().1));
            }
        });
        if self.is_stored() { Ok(()) } else { super::usage::check(self.catalog, schemas) }
    }

    pub(super) fn fix_defined_names(self, tree: &impl ast::Walk, edits: &mut Edits) {
        ast::each_expr(tree, |expr| match expr {
            ast::Expr::Cast(_, to) if let Some(own) = to.name.user_type(self.catalog) => {
                edits.replace(to.name.span, [Part::Type(own.oid)])
            }
            ast::Expr::Call(call)
                if let Some(extension) = self.catalog.extension_with(&call.name.to_string()) =>
            {
                edits.replace(call.name.span, [Part::Function(extension.oid, call.name.name.clone())])
            }
            _ => {}
        });
    }
}

/// A quoted constant of `ty`, which is the enum `of` or its array.
pub(super) fn label(written: &str, ty: &Type, of: &Enum, add_cast: bool) -> Result<Vec<Part>> {
    let mut parts = vec![Part::Label(of.oid, Value::parse(written, ty, &Context::default())?)];
    if add_cast {
        parts.extend([text("::"), Part::Type(of.oid)]);
        parts.extend(ty.element().map(|_| text("[]")));
    }
    Ok(parts)
}
