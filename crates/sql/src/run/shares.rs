//! Has all nodes rework a range of a table.

use std::sync::Arc;

use lg_rows::{Crew, Sorter, Stretch, persist};
use lg_txn::{Gateway, Snapshot};
use lg_types::{KeyRange, Result, TableId};
use lg_value::Layout;

use super::rework::{Fate, Product, Rework};

/// A task takes more rows in a larger table, since few runs are cheaper to merge.
const ROWS_A_TASK: [u64; 2] = [100_000, 600_000];
const LEAST_TASKS: u64 = 64;

/// A range at one snapshot, cut into work for tasks.
pub struct Shares<'a> {
    gateway: &'a Gateway,
    table: lg_txn::Table,
    ranges: Vec<KeyRange>,
    /// An estimate.
    pub rows: u64,
    /// The same without the files at its ends, which may lie mostly outside it.
    pub inner_rows: u64,
}

impl<'a> Shares<'a> {
    pub async fn of(
        gateway: &'a Gateway,
        (id, range): (TableId, &KeyRange),
        snapshot: &Snapshot,
        crew: &Crew,
    ) -> Result<Shares<'a>> {
        let table = lg_txn::Table::system(id);
        let tablets = persist(|| gateway.survey(table, range, snapshot, &[], 0)).await?;
        let rows = tablets.iter().map(|tablet| tablet.size.rows).sum::<u64>();
        let most = (rows / LEAST_TASKS).clamp(ROWS_A_TASK[0], ROWS_A_TASK[1]);
        let is_cut = &|part: &KeyRange| {
            !range.start.is_empty() && part.start == range.start
                || range.end.is_some() && part.end == range.end
        };
        // Files are listed only for a tablet that must be divided, and dropped once it is.
        let divide = |Stretch { range, size, .. }| async move {
            if size.rows <= most && !is_cut(&range) {
                return Ok((vec![(range, size.rows)], size.rows));
            }
            let parts = persist(|| gateway.plan_scan(table, &range, snapshot)).await?;
            let parts = Vec::from_iter(parts.into_iter().map(|part| (part.range, part.rows)));
            let inner_rows =
                parts.iter().filter(|(part, _)| !is_cut(part)).map(|(_, rows)| rows).sum::<u64>();
            Ok((gathered(parts, most), inner_rows))
        };
        let divided = crew.each(Vec::from_iter(tablets.into_iter().map(divide))).await?;
        let inner_rows = divided.iter().map(|(_, inner)| inner).sum();
        let parts = gathered(divided.into_iter().flat_map(|(parts, _)| parts).collect(), most);
        let rows = parts.iter().map(|(_, rows)| rows).sum();
        let cuts = Vec::from_iter(parts.into_iter().skip(1).map(|(part, _)| part.start));
        Ok(Shares { gateway, table, ranges: range.cut(&cuts), rows, inner_rows })
    }

    /// Gives each sorter its product, and returns how many rows `snapshot` has. It may be a later one.
    pub async fn rework(
        &self,
        snapshot: &Snapshot,
        (layout, fate): (&Arc<Layout>, &Fate),
        mut sorters: Vec<(Product, &mut Sorter)>,
    ) -> Result<u64> {
        let loads = &Vec::from_iter(sorters.iter().map(|(product, own)| (product.clone(), own.load.clone())));
        let crew = &loads[0].1.crew;
        // Each try plans anew, since a plan names the memtables of one owner.
        let attempt = |range: KeyRange| async move {
            let parts = self.gateway.plan_scan(self.table, &range, snapshot).await?;
            let stacks = parts.into_iter().map(|part| part.into_stack()).collect();
            let products = loads.iter().map(|(product, load)| Ok((product.clone(), load.target()?)));
            let products = products.collect::<Result<_>>()?;
            let task = Rework { stacks, layout: layout.clone(), fate: fate.clone(), products };
            let (runs, rows) = crew.assign(task).await?;
            for (runs, (_, load)) in runs.iter().zip(loads) {
                runs.iter().flatten().for_each(|run| load.hold_stores(run.segments()));
                load.advance(rows);
            }
            Ok((runs, rows))
        };
        let tasks = Vec::from_iter(self.ranges.iter().map(|range| persist(move || attempt(range.clone()))));
        let mut count = 0;
        for (runs, rows) in crew.each(tasks).await? {
            for (runs, (_, sorter)) in runs.into_iter().zip(&mut sorters) {
                runs.into_iter().try_for_each(|run| sorter.add_run(run))?;
            }
            count += rows;
        }
        Ok(count)
    }
}

/// Joins neighbours while they have at `most` so many rows. Only the starts of their ranges stay true.
fn gathered(mut parts: Vec<(KeyRange, u64)>, most: u64) -> Vec<(KeyRange, u64)> {
    parts.sort_by(|a, b| a.0.start.cmp(&b.0.start));
    parts.dedup_by(|next, kept| {
        let fits = kept.1 + next.1 <= most;
        kept.1 += if fits { next.1 } else { 0 };
        fits
    });
    parts.shrink_to_fit();
    parts
}
