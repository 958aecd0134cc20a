//! Who holds what, who waits, and who goes next.

use std::time::Duration;

use lg_types::{HashMap, Key, Mode, Span, Timestamp, Token, invariant};
use slab::Slab;
use smallvec::SmallVec;

use crate::index::{Index, Place, Queue};
use crate::{ClaimView, Grant, Holder, Term};

/// Expiry is one pass over the holders, so granting and renewing touch no timer. Passes are at least this
/// far apart, which bounds both their cost and how late a lease ends.
const SWEEP_GAP: Duration = Duration::from_millis(20);

/// Claims freed by one call, about a millisecond's work. A larger holder's go in [`LockTable::drain`].
const DRAIN_SLICE: usize = 2048;

#[derive(Default)]
pub struct LockTable {
    index: Index,
    claims: Slab<Claim>,
    /// An ended holder keeps its slot until its claims are freed, so its name can be used again at once.
    holdings: Slab<Holding>,
    live: HashMap<Holder, usize>,
    ended: Vec<usize>,
    arrivals: i64,
    next_sweep: Option<Duration>,
    last_sweep: Duration,
    granted: Vec<Holder>,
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
}

struct Holding {
    holder: Holder,
    since: Token,
    term: Term,
    held: SmallVec<[usize; 2]>,
    waiting: SmallVec<[usize; 1]>,
}

