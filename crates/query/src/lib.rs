//! Distributed queries: fragments, scans and the exchange.
#![allow(unused)]

mod system;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lg_catalog::{Catalog, Table};
use lg_mux::Net;
use lg_rows::{ScanPart, Storage};
use lg_types::cluster::Control;
use lg_types::{Host, Key, KeyRange, Result, TableId};
use lg_value::{Context, Row, Type, Value};
use sqlparser::ast;

pub use system::{System, SystemTable};

#[derive(Clone, Debug)]
pub struct Config {
    /// What this node's queries may hold together. Past it they spill or queue.
    pub memory_bytes: usize,
    /// Emptied at start.
    pub spill_dir: PathBuf,
}

/// One node's query engine: gateway for its own sessions, worker for every node's.
pub struct Engine;

impl Engine {
    pub fn start(
        host: Arc<Host>,
        net: Net,
        control: Arc<dyn Control>,
        storage: Arc<Storage>,
        config: Config,
    ) -> Arc<Engine> {
        Arc::new(Engine)
    }

    /// Resolves names and types. `params` are the declared ones, `Type::Unknown` where there is none.
    /// The result holds for as long as the catalog's version does. `FOR UPDATE` is refused.
    pub async fn prepare(
        &self,
        query: ast::Query,
        catalog: Arc<Catalog>,
        system: Arc<dyn System>,
        params: Vec<Type>,
    ) -> Result<Arc<Prepared>> {
        Err(lg_types::Error::unsupported("a query that is not a lookup"))
    }

    /// Optimises for one execution. Take a snapshot of its [`Query::reads`], then pass both to `run`.
    pub async fn plan(&self, prepared: &Arc<Prepared>, request: Request) -> Result<Query> {
        todo!()
    }

    pub fn run(self: &Arc<Self>, query: Query, snapshot: Arc<dyn Snapshot>) -> Rows {
        todo!()
    }

    /// The lines of `EXPLAIN`. With `analyze` it runs the query, and discards its rows.
    pub async fn explain(
        self: &Arc<Self>,
        query: Query,
        snapshot: Arc<dyn Snapshot>,
        analyze: bool,
    ) -> Result<Vec<String>> {
        todo!()
    }

    /// The queries whose gateway is this node.
    pub fn running(&self) -> Vec<Running> {
        Vec::new()
    }
}

pub struct Prepared {
    pub columns: Vec<(String, Type)>,
    pub params: Vec<Type>,
    /// The stored tables and views that the query names itself, for checking privileges.
    pub relations: Vec<String>,
}

pub struct Request {
    pub params: Vec<Value>,
    pub context: Context,
    pub system: Arc<dyn System>,
    /// `leasegrid.workers`. `None` uses as many as the data calls for.
    pub workers: Option<usize>,
    /// For [`Engine::running`].
    pub text: Arc<str>,
    pub role: String,
}

pub const MAX_WORKERS: usize = 1024;

pub struct Query;

impl Query {
    /// Every key that it may read. Empty if it reads no stored table.
    pub fn reads(&self) -> &[(Arc<Table>, KeyRange)] {
        todo!()
    }
}

/// What one statement sees. It stays pinned for as long as this lives.
#[async_trait::async_trait]
pub trait Snapshot: Send + Sync + 'static {
    async fn plan_scan(&self, table: &Table, range: &KeyRange) -> Result<Vec<ScanPart>>;

    /// The transaction's own writes from before the statement, sorted by key. `None` deletes.
    fn unsaved_writes(&self, table: TableId) -> Vec<(Key, Option<Row>)>;
}

/// A running query. Dropping it cancels the query.
pub struct Rows;

impl Rows {
    /// At most a few hundred rows, or `None` once the result is complete. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Vec<Vec<Value>>>> {
        todo!()
    }
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Running {
    pub id: u64,
    pub role: String,
    pub text: Arc<str>,
    pub elapsed: Duration,
    /// Waiting for memory.
    pub queued: bool,
    pub workers: usize,
    pub rows_sent: u64,
}
