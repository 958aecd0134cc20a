//! `CREATE TABLE` and `TRUNCATE`.

use lg_catalog::{Class, Column, Entry, FullName, Privilege, Table};
use lg_syntax::ast;
use lg_types::{Error, Result, error};
use std::sync::Arc;

use super::Editor;
use super::column::row_id_column;
use super::constraint::Declared;
use crate::driver::Executor;
use crate::program::{Insert, Program};
use crate::run::{Arguments, Count, Output};
use crate::session::Meanings;
use crate::settings::boolean;
use crate::syntax::refuse;
use crate::system::Vocabulary;

/// PostgreSQL has these too.
const OTHER_OPTIONS: [&str; 7] = [
    "log_autovacuum_min_duration",
    "oids",
    "parallel_workers",
    "toast_tuple_target",
    "user_catalog_table",
    "vacuum_index_cleanup",
    "vacuum_truncate",
];

/// Applies `WITH (..)`, `SET (..)` or `RESET (..)`.
pub(super) fn set_options(table: &mut Table, options: &[ast::StorageOption]) -> Result<()> {
    for (name, value) in options {
        match name.as_str() {
            "require_lease" => {
                table.require_lease = value.as_ref().map_or(Ok(false), |value| boolean(name, value))?
            }
            "keep_changes" => super::feed::set_retention(table, value.as_deref())?,
            hint if hint == "fillfactor" || hint.starts_with("autovacuum_") => {}
            known if known.starts_with("toast.") || OTHER_OPTIONS.contains(&known) => {
                return Err(Error::unsupported(format_args!("the table option {known}")));
            }
            _ => return Err(error!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{name}\"")),
        }
    }
    Ok(())
}

/// One statement makes a key only once, under the first name that it gives it.
fn without_repeated_keys(mut all: Vec<ast::Constraint>) -> Vec<ast::Constraint> {
    let is_primary = |own: &ast::Constraint| matches!(own.rule, ast::Rule::PrimaryKey(_));
    let as_unique = |own: &ast::Constraint| match &own.rule {
        ast::Rule::PrimaryKey(columns) => Some(ast::Rule::Unique(ast::IndexShape::of(columns.clone()))),
        rule @ ast::Rule::Unique(_) => Some(rule.clone()),
        _ => None,
    };
    all.sort_by_key(|own| !is_primary(own));
    let mut kept: Vec<ast::Constraint> = Vec::new();
    for next in all {
        match kept.iter_mut().find(|own| as_unique(own).as_ref() == Some(&next.rule)) {
            Some(first) => first.name = first.name.take().or(next.name),
            None => kept.push(next),
        }
    }
    kept
}

impl Executor<'_> {
    /// Writes a query's rows to a table whose storage is new.
    pub(super) async fn fill_from(
        &mut self,
        insert: Insert,
        query: lg_query::Bound,
        meanings: Option<Arc<Meanings>>,
    ) -> Result<Count> {
        let (catalog, unreadable) = (self.session.catalog(), self.session.unreadable_indexes());
        let program = Program::new(query, &catalog, &unreadable)?.feeding(insert, &catalog)?;
        let arguments = Arguments::new(Vec::new(), self.session.context());
        self.attempt.meanings.clone_from(&meanings);
        let output = self.run_for_caller(&program, &catalog, &arguments).await;
        self.attempt.meanings = None;
        let count = output?.count;
        if program.bodies().any(|body| body.source().lock().is_some()) {
            self.session.confirm_views(meanings.as_deref()).await?;
        }
        self.session.keep_serial(meanings.as_deref()).await.map(|()| count)
    }
}

