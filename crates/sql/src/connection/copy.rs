//! `COPY` to and from the client. Rows that come in are inserted like any others, or else loaded.

use lg_copy::{Direction, Format, Options};
use lg_syntax::ast::Name;
use lg_types::{Result, error};
use lg_value::Value;
use lg_wire::{Frame, Message, framed};

use super::{Client, Connection, changed_definition, executor, watch};
use crate::driver::{Restart, Unit, Work};
use crate::program::{Columns, Insert};
use crate::run::{Arguments, Count, Loads, Output, Values};
use crate::session::Block;
use crate::statement::Bound;
use crate::syntax::CopyOption;
use crate::watch::Watch;

/// A load takes so many at a time, which stay in the processor's cache meanwhile.
const BATCH_ROWS: usize = 1024;

/// One message can hold far more than a batch.
const CHUNK_BYTES: usize = 64 << 10;

/// Rows that have been received, and are yet to be inserted.
struct Received {
    insert: Insert,
    columns: Columns,
    arguments: Arguments,
    rows: Vec<Values>,
    loads: Option<Loads>,
}

impl Work for Received {
    /// How many there were.
    type Done = u64;

    fn unit(&self) -> Unit {
        Unit::Rows
    }

    async fn attempt(&mut self, connection: &mut Connection) -> Result<u64> {
        if connection.attempt.follows.take() == Some(Restart::StalePlan) {
            self.insert = connection.plan_copy_again(&self.insert, &self.columns)?;
        }
        let ((mut executor, mut watch), count) = (connection.parts(), self.rows.len() as u64);
        if executor.session.is_restoring()? {
            self.insert.writing.constraints.retain(|own| !matches!(own, lg_value::Constraint::Check { .. }));
        }
        // Until the first rows have a lease the table may change, so those are kept.
        let rows = if executor.attempt.wrote {
            std::mem::take(&mut self.rows)
        } else {
            lg_memory::reserve(self.rows.iter().flatten().map(Value::bytes).sum())?;
            executor.rely_from(executor.session.node.host.clock.now());
            self.rows.clone()
        };
        let inserted =
            watch.over(executor.insert_given(&self.insert, rows, &self.arguments, &mut self.loads)).await;
        executor.session.txn.rely_since(None);
        inserted.inspect(|()| self.rows.clear()).map(|()| count)
    }
}

impl Connection {
    pub(super) async fn copy_in(
        &mut self,
        table: &Name,
        columns: &[String],
        options: &[CopyOption],
    ) -> Result<Output> {
        self.session.transaction.check_not_failed()?;
        // What earlier statements have leased, such as the catalog, must not wait for a stalled source for good.
        let client = if self.session.txn.holds_leases() { Client::Sends } else { Client::SendsAtLeisure };
        let is_first = !self.session.transaction.has_run;
        // Its rows cannot be asked for again, so it must not start from an old plan.
        watch!(self).over(self.session.node.store.refresh()).await?;
        executor!(self).begin_write("COPY FROM").await?;
        watch!(self).over(self.session.fix_snapshot()).await?;
        let (insert, columns) = self.plan_copy(table, columns)?;
        watch!(self).over(self.session.txn.tighten_table_lock(insert.writing.stored.storage())).await?;
        let (options, context) = (Options::new(options, &columns, Direction::From)?, self.session.context());
        self.writer.copy_in(options.format == Format::Binary, columns.len());
        self.flush().await?;
        self.session.venue.heavy().await;
        let (mut reader, arguments) =
            (lg_copy::Reader::new(options, &table.name, context), Arguments::new(Vec::new(), context));
        if self.session.is_restoring()? {
            reader.accept_any_stored_row();
        }
        self.socket.is_copying_in = true;
        let received = self
            .receive_rows(
                client,
                &mut reader,
                Received { insert, columns, arguments, rows: Vec::new(), loads: None },
            )
            .await;
        self.socket.is_copying_in = false;
        let output = received.map_err(|error| match self.attempt.failed_row {
            Some(row) => reader.locate_row(error, row),
            None => error,
        })?;
        if is_first && !self.attempt.acted {
            watch!(self).over(Box::pin(self.session.renew_overtaken_snapshot())).await?;
        }
        Ok(output)
    }

    fn plan_copy(&mut self, table: &Name, columns: &[String]) -> Result<(Insert, Columns)> {
        let catalog = self.session.catalog();
        self.session.follow_catalog(&catalog)?;
        self.attempt.catalog = Some(catalog);
        self.session.copy_from(table, columns)
    }

