//! Acquires explicit leases: one key, or a range of one tablet, in one request, and more in two steps, so that it is all or none.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use lg_tablet::protocol::{Acquire, AcquireRow, Lock, Op, Renew, RenewAll, Unlock, Wait};
use lg_types::{
    Error, HashMap, HashSet, Key, KeyRange, Mode, RequestId, Result, Span, SqlState, TableId, Timestamp,
    Token, TxnId, error, seldom,
};
use lg_value::Row;
use tokio::time::{Instant, sleep, timeout_at};

use crate::deadline::{Deadline, Overdue};
use crate::explicit::{Errand, PART, references};
use crate::footprint::normalize;
use crate::holder::{Holder, await_owners};
use crate::leases::{Lease, State, lost};
use crate::once::Identity;
use crate::outwait::{Outwait, is_outage};
use crate::route::{Leg, Route};
use crate::{Session, Table};

/// Bounds a connection's memory, and the size of its `lease_renew()`.
const MAX_ATTACHED: usize = 1_000_000;
/// These take too little memory to ask for.
const FEW_ATTACHED: usize = 100;
/// A round trip this short delays a term no more than any reply does.
const PROMPT: Duration = Duration::from_millis(50);
/// Far more than it takes to grant one lease of a batch, which is not time spent waiting.
const PER_LEASE: Duration = Duration::from_micros(200);
const AT_ONCE: Wait = Wait::For(Duration::ZERO);
const MAX_RESTARTS: usize = 4;

#[derive(Clone, Debug)]
pub struct Terms {
    pub mode: Mode,
    pub ttl: Duration,
    /// For the whole request, after which it fails with `LOCK_NOT_AVAILABLE`.
    pub wait: Duration,
    /// The connection reads and writes these keys under the leases, and renews them by token alone.
    pub attach: bool,
    /// A retried acquire with the same name returns the same leases.
    pub name: Option<String>,
}

impl Session {
    /// Acquires all of `spans` or none, and returns their tokens in the order given.
    pub async fn acquire(&mut self, table: Table, spans: Vec<Span>, terms: &Terms) -> Result<Vec<Token>> {
        self.acquire_with_row(table, &spans, terms, None).await
    }

    /// The same. If there is one key and its grant can bring its row, or the absence of one, that is put in `row`.
    pub async fn acquire_with_row(
        &mut self,
        table: Table,
        spans: &[Span],
        terms: &Terms,
        row: Option<&mut Option<Option<Row>>>,
    ) -> Result<Vec<Token>> {
        let sorted =
            if let [Span::Key(_)] = spans { Cow::Borrowed(spans) } else { normalize(spans.into()).into() };
        if sorted.len() != spans.len() {
            return Err(error!(
                INVALID_PARAMETER_VALUE,
                "the leases to acquire overlap, or a range is empty"
            ));
        }
        if terms.attach && self.leases.count() + sorted.len() > MAX_ATTACHED {
            return Err(error!(LIMIT_EXCEEDED, "a connection may hold at most {MAX_ATTACHED} leases"));
        } else if terms.attach && self.leases.count() > FEW_ATTACHED {
            lg_memory::check_holdings()?;
        }
        let mut wait = Wait::For(terms.wait);
        let _place = self.admit_within(table, sorted.first().map(Span::start), &mut wait).await?;
        let table = self.as_saved(table)?;
        let (identity, deadline) = (Identity::new(&self.gateway), Deadline::start(wait));
        let mut request = Acquiring {
            session: self,
            table,
            terms,
            deadline,
            identity,
            parts: Vec::new(),
            unanswered: None,
            users: HashMap::default(),
        };
        let tokens = match (&*sorted, deadline.overdue_at()) {
            ([key @ Span::Key(_)], _) if !self.may_hold(table.id, key) => match row {
                None => request.at_once(key, |acquire| acquire).await?,
                Some(row) => {
                    let tokens;
                    (tokens, *row) = seldom(|| request.at_once(key, AcquireRow)).await?;
                    tokens
                }
            },
            (_, None) => return Err(error!(INVALID_PARAMETER_VALUE, "the wait is too long")),
            (_, Some(overdue)) => {
                let overdue = overdue + PER_LEASE * sorted.len() as u32;
                seldom(|| timeout_at(overdue, request.in_steps(&sorted))).await.map_err(|_| Overdue)??
            }
        };
        let (sole, users) = (request.identity.once.id, std::mem::take(&mut request.users));
        let parts = std::mem::take(&mut request.parts);
        drop(request);
        for (index, (span, &token)) in sorted.iter().cloned().zip(&tokens).enumerate() {
            let (own, held) =
                (parts.get(index / PART).copied().unwrap_or(sole), self.txn.hold(table.id, token));
            // One that another try was granted is taken over only at its first use, which an abandoned try never comes to.
            let found = users.get(&token).copied().unwrap_or(Some(own));
            let (sole_after, held_as) = (found.unwrap_or(own), held.and_then(|hold| hold.user));
            let (user, state) = match found {
                Some(user) if user == own => (own, State::Settled),
                Some(user) => (held_as.unwrap_or(user), State::Unsettled),
                None => (held_as.unwrap_or(own), State::Settling),
            };
            let lease = Lease {
                table: table.id,
                span,
                mode: terms.mode,
                token,
                user,
                sole_after,
                borrowed: false,
                state,
            };
            self.leases.granted(lease, terms, held.is_some());
        }
        self.leases.regain(table.id, &sorted);
        let position = |span: &Span| sorted.partition_point(|other| other.start() < span.start());
        Ok(if *sorted == *spans { tokens } else { spans.iter().map(|span| tokens[position(span)]).collect() })
    }

