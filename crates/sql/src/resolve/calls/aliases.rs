//! A query takes names from the functions that it calls, and from their rows. Aliases keep those through a rename.

use std::collections::BTreeMap;

use lg_catalog::{Catalog, Definition, Entry, Oid, Part, Table, View, name_list};
use lg_syntax::ast;
use lg_types::Result;
use lg_value::quote_identifier as quoted;

use super::{Use, meaning, named, seen_from, touched};
use crate::system::Vocabulary;

/// The views that need aliases once a function or a column has been renamed, with those.
pub fn with_old_names(before: &Catalog, after: &Catalog) -> Vec<Entry> {
    let aliased = |oid| {
        let (old, new) = (before.entry(oid)?, after.entry(oid)?);
        let query = new.query().filter(|own| old.query() == Some(own) && !named(own).is_empty())?;
        let aliased = with_aliases(query, &seen_from(before, old), after).ok()?;
        // Otherwise the rename is refused.
        let meant = meaning(before, old, (query, Use::Query)).ok()?;
        (aliased != *query && meaning(after, new, (&aliased, Use::Query)).ok()? == meant).then_some(())?;
        Some(match new.view() {
            Some(view) => View { query: aliased, ..View::clone(view) }.into(),
            None => {
                let mut table = Table::clone(new.table()?);
                table.materialized.as_mut()?.query = aliased;
                table.into()
            }
        })
    };
    touched(before, after).into_iter().filter_map(aliased).collect()
}

fn with_aliases(query: &Definition, before: &Catalog, after: &Catalog) -> Result<Definition> {
    let spelt = Vec::from_iter(query.spelt_parts(before, None));
    let text = spelt.concat();
    let tree = lg_syntax::query(&text)?;
    let calls = lg_query::take_notes(&tree, before, &Vocabulary)?.1.routines;
    let mut aliases = Aliases { before, after, calls: calls.into_iter().collect(), added: BTreeMap::new() };
    ast::Walk::walk(&tree, &mut aliases);
    for (output, end) in lg_syntax::unnamed_outputs(&text)? {
        let name = lg_bind::column_name(&output);
        let is_its = |part: &ast::Expr| matches!(part, ast::Expr::Call(call) if call.name.name == name && aliases.is_renamed(call));
        if ast::any_expr(&output, is_its) {
            aliases.added.insert(end, format!(" AS {}", quoted(&name)));
        }
    }
    let (mut query, mut end) = (query.clone(), text.len());
    for (part, spelt) in query.parts.iter_mut().zip(&spelt).rev() {
        end -= spelt.len();
        // Some text, if only an empty one, follows every other part.
        let Part::Text(own) = part else { continue };
        for (at, alias) in aliases.added.split_off(&end).into_iter().rev() {
            let joins = text[at..].starts_with(|next: char| next.is_alphabetic());
            own.insert_str(at - end, &(alias + if joins { " " } else { "" }));
        }
    }
    Ok(query)
}

struct Aliases<'a> {
    before: &'a Catalog,
    after: &'a Catalog,
    /// Both go by places in the text.
    calls: BTreeMap<usize, Oid>,
    added: BTreeMap<usize, String>,
}

impl Aliases<'_> {
    fn is_renamed(&self, call: &ast::Call) -> bool {
        let now = self.calls.get(&call.name.span.start).and_then(|oid| self.after.entry(*oid));
        now.is_some_and(|own| own.name() != call.name.name)
    }

    /// The old names of its columns, up to the last that has been renamed.
    fn old_columns(&self, call: &ast::Call) -> Option<Vec<&str>> {
        let relation =
            self.before.routine_numbered(*self.calls.get(&call.name.span.start)?)?.returns.named()?;
        let [old, new] = [self.before, self.after].map(|own| own.columns(relation));
        let last = old.iter().zip(&new).rposition(|(old, new)| old.1 != new.1)?;
        Some(old[..=last].iter().map(|own| own.1).collect())
    }
}

impl ast::Visitor for Aliases<'_> {
    fn item(&mut self, ast::FromItem { source, alias, span }: &ast::FromItem) {
        let ast::Source::Function { call, .. } = source else { return };
        let given = alias.as_ref().map_or(0, |own| own.columns.len());
        let list = name_list(self.old_columns(call).into_iter().flatten().skip(given));
        let name = quoted(&call.name.name);
        let (at, added) = match (alias, list.is_empty()) {
            (None, true) if self.is_renamed(call) => (span.end, format!(" {name}")),
            (_, true) => return,
            (None, false) => (span.end, format!(" {name}({list})")),
            (Some(_), false) if given == 0 => (span.end, format!("({list})")),
            (Some(_), false) => (span.end - 1, format!(", {list}")),
        };
        self.added.insert(at, added);
    }
}