    async fn receive_rows(
        &mut self,
        client: Client,
        reader: &mut lg_copy::Reader,
        mut given: Received,
    ) -> Result<Output> {
        let (mut given_bytes, mut count, mut data) = (0, 0, bytes::Bytes::new());
        loop {
            if data.is_empty() {
                match self.next_copy_data(client).await? {
                    Some(frame) => data = frame.body,
                    None => break,
                }
            }
            let chunk = data.split_to(data.len().min(CHUNK_BYTES));
            reader.feed(&chunk, &mut given.rows)?;
            lg_memory::check()?;
            self.session.venue.pause().await;
            given_bytes += chunk.len();
            if given.loads.is_none()
                && Loads::is_due(&given.insert.writing.stored.table, &given.rows, given_bytes)
            {
                given.loads = Some(Loads::of_lines());
            }
            if given.loads.is_some() && (given.rows.len() >= BATCH_ROWS || given_bytes >= 64 * CHUNK_BYTES) {
                count += self.drive(&mut given).await?;
                given_bytes = 0;
            }
        }
        reader.finish(&mut given.rows)?;
        count += self.drive(&mut given).await?;
        if let Some(loads) = given.loads {
            watch!(self).over(executor!(self).finish_loads(loads)).await?;
        }
        watch!(self).over(Box::pin(executor!(self).keep_foreign_keys())).await?;
        // A pipeline may go on, and a key that is taken is this statement's error.
        if self.session.transaction.block == Block::None && !self.session.in_script {
            watch!(self).over(self.session.txn.lease_loads()).await?;
        }
        Ok(Output::rows("COPY", Count::Affected(count), Vec::new()))
    }

    /// Fails if its columns now mean something else.
    fn plan_copy_again(&mut self, old: &Insert, columns: &Columns) -> Result<Insert> {
        let table = Name::full(&old.writing.stored.table.name, &self.session.searched_catalog());
        let (new, new_columns) =
            self.plan_copy(&table, &Vec::from_iter(columns.iter().map(|(name, _)| name.clone())))?;
        if new_columns == *columns { Ok(new) } else { Err(changed_definition()) }
    }

    async fn next_copy_data(&mut self, client: Client) -> Result<Option<Frame>> {
        loop {
            let Some(frame) = self.socket.reader.frame()? else {
                self.wait_until(client, true).await?;
                continue;
            };
            match frame.parse()? {
                Message::CopyData => return Ok(Some(frame)),
                Message::CopyDone => return Ok(None),
                Message::CopyFail(cause) => {
                    return Err(error!(QUERY_CANCELED, "COPY from stdin failed: {cause}"));
                }
                // Clients send these before they know that a statement is a COPY.
                Message::Flush | Message::Sync => {}
                _ => {
                    return Err(error!(
                        PROTOCOL_VIOLATION,
                        "unexpected message type {} during COPY from stdin", frame.tag
                    ));
                }
            }
        }
    }

    pub(super) async fn copy_out(
        &mut self,
        bound: &mut Bound<'_>,
        options: &[CopyOption],
        last: bool,
    ) -> Result<Output> {
        Options::new(options, &bound.own_columns(), Direction::To)?;
        let (mut output, columns) = (self.execute_apart(bound, last).await?, bound.own_columns());
        let options = Options::new(options, &columns, Direction::To)?;
        self.writer.copy_out(options.format == Format::Binary, columns.len());
        let encoder = lg_copy::Writer::new(options, self.output_context());
        // Clients expect each text row in a message of its own, and the binary header with the first row.
        let (mut header, mut trailer) = (Vec::new(), Vec::new());
        encoder.header(&mut header);
        encoder.trailer(&mut trailer);
        if trailer.is_empty() && !header.is_empty() {
            framed(self.writer.buffer(), b'd', |out| out.append(&mut header));
        }
        let encode = |out: &mut Vec<u8>, row: &[_]| {
            framed(out, b'd', |out| {
                out.append(&mut header);
                encoder.row(row, out);
            });
        };
        let count = self.send(&mut output, &columns, None, encode).await?;
        if !trailer.is_empty() {
            framed(self.writer.buffer(), b'd', |out| out.extend(header.iter().chain(&trailer)));
        }
        self.writer.copy_done();
        Ok(Output::rows("COPY", Count::Affected(count), Vec::new()))
    }
}
