//! A prepared statement's enum literals keep their values when those are renamed.

use std::sync::Arc;

use lg_catalog::{Catalog, Definition, Entry, UserType};
use lg_syntax::ast;
use lg_value::Type;

use super::Edits;
use crate::syntax::{self, Command};
use crate::system::Vocabulary;

/// Each with its place in the text, its type, its value, and how that was spelt.
#[derive(Default)]
pub struct EnumLiterals(Vec<(ast::Span, Arc<UserType>, Definition, String)>);

impl EnumLiterals {
    /// Whether `text` may have one whose label differs in `new`, or else in some later catalog.
    pub fn may_change(text: &str, old: &Catalog, new: Option<&Catalog>) -> bool {
        let labels = |ty: &Type| ty.enumeration().map(|own| own.labels.clone());
        let differs = |ty: Type| labels(&ty) != new.and_then(|new| labels(&new.refreshed(&ty)));
        let is_string = |own: lg_syntax::Token| {
            matches!(own.kind, lg_syntax::TokenKind::PlainString | lg_syntax::TokenKind::String)
        };
        old.entries().filter_map(Entry::user_type).map(|own| own.ty()).any(differs)
            && lg_syntax::tokens(text).any(is_string)
    }

    pub fn of(text: &str, params: &[Type], catalog: &Catalog) -> Option<EnumLiterals> {
        let (Command::Data(data) | Command::Explain { data, .. } | Command::Declare { data, .. }) =
            syntax::parse(text).ok()?
        else {
            return None;
        };
        let (typed, mut all) = (Vocabulary::beside(catalog).literal_types(&data, params).ok()?, Vec::new());
        let typed = std::collections::BTreeMap::from_iter(typed);
        ast::each_expr(&*data, |expr| {
            if let ast::Expr::Literal(ast::Literal::String(written), span) = expr
                && let Some(ty) = typed.get(&span.start)
                && let Some(of) = ty.enumeration()
                && let Some(definition) = catalog.type_numbered(of.oid)
                && let Ok(parts) = super::defined::label(written, ty, of, false)
            {
                let label = Definition { parts, ..Definition::default() };
                let spelling = label.sql(catalog);
                all.push((*span, definition.clone(), label, spelling));
            }
        });
        Some(EnumLiterals(all))
    }

    /// The text that means in `new` what `text` did. `None` if that is `text` itself.
    pub fn respell(&self, text: &str, new: &Catalog) -> Option<String> {
        let is_same_type = |old: &UserType| {
            let new = new.type_numbered(old.oid);
            new.is_some_and(|new| new.has_labels_of(old) || !lg_value::is_active(UserType::RENAMES_SINCE))
        };
        let mut edits = Edits::default();
        for (span, _, label, spelling) in self.0.iter().filter(|own| is_same_type(&own.1)) {
            // The value itself is gone if the transaction that added it has rolled back.
            if ![spelling, "''"].contains(&&*label.sql(new)) {
                edits.replace(*span, label.parts.clone());
            }
        }
        (!edits.0.is_empty())
            .then(|| Definition { parts: edits.apply(text), ..Definition::default() }.sql(new))
    }
}
