//! The collations of a query's outputs.

use lg_catalog::Collation;
use lg_syntax::ast;

use super::{Binder, Namespace};
use crate::plan::Column;

impl Namespace<'_> {
    /// For each output, its collation if it has one and that is known.
    pub fn collations(self, query: &ast::Query) -> Vec<Option<Collation>> {
        let known = |column: &Column| column.collation.known().filter(|_| column.ty.is_collatable());
        let bound = Binder::new(self).settled_query(query);
        bound.map(|(_, root)| root.columns.iter().map(known).collect()).unwrap_or_default()
    }
}
