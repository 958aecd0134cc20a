//! One client's conversation: the simple protocol, and Parse, Bind, Describe, Execute and Sync.

mod acquires;
mod copy;
mod fetch;
mod look_ahead;
mod notifications;
mod pipeline;
mod portal;
mod replication;
mod results;
mod script;
mod timing;
mod untold;

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use lg_syntax::ast::Define;
use lg_threads::crowd;
use lg_threads::prefetch::{self, Lines};
use lg_types::{Error, Result, SqlState, error, seldom};
use lg_value::Type;
use lg_wire::{Bind, Execution, Formats, Frame, Message, Severity, Socket, Target, Writer};
use tokio::time::{Instant, Sleep};

pub use self::untold::Untold;
use crate::activity::{self, Activity, is_fatal, shown};
use crate::driver::{Attempt, Executor, Host, changed_definition};
use crate::heavy::LIGHT_BYTES;
use crate::run::{Count, Output};
use crate::session::{Block, Promise, Session, State};
use crate::settings::{Isolation, REPORTED, Settings};
use crate::statement::{Bound, Kind, Statement, same_result};
use crate::syntax::Command;
use crate::usage::Totals;
use crate::watch::{Deadline, Watch};

/// How often a `COPY` that has paused past its idle limit asks whether it holds anyone up.
const LOOK_FOR_WAITERS: Duration = Duration::from_secs(1);

pub struct Connection {
    socket: Socket,
    writer: Writer,
    session: Session,
    /// That of the statement that is running.
    attempt: Attempt,
    activity: Arc<Activity>,
    deadline: Deadline,
    timing: timing::Timing,
    /// One timer, moved for each wait, costs less than a new one each time.
    idle: Pin<Box<Sleep>>,
    /// As the client knows them.
    reported: Option<Arc<Settings>>,
    /// After an error in the extended protocol, messages are dropped until a Sync.
    skipping: bool,
    /// How many Executes are left of those that failed to run together.
    one_by_one: usize,
    /// A portal that has been bound, and has yet to fix what it sees.
    unstarted: Option<String>,
    /// The statement that was parsed last, until it is bound.
    parsed: Option<Untold>,
    /// The statement that this request has bound last, until it has run.
    unfinished: Option<Arc<Statement>>,
}

/// What a connection may have to wait for.
#[derive(Clone, Copy)]
enum Client {
    /// For it to send a whole frame.
    Sends,
    /// The same, in a `COPY` whose source may pause for as long as nobody waits for it.
    SendsAtLeisure,
    /// For it to take all replies.
    Reads,
}

/// Borrows a connection's fields one by one, which a method could not.
macro_rules! watch {
    ($connection:ident) => {
        Watch {
            socket: Some(&mut $connection.socket),
            activity: &$connection.activity,
            deadline: &mut $connection.deadline,
        }
    };
}

macro_rules! executor {
    ($connection:ident) => {
        crate::driver::Executor { session: &mut $connection.session, attempt: &mut $connection.attempt }
    };
}
use {executor, watch};

fn declared_type(oid: u32, session: &Session) -> Result<Type> {
    match oid {
        0 => Ok(Type::Unknown),
        _ => Type::from_oid(oid)
            .or_else(|| Some(session.searched_catalog()).filter(|own| !own.hides(oid))?.type_from_oid(oid))
            .map(|ty| ty.unlimited())
            .ok_or_else(|| Error::unsupported(format_args!("a parameter of the type with OID {oid}"))),
    }
}

impl Host for Connection {
    fn parts(&mut self) -> (Executor<'_>, Watch<'_>) {
        (executor!(self), watch!(self))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        // Its pid is still its own.
        self.session.listener = None;
        self.session.node.sessions.remove(self.activity.pid);
    }
}

impl Connection {
    pub fn new(socket: Socket, writer: Writer, session: Session) -> Connection {
        let (activity, idle) = (session.activity.clone(), Box::pin(tokio::time::sleep(Duration::ZERO)));
        let (deadline, reported, skipping, one_by_one, parsed, unstarted, unfinished) = Default::default();
        Connection {
            socket,
            writer,
            session,
            attempt: Attempt::default(),
            activity,
            deadline,
            timing: Default::default(),
            idle,
            reported,
            skipping,
            one_by_one,
            parsed,
            unstarted,
            unfinished,
        }
    }

