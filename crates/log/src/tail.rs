//! One log at its owner: the records that are not yet saved, and which store holds which shard of them.
//!
//! A store has one position at a time, and counts only for that one. So when all six positions are
//! acknowledged, six distinct stores hold six distinct shards.
//!
//! That alone leaves no trace: with three of those shards gone, the record looks like one that a power cut
//! caught halfway. So a coded record is reported only once six stores have been told, by the next append or by an empty
//! one. A record that its stores got whole needs no such round: any store that could have been told can give it back.
//!
//! A position stays within its trio, so no zone has more than two shards. Only a *crowded* log has given that up, and
//! its stores keep whole copies instead.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use lg_shard::coding::SHARDS;
use lg_shard::protocol::{Append, LogId, Shard, pack};
use lg_shard::{Fence, Floor};
use lg_types::cluster::{LARGEST_GROUP, Trios};
use lg_types::invariant;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::channel::{Kind, Rank};
use crate::record::{Record, Spares};
use crate::remains::Remains;
use crate::rounds::Rounds;
use crate::{Lsn, Ticket, backing};

type PerSeat<T> = SmallVec<[T; LARGEST_GROUP]>;

pub(crate) struct Tail {
    id: LogId,
    /// Packed.
    origin: Vec<u8>,
    pub seats: PerSeat<Seat>,
    trios: Trios,
    is_crowded: bool,
    /// The seat that each position is being sent to.
    senders: [usize; SHARDS],
    saved: u64,
    /// For each record up to here, six stores durably know that it is saved, or have it whole.
    announced: u64,
    /// The last saved record that stores must be told of.
    last_coded: u64,
    /// The records that were there when the first one left. A log in the map has them, so no store need be told.
    opening: Option<u64>,
    unsaved: VecDeque<Record>,
    unsaved_bytes: usize,
    pub remains: Remains,
    /// See [`crate::Log::press`].
    pressed: u64,
    wanted: Ticket,
    confirmed: Ticket,
    notice: Notice,
    /// A packed floor, and the record that must be saved before stores may have it.
    next_floor: Option<(u64, Vec<u8>)>,
}

/// What every member is told, spares too. The first one introduces the log.
#[derive(Default)]
struct Notice {
    version: u64,
    trimmed: u64,
    floor: Vec<u8>,
    floor_version: u64,
}

/// One member of the group.
#[derive(Default)]
pub(crate) struct Seat {
    pub link: usize,
    /// Whether it is in each of the link's two queues.
    pub queued: [bool; 2],
    /// It stays after a spare takes over, so that whichever of the two answers first counts.
    position: Option<u8>,
    /// Counts changes of position, to tell which one an acknowledgement is for.
    term: u32,
    sent: u64,
    /// It holds its position of every unsaved record up to here.
    durable: u64,
    /// How far it was told that the log is saved, and has made that durable.
    saved_sent: u64,
    saved_heard: u64,
    notice_sent: u64,
    notice_heard: u64,
    asked: Ticket,
    confirmed: Ticket,
    /// When the last request left that it did not refuse.
    backed_at: Option<Instant>,
}

impl Seat {
    /// What it has of the unsaved records no longer counts.
    fn start_again(&mut self) {
        (self.sent, self.durable, self.term) = (0, 0, self.term.wrapping_add(1));
    }

    fn has_backed_within(&self, time: Duration, now: Instant) -> bool {
        self.backed_at.is_some_and(|at| now < at + time)
    }
}

/// What one request carried for one seat.
pub(crate) enum Sent {
    Append { term: u32, through: u64, saved: u64, notice: u64, at: Instant },
    Confirm(Ticket, Instant),
}

/// What all of a node's logs share.
#[derive(Default)]
pub(crate) struct Common {
    rounds: Rounds,
    spares: Spares,
    /// These outlive a request, so that building one allocates little.
    shards: Vec<u8>,
    pub request: Vec<u8>,
}

impl Tail {
    pub fn new(
        id: LogId,
        origin: Vec<u8>,
        remains: Remains,
        trios: Trios,
        links: impl Iterator<Item = usize>,
    ) -> Tail {
        let mut seats: PerSeat<Seat> = links.map(|link| Seat { link, ..Seat::default() }).collect();
        let mut senders = [0; SHARDS];
        for (position, seat) in trios.spread(0..seats.len()).enumerate() {
            (senders[position], seats[seat].position) = (seat, Some(position as u8));
        }
        Tail {
            id,
            origin,
            seats,
            trios,
            is_crowded: false,
            senders,
            saved: 0,
            announced: 0,
            last_coded: 0,
            opening: None,
            unsaved: VecDeque::new(),
            unsaved_bytes: 0,
            remains,
            pressed: 0,
            wanted: Ticket::default(),
            confirmed: Ticket::default(),
            notice: Notice { version: 1, ..Notice::default() },
            next_floor: None,
        }
    }

