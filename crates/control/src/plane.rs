//! A node's handle on the control plane: it joins, stays joined, and carries requests to the leader.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lg_mux::{Lane, Net, NetError};
use lg_shard::Disk;
use lg_types::cluster::{
    ClusterMap, Command, Control, ControlUnavailable, Health, Holdings, Levels, NodeState, Offer, Permit,
    TabletInfo, TabletReport, Wish,
};
use lg_types::{BootId, Host, NodeId, TableId, TabletId, Timestamp, list};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::copy::SavedMap;
use crate::feed::Feed;
use crate::identity::Identity;
use crate::link::LinkWatch;
use crate::protocol::{
    Answer, Ask, Condition, IsDiskFull, Recency, Reign, ReportOf, Reports, Request, Survey, WhichCluster,
    Wished,
};
use crate::raft::{Shards, Voter, lost_voters_obstacle};
use crate::report::{Reporter, Revision};
use crate::room::Room;
use crate::time::Timekeeper;
use crate::{leader, outage, reach, withheld, witness};

/// Long enough for an election and a slow commit.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a request waits before it is also sent by another route.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// Fewer than a request has time for, when each is silent.
const CHOSEN_ROUTES: usize = 3;
/// How long a node that has handed everything over stays for its successors.
const LAST_QUESTIONS: Duration = Duration::from_millis(250);
/// Over shorter round trips, saving one is not worth a message to every voter.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(10);
const RETRY_AFTER: Duration = Duration::from_millis(40);

#[derive(Clone, Debug)]
pub struct Config {
    pub zone: Option<String>,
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

/// Why a node must stop. It displays as words for an operator.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Exit {
    #[error("node {0} was removed from the cluster; start again with an empty directory and a new id")]
    Removed(NodeId),
    #[error(
        "this node's directory holds the data of another cluster: {0}. That data is untouched; to join, start with an empty directory"
    )]
    Foreign(String),
    #[error("{0}")]
    Failed(String),
}

