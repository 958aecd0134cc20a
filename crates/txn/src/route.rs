//! Finds each key's owner, and follows it through failovers, moves and splits.
//!
//! A request is built afresh for each attempt, from the tablet that the map names at that moment, so a
//! split needs no special case: the remaining keys simply take more steps.

mod by_owner;
mod outage;
mod parting;

use std::future::ready;
use std::ops::Bound;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select, try_join_all};
use lg_mux::{Lane, MAX_MESSAGE_BYTES, NetError};
use lg_tablet::protocol::{Op, Peek, Refusal, Request, Response, owner_is_full};
use lg_types::cluster::TabletInfo;
use lg_types::warrant::{self, WARRANTED};
use lg_types::{
    Epoch, Error, Key, KeyRange, Result, Span, SqlState, TableId, TabletId, Timestamp, Token, error, seldom,
};
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::by_owner::Telling;
use crate::{Gateway, news};

/// How long a tablet may have no reachable owner before its requests fail.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);
/// A request that an owner kept for this long was waiting there, and the trouble before it is forgotten.
const SETTLED_IN: Duration = Duration::from_secs(3);
/// How long the owner of a table that was dropped has to say what became of a write.
const LAST_WORD: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_millis(100);

/// A table's storage, as one plan saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Table {
    pub id: TableId,
    /// The layout version that the plan assumes; any other fails with `STALE_PLAN`.
    pub version: Option<u32>,
}

impl Table {
    pub fn new(id: TableId, version: u32) -> Table {
        Table { id, version: Some(version) }
    }

    /// For the catalog, and for storage that has no layout yet. Its version is not checked, and it is
    /// read as under READ COMMITTED whatever the transaction's level.
    pub fn system(id: TableId) -> Table {
        Table { id, version: None }
    }
}

pub(crate) trait Spanned {
    fn span(&self) -> &Span;
}

impl Spanned for Span {
    fn span(&self) -> &Span {
        self
    }
}

impl Spanned for (Span, Token) {
    fn span(&self) -> &Span {
        &self.0
    }
}

/// The items that reach into `range`. Items are sorted and do not overlap.
pub(crate) fn reaching<'a, T: Spanned>(items: &'a [T], range: &KeyRange) -> &'a [T] {
    let before = |item: &T| *item.span().start() < range.start && !item.span().contains(&range.start);
    let items = &items[items.partition_point(before)..];
    let inside = items.partition_point(|item| range.ends_after(item.span().start()));
    if range.is_empty() { &[] } else { &items[..inside] }
}

/// How one kind of request travels.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    pub table: Table,
    pub lane: Lane,
    pub reverse: bool,
    pub max_items: usize,
    /// An unanswered copy may have been saved.
    pub saves: bool,
    /// An unanswered copy may have ended a lease or taken it over, unless the table is gone and its leases with it.
    pub acts: bool,
    /// A copy may have run already, as one that was made for a tablet that has since split.
    pub may_have_run: bool,
}

impl Route {
    /// In small steps, so that no one request keeps an owner from its renewals.
    pub fn reading(table: Table) -> Route {
        Route {
            table,
            lane: Lane::Commit,
            reverse: false,
            max_items: 1024,
            saves: false,
            acts: false,
            may_have_run: false,
        }
    }

    pub fn acting(table: TableId) -> Route {
        Route { acts: true, max_items: usize::MAX, ..Route::reading(Table::system(table)) }
    }

    /// Whole, since an owner applies each identity once.
    pub fn saving(table: Table) -> Route {
        Route { max_items: usize::MAX, saves: true, ..Route::reading(table) }
    }
}

/// The items that one request carries to one tablet.
pub(crate) struct Leg<'a, T> {
    pub tablet: Arc<TabletInfo>,
    pub items: &'a [T],
    /// The keys that this request answers for.
    pub covers: KeyRange,
}

