//! The map survives the loss or rollback of any two disks.

use std::collections::BTreeSet;

use lg_control::AdminError;
use lg_types::cluster::{ClusterMap, Command, Control, NodeState};
use lg_types::{NodeId, TableId};
use tokio::time::sleep;

use crate::cluster::{Cluster, ids, ms};

#[tokio::test(start_paused = true)]
async fn a_cold_start_gives_each_tablet_one_new_epoch_on_its_old_owner() {
    let mut cluster = Cluster::start(12).await;
    cluster.create_tables(2..=2500).await;
    sleep(ms(10_000)).await;
    let before = cluster.map();
    cluster.restart_all(|_| ()).await;
    cluster.settle().await;
    sleep(ms(10_000)).await;
    assert_eq!(cluster.map().tables.len(), 2500);
    for (old, new) in before.tablets().zip(cluster.map().tablets()) {
        assert_eq!((new.owner.node, new.epoch.0), (old.owner.node, old.epoch.0 + 1));
    }
}

/// The change is on the leader, `b` and `c` only, and then `b` and `c` forget it. With the two that never
/// had it they would make a majority, so they must wait for the old leader.
#[tokio::test(start_paused = true)]
async fn two_old_disks_cannot_outvote_the_only_copy() {
    for wiped in [false, true] {
        let mut cluster = Cluster::start(8).await;
        let leader = cluster.leader().await;
        let others: Vec<u16> = (1..=5).filter(|node| *node != leader).collect();
        let images = [0, 1].map(|index| cluster.disks[&others[index]].image());
        others[2..].iter().for_each(|node| cluster.disks[node].set_stalled(true));
        cluster
            .plane(leader)
            .propose(Command::CreateTable { table: TableId(7), seen: u64::MAX })
            .await
            .unwrap();

        cluster.nodes().into_iter().for_each(|node| cluster.kill(node));
        others[2..].iter().for_each(|node| cluster.disks[node].set_stalled(false));
        for (node, image) in others.iter().zip(images) {
            if wiped { cluster.wipe(*node) } else { cluster.disks[node].restore(image) }
        }
        for node in (1..=8).filter(|node| *node != leader) {
            cluster.boot(node).await;
        }
        sleep(ms(20_000)).await;
        assert_eq!(cluster.map().version, 0);
        assert!(cluster.plane(others[3]).obstacle().ends_with(&format!(": {leader}")));

        cluster.boot(leader).await;
        cluster.settle().await;
        assert!(cluster.map().tables.contains_key(&TableId(7)));
    }
}

#[tokio::test(start_paused = true)]
async fn remove_releases_a_cold_start() {
    let mut cluster = Cluster::start(8).await;
    cluster.create_tables(2..=9).await;
    cluster.kill(1);
    cluster.kill(4);
    cluster.restart_all(|_| ()).await;
    sleep(ms(5000)).await;
    assert_eq!(cluster.plane(2).remove(NodeId(1)).await, Err(AdminError::Unavailable));
    while cluster.plane(8).remove(NodeId(4)).await.is_err() {}
    cluster.settle().await;
    assert_eq!(cluster.map().tables.len(), 9);
    // Both are written off for good. That nothing depends on them can be proved only now that tablets are open.
    let states = |map: &ClusterMap| [1, 4].map(|node| map.state(NodeId(node)));
    assert!(states(&cluster.map()).iter().all(|state| matches!(state, NodeState::Lost | NodeState::Removed)));
    let proved_in = cluster.until("both removals", |map| states(map) == [NodeState::Removed; 2]).await;
    assert!(proved_in < ms(1000), "{proved_in:?}");
}

#[tokio::test(start_paused = true)]
async fn once_a_wiped_voter_counts_as_healthy_two_others_can_be_lost() {
    let mut cluster = Cluster::start(8).await;
    let leader = cluster.leader().await;
    let others: Vec<u16> = cluster.map().voters.iter().map(|id| id.0).filter(|id| *id != leader).collect();
    cluster.kill(others[0]);
    cluster.wipe(others[0]);
    cluster.boot(others[0]).await;
    cluster.settle().await;
    while !cluster.plane(leader).health().await.unwrap().problems.is_empty() {}
    assert!(!cluster.plane(others[0]).lacks_log());
    cluster.restart_all(|cluster| others[1..3].iter().for_each(|node| cluster.wipe(*node))).await;
    cluster.settle().await;
}

async fn is_healthy(cluster: &Cluster) -> bool {
    cluster.plane(*cluster.nodes().last().unwrap()).health().await.unwrap().problems.is_empty()
}