    /// What each of its statements touches, wherever that lies.
    pub fn state(&self) -> Vec<Lines> {
        let own = [
            Lines::of(self),
            Lines::of(&*self.activity),
            Lines::of(&*self.session.settings),
            Lines::of(&*self.idle),
        ];
        [own, self.socket.state()].concat()
    }

    pub async fn serve(mut self: Box<Self>) {
        self.greet();
        let ended = lg_types::warrant::scope(lg_txn::news::scope(self.converse())).await;
        seldom(|| self.close(ended)).await;
    }

    fn greet(&mut self) {
        let facts = self.session.facts();
        for name in ["is_superuser", "session_authorization"] {
            self.writer.parameter_status(name, facts.setting(name).unwrap_or_default());
        }
        self.writer.backend_key(self.activity.pid, self.activity.secret);
    }

    async fn close(&mut self, ended: Result<()>) {
        self.session.txn.statement_failed().await;
        self.session.rollback().await;
        if let Err(error) = ended {
            self.session.node.usage.record_error(error.state);
            self.writer.report(Severity::Fatal, &error);
        }
        let closing = tokio::time::timeout(activity::PEER_TIMEOUT, self.socket.close(&mut self.writer));
        let _ = tokio::join!(self.session.txn.advisory_unlock_all(), closing);
    }

    /// All of its future is fetched into the cache whenever it wakes, so whatever is rare and large goes in a box.
    async fn converse(&mut self) -> Result<()> {
        self.ready().await?;
        loop {
            self.wait_until(Client::Sends, false).await?;
            // A long pipeline of statements that never wait must not keep the thread.
            crowd::take_step().await;
            self.start_message();
            let left_open = self.portal_left_open();
            let mut execution = if left_open.is_none() { self.take_execution() } else { None };
            prefetch::step();
            let (result, ends_request) = match &mut execution {
                None if let Some(name) = left_open => (seldom(|| self.start_portal(&name)).await, false),
                Some((bound, formats)) => {
                    let result = self.execute_unnamed(bound, formats).await;
                    (result.inspect_err(|_| self.note_unfinished(&bound.statement.text)), true)
                }
                None if !self.skipping
                    && self.one_by_one == 0
                    && self.unstarted.is_none()
                    && self.socket.reader.steps().nth(1).is_some()
                    && let Some(result) = seldom(|| self.run_ahead()).await =>
                {
                    (result, false)
                }
                None => match self.socket.reader.frame()?.expect("it has been waited for") {
                    Frame { tag: b'X', .. } => return Ok(()),
                    frame if !frame.is_known() => {
                        return Err(error!(
                            PROTOCOL_VIOLATION,
                            "invalid frontend message type {}", frame.tag
                        ));
                    }
                    frame if self.skipping && frame.tag != b'S' => {
                        self.note_unfinished_frame(&frame);
                        seldom(|| self.session.txn.statement_failed()).await;
                        continue;
                    }
                    // What is left of a COPY that has failed, perhaps for want of room for these very pieces.
                    Frame { tag: b'd' | b'c' | b'f', .. } => continue,
                    frame => {
                        self.session.venue.heavy_if(frame.body.len() > LIGHT_BYTES).await;
                        let result = self.handle(&frame).await;
                        (
                            result.inspect_err(|_| self.note_unfinished_frame(&frame)),
                            matches!(frame.tag, b'Q' | b'S' | b'F'),
                        )
                    }
                },
            };
            match result {
                Err(error) if is_fatal(&error) || self.attempt.resets_session => return Err(error),
                Err(error) => {
                    self.skipping = !ends_request;
                    seldom(|| self.fail(error)).await?;
                }
                Ok(()) => {}
            }
            if ends_request {
                (self.skipping, self.one_by_one, self.unfinished) = (false, 0, None);
                self.ready().await?;
                if self.session.listener.is_some() && !self.session.transaction.started {
                    seldom(|| self.send_notifications()).await?;
                }
            } else if self.writer.is_full() {
                self.flush().await?;
            }
        }
    }