    /// A change to a table's definition would wait for the connection's own leases on it.
    pub async fn refuse_any_attached(&self, table: TableId) -> Result<()> {
        let all = Span::Range(KeyRange::default());
        match self.leases.overlapping(table, &all).next() {
            Some(lease) if self.is_usable(lease).await? => Err(error!(
                NOT_IN_PREREQUISITE_STATE,
                "this connection must release its leases on the table before changing it"
            )),
            Some(lease) => Err(lost(&[lease.token])),
            None => Ok(()),
        }
    }

    fn may_hold(&self, table: TableId, span: &Span) -> bool {
        self.txn.tables.contains_key(&table) || self.leases.overlapping(table, span).next().is_some()
    }

    /// Waiting for a lease of one's own would never end well.
    async fn refuse_own_leases(&self, table: TableId, spans: &[Span], terms: &Terms) -> Result<()> {
        let refuse =
            |what| error!(NOT_IN_PREREQUISITE_STATE, "this connection already holds {what} on these keys");
        if let Some(footprint) = self.txn.tables.get(&table) {
            let locked = |span: &Span| {
                footprint.keys.range(&span.to_range()).any(|(_, held)| held.mode.keeps_row())
                    || footprint
                        .ranges
                        .iter()
                        .any(|((mode, _), (range, _))| mode.keeps_row() && span.clip(range).is_some())
            };
            if spans.iter().any(locked) || Box::pin(self.has_loaded_any(table, spans)).await? {
                return Err(refuse("a transaction lease"));
            }
        }
        let mut own: Vec<_> = spans.iter().flat_map(|span| self.leases.overlapping(table, span)).collect();
        if !own.is_empty() {
            let found = Box::pin(self.find_named(table, spans, terms)).await?;
            let found: HashSet<_> = found.iter().map(|found| found.token).collect();
            own.retain(|lease| !found.contains(&lease.token));
        }
        if !own.is_empty()
            && Box::pin(try_join_all(own.into_iter().map(|lease| self.is_usable(lease))))
                .await?
                .contains(&true)
        {
            return Err(refuse("a lease"));
        }
        Ok(())
    }
}

