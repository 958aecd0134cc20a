//! What this crate takes from the parser, and small helpers around it.

use std::borrow::Cow;

pub use lg_syntax::ast::{Admin, Command, CopyOption, Grant, GrantOn, Modes, RoleOption, TransactionControl};
pub use lg_syntax::{parse, statements};
use lg_types::{Error, Result};

/// A relation's name as a function's argument spells it: `Orders`, `public."Orders"`.
pub fn relation_in_text(text: &str) -> Result<Cow<'_, str>> {
    if text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_')) {
        return Ok(text.into());
    }
    let name = lg_syntax::qualified_name(text).and_then(|name| name.relation());
    name.map(Into::into).map_err(|_| lg_catalog::no_such_relation(text))
}

/// Refuses the first feature that is present.
pub fn refuse<const N: usize>(features: [(bool, &str); N]) -> Result<()> {
    features
        .into_iter()
        .find(|(present, _)| *present)
        .map_or(Ok(()), |(_, name)| Err(Error::unsupported(name)))
}
