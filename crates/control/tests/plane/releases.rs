//! Rolling upgrades: the active version rises only when all can follow, and older programs then stay out.

use lg_control::{AdminError, Exit};
use lg_types::NodeId;
use lg_types::cluster::{Control, NodeState};
use lg_types::release::{NEWEST, REHEARSAL, Release};
use tokio::time::sleep;

use crate::cluster::{Cluster, ms};

const OUTDATED: &str = "the cluster is finalized at version";

fn after_next() -> Release {
    Release { name: "after next".into(), oldest: REHEARSAL, newest: REHEARSAL + 1 }
}

async fn restart(cluster: &mut Cluster, nodes: impl IntoIterator<Item = u16>, release: &Release) {
    for node in nodes {
        cluster.kill(node);
        cluster.boot_on(node, release.clone()).await.unwrap();
        cluster.entered(node).await;
        cluster.settle().await;
    }
}

async fn refusal(cluster: &Cluster) -> String {
    match cluster.plane(1).finalize().await {
        Err(AdminError::Refused(reason)) => reason,
        other => panic!("{other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn the_version_rises_only_once_every_node_is_up_on_the_new_release() {
    let mut cluster = Cluster::start(8).await;
    assert_eq!(cluster.plane(1).finalize().await, Ok(NEWEST));
    restart(&mut cluster, 1..=8, &Release::rehearsal()).await;
    restart(&mut cluster, [7], &Release::own()).await;
    assert!(refusal(&cluster).await.starts_with("nodes 7 do not speak"));

    restart(&mut cluster, [7], &Release::rehearsal()).await;
    cluster.kill(8);
    cluster.until("a verdict", |map| map.state(NodeId(8)) == NodeState::Down).await;
    assert!(refusal(&cluster).await.starts_with("nodes 8 are not up"));
    assert!(cluster.hosts.values().all(|host| host.active_version() == NEWEST));

    cluster.boot_on(8, Release::rehearsal()).await.unwrap();
    cluster.settle().await;
    assert_eq!(cluster.plane(1).finalize().await, Ok(REHEARSAL));
    cluster.create_tables(10..14).await;
    assert!(cluster.hosts.values().all(|host| host.active_version() == REHEARSAL));
}

#[tokio::test(start_paused = true)]
async fn an_older_program_stays_out_with_its_own_disk_an_old_one_or_none() {
    let mut cluster = Cluster::start(8).await;
    sleep(ms(500)).await;
    let old_disk = cluster.disks[&2].image();
    restart(&mut cluster, 1..=8, &Release::rehearsal()).await;
    cluster.plane(1).finalize().await.unwrap();
    sleep(ms(500)).await;

    cluster.kill(2);
    assert!(cluster.boot_on(2, Release::own()).await.unwrap_err().to_string().starts_with(OUTDATED));
    for disk in [Default::default(), old_disk] {
        cluster.disks[&2].restore(disk);
        cluster.boot(2).await;
        assert!(matches!(cluster.exit_of(2).await, Exit::Failed(reason) if reason.starts_with(OUTDATED)));
        assert_eq!(cluster.plane(2).map().version, 0);
        cluster.kill(2);
    }
    cluster.boot_on(2, Release::rehearsal()).await.unwrap();
    cluster.settle().await;
    assert_eq!(cluster.hosts[&2].active_version(), REHEARSAL);
}

#[tokio::test(start_paused = true)]
async fn a_rollback_that_races_with_finalize_either_stops_it_or_is_refused() {
    let mut outcomes = [0, 0];
    for delay in 0..40 {
        let mut cluster = Cluster::start_on(7, 7, delay).await;
        restart(&mut cluster, 1..=7, &Release::rehearsal()).await;
        let plane = cluster.plane(1);
        let finalize = tokio::spawn(async move {
            sleep(ms(delay)).await;
            plane.finalize().await
        });
        sleep(ms(10)).await;
        cluster.kill(7);
        let started = cluster.boot_on(7, Release::own()).await;
        let is_final = finalize.await.unwrap().is_ok();
        outcomes[usize::from(is_final)] += 1;
        if is_final {
            let reason = match started {
                Ok(()) => cluster.exit_of(7).await.to_string(),
                Err(by_its_disk) => by_its_disk.to_string(),
            };
            assert!(reason.starts_with(OUTDATED), "{reason}");
            assert_eq!(cluster.map().releases[&NodeId(7)], Release::rehearsal());
        } else {
            cluster.entered(7).await;
            assert_eq!(cluster.map().active, NEWEST);
        }
    }
    assert!(outcomes.iter().all(|count| *count > 0), "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_release_is_skipped_only_by_a_full_stop() {
    let mut cluster = Cluster::start(7).await;
    restart(&mut cluster, 1..=7, &Release::rehearsal()).await;
    cluster.kill(7);
    cluster.boot_on(7, after_next()).await.unwrap();
    sleep(ms(3000)).await;
    assert!(cluster.plane(7).obstacle().contains("upgrade one release at a time"));
    assert_eq!((cluster.state(7), cluster.map().active), (NodeState::Down, NEWEST));

    (1..=6).for_each(|node| cluster.kill(node));
    for node in 1..=6 {
        cluster.boot_on(node, after_next()).await.unwrap();
    }
    cluster.settle().await;
    assert_eq!((cluster.map().active, cluster.map().finalized()), (REHEARSAL + 1, NEWEST));
    assert!(cluster.hosts.values().all(|host| host.finalized_version() == NEWEST));
    cluster.plane(1).finalize().await.unwrap();
    assert!(cluster.hosts.values().all(|host| host.finalized_version() == REHEARSAL + 1));
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_starts_at_the_newest_version_that_all_its_founders_speak() {
    for (last, expected) in [(Release::rehearsal(), REHEARSAL), (Release::own(), NEWEST)] {
        let mut cluster = Cluster::start(6).await;
        (1..=6).for_each(|node| cluster.kill(node));
        cluster.disks.clear();
        for node in 1..=6 {
            cluster.boot_on(node, if node == 6 { last.clone() } else { Release::rehearsal() }).await.unwrap();
        }
        cluster.settle().await;
        assert_eq!(cluster.map().active, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn no_node_forgets_finalize_in_a_power_cut_right_after_it() {
    let mut cluster = Cluster::start(8).await;
    restart(&mut cluster, 1..=8, &Release::rehearsal()).await;
    cluster.plane(1).pause_balancing(true).await.unwrap();
    cluster.plane(1).finalize().await.unwrap();
    (1..=8).for_each(|node| cluster.kill(node));
    for node in 1..=8 {
        assert!(cluster.boot_on(node, Release::own()).await.unwrap_err().to_string().starts_with(OUTDATED));
    }
}
