//! One client's conversation: the simple protocol, and Parse, Bind, Describe, Execute and Sync.

mod copy;
mod results;

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use lg_types::{Error, Result, SqlState, error};
use lg_value::{Type, Value};
use lg_wire::{Bind, Formats, Frame, Message, Reader, Severity, Target, Writer};
use tokio::time::{Instant, Sleep};

use crate::activity::{self, Activity, Watch, is_fatal};
use crate::heavy::LIGHT_BYTES;
use crate::run::Arguments;
use crate::session::{Block, Session, State};
use crate::settings::{Isolation, REPORTED, Settings};
use crate::statement::{Bound, Kind, Statement};
use crate::syntax::{self, Command};

pub struct Connection {
    reader: Reader,
    writer: Writer,
    session: Session,
    activity: Arc<Activity>,
    /// When the running statement times out.
    deadline: Option<Instant>,
    /// One timer, moved for each wait, costs less than a new one each time.
    idle: Pin<Box<Sleep>>,
    /// As the client knows them.
    reported: Option<Arc<Settings>>,
    /// After an error in the extended protocol, messages are dropped until a Sync.
    skipping: bool,
}

/// Borrows a connection's fields one by one, which a method could not.
macro_rules! watch {
    ($connection:ident) => {
        Watch {
            reader: &mut $connection.reader,
            activity: &$connection.activity,
            deadline: $connection.deadline,
        }
    };
}
use watch;

impl Drop for Connection {
    fn drop(&mut self) {
        self.session.node.sessions.remove(self.activity.pid);
    }
}

/// Waits for the client, for as long as its session may be idle.
async fn patiently<T>(
    session: &Session,
    mut timer: Pin<&mut Sleep>,
    wait: impl Future<Output = Result<T>>,
) -> Result<T> {
    let out_of_patience = async {
        let Some(limit) = session.idle_limit() else { return session.activity.interrupted(false).await };
        timer.as_mut().reset(Instant::now() + limit);
        tokio::select! {
            biased;
            cause = session.activity.interrupted(false) => cause,
            () = timer => match session.transaction.block == Block::None && !session.transaction.has_run {
                true => error!(IDLE_SESSION_TIMEOUT, "terminating connection due to idle-session timeout"),
                false => error!(IDLE_IN_TRANSACTION_TIMEOUT, "terminating connection due to idle-in-transaction timeout"),
            },
        }
    };
    tokio::select! {
        biased;
        result = wait => result,
        cause = out_of_patience => Err(cause),
    }
}

impl Connection {
    pub fn new(reader: Reader, writer: Writer, session: Session) -> Connection {
        let (activity, idle) = (session.activity.clone(), Box::pin(tokio::time::sleep(Duration::ZERO)));
        Connection {
            reader,
            writer,
            session,
            activity,
            deadline: None,
            idle,
            reported: None,
            skipping: false,
        }
    }

    pub async fn serve(mut self: Box<Self>) {
        let facts = self.session.facts();
        for name in ["is_superuser", "session_authorization"] {
            self.writer.parameter_status(name, facts.setting(name).unwrap_or_default());
        }
        drop(facts);
        self.writer.backend_key(self.activity.pid, self.activity.secret);
        let ended = self.converse().await;
        Box::pin(self.session.rollback()).await;
        if let Err(error) = ended {
            self.writer.report(Severity::Fatal, &error);
        }
        let _ = Box::pin(tokio::time::timeout(activity::PEER_TIMEOUT, self.writer.close())).await;
    }

    async fn converse(&mut self) -> Result<()> {
        self.ready().await?;
        loop {
            let frame = self.next_frame().await?;
            if frame.tag == b'X' {
                return Ok(());
            } else if self.skipping && frame.tag != b'S' {
                continue;
            }
            self.session.lane.heavy_if(frame.body.len() > LIGHT_BYTES).await;
            let ends_request = matches!(frame.tag, b'Q' | b'S' | b'F');
            match self.handle(&frame).await {
                Err(error) if is_fatal(&error) => return Err(error),
                Err(error) => {
                    self.skipping = !ends_request;
                    Box::pin(self.fail(error)).await?;
                }
                Ok(()) => {}
            }
            if ends_request {
                self.skipping = false;
                self.ready().await?;
            } else if self.writer.is_full() {
                self.flush().await?;
            }
        }
    }

