//! What this crate takes from the parser, and small helpers around it.

use lg_catalog::{Catalog, Relation, Search, Space};

pub use lg_syntax::ast::{Admin, Command, CopyOption, Grant, GrantOn, Modes, RoleOption, TransactionControl};
pub use lg_syntax::{parse, statements};
use lg_types::{Error, Result};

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

/// Refuses the first feature that is present.
pub fn refuse<const N: usize>(features: [(bool, &str); N]) -> Result<()> {
    features
        .into_iter()
        .find(|(present, _)| *present)
        .map_or(Ok(()), |(_, name)| Err(Error::unsupported(name)))
}
