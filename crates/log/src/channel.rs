//! The requests of one kind in flight to one store, and whether that store is keeping up.
//!
//! A wrong guess here is cheap: a late store's acknowledgements still count, so calling in a spare
//! only starts a race between the two.

use std::collections::VecDeque;
use std::time::Duration;

use lg_mux::NetError;
use lg_shard::protocol::Unable;
use tokio::time::Instant;

use crate::tail::Sent;

/// The most requests in flight to one store. Full ones queue on its disk, where more would only make it late.
const WINDOW: usize = 6;
const FULL_WINDOW: usize = 3;
/// An append costs far more than a record in it, so while two are in flight a small one waits for an answer, and
/// takes all that has queued meanwhile. After this time, about a busy node's turn, it goes ahead anyway.
const SPACING: Duration = Duration::from_micros(700);
const MIN_PATIENCE: Duration = Duration::from_millis(4);
const FIRST_RETRY: Duration = Duration::from_millis(10);
const LAST_RETRY: Duration = Duration::from_millis(500);

/// Each has its own channel, since a store with a stalled or full disk still confirms.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Append,
    Confirm,
}

impl Kind {
    pub const ALL: [Kind; 2] = [Kind::Append, Kind::Confirm];

    fn spacing(self) -> Duration {
        match self {
            Kind::Append => SPACING,
            // It costs no write, and a turn asks only once.
            Kind::Confirm => Duration::ZERO,
        }
    }
}

/// How long to wait for a store, judged by how long all stores have lately taken. Load slows them all,
/// and so raises no alarm.
#[derive(Default)]
pub(crate) struct Patience {
    usual: Duration,
}

impl Patience {
    pub fn limit(&self) -> Duration {
        MIN_PATIENCE.max(3 * self.usual)
    }

    /// One very late answer says little of the next, so it counts as only somewhat late.
    pub fn observe(&mut self, took: Duration) {
        self.usual = (self.usual * 31 + took.min(2 * self.limit())) / 32;
    }
}

