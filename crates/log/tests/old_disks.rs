//! Recovery past two losses, where a record may be left on a single store.

mod harness;
#[path = "harness/memory.rs"]
mod memory;

use bytes::Bytes;
use harness::{fence, range_fence};
use lg_log::{Fence, Floor};
use lg_shard::disk::Image;
use lg_types::cluster::NodeState;
use lg_types::{NodeId, Token};
use memory::{Cluster, SECOND, alone, noise};
use tokio::time::{sleep, timeout};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Up,
    Restarted,
    Old,
    Wiped,
    Away,
}

const FATES: [Fate; 5] = [Fate::Up, Fate::Restarted, Fate::Old, Fate::Wiped, Fate::Away];

/// Every way to give so many stores one of `fates` each, whatever the order.
fn mixes(stores: usize, fates: &[Fate]) -> Vec<Vec<Fate>> {
    let with = |first: usize| {
        mixes(stores - 1, &fates[first..]).into_iter().map(move |rest| [&[fates[first]], &rest[..]].concat())
    };
    if stores == 0 { vec![Vec::new()] } else { (0..fates.len()).flat_map(with).collect() }
}

/// Worse outcomes come first.
#[derive(Debug, PartialEq, PartialOrd)]
enum Outcome {
    Lost,
    Stopped,
    Kept,
}

/// Stores 1 to 6 save `payload`, and then all meet their `fates`. What comes after it reaches only `hearer`.
async fn outcome(
    payload: Bytes,
    fences: &[Fence],
    fates: &[Fate],
    hearer: Option<u16>,
    seed: u64,
) -> Outcome {
    let mut cluster = Cluster::start(seed, 8).await;
    let mut owned = cluster.open(1).await;
    sleep(SECOND).await;
    let images = (1..=8).map(|id| cluster.disk(id).image()).collect::<Vec<_>>();
    let others = (2..=8).filter(|&id| Some(id) != hearer).map(NodeId).collect::<Vec<_>>();
    cluster.network.partition(&[NodeId(1)], &[NodeId(7), NodeId(8)]);
    owned.save(payload.clone(), fences).await.unwrap();
    cluster.network.heal();
    cluster.network.partition(&[NodeId(1)], &others);
    // Neither the floor nor the higher token may make the saved record look stale.
    if hearer.is_some() {
        owned.log.append_with_floor("floor".into(), Floor { below: Token(34), except: Vec::new() });
        owned.log.append("next".into(), &[fence(b"k", 34)]);
        sleep(SECOND / 10).await;
    }
    drop(owned);
    for ((id, fate), image) in (1..).zip(fates).zip(images) {
        match fate {
            Fate::Up => {}
            Fate::Restarted => cluster.restart(id, None).await,
            Fate::Old => cluster.restart(id, Some(image)).await,
            Fate::Wiped => cluster.restart(id, Some(Image::default())).await,
            Fate::Away => {
                cluster.network.crash(NodeId(id));
                cluster.map.set_state(id, NodeState::Down);
            }
        }
    }
    cluster.network.heal();
    let successor = (1..).zip(fates).find(|(_, fate)| **fate != Fate::Away).unwrap().0;
    match timeout(SECOND / 4, cluster.recover(successor)).await {
        Ok(recovered) if recovered.get(1) == Some(&payload) => Outcome::Kept,
        Ok(_) => Outcome::Lost,
        Err(_) => Outcome::Stopped,
    }
}

