//! Explicit leases. Grants, changes of user and ends are logged; renewals are not.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use lg_lease::{Grant, Holder, LockTable, Term};
use lg_log::Fence;
use lg_types::{Error, HashMap, Key, Mode, RequestId, Span, Timestamp, Token, TxnId, error};
use lg_value::Row;

use super::read::ready;
use super::{FEW_SPANS, Want, check_count, lost_lease, lost_txn_lease};
use crate::guests;
use crate::job::{After, Need, Progress, Serve, Step};
use crate::ledger::{LEASE_BYTES, Lease, Outcome};
use crate::protocol::{
    Acquire, AcquireRow, AreLive, FindLeases, FindNamed, LeaseRef, MAX_ACQUIRE, Once, Release, ReleaseLocal,
    Released, Renew, RenewAll, RenewSoon, Renewed, Revoke, Use, Used, Wait, role_name,
};
use crate::record::Entry;
use crate::saving::Effect;
use crate::tablet::Tablet;

/// A request for more leases than this has a turn of the thread to itself.
const LIGHT_LEASES: usize = 128;

/// Leases with a name, and requests that wait for one, find each other by this among any number of others.
/// A request that may want several has no `span`.
pub(super) fn label(name: &str, span: Option<&Span>) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((name, span))
}

impl Lease {
    pub fn label(&self, token: Token, locks: &mut LockTable) {
        if let Some(name) = &self.name {
            locks.label(Holder::Lease(token), label(name, Some(&self.span)));
        }
    }

    /// One that was stored with a bare name belongs to any role of that name.
    pub fn belongs_to(&self, role: &str) -> bool {
        *self.role == *role || *self.role == *role_name(role)
    }
}

impl Tablet {
    /// Those of `leases` that are live, with their spans. All must be `role`'s.
    fn own_leases(&mut self, leases: &[LeaseRef], role: &str) -> Step<Vec<(Token, Span)>> {
        let mut live = Vec::with_capacity(leases.len());
        for LeaseRef { key, token } in leases {
            match self.live_lease(*token).filter(|lease| lease.span.contains(key)) {
                Some(lease) if lease.belongs_to(role) => live.push((*token, lease.span.clone())),
                Some(_) => {
                    return Err(
                        error!(INSUFFICIENT_PRIVILEGE, "lease {token} belongs to another role").into()
                    );
                }
                None => {}
            }
        }
        Ok(live)
    }

    fn take_turn_for(&mut self, leases: usize) -> Step<()> {
        if leases > LIGHT_LEASES { self.parked.take_turn() } else { Ok(()) }
    }

    fn check_room_for(&self, leases: &[(Token, Span)]) -> Step<()> {
        let new = leases.iter().filter(|(token, _)| !self.ledger.leases.contains_key(token));
        let bytes =
            |(_, span): &(_, Span)| LEASE_BYTES + LockTable::HOLDER_BYTES + LockTable::claim_bytes(span);
        let has_room = match new.clone().count() {
            0 => true,
            1..=FEW_SPANS => guests::has_room_for_few_leases(),
            _ => guests::has_room_for_many_leases(new.map(bytes).sum()),
        };
        if has_room { Ok(()) } else { Err(guests::too_many_leases().into()) }
    }

    /// Adds to the request's outcome, since the part of it that was made for a merged neighbour has one too.
    fn log_leases(&mut self, once: Once, leases: &mut Vec<(Token, Span)>) {
        if let Some(Outcome::Leases(earlier)) = self.ledger.outcome(once.id) {
            leases.extend(earlier);
        }
        self.log(Entry::Outcome(once.id, Outcome::Leases(leases.clone())));
    }

    /// The live explicit leases on any key of `span`.
    pub(super) fn leases_in(&mut self, span: &Span) -> Vec<Token> {
        let token = |holder| if let Holder::Lease(token) = holder { Some(token) } else { None };
        let mut tokens: Vec<_> = self.locks.holding_any(span).filter_map(token).collect();
        tokens.sort_unstable();
        tokens.dedup();
        tokens.retain(|&token| self.live_lease(token).is_some());
        tokens
    }

