//! The commands of a replication connection, and the messages of its stream.

use std::convert::Infallible;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use lg_types::{PgLsn, Result, SqlState, error};
use lg_value::Type;
use lg_wire::replication::{Command, Options, Status, keepalive};
use lg_wire::{Field, Frame, data_row};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, interval, sleep, timeout};

use super::{Connection, watch};
use crate::activity::PEER_TIMEOUT;
use crate::replication::{Piece, Progress, Request, Stream, drop_unfit_tail, keep_tail, present};
use crate::server::Node;
use crate::session::micros_since_1970;
use crate::store::Slot;
use crate::watch::{Deadline, Watch};

/// How often a slot is saved. After a failure, a client that keeps no position of its own gets that much again.
const SAVE_EVERY: Duration = Duration::from_secs(1);

/// A client that neither reads nor answers for so long has gone, and must not keep its slot from its successor.
const SILENCE: Duration = Duration::from_secs(60);
const ASK_EVERY: Duration = Duration::from_secs(10);

enum Event {
    Frame(Frame),
    Piece(Piece),
    Tick,
}

async fn keep_saving(node: &Node, progress: &Mutex<Progress>, pid: u32) -> Result<Infallible> {
    loop {
        let slot = progress.lock().slot.clone();
        match Progress::save(node, slot, Some(pid)).await {
            Err(taken) if taken.state == SqlState::OBJECT_IN_USE => return Err(taken),
            // The next one saves all that a failed one would have.
            _ => sleep(SAVE_EVERY).await,
        }
    }
}

impl Connection {
    /// `false` leaves the text for SQL.
    pub(super) async fn replication_command(&mut self, text: &str) -> Result<bool> {
        self.session.slot_snapshot = None;
        let Some(command) = Command::parse(text)? else { return Ok(false) };
        self.start_statement(crate::activity::shown(text).into());
        self.session.transaction.check_not_failed()?;
        match command {
            Command::IdentifySystem => {
                let (node, database) = (self.session.node.clone(), self.activity.database.name.clone());
                let position = watch!(self).over(present(&node)).await?;
                let id = crc32fast::hash(format!("{:?}", node.control.map().cluster).as_bytes());
                self.answer_row([
                    ("systemid", Type::Text, Some(id.to_string())),
                    ("timeline", Type::Int4, Some("1".into())),
                    ("xlogpos", Type::Text, Some(position.to_string())),
                    ("dbname", Type::Text, Some(database)),
                ]);
            }
            Command::CreateSlot { name, plugin, snapshot } => {
                let (begins, exported) =
                    watch!(self).over(self.session.create_slot(&name, &plugin, snapshot)).await?;
                self.answer_row([
                    ("slot_name", Type::Text, Some(name)),
                    ("consistent_point", Type::Text, Some(begins.to_string())),
                    ("snapshot_name", Type::Text, exported.as_ref().map(|own| own.name.clone())),
                    ("output_plugin", Type::Text, Some(plugin)),
                ]);
                self.session.slot_snapshot = exported.map(Box::new);
            }
            Command::DropSlot { name, waits } => {
                watch!(self).over(self.session.drop_slot(&name, waits)).await?
            }
            Command::Start { slot, from, options } => {
                watch!(self).over(self.session.lock_slot(&slot)).await?;
                let streamed = self.stream(&slot, from, &options).await;
                let unlocked = self.session.unlock_slot(&slot).await;
                streamed.and(unlocked)?;
                self.writer.copy_done();
                self.writer.command_complete("COPY", Some(0));
            }
        }
        let tag = text.trim_start().split(|own: char| !own.is_ascii_alphabetic() && own != '_').next();
        self.writer.command_complete(&tag.unwrap_or_default().to_ascii_uppercase(), None);
        Ok(true)
    }

    fn answer_row(&mut self, columns: [(&str, Type, Option<String>); 4]) {
        self.writer.row_description(columns.iter().map(|(name, ty, _)| Field {
            name,
            origin: Default::default(),
            type_oid: ty.oid(),
            type_size: ty.size(),
            type_modifier: -1,
            binary: false,
        }));
        data_row(self.writer.buffer(), columns.into_iter().map(|own| own.2), |_, text, out| {
            out.extend(text.bytes())
        });
    }

