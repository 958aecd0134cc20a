//! Gateways in front of a model cluster, on a paused clock.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lg_types::SqlState;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::*;

const WARMUP: Duration = Duration::from_secs(5);
const MEASURED: Duration = Duration::from_secs(10);

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// First come, first served.
struct Queue {
    each: Duration,
    free_at: Mutex<Instant>,
    trips: AtomicU64,
}

impl Queue {
    fn serving(a_second: u32) -> Arc<Queue> {
        Arc::new(Queue {
            each: Duration::from_secs(1) / a_second,
            free_at: Instant::now().into(),
            trips: 0.into(),
        })
    }

    /// Nothing is answered for this long.
    fn pause(&self, time: Duration) {
        *self.free_at.lock() = Instant::now() + time;
    }

    /// Returns how many have passed before.
    async fn pass(&self) -> u64 {
        let done = {
            let mut free_at = self.free_at.lock();
            *free_at = (*free_at).max(Instant::now()) + self.each;
            *free_at
        };
        sleep_until(done).await;
        self.trips.fetch_add(1, Relaxed)
    }
}

/// One kind of client. Each asks again as soon as it is answered or refused.
#[derive(Clone)]
struct Clients {
    count: usize,
    nodes: usize,
    owners: std::ops::Range<u16>,
    queue: Arc<Queue>,
    /// Owner 0's, in place of that.
    ill_queue: Option<Arc<Queue>>,
    /// Probes meet these too. Nearly all trips take the jitter, whatever the load.
    distance: Duration,
    jitter: Duration,
    /// A wait for a key or a disk, which probes do not meet.
    blocked: Duration,
}

struct Asking<'a>(&'a Clients, NodeId);

impl Request for Asking<'_> {
    fn nodes(&self) -> usize {
        self.0.nodes
    }

    fn owner(&self) -> NodeId {
        self.1
    }

    fn probe(&self) -> Probe {
        let (clients, owner) = (Arc::new(self.0.clone()), self.1);
        let send = move || -> BoxFuture<'static, ()> {
            let clients = clients.clone();
            Box::pin(async move { clients.travel(owner).await })
        };
        Probe { owner: self.1, send: Box::new(send) }
    }
}

#[derive(Debug)]
struct Seen {
    a_second: usize,
    p99: Duration,
    slowest: Duration,
    /// From the start.
    refused: usize,
    slowest_refusal: Duration,
    /// Of a request that needs no place.
    renewal_p99: Duration,
}

fn gateways(count: usize) -> Vec<Arc<Admission>> {
    (0..count).map(|_| Arc::default()).collect()
}

fn p99(mut times: Vec<Duration>) -> Duration {
    times.sort();
    times[times.len() * 99 / 100]
}

impl Clients {
    fn new(count: usize, a_second: u32) -> Clients {
        let queue = Queue::serving(a_second);
        let (ill_queue, jitter, blocked) = Default::default();
        Clients { count, nodes: 8, owners: 0..8, queue, ill_queue, distance: ms(1), jitter, blocked }
    }

    async fn travel(&self, owner: NodeId) {
        let trips = self.ill_queue.as_ref().filter(|_| owner.0 == 0).unwrap_or(&self.queue).pass().await;
        sleep(self.distance + self.jitter * u32::from(!trips.is_multiple_of(64))).await;
    }

