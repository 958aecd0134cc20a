//! A prepared statement's enum literals keep their values when those are renamed.

use lg_catalog::{Catalog, Definition, Entry};
use lg_syntax::ast;
use lg_value::Type;

use super::Edits;
use crate::session::Session;
use crate::syntax::{self, Command};
use crate::system::Vocabulary;

/// The text that means in the session's catalog what `text` did in `old`. `None` if that is `text` itself.
pub async fn with_renamed_labels(
    text: &str,
    params: &[Type],
    old: &Catalog,
    session: &Session,
) -> Option<String> {
    let new = &*session.catalog();
    let labels = |ty: Type| ty.enumeration().map(|own| own.labels.clone());
    let mut types = old.entries().filter_map(Entry::user_type).map(|own| own.ty());
    types.find(|ty| labels(ty.clone()) != labels(new.refreshed(ty)))?;
    session.venue.heavy().await;
    let (Command::Data(data) | Command::Explain { data, .. } | Command::Declare { data, .. }) =
        syntax::parse(text).ok()?
    else {
        return None;
    };
    let (typed, mut edits) = (Vocabulary::beside(old).literal_types(&data, params).ok()?, Edits::default());
    let typed = std::collections::BTreeMap::from_iter(typed);
    ast::each_expr(&*data, |expr| {
        if let ast::Expr::Literal(ast::Literal::String(written), span) = expr
            && let Some(ty) = typed.get(&span.start)
            && let Some(of) = ty.enumeration().filter(|of| new.type_numbered(of.oid).is_some())
            && let Ok(parts) = super::defined::label(written, ty, of, false)
            && let label = (Definition { parts, ..Definition::default() })
            && label.sql(old) != label.sql(new)
            // The value itself is gone if the transaction that added it has rolled back.
            && label.sql(new) != "''"
        {
            edits.replace(*span, label.parts);
        }
    });
    (!edits.0.is_empty()).then(|| Definition { parts: edits.apply(text), ..Definition::default() }.sql(new))
}
