//! A restore's session is in the first database, and reads a definition by that one's letters unless it is told otherwise.

use std::collections::BTreeMap;

use lg_catalog::{DATABASE, Letters};
use lg_reflect::Script;
use lg_syntax::ast::{Define, Name};

use crate::restore::definition;

pub fn letters(script: &Script, database: &str) -> Letters {
    let is_unicode = script.before_rows.contains(&Script::letters(database, Letters::Unicode));
    if is_unicode { Letters::Unicode } else { Letters::Ascii }
}

/// The script's `before_rows`, each in its own database where that has other letters.
pub fn each_by_own_letters(script: &Script) -> Vec<String> {
    let (first, mut known) = (letters(script, DATABASE), BTreeMap::new());
    let placed = |statement: &String| match subject(statement).as_ref().map(|name| &name.qualifier[..]) {
        Some([database, _])
            if *known.entry(database.clone()).or_insert_with(|| letters(script, database)) != first =>
        {
            Script::within(database, statement)
        }
        _ => statement.clone(),
    };
    script.before_rows.iter().map(placed).collect()
}

/// What it defines, if that has expressions and is no table. A table's are read by its own letters.
fn subject(statement: &str) -> Option<Name> {
    match definition(statement)? {
        Define::CreateView(view) => Some(view.name),
        Define::CreateMaterializedView { table, .. } => Some(table.name),
        Define::CreateDomain(domain) => Some(domain.name),
        Define::AlterType { name, .. } => Some(name),
        _ => None,
    }
}
