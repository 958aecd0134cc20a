//! Writes of any number of rows, which reach their tablets as segments (docs/loading.md).
//!
//! A load of new keys relies on no lease while it sorts its rows and compares them with the table (`check`). Only its commit
//! leases them (`gaps`), and looks once more at what was written since. So a change of owner costs it nothing.

mod attached;
mod check;
mod freed;
mod gaps;
mod notice;
mod overlay;

use std::sync::Arc;

use lg_rows::{Load, Loaded, Phase, RowNumber, Sorter};
use lg_types::{Key, KeyRange, Mode, Result, Span, SqlState, TableId, Timestamp};
use lg_value::Row;

use self::check::Checked;
use self::notice::Notice;
pub(crate) use self::overlay::find_among;
use crate::footprint::Footprint;
use crate::{Locking, Session, Table, Wait};

/// Each follows the loss of an owner or a store during the commit before.
const MAX_COMMITS: usize = 10;

/// For a table that others may be using. It stands for its indexes too.
#[derive(Clone)]
pub struct Rivalry {
    /// A key of the catalog that every load of the table leases, so that they commit one at a time. No other
    /// key may begin with it.
    pub gate: Key,
    /// One of the load's keys. It is leased at once, so that whoever wants the whole table waits.
    pub anchor: Key,
}

/// A load that is still being given rows.
pub struct Loading {
    /// Rows that do not come by [`Session::load`] need [`Session::load_in`] first.
    pub sorter: Sorter,
    table: Table,
    rivalry: Option<Rivalry>,
    notice: Arc<Notice>,
}

/// A load that is part of its transaction's writes.
#[derive(Clone)]
pub(crate) struct Staged {
    pub loaded: Arc<Loaded>,
    pub notice: Arc<Notice>,
    pub deletes_any: bool,
    pub table: Table,
    rivalry: Option<Rivalry>,
    checked: Checked,
    /// Those of its transaction and table.
    earlier: Arc<[Staged]>,
}

impl Session {
    pub async fn begin_load(
        &mut self,
        load: Arc<Load>,
        table: Table,
        rivalry: Option<Rivalry>,
    ) -> Result<Loading> {
        let mut marker = Session { number: self.number, ..self.gateway.session("") };
        let mut anchored_at = None;
        if let Some(Rivalry { anchor, gate }) = &rivalry {
            let own = Key::from(&[gate, &self.gateway.host.random().to_be_bytes()[..]].concat()[..]);
            let locking = Locking { wait: Wait::Skip, ..Locking::without_rows(Mode::Exclusive) };
            marker.lock(Table::system(TableId::CATALOG), vec![Span::Key(own)], locking).await?;
            self.lock(table, vec![Span::Key(anchor.clone())], Locking::without_rows(Mode::Exclusive)).await?;
            anchored_at = self.txn.footprint(table.id).keys.get(anchor).map(|held| Timestamp(held.since.0));
        }
        let anchor = (rivalry.as_ref().map(|own| &own.anchor), anchored_at);
        let notice = Arc::new(Notice::give(&self.gateway, load.clone(), marker, anchor).await?);
        Ok(Loading { sorter: Sorter::new(load), table, rivalry, notice })
    }

    /// Lets tasks write the load's segments, with any keys of `range`.
    pub async fn load_in(&self, loading: &mut Loading, range: &KeyRange) -> Result<()> {
        loading.notice.extend_to(&self.gateway, range).await
    }

    /// Waits for the loads with this gate that have begun, as far as it can tell. A transaction that holds a lease does
    /// not, since no search for deadlocks could follow that wait.
    pub async fn await_loads(&self, gate: Key, wait: Wait) -> Result<()> {
        if self.holds_leases() {
            return Ok(());
        }
        self.pass_markers(gate, wait).await
    }

    /// False only if no load with this gate has begun.
    pub async fn may_have_loads(&self, gate: Key) -> bool {
        self.pass_markers(gate, Wait::For(Default::default())).await.is_err()
    }

    async fn pass_markers(&self, gate: Key, wait: Wait) -> Result<()> {
        let markers = Span::Range(KeyRange { start: gate.next(), ..KeyRange::with_prefix(gate) });
        let mut side = Session { number: self.number, ..self.gateway.session("") };
        let locking = Locking { wait, ..Locking::without_rows(Mode::Shared) };
        side.lock(Table::system(TableId::CATALOG), vec![markers], locking).await.map(drop)
    }

    /// Such a key cannot be loaded, since a transaction's other writes go on top of its loads.
    pub fn has_written(&self, table: TableId, key: &Key) -> bool {
        self.txn.tables.get(&table).is_some_and(|own| own.writes.contains_key(key))
    }

    pub fn has_written_in(&self, table: TableId) -> bool {
        self.txn.tables.get(&table).is_some_and(Footprint::has_writes)
    }

    pub async fn load(
        &mut self,
        loading: &mut Loading,
        rows: Vec<(Key, Option<Row>, RowNumber)>,
    ) -> Result<()> {
        let table = loading.table;
        if self.leases.has_any_in(table.id) {
            let keys =
                crate::footprint::normalize(rows.iter().map(|(key, ..)| Span::Key(key.clone())).collect());
            self.write_under_leases(table, &keys).await?;
        }
        let keys = || rows.iter().map(|(key, ..)| key);
        if let Some((lowest, highest)) = keys().min().zip(keys().max()) {
            self.load_in(loading, &KeyRange { start: lowest.clone(), end: Some(highest.next()) }).await?;
        }
        loading.sorter.add(rows).await
    }

