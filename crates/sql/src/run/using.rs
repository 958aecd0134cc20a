//! A lone write of one row under a borrowed token: a round for the takeover, and one in which the row's owner does the rest.
//!
//! The write is sent only once the takeover is saved, so that any later user shuts it out (journal/leases-for-pools.md).

use lg_types::{Result, SqlState};

use super::{Arguments, Output};
use crate::call::Call;
use crate::driver::Executor;
use crate::program::{Point, Program, Using};
use crate::watch::Watch;

impl Executor<'_> {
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
                done => return done,
            }
        }
        watch.over(Box::pin(self.run_point(write, arguments))).await
    }
}
