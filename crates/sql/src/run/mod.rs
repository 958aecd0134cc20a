//! Runs programs inside a session's transaction.

mod ahead;
mod basis;
mod claim;
mod eval;
mod explain;
mod foreign;
mod foresight;
mod grants;
mod head;
mod hints;
pub mod index;
mod insert;
mod key_share;
mod load;
mod lock;
mod lookup;
mod modify;
mod point;
mod published;
mod query;
mod rework;
mod shares;
mod shortcut;
mod skip;
mod small;
mod stages;
mod stream;
mod strength;
mod sweep;
mod trial;
mod unique;
mod using;
mod walk;
mod winnow;
mod write;

use std::collections::VecDeque;

use lg_types::{Result, Timestamp, error};
use lg_value::{Context, Inputs, Row, Value};

pub use basis::Basis;
pub use eval::count_calls;
pub use foreign::{Deferred, Duties, Link};
pub use hints::Hints;
pub use load::Loads;
pub use lookup::find;
pub use rework::{Fate, Product, Rework};
pub use shares::Shares;
pub use small::Outcome;
use stages::Execution;
pub use stages::{Feeder, LateStages};
pub use stream::{ALL, Stream};
pub use unique::Proposed;
pub use write::{Edit, MAX_OWED, check_key_size};

use crate::driver::Executor;
use crate::program::{Point, Program};

pub type Values = Vec<Value>;

/// Rows are leased, checked and written this many at a time.
pub const BATCH_ROWS: usize = 1024;

/// The most that a session keeps in memory of one result: `RETURNING`, `FOR UPDATE` or a held cursor.
const MAX_HELD_BYTES: usize = 1 << 30;

/// What one execution of a program is given.
#[derive(Clone, Default)]
pub struct Arguments {
    pub params: Values,
    pub context: Context,
    /// How many rows the client has asked for so far, if it may stop before the end.
    pub wanted: Option<usize>,
    /// It runs to its end, but the client may take its rows later.
    pub is_left_open: bool,
    /// Its rows go straight to the client, so it may give one as [`Output::only`].
    pub is_sent_at_once: bool,
}

impl Arguments {
    pub fn new(params: Values, context: Context) -> Arguments {
        Arguments { params, context, ..Arguments::default() }
    }

    pub fn over<'a>(&'a self, row: &'a [Value]) -> Inputs<'a> {
        Inputs { row, params: &self.params, context: &self.context }
    }
}

/// What a statement came to.
pub struct Output {
    pub command: &'static str,
    pub count: Count,
    pub rows: VecDeque<Values>,
    /// Where further rows come from.
    pub more: Option<Box<Stream>>,
    pub basis: Option<Box<Basis>>,
    /// In place of `rows`.
    pub only: Option<OnlyRow>,
}

/// The row of a [`Point`], in the form that it had at hand.
pub enum OnlyRow {
    Stored(Row),
    Value(Value),
}

/// The number that follows a command's name in its tag.
#[derive(Clone, Copy)]
pub enum Count {
    None,
    Affected(u64),
    Returned,
}

impl Output {
    pub fn done(command: &'static str) -> Output {
        Output::rows(command, Count::None, Vec::new())
    }

    pub fn rows(command: &'static str, count: Count, rows: Vec<Values>) -> Output {
        Output { command, count, rows: rows.into(), more: None, basis: None, only: None }
    }

    pub fn may_have_rows(&self) -> bool {
        !self.rows.is_empty() || self.more.is_some()
    }
}

/// Counts the memory that a statement's collected rows take.
#[derive(Default)]
pub struct Held(usize);

impl Held {
    pub fn add(&mut self, bytes: usize) -> Result<()> {
        lg_memory::check()?;
        self.0 += bytes;
        if self.0 > MAX_HELD_BYTES {
            let limit = MAX_HELD_BYTES >> 20;
            return Err(error!(
                LIMIT_EXCEEDED,
                "a statement may lock, return or hold at most {limit} MiB of rows"
            ));
        }
        Ok(())
    }

