//! One tablet's log and its stores, with the map edited by hand.
//!
//! A whole cluster cannot show what this does: its control plane stops at three old disks, and its owners send no
//! stale token. Here up to five stores forget at once, and the owner may end with a stale write.

mod zones;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use lg_log::{Fence, Floor, Lsn};
use lg_shard::disk::Image;
use lg_types::cluster::NodeState;
use lg_types::{NodeId, Token};
use tokio::runtime::Builder;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::zones::Zones;
use crate::check::Violation;
use crate::faults::between;
use crate::harness::{Owned, fence, range_fence};
use crate::memory::{Cluster, SECOND, noise};
use crate::run::Report;

const OWNER: u16 = 1;
/// The most stores that may forget or be away without the loss going unnoticed, and without any loss.
const NOTICED: usize = 5;
const SURVIVED: usize = 2;
const STALE: Bytes = Bytes::from_static(b"stale");

struct Run {
    rng: fastrand::Rng,
    cluster: Cluster,
    size: u16,
    owned: Owned,
    /// Those that are not trimmed.
    payloads: BTreeMap<Lsn, Bytes>,
    /// Each key's highest token, with its first payload and its last.
    keys: BTreeMap<u8, (u64, Lsn, Lsn)>,
    tokens: u64,
    counts: BTreeMap<&'static str, usize>,
}

pub fn run(seed: u64, has_zones: bool) -> Report {
    let runtime =
        Builder::new_current_thread().enable_time().start_paused(true).build().expect("it needs no I/O");
    runtime.block_on(async {
        let mut rng = fastrand::Rng::with_seed(seed);
        let size = rng.choice([6, 7, 8, 8, 8, 8]).unwrap_or_default();
        let zones = has_zones.then(|| Zones::draw(&mut rng));
        let size = zones.as_ref().map_or(size, Zones::size);
        let cluster = Cluster::start(rng.u64(..), size).await;
        zones.iter().for_each(|zones| zones.enter(&cluster));
        let (owned, (payloads, keys, counts)) = (cluster.open(OWNER).await, Default::default());
        let mut run = Run { rng, cluster, size, owned, payloads, keys, tokens: 1, counts };
        let verdict = match zones {
            Some(zones) => run.zone_faults(zones).await,
            None if run.rng.u8(..25) == 0 => run.busy_disks().await,
            None if seed.is_multiple_of(10) => run.twins().await,
            None => run.faults().await,
        };
        let counts = run.counts.iter().map(|(name, count)| (name.to_string(), *count)).collect();
        let digest =
            crc32fast::hash(format!("{:?}", (&run.keys, run.owned.progress.borrow().saved)).as_bytes());
        Report { violations: verdict.err().into_iter().collect(), counts, digest }
    })
}

fn demand(holds: bool, checker: &'static str, what: impl FnOnce() -> String) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(Violation { checker, what: what() }) }
}

impl Run {
    fn saved(&self) -> Lsn {
        self.owned.progress.borrow().saved
    }

    fn count(&mut self, name: &'static str, by: usize) {
        *self.counts.entry(name).or_default() += by;
    }

    /// The disks can take the records coded, but not whole.
    async fn busy_disks(&mut self) -> Result<(), Violation> {
        (1..=self.size).for_each(|id| self.cluster.disk(id).set_time_a_block(Duration::from_millis(4)));
        let len = self.rng.usize(2000..16_000);
        for _ in 0..(8 << 20) / len {
            self.write(len);
            self.trim(self.saved());
            sleep(Duration::from_micros(len as u64 * 2 / 3)).await;
        }
        let (last, start) = (self.write(len), Instant::now());
        let _ = self.owned.until(|progress| progress.saved >= last).await;
        self.count("busy", 1);
        demand(start.elapsed() < SECOND / 4, "rounds", || format!("a save took {:?}", start.elapsed()))
    }

    async fn faults(&mut self) -> Result<(), Violation> {
        let count = self.rng.usize(..=NOTICED);
        let bad = self.rng.choose_multiple(1..=self.size, count);
        let images = self.churn(&bad).await;
        match self.rng.u8(..6) {
            0 => self.rest().await?,
            1 | 2 => self.write_stale().await,
            // The power fails just as the owner hears of a save.
            _ => drop(timeout(SECOND / 50, self.owned.progress.changed()).await),
        }
        let acknowledged = self.saved();
        self.crash(&bad, images).await;
        self.recover(OWNER, acknowledged, bad.len(), bad.len() <= SURVIVED).await
    }

