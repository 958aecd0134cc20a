//! Which of a tablet's files a scan must read, and their totals (journal/scans-by-tablets.md).

use std::sync::{Arc, Weak};

use lg_segment::{ColumnBounds, File, Summary};
use lg_types::{KeyRange, NodeId, Result, Timestamp};
use serde::{Deserialize, Serialize};

use super::{ScanPart, Share};
use crate::manifest::{Run, Source};
use crate::{Loaded, Rows, Storage};

/// What a scan finds in a range of one tablet.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stretch {
    pub range: KeyRange,
    /// What it must read, as an estimate.
    pub size: Size,
    /// The rows of the files that its bounds exclude.
    pub skipped_rows: u64,
    /// They cover the range. It has none if it has more files than were asked for.
    #[serde(with = "super::packed")]
    pub parts: Vec<ScanPart>,
}

/// A [`Stretch`] in few bytes, for an asker who knows its range.
#[derive(Debug, Serialize, Deserialize)]
pub enum Finding {
    Nothing { skipped_rows: u64 },
    Totals { size: Size, skipped_rows: u64 },
    Parts(Box<Stretch>),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Size {
    pub files: usize,
    pub rows: u64,
    pub bytes: u64,
}

/// The totals of all a tablet's files. Most tablets of a large table are cold, and need not be walked for each scan.
pub(crate) struct Outline {
    runs: Weak<Vec<Run>>,
    range: KeyRange,
    size: Size,
    summary: Summary,
}

impl Stretch {
    /// `parts` cover `range`.
    pub fn planned(range: KeyRange, parts: Vec<ScanPart>) -> Stretch {
        let mut size = Size::default();
        for part in &parts {
            size.add(part.sources.len(), part.rows, part.bytes);
        }
        Stretch { range, size, skipped_rows: 0, parts }
    }

    pub fn is_planned(&self) -> bool {
        !self.parts.is_empty()
    }

    /// The tablet has no row for the scan.
    pub fn is_empty(&self) -> bool {
        matches!(&self.parts[..], [only] if only.sources.is_empty() && only.recent.is_none())
    }

    /// Adds the rows of a transaction's own loads to its parts.
    pub fn with_loads(self, loads: &[Arc<Loaded>], storage: &Storage) -> Stretch {
        if loads.is_empty() || !self.is_planned() {
            return self;
        }
        let parts = self.parts.into_iter().flat_map(|part| part.with_loads(loads, storage)).collect();
        Stretch { skipped_rows: self.skipped_rows, ..Stretch::planned(self.range, parts) }
    }
}

impl From<Stretch> for Finding {
    fn from(stretch: Stretch) -> Finding {
        match stretch {
            Stretch { skipped_rows, .. } if stretch.is_empty() => Finding::Nothing { skipped_rows },
            Stretch { size, skipped_rows, .. } if !stretch.is_planned() => {
                Finding::Totals { size, skipped_rows }
            }
            _ => Finding::Parts(Box::new(stretch)),
        }
    }
}

impl Finding {
    pub fn into_stretch(self, range: KeyRange, owner: NodeId) -> Stretch {
        match self {
            // The asker may have rows of its own for this part.
            Finding::Nothing { skipped_rows } => {
                let part =
                    ScanPart::new(range.clone(), Vec::new(), None, Share { node: owner, rows: 0, bytes: 0 });
                Stretch { skipped_rows, ..Stretch::planned(range, vec![part]) }
            }
            Finding::Totals { size, skipped_rows } => {
                Stretch { range, size, skipped_rows, parts: Vec::new() }
            }
            Finding::Parts(stretch) => *stretch,
        }
    }
}

impl Size {
    fn add(&mut self, files: usize, rows: u64, bytes: u64) {
        *self = Size { files: self.files + files, rows: self.rows + rows, bytes: self.bytes + bytes };
    }

    fn of(sources: &[Source]) -> Size {
        let mut size = Size::default();
        sources.iter().map(Source::file).for_each(|file| size.add(1, file.rows.into(), file.bytes.into()));
        size
    }
}

impl Rows {
    /// As [`Rows::plan_scan`], for a `range` of its own, but rows outside any of `bounds` may be left out.
    /// Past `most_files`, it gives only their totals.
    pub fn survey_scan(
        &mut self,
        range: &KeyRange,
        at: Timestamp,
        bounds: &[ColumnBounds],
        most_files: usize,
    ) -> Result<Stretch> {
        let runs = self.state_at(at)?.manifest.runs.clone();
        let (sources, mut size, all_rows) = match (*range == self.range).then(|| self.outline(&runs)) {
            Some(all) if !all.summary.admits(bounds) => (Vec::new(), Size::default(), all.size.rows),
            Some(all) if all.size.files > most_files && all.is_within(bounds) => {
                (Vec::new(), all.size, all.size.rows)
            }
            _ => {
                let (sources, skipped_rows) = needed(&runs, range, bounds);
                let size = Size::of(&sources);
                (sources, size, size.rows + skipped_rows)
            }
        };
        let skipped_rows = all_rows - size.rows;
        if size.files <= most_files {
            let parts = self.plan_sources(&sources, range, at)?;
            return Ok(Stretch { skipped_rows, ..Stretch::planned(range.clone(), parts) });
        }
        self.memtables_at(self.state_at(at)?, at)
            .for_each(|unflushed| size.add(0, unflushed.writes, unflushed.bytes));
        Ok(Stretch { range: range.clone(), size, skipped_rows, parts: Vec::new() })
    }

    fn outline(&mut self, runs: &Arc<Vec<Run>>) -> &Outline {
        self.outline.take_if(|kept| kept.runs.as_ptr() != Arc::as_ptr(runs) || kept.range != self.range);
        self.outline.get_or_insert_with(|| {
            let (sources, _) = needed(runs, &self.range, &[]);
            let mut summaries = sources.iter().map(|source| &source.file().summary);
            let first = summaries.next().cloned().unwrap_or_default();
            let summary = summaries.fold(first, Summary::union);
            Outline {
                runs: Arc::downgrade(runs),
                range: self.range.clone(),
                size: Size::of(&sources),
                summary,
            }
        })
    }
}

impl Outline {
    /// Then only a file of NULLs or deletions could be skipped.
    fn is_within(&self, bounds: &[ColumnBounds]) -> bool {
        bounds.iter().all(|wanted| {
            self.summary
                .of_column(wanted.column)
                .is_some_and(|own| wanted.min <= own.min && own.max <= wanted.max)
        })
    }
}

/// The files to read, oldest first, and the rows of the others. One that `bounds` exclude must still hide its keys' older
/// versions, so it stays if it overlaps an older file that does.
pub(super) fn needed(runs: &[Run], range: &KeyRange, bounds: &[ColumnBounds]) -> (Vec<Source>, u64) {
    let (mut staying, mut skipped_rows) = (Vec::<Vec<Source>>::new(), 0);
    let reaches = |older: &[Source], file: &File| {
        let next = older.get(older.partition_point(|source| source.file().last < file.first));
        next.is_some_and(|source| source.file().first <= file.last)
    };
    for run in runs {
        let stays = |source: &Source| {
            let file = source.file();
            let stays = file.summary.admits(bounds) || staying.iter().any(|older| reaches(older, file));
            skipped_rows += if stays { 0 } else { u64::from(file.rows) };
            stays
        };
        let own = run.sources_in(range).filter(stays).collect();
        staying.push(own);
    }
    (staying.into_iter().flatten().collect(), skipped_rows)
}
