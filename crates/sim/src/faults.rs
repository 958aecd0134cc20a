//! The faults, and when they strike. Each seed enables its own few kinds, since a run that has all of
//! them at once spends its time broken, and never reaches the states in between.
//!
//! Any number of nodes may fail at once. Only the two `victims` ever lose data, which is as much as the
//! promises allow.

use std::time::Duration;

use lg_shard::disk::Image;
use lg_types::cluster::{Command, Control, TabletInfo, Wish};
use lg_types::{Host, KeyRange, NodeId, YEAR};

use crate::clocks::{DateError, Expected, any_time};
use crate::trace::NOW;
use crate::world::{Link, World};
use crate::{membership, slow_node, table, zones};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill,
    CutPower,
    CutAllPower,
    Stop,
    /// A planned restart, which hands tablets over first.
    Restart,
    Isolate,
    Partition,
    /// A few links fail in one direction.
    BlockLinks,
    /// A node hears everything, and is heard by none.
    Mute,
    /// Two nodes are cut off. Once the rest have moved on, one of those restarts and changes sides.
    Defect,
    ResetConnections,
    SlowNetwork,
    StallDisk,
    /// A node runs a tenth of the time, or its disk is slow or hangs, mostly for long enough to be set aside.
    SlowNode,
    FillDisk,
    FailSync,
    Corrupt,
    /// Bits flip in the journals of a victim, which goes on running.
    RotJournals,
    RollBack,
    Wipe,
    /// The power fails everywhere, and both victims come back empty.
    Catastrophe,
    /// Of any node, unless the seed also damages disks.
    Remove,
    /// The same, if a bulk load has just written to the node. That load's own node is stopped meanwhile.
    RemoveBesideLoad,
    LongOutage,
    ForeignDisk,
    /// A cold start on disks from before clusters had ids.
    ForgetIds,
    Drain,
    /// A node may be down for a while without a rebuild. Half the time its power is then cut.
    Maintenance,
    PauseBalancing,
    /// Control takes a tablet from an owner that is doing well.
    FalseAlarm,
    /// Neighbouring tablets are brought to one owner, and asked to merge.
    Merge,
    /// The same, but only those that have one owner already, so that none is deposed.
    Join,
    /// A tablet is asked to split into several at once.
    Cut,
    /// One machine's date is stepped, or every machine's. They may restart on it.
    WrongDate,
    /// The cluster's time is lifted at one node, as by a restore.
    LiftTime,
    JumpMonotonicClock,
    /// A victim's monotonic clock runs several times too fast.
    RaceMonotonicClock,
    /// A victim's monotonic clock gains up to a year at once.
    LeapMonotonicClock,
    /// A whole zone loses power, stops or is cut off.
    FailZone,
    /// A node restarts in another zone, or in none, and later in its own again.
    Rezone,
}

use Fault::*;

#[rustfmt::skip]
const ALL: [Fault; 37] = [
    Kill, CutPower, CutAllPower, Stop, Restart, Isolate, Partition, BlockLinks, Mute, Defect,
    ResetConnections, SlowNetwork, StallDisk, FillDisk, FailSync, Corrupt, RollBack, Wipe, Catastrophe,
    Remove, Drain, FalseAlarm, Merge, Cut, WrongDate, LiftTime, JumpMonotonicClock,
    RaceMonotonicClock, LeapMonotonicClock, RotJournals, LongOutage, ForeignDisk, ForgetIds, RemoveBesideLoad,
    Maintenance, PauseBalancing, SlowNode,
];

pub type Repair = Box<dyn FnOnce(&mut World)>;

pub struct Faults {
    pub enabled: Vec<Fault>,
    pub victims: [NodeId; 2],
    /// The nodes that run bulk loads.
    pub loaders: Vec<NodeId>,
    pub removed: Vec<NodeId>,
    pub struck: Vec<Fault>,
    pub time: Expected,
    /// No fault strikes before then.
    pub quiet_until: Duration,
    mean_gap: Duration,
    next_at: Duration,
    map_version: u64,
    repairs: Vec<(Duration, Repair)>,
    /// Each victim's disk, as it was at some earlier time.
    images: [Image; 2],
    earlier_disks: Vec<Image>,
    delay: Duration,
}

