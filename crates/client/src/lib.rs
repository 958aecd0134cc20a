//! A lean PostgreSQL client for the commands that take a URL.
//!
//! A statement costs one write and one read on the caller's own task, because a load generator often
//! shares its cores with the cluster that it measures. Values travel as text. A broken connection is an
//! error with the state `CONNECTION_FAILURE`; after that, or after dropping a call, connect again.

mod connect;
mod login;
mod row;

use std::fmt::{Display, Write};
use std::future::poll_fn;
use std::io::ErrorKind;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use lg_threads::prefetch::{self, Lines};
use lg_tls::Stream;
use lg_types::{Error, Result, SqlState, error};
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::{ErrorFields, ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tokio_postgres::fallible_iterator::FallibleIterator;

pub use connect::Url;
pub use row::Row;

pub struct Client {
    socket: Stream,
    input: BytesMut,
    output: BytesMut,
    /// Statements by their text. A position is the name that the server knows one by.
    prepared: Vec<&'static str>,
    /// If the server is silent for this long, the connection counts as broken.
    pub patience: Option<Duration>,
}

/// How the message ends when a client runs out of patience.
pub const NO_ANSWER: &str = "no answer";

const USUAL_STATEMENTS: usize = 12;
/// Of a request.
const USUAL_BYTES: usize = 512;

pub type Param<'a> = &'a (dyn Display + Sync);

#[derive(Debug, Default)]
pub struct Answer {
    pub rows: Vec<Row>,
    /// The last command's tag, such as `UPDATE 1`.
    pub tag: String,
    /// Warnings among them.
    pub notices: Vec<String>,
}

impl Answer {
    pub fn affected(&self) -> u64 {
        self.tag.rsplit(' ').next().and_then(|count| count.parse().ok()).unwrap_or(0)
    }

    pub fn only_row(&self) -> Result<&Row> {
        match &self.rows[..] {
            [row] => Ok(row),
            rows => Err(error!(CARDINALITY_VIOLATION, "expected one row, got {}", rows.len())),
        }
    }
}

impl Client {
    /// Runs statements by the simple protocol.
    pub async fn run(&mut self, sql: &str) -> Result<Answer> {
        frontend::query(sql, &mut self.output).map_err(broken)?;
        self.answer().await
    }

    /// Runs a statement that is prepared on first use.
    pub async fn query(&mut self, sql: &'static str, params: &[Param<'_>]) -> Result<Answer> {
        self.pipeline([(sql, params)]).await
    }

    /// Sends all before it reads any answer, so their rows must be few. They share one `Sync`, and one answer.
    pub async fn pipeline<'a>(
        &mut self,
        statements: impl IntoIterator<Item = (&'static str, &'a [Param<'a>])>,
    ) -> Result<Answer> {
        self.output.reserve(USUAL_BYTES);
        for (sql, params) in statements {
            let known = self.prepared.iter().position(|text| std::ptr::eq(*text, sql) || *text == sql);
            let mut digits = itoa::Buffer::new();
            let name = digits.format(known.unwrap_or(self.prepared.len()));
            if known.is_none() {
                Box::pin(self.prepare(name, sql)).await?;
            }
            let as_text =
                |param: &Param, out: &mut BytesMut| Ok(write!(out, "{param}").map(|()| IsNull::No)?);
            frontend::bind("", name, [], params, as_text, [], &mut self.output)
                .map_err(|_| broken("a parameter is too large"))?;
            frontend::execute("", 0, &mut self.output).map_err(broken)?;
        }
        frontend::sync(&mut self.output);
        self.answer().await
    }

    async fn prepare(&mut self, name: &str, sql: &'static str) -> Result<()> {
        let earlier = self.output.split();
        frontend::parse(name, sql, [], &mut self.output).map_err(broken)?;
        frontend::sync(&mut self.output);
        self.answer().await?;
        self.prepared.push(sql);
        self.output.unsplit(earlier);
        Ok(())
    }

    /// Runs `COPY … FROM STDIN` with these pieces of data. An error among them cancels it.
    pub async fn copy_in(
        &mut self,
        sql: &str,
        data: impl IntoIterator<Item = Result<Bytes>>,
    ) -> Result<Answer> {
        // A server that refuses the statement ignores the data.
        frontend::query(sql, &mut self.output).map_err(broken)?;
        for piece in data {
            match piece {
                Ok(piece) => frontend::CopyData::new(piece).map_err(broken)?.write(&mut self.output),
                Err(error) => {
                    frontend::copy_fail("the client could not read its data", &mut self.output)
                        .map_err(broken)?;
                    let _cancelled = self.answer().await;
                    return Err(error);
                }
            }
            self.flush().await?;
        }
        frontend::copy_done(&mut self.output);
        self.answer().await
    }

    /// Runs `COPY … TO STDOUT`. If `take` fails, connect again.
    pub async fn copy_out(&mut self, sql: &str, take: impl FnMut(Bytes) -> Result<()>) -> Result<Answer> {
        frontend::query(sql, &mut self.output).map_err(broken)?;
        self.answer_with(take).await
    }

    /// Where the state lies that each statement needs.
    pub fn state(&mut self) -> Vec<Lines> {
        // So that the list stays where it is.
        self.prepared.reserve(USUAL_STATEMENTS);
        [&self.socket.state()[..], &[Lines::after(&self.prepared, USUAL_STATEMENTS)]].concat()
    }

    async fn answer(&mut self) -> Result<Answer> {
        self.answer_with(|_| Ok(())).await
    }

    async fn answer_with(&mut self, mut take: impl FnMut(Bytes) -> Result<()>) -> Result<Answer> {
        self.flush().await?;
        let (mut answer, mut failure) = (Answer::default(), None);
        loop {
            match self.receive().await {
                Ok(Message::DataRow(row)) => answer.rows.push(Row(row)),
                Ok(Message::CopyData(data)) => take(data.into_bytes())?,
                Ok(Message::CommandComplete(done)) => answer.tag = done.tag().map_err(broken)?.into(),
                Ok(Message::ErrorResponse(body)) => failure = Some(server_error(&body)),
                Ok(Message::NoticeResponse(body)) => answer.notices.push(report(body.fields()).message),
                Ok(Message::ReadyForQuery(_)) => return failure.map_or(Ok(answer), Err),
                Ok(_) => {}
                Err(error) => return Err(failure.map_or(error, |fatal| broken(fatal.message))),
            }
        }
    }

    async fn flush(&mut self) -> Result<()> {
        // By the next statement, this buffer would have left the caches.
        let output = std::mem::take(&mut self.output);
        if !self.socket.queue(&output) {
            self.socket.write_all(&output).await.map_err(broken)?;
        }
        Ok(())
    }

    async fn receive(&mut self) -> Result<Message> {
        loop {
            if let Some(message) = Message::parse(&mut self.input).map_err(broken)? {
                return Ok(message);
            }
            if self.input.is_empty() {
                // By the time that the answer comes, this buffer would have left the caches.
                self.input = BytesMut::new();
            }
            let reading = poll_fn(|context| {
                self.socket.poll_read(context, |bytes| self.input.extend_from_slice(bytes))
            });
            let read = match self.patience {
                Some(limit) => tokio::time::timeout(limit, reading).await.map_err(|_| broken(NO_ANSWER))?,
                None => reading.await,
            };
            read.map_err(|error| match error.kind() {
                ErrorKind::UnexpectedEof => broken("the server closed the connection"),
                _ => broken(error),
            })?;
            prefetch::step();
        }
    }
}

fn broken(cause: impl Display) -> Error {
    error!(CONNECTION_FAILURE, "{cause}")
}

fn server_error(body: &ErrorResponseBody) -> Error {
    report(body.fields())
}

fn report(mut fields: ErrorFields) -> Error {
    let mut error = Error::internal("the server sent an error with no message");
    while let Ok(Some(field)) = fields.next() {
        let text = || String::from_utf8_lossy(field.value_bytes()).into_owned();
        match field.type_() {
            b'C' => error.state = field.value_bytes().try_into().map_or(error.state, SqlState),
            b'M' => error.message = text(),
            b'D' => error.detail = Some(text()),
            _ => {}
        }
    }
    error
}
