//! The main job's keys, against owners that do at once whatever they are asked.

use std::sync::Arc;

use lg_types::cluster::{Command, Heir, LogRef, NodeInfo};
use lg_types::{BootId, Epoch};

use super::*;
use crate::leader::balance::Action;
use crate::planner::Planner;

const TABLE: TableId = TableId(7);
const HOT_KEYS: u64 = 100_000;
const ROUND: Duration = Duration::from_millis(200);

fn number(key: &Key) -> u64 {
    key.last_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
}

/// Behind a prefix that is longer than any number.
fn key(number: u64) -> Key {
    [&b"one tenant's long name"[..], &number.to_be_bytes()].concat()[..].into()
}

fn log(epoch: Epoch) -> LogRef {
    LogRef { epoch, ..LogRef::default() }
}

fn recut(planner: &mut Planner, rng: &mut fastrand::Rng, old: &[TabletId], cuts: Vec<Key>) {
    let old = old.iter().map(|&id| (id, planner.tablet(id).unwrap().epoch)).collect();
    let new = (0..=cuts.len()).map(|_| Heir { id: TabletId(rng.u64(..)), log: log(Epoch(1)) }).collect();
    planner.command(Command::Recut { table: TABLE, old, cuts, new });
}

fn report(tablet: &TabletInfo, highest: u64) -> TabletReport {
    let start = number(&tablet.range.start).min(highest);
    let end = tablet.range.end.as_ref().map_or(highest, number).min(highest);
    let hot = end.saturating_sub(start.max(highest - HOT_KEYS)) as f32;
    TabletReport {
        requests_per_second: 0.8 * hot,
        fullness: Some((hot / 2000.0).max((end - start) as f32 / 1e6)),
        last_key: (start < end).then(|| key(end - 1)),
        ..TabletReport::default()
    }
}

pub fn cluster_with_a_table(nodes: u16) -> Planner {
    let mut planner = Planner::new(ClusterMap::default(), 0);
    for id in 1..=nodes {
        let (machine, [peer_addr, sql_addr, http_addr]) = (id.to_string(), Default::default());
        let (id, boot, state) = (NodeId(id), BootId(1), NodeState::Up);
        planner.join(NodeInfo {
            id,
            boot,
            state,
            machine,
            peer_addr,
            sql_addr,
            http_addr,
            plan: lg_types::cluster::NodePlan::Stay,
        });
    }
    planner.command(Command::CreateTable { table: TABLE, seen: u64::MAX });
    planner
}

#[test]
fn a_moving_hot_range_is_spread_over_all_nodes_by_a_bounded_number_of_tablets() {
    follow_rising_keys(16, 2000, 1, |busiest, tablets| busiest < 1.25 && tablets < 220);
}

#[test]
fn a_large_cluster_keeps_up_although_each_owner_cuts_only_once_a_second() {
    // The hot range is 40 of the narrowest tablets, so one of them is five times the average load.
    follow_rising_keys(200, 4000, 5, |busiest, tablets| busiest < 11.0 && tablets < 1000);
}

