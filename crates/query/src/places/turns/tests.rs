//! Analysts on three nodes, whose shuffles share one cluster, on a paused clock.

use std::cell::Cell;

use futures::future::join_all;
use lg_control::LocalCluster;
use lg_mux::MemoryNetwork;
use lg_types::Host;
use lg_types::cluster::NodeState;

use super::*;

const ENDLESS: f64 = f64::INFINITY;
const STEP: Duration = Duration::from_millis(500);

struct Cluster {
    network: MemoryNetwork,
    control: LocalCluster,
    /// The first is the keeper, and has no analyst.
    nodes: Vec<Arc<Places>>,
    began: Instant,
    running: Cell<u32>,
    most_running: Cell<u32>,
}

impl Cluster {
    async fn start() -> Cluster {
        let (network, control) = (MemoryNetwork::new(1), LocalCluster::default());
        let join = |node| Places::start(network.start(node), control.join(&Host::real(node)));
        let mut nodes = Vec::from_iter([1, 2, 3].map(NodeId).map(join));
        nodes.sort_by_key(|own| Some(own.net.id()) != keeper(&control.map()));
        sleep(PATIENCE).await;
        Cluster { network, control, nodes, began: Instant::now(), running: 0.into(), most_running: 0.into() }
    }

    /// Alone it would take `seconds`. Returns the second in which it started.
    async fn shuffle(&self, role: Oid, mut seconds: f64) -> u64 {
        let gateway = &self.nodes[1 + role as usize % 2];
        let _turn = gateway.take_turn(role, false, TakeTurn::SINCE).await.unwrap();
        let started = self.began.elapsed().as_secs();
        self.running.update(|count| count + 1);
        self.most_running.update(|most| most.max(self.running.get()));
        while seconds > 0.0 {
            sleep(STEP).await;
            seconds -= STEP.as_secs_f64() / f64::from(self.running.get());
        }
        self.running.update(|count| count - 1);
        started
    }

    /// When each of three quick shuffles starts, one after another, behind these.
    async fn starts_behind(&self, others: &[(Oid, f64)], role: Oid) -> [u64; 3] {
        let others = join_all(others.iter().map(|&(role, seconds)| self.shuffle(role, seconds)));
        let own = async {
            sleep(2 * STEP).await;
            [self.shuffle(role, 0.01).await, self.shuffle(role, 0.01).await, self.shuffle(role, 0.01).await]
        };
        tokio::join!(own, timeout(100 * PATIENCE, others)).0
    }
}

#[tokio::test(start_paused = true)]
async fn few_run_at_once_however_slow_and_of_however_many_roles() {
    for (roles, seconds, at_once) in [(1, 9.0, 2), (32, 5.0, 4), (1, 60.0, 4), (32, 60.0, 7)] {
        let cluster = Cluster::start().await;
        let analyst = async |nth: Oid| {
            [cluster.shuffle(nth % roles, seconds).await, cluster.shuffle(nth % roles, seconds).await]
        };
        let starts = join_all((0..32).map(analyst)).await;
        assert!(cluster.most_running.get() <= at_once, "{roles} {seconds}: {}", cluster.most_running.get());
        // Nobody has a second turn before all have had one, and the cluster is never idle.
        assert!(starts.iter().map(|own| own[0]).max() <= starts.iter().map(|own| own[1]).min());
        assert!(cluster.began.elapsed().as_secs_f64() < 64.0 * seconds / 0.9);
    }
}

#[tokio::test(start_paused = true)]
async fn endless_shuffles_hold_others_up_only_at_first() {
    assert_eq!(Cluster::start().await.starts_behind(&[(1, ENDLESS); 2], 1).await, [30, 30, 31]);
    assert_eq!(Cluster::start().await.starts_behind(&[(1, ENDLESS); 32], 2).await, [1, 1, 2]);
    let of_four_roles = [1, 2, 3, 4].map(|role| (role, ENDLESS));
    assert_eq!(Cluster::start().await.starts_behind(&of_four_roles, 5).await, [30, 30, 31]);
}

#[tokio::test(start_paused = true)]
async fn a_role_does_not_wait_for_the_whole_lines_of_others() {
    let crowds = [[(1, 5.0); 16], [(2, 5.0); 16]].concat();
    assert!(Cluster::start().await.starts_behind(&crowds, 3).await[0] <= 21);
}

#[tokio::test(start_paused = true)]
async fn the_next_keeper_learns_who_runs_and_who_came_first() {
    let cluster = Cluster::start().await;
    let analyst = async |nth| {
        sleep(STEP * nth).await;
        cluster.shuffle(1, 10.0).await
    };
    let fault = async {
        sleep(10 * STEP).await;
        cluster.network.crash(cluster.nodes[0].net.id());
        sleep(20 * STEP).await;
        cluster.control.set_state(cluster.nodes[0].net.id(), NodeState::Down);
    };
    let (starts, ()) = tokio::join!(join_all((0..8).map(analyst)), fault);
    assert!(starts.is_sorted() && cluster.most_running.get() == 2, "{starts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_shuffle_does_without_a_keeper_that_is_up_but_out_of_reach() {
    let cluster = Cluster::start().await;
    cluster.network.crash(cluster.nodes[0].net.id());
    assert!((30..35).contains(&cluster.shuffle(1, 1.0).await));
}
