//! A statement that runs users' code. It is several statements, though it reads as of its own start.

use lg_types::Result;
use lg_value::Value;

use crate::driver::{Attempt, Executor};
use crate::program::Body;
use crate::run::{Arguments, Count, Output};
use crate::statement::{Planning, Purpose};

impl Executor<'_> {
    /// As [`Executor::run`]. A lone statement takes none of the short cuts that count on its being alone.
    pub async fn run_with_code(&mut self, planning: &Planning, arguments: &Arguments) -> Result<Output> {
        let is_alone = std::mem::take(&mut self.attempt.alone);
        self.attempt.may_guess = self.may_guess(planning, arguments);
        let output = self.run_as_one_of_several(planning, arguments).await;
        (self.attempt.alone, self.attempt.lets_routines_write, self.attempt.may_guess) =
            (is_alone, false, false);
        match (output?, &planning.purpose) {
            (Output { rows, .. }, Purpose::Call) => {
                let outputs = rows
                    .into_iter()
                    .flatten()
                    .filter_map(|own| if let Value::Array(row) = own { Some(row) } else { None });
                Ok(Output::rows("CALL", Count::None, outputs.collect()))
            }
            (output, _) => Ok(output),
        }
    }

    fn may_guess(&self, planning: &Planning, arguments: &Arguments) -> bool {
        let Attempt { follows, wrote, acted, .. } = *self.attempt;
        // Only a routine leaves rows of such a statement for later.
        let gives_all_rows = self.session.transaction.nesting.depth == 0 || arguments.wanted.is_none();
        planning.program.only_reads
            && gives_all_rows
            && !(follows.is_some() || wrote || acted || self.session.settings.skips_fast_paths)
            && self.session.txn.is_ordinary()
    }

    async fn run_as_one_of_several(&mut self, planning: &Planning, arguments: &Arguments) -> Result<Output> {
        let output = match planning.purpose {
            Purpose::Explain(how) => self.explain(&planning.program, how, arguments).await?,
            _ => {
                self.attempt.lets_routines_write = planning.program.bodies().any(Body::is_interrupted)
                    && self.session.transaction.nesting.only_reads.is_none();
                self.run_for_caller(&planning.program, &planning.catalog, arguments).await?
            }
        };
        self.note_outcome(Some(planning));
        if self.must_keep_serial(planning) {
            self.session.keep_serial(planning.meanings.as_deref()).await?;
        }
        Ok(output)
    }
}