impl<T: Spanned> Leg<'_, T> {
    pub fn spans(&self) -> Vec<Span> {
        self.items.iter().filter_map(|item| item.span().clip(&self.covers)).collect()
    }

    /// What is left of `within` after this leg.
    pub fn rest(&self, within: &KeyRange, reverse: bool) -> Option<KeyRange> {
        let rest = match reverse {
            false => KeyRange { start: self.covers.end.clone()?, end: within.end.clone() },
            true => KeyRange { start: within.start.clone(), end: Some(self.covers.start.clone()) },
        };
        (!rest.is_empty()).then_some(rest)
    }
}

impl Gateway {
    /// Asks every tablet that overlaps `range`, all at once, and returns the answers in key order.
    /// `make` gets the part of `range` that one tablet holds.
    pub async fn ask_each<O: Op>(
        &self,
        table: Table,
        range: &KeyRange,
        make: impl Fn(&KeyRange) -> O + Sync,
    ) -> Result<Vec<O::Output>> {
        let spans = [Span::Range(range.clone())];
        let part = |leg: &Leg<Span>| make(&leg.covers.intersect(range).expect("a leg overlaps its span"));
        let answers = self.each(Route::reading(table), &spans, part).await?;
        Ok(answers.into_iter().map(|(_, answer)| answer).collect())
    }

