//! How far a node's loads have come.

use std::time::Duration;

use super::Load;
use crate::Storage;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Phase {
    #[default]
    Sorting,
    Merging,
    Checking,
    /// For its transaction to end.
    Waiting,
    Committing,
}

#[derive(Clone, Debug, Default)]
pub struct LoadProgress {
    /// Of its table or index.
    pub name: String,
    pub phase: Phase,
    /// Sorted so far.
    pub rows: u64,
    pub rows_merged: u64,
    pub elapsed: Duration,
}

impl Load {
    pub fn enter(&self, phase: Phase) {
        let mut progress = self.progress.lock();
        progress.phase = phase;
        if phase == Phase::Merging {
            progress.rows_merged = 0;
        }
    }

    /// So many more rows have passed through its present phase.
    pub fn advance(&self, rows: u64) {
        let progress = &mut *self.progress.lock();
        *(if progress.phase == Phase::Sorting { &mut progress.rows } else { &mut progress.rows_merged }) +=
            rows;
    }
}

impl Storage {
    /// The loads that this node's sessions run.
    pub fn loads(&self) -> Vec<LoadProgress> {
        let all = Vec::from_iter(self.loads.running.lock().iter().filter_map(|load| load.upgrade()));
        all.iter()
            .map(|load| LoadProgress { elapsed: load.began.elapsed(), ..load.progress.lock().clone() })
            .collect()
    }
}
