//! Who holds what, and until when.

mod line;
mod outline;
mod waits;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use lg_types::{HashMap, Mode, Span, Timestamp, Token, invariant};
use slab::Slab;
use smallvec::SmallVec;

use self::line::{Line, Loose};
use crate::index::Held;
use crate::tree::{Place, Slot};
use crate::{ClaimView, Grant, Holder, Term, Turn};

/// Expiry is one pass over the holders, so granting and renewing touch no timer. Passes are at least this
/// far apart, which bounds both their cost and how late a lease ends.
const SWEEP_GAP: Duration = Duration::from_millis(20);

/// Claims freed by one call, about a millisecond's work. A larger holder's go in [`LockTable::drain`].
const DRAIN_SLICE: usize = 2048;

/// The most holders that one pass expires.
const SWEEP_SLICE: usize = 16_384;

/// Room for this many claims and holders is kept when there are none.
const SPARE_ROOM: usize = 1024;

/// With more than this for each holder, a search of a range goes through the holders.
const MANY_CLAIMS_EACH: usize = 16;

#[derive(Default)]
pub struct LockTable {
    held: Held,
    line: Line,
    claims: Slab<Claim>,
    claim_bytes: usize,
    /// An ended holder keeps its slot until its claims are freed, so its name can be used again at once.
    holdings: Slab<Holding>,
    live: HashMap<Holder, usize>,
    ended: Vec<usize>,
    next_sweep: Option<Duration>,
    last_sweep: Duration,
    granted: Vec<Holder>,
    /// See [`LockTable::take_suspects`].
    changed: Vec<Slot>,
    /// With their holdings.
    labels: BTreeSet<(u64, usize)>,
    /// No claim has had a higher token.
    highest: Token,
}

struct Claim {
    holding: usize,
    span: Span,
    mode: Mode,
    place: Place,
    /// Set when the holder collects the grant.
    token: Option<Token>,
    waiting: Option<Waiting>,
    /// See [`Turn::reserves`].
    is_reserved: bool,
}

#[derive(Clone, Copy)]
struct Waiting {
    follows: usize,
    /// Tells this wait from all others, in any tablet.
    name: Token,
}

struct Holding {
    holder: Holder,
    since: Token,
    term: Term,
    label: Option<u64>,
    has_reserved: bool,
    /// When a request was last served by a claim that an earlier one had got.
    reused: Token,
    held: SmallVec<[usize; 2]>,
    waiting: SmallVec<[usize; 1]>,
}

impl LockTable {
    /// The memory that a holder takes, with its place in the index.
    pub const HOLDER_BYTES: usize = size_of::<Holding>() + 48;

    /// The same for a claim on `span`.
    pub fn claim_bytes(span: &Span) -> usize {
        let end = if let Span::Range(range) = span { range.end.as_ref() } else { None };
        size_of::<Claim>() + 96 + span.start().len() + end.map_or(0, |end| end.len())
    }

    pub fn bytes(&self) -> usize {
        self.claim_bytes + self.holdings.len() * Self::HOLDER_BYTES
    }

    /// Returns the memory of a past crowd. It is quick if the table is empty.
    pub fn shrink(&mut self) {
        if self.claims.capacity() > SPARE_ROOM {
            self.claims.shrink_to_fit();
            self.holdings.shrink_to_fit();
            self.live.shrink_to_fit();
        }
    }

    /// Adds a holder that has no claims. `since` tells it from an earlier one of the same name.
    pub fn begin(&mut self, holder: Holder, since: Token, term: Term) {
        let holding = Holding {
            holder,
            since,
            term,
            label: None,
            has_reserved: false,
            reused: Token(0),
            held: SmallVec::new(),
            waiting: SmallVec::new(),
        };
        let earlier = self.live.insert(holder, self.holdings.insert(holding));
        invariant!(earlier.is_none(), "{holder:?} began twice");
        self.watch(term);
    }

    /// A live holder's first token and its term.
    pub fn status(&self, holder: Holder) -> Option<(Token, Term)> {
        self.holding(holder).map(|holding| (holding.since, holding.term))
    }

    /// Renews or pins a live holder.
    pub fn set_term(&mut self, holder: Holder, term: Term) {
        self.holdings[self.live[&holder]].term = term;
        self.watch(term);
    }

