//! Counts a role's connections, its running queries, or its large shuffles, across the cluster (journal/fair-shares.md).
//!
//! One live node keeps each role's count, which is of the streams that are open to it. So a place is free again however
//! its holder ends. When the keeper changes, each holder tells the next, which takes it in whatever the limit.

mod line;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lg_catalog::Oid;
use lg_mux::{Lane, Net, Open, Receiver, Sender};
use lg_types::cluster::{ClusterMap, Control};
use lg_types::release::Version;
use lg_types::{HashMap, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::turns::{Lines, TakeTurn};
use crate::site::{decode, encode};

const ASK_AGAIN: Duration = Duration::from_millis(100);
/// A node that may just have become the keeper leaves the holders this long to tell it of their places.
const HOLDERS_FIRST: Duration = Duration::from_millis(500);
/// A client may close a connection and open the next at once, and the keeper hear of the two in either order.
const LEAVING_TIME: Duration = Duration::from_millis(200);
/// A shuffle may run for hours, so it counts for no longer than this.
const SHUFFLE_TERM: Duration = Duration::from_secs(30);
/// Its line only spares the cluster, so it does without once it has failed to reach a keeper this often.
const SHUFFLE_TRIES: usize = 50;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Counted {
    /// One past the limit is refused.
    Connections(Oid),
    /// One past the limit waits.
    Queries(Oid),
    /// The same, but a place lapses. Only version 6 has these, in place of [`Places::take_turn`].
    Shuffles { role: Oid, are_short: bool },
}

impl Counted {
    pub const SINCE: Version = 6;
}

/// Since version 6. The answer says whether the place was given.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Take {
    counted: Counted,
    limit: u32,
}

impl Open for Take {
    const METHOD: u16 = 0x621;
}

/// Counts until it is dropped.
pub struct Place {
    _leave: DropGuard,
}

pub struct Places {
    net: Net,
    control: Arc<dyn Control>,
    /// The transport's, so that only its thread takes the lock.
    runtime: tokio::runtime::Handle,
    counts: Mutex<(HashMap<Counted, Count>, u64)>,
    lines: Mutex<Lines>,
    /// The live nodes, and since when this one has known them so.
    live: Mutex<(Vec<NodeId>, Instant)>,
}

#[derive(Default)]
struct Count {
    holders: BTreeSet<u64>,
    /// By arrival, each with its limit.
    line: BTreeMap<u64, (u32, oneshot::Sender<()>)>,
}

fn live_nodes(map: &ClusterMap) -> impl Iterator<Item = NodeId> {
    map.nodes.values().filter(|node| node.state.is_live()).map(|node| node.id)
}

fn keeper(map: &ClusterMap, counted: Counted) -> Option<NodeId> {
    let (Counted::Connections(role) | Counted::Queries(role) | Counted::Shuffles { role, .. }) = counted;
    keeper_of(map, role)
}

