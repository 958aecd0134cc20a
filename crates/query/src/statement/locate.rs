//! Finds a scan's data by tablets. Only a scan of few files has their parts from the start.

use futures::future::try_join_all;
use lg_rows::{ColumnBounds, ScanOptions, ScanPart, Stretch};
use lg_types::{KeyRange, Result, shrunk};

use super::Statement;
use crate::optimize::bounds;
use crate::plan::Scan;

/// A statement's scans share this many, within [`FILES_OF_SCAN`]. Each takes its gateway a kilobyte or two.
const FILES_AT_ONCE: usize = 16_384;
const FILES_OF_SCAN: [usize; 2] = [1024, 4096];
/// A list of many ranges reads few files in each.
const FILES_OF_RANGE: usize = 64;

/// A scan, and where its rows are.
pub struct Located {
    /// Among the statement's tables.
    pub table: usize,
    pub options: ScanOptions,
    /// In key order.
    pub stretches: Vec<Stretch>,
}

impl Located {
    /// Those that it will read.
    pub fn rows(&self) -> u64 {
        self.stretches.iter().map(|stretch| stretch.size.rows).sum::<u64>()
            + self.options.overlay.len() as u64
    }

    pub fn skipped_rows(&self) -> u64 {
        self.stretches.iter().map(|stretch| stretch.skipped_rows).sum()
    }

    /// Those that are planned, but for the ones that can give no row.
    pub fn parts(&self) -> impl Iterator<Item = &ScanPart> {
        let all = self.stretches.iter().flat_map(|stretch| &stretch.parts);
        all.filter(|part| part.may_have_rows(&self.options))
    }

    pub fn is_planned(&self) -> bool {
        self.stretches.iter().all(Stretch::is_planned)
    }
}

impl Statement {
    /// Only as far as one round of questions goes. `scans` is how many the statement locates at once.
    pub(super) async fn survey(&self, scan: &Scan, scans: usize) -> Result<Located> {
        let (table, bounds) = (&self.part.common.tables[scan.table], bounds::column_bounds(scan));
        let files = (files_of_scan(scans) / scan.ranges.len().max(1)).max(shrunk(FILES_OF_RANGE, 1));
        let surveys = scan.ranges.iter().map(|range| self.snapshot.survey(table, range, &bounds, files));
        let stretches = try_join_all(surveys).await?.into_iter().flatten().collect();
        let overlay = scan.ranges.iter().flat_map(|range| self.snapshot.unsaved_writes(table.id, range));
        let options = ScanOptions {
            layout: table.layout(),
            columns: scan.columns.iter().map(|(_, position)| *position).collect(),
            bounds,
            overlay: overlay.collect(),
            ordered: false,
        };
        lg_memory::check()?;
        Ok(Located { table: scan.table, options, stretches })
    }

    /// The same, and then plans the rest if that is little, as when a range of time lies in a few of many tablets.
    pub(super) async fn locate(&self, scan: &Scan, scans: usize) -> Result<Located> {
        let mut located = self.survey(scan, scans).await?;
        let Located { table, options, stretches } = &mut located;
        let unplanned = Vec::from_iter(stretches.iter_mut().filter(|stretch| !stretch.is_planned()));
        if unplanned.iter().map(|stretch| stretch.size.files).sum::<usize>() <= files_of_scan(scans) {
            let plans =
                unplanned.iter().map(|stretch| self.plan_scan(*table, &stretch.range, &options.bounds));
            let plans = try_join_all(Vec::from_iter(plans)).await?;
            unplanned.into_iter().zip(plans).for_each(|(stretch, parts)| stretch.parts = parts);
        }
        Ok(located)
    }

    /// For a range that has been surveyed.
    pub async fn plan_scan(
        &self,
        table: usize,
        range: &KeyRange,
        bounds: &[ColumnBounds],
    ) -> Result<Vec<ScanPart>> {
        self.snapshot.plan_scan(&self.part.common.tables[table], range, bounds).await
    }
}

fn files_of_scan(scans: usize) -> usize {
    shrunk((FILES_AT_ONCE / scans).clamp(FILES_OF_SCAN[0], FILES_OF_SCAN[1]), 1)
}
