//! The transactions of some publications from a slot's position on, as messages of `pgoutput`.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use futures::future::try_join_all;
use lg_catalog::{Catalog, Oid, Table};
use lg_rows::Position;
use lg_types::{Error, PgLsn, Result, SqlState, TableId, Timestamp, error};
use lg_value::Context;
use lg_wire::pgoutput::Transaction;
use lg_wire::replication::Options;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::check_may_replicate;
use super::source::Source;
use crate::feed::ROUND;
use crate::server::Node;
use crate::session::{Session, micros_since_1970};
use crate::settings::boolean;
use crate::store::{self, Section, Shapes, Slot};

const PIECE_BYTES: usize = 128 << 10;

/// Whole messages, which may end inside a transaction.
pub struct Piece {
    pub bytes: Vec<u8>,
    /// It completes every transaction before this.
    pub reached: Timestamp,
    pub ends_inside: bool,
    /// The position after each transaction whose last message it has.
    pub commits: Vec<Timestamp>,
    /// Each holds from its position on.
    pub shapes: Vec<(Timestamp, Shapes)>,
}

/// Where messages go, and in which form.
pub(super) struct Sink {
    pub bytes: Vec<u8>,
    pub context: Context,
    pub is_binary: bool,
    /// The client has the present transaction already, though its slot does not say so.
    pub is_muted: bool,
    is_inside: bool,
    commits: Vec<Timestamp>,
    reached: Timestamp,
    shapes: Vec<(Timestamp, Shapes)>,
    pieces: mpsc::Sender<Piece>,
}

impl Sink {
    async fn send(&mut self) -> Result<()> {
        let (bytes, shapes) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.shapes));
        let commits = std::mem::take(&mut self.commits);
        let piece = Piece { bytes, reached: self.reached, ends_inside: self.is_inside, commits, shapes };
        self.pieces.send(piece).await.map_err(Error::internal)?;
        // A long transaction must not keep the thread.
        tokio::task::yield_now().await;
        Ok(())
    }

    pub async fn send_if_full(&mut self) -> Result<()> {
        if self.bytes.len() >= PIECE_BYTES { self.send().await } else { Ok(()) }
    }
}

/// What a client has asked for.
#[derive(Clone)]
pub struct Request {
    node: Arc<Node>,
    role: (Arc<str>, Oid),
    publications: Vec<String>,
    context: Context,
    is_binary: bool,
}

pub struct Stream {
    request: Request,
    database: Oid,
    /// The client asks for nothing before this.
    from: Timestamp,
    sources: Vec<Source>,
    /// As of the position that `sink` has reached.
    shapes: Shapes,
    /// The publications' numbers, once it has looked for them.
    numbers: Option<BTreeSet<Oid>>,
    sink: Sink,
}

impl Request {
    pub async fn new(
        session: &Session,
        slot: &Slot,
        PgLsn(from): PgLsn,
        options: &Options,
    ) -> Result<Request> {
        let (mut has_version, mut publications, mut is_binary) = (false, None, false);
        for (name, value) in options {
            match (name.as_str(), value.as_str()) {
                ("proto_version", "1" | "2" | "3" | "4") => has_version = true,
                ("publication_names", list) => publications = lg_syntax::name_list(list),
                ("binary", value) => is_binary = boolean(name, value)?,
                // These only allow or filter what is never sent.
                ("messages" | "streaming" | "origin", _) | ("two_phase", "off" | "false") => {}
                _ => return Err(Error::unsupported(format_args!("pgoutput's option {name} '{value}'"))),
            }
        }
        let publications =
            publications.filter(|names| has_version && !names.is_empty()).ok_or_else(|| {
                error!(
                    INVALID_PARAMETER_VALUE,
                    "pgoutput needs the options proto_version and publication_names"
                )
            })?;
        let node = session.node.clone();
        if slot.database != session.database {
            return Err(error!(
                NOT_IN_PREREQUISITE_STATE,
                "replication slot \"{}\" was not created in this database", slot.name
            ));
        } else if from > Position::after(node.gateway.time_of(&[TableId::CATALOG]).await?).at {
            return Err(error!(
                INVALID_PARAMETER_VALUE,
                "the position {} is in this cluster's future",
                PgLsn(from)
            ));
        }
        let (role, context) = ((session.role.clone(), session.role_oid), session.present_context());
        Ok(Request { node, role, publications, context, is_binary })
    }

    pub(super) fn options(&self) -> (BTreeSet<String>, bool) {
        (self.publications.iter().cloned().collect(), self.is_binary)
    }
}

impl Stream {
    /// It begins with the messages `bytes`, and then sends what follows both the slot's position and `from`.
    pub fn open(
        request: Request,
        slot: &Slot,
        from: Timestamp,
        bytes: Vec<u8>,
    ) -> (Stream, mpsc::Receiver<Piece>) {
        let (pieces, receiver) = mpsc::channel(1);
        let (commits, shapes, is_muted, is_inside) = Default::default();
        let (Request { context, is_binary, .. }, reached) = (request.clone(), slot.confirmed);
        let stream = Stream {
            request,
            database: slot.database,
            from,
            sources: Vec::new(),
            shapes: slot.shapes.clone(),
            numbers: None,
            sink: Sink { bytes, context, is_binary, is_muted, is_inside, commits, reached, shapes, pieces },
        };
        (stream, receiver)
    }

