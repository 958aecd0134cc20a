//! What a descriptor tells of a file's values, so that a scan can pass the file over unopened (journal/format-6.md).

use std::sync::Arc;

use lg_types::release::Version;
use lg_value::{Layout, Type};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::format::Bounds;
use crate::{ColumnBounds, File};

/// Every checkpoint repeats them.
const MOST_COLUMNS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// A column that is not listed may have any value. One that is all NULL has its least above its greatest.
    pub bounds: Box<[ColumnBounds]>,
}

impl Summary {
    /// The first version that can read a descriptor with one.
    pub const SINCE: Version = 6;

    /// Times come first, since they are the likeliest to follow the key.
    pub(crate) fn new(layout: &Layout, blocks: &Bounds) -> Summary {
        let of_kind = |is_kind: fn(&Type) -> bool| {
            (0..layout.columns.len()).filter(move |&column| is_kind(&layout.columns[column].ty))
        };
        let times = of_kind(|ty| matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz));
        let bounds = times.chain(of_kind(Type::is_integer)).filter_map(|column| blocks.of_column(column));
        Summary { bounds: bounds.take(MOST_COLUMNS).collect() }
    }

    pub fn of_column(&self, column: usize) -> Option<&ColumnBounds> {
        self.bounds.iter().find(|own| own.column == column)
    }

    /// Whether a row may be inside all of `wanted`.
    pub fn admits(&self, wanted: &[ColumnBounds]) -> bool {
        wanted.iter().all(|wanted| {
            self.of_column(wanted.column).is_none_or(|own| own.min.max(wanted.min) <= own.max.min(wanted.max))
        })
    }

    /// One that holds for the rows of both.
    pub fn union(self, other: &Summary) -> Summary {
        let mut bounds = self.bounds.into_vec();
        bounds.retain_mut(|own| {
            let Some(other) = other.of_column(own.column) else { return false };
            (own.min, own.max) = (own.min.min(other.min), own.max.max(other.max));
            true
        });
        Summary { bounds: bounds.into() }
    }
}

/// A segment's files, for `#[serde(with)]`. Their list is never empty, so an empty one announces a second, with summaries.
pub(crate) fn serialize<S: Serializer>(files: &Arc<[File]>, serializer: S) -> Result<S::Ok, S::Error> {
    if files.iter().all(|file| file.summary.bounds.is_empty()) {
        return files.serialize(serializer);
    }
    let summarised = Vec::from_iter(files.iter().map(|file| (file, &file.summary)));
    (&files[..0], summarised).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[File]>, D::Error> {
    struct Lists;

    impl<'de> Visitor<'de> for Lists {
        type Value = Arc<[File]>;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("a segment's files")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut lists: A) -> Result<Arc<[File]>, A::Error> {
            let mut files: Vec<File> = lists.next_element()?.unwrap_or_default();
            if files.is_empty() {
                let summarised: Vec<(File, Summary)> = lists.next_element()?.unwrap_or_default();
                files.extend(summarised.into_iter().map(|(file, summary)| File { summary, ..file }));
            }
            if files.is_empty() { Err(Error::invalid_length(0, &self)) } else { Ok(files.into()) }
        }
    }

    deserializer.deserialize_tuple(2, Lists)
}
