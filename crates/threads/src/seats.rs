//! Gives the two busy threads a core each, while they are busy and their node shares a large machine with others.
//!
//! With queries on every spare core, the kernel stops looking for a free one. It wakes a journal's thread on a core
//! thread's core, and may leave two busy threads together for 20 ms. See journal/long-runs.md.
//!
//! Nodes agree on nothing. The first two cores for each local node are *seats*, a node's id picks its pair, and its
//! lesser threads keep off them all. A node that finds its seats in use leaves them.

use std::time::{Duration, Instant};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::cores::{cores, times_run_and_queued};

const SEATED: [&str; 2] = ["core", "sessions"];
/// These give way to any other thread, so they may run anywhere.
const IDLE_CLASS: [&str; 2] = ["background", "probe"];
const PERIOD: Duration = Duration::from_millis(500);
/// The parts of the time for which both threads must run for the node to take its seats, and to keep them.
const BUSY: [f64; 2] = [0.6, 0.4];
/// A seated thread that is queued for this part of the time has a rival.
const CONTESTED: f64 = 0.35;
/// In periods. The rest after a contest doubles up to this.
const LONGEST_REST: u32 = 128;

/// Does nothing unless there are four cores for each of several nodes, and no quota.
pub fn keep(node: usize, local_nodes: usize) -> std::io::Result<()> {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    if local_nodes > 1 && all.len() >= 4 * local_nodes && all.len() == cores() {
        let layout = Layout { all, place: node % local_nodes, local_nodes };
        std::thread::Builder::new().name("seats".into()).spawn(move || watch(&layout))?;
    }
    Ok(())
}

fn watch(layout: &Layout) {
    let (mut policy, mut busy) = (Policy::default(), Vec::new());
    loop {
        if busy.len() != SEATED.len() {
            busy = threads().filter(|(_, name)| SEATED.contains(&&name[..])).map(|(id, _)| id).collect();
        }
        let was_seated = policy.is_seated;
        policy.observe(&measure(&busy));
        // New threads inherit their parents' cores, so this is repeated. Any thread may have ended meanwhile.
        if crate::knobs::on(7) {
} else if policy.is_seated {
            threads().for_each(|(id, name)| confine(id, layout.cores_of(&name)));
        } else if was_seated {
            (0..2).flat_map(|_| threads()).for_each(|(id, _)| confine(id, &layout.all));
        }
    }
}

/// The parts of the next period for which each thread runs and is queued.
fn measure(threads: &[Pid]) -> Vec<[f64; 2]> {
    let read = |&id| times_run_and_queued(id).unwrap_or_default();
    let (began, before) = (Instant::now(), Vec::from_iter(threads.iter().map(read)));
    std::thread::sleep(PERIOD);
    let part = |after: Duration, before| after.saturating_sub(before).div_duration_f64(began.elapsed());
    let pairs = threads.iter().map(read).zip(before);
    pairs.map(|(after, before)| [0, 1].map(|kind| part(after[kind], before[kind]))).collect()
}

/// This process's, with their names.
fn threads() -> impl Iterator<Item = (Pid, String)> {
    std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(|task| {
        let name = std::fs::read_to_string(task.path().join("comm")).ok()?;
        Some((Pid::from_raw(task.file_name().to_str()?.parse().ok()?)?, name.trim_end().to_owned()))
    })
}

fn confine(thread: Pid, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    let _ = sched_setaffinity(Some(thread), &set);
}

struct Layout {
    all: Vec<usize>,
    place: usize,
    local_nodes: usize,
}

impl Layout {
    fn cores_of(&self, thread: &str) -> &[usize] {
        match SEATED.iter().position(|&name| name == thread) {
            Some(nth) => &self.all[SEATED.len() * self.place + nth..][..1],
            None if IDLE_CLASS.contains(&thread) => &self.all,
            None => &self.all[SEATED.len() * self.local_nodes..],
        }
    }
}

#[derive(Default)]
struct Policy {
    is_seated: bool,
    /// In periods: the length of the last rest, and what is left of it.
    rest: u32,
    resting: u32,
}

impl Policy {
    fn observe(&mut self, threads: &[[f64; 2]]) {
        if self.is_seated && threads.iter().any(|&[_, queued]| queued > CONTESTED) {
            self.rest = (2 * self.rest).clamp(2, LONGEST_REST);
            self.resting = self.rest;
        } else {
            self.rest = self.rest.saturating_sub(self.is_seated.into());
            self.resting = self.resting.saturating_sub(1);
        }
        let busy = threads.iter().filter(|&&[ran, _]| ran > BUSY[usize::from(self.is_seated)]);
        self.is_seated = self.resting == 0 && busy.count() == SEATED.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_idle_class_shares_a_seat() {
        let layout = |place| Layout { all: (10..18).collect(), place, local_nodes: 2 };
        let cores = |thread| [0, 1].map(|place| layout(place).cores_of(thread).to_vec());
        assert_eq!(SEATED.map(cores), [[[10], [12]], [[11], [13]]]);
        assert_eq!(cores("worker"), [[14, 15, 16, 17]; 2]);
        assert_eq!(cores("background")[0].len(), 8);
    }

    /// For how many of 1,000 periods it is seated.
    fn seated(times: impl Fn(bool) -> [[f64; 2]; 2]) -> usize {
        let mut policy = Policy::default();
        let period = |_: &u32| {
            policy.observe(&times(policy.is_seated));
            policy.is_seated
        };
        (0..1000).filter(period).count()
    }

    #[test]
    fn a_node_sits_while_it_is_busy_and_seldom_tries_seats_that_are_in_use() {
        assert_eq!(seated(|_| [[0.9, 0.1]; 2]), 1000);
        assert_eq!(seated(|_| [[0.9, 0.1], [0.2, 0.0]]), 0);
        assert!(seated(|is_seated| [[0.9, 0.0], if is_seated { [0.5, 0.5] } else { [0.9, 0.0] }]) < 16);
    }
}