    pub fn id(&self) -> LogId {
        self.id
    }

    pub fn reached(&self) -> (Lsn, Ticket) {
        (Lsn(self.announced), self.confirmed)
    }

    /// Rises with either round of a save.
    pub fn steps(&self) -> u64 {
        self.saved + self.announced
    }

    pub fn unsaved_bytes(&self) -> usize {
        self.unsaved_bytes
    }

    pub fn awaits(&self, kind: Kind) -> bool {
        match kind {
            Kind::Append => self.announced < self.last(),
            Kind::Confirm => self.confirmed < self.wanted,
        }
    }

    fn last(&self) -> u64 {
        self.saved + self.unsaved.len() as u64
    }

    pub fn append(&mut self, payload: Bytes, fences: &[Fence]) -> Lsn {
        self.unsaved_bytes += payload.len();
        self.unsaved.extend(Record::cut(payload, fences));
        Lsn(self.last())
    }

    /// See [`crate::Log::join`].
    pub fn join(
        &mut self,
        payload: &mut Vec<u8>,
        header: usize,
        fences: &[Fence],
        common: &mut Common,
    ) -> Lsn {
        if !Record::is_small(payload, fences) {
            return self.append(std::mem::take(payload).into(), fences);
        }
        if self.unsaved.back_mut().is_some_and(|last| last.join(&payload[header..], fences)) {
            self.unsaved_bytes += payload.len() - header;
        } else {
            let mut record = common.spares.open();
            let fits = record.join(payload, fences);
            invariant!(fits, "a small payload did not fit an empty record");
            self.unsaved_bytes += payload.len();
            self.unsaved.push_back(record);
        }
        payload.clear();
        Lsn(self.last())
    }

    /// Sets a floor that waits for the records appended so far. Sent earlier, it could fence a lease
    /// whose end is then lost in a takeover, and which the successor would think live.
    pub fn propose_floor(&mut self, floor: &Floor) {
        let mut packed = Vec::new();
        pack(floor, &mut packed);
        self.next_floor = Some((self.last(), packed));
    }

    pub fn publish_floor(&mut self) {
        if let Some((_, floor)) = self.next_floor.take_if(|(after, _)| *after <= self.announced) {
            let version = self.notice.version + 1;
            self.notice = Notice { version, floor, floor_version: version, ..self.notice };
        }
    }

    pub fn trim(&mut self, through: Lsn) {
        invariant!(through.0 <= self.announced, "only saved records can be trimmed");
        if through.0 > self.notice.trimmed {
            self.notice.trimmed = through.0;
            self.remains.trim(through.0);
            self.notice.version += 1;
        }
    }

    pub fn press(&mut self) {
        self.pressed = self.last();
    }

    pub fn presses(&self, seat: usize) -> bool {
        self.owes(seat, self.pressed)
    }

    /// Whether `seat` has yet to be sent one of the records up to `through`, or word that it is saved.
    fn owes(&self, seat: usize, through: u64) -> bool {
        let Seat { sent, saved_sent, .. } = self.seats[seat];
        (sent.max(self.saved) < through || saved_sent.max(self.announced) < through.min(self.last_coded))
            && self.senders.contains(&seat)
    }

    /// Trims everything, saved or not.
    pub fn discard(&mut self, common: &mut Common) {
        (self.saved, self.next_floor) = (self.last(), None);
        self.abandon(common);
        self.announced = self.saved;
        self.trim(Lsn(self.saved));
    }

    /// Drops the unsaved records. Nothing may be sent or saved afterwards.
    pub fn abandon(&mut self, common: &mut Common) {
        let departures = self.unsaved.drain(..).filter_map(|record| record.departure);
        departures.for_each(|departure| common.rounds.abandon(&departure));
    }

    pub fn confirm(&mut self) -> Ticket {
        self.wanted.0 += 1;
        self.wanted
    }

    fn seats_that(&self, test: impl Fn(&Seat) -> bool) -> impl Iterator<Item = usize> {
        (0..self.seats.len()).filter(move |&seat| test(&self.seats[seat]))
    }

    /// Whether one zone may have three shards of a record.
    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    pub fn can_spread(&self, is_usable: impl Fn(&Seat) -> bool) -> bool {
        self.trios.can_spread(self.seats_that(is_usable))
    }