impl Faults {
    /// If `is_calm`, it enables none.
    pub fn draw(world: &mut World, is_calm: bool) -> Faults {
        let has_zones = world.machine(NodeId(1)).zone.is_some();
        let (nodes, rng) = (world.nodes(), &mut world.rng);
        let kinds =
            rng.choice([0, 1, 2, 2, 3, 3, 4, 4, 5, 6, 8, 12]).filter(|_| !is_calm).unwrap_or_default();
        let (mut enabled, victims) = (rng.choose_multiple(ALL, kinds), rng.choose_multiple(nodes.clone(), 2));
        if has_zones && !is_calm {
            enabled.extend(&[FailZone, Rezone][..rng.usize(1..=2)]);
        }
        let (mean_gap, delay) =
            (Duration::from_millis(100 << rng.u8(..5)), Duration::from_millis(rng.u64(..4)));
        world.network.set_delay(Duration::ZERO, delay);
        for node in nodes {
            let sync_time = Duration::from_millis(world.rng.u64(..6));
            world.machine(node).disk.set_sync_time(sync_time);
        }
        let wrong_dates = match world.rng.u8(..3) {
            0 if enabled.contains(&WrongDate) => world.nodes(),
            1 if enabled.contains(&WrongDate) => victims.clone(),
            _ => Vec::new(),
        };
        let error = DateError::draw(&mut world.rng);
        wrong_dates.iter().for_each(|&node| world.set_date(node, error));
        let earlier_disks =
            if enabled.contains(&ForeignDisk) { membership::earlier_disks(world) } else { Vec::new() };
        let has_loads = [Remove, RemoveBesideLoad, LongOutage].iter().any(|fault| enabled.contains(fault))
            || world.rng.u8(..4) == 0;
        let everyone = world.nodes();
        let loaders = world.rng.choose_multiple(everyone, if has_loads { 2 } else { 0 });
        let (victims, (removed, struck, next_at, repairs, images)) =
            ([victims[0], victims[1]], Default::default());
        Faults {
            enabled,
            victims,
            loaders,
            removed,
            struck,
            time: Expected::at_founding(wrong_dates.len()),
            quiet_until: Duration::ZERO,
            mean_gap,
            next_at,
            map_version: 0,
            repairs,
            images,
            earlier_disks,
            delay,
        }
    }

    /// Strikes and repairs whatever is due.
    pub fn step(&mut self, world: &mut World) {
        let now = NOW.get();
        self.repairs.extract_if(.., |(at, _)| *at <= now).for_each(|(_, repair)| repair(world));
        // Takeovers, moves and splits last only milliseconds, so chance alone would seldom hit one.
        let version = world.map().version;
        if std::mem::replace(&mut self.map_version, version) < version && world.rng.u8(..8) == 0 {
            self.next_at = self.next_at.min(now + Duration::from_millis(world.rng.u64(..20)));
        }
        if now < self.next_at.max(self.quiet_until) {
            return;
        }
        let is_first = self.next_at.is_zero();
        self.next_at = now + self.mean_gap.mul_f64(-(1.0 - world.rng.f64()).ln());
        if let Some(&fault) = world.rng.choice(&self.enabled).filter(|_| !is_first) {
            self.strike(fault, world);
        }
        if is_first || world.rng.u8(..4) == 0 {
            self.images = self.victims.map(|node| world.machine(node).disk.image());
        }
    }

    pub fn clocks_kept_pace(&self) -> bool {
        !self
            .struck
            .iter()
            .any(|fault| [JumpMonotonicClock, RaceMonotonicClock, LeapMonotonicClock].contains(fault))
    }

    /// Repairs everything, as an operator would.
    pub fn heal(&mut self, world: &mut World) {
        tracing::info!("healing");
        self.repairs.drain(..).for_each(|(_, repair)| repair(world));
    }