    pub(super) fn named_lease(&mut self, name: &str, span: &Span, mode: Mode, role: &str) -> Option<Token> {
        let is_same = |lease: &Lease| {
            (&lease.span, lease.mode, lease.name.as_deref()) == (span, mode, Some(name))
                && lease.belongs_to(role)
        };
        let namesakes: Vec<_> = self.locks.labelled(label(name, Some(span))).collect();
        namesakes.into_iter().find_map(|holder| match holder {
            Holder::Lease(token) => self.live_lease(token).is_some_and(is_same).then_some(token),
            Holder::Txn(_) => None,
        })
    }
}

impl Acquire {
    /// The lease that an earlier try under the same name got.
    fn earlier(&self, tablet: &mut Tablet, span: &Span) -> Option<Token> {
        tablet.named_lease(self.name.as_deref()?, span, self.mode, &self.role)
    }

    fn check(&self, tablet: &Tablet) -> Step<()> {
        check_count(self.spans.len().max(tablet.locks.held_by(Holder::Txn(self.txn))), MAX_ACQUIRE)?;
        let apart =
            |a: &Span, b: &Span| a.start() <= b.start() && (self.mode == Mode::Shared || !a.overlaps(b));
        if !self.spans.is_sorted_by(|a, b| apart(&a.0, &b.0)) {
            return Err(
                error!(INVALID_PARAMETER_VALUE, "exclusive leases in one batch may not overlap").into()
            );
        }
        if self.spans.iter().any(|(span, _)| span.clip(&tablet.range).is_none()) {
            return Err(Error::internal("a lease was sent to the wrong tablet").into());
        }
        let is_cut = |span: &Span| matches!(span, Span::Range(range) if !tablet.range.covers(range));
        if self.spans.iter().any(|(span, brought)| brought.is_none() && is_cut(span)) {
            return Err(error!(CONTENDED, "a range over several tablets must bring its token").into());
        }
        self.spans
            .iter()
            .filter_map(|(_, brought)| *brought)
            .try_for_each(|token| tablet.hear_time(Timestamp(token.0)))
    }

    /// Holds the part of one span that lies here, unless an earlier try has it.
    fn hold(
        &self,
        tablet: &mut Tablet,
        index: usize,
        want: Want,
        progress: &mut Progress,
    ) -> Step<Option<Token>> {
        let (whole, brought) = &self.spans[index];
        if let Some(token) = self.earlier(tablet, whole) {
            return Ok(Some(token));
        }
        let span = whole.clip(&tablet.range).expect("checked on arrival");
        let held_since =
            || tablet.locks.claim_on(Holder::Txn(self.txn), &span, self.mode).map(|(_, since)| since);
        match brought {
            // Stores would refuse a token that was so long on its way that their floor has passed it.
            Some(token) if held_since().is_some_and(|since| since < *token) && *token >= tablet.floor => {}
            Some(_) => return Err(lost_txn_lease().into()),
            None => {
                if let Some(name) = &self.name {
                    tablet.locks.label(Holder::Txn(self.txn), label(name, Some(whole)));
                }
                tablet.await_decisions(want, &span, progress)?;
                tablet.take(want, &span, progress)?;
            }
        }
        Ok(None)
    }

    /// A large batch comes in parts, and its transaction holds the keys of those that are still to come.
    fn let_go(&self, tablet: &mut Tablet) {
        let (holder, locks) = (Holder::Txn(self.txn), &mut tablet.locks);
        let are_brought = self.is_part();
        if are_brought {
            locks.give_up(holder, self.spans.iter().filter_map(|(span, _)| span.clip(&tablet.range)));
        }
        if are_brought && locks.held_by(holder) > 0 {
            tablet.expect_more_parts(self.txn);
            tablet.wake_granted(false);
        } else {
            tablet.free(holder, false);
        }
    }

