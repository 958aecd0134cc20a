//! Runs `COPY`s on many nodes at once, each exactly once, whichever nodes fail meanwhile.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use futures::FutureExt;
use indicatif::ProgressBar;
use lg_client::Client;
use lg_types::{SqlState, error};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::interim::Interim;
use crate::reader::is_fault;
use crate::source::Source;
use crate::state_of;

/// One row can be longer than a message may be.
const MESSAGE_BYTES: usize = 256 << 10;
const QUEUED_MESSAGES: usize = 4;
const TRIES: usize = 10;
const ASKS_FOR_OUTCOME: usize = 120;
/// For a node to free the memory of a try that failed, or for others to take over from it.
const PAUSE: Duration = Duration::from_millis(500);
/// For a commit to end, after a request to stop.
const LAST_WAIT: Duration = Duration::from_secs(5);

/// Takes a `COPY`'s data.
pub struct Sink {
    messages: mpsc::SyncSender<lg_types::Result<Bytes>>,
    bar: ProgressBar,
    steps: u64,
}

impl Sink {
    /// `steps` is how far that moves the progress bar.
    pub fn send(&mut self, data: Vec<u8>, steps: u64) -> Result<()> {
        let data = Bytes::from(data);
        for chunk in data.chunks(MESSAGE_BYTES) {
            self.messages.send(Ok(data.slice_ref(chunk))).ok().context("the COPY has ended")?;
        }
        self.bar.inc(steps);
        self.steps += steps;
        Ok(())
    }
}

/// The data of one `COPY`. It is made on a thread of its own, and anew for each try.
pub trait Data: Clone + Send + 'static {
    /// Returns how many rows it has left out.
    fn write(self, sink: &mut Sink) -> Result<u64>;
}

#[derive(Default)]
pub struct Copied {
    pub rows: u64,
    pub left_out: u64,
}

pub struct Feeder<'a> {
    pub source: Source,
    /// Run on each new connection.
    pub settings: &'a str,
    pub bar: &'a ProgressBar,
    /// The table, if it must still be this restore's.
    pub restored: Option<(&'a Interim, String)>,
}

/// A `COPY` was given up on request, and has left nothing.
#[derive(Debug, thiserror::Error)]
#[error("it was stopped")]
pub struct Stopped;

/// A transaction that lacks only its `COMMIT`.
struct Sent {
    client: Client,
    id: i64,
    copied: Copied,
}

impl Feeder<'_> {
    /// Unless `is_patient`, it leaves a lack of memory to its caller.
    pub async fn copy(&mut self, sql: &str, data: impl Data, is_patient: bool) -> Result<Copied> {
        self.copy_until(sql, data, is_patient, std::future::pending()).await
    }

    /// After `stop` it fails with [`Stopped`], unless it has sent its `COMMIT`.
    pub async fn copy_until(
        &mut self,
        sql: &str,
        data: impl Data,
        is_patient: bool,
        stop: impl Future<Output = ()> + Clone,
    ) -> Result<Copied> {
        let mut tries = 0;
        loop {
            tries += 1;
            let mut steps = 0;
            let send = async {
                let client = self.source.connect().await?;
                self.source.while_it_answers(self.send(client, sql, data.clone(), &mut steps)).await
            };
            let sent = tokio::select! { biased;
                () = stop.clone() => return Err(Stopped.into()),
                sent = send => sent,
            };
            let error = match sent {
                Ok(Sent { client, id, copied }) => {
                    let outcome = tokio::select! {
                        outcome = self.commit(client, id) => outcome,
                        () = stop.clone().then(|()| tokio::time::sleep(LAST_WAIT)) => Err(anyhow!("its commit had not ended")),
                    };
                    match outcome.with_context(|| format!("ask pg_xact_status('{id}') if it was loaded"))? {
                        Ok(()) => return Ok(copied),
                        Err(error) => error,
                    }
                }
                Err(error) => error,
            };
            self.bar.dec(steps);
            let is_passing = match state_of(&error) {
                Some(SqlState::OUT_OF_MEMORY) => is_patient,
                Some(SqlState::SERIALIZATION_FAILURE | SqlState::DEADLOCK) => true,
                _ => may_have_committed(&error),
            };
            if !is_passing || tries == TRIES {
                return Err(error);
            }
            self.source.note_broken_connection(&error);
            tokio::time::sleep(PAUSE).await;
        }
    }

    async fn send(&self, mut client: Client, sql: &str, data: impl Data, steps: &mut u64) -> Result<Sent> {
        client.run(self.settings).await?;
        client.run("BEGIN ISOLATION LEVEL READ COMMITTED").await?;
        client.patience = None;
        let (messages, queue) = mpsc::sync_channel(QUEUED_MESSAGES);
        let mut sink = Sink { messages, bar: self.bar.clone(), steps: 0 };
        let writing = tokio::task::spawn_blocking(move || {
            let written = data.write(&mut sink);
            if written.is_err() {
                let _ = sink.messages.send(Err(error!(IO_ERROR, "the data could not be read")));
            }
            (written, sink.steps)
        });
        // Encrypting for all nodes would be too much for one thread.
        let (sql, (_keeps_sending, given_up)) = (sql.to_owned(), oneshot::channel::<()>());
        let sending = tokio::task::spawn_blocking(move || {
            let mut is_unreadable = false;
            let messages = queue.into_iter().inspect(|message| is_unreadable = message.is_err());
            let answer = Handle::current().block_on(async {
                tokio::select! {
                    answer = client.copy_in(&sql, messages) => answer,
                    _ = given_up => Err(error!(QUERY_CANCELED, "the COPY was given up")),
                }
            });
            (client, answer, is_unreadable)
        });
        let (mut client, answer, is_unreadable) = sending.await?;
        let left_out;
        (left_out, *steps) = writing.await?;
        let copied = match is_unreadable {
            true => return Err(left_out.expect_err("the writer has sent an error")),
            false => Copied { rows: answer?.affected(), left_out: left_out? },
        };
        if let Some((interim, table)) = &self.restored {
            interim.check_owns(&mut client, table).await?;
        }
        let id = client.run("SELECT pg_current_xact_id()").await?.only_row()?.get(0)?;
        Ok(Sent { client, id, copied })
    }

    /// The inner error says why it has not committed, and the outer why nobody knows.
    async fn commit(&mut self, mut client: Client, id: i64) -> Result<Result<()>> {
        match self.source.while_it_answers(async { Ok(client.run("COMMIT").await.map(drop)?) }).await {
            Err(error) if may_have_committed(&error) && has_committed(&mut self.source, id).await? => {
                Ok(Ok(()))
            }
            outcome => Ok(outcome),
        }
    }
}

pub async fn has_committed(source: &mut Source, id: i64) -> Result<bool> {
    for _ in 0..ASKS_FOR_OUTCOME {
        let ask = async {
            anyhow::Ok(source.connect().await?.run(&format!("SELECT pg_xact_status('{id}')")).await?)
        };
        match ask.await {
            Ok(answer) if answer.only_row()?.text(0) == Some("committed") => return Ok(true),
            Ok(answer) if answer.only_row()?.text(0) == Some("aborted") => return Ok(false),
            Ok(_) => {}
            Err(error) => source.note_broken_connection(&error),
        }
        tokio::time::sleep(PAUSE).await;
    }
    bail!("no node could say what became of a commit")
}

fn may_have_committed(error: &anyhow::Error) -> bool {
    is_fault(error) || state_of(error) == Some(SqlState::OUTCOME_UNKNOWN)
}