    async fn next_frame(&mut self) -> Result<Frame> {
        let frame = match self.reader.buffered()? {
            Some(frame) => {
                // A long pipeline of statements that never wait must not keep the thread.
                tokio::task::coop::consume_budget().await;
                frame
            }
            None => patiently(&self.session, self.idle.as_mut(), self.reader.next()).await?,
        };
        if frame.is_known() {
            Ok(frame)
        } else {
            Err(error!(PROTOCOL_VIOLATION, "invalid frontend message type {}", frame.tag))
        }
    }

    async fn flush(&mut self) -> Result<()> {
        patiently(&self.session, self.idle.as_mut(), self.writer.flush()).await
    }

    async fn fail(&mut self, mut error: Error) -> Result<()> {
        if error.state == SqlState::STALE_PLAN {
            // So that the client's next try is planned afresh.
            self.session.node.store.try_refresh().await;
            error = error!(
                SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent change of a table's definition"
            );
        } else if error.state == SqlState::DEADLOCK
            && self.session.transaction.level == Isolation::Serializable
        {
            // Its reads take leases, so this is how it meets what PostgreSQL calls a serialization failure.
            error = error!(SERIALIZATION_FAILURE, "could not serialize access: {}", error.message);
        } else if error.state == SqlState::INTERNAL_ERROR {
            tracing::error!(error = ?error.message, "a statement met an internal error");
        }
        self.session.fail().await;
        self.send_notices();
        self.writer.report(Severity::Error, &error);
        if self.skipping { self.flush().await } else { Ok(()) }
    }

    fn send_notices(&mut self) {
        self.session.notices.drain(..).for_each(|(severity, notice)| self.writer.report(severity, &notice));
    }

    async fn ready(&mut self) -> Result<()> {
        let (settings, transaction) = (&self.session.settings, &self.session.transaction);
        if !self.reported.as_ref().is_some_and(|reported| Arc::ptr_eq(reported, settings)) {
            let known = self.reported.replace(settings.clone());
            for name in REPORTED
                .into_iter()
                .filter(|name| known.as_ref().is_none_or(|known| known.get(name) != settings.get(name)))
            {
                self.writer.parameter_status(name, settings.get(name).unwrap_or_default());
            }
            self.activity.doing().application =
                activity::shown(settings.get("application_name").unwrap_or_default()).into();
        }
        {
            let mut doing = self.activity.doing();
            (doing.active, doing.failed) = (false, transaction.block == Block::Failed);
            doing.transaction_started = transaction.started.then_some(transaction.now);
        }
        self.writer.ready(transaction.status());
        self.flush().await?;
        self.session.lane.light().await;
        Ok(())
    }

    fn start_statement(&mut self, text: Arc<str>) {
        self.activity.start(text);
        self.session.lane.set_renews(false);
        self.deadline = self.session.settings.statement_timeout.map(|limit| Instant::now() + limit);
    }

    /// Ends a transaction that no `BEGIN` started.
    async fn end_implicit(&mut self) -> Result<()> {
        match self.session.transaction.started && self.session.transaction.block == Block::None {
            true => Box::pin(self.session.commit()).await,
            false => Ok(()),
        }
    }

