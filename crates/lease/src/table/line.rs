//! Who waits, and who goes next.
//!
//! A waiting claim *follows* one claim that is in its way, if possible the last. Only when that one is freed does
//! it look again. So a release disturbs its own followers, however long the line is.

use std::collections::BTreeSet;

use lg_types::{Key, KeyRange, Mode, Span, Token};
use smallvec::SmallVec;

use super::{Claim, LockTable, Waiting};
use crate::Holder;
use crate::index::Trees;
use crate::tree::{Place, Slot};

/// A place is the time of its arrival, which is negated for those that go first.
pub const FIRST_ARRIVAL: Place = Place(0);
/// Places below this wait for holders alone.
pub const PASSING: Place = Place(i128::MIN / 2);

const CROWD: usize = 16;
/// Fewer also meet at a row by chance.
const LONG_LINE: usize = 3;

#[derive(Default)]
pub struct Line {
    pub claims: Trees,
    /// How many of them are ranges.
    ranges: usize,
    /// Set with the first reservation, which most tablets never see.
    pub has_reserved: bool,
    /// Each of them, after the claim that it follows.
    followers: BTreeSet<(usize, Slot)>,
}

/// Claims that have lost the one that they followed.
pub type Loose = SmallVec<[Slot; 2]>;

impl Line {
    fn following(&self, claim: usize) -> impl Iterator<Item = Slot> {
        self.followers.range((claim, (Place::FRONT, 0))..=(claim, (Place::BACK, 0))).map(|&(_, slot)| slot)
    }
}

impl Place {
    pub(super) fn passing(since: Token) -> Place {
        Place(Place::FRONT.0 + i128::from(since.0))
    }

    /// A claim here waits for the waiters ahead of the result.
    pub(super) fn horizon(self) -> Place {
        if self < PASSING { Place::FRONT } else { self }
    }
}

impl LockTable {
    /// Takes a holder out of every line that it waits in, or has a place in.
    pub fn stop_waiting(&mut self, holder: Holder) {
        let Some(&holding) = self.live.get(&holder) else { return };
        while let Some(claim) = self.holdings[holding].waiting.pop() {
            let mut loose = Loose::new();
            self.free(claim, &mut loose);
            self.advance(loose);
        }
        if std::mem::take(&mut self.holdings[holding].has_reserved) {
            let (mut loose, held, reserved) =
                (Loose::new(), &mut self.holdings[holding].held, |id: &usize| self.claims[*id].is_reserved);
            let freed: Vec<_> = held.iter().copied().filter(reserved).collect();
            held.retain(|id| !reserved(id));
            freed.into_iter().for_each(|id| self.free(id, &mut loose));
            self.advance(loose);
        }
    }

    /// Frees a live holder's claim whose turn has come, and that it has not collected.
    pub fn forgo(&mut self, holder: Holder, span: &Span, mode: Mode) {
        let holding = self.live[&holder];
        let is_meant = |claim: &Claim| claim.token.is_none() && claim.mode == mode && claim.span == *span;
        if let Some(id) = self.holdings[holding].held.last().copied().filter(|&id| is_meant(&self.claims[id]))
        {
            self.holdings[holding].held.pop();
            let mut loose = Loose::new();
            self.free(id, &mut loose);
            self.advance(loose);
        }
    }

    /// Sends the reservations that a new grant conflicts with back into the line, behind it.
    pub(super) fn displace_reservations(&mut self, granted: usize) {
        let Claim { holding, ref span, mode, .. } = self.claims[granted];
        let is_explicit = matches!(self.holdings[holding].holder, Holder::Lease(_));
        let yields = |&id: &usize| {
            let other = &self.claims[id];
            other.is_reserved
                && other.holding != holding
                && !(is_explicit && other.mode == Mode::DefinitionChange)
        };
        for id in self.held.conflicting(span, mode).filter(yields).collect::<Vec<_>>() {
            let claim = &mut self.claims[id];
            self.held.remove(&claim.span, claim.mode, (claim.place, id));
            claim.waiting = Some(Waiting { follows: granted, name: self.highest });
            let holding = &mut self.holdings[claim.holding];
            holding.held.retain(|held| *held != id);
            holding.waiting.push(id);
            self.enter_line(id);
        }
    }

    /// Turns a holder's claim on just `span` into a reservation, if it was granted after `time`.
    pub fn loosen(&mut self, holder: Holder, span: &Span, time: Token) {
        let holding = self.live[&holder];
        if let Some(id) =
            self.find_held(holding, span, |claim| claim.span == *span && claim.token > Some(time))
        {
            (self.claims[id].is_reserved, self.claims[id].token) = (true, None);
            (self.holdings[holding].has_reserved, self.line.has_reserved) = (true, true);
            // It stays ahead of all who are here. But it may yet wait in another tablet, so others must be able to pass it.
            if self.claims[id].place < PASSING {
                self.move_held(id, Place(-i128::from(self.highest.0)));
            }
            // Those with an earlier place no longer need to wait for it.
            self.advance(self.line.following(id).collect());
        }
    }