    /// Whether a live holder now holds `span`. If not, and it `queues`, it waits in line, shows up in
    /// [`Self::take_granted`] when its turn comes, and then calls again.
    ///
    /// `token` must be fresh. A new grant takes it, so an upgrade gets a higher one than it had.
    pub fn lock(&mut self, holder: Holder, span: &Span, mode: Mode, token: Token, turn: Turn) -> bool {
        invariant!(token >= self.highest, "token {token} was offered after {}", self.highest);
        self.highest = token;
        let holding = self.live[&holder];
        if let Some(claim) = self.covering(holding, span, mode) {
            if !turn.reserves {
                if *self.claims[claim].token.get_or_insert(token) < token {
                    self.holdings[holding].reused = token;
                }
                self.take_up(claim);
            }
            return true;
        }
        let same = |&claim: &usize| self.claims[claim].span == *span && self.claims[claim].mode == mode;
        if let Some(claim) = self.holdings[holding].waiting.iter().copied().find(same) {
            if turn.queues && !turn.reserves {
                self.take_up(claim);
            }
            if mode == Mode::DefinitionChange && !turn.reserves {
                // It may be following a reservation that has displaced its own.
                self.advance(Loose::from_iter([(self.claims[claim].place, claim)]));
                if self.claims[claim].waiting.is_none() {
                    return self.lock(holder, span, mode, token, turn);
                }
            }
            return false;
        }
        let mut place = if turn.passes { Place::passing(token) } else { Place(turn.arrived.0.into()) };
        let is_other = |other| other != holding;
        let mut blocker = self.in_the_way(span, mode, place, is_other);
        if blocker.is_some() && !turn.passes && self.goes_first(holding, span) {
            place = Place(-i128::from(token.0));
            blocker = self.in_the_way(span, mode, place, is_other);
        }
        if blocker.is_some() && !turn.queues {
            return false;
        }
        let claim = Claim {
            holding,
            span: span.clone(),
            mode,
            place,
            token: (blocker.is_none() && !turn.reserves).then_some(token),
            waiting: blocker.map(|follows| Waiting { follows, name: token }),
            is_reserved: turn.reserves,
        };
        let id = self.add(claim);
        if turn.reserves {
            (self.holdings[holding].has_reserved, self.line.has_reserved) = (true, true);
        }
        if blocker.is_some() {
            self.holdings[holding].waiting.push(id);
            self.enter_line(id);
            return false;
        }
        self.hold(id);
        if place.0 < token.0.into() && !self.line.claims.is_empty() {
            self.note_change(id);
        }
        true
    }

    /// Gives a live holder a claim without asking anyone: one that it had before a takeover, or that it
    /// shares with the explicit lease it acts under.
    pub fn restore(&mut self, holder: Holder, Grant { span, mode, token }: Grant) {
        if let Holder::Lease(_) = holder {
            let is_lease = |(rival, _): &(Holder, _)| matches!(rival, Holder::Lease(_));
            let rival = self.rivals(holder, &span, mode).find(is_lease);
            invariant!(rival.is_none(), "{holder:?} was granted keys of {rival:?}");
        }
        self.highest = self.highest.max(token);
        let (holding, place, token) = (self.live[&holder], Place(token.0.into()), Some(token));
        let id = self.add(Claim { holding, span, mode, place, token, waiting: None, is_reserved: false });
        self.hold(id);
    }

    /// Gives a live holder `grant` in place of all its claims, with no moment between. Nobody else may be in its way.
    pub fn convert(&mut self, holder: Holder, grant: Grant) {
        let (old, mut loose) = (std::mem::take(&mut self.holdings[self.live[&holder]].held), Loose::new());
        self.restore(holder, grant);
        old.into_iter().for_each(|claim| self.free(claim, &mut loose));
        self.advance(loose);
    }

    /// Lets [`Self::labelled`] find a live holder, until it ends or gets another label.
    pub fn label(&mut self, holder: Holder, label: u64) {
        let holding = self.live[&holder];
        self.unlabel(holding);
        self.holdings[holding].label = Some(label);
        self.labels.insert((label, holding));
    }

    pub fn labelled(&self, label: u64) -> impl Iterator<Item = Holder> {
        self.labels.range((label, 0)..=(label, usize::MAX)).map(|&(_, holding)| self.holdings[holding].holder)
    }

    /// Frees all that a holder has, if it is live.
    pub fn end(&mut self, holder: Holder) {
        self.stop_waiting(holder);
        if let Some(holding) = self.live.remove(&holder) {
            self.holdings[holding].term = Term::Saving;
            self.unlabel(holding);
            self.ended.push(holding);
            self.free_some();
        }
    }