    /// Waits until the client has moved no byte for as long as it may be idle. A `running` statement can be
    /// cancelled meanwhile.
    fn wait_until(&mut self, client: Client, running: bool) -> impl Future<Output = Result<()>> {
        // How much was pending each way when the timer was last set, and whether there is a limit.
        let mut limited: Option<([usize; 2], bool)> = None;
        poll_fn(move |context| {
            let cancelled = if running { watch!(self).poll_cancelled(context) } else { Poll::Pending };
            let done = match (cancelled, client) {
                (Poll::Ready(cause), _) => Poll::Ready(Err(cause)),
                (_, Client::Sends | Client::SendsAtLeisure) => {
                    // It has been woken, so the list arrives while the request is read.
                    if limited.is_some() {
                        self.session.statements.prefetch();
                    }
                    self.socket.poll_frame(context)
                }
                (_, Client::Reads) => self.socket.poll_send(context, &mut self.writer),
            };
            if done.is_ready() {
                return done;
            }
            let pending = [self.socket.reader.unread_bytes(), self.writer.unsent().len()];
            limited.take_if(|(before, _)| *before != pending);
            let (_, limited) = *limited.get_or_insert_with(|| {
                // A statement is not idle, but a client that stops reading must not keep its transaction.
                let may_idle = match client {
                    Client::Sends => true,
                    Client::SendsAtLeisure => {
                        self.session.txn.take_was_awaited();
                        true
                    }
                    Client::Reads => !self.session.transaction.is_idle(),
                };
                let limit = self.session.idle_limit().filter(|_| may_idle);
                (pending, limit.map(|limit| self.idle.as_mut().reset(Instant::now() + limit)).is_some())
            });
            match self.activity.poll_interrupted(context, false) {
                Poll::Pending if limited => {
                    while self.idle.as_mut().poll(context).is_ready() {
                        if !matches!(client, Client::SendsAtLeisure) || self.session.txn.take_was_awaited() {
                            return Poll::Ready(Err(self.session.idled_out()));
                        }
                        self.idle.as_mut().reset(Instant::now() + LOOK_FOR_WAITERS);
                    }
                    Poll::Pending
                }
                interrupted => interrupted.map(Err),
            }
        })
    }

    fn flush(&mut self) -> impl Future<Output = Result<()>> {
        self.wait_until(Client::Reads, false)
    }

    async fn fail(&mut self, mut error: Error) -> Result<()> {
        // A session that is told to end also cancels its work, which may notice first.
        if error.state == SqlState::QUERY_CANCELED {
            self.activity.interruption(false).map_or(Ok(()), Err)?;
        }
        // The other classes tell of no rows, and their cause might hold a snapshot up too.
        if ["0A", "21", "22", "23", "25", "42"].contains(&error.state.class()) {
            let check = async {
                self.session.fix_snapshot_after_failure().await?;
                self.session.check_verdict().await
            };
            match watch!(self).over(check).await {
                Err(cause) if is_fatal(&cause) => return Err(cause),
                fixed => error = fixed.err().unwrap_or(error),
            }
        }
        if error.state == SqlState::STALE_PLAN {
            // So that the client's next try is planned afresh.
            let _ = self.session.node.store.try_refresh().await;
            error = changed_definition();
        } else if error.state == SqlState::DEADLOCK
            && self.session.transaction.level == Isolation::Serializable
        {
            // Its reads take leases, so this is how it meets what PostgreSQL calls a serialization failure.
            error = error!(SERIALIZATION_FAILURE, "could not serialize access: {}", error.message);
        } else if matches!(error.state, SqlState::CONTENDED | SqlState::TABLE_LOCKED | SqlState::ROW_CHANGED)
        {
            error.state = SqlState::SERIALIZATION_FAILURE;
        } else if error.state == SqlState::INTERNAL_ERROR {
            tracing::error!(error = ?error.message, "a statement met an internal error");
        }
        self.timing.stop();
        self.session.node.usage.record_error(error.state);
        self.session.granted = Default::default();
        if let Some(statement) = self.unfinished.take() {
            self.note_unfinished(&statement.text);
        }
        let fields = self.catalog_fields(&error).unwrap_or_default();
        lg_types::warrant::discard();
        self.session.txn.statement_failed().await;
        self.session.fail().await;
        if self.session.unfinished_slot.is_some() {
            error = Box::pin(self.session.remove_unfinished_slot()).await.err().unwrap_or(error);
        }
        self.send_notices();
        self.writer.report_with(&fields, Severity::Error, &error);
        if self.skipping { self.flush().await } else { Ok(()) }
    }

