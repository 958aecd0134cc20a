//! Which snapshots must stay readable, and how they outlive memtables and owners.
//!
//! A log brings a successor only the versions since the last flush. So a *kept* snapshot, which has a long reader,
//! is named in the log. Each new log then starts with the versions that it sees, until a flush is about to pass it.
//! Then it is *frozen*: those versions go to segments of its own, and the log gets its list of segments.
//!
//! A planned move keeps every snapshot whose reader is still there, however young. Its owner asks the gateways for those. They say when one ends, and so
//! does the log, so none takes the place of a live one. If a move cannot freeze one, it carries its versions.

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lg_rows::{Edit, Job, Loans, Manifest, Rows};
use lg_types::{KeyRange, Result, Timestamp, error};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::protocol::SNAPSHOT_TERM;
use crate::record::{Entry, Version};

/// Requests wait while these are copied, so a move takes the oldest pins, until it passes either limit.
const MAX_CARRIED: usize = 8;
const MAX_CARRIED_BYTES: usize = 2 << 20;

/// Every checkpoint lists them, so any more are only pinned until one ends. A move keeps all.
const MAX_KEPT: usize = 64;

/// Ages are in real time, since the hybrid clock may leap.
#[derive(Default)]
pub struct Snapshots {
    /// The tablet's own rows cannot answer older ones, unless the log brought their versions.
    oldest: Timestamp,
    /// The same, for a successor that has only this epoch's log.
    pub oldest_logged: Timestamp,
    /// When a gateway last asked for the time, to take one.
    pub last_taken: Option<Instant>,
    /// A load is about to pass all earlier ones, as a flush would.
    load_due: Timestamp,
    pins: BTreeMap<Timestamp, Pinned>,
    /// Frozen ones that have expired, oldest first. A successor would bring them back until the log has saved
    /// their end, so their segments and stores are in use until then.
    expired: VecDeque<Rows>,
    /// Some have written segments that the tablet's rows do not look after yet.
    has_new_segments: bool,
    readings: VecDeque<(Instant, Timestamp)>,
}

struct Pinned {
    until: Instant,
    reader: Reader,
    /// A scan has its parts, which need their segments and memtables to stay.
    planned: bool,
    /// Its term, while it is kept.
    kept_for: Option<Duration>,
    /// The term to keep it for, once a write has passed it, and when that term began.
    deferred: Option<(Duration, Instant)>,
    logged: Logged,
    frozen: Option<Rows>,
    loans: Loans,
}

/// What this owner has last heard from a snapshot's gateway.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reader {
    Unheard,
    There,
    Gone,
}

/// What the log has of a snapshot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Logged {
    Nothing,
    /// The tablet's own rows answer it, also at a successor, unless a flush has passed it.
    Versions,
    Segments,
}

#[derive(Serialize, Deserialize)]
pub struct Carried {
    at: Timestamp,
    manifest: Manifest,
    rows: Vec<Version>,
}

/// The snapshots that a log names, with their terms, and the segments of those that are frozen.
pub type Kept = BTreeMap<Timestamp, (Duration, Option<Manifest>)>;

fn check_not_before(at: Timestamp, oldest: Timestamp) -> Result<()> {
    if at < oldest {
        return Err(error!(SNAPSHOT_TOO_OLD, "the snapshot is older than the last change of owner"));
    }
    Ok(())
}

impl Pinned {
    fn new(until: Instant) -> Pinned {
        let (logged, loans) = (Logged::Nothing, Loans::default());
        Pinned {
            until,
            reader: Reader::Unheard,
            planned: false,
            kept_for: None,
            deferred: None,
            logged,
            frozen: None,
            loans,
        }
    }

    fn is_kept(&self) -> bool {
        self.kept_for.is_some()
    }

    /// Whether a move should take it along. A scan that has its parts, and is too quick to be pinned, needs no more.
    fn is_needed(&self) -> bool {
        self.is_kept() || self.reader == Reader::There || self.reader == Reader::Unheard && !self.planned
    }