#[tokio::test(start_paused = true)]
async fn a_dead_voter_is_a_problem_until_a_node_that_can_save_the_map_has_replaced_it() {
    for (history, is_full) in [(1, false), (150, false), (150, true)] {
        let mut cluster = Cluster::start(9).await;
        for table in 0..history {
            cluster
                .plane(9)
                .propose(Command::CreateTable { table: TableId(9 + table), seen: u64::MAX })
                .await
                .unwrap();
        }
        let set_broken = |cluster: &Cluster, node, broken| match is_full {
            true => cluster.disks[&node].set_full(broken),
            false => cluster.disks[&node].set_stalled(broken),
        };
        (6..=9).for_each(|node| set_broken(&cluster, node, true));
        let dead = cluster.leader().await % 5 + 1;
        cluster.kill(dead);
        sleep(ms(60_000)).await;
        let problems = cluster.plane(9).health().await.unwrap().problems;
        assert_eq!(problems, [format!("voter {dead} is away, and has yet to be replaced")]);

        set_broken(&cluster, 8, false);
        sleep(ms(30_000)).await;
        assert!(is_healthy(&cluster).await && cluster.map().voters.contains(&NodeId(8)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_disk_hangs_is_a_problem_and_is_replaced() {
    let cluster = Cluster::start(8).await;
    let hung = cluster.leader().await % 5 + 1;
    cluster.disks[&hung].set_stalled(true);
    cluster.create_tables(2..=3).await;
    assert!(!is_healthy(&cluster).await);
    let took = cluster.until("its replacement", |map| !map.voters.contains(&NodeId(hung))).await;
    assert!(took < ms(8000), "{took:?}");
    sleep(ms(1000)).await;
    assert!(is_healthy(&cluster).await);
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_disk_is_full_is_replaced_though_the_map_is_quiet() {
    for leads in [false, true] {
        let cluster = Cluster::start(8).await;
        let leader = cluster.leader().await;
        let full = if leads { leader } else { leader % 5 + 1 };
        cluster.disks[&full].set_full(true);
        sleep(ms(20_000)).await;
        assert!(!cluster.plane(8).map().voters.contains(&NodeId(full)) && is_healthy(&cluster).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_block_at_every_voter_costs_nothing() {
    let mut cluster = Cluster::start(8).await;
    cluster.create_tables(2..=9).await;
    for is_unreadable in [true, false] {
        let damage = |cluster: &mut Cluster| {
            for disk in (1..=5).map(|node| &cluster.disks[&node]) {
                match is_unreadable {
                    true => disk.spoil("control/journal", 100),
                    false => drop(disk.corrupt("control/journal").unwrap()),
                }
            }
        };
        cluster.restart_all(damage).await;
        cluster.settle().await;
        assert_eq!(cluster.map().tables.len(), 9);
    }
}

#[tokio::test(start_paused = true)]
async fn three_empty_voters_wait_for_an_operator() {
    let mut cluster = Cluster::start(8).await;
    cluster.create_tables(2..=9).await;
    cluster.restart_all(|cluster| (1..=3).for_each(|node| cluster.wipe(node))).await;
    sleep(ms(20_000)).await;
    assert_eq!(cluster.map().version, 0);
    assert_eq!(cluster.plane(8).lost_voters().await, ids(&[1, 2, 3]));
    cluster.plane(8).resume_without_lost_voters().await;
    cluster.settle().await;
    assert_eq!(cluster.map().tables.len(), 9);
}

#[tokio::test(start_paused = true)]
async fn voters_are_replaced_until_none_of_the_founders_is_left() {
    let mut cluster = Cluster::start(13).await;
    for node in 1..=6 {
        cluster.kill(node);
        cluster
            .until("a new voter", |map| map.voters.len() == 5 && !map.voters.contains(&NodeId(node)))
            .await;
    }
    cluster.restart_all(|_| ()).await;
    cluster.settle().await;
}

#[tokio::test(start_paused = true)]
async fn voters_spread_over_machines() {
    let mut cluster = Cluster::start_on(6, 3, 1).await;
    cluster.machines = 100;
    for node in 7..=9 {
        cluster.boot(node).await;
    }
    cluster
        .until("five machines", |map| {
            map.voters.len() == 5
                && map.voters.iter().map(|id| &map.nodes[id].machine).collect::<BTreeSet<_>>().len() == 5
        })
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_hundred_founders_do_not_all_dial_each_other() {
    let mut cluster = Cluster::start_on(6, 100, 1).await;
    cluster.seeds = 100;
    for is_founding in [true, false] {
        for node in cluster.nodes() {
            cluster.kill(node);
            cluster.disks.retain(|id, _| !is_founding || *id != node);
        }
        for node in 1..=100 {
            cluster.boot(node).await;
        }
        let (took, mut links) = (cluster.settle().await, 0);
        for net in cluster.nets.values() {
            links += net.links().await.len();
        }
        assert!(took < ms(3000) && links < 100 * 40, "{links} links after {took:?}");
    }
}

/// They must poll too, although their disks no longer say that they vote.
#[tokio::test(start_paused = true)]
async fn a_cold_start_finds_wiped_voters_far_down_the_list_of_peers() {
    let mut cluster = Cluster::start(24).await;
    cluster.seeds = 24;
    for node in 1..=16 {
        cluster.plane(24).drain(NodeId(node), true).await.unwrap();
    }
    cluster.until("late voters", |map| map.voters.iter().all(|voter| voter.0 > 16)).await;
    sleep(ms(3000)).await;
    let voters = cluster.map().voters.clone();
    cluster.restart_all(|cluster| voters[..2].iter().for_each(|voter| cluster.wipe(voter.0))).await;
    cluster.kill(voters[2].0);
    let _ = cluster.plane(1).remove(voters[2]).await;
    cluster.settle().await;
}

/// Any nodes may crash or be cut off at any time; two chosen ones also lose or roll back their disks.
#[tokio::test(start_paused = true)]
async fn no_acknowledged_change_is_lost_under_random_faults() {
    let seeds = std::env::var("SEEDS").map_or(25, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let (mut cluster, mut rng) = (Cluster::start_on(8, 8, seed).await, fastrand::Rng::with_seed(seed));
        let unlucky = rng.choose_multiple(1..=5, 2);
        let mut images: Vec<_> = unlucky.iter().map(|node| cluster.disks[node].image()).collect();
        let mut proposals = Vec::new();
        for step in 0..120 {
            let (node, table) = (rng.u16(1..=8), TableId(2 + step));
            let plane = cluster.plane(rng.u16(1..=8));
            proposals.push(tokio::spawn(async move {
                plane.propose(Command::CreateTable { table, seen: u64::MAX }).await.map(|()| table)
            }));
            sleep(ms(rng.choice([2, 5, 9, 200, 700, 2500]).unwrap())).await;
            match rng.u8(..10) {
                0..=2 => {
                    cluster.kill(node);
                    if let Some(index) = unlucky.iter().position(|unlucky| *unlucky == node) {
                        let now = cluster.disks[&node].image();
                        let old = std::mem::replace(&mut images[index], now);
                        if rng.bool() { cluster.wipe(node) } else { cluster.disks[&node].restore(old) }
                    }
                    cluster.boot(node).await;
                }
                3 => cluster.network.partition(
                    &ids(&[node]),
                    &ids(&rng.choose_multiple((1..=8).filter(|other| *other != node), 5)),
                ),
                4 => cluster.network.block(NodeId(node), NodeId(node % 8 + 1)),
                5 if rng.u8(..4) == 0 => cluster.restart_all(|_| ()).await,
                _ => cluster.network.heal(),
            }
        }
        cluster.network.heal();
        sleep(ms(15_000)).await;
        cluster.settle().await;
        let saved: Vec<_> =
            futures::future::join_all(proposals).await.into_iter().flatten().flatten().collect();
        assert!(saved.len() > 20, "only {} changes went through with seed {seed}", saved.len());
        assert!(saved.iter().all(|table| cluster.map().tables.contains_key(table)), "seed {seed}");
        assert!(
            cluster.nodes().iter().all(|node| cluster
                .plane(*node)
                .map()
                .tables
                .keys()
                .eq(cluster.map().tables.keys()))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_does_not_wait_for_a_voter_that_was_removed_but_not_yet_replaced() {
    let mut cluster = Cluster::start(8).await;
    let lost = cluster.leader().await % 5 + 1;
    cluster.kill(lost);
    cluster.plane(8).remove(NodeId(lost)).await.unwrap();
    assert!(cluster.map().voters.contains(&NodeId(lost)));
    cluster.restart_all(|_| ()).await;
    cluster.settle().await;
}

#[tokio::test(start_paused = true)]
async fn removed_voters_stop_only_once_they_are_replaced() {
    let cluster = Cluster::start(10).await;
    let plane = cluster.plane(10);
    let removals = futures::future::join_all((1..=4).map(|node| plane.remove(NodeId(node)))).await;
    assert!(removals.iter().all(Result::is_ok));
    for node in 1..=4 {
        let reason = tokio::time::timeout(ms(10_000), cluster.plane(node).failed()).await.unwrap();
        assert!(
            reason == lg_control::Exit::Removed(NodeId(node))
                && !cluster.map().voters.contains(&NodeId(node))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn all_five_voters_can_be_removed_at_once() {
    let cluster = Cluster::start(11).await;
    let (plane, voters) = (cluster.plane(11), cluster.map().voters.clone());
    let removals = futures::future::join_all(voters.iter().map(|node| plane.remove(*node))).await;
    assert!(removals.iter().all(Result::is_ok));
    cluster
        .until("five removals", |map| voters.iter().all(|node| map.state(*node) == NodeState::Removed))
        .await;
    assert_eq!(cluster.map().voters.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn voters_are_replaced_when_each_is_draining_or_dead() {
    let mut cluster = Cluster::start(11).await;
    let leader = cluster.leader().await;
    let (plane, voters) = (cluster.plane(11), cluster.map().voters.clone());
    let dead: Vec<_> = voters.iter().filter(|node| node.0 != leader).take(2).collect();
    dead.iter().for_each(|node| cluster.kill(node.0));
    cluster.until("two deaths", |map| dead.iter().all(|node| map.state(**node) == NodeState::Down)).await;
    let drains = voters.iter().filter(|node| !dead.contains(node)).map(|node| plane.drain(*node, true));
    assert!(futures::future::join_all(drains).await.iter().all(Result::is_ok));
    cluster.until("five new voters", |map| map.voters.iter().all(|node| !voters.contains(node))).await;
    assert_eq!(cluster.map().voters.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn nodes_know_when_they_are_cut_off() {
    let mut cluster = Cluster::start(12).await;
    for apart in [&[12][..], &[11, 12], &[1, 9, 10, 11, 12], &[]] {
        let rest: Vec<u16> = (1..=12).filter(|node| !apart.contains(node)).collect();
        cluster.network.heal();
        cluster.network.partition(&ids(apart), &ids(&rest));
        sleep(ms(20_000)).await;
        for node in 1..=12 {
            assert_eq!(
                cluster.plane(node).is_cut_off().await,
                apart.contains(&node),
                "{node} with {apart:?}"
            );
        }
    }
    // Without control, owners go on serving.
    cluster.map().voters[..3].iter().for_each(|voter| cluster.kill(voter.0));
    assert!(!cluster.plane(6).is_cut_off().await);
}

#[tokio::test(start_paused = true)]
async fn voters_whose_disks_fill_together_hand_over_to_nodes_that_are_added() {
    let mut cluster = Cluster::start(6).await;
    let set_full = |cluster: &Cluster, full| cluster.disks.values().for_each(|disk| disk.set_full(full));
    set_full(&cluster, true);
    // Enough for a snapshot, which has no room for new files.
    for table in 2..=2100 {
        let create = Command::CreateTable { table: TableId(table), seen: u64::MAX };
        cluster.plane(6).propose(create).await.unwrap();
    }
    sleep(ms(10_000)).await;
    cluster.restart_all(|cluster| set_full(cluster, false)).await;
    cluster.settle().await;
    set_full(&cluster, true);
    for node in 7..=11 {
        cluster.boot(node).await;
    }
    cluster.until("new voters", |map| map.voters.iter().all(|voter| voter.0 > 6)).await;
    assert_eq!(cluster.map().tables.len(), 2100);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_kept_running_name_the_voter_that_restarted_ones_wait_for() {
    let mut cluster = Cluster::start(8).await;
    (3..=5).for_each(|node| cluster.kill(node));
    cluster.boot(3).await;
    cluster.boot(4).await;
    sleep(ms(10_000)).await;
    for node in [1, 3, 8] {
        let said = cluster.plane(node).diagnose().await;
        assert!(said.ends_with("lost for good: 5"), "{node}: {said}");
    }
    assert!(cluster.plane(8).is_cut_off().await);
}

#[tokio::test(start_paused = true)]
async fn a_dead_voter_is_replaced_though_each_leader_soon_crashes() {
    let mut cluster = Cluster::start(8).await;
    cluster.kill(5);
    for _ in 0..3 {
        sleep(ms(3000)).await;
        let leader = cluster.leader().await;
        cluster.kill(leader);
        cluster.boot(leader).await;
    }
    assert!(!cluster.map().voters.contains(&NodeId(5)));
}
