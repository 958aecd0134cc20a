//! Telling whether one map descends from another.
//!
//! Versions alone cannot: a cold start from old disks would count the same numbers again. So each cold start begins
//! an [`Era`] with a random id. Every node saves the [`Mark`] of the latest map that it has seen, and takes no map
//! whose history lacks it. That is why a store may delete what its map no longer names.

use lg_types::cluster::{ClusterMap, Era};
use serde::{Deserialize, Serialize};

/// A node that was away for more cold starts than this is not checked.
const ERAS_KEPT: usize = 64;
/// Once an operator has given up some changes, versions go on from a multiple of this.
pub const LEAP: u64 = 1 << 32;

/// Names one map, of all that any history may have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub version: u64,
    era: Option<u64>,
}

/// The maps that led to one map.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub version: u64,
    pub eras: Vec<Era>,
}

impl Mark {
    pub fn of(map: &ClusterMap) -> Mark {
        Mark { version: map.version, era: map.eras.last().map(|era| era.id) }
    }

    pub fn has_era_of(self, other: Mark) -> bool {
        self.era == other.era
    }
}

impl History {
    pub fn of(map: &ClusterMap) -> History {
        History { version: map.version, eras: map.eras.clone() }
    }

    pub fn includes(&self, mark: Mark) -> bool {
        let era = self.eras.iter().rfind(|era| era.after < mark.version);
        mark.version <= self.version && era.is_none_or(|era| Some(era.id) == mark.era)
    }

    /// An era that leaps disowns those before it, so that every node takes its maps.
    pub fn begin(&mut self, era: Era) {
        let kept = if era.after == self.version { ERAS_KEPT - 1 } else { 0 };
        self.eras.drain(..self.eras.len().saturating_sub(kept));
        self.eras.push(era);
        self.version = era.after;
    }
}

/// A version above all of a history that has been given up, and of which some node saw version `abandoned`.
pub fn past(abandoned: u64) -> u64 {
    (abandoned + 1).next_multiple_of(LEAP)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grown(history: &History, id: u64, after: u64, version: u64) -> (History, Mark) {
        let mut history = History { version: history.version.min(after), ..history.clone() };
        history.begin(Era { id, after });
        (History { version, ..history }, Mark { version, era: Some(id) })
    }

    #[test]
    fn a_history_that_began_again_from_an_old_map_never_includes_what_it_lost() {
        let (first, seen) = grown(&History::default(), 1, 0, 50);
        assert!(first.includes(seen) && first.includes(Mark::default()));
        assert!(grown(&first, 2, 50, 90).0.includes(seen));
        assert!(!grown(&first, 2, 30, 40).0.includes(seen));
        assert!(!grown(&first, 2, 30, 90).0.includes(seen));
        assert!(grown(&first, 2, past(50), past(50) + 1).0.includes(seen));
    }
}