    fn grant(&self, tablet: &mut Tablet, token: Token, lease: Lease) {
        let span = lease.span.clip(&tablet.range).expect("checked on arrival");
        if let Some(name) = &self.name {
            // A retry under the same name may be waiting behind.
            for waiter in tablet.locks.labelled(label(name, Some(&lease.span))) {
                tablet.parked.wake_for(waiter, false);
            }
        }
        if self.mode == Mode::Exclusive {
            tablet.fence(Fence { span: span.clone(), token });
        }
        tablet.locks.begin(Holder::Lease(token), token, Term::Saving);
        tablet.locks.restore(Holder::Lease(token), Grant { span, mode: self.mode, token });
        lease.label(token, &mut tablet.locks);
        tablet.log(Entry::Grant(token, lease));
    }
}

impl Serve for Acquire {
    type Answer = Vec<Token>;
    const ENDS_TXN: bool = true;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Vec<Token>, After)> {
        tablet.take_turn_for(self.spans.len())?;
        if progress.since.is_none() {
            self.check(tablet)?;
        }
        let fresh = tablet.issue()?;
        if fresh > Timestamp::LAST_TOKEN {
            return Err(
                error!(LIMIT_EXCEEDED, "the cluster has run out of tokens: see `leasegrid status`").into()
            );
        }
        tablet.enter(self.txn, progress, fresh)?;
        let wait = if self.wait == Wait::Skip { Wait::For(Default::default()) } else { self.wait };
        progress.passes_table_locks = self.passes_table_locks;
        let want = Want { txn: self.txn, mode: self.mode, wait, fresh };
        while progress.cursor < self.spans.len() {
            self.hold(tablet, progress.cursor, want, progress)?;
            progress.cursor += 1;
        }
        tablet.await_room(Tablet::has_room, progress)?;

        // Nothing changes until every token is known. An earlier try's lease may have ended during a wait.
        let mut leases = Vec::with_capacity(self.spans.len());
        for (index, (span, brought)) in self.spans.iter().enumerate() {
            let earlier = if self.name.is_some() { self.hold(tablet, index, want, progress)? } else { None };
            let token = match earlier.or(*brought) {
                Some(token) if earlier.is_none() && tablet.locks.status(Holder::Lease(token)).is_some() => {
                    return Err(Error::internal("two leases were given one token").into());
                }
                Some(token) => token,
                None => Token(tablet.issue()?.0),
            };
            leases.push((token, span.clone()));
        }
        tablet.check_room_for(&leases)?;
        let (role, name) = (Arc::from(self.role.as_str()), self.name.as_deref().map(Arc::from));
        for (token, span) in &leases {
            let (role, name, user) = (Arc::clone(&role), name.clone(), self.once.id);
            if let Some(earlier) = tablet.ledger.leases.get(token) {
                if earlier.ttl < self.ttl {
                    tablet.log(Entry::Grant(*token, Lease { ttl: self.ttl, ..earlier.clone() }));
                }
                tablet.locks.set_term(Holder::Lease(*token), Term::Saving);
            } else {
                self.grant(
                    tablet,
                    *token,
                    Lease { span: span.clone(), mode: self.mode, ttl: self.ttl, role, name, user },
                );
            }
            tablet.saving.then(Effect::StartTerm(*token));
        }
        for retry in self.name.iter().flat_map(|name| tablet.locks.labelled(label(name, None))) {
            tablet.parked.wake_for(retry, false);
        }
        self.let_go(tablet);
        let tokens = leases.iter().map(|(token, _)| *token).collect();
        tablet.log_leases(self.once, &mut leases);
        Ok((tokens, After::Saved))
    }

    fn is_part(&self) -> bool {
        self.spans.iter().all(|(_, brought)| brought.is_some())
    }

    fn goes_beyond(&self, outcome: &Outcome, _: &Tablet) -> bool {
        matches!(outcome, Outcome::Leases(_)) && self.recall(outcome.clone()).is_none()
    }

    fn once(&self) -> Option<Once> {
        Some(self.once)
    }

    fn recall(&self, outcome: Outcome) -> Option<Vec<Token>> {
        let Outcome::Leases(leases) = outcome else { return None };
        // Shared leases in one batch may repeat a span.
        let mut tokens: HashMap<Span, Vec<Token>> = HashMap::default();
        leases.into_iter().rev().for_each(|(token, span)| tokens.entry(span).or_default().push(token));
        self.spans.iter().map(|(span, _)| tokens.get_mut(span)?.pop()).collect()
    }

    fn txn(&self) -> Option<TxnId> {
        Some(self.txn)
    }

    fn key(&self) -> Option<&Key> {
        self.spans.first().map(|(span, _)| span.start())
    }
}

