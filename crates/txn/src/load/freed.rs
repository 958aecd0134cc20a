//! Makes whoever wants a unique value wait for the open load that frees it.
//!
//! Those values are too many to lease. So the load marks their range with [`Mode::KeyChange`], which holds up no writer.
//! One that finds a value taken asks whether a load with such a mark has freed it, and only then waits for that mark.

use futures::future::try_join_all;
use lg_tablet::protocol::Claimants;
use lg_types::{HashSet, Key, Mode, Result, Span, TableId, Timestamp};

use crate::{Locking, Session, Table, Wait};

fn spans(keys: &[Key]) -> Vec<Span> {
    keys.iter().cloned().map(Span::Key).collect()
}

impl Session {
    /// Call after a load of a unique `index`, before its client hears of it.
    pub async fn lease_freed_values(&mut self, index: TableId) -> Result<()> {
        let Some(staged) = self.staged(index).last().filter(|last| last.deletes_any).cloned() else {
            return Ok(());
        };
        self.note_entries(index);
        if self.gateway.host.active_version() < Claimants::SINCE {
            // Nobody would ask, so it leases them, and all between them.
            return self.lock_gaps(&staged, true, None).await.map(drop);
        }
        let range = vec![Span::Range(staged.loaded.range())];
        self.lock(staged.table, range, Locking::without_rows(Mode::KeyChange)).await?;
        self.txn.show_loads();
        Ok(())
    }

    /// It has leased these entries after `since`, and found them `taken`. Returns those that are free by now.
    pub async fn await_freed_values(
        &mut self,
        mut taken: Vec<(Table, Key)>,
        since: Timestamp,
        wait: Wait,
    ) -> Result<HashSet<(TableId, Key)>> {
        let mut free = HashSet::default();
        while !taken.is_empty() && self.gateway.host.active_version() >= Claimants::SINCE {
            let mut freed = self.freed_among(std::mem::take(&mut taken)).await?;
            // The load's commit needs them all.
            for (index, keys) in &mut freed {
                self.give_up_unwritten(index.id, keys.clone(), since).await?;
                keys.retain(|key| !self.holds(index.id, &Span::Key(key.clone()), Mode::KeyShare));
            }
            freed.retain(|(_, keys)| !keys.is_empty());
            for (index, keys) in &freed {
                self.lock(*index, spans(keys), Locking { wait, ..Locking::without_rows(Mode::KeyShare) })
                    .await?;
                self.give_up_unwritten(index.id, keys.clone(), since).await?;
            }
            for (index, keys) in freed {
                let locking = Locking { to_fill: true, ..Locking::new(Mode::Exclusive, wait) };
                let rows = self.lock(index, spans(&keys), locking).await?.rows;
                for key in keys {
                    match rows.binary_search_by(|(own, _)| own.cmp(&key)) {
                        Ok(_) => taken.push((index, key)),
                        Err(_) => _ = free.insert((index.id, key)),
                    }
                }
            }
        }
        Ok(free)
    }

    async fn freed_among(&self, mut taken: Vec<(Table, Key)>) -> Result<Vec<(Table, Vec<Key>)>> {
        taken.sort_by_key(|(index, _)| index.id);
        let mut asks = Vec::new();
        for own in taken.chunk_by(|a, b| a.0.id == b.0.id) {
            let (index, keys) = (own[0].0, Vec::from_iter(own.iter().map(|(_, key)| key.clone())));
            asks.push(async move {
                let held = self.held_by_others(index, keys, Mode::KeyShare).await?;
                Ok((index, Vec::from_iter(held.written)))
            });
        }
        try_join_all(asks).await
    }
}