    /// Turns a live holder's waiting claims into reservations.
    pub fn stand_back(&mut self, holder: Holder) {
        let holding = &mut self.holdings[self.live[&holder]];
        holding.waiting.iter().for_each(|&id| self.claims[id].is_reserved = true);
        (holding.has_reserved, self.line.has_reserved) = (true, true);
    }

    fn move_held(&mut self, id: usize, to: Place) {
        let Claim { span, mode, place, .. } = &mut self.claims[id];
        self.held.remove(span, *mode, (std::mem::replace(place, to), id));
        self.held.insert(span, *mode, (to, id));
        self.note_change(id);
    }

    /// Whether a claim on `span` would come after someone who waits for all of `keys`, or has a place for that.
    pub fn is_behind_all_of(&self, span: &Span, mode: Mode, keys: &KeyRange) -> bool {
        let wants_all = |id: usize| matches!(&self.claims[id].span, Span::Range(own) if own.covers(keys));
        let is_place = |id: usize| self.claims[id].is_reserved && wants_all(id);
        self.line.ranges > 0 && self.line.claims.conflicting(span, mode, Place::BACK).any(wants_all)
            || self.line.has_reserved && self.held.conflicting(span, mode).any(is_place)
    }

    /// The request has come for which a claim may have been reserved.
    pub(super) fn take_up(&mut self, id: usize) {
        if std::mem::take(&mut self.claims[id].is_reserved) {
            self.note_change(id);
        }
    }

    /// Whether most claims are ranges that wait. Their line then sets the pace, and a cut through them would slow it.
    pub fn is_crowded_with_ranges(&self) -> bool {
        self.line.ranges > CROWD.max(self.claims.len() / 2)
    }

    /// Whether so many wait for the row `key` that its hand-overs set their pace.
    pub fn has_long_line(&self, key: &Key) -> bool {
        let span = Span::Key(key.clone());
        self.line.claims.conflicting(&span, Mode::Exclusive, Place::BACK).nth(LONG_LINE - 1).is_some()
    }

    /// The spans of those who wait in just this `mode` for any key of `span`.
    pub fn awaited<'a>(&'a self, span: &'a Span, mode: Mode) -> impl Iterator<Item = &'a Span> {
        self.line.claims.only(mode).overlapping(span, Place::BACK).map(|(_, id)| &self.claims[id].span)
    }

    /// The holders whose turn has come since the last call, in order.
    pub fn take_granted(&mut self) -> Vec<Holder> {
        std::mem::take(&mut self.granted)
    }

    /// The first waiter for the row `key`, if `holder` is all that stands in its way.
    pub fn next_behind(&self, holder: Holder, key: &Key) -> Option<Holder> {
        let (own, span) = (*self.live.get(&holder)?, Span::Key(key.clone()));
        let (_, next) = self.line.following(self.covering(own, &span, Mode::Exclusive)?).next()?;
        let Claim { holding, mode, place, .. } = self.claims[next];
        let is_next = self.claims[next].span == span
            && self.in_the_way(&span, mode, place, |other| other != holding && other != own).is_none();
        is_next.then(|| self.holdings[holding].holder)
    }

    /// A conflicting claim that is ahead of `place` in line, or else held. `counts` picks among holdings.
    pub(super) fn in_the_way(
        &self,
        span: &Span,
        mode: Mode,
        place: Place,
        counts: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let counts = |claim: usize| counts(self.claims[claim].holding);
        if mode == Mode::DefinitionChange {
            // Any of those ahead of it may be waiting for an explicit lease.
            return self.held.lasting(span, mode, |claim| counts(claim) && self.stands_against(claim, mode));
        }
        let waiter = self.line.claims.latest(span, mode, place.horizon(), counts);
        let stands = |claim: usize| !self.claims[claim].is_reserved || self.claims[claim].place < place;
        waiter.or_else(|| self.held.lasting(span, mode, |claim| counts(claim) && stands(claim)))
    }

    /// A change of definition ignores others' places, but its own place does not. It would displace them again and again.
    fn place_ahead_of_change(&self, id: usize) -> Option<usize> {
        let own =
            Some(&self.claims[id]).filter(|own| own.is_reserved && own.mode == Mode::DefinitionChange)?;
        let is_ahead =
            |other: &Claim| other.is_reserved && other.holding != own.holding && other.place < own.place;
        self.held.lasting(&own.span, own.mode, |other| is_ahead(&self.claims[other]))
    }