impl Serve for AcquireRow {
    type Answer = (Vec<Token>, Option<Option<Row>>);
    const ENDS_TXN: bool = true;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Self::Answer, After)> {
        let Some(key) = self.0.key().filter(|key| tablet.range.contains(key)).cloned() else {
            return Err(Error::internal("a lease was sent to the wrong tablet").into());
        };
        let row = ready(tablet.rows.get(&key, None, progress.fetched.as_deref())?)?.row;
        // The user of a lease that is found by its name may still be writing.
        let span = Span::Key(key);
        let is_settled =
            self.0.earlier(tablet, &span).is_none() && tablet.locks.pinned_in(&span).next().is_none();
        let (tokens, after) = self.0.step(tablet, progress)?;
        Ok(((tokens, is_settled.then_some(row)), after))
    }

    fn once(&self) -> Option<Once> {
        self.0.once()
    }

    fn recall(&self, outcome: Outcome) -> Option<Self::Answer> {
        Some((self.0.recall(outcome)?, None))
    }

    fn txn(&self) -> Option<TxnId> {
        self.0.txn()
    }

    fn key(&self) -> Option<&Key> {
        self.0.key()
    }
}

impl Serve for Renew {
    type Answer = Vec<(Token, Span)>;
    const RENEWS: bool = true;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Self::Answer, After)> {
        let live = tablet.own_leases(&self.leases, &self.role)?;
        for (token, _) in &live {
            tablet.start_term(*token);
        }
        let after = if live.len() == self.leases.len() { After::Confirmed } else { After::Settled };
        Ok((live, after))
    }
}

impl Serve for RenewSoon {
    type Answer = Renewed;
    const RENEWS: bool = true;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Self::Answer, After)> {
        let (live, after) = self.renew.step(tablet, progress)?;
        let is_slow =
            self.bearable.is_some_and(|bearable| tablet.saving.log().confirmation_queue() >= bearable);
        let after = if after == After::Confirmed && is_slow { After::Nothing } else { after };
        Ok((Renewed { live, is_confirmed: after != After::Nothing }, after))
    }
}

impl Serve for RenewAll {
    type Answer = bool;
    const RENEWS: bool = true;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(bool, After)> {
        let (live, after) = self.0.step(tablet, progress)?;
        Ok((live.len() == self.0.leases.len(), after))
    }
}

impl Serve for AreLive {
    type Answer = Vec<(Token, Span)>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Self::Answer, After)> {
        let live = tablet.own_leases(&self.0.leases, &self.0.role)?;
        let after = if live.len() == self.0.leases.len() { After::Confirmed } else { After::Settled };
        Ok((live, after))
    }
}

impl Serve for FindNamed {
    type Answer = Vec<Option<(Token, RequestId)>>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Self::Answer, After)> {
        check_count(self.spans.len(), MAX_ACQUIRE)?;
        let find = |span| {
            let token = tablet.named_lease(&self.name, span, self.mode, &self.role)?;
            Some((token, tablet.ledger.leases[&token].user))
        };
        Ok((self.spans.iter().map(find).collect(), After::Settled))
    }
}