    async fn run(&self, gateways: &[Arc<Admission>]) -> Seen {
        let since = Instant::now() + WARMUP;
        let client = |number: usize| {
            let (clients, gateway) = (self.clone(), gateways[number % gateways.len()].clone());
            tokio::spawn(async move {
                let (mut rng, mut ends) = (fastrand::Rng::with_seed(number as u64), Vec::new());
                while let (asked, true) = (Instant::now(), since.elapsed() < MEASURED) {
                    let owner = NodeId(rng.u16(clients.owners.clone()));
                    let place = gateway.admit(Asking(&clients, owner)).await;
                    match &place {
                        Ok(_) => {
                            sleep_until(
                                clients.travel(owner).map(|()| Instant::now()).await + clients.blocked,
                            )
                            .await
                        }
                        Err(error) => assert_eq!(error.state, SqlState::INSUFFICIENT_RESOURCES),
                    }
                    ends.push((asked, Instant::now(), place.is_ok()));
                }
                ends
            })
        };
        let renew = async {
            sleep_until(since).await;
            let mut times = Vec::new();
            while let (asked, true) = (Instant::now(), since.elapsed() < MEASURED) {
                self.travel(NodeId(self.owners.start)).await;
                times.push(asked.elapsed());
                sleep(ms(20)).await;
            }
            p99(times)
        };
        let (ends, renewal_p99) = tokio::join!(join_all((0..self.count).map(client)), renew);
        let (done, refused): (Vec<_>, Vec<_>) =
            ends.into_iter().flat_map(Result::unwrap).partition(|end| end.2);
        let took = |&(asked, ended, _): &(Instant, Instant, bool)| ended - asked;
        let is_measured = |end: &&(_, Instant, _)| (since..since + MEASURED).contains(&end.1);
        let times: Vec<_> = done.iter().filter(is_measured).map(took).collect();
        let seen = Seen {
            a_second: times.len() / MEASURED.as_secs() as usize,
            slowest: *times.iter().max().unwrap(),
            p99: p99(times),
            refused: refused.len(),
            slowest_refusal: refused.iter().filter(is_measured).map(took).max().unwrap_or_default(),
            renewal_p99,
        };
        // Shown if a test fails.
        println!("{seen:?}");
        seen
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_network_stays_full_and_quick_and_the_excess_is_refused() {
    for (nodes, count, peak) in [(8, 2400, 8000), (50, 12_000, 30_000)] {
        let clients = Clients { nodes, owners: 0..nodes as u16, ..Clients::new(count, peak) };
        let seen = clients.run(&gateways(nodes)).await;
        assert!(seen.a_second > peak as usize * 9 / 10 && seen.refused > 0);
        assert!(seen.p99 < ms(100) && seen.renewal_p99 < ms(50) && seen.slowest_refusal < ms(2000));
    }
}

#[tokio::test(start_paused = true)]
async fn far_past_the_peak_queues_are_shorter_and_refusals_take_under_a_second() {
    let seen = Clients::new(4096, 14_000).run(&gateways(8)).await;
    assert!(seen.a_second > 14_000 * 9 / 10 && seen.p99 < ms(50) && seen.renewal_p99 < ms(25));
    assert!(seen.slowest_refusal < ms(1000));
}

#[tokio::test(start_paused = true)]
async fn a_crowd_too_large_to_tell_promptly_is_refused_sparingly() {
    let seen = Clients::new(4000, 4000).run(&gateways(1)).await;
    assert!((1..4000 * (WARMUP + MEASURED).as_secs() as usize / 3).contains(&seen.refused));
}

#[tokio::test(start_paused = true)]
async fn shorter_queues_are_given_up_if_they_cost_the_speed() {
    let seen = Clients { jitter: ms(16), ..Clients::new(4096, 14_000) }.run(&gateways(8)).await;
    assert!(seen.a_second > 14_000 * 3 / 4);
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_stalls_half_the_time_keeps_no_pool_from_the_others() {
    let (ill, gateways) = (Queue::serving(1000), gateways(8));
    let pool = Clients { ill_queue: Some(ill.clone()), distance: ms(10), ..Clients::new(2048, 40_000) };
    let stalls = async {
        loop {
            sleep(ms(100)).await;
            let mut free_at = ill.free_at.lock();
            *free_at = (*free_at).max(Instant::now()) + ms(50);
        }
    };
    // The first run begins with a queue of seconds at that owner.
    let seen = tokio::select! {
        seen = pool.run(&gateways).then(|_| pool.run(&gateways)) => seen,
        never = stalls => never,
    };
    assert!(seen.a_second > 40_000 * 9 / 10 && seen.p99 < ms(200) && seen.slowest_refusal < ms(1000));
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_waits_only_a_little_is_not_refused() {
    let seen = Clients::new(3000, 40_000).run(&gateways(8)).await;
    assert!(seen.a_second > 36_000 && seen.refused == 0);
}

#[tokio::test(start_paused = true)]
async fn a_small_pool_on_a_slow_machine_is_never_refused() {
    let seen = Clients::new(refusals::SMALL_POOL, 300).run(&gateways(1)).await;
    assert!(seen.a_second > 250 && seen.refused == 0);
}

#[tokio::test(start_paused = true)]
async fn a_large_pool_at_one_quick_owner_is_never_refused() {
    let clients = Clients { owners: 0..1, blocked: ms(10), ..Clients::new(1024, 1_000_000) };
    assert_eq!(clients.run(&gateways(1)).await.refused, 0);
}

#[tokio::test(start_paused = true)]
async fn neither_refusals_nor_long_waits_leave_a_place_taken() {
    let (overload, blocked) = (Clients::new(2000, 4000), ms(1500));
    for (clients, refuses) in
        [(overload, true), (Clients { blocked, ..Clients::new(10_000, 100_000) }, false)]
    {
        let gateways = gateways(1);
        assert_eq!(clients.run(&gateways).await.refused > 0, refuses);
        for line in gateways[0].owners.iter().chain([&gateways[0].all]).filter_map(OnceLock::get) {
            assert_eq!(line.occupancy(), (0, 0));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_owner_of_many_stays_quick_and_holds_up_no_other() {
    let slow = Clients { nodes: 50, owners: 0..1, ..Clients::new(1500, 4000) };
    let others = Clients { nodes: 50, owners: 1..50, distance: ms(10), ..Clients::new(100, 1_000_000) };
    let gateways = gateways(50);
    let (slow, others) = tokio::join!(slow.run(&gateways), others.run(&gateways));
    assert!(slow.a_second > 3200 && slow.renewal_p99 < ms(100));
    assert!(others.p99 < ms(20) && others.refused == 0);
}

#[tokio::test(start_paused = true)]
async fn a_slow_owner_has_under_128_requests_of_a_gateway_in_its_queue_and_holds_up_no_other() {
    let (slow, gateways) = (Clients { owners: 0..1, ..Clients::new(1024, 640) }, gateways(1));
    let other = Clients { owners: 1..2, ..Clients::new(1, 1_000_000) };
    let (slow, other) = tokio::join!(slow.run(&gateways), other.run(&gateways));
    assert!(slow.a_second > 640 * 9 / 10 && slow.renewal_p99 < ms(128 * 1000 / 640));
    // Two ticks of the timer are its own way there and back.
    assert!(other.refused == 0 && other.p99 <= ms(2));
}

#[tokio::test(start_paused = true)]
async fn clients_that_leave_when_refused_are_refused_only_down_to_a_pool_that_fits() {
    let (admission, clients) = (Admission::default(), Clients::new(2024, 4000));
    let began = Instant::now();
    let stays = async |_| {
        while began.elapsed() < MEASURED {
            let Ok(_place) = admission.admit(Asking(&clients, NodeId(1))).await else { return false };
            clients.travel(NodeId(1)).await;
        }
        true
    };
    let left = join_all((0..clients.count).map(stays)).await.into_iter().filter(|&stays| stays).count();
    assert!((refusals::SMALL_POOL..1024).contains(&left), "{left} are left");
}

#[tokio::test(start_paused = true)]
async fn waiting_for_a_key_or_a_disk_is_no_overload() {
    for blocked in [200, 4000] {
        let seen = Clients { blocked: ms(blocked), ..Clients::new(10_000, 100_000) }.run(&gateways(1)).await;
        assert!(seen.refused == 0 && seen.p99 < ms(blocked + blocked / 10 + 50));
    }
}

#[tokio::test(start_paused = true)]
async fn waiting_for_an_owner_that_is_away_is_no_overload() {
    let (away, gateways) =
        (Clients { owners: 0..1, distance: ms(5), ..Clients::new(1000, 100_000) }, gateways(1));
    let others = Clients { owners: 1..8, distance: ms(5), ..Clients::new(50, 100_000) };
    let pause = async {
        sleep(WARMUP).await;
        away.queue.pause(ms(5000));
    };
    let (away, others, ()) = tokio::join!(away.run(&gateways), others.run(&gateways), pause);
    assert!(away.refused == 0 && others.refused == 0 && others.p99 < ms(20) && others.slowest < ms(200));
}

#[tokio::test(start_paused = true)]
async fn a_path_that_grows_longer_is_learnt() {
    let gateways = gateways(1);
    Clients { distance: ms(5), ..Clients::new(100, 1_000_000) }.run(&gateways).await;
    let far = Clients { distance: ms(120), ..Clients::new(100, 1_000_000) };
    far.run(&gateways).await;
    assert!(far.run(&gateways).await.a_second > 100 * 1000 / 122 * 9 / 10);
}

#[tokio::test(start_paused = true)]
async fn distance_is_not_taken_for_a_queue() {
    for (count, distance) in [(400, 30), (1000, 80)] {
        let seen =
            Clients { distance: ms(distance), ..Clients::new(count, 1_000_000) }.run(&gateways(1)).await;
        assert!(seen.a_second > count * 1000 / (distance as usize + 1) * 9 / 10 && seen.refused == 0);
    }
}
