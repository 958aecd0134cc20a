//! Runs plans inside a session's transaction.

mod eval;
pub mod index;
mod insert;
mod lock;
mod modify;
mod point;
mod query;
mod read;
mod write;

use std::collections::VecDeque;

use lg_types::{Result, error};
use lg_value::{Context, Inputs, Value};

pub use point::Point;
pub use read::Stream;
pub use write::{Edit, check_key_size};

use crate::plan::{Body, Columns, Plan, Yields};
use crate::session::Session;

pub type Values = Vec<Value>;

/// Rows are leased, checked and written this many at a time.
pub const BATCH_ROWS: usize = 1024;

/// The most that a session keeps in memory of one result: `RETURNING`, `FOR UPDATE` or a held cursor.
const MAX_HELD_BYTES: usize = 1 << 30;

/// What one execution of a plan is given.
#[derive(Clone, Default)]
pub struct Arguments {
    pub params: Values,
    pub context: Context,
    /// The rows of the subplans that yield tables.
    tables: Vec<(Columns, Vec<Values>)>,
}

impl Arguments {
    pub fn new(params: Values, context: Context) -> Arguments {
        Arguments { params, context, tables: Vec::new() }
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
        Output { command, count: Count::None, rows: VecDeque::new(), more: None }
    }

    pub fn rows(command: &'static str, count: Count, rows: Vec<Values>) -> Output {
        Output { command, count, rows: rows.into(), more: None }
    }
}

/// Counts the memory that a statement's collected rows take.
#[derive(Default)]
pub struct Held(usize);

impl Held {
    pub fn add(&mut self, bytes: usize) -> Result<()> {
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

    pub fn add_values(&mut self, values: &[Value]) -> Result<()> {
        values.iter().try_for_each(|value| match value {
            Value::Text(text) => self.add(size_of::<Value>() + text.len()),
            Value::Bytes(bytes) => self.add(size_of::<Value>() + bytes.len()),
            Value::Array(items) => self.add_values(items),
            _ => self.add(size_of::<Value>()),
        })
    }
}

impl Session {
    pub async fn run(&mut self, plan: &Plan, arguments: &Arguments) -> Result<Output> {
        match plan.point() {
            Some(point) => self.run_point(point, arguments).await,
            None => Box::pin(self.run_in_batches(plan, arguments)).await,
        }
    }

    async fn run_in_batches(&mut self, plan: &Plan, arguments: &Arguments) -> Result<Output> {
        let extended;
        let arguments = if plan.subplans.is_empty() {
            arguments
        } else {
            extended = Box::pin(self.run_subplans(plan, arguments.clone())).await?;
            &extended
        };
        match &plan.body {
            Body::Select(select) => self.select(select, arguments).await,
            Body::Modify(modify) => self.modify(modify, arguments).await,
            Body::Insert(insert) => Box::pin(self.insert(insert, arguments)).await,
        }
    }

    async fn run_subplans(&mut self, plan: &Plan, mut arguments: Arguments) -> Result<Arguments> {
        for subplan in &plan.subplans {
            let mut output = self.select(&subplan.select, &arguments).await?;
            self.drain(&mut output).await?;
            let rows = Vec::from(output.rows);
            match subplan.yields {
                Yields::Table => arguments.tables.push((subplan.columns.clone(), rows)),
                Yields::Array => arguments.params.push(Value::Array(rows.concat())),
                Yields::Value if rows.len() <= 1 => {
                    arguments.params.push(rows.concat().pop().unwrap_or(Value::Null))
                }
                Yields::Value => {
                    return Err(error!(
                        CARDINALITY_VIOLATION,
                        "more than one row returned by a subquery used as an expression"
                    ));
                }
            }
        }
        Ok(arguments)
    }

    /// Brings all of an output's rows into memory.
    pub async fn drain(&mut self, output: &mut Output) -> Result<()> {
        let mut held = Held::default();
        while let Some(stream) = &mut output.more {
            match self.next_rows(stream).await? {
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