    /// The owner is cut off with a few stores, and up to two of those are started again on the other side.
    async fn twins(&mut self) -> Result<(), Violation> {
        self.churn(&[]).await;
        self.mend_disks();
        let (silent, twins) = (self.rng.u16(1..=2), self.rng.u16(1..=2));
        let (far, mut first_runs) = (Vec::from_iter(silent + twins + 1..=self.size), Vec::new());
        self.cut(&Vec::from_iter(1..=silent), &far);
        for id in silent + 1..=silent + twins {
            let image = if self.rng.u8(..3) == 0 { Image::default() } else { self.cluster.disk(id).image() };
            first_runs.push(self.cluster.start_twin(id, image, &far).await);
        }
        self.check_deposed(self.size).await
    }

    /// Once a successor may open, the owner may neither confirm nor save, whichever stores it has kept.
    async fn check_deposed(&mut self, successor: u16) -> Result<(), Violation> {
        let successor = self.cluster.node(successor);
        let info = self.cluster.map.assign(1, successor);
        let Ok(recovered) = timeout(SECOND / 4, successor.logs.recover(&info, |_| ())).await else {
            return Ok(());
        };
        sleep_until(recovered.unwrap().contested_until.unwrap_or_else(Instant::now)).await;
        self.count("deposed", 1);
        let (last, ticket) = (self.write(10), self.owned.log.confirm());
        let served = self.owned.until(|progress| progress.saved >= last || progress.confirmed >= ticket);
        let served = timeout(SECOND, served).await;
        demand(served != Ok(Ok(())), "exclusion", || "a deposed owner has authority".into())
    }

    fn cut(&self, one: &[u16], other: &[u16]) {
        let [one, other] = [one, other].map(|ids| Vec::from_iter(ids.iter().copied().map(NodeId)));
        between(&one, &other).into_iter().for_each(|(from, to)| self.cluster.network.block(from, to));
    }

    /// Writes while stores stall, so that spares take over. Returns an old image of each of the `bad` disks.
    async fn churn(&mut self, bad: &[u16]) -> Vec<Image> {
        let mut images: Vec<_> = bad.iter().map(|&id| self.cluster.disk(id).image()).collect();
        let longest = self.rng.choice([300, 3000, 16_000]).unwrap_or_default();
        let (large_in, trims) = (self.rng.choice([3, 20, u32::MAX]).unwrap_or_default(), self.rng.bool());
        let steps = 2 << self.rng.u8(..9);
        for _ in 0..self.rng.usize(1..steps) {
            let is_large = self.rng.u32(..large_in) == 0;
            let len = self.rng.usize(if is_large { 16_000..40_000 } else { 0..longest });
            self.write(len);
            let node = self.rng.u16(1..=self.size);
            match self.rng.usize(..40) {
                index if index < bad.len() => images[index] = self.cluster.disk(bad[index]).image(),
                5 => self.cluster.network.break_connection(NodeId(OWNER), NodeId(node)),
                6..=9 => self.cluster.disk(node).set_stalled(true),
                10 => self.lift_floor(),
                11 if trims => self.trim(Lsn(self.saved().0.saturating_sub(3))),
                _ => self.cluster.disk(node).set_stalled(false),
            }
            sleep(Duration::from_millis(self.rng.u64(..4))).await;
        }
        self.owned.progress.mark_unchanged();
        images
    }

    /// As an owner does, it gives a key a higher token only once the writes under the last are saved.
    fn write(&mut self, len: usize) -> Lsn {
        let (key, payload, saved) = (self.rng.u8(..8), noise(self.rng.u64(..), len), self.saved());
        let held = self.keys.get(&key).copied().filter(|(.., last)| *last > saved);
        self.tokens += 2;
        let token = held.map_or(self.tokens, |(token, ..)| token);
        let fences = match held {
            // A load, whose transaction had leased the key before the gap around it.
            None if len.is_multiple_of(3) => {
                Fence::highest(vec![fence(&[key], token - 1), range_fence(&[key], &[key + 1], token)])
            }
            _ => vec![fence(&[key], token)],
        };
        let lsn = self.owned.log.append(payload.clone(), &fences);
        self.keys.insert(key, (token, held.map_or(lsn, |(_, first, _)| first), lsn));
        self.payloads.insert(lsn, payload);
        self.count("writes", 1);
        lsn
    }