    /// Frees a live holder's claims on any key of `spans`, and leaves it the rest.
    pub fn give_up(&mut self, holder: Holder, spans: impl Iterator<Item = Span>) {
        let (holding, mut loose) = (self.live[&holder], Loose::new());
        for span in spans {
            let is_own = |&claim: &usize| self.claims[claim].holding == holding;
            let own: SmallVec<[usize; 2]> =
                self.held.conflicting(&span, Mode::AGAINST_ALL).filter(is_own).collect();
            own.into_iter().for_each(|claim| self.free(claim, &mut loose));
        }
        self.holdings[holding].held.retain(|claim| self.claims.contains(*claim));
        self.advance(loose);
    }

    /// Makes a live holder's claims on just these spans let key shares in. They keep their tokens.
    pub fn admit_sharers(&mut self, holder: Holder, spans: impl Iterator<Item = Span>) {
        let (holding, mut loose, mut strong) = (self.live[&holder], Loose::new(), Vec::new());
        for span in spans {
            let is_own = |&id: &usize| self.claims[id].holding == holding && self.claims[id].span == span;
            strong.extend(self.held.conflicting(&span, Mode::KeyShare).filter(is_own));
        }
        for &id in &strong {
            let Claim { ref span, mode, token: Some(token), .. } = self.claims[id] else { continue };
            let mode = if mode.keeps_row() { Mode::Exclusive } else { Mode::KeyShare };
            self.restore(holder, Grant { span: span.clone(), mode, token });
        }
        strong.into_iter().for_each(|claim| self.free(claim, &mut loose));
        self.holdings[holding].held.retain(|claim| self.claims.contains(*claim));
        self.advance(loose);
    }

    /// Frees a live holder's claims that have such a token, and whose spans are `named`. It looks back only as far as its
    /// first older claim. `false` if there are too many for one call.
    ///
    /// A call that comes late frees nothing, if a request after those tokens may count on one of the claims.
    pub fn give_up_latest(
        &mut self,
        holder: Holder,
        tokens: &Range<Token>,
        named: impl Fn(&Span) -> bool,
    ) -> bool {
        let (holding, mut loose, mut kept, mut freed) = (self.live[&holder], Loose::new(), Vec::new(), 0);
        while freed < DRAIN_SLICE
            && self.holdings[holding].reused < tokens.end
            && let Some(&id) = self.holdings[holding].held.last()
            && let Claim { ref span, token, .. } = self.claims[id]
            && token.is_none_or(|token| token >= tokens.start)
        {
            self.holdings[holding].held.pop();
            if token.is_some_and(|token| token < tokens.end) && named(span) {
                self.free(id, &mut loose);
                freed += 1;
            } else {
                kept.push(id);
            }
        }
        self.holdings[holding].held.extend(kept.into_iter().rev());
        self.advance(loose);
        freed < DRAIN_SLICE
    }

    /// Frees more claims of a large holder that has ended. Returns whether any are left.
    pub fn drain(&mut self) -> bool {
        self.free_some();
        self.is_draining()
    }

    pub fn is_draining(&self) -> bool {
        !self.ended.is_empty()
    }

    /// Whether a claim that conflicts with one on `span` is only waiting for [`Self::drain`].
    pub fn is_freeing(&self, span: &Span, mode: Mode) -> bool {
        let has_ended = |claim: usize| self.ended.contains(&self.claims[claim].holding);
        self.is_draining() && self.held.conflicting(span, mode).any(has_ended)
    }

    /// When [`Self::expired`] may next have something to say.
    pub fn next_sweep(&self) -> Option<Duration> {
        self.next_sweep.map(|due| due.max(self.last_sweep + SWEEP_GAP))
    }

    /// Holders whose term is over. The caller ends each, or gives it another term.
    pub fn expired(&mut self, now: Duration) -> Vec<Holder> {
        if self.next_sweep().is_none_or(|due| now < due) {
            return Vec::new();
        }
        let deadlines = self.holdings.iter().filter_map(|(_, holding)| match holding.term {
            Term::Until(deadline) => Some((holding.holder, deadline)),
            _ => None,
        });
        let over = deadlines.clone().filter(|&(_, deadline)| deadline <= now);
        let over: Vec<_> = over.map(|(holder, _)| holder).take(SWEEP_SLICE).collect();
        self.next_sweep = match over.len() {
            SWEEP_SLICE => Some(now),
            _ => deadlines.map(|(_, deadline)| deadline).filter(|&at| at > now).min(),
        };
        self.last_sweep = now;
        over
    }

