//! What a node does while it leads.
//!
//! One loop owns the planner. It takes every request that has queued, commits their one delta, spreads
//! it and answers. Balancing, health checks and changes of voters are slow, and run beside it.

mod absence;
mod balance;
mod census;
mod court;
mod departure;
mod domains;
mod era;
mod eviction;
mod health;
#[cfg(test)]
mod scale;
mod seating;
mod shape;
mod slowness;
mod term;
mod voters;

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_mux::{Lane, Net, Responder};
use lg_types::cluster::{ClusterMap, Member, NodeInfo, NodeState, Sets};
use lg_types::{ClusterId, Host, NodeId};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use self::absence::Absences;
use crate::Config;
use crate::delta::{Delta, Edit};
use crate::feed::Feed;
use crate::ledger::Ledger;
use crate::pace::Pace;
use crate::protocol::{Accuse, Answer, Ask, Outcome, Reign, SeemsSlow};
use crate::raft::{Raft, Vote, Voter};

/// Enough for every tablet of a large cluster to open at once. Past it, askers fail and try again.
const QUEUE: usize = 1 << 17;

enum Event {
    Ask(Ask, Responder<Outcome>),
    Accused(NodeId, Accuse),
    Probed(Member, court::Probe),
    Suspected(NodeId, SeemsSlow),
    /// The state that its pace calls for.
    Paced(Member, NodeState, Pace),
    Moves(Vec<balance::Move>),
    FullDisks(BTreeSet<NodeId>),
    /// It is due to go, and no segment depends on it.
    Free(Arc<NodeInfo>),
    Sets(Sets),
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
    busy_tablet_split: Notify,
    absences: Arc<Absences>,
    departures: Mutex<departure::Departures>,
    inspections: Mutex<health::Inspections>,
    ledger: Mutex<Ledger>,
    slowness: Mutex<slowness::Slowness>,
    asking_time: Mutex<Vec<Responder<Outcome>>>,
    time_is_asked: Notify,
}

pub async fn run(host: Arc<Host>, net: Net, feed: Arc<Feed>, voter: Arc<Voter>, config: Config) {
    let absences = Arc::<Absences>::default();
    tokio::join!(biased; absences.count(&feed), serve(host, net, feed.clone(), voter, config, &absences));
}

/// Serves requests for the leader: by leading when Raft says so, and otherwise by passing them on.
async fn serve(
    host: Arc<Host>,
    net: Net,
    feed: Arc<Feed>,
    voter: Arc<Voter>,
    config: Config,
    absences: &Arc<Absences>,
) {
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
    let hear = move |event| {
        if let Some(events) = &*leading.lock() {
            let _ = events.try_send(event);
        }
    };
    let hear_too = hear.clone();
    net.serve::<Accuse>(move |by, accusation, _| hear(Event::Accused(by, accusation)));
    net.serve::<SeemsSlow>(move |by, suspicion, _| hear_too(Event::Suspected(by, suspicion)));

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
            busy_tablet_split: Notify::new(),
            absences: absences.clone(),
            departures,
            inspections: Mutex::default(),
            ledger: Mutex::default(),
            slowness: Mutex::default(),
            asking_time: Mutex::default(),
            time_is_asked: Notify::new(),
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
        self.await_founders().await;
        self.identify_cluster().await;
        let map = self.map_of_this_era().await;
        // Voters that have lost the map have lost the time with it.
        let others =
            map.nodes.values().filter(|node| node.state.is_live() && self.voter.abandoned().is_some());
        let others = Vec::from_iter(others.map(|node| node.id));
        self.feed.time.recall(|| self.raft.voter_ids().chain(others.clone()).collect()).await;
        self.feed.install(&map);
        self.voter.note_lead(self.vote);
        self.feed.learn(self.reign());
        self.feed.spread(self.reign(), Arc::new(Delta { base: map.version, ..Delta::default() }));
        tokio::select! {
            biased;
            () = term::Term::new(self.clone(), map).await.run(queue) => {}
            () = self.keep_balance() => {}
            () = self.keep_voters() => {}
            () = self.set_slow_nodes_aside() => {}
            () = self.keep_sets() => {}
            () = self.see_nodes_off() => {}
            () = self.tell_time() => {}
        }
    }

    /// One round of the clocks serves all who asked before it began.
    async fn tell_time(&self) {
        loop {
            self.time_is_asked.notified().await;
            let (askers, map) = (std::mem::take(&mut *self.asking_time.lock()), self.feed.map());
            let live = map.nodes.values().filter(|node| node.state.is_live()).map(|node| node.id);
            let answer = Answer::Time(self.feed.time.pass(live.collect()).await);
            let outcome = Outcome { reign: self.reign(), version: 0, answer };
            askers.into_iter().for_each(|asker| asker.reply(&outcome));
        }
    }

    /// Gives the cluster an id if it has none.
    async fn identify_cluster(&self) {
        loop {
            let map = self.voter.machine.map();
            if let Some(cluster) = map.cluster {
                return self.voter.adopt(cluster).await;
            }
            let cluster = self.feed.identity.get().unwrap_or_else(|| ClusterId(self.host.random()));
            let delta = Delta { base: map.version, edits: vec![Edit::Cluster(cluster)], era: None };
            if self.raft.client_write(Arc::new(delta)).await.is_err() {
                tokio::time::sleep(term::RETRY).await;
            }
        }
    }

    /// A leader that has not joined was elected by polling, so most voters have restarted.
    fn has_joined(&self, map: &ClusterMap) -> bool {
        map.nodes.get(&self.host.node).is_some_and(|me| me.boot == self.host.boot)
    }

    /// Returns once a majority has confirmed that this node still leads.
    async fn confirm(&self) {
        while self.raft.ensure_linearizable(openraft::ReadPolicy::ReadIndex).await.is_err() {
            tokio::time::sleep(term::RETRY).await;
        }
    }
}
