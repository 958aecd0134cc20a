//! What an operator asks of control: draining and removing nodes, and giving up what is lost.
//!
//! The leader removes no node that something depends on. The checks here only spare the operator a wait
//! that would not end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lg_mux::Lane;
use lg_shard::coding::PARITY;
use lg_types::cluster::{
    ClusterMap, Command, Control, ControlUnavailable, LogRef, Loss, LossKind, NodePlan, NodeState,
    TabletInfo, TabletReport, Wish,
};
use lg_types::{NodeId, Timestamp, list};
use tokio::time::{Instant, sleep, timeout};

use crate::plane::ASK_TIMEOUT;
use crate::protocol::{Answer, Ping, Recency, Request, Survey};
use crate::unsettled::Unsettled;
use crate::{MIN_NODES, Plane};

const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the check of a removal waits for tablets to open. The removal itself waits for them all.
const TAKEOVER: Duration = Duration::from_millis(1500);
const LOOK_AGAIN: Duration = Duration::from_millis(200);
/// Long enough for takeovers to end or to find that they cannot.
const SETTLE_WITHIN: Duration = Duration::from_secs(20);
/// More than the clock of a node that is gone can have been ahead of all others: a takeover from slow
/// disks leaps by up to a minute. A restore's margin must cover several of these.
const CLOCK_SLACK: Duration = Duration::from_secs(300);

#[derive(Debug, PartialEq)]
pub enum AdminError {
    Unavailable,
    Refused(String),
    /// These cannot be read without the node.
    AtRisk(Vec<Loss>),
}

impl From<ControlUnavailable> for AdminError {
    fn from(_: ControlUnavailable) -> AdminError {
        AdminError::Unavailable
    }
}

fn knows_its_loss(tablet: &TabletInfo, report: &TabletReport) -> bool {
    let has_lost_log = report.loss.as_ref().is_some_and(|loss| loss.kind == LossKind::Log);
    has_lost_log || tablet.is_open() && report.stores.is_some() && !report.stalled
}

/// The leader checks this too, since only it sees removals that are asked for at the same moment.
pub(crate) fn enough_stay_up(map: &ClusterMap, node: NodeId) -> Result<(), String> {
    let others = map.nodes.values().filter(|other| other.id != node && other.plan == NodePlan::Stay);
    match others.filter(|other| other.state.can_save()).count() {
        MIN_NODES.. => Ok(()),
        up => Err(format!(
            "without node {node}, only {up} would be up to hold shards, and they need {MIN_NODES}; \
             start one, or add one first"
        )),
    }
}

impl Plane {
    /// Moves the node's tablets and shards away. With `drain` false, ends a drain or a removal.
    pub async fn drain(&self, node: NodeId, drain: bool) -> Result<(), AdminError> {
        self.administer(Request::Drain { node, drain }).await
    }

    /// For so long from now, the node may be down without its shards being rebuilt. `None` ends that.
    pub async fn set_maintenance(&self, node: NodeId, length: Option<Duration>) -> Result<(), AdminError> {
        self.administer(Request::Maintenance(node, length)).await
    }

    /// Stops or resumes the moves of shards that redundancy does not need.
    pub async fn pause_balancing(&self, is_paused: bool) -> Result<(), AdminError> {
        self.administer(Request::PauseBalancing(is_paused)).await
    }

    /// Begins a removal, which ends once nothing depends on the node. One that does not answer is declared
    /// lost, and a cold start that is waiting for it goes on without it.
    ///
    /// If control does not answer, this node goes on asking: others may have stopped waiting on its word.
    pub async fn remove(self: &Arc<Self>, node: NodeId) -> Result<(), AdminError> {
        let (this, (done, outcome)) = (self.clone(), tokio::sync::oneshot::channel());
        self.spawn(async move {
            let mut result = Err(AdminError::Unavailable);
            while result == Err(AdminError::Unavailable) {
                result = this.try_to_remove(node).await;
            }
            this.voter.end_recovery();
            let _ = done.send(result);
        });
        timeout(PING_TIMEOUT + ASK_TIMEOUT, outcome)
            .await
            .ok()
            .and_then(Result::ok)
            .unwrap_or(Err(AdminError::Unavailable))
    }

    async fn try_to_remove(&self, node: NodeId) -> Result<(), AdminError> {
        let ping = self.net.call(node, Lane::Lease, &Ping { beats: 0 });
        let lost = !matches!(timeout(PING_TIMEOUT, ping).await, Ok(Ok(_)));
        if lost {
            self.voter.give_up_on(node);
        }
        self.check_removal(node).await?;
        self.administer(Request::Remove { node, lost }).await
    }

