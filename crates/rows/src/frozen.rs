//! One snapshot of a tablet as rows of their own. Once flushed, they need no memtable and no history.

use lg_types::{Result, Timestamp};

use crate::Rows;
use crate::rows::Generation;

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
        self
    }

    /// Whether its segments hold all its rows.
    pub fn is_flushed(&self) -> bool {
        self.memtables_from(self.current().unflushed).all(|generation| generation.writes == 0)
    }

    /// Whether a flush now would leave a manifest that cannot answer `at`.
    pub fn has_unflushed_after(&self, at: Timestamp) -> bool {
        self.memtables_from(self.current().unflushed).any(|generation| generation.newest > at)
    }

    /// Tells the stores that its segments may be unused now.
    pub fn release(self) {
        self.storage.segments.release(self.current().manifest.segments().map(AsRef::as_ref));
    }
}