    fn strike(&mut self, fault: Fault, world: &mut World) {
        let (nodes, map) = (world.nodes(), world.map());
        let rng = &mut world.rng;
        let opening: Vec<_> = map.tablets().filter(|tablet| !tablet.is_open()).collect();
        let tablet =
            rng.choice(opening).filter(|_| rng.bool()).or(rng.choice(map.tablets().collect::<Vec<_>>()));
        // Half the faults aim at an owner.
        let any = nodes[rng.usize(..nodes.len())];
        let node = tablet.filter(|_| rng.bool()).map_or(any, |tablet| tablet.owner.node);
        let (which, lasts) = (rng.usize(..2), Duration::from_millis(8000).mul_f64(rng.f64().powi(4)));
        // To be declared lost, or to show another cluster's disk, counts as a loss when others have old ones.
        let has_losses = [Corrupt, RotJournals, RollBack, Wipe, Catastrophe]
            .iter()
            .any(|loss| self.enabled.contains(loss));
        let is_for_victims = [Corrupt, RotJournals, RaceMonotonicClock, LeapMonotonicClock, RollBack, Wipe]
            .contains(&fault)
            || has_losses && [Remove, RemoveBesideLoad, ForeignDisk].contains(&fault);
        let node = if is_for_victims { self.victims[which] } else { node };
        let others: Vec<NodeId> = nodes.iter().copied().filter(|&other| other != node).collect();
        tracing::info!("{fault:?}, at node {node}, for {lasts:.3?}");
        self.struck.push(fault);

        let disk = world.machine(node).disk.clone();
        let start: Repair = Box::new(move |world| world.start(node));

        let repair: Repair = match fault {
            Kill => {
                world.kill(node);
                start
            }
            CutPower | RollBack | Wipe => {
                world.cut_power(node);
                if fault != CutPower {
                    disk.restore(if fault == Wipe { Image::default() } else { self.images[which].clone() });
                }
                start
            }
            CutAllPower | Catastrophe => {
                nodes.iter().for_each(|&node| world.cut_power(node));
                if fault == Catastrophe {
                    self.victims.iter().for_each(|&node| world.machine(node).disk.restore(Image::default()));
                }
                for node in others {
                    let at = NOW.get() + lasts.mul_f64(world.rng.f64() / 4.0);
                    self.repairs.push((at, Box::new(move |world| world.start(node))));
                }
                start
            }
            Stop => {
                set_stopped(world, node, true);
                Box::new(move |world| set_stopped(world, node, false))
            }
            Restart => {
                world.spawn(node, async |services| services.plane.hand_over().await);
                Box::new(move |world| {
                    world.kill(node);
                    world.start(node);
                })
            }
            Isolate | Partition | BlockLinks | Mute => {
                let links = links_to_cut(fault, node, others, &mut world.rng);
                world.cut(&links);
                Box::new(move |world| world.mend(&links))
            }
            FailZone => zones::fail(world, node),
            Rezone => zones::rezone(world, node),
            Defect => return self.defect(node, others, world),
            ResetConnections => {
                let some = others.into_iter().filter(|_| world.rng.bool());
                return some.for_each(|other| world.network.break_connection(node, other));
            }
            SlowNetwork => {
                world.network.set_delay(Duration::ZERO, Duration::from_millis(10 << world.rng.u8(..5)));
                let usual = self.delay;
                Box::new(move |world| world.network.set_delay(Duration::ZERO, usual))
            }
            StallDisk => {
                disk.set_stalled(true);
                Box::new(move |_| disk.set_stalled(false))
            }
            SlowNode => {
                let lasts = slow_node::LASTS.mul_f64(world.rng.f64());
                return self.repairs.extend(slow_node::strike(world, node, lasts));
            }
            FillDisk => {
                disk.set_full(true);
                Box::new(move |_| disk.set_full(false))
            }
            FailSync => {
                disk.set_failing(true);
                Box::new(move |world| {
                    disk.set_failing(false);
                    world.cut_power(node);
                    world.start(node);
                })
            }
            Corrupt => return (0..world.rng.u8(1..20)).for_each(|_| drop(disk.corrupt(""))),
            RotJournals => {
                let journal = if world.rng.u8(..4) == 0 { "control/journal" } else { "journal/" };
                return disk.rot(journal, world.rng.f64());
            }
            Remove => return self.remove(node, Duration::ZERO, world),
            RemoveBesideLoad => return self.remove_beside_load(node, world),
            LongOutage => return self.repairs.extend(membership::long_outage(world, node)),
            ForeignDisk => membership::swap_disk(world, node, &self.earlier_disks),
            // Damage may then have left a disk nothing to show its cluster by.
            ForgetIds if has_losses => return,
            ForgetIds => membership::forget_ids(world),
            Drain => {
                let drain = move |world: &mut World, drain| {
                    world.spawn(any, async move |services| services.plane.drain(node, drain).await);
                };
                drain(world, true);
                Box::new(move |world| drain(world, false))
            }
            Maintenance => {
                let length = Duration::from_millis(world.rng.u64(..10_000));
                world.spawn(any, async move |services| {
                    services.plane.set_maintenance(node, Some(length)).await
                });
                if world.rng.bool() {
                    world.cut_power(node);
                }
                start
            }
            PauseBalancing => {
                let pause = move |world: &mut World, is_paused| {
                    world.spawn(any, async move |services| services.plane.pause_balancing(is_paused).await);
                };
                pause(world, true);
                Box::new(move |world| pause(world, false))
            }
            FalseAlarm => {
                let Some(tablet) = tablet else { return };
                let reassign = Command::Reassign {
                    table: tablet.table,
                    tablet: tablet.id,
                    epoch: tablet.epoch,
                    to: Some(any),
                };
                return drop(world.spawn(any, async move |services| services.plane.propose(reassign).await));
            }
            Merge | Join => {
                return tablet.into_iter().for_each(|tablet| merge(tablet, any, fault == Merge, world));
            }
            Cut => {
                let Some(tablet) = tablet.cloned() else { return };
                let keys = world.sizes.shape.all().into_iter().map(table::key);
                let inside: Vec<_> =
                    keys.filter(|key| tablet.range.start < *key && tablet.range.contains(key)).collect();
                let count = world.rng.usize(1..6);
                let mut cuts = world.rng.choose_multiple(inside, count);
                cuts.sort();
                let wish = Wish::Cut(tablet.id, cuts);
                return drop(
                    world.spawn(any, async move |services| services.plane.wish(tablet.owner.node, wish)),
                );
            }
            WrongDate => {
                let wrong = if world.rng.u8(..4) == 0 { nodes } else { vec![node] };
                let (error, restart) = (DateError::draw(&mut world.rng), world.rng.bool());
                for &node in &wrong {
                    world.set_date(node, error);
                    if restart && world.process(node).is_some() {
                        world.kill(node);
                        world.start(node);
                    }
                }
                Box::new(move |world| {
                    wrong.iter().for_each(|&node| world.set_date(node, DateError::default()))
                })
            }
            LiftTime => {
                let leap = Duration::from_millis(10 << world.rng.u8(..24)).mul_f64(world.rng.f64());
                self.time.allow_leap(leap);
                let lift = |host: &Host| host.clock.observe(host.clock.now().plus(leap));
                return world.process(node).into_iter().for_each(|process| process.read(lift));
            }
            RaceMonotonicClock => {
                world.machine(node).speed = world.rng.u32(2..20);
                Box::new(move |world| world.machine(node).speed = 1)
            }
            LeapMonotonicClock => {
                let leap = any_time(&mut world.rng).min(YEAR);
                return world.process(node).into_iter().for_each(|process| process.missed += leap);
            }
            JumpMonotonicClock => {
                let jump = Duration::from_millis(lasts.as_millis() as u64);
                return world.process(node).into_iter().for_each(|process| process.missed += jump);
            }
        };
        self.repairs.push((NOW.get() + lasts, repair));
    }