    /// The schema of the table whose constraint was broken, or else the schema and names of a domain and its check.
    fn catalog_fields(&self, error: &Error) -> Option<Vec<(u8, String)>> {
        if let Some(broken) = &error.broken {
            return Some(vec![(b's', self.session.searched_catalog().only_schema_with(&broken.table)?)]);
        }
        let (domain, check) = lg_catalog::Domain::broken_in(error)?;
        let (written, catalog) = (lg_syntax::qualified_name(domain).ok()?, self.session.searched_catalog());
        let schema = written.user_type(&catalog).map(|own| catalog.schema_name(own.name.schema));
        let fields = [(b's', schema), (b'd', Some(&*written.name)), (b'n', check)];
        Some(fields.into_iter().filter_map(|(code, text)| Some((code, text?.into()))).collect())
    }

    fn send_notices(&mut self) {
        if self.session.notices.is_empty() && self.activity.unheard.lock().is_empty() {
            return;
        }
        for node in std::mem::take(&mut *self.activity.unheard.lock()) {
            self.session
                .warn(error!(WARNING, "node {node} did not answer, so its part of the result is missing"));
        }
        self.session.notices.drain(..).for_each(|(severity, notice)| self.writer.report(severity, &notice));
    }

    /// Whether more has arrived than the request that is being answered.
    async fn client_is_ahead(&mut self) -> bool {
        // Whoever reads next finds out if the client has gone.
        let _ = poll_fn(|context| Poll::Ready(self.socket.poll_closed(context))).await;
        self.socket.reader.unread_bytes() > 0
    }

    async fn ready(&mut self) -> Result<()> {
        lg_types::warrant::discard();
        if self.session.txn.leases.has_missed() && !seldom(|| self.client_is_ahead()).await {
            self.session.txn.leases.client_has_heard();
        }
        if self.session.listener.is_some() {
            self.write_notifications();
        }
        let (settings, transaction) = (&self.session.settings, &self.session.transaction);
        if !self.reported.as_ref().is_some_and(|reported| Arc::ptr_eq(reported, settings)) {
            let known = self.reported.replace(settings.clone());
            for name in REPORTED
                .into_iter()
                .filter(|name| known.as_ref().is_none_or(|known| known.get(name) != settings.get(name)))
            {
                let is_other = self.session.is_replication && name == "server_version";
                let value =
                    if is_other { Some(crate::replication::SERVER_VERSION) } else { settings.get(name) };
                self.writer.parameter_status(name, value.unwrap_or_default());
            }
            self.activity.doing().application =
                activity::shortened(settings.get("application_name").unwrap_or_default()).into();
        }
        {
            let mut doing = self.activity.doing();
            (doing.active, doing.failed) = (false, transaction.block == Block::Failed);
            doing.statement_ended = Some(self.timing.ended).filter(|&at| at > 0);
            doing.transaction_started = transaction.started.then_some(transaction.now);
            doing.has_written = transaction.has_written();
            doing.transaction_id = transaction.id;
        }
        self.writer.ready(transaction.status());
        self.session.sequences.end_request();
        self.attempt.catalog = None;
        if !self.socket.queue(&mut self.writer) {
            self.flush().await?;
        }
        if self.session.statements.lack_claim() {
            seldom(|| self.session.claim_or_shelve()).await;
        }
        self.session.venue.light().await;
        self.session.venue.awaits_statement();
        Ok(())
    }

