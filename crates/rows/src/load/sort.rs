//! The first half of an external sort: rows in any order become sorted runs of segments.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lg_segment::Segment;
use lg_types::{Error, Key, Result};
use lg_value::Row;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::{Load, Loaded, Phase, RowNumber, Target, persist};
use crate::Storage;
use crate::manifest::Run;

/// With so many, the pieces of a merge differ in size by about an eighth.
pub(super) const SAMPLES_A_PIECE: usize = 64;
/// A long load makes runs of up to this many pieces, so that one merge does for more rows.
const LONGEST_RUN: usize = 5;
/// They grow by one piece for this many runs.
const RUNS_TO_GROW: usize = 32;
const ROWS_A_STEP: usize = 4096;

/// Rows in memory, with no allocation for each.
#[derive(Default)]
pub struct Unsorted {
    /// A deletion has no bytes, and every row has some.
    keys: Vec<(Key, Range<u32>, RowNumber)>,
    rows: Vec<u8>,
    bytes: usize,
}

fn weight(key: &Key, row_bytes: usize) -> usize {
    size_of::<(Key, Range<u32>, RowNumber)>().max(key.len()) + row_bytes
}

#[derive(Default, Serialize, Deserialize)]
pub struct SortedRun {
    pub(super) run: Run,
    /// Keys at equal steps in bytes, in order.
    pub(super) samples: Vec<Key>,
    /// One for each row, or none.
    pub(super) numbers: Vec<RowNumber>,
}

impl SortedRun {
    pub fn segments(&self) -> &[Arc<Segment>] {
        &self.run.0
    }
}

/// The error is a row whose key came twice.
pub type Sorted<T = SortedRun> = Result<T, (Key, Row, RowNumber)>;

impl Unsorted {
    pub fn push(&mut self, key: Key, row: Option<&Row>, number: RowNumber) {
        let (start, row) = (self.rows.len() as u32, row.map_or(&[][..], |row| &row.0));
        self.bytes += weight(&key, row.len());
        self.rows.extend_from_slice(row);
        self.keys.push((key, start..self.rows.len() as u32, number));
    }

    /// Whether it holds as much as a task should.
    pub fn is_full(&self, storage: &Storage) -> bool {
        self.bytes >= 2 * storage.piece_bytes()
    }

    /// It blocks and computes, so poll it on the upkeep threads.
    pub async fn write(self, storage: &Storage, target: &Target) -> Result<Sorted> {
        let (mut keys, rows) = (self.keys, Bytes::from(self.rows));
        let row = |place: &Range<u32>| Row(rows.slice(place.start as usize..place.end as usize));
        keys.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        if let Some([(.., one), (key, again, other)]) = keys.array_windows().find(|[a, b]| a.0 == b.0) {
            return Ok(Err((key.clone(), row(again), *one.max(other))));
        }
        let write = || async {
            let mut out = target.output(storage, rows.is_empty());
            for step in keys.chunks(ROWS_A_STEP) {
                let entries = Vec::from_iter(
                    step.iter().map(|(key, place, _)| (key.clone(), (!place.is_empty()).then(|| row(place)))),
                );
                out.push_entries(&target.layout, entries).await?;
                tokio::task::yield_now().await;
            }
            out.finish().await
        };
        let run = persist(write).await?;
        // Runs of like keys would all have their samples in the same places, but for the random start.
        let step = storage.piece_bytes() / SAMPLES_A_PIECE;
        let (mut samples, mut passed) = (Vec::new(), storage.host.random() as usize % step);
        let is_numbered = keys.iter().any(|(.., number)| *number != RowNumber::NONE);
        let numbers =
            if is_numbered { keys.iter().map(|(.., number)| *number).collect() } else { Vec::new() };
        for (key, place, _) in keys {
            passed += weight(&key, place.len());
            samples.extend(std::iter::repeat_n(key, passed / step));
            passed %= step;
        }
        Ok(Ok(SortedRun { run, samples, numbers }))
    }
}

/// Sorts any number of rows, and holds a few segments' worth.
pub struct Sorter {
    pub load: Arc<Load>,
    unsorted: Unsorted,
    writing: JoinSet<Result<Sorted>>,
    runs: Vec<SortedRun>,
}

impl Sorter {
    pub fn new(load: Arc<Load>) -> Sorter {
        Sorter { load, unsorted: Unsorted::default(), writing: JoinSet::new(), runs: Vec::new() }
    }

    pub async fn add(&mut self, rows: Vec<(Key, Option<Row>, RowNumber)>) -> Result<()> {
        let (piece, config) = (self.load.storage.piece_bytes(), &self.load.storage.config);
        let wanted = piece * LONGEST_RUN.min(1 + self.runs.len() / RUNS_TO_GROW);
        let most = if lg_memory::is_short() { piece / 4 } else { config.memtable_bytes as usize / 8 };
        for (key, row, number) in rows {
            self.unsorted.push(key, row.as_ref(), number);
            if self.unsorted.bytes >= wanted.min(most) {
                self.write().await?;
            }
        }
        Ok(())
    }

    /// Takes rows that a task has sorted.
    pub fn add_run(&mut self, sorted: Sorted) -> Result<()> {
        let mut sorted = sorted.map_err(|(key, row, number)| self.load.clash(key, &row, number))?;
        self.load.evidence.lock().runs.push((sorted.run.clone(), std::mem::take(&mut sorted.numbers)));
        self.load.wrote(&sorted.run)?;
        self.runs.push(sorted);
        Ok(())
    }

    /// `None` if it was given no rows.
    pub async fn finish(&mut self) -> Result<Option<Loaded>> {
        self.combine(false).await
    }

    /// The same, but runs may share keys. The one that was added last has their rows.
    pub async fn finish_with_latest(&mut self) -> Result<Option<Loaded>> {
        self.combine(true).await
    }

    async fn combine(&mut self, last_wins: bool) -> Result<Option<Loaded>> {
        self.write().await?;
        while let Some(written) = self.writing.join_next().await {
            self.add_run(written.map_err(Error::internal)??)?;
        }
        let runs = std::mem::take(&mut self.runs);
        self.load.enter(Phase::Merging);
        let run = self.load.combine(runs, last_wins).await?;
        Ok((!run.0.is_empty()).then(|| Loaded {
            id: self.load.id,
            replaces: self.load.replaces,
            run,
            witness: None,
        }))
    }

    async fn write(&mut self) -> Result<()> {
        while let Some(written) = self.writing.try_join_next() {
            self.add_run(written.map_err(Error::internal)??)?;
        }
        if self.unsorted.keys.is_empty() {
            return Ok(());
        }
        let turn = self.load.storage.loads.turns.clone().acquire_owned().await;
        let (load, unsorted) = (self.load.clone(), std::mem::take(&mut self.unsorted));
        let write = async move {
            let (_turn, count) = (turn, unsorted.keys.len() as u64);
            unsorted.write(&load.storage, &load.target()?).await.inspect(|_| load.advance(count))
        };
        self.writing.spawn_on(lg_threads::relayed(write), &self.load.storage.host.upkeep_runtime());
        Ok(())
    }
}
