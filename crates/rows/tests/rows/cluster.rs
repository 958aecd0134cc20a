//! Eight nodes in memory, and one table whose tablets the test drives in place of their owner.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use lg_control::LocalCluster;
use lg_mux::MemoryNetwork;
use lg_rows::{
    Config, InUse, Job, Limit, Manifest, Page, Read, Rows, ScanOptions, ScanPart, Storage, Version,
};
use lg_shard::{Disk, MemoryDisk};
use lg_types::cluster::{Command, Heir, LogRef, NodeState};
use lg_types::{Host, Key, KeyRange, NodeId, Result, Span, TableId, TabletId, Timestamp};
use lg_value::{Column, Layout, Row, Type, Value};
use parking_lot::Mutex;

pub const TABLE: TableId = TableId(7);
pub const SECOND: Duration = Duration::from_secs(1);
pub const UNLIMITED: Limit = Limit { rows: usize::MAX, bytes: usize::MAX, reverse: false };

pub type Table = BTreeMap<Key, Vec<Value>>;

pub struct Cluster {
    pub network: MemoryNetwork,
    pub control: LocalCluster,
    pub disks: BTreeMap<NodeId, Arc<MemoryDisk>>,
    pub nets: BTreeMap<NodeId, lg_mux::Net>,
    pub nodes: BTreeMap<NodeId, (Arc<Host>, Arc<Storage>)>,
    /// They run on node 1, which no test stops.
    pub tablets: Arc<Mutex<Vec<(KeyRange, Rows)>>>,
    pub layout: Arc<Layout>,
    pub config: Config,
    seed: u64,
    started: tokio::time::Instant,
}

pub fn key(id: i64) -> Key {
    lg_value::key::encode([&Value::Int(id)])
}

impl Cluster {
    pub async fn start(seed: u64, config: Config) -> Cluster {
        let columns =
            [Type::Int8, Type::Int4, Type::Text].map(|ty| Column { ty, missing: Value::Null }).into();
        let mut cluster = Cluster {
            network: MemoryNetwork::new(seed),
            control: LocalCluster::default(),
            disks: (1..=8).map(|id| (NodeId(id), MemoryDisk::new(seed + u64::from(id)))).collect(),
            nets: BTreeMap::new(),
            nodes: BTreeMap::new(),
            tablets: Arc::default(),
            layout: Arc::new(Layout { version: 1, columns, key: vec![0], require_lease: false }),
            config,
            seed,
            started: tokio::time::Instant::now(),
        };
        for id in 1..=8 {
            cluster.boot(NodeId(id)).await;
        }
        cluster.control.command(Command::CreateTable { table: TABLE, seen: u64::MAX });
        let rows = cluster.open(KeyRange::default(), Manifest::default());
        cluster.tablets.lock().push((KeyRange::default(), rows));
        cluster
    }

    pub async fn boot(&mut self, node: NodeId) {
        self.seed += 1000;
        let host =
            Host::simulated(node, Duration::from_secs(1_800_000_000) + self.started.elapsed(), self.seed);
        // Until a test activates the newest version, files are written as by 0.5.0, since those must go on opening.
        let host =
            host.running(lg_types::release::Release { oldest: 5, ..lg_types::release::Release::own() });
        let (net, control, tablets) =
            (self.network.start(node), self.control.join(&host), self.tablets.clone());
        net.serve(move |store, InUse { shards, .. }, responder| {
            let answers: Vec<_> =
                tablets.lock().iter().map(|(_, rows)| rows.references(store, &shards)).collect();
            responder
                .reply(&Some((0..shards.len()).map(|nth| answers.iter().any(|each| each[nth])).collect()));
        });
        self.nets.insert(node, net.clone());
        let storage =
            Storage::start(host.clone(), net, self.disks[&node].clone(), control, self.config.clone());
        self.nodes.insert(node, (host, storage.await.unwrap()));
    }

    /// Starts a node on an empty disk.
    pub async fn add(&mut self, node: NodeId, disk_bytes: u64) {
        self.disks.insert(node, MemoryDisk::new(self.seed));
        self.config.disk_bytes = disk_bytes;
        self.boot(node).await;
    }