    /// It fails with `SNAPSHOT_TOO_OLD` only if the next changes are gone.
    pub async fn run(mut self) -> Result<Infallible> {
        loop {
            let next_round = Instant::now() + ROUND;
            self.round().await?;
            sleep_until(next_round).await;
        }
    }

    async fn round(&mut self) -> Result<()> {
        let node = self.request.node.clone();
        let storage = self.sources.iter().map(|own| own.follower.envelope.shape.storage);
        let until = node.gateway.time_of(&Vec::from_iter(storage.chain([TableId::CATALOG]))).await?;
        // Afterwards no table can join a publication by that time unnoticed.
        let version = match node
            .gateway
            .row_at(TableId::CATALOG, &store::key_of(Section::Header, "version"), until)
            .await
        {
            // The catalog's tablet has just changed owners.
            Err(late) if late.state == SqlState::SNAPSHOT_TOO_OLD => return Ok(()),
            row => store::number_in(row?.as_ref())?.unwrap_or(0) as u64,
        };
        if version > self.shapes.version || self.numbers.is_none() {
            self.follow_catalog(&*node.store.refresh().await?)?;
        }
        let looks = self.sources.iter_mut().map(|own| own.follower.look_ahead(&node, until));
        if let Err(error) = try_join_all(looks).await {
            if node.store.refresh().await?.version == self.shapes.version {
                return Err(error);
            }
            // A table may just have left. The next round begins afresh.
            (self.sources, self.numbers) = Default::default();
            return Ok(());
        }
        while let Some(at) =
            self.sources.iter().map(|own| own.follower.time()).min().filter(|at| *at <= until)
        {
            self.send_transaction([at, until]).await?;
        }
        self.sink.reached = self.sink.reached.max(Position::after(until).at);
        self.sink.send().await
    }

    /// When the table joined the first of these publications that has it.
    fn joined(numbers: &BTreeSet<Oid>, table: &Table) -> Option<lg_catalog::Joined> {
        numbers.iter().filter_map(|oid| table.publications.get(oid)).min().copied()
    }

    fn follow_catalog(&mut self, catalog: &Catalog) -> Result<()> {
        let (role, oid) = &self.request.role;
        check_may_replicate(catalog, catalog.entry(*oid).map_or("", |_| role))?;
        let number = |name: &String| catalog.publication(self.database, name).map(|own| own.oid);
        let numbers =
            self.numbers.insert(self.request.publications.iter().map(number).collect::<Result<_>>()?);
        let mut open = BTreeMap::from_iter(self.sources.drain(..).map(|own| (own.follower.oid, own)));
        let mut sources = Vec::new();
        for table in catalog.tables() {
            let Some(joined) = Stream::joined(numbers, table) else { continue };
            let is_new = joined.version > self.shapes.version;
            let mut source = match open.remove(&table.oid).filter(|_| !is_new) {
                Some(source) => source,
                None => {
                    let since = self.shapes.since(table.oid, joined);
                    Source::open(&self.request.node, (catalog, table), joined.at, (self.sink.reached, since))?
                }
            };
            let own = catalog.publications_of(table).filter(|(own, _)| numbers.contains(&own.oid));
            source.publications = own.map(|(own, joined)| (own.clone(), joined.at)).collect();
            sources.push(source);
        }
        self.sources = sources;
        self.shapes.version = catalog.version;
        self.note_shapes();
        Ok(())
    }

    fn note_shapes(&mut self) {
        self.shapes.tables =
            self.sources.iter().map(|own| (own.follower.oid, own.follower.envelope.shape.since)).collect();
        self.sink.shapes.push((self.sink.reached, self.shapes.clone()));
    }

    async fn send_transaction(&mut self, [at, until]: [Timestamp; 2]) -> Result<()> {
        let (node, sink, now) = (&*self.request.node, &mut self.sink, micros_since_1970());
        let mut transaction = Transaction::new(at, now - node.host.age(at).as_micros() as i64, now);
        let (mut truncated, mut has_new_shape) = (Vec::new(), false);
        (sink.is_muted, sink.is_inside) = (at < self.from, true);
        for source in self.sources.iter_mut().filter(|own| own.follower.time() == at) {
            let is_truncated = source.begin(node, sink, &mut transaction, [at, until]).await?;
            has_new_shape |= is_truncated.is_some();
            if is_truncated == Some(true) && !sink.is_muted {
                source.describe(node, sink, &mut transaction);
                truncated.push(source.follower.oid);
            }
        }
        // In one message, since a subscriber truncates a table only together with those that refer to it.
        if !truncated.is_empty() {
            transaction.truncate(&mut sink.bytes, &truncated);
        }
        for source in self.sources.iter_mut().filter(|own| own.follower.time() == at) {
            source.send(node, sink, &mut transaction, [at, until]).await?;
        }
        (sink.reached, sink.is_inside) = (transaction.end(), false);
        let length = sink.bytes.len();
        transaction.commit(&mut sink.bytes);
        sink.commits.extend((sink.bytes.len() > length).then_some(sink.reached));
        if has_new_shape {
            self.note_shapes();
        }
        self.sink.send_if_full().await
    }
}
