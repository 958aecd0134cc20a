//! A statement that calls routines. It is several statements, though it reads as of its own start.

use lg_types::{Error, Result, error};
use lg_value::Value;

use crate::driver::{Attempt, Executor};
use crate::program::Body;
use crate::run::{Arguments, Count, Output};
use crate::statement::{Planning, Purpose};

impl Executor<'_> {
    /// As [`Executor::run`]. A lone statement takes none of the short cuts that count on its being alone.
    pub async fn run_with_routines(&mut self, planning: &Planning, arguments: &Arguments) -> Result<Output> {
        let is_alone = std::mem::take(&mut self.attempt.alone);
        self.attempt.lets_routines_write = self.session.transaction.nesting.only_reads.is_none();
        self.attempt.earlier_writes = Some(self.session.txn.all_writes());
        self.attempt.may_guess = self.may_guess(planning, arguments);
        let output = self.run_as_one_of_several(planning, arguments).await;
        (self.attempt.earlier_writes, self.attempt.may_guess) = (None, false);
        (self.attempt.alone, self.attempt.lets_routines_write) = (is_alone, false);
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
        let program = &planning.program;
        let written = program.bodies().filter_map(Body::writing).map(|own| own.stored.storage());
        let tables = Vec::from_iter(program.sources.iter().copied().chain(written));
        let loads = |executor: &Self| {
            Vec::from_iter(tables.iter().map(|own| executor.session.txn.loaded(own.id).len()))
        };
        let (before, output) = (loads(self), self.run(program, arguments).await?);
        // Neither can be hidden from the statement's own reads and writes.
        if loads(self) != before {
            return Err(Error::unsupported("a function's bulk write to a table that its caller is using"));
        }
        if let Some(draft) = &self.session.transaction.draft {
            for old in tables.iter().filter_map(|own| planning.catalog.table_in(own.id)) {
                if draft
                    .current
                    .table_in(old.id)
                    .is_none_or(|new| (new.id, new.version) != (old.id, old.version))
                {
                    let name = &old.name;
                    return Err(error!(
                        OBJECT_IN_USE,
                        "cannot change \"{name}\" because it is being used by active queries in this session"
                    ));
                }
            }
        }
        self.note_outcome(Some(planning));
        if self.must_keep_serial(planning) {
            self.session.keep_serial(planning.meanings.as_deref()).await?;
        }
        Ok(output)
    }
}
