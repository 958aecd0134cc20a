//! What the query engine gets from a session: the system's tables, and the functions that tell facts.

mod cluster;
mod gather;
mod holders;
mod locks;
pub mod released;
mod statements;
mod survey;
mod vocabulary;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use lg_bind::{Argument, Scope};
use lg_catalog::Catalog;
use lg_query::{Effect, Namespace, System, SystemTable};
use lg_syntax::ast;
use lg_types::{Result, error};
use lg_value::typing::Typer;
use lg_value::{Expr, Type, Value};
use parking_lot::Mutex;

pub use survey::{Subjects, Survey};
pub use vocabulary::Vocabulary;

use crate::call::{self, Call, Facts};
use crate::run::Values;
use crate::server::Node;
use crate::session::Session;
use crate::settings;

/// Each with its schema, and its columns as `name type, ..`.
const TABLES: &[(&str, &str, &str)] = &[
    (
        "leasegrid",
        "nodes",
        "id int4, state text, machine text, sql_addr text, peer_addr text, http_addr text, voter bool, tablets int8, \
         release text, active_version int4, zone text",
    ),
    ("leasegrid", "health", "kind text, message text"),
    ("leasegrid", "tablets", cluster::TABLETS),
    ("leasegrid", "leases", cluster::LEASES),
    ("leasegrid", "waits", locks::WAITS),
    ("leasegrid", "queries", gather::QUERIES),
    ("leasegrid", "loads", gather::LOADS),
    ("leasegrid", "links", gather::LINKS),
    ("pg_catalog", "pg_stat_activity", gather::ACTIVITY),
    ("pg_catalog", "pg_stat_statements", statements::STATEMENTS),
    // Where tools expect an extension's view.
    ("public", "pg_stat_statements", statements::STATEMENTS),
    ("pg_catalog", "pg_locks", locks::LOCKS),
    ("pg_catalog", "pg_settings", "name text, setting text"),
    ("pg_catalog", "pg_replication_slots", crate::replication::SLOTS),
];

pub fn serve(node: &Arc<Node>) {
    gather::serve(node);
    holders::serve(node);
    statements::serve(node);
}

/// A session, as one statement finds it.
#[derive(Clone)]
pub struct Viewer {
    node: Arc<Node>,
    catalog: Arc<Catalog>,
    facts: Facts,
    /// Set once a statement names something that shows the catalog.
    shows_catalog: Arc<AtomicBool>,
    /// Likewise for a view of the cluster that only takes its tables' names from there.
    names_tables: Arc<AtomicBool>,
    /// Likewise for a type or an extension's function.
    names_definition: Arc<AtomicBool>,
    failing_constant: Arc<OnceLock<lg_types::Error>>,
    /// What a statement has named, and must survey before it runs.
    subjects: Arc<Mutex<Subjects>>,
    survey: Survey,
}

impl Viewer {
    pub fn of(session: &Session) -> Viewer {
        Viewer::with(session, &session.catalog())
    }

    pub fn with(session: &Session, catalog: &Catalog) -> Viewer {
        Viewer {
            node: session.node.clone(),
            catalog: Arc::new(catalog.searched_by(session.search())),
            facts: session.facts(),
            shows_catalog: Arc::default(),
            names_tables: Arc::default(),
            names_definition: Arc::default(),
            failing_constant: Arc::default(),
            subjects: Arc::default(),
            survey: session.transaction.survey.as_deref().cloned().unwrap_or_default(),
        }
    }

    pub fn failing_constant(&self) -> Option<Box<lg_types::Error>> {
        self.failing_constant.get().cloned().map(Box::new)
    }

    pub fn namespace(&self) -> Namespace<'_> {
        Namespace { catalog: &self.catalog, system: self }
    }

    pub fn shows_catalog(&self) -> bool {
        self.shows_catalog.load(Relaxed)
    }

    pub fn names_definition(&self) -> bool {
        self.names_definition.load(Relaxed)
    }

    pub fn names_tables(&self) -> bool {
        self.names_tables.load(Relaxed) || self.subjects().is_some()
    }

    pub fn subjects(&self) -> Option<Subjects> {
        Some(*self.subjects.lock()).filter(|subjects| *subjects != Subjects::default())
    }

    fn locks(&self) -> Result<&locks::Locks> {
        self.survey
            .locks
            .as_deref()
            .ok_or_else(|| lg_types::Error::unsupported("looking at locks in this place"))
    }

    fn noting<T>(&self, found: Option<T>) -> Option<T> {
        found.inspect(|_| self.shows_catalog.store(true, Relaxed))
    }
}

fn cluster_table(schema: Option<&str>, name: &str) -> Option<SystemTable> {
    let (schema, _, columns) =
        TABLES.iter().find(|table| (table.0, table.1) == (schema.unwrap_or("pg_catalog"), name))?;
    let column = |column: &str| {
        column.trim().split_once(' ').and_then(|(name, ty)| Some((name.into(), Type::from_name(ty)?)))
    };
    let columns = columns.split(',').map(column).collect::<Option<_>>()?;
    Some(SystemTable { schema: (*schema).into(), name: name.into(), columns, oid: None })
}

