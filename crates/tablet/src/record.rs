//! What a tablet's log holds, and how a successor replays it. `docs/formats/tablet-log.md` has the format.

mod listed;
mod manifests;

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lg_lease::Grant;
use lg_log::{Fence, Log, Lsn};
use lg_rows::{History, LoadId, Loaded, Manifest, ManifestEdit, Stamps};
use lg_types::release::{self, REHEARSAL, Release, formats};
use lg_types::{HashMap, Key, Mode, RequestId, Result, Span, Timestamp, Token, TxnId, error};
use lg_value::Row;
use serde::{Deserialize, Serialize};

pub use self::listed::Listed;
pub use self::manifests::Bases;
use crate::key_history::KeyHistory;
use crate::ledger::{Batch, Lease, Ledger, Outcome, Prepared};
use crate::protocol::Offer;
use crate::snapshots::{Carried, Kept};

/// Each version has only added to the one before.
const NEWEST: u8 = formats::TABLET_LOG.at(release::NEWEST);
/// What the records are marked with that follow a log's first, which has the version that was active then.
const VERSION: u8 = 4;

pub type Version = (Key, Timestamp, Option<Row>);

pub type Written = (Key, Option<Row>);

/// At least what it takes in a record.
pub fn bytes_of((key, row): &Written) -> usize {
    8 + key.len() + row.as_ref().map_or(0, |row| row.0.len())
}

/// What is left of each explicit lease's term, and of the wait for word from each transaction's gateway.
pub type Terms = HashMap<Token, Duration>;

/// Stands for `txn` in [`Terms`]. No clock gives a time twice, so no lease has this token.
pub fn term_key(txn: TxnId) -> Token {
    Token(txn.0.0)
}

#[derive(Serialize, Deserialize)]
pub enum Entry<'a> {
    /// Alone in its record, but for a [`Entry::Keep`] for each kept snapshot, its loads and its last table lock. The first of a log brings the versions
    /// that no segment has: the latest of each row, and those that kept snapshots see.
    Checkpoint {
        ledger: Cow<'a, Ledger>,
        manifest: Manifest,
        rows: Vec<Version>,
    },
    /// A new list of segments, which hold all rows logged up to `flushed`.
    Segments {
        manifest: Manifest,
        flushed: Lsn,
    },
    Ceiling(Timestamp),
    Outcome(RequestId, Outcome),
    Write(Batch),
    Prepare(RequestId, Prepared),
    Decide(RequestId, Option<Timestamp>),
    Grant(Token, Lease),
    Use(Token, RequestId),
    End(Token),
    /// The owner has stopped for good, so its exact clock, leases and snapshots can pass on.
    Handover {
        ceiling: Timestamp,
        txns: Vec<TxnLeases>,
        terms: Terms,
        snapshots: Vec<Carried>,
    },
    Retire,
    /// Some rows of the next batch in this record. A large one is encoded a slice at a time.
    Rows(Cow<'a, [Written]>),
    /// A snapshot that a successor must keep for this term: from these segments, or else from the tablet's rows.
    Keep(Timestamp, Duration, Option<Manifest>),
    Forget(Timestamp),
    /// From this time on, stores keep the load's segments.
    Expect(LoadId, Timestamp),
    StopExpecting(LoadId),
    /// Part of the prepare before it. The record that commits that has the new list of segments.
    Loads(RequestId, Vec<Loaded>),
    /// Part of the manifest before it.
    History(Arc<History>),
    /// Part of the handover before it: the transactions that have leased gaps.
    Loaders(Vec<TxnId>),
    /// Likewise those that hold the rest of a batch, each with a token that the floor must not pass.
    Batches(Vec<(TxnId, Token)>),
    /// When a table lock last ended, and whether that is more than an assumption. The highest time means that one is held,
    /// which may end with this owner.
    TableUnlocked(Timestamp, bool),
    /// Part of the manifest before it.
    Stamps(Arc<Stamps>),
    /// Part of the handover before it.
    KeyHistory(KeyHistory),
    /// Stands for [`Entry::Segments`], with its history and stamps. Only [`Bases`] writes or reads it.
    Edit(Box<ManifestEdit>, Lsn),
    /// Likewise for an [`Entry::Keep`] with segments.
    KeepEdit(Timestamp, Duration, Box<ManifestEdit>),
    /// Those of the next prepare in this record, whose own list is then empty.
    Participants(Listed),
    /// It lasts until the next offer or layout.
    Offer(Arc<Offer>),
}

