//! Runs a query that is nothing but a shortcut, for the express lane: with no pipeline around it.

use lg_types::{Result, shrunk};

use super::{Arguments, Count, Output, Values};
use crate::driver::Executor;
use crate::heavy::LIGHT_ROWS;
use crate::program::Program;

/// What a shortcut came to. Without rows, the engine had better run the query.
pub struct Outcome(pub Option<Vec<Values>>);

impl Executor<'_> {
    /// For a program that [has that form](Program::only_query). The general path goes on with all but a short result.
    pub async fn run_small_query(&mut self, program: &Program, arguments: &Arguments) -> Result<Output> {
        let (began, execution) = (self.start_reads(program), self.execution(arguments));
        let bypass = program.only_query().and_then(|part| self.bypass(part, &execution));
        if let Some(whole) = bypass.as_ref().and_then(|bypass| bypass.whole.as_ref()) {
            self.session.txn.note_further_reads();
            let found = self.try_shortcut(whole, &execution).await?;
            began.into_iter().for_each(|began| self.session.note_reads(program, began));
            match found {
                Some(rows) if rows.len() <= shrunk(LIGHT_ROWS, 1) => {
                    self.confirm_meanings().await?;
                    return Ok(Output::rows("SELECT", Count::Returned, rows));
                }
                found => self.attempt.shortcut = Some(Outcome(found)),
            }
        }
        Box::pin(self.run(program, arguments)).await
    }
}
