//! Load generators and their answer checkers. They use only SQL, as any client would.

pub mod main_job;

use clap::Subcommand;
use lg_types::say;

#[derive(Debug, Subcommand)]
pub enum Workload {
    /// Leased updates under analyst load, with every answer checked.
    MainJob(main_job::Options),
}

impl Workload {
    /// Prints the report, and fails if any answer was wrong or a healthy lease was lost.
    pub async fn run(self) -> anyhow::Result<()> {
        let Workload::MainJob(options) = self;
        if let Some(lead) = &options.assist {
            return main_job::assist(&options, lead).await;
        }
        let report = main_job::run(&options).await?;
        match options.json {
            true => say(serde_json::to_string(&report)?)?,
            false => say(report.to_string().trim_end())?,
        }
        report.verdict()
    }
}
