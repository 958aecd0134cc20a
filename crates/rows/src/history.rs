//! A tablet's recent changes in the order of their commits, for feeds and archives (journal/change-feed.md).
//!
//! Memtables list their writes by time too. A flush writes that list to *change segments*, and a load's own segments
//! serve as they are. The manifest names both kinds, so they are repaired, moved and deleted as any segment is.

mod read;
mod write;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lg_segment::Segment;
use lg_types::{Key, KeyRange, Timestamp};
use lg_value::Row;
use serde::{Deserialize, Serialize};

pub use self::read::{ChangePage, ChangePlan, changes_are_gone};
pub(crate) use self::write::{Tidied, Tidying};
use crate::Rows;
use crate::manifest::Run;

/// A place in the order of a table's changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub at: Timestamp,
    pub key: Key,
}

/// What one transaction did to one row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowChange {
    pub position: Position,
    /// `None` deletes. Until its reader strips that, it may have a [`lg_value::Remark`].
    pub row: Option<Row>,
    /// Whether the key had a row before. A reader gets `None` only if that row's segment is lost for good.
    pub had_row: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    retention: Duration,
    /// When that was chosen. A late copy of an earlier choice is ignored.
    chosen: Timestamp,
    /// It has every change after this time.
    since: Timestamp,
    cutoff: Cutoff,
    /// When its table was retired.
    ended: Option<Timestamp>,
    /// Those that share keys are in the order in which they were made. After a takeover, two may have the same change.
    pieces: Vec<Arc<Piece>>,
}

/// Why a history goes no further back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Cutoff {
    Start,
    Expired,
    TooMany,
    DiskFull,
    Loss,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    /// After a split, its segments have other keys too.
    range: KeyRange,
    first: Position,
    newest: Timestamp,
    run: Run,
    kind: Kind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Kind {
    /// One change segment, and the last position in each of its files.
    Changes(Vec<Position>),
    Load {
        replaces: bool,
    },
}

impl Position {
    /// Past every change up to `at`.
    pub fn after(at: Timestamp) -> Position {
        Position { at: Timestamp(at.0.saturating_add(1)), key: Key::default() }
    }
}

impl Cutoff {
    pub fn detail(self) -> &'static str {
        match self {
            Cutoff::Start => "The table has not kept its changes all the time since.",
            Cutoff::Expired => "They are older than the table's keep_changes.",
            Cutoff::TooMany => "A tablet has had more changes since than it may keep.",
            Cutoff::DiskFull => "They were given up because the disks were full.",
            Cutoff::Loss => "`accept-loss` has given up rows of the table since.",
        }
    }
}

impl History {
    pub(crate) fn pieces(&self) -> &[Arc<Piece>] {
        &self.pieces
    }

    pub(crate) fn with_pieces(&self, pieces: Vec<Arc<Piece>>) -> History {
        History { pieces, ..*self }
    }

    pub(crate) fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.pieces.iter().flat_map(|piece| &piece.run.0)
    }

    pub(crate) fn replace(&mut self, segment: &Arc<Segment>) {
        for piece in &mut self.pieces {
            if let Some(nth) = piece.run.0.iter().position(|old| old.is_same_as(segment)) {
                Arc::make_mut(piece).run.0[nth] = segment.clone();
            }
        }
    }

    pub(crate) fn add(&mut self, pieces: impl IntoIterator<Item = Piece>) {
        self.pieces.extend(pieces.into_iter().filter(|piece| piece.newest > self.since).map(Arc::new));
    }

    pub(crate) fn add_load(&mut self, range: KeyRange, run: Run, at: Timestamp, replaces: bool) {
        let first = Position { at, key: Key::default() };
        self.add([Piece { range, first, newest: at, run, kind: Kind::Load { replaces } }]);
    }

    fn forget_until(&mut self, at: Timestamp, cutoff: Cutoff) {
        if at > self.since {
            (self.since, self.cutoff) = (at, cutoff);
        }
        self.pieces.retain(|piece| piece.newest > self.since);
    }

    pub(crate) fn clip(&self, range: &KeyRange) -> History {
        let clip = |piece: &Arc<Piece>| {
            let range = piece.range.intersect(range)?;
            let run = Run(piece.run.segments_in(&range).to_vec());
            (!run.0.is_empty()).then(|| Arc::new(Piece { range, run, ..Piece::clone(piece) }))
        };
        History { pieces: self.pieces.iter().filter_map(clip).collect(), ..*self }
    }

    /// Of neighbours that merge `now`.
    pub(crate) fn join(all: &[Option<&History>], now: Timestamp) -> Option<History> {
        let kept = || all.iter().flatten();
        let pieces = kept().flat_map(|own| own.pieces.iter().cloned()).collect();
        let mut whole = History { pieces, ..**kept().max_by_key(|own| own.chosen)? };
        for (since, cutoff) in
            all.iter().map(|own| own.map_or((now, Cutoff::Start), |own| (own.since, own.cutoff)))
        {
            whole.forget_until(since, cutoff);
        }
        // Each may have repaired a segment that they share, and so know other stores for it.
        kept().flat_map(|own| own.segments()).for_each(|segment| whole.replace(segment));
        Some(whole)
    }
}

