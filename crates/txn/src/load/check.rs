//! Makes sure that a load's keys are new, in rounds. Each looks only at what the table has got since the last.

use std::sync::Arc;

use lg_rows::{Clashes, RowNumber, ShardRef, Stack};
use lg_types::{HashSet, Key, KeyRange, Result, SqlState, Timestamp};

use super::{Staged, find_among};
use crate::{Gateway, Snapshot, Table};

/// Each follows a change of owner just after its snapshot was taken.
const MAX_ROUNDS: usize = 10;
const KEYS_AT_ONCE: usize = 1024;

#[derive(Clone, Default)]
pub(super) struct Checked {
    /// The table had none of the keys then.
    at: Option<Timestamp>,
    /// No row in these files has one.
    files: Arc<HashSet<ShardRef>>,
}

impl Staged {
    pub(super) async fn check(&mut self, gateway: &Arc<Gateway>) -> Result<()> {
        if self.loaded.replaces {
            return Ok(());
        }
        for _ in 1..MAX_ROUNDS {
            match self.check_once(gateway).await {
                Err(lost) if lost.state == SqlState::SNAPSHOT_TOO_OLD => {}
                checked => return checked,
            }
        }
        self.check_once(gateway).await
    }

    async fn check_once(&mut self, gateway: &Arc<Gateway>) -> Result<()> {
        let (this, range) = (&*self, self.loaded.range());
        let snapshot = &gateway.snapshot_of(vec![(self.table.id, range.clone())]).await?;
        let mut parts = gateway.by_tablet(self.table.id, &range);
        parts.retain(|part| self.loaded.within(part).is_some());
        let check = |part: KeyRange| async move {
            this.notice.load.persist_on(&this.loaded, || this.check_part(gateway, &part, snapshot)).await
        };
        let checks = Vec::from_iter(parts.into_iter().map(check));
        let files = self.notice.load.crew.each(checks).await?;
        Arc::make_mut(&mut self.checked.files).extend(files.into_iter().flatten());
        self.checked.at = Some(snapshot.at());
        Ok(())
    }

    /// Returns the files that it has looked at.
    async fn check_part(
        &self,
        gateway: &Arc<Gateway>,
        part: &KeyRange,
        now: &Snapshot,
    ) -> Result<Vec<ShardRef>> {
        let (table, load) = (Table::system(self.table.id), &self.notice.load);
        if let Some(since) = self.checked.at
            && let Some(written) = gateway.written(table, part, [since, now.at()]).await?
        {
            return self.check_keys(gateway, written).await.map(|()| Vec::new());
        }
        let parts = gateway.plan_scan(table, part, now).await?;
        let stacks = Vec::from_iter(parts.into_iter().map(|part| part.into_stack()));
        let files = stacks.iter().flat_map(Stack::files).collect();
        let tasks = stacks
            .into_iter()
            .flat_map(|stack| Clashes::plan(&self.loaded, stack, &self.checked.files, load));
        let run = |task| async move { self.check_keys(gateway, load.crew.assign(task).await?).await };
        let runs = Vec::from_iter(tasks.map(run));
        load.crew.each(runs).await.map(|_| files)
    }

    /// Fails if the load has one of these sorted keys, and the transaction would see a row there without it.
    async fn check_keys(&self, gateway: &Arc<Gateway>, suspects: Vec<Key>) -> Result<()> {
        for suspects in suspects.chunks(KEYS_AT_ONCE) {
            let own = Vec::from_iter(self.find(suspects).await?.into_iter().map(|(key, _)| key));
            let (earlier, rest) = find_among(&self.earlier, own).await?;
            let saved = gateway.session("").get_all(Table::system(self.table.id), rest, None).await?;
            if let Some((key, row)) =
                earlier.into_iter().filter_map(|(key, row)| Some((key, row?))).chain(saved).next()
            {
                return Err(self.notice.load.clash(key, &row, RowNumber::NONE));
            }
        }
        Ok(())
    }

    /// Whether `snapshot` is sure to have none of its keys.
    pub(crate) async fn is_apart_from(&self, gateway: &Gateway, snapshot: &Snapshot) -> Result<bool> {
        let (load, none) = (&self.notice.load, HashSet::default());
        let parts = gateway.plan_scan(Table::system(self.table.id), &self.loaded.range(), snapshot).await?;
        let tasks =
            parts.into_iter().flat_map(|part| Clashes::plan(&self.loaded, part.into_stack(), &none, load));
        let runs = Vec::from_iter(tasks.map(|task| load.crew.assign(task)));
        Ok(load.crew.each(runs).await?.iter().all(Vec::is_empty))
    }

    /// Whether others may have written one of its keys between `since` and its check.
    pub(crate) async fn may_be_written_since(
        &self,
        gateway: &Arc<Gateway>,
        since: Timestamp,
    ) -> Result<bool> {
        let Some(checked) = self.checked.at else { return Ok(true) };
        for part in gateway.by_tablet(self.table.id, &self.loaded.range()) {
            match gateway.written(Table::system(self.table.id), &part, [since, checked]).await? {
                Some(keys) if keys.is_empty() || self.find(&keys).await?.is_empty() => {}
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    /// [`Staged::check_keys`], for another load of its transaction.
    pub(super) async fn check_against(&self, gateway: &Arc<Gateway>, earlier: &Staged) -> Result<()> {
        let (load, none) = (&self.notice.load, HashSet::default());
        let tasks = earlier.loaded.stacks().flat_map(|stack| Clashes::plan(&self.loaded, stack, &none, load));
        let run = |task: Clashes| async move {
            self.check_keys(gateway, load.persist_on(&self.loaded, || load.crew.assign(task.clone())).await?)
                .await
        };
        let runs = Vec::from_iter(tasks.map(run));
        load.crew.each(runs).await.map(drop)
    }
}
