//! Asks many tablets with one message to each of their owners.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use lg_mux::Lane;
use lg_tablet::protocol::{Groups, Op, Refusal, Request, TOGETHER_SINCE, Together};
use lg_types::cluster::TabletInfo;
use lg_types::{Error, KeyRange, NodeId, Result, Span, SqlState};

use super::{Leg, Retry, Route, reaching};
use crate::{Gateway, Table, news};

type Answers<'a, O> = Vec<(Leg<'a, Span>, <O as Op>::Output)>;

/// How a request that needs no answer travels.
#[derive(Clone, Copy)]
pub(crate) enum Telling {
    Notice(Lane),
    /// A notice would wait for others' large writes, and could then arrive after its transaction's end.
    Call,
}

impl Gateway {
    /// As [`Gateway::ask_each`], for a request that is the same for all tablets and does not wait for long.
    pub async fn ask_all<O: Groups + Clone>(
        &self,
        table: Table,
        range: &KeyRange,
        op: O,
    ) -> Result<Vec<O::Output>> {
        let spans = [Span::Range(range.clone())];
        let answers = self.each_by_owner(Route::reading(table), &spans, |_| op.clone()).await?;
        Ok(answers.into_iter().map(|(_, answer)| answer).collect())
    }

    /// As [`Gateway::each`], for requests that do not wait for long. It looks at every tablet between the first and last span.
    pub(crate) async fn each_by_owner<'a, O: Groups>(
        &self,
        route: Route,
        spans: &'a [Span],
        make: impl Fn(&Leg<Span>) -> O,
    ) -> Result<Answers<'a, O>> {
        let Some(by_owner) = self.legs_by_owner(route, spans) else {
            return self.each(route, spans, make).await;
        };
        let asks =
            Vec::from_iter(by_owner.into_values().map(|legs| self.ask_owner(route, spans, legs, &make)));
        let mut answers = Vec::from_iter(try_join_all(asks).await?.into_iter().flatten());
        answers.sort_unstable_by(|a, b| a.0.covers.start.cmp(&b.0.covers.start));
        Ok(answers)
    }

    /// `None` unless that saves messages.
    fn legs_by_owner<'a>(
        &self,
        route: Route,
        spans: &'a [Span],
    ) -> Option<BTreeMap<NodeId, Vec<Leg<'a, Span>>>> {
        (self.host.active_version() >= TOGETHER_SINCE && spans.len() <= route.max_items).then_some(())?;
        let all = KeyRange { start: spans.first()?.start().clone(), end: spans.last()?.to_range().end };
        let (map, mut by_owner) = (self.control.map(), BTreeMap::<_, Vec<_>>::new());
        for tablet in map.tablets_in(route.table.id, &all) {
            let items = reaching(spans, &tablet.range);
            if !items.is_empty() {
                let leg = Leg { tablet: tablet.clone(), items, covers: tablet.range.clone() };
                by_owner.entry(tablet.owner.node).or_default().push(leg);
            }
        }
        by_owner.values().any(|legs| legs.len() > 1).then_some(by_owner)
    }

    /// A tablet that does not answer in their one message is followed alone, through whatever has become of it.
    async fn ask_owner<'a, O: Groups>(
        &self,
        route: Route,
        spans: &'a [Span],
        legs: Vec<Leg<'a, Span>>,
        make: &impl Fn(&Leg<Span>) -> O,
    ) -> Result<Answers<'a, O>> {
        let all = Together(legs.iter().map(|leg| (leg.tablet.id, leg.tablet.epoch, make(leg))).collect());
        let results = self.try_together(route, &legs[0].tablet, all).await?;
        let (mut answers, mut alone) = (Vec::new(), Vec::new());
        for (leg, result) in legs.into_iter().zip(results) {
            match result {
                Ok(answer) => answers.push((leg, answer)),
                Err(route) => alone.push(self.in_order(route, spans, leg.covers, make)),
            }
        }
        answers.extend(try_join_all(alone).await?.into_iter().flatten());
        Ok(answers)
    }

    /// Sends `all` once, by way of its `first` tablet. Gives each one's answer, or the route by which to ask it alone.
    pub(crate) async fn try_together<O: Groups>(
        &self,
        route: Route,
        first: &Arc<TabletInfo>,
        all: Together<O>,
    ) -> Result<Vec<Result<O::Output, Route>>> {
        let (count, mut retry) = (all.0.len(), Retry::new(route));
        let (results, may_have_run) = tokio::select! {
            biased;
            results = self.attempt(first, all, &mut retry) => match results {
                // There may yet be room for each answer in a message of its own.
                Err(Error { state: SqlState::LIMIT_EXCEEDED | SqlState::OUT_OF_MEMORY, .. }) if !route.saves => {
                    (Vec::new(), true)
                }
                results => (results?.unwrap_or_default(), retry.may_have_run()),
            },
            () = self.atlas.superseded_or_slow(first) => (Vec::new(), true),
        };
        let mut results = results.into_iter();
        let outcome = |_| match results.next() {
            Some(Ok(answer)) => {
                news::note_answer::<O>(&answer, self.host.clock.latest());
                Ok(Ok(answer))
            }
            // Whoever asks alone knows what a cancellation means.
            Some(Err(Refusal::Failed(error))) if error.state != SqlState::QUERY_CANCELED => Err(error),
            Some(Err(Refusal::Unserved | Refusal::Unable(_))) => Ok(Err(route)),
            _ => Ok(Err(Route { may_have_run, ..route })),
        };
        (0..count).map(outcome).collect()
    }

    /// Tells each tablet something that needs no answer.
    pub(crate) fn tell_each<'a, O: Groups>(
        &self,
        all: impl Iterator<Item = (&'a Arc<TabletInfo>, O)>,
        how: Telling,
    ) {
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        all.for_each(|(tablet, op)| by_owner.entry(tablet.owner.node).or_default().push((tablet, op)));
        for own in by_owner.into_values() {
            if own.len() > 1 && self.host.active_version() >= TOGETHER_SINCE {
                let first = own[0].0;
                self.tell_one(
                    first,
                    Together(own.into_iter().map(|(to, op)| (to.id, to.epoch, op)).collect()),
                    how,
                );
            } else {
                own.into_iter().for_each(|(tablet, op)| self.tell_one(tablet, op, how));
            }
        }
    }

    pub(super) fn tell_one<O: Op>(&self, tablet: &TabletInfo, op: O, how: Telling) {
        let request = Request::to(tablet, self.host.clock.now(), op);
        match how {
            Telling::Notice(lane) => self.net.notify(tablet.owner.node, lane, &request),
            Telling::Call => self.net.call_then(tablet.owner.node, Lane::Commit, &request, drop),
        }
    }
}
