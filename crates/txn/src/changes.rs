//! What has changed in a table between two snapshots, for long work that follows it.

pub(crate) mod reader;
mod start;

use std::sync::Arc;

use lg_rows::{Crew, Differences, persist};
use lg_tablet::protocol::Changed;
use lg_types::{Key, KeyRange, Result, Span, SqlState, TableId, Timestamp};
use lg_value::Layout;

use crate::route::{Leg, Route};
use crate::{Gateway, Snapshot, Table};

impl Gateway {
    /// `range`, cut where today's tablets begin.
    pub fn by_tablet(&self, table: TableId, range: &KeyRange) -> Vec<KeyRange> {
        let map = self.control.map();
        range.cut(&Vec::from_iter(
            map.tablets_in(table, range).skip(1).map(|tablet| tablet.range.start.clone()),
        ))
    }

    /// In order, the keys of `range` that were written between two snapshots. `None` if its owners no longer know.
    pub async fn written(
        &self,
        table: Table,
        range: &KeyRange,
        [since, until]: [Timestamp; 2],
    ) -> Result<Option<Vec<Key>>> {
        let (mut rest, mut keys) = (vec![Span::Range(range.clone())], Vec::new());
        let ask = |leg: &Leg<Span>| Changed { range: leg.spans()[0].to_range(), since, until };
        while let Some(span) = rest.pop() {
            let answers =
                match self.each_by_owner(Route::reading(table), std::slice::from_ref(&span), ask).await {
                    Err(lost) if lost.state == SqlState::SNAPSHOT_TOO_OLD => return Ok(None),
                    answers => answers?,
                };
            for (leg, found) in answers {
                keys.extend(found.keys);
                rest.extend(found.next.and_then(|start| span.clip(&KeyRange { start, end: leg.covers.end })));
            }
        }
        keys.sort();
        keys.dedup();
        Ok(Some(keys))
    }

    /// In order, the keys of `range` whose `columns` may differ between two snapshots. `crew` reads what is new in either.
    pub async fn compare(
        &self,
        (table, range): (Table, &KeyRange),
        [old, new]: [&Snapshot; 2],
        (layout, columns): (&Arc<Layout>, &[usize]),
        crew: &Crew,
    ) -> Result<Vec<Key>> {
        let attempt = || async {
            let plans = [self.plan_scan(table, range, old).await?, self.plan_scan(table, range, new).await?];
            let tasks = Differences::plan(plans, layout, columns);
            let tasks = Vec::from_iter(tasks.into_iter().map(|task| crew.assign(task)));
            crew.each(tasks).await
        };
        let mut keys = persist(attempt).await?.concat();
        keys.sort();
        Ok(keys)
    }
}
