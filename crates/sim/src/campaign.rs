//! Many seeds, each in a process of its own. So no seed depends on another, and a seed that hangs or
//! overflows its stack fails alone.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use clap::ValueEnum;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::Mode;

/// A seed takes a fraction of a second. One that takes this many has a task that never yields.
const CPU_SECONDS: u64 = 60;

#[derive(clap::Args)]
pub struct Campaign {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 1000)]
    count: u64,
    #[command(flatten)]
    mode: Mode,
    /// How many run at once. The default is one for each core.
    #[arg(long)]
    jobs: Option<std::num::NonZeroUsize>,
    /// Start no more seeds after this many have failed.
    #[arg(long, default_value_t = u64::MAX, hide_default_value = true)]
    max_failures: u64,
}

impl Campaign {
    /// Returns whether every seed passed.
    pub fn run(&self) -> bool {
        let (start, next, failed) = (Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
        let totals = Mutex::new(BTreeMap::<String, u64>::new());
        let work = || {
            while failed.load(Relaxed) < self.max_failures
                && let index = next.fetch_add(1, Relaxed)
                && index < self.count
            {
                let seed = self.first.wrapping_add(index);
                let Output { status, stdout, stderr } = run_seed(seed, self.mode);
                let output = String::from_utf8_lossy(&stdout);
                let (summary, violations): (Vec<_>, Vec<_>) =
                    output.lines().partition(|line| line.starts_with("history "));
                let counts =
                    summary.iter().flat_map(|line| line.split(' ')).filter_map(|word| word.split_once('='));
                for (name, count) in counts.chain([("seeds", "1")]) {
                    *totals.lock().entry(name.to_owned()).or_default() += count.parse().unwrap_or(0);
                }
                if !status.success() {
                    failed.fetch_add(1, Relaxed);
                    let crash = || format!("crash: {status}: {}", String::from_utf8_lossy(&stderr).trim());
                    println!(
                        "seed {seed}: {}",
                        if violations.is_empty() { crash() } else { violations.join(" | ") }
                    );
                }
            }
        };
        let jobs = self.jobs.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
        std::thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
        let totals: String =
            totals.into_inner().iter().map(|(name, total)| format!(" {name}={total}")).collect();
        println!("{} failed, in {:.0?}:{totals}", failed.load(Relaxed), start.elapsed());
        failed.into_inner() == 0
    }
}

fn run_seed(seed: u64, Mode { ordeal, log_alone, zones }: Mode) -> Output {
    let mut command = Command::new(std::env::current_exe().expect("this program has a path"));
    let limit = Rlimit { current: Some(CPU_SECONDS), maximum: Some(CPU_SECONDS) };
    // SAFETY: the closure makes one system call, and neither locks nor allocates.
    unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Cpu, limit)?)) };
    let ordeal =
        ordeal.and_then(|ordeal| Some(format!("--ordeal={}", ordeal.to_possible_value()?.get_name())));
    command.args(["seed", &seed.to_string()]).args(ordeal).args(log_alone.then_some("--log-alone"));
    command.args(zones.then_some("--zones"));
    command.output().expect("this program can run itself")
}
