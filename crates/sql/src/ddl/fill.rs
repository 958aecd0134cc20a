//! Filling storage that the running statement has just made.
//!
//! Nobody else can name such storage until the transaction commits the catalog, and it is destroyed if
//! that never happens. So its rows need not wait in the gateway for one huge commit: they are saved as
//! they come, several batches at a time. That puts no limit on their size, and lets the tablets split and
//! spread meanwhile. A batch whose keys lie above all earlier ones is written straight to segments. Any
//! other may repeat a key, and goes through small transactions.

use std::sync::Arc;

use lg_tablet::protocol::Adopt;
use lg_txn::{Gateway, Locking};
use lg_types::{Error, Key, KeyRange, Mode, Result, Span, SqlState, TableId, error};
use lg_value::{Context, Layout, Row};
use tokio::task::JoinSet;

use super::ahead::Guard;
use crate::heavy::Venue;
use crate::server::Node;

/// An owner decodes a transaction in one step, so it must be small.
const TRANSACTION_BYTES: usize = 1 << 20;
const TRANSACTION_ROWS: usize = 4096;
/// Batches double from that size to this many times it, which is most of a segment.
const LARGEST_BATCH: usize = 24;
/// Enough to keep the gateway, an owner and its stores all busy.
const IN_FLIGHT: usize = 6;
const MAX_RETRIES: usize = 20;

/// A row, with how many were added before it.
type Numbered = (Key, Row, u64);

pub struct Fill {
    pub id: TableId,
    pub layout: Layout,
    node: Arc<Node>,
    /// While it has one, no draft lists its storage, which is then its own to destroy.
    pub(super) guard: Option<Guard>,
    unique: Option<Unique>,
    added: u64,
    /// The number of the row whose key was taken.
    pub failed_row: Option<u64>,
    batch: Vec<Numbered>,
    batch_bytes: usize,
    /// The size of the next batch, in transactions.
    scale: usize,
    highest: Option<Key>,
    /// Some batch in flight took its keys' absence for granted.
    appending: bool,
    /// Each ends with a row whose key was taken, if there was one.
    saving: JoinSet<Result<Option<Numbered>>>,
}

/// What one of its transactions does.
#[derive(Clone, Copy, PartialEq)]
enum Batch {
    /// Above all earlier keys.
    Appends,
    Inserts {
        checks: bool,
    },
    Removes,
}

impl Drop for Fill {
    fn drop(&mut self) {
        super::destroy(&self.node, Vec::from_iter(self.guard.as_ref().map(|_| self.id)));
    }
}

/// How to report two rows with one key.
pub struct Unique {
    pub table: String,
    pub constraint: String,
    pub names: String,
    /// In a stored row.
    pub columns: Vec<usize>,
    pub context: Context,
}

impl Fill {
    pub(super) async fn start(
        node: Arc<Node>,
        (id, guard): (TableId, Option<Guard>),
        layout: Layout,
        unique: Option<Unique>,
    ) -> Result<Fill> {
        let filling = Layout { version: Layout::FILLING, require_lease: false, ..layout.clone() };
        let (mut side, (batch, saving)) = (node.gateway.session(""), Default::default());
        let fill = Fill {
            id,
            layout,
            node,
            guard,
            scale: 1,
            unique,
            added: 0,
            failed_row: None,
            batch,
            batch_bytes: 0,
            highest: None,
            appending: false,
            saving,
        };
        let everything = vec![Span::Range(KeyRange::default())];
        side.lock(lg_txn::Table::system(id), everything, Locking::without_rows(Mode::Exclusive)).await?;
        side.set_layout(id, filling);
        side.commit().await.map_err(nothing_saved).map(|()| fill)
    }

