//! Bulk loads, which skip the log and the memtables: any nodes write segments, and the tablets adopt them.
//!
//! `sort` and `combine` turn rows in any order into one run, and `stack` compares that with the table. What they set
//! aside meanwhile is segments too, so it is spread over all disks, and a node that fails takes none of it along.

mod adopt;
mod combine;
mod crew;
mod culprit;
mod files;
mod loaded;
mod progress;
mod sort;
mod stack;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};

use lg_mux::{Lane, Net};
use lg_segment::{Aim, Destinations, Segment, SegmentId};
use lg_types::{Error, Result, TableId, error};
use lg_value::{Layout, Row};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub(crate) use self::crew::TASKS_A_NODE;
pub use self::crew::{Crew, Errand, OUTSIDE_TASKS_A_NODE, Task, persist};
pub use self::culprit::RowNumber;
pub use self::files::{Layers, Unflushed};
pub use self::loaded::Loaded;
pub use self::progress::{LoadProgress, Meter, Phase};
pub use self::sort::{Sorted, Sorter, Unsorted};
pub use self::stack::{Clashes, Differences, Stack};
use crate::Storage;
use crate::ids::Ids;
use crate::job::Output;
use crate::manifest::Run;

/// The segment ids of one load, and of one of its tasks.
const IDS_A_LOAD: u64 = 1 << 48;
const IDS_A_TASK: u64 = 1 << 20;

/// The first of the ids that a load's segments have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LoadId(u64);

impl LoadId {
    pub fn covers(self, segment: SegmentId) -> bool {
        segment.0.wrapping_sub(self.0) < IDS_A_LOAD
    }
}

/// What a node's loads share.
pub(crate) struct Loads {
    net: Net,
    turns: Arc<Semaphore>,
    /// For each place that tasks are using.
    outside_turns: Mutex<BTreeMap<String, Weak<Semaphore>>>,
    running: Mutex<Vec<Weak<Meter>>>,
}

impl Loads {
    pub fn new(net: Net, tasks: usize) -> Loads {
        Loads {
            net,
            outside_turns: Mutex::default(),
            turns: Arc::new(Semaphore::new(tasks)),
            running: Mutex::default(),
        }
    }
}

impl Storage {
    pub(crate) fn serve_loads(self: &Arc<Self>) {
        self.serve::<combine::Merge>();
        self.serve::<loaded::Mend>();
        self.serve::<Clashes>();
        self.serve::<Differences>();
    }

    /// The rows that one task takes. One that gets somewhat more still writes a single segment.
    pub fn piece_bytes(&self) -> usize {
        self.config.segment_bytes / 4 * 3
    }
}

/// Makes the error for a row whose key is taken.
pub type Duplicate = Arc<dyn Fn(&Row) -> Error + Send + Sync>;

#[derive(Clone)]
pub struct LoadKind {
    pub table: TableId,
    /// For [`LoadProgress`].
    pub name: String,
    /// See [`Loaded::replaces`].
    pub replaces: bool,
    pub layout: Arc<Layout>,
    pub duplicate: Duplicate,
}

/// Rows on their way into one table or index. Its tablets must expect it, or stores would delete what it writes.
pub struct Load {
    pub id: LoadId,
    pub table: TableId,
    pub storage: Arc<Storage>,
    pub crew: Crew,
    pub replaces: bool,
    duplicate: Duplicate,
    evidence: Mutex<culprit::Evidence>,
    layout: Arc<Layout>,
    ids: Ids,
    written: Mutex<BTreeMap<SegmentId, Arc<Segment>>>,
    /// Keeps those stores in the cluster.
    sent: Arc<Destinations>,
    meter: Arc<Meter>,
}

/// Where one task writes.
#[derive(Serialize, Deserialize)]
pub struct Target {
    table: TableId,
    layout: Arc<Layout>,
    first_id: u64,
    #[serde(skip)]
    ids: OnceLock<Ids>,
    /// On the load's own node, it is the load's.
    #[serde(skip)]
    sent: OnceLock<Arc<Destinations>>,
}

impl Target {
    fn ids(&self) -> &Ids {
        self.ids.get_or_init(|| Ids::new(self.first_id, IDS_A_TASK))
    }

    fn sent(&self, storage: &Storage) -> &Destinations {
        self.sent.get_or_init(|| storage.segments.begin_writing())
    }

    /// Deletions free space, so a run that `only_deletes` may use the disks' reserve.
    fn output<'a>(&'a self, storage: &'a Storage, only_deletes: bool) -> Output<'a> {
        let mut out = Output::new(storage, self.table, self.sent(storage), self.ids());
        out.aim = if only_deletes { Aim::Shrink } else { Aim::Durable };
        (out.is_busy, out.lane) = (false, Lane::Background);
        out
    }
}

impl Load {
    pub fn new(
        storage: &Arc<Storage>,
        LoadKind { table, name, replaces, layout, duplicate }: LoadKind,
    ) -> Arc<Load> {
        let id = LoadId(storage.host.random() >> 2);
        Arc::new(Load {
            id,
            table,
            storage: storage.clone(),
            crew: Crew::new(storage.clone()),
            duplicate,
            replaces,
            layout,
            ids: Ids::new(id.0, IDS_A_LOAD),
            written: Mutex::default(),
            evidence: Mutex::default(),
            sent: storage.segments.begin_writing(),
            meter: storage.show_progress(name, Phase::Sorting),
        })
    }

    /// Each try of a task needs its own, since an earlier one may still be writing.
    pub fn target(&self) -> Result<Target> {
        let (first_id, sent) = (self.ids.take(IDS_A_TASK)?.0, self.sent.clone().into());
        Ok(Target { table: self.table, layout: self.layout.clone(), first_id, ids: OnceLock::new(), sent })
    }

    /// Has stores soon delete what no tablet has adopted. Call it once none expects the load any more.
    pub fn release(&self) {
        self.storage.segments.release(std::mem::take(&mut *self.written.lock()).values().map(Arc::as_ref));
    }

    /// A node of version 4 does not keep to its task's ids.
    fn wrote(&self, run: &Run) -> Result<()> {
        self.hold_stores(&run.0);
        let mut written = self.written.lock();
        match run.0.iter().all(|segment| written.insert(segment.id, segment.clone()).is_none()) {
            true => Ok(()),
            false => Err(error!(LIMIT_EXCEEDED, "the statement is too large for the nodes that run 0.4.0")
                .with_detail("Finish the upgrade first.")),
        }
    }

    /// Call it as soon as a task has answered, since its node no longer holds them.
    /// A store that takes no shards may have its proof for removal already. See [`Load::make_whole`].
    pub fn hold_stores(&self, segments: &[Arc<Segment>]) {
        for store in BTreeSet::from_iter(segments.iter().flat_map(|segment| segment.stores)) {
            self.sent.add(|| loaded::takes_shards(&self.storage.control.map(), store).then_some(store));
        }
    }
}