    /// Fails if a removal could not end before other nodes return.
    pub async fn check_removal(&self, node: NodeId) -> Result<(), AdminError> {
        let (deadline, mut at_risk) = (Instant::now() + TAKEOVER, BTreeMap::new());
        let mut unsettled = Unsettled::everything(&self.map());
        let map = loop {
            let (Survey { reports, .. }, map) = (self.survey(Recency::SinceAsked).await?, self.map());
            if map.state(node) == NodeState::Removed {
                return Ok(());
            }
            // A tablet that is changing owner has yet to learn what its segments lack.
            let can_say = |report: &TabletReport| report.loss.is_some() || report.stores.is_some();
            unsettled.narrow(&map, |tablet| reports.get(&tablet.id).is_some_and(can_say));
            let is_unreadable =
                |log: &LogRef| !log.can_do_without(|member| !map.state(member.node).is_live());
            let logs = map.tablets().filter(|tablet| tablet.log.iter().any(is_unreadable)).map(|tablet| {
                let away = tablet.log_stores().filter(|store| !map.state(*store).is_live());
                Loss::of_log(tablet, away.collect())
            });
            let reported = reports.into_values().filter_map(|report| report.loss);
            // A log may wait for one or two nodes, in case others have old disks. Removal is what ends that wait.
            let is_at_risk = |loss: &Loss| loss.nodes.len() > PARITY && loss.awaited(&map).contains(&node);
            at_risk.extend(reported.chain(logs).filter(is_at_risk).map(|loss| (loss.tablet, loss)));
            if unsettled.count() == 0 || map.state(node).is_live() || Instant::now() > deadline {
                break map;
            }
            sleep(LOOK_AGAIN).await;
        };
        if !at_risk.is_empty() {
            return Err(AdminError::AtRisk(at_risk.into_values().collect()));
        }
        enough_stay_up(&map, node).map_err(AdminError::Refused)
    }

    /// Everything that cannot be read, by table and key.
    pub async fn losses(&self) -> Result<Vec<Loss>, AdminError> {
        self.refresh().await?;
        let (deadline, mut unsettled) = (Instant::now() + SETTLE_WITHIN, Unsettled::everything(&self.map()));
        let mut losses = BTreeMap::new();
        loop {
            let Survey { reports, latest } = self.survey(Recency::SinceAsked).await?;
            // Owners still count on a node that is silent, until the map says what has become of it.
            let reports = if latest.is_some() { reports } else { BTreeMap::new() };
            unsettled.narrow(&self.map(), |tablet| {
                let report = reports.get(&tablet.id).filter(|report| knows_its_loss(tablet, report));
                let loss = report.and_then(|report| report.loss.clone());
                losses.extend(loss.map(|loss| ((loss.table, tablet.range.start.clone()), loss)));
                report.is_some()
            });
            match unsettled.count() {
                0 => return Ok(losses.into_values().collect()),
                left if Instant::now() > deadline => {
                    return Err(AdminError::Refused(format!(
                        "{left} tablets cannot say what they have lost; see `status`"
                    )));
                }
                _ => sleep(LOOK_AGAIN).await,
            }
        }
    }

    /// Whether the map that control would go on from without its lost voters is sure to name all that was written.
    /// Fails if only nodes that are away can settle that.
    pub async fn has_sure_copy(&self) -> Result<bool, AdminError> {
        let found = self.voter.find_copy(self.voter.copy.latest()).await;
        match found.awaited() {
            [] => Ok(found.is_sure()),
            away => Err(AdminError::Refused(format!(
                "nodes {} are away, and may have the only copies of the cluster's latest map. \
                 Start them, with an empty directory if the disk is gone",
                list(away)
            ))),
        }
    }

    /// Removes nodes that are away, whatever depends on them. They must not be running anywhere.
    pub async fn write_off(&self, nodes: Vec<NodeId>) -> Result<(), AdminError> {
        self.administer(Request::WriteOff(nodes)).await
    }

    /// Where the time of a tablet that has lost its log, and so its own ceiling, must go on from. The map's ceiling
    /// bounds the tokens that clients have seen, and the slack is for all else.
    pub async fn pass_lost_tokens(&self) -> Result<Timestamp, AdminError> {
        let latest = self.survey(Recency::SinceAsked).await?.latest.ok_or(AdminError::Unavailable)?;
        self.refresh().await?;
        let ceiling = self.map().timeline.ceiling;
        let above = latest.plus(CLOCK_SLACK).max(ceiling.unwrap_or_default());
        if ceiling.is_some() {
            self.propose(Command::Skip(latest..above)).await?;
        }
        Ok(above)
    }

    /// Asks the owners to give up these, each only if it still has exactly that loss and awaits no node.
    pub fn forfeit(&self, losses: &[Loss], above: Timestamp) {
        for tablet in self.map().tablets() {
            if let Some(loss) = losses.iter().find(|loss| loss.tablet == tablet.id) {
                self.wish(tablet.owner.node, Wish::Forfeit(loss.clone(), above));
            }
        }
    }

    pub(crate) async fn administer(&self, request: Request) -> Result<(), AdminError> {
        match self.ask(request).await? {
            Answer::Refused(reason) => Err(AdminError::Refused(reason)),
            _ => self.await_copies(MIN_NODES).await,
        }
    }

    /// Until others have saved a change too, three old voters would undo it unnoticed.
    pub(crate) async fn await_copies(&self, enough: usize) -> Result<(), AdminError> {
        let spread = async {
            while self.voter.copy.spread(enough).await.is_err() {
                sleep(LOOK_AGAIN).await;
            }
        };
        timeout(ASK_TIMEOUT, spread).await.map_err(|_| AdminError::Unavailable)
    }
}
