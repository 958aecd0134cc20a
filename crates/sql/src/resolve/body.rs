//! A body of the form `RETURN value` means what it did when its function was made, whatever the caller's search path.
//!
//! It is kept as a query with a schema before each name, and is spelt anew when something is renamed. A comment tells it
//! from other bodies, so that it stays such a body through dumps and backups, and for every release.

use lg_catalog::{Catalog, Entry, Routine, Search};
use lg_syntax::ast;
use lg_types::{Error, Result};

use super::calls::seen_from;
use super::{Edits, Origin, Resolver, text};
use crate::system::Vocabulary;

const MARK: &str = "/* RETURN */ ";

impl Resolver<'_> {
    /// The body of `routine`, with its constants fixed, and the names that its objects have in `target`.
    pub fn qualified_body(self, routine: &Routine, target: &Catalog) -> Result<String> {
        let body = routine.body.strip_prefix(MARK).unwrap_or(&routine.body).into();
        let code = lg_routine::compile(&Routine { body, ..routine.clone() })?;
        let types = Vec::from_iter(routine.parameters.iter().map(|own| own.ty.ty(self.catalog)));
        let (written, variables, params) =
            code.first_statement(&types).ok_or_else(|| Error::internal("RETURN has no value"))?;
        let (tree, search) = (lg_syntax::query(written)?, &self.catalog.search);
        let inside = self.catalog.searched_by(Search { variables, ..search.clone() });
        let notes = Vocabulary::beside(&inside).notes_on_body(&tree, params)?;
        let target = &target.searched_by(Search { path: Some([].into()), ..search.clone() });
        let mut types = Types { catalog: self.catalog, target, edits: Edits::default() };
        ast::Walk::walk(&tree, &mut types);
        Ok(MARK.to_owned() + &self.with_holes(written, &tree, &notes, types.edits, false)?.sql(target))
    }

    /// The functions with such bodies that must be spelt otherwise in `after`. One that is broken stays as it is.
    pub fn respelt_bodies(before: &Catalog, after: &Catalog) -> Vec<Entry> {
        let respelt = |entry: &Entry| {
            let now = entry.routine().filter(|own| own.body.starts_with(MARK))?;
            let old = before.routine_numbered(now.oid).filter(|old| old.body == now.body)?;
            let resolver =
                Resolver { catalog: &seen_from(before, entry), origin: Origin::Stored, copied: "" };
            let body = resolver.qualified_body(old, after).ok().filter(|own| *own != now.body)?;
            Some(Routine { body, ..Routine::clone(now) }.into())
        };
        after.entries().filter_map(respelt).collect()
    }
}

/// The names of types that no other definition can have: those of rows, and those in a list of a function's columns.
struct Types<'a> {
    catalog: &'a Catalog,
    target: &'a Catalog,
    edits: Edits,
}

impl Types<'_> {
    fn spell(&mut self, ast::TypeName { name, .. }: &ast::TypeName) {
        let is_built_in = name.builtin().is_some_and(lg_value::missing::is_type);
        let of_rows = || self.catalog.oid(&name.relation(self.catalog).ok().filter(|_| !is_built_in)?);
        let oid = name.user_type(self.catalog).map(|own| own.oid).or_else(of_rows);
        if let Some(own) = oid.and_then(|oid| self.target.entry(oid)) {
            self.edits.replace(name.span, [text(self.target.qualified_sql(&own.full_name()))]);
        }
    }
}

impl ast::Visitor for Types<'_> {
    fn expr(&mut self, expr: &ast::Expr) {
        if let ast::Expr::Cast(_, to) = expr {
            self.spell(to);
        }
    }

    fn item(&mut self, item: &ast::FromItem) {
        if let ast::Source::Function { columns, .. } = &item.source {
            columns.iter().for_each(|(_, ty)| self.spell(ty));
        }
    }
}
