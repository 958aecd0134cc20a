//! Has all nodes make and sort the entries of a new index.

use std::sync::Arc;

use lg_query::plan::BoundIndex;
use lg_rows::{Crew, RowNumber, Sorted, Sorter, Stack, Storage, Target, Task, Unsorted, persist};
use lg_txn::{Gateway, Snapshot};
use lg_types::{Key, KeyRange, Result, TableId};
use lg_value::{Layout, Value};
use serde::{Deserialize, Serialize};

use crate::run::check_key_size;

/// A task takes more rows in a larger table, since few runs are cheaper to merge.
const ROWS_A_TASK: [u64; 2] = [100_000, 600_000];
const LEAST_TASKS: u64 = 64;

#[derive(Serialize, Deserialize)]
pub struct SortEntries {
    stacks: Vec<Stack>,
    layout: Arc<Layout>,
    index: Arc<BoundIndex>,
    target: Target,
}

impl Task for SortEntries {
    const METHOD: u16 = 0x720;
    /// With how many rows it has read.
    type Output = (Vec<Sorted>, u64);

    async fn run(self, storage: &Arc<Storage>) -> Result<Self::Output> {
        let SortEntries { stacks, layout, index, target } = self;
        let (columns, mut values) = (&index.columns_read, vec![Value::Null; layout.columns.len()]);
        let (mut unsorted, mut runs, mut rows) = (Unsorted::default(), Vec::new(), 0);
        for stack in stacks {
            for batch in stack.batches(storage, &layout, columns).await? {
                let reader = |(&at, array): (&usize, _)| {
                    lg_columns::Reader::new(&layout.columns[at].ty, Arc::as_ref(array))
                };
                let readers = columns.iter().zip(&batch.columns).map(reader).collect::<Result<Vec<_>>>()?;
                for row in 0..batch.len() {
                    for (&at, reader) in columns.iter().zip(&readers) {
                        values[at] = reader.value(row)?;
                    }
                    if let Some((key, entry)) = index.entry(&values, &Key::from(batch.keys.value(row)))? {
                        check_key_size(&key)?;
                        unsorted.push(key, Some(&entry), RowNumber::NONE);
                    }
                }
                rows += batch.len() as u64;
            }
            if unsorted.is_full(storage) {
                runs.push(std::mem::take(&mut unsorted).write(storage, || target.next()).await?);
            }
        }
        runs.push(unsorted.write(storage, || target.next()).await?);
        Ok((runs, rows))
    }
}

/// A table at one snapshot, cut into work for tasks.
pub(super) struct Shares<'a> {
    gateway: &'a Gateway,
    table: lg_txn::Table,
    snapshot: &'a Snapshot,
    ranges: Vec<KeyRange>,
    /// An estimate.
    pub rows: u64,
}

impl<'a> Shares<'a> {
    pub async fn of(
        gateway: &'a Gateway,
        id: TableId,
        snapshot: &'a Snapshot,
        crew: &Crew,
    ) -> Result<Shares<'a>> {
        let table = lg_txn::Table::system(id);
        let weigh = |range: KeyRange| async move {
            let parts = persist(|| gateway.plan_scan(table, &range, snapshot)).await?;
            Ok(Vec::from_iter(parts.into_iter().map(|part| (part.range, part.rows))))
        };
        let weighings = Vec::from_iter(gateway.by_tablet(id, &KeyRange::default()).into_iter().map(weigh));
        let mut parts = crew.each(weighings).await?.concat();
        parts.sort_by(|a, b| a.0.start.cmp(&b.0.start));
        let rows: u64 = parts.iter().map(|(_, rows)| rows).sum();
        let most = (rows / LEAST_TASKS).clamp(ROWS_A_TASK[0], ROWS_A_TASK[1]);
        parts.dedup_by(|next, kept| {
            let fits = kept.1 + next.1 <= most;
            if fits {
                (kept.0.end, kept.1) = (next.0.end.take(), kept.1 + next.1);
            }
            fits
        });
        Ok(Shares {
            gateway,
            table,
            snapshot,
            ranges: parts.into_iter().map(|(range, _)| range).collect(),
            rows,
        })
    }

    pub async fn sort_entries(
        &self,
        layout: &Arc<Layout>,
        index: &Arc<BoundIndex>,
        sorter: &mut Sorter,
    ) -> Result<()> {
        let load = &sorter.load.clone();
        // Each try plans anew, since a plan names the memtables of one owner.
        let attempt = |range: KeyRange| async move {
            let parts = self.gateway.plan_scan(self.table, &range, self.snapshot).await?;
            let stacks = parts.into_iter().map(|part| part.into_stack()).collect();
            let task =
                SortEntries { stacks, layout: layout.clone(), index: index.clone(), target: load.target() };
            let (runs, rows) = load.crew.assign(task).await?;
            load.advance(rows);
            Ok(runs)
        };
        let tasks = Vec::from_iter(self.ranges.iter().map(|range| persist(move || attempt(range.clone()))));
        load.crew.each(tasks).await?.into_iter().flatten().try_for_each(|run| sorter.add_run(run))
    }
}