    /// Hands the positions of late stores to prompt spares. If that cannot cover them all, it would save
    /// nothing sooner, and most likely this node is the slow one.
    pub fn call_in_spares(&mut self, rank: impl Fn(&Seat) -> Rank, may_crowd: bool) {
        let is_prompt = |seat: &Seat| !rank(seat).0;
        if self.seats_that(is_prompt).count() >= SHARDS {
            if may_crowd && !self.can_spread(is_prompt) && !std::mem::replace(&mut self.is_crowded, true) {
                self.seats.iter_mut().for_each(Seat::start_again);
            }
            self.replace_senders(&rank, |sender, spare| sender.0 && !spare.0);
        }
    }

    /// Moves to the six best stores, which is free while nothing is unsaved. All of a node's logs then
    /// choose alike, and share their messages.
    pub fn choose_best(&mut self, rank: impl Fn(&Seat) -> Rank) {
        self.replace_senders(&rank, |sender, spare| spare < sender);
    }

    fn replace_senders(&mut self, rank: &impl Fn(&Seat) -> Rank, should: impl Fn(Rank, Rank) -> bool) {
        let ranked = |seats: &[Seat], seat: usize| (rank(&seats[seat]), seat);
        let trios = if self.is_crowded { Trios::default() } else { self.trios };
        for trio in 0..=trios.count() {
            let is_in_trio = |seat: usize| trios.at(seat) == trio;
            while let Some(position) = (0..SHARDS)
                .filter(|&position| is_in_trio(self.senders[position]))
                .max_by_key(|&position| ranked(&self.seats, self.senders[position]))
                && let spares =
                    (0..self.seats.len()).filter(|seat| is_in_trio(*seat) && !self.senders.contains(seat))
                && let Some((spare_rank, spare)) = spares.map(|seat| ranked(&self.seats, seat)).min()
                && should(rank(&self.seats[self.senders[position]]), spare_rank)
            {
                self.senders[position] = spare;
                let seat = &mut self.seats[spare];
                if seat.position != Some(position as u8) {
                    seat.position = Some(position as u8);
                    seat.start_again();
                }
            }
        }
    }

    pub fn has_more_for(&self, seat: usize, kind: Kind) -> bool {
        let Seat { notice_sent, asked, .. } = self.seats[seat];
        match kind {
            Kind::Append => notice_sent < self.notice.version || self.owes(seat, self.last()),
            Kind::Confirm => asked.max(self.confirmed) < self.wanted,
        }
    }

    /// Adds what `seat` has not been sent to a request, stopping once that has `limit` bytes.
    pub fn pack_news(
        &mut self,
        seat: usize,
        limit: usize,
        common: &mut Common,
        now: Instant,
        request: &mut Vec<u8>,
    ) -> Sent {
        let (last, position) = (self.last(), self.senders.iter().position(|&sender| sender == seat));
        let (seat, Common { rounds, shards, .. }) = (&mut self.seats[seat], common);
        shards.clear();
        seat.sent = seat.sent.max(self.saved);
        while let Some(position) = position
            && seat.sent < last
            && request.len() + shards.len() < limit
        {
            let record = &mut self.unsaved[(seat.sent - self.saved) as usize];
            seat.sent += 1;
            let opening = *self.opening.get_or_insert(last);
            record.depart(seat.sent > opening, rounds, now);
            let flags = if seat.sent < opening { Shard::NEXT_IS_SAVED } else { 0 };
            let flags = flags | if self.is_crowded { Shard::STAYS_WHOLE } else { 0 };
            record.pack_shard(seat.sent, position as u8, flags, shards);
        }
        let Notice { version, trimmed, ref floor, floor_version } = self.notice;
        let floor = if seat.notice_sent < floor_version { &floor[..] } else { &[] };
        pack(
            &Append {
                log: self.id,
                origin: &self.origin,
                saved: self.saved,
                trimmed,
                floor,
                fences: &[],
                shards,
            },
            request,
        );
        (seat.saved_sent, seat.notice_sent) = (self.saved, version);
        Sent::Append { term: seat.term, through: seat.sent, saved: self.saved, notice: version, at: now }
    }

    pub fn succeeded(&mut self, seat: usize, sent: Sent, common: &mut Common, now: Instant) {
        let (last, seat) = (self.last(), &mut self.seats[seat]);
        match sent {
            Sent::Append { term, through, saved, notice, at } => {
                invariant!(through <= last, "record {through} was acknowledged, in a log of {last}");
                (seat.saved_heard, seat.notice_heard) = (saved, notice);
                seat.backed_at = seat.backed_at.max(Some(at));
                if seat.term == term {
                    seat.durable = through;
                }
                self.advance_saved(common, now);
                self.advance_announced();
            }
            Sent::Confirm(ticket, at) => {
                invariant!(ticket <= self.wanted, "a confirmation came before it was wanted");
                (seat.confirmed, seat.backed_at) = (ticket, seat.backed_at.max(Some(at)));
            }
        }
        if self.awaits(Kind::Confirm) {
            self.advance_confirmed(now);
        }
    }

