//! Reads the rows of the transactions that `accept-loss` is about to roll back, so that it can save them first.

use std::time::Duration;

use lg_mux::{Call, Lane};
use lg_rows::{Limit, Loaded};
use lg_types::cluster::Loss;
use lg_types::{Key, KeyRange, RequestId, Result, Span, TableId, error};
use lg_value::Row;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::Sender;
use tokio::time::timeout;

use super::{Node, Tablets};

const PAGE: Limit = Limit { rows: usize::MAX, bytes: 1 << 20, reverse: false };
const PATIENCE: Duration = Duration::from_secs(30);

pub enum RolledBack {
    /// `None` deletes. Of two writes to one key, the later counts.
    Rows(Vec<(Key, Option<Row>)>),
    /// Part of a load, whose files may have been on the lost disks.
    Unreadable(KeyRange),
}

/// Asks the owner of the key `from` for what a prepare writes there and beyond. It has no answer unless that tablet is open.
#[derive(Serialize, Deserialize)]
pub struct PreparedRows {
    id: RequestId,
    table: TableId,
    from: Key,
}

impl Call for PreparedRows {
    const METHOD: u16 = 0x452;
    type Reply = Option<Page>;
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    /// Cut to the keys below `next`.
    loads: Vec<Loaded>,
    rows: Vec<(Key, Option<Row>)>,
    next: Option<Key>,
}

impl Node {
    pub(super) fn prepared_rows(&self, PreparedRows { id, table, from }: PreparedRows) -> Option<Page> {
        let slot = self.slot(self.control.map().tablet_at(table, &from)?.id)?;
        slot.with(|tablet| {
            // Its gateway may have decided it meanwhile.
            let prepared = tablet.ledger.prepared.get(&id);
            let all = prepared.iter().flat_map(|prepared| &prepared.batch.rows);
            let (mut left, mut bytes) = (Vec::from_iter(all.filter(|(key, _)| *key >= from)), 0);
            left.sort_by_key(|(key, _)| key);
            let fitting = left.iter().take_while(|(key, row)| {
                let has_room = bytes < PAGE.bytes;
                bytes += key.len() + row.as_ref().map_or(0, |row| row.0.len());
                has_room
            });
            let rows =
                Vec::from_iter(fitting.map(|(key, row)| (key.clone(), lg_value::Remark::strip(row.clone()))));
            let next = left.get(rows.len()).map(|(key, _)| key).or(slot.info.range.end.as_ref()).cloned();
            let covered = KeyRange { start: from.clone(), end: next.clone() };
            let loads = prepared.iter().flat_map(|prepared| &prepared.loads);
            Page { loads: loads.filter_map(|load| load.within(&covered)).collect(), rows, next }
        })
    }
}

impl Tablets {
    /// Sends the writes to wanted tables that [`Tablets::rolled_back_with`] names. Stops once nobody listens.
    pub async fn read_rolled_back(
        &self,
        losses: &[Loss],
        is_wanted: impl Fn(TableId) -> bool,
        pages: Sender<(TableId, RolledBack)>,
    ) -> Result<()> {
        for prepare in self.stuck_with(losses).await {
            let Some((table, keys)) = prepare.writes.filter(|(table, _)| is_wanted(*table)) else { continue };
            let mut rest = Some(keys.start.clone());
            while let Some(from) = rest.filter(|from| keys.contains(from) && !pages.is_closed()) {
                let question = PreparedRows { id: prepare.id, table, from };
                let Page { loads, rows, next } = self.page(&question).await.ok_or_else(|| {
                    error!(SYSTEM_ERROR, "a tablet does not answer with its undecided rows; run this again")
                })?;
                let covered = KeyRange { start: question.from, end: next.clone() };
                for load in loads {
                    let mut unread = Some(covered.clone());
                    while let Some(keys) = unread.take() {
                        let read = load.read(&self.node.storage, vec![Span::Range(keys.clone())], PAGE);
                        let part = match timeout(PATIENCE, read).await {
                            Ok(Ok(found)) => {
                                unread = found.rest.and_then(|rest| rest.intersect(&keys));
                                RolledBack::Rows(found.entries)
                            }
                            _ => RolledBack::Unreadable(keys),
                        };
                        let _closed = pages.send((table, part)).await;
                    }
                }
                let _closed = pages.send((table, RolledBack::Rows(rows))).await;
                rest = next;
            }
        }
        Ok(())
    }

    async fn page(&self, question: &PreparedRows) -> Option<Page> {
        let owner = self.node.control.map().tablet_at(question.table, &question.from)?.owner.node;
        timeout(PATIENCE, self.node.net.call(owner, Lane::Commit, question)).await.ok()?.ok()?
    }
}
