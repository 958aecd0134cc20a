//! A lone write of one row under a borrowed token: a round for the takeover, and one in which the row's owner does the rest.
//!
//! The write is sent only once the takeover is saved, so that any later user shuts it out (journal/leases-for-pools.md).

use lg_query::Effect;
use lg_types::{Error, Result, SqlState};
use lg_value::{Expr, Kind};

use super::{Arguments, Output};
use crate::call::{self, Call};
use crate::driver::Executor;
use crate::program::{Body, Point, Program, Using};
use crate::watch::Watch;

impl Executor<'_> {
    /// After an attempt has failed. A takeover need not be undone for the next, whose `lease_use` finds it made.
    pub fn allow_new_plan(&mut self, program: &Program, error: &Error) {
        let acts_otherwise = |expr: &Expr| {
            expr.any(&mut |part| match part.kind {
                Kind::External(id) => match call::effect_of_call(id) {
                    Effect::None => false,
                    Effect::Leases => !call::uses_lease(part),
                    Effect::Configures | Effect::Acts => true,
                },
                _ => false,
            })
        };
        if error.state == SqlState::STALE_PLAN
            && self.session.txn.leases.has_taken_over()
            && self.session.transaction.nesting.depth == 0
            && program.closed().is_some()
            && !program.bodies().flat_map(Body::exprs).any(acts_otherwise)
        {
            self.attempt.acted = false;
        }
    }

    /// Its transaction has done nothing yet, and its connection has no lease.
    pub async fn run_using(
        &mut self,
        program: &Program,
        Using { args, write }: &Using,
        arguments: &Arguments,
        watch: &mut Watch<'_>,
    ) -> Result<Output> {
        let inputs = arguments.over(&[]);
        watch.over(Box::pin(self.call_on_lease(Call::Use, args, inputs))).await?;
        if let Point::Change { lookup, .. } = write
            && let Some(key) = lookup.access.key(&inputs)?
            && self.session.txn.leave_lease_to_owner(lookup.stored.table.id, &key)
        {
            match self.run_at_owner(program, arguments, watch.tripped()).await {
                // It goes on as the same user, since another attempt would take the lease back from a later one.
                Err(error) if matches!(error.state, SqlState::TOO_COSTLY | SqlState::TABLE_LOCKED) => {
                    self.session.venue.heavy().await
                }
                Err(error) if error.state == SqlState::STALE_PLAN => {
                    // The transaction must know the lease again, for the next attempt to go on as its user.
                    self.session.txn.note_read(lg_txn::Table::system(lookup.stored.table.id), &key);
                    return Err(error);
                }
                done => return done,
            }
        }
        watch.over(Box::pin(self.run_point(write, arguments))).await
    }
}