    /// Whether the rows that the tablet opened with had all that this sees.
    fn was_brought(&self, at: Timestamp, oldest: Timestamp) -> bool {
        at >= oldest || self.logged == Logged::Versions
    }

    fn is_in(&self, own: &Rows, at: Timestamp, oldest: Timestamp) -> bool {
        self.was_brought(at, oldest) && own.oldest_snapshot() <= at
    }

    /// Whether a successor could read it from the log.
    fn is_in_log(&self, own: &Rows, at: Timestamp, oldest_logged: Timestamp) -> bool {
        self.logged == Logged::Segments || self.was_brought(at, oldest_logged) && own.manifest().newest <= at
    }

    fn entry(&self, at: Timestamp) -> Option<Entry<'static>> {
        let frozen = self.frozen.as_ref().filter(|_| self.logged == Logged::Segments);
        let term = self.kept_for?;
        (self.logged != Logged::Nothing).then(|| Entry::Keep(at, term, frozen.map(Rows::manifest)))
    }
}

impl Snapshots {
    pub fn inherit(
        oldest: Timestamp,
        kept: Kept,
        carried: Vec<Carried>,
        open: impl Fn(Manifest) -> Rows,
    ) -> Snapshots {
        let (mut snapshots, now) = (Snapshots { oldest, ..Snapshots::default() }, Instant::now());
        for (at, (term, manifest)) in kept {
            let logged = if manifest.is_some() { Logged::Segments } else { Logged::Versions };
            let frozen = manifest.map(|manifest| open(manifest).frozen_at(at));
            snapshots
                .pins
                .insert(at, Pinned { kept_for: Some(term), logged, frozen, ..Pinned::new(now + term) });
        }
        for Carried { at, manifest, rows: versions } in carried {
            let mut rows = open(manifest).frozen_at(at);
            versions.into_iter().for_each(|(key, at, row)| rows.put(key, at, row));
            snapshots.pinned(at, now).frozen = Some(rows);
        }
        snapshots
    }

    pub fn pin(&mut self, at: Timestamp, now: Instant) {
        self.pinned(at, now).reader = Reader::There;
    }

    pub fn pin_for_scan(&mut self, at: Timestamp, now: Instant, planned: bool) {
        self.pinned(at, now).planned |= planned;
    }

    fn pinned(&mut self, at: Timestamp, now: Instant) -> &mut Pinned {
        let pin = self.pins.entry(at).or_insert_with(|| Pinned::new(now));
        pin.until = pin.until.max(now + SNAPSHOT_TERM);
        pin
    }

