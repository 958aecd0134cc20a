//! Filling storage that the running statement has just made.
//!
//! Nobody else can name such storage until the transaction commits the catalog, and it is destroyed if
//! that never happens. So its rows need not wait for that commit. They are saved by transactions of their own:
//! a few in an ordinary one, and more in a load.

mod restore;

use std::sync::Arc;

use lg_rows::{Load, RowNumber, Sorter};
use lg_txn::{Gateway, Loading, Locking};
use lg_types::{Error, Key, KeyRange, Mode, Result, Span, SqlState, TableId, error};
use lg_value::{Layout, Row};

use super::ahead::Guard;
use crate::server::Node;

/// An owner decodes a transaction in one step, so it must be small.
const TRANSACTION_BYTES: usize = 1 << 20;
const TRANSACTION_ROWS: usize = 4096;
const MAX_RETRIES: usize = 20;

pub struct Fill {
    pub id: TableId,
    pub layout: Layout,
    node: Arc<Node>,
    /// While it has one, no draft lists its storage, which is then its own to destroy.
    pub(super) guard: Option<Guard>,
    side: lg_txn::Session,
    /// What each of its loads is like.
    kind: lg_rows::LoadKind,
    /// The rows that are not saved yet are either here, or loading.
    few: Vec<(Key, Row)>,
    few_bytes: usize,
    loading: Option<Loading>,
}

impl Drop for Fill {
    fn drop(&mut self) {
        super::destroy(&self.node, Vec::from_iter(self.guard.as_ref().map(|_| self.id)));
    }
}

impl Fill {
    /// For storage that has been started.
    fn of(node: Arc<Node>, guard: Option<Guard>, kind: lg_rows::LoadKind) -> Fill {
        let (id, layout, side) = (kind.table, Layout::clone(&kind.layout), node.gateway.session(""));
        Fill { id, layout, node, guard, side, kind, few: Vec::new(), few_bytes: 0, loading: None }
    }

    pub(super) async fn start(
        node: Arc<Node>,
        guard: Option<Guard>,
        kind: lg_rows::LoadKind,
    ) -> Result<Fill> {
        let mut fill = Fill::of(node, guard, kind);
        let (id, filling) =
            (fill.id, Layout { version: Layout::FILLING, require_lease: false, ..fill.layout.clone() });
        let everything = vec![Span::Range(KeyRange::default())];
        fill.side.lock(lg_txn::Table::system(id), everything, Locking::without_rows(Mode::Exclusive)).await?;
        fill.side.set_layout(id, filling);
        fill.side.commit().await.map_err(nothing_saved).map(|()| fill)
    }

    /// Takes out rows that were saved. Those that are added until the next [`Fill::finish`] come after this.
    pub(super) async fn remove(&mut self, keys: Vec<Key>) -> Result<()> {
        for keys in keys.chunks(TRANSACTION_ROWS) {
            let deletions = Vec::from_iter(keys.iter().map(|key| (key.clone(), None)));
            save(&self.node.gateway, self.id, &deletions).await?;
        }
        Ok(())
    }

    pub async fn add(&mut self, rows: Vec<(Key, Row)>) -> Result<()> {
        self.few_bytes += rows.iter().map(|(key, row)| key.len() + row.0.len()).sum::<usize>();
        self.few.extend(rows);
        if self.loading.is_none() && self.few.len() <= TRANSACTION_ROWS && self.few_bytes <= TRANSACTION_BYTES
        {
            return Ok(());
        }
        let rows = self.few.drain(..).map(|(key, row)| (key, Some(row), RowNumber::NONE)).collect();
        self.sorter().await?.add(rows).await
    }

    pub(super) async fn sorter(&mut self) -> Result<&mut Sorter> {
        let loading = match self.loading.take() {
            Some(loading) => loading,
            None => {
                let load = Load::new(&self.node.engine.storage, self.kind.clone());
                let mut loading = self.side.begin_load(load, lg_txn::Table::system(self.id), None).await?;
                self.side.load_in(&mut loading, &KeyRange::default()).await.map(|()| loading)?
            }
        };
        Ok(&mut self.loading.insert(loading).sorter)
    }

    /// Returns once every row is saved.
    pub async fn finish(&mut self) -> Result<()> {
        self.few_bytes = 0;
        if let Some(loading) = self.loading.take() {
            self.side.finish_load(loading).await?;
            return self.side.commit().await.map_err(nothing_saved);
        }
        let mut rows = Vec::from_iter(self.few.drain(..).map(|(key, row)| (key, Some(row))));
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        let clash = match rows.array_windows().find(|[a, b]| a.0 == b.0) {
            Some([_, (_, again)]) => again.clone(),
            None if rows.is_empty() => None,
            None => save(&self.node.gateway, self.id, &rows).await?,
        };
        clash.map_or(Ok(()), |row| Err((self.kind.duplicate)(&row)))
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
}

/// Saves new rows, or else deletions. Returns a row that has the key of a new one, if there is any.
async fn save(gateway: &Arc<Gateway>, id: TableId, rows: &[(Key, Option<Row>)]) -> Result<Option<Row>> {
    let attempt = || async {
        let (spans, fetch) =
            (rows.iter().map(|(key, _)| Span::Key(key.clone())).collect(), rows[0].1.is_some());
        let locking = Locking { fetch, any_order: true, ..Locking::without_rows(Mode::Exclusive) };
        let mut side = gateway.session("");
        if let Some((_, taken)) = side.lock(lg_txn::Table::system(id), spans, locking).await?.rows.pop() {
            return Ok(Some(taken));
        }
        rows.iter().try_for_each(|(key, row)| side.write(id, key.clone(), row.clone()))?;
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
