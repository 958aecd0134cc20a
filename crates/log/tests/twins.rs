//! Stores that are started a second time, on an empty disk or a copy, while their first runs stay with a deposed owner.

mod harness;
#[path = "harness/memory.rs"]
mod memory;

use lg_shard::disk::Image;
use lg_types::NodeId;
use lg_types::cluster::NodeState;
use memory::{Cluster, SECOND, alone};
use tokio::time::{sleep, timeout};

/// Of a store that the old owner still reaches.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Twin {
    None,
    Empty,
    Copy,
}

/// Returns whether a successor opened.
async fn depose(size: u16, twins: &[Twin]) -> bool {
    let mut cluster = Cluster::start(size.into(), size).await;
    let mut old = cluster.open(1).await;
    sleep(SECOND).await;
    old.confirm().await.unwrap();
    let far = Vec::from_iter(twins.len() as u16 + 2..=size);
    let ids = |ids: &[u16]| Vec::from_iter(ids.iter().copied().map(NodeId));
    let mut first_runs = Vec::new();
    for (id, twin) in (1..).zip([&[Twin::None], twins].concat()) {
        match twin {
            Twin::None => {
                cluster.network.partition(&[NodeId(id)], &ids(&far));
                cluster.map.set_state(id, NodeState::Down);
            }
            Twin::Empty => first_runs.push(cluster.start_twin(id, Image::default(), &far).await),
            Twin::Copy => first_runs.push(cluster.start_twin(id, cluster.disk(id).image(), &far).await),
        }
    }
    if timeout(3 * SECOND, cluster.open(size)).await.is_err() {
        return false;
    }
    assert_ne!(timeout(SECOND, old.confirm()).await, Ok(Ok(())), "{twins:?} of {size}");
    true
}

#[test]
fn no_two_twins_let_a_deposed_owner_confirm() {
    let mut opened = 0;
    for (size, near) in (7..=9).flat_map(|size| (1..=4).map(move |near| (size, near))) {
        for digits in 0..3_usize.pow(near) {
            let kind = |place| [Twin::None, Twin::Empty, Twin::Copy][digits / 3_usize.pow(place) % 3];
            let twins = Vec::from_iter((0..near).map(kind));
            if twins.iter().filter(|twin| **twin != Twin::None).count() <= 2 {
                opened += usize::from(alone(depose(size, &twins)));
            }
        }
    }
    assert!(opened >= 20, "{opened}");
}
