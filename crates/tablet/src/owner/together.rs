//! Serves one message for several tablets: each does its own part, and the answer leaves once the last has.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Node;
use crate::job::Serve;
use crate::protocol::{self, Groups, Op, Refusal, Request, SurveyAll, Together, VouchAll};

/// Answers when it is dropped, which is once every job has ended.
struct Tally<T, R: FnOnce(Vec<Option<T>>)> {
    answers: Vec<Option<T>>,
    reply: Option<R>,
}

impl<T, R: FnOnce(Vec<Option<T>>)> Drop for Tally<T, R> {
    fn drop(&mut self) {
        self.reply.take().into_iter().for_each(|reply| reply(std::mem::take(&mut self.answers)));
    }
}

macro_rules! groups {
    ($($op:ident)*) => {
        $(impl Groups for protocol::$op {})*

        impl Node {
            fn serve_groups(self: &Arc<Self>) {
                $(self.serve_group::<protocol::$op>();)*
            }
        }
    };
}

groups!(NarrowRead Reserve AwaitTurn Drain Lock LockBriefly KeepAlive Unlock Vouch Commit Prepare Decide KeepChanges Changed OutlineLeases Now Offer TakeOffer);

impl Node {
    pub(super) fn serve_together(self: &Arc<Self>) {
        self.serve_groups();
        let node = Arc::downgrade(self);
        self.net.serve(move |_, VouchAll(requests), responder| {
            let Some(node) = node.upgrade() else { return };
            let heard =
                requests.into_iter().map(|own| node.host.clock.hear(own.clock).is_ok().then_some(own));
            node.submit_all(heard, Result::ok, move |answers| {
                responder.reply(&answers.iter().map(Option::is_some).collect())
            });
        });
        let node = Arc::downgrade(self);
        self.net.serve_encoded::<Request<SurveyAll>>(move |_, arrived| {
            let Some(node) = node.upgrade() else { return };
            let Some((request, reply)) = node.admit(arrived.decode(), |_| false) else { return };
            let Request { table, clock, layout, op: SurveyAll { tablets, survey }, .. } = request;
            let each = tablets.into_iter().map(|(tablet, epoch)| {
                let op = survey.within(&node.slot(tablet)?.info.range)?;
                Some(Request { table, tablet, epoch, clock, layout, waited: None, forward: None, op })
            });
            // A node that serves none of them must not pass for an owner that has checked the sender's warrant.
            node.submit_all(
                each,
                |found| found.ok().map(Into::into),
                move |found| {
                    reply(if found.iter().any(Option::is_some) { Ok(found) } else { Err(Refusal::Unserved) })
                },
            );
        });
    }

    fn serve_group<O: Groups + Serve<Answer = <O as Op>::Output>>(self: &Arc<Self>) {
        let node = Arc::downgrade(self);
        self.net.serve_encoded::<Request<Together<O>>>(move |_, arrived| {
            let Some(node) = node.upgrade() else { return };
            let saves = |all: &Together<O>| all.0.iter().any(|(.., op)| op.once().is_some());
            let Some((request, reply)) = node.admit(arrived.decode(), saves) else { return };
            let Request { table, clock, layout, waited, op: Together(all), .. } = request;
            let each = all.into_iter().map(|(tablet, epoch, op)| {
                Some(Request { table, tablet, epoch, clock, layout, waited, forward: None, op })
            });
            node.submit_all(each, Some, move |results| {
                let results =
                    Vec::from_iter(results.into_iter().map(|own| own.unwrap_or(Err(Refusal::Moved))));
                // As for a survey, a node that serves none of them has checked no warrant.
                let is_served =
                    results.iter().any(|own| !matches!(own, Err(Refusal::Unserved | Refusal::Moved)));
                let may_have_run = results.iter().any(|own| matches!(own, Err(Refusal::Moved)));
                let refusal = if may_have_run { Refusal::Moved } else { Refusal::Unserved };
                reply(if is_served { Ok(results) } else { Err(refusal) })
            });
        });
    }

    fn submit_all<O: Serve, T: Send + 'static>(
        &self,
        requests: impl ExactSizeIterator<Item = Option<Request<O>>>,
        convert: fn(Result<O::Answer, Refusal>) -> Option<T>,
        reply: impl FnOnce(Vec<Option<T>>) + Send + 'static,
    ) {
        let answers = (0..requests.len()).map(|_| None).collect();
        let tally = Arc::new(Mutex::new(Tally { answers, reply: Some(reply) }));
        for (place, request) in requests.enumerate() {
            let (Some(request), tally) = (request, tally.clone()) else { continue };
            self.submit(request, move |answer| tally.lock().answers[place] = convert(answer));
        }
    }
}
