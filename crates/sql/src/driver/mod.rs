//! The one way in which statements run, and the one place where they start again (journal/one-driver.md).
//!
//! Each statement opens with [`Executor::begin`] and closes with [`Executor::end`]. Between them `plan`, `command`, `copy` or
//! `batch` makes an attempt. The paths in `run` only find and buffer rows. One that cannot go on fails, and `restart` decides
//! whether there is another attempt. A statement inside another runs in a `frame`.
//!
//! The driver neither reads from a client nor writes to one (journal/statement-frames.md).

mod batch;
mod command;
mod copy;
mod express;
mod frame;
mod plan;
mod restart;
mod statement;

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_catalog::Catalog;
use lg_types::{Error, Result, error};
use lg_value::Context;

pub use batch::Batch;
pub use copy::Copying;
pub use express::{Step, express};
pub use frame::Frame;
pub use restart::{Restart, Unit};
pub use statement::execute;

use self::restart::Retries;
use crate::session::{Meanings, Session};
use crate::watch::Watch;

/// What one try at a statement relies on, and what it has done. The next begins with a new one.
#[derive(Default)]
pub struct Attempt {
    /// It is a transaction by itself.
    pub alone: bool,
    /// Its transaction had run no other statement.
    pub is_first: bool,
    /// The rows and index entries that its lookups have read, for `EXPLAIN ANALYZE`.
    pub rows_read: usize,
    /// What it was planned from.
    pub catalog: Option<Arc<Catalog>>,
    /// What no tablet would refuse of that, until it has its first rows.
    pub meanings: Option<Arc<Meanings>>,
    /// The catalog and search path that it began with, once a cursor or `set_config` may let them change.
    pub first_names: Option<Arc<Catalog>>,
    /// Its client may take its rows later.
    pub may_leave_rows: bool,
    /// The time of its earliest snapshot.
    pub snapshot_at: Option<lg_types::Timestamp>,
    pub wrote: bool,
    /// It did something that a rollback does not undo.
    pub acted: bool,
    /// It keeps the writes of the functions that it calls apart from its own reads and writes.
    pub lets_routines_write: bool,
    /// If it runs users' code.
    pub scope: Option<Box<crate::routine::Scope>>,
    /// That of its transaction, which its code keeps even if it reads the latest rows itself.
    pub level_for_code: Option<crate::settings::Isolation>,
    /// It has changed the catalog, which only the transaction's new start undoes.
    pub has_defined: bool,
    /// It, or a statement inside it, has had all its tries.
    pub is_spent: bool,
    /// Code may draw from sequences between its rows, so it takes no values ahead.
    pub draws_singly: bool,
    /// It is calling ahead of a row's turn, so code that does more than compute must stop before that.
    pub calls_ahead: bool,
    /// It can start again at any point, so a snapshot that it shares may be a guess.
    pub may_guess: bool,
    /// It is a client's first attempt at one query with no effects, whose snapshot nothing else uses.
    pub is_lone_query: bool,
    /// All its reads are at this, and those of the non-volatile functions that it calls.
    pub shared_snapshot: Option<crate::routine::SharedSnapshot>,
    /// The table in which it is finding rows to update or delete.
    pub modifies: Option<lg_types::TableId>,
    /// It is a `DISCARD ALL`. Pools hand a connection on even if that fails, so a failure ends the connection.
    pub resets_session: bool,
    /// It only computes a select list, once.
    pub has_one_row: bool,
    /// The rows of a `COPY` that came before the batch that is being written.
    pub rows_before: u64,
    /// Which of its rows broke a constraint, from 0.
    pub failed_row: Option<u64>,
    pub later: Later,
    pub duties: crate::run::Duties,
    pub late_stages: Option<Box<crate::run::LateStages>>,
    pub feeder: Option<Box<crate::run::Feeder>>,
    pub firings: crate::routine::Firings,
    /// How many more runs of it follow in a pipeline, for which it takes values from sequences too.
    pub repeats: usize,
    /// How values were printed when it committed, which may have undone a `SET LOCAL`. Its rows may still be unsent.
    pub ended_in: Option<Context>,
    /// Why the attempt before it was given up.
    pub follows: Option<Restart>,
    /// The stages that earlier attempts left out, and then needed.
    pub reached: BTreeSet<usize>,
    /// When its first attempt began, if it locks no rows but those that it proposes. It keeps none that it then skips.
    pub skips_since: Option<lg_types::Timestamp>,
    /// Its one query has tried its shortcut already.
    pub shortcut: Option<crate::run::Outcome>,
    /// It is a write by a unique value, which no owner has made.
    pub tried: Option<Box<crate::run::Proposed>>,
}

/// An attempt at work in its session. All that reads or writes rows is a method of this.
pub struct Executor<'a> {
    pub session: &'a mut Session,
    pub attempt: &'a mut Attempt,
}

/// Which leases a write may put off, for [`lg_txn::Session::take_owed`] or the commit to take.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Later {
    #[default]
    Nothing,
    /// Those of index entries that cannot clash.
    Entries,
    All,
}

/// Whoever has statements run. It keeps their session and the running attempt, and knows what may interrupt them.
pub trait Host: Send {
    fn parts(&mut self) -> (Executor<'_>, Watch<'_>);
}

/// Something that can be attempted again.
pub trait Work<H> {
    type Done;

    fn unit(&self) -> Unit;

    fn attempt(&mut self, host: &mut H) -> impl Future<Output = Result<Self::Done>> + Send;
}

/// Makes attempts until one succeeds, or fails in a way that the client must hear of.
pub async fn drive<H: Host, W: Work<H>>(host: &mut H, work: &mut W) -> Result<W::Done> {
    let retries = Retries::begin(host.parts().0.session, work.unit());
    drive_on(host, work, retries, None).await
}

/// The same, for work that has begun, and whose first attempt may have ended in a `failure`.
async fn drive_on<H: Host, W: Work<H>>(
    host: &mut H,
    work: &mut W,
    mut retries: Retries,
    mut failure: Option<Error>,
) -> Result<W::Done> {
    loop {
        if let Some(error) = failure {
            let (executor, mut watch) = host.parts();
            Box::pin(retries.restart(error, executor, &mut watch)).await?;
        }
        match work.attempt(host).await {
            Ok(done) => return Ok(done),
            Err(error) => failure = Some(error),
        }
    }
}

pub fn changed_definition() -> Error {
    error!(
        SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent change of a table's definition"
    )
}
