//! Runs the writes that a client has sent ahead as one unit: they share their rounds to sequences and to owners.

use std::sync::Arc;

use lg_types::{HashMap, Result};

use super::{Executor, Host, Later, Unit, Work};
use crate::run::{Arguments, MAX_OWED, Output};
use crate::statement::{Bound, Kind, Statement};
use crate::watch::{Deadline, Watch};

pub struct Batch<'a> {
    pub writes: Vec<&'a mut Bound<'static>>,
    /// They are a whole transaction, which may then be committed.
    pub is_whole: bool,
}

impl<H: Host> Work<H> for Batch<'_> {
    /// `None` if they are to run one by one.
    type Done = Option<Vec<Output>>;

    fn unit(&self) -> Unit {
        Unit::Batch
    }

    async fn attempt(&mut self, host: &mut H) -> Result<Self::Done> {
        let (mut executor, mut watch) = host.parts();
        match executor.attempt.follows {
            None => executor.run_together(self, &mut watch).await.map(Some),
            Some(_) => Ok(None),
        }
    }
}

impl Batch<'_> {
    /// For each write, how many more runs of its statement follow.
    fn repeats(&self) -> Vec<usize> {
        let (mut counts, mut repeats) =
            (HashMap::<*const Statement, usize>::default(), vec![0; self.writes.len()]);
        for (write, repeats) in self.writes.iter().zip(&mut repeats).rev() {
            let count = counts.entry(Arc::as_ptr(&write.statement)).or_default();
            (*repeats, *count) = (*count, *count + 1);
        }
        repeats
    }
}

fn arguments_of<'a>(write: &'a &mut Bound<'static>) -> &'a Arguments {
    &write.arguments
}

impl Executor<'_> {
    async fn run_together(&mut self, batch: &mut Batch<'_>, watch: &mut Watch<'_>) -> Result<Vec<Output>> {
        let (repeats, writes) = (batch.repeats(), &mut batch.writes);
        let (mut leased, was_blank) = (1, self.session.transaction.is_blank());
        let (mut outputs, limit) =
            (Vec::with_capacity(writes.len()), self.session.settings.statement_timeout);
        let began = self.session.node.host.clock.now();
        for (next, repeats) in (1..).zip(repeats) {
            let (write, rest) = writes[next - 1..].split_first_mut().expect("within the list");
            let mut duties = std::mem::take(&mut self.attempt.duties);
            duties.may_wait = !rest.is_empty() && repeats == rest.len();
            let acted = self.attempt.acted;
            self.begin(None, false)?;
            self.attempt.acted = acted;
            (self.attempt.duties, self.attempt.later, self.attempt.repeats) = (duties, Later::All, repeats);
            outputs.push(self.attempt_plan(write, watch).await?);
            if next == leased
                && let Kind::Planned(planning) = &write.statement.kind
            {
                let runs = Vec::from_iter(rest.iter().map(arguments_of));
                leased +=
                    watch.over(self.lease_ahead(&planning.program, runs.into_iter(), was_blank)).await?;
            }
            *watch.deadline = Deadline::after(limit);
            self.session.venue.work().set_timeout(limit);
            watch.check()?;
        }
        if batch.is_whole && self.session.transaction.rows_written <= MAX_OWED {
            // Together they end as a lone statement does.
            self.attempt.alone = true;
            return self.end(None, &Output::done(""), watch).await.map(|()| outputs);
        }
        let patience = self.session.patience();
        watch.over(self.session.txn.take_owed(patience)).await?;
        if let Kind::Planned(planning) = &writes[0].statement.kind {
            let runs = Vec::from_iter(writes.iter().map(arguments_of));
            watch
                .over(Box::pin(self.give_up_skipped_ahead(&planning.program, runs.into_iter(), began)))
                .await?;
        }
        Ok(outputs)
    }
}