    /// Returns what to log.
    pub fn keep(
        &mut self,
        at: Timestamp,
        term: Duration,
        now: Instant,
        own: &Rows,
    ) -> Option<Entry<'static>> {
        let is_alike =
            |pin: &Pinned| pin.kept_for.is_some_and(|own| (own > SNAPSHOT_TERM) == (term > SNAPSHOT_TERM));
        self.pin(at, now);
        let has_place =
            is_alike(&self.pins[&at]) || self.pins.values().filter(|pin| is_alike(pin)).count() < MAX_KEPT;
        has_place.then(|| self.keep_for(at, term, now, own))?
    }

    /// See [`crate::readers::Care::KeepOncePassed`].
    pub fn keep_once_passed(&mut self, at: Timestamp, term: Duration, now: Instant) {
        let pin = self.pinned(at, now);
        (pin.reader, pin.deferred, pin.until) = (Reader::There, Some((term, now)), pin.until.max(now + term));
    }

    /// Those of them to keep now.
    pub fn take_passed(&mut self, own: &Rows) -> Vec<(Timestamp, Duration, Instant)> {
        let passed = LazyCell::new(|| {
            own.manifest().newest.max(self.oldest).max(self.oldest_logged).max(self.load_due)
        });
        let take = |(&at, pin): (_, &mut Pinned)| {
            let is_used = pin.is_kept() || pin.planned;
            let (term, since) =
                pin.deferred.take_if(|_| is_used || *passed > at || own.has_unflushed_after(at))?;
            Some((at, term, since))
        };
        self.pins.iter_mut().filter_map(take).collect()
    }

    fn keep_for(
        &mut self,
        at: Timestamp,
        term: Duration,
        now: Instant,
        own: &Rows,
    ) -> Option<Entry<'static>> {
        let oldest = self.oldest.max(self.oldest_logged);
        let pin = self.pinned(at, now);
        pin.until = now + term;
        let mut is_news = pin.kept_for.replace(term) != Some(term);
        if pin.logged == Logged::Nothing && pin.is_in_log(own, at, oldest) {
            (pin.logged, is_news) = (Logged::Versions, true);
        }
        is_news.then(|| pin.entry(at))?
    }

    /// Keeps every snapshot whose reader is there. Returns what to log.
    pub fn keep_for_move(&mut self, now: Instant, own: &Rows) -> Vec<Entry<'static>> {
        let young = self.pins.iter().filter(|(_, pin)| pin.reader == Reader::There && !pin.is_kept());
        let young: Vec<_> = young.map(|(&at, _)| at).collect();
        young.into_iter().filter_map(|at| self.keep_for(at, SNAPSHOT_TERM, now, own)).collect()
    }

    /// Leaves a successor only the rest of the terms of those whose readers this owner has never heard, or else each
    /// change of owner would renew what a dead gateway left. Returns what to log.
    pub fn shorten_unheard(&mut self, now: Instant) -> Vec<Entry<'static>> {
        self.shorten_unheard_by(Duration::ZERO, now)
    }

    fn shorten_unheard_by(&mut self, least: Duration, now: Instant) -> Vec<Entry<'static>> {
        let unheard = self.pins.iter_mut().filter(|(_, pin)| pin.reader == Reader::Unheard);
        let shorten = |(&at, pin): (_, &mut Pinned)| {
            let rest = pin.until - now;
            *pin.kept_for.as_mut().filter(|term| rest + least <= **term)? = rest;
            pin.entry(at)
        };
        unheard.filter_map(shorten).collect()
    }

    /// Its reader has gone. It stays readable here for a term at most, as any snapshot does. Returns what to log.
    pub fn end(&mut self, at: Timestamp, now: Instant) -> Option<Entry<'static>> {
        let pin = self.pins.get_mut(&at)?;
        pin.deferred = None;
        (pin.reader, pin.kept_for, pin.until) = (Reader::Gone, None, pin.until.min(now + SNAPSHOT_TERM));
        (std::mem::replace(&mut pin.logged, Logged::Nothing) != Logged::Nothing).then_some(Entry::Forget(at))
    }

    /// What follows each checkpoint.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'static>> {
        self.pins.iter().filter_map(|(&at, pin)| pin.entry(at))
    }

    /// The snapshots whose versions a new log must start with.
    pub fn to_bring(&self) -> Vec<Timestamp> {
        self.pins.iter().filter(|(_, pin)| pin.logged == Logged::Versions).map(|(&at, _)| at).collect()
    }

    /// `now` has just been issued.
    pub fn foresee_load(&mut self, now: Timestamp) {
        self.load_due = now;
    }

    /// The kept snapshots that the log has lost, or would lose to a flush if one `is_flushing`. Oldest first.
    pub fn endangered(&self, own: &Rows, is_flushing: bool) -> impl Iterator<Item = Timestamp> {
        let unfrozen = self.pins.iter().filter(|(_, pin)| pin.is_kept() && pin.logged != Logged::Segments);
        unfrozen.filter_map(move |(&at, pin)| {
            let is_safe = pin.logged == Logged::Versions
                && own.manifest().newest.max(self.load_due) <= at
                && !(is_flushing && own.has_unflushed_after(at));
            let is_complete = own.manifest().newest.max(self.oldest_logged).max(self.load_due) > at
                || own.has_unflushed_after(at);
            (pin.frozen.is_some() || !is_safe && is_complete && pin.is_in(own, at, self.oldest)).then_some(at)
        })
    }

    /// For some that are endangered. Returns the job that writes their versions, if they have any in memtables.
    pub fn freeze(&mut self, times: &[Timestamp], own: &Rows) -> Option<Job> {
        let chosen = self.pins.iter_mut().filter(|(at, _)| times.binary_search(at).is_ok());
        Rows::flush_frozen(chosen.filter_map(|(&at, pin)| {
            pin.frozen = pin.frozen.take().or_else(|| own.freeze(at).ok());
            pin.frozen.as_mut()
        }))
    }

    /// Takes what came of [`Snapshots::freeze`], and returns what to log.
    pub fn install(&mut self, times: &[Timestamp], edit: Option<Edit>) -> Vec<Entry<'static>> {
        self.has_new_segments = true;
        for (at, edit) in edit.into_iter().flat_map(Edit::per_snapshot) {
            if let Some(Pinned { frozen: Some(rows), .. }) = self.pins.get_mut(&at) {
                rows.install(edit);
            }
        }
        times.iter().filter_map(|&at| self.leave_to_segments(at)).collect()
    }

    fn leave_to_segments(&mut self, at: Timestamp) -> Option<Entry<'static>> {
        let pin = self.pins.get_mut(&at)?;
        let frozen = pin.frozen.as_mut()?;
        if !frozen.is_flushed() {
            return None;
        }
        if pin.planned {
            frozen.lend(at, &mut pin.loans);
        }
        frozen.give_up_snapshots_before(Timestamp::MAX);
        // It may have ended meanwhile.
        if pin.is_kept() {
            pin.logged = Logged::Segments;
        }
        pin.entry(at)
    }

    /// Frees the memtables of a snapshot that could not be written.
    pub fn thaw(&mut self, at: Timestamp) {
        if let Some(pin) = self.pins.get_mut(&at) {
            // The log may name the segments of one that was written before.
            pin.frozen.take_if(|rows| !rows.is_flushed());
        }
    }

    /// Call it before `own` may drop memtables.
    pub fn borrow_for_scans(&mut self, own: &Rows) {
        for (&at, pin) in self.pins.iter_mut().filter(|(_, pin)| pin.is_kept() && pin.planned) {
            own.lend(at, &mut pin.loans);
        }
    }

    /// Has `own` look after the segments of those that are frozen. Returns what to log for any that it has moved.
    pub fn entrust_to(&mut self, own: &mut Rows) -> Vec<Entry<'static>> {
        let moved = own.look_after(self.pins.values_mut().filter_map(|pin| pin.frozen.as_mut()));
        moved.into_iter().filter_map(|at| self.pins[&at].entry(at)).collect()
    }

    pub fn has_long_reader(&self) -> bool {
        self.pins.values().any(|pin| pin.kept_for > Some(SNAPSHOT_TERM))
    }

    pub fn frozen(&self) -> impl Iterator<Item = &Rows> {
        self.pins.values().filter_map(|pin| pin.frozen.as_ref()).chain(&self.expired)
    }

    /// The rows to look up at `at`, and whether they are the tablet's own, which alone know of later writes.
    pub fn rows_at<'a>(&'a mut self, at: Timestamp, own: &'a mut Rows) -> Result<(&'a mut Rows, bool)> {
        match self.pins.get_mut(&at) {
            Some(pin) if pin.is_in(own, at, self.oldest) => Ok((own, true)),
            Some(Pinned { frozen: Some(rows), .. }) => Ok((rows, false)),
            _ => check_not_before(at, self.oldest).map(|()| (own, true)),
        }
    }

    /// The rows to scan at `at`. Parts that name only segments need nothing more of this owner.
    pub fn rows_to_scan<'a>(&'a mut self, at: Timestamp, own: &'a mut Rows) -> Result<&'a mut Rows> {
        match self.pins.get_mut(&at) {
            Some(Pinned { frozen: Some(rows), .. }) => Ok(rows),
            Some(pin) if pin.was_brought(at, self.oldest) => Ok(own),
            _ => check_not_before(at, self.oldest).map(|()| own),
        }
    }

    /// Fails unless the tablet's own rows have every version since `at`.
    pub fn check_own(&self, at: Timestamp) -> Result<()> {
        check_not_before(at, self.oldest)
    }

    /// Forgets the pins whose term is over, and has `own` drop what nobody may read any more. Returns what to log,
    /// and how many to [release](Snapshots::release) once that is saved.
    pub fn expire(&mut self, now: Instant, clock: Timestamp, own: &mut Rows) -> (Vec<Entry<'static>>, usize) {
        let (mut entries, earlier) = (Vec::new(), self.expired.len());
        for (at, pin) in self.pins.extract_if(.., |_, pin| pin.until <= now) {
            entries.extend((pin.logged != Logged::Nothing).then_some(Entry::Forget(at)));
            self.expired.extend(pin.frozen);
        }
        if std::mem::take(&mut self.has_new_segments) || self.expired.len() > earlier {
            entries.extend(self.entrust_to(own));
        }
        // An owner that dies hands nothing over.
        entries.extend(self.shorten_unheard_by(SNAPSHOT_TERM / 2, now));
        self.readings.push_back((now + SNAPSHOT_TERM, clock));
        let aged = self.readings.partition_point(|(until, _)| *until <= now);
        // There is none until the tablet has been open for a whole term.
        let term_ago = self.readings.drain(..aged).next_back();
        if let Some((_, term_ago)) = term_ago {
            self.borrow_for_scans(own);
            own.set_horizon(self.pins.keys().next().map_or(term_ago, |&pinned| pinned.min(term_ago)));
            own.forget_unreadable(term_ago, |times| self.pins.range(times).next().is_some());
        }
        (entries, self.expired.len() - earlier)
    }

    /// Lets go of the segments of the first `count` that have expired.
    pub fn release(&mut self, count: usize, own: &Rows) {
        self.expired.drain(..count).for_each(|frozen| frozen.release(own));
    }

    /// The pinned snapshots that the log alone would lose. Nothing may commit any more below `complete`.
    pub fn carry(&self, own: &Rows, complete: Timestamp) -> Vec<Carried> {
        let (mut carried, mut bytes) = (Vec::new(), 0);
        for (&at, pin) in self.pins.iter().filter(|(_, pin)| pin.is_needed()) {
            if pin.is_in_log(own, at, self.oldest.max(self.oldest_logged)) {
                continue;
            }
            let source =
                pin.frozen.as_ref().or((at < complete && pin.is_in(own, at, self.oldest)).then_some(own));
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
            let frozen = pin.frozen.as_mut().map(|rows| rows.part(range.clone()));
            (at, Pinned { frozen, loans: pin.loans.clone(), ..*pin })
        };
        let pins = self.pins.iter_mut().map(part).collect();
        Snapshots { pins, expired: VecDeque::new(), readings: self.readings.clone(), ..*self }
    }

    /// The oldest snapshot that `own` can answer and the oldest that is pinned, unless one is frozen.
    pub fn bounds(&self, own: &Rows) -> Option<(Timestamp, Timestamp)> {
        let pinned = self.pins.keys().next().copied().unwrap_or(Timestamp::MAX);
        self.frozen().next().is_none().then(|| (self.oldest.max(own.oldest_snapshot()), pinned))
    }

    /// Adds a neighbour's. Neither has frozen one, and the rows of both can answer all.
    pub fn absorb(&mut self, other: Snapshots) {
        self.oldest = self.oldest.max(other.oldest);
        for (at, theirs) in other.pins {
            let pin =
                self.pins.entry(at).or_insert_with(|| Pinned { planned: true, ..Pinned::new(theirs.until) });
            (pin.until, pin.kept_for) = (pin.until.max(theirs.until), pin.kept_for.max(theirs.kept_for));
            // A move carries what is unplanned, and a kept snapshot borrows for what is planned.
            pin.planned = pin.planned && theirs.planned || pin.is_kept();
            (pin.logged, pin.reader) = (pin.logged.max(theirs.logged), pin.reader.max(theirs.reader));
            pin.loans.absorb(theirs.loans);
        }
    }
}