/// Why a store is not prompt.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Trouble {
    #[error("it is not answering")]
    Late,
    #[error("it lost a request")]
    LostRequest,
    #[error(transparent)]
    Net(#[from] NetError),
    #[error(transparent)]
    Unable(#[from] Unable),
}

#[derive(Debug, PartialEq)]
enum Condition {
    Prompt,
    Late,
    /// Only probes are sent, until one succeeds.
    Failed {
        why: Trouble,
        pause: Duration,
        probe_at: Instant,
    },
}

pub(crate) struct Channel {
    kind: Kind,
    condition: Condition,
    troubled_at: Option<Instant>,
    /// The store's memory was full, and it has taken only pressed records since.
    pub is_crowded: bool,
    flights: VecDeque<Flight>,
    /// The logs that have something to send, each with the store's seat in it.
    pub queue: VecDeque<(u64, usize)>,
}

struct Flight {
    id: u64,
    sent_at: Instant,
    /// It could not take all that was queued.
    was_full: bool,
    presses: bool,
    parts: Vec<Part>,
}

/// What one request carries for one log.
pub(crate) struct Part {
    pub log: u64,
    pub seat: usize,
    pub sent: Sent,
}

/// Lower is better: prompt stores first, then those that are not set aside, then those in trouble longest ago.
pub(crate) type Rank = (bool, bool, Option<Instant>);

impl Channel {
    pub fn new(kind: Kind) -> Channel {
        Channel {
            kind,
            condition: Condition::Prompt,
            troubled_at: None,
            is_crowded: false,
            flights: VecDeque::new(),
            queue: VecDeque::new(),
        }
    }

    pub fn is_prompt(&self) -> bool {
        self.condition == Condition::Prompt
    }

    pub fn troubled_at(&self) -> Option<Instant> {
        self.troubled_at
    }

    pub fn trouble(&self) -> Option<&Trouble> {
        match &self.condition {
            Condition::Prompt => None,
            Condition::Late => Some(&Trouble::Late),
            Condition::Failed { why, .. } => Some(why),
        }
    }

    pub fn wants_batch(&self, now: Instant) -> bool {
        self.has_batch() && (self.flights.is_empty() || self.next_batch().is_some_and(|due| due <= now))
    }

    /// While requests overlap, another is likely to leave as soon as it may. `None` if one has just left.
    pub fn next_departure(&self, now: Instant) -> Option<Instant> {
        let last = self.flights.back().filter(|last| self.flights.len() > 1 && last.sent_at < now)?;
        Some(last.sent_at + self.kind.spacing()).filter(|due| now < *due)
    }

    /// [`Channel::wants_batch`] without the spacing.
    pub fn has_room_for_batch(&self) -> bool {
        self.has_batch() && (self.flights.is_empty() || self.next_batch().is_some())
    }

    /// Whether something is queued, and it is not the rest of a large payload.
    pub fn has_small_batch(&self) -> bool {
        self.has_batch() && !self.flights.back().is_some_and(|last| last.was_full)
    }

    fn has_batch(&self) -> bool {
        !self.queue.is_empty() && !matches!(self.condition, Condition::Failed { .. })
    }

    /// When a request may follow those in flight, if none of them is answered first.
    fn next_batch(&self) -> Option<Instant> {
        let last = self.flights.back().filter(|_| self.has_batch())?;
        match last.was_full {
            true => (self.flights.len() < FULL_WINDOW).then_some(last.sent_at),
            false if self.flights.len() == 1 => Some(last.sent_at),
            false => (self.flights.len() < WINDOW).then(|| last.sent_at + self.kind.spacing()),
        }
    }

    pub fn wants_probe(&self, now: Instant) -> bool {
        self.flights.is_empty()
            && matches!(self.condition, Condition::Failed { probe_at, .. } if probe_at <= now)
    }

    /// When it next needs attention.
    pub fn deadline(&self, patience: &Patience) -> Option<Instant> {
        self.next_batch().into_iter().chain(self.next_check(patience)).min()
    }

    /// When the store turns late, or is to be probed.
    pub fn next_check(&self, patience: &Patience) -> Option<Instant> {
        match (&self.condition, self.flights.front()) {
            (Condition::Prompt, Some(oldest)) => Some(oldest.sent_at + patience.limit()),
            (Condition::Failed { probe_at, .. }, None) => Some(*probe_at),
            _ => None,
        }
    }

    /// Whether the store has just become late.
    pub fn check_clock(&mut self, now: Instant, patience: &Patience) -> bool {
        let late = self.is_prompt() && self.next_check(patience).is_some_and(|check| check <= now);
        if late {
            (self.condition, self.troubled_at) = (Condition::Late, Some(now));
        }
        late
    }

    pub fn sent(&mut self, id: u64, parts: Vec<Part>, presses: bool, now: Instant) {
        self.flights.push_back(Flight { id, sent_at: now, was_full: !self.queue.is_empty(), presses, parts });
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.flights.iter().any(|flight| flight.id == id)
    }

    /// The parts of request `id` and its time, unless an earlier request is unanswered and so may have left a gap.
    pub fn answered(&mut self, id: u64, now: Instant) -> Option<(Vec<Part>, Duration)> {
        let flight = self.flights.pop_front_if(|flight| flight.id == id)?;
        self.condition = Condition::Prompt;
        self.is_crowded &= flight.presses;
        Some((flight.parts, now - flight.sent_at))
    }

    /// Gives up on every request in flight, and returns their parts.
    pub fn fail(&mut self, why: Trouble, now: Instant) -> Vec<Part> {
        self.is_crowded |= why == Unable::MemoryFull.into();
        let pause = match self.condition {
            Condition::Failed { pause, .. } => (pause * 2).clamp(FIRST_RETRY, LAST_RETRY),
            _ => Duration::ZERO,
        };
        (self.condition, self.troubled_at) =
            (Condition::Failed { why, pause, probe_at: now + pause }, Some(now));
        self.flights.drain(..).flat_map(|flight| flight.parts).collect()
    }
}