    /// Until the client ends it.
    async fn stream(&mut self, name: &str, from: PgLsn, options: &Options) -> Result<()> {
        let (node, pid) = (self.session.node.clone(), self.activity.pid);
        let slot = watch!(self).over(Slot::named(&node.gateway, name)).await?;
        let request = watch!(self).over(Request::new(&self.session, &slot, from, options)).await?;
        watch!(self).over(drop_unfit_tail(&node, &request, &slot)).await?;
        let (past_tail, held) = watch!(self).over(slot.clone().past_tail(&node.gateway)).await?;
        let held = held.filter(|(end, _)| *end > from.0).map_or_else(Vec::new, |(_, bytes)| bytes);
        let (stream, pieces) = Stream::open(request.clone(), &past_tail, from.0, held);
        self.session.venue.heavy().await;
        // It is no statement that could time out.
        self.deadline = Deadline::default();
        self.session.venue.work().restart(None);
        self.writer.copy_both();
        let progress = Mutex::new(Progress::new(slot));
        let mut ended = tokio::select! {
            biased;
            ended = self.relay(pieces, &progress) => ended,
            Err(error) = stream.run() => Err(error),
            Err(error) = keep_saving(&node, &progress, pid) => Err(error),
            never = keep_tail(&node, &request, &progress) => match never {},
        };
        let mut slot = progress.into_inner().slot;
        if let Some(error) = ended.as_mut().err().filter(|error| error.state == SqlState::SNAPSHOT_TOO_OLD) {
            error.message = format!(
                "replication slot \"{name}\" has fallen too far behind: its next changes are no longer kept"
            );
            slot.is_lost = true;
        }
        // Without this the slot is only a little older.
        let _ = timeout(5 * PEER_TIMEOUT, Progress::save(&node, slot, None)).await;
        ended
    }

    /// Sends the pieces, no faster than the client reads, and hears what it has saved meanwhile.
    async fn relay(&mut self, mut pieces: mpsc::Receiver<Piece>, progress: &Mutex<Progress>) -> Result<()> {
        let (mut ticks, mut heard, mut is_inside) = (interval(ASK_EVERY), Instant::now(), false);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let event = poll_fn(|context| {
                if let Poll::Ready(cause) = watch!(self).poll_cancelled(context) {
                    return Poll::Ready(Err(cause));
                }
                if self.socket.poll_frame(context)?.is_ready() {
                    return Poll::Ready(Ok(Event::Frame(
                        self.socket.reader.frame()?.expect("it has arrived"),
                    )));
                }
                // Once the socket's buffers are full, only a client that reads makes room.
                let unsent = self.writer.unsent().len();
                let is_sent = self.socket.poll_send(context, &mut self.writer)?.is_ready();
                if unsent > 1 << 10 && self.writer.unsent().len() < unsent {
                    heard = Instant::now();
                }
                if is_sent && let Poll::Ready(Some(piece)) = pieces.poll_recv(context) {
                    return Poll::Ready(Ok(Event::Piece(piece)));
                }
                ticks.poll_tick(context).map(|_| Ok(Event::Tick))
            });
            let (event, mut progress) = (event.await?, progress.lock());
            let wants_reply = match event {
                Event::Piece(Piece { bytes, reached, ends_inside, shapes, .. }) => {
                    if !bytes.is_empty() {
                        progress.moved = Instant::now();
                    }
                    is_inside = ends_inside;
                    self.writer.buffer().extend(bytes);
                    progress.note_sent(reached, shapes);
                    false
                }
                Event::Tick if heard.elapsed() > SILENCE => {
                    return Err(error!(
                        CONNECTION_FAILURE,
                        "the replication client has been silent for {} s",
                        SILENCE.as_secs()
                    ));
                }
                Event::Tick => true,
                Event::Frame(Frame { tag: b'c', .. }) => return Ok(()),
                Event::Frame(Frame { tag: b'X', .. }) => {
                    return Err(error!(CONNECTION_FAILURE, "the client has ended the connection"));
                }
                Event::Frame(Frame { tag: b'd', body, .. }) => {
                    heard = Instant::now();
                    let Some(Status { flushed, wants_reply }) = Status::parse(&body)? else { continue };
                    progress.confirm(flushed);
                    if !wants_reply || self.writer.is_full() {
                        continue;
                    }
                    false
                }
                Event::Frame(Frame { tag, .. }) => {
                    return Err(error!(
                        PROTOCOL_VIOLATION,
                        "unexpected message type {tag} during replication"
                    ));
                }
            };
            // Drivers confirm a keepalive themselves if the last message lies before what their application has saved.
            // A change may, since it lies a second before its commit.
            let position = if is_inside { progress.slot.confirmed } else { progress.sent };
            keepalive(self.writer.buffer(), position, micros_since_1970(), wants_reply);
        }
    }
}
