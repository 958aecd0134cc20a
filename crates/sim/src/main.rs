//! Runs a whole cluster in one thread, under faults that a seed chooses, and checks every promise.
//!
//! The nodes run the production code. Only the network, the disks, the clocks and the entropy are
//! simulated, so a seed replays exactly. `docs/simulator.md` says how to use it.
//!
//! - `world` gives each `node` a runtime of its own, and steps them together.
//! - `workload` runs clients against a `table` of registers, and records their `history`.
//! - `faults` and `membership` break things; `run` then heals them and demands progress.
//! - An `ordeal` is one lasting trouble instead, under which clients must still be served. An `upgrade` joins the faults.
//! - `log_alone` runs one log without the rest, so that more disks can fail than a cluster survives.
//! - `check` judges the history, one promise to a file, and `clocks` the cluster's time.

mod campaign;
mod check;
mod clocks;
mod entropy;
mod faults;
#[path = "../../log/tests/harness/mod.rs"]
mod harness;
mod history;
mod log_alone;
mod membership;
#[path = "../../log/tests/harness/memory.rs"]
mod memory;
mod node;
mod ordeal;
mod placement;
mod run;
mod slow_node;
mod table;
mod trace;
mod upgrade;
mod workload;
mod world;
mod zones;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs whole clusters under faults, and checks every promise.
#[derive(Parser)]
enum Command {
    /// Runs one seed.
    Seed(Box<Seed>),
    /// Runs many seeds, and lists those that fail.
    Run(campaign::Campaign),
}

#[derive(Clone, Copy, clap::Args)]
struct Mode {
    /// One lasting trouble in place of the mixed faults, or an upgrade among them.
    #[arg(long)]
    ordeal: Option<ordeal::Ordeal>,
    /// Only one log and its stores, under worse faults.
    #[arg(long, conflicts_with = "ordeal")]
    log_alone: bool,
    /// The nodes stand in zones, and whole zones fail too.
    #[arg(long)]
    zones: bool,
}

#[derive(clap::Args)]
struct Seed {
    seed: u64,
    #[command(flatten)]
    mode: Mode,
    /// Prints what happens, by a filter such as `info` or `info,lg_sim=debug`.
    #[arg(long, value_name = "FILTER")]
    log: Option<tracing_subscriber::filter::Targets>,
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::Seed(options) => {
            let Seed { seed, mode: Mode { ordeal, log_alone, zones }, log } = *options;
            entropy::seed(seed);
            trace::install(log);
            let run =
                move || if log_alone { log_alone::run(seed, zones) } else { run::run(seed, ordeal, zones) };
            // The standard library has already keyed this thread's hash maps.
            let report = std::thread::spawn(run).join().expect("the simulator itself ran");
            println!("{report}");
            report.violations.is_empty()
        }
        Command::Run(campaign) => campaign.run(),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
