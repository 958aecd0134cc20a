//! What a node does while it leads.
//!
//! One loop owns the planner. It takes every request that has queued, commits their one delta, spreads
//! it and answers. Balancing, health checks and changes of voters are slow, and run beside it.

mod balance;
mod census;
mod court;
mod departure;
mod health;
#[cfg(test)]
mod scale;
mod shape;
mod term;
mod voters;

use std::sync::Arc;

use lg_mux::{Lane, Net, Responder};
use lg_types::cluster::{ClusterMap, Member, NodeInfo};
use lg_types::{ClusterId, Host, NodeId};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::Config;
use crate::delta::{Delta, Edit};
use crate::feed::Feed;
use crate::protocol::{Accuse, Ask, Outcome, Reign};
use crate::raft::{Raft, Vote, Voter};

/// Enough for every tablet of a large cluster to open at once. Past it, askers fail and try again.
const QUEUE: usize = 1 << 17;

enum Event {
    Ask(Ask, Responder<Outcome>),
    Accused(NodeId, Accuse),
    Probed(Member, court::Probe),
    Moves(Vec<balance::Move>),
    /// It is due to go, and no segment depends on it.
    Free(Arc<NodeInfo>),
}

/// What the tasks of one term share.
struct Leader {
    host: Arc<Host>,
    net: Net,
    feed: Arc<Feed>,
    voter: Arc<Voter>,
    config: Config,
    raft: Raft,
    vote: Vote,
    events: mpsc::Sender<Event>,
    accounts: Mutex<balance::Accounts>,
    departures: Mutex<departure::Departures>,
}

/// Serves requests for the leader: by leading when Raft says so, and otherwise by passing them on.
pub async fn run(host: Arc<Host>, net: Net, feed: Arc<Feed>, voter: Arc<Voter>, config: Config) {
    let inbox = Arc::new(Mutex::new(None::<mpsc::Sender<Event>>));
    let (leading, relay, reigns) = (inbox.clone(), net.clone(), feed.clone());
    net.serve::<Ask>(move |_, ask, responder| {
        if let Some(events) = &*leading.lock() {
            let _ = events.try_send(Event::Ask(ask, responder));
        } else if let Some(reign) = reigns.reign().filter(|_| !ask.relayed) {
            relay.call_then(reign.leader, Lane::Commit, &Ask { relayed: true, ..ask }, |outcome| {
                outcome
                    .into_iter()
                    .zip([responder])
                    .for_each(|(outcome, responder)| responder.reply(&outcome));
            });
        }
    });
    let leading = inbox.clone();
    net.serve::<Accuse>(move |by, accusation, _| {
        if let Some(events) = &*leading.lock() {
            let _ = events.try_send(Event::Accused(by, accusation));
        }
    });

    let raft = voter.started().await;
    while let Some(vote) = leadership(&raft, |vote| vote.is_some()).await.flatten() {
        tracing::info!(term = vote.leader_id.term, "this node now leads the control plane");
        let (events, queue) = mpsc::channel(QUEUE);
        *inbox.lock() = Some(events.clone());
        let (host, net, feed, voter, config) =
            (host.clone(), net.clone(), feed.clone(), voter.clone(), config.clone());
        let (accounts, departures) = Default::default();
        let leader = Arc::new(Leader {
            host,
            net,
            feed,
            voter,
            config,
            raft: raft.clone(),
            vote,
            events,
            accounts,
            departures,
        });
        tokio::select! {
            biased;
            _ = leadership(&raft, |now| now != Some(vote)) => {}
            () = leader.lead(queue) => {}
        }
        *inbox.lock() = None;
    }
}

/// Waits until the vote by which this node leads, if it does, is as wanted. `None` if Raft has stopped.
async fn leadership(raft: &Raft, wanted: impl Fn(Option<Vote>) -> bool) -> Option<Option<Vote>> {
    let mut metrics = raft.server_metrics();
    loop {
        let vote = Some(metrics.borrow_watched()).filter(|now| now.state.is_leader()).map(|now| now.vote);
        if wanted(vote) {
            return Some(vote);
        }
        metrics.changed().await.ok()?;
    }
}

impl Leader {
    fn reign(&self) -> Reign {
        Reign { term: self.vote.leader_id.term, leader: self.host.node }
    }

    async fn lead(self: &Arc<Self>, queue: mpsc::Receiver<Event>) {
        // This also waits until every earlier leader's entries have been applied here.
        self.confirm().await;
        let map = self.identified_map().await;
        self.feed.time.recall(|| self.raft.voter_ids().collect()).await;
        self.feed.install(&map);
        self.feed.learn(self.reign());
        self.feed.spread(self.reign(), Arc::new(Delta { base: map.version, edits: Vec::new() }));
        tokio::select! {
            biased;
            () = term::Term::new(self.clone(), map).await.run(queue) => {}
            () = self.keep_balance() => {}
            () = self.keep_voters() => {}
            () = self.see_nodes_off() => {}
        }
    }

    /// Gives the cluster an id if it has none.
    async fn identified_map(&self) -> ClusterMap {
        loop {
            let map = self.voter.machine.map();
            if let Some(cluster) = map.cluster {
                self.voter.adopt(cluster).await;
                return map;
            }
            let cluster = self.feed.identity.get().unwrap_or_else(|| ClusterId(self.host.random()));
            let delta = Delta { base: map.version, edits: vec![Edit::Cluster(cluster)] };
            if self.raft.client_write(Arc::new(delta)).await.is_err() {
                tokio::time::sleep(term::RETRY).await;
            }
        }
    }

    /// Returns once a majority has confirmed that this node still leads.
    async fn confirm(&self) {
        while self.raft.ensure_linearizable(openraft::ReadPolicy::ReadIndex).await.is_err() {
            tokio::time::sleep(term::RETRY).await;
        }
    }
}
