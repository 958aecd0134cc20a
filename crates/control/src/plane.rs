//! A node's handle on the control plane: it joins, stays joined, and carries requests to the leader.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_mux::{Lane, Net, NetError};
use lg_shard::Disk;
use lg_types::cluster::{
    ClusterMap, Command, Control, ControlUnavailable, Health, NodeInfo, NodeState, Wish,
};
use lg_types::{Host, NodeId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::feed::Feed;
use crate::protocol::{Answer, Ask, Reign, Reports, Request, Wished};
use crate::raft::Voter;
use crate::report::Reporter;
use crate::{leader, witness};

/// Long enough for an election and a slow commit.
const ASK_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a request waits before it is also sent by another route.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(40);

#[derive(Clone, Debug)]
pub struct Config {
    pub machine: String,
    pub peer_addr: String,
    pub sql_addr: String,
    pub http_addr: String,
    /// Nodes to look for the cluster at, with their peer addresses. If six or more are listed and none
    /// has ever been in a cluster, they found one.
    pub seeds: BTreeMap<NodeId, String>,
    /// How long a node may be down before it is removed.
    pub remove_after: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub enum AdminError {
    Unavailable,
    Refused(String),
}

pub struct Plane {
    host: Arc<Host>,
    net: Net,
    config: Config,
    feed: Arc<Feed>,
    voter: Arc<Voter>,
    reporter: Reporter,
    /// The node through which the leader last answered.
    route: Mutex<Option<(Reign, NodeId)>>,
    fatal: watch::Sender<Option<String>>,
    tasks: Mutex<JoinSet<()>>,
}

impl Plane {
    /// Starts answering other nodes. The map stays empty until [`Plane::join`], so that the caller can
    /// first start the services that the cluster will expect of this node.
    pub async fn start(
        host: Arc<Host>,
        net: Net,
        disk: Arc<dyn Disk>,
        config: Config,
    ) -> io::Result<Arc<Plane>> {
        let feed = Feed::start(host.clone(), net.clone());
        let fatal = watch::Sender::default();
        let voter =
            Voter::open(host.clone(), net.clone(), disk, feed.clone(), &config.seeds, fatal.clone()).await?;
        let reporter = Reporter::new(feed.clone());
        reporter.serve(&net, || None);
        let (route, tasks) = Default::default();
        let plane = Arc::new(Plane { host, net, config, feed, voter, reporter, route, fatal, tasks });
        let Plane { host, net, feed, voter, config, .. } = &*plane;
        plane.spawn(witness::beat(host.clone(), net.clone(), feed.clone()));
        plane.spawn(voter.clone().run());
        plane.spawn(leader::run(host.clone(), net.clone(), feed.clone(), voter.clone(), config.clone()));
        Ok(plane)
    }

    /// Returns once the map shows this run of the node, or with the reason that it never will.
    pub async fn join(self: &Arc<Self>) -> Result<(), String> {
        tokio::select! {
            biased;
            reason = self.failed() => return Err(reason),
            joined = self.announce() => joined?,
            never = self.voter.recover() => match never {},
        }
        self.spawn(witness::watch_neighbours(self.host.node, self.net.clone(), self.feed.clone()));
        self.spawn(self.clone().stay_joined());
        self.spawn(self.clone().settle_doubts());
        self.spawn(self.clone().send_reports());
        Ok(())
    }

    /// Lets `status` say what is wrong with this node's disk.
    pub fn report_disk(&self, trouble: impl Fn() -> Option<String> + Send + 'static) {
        self.reporter.serve(&self.net, trouble);
    }

    /// Returns when this node must stop: it was removed, or its disk has failed.
    pub async fn failed(&self) -> String {
        let mut fatal = self.fatal.subscribe();
        let reason = fatal.wait_for(Option::is_some).await;
        reason.ok().and_then(|reason| reason.clone()).unwrap_or_default()
    }

    /// Ends every task, as the end of the process would.
    pub fn shutdown(&self) {
        self.tasks.lock().abort_all();
        self.voter.shutdown();
    }

    /// Tells an owner what the leader's balancer might have, without the leader.
    pub fn wish(&self, owner: NodeId, wish: Wish) {
        self.net.notify(owner, Lane::Commit, &Wished(wish));
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.feed.reign().map(|reign| reign.leader)
    }

    /// Why control may not be answering, in words for an operator.
    pub fn obstacle(&self) -> String {
        self.voter
            .obstacle()
            .unwrap_or_else(|| "no leader answers: three of the five voters must be up".into())
    }

    /// Moves the node's tablets and shards away, or with `drain` false lets it have work again.
    pub async fn drain(&self, node: NodeId, drain: bool) -> Result<(), AdminError> {
        self.administer(Request::Drain { node, drain }).await
    }

    /// Declares a node lost for good. A cold start that is waiting for it goes on without it.
    ///
    /// If control does not answer, this node goes on asking: others may have stopped waiting on its word.
    pub async fn remove(self: &Arc<Self>, node: NodeId) -> Result<(), AdminError> {
        self.voter.give_up_on(node);
        let (this, (done, outcome)) = (self.clone(), tokio::sync::oneshot::channel());
        self.spawn(async move {
            let mut result = Err(AdminError::Unavailable);
            while result == Err(AdminError::Unavailable) {
                result = this.administer(Request::Remove(node)).await;
            }
            this.voter.end_recovery();
            let _ = done.send(result);
        });
        timeout(ASK_TIMEOUT, outcome).await.ok().and_then(Result::ok).unwrap_or(Err(AdminError::Unavailable))
    }

    /// Hands this node's tablets and leadership to others. Returns when it has none, or nobody can take them.
    pub async fn hand_over(&self) {
        if self.ask(Request::Stop(self.host.boot)).await.is_err() {
            return;
        }
        loop {
            let map = self.map();
            let up = map.nodes.values().filter(|node| node.state == NodeState::Up).count();
            let owns = map.tablets().any(|tablet| tablet.owner.node == self.host.node);
            if up + 1 < crate::MIN_NODES || !(owns || self.leader() == Some(self.host.node)) {
                return;
            }
            sleep(RETRY_AFTER).await;
        }
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.lock().spawn(task);
    }

    async fn announce(&self) -> Result<(), String> {
        let Config { machine, peer_addr, sql_addr, http_addr, .. } = self.config.clone();
        let (id, boot) = (self.host.node, self.host.boot);
        let me = NodeInfo {
            id,
            boot,
            state: NodeState::Up,
            machine,
            peer_addr,
            sql_addr,
            http_addr,
            drain: false,
        };
        loop {
            match self.ask(Request::Join(me.clone())).await {
                Ok(Answer::Joined(floor)) => {
                    self.voter.trust(floor);
                    self.voter.end_recovery();
                    return Ok(());
                }
                Ok(Answer::Refused(reason)) => return Err(reason),
                Ok(_) | Err(ControlUnavailable) => tracing::info!("waiting to join: {}", self.obstacle()),
            }
        }
    }

    /// Comes back after being taken for dead.
    async fn stay_joined(self: Arc<Self>) {
        let me = lg_types::cluster::Member { node: self.host.node, boot: self.host.boot };
        let mut maps = self.feed.watch();
        while maps.wait_for(|map| !map.is_live(me)).await.is_ok() {
            let removed = self.map().nodes[&me.node].state == NodeState::Removed;
            // A removed voter serves until it is replaced, or removing three in a row would end the majority.
            let stay_out = match removed {
                true => self.map().voters.contains(&me.node),
                false => !witness::would_vouch(me.node, &self.net, &self.feed).await,
            };
            if stay_out {
                sleep(HEDGE_AFTER / 4).await;
                let _ = self.refresh().await;
                continue;
            }
            if !removed {
                tracing::warn!("the cluster took this node for dead; asking to rejoin");
            }
            if let Err(reason) = self.announce().await {
                self.fatal.send_replace(Some(reason));
                return;
            }
        }
    }

    async fn settle_doubts(self: Arc<Self>) {
        loop {
            self.feed.doubts.notified().await;
            let _ = self.refresh().await;
            sleep(HEDGE_AFTER).await;
        }
    }

    async fn send_reports(self: Arc<Self>) {
        let (mut reports, mut reign) = (self.reporter.watch_notable(), self.feed.watch_reign());
        loop {
            tokio::select! {
                biased;
                _ = reports.changed() => {}
                _ = reign.changed(), if !reports.borrow().is_empty() => {}
            }
            let report = reports.borrow_and_update().clone();
            if self.ask(Request::Report(report)).await.is_err() {
                reports.mark_changed();
            }
        }
    }

    async fn administer(&self, request: Request) -> Result<(), AdminError> {
        match self.ask(request).await {
            Ok(Answer::Refused(reason)) => Err(AdminError::Refused(reason)),
            Ok(_) => Ok(()),
            Err(ControlUnavailable) => Err(AdminError::Unavailable),
        }
    }

    /// Returns the leader's answer, once the cached map shows the request's effect.
    async fn ask(&self, request: Request) -> Result<Answer, ControlUnavailable> {
        let ask = Ask { from: self.host.node, request, relayed: false };
        let attempts = async {
            let (mut reigns, mut sent) = (self.feed.watch_reign(), FuturesUnordered::new());
            let (mut next_at, mut route) = (Instant::now(), self.usual_route());
            let mut retry_after = RETRY_AFTER;
            // Each new route costs a seed a handshake, and a thousand may be joining, so these keep to one.
            let is_newcomer = self.feed.version() == 0 && !self.voter.contacts().contains(&self.host.node);
            loop {
                tokio::select! {
                    biased;
                    Some((via, result)) = sent.next() => match result {
                        Ok(outcome) => break (via, outcome),
                        Err(error) => {
                            if is_newcomer && error != NetError::Unreachable {
                                route = Some(via);
                            }
                            next_at = next_at.min(Instant::now() + retry_after);
                            retry_after = (retry_after * 3 / 2).min(HEDGE_AFTER / 2);
                        }
                    },
                    _ = reigns.changed() => (next_at, route) = (Instant::now(), self.usual_route()),
                    () = async { if next_at > Instant::now() { sleep_until(next_at).await } } => {
                        let via = route.take().unwrap_or_else(|| self.any_route());
                        let reply = self.net.call(via, Lane::Commit, &ask);
                        sent.push(async move { (via, reply.await) });
                        next_at = Instant::now() + if is_newcomer { 2 * HEDGE_AFTER } else { HEDGE_AFTER };
                    }
                }
            }
        };
        let answered = async {
            let (via, outcome): (NodeId, crate::protocol::Outcome) = attempts.await;
            if self.feed.reign() == Some(outcome.reign) && self.feed.version() > 0 {
                *self.route.lock() = Some((outcome.reign, via));
            }
            self.feed.learn(outcome.reign);
            // The relay may be behind as well, or be this very node.
            self.feed.reach([via, outcome.reign.leader], outcome.version).await;
            outcome.answer
        };
        timeout(ASK_TIMEOUT, answered).await.map_err(|_| ControlUnavailable)
    }

    fn usual_route(&self) -> Option<NodeId> {
        // Joiners go through the seeds, so that a cold start does not have a thousand nodes dial the leader.
        let reign = self.feed.reign().filter(|_| self.feed.version() > 0)?;
        let relay = self.route.lock().filter(|&(known, via)| known == reign && !self.is_down(via));
        Some(relay.map_or(reign.leader, |(_, via)| via))
    }

    /// A paused relay would hold a takeover's requests until they are hedged.
    fn is_down(&self, node: NodeId) -> bool {
        self.map().nodes.get(&node).is_some_and(|node| !node.state.is_live())
    }

    fn any_route(&self) -> NodeId {
        let mut contacts = self.voter.contacts();
        contacts.extend(&self.map().voters);
        contacts.get(self.host.random() as usize % contacts.len().max(1)).copied().unwrap_or(self.host.node)
    }
}

#[async_trait::async_trait]
impl Control for Plane {
    fn watch(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.feed.watch()
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.feed.map()
    }

    async fn refresh(&self) -> Result<(), ControlUnavailable> {
        self.ask(Request::Refresh).await.map(drop)
    }

    async fn propose(&self, command: Command) -> Result<(), ControlUnavailable> {
        self.ask(Request::Command(command)).await.map(drop)
    }

    fn report(&self, tablets: Reports) {
        self.reporter.set(tablets);
    }

    fn on_wish(&self, hear: Box<dyn Fn(Wish) + Send + Sync>) {
        self.net.serve(move |_, Wished(wish), _| hear(wish));
    }

    async fn reports(&self) -> Result<Reports, ControlUnavailable> {
        match self.ask(Request::Reports).await? {
            Answer::Reports(reports) => Ok(reports),
            _ => Err(ControlUnavailable),
        }
    }

    async fn health(&self) -> Result<Health, ControlUnavailable> {
        match self.ask(Request::Health).await? {
            Answer::Health(health) => Ok(health),
            _ => Err(ControlUnavailable),
        }
    }
}