    /// Takes out rows that were added.
    pub(super) async fn remove(&mut self, mut keys: Vec<Key>) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        self.finish().await?;
        keys.sort();
        let mut rows = Vec::from_iter(keys.into_iter().map(|key| (key, Row::encode([]), 0)));
        while !rows.is_empty() {
            self.transact(rows.split_off(rows.len().saturating_sub(TRANSACTION_ROWS)), Batch::Removes)
                .await?;
        }
        self.wait_until_at_most(0).await
    }

    pub async fn add(&mut self, rows: impl Iterator<Item = (Key, Row)>) -> Result<()> {
        for (key, row) in rows {
            self.batch_bytes += key.len() + row.0.len();
            self.batch.push((key, row, self.added));
            self.added += 1;
            if self.batch.len() >= self.scale * TRANSACTION_ROWS
                || self.batch_bytes >= self.scale * TRANSACTION_BYTES
            {
                self.send().await?;
            }
        }
        Ok(())
    }

    /// Returns once every row is saved.
    pub async fn finish(&mut self) -> Result<()> {
        self.send().await?;
        self.wait_until_at_most(0).await
    }

    /// Fails if `accept-loss` has given up any of its rows. Call under a lease on it all, which a later loss ends.
    pub(super) async fn confirm_whole(&self) -> Result<()> {
        let filling = lg_txn::Table::new(self.id, Layout::FILLING);
        self.node.gateway.session("").confirm_layout(filling).await.map_err(|error| {
            match [SqlState::SYSTEM_ERROR, SqlState::STALE_PLAN].contains(&error.state) {
                true => error!(
                    SERIALIZATION_FAILURE,
                    "some rows that this statement has stored are lost or out of reach"
                ),
                false => error,
            }
        })
    }

    async fn send(&mut self) -> Result<()> {
        let mut rows = std::mem::take(&mut self.batch);
        let is_small =
            std::mem::take(&mut self.batch_bytes) < TRANSACTION_BYTES && rows.len() < TRANSACTION_ROWS;
        self.scale = LARGEST_BATCH.min(2 * self.scale);
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        let (Some((first, ..)), Some((last, ..))) = (rows.first(), rows.last()) else { return Ok(()) };
        if let Some([_, row]) = rows.array_windows().find(|[a, b]| a.0 == b.0) {
            return Err(self.duplicate(row));
        }
        // Keys above all earlier ones cannot clash, and one lease covers them.
        let appends = self.highest.as_ref().is_none_or(|highest| highest < first);
        self.highest = self.highest.take().max(Some(last.clone()));
        // A check for clashes must not overtake a batch that makes none.
        if std::mem::replace(&mut self.appending, appends) && !appends {
            self.wait_until_at_most(0).await?;
        }
        if appends && !is_small {
            return self.write_segments(rows.into_iter().map(|(key, row, _)| (key, row)).collect()).await;
        }
        let mut rows = rows.into_iter().peekable();
        while rows.peek().is_some() {
            let mut bytes = 0;
            let next = || {
                let (key, row, number) = rows.next_if(|_| bytes < TRANSACTION_BYTES)?;
                bytes += key.len() + row.0.len();
                Some((key, row, number))
            };
            let kind =
                if appends { Batch::Appends } else { Batch::Inserts { checks: self.unique.is_some() } };
            self.transact(std::iter::from_fn(next).take(TRANSACTION_ROWS).collect(), kind).await?;
        }
        Ok(())
    }

    async fn write_segments(&mut self, rows: Vec<(Key, Row)>) -> Result<()> {
        self.wait_until_at_most(IN_FLIGHT - 1).await?;
        let (node, id, layout) = (self.node.clone(), self.id, self.layout.clone());
        self.saving.spawn(async move {
            let (storage, gateway, table) = (&node.engine.storage, &node.gateway, lg_txn::Table::system(id));
            let loaded = storage.clone().load(id, layout, rows).await?;
            let adopt = |loaded| async move {
                let adopt = Adopt(loaded);
                gateway.ask_each(table, &adopt.0.range, |_| adopt.clone()).await
            };
            storage.clone().offer(loaded, adopt).await.map(|_| None)
        });
        Ok(())
    }

    async fn transact(&mut self, rows: Vec<Numbered>, kind: Batch) -> Result<()> {
        self.wait_until_at_most(IN_FLIGHT - 1).await?;
        let (gateway, id) = (self.node.gateway.clone(), self.id);
        let venue = Venue::default();
        let work = venue.clone().drive(Box::pin(async move {
            venue.heavy().await;
            save(&gateway, id, &rows, kind).await
        }));
        self.saving
            .spawn(async { work.await.ok_or_else(|| Error::internal("saving a batch of rows panicked"))? });
        Ok(())
    }

    async fn wait_until_at_most(&mut self, in_flight: usize) -> Result<()> {
        while self.saving.len() > in_flight
            && let Some(saved) = self.saving.join_next().await
        {
            if let Some(row) = saved.map_err(Error::internal)?? {
                return Err(self.duplicate(&row));
            }
        }
        Ok(())
    }

    fn duplicate(&mut self, (_, row, number): &Numbered) -> Error {
        self.failed_row = Some(*number);
        let (Some(unique), Ok(values)) = (&self.unique, row.decode()) else {
            return Error::internal("two index entries have one key");
        };
        let text = |&column: &usize| values[column].to_text(&self.layout.columns[column].ty, &unique.context);
        let values: Vec<_> = unique.columns.iter().map(text).collect();
        lg_value::duplicate_key(&unique.constraint, &unique.names, &values.join(", "))
            .breaking(&unique.table, &unique.constraint)
    }
}

/// Saves sorted rows, or returns one whose key is taken.
async fn save(
    gateway: &Arc<Gateway>,
    id: TableId,
    rows: &[Numbered],
    kind: Batch,
) -> Result<Option<Numbered>> {
    let attempt = || async {
        let spans = match kind == Batch::Appends {
            true => vec![Span::Range(KeyRange {
                start: rows[0].0.clone(),
                end: Some(rows[rows.len() - 1].0.next()),
            })],
            false => rows.iter().map(|(key, ..)| Span::Key(key.clone())).collect(),
        };
        let fetch = kind == Batch::Inserts { checks: true };
        let locking = Locking { fetch, any_order: true, ..Locking::without_rows(Mode::Exclusive) };
        let mut side = gateway.session("");
        if let Some((taken, _)) = side.lock(lg_txn::Table::system(id), spans, locking).await?.rows.first() {
            return Ok(Some(rows[rows.partition_point(|(key, ..)| key < taken)].clone()));
        }
        let kept = |row: &Row| (kind != Batch::Removes).then(|| row.clone());
        rows.iter().try_for_each(|(key, row, _)| side.write(id, key.clone(), kept(row)))?;
        side.commit().await.map(|()| None)
    };
    let is_passing =
        |error: &Error| [SqlState::SERIALIZATION_FAILURE, SqlState::DEADLOCK].contains(&error.state);
    for _ in 0..MAX_RETRIES {
        match attempt().await {
            Err(error) if is_passing(&error) => {}
            result => return result.map_err(nothing_saved),
        }
    }
    attempt().await.map_err(nothing_saved)
}

/// Whatever became of a side transaction, the statement fails and its storage is never seen.
fn nothing_saved(error: Error) -> Error {
    match error.state {
        SqlState::OUTCOME_UNKNOWN => {
            error!(SERIALIZATION_FAILURE, "the rows could not be stored: {}", error.message)
        }
        _ => error,
    }
}