    /// Whether a held claim that conflicts with `mode` counts against it.
    pub(super) fn stands_against(&self, claim: usize, mode: Mode) -> bool {
        mode != Mode::DefinitionChange
            || !self.claims[claim].is_reserved && matches!(self.holding_of(claim).holder, Holder::Txn(_))
    }

    /// Waiters that want something the holder already has must wait for it anyway. Queueing behind them
    /// would deadlock: 1 shares a row, 2 waits to write it, and 1 upgrades.
    pub(super) fn goes_first(&self, holding: usize, span: &Span) -> bool {
        !self.holdings[holding].held.is_empty() && {
            let wanted = self.widened(&span.to_range(), Place::BACK).map(Span::Range);
            self.find_held(holding, wanted.as_ref().unwrap_or(span), |own| self.may_hold_up(own)).is_some()
        }
    }

    /// Whether those in line near a held claim may be waiting for it. Each of a crowd that wants to update a row may
    /// share its key, and none of them is in the way for that.
    pub(super) fn may_hold_up(&self, claim: &Claim) -> bool {
        claim.mode.keeps_row() || self.is_wanted(claim)
    }

    pub(super) fn is_wanted(&self, Claim { span, mode, .. }: &Claim) -> bool {
        self.line.claims.conflicting(span, *mode, Place::BACK).next().is_some()
    }

    /// `range` with the overlapping waiters ahead of `before`, unless they all lie inside it.
    pub(super) fn widened(&self, range: &KeyRange, before: Place) -> Option<KeyRange> {
        if self.line.ranges == 0 {
            return None;
        }
        let (span, mut wider) = (Span::Range(range.clone()), range.clone());
        for tree in self.line.claims.against(Mode::AGAINST_ALL) {
            if let Some((_, first)) = tree.overlapping(&span, before).next() {
                wider.start = wider.start.min(self.claims[first].span.start().clone());
            }
            if let Some(end) = tree.beyond(range, before) {
                wider.end = wider.end.zip(end).map(|(one, other)| one.max(other));
            }
        }
        (wider != *range).then_some(wider)
    }

    pub(super) fn enter_line(&mut self, id: usize) {
        let Claim { span, mode, place, waiting, .. } = &self.claims[id];
        self.line.claims.of(*mode).insert(span, (*place, id));
        self.line.ranges += usize::from(matches!(span, Span::Range(_)));
        self.line.followers.extend(waiting.map(|waiting| (waiting.follows, (*place, id))));
        if !self.claims[id].is_reserved {
            self.note_change(id);
        }
    }

    pub(super) fn leave_line(&mut self, id: usize, Waiting { follows, .. }: Waiting) {
        let Claim { span, mode, place, .. } = &self.claims[id];
        self.line.claims.of(*mode).remove(span, (*place, id));
        self.line.ranges -= usize::from(matches!(span, Span::Range(_)));
        self.line.followers.remove(&(follows, (*place, id)));
    }

    /// Removes a claim. The caller passes `loose` on to [`Self::advance`].
    pub(super) fn free(&mut self, id: usize, loose: &mut Loose) {
        match &self.claims[id] {
            &Claim { waiting: Some(waiting), .. } => self.leave_line(id, waiting),
            Claim { span, mode, place, .. } => self.held.remove(span, *mode, (*place, id)),
        }
        self.claim_bytes -= Self::claim_bytes(&self.claims.remove(id).span);
        if !self.line.followers.is_empty() {
            loose.extend(self.line.following(id));
        }
    }

    /// Grants each of these waiters its claim, or finds it another to follow.
    pub(super) fn advance(&mut self, mut loose: Loose) {
        loose.sort_unstable();
        for (place, id) in loose {
            let Claim { holding, mode, waiting, .. } = self.claims[id];
            let waiting = waiting.expect("a follower waits");
            let blocker = self.in_the_way(&self.claims[id].span, mode, place, |it| it != holding);
            if let Some(follows) = blocker.or_else(|| self.place_ahead_of_change(id)) {
                self.line.followers.remove(&(waiting.follows, (place, id)));
                self.line.followers.insert((follows, (place, id)));
                self.claims[id].waiting = Some(Waiting { follows, ..waiting });
                continue;
            }
            self.leave_line(id, waiting);
            self.claims[id].waiting = None;
            self.hold(id);
            let holding = &mut self.holdings[holding];
            holding.waiting.retain(|waiting| *waiting != id);
            self.granted.push(holding.holder);
            self.note_change(id);
        }
    }
}