    /// The large futures are boxed, so that an idle connection does not hold room for them.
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
                    Target::Portal(name) => drop(self.session.portals.take(name)),
                }
                self.writer.close_complete();
            }
            Message::Flush => self.flush().await?,
            Message::Sync => self.end_implicit().await?,
            // What is left of a COPY that has failed.
            Message::CopyData | Message::CopyDone | Message::CopyFail(_) | Message::Terminate => {}
        }
        Ok(())
    }

    /// Freeing a huge plan takes long too.
    async fn forget_unnamed(&mut self) {
        let old = self.session.statements.remove("");
        self.session.lane.heavy_if(old.as_ref().is_some_and(|old| old.text.len() > LIGHT_BYTES)).await;
    }

    async fn simple_query(&mut self, script: &str) -> Result<()> {
        self.forget_unnamed().await;
        let mut statements = syntax::statements(script).peekable();
        let Some(mut text) = statements.next() else {
            self.writer.empty_query();
            return self.end_implicit().await;
        };
        if statements.peek().is_some() {
            for text in syntax::statements(script) {
                Box::pin(self.session.check_syntax(text)).await?;
            }
        }
        loop {
            self.start_statement(shown(text).into());
            let mut bound = watch!(self).over(self.session.prepare_simple(text)).await?;
            self.run(&mut bound, &Formats::TEXT, None, statements.peek().is_none()).await?;
            let Some(next) = statements.next() else { return self.end_implicit().await };
            text = next;
            self.session.lane.pause().await;
            if self.writer.is_full() {
                self.flush().await?;
            }
        }
    }

    async fn parse(&mut self, name: &str, text: &str, oids: &[u32]) -> Result<()> {
        let known = |&oid: &u32| match oid {
            0 => Ok(Type::Unknown),
            _ => Type::from_oid(oid)
                .ok_or_else(|| Error::unsupported(format_args!("a parameter of the type with OID {oid}"))),
        };
        let declared = oids.iter().map(known).collect::<Result<Vec<_>>>()?;
        self.start_statement(shown(text).into());
        if name.is_empty() {
            self.forget_unnamed().await;
        }
        let statement = watch!(self).over(self.session.prepare(text, &declared)).await?;
        self.session.keep_statement(name, statement)?;
        self.writer.parse_complete();
        Ok(())
    }

    async fn bind(&mut self, bind: Bind<'_>) -> Result<()> {
        let statement = self.session.named_statement(bind.statement).await?;
        match &statement.kind {
            Kind::Utility(command) => self.session.check_not_failed(command)?,
            Kind::Planned(_) => self.session.transaction.check_not_failed()?,
        }
        if bind.parameter_count != statement.params.len() {
            let (given, name, needed) = (bind.parameter_count, bind.statement, statement.params.len());
            return Err(error!(
                PROTOCOL_VIOLATION,
                "bind message supplies {given} parameters, but prepared statement \"{name}\" requires {needed}"
            ));
        }
        let mut arguments = Arguments::new(Vec::with_capacity(bind.parameter_count), self.session.context());
        for (position, (bytes, ty)) in bind.parameters().zip(&statement.params).enumerate() {
            let read = |bytes| {
                Value::read(bytes, bind.parameter_formats.is_binary(position), ty, &arguments.context)
            };
            arguments.params.push(bytes.map_or(Ok(Value::Null), read)?);
        }
        let columns = self.columns_of(&statement);
        columns.iter().try_for_each(|columns| bind.result_formats.check_count(columns.len()))?;
        let state = State::Bound(Bound { statement, arguments, simple: None });
        self.session.portals.open(bind.portal, state, columns, bind.result_formats, false)?;
        self.writer.bind_complete();
        Ok(())
    }

    fn columns_of(&self, statement: &Statement) -> Option<Arc<crate::plan::Columns>> {
        match &statement.kind {
            Kind::Utility(Command::Execute { name, .. }) => {
                self.session.statements.get(name)?.columns.clone()
            }
            Kind::Utility(Command::Fetch { name, skip: false, .. }) => {
                self.session.portals.get(name).ok()?.columns.clone()
            }
            _ => statement.columns.clone(),
        }
    }

    async fn describe_statement(&mut self, name: &str) -> Result<()> {
        let statement = self.session.named_statement(name).await?;
        self.writer.parameter_description(statement.params.iter().map(Type::oid));
        let columns = self.columns_of(&statement);
        results::describe(&mut self.writer, columns.as_deref(), &Formats::TEXT);
        Ok(())
    }

    fn describe_portal(&mut self, name: &str) -> Result<()> {
        let portal = self.session.portals.get(name)?;
        results::describe(&mut self.writer, portal.columns.as_deref(), &portal.formats);
        Ok(())
    }

    async fn execute(&mut self, name: &str, max_rows: u32) -> Result<()> {
        let mut portal = self.session.portals.take(name)?;
        let (limit, last) = ((max_rows > 0).then_some(max_rows.into()), self.reader.sync_is_next());
        match &mut portal.state {
            State::Bound(bound) => {
                let text = &bound.statement.text;
                self.start_statement(if shown(text).len() == text.len() {
                    text.clone()
                } else {
                    shown(text).into()
                });
                portal.state = State::Running(self.run(bound, &portal.formats, limit, last).await?);
            }
            State::Running(output) => {
                self.session.transaction.check_not_failed()?;
                self.start_statement(self.activity.statement());
                Box::pin(self.finish(output, portal.columns.as_deref(), &portal.formats, limit, last))
                    .await?;
            }
        }
        self.session.portals.put_back(name, portal);
        Ok(())
    }
}

/// What others may see of a statement. One that sets a password is cut short before it.
fn shown(text: &str) -> &str {
    let text = activity::shown(text);
    let defines = text.get(..2).is_some_and(|start| {
        !["se", "up", "in", "de", "be", "co"].iter().any(|verb| start.eq_ignore_ascii_case(verb))
    });
    let secret = defines
        .then(|| text.as_bytes().windows(8).position(|word| word.eq_ignore_ascii_case(b"password")))
        .flatten();
    &text[..secret.unwrap_or(text.len())]
}
