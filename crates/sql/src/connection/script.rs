//! The simple protocol: one message with any number of statements.

use lg_types::Result;
use lg_wire::Formats;

use super::{Connection, watch};
use crate::activity::shown;
use crate::driver::{Unit, Work, drive};
use crate::statement::{Kind, Planning, Purpose};
use crate::syntax;
use crate::watch::Watch;

/// One that is a transaction by itself runs again if it loses a lease, as a lone statement does, unless the client has had
/// some of its answers.
struct Script<'a> {
    text: &'a str,
    /// Where its answers begin.
    start: u64,
    /// How many of its statements have succeeded.
    done: usize,
}

impl Work<Connection> for Script<'_> {
    type Done = ();

    fn unit(&self) -> Unit {
        Unit::Script
    }

    async fn attempt(&mut self, connection: &mut Connection) -> Result<()> {
        connection.writer.rewind(self.start);
        let mut repeatable = connection.session.transaction.is_idle();
        let result = connection.run_script(self.text, &mut repeatable, &mut self.done).await;
        connection.attempt.acted = !repeatable || !connection.writer.is_unsent(self.start);
        result
    }
}

impl Connection {
    pub(super) async fn simple_query(&mut self, text: &str) -> Result<()> {
        if self.session.is_replication && Box::pin(self.replication_command(text)).await? {
            return Ok(());
        }
        let mut script = Script { text, start: self.writer.position(), done: 0 };
        let result = self.check_and_run(&mut script).await;
        self.session.in_script = false;
        result.inspect_err(|_| {
            syntax::statements(text).skip(script.done).for_each(|own| self.note_unfinished(own))
        })
    }

    async fn check_and_run(&mut self, work: &mut Script<'_>) -> Result<()> {
        let script = work.text;
        self.forget_unnamed().await;
        match syntax::statements(script).take(2).count() {
            0 => {
                self.writer.empty_query();
                return self.end_implicit().await;
            }
            1 => {}
            _ => {
                self.session.in_script = true;
                for text in syntax::statements(script) {
                    Box::pin(self.session.check_syntax(text))
                        .await
                        .map_err(|error| error.within(script, text))?;
                }
            }
        }
        drive(self, work).await
    }

    /// Clears `repeatable` at a statement that a rollback might not undo.
    async fn run_script(&mut self, script: &str, repeatable: &mut bool, done: &mut usize) -> Result<()> {
        *done = 0;
        let mut statements = syntax::statements(script).peekable();
        while let Some(text) = statements.next() {
            let last = statements.peek().is_none();
            self.start_statement(shown(text).into());
            let bound = watch!(self).over(self.session.prepare_simple(text)).await;
            let mut bound = bound.map_err(|error| error.within(script, text))?;
            *repeatable &=
                matches!(bound.statement.kind, Kind::Planned(Planning { purpose: Purpose::Send, .. }));
            let result = self.run(&mut bound, &Formats::TEXT, None, last).await.map(drop);
            // A lone statement has had its tries.
            *repeatable &= !self.attempt.acted && !self.attempt.alone;
            result?;
            *done += 1;
            if !last {
                // A short statement may end without having looked.
                self.activity.interruption(true).map_or(Ok(()), Err)?;
                self.session.venue.pause().await;
                if self.writer.is_full() {
                    self.flush().await?;
                }
            }
        }
        let ended = self.end_implicit().await;
        // Its deferred triggers have run only now.
        *repeatable &= !self.attempt.acted;
        ended
    }
}