    /// A cancel that came between statements was meant for the last one. And whatever the session holds, it can
    /// run a small transaction.
    fn start_message(&self) {
        self.session.venue.work().restart(None);
        if !self.session.transaction.started {
            self.session.venue.work().accept_holdings();
        }
    }

    fn start_statement(&mut self, text: Arc<str>) {
        self.session.venue.work().proceed(self.session.settings.statement_timeout);
        self.attempt = Attempt::default();
        (self.timing.started, self.timing.rows) = (self.activity.start(text), 0);
        self.session.venue.starts_statement();
        if self.one_by_one == 0 {
            self.session.sequences.forget_surplus();
        }
        self.deadline = Deadline::after(self.session.settings.statement_timeout);
    }

    /// Whether a transaction is open that no `BEGIN` started.
    fn is_in_implicit(&self) -> bool {
        self.session.transaction.started && self.session.transaction.block == Block::None
    }

    async fn end_implicit(&mut self) -> Result<()> {
        match self.is_in_implicit() {
            true => {
                executor!(self).prepare_commit(&mut watch!(self)).await?;
                Box::pin(self.session.commit(&mut watch!(self))).await
            }
            false => Ok(()),
        }
    }

    async fn handle(&mut self, frame: &Frame) -> Result<()> {
        match frame.parse()? {
            Message::Query(script) => Box::pin(self.simple_query(script)).await?,
            Message::Parse { name, text, types } => Box::pin(self.parse(name, text, &types)).await?,
            Message::Bind(bind) => self.bind(bind).await?,
            Message::Describe(Target::Portal(name)) => self.describe_portal(name)?,
            Message::Describe(Target::Statement(name)) => Box::pin(self.describe_statement(name)).await?,
            Message::Execute { portal, max_rows } => Box::pin(self.execute(portal, max_rows)).await?,
            Message::Close(target) => {
                match target {
                    Target::Statement(name) => drop(self.session.statements.remove(name)),
                    Target::Portal(name) => {
                        Box::pin(self.before_closing(name)).await?;
                        drop(self.session.portals.take(name))
                    }
                }
                self.writer.close_complete();
            }
            Message::Flush => self.flush().await?,
            Message::Sync if self.is_in_implicit() => {
                // The client may have taken its time since the last statement.
                self.limit_time();
                self.end_implicit().await?
            }
            Message::Sync => {}
            Message::CopyData | Message::CopyDone | Message::CopyFail(_) | Message::Terminate => {}
        }
        Ok(())
    }

    /// Freeing a huge plan takes long too.
    async fn forget_unnamed(&mut self) {
        let old = self.session.statements.remove("");
        self.session.venue.heavy_if(old.as_ref().is_some_and(|old| old.text.len() > LIGHT_BYTES)).await;
    }

    async fn parse(&mut self, name: &str, text: &str, oids: &[u32]) -> Result<()> {
        self.start_statement(shown(text).into());
        if name.is_empty() {
            self.forget_unnamed().await;
        }
        let declared =
            oids.iter().map(|&oid| declared_type(oid, &self.session)).collect::<Result<Vec<_>>>()?;
        let statement = watch!(self).over(self.session.prepare(text, &declared)).await?;
        // A cached plan has not met this check.
        self.session.check_not_failed(statement.command())?;
        self.check_definitions(&statement).await?;
        self.session.keep_statement(name, statement).await?;
        self.session.note_declared_types(name, oids);
        self.writer.parse_complete();
        self.parsed = Some(Untold::parsed(name, &self.writer));
        Ok(())
    }

    /// A statement that can be planned, and its columns, tell of definitions before it runs.
    async fn check_definitions(&mut self, statement: &Statement) -> Result<()> {
        match statement.kind {
            Kind::Utility(Command::Transaction(_)) => Ok(()),
            _ if self.session.has_followed(&self.session.catalog()) => Ok(()),
            _ => {
                self.limit_time();
                Box::pin(watch!(self).over(self.session.check_verdict())).await
            }
        }
    }