pub struct Plane {
    pub(crate) host: Arc<Host>,
    pub(crate) net: Net,
    pub(crate) config: Config,
    pub(crate) feed: Arc<Feed>,
    pub(crate) voter: Arc<Voter>,
    reporter: Reporter,
    /// The node through which the leader last answered.
    route: Mutex<Option<(Reign, NodeId)>>,
    /// Why some node's release does not fit this one's, in words for an operator.
    pub(crate) misfit: Mutex<Option<String>>,
    pub(crate) fatal: watch::Sender<Option<Exit>>,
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
        net.set_versions(host.versions());
        let saved = SavedMap::read(&host, &*disk).await?;
        saved.bar_removed_nodes(&net);
        let time = Timekeeper::start(host.clone(), net.clone(), disk.clone()).await;
        let identity = Identity::open(disk.clone(), net.clone()).await?;
        let fatal = watch::Sender::default();
        let feed = Feed::start(host.clone(), net.clone(), identity.clone(), time.clone(), fatal.clone());
        net.serve(move |_, WhichCluster, responder| responder.reply(&identity.get()));
        let voter =
            Voter::open(host.clone(), net.clone(), disk.clone(), feed.clone(), saved, &config, fatal.clone())
                .await?;
        let room = Arc::new(Room::default());
        let reporter = Reporter::new(feed.clone(), room.clone());
        reporter.serve(host.clone(), &net, &voter, Condition::default);
        let (route, misfit, tasks) = Default::default();
        let plane = Arc::new(Plane { host, net, config, feed, voter, reporter, route, misfit, fatal, tasks });
        let Plane { host, net, feed, voter, config, .. } = &*plane;
        let link = LinkWatch::serve(host.clone(), net.clone(), feed.clone());
        plane.spawn(witness::beat(host.clone(), net.clone(), feed.clone(), link.clone()));
        plane.spawn(link.hold_trials());
        plane.spawn(withheld::watch(host.clone(), net.clone(), feed.clone()));
        let maps = feed.watch();
        plane.spawn(reach::serve(net.clone(), move |node| maps.borrow().state(node).is_live()));
        plane.spawn(voter.clone().run());
        plane.spawn(plane.clone().watch_misfits());
        plane.spawn(room.probe_forever(host.node, disk.clone(), feed.clone()));
        let (mut maps, pace) = (feed.watch(), feed.pace.clone());
        plane.spawn(async move {
            // Until then the disk may be another cluster's.
            drop(maps.wait_for(|map| map.version > 0).await);
            pace.probe_forever(disk).await;
        });
        plane.spawn(time.run(feed.clone()));
        plane.spawn(leader::run(host.clone(), net.clone(), feed.clone(), voter.clone(), config.clone()));
        Ok(plane)
    }

    /// Returns once the map shows this run of the node, or with the reason that it never will.
    /// `prepare` runs once the disk is known to be this cluster's, and before the cluster hears of this run.
    pub async fn join(self: &Arc<Self>, prepare: impl Future<Output = Result<(), Exit>>) -> Result<(), Exit> {
        tokio::select! {
            biased;
            reason = self.failed() => return Err(reason),
            entered = self.enter(prepare) => entered.inspect_err(|exit| _ = self.fatal.send_replace(Some(exit.clone())))?,
        }
        self.spawn(witness::watch_neighbours(self.host.node, self.net.clone(), self.feed.clone()));
        self.spawn(outage::watch_zones(self.host.node, self.net.clone(), self.feed.clone()));
        self.spawn(self.clone().stay_joined());
        self.spawn(self.clone().settle_doubts());
        self.spawn(self.clone().send_reports());
        Ok(())
    }

    /// Says, before [`Plane::join`], what the stores found on the disk. That tells whose it is, if it has no id.
    pub fn describe_disk(&self, boots: Vec<BootId>, tables: BTreeSet<TableId>, tablets: Vec<TabletId>) {
        self.voter.shards.get_or_init(|| Shards { boots, tables, tablets });
    }

    /// Names where the leader's questions about this node are answered.
    pub fn report_condition(&self, condition: impl Fn() -> Condition + Send + Sync + 'static) {
        self.reporter.serve(self.host.clone(), &self.net, &self.voter, condition);
    }

    /// Why this node's disk takes no segments.
    pub fn lack_of_room(&self) -> Option<String> {
        self.reporter.lack_of_room()
    }

    /// Whether this node is a voter that has yet to get its first copy of the map.
    pub fn lacks_log(&self) -> bool {
        self.voter.lacks_log()
    }

    /// Returns when this node must stop.
    pub async fn failed(&self) -> Exit {
        let mut fatal = self.fatal.subscribe();
        let exit = fatal.wait_for(Option::is_some).await.ok().and_then(|exit| exit.clone());
        exit.expect("the sender lives as long as the plane")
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
        self.own_obstacle().unwrap_or_else(|| "no leader answers: three of the five voters must be up".into())
    }

    fn own_obstacle(&self) -> Option<String> {
        let misfit = self.misfit.lock().clone().filter(|_| self.feed.version() == 0);
        misfit.or_else(|| self.voter.obstacle())
    }

    /// Like [`Plane::obstacle`], but also asks the voters.
    pub async fn diagnose(&self) -> String {
        let (lost, full, theirs) = tokio::join!(
            biased;
            self.lost_voters(),
            self.contacts_with_full_disks(),
            self.voter.ask_why_voters_wait()
        );
        let obstacle = match lost.is_empty() {
            true => self.own_obstacle().or(theirs).unwrap_or_else(|| self.obstacle()),
            false => lost_voters_obstacle(&lost),
        };
        match full.is_empty() {
            true => obstacle,
            false => {
                format!("{obstacle}. Nodes {} have full disks, and a voter needs room to vote", list(full))
            }
        }
    }

    async fn contacts_with_full_disks(&self) -> BTreeSet<NodeId> {
        let ask = async |node| {
            let answer = timeout(HEDGE_AFTER, self.net.call(node, Lane::Lease, &IsDiskFull)).await;
            matches!(answer, Ok(Ok(true))).then_some(node)
        };
        let contacts = BTreeSet::from_iter(self.voter.contacts());
        join_all(contacts.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// The voters that have lost their logs, if they are so many that control waits for an operator.
    pub async fn lost_voters(&self) -> Vec<NodeId> {
        self.voter.ask_about_lost_voters(false).await
    }

    pub async fn resume_without_lost_voters(&self) {
        self.voter.ask_about_lost_voters(true).await;
    }

    /// Hands this node's tablets and leadership to others. Returns when it has none, or nobody can take them.
    pub async fn hand_over(&self) {
        if self.ask(Request::Stop(self.host.boot)).await.is_err() {
            return;
        }
        // A successor that has opened asks the last owner which leases it renewed meanwhile.
        let is_own = |tablet: &Arc<TabletInfo>| {
            let writer = tablet.log.as_ref().and_then(|log| log.writer());
            tablet.owner.node == self.host.node || writer.is_some_and(|writer| writer.boot == self.host.boot)
        };
        loop {
            let map = self.map();
            let up = map.nodes.values().filter(|node| node.state == NodeState::Up).count();
            if up + 1 < crate::MIN_NODES {
                return;
            } else if !(map.tablets().any(is_own) || self.leader() == Some(self.host.node)) {
                return sleep(LAST_QUESTIONS + 2 * self.net.round_trip()).await;
            }
            sleep(RETRY_AFTER).await;
        }
    }

    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.lock().spawn(task);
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
        // Each run numbers its reports from a random start.
        let (mut id, mut told) = (self.host.boot.0, None);
        loop {
            tokio::select! {
                biased;
                _ = reports.changed() => {}
                _ = reign.changed(), if !reports.borrow().is_empty() => told = None,
            }
            let report = reports.borrow_and_update().clone();
            id = id.wrapping_add(1);
            let request = match self.host.active_version() >= Revision::SINCE {
                true => Request::Revise(Arc::new(Revision::new(id, &report, told.as_ref()))),
                false => Request::Report(report.clone()),
            };
            told = matches!(self.ask(request).await, Ok(Answer::Done)).then_some((id, report));
            if told.is_none() {
                reports.mark_changed();
            }
        }
    }

    /// Returns once every owner that answers has looked at its tablets again, or no leader can be found.
    pub async fn await_new_reports(&self) {
        let _ = self.survey(Recency::SinceAsked).await;
    }

    pub(crate) async fn survey(&self, recency: Recency) -> Result<Survey, ControlUnavailable> {
        match self.ask(Request::Survey(recency)).await? {
            Answer::Survey(survey) => Ok(survey),
            _ => Err(ControlUnavailable),
        }
    }

    /// Returns the leader's answer, once the cached map shows the request's effect.
    pub(crate) async fn ask(&self, request: Request) -> Result<Answer, ControlUnavailable> {
        let (cluster, is_identifying) = (self.feed.identity.get(), matches!(request, Request::Identify(_)));
        if cluster.is_none() && !is_identifying {
            sleep(HEDGE_AFTER / 4).await;
            return Err(ControlUnavailable);
        }
        // Renewals wait for it while their tablet moves.
        let lane = if matches!(request, Request::Refresh) { Lane::Lease } else { Lane::Commit };
        let ask = Ask { from: self.host.node, cluster, request, relayed: false };
        let attempts = async {
            let (mut reigns, mut sent) = (self.feed.watch_reign(), FuturesUnordered::new());
            let (mut next_at, mut route) = (Instant::now(), self.usual_route());
            let (mut retry_after, mut tried) = (RETRY_AFTER, Vec::new());
            // Each new route costs a seed a handshake, and a thousand may be joining, so these keep to one.
            let is_newcomer = self.feed.version() == 0 && !self.voter.contacts().contains(&self.host.node);
            loop {
                // Nothing will come of a request that is with a dead node.
                let awaited = tried.last().copied().filter(|via| !self.is_down(*via));
                tokio::select! {
                    biased;
                    Some((via, result)) = sent.next() => match result {
                        Ok(outcome) => break (via, outcome),
                        Err(error) => {
                            if error == NetError::Barred {
                                self.feed.barred.notify_one();
                            }
                            if is_newcomer && error != NetError::Unreachable {
                                route = Some(via);
                            }
                            next_at = next_at.min(Instant::now() + retry_after);
                            retry_after = (retry_after * 3 / 2).min(HEDGE_AFTER / 2);
                        }
                    },
                    _ = reigns.changed() => (next_at, route) = (Instant::now(), self.usual_route()),
                    () = self.until_down(awaited) => (next_at, route) = (Instant::now(), self.usual_route()),
                    () = async { if next_at > Instant::now() { sleep_until(next_at).await } } => {
                        let via = route.take().unwrap_or_else(|| self.next_route(&tried));
                        tried.push(via);
                        let reply = self.net.call(via, lane, &ask);
                        sent.push(async move { (via, reply.await) });
                        next_at = Instant::now() + if is_newcomer { 2 * HEDGE_AFTER } else { HEDGE_AFTER };
                    }
                }
            }
        };
        let answered = async {
            let (via, outcome): (NodeId, crate::protocol::Outcome) = attempts.await;
            // This node cannot take the leader's map.
            if is_identifying || matches!(outcome.answer, Answer::Ahead | Answer::Removed) {
                return outcome.answer;
            }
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
        Some(relay.map_or(reign.leader, |(_, via)| via)).filter(|via| !self.is_down(*via))
    }

    /// A paused relay would hold a takeover's requests until they are hedged.
    fn is_down(&self, node: NodeId) -> bool {
        self.map().nodes.get(&node).is_some_and(|node| !node.state.is_live())
    }

    async fn until_down(&self, node: Option<NodeId>) {
        let mut maps = self.feed.watch();
        while let Some(node) = node {
            if self.is_down(node) {
                return;
            }
            let _ = maps.changed().await;
        }
        std::future::pending().await
    }

    /// The first routes go round the nodes that the map shows as down. Later ones do not, since that map may be old.
    fn next_route(&self, tried: &[NodeId]) -> NodeId {
        let mut contacts = self.voter.informants();
        contacts.extend(&self.map().voters);
        let is_promising = |node: &NodeId| !self.is_down(*node) && !tried.contains(node);
        if tried.len() < CHOSEN_ROUTES && contacts.iter().any(is_promising) {
            contacts.retain(is_promising);
        }
        contacts.get(self.host.random() as usize % contacts.len().max(1)).copied().unwrap_or(self.host.node)
    }
}

#[async_trait::async_trait]
impl Control for Plane {
    fn has_saved_time(&self, time: Timestamp) -> bool {
        self.feed.time.has_saved(time)
    }

    async fn date(&self) -> Option<Duration> {
        self.feed.time.median_date(&self.map().voters).await
    }

    fn watch(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.feed.watch()
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.feed.map()
    }

    async fn refresh(&self) -> Result<(), ControlUnavailable> {
        self.ask(Request::Refresh).await.map(drop)
    }

    async fn catch_up(&self) -> Result<(), ControlUnavailable> {
        let by_roll_call = async {
            let (leader, version) = self.voter.call_roll().await?;
            self.feed.reach([leader; 2], version).await;
            Some(())
        };
        tokio::select! {
            biased;
            Some(()) = by_roll_call, if self.net.round_trip() >= LONG_ROUND_TRIP => Ok(()),
            refreshed = self.refresh() => refreshed,
        }
    }

    async fn propose(&self, command: Command) -> Result<(), ControlUnavailable> {
        self.ask(Request::Command(command.clone())).await?;
        self.voter.copy.secure(&command).await
    }

    async fn leap(&self, time: Timestamp) -> Result<(), ControlUnavailable> {
        if time > self.host.clock.now()
            && let Answer::Time(horizon) = self.ask(Request::Leap(time)).await?
        {
            self.feed.time.hear_horizon(horizon);
        }
        Ok(())
    }

    fn report(&self, tablets: Reports) {
        self.reporter.set(tablets);
    }

    async fn weigh(&self, disk_bytes: u64, holdings: Holdings) -> Result<Option<Levels>, ControlUnavailable> {
        match self.ask(Request::Weigh(disk_bytes, holdings)).await? {
            Answer::Levels(levels) => Ok(levels),
            _ => Err(ControlUnavailable),
        }
    }

    async fn ask_to_move(&self, offers: Vec<Offer>) -> Result<Option<Permit>, ControlUnavailable> {
        match self.ask(Request::MoveShard(offers)).await? {
            Answer::Permit(permit) => Ok(permit),
            _ => Err(ControlUnavailable),
        }
    }

    fn on_wish(&self, hear: Box<dyn Fn(Wish) + Send + Sync>) {
        self.net.serve(move |_, Wished(wish), _| hear(wish));
    }

    async fn reports(&self) -> Result<Reports, ControlUnavailable> {
        Ok(self.survey(Recency::SinceVersion).await?.reports)
    }

    async fn report_of(&self, tablet: &TabletInfo) -> Option<TabletReport> {
        let report = self.net.call(tablet.owner.node, Lane::Lease, &ReportOf(tablet.id));
        timeout(ASK_TIMEOUT, report).await.ok()?.ok()?
    }

    async fn health(&self) -> Result<Health, ControlUnavailable> {
        match self.ask(Request::Health).await? {
            Answer::Health(health) => Ok(health),
            _ => Err(ControlUnavailable),
        }
    }

    async fn diagnose(&self) -> String {
        Plane::diagnose(self).await
    }
}
