//! Keeps rows from being deleted or given other keys, without holding up their other writers.

use lg_tablet::protocol::{KeyNews, KeyWrites, Wait};
use lg_types::{HashMap, Key, KeyRange, Mode, Result, Span, TableId, Timestamp, normalize};
use lg_value::Row;

use crate::route::{Leg, Route};
use crate::{Locking, Session, Table};

fn everything() -> Span {
    Span::Range(KeyRange::default())
}

impl Session {
    /// Leases `keys` in [`Mode::KeyShare`], and returns their rows in any order. Only their keys are sure to be up to date.
    pub async fn share_keys(
        &mut self,
        table: Table,
        mut keys: Vec<Key>,
        wait: Wait,
    ) -> Result<Vec<(Key, Row)>> {
        let (own, mut rows) = (self.txn.tables.get(&table.id), Vec::new());
        keys.retain(|key| {
            let granted = || {
                // A new definition may have keys that its shares did not keep.
                own.filter(|own| own.loads.is_empty() && !own.was_redefined)?
                    .keys
                    .get(key)?
                    .saved
                    .as_ref()
                    .filter(|row| row.is_some())
            };
            let known = own.and_then(|own| own.writes.get(key)).or_else(granted);
            rows.extend(known.cloned().flatten().map(|row| (key.clone(), row)));
            known.is_none()
        });
        if own.is_some_and(|own| own.holds(&everything(), Mode::KeyShare)) {
            rows.extend(Box::pin(self.get_all(table, keys, None)).await?);
        } else if !keys.is_empty() {
            let (newest, spans) = (own.map(|own| own.newest), keys.into_iter().map(Span::Key).collect());
            rows.extend(self.lock_spans(table, spans, Locking::new(Mode::KeyShare, wait)).await?.rows);
            // These rows are not shown, so it does not matter if they are newer than a snapshot.
            self.txn.footprint(table.id).newest = newest.unwrap_or_default();
        }
        Ok(rows)
    }

    /// The answers of [`KeyWrites`] for `keys`, which it has leased.
    pub async fn key_writes(
        &self,
        table: TableId,
        keys: Vec<Key>,
        since: Timestamp,
    ) -> Result<HashMap<Key, KeyNews>> {
        let (kept, others): (Vec<_>, Vec<_>) =
            keys.into_iter().partition(|key| self.has_shared_since(table, key, since));
        let no_news = KeyNews { has_key_write: Some(false), may_be_replaced: false };
        let mut answers = HashMap::from_iter(kept.into_iter().map(|key| (key, no_news)));
        if self.gateway.host.active_version() < KeyWrites::SINCE {
            answers.extend(others.into_iter().map(|key| (key, KeyNews::default())));
            return Ok(answers);
        }
        let spans = normalize(others.into_iter().map(Span::Key).collect());
        let keys_of = |leg: &Leg<Span>| Vec::from_iter(leg.items.iter().map(Span::start).cloned());
        let request = |leg: &Leg<Span>| KeyWrites { keys: keys_of(leg), since };
        for (leg, own) in self.gateway.each(Route::reading(Table::system(table)), &spans, request).await? {
            answers.extend(keys_of(&leg).into_iter().zip(own));
        }
        Ok(answers)
    }

    /// At REPEATABLE READ, fails if another transaction may have deleted one of these rows since the snapshot, or changed
    /// one of its keys. Whatever row has its key by now is then another.
    pub async fn check_keys_kept(&mut self, table: Table, mut keys: Vec<Key>) -> Result<()> {
        let snapshot = self.transaction_snapshot().await?;
        keys.retain(|key| !self.has_written(table.id, key));
        let mut doubts = self.key_writes(table.id, keys, snapshot.at()).await?;
        doubts.retain(|_, news| news.has_key_write != Some(false));
        // An owner that cannot tell, as after a takeover, still knows a row that nobody has written.
        self.check_unchanged(table, doubts.into_keys().map(Span::Key).collect(), &snapshot).await
    }

    /// Whether a lease of the transaction's own has kept `key` from before `time` on.
    fn has_shared_since(&self, table: TableId, key: &Key, time: Timestamp) -> bool {
        let oldest =
            self.txn.tables.get(&table).and_then(|own| own.oldest_in(&Span::Key(key.clone()).to_range()));
        oldest.is_some_and(|hold| hold.token.0 <= time.0)
    }

    /// Until the transaction ends, nobody else deletes a row of `table` or changes its keys.
    pub async fn share_all_keys(&mut self, table: Table, wait: Wait) -> Result<()> {
        let locking = Locking { wait, ..Locking::without_rows(Mode::KeyShare) };
        self.lock_spans(table, vec![everything()], locking).await.map(drop)
    }
}
