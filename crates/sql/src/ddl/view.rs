//! Views. Each is kept as text, so a change to what it reads is checked by planning it again.

use std::sync::Arc;

use lg_catalog::{Catalog, View};
use lg_syntax::ast;
use lg_types::{Result, error};

use super::Editor;
use super::drop::still_needed;
use crate::plan::Columns;
use crate::syntax::relation_name;

/// Of views on views, which are planned by recursion.
const MAX_DEPTH: usize = 32;

impl Editor<'_> {
    pub(super) async fn create_view(&mut self, create: &ast::CreateView) -> Result<()> {
        let name = relation_name(&create.name)?;
        let old = self.catalog.views.get(&name).filter(|_| create.or_replace).cloned();
        if old.is_some() {
            self.check_owner(&name)?;
        } else if !self.may_create(&name, false)? {
            return Ok(());
        }
        let (query, catalog) = (create.query.clone(), self.session.catalog());
        let tree = lg_syntax::query(&query)?;
        super::refuse_parameters(&tree)?;
        let prepared = self.session.planner(&catalog, &[]).engine_query(tree).await?;
        let (mut columns, reads) = (prepared.columns.clone(), prepared.relations.clone());
        if create.columns.len() > columns.len() {
            return Err(error!(SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns"));
        }
        columns.iter_mut().zip(&create.columns).for_each(|((name, _), given)| name.clone_from(given));
        if let Some(at) =
            (0..columns.len()).find(|&at| columns[..at].iter().any(|(name, _)| *name == columns[at].0))
        {
            return Err(error!(DUPLICATE_COLUMN, "column \"{}\" specified more than once", columns[at].0));
        }
        let (oid, access) = match old {
            Some(old) if columns.starts_with(&old.columns) => (old.oid, old.access.clone()),
            Some(_) => {
                return Err(error!(
                    INVALID_TABLE_DEFINITION,
                    "a view that is replaced must keep its columns"
                ));
            }
            None => (self.new_oid(), self.own_access()),
        };
        self.catalog.views.insert(name.clone(), Arc::new(View { oid, name, query, columns, reads, access }));
        self.check_view_depth()
    }

    fn check_view_depth(&self) -> Result<()> {
        let mut level: std::collections::BTreeSet<_> = self.catalog.views.keys().collect();
        for _ in 0..=MAX_DEPTH {
            level = level
                .into_iter()
                .filter_map(|name| self.catalog.views.get(name))
                .flat_map(|view| &view.reads)
                .collect();
        }
        match level.is_empty() {
            true => Ok(()),
            false => Err(error!(
                STATEMENT_TOO_COMPLEX,
                "a view reads itself, or views are nested more than {MAX_DEPTH} deep"
            )),
        }
    }

    /// Refuses a change to `table` after which a view would fail, or mean something else.
    pub(super) async fn check_views_of(&self, table: &str, before: &Arc<Catalog>) -> Result<()> {
        let after = Arc::new(self.catalog.clone());
        for view in before.views.values().filter(|view| view.reads.iter().any(|read| read == table)) {
            let (old, new) = (self.columns_in(before, view).await?, self.columns_in(&after, view).await);
            if !new.is_ok_and(|new| new.starts_with(&old[..view.columns.len().min(old.len())])) {
                return Err(still_needed(table, format_args!("View {}", view.name)));
            }
        }
        Ok(())
    }

    async fn columns_in(&self, catalog: &Arc<Catalog>, view: &View) -> Result<Columns> {
        let (query, engine) = (lg_syntax::query(&view.query)?, &self.session.node.engine);
        Ok(engine
            .prepare(query, catalog.clone(), Arc::new(self.session.system()), Vec::new())
            .await?
            .columns
            .clone())
    }
}
