//! `CREATE TABLE` and `TRUNCATE`.

use lg_catalog::{Privilege, Table};
use lg_types::{Error, Result, TableId, error};
use sqlparser::ast;
use sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;

use super::Editor;
use super::column::{plain_column, row_id_column};
use super::constraint::Declared;
use crate::plan::{Body, Plan};
use crate::run::{Arguments, Count, Output};
use crate::settings::boolean;
use crate::syntax::{refuse, relation_name};

/// Applies `WITH (..)` or `SET (..)`, and `RESET (..)` as the parser is given it.
pub(super) fn set_options(table: &mut Table, options: &[ast::SqlOption]) -> Result<()> {
    for option in options {
        let (name, value) = match option {
            ast::SqlOption::KeyValue { key, value } => (lg_bind::identifier(key), value.to_string()),
            ast::SqlOption::Ident(key) => (lg_bind::identifier(key), "true".into()),
            other => return Err(Error::unsupported(format_args!("the table option {other}"))),
        };
        match name.as_str() {
            "require_lease" if value == "DEFAULT" => table.require_lease = false,
            "require_lease" => table.require_lease = boolean(&name, value.trim_matches('\''))?,
            hint if hint == "fillfactor" || hint.starts_with("autovacuum_") => {}
            _ => return Err(error!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{name}\"")),
        }
    }
    Ok(())
}

fn refuse_other_clauses(create: &ast::CreateTable) -> Result<()> {
    let understood = ast::CreateTable {
        if_not_exists: create.if_not_exists,
        unlogged: create.unlogged,
        columns: create.columns.clone(),
        constraints: create.constraints.clone(),
        table_options: create.table_options.clone(),
        query: create.query.clone(),
        ..CreateTableBuilder::new(create.name.clone()).build()
    };
    refuse([
        (create.inherits.is_some(), "INHERITS"),
        (create.partition_by.is_some() || create.partition_of.is_some(), "partitioning a table"),
        (create.like.is_some(), "CREATE TABLE LIKE"),
        (create.query.is_some() && !create.columns.is_empty(), "a column list in CREATE TABLE AS"),
        (understood != *create, "this form of CREATE TABLE"),
    ])
}

impl Editor<'_> {
    pub(super) async fn create_table(&mut self, create: &ast::CreateTable) -> Result<Output> {
        refuse_other_clauses(create)?;
        let name = relation_name(&create.name)?;
        if !self.may_create(&name, create.if_not_exists)? {
            return Ok(Output::done("CREATE TABLE"));
        }
        let (oid, access, (columns, key, indexes, checks)) =
            (self.new_oid(), self.own_access(), Default::default());
        let mut table = Table {
            oid,
            name,
            id: TableId(0),
            version: 1,
            columns,
            key,
            primary_key: None,
            indexes,
            checks,
            require_lease: false,
            access,
        };
        match &create.table_options {
            ast::CreateTableOptions::None => {}
            ast::CreateTableOptions::With(options) => set_options(&mut table, options)?,
            other => return Err(Error::unsupported(other)),
        }
        let mut declared = Vec::new();
        for column in &create.columns {
            self.define_column(&mut table, column, &mut declared)?;
        }
        for constraint in &create.constraints {
            declared.push(Declared::of(constraint)?);
        }
        let catalog = self.session.catalog();
        let mut source = None;
        if let Some(query) = &create.query {
            let mut planner = self.session.planner(&catalog, &[]);
            let (select, columns) = planner.select((**query).clone()).await?;
            refuse([(!planner.typer.params.is_empty(), "a parameter in CREATE TABLE AS")])?;
            columns.into_iter().try_for_each(|(name, ty)| plain_column(&mut table, name, ty))?;
            source = Some(select);
        }
        let (keys, others): (Vec<_>, Vec<_>) = declared.into_iter().partition(Declared::is_primary_key);
        keys.into_iter().try_for_each(|key| self.set_primary_key(&mut table, key))?;
        if table.primary_key.is_none() {
            row_id_column(&mut table);
        }
        table.id = self.new_storage(table.layout()).await?;
        for constraint in others {
            self.put_table(&table);
            self.add_constraint(&mut table, constraint).await?;
        }
        self.put_table(&table);
        let Some(source) = source else { return Ok(Output::done("CREATE TABLE")) };
        self.publish();
        let (mut insert, _) =
            self.session.planner(&self.session.catalog(), &[]).copy_from(&table.name, &[])?;
        insert.source = source.into();
        let plan = Plan::new(Vec::new(), Body::Insert(Box::new(insert)));
        let arguments = Arguments::new(Vec::new(), self.session.context());
        let count: Count = self.session.run(&plan, &arguments).await?.count;
        Ok(Output::rows("SELECT", count, Vec::new()))
    }

    pub(super) async fn truncate(&mut self, truncate: &ast::Truncate) -> Result<()> {
        refuse([(
            truncate.partitions.is_some() || truncate.if_exists || truncate.on_cluster.is_some(),
            "this form of TRUNCATE",
        )])?;
        for target in &truncate.table_names {
            let name = relation_name(&target.name)?;
            self.catalog.check_privilege(&self.session.role, &name, Privilege::Truncate)?;
            let old = self.lease_table(&name).await?;
            let mut table = old.clone();
            self.replace_storage(&old, &mut table).await?;
            self.put_table(&table);
            if truncate.identity == Some(ast::TruncateIdentityOption::Restart) {
                for sequence in self.sequences_of(&table, None) {
                    self.alter_sequence(&sequence, &[crate::syntax::SequenceOption::Restart(None)])?;
                }
            }
        }
        Ok(())
    }
}