impl Editor<'_> {
    pub(super) async fn create_table(&mut self, create: &ast::CreateTable) -> Result<Output> {
        let name = self.new_name(&create.name)?;
        if !create.likes.is_empty() && self.may_create(&name, create.if_not_exists)? {
            return Box::pin(self.create_table_like(create.clone(), &name)).await;
        }
        if create.on_commit != Default::default() && !self.catalog.is_temporary_schema(name.schema) {
            return Err(error!(INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables"));
        } else if !self.may_create(&name, create.if_not_exists)? {
            return Ok(Output::done("CREATE TABLE"));
        }
        let mut table =
            Table { access: self.first_access(Class::Tables, &name), ..Table::new(self.new_oid(), name) };
        table.on_commit = create.on_commit;
        // Its sequences and keys must not take its name.
        self.catalog.put(table.clone());
        set_options(&mut table, &create.options)?;
        create.columns.iter().try_for_each(|column| self.define_column(&mut table, column))?;
        create.columns.iter().try_for_each(|column| self.define_generated(&mut table, column))?;
        if let Some(query) = &create.query {
            return self.create_table_as(table, query, create).await;
        }
        let declared = match self.session.is_restoring()? {
            true => create.constraints.clone(),
            false => without_repeated_keys(create.constraints.clone()),
        };
        let (keys, others): (Vec<_>, Vec<_>) =
            declared.iter().map(Declared::of).partition(Declared::is_primary_key);
        keys.into_iter().try_for_each(|key| self.set_primary_key(&mut table, key))?;
        if table.primary_key.is_none() {
            row_id_column(&mut table);
        }
        self.catalog.publish_new(&mut table);
        table.id = self.new_storage(table.layout()).await?;
        for constraint in others {
            self.put_table(&table);
            self.add_constraint(&mut table, constraint).await?;
        }
        table.checks.iter_mut().for_each(|check| check.is_not_valid = false);
        self.create_foreign_keys(&mut table, &create.constraints).await?;
        self.put_table(&table);
        Ok(Output::done("CREATE TABLE"))
    }

    pub(super) async fn create_table_as(
        &mut self,
        mut table: Table,
        query: &ast::Query,
        create: &ast::CreateTable,
    ) -> Result<Output> {
        let (bound, meanings) = self.session.bound_query(query, !create.skips_data).await?;
        refuse([(!bound.params.is_empty(), "a parameter in CREATE TABLE AS")])?;
        table.columns = self.columns_for(query, &bound, &create.headings)?;
        row_id_column(&mut table);
        // Its first rows are part of its creation.
        let require_lease = std::mem::take(&mut table.require_lease);
        table.id = self.storage_to_fill(&table, None).await?;
        let count = if create.skips_data {
            Count::None
        } else {
            let insert = self.insert_into(&table)?;
            self.executor().fill_from(insert, bound, meanings).await?
        };
        // The catalog may have changed meanwhile.
        self.catalog.remove(table.oid);
        self.finish_fills().await?;
        if !self.may_create(&table.name, create.if_not_exists)? {
            return Ok(Output::done("CREATE TABLE"));
        }
        for column in &mut table.columns {
            if !self.has_types_of(column) {
                return Err(super::rebase::concurrent_change());
            }
            column.ty = self.catalog.refreshed(&column.ty);
        }
        self.catalog.publish_new(&mut table);
        let oid = self.new_oid();
        self.put_table(&Table { oid, require_lease, ..table });
        Ok(Output::rows(if create.skips_data { "CREATE TABLE AS" } else { "SELECT" }, count, Vec::new()))
    }

    /// Those of a table that is made to hold the rows of `query`. The first have these `headings`. None has a
    /// domain, which an outer join's NULL might break (journal/bugs/null_passes_domain_over_null.md).
    fn columns_for(
        &self,
        query: &ast::Query,
        bound: &lg_query::Bound,
        headings: &[String],
    ) -> Result<Vec<Column>> {
        let (mut table, mut headings) = (Table::new(0, Default::default()), headings.iter().cloned());
        for (name, ty) in bound.table_columns() {
            self.plain_column(&mut table, headings.next().unwrap_or(name), ty)?;
        }
        if headings.next().is_some() {
            return Err(error!(SYNTAX_ERROR, "too many column names were specified"));
        }
        let namespace = Vocabulary::beside(&self.catalog);
        table
            .columns
            .iter_mut()
            .zip(namespace.collations(query))
            .for_each(|(column, own)| column.collation = own);
        for (column, own) in table.columns.iter_mut().zip(namespace.time_precisions(query)) {
            column.time_precision = own;
        }
        Ok(table.columns)
    }

    /// A view's own list of columns has precisions that nobody declared, which would round a table's values.
    fn model_table(&self, model: &Entry) -> Result<Table> {
        let Entry::View(view) = model else {
            return Ok(Table::clone(self.catalog.table(&model.full_name())?));
        };
        let query = lg_syntax::query(&format!("TABLE {}", self.catalog.qualified_sql(&view.name)))?;
        let bound = Vocabulary::beside(&self.catalog).query(&query)?;
        Ok(Table {
            columns: self.columns_for(&query, &bound, &[])?,
            ..Table::new(view.oid, view.name.clone())
        })
    }

    async fn create_table_like(
        &mut self,
        mut create: ast::CreateTable,
        name: &lg_catalog::FullName,
    ) -> Result<Output> {
        let parse = |sql: &str| match lg_syntax::parse(sql)? {
            ast::Command::Define(own) => Ok(*own),
            _ => Err(Error::internal("LIKE has made no definition")),
        };
        self.resolver()?.check_usage_in(&create)?;
        let mut additions = Vec::new();
        for like in std::mem::take(&mut create.likes).iter().rev() {
            let (catalog, model) = (&self.catalog, like.model.relation(&self.catalog)?);
            catalog.check_privilege(&self.session.role, &model, Privilege::Select)?;
            let model = catalog
                .named(&model)
                .filter(|own| own.sequence().is_none())
                .ok_or_else(|| ast::RelationKind::Table.mismatch(&model))?;
            let elements = lg_reflect::like::elements(catalog, &self.model_table(model)?, like).join(", ");
            self.copied += &elements;
            if let ast::Define::CreateTable(mut copy) = parse(&format!("CREATE TABLE t ({elements})"))? {
                for ty in copy.columns.iter_mut().map(|own| &mut own.ty.name) {
                    // Nobody wrote it, so no right or path bears on it.
                    ty.span = Default::default();
                    ty.qualifier.extend(
                        ty.bare().is_some_and(lg_value::missing::is_type).then(|| "pg_catalog".into()),
                    );
                }
                create.columns.splice(like.place..like.place, copy.columns);
                create.constraints.extend(copy.constraints);
            }
            additions.extend(lg_reflect::like::additions(catalog, model, like, &catalog.qualified_sql(name)));
        }
        self.copied += &additions.concat();
        let output = self.create_table(&create).await?;
        for sql in additions {
            self.apply(&parse(&sql)?).await?;
        }
        Ok(output)
    }

    pub(super) fn insert_into(&self, table: &Table) -> Result<Insert> {
        Insert::of_whole_rows(Vocabulary::beside(&self.catalog), &table.clone().into())
    }

    pub(super) async fn truncate(&mut self, names: Vec<FullName>, restart_identity: bool) -> Result<()> {
        for name in names {
            self.catalog.check_privilege(&self.session.role, &name, Privilege::Truncate)?;
            let old = self.lease_table_to_renew(&name).await?;
            old.check_is_plain()?;
            self.session.transaction.deferred.check_none_for(&old)?;
            self.session.txn.bar_readers(old.id).await?;
            let mut table = old.clone();
            self.replace_storage(&old, &mut table).await?;
            self.put_table(&table);
            if restart_identity {
                for sequence in self.sequences_of(&table, None) {
                    self.alter_sequence(&sequence.name, &[ast::SequenceOption::Restart(None)]).await?;
                }
            }
        }
        Ok(())
    }
}
