//! Bulk loads, which fill new tables by writing segments and having the tablets adopt them.

use std::time::Duration;

use lg_tablet::protocol::Adopt;
use lg_txn::{Reading, Table};
use lg_types::{Result, TableId};
use lg_value::Layout;

use super::Client;
use super::receipts::define;
use crate::history::Kind;
use crate::table::{self, Register};
use crate::trace::alarm;

/// The longest time between a batch's segments and their adoption. A real batch takes about as long to write.
const UNDER_WAY: Duration = Duration::from_millis(600);

impl Client {
    pub(super) async fn load(&mut self) {
        let Ok(table) = self.services.gateway.create_table().await else { return };
        let op = self.workload.history.begin(Kind::Load, &[], None);
        let filled = self.fill(table).await;
        self.workload.history.end(op, filled.clone().map(drop));
        match filled {
            Ok(rows) => self.workload.shared.lock().loaded.push((table, rows)),
            Err(_) => drop(self.services.gateway.drop_table(table).await),
        }
    }

    /// Returns how many rows it has saved.
    async fn fill(&mut self, id: TableId) -> Result<i64> {
        let (services, mut end) = (self.services.clone(), 0);
        define(&services, id, Layout { version: Layout::FILLING, ..table::layout() }, Vec::new()).await?;
        for _ in 0..self.rng.u8(1..8) {
            let start = end;
            end += self.rng.i64(1..=self.workload.shape.registers / 4);
            let row = |key| (table::key(key), Register::new(key, self.workload.shape).row());
            let loaded =
                services.storage.clone().load(id, table::layout(), (start..end).map(row).collect()).await?;
            self.rest(UNDER_WAY).await;
            let gateway = &services.gateway;
            let adopt = |loaded| async move {
                let adopt = Adopt(loaded);
                gateway.ask_each(Table::system(id), &adopt.0.range, |_| adopt.clone()).await
            };
            services.storage.clone().offer(loaded, adopt).await?;
        }
        define(&services, id, table::layout(), Vec::new()).await.map(|()| end)
    }

    /// Each table whose load was acknowledged must have just its rows. No load may be running.
    pub(super) async fn check_loads(&mut self) -> Result<()> {
        let loaded = self.workload.shared.lock().loaded.clone();
        for (id, count) in loaded {
            let rows = self.fetch_from(Table::new(id, 1), table::everything(), Reading::default()).await?;
            self.session.commit_statement().await?;
            if !rows.iter().cloned().eq((0..count).map(|key| Register::new(key, self.workload.shape))) {
                let keys = Vec::from_iter(rows.iter().map(|row| row.key));
                alarm("durability", format!("table {id} was loaded with {count} rows, and has {keys:?}"));
            }
        }
        Ok(())
    }
}
