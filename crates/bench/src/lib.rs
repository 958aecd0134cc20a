//! Load generators and their answer checkers. They use only SQL, as any client would.

mod closed_loop;
pub mod main_job;
mod orders;
mod owners;
mod tpcc;

use clap::Subcommand;
use lg_types::say;

#[derive(Debug, Subcommand)]
pub enum Workload {
    /// Leased updates under analyst load, with every answer checked.
    MainJob(main_job::Options),
    /// An order service's other work: serial keys, indexes, small joins and a queue.
    Orders(orders::Options),
    /// The five transactions of TPC-C without think time, and its checks of consistency.
    Tpcc(tpcc::Options),
}

impl Workload {
    /// Prints the report, and fails if any answer was wrong or a healthy lease was lost.
    pub async fn run(self) -> anyhow::Result<()> {
        let options = match self {
            Workload::MainJob(options) => options,
            Workload::Orders(options) => return closed_loop::on_own_threads(orders::run(options)).await,
            Workload::Tpcc(options) => return closed_loop::on_own_threads(tpcc::run(options)).await,
        };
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