    pub fn keep(&mut self, batch: Vec<Values>, rows: &mut Vec<Values>) -> Result<()> {
        batch.iter().try_for_each(|row| self.add_values(row))?;
        if rows.is_empty() {
            *rows = batch
        } else {
            rows.extend(batch)
        }
        Ok(())
    }

    pub fn add_values(&mut self, values: &[Value]) -> Result<()> {
        self.add(values.iter().map(Value::bytes).sum())
    }
}

impl Executor<'_> {
    pub async fn run(&mut self, program: &Program, arguments: &Arguments) -> Result<Output> {
        if let Some(draft) =
            self.session.transaction.draft.as_ref().filter(|own| !own.views_to_close.is_empty())
        {
            let views = draft.views_to_close.clone();
            Box::pin(self.session.close_views(&views)).await?;
            self.session.transaction.draft.iter_mut().for_each(|draft| draft.views_to_close.clear());
        }
        if let Some(meanings) = self.attempt.meanings.as_deref().filter(|own| own.has_views())
            && self.must_hold_views(program)
        {
            Box::pin(self.session.hold_views(meanings)).await?;
        }
        let locks_first = self.keeps_snapshot() && self.attempt.is_first && program.write_command.is_some();
        // After a wait behind a table lock, which only the general path notices.
        let may_search_again = locks_first && program.body.source().needs_snapshot();
        if program.closed().is_none() {
            self.open_scope(program);
        }
        self.attempt.shared_snapshot = self.snapshot_to_share(program);
        let output = match &program.point {
            Some(point)
                if !(arguments.wanted == Some(0)
                    || self.session.settings.skips_fast_paths
                    || self.session.transaction.nesting.shown_writes.is_some()
                    || self.attempt.shared_snapshot.is_some() && !matches!(point, Point::Compute(_))
                    || may_search_again
                    || arguments.is_left_open && self.may_leave_rows(program, arguments)) =>
            {
                let began = self.start_reads(program);
                let output = self.run_point(point, arguments).await?;
                if locks_first && program.closed().is_some() {
                    // It has leased all that it read, so a later snapshot shows the same.
                    self.session.txn.forget_snapshot_if_overtaken();
                }
                began.into_iter().for_each(|began| self.session.note_reads(program, began));
                output
            }
            _ => Box::pin(self.run_in_batches(program, arguments)).await?,
        };
        self.attempt.shared_snapshot.take_if(|_| output.more.is_none());
        Ok(output)
    }

    fn keeps_snapshot(&self) -> bool {
        !self.attempt.alone && self.session.transaction.isolation() == lg_txn::Isolation::RepeatableRead
    }

    /// The time at which a point's reads begin, if its transaction must note them.
    pub fn start_reads(&self, program: &Program) -> Option<Timestamp> {
        let is_noted = self.keeps_snapshot() || !self.attempt.alone && !program.sources.is_empty();
        is_noted.then(|| self.session.node.host.clock.now())
    }

    /// A change to a view need not wait for rows that nobody else can see. But it must not overtake them for ever.
    fn must_hold_views(&self, program: &Program) -> bool {
        let saved = &self.session.node.store.known().catalog;
        program.bodies().filter_map(|body| body.writing()).any(|writing| {
            let table = saved.table_in(writing.stored.table.id);
            self.attempt.follows.is_some()
                || program.code.has_volatile
                || table.is_some_and(|own| !saved.is_temporary_schema(own.name.schema))
        })
    }

    /// Brings all of an output's rows into memory.
    pub async fn drain(&mut self, output: &mut Output) -> Result<()> {
        let mut held = Held::default();
        while let Some(stream) = &mut output.more {
            match self.next_rows(stream, ALL).await? {
                Some(rows) => {
                    rows.iter().try_for_each(|row| held.add_values(row))?;
                    output.rows.extend(rows);
                }
                None => output.more = None,
            }
        }
        Ok(())
    }
}