    /// The span and token of the claim by which `holder` holds all of `span`, in at least this mode.
    pub fn claim_on(&self, holder: Holder, span: &Span, mode: Mode) -> Option<(&Span, Token)> {
        let is_usable =
            |claim: &Claim| claim.token.is_some() && claim.mode.covers(mode) && claim.span.covers(span);
        let claim = &self.claims[self.find_held(*self.live.get(&holder)?, span, is_usable)?];
        Some((&claim.span, claim.token?))
    }

    /// Whether `holder` keeps all other transactions from writing in `span`.
    pub fn keeps_rows(&self, holder: Holder, span: &Span) -> bool {
        [Mode::Shared, Mode::DefinitionChange]
            .into_iter()
            .any(|mode| self.claim_on(holder, span, mode).is_some())
    }

    /// Whether `holder` has a claim by `token` on any key of `span`.
    pub fn holds_by(&self, holder: Holder, span: &Span, token: Token) -> bool {
        let holding = self.live.get(&holder);
        holding
            .and_then(|&holding| self.find_held(holding, span, |claim| claim.token == Some(token)))
            .is_some()
    }

    /// Stops the node unless all who hold a key of `span` do so by `token`, as an explicit lease and its users do.
    pub fn check_sole_writer(&self, holder: Holder, span: &Span, token: Token) {
        let rival = self.rivals(holder, span, Mode::Exclusive).find(|(_, theirs)| *theirs != Some(token));
        invariant!(rival.is_none(), "{holder:?} writes under token {token} to keys of {rival:?}");
    }

    /// What a holder holds, leaving out any grant that it has not collected.
    pub fn grants(&self, holder: Holder) -> impl Iterator<Item = Grant> {
        let claims = self.holding(holder).into_iter().flat_map(|holding| &holding.held);
        claims.map(|&claim| &self.claims[claim]).filter_map(|claim| {
            Some(Grant { span: claim.span.clone(), mode: claim.mode, token: claim.token? })
        })
    }

    /// The live holders, with their first tokens and terms.
    pub fn holders(&self) -> impl Iterator<Item = (Holder, Token, Term)> {
        let holdings = self.live.values().map(|&holding| &self.holdings[holding]);
        holdings.map(|holding| (holding.holder, holding.since, holding.term))
    }

    /// Those who hold any row of `span`, possibly with repeats.
    pub fn holding_any<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = Holder> {
        self.held.conflicting(span, Mode::Exclusive).map(|claim| self.holding_of(claim).holder)
    }

    /// Who has an exclusive claim on just `span`, and not merely a wider one, and by which token.
    pub fn held_exactly(&self, span: &Span) -> Option<(Holder, Token)> {
        let claim =
            self.held.conflicting(span, Mode::Shared).find(|&claim| self.claims[claim].span == *span)?;
        Some((self.holding_of(claim).holder, self.claims[claim].token?))
    }

    /// The pinned holders that may have written in `span`: each with its time, and whether it is prepared.
    pub fn pinned_in<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = (Holder, Timestamp, bool)> {
        self.pinned_against(span, Mode::Shared)
    }

