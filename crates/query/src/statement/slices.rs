//! Cuts a long export into slices of keys, which run in turn. A fault then repeats one slice, and only that one's
//! rows need receipts.

use futures::{StreamExt, TryStreamExt, stream};
use lg_types::{Key, KeyRange, Result};

use super::Statement;
use crate::optimize::bounds;
use crate::plan::{Op, Plan, Rooted, Scan};

/// After a slice in which few rows passed, the next reads up to this many times as much.
const MOST_GROWTH: u64 = 8;
const TABLETS_AT_ONCE: usize = 4;

pub struct Slices {
    /// With the ranges that no slice has had yet.
    scan: Scan,
    /// How many rows a slice should give.
    target: u64,
    /// How many the last one was to read.
    stored: u64,
}

impl Slices {
    /// `None` unless each row of the result comes from one stored row of one scan.
    pub fn of(plan: &Plan, target: usize) -> Option<Slices> {
        match &plan.op {
            Op::Scan(scan) => {
                Some(Slices { scan: scan.clone(), target: target as u64, stored: target as u64 })
            }
            Op::Filter(_) | Op::Compute(_) | Op::Expand { .. } => Slices::of(&plan.inputs[0], target),
            _ => None,
        }
    }

    pub fn are_done(&self) -> bool {
        self.scan.ranges.is_empty()
    }

    /// Points `root` at the next slice. The last one gave so many rows.
    pub async fn advance(&mut self, statement: &Statement, root: &mut Rooted, given: u64) -> Result<()> {
        let wanted = self.stored.saturating_mul(self.target) / given.max(self.target / MOST_GROWTH).max(1);
        let (end, ranges) = (self.end_after(statement, wanted).await?, std::mem::take(&mut self.scan.ranges));
        let within =
            |part: KeyRange| Vec::from_iter(ranges.iter().filter_map(|range| range.intersect(&part)));
        let slice = within(KeyRange { start: Key::default(), end: end.clone() });
        self.scan.ranges = end.map_or_else(Vec::new, |start| within(KeyRange { start, end: None }));
        root.plan.each_node(&mut |node| {
            if let Op::Scan(scan) = &mut node.op {
                scan.ranges = slice.clone();
            }
        });
        Ok(())
    }

    /// The end of the first part at which so many rows have been read.
    async fn end_after(&mut self, statement: &Statement, wanted: u64) -> Result<Option<Key>> {
        let (map, scan, bounds) =
            (statement.engine.control.map(), &self.scan, &bounds::column_bounds(&self.scan));
        let table = statement.part.common.tables[scan.table].id;
        let mut pieces = Vec::new();
        for range in &scan.ranges {
            pieces.extend(map.tablets_in(table, range).filter_map(|tablet| tablet.range.intersect(range)));
        }
        let plan = |piece: KeyRange| async move { statement.plan_scan(scan.table, &piece, bounds).await };
        let mut plans = stream::iter(pieces).map(plan).buffered(TABLETS_AT_ONCE);
        self.stored = 0;
        while let Some(parts) = plans.try_next().await? {
            for part in parts {
                self.stored += part.rows;
                if self.stored >= wanted.max(1) {
                    return Ok(part.range.end);
                }
            }
        }
        Ok(None)
    }
}
