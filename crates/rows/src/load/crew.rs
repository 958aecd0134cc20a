//! Spreads a load's work over the cluster. A task reads and writes only segments, so any node can do it, or do it again.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use lg_mux::{Call, Lane};
use lg_types::cluster::{ClusterMap, NodeState};
use lg_types::{NodeId, Result, SqlState, error};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::Storage;

/// One fewer than the upkeep threads, so that flushes always have one.
pub(crate) const TASKS_A_NODE: usize = 3;
/// Those of them that may use one place outside the cluster.
pub const OUTSIDE_TASKS_A_NODE: usize = TASKS_A_NODE - 1;
/// Such a place can hang. A task that takes this long is waiting for it, and so needs no thread.
const LONGEST_OUTSIDE_TURN: Duration = Duration::from_secs(1);

/// Together, time for a node to restart, or for control to give its tablets to others.
const MAX_TRIES: u32 = 16;
const PAUSE: Duration = Duration::from_millis(250);

/// About a segment's worth of work.
pub trait Task: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: u16;
    type Output: Serialize + DeserializeOwned + Send + 'static;

    fn run(self, storage: &Arc<Storage>) -> impl Future<Output = Result<Self::Output>> + Send;
}

/// A task as its sender sees it. One that needs more than storage is run by what [`Storage::serve_outside`] was given.
pub trait Errand: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: u16;
    type Output: Serialize + DeserializeOwned + Send + 'static;
}

impl<T: Task> Errand for T {
    const METHOD: u16 = <T as Task>::METHOD;
    type Output = <T as Task>::Output;
}

#[derive(Serialize, Deserialize)]
struct Assign<T>(T);

impl<T: Errand> Call for Assign<T> {
    const METHOD: u16 = T::METHOD;
    type Reply = Result<T::Output>;
}

impl Storage {
    /// Has this node take such tasks from any other.
    pub fn serve<T: Task>(self: &Arc<Self>) {
        self.take_errands(|_| None, |task: T, storage| async move { task.run(&storage).await });
    }

    /// The same for tasks that use a `place` outside the cluster.
    pub fn serve_outside<T: Errand, F: Future<Output = Result<T::Output>> + Send + 'static>(
        self: &Arc<Self>,
        place: fn(&T) -> String,
        run: impl Fn(T, Arc<Storage>) -> F + Send + Sync + 'static,
    ) {
        self.take_errands(move |task| Some(place(task)), run);
    }

    fn take_errands<T: Errand, F: Future<Output = Result<T::Output>> + Send + 'static>(
        self: &Arc<Self>,
        place: impl Fn(&T) -> Option<String> + Send + Sync + 'static,
        run: impl Fn(T, Arc<Storage>) -> F + Send + Sync + 'static,
    ) {
        let storage = Arc::downgrade(self);
        self.loads.net.serve(move |_, Assign(task): Assign<T>, responder| {
            let Some(storage) = storage.upgrade() else { return };
            let outside = place(&task).map(|place| storage.turns_at(place));
            let work = run(task, storage.clone());
            storage.host.clone().spawn_upkeep(async move {
                let outside = OptionFuture::from(outside.map(Semaphore::acquire_owned)).await;
                let (turn, mut work) = (storage.loads.turns.acquire().await, pin!(work));
                if !responder.is_connected() {
                    return;
                } else if outside.is_some() {
                    match timeout(LONGEST_OUTSIDE_TURN, &mut work).await {
                        Ok(outcome) => return responder.reply(&outcome),
                        Err(_) => drop(turn),
                    }
                }
                responder.reply(&work.await);
            });
        });
    }

    fn turns_at(&self, place: String) -> Arc<Semaphore> {
        let mut all = self.loads.outside_turns.lock();
        all.retain(|_, turns| turns.strong_count() > 0);
        let turns = all.get(&place).and_then(Weak::upgrade);
        let turns = turns.unwrap_or_else(|| Arc::new(Semaphore::new(OUTSIDE_TASKS_A_NODE)));
        all.insert(place, Arc::downgrade(&turns));
        turns
    }
}

pub struct Crew {
    storage: Arc<Storage>,
    size: usize,
    places: Semaphore,
    /// How many tasks each node has, or has failed.
    burdens: Mutex<BTreeMap<NodeId, usize>>,
}

impl Crew {
    pub fn new(storage: Arc<Storage>) -> Crew {
        let size = storage.config.load_tasks * storage.control.map().nodes.len().max(1);
        Crew { storage, size, places: Semaphore::new(size), burdens: Mutex::default() }
    }

    /// Tries once, on the node that has the least to do.
    pub async fn assign<T: Task>(&self, task: T) -> Result<T::Output> {
        self.assign_to(None, task).await
    }

    /// The same, but on the `preferred` node if that is up.
    pub async fn assign_to<T: Errand>(&self, preferred: Option<NodeId>, task: T) -> Result<T::Output> {
        let (_place, Storage { host, control, loads, .. }) = (self.places.acquire().await, &*self.storage);
        let (node, boot) = {
            let (map, mut burdens) = (control.map(), self.burdens.lock());
            let up = map.nodes.values().filter(|node| node.state == NodeState::Up);
            let best = up.min_by_key(|node| {
                (Some(node.id) != preferred, burdens.get(&node.id).copied().unwrap_or(0), host.random())
            });
            let (node, boot) = best.map_or((host.node, host.boot), |node| (node.id, node.boot));
            *burdens.entry(node).or_default() += 1;
            (node, boot)
        };
        let has_gone = |map: &Arc<ClusterMap>| {
            map.nodes.get(&node).is_none_or(|now| !now.state.is_live() || now.boot != boot)
        };
        let mut maps = control.watch();
        let reply = tokio::select! {
            biased;
            reply = loads.net.call(node, Lane::Background, &Assign(task)) => reply.ok(),
            // A paused node never answers, and its connection stays up.
            _ = async { drop(maps.wait_for(has_gone).await) } => None,
        };
        let output =
            reply.ok_or_else(|| error!(SYSTEM_ERROR, "node {node} did not finish its part of a load"))??;
        *self.burdens.lock().entry(node).or_default() -= 1;
        Ok(output)
    }

    /// Runs as many of `all` at a time as keep the nodes busy. The results come in any order.
    pub async fn each<T, F: Future<Output = Result<T>>>(&self, all: Vec<F>) -> Result<Vec<T>> {
        stream::iter(all).buffer_unordered(self.size).try_collect().await
    }
}

/// Repeats work that fails for want of a node.
pub async fn persist<T, F: Future<Output = Result<T>>>(mut attempt: impl FnMut() -> F) -> Result<T> {
    for tries in 1..MAX_TRIES {
        match attempt().await {
            Err(error)
                if matches!(error.state, SqlState::SYSTEM_ERROR | SqlState::INSUFFICIENT_RESOURCES) => {}
            outcome => return outcome,
        }
        tokio::time::sleep(PAUSE * tries).await;
    }
    attempt().await
}