pub(crate) struct Acquiring<'a> {
    pub session: &'a Session,
    pub table: Table,
    pub terms: &'a Terms,
    pub deadline: Deadline,
    identity: Identity,
    /// Those of a batch's parts, in key order. Each becomes the user of its leases.
    parts: Vec<RequestId>,
    unanswered: Option<Unanswered<'a>>,
    /// Of the leases to attach that another try may have been granted.
    users: HashMap<Token, Option<RequestId>>,
}

/// What an owner may have granted, though the caller has not heard.
enum Unanswered<'a> {
    AtOnce(TxnId, &'a Span),
    Leases(TxnId, Vec<(Span, Token)>),
}

/// A caller that was interrupted believes that it holds nothing, so what it was granted is given back. Leases
/// with a name stay, for its next try to find.
impl Drop for Acquiring<'_> {
    fn drop(&mut self) {
        let Some(unanswered) = self.unanswered.take().filter(|_| self.terms.name.is_none()) else { return };
        let session = self.session.gateway.session(&self.session.role);
        let (table, terms, deadline) = (Table::system(self.table.id), self.terms.clone(), self.deadline);
        let identity = std::mem::replace(&mut self.identity, Identity::new(&session.gateway));
        let (txn, mut leases, was_at_once) = match unanswered {
            Unanswered::AtOnce(txn, key) => (txn, self.with_new_tokens(std::slice::from_ref(key)), true),
            Unanswered::Leases(txn, leases) => (txn, leases, false),
        };
        self.session.gateway.runtime.spawn(async move {
            let request = Acquiring {
                session: &session,
                table,
                terms: &terms,
                deadline,
                identity,
                parts: Vec::new(),
                unanswered: None,
                users: HashMap::default(),
            };
            // A grant that is waiting to be saved takes effect when its tablet is back, however late that is.
            let mut outwait = Outwait::default();
            while request.undo(txn, &mut leases, was_at_once).await.is_err_and(|error| is_outage(&error))
                && outwait.pause().await
            {}
        });
    }
}

impl<'a> Acquiring<'a> {
    pub fn holder(&self) -> Holder {
        Holder::new(&self.session.gateway, TxnId(self.session.gateway.host.clock.now()))
    }

    /// It waits under a name of its own, so no search for deadlocks would see that a lock waits for its transaction.
    pub fn passes_table_locks(&self) -> bool {
        self.session.may_be_awaited_in(self.table.id)
    }

    /// Nothing depends on an acquire whose answer was lost: at worst its lease expires.
    fn route(&self) -> Route {
        Route { saves: false, ..Route::saving(self.table) }
    }

    fn request(&self, txn: TxnId, spans: Vec<(Span, Option<Token>)>, wait: Wait) -> Acquire {
        let Terms { mode, ttl, name, .. } = self.terms.clone();
        let (once, role) = (self.identity.once, self.session.role.clone());
        Acquire {
            once,
            txn,
            spans,
            mode,
            ttl,
            wait,
            role,
            name,
            passes_table_locks: self.passes_table_locks(),
        }
    }

    async fn in_steps(&mut self, spans: &'a [Span]) -> Result<Vec<Token>> {
        self.session.refuse_own_leases(self.table.id, spans, self.terms).await?;
        if let [key @ Span::Key(_)] = spans {
            return self.at_once(key, |acquire| acquire).await;
        }
        if let ([range], None) = (spans, &self.terms.name)
            && self.session.gateway.sole_tablet(self.table.id, range).is_some()
        {
            let began = self.session.gateway.host.clock.now();
            return match self.at_once(range, |acquire| acquire).await {
                // The tablet has split.
                Err(error) if error.state == SqlState::CONTENDED => {
                    self.hold_then_convert(spans, Some(began)).await
                }
                answer => answer,
            };
        }
        self.hold_then_convert(spans, None).await
    }