    /// Sends all `items` to their tablets at once, and returns the answers in key order.
    pub(crate) async fn each<'a, T: Spanned, O: Op>(
        &self,
        route: Route,
        items: &'a [T],
        make: impl Fn(&Leg<T>) -> O,
    ) -> Result<Vec<(Leg<'a, T>, O::Output)>> {
        let (1, Some(Span::Key(key))) = (items.len(), items.first().map(T::span)) else {
            return seldom(|| self.at_once(route, items, make)).await;
        };
        let leg = |tablet: Arc<TabletInfo>| Leg { covers: tablet.range.clone(), tablet, items };
        let (tablet, answer) = self.ask(route, key, |tablet| make(&leg(tablet.clone()))).await?;
        Ok(vec![(leg(tablet), answer)])
    }

    async fn at_once<'a, T: Spanned, O: Op>(
        &self,
        route: Route,
        items: &'a [T],
        make: impl Fn(&Leg<T>) -> O,
    ) -> Result<Vec<(Leg<'a, T>, O::Output)>> {
        let mut parts = Vec::new();
        let mut rest = KeyRange::default();
        let whole = Route { max_items: usize::MAX, ..route };
        while let Some(leg) = self.leg(whole, items, &rest)
            && let Some(after) = leg.rest(&rest, false)
            && !reaching(items, &after).is_empty()
        {
            parts.push(KeyRange { start: rest.start, end: leg.covers.end });
            rest = after;
        }
        if parts.is_empty() {
            return self.in_order(route, items, rest, &make).await;
        }
        parts.push(rest);
        let answers = try_join_all(parts.into_iter().map(|part| self.in_order(route, items, part, &make)));
        Ok(answers.await?.into_iter().flatten().collect())
    }

    /// Sends the items inside `within` to one tablet after another.
    pub(crate) async fn in_order<'a, T: Spanned, O: Op>(
        &self,
        mut route: Route,
        items: &'a [T],
        within: KeyRange,
        make: &impl Fn(&Leg<T>) -> O,
    ) -> Result<Vec<(Leg<'a, T>, O::Output)>> {
        let (mut answers, mut rest) = (Vec::with_capacity(1), Some(within));
        while let Some(within) = rest
            && let Some((leg, answer)) = self.step(route, items, &within, make).await?
        {
            rest = leg.rest(&within, false);
            answers.push((leg, answer));
            // The first copy for that leg may have covered the next one too.
            route.may_have_run = true;
        }
        Ok(answers)
    }

    /// Asks the first tablet that has items inside `within`, until it or a successor answers.
    pub(crate) async fn step<'a, T: Spanned, O: Op>(
        &self,
        route: Route,
        items: &'a [T],
        within: &KeyRange,
        make: impl Fn(&Leg<T>) -> O,
    ) -> Result<Option<(Leg<'a, T>, O::Output)>> {
        if reaching(items, within).is_empty() {
            return Ok(None);
        }
        let mut retry = Retry::new(route);
        loop {
            if let Some(leg) = self.leg(route, items, within)
                && let Some(answer) = self.attempt(&leg.tablet, make(&leg), &mut retry).await?
            {
                return Ok(Some((leg, answer)));
            }
            seldom(|| self.back_off(&mut retry)).await?;
        }
    }

    /// Asks the tablet of `key`, until it or a successor answers.
    pub(crate) async fn ask<O: Op>(
        &self,
        route: Route,
        key: &Key,
        make: impl Fn(&Arc<TabletInfo>) -> O,
    ) -> Result<(Arc<TabletInfo>, O::Output)> {
        let mut retry = Retry::new(route);
        loop {
            if let Some(tablet) = self.atlas.tablet_at(route.table.id, key)
                && let Some(answer) = self.attempt(&tablet, make(&tablet), &mut retry).await?
            {
                return Ok((tablet, answer));
            }
            seldom(|| self.back_off(&mut retry)).await?;
        }
    }

    /// `None` if no item lies inside `within`, or the map has no such table.
    pub(crate) fn leg<'a, T: Spanned>(
        &self,
        route: Route,
        items: &'a [T],
        within: &KeyRange,
    ) -> Option<Leg<'a, T>> {
        let (table, items) = (route.table.id, reaching(items, within));
        let tablet = if route.reverse {
            let last = items.last()?.span().to_range().intersect(within)?;
            let (map, end) = (self.control.map(), last.end.map_or(Bound::Unbounded, Bound::Excluded));
            map.tables.get(&table)?.range((Bound::Unbounded, end)).next_back()?.1.clone()
        } else {
            self.atlas.tablet_at(table, items.first()?.span().start().max(&within.start))?
        };
        let mut covers = tablet.range.intersect(within)?;
        let mut items = reaching(items, &covers);
        if items.len() > route.max_items && route.reverse {
            items = &items[items.len() - route.max_items..];
            covers.start = items[0].span().start().clone();
        } else if items.len() > route.max_items {
            covers.end = Some(items[route.max_items].span().start().clone());
            items = &items[..route.max_items];
        }
        Some(Leg { tablet, items, covers })
    }

    /// Sends `op` once. `None` means that its fate is unknown, and it should be sent again.
    pub(crate) fn attempt<O: Op>(
        &self,
        tablet: &Arc<TabletInfo>,
        op: O,
        retry: &mut Retry,
    ) -> impl Future<Output = Result<Option<O::Output>>> {
        // Not `async`, since a future keeps room for its arguments until it ends.
        let Route { lane, table, .. } = retry.route;
        let Some((now, waited)) = self.start_attempt(retry) else { return Either::Left(ready(Ok(None))) };
        let request = Request { layout: table.version, waited, ..Request::to(tablet, now, op) };
        let reply = match lane.max(O::LANE) {
            Lane::Lease => Either::Left(seldom(|| self.call_renewal(tablet, request))),
            lane => Either::Right(self.net.call_with_pass(tablet.owner.node, lane, &request)),
        };
        Either::Right(self.answer::<O>(tablet, reply, retry))
    }

    /// The request's time, and how long it has waited. `None` if its warrant must be confirmed first.
    fn start_attempt(&self, retry: &mut Retry) -> Option<(Timestamp, Option<Duration>)> {
        // A renewal never waits for the catalog.
        let (now, warranted_until) =
            (self.host.clock.now(), warrant::until().filter(|_| retry.route.lane != Lane::Lease));
        retry.is_warranted = warranted_until.is_some();
        let waited = match (retry.first_sent, warranted_until) {
            (sent, None) => sent.map(|sent| sent.elapsed().max(WARRANTED + Duration::from_nanos(1))),
            (None, Some(until)) if now < until => Some(WARRANTED),
            (_, Some(_)) => return None,
        };
        retry.first_sent.get_or_insert_with(Instant::now);
        self.host.meters.owner_requests.add(1);
        Some((now, waited))
    }

    async fn answer<O: Op>(
        &self,
        tablet: &Arc<TabletInfo>,
        reply: impl Future<Output = Result<Response<O::Output>, NetError>>,
        retry: &mut Retry,
    ) -> Result<Option<O::Output>> {
        let earlier = retry.sent_to.replace((tablet.id, tablet.epoch));
        let is_only_copy = !std::mem::replace(&mut retry.route.may_have_run, true);
        if earlier != retry.sent_to {
            retry.progress();
        }
        let mut reply = pin!(reply);
        if earlier.is_none()
            && retry.route.lane != Lane::Lease
            && let Either::Left((response, _)) =
                select(reply.as_mut(), self.atlas.superseded_or_slow(tablet)).await
        {
            return self.read_reply::<O>(response, is_only_copy, retry);
        }
        match seldom(|| self.late_answer(tablet, reply, retry)).await? {
            Some(response) => self.read_reply::<O>(response, is_only_copy, retry),
            None => Ok(None),
        }
    }

    fn read_reply<O: Op>(
        &self,
        response: Result<Response<O::Output>, NetError>,
        is_only_copy: bool,
        retry: &mut Retry,
    ) -> Result<Option<O::Output>> {
        if !matches!(response, Err(NetError::Unreachable))
            && retry.resent.is_some_and(|resent| resent.elapsed() > SETTLED_IN)
        {
            retry.progress();
        }
        let Response { clock, result } = match response {
            Ok(response) => response,
            Err(cause) => return retry.after_loss(cause, is_only_copy).map(|()| None),
        };
        self.host.clock.observe(clock);
        tracing::trace!(
            target: "probe::stage",
            stage = match retry.route {
                Route { lane: Lane::Lease, .. } => "call_renewal",
                Route { saves: true, .. } => "call_write",
                _ => "call_other",
            },
            micros = retry.first_sent.map(|sent| sent.elapsed().as_micros()),
        );
        // An owner that has been deposed may have missed a change of rights.
        let is_unconfirmed = |answer| {
            O::METHOD == Peek::METHOD && news::page_of(answer).is_some_and(|page| !page.rows.is_empty())
        };
        let is_served = match &result {
            Ok(answer) => !is_unconfirmed(answer),
            Err(refusal) => matches!(refusal, Refusal::Failed(_)),
        };
        if retry.is_warranted && is_served {
            warrant::discard();
        }
        match result {
            Ok(answer) => {
                news::note_answer::<O>(&answer, clock);
                Ok(Some(answer))
            }
            Err(refusal) => retry.after_refusal(refusal, is_only_copy).map(|()| None),
        }
    }

    /// `None` if the request is better sent again.
    async fn late_answer<R>(
        &self,
        tablet: &Arc<TabletInfo>,
        mut reply: Pin<&mut impl Future<Output = R>>,
        retry: &mut Retry,
    ) -> Result<Option<R>> {
        let superseded = match retry.route.lane {
            Lane::Lease => Either::Left(self.renewal_superseded(tablet)),
            _ => Either::Right(self.atlas.superseded(tablet)),
        };
        let sent = retry.first_sent.unwrap_or_else(Instant::now);
        tokio::select! {
            biased;
            response = &mut reply => Ok(Some(response)),
            // A paused owner never answers, and its connection stays up.
            () = superseded => {
                retry.progress();
                // If its table has gone, there is no successor to ask.
                let has_last_word = retry.route.saves && !self.atlas.has_table(tablet.table);
                Ok(if has_last_word { timeout(LAST_WORD, reply).await.ok() } else { None })
            }
            error = self.outage(tablet, sent, &mut retry.checks) => Err(retry.unless_saved(error)),
        }
    }

    /// Tells the present owners of these keys something that needs no answer.
    pub(crate) fn tell<O: Op + Clone>(&self, table: TableId, range: &KeyRange, lane: Lane, op: &O) {
        for tablet in self.control.map().tablets_in(table, range) {
            self.tell_one(tablet, op.clone(), Telling::Notice(lane));
        }
    }

    /// Waits until another attempt is worth making, or gives up.
    pub(crate) async fn back_off(&self, retry: &mut Retry) -> Result<()> {
        if retry.is_warranted {
            warrant::confirm().await.map_err(|error| retry.unless_saved(error))?;
        }
        let table = retry.route.table.id;
        let known = || self.control.map().tables.contains_key(&table);
        // The catalog is missing only while the cluster is starting.
        if !known() && self.control.refresh().await.is_ok() && !known() && table != TableId::CATALOG {
            return Err(retry.unless_saved(error!(STALE_PLAN, "the table was dropped")));
        }
        if retry.since.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
            let error = error!(SYSTEM_ERROR, "no owner of these rows answered for {PATIENCE:?}");
            return Err(retry.unless_saved(error));
        }
        if !retry.backoff.is_zero() {
            let mut maps = self.control.watch();
            maps.mark_unchanged();
            tokio::select! {
                biased;
                Ok(()) = maps.changed() => {}
                () = sleep(retry.backoff) => {}
            }
        }
        retry.backoff = (retry.backoff * 2).clamp(Duration::from_millis(1), MAX_BACKOFF);
        retry.resent = Some(Instant::now());
        Ok(())
    }
}

