//! One log whose stores stand in zones, of which one fails.

use lg_log::Health;
use lg_shard::disk::Image;
use lg_types::NodeId;
use lg_types::cluster::{MIN_NODES, NodeState};
use tokio::time::{sleep, timeout};

use super::{NOTICED, OWNER, Run, demand};
use crate::check::Violation;
use crate::memory::{Cluster, SECOND};

/// A letter for each store. These can hold two shards to a zone.
const FIT: [&str; 7] =
    ["aaabbbccc", "aaabbbccc", "aaabbbccc", "aaabbbcc", "aaabbcc", "aaabbccd", "aaabbbccd"];
/// These promise nothing of zones, but must still give no wrong answer.
const UNFIT: [&str; 3] = ["aaabbb", "aaaabbbcc", "aaaaaabbc"];

pub struct Zones {
    letters: Vec<u8>,
    is_fit: bool,
}

impl Zones {
    pub fn draw(rng: &mut fastrand::Rng) -> Zones {
        let layout = rng.choice([&FIT[..], &UNFIT].concat()).unwrap_or_default();
        let mut letters = Vec::from(layout);
        rng.shuffle(&mut letters);
        Zones { letters, is_fit: FIT.contains(&layout) }
    }

    pub fn size(&self) -> u16 {
        self.letters.len() as u16
    }

    pub fn enter(&self, cluster: &Cluster) {
        let zones = (1..).zip(&self.letters).map(|(id, letter)| (NodeId(id), letter.to_string()));
        cluster.map.edit(|map| map.zones = zones.collect());
    }

    /// The stores in the zone of `id`, and the others.
    fn part(&self, id: u16) -> (Vec<u16>, Vec<u16>) {
        let letter = |id: u16| self.letters[usize::from(id) - 1];
        (1..=self.size()).partition(|other| letter(*other) == letter(id))
    }
}

impl Run {
    pub(super) async fn zone_faults(&mut self, zones: Zones) -> Result<(), Violation> {
        match self.rng.u8(..8) {
            0 | 1 => self.faults().await,
            2 => self.outlast_a_zone(&zones).await,
            3 | 4 => self.depose_the_owner(zones).await,
            _ => self.lose_a_zone(zones).await,
        }
    }

    /// Half the time, the map gets other zones than the log began with.
    fn perhaps_rezone(&mut self, zones: &mut Zones) {
        if self.rng.bool() {
            self.rng.shuffle(&mut zones.letters);
            zones.enter(&self.cluster);
        }
    }

    /// The owner must go on without another zone, say what that costs, and ask for a new epoch afterwards.
    async fn outlast_a_zone(&mut self, zones: &Zones) -> Result<(), Violation> {
        let (away, left) = zones.part(self.rng.choice(zones.part(OWNER).1).unwrap_or_default());
        if !zones.is_fit || left.len() < MIN_NODES || away.len() < 3 {
            return self.faults().await;
        }
        self.churn(&[]).await;
        self.mend_disks();
        self.cut(&away, &left);
        let state = if self.rng.bool() { NodeState::Down } else { NodeState::Up };
        away.iter().for_each(|&id| self.cluster.map.set_state(id, state));
        let len = self.rng.usize(..40_000);
        let (last, ticket) = (self.write(len), self.owned.log.confirm());
        let served = self.owned.until(|progress| progress.saved >= last && progress.confirmed >= ticket);
        let served = timeout(SECOND, served).await;
        demand(served == Ok(Ok(())), "progress", || format!("without one zone, the log stops: {served:?}"))?;
        self.cluster.network.heal();
        away.iter().for_each(|&id| self.cluster.map.set_state(id, NodeState::Up));
        sleep(5 * SECOND).await;
        self.count("outlasted", 1);
        let health = self.owned.progress.borrow().health.clone();
        demand(matches!(health, Health::Worn(_)), "spreading", || {
            format!("its zone is back, and it is {health:?}")
        })
    }

    async fn depose_the_owner(&mut self, mut zones: Zones) -> Result<(), Violation> {
        self.churn(&[]).await;
        self.mend_disks();
        self.perhaps_rezone(&mut zones);
        let (near, far) = zones.part(OWNER);
        self.cut(&near, &far);
        self.check_deposed(far[0]).await
    }

    /// A zone is away or wiped, the owner dies, and other stores may be old.
    async fn lose_a_zone(&mut self, mut zones: Zones) -> Result<(), Violation> {
        let (zone, left) = zones.part(self.rng.u16(1..=self.size));
        let Some(more) = NOTICED.checked_sub(zone.len()) else { return self.depose_the_owner(zones).await };
        let count = if self.rng.bool() { 0 } else { self.rng.usize(..=more) };
        let old = self.rng.choose_multiple(left.iter().copied(), count);
        let mut images = self.churn(&old).await;
        if self.rng.u8(..3) == 0 {
            // Two stores of one zone hang, which crowds the log.
            self.mend_disks();
            let (hung, _) = zones.part(left[0]);
            hung.iter().take(2).for_each(|&id| self.cluster.disk(id).set_stalled(true));
            let len = self.rng.usize(..24_000);
            (0..4).for_each(|_| _ = self.write(len));
            sleep(SECOND).await;
        }
        if self.rng.bool() {
            self.write_stale().await;
        }
        let acknowledged = self.saved();
        let (is_wiped, is_everywhere) = (self.rng.u8(..3) == 0, self.rng.u8(..3) == 0);
        let is_down = |id: &u16| is_everywhere || *id == OWNER || zone.contains(id) || old.contains(id);
        for id in self.cut_power(is_down) {
            match (zone.contains(&id), old.iter().position(|old| *old == id)) {
                (true, _) if is_wiped => self.cluster.restart(id, Some(Image::default())).await,
                (true, _) => self.cluster.map.set_state(id, NodeState::Down),
                (_, index) => {
                    self.cluster.restart(id, index.map(|index| std::mem::take(&mut images[index]))).await
                }
            }
        }
        self.perhaps_rezone(&mut zones);
        let must_finish = zones.is_fit && old.is_empty();
        self.count("zones_survived", usize::from(must_finish));
        self.recover(left[0], acknowledged, zone.len() + old.len(), must_finish).await
    }
}
