//! From what a statement says of an index to its definition.

use lg_catalog::{Index, IndexKey, IndexKind, Indexed, Table};
use lg_syntax::ast;
use lg_types::{Error, Result, TableId, error};

use super::Editor;
use super::column::check_storable;
use crate::resolve::check_indexable;
use crate::syntax::refuse;
use crate::system::Vocabulary;

const MAX_KEY_COLUMNS: usize = 32;

impl Editor<'_> {
    /// It has no number, name or storage yet.
    pub(super) fn shaped_index(
        &mut self,
        table: &Table,
        shape: &ast::IndexShape,
        kind: IndexKind,
    ) -> Result<Index> {
        if shape.keys.len() + shape.included.len() > MAX_KEY_COLUMNS {
            return Err(error!(
                TOO_MANY_COLUMNS,
                "a key or index can have at most {MAX_KEY_COLUMNS} columns"
            ));
        }
        let mut index = Index::new(0, String::new(), TableId(0), Vec::new(), kind);
        for ast::IndexKey { value, class, order } in &shape.keys {
            let key = IndexKey { value: self.indexed(table, value)?, order: *order, class: *class };
            if key.column().is_some() && index.keys.iter().any(|earlier| earlier.value == key.value) {
                refuse([(kind != IndexKind::Constraint, "an index that lists a column twice")])?;
                return Err(error!(
                    DUPLICATE_COLUMN,
                    "column \"{}\" appears twice in a key",
                    key.name(table)
                ));
            }
            check_type(table, &key)?;
            index.keys.push(key);
        }
        if let Some(written) = &shape.predicate {
            index.predicate = Some(self.resolver()?.indexed(written, table, true)?.0);
        }
        // No write asks again.
        self.check_may_compute(index.definitions())?;
        let included = shape.included.iter().map(|name| table.position(name)).collect::<Result<_>>()?;
        Ok(Index { included, nulls_clash: shape.nulls_clash, ..index })
    }

    fn indexed(&mut self, table: &Table, written: &ast::Indexed) -> Result<Indexed> {
        let written = match written {
            ast::Indexed::Column(name) => return table.position(name).map(Indexed::Column),
            ast::Indexed::Computed(written) => written,
        };
        let (definition, ty) = self.resolver()?.indexed(written, table, false)?;
        match lg_syntax::expression(written)? {
            ast::Expr::Column(name) => table.position(&name.name).map(Indexed::Column),
            tree => {
                let name = lg_bind::column_name(&tree).replace("?column?", "expr");
                Ok(Indexed::Computed { name, ty, definition })
            }
        }
    }

    /// Call once columns of `table` have new types, which its indexes must still suit.
    pub(super) fn retype_indexes(&self, table: &mut Table) -> Result<()> {
        for (position, bound) in Vocabulary::beside(&self.catalog).indexes(table)?.iter().enumerate() {
            // A backup may have an index that only an earlier release allowed.
            if !self.session.is_restoring()? {
                check_indexable(bound)?;
            }
            for (key, bound) in table.indexes[position].keys.iter_mut().zip(&bound.keys) {
                if let Indexed::Computed { ty, .. } = &mut key.value {
                    ty.clone_from(&bound.expr.ty);
                }
            }
        }
        table.indexes.iter().flat_map(|index| &index.keys).try_for_each(|key| check_type(table, key))
    }

    /// It has not lost a type or a function that it names.
    pub(super) fn can_compute(&self, index: &Index) -> bool {
        index.definitions().all(|definition| definition.is_whole(&self.catalog))
    }
}

fn check_type(table: &Table, key: &IndexKey) -> Result<()> {
    let ty = key.ty(table);
    key.class.map_or(Ok(()), |class| class.check_accepts(ty))?;
    match ty.is_ordered() {
        true => check_storable(ty),
        false => Err(Error::unsupported(format_args!("a key or index on the type {ty}"))),
    }
}
