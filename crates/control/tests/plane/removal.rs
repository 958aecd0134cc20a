//! A node is removed only once nothing depends on it.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_control::{AdminError, Condition, Exit, LocalCluster, Plane};
use lg_types::cluster::{ClusterMap, Command, Control, Health, LossKind, NodePlan, NodeState};
use lg_types::{Host, NodeId};
use tokio::time::sleep;

use crate::cluster::{Cluster, ids, ms};

fn removed(node: u16) -> impl Fn(&ClusterMap) -> bool {
    move |map| map.state(NodeId(node)) == NodeState::Removed
}

#[tokio::test(start_paused = true)]
async fn a_node_that_holds_shards_stays_however_it_is_told_to_go_and_whoever_leads() {
    let mut cluster = Cluster::start(14).await;
    cluster.put_segments_on(&[11, 12, 13]);
    cluster.kill(11);
    cluster.kill(12);
    sleep(ms(2000)).await;
    for node in [12, 13] {
        cluster.plane(14).remove(NodeId(node)).await.unwrap();
    }
    sleep(ms(150_000)).await;
    let leader = cluster.leader().await;
    cluster.kill(leader);
    cluster.boot(leader).await;
    sleep(ms(150_000)).await;
    let states = [11, 12, 13].map(|node| cluster.state(node));
    assert_eq!(states, [NodeState::Down, NodeState::Lost, NodeState::Draining]);

    // The one that was declared lost returns, to give its shards up.
    cluster.boot(12).await;
    cluster.until("its return", |map| map.state(NodeId(12)) == NodeState::Draining).await;
    cluster.put_segments_on(&[]);
    for node in [11, 12, 13] {
        cluster.until("removal", removed(node)).await;
    }
    assert_eq!(cluster.exit_of(12).await, Exit::Removed(NodeId(12)));
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_cannot_say_what_it_holds_delays_a_removal_and_a_drain() {
    let cluster = Cluster::start(12).await;
    let tablet = cluster.map().tablets().next().unwrap().id;
    cluster.reports.lock().entry(tablet).or_default().stores = None;
    cluster.plane(1).remove(NodeId(11)).await.unwrap();
    cluster.plane(1).drain(NodeId(12), true).await.unwrap();
    sleep(ms(60_000)).await;
    let notes = cluster.plane(1).health().await.unwrap().notes;
    assert_eq!(
        notes,
        [
            "node 11 is draining, and being removed; 1 tablet may still need it",
            "node 12 is draining; 1 tablet may still need it"
        ]
    );
    cluster.put_segments_on(&[]);
    cluster.until("removal", removed(11)).await;
}

#[tokio::test(start_paused = true)]
async fn shards_that_no_manifest_names_yet_delay_a_removal() {
    let cluster = Cluster::start(12).await;
    let writing_to = |nodes| {
        let writing_to = BTreeSet::from_iter(ids(nodes));
        cluster
            .plane(9)
            .report_condition(move || Condition { writing_to: writing_to.clone(), ..Condition::default() });
    };
    writing_to(&[12]);
    cluster.plane(1).remove(NodeId(12)).await.unwrap();
    sleep(ms(30_000)).await;
    cluster.put_segments_on(&[12]);
    writing_to(&[]);
    sleep(ms(30_000)).await;
    assert_eq!(cluster.state(12), NodeState::Draining);
    cluster.put_segments_on(&[]);
    cluster.until("removal", removed(12)).await;
}

#[tokio::test(start_paused = true)]
async fn removals_at_once_leave_six_nodes_and_can_be_cancelled() {
    let cluster = Cluster::start(8).await;
    cluster.put_segments_on(&[5, 6, 7, 8]);
    let plane = cluster.plane(1);
    let removals = futures::future::join_all((5..=8).map(|node| plane.remove(NodeId(node)))).await;
    assert_eq!(removals.iter().filter(|removal| removal.is_ok()).count(), 2, "{removals:?}");
    for node in 5..=8 {
        plane.drain(NodeId(node), false).await.unwrap();
    }
    cluster.put_segments_on(&[]);
    sleep(ms(30_000)).await;
    assert!(cluster.map().nodes.values().all(|node| node.state == NodeState::Up));
}

#[tokio::test(start_paused = true)]
async fn the_removal_of_a_node_without_which_a_log_is_lost_is_refused() {
    let mut cluster = Cluster::start(14).await;
    let tablet = cluster.map().tablets().next().unwrap().clone();
    let three: Vec<_> = tablet.group.iter().copied().filter(|node| node.0 > 5).take(3).collect();
    cluster.owners_are_stuck.store(true, std::sync::atomic::Ordering::Relaxed);
    three.iter().for_each(|node| cluster.kill(node.0));
    sleep(ms(3000)).await;
    let Err(AdminError::AtRisk(losses)) = cluster.plane(1).remove(three[0]).await else { panic!() };
    assert_eq!((losses[0].tablet, losses[0].kind, &losses[0].nodes), (tablet.id, LossKind::Log, &three));
    assert_eq!(cluster.state(three[0].0), NodeState::Down);
}

#[tokio::test(start_paused = true)]
async fn the_time_of_an_outage_does_not_count_against_the_last_to_return() {
    let mut cluster = Cluster::start(14).await;
    (11..=14).for_each(|node| cluster.kill(node));
    sleep(ms(200_000)).await;
    for node in 11..=14 {
        cluster.boot(node).await;
        sleep(ms(20_000)).await;
    }
    assert!(cluster.map().nodes.values().all(|node| node.state == NodeState::Up));
}

#[tokio::test(start_paused = true)]
async fn a_removed_node_comes_back_only_while_its_shards_are_wanted() {
    let mut cluster = Cluster::start(12).await;
    cluster.put_segments_on(&[12]);
    cluster.kill(12);
    sleep(ms(2000)).await;
    cluster.plane(1).write_off(ids(&[12])).await.unwrap();
    assert_eq!(cluster.state(12), NodeState::Removed);
    cluster.boot(12).await;
    cluster.until("its return", |map| map.state(NodeId(12)) == NodeState::Draining).await;
    cluster.put_segments_on(&[]);
    assert_eq!(cluster.exit_of(12).await, Exit::Removed(NodeId(12)));

    let before = cluster.map().nodes[&NodeId(12)].clone();
    cluster.kill(12);
    cluster.boot(12).await;
    assert_eq!(cluster.exit_of(12).await, Exit::Removed(NodeId(12)));
    assert_eq!(cluster.map().nodes[&NodeId(12)], before);
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_cannot_open_does_not_keep_a_node_that_joined_later() {
    let mut cluster = Cluster::start(12).await;
    let (tablet, plane) = (cluster.map().tablets().next().unwrap().clone(), cluster.plane(1));
    cluster.owners_are_stuck.store(true, std::sync::atomic::Ordering::Relaxed);
    let (table, epoch, to) = (tablet.table, tablet.epoch, Some(tablet.owner.node));
    plane.propose(Command::Reassign { table, tablet: tablet.id, epoch, to }).await.unwrap();
    sleep(ms(1000)).await;
    cluster.boot(13).await;
    sleep(ms(5000)).await;
    let leader = plane.leader().unwrap().0;
    cluster.kill(leader);
    cluster.boot(leader).await;
    sleep(ms(5000)).await;
    let (tablet, plane) = (cluster.map().tablets().next().unwrap().clone(), cluster.plane(1));
    let older = (6..=12).find(|node| !tablet.names(NodeId(*node))).unwrap();
    for node in [older, 13] {
        plane.remove(NodeId(node)).await.unwrap();
    }
    sleep(ms(30_000)).await;
    assert_eq!([cluster.state(older), cluster.state(13)], [NodeState::Draining, NodeState::Removed]);
}

#[tokio::test(start_paused = true)]
async fn the_drain_of_a_node_that_is_down_ends_too() {
    let mut cluster = Cluster::start(12).await;
    cluster.put_segments_on(&[12]);
    cluster.kill(12);
    cluster.plane(1).drain(NodeId(12), true).await.unwrap();
    let notes = async || {
        sleep(ms(20_000)).await;
        cluster.plane(1).health().await.unwrap().notes
    };
    assert_eq!(notes().await, ["node 12 is down; 1 tablet may still need it"]);
    cluster.put_segments_on(&[]);
    assert_eq!(notes().await, [Health::drained(NodeId(12))]);
}

#[tokio::test(start_paused = true)]
async fn removals_at_once_do_not_count_on_a_node_that_is_down() {
    let mut cluster = Cluster::start(8).await;
    cluster.kill(8);
    sleep(ms(2000)).await;
    let plane = cluster.plane(1);
    let removals = futures::future::join_all([6, 7].map(|node| plane.remove(NodeId(node)))).await;
    assert_eq!(removals.iter().filter(|removal| removal.is_ok()).count(), 1, "{removals:?}");
}

#[tokio::test(start_paused = true)]
async fn a_removed_node_can_be_neither_drained_nor_taken_back() {
    let cluster = Cluster::start(8).await;
    let plane = cluster.plane(1);
    plane.remove(NodeId(8)).await.unwrap();
    cluster.until("removal", removed(8)).await;
    for drain in [false, true] {
        assert!(matches!(plane.drain(NodeId(8), drain).await, Err(AdminError::Refused(_))));
    }
    plane.remove(NodeId(8)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_removal_is_proved_afresh_after_the_node_was_needed_to_make_six() {
    let mut cluster = Cluster::start(8).await;
    cluster.put_segments_on(&[8]);
    cluster.plane(1).remove(NodeId(8)).await.unwrap();
    sleep(ms(5000)).await;
    [6, 7].into_iter().for_each(|node| cluster.kill(node));
    sleep(ms(5000)).await;
    let notes = cluster.plane(1).health().await.unwrap().notes;
    assert!(notes.iter().any(|note| note.starts_with("node 8 is not removed until 6")), "{notes:?}");

    let writing_to = |plane: &Plane, nodes| {
        let writing_to = BTreeSet::from_iter(ids(nodes));
        plane.report_condition(move || Condition { writing_to: writing_to.clone(), ..Condition::default() });
    };
    writing_to(&cluster.plane(2), &[8]);
    cluster.put_segments_on(&[]);
    cluster.boot(6).await;
    sleep(ms(30_000)).await;
    assert_eq!(cluster.state(8), NodeState::Draining);
    writing_to(&cluster.plane(2), &[]);
    cluster.until("removal", removed(8)).await;
}

#[tokio::test(start_paused = true)]
async fn health_says_where_segments_lie_and_not_only_groups() {
    let cluster = Cluster::start(8).await;
    let tablet = cluster.map().tablets().next().unwrap().id;
    for (crowding, note) in
        [(3, Some("losing one machine could lose")), (2, Some("but not of two")), (1, None)]
    {
        cluster.reports.lock().entry(tablet).or_default().crowding = crowding;
        sleep(ms(3000)).await;
        let notes = cluster.plane(1).health().await.unwrap().notes;
        assert!(note.map_or(notes.is_empty(), |note| notes.concat().contains(note)), "{notes:?}");
    }
}

/// The leader looks at its proofs only now and then, and keeps one for as long as the node's entry is the same.
#[tokio::test(start_paused = true)]
async fn even_a_short_spell_in_which_a_node_was_needed_renews_its_entry() {
    let cluster = LocalCluster::default();
    (1..=7).for_each(|node| drop(cluster.join(&Host::simulated(NodeId(node), ms(0), node.into()))));
    cluster.set_plan(NodeId(7), NodePlan::Leave);
    let before = cluster.map().nodes[&NodeId(7)].clone();
    [NodeState::Down, NodeState::Up].into_iter().for_each(|state| cluster.set_state(NodeId(1), state));
    assert!(!Arc::ptr_eq(&before, &cluster.map().nodes[&NodeId(7)]));
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_goes_on_counting_a_nodes_absence() {
    let mut cluster = Cluster::start(12).await;
    cluster.kill(7);
    sleep(ms(100_000)).await;
    let leader = cluster.leader().await;
    cluster.kill(leader);
    assert!(cluster.until("removal", removed(7)).await < ms(40_000));
}
