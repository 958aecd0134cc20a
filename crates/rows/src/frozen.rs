//! One snapshot of a tablet as rows of their own. Once flushed, they need no memtable and no history.

use std::sync::Arc;

use lg_types::{Result, Timestamp};

use crate::job::Work;
use crate::rows::Generation;
use crate::{Job, Rows};

impl Rows {
    /// The snapshot `at`, which shares this tablet's memtables and segments.
    /// Every write at or below `at` must have been applied, and no more may come.
    pub fn freeze(&self, at: Timestamp) -> Result<Rows> {
        let state = self.state_at(at)?;
        let mut frozen =
            Rows::open(self.storage.clone(), self.table, self.range.clone(), state.manifest.clone());
        let shared = self.memtables_at(state, at).map(|own| Generation { number: 0, ..own.clone() });
        frozen.memtables = shared.chain([frozen.new_generation(1)]).collect();
        frozen.layout = self.layout.clone();
        Ok(frozen.frozen_at(at))
    }

    /// Rows that are read only at `at`, and whose flush leaves out later versions.
    pub fn frozen_at(mut self, at: Timestamp) -> Rows {
        (self.until, self.inherited_at) = (at, None);
        self.states[0].manifest.history = None;
        self
    }

    /// One job that flushes all these snapshots of a tablet, which come oldest first. Where it can, it writes only what
    /// one adds to an earlier one, so many cost little more than a few. See [`crate::Edit::per_snapshot`].
    pub fn flush_frozen<'a>(all: impl Iterator<Item = &'a mut Rows>) -> Option<Job> {
        let (mut flushes, mut taken, mut root) = (Vec::new(), Vec::<&mut Rows>::new(), 0);
        for rows in all {
            let Some(flush) = rows.start_flush() else { continue };
            // As in a Fenwick tree, so that a snapshot's runs and a version's copies both stay logarithmic.
            let nth = taken.len() - root;
            let base = nth.checked_sub(1).map(|before| root + (nth & before));
            let base = base.filter(|&base| rows.extends(taken[base]));
            if base.is_none() {
                root = taken.len();
            }
            flushes.push((flush, base));
            taken.push(rows);
        }
        let job = taken.first()?.job(Work::Freeze(flushes));
        taken.into_iter().for_each(|rows| rows.flushing = Arc::downgrade(&job.claim));
        Some(job)
    }

    /// Whether this is the unflushed snapshot `earlier`, with only later writes on top.
    fn extends(&self, earlier: &Rows) -> bool {
        let seen = |rows: &Rows| {
            let memtables = rows.memtables_at(rows.current(), earlier.until).map(|own| own.memtable.id);
            (rows.current().manifest.revision, Vec::from_iter(memtables))
        };
        earlier.until < self.until && seen(self) == seen(earlier)
    }

    /// Whether its segments hold all its rows.
    pub fn is_flushed(&self) -> bool {
        self.memtables_from(self.current().unflushed).all(|generation| generation.writes == 0)
    }

    /// Whether a flush now would leave a manifest that cannot answer `at`.
    pub fn has_unflushed_after(&self, at: Timestamp) -> bool {
        self.memtables_from(self.current().unflushed).any(|generation| generation.newest > at)
    }

    /// Lets go of the segments that it does not share with its tablet's `live` rows.
    pub fn release(self, live: &Rows) {
        self.release_replaced(std::slice::from_ref(self.current()), live.current());
    }
}