    /// A Bind or a Describe starts no statement, so the deadline may still be an earlier one's.
    fn limit_time(&mut self) {
        self.session.venue.work().set_timeout(self.session.settings.statement_timeout);
        self.deadline = Deadline::after(self.session.settings.statement_timeout);
    }

    async fn named_statement(&mut self, name: &str) -> Result<Arc<Statement>> {
        self.limit_time();
        watch!(self).over(self.session.named_statement(name)).await
    }

    async fn bind(&mut self, bind: Bind<'_>) -> Result<()> {
        let untold = self.parsed.take().filter(|untold| untold.is_bound_by(&bind, &self.writer));
        let statement = match self.session.statements.get(bind.statement) {
            Some(parsed) if untold.is_some() && !matches!(parsed.kind, Kind::Shelved(_)) => parsed.clone(),
            _ => self.named_statement(bind.statement).await?,
        };
        self.check_definitions(&statement).await?;
        let bound = match self.session.bind(statement.clone(), &bind) {
            Err(error) if error.state == SqlState::TOO_COSTLY => {
                self.limit_time();
                self.session.venue.heavy().await;
                self.session.bind(statement.clone(), &bind)?
            }
            bound => bound?,
        };
        let columns = self.columns_of(&statement);
        columns.iter().try_for_each(|columns| bind.result_formats.check_count(columns.len()))?;
        if !bind.portal.is_empty() {
            self.session.keep_catalog()?;
        }
        self.session.portals.open(bind.portal, State::Bound(bound), columns, bind.result_formats, false)?;
        self.writer.bind_complete();
        (self.unstarted, self.unfinished) = (Some(bind.portal.into()), Some(statement));
        if let State::Bound(bound) = &mut self.session.portals.get_mut(bind.portal)?.state {
            bound.untold = untold.map(|untold| untold.bound(&self.writer));
        }
        Ok(())
    }

    /// Takes a whole request that runs a prepared statement, up to its Execute. If anything is unusual or wrong,
    /// it is left to be handled message by message.
    fn take_execution(&mut self) -> Option<(Bound<'static>, Formats)> {
        let Execution { bind, describe, length } = self.socket.reader.execution()?;
        let statement = self.session.statements.get(bind.statement)?;
        let usual = match &statement.kind {
            Kind::Planned(planning) => self.session.reads_names_as(planning),
            Kind::Utility(command) => matches!(command, Command::Transaction(_)),
            Kind::Shelved(_) => false,
        };
        if !usual || self.skipping || length > LIGHT_BYTES {
            return None;
        }
        let is_untold = self.parsed.as_ref().is_some_and(|untold| untold.is_bound_by(&bind, &self.writer));
        let (mut bound, formats) = (self.session.bind(statement.clone(), &bind).ok()?, bind.result_formats);
        let columns = bound.statement.columns.as_deref();
        columns.iter().try_for_each(|columns| formats.check_count(columns.len())).ok()?;
        self.socket.reader.skip(length);
        self.writer.bind_complete();
        bound.untold = self.parsed.take().filter(|_| is_untold).map(|untold| untold.bound(&self.writer));
        if describe {
            results::describe_bound(&mut self.writer, columns, &formats, &mut bound.untold);
        }
        Some((bound, formats))
    }

    /// The rest of that request: Execute and Sync.
    async fn execute_unnamed(&mut self, bound: &mut Bound<'_>, formats: &Formats) -> Result<()> {
        self.start_statement(bound.statement.shown.clone());
        self.session.portals.close_unnamed();
        let output = self.run(bound, formats, None, true).await?;
        if self.is_in_implicit() {
            return seldom(|| self.end_implicit()).await;
        } else if self.session.transaction.block == Block::None {
            return Ok(());
        }
        self.session.portals.open(
            "",
            State::Running(output),
            bound.statement.columns.clone(),
            formats.clone(),
            false,
        )
    }

    fn columns_of(&self, statement: &Statement) -> Option<Arc<crate::heading::Heading>> {
        match &statement.kind {
            Kind::Utility(Command::Execute { explain: Some(how), .. }) => {
                Some(crate::statement::plan_heading(how.json))
            }
            Kind::Utility(Command::Execute { name, .. }) => {
                self.session.statements.get(name)?.columns.clone()
            }
            Kind::Utility(Command::Fetch { name, skip: false, .. }) => {
                self.session.portals.get(name).ok()?.columns.clone()
            }
            _ => statement.columns.clone(),
        }
    }