pub(crate) struct Retry {
    route: Route,
    sent_to: Option<(TabletId, Epoch)>,
    first_sent: Option<Instant>,
    resent: Option<Instant>,
    since: Option<Instant>,
    backoff: Duration,
    checks: outage::Checks,
    /// Its last attempt was made under a [`warrant`].
    is_warranted: bool,
}

impl Retry {
    pub fn new(route: Route) -> Retry {
        let (sent_to, first_sent, resent, since, backoff, checks) = Default::default();
        Retry { route, sent_to, first_sent, resent, since, backoff, checks, is_warranted: false }
    }

    /// The tablet has a new owner, or one that was reached, so there is fresh hope.
    fn progress(&mut self) {
        (self.since, self.backoff) = (None, Duration::ZERO);
    }

    /// Fails unless the request should be sent again.
    #[cold]
    fn after_loss(&self, cause: NetError, is_only_copy: bool) -> Result<()> {
        let error = match cause {
            NetError::TooLarge => {
                let limit = MAX_MESSAGE_BYTES >> 20;
                error!(LIMIT_EXCEEDED, "a transaction may write at most {limit} MiB to one tablet")
            }
            NetError::ReplyTooLarge => return Err(self.unless_saved(cause.into())),
            NetError::NoRoom => owner_is_full(),
            _ => return Ok(()),
        };
        Err(if is_only_copy { error } else { self.unless_saved(error) })
    }