    async fn at_once<O: Op<Output: HasTokens>>(
        &mut self,
        span: &'a Span,
        op: impl Fn(Acquire) -> O,
    ) -> Result<O::Output> {
        let (holder, deadline, copies) = (self.holder(), self.deadline, AtomicUsize::new(0));
        self.unanswered = Some(Unanswered::AtOnce(holder.id, span));
        let acquire = |tablet: &_| {
            holder.visit(tablet);
            copies.fetch_add(1, Relaxed);
            op(self.request(holder.id, vec![(span.clone(), None)], deadline.left()))
        };
        let (gateway, asker) = (&self.session.gateway, self.session.asker());
        let answer =
            holder.wait(asker, deadline, pin!(gateway.ask(self.route(), span.start(), acquire))).await?;
        // The answer may be that of an earlier copy, whose term began long ago.
        if let Ok((_, granted)) = &answer
            && copies.load(Relaxed) > 1
        {
            let lease = [(span.clone(), granted.tokens()[0])];
            seldom(|| self.renew(&lease)).await?;
        }
        self.unanswered.take_if(|_| !answer.as_ref().is_err_and(is_outage));
        let (tablet, tokens) = answer?;
        holder.leave(&tablet);
        if self.needs_users() && !tokens.is_surely_new() {
            let (asked, lease) = (Instant::now(), [(span.clone(), tokens.tokens()[0])]);
            seldom(|| self.find_users(std::slice::from_ref(span))).await?;
            seldom(|| self.restart_terms(&lease, asked, 1)).await?;
        }
        Ok(tokens)
    }

    fn needs_users(&self) -> bool {
        self.terms.name.is_some() && self.terms.attach
    }

    /// Terms run meanwhile, so [`Self::restart_terms`] must follow.
    async fn find_users(&mut self, spans: &[Span]) -> Result<()> {
        let found = self.session.find_named(self.table.id, spans, self.terms).await?;
        self.users.extend(found.iter().map(|found| (found.token, found.user)));
        Ok(())
    }

    /// With `queued_since`, it takes the place in line that an earlier request has had from that time.
    async fn hold(&self, spans: &[Span], queued_since: Option<Timestamp>) -> Result<Holder> {
        let holder = self.holder();
        let lock = |leg: &Leg<Span>| {
            let (mode, wait) = (self.terms.mode, self.deadline.left());
            let began =
                holder.line_up(leg, spans, mode, wait, queued_since.unwrap_or(holder.id.0)).or(queued_since);
            Lock {
                began,
                passes_table_locks: self.passes_table_locks() || holder.was_awaited_in(self.table.id),
                ..holder.lock(leg.spans(), mode, wait)
            }
        };
        self.lock_in_order(&holder, spans, lock).await?;
        Ok(holder)
    }