/// `is_fine` gets the busiest node's load as a multiple of the average, and the number of tablets.
fn follow_rising_keys(nodes: u16, keys_a_round: u64, rounds_a_cut: u32, is_fine: fn(f32, usize) -> bool) {
    let (mut planner, mut rng) = (cluster_with_a_table(nodes), fastrand::Rng::with_seed(1));
    let (mut shaper, start) = (Shaper::default(), Instant::now());
    for round in 0..1000 {
        for tablet in planner.map().clone().tablets() {
            planner.command(Command::Open { table: TABLE, tablet: tablet.id, log: log(tablet.epoch) });
        }
        if round == 0 {
            // The one split that its owner makes for load.
            let whole = planner.map().tablets().next().unwrap().id;
            recut(&mut planner, &mut rng, &[whole], vec![key(150_000)]);
        }
        let (map, highest) = (planner.map().clone(), 200_000 + keys_a_round * u64::from(round));
        let mut accounts = Accounts::new();
        for tablet in map.tablets() {
            Arc::make_mut(accounts.entry(tablet.owner.node).or_default())
                .insert(tablet.id, report(tablet, highest));
        }
        if round > 200 {
            let load = |reports: &Arc<BTreeMap<_, TabletReport>>| -> f32 {
                reports.values().map(|report| report.requests_per_second).sum()
            };
            let (busiest, tablets) = (accounts.values().map(load).fold(0.0, f32::max), map.tablets().count());
            let busiest = busiest * f32::from(nodes) / 80_000.0;
            assert!(is_fine(busiest, tablets), "{busiest} and {tablets} in round {round}");
        }

        let mut moves = Vec::new();
        shaper.plan(&map, &accounts, start + ROUND * round, &mut moves);
        for Move { tablet, epoch, action } in moves {
            let Action::HandOver(to, _) = action else { panic!("{action:?}") };
            assert_eq!(report(planner.tablet(tablet).unwrap(), highest).requests_per_second, 0.0);
            planner.command(Command::Reassign { table: TABLE, tablet, epoch, to: Some(to) });
        }
        let mut have_cut = HashSet::default();
        for (owner, wish) in shaper.wishes.drain(..) {
            match wish {
                Wish::Forfeit(..) => panic!("only an operator asks for that"),
                Wish::Cut(..) if round % rounds_a_cut > 0 || !have_cut.insert(owner) => {}
                Wish::Cut(tablet, mut cuts) => {
                    cuts.retain(|cut| *cut != planner.tablet(tablet).unwrap().range.start);
                    recut(&mut planner, &mut rng, &[tablet], cuts);
                }
                Wish::Join(tablets) => recut(&mut planner, &mut rng, &tablets, Vec::new()),
                Wish::Keep(_) => {}
            }
        }
    }
}

#[test]
fn a_pause_in_the_traffic_does_not_gather_the_busy_tablets_on_one_node() {
    let (mut planner, mut rng) = (cluster_with_a_table(16), fastrand::Rng::with_seed(1));
    let open_all = |planner: &mut Planner| {
        for tablet in planner.map().clone().tablets() {
            planner.command(Command::Open { table: TABLE, tablet: tablet.id, log: log(tablet.epoch) });
        }
    };
    open_all(&mut planner);
    let whole = planner.map().tablets().next().unwrap().id;
    recut(&mut planner, &mut rng, &[whole], (1..60).map(key).collect());
    let (map, mut shaper, start) = (planner.map().clone(), Shaper::default(), Instant::now());
    let mut held_at = |second: u64, requests_per_second: f32| {
        let fullness = Some(requests_per_second / 1000.0);
        let mut accounts = Accounts::new();
        for tablet in map.tablets() {
            let report = TabletReport { requests_per_second, fullness, ..TabletReport::default() };
            Arc::make_mut(accounts.entry(tablet.owner.node).or_default()).insert(tablet.id, report);
        }
        shaper.plan(&map, &accounts, start + Duration::from_secs(second), &mut Vec::new());
        shaper.placed.len()
    };
    assert_eq!(held_at(0, 1000.0), 0);
    assert!((1..60).all(|second| held_at(second, 0.0) == 0));
    assert!((60..65).filter(|&second| held_at(second, 0.0) > 0).count() > 0);
    assert_eq!(held_at(65, 1000.0), 0);
}

#[test]
fn empty_neighbours_are_joined_however_few_tablets_their_table_has() {
    let (mut planner, mut rng) = (cluster_with_a_table(16), fastrand::Rng::with_seed(1));
    let whole = planner.map().tablets().next().unwrap().clone();
    planner.command(Command::Open { table: TABLE, tablet: whole.id, log: log(whole.epoch) });
    recut(&mut planner, &mut rng, &[whole.id], (1..12).map(key).collect());
    let (map, mut shaper, start, mut accounts) =
        (planner.map().clone(), Shaper::default(), Instant::now(), Accounts::new());
    for (nth, tablet) in map.tablets().enumerate() {
        let report =
            TabletReport { bytes: u64::from(nth >= 9), fullness: Some(0.0), ..TabletReport::default() };
        Arc::make_mut(accounts.entry(tablet.owner.node).or_default()).insert(tablet.id, report);
    }
    for second in 0..=21 {
        assert!(shaper.placed.is_empty(), "after {second} s");
        shaper.plan(&map, &accounts, start + Duration::from_secs(second), &mut Vec::new());
    }
    assert_eq!(shaper.placed, map.tablets().take(9).map(|tablet| tablet.id).collect());
}
