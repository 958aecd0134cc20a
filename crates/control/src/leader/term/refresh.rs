//! Renewals for a moving tablet wait for a refresh, so that waits for no commit, and for no disk.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_mux::Responder;
use tokio::sync::mpsc;

use crate::leader::{Event, Leader};
use crate::protocol::{Answer, Ask, Outcome, Request};

/// Past this many at once, refreshes share the next confirmation.
const MAX_CONFIRMATIONS: usize = 16;

/// Answers the refreshes in `queue`, and passes on all else.
pub(super) async fn answer_ahead(
    leader: &Leader,
    mut queue: mpsc::Receiver<Event>,
    rest: mpsc::Sender<Event>,
) {
    let (own, mut askers, mut confirming) =
        (leader.voter.machine.map().cluster, Vec::new(), FuturesUnordered::new());
    loop {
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
        }
        if !askers.is_empty() && confirming.len() < MAX_CONFIRMATIONS {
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