#[test]
fn a_whole_record_fares_no_worse_than_a_coded_one_whatever_becomes_of_the_stores() {
    for (seed, mut fates) in (0..).zip(mixes(6, &FATES)) {
        let mut rng = fastrand::Rng::with_seed(seed);
        rng.shuffle(&mut fates);
        let forgetful = fates.iter().filter(|fate| ![Fate::Up, Fate::Restarted].contains(fate)).count();
        let mut least = match forgetful {
            0..=2 => Outcome::Kept,
            3..=5 => Outcome::Stopped,
            _ => continue,
        };
        // A spare that is away may be the third, which always stops recovery.
        fates.extend([(); 2].map(|()| FATES[rng.usize(..FATES.len() - 1)]));
        // So does a wiped one beside a store that is away: their last runs could all be with the last owner.
        if fates.contains(&Fate::Away)
            && fates.iter().filter(|fate| [Fate::Away, Fate::Wiped].contains(fate)).count() > 2
        {
            least = Outcome::Stopped;
        }
        for hearer in [None, Some(rng.u16(1..=8))] {
            let [whole, coded] = ["small".into(), noise(1, 17_000)]
                .map(|payload| alone(outcome(payload, &[fence(b"k", 33)], &fates, hearer, seed)));
            assert!(whole >= coded && coded >= least, "{whole:?} and {coded:?} for {fates:?}, {hearer:?}");
            // A load's fences, as 0.4.0 sent them. With so many rows, its gap is in a record of its own.
            for rows in [1, 1024_u16] {
                let rows = (0..rows).map(|row| fence(&row.to_be_bytes(), 32));
                let fences = Vec::from_iter(rows.chain([range_fence(b"", b"z", 33)]));
                let load = alone(outcome("small".into(), &fences, &fates, hearer, seed));
                assert!(load >= coded, "{load:?} for {fates:?}, {hearer:?}, with {} fences", fences.len());
            }
        }
    }
}

/// The two stores that still know the higher token are sealed first, and are then slow.
#[tokio::test(start_paused = true)]
async fn four_old_disks_bring_no_stale_write_back_while_all_nodes_are_up() {
    for seed in 0..10 {
        let mut cluster = Cluster::start(seed, 8).await;
        let mut owned = cluster.open(1).await;
        sleep(SECOND).await;
        let images = (1..=4).map(|id| cluster.disk(id).image()).collect::<Vec<_>>();
        owned.save("second".into(), &[fence(b"k", 34)]).await.unwrap();
        cluster.network.crash(NodeId(4));
        owned.save("third".into(), &[]).await.unwrap();
        assert!(owned.save("stale".into(), &[fence(b"k", 33)]).await.is_err());
        sleep(SECOND).await;
        for id in 1..=8 {
            cluster.restart(id, images.get(usize::from(id) - 1).cloned()).await;
        }
        let (network, informed) = (&cluster.network, [5, 6].map(NodeId));
        network.pause(NodeId(2));
        let be_slow = async {
            sleep(SECOND / 10).await;
            informed.iter().for_each(|&node| network.pause(node));
            network.resume(NodeId(2));
            sleep(SECOND / 10).await;
            informed.iter().for_each(|&node| network.resume(node));
        };
        assert_eq!(tokio::join!(cluster.recover(1), be_slow).0, ["first", "second", "third"], "seed {seed}");
    }
}

/// All were sealed, and one dies before it can say whether the record is stale.
#[tokio::test(start_paused = true)]
async fn a_lone_copy_waits_for_no_store_that_has_gone_down() {
    let mut cluster = Cluster::start(1, 8).await;
    let owned = cluster.open(1).await;
    (2..=8).for_each(|id| cluster.network.crash(NodeId(id)));
    owned.log.append("alone".into(), &[fence(b"k", 1)]);
    sleep(SECOND).await;
    for id in 1..=8 {
        cluster.restart(id, None).await;
    }
    cluster.network.pause(NodeId(2));
    let die = async {
        sleep(SECOND / 10).await;
        cluster.network.crash(NodeId(3));
        cluster.network.resume(NodeId(2));
        sleep(SECOND / 10).await;
        cluster.map.set_state(3, NodeState::Down);
    };
    assert_eq!(tokio::join!(timeout(5 * SECOND, cluster.recover(1)), die).0.unwrap(), ["first", "alone"]);
}