impl Release {
    fn end(&self, tablet: &mut Tablet, spares_spread: bool) -> Step<Released> {
        tablet.take_turn_for(self.leases.len())?;
        let mut live = tablet.own_leases(&self.leases, &self.role)?;
        live.retain(|(token, _)| self.due_since.is_none_or(|due| tablet.ledger.leases[token].user.0 < due));
        live.sort_unstable_by_key(|(token, _)| *token);
        live.dedup_by_key(|(token, _)| *token);
        let here = Span::Range(tablet.range.clone());
        let spread = live.extract_if(.., |(_, span)| spares_spread && !here.covers(span)).collect();
        live.iter().for_each(|(token, _)| tablet.end_lease(*token));
        tablet.log_leases(self.once, &mut live);
        Ok(Released { ended: live, spread })
    }
}

impl Serve for Release {
    type Answer = Vec<(Token, Span)>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Self::Answer, After)> {
        Ok((self.end(tablet, false)?.ended, After::Saved))
    }

    fn goes_beyond(&self, outcome: &Outcome, tablet: &Tablet) -> bool {
        let is_live = |named: &LeaseRef| tablet.ledger.leases.contains_key(&named.token);
        matches!(outcome, Outcome::Leases(_)) && self.leases.iter().any(is_live)
    }

    fn once(&self) -> Option<Once> {
        Some(self.once)
    }

    fn recall(&self, outcome: Outcome) -> Option<Self::Answer> {
        if let Outcome::Leases(leases) = outcome { Some(leases) } else { None }
    }
}

impl Serve for ReleaseLocal {
    type Answer = Released;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Released, After)> {
        Ok((self.0.end(tablet, true)?, After::Saved))
    }

    fn goes_beyond(&self, outcome: &Outcome, tablet: &Tablet) -> bool {
        self.0.goes_beyond(outcome, tablet)
    }

    fn once(&self) -> Option<Once> {
        self.0.once()
    }

    fn recall(&self, outcome: Outcome) -> Option<Released> {
        Some(Released { ended: self.0.recall(outcome)?, spread: Vec::new() })
    }
}

impl Serve for Use {
    type Answer = Used;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Used, After)> {
        let mut live = tablet.own_leases(std::slice::from_ref(&self.lease), &self.role)?;
        let (token, span) = live.pop().ok_or_else(|| lost_lease(self.lease.token))?;
        let Lease { mode, user, .. } = tablet.ledger.leases[&token];
        // Its client may have given up on it long ago. If not, its gateway asks again, with a later identity.
        if self.once.id < user {
            return Err(error!(CONTENDED, "lease {token} has a later user").into());
        }
        // An admitted commit can no longer be refused, and its parts for other tablets may still be on their way.
        let is_earlier_user = |&(holder, ..): &(Holder, _, _)| {
            mode == Mode::Exclusive || tablet.locks.holds_by(holder, &span, token)
        };
        if let Some((holder, ..)) = tablet.locks.pinned_against(&span, Mode::Exclusive).find(is_earlier_user)
        {
            return Err(Need::Holder(holder).into());
        }
        tablet.log(Entry::Use(token, self.once.id));
        tablet.log(Entry::Outcome(self.once.id, Outcome::Used(Box::new(span.clone()), mode)));
        Ok((Used { span, mode, replaced: Some(user) }, After::Saved))
    }

    fn once(&self) -> Option<Once> {
        Some(self.once)
    }

    fn recall(&self, outcome: Outcome) -> Option<Used> {
        if let Outcome::Used(span, mode) = outcome {
            Some(Used { span: *span, mode, replaced: None })
        } else {
            None
        }
    }
}

impl Serve for FindLeases {
    type Answer = Vec<(Token, Span)>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Self::Answer, After)> {
        let tokens = tablet.leases_in(&self.span).into_iter();
        Ok((tokens.map(|token| (token, tablet.ledger.leases[&token].span.clone())).collect(), After::Settled))
    }
}

impl Serve for Revoke {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        tablet.take_turn_for(self.tokens.len())?;
        for &token in &self.tokens {
            if tablet.live_lease(token).is_some() {
                tablet.end_lease(token);
            }
        }
        Ok(((), After::Settled))
    }
}