    pub fn failed(&mut self, seat: usize, kind: Kind) {
        let seat = &mut self.seats[seat];
        match kind {
            Kind::Append => {
                (seat.sent, seat.saved_sent, seat.notice_sent) =
                    (seat.durable, seat.saved_heard, seat.notice_heard)
            }
            Kind::Confirm => seat.asked = seat.confirmed,
        }
    }

    fn advance_saved(&mut self, common: &mut Common, now: Instant) {
        let mut durable = [self.saved; SHARDS];
        for (position, through) in self.seats.iter().filter_map(|seat| Some((seat.position?, seat.durable))) {
            durable[usize::from(position)] = through.max(durable[usize::from(position)]);
        }
        let saved = durable.into_iter().fold(u64::MAX, u64::min);
        if saved == self.saved {
            return;
        }
        for (number, record) in (self.saved + 1..).zip(self.unsaved.drain(..(saved - self.saved) as usize)) {
            if record.is_coded() && Some(number) > self.opening {
                self.last_coded = number;
            }
            record.departure.iter().for_each(|departure| common.rounds.saved(departure, now));
            self.unsaved_bytes -= record.payload().len();
            self.remains.add(&record);
            common.spares.take_back(record);
        }
        let has_it = |seat: &&Seat| seat.position.is_some() && seat.durable >= saved;
        let stores = self.seats.iter().filter(has_it).count();
        invariant!(stores >= SHARDS, "record {saved} counts as saved on {stores} stores");
        self.saved = saved;
    }

    fn advance_announced(&mut self) {
        if self.announced < self.last_coded {
            let mut heard: PerSeat<u64> = self.seats.iter().map(|seat| seat.saved_heard).collect();
            heard.sort_unstable();
            let by_six = heard.into_iter().nth_back(SHARDS - 1).unwrap_or(0);
            self.announced = self.announced.max(by_six).max(self.opening.unwrap_or(0));
        }
        // A whole record waits for every coded one before it, at which a recovery could end the log.
        if self.announced >= self.last_coded {
            self.announced = self.saved;
        }
    }

    /// Whether a successor must have sealed one of these.
    fn is_quorum(&self, seats: impl Iterator<Item = usize>) -> bool {
        !self.trios.can_do_without(seats)
    }

    fn is_backed_by(&self, test: impl Fn(&Seat) -> bool) -> bool {
        backing::is_enough(self.trios, self.seats_that(test))
    }

    fn needs_backing(&self, now: Instant) -> bool {
        !self.is_backed_by(|seat| seat.has_backed_within(backing::RENEW_AFTER, now))
    }

    /// Whether every ticket will be confirmed if those who were asked answer soon.
    pub fn has_asked_enough(&self, now: Instant) -> bool {
        !self.awaits(Kind::Confirm)
            || self.is_quorum(self.seats_that(|seat| seat.asked == self.wanted)) && !self.needs_backing(now)
    }

    /// The seats to ask for confirmation: the best three that make a quorum, or all unless those are prompt and
    /// the log has backing. Only a store that knows the log can vouch for it.
    pub fn confirmers(&self, rank: impl Fn(&Seat) -> Rank, now: Instant) -> PerSeat<usize> {
        if !self.awaits(Kind::Confirm) {
            return SmallVec::new();
        }
        let mut seats: PerSeat<usize> = self.seats_that(|seat| seat.notice_heard > 0).collect();
        seats.sort_by_key(|&seat| rank(&self.seats[seat]));
        let mut threes = seats.iter().skip(2).map(|&third| [seats[0], seats[1], third]);
        match threes.find(|three| self.is_quorum(three.iter().copied())) {
            Some(best @ [.., third]) if !rank(&self.seats[third]).0 && !self.needs_backing(now) => {
                SmallVec::from_slice(&best)
            }
            _ => seats,
        }
    }

    /// A request that leaves now answers every ticket taken so far.
    pub fn ask(&mut self, seat: usize, now: Instant) -> Sent {
        self.seats[seat].asked = self.wanted;
        Sent::Confirm(self.wanted, now)
    }

    fn advance_confirmed(&mut self, now: Instant) {
        let has_quorum = |&ticket: &Ticket| {
            self.is_quorum(self.seats_that(|seat| seat.confirmed >= ticket))
                && self.is_backed_by(|seat| {
                    seat.confirmed >= ticket || seat.has_backed_within(backing::TERM, now)
                })
        };
        let fresh = self.seats.iter().map(|seat| seat.confirmed).filter(|&ticket| ticket > self.confirmed);
        self.confirmed = fresh.filter(has_quorum).max().unwrap_or(self.confirmed);
    }
}
