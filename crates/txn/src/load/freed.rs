//! Makes whoever wants a unique value wait for the open load that frees it.
//!
//! Those values are too many to lease. So the load marks their range with [`Mode::KeyChange`], which holds up no writer.
//! One that finds a value taken asks whether a load with such a mark has freed it, and only then waits for that load.

use futures::future::try_join_all;
use lg_tablet::protocol::Claimants;
use lg_types::{HashMap, HashSet, Key, Mode, Result, Span, TableId, Timestamp};

use super::Staged;
use crate::session::others_writes::{Asking, HeldKeys};
use crate::{Locking, Session, Table, Wait};

/// The values of one index that others' loads may have freed.
struct Freed {
    index: Table,
    keys: Vec<Key>,
    /// As [`HeldKeys::beacons`].
    beacons: HashMap<Key, Key>,
}

fn spans(keys: &[Key]) -> Vec<Span> {
    keys.iter().cloned().map(Span::Key).collect()
}

impl Staged {
    /// A key of its own, above all values, that a load which frees any leases along with its mark. A wait for the mark
    /// would also be one for all other marks over the same value.
    pub(crate) fn beacon(&self) -> Option<Key> {
        let key = [&[u8::MAX][..], &self.notice.given_at.0.to_be_bytes()].concat();
        self.deletes_any.then(|| key[..].into())
    }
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
        let marks = staged.beacon().map(Span::Key).into_iter().chain([Span::Range(staged.loaded.range())]);
        self.lock(staged.table, marks.collect(), Locking::without_rows(Mode::KeyChange)).await?;
        self.txn.show_loads();
        Ok(())
    }

    /// It has leased these entries after `since`, and found them `taken`. Returns those that are free by now.
    pub async fn await_freed_values(
        &mut self,
        mut taken: Vec<(Table, Key)>,
        since: Timestamp,
        mut wait: Wait,
    ) -> Result<HashSet<(TableId, Key)>> {
        let (mut free, mut passed) = (HashSet::default(), HashSet::default());
        while !taken.is_empty() && self.gateway.host.active_version() >= Claimants::SINCE {
            let asking = Asking::before(wait);
            let mut freed = self.freed_among(std::mem::take(&mut taken), &asking).await?;
            asking.count_against(&mut wait);
            // The load's commit needs them all.
            for Freed { index, keys, .. } in &mut freed {
                self.give_up_unwritten(index.id, keys.clone(), since).await?;
                keys.retain(|key| !self.holds(index.id, &Span::Key(key.clone()), Mode::KeyShare));
            }
            freed.retain(|own| !own.keys.is_empty());
            for Freed { index, keys, beacons } in &freed {
                // A load can lose its beacon, and keep its mark.
                let to_await =
                    |key| beacons.get(key).filter(|&own| !passed.contains(own)).unwrap_or(key).clone();
                let awaited = Vec::from_iter(keys.iter().map(to_await));
                self.lock(*index, spans(&awaited), Locking { wait, ..Locking::without_rows(Mode::KeyShare) })
                    .await?;
                self.give_up_unwritten(index.id, awaited.clone(), since).await?;
                passed.extend(awaited);
            }
            for Freed { index, keys, .. } in freed {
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

    async fn freed_among(&self, mut taken: Vec<(Table, Key)>, asking: &Asking) -> Result<Vec<Freed>> {
        taken.sort_by_key(|(index, _)| index.id);
        let mut asks = Vec::new();
        for own in taken.chunk_by(|a, b| a.0.id == b.0.id) {
            let (index, keys) = (own[0].0, Vec::from_iter(own.iter().map(|(_, key)| key.clone())));
            asks.push(async move {
                let HeldKeys { written, beacons, .. } =
                    self.held_by_others(index, keys, Mode::KeyShare, asking).await?;
                Ok(Freed { index, keys: Vec::from_iter(written), beacons })
            });
        }
        try_join_all(asks).await
    }
}
