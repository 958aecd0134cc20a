//! All that can end a running statement: a cancel, its timeout, its memory, and the client's going away.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use lg_memory::timed_out;
use lg_types::{Error, Result, SqlState, error};
use lg_wire::Socket;
use tokio::time::Sleep;

use crate::activity::Activity;

pub struct Watch<'a> {
    /// An inner statement leaves it to the outer one.
    pub socket: Option<&'a mut Socket>,
    pub activity: &'a Activity,
    pub deadline: &'a mut Deadline,
}

/// When the running statement times out, if it does.
#[derive(Default)]
pub struct Deadline {
    timer: Option<Pin<Box<Sleep>>>,
    committed: bool,
}

impl Deadline {
    pub fn after(limit: Option<Duration>) -> Deadline {
        Deadline { timer: limit.map(|limit| Box::pin(tokio::time::sleep(limit))), committed: false }
    }

    /// The statement is saved, so it is too late to cancel it, however long its rows take to send.
    pub fn commit(&mut self) {
        *self = Deadline { timer: None, committed: true };
    }

    /// What to tell a client whose session is ending before the statement's last row.
    pub fn cut_short(&self, cause: Error) -> Error {
        match self.committed && cause.state != SqlState::CONNECTION_FAILURE {
            true => error!(
                OUTCOME_UNKNOWN,
                "the statement was saved, but its rows were not all sent: {}", cause.message
            ),
            false => cause,
        }
    }
}

impl Watch<'_> {
    /// A cancel, a timeout or a lack of memory.
    pub fn poll_cancelled(&mut self, context: &mut Context) -> Poll<Error> {
        if let Some(error) = self.lack_of_memory() {
            return Poll::Ready(error);
        }
        match (self.activity.poll_interrupted(context, !self.deadline.committed), &mut self.deadline.timer) {
            (Poll::Pending, Some(timer)) => timer.as_mut().poll(context).map(|()| timed_out()),
            (interrupted, _) => interrupted,
        }
    }

    fn lack_of_memory(&self) -> Option<Error> {
        if self.deadline.committed { None } else { lg_memory::reserve(0).err() }
    }

    fn poll_tripped(&mut self, context: &mut Context) -> Poll<Error> {
        match self.poll_cancelled(context) {
            Poll::Pending if let Some(socket) = &mut self.socket => socket.poll_closed(context),
            cancelled => cancelled,
        }
    }

    pub fn tripped(&mut self) -> impl Future<Output = Error> {
        poll_fn(|context| self.poll_tripped(context))
    }

    /// Drops `work` if the statement must end first.
    pub async fn over<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        poll_fn(|context| match work.as_mut().poll(context) {
            Poll::Pending => self.poll_tripped(context).map(Err),
            done => done,
        })
        .await
    }

    /// For a loop whose work is always ready.
    pub fn check(&self) -> Result<()> {
        let is_late = |timer: &&Pin<Box<Sleep>>| timer.deadline() <= tokio::time::Instant::now();
        let late = || self.deadline.timer.as_ref().filter(is_late).map(|_| timed_out());
        self.activity
            .interruption(!self.deadline.committed)
            .or_else(late)
            .or_else(|| self.lack_of_memory())
            .map_or(Ok(()), Err)
    }
}