impl LockTable {
    /// Adds a holder that has no claims. `since` tells it from an earlier one of the same name.
    pub fn begin(&mut self, holder: Holder, since: Token, term: Term) {
        let holding = Holding { holder, since, term, held: SmallVec::new(), waiting: SmallVec::new() };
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

    /// Whether a live holder now holds `span`. If not, and `queue` is set, it waits in line, shows up in
    /// [`Self::take_granted`] when its turn comes, and then calls again.
    ///
    /// `token` must be fresh. A new grant takes it, so an upgrade gets a higher one than it had.
    pub fn lock(&mut self, holder: Holder, span: &Span, mode: Mode, token: Token, queue: bool) -> bool {
        invariant!(token >= self.highest, "token {token} was offered after {}", self.highest);
        self.highest = token;
        let holding = self.live[&holder];
        if let Some(claim) = self.covering(holding, span, mode) {
            self.claims[claim].token.get_or_insert(token);
            return true;
        }
        let same = |&claim: &usize| self.claims[claim].span == *span && self.claims[claim].mode == mode;
        if let Some(claim) = self.holdings[holding].waiting.iter().copied().find(same) {
            return self.try_grant(claim) && self.lock(holder, span, mode, token, queue);
        }
        self.arrivals += 1;
        let mut place = Place(self.arrivals);
        let mut free = self.in_the_way(holding, span, mode, place).next().is_none();
        if !free && self.goes_first(holding, span) {
            place = Place(-self.arrivals);
            free = self.in_the_way(holding, span, mode, place).next().is_none();
        }
        if free {
            self.restore(holder, Grant { span: span.clone(), mode, token });
        } else if queue {
            let claim = self.insert(Claim { holding, span: span.clone(), mode, place, token: None });
            self.holdings[holding].waiting.push(claim);
        }
        free
    }

    /// Gives a live holder a claim without asking anyone: one that it had before a takeover, or that it
    /// shares with the explicit lease it acts under.
    pub fn restore(&mut self, holder: Holder, Grant { span, mode, token }: Grant) {
        let holding = self.live[&holder];
        if let Holder::Lease(_) = holder {
            let rival = self.rivals(holder, &span, mode).find(|(rival, _)| matches!(rival, Holder::Lease(_)));
            invariant!(rival.is_none(), "{holder:?} was granted keys of {rival:?}");
        }
        self.highest = self.highest.max(token);
        let claim = self.insert(Claim { holding, span, mode, place: held_place(mode), token: Some(token) });
        self.holdings[holding].held.push(claim);
    }

    /// Takes a holder out of every line that it waits in.
    pub fn stop_waiting(&mut self, holder: Holder) {
        let Some(&holding) = self.live.get(&holder) else { return };
        while let Some(claim) = self.holdings[holding].waiting.pop() {
            self.free(claim);
        }
    }

    /// Frees all that a holder has, if it is live.
    pub fn end(&mut self, holder: Holder) {
        self.stop_waiting(holder);
        if let Some(holding) = self.live.remove(&holder) {
            self.holdings[holding].term = Term::Saving;
            self.ended.push(holding);
            self.free_some();
        }
    }

    /// Frees more claims of a large holder that has ended. Returns whether any are left.
    pub fn drain(&mut self) -> bool {
        self.free_some();
        self.is_draining()
    }

    pub fn is_draining(&self) -> bool {
        !self.ended.is_empty()
    }

    /// The holders whose turn has come since the last call, in order.
    pub fn take_granted(&mut self) -> Vec<Holder> {
        std::mem::take(&mut self.granted)
    }

    /// When [`Self::expired`] may next have something to say.
    pub fn next_sweep(&self) -> Option<Duration> {
        self.next_sweep.map(|due| due.max(self.last_sweep + SWEEP_GAP))
    }

    /// The holders whose term is over. The caller ends each, or gives it another term.
    pub fn expired(&mut self, now: Duration) -> Vec<Holder> {
        if self.next_sweep().is_none_or(|due| now < due) {
            return Vec::new();
        }
        let deadlines = self.holdings.iter().filter_map(|(_, holding)| match holding.term {
            Term::Until(deadline) => Some((holding.holder, deadline)),
            _ => None,
        });
        self.next_sweep = deadlines.clone().map(|(_, deadline)| deadline).filter(|&at| at > now).min();
        self.last_sweep = now;
        deadlines.filter(|&(_, deadline)| deadline <= now).map(|(holder, _)| holder).collect()
    }

    /// The span and token of the claim by which `holder` holds all of `span`, in at least this mode.
    pub fn claim_on(&self, holder: Holder, span: &Span, mode: Mode) -> Option<(&Span, Token)> {
        let claim = &self.claims[self.covering(*self.live.get(&holder)?, span, mode)?];
        Some((&claim.span, claim.token?))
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

    /// Those who hold any key of `span`, possibly with repeats.
    pub fn holding_any<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = Holder> {
        self.index.queues(span).flat_map(Queue::held).map(|&(_, claim)| self.holding_of(claim).holder)
    }

    /// Those who wait for any key of `span`, possibly with repeats.
    pub fn waiting_for<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = Holder> {
        self.index.queues(span).flat_map(Queue::waiting).map(|&(_, claim)| self.holding_of(claim).holder)
    }

    /// The pinned holders that may have written in `span`: each with its time, and whether it is prepared.
    pub fn pinned_in<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = (Holder, Timestamp, bool)> {
        self.index.queues(span).flat_map(Queue::held_exclusive).filter_map(|&(_, claim)| {
            let holding = self.holding_of(claim);
            let Term::Pinned { at, prepared } = holding.term else { return None };
            Some((holding.holder, at, prepared))
        })
    }

    /// The first waiter for the row `key`, if `holder` is all that stands in its way.
    pub fn next_behind(&self, holder: Holder, key: &Key) -> Option<Holder> {
        let &(_, next) = self.index.row(key)?.waiting().first()?;
        let only = self.blocking(next).all(|other| self.holding_of(other).holder == holder);
        only.then(|| self.holding_of(next).holder)
    }

    /// Everyone that `holder` waits for: those who hold, and conflicting waiters ahead of it.
    pub fn blockers(&self, holder: Holder) -> Vec<Holder> {
        let waiting = self.holding(holder).into_iter().flat_map(|holding| &holding.waiting);
        let mut blockers: Vec<_> = waiting
            .flat_map(|&claim| self.blocking(claim))
            .map(|other| self.holding_of(other).holder)
            .collect();
        blockers.sort_unstable();
        blockers.dedup();
        blockers
    }

    pub fn claims(&self) -> impl Iterator<Item = ClaimView<'_>> {
        self.claims.iter().map(|(_, claim)| {
            let Holding { holder, term, .. } = self.holdings[claim.holding];
            ClaimView { holder, term, span: &claim.span, mode: claim.mode, token: claim.token }
        })
    }

    pub fn claim_count(&self) -> usize {
        self.claims.len()
    }

    pub fn is_empty(&self) -> bool {
        self.holdings.is_empty() && self.index.is_empty()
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
        let held = if mode == Mode::Shared { Queue::held_exclusive } else { Queue::held };
        self.index.queues(span).flat_map(held).filter_map(move |&(_, claim)| {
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

    /// One of a holding's claims that overlaps `span` and passes `test`. A small holder is searched
    /// directly, since the key may have thousands of sharers; a large one through the index.
    fn find_held(&self, holding: usize, span: &Span, test: impl Fn(&Claim) -> bool) -> Option<usize> {
        let held = &self.holdings[holding].held;
        let passes = |&claim: &usize| self.claims[claim].holding == holding && test(&self.claims[claim]);
        if held.len() <= 8 {
            held.iter().copied().filter(|&claim| self.claims[claim].span.overlaps(span)).find(passes)
        } else {
            self.index.queues(span).flat_map(Queue::held).map(|slot| slot.1).find(passes)
        }
    }

    fn covering(&self, holding: usize, span: &Span, mode: Mode) -> Option<usize> {
        self.find_held(holding, span, |claim| claim.mode >= mode && claim.span.covers(span))
    }

    /// Waiters that want something the holder already has must wait for it anyway. Queueing behind them
    /// would deadlock: 1 shares a row, 2 waits to write it, and 1 upgrades.
    fn goes_first(&self, holding: usize, span: &Span) -> bool {
        let holds_part_of = |span: &Span| self.find_held(holding, span, |_| true).is_some();
        let mut waiting_ranges = self.index.range_queues(span).flat_map(Queue::waiting);
        !self.holdings[holding].held.is_empty()
            && (holds_part_of(span) || waiting_ranges.any(|slot| holds_part_of(&self.claims[slot.1].span)))
    }

    /// Others' conflicting claims that are held, or ahead of `place` in line.
    fn in_the_way<'a>(
        &'a self,
        holding: usize,
        span: &'a Span,
        mode: Mode,
        place: Place,
    ) -> impl Iterator<Item = usize> {
        let ahead = move |queue: &'a Queue| {
            let held = if mode == Mode::Shared { queue.held_exclusive() } else { queue.held() };
            held.iter().chain(&queue.before(place)[queue.held().len()..])
        };
        self.index.queues(span).flat_map(ahead).map(|slot| slot.1).filter(move |&other| {
            self.claims[other].holding != holding && self.claims[other].mode.conflicts_with(mode)
        })
    }

    fn blocking(&self, claim: usize) -> impl Iterator<Item = usize> {
        let claim = &self.claims[claim];
        self.in_the_way(claim.holding, &claim.span, claim.mode, claim.place)
    }

    fn insert(&mut self, claim: Claim) -> usize {
        self.index.insert(&claim.span, (claim.place, self.claims.vacant_key()));
        self.claims.insert(claim)
    }

    fn try_grant(&mut self, id: usize) -> bool {
        if self.claims[id].place.is_held() || self.blocking(id).next().is_some() {
            return false;
        }
        let claim = &mut self.claims[id];
        self.index.remove(&claim.span, (claim.place, id));
        claim.place = held_place(claim.mode);
        self.index.insert(&claim.span, (claim.place, id));
        let holding = &mut self.holdings[claim.holding];
        holding.waiting.retain(|waiting| *waiting != id);
        holding.held.push(id);
        true
    }

    fn free_some(&mut self) {
        let Some(&holding) = self.ended.last() else { return };
        for _ in 0..DRAIN_SLICE {
            let Some(claim) = self.holdings[holding].held.pop() else {
                self.holdings.remove(holding);
                self.ended.pop();
                return;
            };
            self.free(claim);
        }
    }

    /// Removes a claim, and looks only at the head of each line that it was in.
    fn free(&mut self, id: usize) {
        let freed = self.claims.remove(id);
        self.index.remove(&freed.span, (freed.place, id));
        let mut heads = SmallVec::<[usize; 4]>::new();
        for queue in self.index.queues(&freed.span) {
            for &(_, next) in queue.waiting() {
                heads.push(next);
                // A shared claim held up no other shared one, and no one passes an exclusive one.
                if freed.mode == Mode::Shared || self.claims[next].mode == Mode::Exclusive {
                    break;
                }
            }
        }
        for next in heads {
            if self.try_grant(next) {
                self.granted.push(self.holding_of(next).holder);
            }
        }
    }
}

fn held_place(mode: Mode) -> Place {
    match mode {
        Mode::Shared => Place::HELD_SHARED,
        Mode::Exclusive => Place::HELD_EXCLUSIVE,
    }
}
