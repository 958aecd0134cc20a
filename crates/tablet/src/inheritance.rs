//! What a new log starts from. Unpacking it takes as long as it has leases, so that needs no tablet.

use std::borrow::Cow;
use std::time::Duration;

use lg_lease::{Grant, Holder, LockTable, Term};
use lg_rows::Rows;
use lg_types::release::Version;
use lg_types::{Key, KeyRange, Mode, Span, Timestamp, Token, TxnId};

use crate::key_history::KeyHistory;
use crate::ledger::Ledger;
use crate::ops::GATEWAY_PATIENCE;
use crate::protocol::TRANSACTION_TERM;
use crate::record::{Bases, Entry, Record, Terms, TxnLeases, term_key};
use crate::snapshots::Snapshots;
use crate::tablet::SLICE;

/// Added to a term that is passed on, for a renewal that was sent away to find the new owner.
const REROUTE: Duration = Duration::from_millis(100);

pub struct Inheritance {
    pub range: KeyRange,
    pub ledger: Ledger,
    pub rows: Rows,
    pub txns: Vec<TxnLeases>,
    pub loaders: Vec<TxnId>,
    pub batches: Vec<(TxnId, Token)>,
    /// As [`Entry::TableUnlocked`].
    pub table_unlocked: (Timestamp, bool),
    /// As [`Entry::KeyHistory`], if the last owner could tell.
    pub key_history: Option<KeyHistory>,
    pub terms: Terms,
    pub snapshots: Snapshots,
    pub requests_per_second: f32,
    /// Stores have no floor yet for a tablet that a split has made, so its first need not pass this.
    pub first_floor: Option<Token>,
}

pub struct Unpacked {
    /// Its transactions and terms have gone into `locks`.
    pub from: Inheritance,
    pub locks: LockTable,
    /// The log's first record.
    pub checkpoint: Record,
    /// How much of that is the ledger, which no flush would shorten.
    pub ledger_bytes: u64,
    pub bases: Bases,
}

impl Inheritance {
    /// Whether unpacking it would keep the core thread from its renewals.
    pub fn is_large(&self) -> bool {
        let held = self.txns.iter().map(|txn| txn.grants.len());
        let prepared = self.ledger.prepared.values().map(|open| open.grants.len() + open.batch.rows.len());
        self.ledger.leases.len() + held.chain(prepared).sum::<usize>() > SLICE
    }

    pub fn unpack(mut self, active: Version) -> Unpacked {
        self.ledger.forget_large_outcomes();
        let locks = self.restore_leases();
        // The checkpoint has what this would log.
        self.snapshots.entrust_to(&mut self.rows);
        let (manifest, rows) = (self.rows.manifest(), self.rows.unflushed(&self.snapshots.to_bring()));
        self.snapshots.oldest_logged = rows.iter().map(|(_, at, _)| *at).max().unwrap_or_default();
        let (mut checkpoint, mut bases) = (Record::first(active), Bases::default());
        let mut push = |entry: Entry| bases.write(&entry, &mut checkpoint, || active);
        push(Entry::Checkpoint { ledger: Cow::Borrowed(&self.ledger), manifest, rows });
        self.snapshots.entries().chain(self.ledger.load_entries()).for_each(push);
        let ledger_bytes = postcard::experimental::serialized_size(&self.ledger).unwrap_or_default() as u64;
        Unpacked { from: self, locks, checkpoint, ledger_bytes, bases }
    }

    /// Everyone gets a full term, unless the last owner said how much was left.
    fn restore_leases(&mut self) -> LockTable {
        let (mut locks, terms) = (LockTable::default(), std::mem::take(&mut self.terms));
        let mut restore = |holder, since, term, grants: &mut dyn Iterator<Item = Grant>| {
            locks.begin(holder, since, term);
            grants.for_each(|grant| locks.restore(holder, grant));
        };
        let left_of = |token, full| terms.get(&token).map_or(full, |left| left.saturating_add(REROUTE));
        for TxnLeases { txn, since, grants } in std::mem::take(&mut self.txns) {
            let left = left_of(term_key(txn), TRANSACTION_TERM);
            restore(Holder::Txn(txn), since, Term::Until(left), &mut grants.into_iter());
        }
        for (&token, lease) in &self.ledger.leases {
            let grant = lease.span.clip(&self.range).map(|span| Grant { span, mode: lease.mode, token });
            let left = left_of(token, lease.ttl);
            restore(Holder::Lease(token), token, Term::Until(left), &mut grant.into_iter());
        }
        for prepared in self.ledger.prepared.values_mut() {
            prepared.resolve_at = left_of(term_key(prepared.txn), GATEWAY_PATIENCE);
            prepared.undecided_at = Duration::ZERO;
            // Its fences are on the stores already, so any token will do.
            let (at, token) = (prepared.batch.at, Token(prepared.batch.at.0));
            let row =
                |(key, _): &(Key, _)| Grant { span: Span::Key(key.clone()), mode: Mode::Exclusive, token };
            let mut grants = prepared.batch.rows.iter().map(row).chain(prepared.grants.iter().cloned());
            restore(Holder::Txn(prepared.txn), token, Term::Pinned { at, prepared: true }, &mut grants);
        }
        self.ledger.leases.iter().for_each(|(&token, lease)| lease.label(token, &mut locks));
        locks
    }
}