impl Rows {
    pub fn keeps_changes(&self) -> bool {
        self.history().is_some()
    }

    pub(crate) fn history(&self) -> Option<&History> {
        self.current().manifest.history.as_deref()
    }

    /// Call when its table is retired. Returns whether the manifest changed.
    pub fn end_history(&mut self) -> bool {
        let mut next = self.current().clone();
        let Some(history) = next.manifest.history_mut().filter(|history| history.ended.is_none()) else {
            return false;
        };
        history.ended = Some(self.storage.host.clock.now());
        self.advance(next);
        true
    }

    pub fn end_of_history(&self) -> Option<Timestamp> {
        self.history()?.ended
    }

    /// Whether its history has ended, and all of it has expired.
    pub fn has_spent_history(&self) -> bool {
        self.history()
            .is_some_and(|own| own.ended.is_some_and(|end| self.storage.host.age(end) > own.retention))
    }

    /// Keeps changes for so long, or not at all. A new history starts after `since`, and no later write may have been put.
    /// Returns whether the manifest changed.
    pub fn keep_changes(&mut self, retention: Option<Duration>, chosen: Timestamp, since: Timestamp) -> bool {
        let history = match (self.history(), retention) {
            (Some(old), _) if old.chosen >= chosen => return false,
            (None, None) => return false,
            (Some(_), None) => None,
            (Some(old), Some(retention)) => Some(History { retention, chosen, ..old.clone() }),
            (None, Some(retention)) => Some(History {
                retention,
                chosen,
                since,
                cutoff: Cutoff::Start,
                ended: None,
                pieces: Vec::new(),
            }),
        };
        let mut next = self.current().clone();
        next.manifest.history = history.map(Arc::new);
        self.advance(next);
        true
    }

    /// Whoever has yet to read past `at` will fail.
    pub fn forget_changes_until(&mut self, at: Timestamp, cutoff: Cutoff) {
        let mut next = self.current().clone();
        if let Some(history) = next.manifest.history_mut() {
            history.forget_until(at, cutoff);
            self.advance(next);
        }
    }

    pub fn has_stored_changes(&self) -> bool {
        self.history().is_some_and(|history| !history.pieces.is_empty())
    }

    /// The size of the segments that it keeps only for their changes.
    pub fn bytes_of_changes(&self) -> u64 {
        let Some(history) = self.history() else { return 0 };
        let of_rows = self.current().manifest.runs.iter().flat_map(|run| &run.0);
        let of_rows = BTreeSet::from_iter(of_rows.map(|segment| segment.id));
        let own =
            history.pieces.iter().flat_map(|piece| &piece.run.0).filter(|own| !of_rows.contains(&own.id));
        own.flat_map(|segment| segment.files.iter()).map(|file| file.bytes as u64).sum()
    }

    /// Gives up the changes that take room on disks. Returns whether the manifest changed.
    pub fn forget_stored_changes(&mut self) -> bool {
        let newest = self.history().and_then(|history| history.pieces.iter().map(|piece| piece.newest).max());
        newest.map(|newest| self.forget_changes_until(newest, Cutoff::DiskFull)).is_some()
    }

    /// For a write that is about to be put. `None` if only a segment can tell, which stays so until that write is flushed.
    pub(crate) fn has_row(&self, key: &Key) -> Option<bool> {
        let cached = self.storage.rows.lock().get(self.lineage, key);
        if let Some(cached) = cached.filter(|cached| !self.may_be_outdated(key, cached.newest, &cached.row)) {
            return Some(cached.row.is_some());
        }
        let (state, hash) = (self.current(), lg_segment::Filter::hash(key));
        let unflushed = self.memtables.iter().rev().take_while(|own| own.number >= state.unflushed);
        let latest = unflushed
            .filter(|own| own.memtable.may_have(hash))
            .find_map(|own| Some(own.memtable.keys.read().get(key)?.latest().1.is_some()));
        let may_have = |run| self.storage.file_for(run, key, hash).is_some();
        latest.or_else(|| (!state.manifest.runs.iter().any(may_have)).then_some(false))
    }
}