    fn lift_floor(&mut self) {
        let live = self.keys.iter().filter(|(_, (.., last))| *last > self.saved());
        let except = live.map(|(&key, &(token, ..))| range_fence(&[key], &[key + 1], token)).collect();
        let lsn =
            self.owned.log.append_with_floor(Bytes::new(), Floor { below: Token(self.tokens + 1), except });
        self.payloads.insert(lsn, Bytes::new());
    }

    fn trim(&mut self, through: Lsn) {
        self.owned.log.trim(through);
        self.payloads.retain(|lsn, _| *lsn > through);
    }

    async fn write_stale(&mut self) {
        let saved = self.saved();
        let fenced = self.keys.iter().filter(|(_, (_, first, _))| *first <= saved).collect::<Vec<_>>();
        if let Some((&key, &(token, ..))) = self.rng.choice(fenced) {
            self.owned.log.append(STALE, &[fence(&[key], token - 1)]);
            self.count("stale", 1);
        }
        for _ in 0..self.rng.u8(..8) {
            self.write(10);
            sleep(Duration::from_millis(self.rng.u64(..4))).await;
        }
    }

    /// Stores must have shed their whole copies by now. Another log then laps their journals, which rewrites this one.
    async fn rest(&mut self) -> Result<(), Violation> {
        self.mend_disks();
        sleep(2 * SECOND).await;
        let (held, logged) =
            (self.cluster.held_bytes(), self.payloads.values().map(Bytes::len).sum::<usize>());
        demand(held < 3 * logged + (1 << 20), "shedding", || {
            format!("stores hold {held} bytes, of {logged}")
        })?;
        let mut other = self.cluster.map.take_over(2, self.cluster.node(2), "other").await.0;
        for _ in 0..100 + logged / 5000 {
            let lsn = other.save(noise(0, 8000), &[]).await.expect("nothing is wrong");
            other.log.trim(lsn);
        }
        Ok(())
    }

    fn mend_disks(&self) {
        (1..=self.size).for_each(|id| self.cluster.disk(id).set_stalled(false));
    }

    fn cut_power(&self, is_down: impl Fn(&u16) -> bool) -> Vec<u16> {
        let down: Vec<_> = (1..=self.size).filter(is_down).collect();
        for &id in &down {
            self.cluster.network.crash(NodeId(id));
            self.cluster.disk(id).set_stalled(true);
        }
        down
    }

    /// The owner dies, and half the time all others lose power. A `bad` store is old, empty or away.
    async fn crash(&mut self, bad: &[u16], images: Vec<Image>) {
        let is_everywhere = self.rng.bool();
        let down = self.cut_power(|id| is_everywhere || *id == OWNER || bad.contains(id));
        let (mut images, mut away) = (BTreeMap::from_iter(bad.iter().zip(images)), 0);
        for id in down {
            match (images.remove(&id), self.rng.u8(..6)) {
                (Some(_), 0) if id != OWNER && away < SURVIVED => {
                    self.cluster.map.set_state(id, NodeState::Down);
                    away += 1;
                }
                (Some(_), 1) => self.cluster.restart(id, Some(Image::default())).await,
                (image, _) => self.cluster.restart(id, image).await,
            }
        }
        self.cluster.network.set_delay(Duration::ZERO, Duration::from_millis(2));
    }

    async fn recover(
        &mut self,
        owner: u16,
        acknowledged: Lsn,
        bad: usize,
        must_finish: bool,
    ) -> Result<(), Violation> {
        let owner = self.cluster.node(owner);
        let info = self.cluster.map.assign(1, owner);
        let Ok(Ok(recovered)) = timeout(5 * SECOND, owner.logs.recover(&info, |_| ())).await else {
            self.count("stopped", 1);
            return demand(!must_finish, "progress", || format!("recovery stopped at {bad} bad stores"));
        };
        let recovered = BTreeMap::from_iter(recovered.payloads);
        demand(!recovered.values().any(|payload| *payload == STALE), "fencing", || {
            "a stale write is back".into()
        })?;
        let end = recovered.keys().copied().fold(acknowledged, Lsn::max);
        for (lsn, payload) in self.payloads.range(..=end) {
            let what = || format!("{lsn:?} is lost or changed, of {acknowledged:?}, with {bad} bad stores");
            demand(recovered.get(lsn) == Some(payload), "durability", what)?;
        }
        self.count("kept_past_two_losses", usize::from(bad > SURVIVED));
        Ok(())
    }
}