    /// The defector has forgotten its seals, and would give a deposed owner its third confirmation.
    fn defect(&mut self, node: NodeId, mut others: Vec<NodeId>, world: &mut World) {
        world.rng.shuffle(&mut others);
        let (friend, defector) = (others[0], others[1]);
        let before = between(&[node, friend], &others[1..]);
        let after = between(&[node, friend, defector], &others[2..]);
        world.cut(&before);
        let (at, mended) = (NOW.get() + Duration::from_millis(world.rng.u64(600..2000)), after.clone());
        let restart = move |world: &mut World| {
            world.kill(defector);
            world.start(defector);
        };
        let change_sides = move |world: &mut World| {
            world.cut(&after);
            world.mend(&before);
        };
        self.repairs.push((at, Box::new(restart)));
        // A store answers nobody until it has found its cluster's leader.
        let at = at + Duration::from_millis(200);
        self.repairs.push((at, Box::new(change_sides)));
        self.repairs.push((at + Duration::from_secs(1), Box::new(move |world| world.mend(&mended))));
    }

    /// The node may well be running still. `run` repeats the command until it has taken effect.
    fn remove(&mut self, node: NodeId, after: Duration, world: &mut World) {
        if world.nodes().len() - self.removed.len() > lg_control::MIN_NODES && !self.removed.contains(&node) {
            self.removed.push(node);
            let nodes = world.nodes();
            let via = nodes[world.rng.usize(..nodes.len())];
            let ask = move |world: &mut World| {
                world.spawn(via, async move |services| services.plane.remove(node).await);
            };
            self.repairs.push((NOW.get() + after, Box::new(ask)));
        }
    }

