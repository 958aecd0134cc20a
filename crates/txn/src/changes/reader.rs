//! Following a table's changes in the order of their commits. It tracks key ranges, so tablets may split, merge and move.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::try_join_all;
use lg_rows::{ChangePlan, Position, RowChange, Storage, changes_are_gone, persist};
use lg_tablet::protocol::{PAGE_BYTES, PlanChanges};
use lg_types::{KeyRange, Result, SqlState, TableId, Timestamp};
use lg_value::Remark;

use crate::{Gateway, Table};

/// What one round asks of all tablets together, and the least that it asks of each.
const ROUND_BYTES: usize = 8 << 20;
const LEAST_PAGE_BYTES: usize = 4 << 10;

/// It holds nothing at any owner. Another can go on from its [position](ChangeReader::position), on any node.
pub struct ChangeReader {
    gateway: Arc<Gateway>,
    storage: Arc<Storage>,
    table: TableId,
    /// In key order.
    stretches: Vec<Stretch>,
    /// The least of their `next`.
    frontier: Position,
    /// In order. Those past the frontier may have gaps.
    changes: VecDeque<RowChange>,
    keeps_remarks: bool,
}

/// Keys whose last page went from one position to the next.
#[derive(Clone)]
struct Stretch {
    range: KeyRange,
    from: Position,
    next: Position,
}

impl Gateway {
    pub fn changes(
        self: &Arc<Self>,
        storage: &Arc<Storage>,
        table: TableId,
        range: KeyRange,
        from: Position,
    ) -> ChangeReader {
        ChangeReader {
            gateway: self.clone(),
            storage: storage.clone(),
            table,
            stretches: vec![Stretch { range, from: from.clone(), next: from.clone() }],
            frontier: from,
            changes: VecDeque::new(),
            keeps_remarks: false,
        }
    }
}

impl ChangeReader {
    /// Leaves each [`Remark`] on its row.
    pub fn with_remarks(self) -> ChangeReader {
        ChangeReader { keeps_remarks: true, ..self }
    }

    /// Every change before this has been taken, and none after.
    pub fn position(&self) -> &Position {
        self.changes.front().map_or(&self.frontier, |first| (&first.position).min(&self.frontier))
    }

    /// The next change, if there is one up to `until`. No more can commit by that time, which must not be in the future.
    /// It fails with `SNAPSHOT_TOO_OLD` rather than skip one. It may be dropped, or tried again after a failure.
    pub async fn peek(&mut self, until: Timestamp) -> Result<Option<&RowChange>> {
        while *self.position() == self.frontier && self.frontier.at <= until {
            Box::pin(self.fetch(until)).await?;
        }
        Ok(self.changes.front().filter(|_| self.position().at <= until))
    }

    /// Takes what [`ChangeReader::peek`] has shown.
    pub fn pop(&mut self) -> Option<RowChange> {
        self.changes.pop_front_if(|first| first.position < self.frontier)
    }

    /// Reads on wherever the last page is in use, so that no stretch gets over two pages ahead.
    async fn fetch(&mut self, until: Timestamp) -> Result<()> {
        let reader = &*self;
        let read = |stretch| persist(move || reader.read(stretch, until));
        let pages = try_join_all(Vec::from_iter(self.stretches.iter().map(read))).await?;
        self.stretches.clear();
        for (stretch, changes) in pages.into_iter().flatten() {
            self.changes.extend(changes);
            match self.stretches.last_mut().filter(|last| last.next == stretch.next) {
                Some(last) => {
                    (last.range.end, last.from) = (stretch.range.end, stretch.from.max(last.from.clone()))
                }
                None => self.stretches.push(stretch),
            }
        }
        // The sort merges stretches that are already in order.
        self.changes.make_contiguous().sort_by(|a, b| a.position.cmp(&b.position));
        self.frontier = self.stretches.iter().map(|stretch| &stretch.next).min().cloned().unwrap_or_default();
        Ok(())
    }

    /// A page from each of its tablets, if one is due.
    async fn read(&self, stretch: &Stretch, until: Timestamp) -> Result<Vec<(Stretch, Vec<RowChange>)>> {
        if stretch.from > self.frontier || stretch.next.at > until {
            return Ok(vec![(stretch.clone(), Vec::new())]);
        }
        let tablets = self.gateway.control.map().tables.get(&self.table).map_or(1, |all| all.len());
        let (from, bytes) = (&stretch.next, (ROUND_BYTES / tablets).clamp(LEAST_PAGE_BYTES, PAGE_BYTES));
        let ask = |part: &KeyRange| PlanChanges {
            range: part.clone(),
            from: from.clone(),
            until,
            bytes: bytes as u32,
        };
        let plans = match self.gateway.ask_each(Table::system(self.table), &stretch.range, ask).await {
            Err(dropped) if dropped.state == SqlState::STALE_PLAN => return Err(changes_are_gone()),
            plans => plans?,
        };
        let read = |plan: ChangePlan| async move {
            let (range, mut page) = (plan.range.clone(), plan.read(&self.storage, bytes).await?);
            for change in page.changes.iter_mut().filter(|_| !self.keeps_remarks) {
                change.row = Remark::strip(change.row.take());
            }
            Ok((Stretch { range, from: from.clone(), next: page.next }, page.changes))
        };
        try_join_all(plans.into_iter().map(read)).await
    }
}