    /// The same for all whose leases conflict with `mode`.
    pub fn pinned_against<'a>(
        &'a self,
        span: &'a Span,
        mode: Mode,
    ) -> impl Iterator<Item = (Holder, Timestamp, bool)> {
        let by_holder = self.is_searched_by_holder(span);
        let by_claim =
            (!by_holder).then(|| self.held.conflicting(span, mode).map(|claim| self.holding_of(claim)));
        let is_rival = move |claim: &Claim| mode.rivals().contains(&claim.mode);
        let pinned = by_holder.then(|| self.live.values()).into_iter().flatten().filter(move |&&holding| {
            matches!(self.holdings[holding].term, Term::Pinned { .. })
                && self.find_held(holding, span, is_rival).is_some()
        });
        by_claim.into_iter().flatten().chain(pinned.map(|&holding| &self.holdings[holding])).filter_map(
            |holding| {
                let Term::Pinned { at, prepared } = holding.term else { return None };
                Some((holding.holder, at, prepared))
            },
        )
    }

    /// The granted claims that conflict with one on `span`.
    pub fn claims_against<'a>(&'a self, span: &'a Span, mode: Mode) -> impl Iterator<Item = ClaimView<'a>> {
        self.held_against(span, mode).map(|claim| self.view(&self.claims[claim]))
    }

    pub fn claims(&self) -> impl Iterator<Item = ClaimView<'_>> {
        self.claims.iter().map(|(_, claim)| self.view(claim))
    }

    fn view<'a>(&self, claim: &'a Claim) -> ClaimView<'a> {
        let Holding { holder, term, .. } = self.holdings[claim.holding];
        let Claim { ref span, mode, token, is_reserved, .. } = *claim;
        ClaimView { holder, term, span, mode, token, is_reserved }
    }

    pub fn held_by(&self, holder: Holder) -> usize {
        self.holding(holder).map_or(0, |holding| holding.held.len())
    }

    pub fn claim_count(&self) -> usize {
        self.claims.len()
    }

    pub fn is_empty(&self) -> bool {
        self.holdings.is_empty() && self.held.is_empty() && self.line.claims.is_empty()
    }

    /// A range may hold a million claims of one large transaction, which reads that range in each statement.
    fn is_searched_by_holder(&self, span: &Span) -> bool {
        matches!(span, Span::Range(_)) && self.claims.len() > MANY_CLAIMS_EACH * self.holdings.len()
    }

    fn holding(&self, holder: Holder) -> Option<&Holding> {
        self.live.get(&holder).map(|&holding| &self.holdings[holding])
    }

    fn holding_of(&self, claim: usize) -> &Holding {
        &self.holdings[self.claims[claim].holding]
    }

    /// The other live holders whose claims conflict with one on `span`, with those claims' tokens.
    fn rivals<'a>(
        &'a self,
        holder: Holder,
        span: &'a Span,
        mode: Mode,
    ) -> impl Iterator<Item = (Holder, Option<Token>)> {
        self.held.conflicting(span, mode).filter_map(move |claim| {
            let Claim { holding, token, .. } = self.claims[claim];
            let other = self.holdings[holding].holder;
            (other != holder && self.live.get(&other) == Some(&holding)).then_some((other, token))
        })
    }

    fn watch(&mut self, term: Term) {
        if let Term::Until(deadline) = term {
            self.next_sweep = Some(self.next_sweep.map_or(deadline, |due| due.min(deadline)));
        }
    }

    /// One of a holding's claims that overlaps `span` and passes `test`. It may have a million claims, and the
    /// span thousands of sharers. So the two lists are searched side by side, until the shorter ends.
    fn find_held(&self, holding: usize, span: &Span, test: impl Fn(&Claim) -> bool) -> Option<usize> {
        let mut own = self.holdings[holding].held.iter().copied();
        let passes = |&claim: &usize| {
            let claim = &self.claims[claim];
            claim.holding == holding && claim.span.overlaps(span) && test(claim)
        };
        if own.len() <= 8 {
            return own.find(passes);
        }
        self.held.conflicting(span, Mode::AGAINST_ALL).zip(own).flat_map(<[usize; 2]>::from).find(passes)
    }

    fn covering(&self, holding: usize, span: &Span, mode: Mode) -> Option<usize> {
        self.find_held(holding, span, |claim| claim.mode.covers(mode) && claim.span.covers(span))
    }

    fn add(&mut self, claim: Claim) -> usize {
        self.claim_bytes += Self::claim_bytes(&claim.span);
        self.claims.insert(claim)
    }

    fn hold(&mut self, id: usize) {
        if self.line.has_reserved {
            self.displace_reservations(id);
        }
        let Claim { holding, ref span, mode, place, .. } = self.claims[id];
        self.held.insert(span, mode, (place, id));
        self.holdings[holding].held.push(id);
    }

    fn unlabel(&mut self, holding: usize) {
        if let Some(label) = self.holdings[holding].label.take() {
            self.labels.remove(&(label, holding));
        }
    }

    fn free_some(&mut self) {
        let Some(&holding) = self.ended.last() else { return };
        let mut loose = Loose::new();
        for _ in 0..DRAIN_SLICE {
            let Some(claim) = self.holdings[holding].held.pop() else {
                self.holdings.remove(holding);
                self.ended.pop();
                break;
            };
            self.free(claim, &mut loose);
        }
        if !loose.is_empty() {
            self.advance(loose);
        }
    }
}
