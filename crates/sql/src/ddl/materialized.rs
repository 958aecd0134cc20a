//! Materialized views. Each is a table that keeps its query, and that only `REFRESH` writes.

use lg_catalog::{Class, FullName, Materialized, Table};
use lg_syntax::ast;
use lg_types::{Error, Result, error};

use super::Editor;
use super::rebase::concurrent_change;
use crate::program::changes_anything;
use crate::run::Output;
use crate::syntax::refuse;

impl Editor<'_> {
    pub(super) async fn create_materialized_view(
        &mut self,
        create: &ast::CreateTable,
        written: &str,
    ) -> Result<Output> {
        refuse([(
            self.reads_temporary(written) || self.catalog.search.makes_temporary(&create.name.qualifier),
            "a temporary relation as or in a materialized view",
        )])?;
        let name = self.new_name(&create.name)?;
        if !self.may_create(&name, create.if_not_exists)? {
            return Ok(Output::done("CREATE MATERIALIZED VIEW"));
        }
        let named = create.headings.iter().map(|name| (name.clone(), lg_value::Type::Text)).collect();
        let (query, _) = self.resolver()?.view(written, &named)?;
        let tree = lg_syntax::query(&query.sql(&self.catalog))?;
        let (bound, _) = self.session.bound_query(&tree, false).await?;
        refuse([(changes_anything(&bound), "a view that locks rows or calls a function that acts")])?;

        let (before, mut table) = (
            self.catalog.clone(),
            Table { access: self.first_access(Class::Tables, &name), ..Table::new(self.new_oid(), name) },
        );
        super::table::set_options(&mut table, &create.options)?;
        table.materialized =
            Some(Box::new(Materialized { query: query.clone(), is_populated: !create.skips_data }));
        // A backup brings its rows.
        let skips_data = create.skips_data || self.session.is_restoring()?;
        let output =
            self.create_table_as(table, &tree, &ast::CreateTable { skips_data, ..create.clone() }).await?;
        // It was filled before the catalog was leased.
        let types = |catalog: &lg_catalog::Catalog, read: &lg_catalog::Read| {
            let table = catalog.entry(read.relation)?.table()?;
            Some(Vec::from_iter(read.used.iter().map(|&at| table.columns[at].ty.clone())))
        };
        if !query.is_whole(&self.catalog)
            || query.reads().any(|read| types(&before, read) != types(&self.catalog, read))
        {
            return Err(concurrent_change());
        }
        Ok(if skips_data { Output::done("CREATE MATERIALIZED VIEW") } else { output })
    }

    /// Fills new storage while readers go on with the old, and only then leases the catalog.
    pub(super) async fn refresh(&mut self, name: &FullName, skips_data: bool) -> Result<()> {
        self.check_may_maintain(name)?;
        let old = self.catalog.table(name).ok().filter(|own| own.materialized.is_some());
        let old = old
            .ok_or_else(|| error!(FEATURE_NOT_SUPPORTED, "\"{name}\" is not a materialized view"))?
            .clone();
        if self.catalog.letters_of(&old) != Some(self.catalog.letters()) {
            return Err(error!(
                FEATURE_NOT_SUPPORTED,
                "\"{name}\" has another locale: refresh it in its own database"
            ));
        }
        let mut table = Table::clone(&old);
        self.new_storage_for(&mut table).await?;
        if let Some(own) = old.materialized.as_ref().filter(|_| !skips_data) {
            let (insert, catalog) = (self.insert_into(&table)?, self.catalog.clone());
            let owner =
                catalog.role(&old.access.owner).ok_or_else(|| Error::internal("a view has no owner"))?;
            let (settings, mut executor) = (self.session.save_settings(), self.executor());
            let mut frame = executor.nest().in_outer_place().run_as(owner);
            let query = lg_syntax::query(&own.query.sql(&catalog.searched_by(frame.session.search())))?;
            let (bound, meanings) = frame.session.bind_query(&query, true, true).await?;
            let filled = frame.executor().fill_from(insert, bound, meanings).await;
            // Its functions are the owner's, and could leave a search path that leads to more of them.
            frame.session.restore_settings(&settings);
            filled?;
        }
        self.finish_fills().await?;
        if !self.catalog.table(name).is_ok_and(|now| (now.oid, now.version) == (old.oid, old.version)) {
            return Err(error!(SERIALIZATION_FAILURE, "\"{name}\" was changed or refreshed meanwhile"));
        }
        let now = self.lease_table_to_renew(name).await?;
        for position in 0..now.indexes.len() {
            self.retire_index(&now, position).await?;
        }
        table.materialized.iter_mut().for_each(|own| own.is_populated = !skips_data);
        self.put_table(&Table {
            id: table.id,
            indexes: table.indexes,
            materialized: table.materialized,
            ..now
        });
        Ok(())
    }
}