    /// If it fails, what it had taken is free again.
    pub(crate) async fn lock_in_order<'s, O: Op>(
        &self,
        holder: &Holder,
        spans: &'s [Span],
        lock: impl Fn(&Leg<Span>) -> O,
    ) -> Result<Vec<(Leg<'s, Span>, O::Output)>> {
        let lock = |leg: &Leg<Span>| {
            // It waits in no earlier tablet, so searches for deadlocks need not ask them all.
            holder.with(|holding| holding.asked = Default::default());
            lock(leg)
        };
        let locks =
            self.session.gateway.in_order(Route::reading(self.table), spans, KeyRange::default(), &lock);
        // The caller keeps the time, with an allowance for the size of the batch.
        let locked = holder.wait(self.session.asker(), Deadline::start(Wait::Forever), pin!(locks)).await?;
        if locked.is_err() {
            await_owners(holder.unlock_except(&[])).await;
        }
        locked
    }

    /// Holds everything under transaction leases first. Only then is a token sure to be above all earlier
    /// ones in each tablet, and only then does any term begin.
    async fn hold_then_convert(
        &mut self,
        spans: &[Span],
        queued_since: Option<Timestamp>,
    ) -> Result<Vec<Token>> {
        let holder = match &self.terms.name {
            Some(name) => self.hold_named(spans, name).await?,
            None => self.hold(spans, queued_since).await?,
        };
        if spans.len() > PART {
            self.announce_parts(holder.id, spans).await?;
        }
        let leases = self.with_new_tokens(spans);
        self.unanswered = Some(Unanswered::Leases(holder.id, leases.clone()));
        let converted = self.convert(holder.id, &leases).await;
        if converted.is_ok() || self.give_back(holder.id, &leases).await.is_ok() {
            self.unanswered = None;
        }
        // A span keeps its token if an earlier try's lease on it is still live.
        converted.map(|tokens| spans.iter().map(|span| tokens[span.start()]).collect())
    }

    /// Sends each tablet an empty part, after which its floor passes no token that is slow to arrive.
    async fn announce_parts(&self, txn: TxnId, spans: &[Span]) -> Result<()> {
        let empty = |_: &Leg<Span>| self.request(txn, Vec::new(), AT_ONCE);
        self.session.gateway.each(self.route(), spans, empty).await.map(drop)
    }

    /// With `was_at_once`, the owner chose the token, and must be asked for it first.
    async fn undo(&self, txn: TxnId, leases: &mut [(Span, Token)], was_at_once: bool) -> Result<()> {
        // The same request again gets the same answer. As a conversion, it takes nothing anew.
        if was_at_once {
            let again =
                |_: &Leg<_>| self.request(txn, vec![(leases[0].0.clone(), Some(leases[0].1))], AT_ONCE);
            let token = self.session.gateway.each(Route::saving(self.table), leases, again).await?[0].1[0];
            leases[0].1 = token;
        }
        self.give_back(txn, leases).await
    }

    /// A conversion may still be waiting at an owner. Once `txn` has ended there, it can grant nothing.
    async fn give_back(&self, txn: TxnId, leases: &[(Span, Token)]) -> Result<()> {
        let (gateway, table) = (&self.session.gateway, self.table.id);
        let route = Route { table: Table::system(table), ..self.route() };
        let ended = gateway.each(route, leases, |_| Unlock { txn, keep_leases: false }).await;
        if self.terms.name.is_none() {
            self.session.ask_about(table, leases, Errand::Release(None)).await?;
        } else if ended.is_ok() {
            // Another try may have been handed those that are whole. Asking ends only the rest.
            self.session.ask_about(table, leases, Errand::Nothing).await?;
        }
        ended.map(drop)
    }

    fn with_new_tokens(&self, spans: &[Span]) -> Vec<(Span, Token)> {
        spans.iter().map(|span| (span.clone(), self.session.gateway.host.clock.token())).collect()
    }

    /// The tokens that the owners answered with, by the start of their spans.
    async fn convert(&mut self, txn: TxnId, leases: &[(Span, Token)]) -> Result<BTreeMap<Key, Token>> {
        let identities = Vec::from_iter(leases.chunks(PART).map(|_| Identity::new(&self.session.gateway)));
        self.parts = identities.iter().map(|identity| identity.once.id).collect();
        let (started, mut tokens, mut parts) = (Instant::now(), BTreeMap::new(), 0);
        {
            let (mut converting, mut renewing) = (FuturesUnordered::new(), FuturesUnordered::new());
            for (part, identity) in leases.chunks(PART).zip(identities) {
                converting.push(self.convert_part(txn, part, identity));
            }
            while !converting.is_empty() {
                let (granted, grants) = tokio::select! {
                    biased;
                    Some(converted) = converting.next() => converted?,
                    Some(never) = renewing.next() => match never {},
                };
                parts += grants;
                tokens.extend(granted.iter().map(|(span, token)| (span.start().clone(), *token)));
                renewing.push(self.keep_renewing(granted));
            }
        }
        let granted: Vec<_> = leases.iter().map(|(span, _)| (span.clone(), tokens[span.start()])).collect();
        if parts > leases.len() {
            // A revocation between two grants of a range has missed the later part, which this then ends.
            self.session.ask_about(self.table.id, &granted, Errand::Nothing).await?;
        }
        if self.needs_users() {
            let old = granted.iter().zip(leases).filter(|(granted, brought)| granted.1 != brought.1);
            self.find_users(&old.map(|((span, _), _)| span.clone()).collect::<Vec<_>>()).await?;
        }
        self.restart_terms(&granted, started, parts).await?;
        Ok(tokens)
    }

    /// The leases as granted, and how many grants that took: a range has one at each of its tablets.
    async fn convert_part(
        &self,
        txn: TxnId,
        leases: &[(Span, Token)],
        identity: Identity,
    ) -> Result<(Vec<(Span, Token)>, usize)> {
        let acquire = |leg: &Leg<(Span, Token)>| {
            let spans = leg.items.iter().map(|(span, token)| (span.clone(), Some(*token)));
            Acquire { once: identity.once, ..self.request(txn, spans.collect(), AT_ONCE) }
        };
        let mut granted = Vec::with_capacity(leases.len());
        for (leg, tokens) in self.session.gateway.each(self.route(), leases, acquire).await? {
            granted.extend(leg.items.iter().map(|(span, _)| span.clone()).zip(tokens));
        }
        let grants = granted.len();
        granted.dedup();
        if granted.len() != leases.len() {
            return Err(error!(SERIALIZATION_FAILURE, "part of an earlier try's range has ended"));
        }
        Ok((granted, grants))
    }

    /// While later parts are granted. [`Self::restart_terms`] notices if this fails.
    async fn keep_renewing(&self, leases: Vec<(Span, Token)>) -> Infallible {
        loop {
            sleep((self.terms.ttl / 3).max(PROMPT)).await;
            let _ = self.renew(&leases).await;
        }
    }

    /// Each tablet starts its term when it answers, so one may run out while another is slow. Renews until
    /// all have answered within a small part of the term.
    async fn restart_terms(&self, leases: &[(Span, Token)], mut asked: Instant, parts: usize) -> Result<()> {
        let prompt = (self.terms.ttl / 8).max(PROMPT);
        for restarts in 0..=MAX_RESTARTS {
            // A large batch is never prompt, and it is enough that most of its term is left.
            if asked.elapsed() <= if restarts == 0 { prompt } else { prompt.max(self.terms.ttl / 2) } {
                return Ok(());
            }
            asked = Instant::now();
            self.renew(leases).await?;
            // It has waited for no other.
            if parts == 1 {
                return Ok(());
            }
        }
        Err(ran_out())
    }

    async fn renew(&self, leases: &[(Span, Token)]) -> Result<()> {
        let Session { gateway, role, .. } = self.session;
        let are_live = if leases.len() > PART && gateway.host.active_version() >= RenewAll::SINCE {
            // One request, so that a tablet starts all terms at once. It is too large for the renewals' lane.
            let route = Route { max_items: usize::MAX, ..Route::reading(Table::system(self.table.id)) };
            let renew = |leg: &Leg<_>| RenewAll(Renew { leases: references(leg), role: role.clone() });
            gateway.each(route, leases, renew).await?.iter().all(|(_, are_live)| *are_live)
        } else {
            self.session.ask_about(self.table.id, leases, Errand::Renew).await?.len() == leases.len()
        };
        if are_live { Ok(()) } else { Err(ran_out()) }
    }
}

fn ran_out() -> Error {
    error!(SERIALIZATION_FAILURE, "some of the leases ran out before all were granted")
}

/// An owner's answer to an acquire.
trait HasTokens {
    fn tokens(&self) -> &[Token];

    /// No earlier try was granted them.
    fn is_surely_new(&self) -> bool {
        false
    }
}

impl HasTokens for Vec<Token> {
    fn tokens(&self) -> &[Token] {
        self
    }
}

impl<Row> HasTokens for (Vec<Token>, Option<Row>) {
    fn tokens(&self) -> &[Token] {
        &self.0
    }

    /// Only a new grant brings its row.
    fn is_surely_new(&self) -> bool {
        self.1.is_some()
    }
}
