//! How far a node's loads have come.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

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
    /// Whole files, to or from an archive.
    Copying,
}

#[derive(Clone, Debug, Default)]
pub struct LoadProgress {
    /// Of its table or index.
    pub name: String,
    pub phase: Phase,
    /// Sorted or copied so far.
    pub rows: u64,
    pub rows_merged: u64,
    pub elapsed: Duration,
}

/// Its node lists it for as long as it lives.
pub struct Meter {
    progress: Mutex<LoadProgress>,
    began: Instant,
}

impl Meter {
    /// So many more rows have passed through its present phase.
    pub fn advance(&self, rows: u64) {
        let progress = &mut *self.progress.lock();
        match progress.phase {
            Phase::Sorting | Phase::Copying => progress.rows += rows,
            _ => progress.rows_merged += rows,
        }
    }
}

impl Load {
    pub fn enter(&self, phase: Phase) {
        let mut progress = self.meter.progress.lock();
        progress.phase = phase;
        if phase == Phase::Merging {
            progress.rows_merged = 0;
        }
    }

    pub fn advance(&self, rows: u64) {
        self.meter.advance(rows);
    }
}

impl Storage {
    pub fn show_progress(&self, name: String, phase: Phase) -> Arc<Meter> {
        let progress = Mutex::new(LoadProgress { name, phase, ..LoadProgress::default() });
        let meter = Arc::new(Meter { progress, began: Instant::now() });
        let mut running = self.loads.running.lock();
        running.retain(|other| other.strong_count() > 0);
        running.push(Arc::downgrade(&meter));
        meter
    }

    /// The loads that this node's sessions run.
    pub fn loads(&self) -> Vec<LoadProgress> {
        let all = Vec::from_iter(self.loads.running.lock().iter().filter_map(|meter| meter.upgrade()));
        all.iter()
            .map(|meter| LoadProgress { elapsed: meter.began.elapsed(), ..meter.progress.lock().clone() })
            .collect()
    }
}