    /// The same, once an owner has answered.
    #[cold]
    fn after_refusal(&mut self, refusal: Refusal, is_only_copy: bool) -> Result<()> {
        match refusal {
            Refusal::Moved => Ok(()),
            Refusal::Unserved => {
                // On the lease lane a request is hedged, and so has other copies.
                self.route.may_have_run = !is_only_copy || self.route.lane == Lane::Lease;
                Ok(())
            }
            // Only a write outwaits its own cancellation. This one was for an earlier wait, and came a slower way.
            Refusal::Failed(error) if error.state == SqlState::QUERY_CANCELED && !self.route.saves => Ok(()),
            Refusal::Failed(error) => Err(error),
            Refusal::Unable(error) if is_only_copy => Err(error),
            Refusal::Unable(error) => Err(self.unless_saved(error)),
        }
    }

    pub fn may_have_run(&self) -> bool {
        self.route.may_have_run
    }

    pub fn unless_saved(&self, cause: Error) -> Error {
        let acts = self.route.acts && cause.state != SqlState::STALE_PLAN;
        if (self.route.saves || acts) && self.may_have_run() { unknown(&cause.message) } else { cause }
    }
}

pub(crate) fn unknown(cause: &str) -> Error {
    error!(OUTCOME_UNKNOWN, "the write may or may not have been saved: {cause}")
}