    pub fn kill(&mut self, node: NodeId) {
        self.network.crash(node);
        self.nodes.remove(&node);
        self.control.set_state(node, NodeState::Down);
    }

    pub fn open(&self, range: KeyRange, manifest: Manifest) -> Rows {
        let mut rows = Rows::open(self.nodes[&NodeId(1)].1.clone(), TABLE, range, manifest);
        rows.set_layout(self.layout.clone());
        rows
    }

    /// Splits the last tablet before row `id`, in the map too.
    pub fn split_last(&self, id: i64) {
        let (at, mut tablets) = (key(id), self.tablets.lock());
        let (range, mut whole) = tablets.pop().unwrap();
        tablets.extend(parts(&mut whole, &range, &at));

        let info = self.control.map().tablet_at(TABLE, &at).unwrap().clone();
        let (table, tablet, epoch) = (TABLE, info.id, info.epoch);
        let log = LogRef { epoch, ..LogRef::default() };
        let half = |side| Heir { id: TabletId(2 * id as u64 + side), log: log.clone() };
        let (old, new) = (vec![(tablet, epoch)], vec![half(0), half(1)]);
        self.control.command(Command::Open { table, tablet, log });
        self.control.command(Command::Recut { table, old, cuts: vec![at], new });
    }

    pub fn now(&self) -> Timestamp {
        self.nodes[&NodeId(1)].0.clock.now()
    }

    pub fn with<T>(&self, key: &Key, act: impl FnOnce(&mut Rows) -> T) -> T {
        act(&mut self.tablets.lock().iter_mut().find(|(range, _)| range.contains(key)).unwrap().1)
    }

    pub fn ranges(&self) -> Vec<KeyRange> {
        self.tablets.lock().iter().map(|(range, _)| range.clone()).collect()
    }

    pub fn put(&self, id: i64, at: Timestamp, values: Option<&[Value]>) {
        self.with(&key(id), |rows| rows.put(key(id), at, values.map(Row::encode)));
    }

    /// Writes and flushes rows whose text does not compress.
    pub async fn load(&self, ids: impl Iterator<Item = i64>, table: &mut Table) {
        let mut rng = fastrand::Rng::with_seed(self.now().0);
        for id in ids {
            let text = (0..100).map(|_| rng.alphanumeric()).collect();
            let values = vec![Value::Int(id), Value::Int(rng.i64(..1000).max(0)), Value::Text(text)];
            self.put(id, self.now(), Some(&values));
            table.insert(key(id), values);
        }
        for range in self.ranges() {
            if let Some(job) = self.with(&range.start, Rows::flush) {
                self.finish(&range.start, job).await.unwrap();
            }
        }
    }

    pub async fn finish(&self, key: &Key, job: Job) -> Result<()> {
        let edit = job.run().await?;
        self.with(key, |rows| {
            rows.install(edit);
            rows.manifest_saved(rows.manifest().revision);
        });
        Ok(())
    }

    /// Does every tablet's upkeep for this long, with no snapshot pinned.
    pub async fn settle(&self, seconds: u32) {
        for _ in 0..seconds {
            for KeyRange { start, .. } in self.ranges() {
                while let Some(job) = self.with(&start, |rows| rows.maintain(&self.control.map())) {
                    let _ = self.finish(&start, job).await;
                }
                self.with(&start, |rows| rows.set_horizon(self.now()));
            }
            tokio::time::sleep(SECOND).await;
        }
    }

    pub fn trouble(&self) -> Option<String> {
        self.tablets.lock().iter().find_map(|(_, rows)| rows.trouble(&self.control.map()))
    }

    pub async fn disk_bytes(&self, node: NodeId) -> u64 {
        self.disks[&node].list("segments").await.unwrap().iter().map(|file| file.len).sum()
    }