    /// These refuse to run in a block, and nothing that follows them in a pipeline may undo them.
    fn commits_at_once(&self, statement: &Statement) -> bool {
        let kind = match &statement.kind {
            Kind::Utility(Command::Execute { name, .. }) => {
                self.session.statements.get(name).map(|named| &named.kind)
            }
            kind => Some(kind),
        };
        match kind {
            Some(Kind::Utility(Command::Define(define))) => matches!(**define, Define::Concurrently(_)),
            kind => matches!(kind, Some(Kind::Utility(Command::DiscardAll))),
        }
    }

    async fn describe_statement(&mut self, name: &str) -> Result<()> {
        let statement = self.named_statement(name).await?;
        self.check_definitions(&statement).await?;
        self.writer.parameter_description(statement.params.iter().map(Type::oid));
        let columns = self.columns_of(&statement);
        results::describe(&mut self.writer, columns.as_deref(), &Formats::TEXT);
        Ok(())
    }

    fn describe_portal(&mut self, name: &str) -> Result<()> {
        let portal = self.session.portals.get_mut(name)?;
        let untold = if let State::Bound(bound) = &mut portal.state { &mut bound.untold } else { &mut None };
        results::describe_bound(&mut self.writer, portal.columns.as_deref(), &portal.formats, untold);
        Ok(())
    }

    async fn execute(&mut self, name: &str, max_rows: u32) -> Result<()> {
        let mut portal = self.session.portals.take(name)?;
        let (limit, last) = ((max_rows > 0).then_some(max_rows.into()), self.socket.reader.sync_is_next());
        match &mut portal.state {
            State::Bound(bound) => {
                self.start_statement(bound.statement.shown.clone());
                self.unfinished = Some(bound.statement.clone());
                // The statement or cursor that it names may have been replaced since.
                if let Kind::Utility(_) = bound.statement.kind
                    && let Some(columns) = self.columns_of(&bound.statement)
                    && !same_result(Some(&columns), portal.columns.as_deref())
                {
                    return Err(error!(DATATYPE_MISMATCH, "portal \"{name}\" was bound with other columns"));
                }
                if let (Kind::Utility(Command::Fetch { name, count: Some(rows), skip: false }), Some(limit)) =
                    (&bound.statement.kind, limit)
                    && *rows > limit
                    && self.promise(name, Promise { to: portal.number, rows: *rows }).await?
                {
                    portal.state = State::Running(Output::rows("FETCH", Count::Returned, Vec::new()));
                    self.resume(&mut portal, Some(limit), last).await?;
                } else {
                    let last = last || self.commits_at_once(&bound.statement);
                    let output = self.run(bound, &portal.formats, limit, last).await?;
                    let transaction = &mut self.session.transaction;
                    transaction.is_pipelined |= transaction.started && !output.command.is_empty();
                    portal.columns = bound.statement.columns.clone().or(portal.columns);
                    portal.statement = output.may_have_rows().then(|| bound.statement.clone());
                    portal.state = State::Running(output);
                }
            }
            State::Running(output) if output.command.is_empty() => self.writer.empty_query(),
            State::Running(_) if portal.columns.is_none() => {
                return Err(error!(NOT_IN_PREREQUISITE_STATE, "portal \"{name}\" cannot be run"));
            }
            State::Running(_) => {
                self.session.transaction.check_not_failed()?;
                self.start_statement(self.activity.statement());
                Box::pin(self.resume(&mut portal, limit, last)).await?;
                let cost = Totals::of_more(self.timing.stop(), self.timing.rows);
                portal.statement.iter().for_each(|statement| self.count(statement, cost));
            }
        }
        self.session.portals.put_back(name, portal);
        (self.one_by_one, self.unfinished) = (self.one_by_one.saturating_sub(1), None);
        Ok(())
    }
}