impl Entry<'_> {
    /// Those of its batch, if it has one.
    pub fn rows(&mut self) -> Option<&mut Vec<Written>> {
        match self {
            Entry::Write(batch) | Entry::Prepare(_, Prepared { batch, .. }) => Some(&mut batch.rows),
            _ => None,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TxnLeases {
    pub txn: TxnId,
    pub since: Token,
    pub grants: Vec<Grant>,
}

/// A record being filled.
#[derive(Default)]
pub struct Record(Vec<u8>);

impl Record {
    /// A log's first record, which is never joined to another.
    pub fn first(active: release::Version) -> Record {
        match formats::TABLET_LOG.at(active) {
            // This made-up version has a second byte in its header.
            REHEARSAL => Record(vec![REHEARSAL, u8::MAX]),
            version => Record(vec![version]),
        }
    }

    /// Sets room aside, since growing would copy all that it has.
    pub fn expect(&mut self, bytes: usize) {
        self.0.reserve(bytes);
    }

    pub fn push(&mut self, entry: &Entry) {
        if self.0.is_empty() {
            self.0.reserve(512);
            self.0.push(VERSION);
        }
        postcard::to_io(entry, &mut self.0).expect("an entry can be written to memory");
        if let Entry::Checkpoint { manifest, .. } | Entry::Segments { manifest, .. } = entry {
            let (history, stamps) = (manifest.history.clone(), manifest.stamps.clone());
            [history.map(Entry::History), stamps.map(Entry::Stamps)]
                .iter()
                .flatten()
                .for_each(|part| self.push(part));
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn take(&mut self) -> Bytes {
        std::mem::take(&mut self.0).into()
    }

    /// Moves its entries to the end of `log`, where they share a record with any others that have yet to leave.
    pub fn join(&mut self, log: &Log, fences: &[Fence]) -> Lsn {
        log.join(&mut self.0, size_of_val(&VERSION), fences)
    }
}

/// A tablet's state at the end of its last log.
#[derive(Default)]
pub struct Replayed {
    pub ledger: Ledger,
    pub manifest: Manifest,
    /// In the order they were logged.
    pub rows: Vec<Version>,
    /// Older snapshots may need a version that an earlier owner did not pass on.
    pub oldest_snapshot: Timestamp,
    pub txns: Vec<TxnLeases>,
    pub is_handed_over: bool,
    pub loaders: Vec<TxnId>,
    pub batches: Vec<(TxnId, Token)>,
    pub table_unlocked: Option<(Timestamp, bool)>,
    pub key_history: Option<KeyHistory>,
    pub terms: Terms,
    pub kept: Kept,
    pub snapshots: Vec<Carried>,
}

/// Records before the first checkpoint are leftovers of trimming: that checkpoint replaces the ledger they
/// built, and their rows are in segments. Only their edits may lack their bases.
pub fn replay(payloads: Vec<(Lsn, Bytes)>, release: &Release) -> Result<Replayed> {
    let mut state = Replayed::default();
    let mut rows: Vec<(Lsn, Version)> = Vec::new();
    let mut found_checkpoint = payloads.is_empty();
    let (mut bases, mut misfit) = (Bases::default(), None);
    for (lsn, payload) in payloads {
        let mut rest = match &payload[..] {
            [1..=NEWEST, rest @ ..] => rest,
            [REHEARSAL, _, rest @ ..] if release.speaks(REHEARSAL) => rest,
            unknown => {
                let version = unknown.first().copied().unwrap_or_default();
                return Err(error!(
                    DATA_CORRUPTED,
                    "its log has format {version}; this build reads up to {NEWEST}"
                ));
            }
        };
        let (mut ahead, mut listed) = (Vec::new(), None);
        while !rest.is_empty() {
            let logged: Entry;
            (logged, rest) = postcard::take_from_bytes(rest)
                .map_err(|cause| error!(DATA_CORRUPTED, "log record {} is malformed: {cause}", lsn.0))?;
            let Some(mut entry) = bases.read(logged) else {
                misfit = misfit.or(Some(lsn));
                continue;
            };
            if let Some(rows) = entry.rows().filter(|_| !ahead.is_empty()) {
                *rows = std::mem::take(&mut ahead);
            }
            if let Entry::Participants(own) = entry {
                listed = Some(own);
                continue;
            }
            match &mut entry {
                Entry::Rows(rows) => ahead.append(rows.to_mut()),
                Entry::Prepare(_, prepared) if let Some(listed) = listed.take() => {
                    prepared.participants = listed.read(&prepared.batch.rows).ok_or_else(|| {
                        error!(DATA_CORRUPTED, "log record {} names a row that it lacks", lsn.0)
                    })?;
                }
                Entry::Checkpoint { rows: brought, .. } => {
                    (found_checkpoint, misfit) = (true, None);
                    state.kept.clear();
                    let times = brought.iter().map(|(_, at, _)| *at);
                    state.oldest_snapshot = times.fold(state.oldest_snapshot, Timestamp::max);
                    rows.extend(brought.drain(..).map(|version| (lsn, version)));
                }
                Entry::Segments { flushed, .. } => rows.retain(|(logged, _)| logged > flushed),
                Entry::Handover { txns, terms, snapshots, .. } => {
                    (state.is_handed_over, state.terms) = (true, std::mem::take(terms));
                    (state.txns, state.snapshots) = (std::mem::take(txns), std::mem::take(snapshots))
                }
                Entry::Loaders(loaders) => state.loaders = std::mem::take(loaders),
                Entry::Batches(batches) => state.batches = std::mem::take(batches),
                Entry::TableUnlocked(at, is_seen) => state.table_unlocked = Some((*at, *is_seen)),
                Entry::KeyHistory(history) => state.key_history = Some(history.clone()),
                Entry::Keep(at, term, manifest) => drop(state.kept.insert(*at, (*term, manifest.take()))),
                Entry::Forget(at) => drop(state.kept.remove(at)),
                _ => {}
            }
            if let Some(Batch { at, rows: written, .. }) = state.ledger.apply(entry) {
                rows.extend(written.into_iter().map(|(key, row)| (lsn, (key, at, row))));
            }
        }
    }
    if !found_checkpoint {
        return Err(error!(DATA_CORRUPTED, "its log has no checkpoint"));
    }
    if let Some(Lsn(lsn)) = misfit {
        return Err(error!(DATA_CORRUPTED, "log record {lsn} edits a list of segments that the log lacks"));
    }
    // Since version 5, each checkpoint tells of table locks.
    if state.table_unlocked.is_none() {
        state.ledger.prepared.values_mut().for_each(assume_key_changes);
    }
    state.manifest = bases.into_own();
    state.rows = rows.into_iter().map(|(_, version)| version).collect();
    Ok(state)
}

/// Before version 5, a prepare did not say which of its rows lose their keys, so any may.
fn assume_key_changes(Prepared { batch, grants, .. }: &mut Prepared) {
    let grant = |(key, _): &Written| Grant {
        span: Span::Key(key.clone()),
        mode: Mode::Total,
        token: Token(batch.at.0),
    };
    grants.extend(batch.rows.iter().map(grant));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_row_of_a_prepare_of_version_4_may_be_losing_its_key() {
        for (is_old, modes) in [(true, vec![Mode::Total]), (false, vec![])] {
            let (at, mut record) = (Timestamp(1), Record::default());
            let batch = Batch { at, rows: vec![(Key::from(&b"a"[..]), None)], layout: None };
            let (grants, participants, loads, resolve_at, is_in_doubt, undecided_at, since) =
                Default::default();
            let prepared = Prepared {
                txn: TxnId(at),
                batch,
                grants,
                participants,
                loads,
                resolve_at,
                is_in_doubt,
                undecided_at,
                since,
            };
            record.push(&Entry::Checkpoint {
                ledger: Cow::default(),
                manifest: Manifest::default(),
                rows: Vec::new(),
            });
            if !is_old {
                record.push(&Entry::TableUnlocked(at, false));
            }
            record.push(&Entry::Prepare(RequestId(at), prepared));
            let ledger = replay(vec![(Lsn(1), record.take())], &Release::own()).unwrap().ledger;
            assert_eq!(
                Vec::from_iter(ledger.prepared[&RequestId(at)].grants.iter().map(|own| own.mode)),
                modes
            );
        }
    }
}
