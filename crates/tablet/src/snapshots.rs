//! Which snapshots must stay readable, and how pinned ones follow a tablet to its next owner.
//!
//! A log brings a successor only the versions since the last flush. For an older pinned snapshot, a planned
//! move passes on the segment list of its time and the rows that lay above it, which then never change.

use std::collections::{BTreeMap, VecDeque};

use lg_rows::{Manifest, Rows};
use lg_types::{KeyRange, Result, Timestamp, error};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::protocol::SNAPSHOT_TERM;
use crate::record::Version;

/// Requests wait while these are copied, so a move takes the oldest pins, until it passes either limit.
const MAX_CARRIED: usize = 8;
const MAX_CARRIED_BYTES: usize = 2 << 20;

/// Ages are in real time, since the hybrid clock may leap.
#[derive(Default)]
pub struct Snapshots {
    /// The tablet's own rows cannot answer older ones.
    oldest: Timestamp,
    /// The same, for a successor that has only this epoch's log.
    pub oldest_logged: Timestamp,
    pins: BTreeMap<Timestamp, Pinned>,
    readings: VecDeque<(Instant, Timestamp)>,
}

struct Pinned {
    until: Instant,
    /// A scan has its parts, and from now on needs only that their segments stay.
    planned: bool,
    /// From an earlier owner. The tablet's own rows keep its segments from deletion while the pin lasts.
    inherited: Option<Rows>,
}

#[derive(Serialize, Deserialize)]
pub struct Carried {
    at: Timestamp,
    manifest: Manifest,
    rows: Vec<Version>,
}

fn check_not_before(at: Timestamp, oldest: Timestamp) -> Result<()> {
    if at < oldest {
        return Err(error!(SNAPSHOT_TOO_OLD, "the snapshot is older than the last change of owner"));
    }
    Ok(())
}

impl Snapshots {
    pub fn inherit(oldest: Timestamp, carried: Vec<Carried>, open: impl Fn(Manifest) -> Rows) -> Snapshots {
        let pin = |Carried { at, manifest, rows: versions }| {
            let mut rows = open(manifest);
            versions.into_iter().for_each(|(key, at, row)| rows.put(key, at, row));
            (at, Pinned { until: Instant::now() + SNAPSHOT_TERM, planned: false, inherited: Some(rows) })
        };
        Snapshots { oldest, pins: carried.into_iter().map(pin).collect(), ..Snapshots::default() }
    }

    pub fn pin(&mut self, at: Timestamp, now: Instant, planned: bool) {
        let pin = self.pins.entry(at).or_insert(Pinned { until: now, planned, inherited: None });
        pin.until = now + SNAPSHOT_TERM;
        pin.planned |= planned;
    }

    /// The rows to read at `at`, and whether they are the tablet's own.
    pub fn rows_at<'a>(&'a mut self, at: Timestamp, own: &'a mut Rows) -> Result<(&'a mut Rows, bool)> {
        match self.pins.get_mut(&at).and_then(|pin| pin.inherited.as_mut()) {
            Some(rows) => Ok((rows, false)),
            None => check_not_before(at, self.oldest).map(|()| (own, true)),
        }
    }

    /// Fails unless the tablet's own rows can answer `at`.
    pub fn check_own(&self, at: Timestamp) -> Result<()> {
        check_not_before(at, self.oldest)
    }

    /// The oldest snapshot that anyone may still read, once the tablet has been open for a whole term.
    pub fn horizon(&mut self, now: Instant, clock: Timestamp) -> Option<Timestamp> {
        self.pins.retain(|_, pin| pin.until > now);
        self.readings.push_back((now + SNAPSHOT_TERM, clock));
        let aged = self.readings.partition_point(|(until, _)| *until <= now);
        let (_, horizon) = self.readings.drain(..aged).next_back()?;
        Some(self.pins.keys().next().map_or(horizon, |&pinned| pinned.min(horizon)))
    }

    /// The pinned snapshots that the log alone would lose. Nothing may commit any more below `complete`.
    pub fn carry(&self, own: &Rows, complete: Timestamp) -> Vec<Carried> {
        let lost = self.oldest..self.oldest_logged.max(own.manifest().newest).min(complete);
        let (mut carried, mut bytes) = (Vec::new(), 0);
        for (&at, pin) in self.pins.iter().filter(|(_, pin)| !pin.planned) {
            let source = pin.inherited.as_ref().or(lost.contains(&at).then_some(own));
            let Some(Ok((manifest, rows))) = source.map(|rows| rows.snapshot(at)) else { continue };
            let size = |(key, _, row): &Version| key.len() + row.as_ref().map_or(0, |row| row.0.len());
            bytes += rows.iter().map(size).sum::<usize>();
            carried.push(Carried { at, manifest, rows });
            if carried.len() == MAX_CARRIED || bytes > MAX_CARRIED_BYTES {
                break;
            }
        }
        carried
    }

    pub fn part(&mut self, range: &KeyRange) -> Snapshots {
        let part = |(&at, pin): (_, &mut Pinned)| {
            (at, Pinned { inherited: pin.inherited.as_mut().map(|rows| rows.part(range.clone())), ..*pin })
        };
        Snapshots { pins: self.pins.iter_mut().map(part).collect(), readings: self.readings.clone(), ..*self }
    }

    /// The oldest snapshot that `own` can answer and the oldest that is pinned, unless one is inherited.
    pub fn bounds(&self, own: &Rows) -> Option<(Timestamp, Timestamp)> {
        let pinned = self.pins.keys().next().copied().unwrap_or(Timestamp::MAX);
        let are_own = self.pins.values().all(|pin| pin.inherited.is_none());
        are_own.then(|| (self.oldest.max(own.oldest_snapshot()), pinned))
    }

    /// Adds a neighbour's. Neither has inherited one.
    pub fn absorb(&mut self, other: Snapshots) {
        self.oldest = self.oldest.max(other.oldest);
        for (at, theirs) in other.pins {
            let pin = self.pins.entry(at).or_insert(Pinned { inherited: None, ..theirs });
            (pin.until, pin.planned) = (pin.until.max(theirs.until), pin.planned && theirs.planned);
        }
    }
}
