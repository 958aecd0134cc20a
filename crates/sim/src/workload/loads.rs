//! Bulk loads: into new tables, and into a pair of tables that all loaders share, as a table and its index.
//!
//! The pair's keys fall into a few *sets* that lie among each other. A set is added or erased whole, in both tables, and
//! its rows name the write that added them. So a torn, lost, hidden, revived or twice accepted load shows in any read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lg_rows::{Load, LoadKind, RowNumber};
use lg_txn::{Isolation, Locking, Reading, Rivalry, Table, Wait};
use lg_types::{Mode, Result, Span, SqlState, TableId, error};

use super::Client;
use super::receipts::create_table;
use crate::history::{Kind, OpId};
use crate::table::{self, Register};
use crate::trace::alarm;

/// The longest time between a load's segments and its commit. A real one takes about as long to write each.
const UNDER_WAY: Duration = Duration::from_millis(600);
const SETS: i64 = 4;

#[derive(Default)]
pub(super) struct Loads {
    /// The new tables, each with its number of rows.
    filled: Vec<(TableId, i64)>,
    pub pair: Option<[TableId; 2]>,
    /// With their sets, from just before they commit.
    additions: BTreeMap<OpId, (i64, Fate)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Unknown,
    Refused,
    Added,
    PerhapsErased,
    Erased,
}

fn taken() -> lg_types::Error {
    error!(UNIQUE_VIOLATION, "the set is there already")
}

impl Client {
    pub(super) async fn load(&mut self) {
        let op = self.workload.history.begin(Kind::Load, &[], None);
        let (set, before) = (self.rng.i64(0..SETS), self.workload.shared.lock().loads.additions.clone());
        let result = match self.rng.u8(..10) {
            0..=1 => self.fill_new_table().await,
            2..=4 => self.add_set(op, set, true).await,
            5 => self.add_set(op, set, false).await,
            6..=7 => self.erase_set(set).await,
            _ => self.read_sets().await,
        };
        self.session.rollback().await;
        let result = result.or_else(|error| match error.state {
            SqlState::UNIQUE_VIOLATION if self.may_have_met(set, &before) => Ok(()),
            _ => Err(error),
        });
        self.workload.history.end(op, result);
    }

    /// Whether the set may have had rows at some time since the additions were as `before`.
    fn may_have_met(&self, set: i64, before: &BTreeMap<OpId, (i64, Fate)>) -> bool {
        let was_there = |(op, own): (&OpId, &(i64, Fate))| {
            own.0 == set && own.1 != Fate::Refused && before.get(op) != Some(&(set, Fate::Erased))
        };
        self.workload.shared.lock().loads.additions.iter().any(was_there)
    }

    /// If it `replaces`, it deletes them.
    async fn load_rows(
        &mut self,
        id: TableId,
        mut rows: Vec<Register>,
        has_rivals: bool,
        replaces: bool,
    ) -> Result<()> {
        self.rng.shuffle(&mut rows);
        let (layout, duplicate) = (table::layout().into(), Arc::new(|_: &_| taken()));
        let load = Load::new(
            &self.services.storage,
            LoadKind { table: id, name: String::new(), replaces, layout, duplicate },
        );
        let rivalry = has_rivals.then(|| Rivalry { gate: table::key(0), anchor: table::key(rows[0].key) });
        let mut loading = self.session.begin_load(load, Table::new(id, 1), rivalry).await?;
        self.session
            .load(
                &mut loading,
                rows.iter()
                    .map(|row| (table::key(row.key), (!replaces).then(|| row.row()), RowNumber::NONE))
                    .collect(),
            )
            .await?;
        self.session.finish_load(loading).await?;
        self.rest(UNDER_WAY).await;
        Ok(())
    }

    async fn fill_new_table(&mut self) -> Result<()> {
        let (id, shape) = (create_table(&self.services, Vec::new()).await?, self.workload.shape);
        let count = self.rng.i64(1..=shape.registers);
        let fill = async {
            self.load_rows(id, (0..count).map(|key| Register::new(key, shape)).collect(), false, false)
                .await?;
            self.session.commit().await
        };
        let filled = fill.await;
        match filled {
            Ok(()) => self.workload.shared.lock().loads.filled.push((id, count)),
            Err(_) => drop(self.services.gateway.drop_table(id).await),
        }
        filled
    }

    async fn pair(&mut self) -> Result<[TableId; 2]> {
        if let Some(pair) = self.workload.shared.lock().loads.pair {
            return Ok(pair);
        }
        let new = [
            create_table(&self.services, Vec::new()).await?,
            create_table(&self.services, Vec::new()).await?,
        ];
        Ok(*self.workload.shared.lock().loads.pair.get_or_insert(new))
    }

    fn rows_of(&self, set: i64, op: OpId) -> Vec<Register> {
        let row = |key| {
            let mut row = Register::new(key, self.workload.shape);
            row.writes.push(op);
            row
        };
        (set..self.workload.shape.registers).step_by(SETS as usize).map(row).collect()
    }

    async fn lock_set(&mut self, id: TableId, set: i64) -> Result<Vec<Register>> {
        let keys = self.rows_of(set, 0).iter().map(|row| Span::Key(table::key(row.key))).collect();
        let locking = Locking::new(Mode::Exclusive, Wait::For(self.patience()));
        Register::from_rows(&self.session.lock(Table::new(id, 1), keys, locking).await?.rows)
    }