    pub async fn get(&self, key: &Key, at: Option<Timestamp>) -> Result<Version> {
        let mut fetched = None;
        loop {
            match self.with(key, |rows| rows.get(key, at, fetched.as_ref()))? {
                Read::Ready(version) => return Ok(version),
                Read::Cold(fetch) => fetched = Some(fetch.run().await?),
            }
        }
    }

    /// Every page of `spans`, as one.
    pub async fn read(&self, spans: &[Span], at: Option<Timestamp>, limit: Limit) -> Result<Page> {
        let mut all = Page::default();
        for tablet in limit.walk(self.ranges().into_iter()) {
            let (mut rest, mut fetched) = (Some(tablet.clone()), None);
            while let Some(range) = &rest {
                let spans: Vec<_> = spans.iter().filter_map(|span| span.clip(range)).collect();
                match self.with(&tablet.start, |rows| rows.read(&spans, at, limit, fetched.as_ref()))? {
                    Read::Cold(fetch) => fetched = Some(fetch.run().await?),
                    Read::Ready(page) => {
                        assert!(page.rows.len() <= limit.rows);
                        all.rows.extend(page.rows);
                        all.newest = all.newest.max(page.newest);
                        (rest, fetched) = (page.rest.and_then(|rest| rest.intersect(&tablet)), None);
                    }
                }
            }
        }
        Ok(all)
    }

    pub fn plan(&self, range: &KeyRange, at: Timestamp) -> Result<Vec<ScanPart>> {
        let plans = self
            .tablets
            .lock()
            .iter_mut()
            .map(|(_, rows)| rows.plan_scan(range, at))
            .collect::<Result<Vec<_>>>();
        Ok(plans?.concat())
    }

    pub fn survey(
        &self,
        range: &KeyRange,
        at: Timestamp,
        bounds: &[lg_rows::ColumnBounds],
    ) -> Vec<lg_rows::Stretch> {
        let survey = |(own, rows): &mut (KeyRange, Rows)| {
            Some(rows.survey_scan(&range.intersect(own)?, at, bounds, usize::MAX).unwrap())
        };
        self.tablets.lock().iter_mut().filter_map(survey).collect()
    }

    pub fn options(&self) -> ScanOptions {
        let (layout, columns) = ((*self.layout).clone(), (0..self.layout.columns.len()).collect());
        ScanOptions { layout, columns, bounds: Vec::new(), overlay: Vec::new(), ordered: true }
    }

    pub async fn run(&self, parts: Vec<ScanPart>, options: &ScanOptions) -> Result<Vec<Vec<Value>>> {
        let mut rows = Vec::new();
        for part in parts {
            let (_, storage) = self.nodes.get(&part.node).unwrap_or(&self.nodes[&NodeId(1)]);
            for batch in storage.scan(part, Arc::new(options.clone())).try_collect::<Vec<_>>().await? {
                let types = options.columns.iter().map(|&column| &options.layout.columns[column].ty);
                let columns = types.zip(batch.columns()).map(|(ty, array)| lg_columns::to_values(ty, array));
                let columns = columns.collect::<Result<Vec<_>>>()?;
                rows.extend(
                    (0..batch.num_rows())
                        .map(|row| columns.iter().map(|values| values[row].clone()).collect()),
                );
            }
        }
        Ok(rows)
    }

    /// Reads everything from the stores, both by lookups and by a scan.
    pub async fn check(&self, table: &Table) -> Result<()> {
        let page = self.read(&[Span::Range(KeyRange::default())], None, UNLIMITED).await?;
        assert!(
            page.rows
                .into_iter()
                .map(|(key, row)| (key, self.layout.decode(&row).unwrap()))
                .eq(table.clone())
        );
        let scanned = self.run(self.plan(&KeyRange::default(), self.now())?, &self.options()).await?;
        assert!(scanned.iter().eq(table.values()));
        Ok(())
    }
}

/// The halves before and from `at`.
pub fn parts(whole: &mut Rows, range: &KeyRange, at: &Key) -> Vec<(KeyRange, Rows)> {
    range.cut(std::slice::from_ref(at)).into_iter().map(|range| (range.clone(), whole.part(range))).collect()
}