fn keeper_of(map: &ClusterMap, role: Oid) -> Option<NodeId> {
    // Rendezvous hashing, by a rule that every release can repeat.
    live_nodes(map)
        .max_by_key(|node| (u64::from(role) << 16 | u64::from(node.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

impl Places {
    pub(crate) fn start(net: Net, control: Arc<dyn Control>) -> Arc<Places> {
        let runtime = tokio::runtime::Handle::current();
        let (mut maps, live) = (control.watch(), Mutex::new((Vec::new(), Instant::now())));
        let (counts, lines) = Default::default();
        let places = Arc::new(Places { net, control, runtime, counts, lines, live });
        let weak = Arc::downgrade(&places);
        tokio::spawn(async move {
            while weak.upgrade().map(|own| own.settled_at()).is_some() && maps.changed().await.is_ok() {}
        });
        let own = places.clone();
        places.net.accept(move |from, take: Take, answer, stream| {
            own.runtime.spawn(own.clone().keep(from, take, answer, stream));
        });
        let own = places.clone();
        places.net.accept(move |from, take: TakeTurn, answer, stream| {
            own.runtime.spawn(own.clone().keep_turn(from, take, answer, stream));
        });
        places
    }

    /// `None` if `limit` connections have one already, or a shuffle is to do without. Dropping the future leaves the line.
    pub async fn take(self: &Arc<Self>, counted: Counted, limit: u32) -> Option<Place> {
        let (place, given) = self.spawn(|tell| self.clone().hold(Take { counted, limit }, tell));
        given.await.ok().map(|()| place)
    }

    /// For what was there before its limit.
    pub fn take_anyway(self: &Arc<Self>, counted: Counted) -> Place {
        self.spawn(|tell| self.clone().hold(Take { counted, limit: u32::MAX }, tell)).0
    }

    /// Runs `hold` until the place is dropped. It tells when the place is given.
    fn spawn<F>(&self, hold: impl FnOnce(oneshot::Sender<()>) -> F) -> (Place, oneshot::Receiver<()>)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let ((tell, given), left) = (oneshot::channel(), CancellationToken::new());
        self.runtime.spawn(left.clone().run_until_cancelled_owned(hold(tell)));
        (Place { _leave: left.drop_guard() }, given)
    }

    async fn hold(self: Arc<Self>, mut take: Take, tell: oneshot::Sender<()>) {
        let (mut maps, mut tell, counted) = (self.control.watch(), Some(tell), take.counted);
        let is_shuffle = matches!(counted, Counted::Shuffles { .. });
        for tries in 0.. {
            if is_shuffle && (tell.is_none() || tries == SHUFFLE_TRIES) {
                return;
            }
            let node = keeper(&self.control.map(), counted).unwrap_or(self.net.id());
            let (_stream, mut answers) = self.net.open(node, Lane::Commit, &take);
            let is_refused = async {
                while let Ok(Some(answer)) = answers.recv().await {
                    if decode(&answer) == Ok(false) {
                        return true;
                    }
                    tell.take().map(|tell| tell.send(()));
                    take.limit = u32::MAX;
                }
                sleep(ASK_AGAIN).await;
                false
            };
            let is_moved = async {
                maps.wait_for(|map| keeper(map, counted).is_some_and(|now| now != node)).await.is_ok()
            };
            tokio::select! {
                is_refused = is_refused => if is_refused { return },
                true = is_moved => {}
            }
        }
    }

    /// When the holders will have found their keepers again.
    fn settled_at(&self) -> Instant {
        let (now, mut known) = (Vec::from_iter(live_nodes(&self.control.map())), self.live.lock());
        if known.0 != now {
            *known = (now, Instant::now());
        }
        known.1 + HOLDERS_FIRST
    }

    /// The asker's map may be ahead of this node's.
    async fn await_holders(&self, counted: Counted) {
        let mut maps = self.control.watch();
        drop(maps.wait_for(|map| keeper(map, counted).is_none_or(|own| own == self.net.id())).await);
        sleep_until(self.settled_at()).await;
    }

    async fn keep(self: Arc<Self>, from: NodeId, take: Take, mut answer: Sender, mut stream: Receiver) {
        if take.limit != u32::MAX && !matches!(take.counted, Counted::Shuffles { .. }) {
            tokio::select! {
                () = self.await_holders(take.counted) => {}
                _ = stream.recv() => return answer.finish(),
            }
        }
        let (given, turn) = oneshot::channel();
        let id = self.change(take.counted, |count, id| drop(count.line.insert(id, (take.limit, given))));
        let serve = async {
            let is_given = match take.counted {
                Counted::Connections(_) => tokio::time::timeout(LEAVING_TIME, turn).await.is_ok(),
                Counted::Queries(_) | Counted::Shuffles { .. } => turn.await.is_ok(),
            };
            if answer.send(encode(&is_given)).await.is_ok() && is_given {
                // The map shows a paused node as down long before its connection breaks.
                let mut maps = self.control.watch();
                let is_down = maps.wait_for(|map| !map.state(from).is_live());
                match take.counted {
                    Counted::Shuffles { .. } => drop(tokio::time::timeout(SHUFFLE_TERM, is_down).await),
                    _ => drop(is_down.await),
                }
            }
        };
        tokio::select! {
            () = serve => {}
            _ = stream.recv() => {}
        }
        self.change(take.counted, |count, _| {
            count.holders.remove(&id);
            count.line.remove(&id);
        });
        answer.finish();
    }

    /// `change` gets a new number, which is also returned.
    fn change(&self, counted: Counted, change: impl FnOnce(&mut Count, u64)) -> u64 {
        let (counts, id) = &mut *self.counts.lock();
        *id += 1;
        let count = counts.entry(counted).or_default();
        change(count, *id);
        while let held = count.holders.len()
            && let Some((id, (_, given))) =
                count.line.extract_if(.., |_, (limit, _)| held < *limit as usize).next()
        {
            count.holders.insert(id);
            let _ = given.send(());
        }
        if count.holders.is_empty() && count.line.is_empty() {
            counts.remove(&counted);
        }
        *id
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use lg_control::LocalCluster;
    use lg_mux::MemoryNetwork;
    use lg_types::Host;

    use super::*;

    const LINE: Counted = Counted::Shuffles { role: 7, are_short: false };

    /// Three nodes, of which the last keeps no count.
    fn start() -> (MemoryNetwork, LocalCluster, Vec<Arc<Places>>) {
        let (network, cluster) = (MemoryNetwork::new(1), LocalCluster::default());
        let join = |node| Places::start(network.start(node), cluster.join(&Host::real(node)));
        let mut all = Vec::from_iter([1, 2, 3].map(NodeId).map(join));
        all.sort_by_key(|own| Some(own.net.id()) != keeper(&cluster.map(), LINE));
        (network, cluster, all)
    }

    #[tokio::test(start_paused = true)]
    async fn shuffles_start_as_earlier_ones_end_or_have_had_their_term() {
        for (lasts, starts) in [(10, [0, 0, 10, 10, 20]), (3600, [0, 0, 30, 30, 60])] {
            let ((_network, _cluster, all), began) = (start(), Instant::now());
            let run = async |nth: usize| {
                let (_place, waited) = (all[nth % 3].take(LINE, 2).await.unwrap(), began.elapsed());
                sleep(Duration::from_secs(lasts)).await;
                waited.as_secs()
            };
            let mut waits = join_all((0..5).map(run)).await;
            waits.sort();
            assert_eq!(waits, starts);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_keeper_that_restarts_unnoticed_hears_the_holders_first() {
        let ((network, cluster, all), counted) = (start(), Counted::Connections(7));
        let (_held, keeper) = (all[2].take(counted, 1).await.unwrap(), all[0].net.id());
        network.crash(keeper);
        let again = Places::start(network.start(keeper), cluster.join(&Host::real(keeper)));
        assert!(again.take(counted, 1).await.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_shuffle_does_without_a_keeper_that_it_cannot_reach() {
        let (network, _cluster, all) = start();
        network.crash(all[0].net.id());
        let taking = tokio::time::timeout(2 * SHUFFLE_TERM, all[2].take(LINE, 2));
        assert!(taking.await.unwrap().is_none());
    }
}
