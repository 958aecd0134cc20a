//! The simple protocol: one message with any number of statements.

use lg_types::Result;
use lg_wire::Formats;

use super::{Connection, watch};
use crate::activity::shown;
use crate::session::{MAX_TRIES, lost_a_lease};
use crate::statement::{Kind, Planning, Purpose};
use crate::syntax;
use crate::watch::Watch;

impl Connection {
    pub(super) async fn simple_query(&mut self, script: &str) -> Result<()> {
        let mut done = 0;
        let result = self.run_until_it_stands(script, &mut done).await;
        self.session.in_script = false;
        result.inspect_err(|_| {
            syntax::statements(script).skip(done).for_each(|text| self.note_unfinished(text))
        })
    }

    /// A script that is a transaction by itself runs again if it loses a lease, as a lone statement does,
    /// unless the client has had some of its answers. `done` counts the statements that have succeeded.
    async fn run_until_it_stands(&mut self, script: &str, done: &mut usize) -> Result<()> {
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
        self.session.start_transaction();
        let (start, bookmark, mut tries) = (self.writer.position(), self.session.bookmark(), 1..MAX_TRIES);
        loop {
            let (mut repeatable, level) =
                (self.session.transaction.is_idle(), self.session.transaction.level);
            let Err(error) = self.run_script(script, &mut repeatable, done).await else { return Ok(()) };
            if !(repeatable
                && lost_a_lease(&error, level)
                && tries.next().is_some()
                && self.writer.rewind(start))
            {
                return Err(error);
            }
            Box::pin(self.session.restart_transaction()).await;
            self.session.txn.note_second_try();
            self.session.return_to(&bookmark);
        }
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
            *repeatable &= !self.session.progress.acted && !self.session.progress.alone;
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
        self.end_implicit().await
    }
}