    /// A removal does not wait for a loader that is taken for dead. Its proof needs some quiet to get that far.
    fn remove_beside_load(&mut self, node: NodeId, world: &mut World) {
        let is_writing = |loader: &NodeId| {
            *loader != node && world.process(*loader).is_some_and(|process| process.is_writing_to(node))
        };
        let Some(loader) = self.loaders.iter().copied().find(is_writing) else { return };
        tracing::info!("stopping node {loader}, which loads");
        set_stopped(world, loader, true);
        let after = Duration::from_millis(world.rng.u64(..1500));
        self.remove(node, after, world);
        self.quiet_until = NOW.get() + after + Duration::from_millis(world.rng.u64(500..7000));
        self.repairs.push((self.quiet_until, Box::new(move |world| set_stopped(world, loader, false))));
    }
}

/// Merges the tablet at `first`'s place with up to three that follow it. A merge waits for a lull, and the
/// balancer parts them again meanwhile, so this insists.
fn merge(first: &TabletInfo, via: NodeId, gathers: bool, world: &mut World) {
    let (table, rest) = (first.table, KeyRange { start: first.range.start.clone(), end: None });
    let count = world.rng.usize(2..5);
    world.spawn(via, async move |services| {
        for _ in 0..12 {
            let mut all: Vec<_> =
                services.plane.map().tablets_in(table, &rest).take(count).cloned().collect();
            all.truncate(all.iter().take_while(|tablet| gathers || tablet.owner == all[0].owner).count());
            let [first, _, ..] = &all[..] else { return };
            let owner = first.owner.node;
            for other in all.iter().filter(|tablet| tablet.owner.node != owner) {
                let gather =
                    Command::Reassign { table, tablet: other.id, epoch: other.epoch, to: Some(owner) };
                let _ = services.plane.propose(gather).await;
            }
            services.plane.wish(owner, Wish::Join(all.iter().map(|tablet| tablet.id).collect()));
            tokio::time::sleep(Duration::from_millis(400)).await;
        }
    });
}

pub fn set_stopped(world: &mut World, node: NodeId, is_stopped: bool) {
    world.process(node).into_iter().for_each(|process| process.is_stopped = is_stopped);
}

fn links_to_cut(fault: Fault, node: NodeId, mut others: Vec<NodeId>, rng: &mut fastrand::Rng) -> Vec<Link> {
    rng.shuffle(&mut others);
    let (near, far) = others.split_at(rng.usize(1..others.len()));
    match fault {
        Isolate => between(&[node], &others),
        Mute => others.iter().map(|&other| (node, other)).collect(),
        Partition => between(&[&[node], near].concat(), far),
        _ => near.iter().map(|&other| if rng.bool() { (node, other) } else { (other, node) }).collect(),
    }
}

pub fn between(one: &[NodeId], other: &[NodeId]) -> Vec<Link> {
    one.iter().flat_map(|&a| other.iter().flat_map(move |&b| [(a, b), (b, a)])).collect()
}
