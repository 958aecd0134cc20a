//! Segment ids. A store replaces a shard with any later one of its name, so no id may be used twice.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use lg_segment::SegmentId;
use lg_types::{Result, error};

/// Those that one job, load or task has to itself.
pub(crate) struct Ids {
    next: AtomicU64,
    end: u64,
}

impl Ids {
    pub fn new(first: u64, count: u64) -> Ids {
        Ids { next: first.into(), end: first + count }
    }

    /// The first of `count` that follow each other.
    pub fn take(&self, count: u64) -> Result<SegmentId> {
        let first = self.next.fetch_add(count, Relaxed);
        match first + count <= self.end {
            true => Ok(SegmentId(first)),
            false => Err(error!(LIMIT_EXCEEDED, "the statement writes too many segments")
                .with_detail("Divide it into several, or raise segment-kib.")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn none_lies_past_the_end() {
        let ids = Ids::new(10, 3);
        assert_eq!([2, 1, 1].map(|count| ids.take(count).ok().map(|id| id.0)), [Some(10), Some(12), None]);
    }
}
