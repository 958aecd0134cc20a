//! A body of the form `RETURN value` means what it did when its function was made, whatever the caller's search path.

use lg_catalog::{Definition, Routine, Search};
use lg_query::Notes;
use lg_syntax::ast;
use lg_types::{Error, Result};
use lg_value::quote_identifier as quoted;

use super::{Edits, Resolver, text};
use crate::system::Vocabulary;

impl Resolver<'_> {
    /// The body of `routine`, with its constants fixed and a schema before each name.
    pub fn qualified_body(self, routine: &Routine) -> Result<String> {
        let code = lg_routine::compile(routine)?;
        let types = Vec::from_iter(routine.parameters.iter().map(|own| own.ty.ty(self.catalog)));
        let (written, variables, params) =
            code.first_statement(&types).ok_or_else(|| Error::internal("RETURN has no value"))?;
        let (tree, search) = (lg_syntax::query(written)?, &self.catalog.search);
        let inside = self.catalog.searched_by(Search { variables, ..search.clone() });
        let notes = Vocabulary::beside(&inside).notes_on_body(&tree, params)?;
        let mut names = Names { resolver: self, notes: &notes, edits: Edits::default() };
        self.check_usage(written, &tree)?;
        self.fix_routines(&tree, &notes.routines, &mut names.edits)?;
        self.fix_constants(&tree, &notes.literals, false, &mut names.edits)?;
        ast::Walk::walk(&tree, &mut names);
        let pathless = self.catalog.searched_by(Search { path: Some([].into()), ..search.clone() });
        Ok(Definition { parts: names.edits.apply(written), ..Definition::default() }.sql(&pathless))
    }
}

struct Names<'a> {
    resolver: Resolver<'a>,
    notes: &'a Notes,
    edits: Edits,
}

impl Names<'_> {
    fn relation(&mut self, name: &ast::Name) {
        let catalog = self.resolver.catalog;
        if let Some(full) = name.relation(catalog).ok().filter(|own| catalog.has_relation(own)) {
            self.edits.replace(name.span, [text(catalog.qualified_sql(&full))]);
        }
    }

    fn type_name(&mut self, ast::TypeName { name, .. }: &ast::TypeName) {
        let catalog = self.resolver.catalog;
        if let Some(own) = name.user_type(catalog) {
            self.edits.replace(name.span, [text(catalog.qualified_sql(&own.name))]);
        } else if !name.builtin().is_some_and(lg_value::missing::is_type) {
            self.relation(name);
        }
    }
}

impl ast::Visitor for Names<'_> {
    fn expr(&mut self, expr: &ast::Expr) {
        if let ast::Expr::Cast(_, to) = expr {
            self.type_name(to);
        }
    }

    fn item(&mut self, item: &ast::FromItem) {
        match &item.source {
            ast::Source::Relation(name) if let Some(found) = self.notes.relations.get(&name.span.start) => {
                match &found.system_schema {
                    Some(schema) => {
                        self.edits.replace(name.span, [text(format!("{schema}.{}", quoted(&name.name)))])
                    }
                    None => self.relation(name),
                }
            }
            ast::Source::Function { columns, .. } => columns.iter().for_each(|(_, ty)| self.type_name(ty)),
            _ => {}
        }
    }
}
