//! Runs one statement inside another, in the same transaction (journal/statement-frames.md).

use std::sync::Arc;

use lg_catalog::{Catalog, Oid, Role};

use super::{Attempt, Executor, Host};
use crate::activity::Activity;
use crate::call::Surplus;
use crate::routine::Nesting;
use crate::session::Session;
use crate::settings::Isolation;
use crate::watch::{Deadline, Watch};

/// An inner statement. It has an attempt of its own and sees all writes so far, and it may have its own role and level.
/// Dropping it, as a cancel does too, gives the session back to the outer statement. So frames form a stack.
pub struct Frame<'a> {
    pub session: &'a mut Session,
    attempt: Attempt,
    outer: Suspended<'a>,
}

/// All that the session holds of the statement that runs, while an inner one does.
struct Suspended<'a> {
    attempt: &'a mut Attempt,
    role: (Arc<str>, Oid),
    chosen_role: Option<Arc<str>>,
    level: Isolation,
    nesting: Nesting,
    txn: lg_txn::Frame,
    surplus: Surplus,
}

/// Has one statement run in a frame. The outer statement's [`Watch`] has its socket and its deadline.
pub struct Inner<'a> {
    pub frame: Frame<'a>,
    activity: Arc<Activity>,
    deadline: Deadline,
}

impl Host for Inner<'_> {
    fn parts(&mut self) -> (Executor<'_>, Watch<'_>) {
        (
            self.frame.executor(),
            Watch { socket: None, activity: &self.activity, deadline: &mut self.deadline },
        )
    }
}

impl Executor<'_> {
    pub fn nest(&mut self) -> Frame<'_> {
        let (session, attempt) =
            (&mut *self.session, Attempt { follows: self.attempt.follows, ..Attempt::default() });
        let outer = Suspended {
            attempt: self.attempt,
            role: (session.role.clone(), session.role_oid),
            chosen_role: session.settings.role.clone(),
            level: session.transaction.level,
            nesting: session.transaction.nesting.clone(),
            txn: std::mem::take(&mut session.txn.frame),
            surplus: session.sequences.set_surplus_aside(),
        };
        Frame { session, attempt, outer }
    }
}

impl<'a> Frame<'a> {
    /// The frame reads the latest rows, and leases none for that, whatever the transaction's level.
    pub fn at_latest(self) -> Self {
        self.session.read_at(Isolation::ReadCommitted);
        self
    }

    /// The frame does all the reading of its outer statement, so it has that one's place in the transaction.
    pub fn in_outer_place(mut self) -> Self {
        (self.attempt.alone, self.attempt.is_first) = (self.outer.attempt.alone, self.outer.attempt.is_first);
        self
    }

    pub fn run_as(self, role: &Role) -> Self {
        self.session.act_for(role);
        self
    }

    /// What its outer statement was planned from.
    pub fn outer_catalog(&self) -> Arc<Catalog> {
        self.outer.attempt.catalog.clone().unwrap_or_else(|| self.session.catalog())
    }

    pub fn into_host(self) -> Inner<'a> {
        Inner { activity: self.session.activity.clone(), deadline: Deadline::default(), frame: self }
    }

    pub fn executor(&mut self) -> Executor<'_> {
        Executor { session: self.session, attempt: &mut self.attempt }
    }
}

impl Drop for Frame<'_> {
    fn drop(&mut self) {
        let Frame { session, attempt, outer } = self;
        // These decide how far back the outer statement must go, if it starts again.
        outer.attempt.wrote |= attempt.wrote;
        outer.attempt.acted |= attempt.acted;
        outer.attempt.has_defined |= attempt.has_defined;
        outer.attempt.is_spent |= attempt.is_spent;
        session.sequences.put_back(std::mem::take(&mut outer.surplus));
        std::mem::swap(&mut session.role, &mut outer.role.0);
        session.role_oid = outer.role.1;
        if outer.chosen_role != session.settings.role {
            session.follow_chosen_role();
        }
        session.txn.frame = std::mem::take(&mut outer.txn);
        session.read_at(outer.level);
        session.transaction.nesting = std::mem::take(&mut outer.nesting);
    }
}
