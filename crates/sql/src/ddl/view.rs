//! Views. Each is kept as text, so a change to what it reads is checked by planning it again.

use std::sync::Arc;

use lg_catalog::{Catalog, View};
use lg_types::{Result, error};
use sqlparser::ast;

use super::Editor;
use super::drop::still_needed;
use crate::plan::Columns;
use crate::syntax::{self, refuse, relation_name};

/// Of views on views, which are planned by recursion.
const MAX_DEPTH: usize = 32;

impl Editor<'_> {
    pub(super) async fn create_view(&mut self, create: &ast::CreateView) -> Result<()> {
        let plain = create.options == ast::CreateTableOptions::None
            && create.cluster_by.is_empty()
            && !create.with_no_schema_binding;
        refuse([(!plain, "a view with options")])?;
        let name = relation_name(&create.name)?;
        let old = self.catalog.views.get(&name).filter(|_| create.or_replace).cloned();
        if old.is_some() {
            self.check_owner(&name)?;
        } else if !self.may_create(&name, create.if_not_exists)? {
            return Ok(());
        }
        let (query, catalog) = (syntax::query_text(&create.query)?, self.session.catalog());
        let prepared = self.session.planner(&catalog, &[]).engine_query((*create.query).clone()).await?;
        let (mut columns, reads) = (prepared.columns.clone(), prepared.relations.clone());
        if create.columns.len() > columns.len() {
            return Err(error!(SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns"));
        }
        columns
            .iter_mut()
            .zip(&create.columns)
            .for_each(|((name, _), given)| *name = lg_bind::identifier(&given.name));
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
        let (query, engine) = (syntax::query(&view.query)?, &self.session.node.engine);
        Ok(engine
            .prepare(query, catalog.clone(), Arc::new(self.session.system()), Vec::new())
            .await?
            .columns
            .clone())
    }
}
