//! Plans for `SELECT`, `INSERT`, `UPDATE` and `DELETE`.
//!
//! A statement that finds its rows by key or index is a [`Lookup`], and never enters the query engine. Any
//! other `SELECT` is the engine's. Any other write or locking read is a [`Search`]: the engine finds keys at
//! a snapshot, and the session leases them and checks the rows again. Plans are immutable and shared.

mod insert;
mod lift;
mod modify;
mod path;
mod scope;
mod search;
mod select;
mod subplan;

use std::sync::Arc;

use lg_catalog::{Catalog, Privilege, Table};
use lg_query::{Engine, Prepared};
use lg_syntax::ast::{self, Data};
use lg_types::{Error, Mode, Result, error};
use lg_value::typing::Typer;
use lg_value::{Constraint, Expr, Kind, Layout, SharedPlan, Type};

pub use path::{Path, Reach};
pub use scope::{Names, constraints};

use crate::syntax::relation_name;
use crate::system::Viewer;

pub type Columns = Vec<(String, Type)>;

/// PostgreSQL's limit, which also keeps a count inside the protocol's 16 bits.
pub const MAX_RESULT_COLUMNS: usize = 1664;

pub struct Plan {
    /// These run first.
    pub subplans: Vec<Subplan>,
    pub body: Body,
    /// It calls a function whose cost does not show in its text, so it must leave its session's thread.
    pub may_be_slow: bool,
    /// Its body has an expression that needs the session.
    pub makes_calls: bool,
}

pub struct Subplan {
    pub select: Arc<Select>,
    pub columns: Columns,
    pub yields: Yields,
}

/// What a subplan's rows become: one more parameter, or one more table.
#[derive(Clone, Copy)]
pub enum Yields {
    Value,
    Array,
    Table,
}

pub enum Body {
    Select(Arc<Select>),
    Insert(Box<Insert>),
    Modify(Box<Modify>),
}

pub struct Select {
    pub source: Source,
    pub lock: Option<RowLock>,
    /// `None` passes the source's rows on as they are.
    pub output: Option<Vec<Expr>>,
    pub offset: Option<Expr>,
    pub limit: Option<Expr>,
}

pub enum Source {
    /// One row of no columns.
    Unit,
    Lookup(Lookup),
    Query(Arc<Prepared>),
    Search(Search),
}

#[derive(Clone, Copy)]
pub struct RowLock {
    pub mode: Mode,
    pub if_taken: ast::IfTaken,
}

/// A table, with its layout worked out once.
#[derive(Clone)]
pub struct Stored {
    pub table: Arc<Table>,
    pub layout: Arc<Layout>,
}

pub struct Lookup {
    pub stored: Stored,
    /// The position of the index that `paths` run through, unless they run through the table itself.
    pub index: Option<usize>,
    /// Between them they reach every row that passes `filter`.
    pub paths: Vec<Path>,
    /// `None` if the paths reach no other row.
    pub filter: Option<Expr>,
    /// The whole of `WHERE`, for a row that may have changed since it was reached.
    pub condition: Option<Expr>,
    pub reverse: bool,
}

/// Its rows are the first target's latest columns, followed by the query's.
pub struct Search {
    pub query: Arc<Prepared>,
    pub targets: Vec<Target>,
    /// The part of the condition that needs nothing but the first target's row.
    pub filter: Option<Expr>,
}

/// A table whose rows a search leases.
pub struct Target {
    pub stored: Stored,
    /// Where the query's rows have its key.
    pub key: Vec<usize>,
    /// Columns that the engine relied on, and where its rows have them. If one has changed by the time its
    /// row is leased, the search runs again.
    pub watched: Vec<(usize, usize)>,
}

/// What every write to a table needs.
pub struct Writing {
    pub stored: Stored,
    pub constraints: Vec<Constraint>,
    /// Over the new row, or the deleted one.
    pub returning: Option<Vec<Expr>>,
    /// The whole statement, in a form that one row's owner can run, if it has one.
    pub at_owner: Option<SharedPlan>,
}

pub struct Insert {
    pub writing: Writing,
    pub source: Arc<Select>,
    /// Each row of the source yields one row for each of these, which have an expression for every column.
    pub rows: Vec<Vec<Expr>>,
    pub on_conflict: Option<OnConflict>,
}

pub struct OnConflict {
    /// Positions of unique indexes. `None` is the primary key.
    pub arbiters: Vec<Option<usize>>,
    /// Over the existing row followed by `excluded`. `None` does nothing.
    pub update: Option<lg_value::Update>,
}

pub struct Modify {
    pub writing: Writing,
    pub source: Source,
    /// `None` deletes.
    pub set: Option<Vec<(usize, Expr)>>,
}

impl Stored {
    pub fn new(table: &Arc<Table>) -> Stored {
        Stored { table: table.clone(), layout: Arc::new(table.layout()) }
    }

    pub fn storage(&self) -> lg_txn::Table {
        lg_txn::Table::new(self.table.id, self.table.version)
    }
}

impl Source {
    fn condition(&self) -> Option<&Expr> {
        match self {
            Source::Lookup(lookup) => lookup.condition.as_ref(),
            Source::Search(search) => search.filter.as_ref(),
            Source::Unit | Source::Query(_) => None,
        }
    }
}

impl Select {
    fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.output.iter().flatten().chain(&self.offset).chain(&self.limit).chain(self.source.condition())
    }
}

impl Writing {
    fn exprs(&self) -> impl Iterator<Item = &Expr> {
        let checks = self.constraints.iter().filter_map(|constraint| match constraint {
            Constraint::Check { condition, .. } => Some(condition),
            Constraint::NotNull { .. } => None,
        });
        checks.chain(self.returning.iter().flatten())
    }
}

