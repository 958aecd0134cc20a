//! A statement or background task costs what it touches, however many files, tablets or nodes the cluster has.
//!
//! Each form runs in a small cluster, in one with ten times the files and tablets, and in one that also has ten times
//! the nodes. Each cluster has one thread and a simulated clock, so a busy machine changes no count.

mod cluster;
mod forms;
#[path = "../in_process/mod.rs"]
mod in_process;
mod rounds;
mod subscriber;
mod tasks;

use std::collections::BTreeMap;
use std::thread;

use regex::Regex;

use crate::cluster::{Cluster, Cost, Size};

const SMALL: Size = Size { scale: 1, nodes: 6 };
const LARGE: Size = Size { scale: 10, nodes: 6 };
const WIDE: Size = Size { scale: 10, nodes: 60 };

/// A cost that is in proportion to the cluster grows nearly tenfold. A few rows that shared a tablet or a node, and
/// no longer do, make it grow too. Between these two bounds, a form may be a known exception or not.
const GROWS: f64 = 2.5;
const STAYS: f64 = 1.5;

/// What one cluster has counted.
struct Counts {
    tablets: usize,
    files: usize,
    costs: BTreeMap<String, Cost>,
}

/// Forms that break the rule today, for one cause.
struct Exception {
    issue: &'static str,
    pattern: Regex,
}

fn exceptions() -> Vec<Exception> {
    let (mut issue, mut all) = ("", Vec::new());
    for line in
        include_str!("exceptions.txt").lines().filter(|line| !line.is_empty() && !line.starts_with('#'))
    {
        match line.strip_prefix("    ") {
            Some(pattern) => {
                all.push(Exception { issue, pattern: Regex::new(&format!("^({pattern})$")).unwrap() })
            }
            None => issue = line,
        }
    }
    all
}

/// `FORMS` is a regular expression for the names of those to run. The tasks and replication run together, as `task`.
fn is_chosen(name: &str) -> bool {
    std::env::var("FORMS").map_or(true, |chosen| Regex::new(&chosen).unwrap().is_match(name))
}

async fn count(size: Size) -> Counts {
    let mut cluster = Cluster::start(size).await;
    let (tablets, files, mut forms) = (cluster.tablets(), cluster.files().await, forms::all());
    forms.retain(|form| is_chosen(&form.name) && !(size == WIDE && form.asks_every_node));
    let (drained, forms): (Vec<_>, Vec<_>) =
        forms.into_iter().partition(|form| form.name.ends_with("drained queue"));
    let mut costs = cluster.costs_of(&forms).await;
    // Only now, or its tablets might have merged.
    cluster.run(&forms::drain(size.scale)).await;
    costs.extend(cluster.costs_of(&drained).await);
    let mut costs = BTreeMap::from_iter(forms.into_iter().chain(drained).map(|form| form.name).zip(costs));
    if size != WIDE && is_chosen("task") {
        costs.extend(tasks::costs(&mut cluster).await);
    }
    Counts { tablets, files, costs }
}

/// Prints each form's costs. Returns how much each has grown, under its name and `by`.
fn compare(by: &str, before: &Counts, after: &Counts) -> Vec<(String, f64, String)> {
    let compare = |(name, after): (&String, &Cost)| {
        let (name, before) = (format!("{by}: {name}"), &before.costs[name]);
        assert_eq!(before.rows, after.rows, "{name} must touch as many rows at each size");
        let growth = after.growth_since(before);
        let line = format!("{name}: {growth:.1} times, from {before} to {after}");
        println!("{line}");
        (name, growth, line)
    };
    after.costs.iter().map(compare).collect()
}

fn on_simulated_clock<T: Send + 'static>(
    work: impl AsyncFnOnce() -> T + Send + 'static,
) -> thread::JoinHandle<T> {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build();
    thread::Builder::new().stack_size(64 << 20).spawn(move || runtime().unwrap().block_on(work())).unwrap()
}

#[test]
fn costs_do_not_grow_with_the_cluster() {
    let start = |size| on_simulated_clock(async move || count(size).await);
    let [small, large, wide] = [SMALL, LARGE, WIDE].map(start).map(|run| run.join().unwrap());
    println!("{:?} tablets and files", [&small, &large, &wide].map(|counts| (counts.tablets, counts.files)));
    assert!(large.tablets >= 8 * small.tablets && large.files >= 8 * small.files, "the sizes are too close");

    let (exceptions, mut faults) = (exceptions(), Vec::new());
    let forms = [compare("tablets", &small, &large), compare("nodes", &large, &wide)].concat();
    for (name, growth, line) in &forms {
        match exceptions.iter().find(|known| known.pattern.is_match(name)) {
            None if *growth > GROWS => faults.push(format!("GROWS {line}")),
            Some(known) if *growth < STAYS => faults.push(format!("NO LONGER {} {line}", known.issue)),
            _ => {}
        }
    }
    for Exception { issue, pattern } in &exceptions {
        let is_used = forms.iter().any(|(name, ..)| pattern.is_match(name)) || std::env::var("FORMS").is_ok();
        faults.extend((!is_used).then(|| format!("no form is named {pattern}")));
        let is_told = include_str!("../../../../docs/known-issues.md").contains(&format!("`{issue}`"));
        faults.extend((!is_told).then(|| format!("docs/known-issues.md lacks {issue}")));
    }
    assert!(faults.is_empty(), "these differ from tests/size/exceptions.txt:\n{}", faults.join("\n"));
}
