//! `CREATE VIEW`.

use std::collections::{BTreeMap, BTreeSet};

use lg_catalog::{Catalog, Class, Collation, Definition, Entry, Oid, View};
use lg_syntax::ast;
use lg_types::{Error, Result, error};
use lg_value::Type;

use super::Editor;
use crate::program::{Columns, changes_anything};
use crate::syntax::refuse;
use crate::system::Vocabulary;

/// Of views on views, which are planned by recursion.
const MAX_DEPTH: usize = 32;

impl Editor<'_> {
    pub(super) async fn create_view(&mut self, create: &ast::CreateView) -> Result<()> {
        let name = match create.name.bare().filter(|_| self.reads_temporary(&create.query)) {
            Some(name) => {
                self.session.notice(format!("view \"{name}\" will be a temporary view"));
                lg_catalog::FullName::new(self.temporary_schema()?, name)
            }
            None => self.new_name(&create.name)?,
        };
        if self.is_private && !self.catalog.is_temporary_schema(name.schema) {
            return Err(error!(
                INVALID_TABLE_DEFINITION,
                "cannot create temporary relation in non-temporary schema"
            ));
        }
        let old = self.catalog.view(&name).filter(|_| create.or_replace).cloned();
        if old.is_some() {
            self.check_owner(&name)?;
        } else if create.or_replace && self.catalog.has_relation(&name) {
            return Err(error!(WRONG_OBJECT_TYPE, "\"{name}\" is not a view"));
        } else {
            self.may_create(&name, false)?;
        }
        let named = create.columns.iter().map(|name| (name.clone(), Type::Text)).collect();
        let (query, columns) = self.resolver()?.view(&create.query, &named)?;
        // This checks the role's privileges, and that what is stored can be run.
        let bound = self.session.bound_query(&lg_syntax::query(&query.sql(&self.catalog))?, false).await;
        let feature = "a view that locks rows or calls a function that acts";
        let (query, columns) =
            match bound.and_then(|(bound, _)| refuse([(changes_anything(&bound), feature)])) {
                Ok(()) => (query, columns),
                Err(cause) => self.resolver()?.unusable_view(&create.query, &columns, cause)?,
            };
        let changes_precision = old.as_ref().is_some_and(|old| !columns.starts_with(&old.columns));
        let version = old.as_ref().map_or(0, |old| {
            old.version.wrapping_add(((&old.query, &old.columns) != (&query, &columns)).into())
        });
        let collations = self.collations(&query);
        let (oid, access, comments) = match old {
            Some(old)
                if self.keeps_columns(&old, &query, &columns) && self.keeps_collations(&old, &collations) =>
            {
                (old.oid, old.access.clone(), old.comments.clone())
            }
            Some(_) => {
                return Err(error!(
                    INVALID_TABLE_DEFINITION,
                    "a view that is replaced must keep its columns"
                ));
            }
            None => (self.new_oid(), self.first_access(Class::Tables, &name), Default::default()),
        };
        self.catalog.put(View { oid, name, query, columns, collations, access, version, comments });
        self.check_view_depth(oid)?;
        if changes_precision {
            self.update_precisions_above(oid);
        }
        Ok(())
    }

    /// Has the views that read `changed`, directly or not, declare what they now return.
    fn update_precisions_above(&mut self, changed: Oid) {
        let mut level = BTreeSet::from([changed]);
        while !level.is_empty() {
            level = views_above(&self.catalog, &level);
            for oid in &level {
                let Some(Entry::View(view)) = self.catalog.entry(*oid) else { continue };
                let mut view = View::clone(view);
                let outputs = self.outputs(&view.query).0;
                view.columns.iter_mut().zip(outputs).for_each(|((_, ty), (_, now))| *ty = now);
                self.catalog.put(view);
            }
        }
    }

    /// A computed `numeric` has a precision here and none in PostgreSQL, so that may change.
    fn keeps_columns(&self, old: &View, query: &Definition, columns: &Columns) -> bool {
        let declared = [&old.query, query].map(|query| self.outputs(query).1);
        let is_computed = |at| declared.iter().all(|outputs| outputs.get(at) != Some(&true));
        old.columns.iter().enumerate().all(|(at, (name, ty))| match (columns.get(at), ty) {
            (Some((new_name, Type::Numeric(_))), Type::Numeric(_)) if is_computed(at) => new_name == name,
            (Some((new_name, new)), _) => new_name == name && (new == ty || new.as_before() == *ty),
            (None, _) => false,
        })
    }

    /// False only if an output is known to get another.
    fn keeps_collations(&self, old: &View, new: &BTreeMap<usize, Collation>) -> bool {
        self.collations(&old.query)
            .iter()
            .all(|(position, old)| new.get(position).is_none_or(|new| new == old))
    }

    /// By the output's position, where one is known.
    fn collations(&self, query: &Definition) -> BTreeMap<usize, Collation> {
        let tree = lg_syntax::query(&query.sql(&self.catalog));
        let all = tree.map(|tree| Vocabulary::beside(&self.catalog).collations(&tree)).unwrap_or_default();
        all.into_iter().enumerate().filter_map(|(position, own)| Some((position, own?))).collect()
    }

    /// With whether each type was declared. Empty if the query cannot be bound, so that such a view can still be replaced.
    fn outputs(&self, query: &Definition) -> (Columns, Vec<bool>) {
        lg_syntax::query(&query.sql(&self.catalog))
            .and_then(|tree| lg_query::take_notes(&tree, &self.catalog, &Vocabulary))
            .map(|(columns, notes)| (columns, notes.declared))
            .unwrap_or_default()
    }

    /// `changed` may have come between others, so those above it count too.
    fn check_view_depth(&self, changed: Oid) -> Result<()> {
        let mut depth = 0;
        for next in [relations_below, views_above] {
            let mut level = next(&self.catalog, &BTreeSet::from([changed]));
            while !level.is_empty() && depth <= MAX_DEPTH {
                if level.contains(&changed) {
                    return Err(Error::unsupported("a view that reads itself"));
                }
                (level, depth) = (next(&self.catalog, &level), depth + 1);
            }
        }
        match depth <= MAX_DEPTH {
            true => Ok(()),
            false => Err(error!(STATEMENT_TOO_COMPLEX, "views are nested more than {MAX_DEPTH} deep")),
        }
    }
}

/// What the views among `level` read.
fn relations_below(catalog: &Catalog, level: &BTreeSet<Oid>) -> BTreeSet<Oid> {
    let views = level.iter().filter_map(|oid| catalog.entry(*oid)?.query());
    views.flat_map(Definition::reads).map(|read| read.relation).collect()
}

/// The views that read any of `level`.
fn views_above(catalog: &Catalog, level: &BTreeSet<Oid>) -> BTreeSet<Oid> {
    let views = level.iter().flat_map(|oid| catalog.dependents(*oid)).filter_map(Entry::view);
    views
        .filter(|view| view.query.reads().any(|read| level.contains(&read.relation)))
        .map(|view| view.oid)
        .collect()
}