impl Plan {
    pub fn new(subplans: Vec<Subplan>, body: Body) -> Plan {
        let own: Vec<_> = match &body {
            Body::Select(select) => select.exprs().collect(),
            Body::Insert(insert) => {
                let update = insert.on_conflict.iter().flat_map(|own| &own.update).flat_map(modify::exprs_of);
                insert
                    .rows
                    .iter()
                    .flatten()
                    .chain(update)
                    .chain(insert.source.exprs())
                    .chain(insert.writing.exprs())
                    .collect()
            }
            Body::Modify(modify) => {
                let set = modify.set.iter().flatten().map(|(_, value)| value);
                set.chain(modify.source.condition()).chain(modify.writing.exprs()).collect()
            }
        };
        let makes_calls = own.iter().any(|expr| expr.any(&mut |part| matches!(part.kind, Kind::External(_))));
        let may_be_slow =
            subplans.iter().flat_map(|own| own.select.exprs()).chain(own).any(Expr::may_be_slow);
        Plan { subplans, body, may_be_slow, makes_calls }
    }

    /// What to call it when a read-only transaction refuses it.
    pub fn write_command(&self) -> Option<&'static str> {
        match &self.body {
            Body::Select(select)
                if self
                    .subplans
                    .iter()
                    .map(|own| &own.select)
                    .chain([select])
                    .all(|own| own.lock.is_none()) =>
            {
                None
            }
            Body::Select(_) => Some("SELECT FOR UPDATE"),
            Body::Insert(_) => Some("INSERT"),
            Body::Modify(modify) => Some(modify.command()),
        }
    }
}

impl Modify {
    pub fn command(&self) -> &'static str {
        if self.set.is_some() { "UPDATE" } else { "DELETE" }
    }
}

pub struct Planner<'a> {
    pub catalog: &'a Arc<Catalog>,
    pub role: &'a str,
    /// `None` allows only the plans that do without it.
    pub engine: Option<&'a Engine>,
    pub system: Viewer,
    pub typer: Typer,
    /// The tables and views that the engine's queries have named so far.
    pub relations: Vec<String>,
}

pub struct Planned {
    pub plan: Plan,
    pub params: Vec<Type>,
    /// `None` if it returns no rows.
    pub columns: Option<Columns>,
}

impl Planner<'_> {
    pub async fn plan(&mut self, mut statement: Data) -> Result<Planned> {
        let own_params = lift::count_params(&statement)?.max(self.typer.params.len());
        self.typer.params.resize(own_params, Type::Unknown);
        let subplans = self.subplans(&mut statement).await?;
        let (body, columns) = match statement {
            Data::Query(query) => {
                let (select, columns) = self.select(query).await?;
                (Body::Select(Arc::new(select)), Some(columns))
            }
            Data::Insert(insert) => self.insert(insert).await?,
            Data::Modify(modify) => self.modify(modify).await?,
        };
        if columns.as_ref().is_some_and(|columns| columns.len() > MAX_RESULT_COLUMNS) {
            return Err(error!(TOO_MANY_COLUMNS, "a result can have at most {MAX_RESULT_COLUMNS} columns"));
        }
        let mut params = self.typer.clone().finish();
        params.truncate(own_params);
        Ok(Planned { plan: Plan::new(subplans, body), params, columns })
    }

    /// Has the engine plan `query`, and checks that the role may read all that it names.
    pub async fn engine_query(&mut self, query: ast::Query) -> Result<Arc<Prepared>> {
        let engine = self.engine.ok_or_else(|| Error::unsupported("a query here"))?;
        let named = lift::params_in(&query);
        let (catalog, system, declared) =
            (self.catalog.clone(), Arc::new(self.system.clone()), self.typer.params.clone());
        let prepared = engine.prepare(query, catalog, system, declared).await?;
        for (position, (own, inferred)) in self.typer.params.iter_mut().zip(&prepared.params).enumerate() {
            if named.contains(&position) {
                *own = inferred.clone();
            }
        }
        prepared.relations.iter().try_for_each(|relation| self.check_readable(self.role, relation))?;
        self.relations.extend(prepared.relations.iter().cloned());
        Ok(prepared)
    }

    /// A view reads with its owner's privileges.
    fn check_readable(&self, role: &str, relation: &str) -> Result<()> {
        self.catalog.check_privilege(role, relation, Privilege::Select)?;
        let Some(view) = self.catalog.views.get(relation) else { return Ok(()) };
        view.reads(self.catalog).iter().try_for_each(|inner| self.check_readable(&view.access.owner, inner))
    }

    pub fn table(&self, name: &str, privilege: Privilege) -> Result<Stored> {
        if self.catalog.views.contains_key(name) {
            return Err(Error::unsupported("writing or locking through a view"));
        }
        let table = self.catalog.table(name)?;
        self.catalog.check_privilege(self.role, name, privilege)?;
        Ok(Stored::new(table))
    }

    /// A stored table's name and what the statement calls it, if `item` is only that.
    fn plain_table(&self, item: &ast::FromItem) -> Result<(String, String)> {
        let ast::FromItem { source: ast::Source::Relation(name), alias, .. } = item else {
            return Err(Error::unsupported("writing or locking anything but a table"));
        };
        let name = relation_name(name)?;
        match alias {
            Some(alias) if !alias.columns.is_empty() => {
                Err(Error::unsupported("column aliases for a written or locked table"))
            }
            Some(alias) => Ok((name, alias.name.clone())),
            None => Ok((name.clone(), name)),
        }
    }
}
