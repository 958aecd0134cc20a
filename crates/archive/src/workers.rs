//! Shares copying among the nodes, at a pace that leaves each its disk and its link.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use lg_rows::load::{Errand, Meter, OUTSIDE_TASKS_A_NODE};
use lg_rows::{Crew, Phase, Storage, Task};
use lg_txn::Gateway;
use lg_types::cluster::{Control, NodeState};
use lg_types::{NodeId, Pacer, Result, SqlState, error};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::{Archive, Location, changes, check, copy_in, copy_out};

/// How long a node keeps its connections to an archive, and the keys to it.
const KEPT_OPEN: Duration = Duration::from_secs(30);

pub fn serve(storage: &Arc<Storage>, gateway: Arc<Gateway>) {
    serve_task(storage, |task: &copy_out::PutFile| task.way.location.to_string());
    serve_task(storage, |task: &copy_out::PutUnflushed| task.way.location.to_string());
    serve_task(storage, |task: &copy_in::GetSegment| task.way.location.to_string());
    serve_task(storage, |task: &changes::SortChanges| task.way.location.to_string());
    serve_task(storage, |task: &check::CheckFiles| task.way.location.to_string());
    storage.serve_outside(
        |task: &changes::PutChanges| task.way.location.to_string(),
        move |task, storage| task.run(storage, gateway.clone()),
    );
}

fn serve_task<T: Task>(storage: &Arc<Storage>, place: fn(&T) -> String) {
    storage.serve_outside(place, |task, storage| async move { task.run(&storage).await });
}

/// As the node that leads a backup or restore sees it.
pub struct Cluster {
    pub gateway: Arc<Gateway>,
    pub storage: Arc<Storage>,
    pub control: Arc<dyn Control>,
}

/// A backup or a restore.
#[derive(Clone, Serialize, Deserialize)]
pub struct Job {
    /// For `leasegrid.loads`.
    pub name: String,
    pub way: Way,
    /// For each node.
    pub mib_a_second: NonZeroU32,
}

/// How a task finds its archive.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Way {
    pub location: Location,
    /// A file that the command has seen there. On another machine, the same path may lead to another directory.
    pub landmark: String,
}

impl Way {
    pub(crate) async fn open(&self) -> Result<Arc<Archive>> {
        static OPEN: Mutex<Vec<(Way, Weak<Archive>)>> = Mutex::new(Vec::new());
        if let Some(archive) =
            OPEN.lock().iter().rfind(|(way, _)| way == self).and_then(|own| own.1.upgrade())
        {
            return Ok(archive);
        }
        let Way { location, landmark } = self;
        let unseen = || {
            error!(IO_ERROR, "{location} is not the archive that the command sees: all nodes must share it")
        };
        let mut archive = match (Archive::open_patiently(location).await, location) {
            (Err(cause), Location::Directory(_)) => return Err(unseen().with_detail(cause.message)),
            (archive, _) => archive?,
        };
        if !archive.has(landmark).await? {
            return Err(unseen());
        }
        archive.landmark = Some(landmark.clone());
        let archive = Arc::new(archive);
        let (mut open, kept) = (OPEN.lock(), archive.clone());
        open.retain(|(_, archive)| archive.strong_count() > 0);
        open.push((self.clone(), Arc::downgrade(&archive)));
        tokio::spawn(async move {
            sleep(KEPT_OPEN).await;
            drop(kept);
        });
        Ok(archive)
    }
}

pub(crate) struct Workers {
    pub cluster: Cluster,
    pub way: Way,
    pub archive: Arc<Archive>,
    pub meter: Arc<Meter>,
    crew: Crew,
    mib_a_second: NonZeroU32,
    paces: Mutex<BTreeMap<NodeId, Arc<(Semaphore, Pacer)>>>,
    dealt: AtomicUsize,
}

impl Workers {
    pub async fn new(cluster: Cluster, Job { name, way, mib_a_second }: Job) -> Result<Workers> {
        let (archive, crew) = (way.open().await?, Crew::new(cluster.storage.clone()));
        let (meter, (paces, dealt)) =
            (cluster.storage.show_progress(name, Phase::Copying), Default::default());
        Ok(Workers { cluster, way, archive, meter, crew, mib_a_second, paces, dealt })
    }

    pub fn count(&self) -> usize {
        OUTSIDE_TASKS_A_NODE * self.cluster.control.map().nodes.len().max(1)
    }

    fn choose(&self, preferred: Option<NodeId>) -> NodeId {
        let map = self.cluster.control.map();
        let is_up = |node: &NodeId| map.state(*node) == NodeState::Up;
        preferred.filter(is_up).unwrap_or_else(|| {
            let up = Vec::from_iter(map.nodes.keys().copied().filter(is_up));
            let next = self.dealt.fetch_add(1, Relaxed).checked_rem(up.len());
            next.map_or(self.cluster.gateway.host.node, |next| up[next])
        })
    }

    /// Tries once. A task also returns how many bytes it has copied.
    pub async fn run<T>(
        &self,
        preferred: Option<NodeId>,
        task: impl Errand<Output = (T, u64)>,
    ) -> Result<(T, u64)> {
        self.run_moving(0, preferred, task).await
    }

    /// For a task that moves `least` bytes even if it copies none.
    pub async fn run_moving<T>(
        &self,
        least: u64,
        preferred: Option<NodeId>,
        task: impl Errand<Output = (T, u64)>,
    ) -> Result<(T, u64)> {
        let (node, idle) =
            (self.choose(preferred), || Arc::new((Semaphore::new(OUTSIDE_TASKS_A_NODE), Pacer::default())));
        let pace = self.paces.lock().entry(node).or_insert_with(idle).clone();
        let (_turn, pacer) = (pace.0.acquire().await, &pace.1);
        sleep(pacer.book(Duration::ZERO)).await;
        let (output, bytes) = self.crew.assign_to(Some(node), task).await.map_err(|mut error| {
            if error.state == SqlState::IO_ERROR {
                error.message = format!("on node {node}, {}", error.message);
            }
            error
        })?;
        pacer.book(Duration::from_secs(bytes.max(least)) / (1 << 20) / self.mib_a_second.get());
        Ok((output, bytes))
    }
}
