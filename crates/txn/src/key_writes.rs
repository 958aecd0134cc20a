//! Decides which of a transaction's writes key shares must follow: those that free a key, and those after a `FOR UPDATE`.
//!
//! Owners go by the lease under which a row is committed. But a lease is chosen before its row is known, and may be raised
//! after the write. So just before the commit, every other written row's is weakened.

use lg_tablet::protocol::{AdmitSharers, KeyWrites};
use lg_types::{Key, Mode, Result, Span, TableId, normalize};

use crate::footprint::Footprint;
use crate::leases::without;
use crate::route::{Leg, Route};
use crate::{Reading, Scan, Session, Table};

/// What has come of a lease that keeps key shares out.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Intent {
    Idle,
    ForUpdate,
    KeyWrite,
}

impl Footprint {
    pub(crate) fn intent(&mut self, key: &Key) -> Option<&mut Intent> {
        if self.has_intents { self.keys.get_mut(key)?.intent.as_mut() } else { None }
    }

    /// The keys whose leases keep key shares out, though it has only updated their rows.
    fn plain_writes(&self) -> impl Iterator<Item = &Key> {
        let plain =
            self.keys.iter().filter(|(_, held)| held.intent.is_some_and(|own| own < Intent::KeyWrite));
        plain.map(|(key, _)| key).filter(|key| matches!(self.writes.get(key), Some(Some(_))))
    }

    pub(crate) fn may_admit_sharers(&self) -> bool {
        self.has_intents && self.plain_writes().next().is_some()
    }
}

impl Session {
    /// A lock in [`Mode::Total`] has accepted the row of `key`.
    pub fn note_for_update(&mut self, table: TableId, key: &Key) {
        self.txn.raise_intent(table, key, Intent::ForUpdate);
    }

    /// It has deleted that row or changed one of its keys, and has the lease for it.
    pub fn note_key_write(&mut self, table: TableId, key: &Key) {
        self.txn.raise_intent(table, key, Intent::KeyWrite);
    }

    /// The sorted `spans`, with each key that it has written by itself, since the lease of a range cannot be weakened.
    pub fn set_writes_apart(&self, table: TableId, spans: Vec<Span>) -> Vec<Span> {
        let Some(own) = self.txn.tables.get(&table) else { return spans };
        let cut = |span| match span {
            Span::Range(range) => {
                let written = Vec::from_iter(own.writes.range(&range).map(|(key, _)| Span::Key(key.clone())));
                [without(range, &written), written].concat()
            }
            key => vec![key],
        };
        normalize(spans.into_iter().flat_map(cut).collect())
    }

    /// The latest saved rows in those of `spans` that it cannot write yet, by which to choose their leases. It takes
    /// none, and the transaction does not rely on what it shows.
    pub fn look_ahead(&self, table: Table, spans: &[Span]) -> Result<Scan> {
        let mut unheld = Vec::new();
        for span in spans.iter().filter(|span| !self.holds(table.id, span, Mode::Exclusive)) {
            self.leases.cut(table.id, span, |piece, lease| unheld.extend(lease.is_none().then_some(piece)));
        }
        self.gateway.session(&self.role).start_scan(
            self.as_saved(table)?,
            normalize(unheld),
            Reading::default(),
        )
    }

    pub(crate) async fn admit_sharers_to_plain_writes(&self) -> Result<()> {
        let is_active = self.gateway.host.active_version() >= KeyWrites::SINCE;
        let Some(holder) = self.txn.holder.as_ref().filter(|_| is_active) else { return Ok(()) };
        let request = |leg: &Leg<Span>| AdmitSharers {
            txn: holder.id,
            keys: leg.items.iter().map(Span::start).cloned().collect(),
        };
        for (&table, own) in Vec::from_iter(self.txn.tables.iter().filter(|(_, own)| own.has_intents)) {
            let spans = normalize(own.plain_writes().cloned().map(Span::Key).collect());
            if !spans.is_empty() {
                self.gateway.each(Route::reading(Table::system(table)), &spans, request).await?;
            }
        }
        Ok(())
    }
}
