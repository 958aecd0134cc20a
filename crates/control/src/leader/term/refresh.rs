//! Renewals for a moving tablet wait for a refresh, so that waits for no commit, and for no disk.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_mux::Responder;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::leader::{Event, Leader};
use crate::protocol::{Answer, Ask, Outcome, Request};

/// Past this many at once, refreshes share the next confirmation.
const MAX_CONFIRMATIONS: usize = 16;
/// One follows an unanswered one after this long. Each is eight packets, so more would only queue on the leader's link.
const SPACING: Duration = Duration::from_millis(15);

/// Answers the refreshes in `queue`, and passes on all else.
pub(super) async fn answer_ahead(
    leader: &Leader,
    mut queue: mpsc::Receiver<Event>,
    rest: mpsc::Sender<Event>,
) {
    let (own, mut askers, mut confirming) =
        (leader.voter.machine.map().cluster, Vec::new(), FuturesUnordered::new());
    let mut spacing = pin!(sleep(Duration::ZERO));
    loop {
        let has_room = confirming.len() < MAX_CONFIRMATIONS;
        tokio::select! {
            biased;
            Some(()) = confirming.next() => {}
            event = queue.recv() => match event {
                Some(Event::Ask(Ask { request: Request::Refresh, cluster, .. }, asker)) if cluster == own => {
                    askers.push(asker);
                }
                Some(event) => drop(rest.try_send(event)),
                None => return,
            },
            () = &mut spacing, if has_room && !askers.is_empty() => {}
        }
        let is_due = confirming.is_empty() || has_room && spacing.deadline() <= Instant::now();
        if is_due && !askers.is_empty() {
            spacing.as_mut().reset(Instant::now() + SPACING);
            confirming.push(answer(leader, std::mem::take(&mut askers)));
        }
    }
}

async fn answer(leader: &Leader, askers: Vec<Responder<Outcome>>) {
    leader.confirm().await;
    let version = leader.voter.machine.map().version;
    let outcome = Outcome { reign: leader.reign(), version, answer: Answer::Done };
    askers.into_iter().for_each(|asker| asker.reply(&outcome));
}
