//! The binder and the plan of every statement, and the engine that runs plans across the cluster.
//!
//! A query goes through these modules in turn. `docs/queries.md` follows one.
//!
//! - `bind` resolves names and types, and makes a `plan`. The session hands each `part` that it does not run itself
//!   to the `engine`.
//! - `shortcut` plans a small job as lookups, which the session tries first.
//! - `optimize` rewrites it, and decides which operators run on workers.
//! - `statement` and `placement` find the data and choose the nodes, and `run` starts a `site` on each. A large scan's
//!   parts follow by `deal`.
//! - `operator` and `eval` do a worker's computing, and `exchange` moves rows between workers.
//! - `schedule` decides which threads all of that runs on. It and `memory` go by each role's `share`, and `places` by its limits.
//! - `result` hands the rows to the session.

mod batch;
mod bind;
mod deal;
mod engine;
mod eval;
mod exchange;
mod explain;
mod hash;
mod held;
mod latecomers;
mod memory;
mod operator;
mod optimize;
mod part;
mod placement;
mod places;
pub mod plan;
mod replan;
mod result;
mod roster;
mod run;
mod sample;
mod schedule;
mod share;
pub mod shortcut;
mod site;
mod spill_disk;
mod statement;
mod straggler;
mod system;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use lg_catalog::Table;
use lg_rows::{ColumnBounds, ScanPart, Stretch};
use lg_types::{Key, KeyRange, Result, TableId};
use lg_value::{Context, Row, Type, Value};

pub use bind::{Bound, Effort, Literals, Namespace, SYSTEM_COLUMNS, Yields, data_type, declared_type};
pub use bind::{Found, IN_TRIGGER, NamedColumns, Notes, TRANSITION_TABLE, UsedField, Within, take_notes};
pub use engine::{Engine, Rows};
pub use operator::by_rows;
pub use optimize::push as push_conditions;
pub use part::{Common, Part, Results};
pub use places::{Counted, Place, Places};
pub use share::{Quota, SessionPlace, USUAL_SHARE};
pub use system::{Effect, System, SystemTable, misplaced_call};

/// The headings and types of a result.
pub type Columns = Vec<(String, Type)>;

/// A table or view, and the number of one of its columns.
pub type Origin = (lg_catalog::Oid, i16);

#[derive(Clone, Debug)]
pub struct Config {
    /// What this node's queries may hold together. Past it they spill or queue.
    pub memory_bytes: usize,
    /// Emptied at start.
    pub spill_dir: PathBuf,
}

pub struct Request {
    pub params: Vec<Value>,
    pub context: Context,
    pub results: Results,
    pub system: Arc<dyn System>,
    /// `leasegrid.workers`. `None` uses as many as the data calls for.
    pub workers: Option<usize>,
    /// `leasegrid.joins_in_place`.
    pub joins_in_place: bool,
    /// `leasegrid.lost_workers`, for tests: after each of so many batches, the query goes on without one of its nodes.
    pub lost_workers: u8,
    /// Its session runs the statement again if the query fails with `SNAPSHOT_TOO_OLD` before its first row.
    pub may_start_again: bool,
    /// For [`Engine::running`].
    pub text: Arc<str>,
    pub role: String,
    pub quota: Quota,
}

pub const MAX_WORKERS: usize = 1024;

impl Request {
    fn evaluator(&self) -> eval::Evaluator {
        eval::Evaluator { context: self.context, system: Some(self.system.clone()) }
    }
}

/// A part with its parameters, waiting for a snapshot.
pub struct Query {
    part: Arc<Part>,
    request: Request,
    root: plan::Rooted,
    doubts: Vec<optimize::Doubt>,
    names: plan::Names,
    reads: Vec<(Arc<Table>, KeyRange)>,
}

impl Query {
    /// See [`Request::may_start_again`].
    pub fn allow_new_start(&mut self) {
        self.request.may_start_again = true;
    }

    pub fn is_of(&self, part: &Arc<Part>) -> bool {
        Arc::ptr_eq(&self.part, part)
    }

    /// Every key that it may read. Empty if it reads no stored table.
    pub fn reads(&self) -> &[(Arc<Table>, KeyRange)] {
        &self.reads
    }
}

/// What one statement sees. It stays pinned for as long as this lives.
// Not `async_trait`, whose bounds on lifetimes keep the compiler from caching its proofs of `Send`. That costs minutes.
pub trait Snapshot: Send + Sync + 'static {
    /// Tablet by tablet, with parts for about so many `files` at most. Rows outside `bounds` may be left out.
    fn survey<'f>(
        &'f self,
        table: &'f Table,
        range: &'f KeyRange,
        bounds: &'f [ColumnBounds],
        files: usize,
    ) -> BoxFuture<'f, Result<Vec<Stretch>>>;

    /// All the parts of a range that has been surveyed.
    fn plan_scan<'f>(
        &'f self,
        table: &'f Table,
        range: &'f KeyRange,
        bounds: &'f [ColumnBounds],
    ) -> BoxFuture<'f, Result<Vec<ScanPart>>>;

    /// The transaction's own writes from before the statement, sorted by key. `None` deletes.
    fn unsaved_writes(&self, table: TableId, range: &KeyRange) -> Vec<(Key, Option<Row>)>;

    /// Nothing more will be read from it, so owners need not keep it.
    fn give_up(&self);
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Running {
    pub id: u64,
    pub role: String,
    pub text: Arc<str>,
    pub elapsed: Duration,
    /// Waiting for memory, or for its role's other queries.
    pub queued: bool,
    pub workers: usize,
    pub rows_sent: u64,
}