    /// Fails if a key is taken by now. From here on the transaction sees the rows.
    pub async fn finish_load(
        &mut self,
        Loading { mut sorter, table, rivalry, notice }: Loading,
    ) -> Result<()> {
        let Some(loaded) = sorter.finish().await? else { return Ok(()) };
        let earlier = self.staged(table.id).into();
        let mut staged = Staged {
            deletes_any: loaded.deletes_any(),
            loaded: Arc::new(loaded),
            notice,
            table,
            rivalry,
            earlier,
            checked: Checked::default(),
        };
        sorter.load.enter(Phase::Checking);
        for earlier in self.staged(table.id).iter().filter(|_| !staged.loaded.replaces) {
            staged.check_against(&self.gateway, earlier).await?;
        }
        while let Err(error) = staged.check(&self.gateway).await {
            // The check leases nothing. Like any insert, it must wait for whoever may be deleting that row.
            let locking = Locking { to_fill: true, ..Locking::new(Mode::Exclusive, Wait::Forever) };
            let key = sorter.load.clashing_key().filter(|_| error.state == SqlState::UNIQUE_VIOLATION);
            let Some(key) = key else { return Err(error) };
            let began = self.gateway.host.clock.now();
            let value = Vec::from_iter(staged.rivalry.is_none().then(|| (table, key.clone())));
            if !self.lock(table, vec![Span::Key(key)], locking).await?.rows.is_empty()
                && Box::pin(self.await_freed_values(value, began, Wait::Forever)).await?.is_empty()
            {
                return Err(error);
            }
        }
        self.note_loaded_refills(table, &staged).await?;
        sorter.load.enter(Phase::Waiting);
        self.txn.add_load(table.id, staged);
        Ok(())
    }

    /// Lays whole runs over storage that nobody else uses. One load may bring its runs in several transactions.
    pub fn load_runs(&mut self, Loading { table, notice, .. }: &Loading, runs: Vec<Loaded>) {
        for loaded in runs {
            let (loaded, notice, table) = (Arc::new(loaded), notice.clone(), *table);
            let (rivalry, checked, earlier) = Default::default();
            self.txn.add_load(
                table.id,
                Staged {
                    deletes_any: loaded.deletes_any(),
                    loaded,
                    notice,
                    table,
                    rivalry,
                    checked,
                    earlier,
                },
            );
        }
    }

    pub fn has_loads(&self) -> bool {
        self.txn.has_loaded
    }

    /// Until it commits, others can insert those keys too, and their index entries would lead it to its own rows.
    pub fn has_loaded_new_keys(&self, table: TableId) -> bool {
        self.staged(table).iter().any(|staged| !staged.loaded.replaces)
    }

    /// For a query to lay over its scan, beneath [`Session::unsaved_writes`].
    pub fn loaded(&self, table: TableId) -> Vec<Arc<Loaded>> {
        self.staged(table).iter().map(|staged| staged.loaded.clone()).collect()
    }

    pub(crate) fn staged(&self, table: TableId) -> &[Staged] {
        self.txn.tables.get(&table).map_or(&[], |own| &own.loads)
    }

    /// A transaction that has only loads relies on no lease that it could not take again.
    pub(crate) async fn save_with_loads(&mut self) -> Result<()> {
        for _ in 1..MAX_COMMITS {
            self.lease_loads().await?;
            self.mend_loads().await?;
            match self.save_under_locks().await {
                Err(error) => self.start_commit_again(error).await?,
                saved => return saved,
            }
        }
        self.lease_loads().await?;
        self.mend_loads().await?;
        self.save_under_locks().await
    }

    /// The part of a commit that waits for others' leases. Unlike the rest it may be dropped, before a rollback.
    pub async fn lease_loads(&mut self) -> Result<()> {
        if !self.txn.has_loaded {
            return Ok(());
        } else if let Some(requests) = self.txn.leased_loads_at {
            let has_written = self.txn.tables.values().any(|own| !own.writes.is_empty());
            self.txn.has_only_loads &= requests == self.txn.leased_requests && !has_written;
            return Ok(());
        }
        self.txn.has_only_loads = self.txn.tables.values().all(Footprint::has_only_loads);
        for _ in 1..MAX_COMMITS {
            match self.try_to_lease_loads().await {
                Err(error) => self.start_commit_again(error).await?,
                leased => return leased,
            }
        }
        self.try_to_lease_loads().await
    }

    async fn start_commit_again(&mut self, error: lg_types::Error) -> Result<()> {
        if !self.txn.has_only_loads
            || !matches!(error.state, SqlState::SERIALIZATION_FAILURE | SqlState::DEADLOCK)
        {
            return Err(error);
        }
        // All else stays, such as its level and its snapshot.
        let (holder, tables) = (self.txn.holder.take(), std::mem::take(&mut self.txn.tables));
        self.txn.shares_entries = false;
        for staged in tables.values().flat_map(|own| &own.loads) {
            self.txn.add_load(staged.table.id, staged.clone());
        }
        if let Some(holder) = holder {
            self.txn.gives_way = holder.with(|holding| holding.gives_way.clone());
            holder.end().await;
        }
        tokio::time::sleep(crate::gateway::TICK).await;
        Ok(())
    }
}

impl Footprint {
    /// An anchor only keeps out changes of the table's definition, and `LOCK TABLE`. A load checks both again.
    pub(crate) fn has_only_loads(&self) -> bool {
        let is_anchor =
            |key: &Key| self.loads.iter().flat_map(|own| &own.rivalry).any(|own| own.anchor == *key);
        let has_no_leases = self.keys.keys().all(is_anchor) && self.ranges.is_empty();
        let only_adds = !self.loads.is_empty() && self.loads.iter().all(|own| !own.loaded.replaces);
        has_no_leases && self.explicit.is_empty() && self.writes.is_empty() && only_adds
    }
}
