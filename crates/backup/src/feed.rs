//! Runs `COPY`s on many nodes at once, each exactly once, whichever nodes fail meanwhile.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use indicatif::ProgressBar;
use lg_client::Client;
use lg_types::{SqlState, error};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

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
}

/// A transaction whose `COMMIT` has been sent.
struct Committing {
    id: i64,
    copied: Copied,
}

impl Feeder<'_> {
    /// Unless `is_patient`, it leaves a lack of memory to its caller.
    pub async fn copy(&mut self, sql: &str, data: impl Data, is_patient: bool) -> Result<Copied> {
        let mut tries = 0;
        loop {
            tries += 1;
            let (mut committing, mut steps) = (None, 0);
            let attempt = async {
                let client = self.source.connect().await?;
                self.source
                    .while_it_answers(self.attempt(client, sql, data.clone(), &mut committing, &mut steps))
                    .await
            };
            let error = match (attempt.await, committing) {
                (Ok(()), committing) => return Ok(committing.map(|own| own.copied).unwrap_or_default()),
                (Err(error), Some(own)) if may_have_committed(&error) => {
                    match self.has_committed(own.id).await {
                        Ok(true) => return Ok(own.copied),
                        Ok(false) => error,
                        Err(cause) => {
                            return Err(
                                cause.context(format!("ask pg_xact_status('{}') if it was loaded", own.id))
                            );
                        }
                    }
                }
                (Err(error), _) => error,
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

    async fn attempt(
        &self,
        mut client: Client,
        sql: &str,
        data: impl Data,
        committing: &mut Option<Committing>,
        steps: &mut u64,
    ) -> Result<()> {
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
            true => return left_out.map(drop),
            false => Copied { rows: answer?.affected(), left_out: left_out? },
        };
        let id = client.run("SELECT pg_current_xact_id()").await?.only_row()?.get(0)?;
        *committing = Some(Committing { id, copied });
        Ok(client.run("COMMIT").await.map(drop)?)
    }

    async fn has_committed(&mut self, id: i64) -> Result<bool> {
        for _ in 0..ASKS_FOR_OUTCOME {
            let ask = async {
                anyhow::Ok(self.source.connect().await?.run(&format!("SELECT pg_xact_status('{id}')")).await?)
            };
            match ask.await {
                Ok(answer) if answer.only_row()?.text(0) == Some("committed") => return Ok(true),
                Ok(answer) if answer.only_row()?.text(0) == Some("aborted") => return Ok(false),
                Ok(_) => {}
                Err(error) => self.source.note_broken_connection(&error),
            }
            tokio::time::sleep(PAUSE).await;
        }
        bail!("no node could say what became of a commit")
    }
}

fn may_have_committed(error: &anyhow::Error) -> bool {
    is_fault(error) || state_of(error) == Some(SqlState::OUTCOME_UNKNOWN)
}
