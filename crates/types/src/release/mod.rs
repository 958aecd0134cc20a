//! Versions, by which a cluster is upgraded while it serves. `docs/changing-formats.md` says how to add one.
//!
//! A version covers all that one program writes and another reads: files, messages, and what they mean. The map names
//! the *active* version, and every node writes only that. A release also speaks the version before its own, so it can
//! run beside the last release, and give way to it again, until `finalize` makes its own version the active one.

pub mod formats;
pub mod names;

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use crate::{Error, error};

pub type Version = u8;

/// This release's own version.
pub const NEWEST: Version = 7;
/// The oldest that it can write. Older data still opens, once every node has stopped.
pub const OLDEST: Version = 6;
/// A made-up next version, which lets tests upgrade before there is a real one. Only [`Release::rehearsal`] speaks it.
pub const REHEARSAL: Version = NEWEST + 1;

const NAME: &str = env!("CARGO_PKG_VERSION");

static IS_REHEARSAL: AtomicBool = AtomicBool::new(false);

/// Has this process play the next release. Only a test build's `main` calls it.
pub fn rehearse() {
    IS_REHEARSAL.store(true, Relaxed);
}

/// For a command that does not speak the cluster's active version, and so may misread its answers.
pub fn refusal(cluster: &str, command: &str) -> Error {
    error!(
        FEATURE_NOT_SUPPORTED,
        "the cluster runs Leasegrid {cluster}, and this command is of {command}: use the cluster's own program"
    )
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    pub name: String,
    pub oldest: Version,
    pub newest: Version,
}

impl Release {
    pub fn own() -> Release {
        match IS_REHEARSAL.load(Relaxed) {
            true => Release::rehearsal(),
            false => Release { name: NAME.into(), oldest: OLDEST, newest: NEWEST },
        }
    }

    /// Plays the next release. It changes one stored format, the tablets' logs, and one of control's messages.
    pub fn rehearsal() -> Release {
        Release { name: format!("{NAME}+rehearsal"), oldest: NEWEST, newest: REHEARSAL }
    }

    pub fn speaks(&self, version: Version) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Fails if this release must leave a cluster whose active version this is.
    pub fn admit(&self, active: Version) -> Result<(), Misfit> {
        if active > self.newest { Err(Misfit::OwnIsOutdated { newest: self.newest, active }) } else { Ok(()) }
    }

    pub fn versions(&self, active: Version) -> Versions {
        Versions { oldest: self.oldest, newest: self.newest, active }
    }
}

/// What a node can speak, and what it knows of its cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Versions {
    pub oldest: Version,
    /// Zero for 0.3.0 and earlier, which could only run beside themselves.
    pub newest: Version,
    /// The latest that it has heard of, or zero.
    pub active: Version,
}

/// Why a node cannot work with another. It displays as words for an operator.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Misfit {
    /// This one can never take part again.
    OwnIsOutdated {
        newest: Version,
        active: Version,
    },
    OtherIsOutdated {
        newest: Version,
        active: Version,
    },
    /// One of the two no longer writes the version that the other must.
    TooFarApart {
        oldest: Version,
    },
    OtherNeedsFullStop,
}

impl Versions {
    pub fn check(self, other: Versions) -> Result<(), Misfit> {
        let (active, oldest) = (self.active.max(other.active), self.oldest.max(other.oldest));
        // Two that know of no active version may yet find one in common.
        let would_differ = active > 0 && active < oldest && self.oldest != other.oldest;
        if other.newest == 0 {
            Err(Misfit::OtherNeedsFullStop)
        } else if active > self.newest {
            Err(Misfit::OwnIsOutdated { newest: self.newest, active })
        } else if active > other.newest {
            Err(Misfit::OtherIsOutdated { newest: other.newest, active })
        } else if would_differ || oldest > self.newest.min(other.newest) {
            Err(Misfit::TooFarApart { oldest })
        } else {
            Ok(())
        }
    }
}

impl fmt::Display for Misfit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Misfit::OwnIsOutdated { newest, active } => write!(
                f,
                "the cluster is finalized at version {active}, and this program speaks only up to {newest}: \
                 start the newer release"
            ),
            Misfit::OtherIsOutdated { newest, active } => write!(
                f,
                "it speaks only up to version {newest}, and the cluster is finalized at {active}: start it on the newer release"
            ),
            Misfit::TooFarApart { oldest } => write!(
                f,
                "one of the two releases needs version {oldest} to be active: upgrade one release at a time, and `finalize` each"
            ),
            Misfit::OtherNeedsFullStop => f.write_str(
                "it runs release 0.3.0 or earlier, which cannot run beside a later one: stop every node, and then start \
                 them all on the new release",
            ),
        }
    }
}

impl std::error::Error for Misfit {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_nodes_fit_only_if_both_can_write_the_active_version() {
        let node = |oldest, newest, active| Versions { oldest, newest, active };
        let fitting = [
            (node(4, 4, 4), node(4, 5, 4)),
            (node(4, 5, 4), node(4, 5, 5)),
            // An empty disk, and an old one, while the upgrade after next is under way.
            (node(4, 5, 0), node(5, 6, 5)),
            (node(4, 5, 4), node(5, 6, 5)),
            (node(4, 5, 0), node(5, 6, 0)),
            // A full stop may skip releases.
            (node(6, 7, 4), node(6, 7, 4)),
        ];
        for (one, other) in fitting {
            assert_eq!((one.check(other), other.check(one)), (Ok(()), Ok(())), "{one:?}, {other:?}");
        }
        let (old, finalized) = (node(4, 4, 4), node(4, 5, 5));
        assert_eq!(old.check(finalized), Err(Misfit::OwnIsOutdated { newest: 4, active: 5 }));
        assert_eq!(finalized.check(old), Err(Misfit::OtherIsOutdated { newest: 4, active: 5 }));
        assert_eq!(node(4, 5, 4).check(node(5, 6, 0)), Err(Misfit::TooFarApart { oldest: 5 }));
        assert_eq!(node(4, 4, 0).check(node(5, 6, 0)), Err(Misfit::TooFarApart { oldest: 5 }));
        assert_eq!(old.check(node(4, 0, 0)), Err(Misfit::OtherNeedsFullStop));
    }
}