    fn note(&self, op: OpId, change: impl FnOnce(Fate) -> Fate) {
        self.workload.shared.lock().loads.additions.entry(op).and_modify(|(_, fate)| *fate = change(*fate));
    }

    async fn add_set(&mut self, op: OpId, set: i64, is_load: bool) -> Result<()> {
        let (pair, rows) = (self.pair().await?, self.rows_of(set, op));
        for id in pair {
            if is_load {
                self.load_rows(id, rows.clone(), id == pair[0], false).await?;
            } else if self.lock_set(id, set).await?.is_empty() {
                rows.iter()
                    .try_for_each(|row| self.session.write(id, table::key(row.key), Some(row.row())))?;
                self.think().await;
            } else {
                return Err(taken());
            }
        }
        self.workload.shared.lock().loads.additions.insert(op, (set, Fate::Unknown));
        let result = self.session.commit().await;
        self.note(op, |fate| match (&result, fate) {
            (Ok(()), Fate::Unknown) => Fate::Added,
            (Err(error), _) if error.state != SqlState::OUTCOME_UNKNOWN => {
                if fate != Fate::Unknown {
                    alarm("durability", format!("load {op} was refused, and its rows were seen"));
                }
                Fate::Refused
            }
            _ => fate,
        });
        result
    }

    async fn erase_set(&mut self, set: i64) -> Result<()> {
        let (pair, before) = (self.pair().await?, self.workload.shared.lock().loads.additions.clone());
        let found = [self.lock_set(pair[0], set).await?, self.lock_set(pair[1], set).await?];
        self.check_answer().await?;
        let Some(op) = self.check_set(set, &found, &before) else { return Ok(()) };
        let is_load = self.rng.bool();
        for (id, rows) in pair.into_iter().zip(found) {
            if is_load {
                self.load_rows(id, rows, id == pair[0], true).await?;
                continue;
            }
            rows.iter().try_for_each(|row| self.session.write(id, table::key(row.key), None))?;
        }
        self.note(op, |fate| if fate == Fate::Erased { fate } else { Fate::PerhapsErased });
        self.session.commit().await.inspect(|()| self.note(op, |_| Fate::Erased))
    }

    async fn read_sets(&mut self) -> Result<()> {
        let (pair, before) = (self.pair().await?, self.workload.shared.lock().loads.additions.clone());
        self.session.set_isolation(Isolation::RepeatableRead);
        let mut found = Vec::new();
        for id in pair {
            found.push(self.fetch_from(Table::new(id, 1), table::everything(), Reading::default()).await?);
            self.think().await;
        }
        for set in 0..SETS {
            let own =
                [0, 1].map(|nth| found[nth].iter().filter(|row| row.key % SETS == set).cloned().collect());
            self.check_set(set, &own, &before);
        }
        Ok(())
    }

    /// Returns who added the rows that a read `found`. It began when the additions were as `before`.
    fn check_set(
        &self,
        set: i64,
        found: &[Vec<Register>; 2],
        before: &BTreeMap<OpId, (i64, Fate)>,
    ) -> Option<OpId> {
        let (shared, by) = (self.workload.shared.lock(), found[0].first().map(|row| row.writes[0]));
        let (now, whole) = (&shared.loads.additions, by.map_or_else(Vec::new, |op| self.rows_of(set, op)));
        let is_due = |op: &&OpId| before[*op] == (set, Fate::Added) && now[*op].1 == Fate::Added;
        if found.iter().any(|rows| *rows != whole) {
            let found =
                found.each_ref().map(|rows| Vec::from_iter(rows.iter().map(|row| (row.key, row.writes[0]))));
            alarm("snapshots", format!("set {set} of the loaded rows is torn: {found:?}"));
        } else if let Some(lost) = before.keys().filter(is_due).find(|&&op| Some(op) != by) {
            alarm("durability", format!("set {set} was added by {lost}, and is now from {by:?}"));
        } else if let Some(op) = by
            && (now.get(&op).is_none_or(|own| own.1 == Fate::Refused)
                || before.get(&op) == Some(&(set, Fate::Erased)))
        {
            alarm("durability", format!("set {set} is from {op}, which was never committed, or was erased"));
        }
        by
    }

    /// Each table whose load was acknowledged must have just its rows. No load may be running.
    pub(super) async fn check_loads(&mut self) -> Result<()> {
        let (filled, pair) = {
            let loads = &self.workload.shared.lock().loads;
            (loads.filled.clone(), loads.pair)
        };
        for (id, count) in filled {
            let rows = self.fetch_from(Table::new(id, 1), table::everything(), Reading::default()).await?;
            self.session.commit_statement().await?;
            if !rows.iter().cloned().eq((0..count).map(|key| Register::new(key, self.workload.shape))) {
                let keys = Vec::from_iter(rows.iter().map(|row| row.key));
                alarm("durability", format!("table {id} was loaded with {count} rows, and has {keys:?}"));
            }
        }
        if pair.is_some() { self.read_sets().await } else { Ok(()) }
    }
}
