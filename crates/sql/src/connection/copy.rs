//! The messages of `COPY`, to and from the client.

use lg_copy::{Direction, Format, Options};
use lg_syntax::ast::Name;
use lg_types::{Result, error};
use lg_wire::{Frame, Message, framed};

use super::{Client, Connection, executor, watch};
use crate::driver::{Copying, drive};
use crate::run::{Count, Loads, Output};
use crate::statement::Bound;
use crate::syntax::CopyOption;
use crate::watch::Watch;

/// A load takes so many at a time, which stay in the processor's cache meanwhile.
const BATCH_ROWS: usize = 1024;

/// One message can hold far more than a batch.
const CHUNK_BYTES: usize = 64 << 10;

impl Connection {
    pub(super) async fn copy_in(
        &mut self,
        table: &Name,
        columns: &[String],
        options: &[CopyOption],
    ) -> Result<Output> {
        // What earlier statements have leased, such as the catalog, must not wait for a stalled source for good.
        let client = if self.session.txn.holds_leases() { Client::Sends } else { Client::SendsAtLeisure };
        let copying = watch!(self).over(executor!(self).begin_copy_in(table, columns)).await?;
        let options = Options::new(options, &copying.columns, Direction::From)?;
        self.writer.copy_in(options.format == Format::Binary, copying.columns.len());
        self.flush().await?;
        self.session.venue.heavy().await;
        let mut reader = lg_copy::Reader::new(options, &table.name, copying.arguments.context);
        if self.session.is_restoring()? {
            reader.accept_any_stored_row();
        }
        self.socket.is_copying_in = true;
        let received = self.receive_rows(client, &mut reader, copying).await;
        self.socket.is_copying_in = false;
        received.map_err(|error| match self.attempt.failed_row {
            Some(row) => reader.locate_row(error, row),
            None => error,
        })
    }

    async fn receive_rows(
        &mut self,
        client: Client,
        reader: &mut lg_copy::Reader,
        mut given: Copying,
    ) -> Result<Output> {
        let (mut given_bytes, mut data) = (0, bytes::Bytes::new());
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
                drive(self, &mut given).await?;
                given_bytes = 0;
            }
        }
        reader.finish(&mut given.rows)?;
        drive(self, &mut given).await?;
        executor!(self).end_copy_in(given, &mut watch!(self)).await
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
