//! The way from a decision to its consequences: entries go into the log, and effects wait until it is saved.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lg_lease::Holder;
use lg_log::{Fence, Floor, Health, Log, Lsn, Progress, Ticket};
use lg_types::{Host, Key, Timestamp, Token};
use lg_value::Row;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::job::Answer;
use crate::record::{Bases, Entry, Listed, Record, Version};

/// How long decisions to commit wait for another record to share. The prepares have settled the outcome, and its rows
/// show at once, so only the gateway's clean-up waits too (journal/cheap-prepares.md).
const LINGER: Duration = Duration::from_millis(10);

/// Something to do once everything logged before it is saved.
pub enum Effect {
    /// Makes rows visible, and then frees their writer's keys.
    Write {
        holder: Holder,
        at: Timestamp,
        rows: std::vec::IntoIter<(Key, Option<Row>)>,
    },
    /// The same for several versions of one row.
    Versions(Holder, Vec<Version>),
    Free(Holder),
    StartTerm(Token),
    Ceiling(Timestamp),
    /// The list of segments with this revision is saved.
    Manifest(u64),
    /// Lets go of so many expired snapshots.
    Release(usize),
    Answer(Box<dyn Answer>),
    /// Answers once the ticket is confirmed too.
    Confirm(Ticket, Box<dyn Answer>),
    /// For a flush, or the start or end of an epoch. Only those make room in a full store, so they may overfill it.
    Signal(oneshot::Sender<()>),
}

pub struct Saving {
    host: Arc<Host>,
    log: Log,
    progress: Progress,
    /// All entries of one event share a record.
    record: Record,
    bases: Bases,
    has_rows_ahead: bool,
    hurries: bool,
    /// The open record has more than decisions to commit and their answers.
    is_awaited: bool,
    /// Otherwise it stays open until then.
    pub lingers_until: Option<Instant>,
    pub fences: Vec<Fence>,
    last: Lsn,
    /// Bytes appended in this epoch.
    appended: u64,
    effects: VecDeque<(Lsn, Effect)>,
    /// Those that wait for the open record, which has no place in the log yet.
    unplaced: Vec<Effect>,
    unconfirmed: VecDeque<(Ticket, Box<dyn Answer>)>,
}

impl Saving {
    pub fn new(host: Arc<Host>, log: Log, first: Record, bases: Bases) -> Saving {
        Saving {
            host,
            log,
            progress: Progress::default(),
            record: first,
            bases,
            has_rows_ahead: false,
            hurries: false,
            is_awaited: false,
            lingers_until: None,
            fences: Vec::new(),
            last: Lsn::default(),
            appended: 0,
            effects: VecDeque::new(),
            unplaced: Vec::new(),
            unconfirmed: VecDeque::new(),
        }
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn into_log(self) -> Log {
        self.log
    }

    pub fn health(&self) -> &Health {
        &self.progress.health
    }

    pub fn appended(&self) -> u64 {
        self.appended
    }

    pub fn push(&mut self, entry: &Entry) {
        self.is_awaited |= !matches!(entry, Entry::Decide(_, Some(_)));
        self.bases.write(entry, &mut self.record, || self.host.active_version());
    }

    /// Starts a new open record with a batch's rows. The next batch must be that one.
    pub fn start_with(&mut self, rows: Record) {
        self.join();
        (self.record, self.has_rows_ahead) = (rows, true);
    }

    /// As [`Saving::push`], but a prepare's participants go in their short form.
    pub fn push_briefly(&mut self, entry: &mut Entry) {
        let (Entry::Prepare(_, prepared), Listed::SINCE..) = (&mut *entry, self.host.active_version()) else {
            return self.push_rest(entry);
        };
        let participants = std::mem::take(&mut prepared.participants);
        self.push(&Entry::Participants(Listed::new(&participants, &prepared.batch.rows)));
        self.push_rest(entry);
        if let Entry::Prepare(_, prepared) = entry {
            prepared.participants = participants;
        }
    }

    /// Leaves out rows that the record has already.
    fn push_rest(&mut self, entry: &mut Entry) {
        let Some(rows) =
            entry.rows().filter(|_| std::mem::take(&mut self.has_rows_ahead)).map(std::mem::take)
        else {
            return self.push(entry);
        };
        self.push(entry);
        *entry.rows().expect("it had some") = rows;
    }

    /// [`Log::hurry`] for the open record.
    pub fn hurry(&mut self) {
        self.hurries = true;
    }

    pub fn then(&mut self, effect: Effect) {
        self.is_awaited = true;
        self.unplaced.push(effect);
    }

    /// As [`Saving::then`], but the record may still linger.
    pub fn answer_at_leisure(&mut self, answer: Box<dyn Answer>) {
        self.unplaced.push(Effect::Answer(answer));
    }

    /// Moves the newest effect ahead of the others of this record.
    pub fn hoist(&mut self) {
        self.unplaced.rotate_right(1);
    }

    /// Appends the open record, if it has entries, in a place of its own. Returns the end of the log.
    pub fn append(&mut self, floor: Option<Floor>) -> Lsn {
        self.place(|record, log, fences| match floor {
            Some(floor) => log.append_with_floor(record.take(), floor),
            None => log.append(record.take(), fences),
        })
    }

    /// Like [`Saving::append`], but the events of one turn share their place, and so are coded and sent as one.
    pub fn join(&mut self) {
        self.place(Record::join);
    }

    /// [`Saving::join`], unless the open record may linger.
    pub fn end_event(&mut self, now: Instant) {
        if self.is_awaited
            || self.record.bytes() == 0
            || *self.lingers_until.get_or_insert(now + LINGER) <= now
        {
            self.join();
        }
    }

    fn place(&mut self, append: impl FnOnce(&mut Record, &Log, &[Fence]) -> Lsn) -> Lsn {
        (self.is_awaited, self.lingers_until) = (false, None);
        if self.record.bytes() > 0 {
            self.appended += self.record.bytes() as u64;
            self.last = append(&mut self.record, &self.log, &self.fences);
            self.fences.clear();
            self.fences.shrink_to(64);
        }
        if self.unplaced.iter().any(|effect| matches!(effect, Effect::Signal(_))) {
            self.log.press();
        }
        if std::mem::take(&mut self.hurries) {
            self.log.hurry();
        }
        self.effects.extend(self.unplaced.drain(..).map(|effect| (self.last, effect)));
        self.last
    }

    pub fn confirm(&self) -> Ticket {
        self.log.confirm()
    }

    pub fn answer_when_confirmed(&mut self, ticket: Ticket, mut answer: Box<dyn Answer>) {
        if ticket <= self.progress.confirmed {
            answer.send();
        } else {
            let place = self.unconfirmed.partition_point(|(earlier, _)| *earlier <= ticket);
            self.unconfirmed.insert(place, (ticket, answer));
        }
    }

    pub fn observe(&mut self, progress: &Progress) {
        self.progress.clone_from(progress);
        while let Some((_, mut answer)) =
            self.unconfirmed.pop_front_if(|(ticket, _)| *ticket <= progress.confirmed)
        {
            answer.send();
        }
    }

    pub fn has_due(&self) -> bool {
        self.effects.front().is_some_and(|(lsn, _)| *lsn <= self.progress.saved)
    }

    pub fn next_due(&mut self) -> Option<Effect> {
        self.effects.pop_front_if(|(lsn, _)| *lsn <= self.progress.saved).map(|(_, effect)| effect)
    }

    /// Returns an effect that is only partly done. It stays ahead of all others.
    pub fn put_back(&mut self, effect: Effect) {
        self.effects.push_front((Lsn::default(), effect));
    }
}