fn catalog_table(schema: Option<&str>, name: &str) -> Option<SystemTable> {
    let table = lg_reflect::table(schema, name)?;
    Some(SystemTable {
        schema: table.schema.into(),
        name: name.into(),
        columns: table.columns(),
        oid: table.oid(),
    })
}

fn text(text: impl ToString) -> Value {
    Value::Text(text.to_string())
}

fn int(number: impl TryInto<i64>) -> Value {
    number.try_into().map_or(Value::Null, Value::Int)
}

fn millis(time: std::time::Duration) -> Value {
    Value::Float(time.as_secs_f64() * 1e3)
}

impl System for Viewer {
    fn may_name(&self, catalog: &Catalog, written: &ast::Expr) -> bool {
        Vocabulary.may_name(catalog, written)
    }

    fn caller(&self) -> Option<&str> {
        Some(&self.facts.role)
    }

    fn note_definition(&self) {
        self.names_definition.store(true, Relaxed);
    }

    fn note_failing_constant(&self, error: lg_types::Error) {
        self.failing_constant.get_or_init(|| error);
    }

    fn table(&self, schema: Option<&str>, name: &str) -> Option<SystemTable> {
        let table = cluster_table(schema, name).or_else(|| self.noting(catalog_table(schema, name)))?;
        self.names_tables.fetch_or(["tablets", "leases"].contains(&name), Relaxed);
        self.subjects.lock().locks |= ["waits", "pg_locks"].contains(&name);
        Some(table)
    }

    fn rows<'f>(&'f self, schema: &'f str, name: &'f str) -> BoxFuture<'f, Result<Vec<Values>>> {
        Box::pin(async move {
            match (schema, name) {
                ("leasegrid", "nodes") => Ok(self.nodes().await),
                ("leasegrid", "health") => self.health().await,
                ("leasegrid", "tablets") => Ok(self.tablets().await),
                ("leasegrid", "leases") => self.leases().await,
                ("leasegrid", "waits") => Ok(self.waits(self.locks()?)),
                ("pg_catalog", "pg_locks") => Ok(self.locks()?.rows(&self.catalog)),
                ("leasegrid", "loads") => self.gather(gather::Topic::Loads).await,
                ("leasegrid", "queries") => self.gather(gather::Topic::Queries).await,
                ("leasegrid", "links") => self.gather(gather::Topic::Links).await,
                ("pg_catalog", "pg_stat_activity") => self.gather(gather::Topic::Activity).await,
                (_, "pg_stat_statements") => Ok(self.statements().await),
                ("pg_catalog", "pg_replication_slots") => {
                    crate::replication::slots(&self.node, &self.catalog).await
                }
                ("pg_catalog", "pg_settings") => settings::names()
                    .map(|name| Ok(vec![text(name), text(self.facts.setting(name)?)]))
                    .collect(),
                _ => lg_reflect::table(Some(schema), name)
                    .ok_or_else(|| error!(UNDEFINED_TABLE, "relation \"{schema}.{name}\" does not exist"))?
                    .rows(&self.catalog, &self.facts.role),
            }
        })
    }

    fn costly_columns(&self, schema: &str, name: &str) -> &[usize] {
        if (schema, name) == ("leasegrid", "tablets") { cluster::REPORTED_COLUMNS } else { &[] }
    }

    fn cheap_rows<'f>(&'f self, schema: &'f str, name: &'f str) -> BoxFuture<'f, Result<Vec<Values>>> {
        Box::pin(async move {
            match (schema, name) {
                ("leasegrid", "tablets") => Ok(self.routes().await),
                _ => self.rows(schema, name).await,
            }
        })
    }

    fn intercept(&self, scope: &mut dyn Scope, expr: &ast::Expr) -> Result<Option<Expr>> {
        match call::intercept(scope, expr)? {
            Some(own) => Ok(Some(own)),
            None => lg_reflect::intercept(scope, expr).map(|found| self.noting(found)),
        }
    }

    fn function(&self, typer: &mut Typer, name: &str, args: &mut Vec<Argument>) -> Result<Option<Expr>> {
        self.subjects.lock().locks |= name == "pg_blocking_pids";
        self.subjects.lock().sizes |= lg_reflect::needs_sizes(name);
        match call::bind(typer, &self.catalog, name, args)? {
            Some(own) => Ok(Some(own)),
            None => lg_reflect::function(typer, name, args).map(|found| self.noting(found)),
        }
    }

    fn calls_to_recall_draws(&self, expr: &Expr) -> Option<[usize; 2]> {
        call::calls_to_recall_draws(expr)
    }

    fn row_id(&self) -> Expr {
        call::row_id()
    }

    fn effect(&self, id: usize) -> Effect {
        call::effect_of_call(id)
    }

    fn tells_setting(&self, id: usize) -> bool {
        Call::numbered(id).is_ok_and(|call| call == Call::Setting)
    }

    fn call(&self, id: usize, args: &[Value]) -> Result<Value> {
        match id {
            lg_reflect::FIRST_ID.. => {
                lg_reflect::call(&self.catalog, &self.facts.role, self.survey.sizes.as_deref(), id, args)
            }
            _ if Call::numbered(id)? == Call::BlockingPids => {
                args[0].as_int().map_or(Ok(Value::Null), |pid| Ok(self.locks()?.blocking_pids(pid)))
            }
            _ => self.facts.tell(Call::numbered(id)?, args),
        }
    }
}
