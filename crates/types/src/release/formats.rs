//! Every stored format, with the versions that changed it. `docs/formats.md` describes them.
//!
//! Only `copies/map` is missing: it is marked with the active version itself, which turns older programs away.

use super::{NEWEST, OLDEST, REHEARSAL, Version};

pub const ARCHIVE: Format = Format(&[4]);
pub const ARCHIVE_ROUND: Format = Format(&[4, 6]);
pub const BACKUP: Format = Format(&[1, 2, 3, 4, 5]);
pub const CATALOG: Format = Format(&[1, 2, 3, 4]);
pub const CATALOG_COPY: Format = Format(&[1]);
pub const CLUSTER_TOML: Format = Format(&[1]);
pub const CONTROL_JOURNAL: Format = Format(&[1, 2, 3, 4]);
pub const JOURNAL_ORIGIN: Format = Format(&[1]);
pub const NODE_TOML: Format = Format(&[1]);
pub const ROW: Format = Format(&[1]);
pub const SEGMENT_INDEX: Format = Format(&[1, 2, 4]);
pub const SEGMENT_SECTION: Format = Format(&[1]);
pub const SHARD_JOURNAL: Format = Format(&[1, 2, 4]);
pub const TABLET_LOG: Format = Format(&[1, 2, 3, 4, 5, 6, 7, REHEARSAL]);
pub const TIME: Format = Format(&[1]);

/// A file or record is marked with the version that last changed its format. These are in rising order.
#[derive(Clone, Copy)]
pub struct Format(&'static [Version]);

impl Format {
    /// Which to write while `active` is the cluster's active version.
    pub const fn at(self, active: Version) -> Version {
        let mut index = self.0.len() - 1;
        while self.0[index] > active {
            index -= 1;
        }
        self.0[index]
    }

    /// For a constant. It stops compiling once the format has to wait for `finalize`, and so needs [`Format::at`].
    pub const fn fixed(self) -> Version {
        assert!(self.at(OLDEST) == self.at(NEWEST), "this format depends on the active version");
        self.at(NEWEST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_format_is_written_as_it_was_at_the_active_version() {
        assert_eq!([3, 4, 5, 6, 7].map(|active| Format(&[1, 3, 5, 6]).at(active)), [3, 3, 5, 6, 6]);
    }
}
