//! Random operations, compared with a map that simply keeps every version.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use lg_rows::{ColumnBounds, Config, Edit, Limit, Read, Rows, ScanPart};
use lg_types::release::NEWEST;
use lg_types::{Key, KeyRange, Span, SqlState, Timestamp};
use lg_value::{Column, Row, Type, Value};

use crate::cluster::{Cluster, SECOND, Table, key, parts};

const KEYS: i64 = 600;

struct Run {
    cluster: Cluster,
    rng: Rng,
    history: BTreeMap<Key, Vec<(Timestamp, Option<Row>)>>,
    /// Those that must still be readable, oldest first.
    snapshots: Vec<Timestamp>,
    edits: Vec<(Key, Edit)>,
    plans: Vec<(KeyRange, Timestamp, ColumnBounds, Vec<ScanPart>)>,
    merges: usize,
}

#[tokio::test(start_paused = true)]
async fn rows_agree_with_a_model_under_random_operations() {
    let seeds = std::env::var("SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    let mut merges = 0;
    for seed in 0..seeds {
        println!("seed {seed}");
        let cluster = Cluster::start(seed, Config::tiny()).await;
        if seed % 3 > 0 {
            cluster.nodes.values().for_each(|(host, _)| _ = host.activate(NEWEST));
        }
        let (history, snapshots, edits, plans) = Default::default();
        let mut run = Run { cluster, rng: Rng::with_seed(seed), history, snapshots, edits, plans, merges };
        for _ in 0..1500 {
            run.step().await;
        }
        run.cluster.check(&run.table_at(Timestamp::MAX)).await.unwrap();
        run.cluster.disks.keys().for_each(|&node| run.cluster.network.crash(node));
        merges = run.merges;
    }
    assert!(merges > 0);
}

impl Run {
    async fn step(&mut self) {
        let somewhere = key(self.rng.i64(0..KEYS));
        match self.rng.u32(..200) {
            0..40 => self.write(),
            40..70 => self.get(somewhere).await,
            70..95 => self.read().await,
            95..105 => self.plan(),
            105..115 => self.scan().await,
            115..150 => self.start_job(somewhere).await,
            150..180 if !self.edits.is_empty() => {
                let (key, edit) = self.edits.swap_remove(self.rng.usize(..self.edits.len()));
                if self.rng.u8(..10) > 0 {
                    self.cluster.with(&key, |rows| {
                        rows.install(edit).then(|| rows.manifest_saved(rows.manifest().revision))
                    });
                }
            }
            180..188 => self.snapshots.push(self.cluster.now()),
            188..196 => self.pass_time().await,
            196 | 197 => self.split(&somewhere),
            198 => self.take_over(&somewhere).await,
            199 => self.add_column(),
            _ => {}
        }
        if self.cluster.tablets.lock().len() > 2 {
            self.merge();
        }
    }

    fn random_row(&mut self, id: i64) -> Row {
        let text = Value::Text("x".repeat(self.rng.usize(..60)));
        let mut values = vec![Value::Int(id), Value::Int(id / 50 + self.rng.i64(0..3)), text];
        values.resize_with(self.cluster.layout.columns.len(), || {
            self.rng.bool().then_some(id).map_or(Value::Null, Value::Int)
        });
        Row::encode(&values)
    }

    fn write(&mut self) {
        let (start, scattered, delete_percent) =
            (self.rng.i64(0..KEYS), self.rng.bool(), [0, 10, 100][self.rng.usize(..3)]);
        let at = self.cluster.now();
        for next in start..KEYS.min(start + self.rng.i64(1..50)) {
            let id = if scattered { self.rng.i64(0..KEYS) } else { next };
            let row = Some(self.random_row(id)).filter(|_| self.rng.u8(..100) >= delete_percent);
            self.cluster.put(id, at, row.as_ref().map(|row| row.decode().unwrap()).as_deref());
            self.history.entry(key(id)).or_default().push((at, row));
        }
    }

    fn table_at(&self, at: Timestamp) -> Table {
        let visible = self.history.iter().filter_map(|(key, versions)| {
            let row = versions.iter().rfind(|(written, _)| *written <= at)?.1.as_ref()?;
            Some((key.clone(), self.cluster.layout.decode(row).unwrap()))
        });
        visible.collect()
    }

    fn some_snapshot(&mut self) -> Option<Timestamp> {
        self.snapshots.get(self.rng.usize(..=self.snapshots.len())).copied()
    }

    /// It may overstate, but never enough to show a live snapshot a conflict that is not there.
    fn check_newest(&self, spans: &[Span], newest: Timestamp) {
        let covered = self.history.iter().filter(|(key, _)| spans.iter().any(|span| span.contains(key)));
        let truth = covered.map(|(_, versions)| versions[versions.len() - 1].0).max().unwrap_or_default();
        assert!(newest >= truth);
        assert!(self.snapshots.first().is_none_or(|&oldest| newest <= truth.max(oldest)));
    }

    /// Writes and flushes go on while its fetch is out.
    async fn get(&mut self, key: Key) {
        let at = self.some_snapshot();
        let version = match self.cluster.with(&key, |rows| rows.get(&key, at, None)).unwrap() {
            Read::Ready(version) => version,
            Read::Cold(fetch) => {
                let fetched = fetch.run().await.unwrap();
                (0..5).for_each(|_| self.write());
                if let Some(job) = self.cluster.with(&key, Rows::flush) {
                    self.cluster.finish(&key, job).await.unwrap();
                }
                match self.cluster.with(&key, |rows| rows.get(&key, at, Some(&fetched))).unwrap() {
                    Read::Ready(version) => version,
                    Read::Cold(_) => panic!("a flush spoiled the fetch"),
                }
            }
        };
        let values = version.row.map(|row| self.cluster.layout.decode(&row).unwrap());
        assert_eq!(values, self.table_at(at.unwrap_or(Timestamp::MAX)).remove(&key));
        self.check_newest(&[Span::Key(key)], version.newest);
    }

    async fn read(&mut self) {
        let mut edges: Vec<i64> = (0..self.rng.usize(2..80)).map(|_| self.rng.i64(0..=KEYS)).collect();
        edges.sort();
        edges.dedup();
        let range_percent = [0, 30, 100][self.rng.usize(..3)];
        let span = |&[start, end]: &[i64; 2]| match self.rng.u8(..100) < range_percent {
            true => Span::Range(KeyRange { start: key(start), end: Some(key(end)) }),
            false => Span::Key(key(start)),
        };
        let spans: Vec<Span> = edges.as_chunks().0.iter().map(span).collect();
        let limit =
            Limit { rows: self.rng.usize(1..60), bytes: self.rng.usize(..4000), reverse: self.rng.bool() };
        let at = self.some_snapshot();
        let page = self.cluster.read(&spans, at, limit).await.unwrap();

        let mut expected = self.table_at(at.unwrap_or(Timestamp::MAX));
        expected.retain(|key, _| spans.iter().any(|span| span.contains(key)));
        let found = page.rows.into_iter().map(|(key, row)| (key, self.cluster.layout.decode(&row).unwrap()));
        assert_eq!(Vec::from_iter(found), Vec::from_iter(limit.walk(expected.into_iter())));
        self.check_newest(&spans, page.newest);
    }

    fn plan(&mut self) {
        let at = self.some_snapshot().unwrap_or_else(|| {
            self.snapshots.push(self.cluster.now());
            self.snapshots[self.snapshots.len() - 1]
        });
        let start = self.rng.i64(-KEYS..KEYS);
        let range =
            KeyRange { start: key(start), end: self.rng.bool().then(|| key(start + self.rng.i64(1..KEYS))) };
        let min = self.rng.i64(0..KEYS / 50 + 5);
        let [min, max] = self.rng.choice([[3, 5], [0, KEYS], [min, min]]).unwrap();
        let bounds = ColumnBounds { column: 1, min, max };
        let parts = match self.rng.bool() {
            true => {
                self.cluster.survey(&range, at, &[bounds]).into_iter().flat_map(|own| own.parts).collect()
            }
            false => self.cluster.plan(&range, at).unwrap(),
        };
        self.plans.push((range, at, bounds, parts));
    }

    /// Runs a plan that was made some steps ago.
    async fn scan(&mut self) {
        let Some((range, at, bounds, parts)) = self.plans.pop() else { return };
        let (mut options, mut expected) = (self.cluster.options(), self.table_at(at));
        options.ordered = self.rng.bool();
        options.columns.reverse();
        for id in (0..KEYS).step_by(37).take(self.rng.usize(..2) * 20) {
            let row = Some(self.random_row(id)).filter(|_| self.rng.bool());
            match &row {
                Some(row) => expected.insert(key(id), row.decode().unwrap()),
                None => expected.remove(&key(id)),
            };
            options.overlay.push((key(id), row));
        }
        let wanted = bounds.min..=bounds.max;
        options.bounds.push(bounds);
        let is_wanted = |values: &Vec<Value>| matches!(values[1], Value::Int(n) if wanted.contains(&n));

        let mut found = self.cluster.run(parts.clone(), &options).await.unwrap();
        if !options.ordered && options.overlay.is_empty() {
            let scattered = lg_rows::scatter(&parts);
            let mut both = [found.clone(), self.cluster.run(scattered, &options).await.unwrap()];
            for rows in &mut both {
                rows.iter_mut().for_each(|values| values.reverse());
                rows.retain(is_wanted);
                rows.sort_by_key(|values| self.cluster.layout.key_of(values));
            }
            assert_eq!(both[0], both[1]);
        }
        found.iter_mut().for_each(|values| values.reverse());
        found.retain(is_wanted);
        if !options.ordered {
            found.sort_by_key(|values| self.cluster.layout.key_of(values));
        }
        expected.retain(|key, values| range.contains(key) && is_wanted(values));
        assert_eq!(found, Vec::from_iter(expected.into_values()));
    }

    async fn start_job(&mut self, key: Key) {
        let (map, flush) = (self.cluster.control.map(), self.rng.bool());
        if let Some(job) =
            self.cluster.with(&key, |rows| if flush { rows.flush() } else { rows.maintain(&map) })
        {
            self.edits.push((key, job.run().await.unwrap()));
        }
    }

    /// Long enough for the stores to delete whatever is let go.
    async fn pass_time(&mut self) {
        self.snapshots.drain(..self.rng.usize(..=self.snapshots.len()));
        // A tablet that has split or moved keeps its memtables for a minute only.
        let fresh = self.cluster.now().minus(50 * SECOND);
        self.plans.retain(|(_, at, ..)| *at >= fresh && self.rng.u8(..4) > 0);
        let pins = self.plans.iter().map(|(_, at, ..)| at).chain(&self.snapshots);
        let horizon = pins.min().copied().unwrap_or(self.cluster.now());
        self.cluster.tablets.lock().iter_mut().for_each(|(_, rows)| rows.set_horizon(horizon));
        tokio::time::sleep(3 * SECOND).await;
    }

    fn split(&mut self, key: &Key) {
        let mut tablets = self.cluster.tablets.lock();
        let position = tablets.iter().position(|(range, _)| range.contains(key)).unwrap();
        let Some(at) = tablets[position].1.split_key().filter(|_| tablets.len() < 4) else { return };
        let (range, whole) = &mut tablets[position];
        assert!(range.start < at && range.contains(&at));
        let halves = parts(whole, range, &at);
        if self.rng.u8(..4) > 0 {
            tablets.splice(position..=position, halves);
        }
    }

    /// Merges the first neighbours that are ready to, unless that would lose a snapshot.
    fn merge(&mut self) {
        let mut tablets = self.cluster.tablets.lock();
        let oldest = self.snapshots.first().copied().unwrap_or(Timestamp::MAX);
        let is_ready = |(_, rows): &mut (_, Rows)| rows.prepare_to_join() && rows.oldest_snapshot() <= oldest;
        let ready: Vec<bool> = tablets.iter_mut().map(is_ready).collect();
        let Some(first) = ready.windows(2).position(|pair| pair == [true; 2]) else { return };
        let old = first..first + ready[first..].iter().take_while(|&&ready| ready).count();
        let range = KeyRange { end: tablets[old.end - 1].0.end.clone(), ..tablets[first].0.clone() };
        let parts = tablets[old.clone()].iter_mut().map(|(range, rows)| rows.part(range.clone()));
        let whole = Rows::join(parts.collect());
        tablets.splice(old, [(range, whole)]);
        self.merges += 1;
    }

    async fn take_over(&mut self, key: &Key) {
        let range = self.cluster.ranges().into_iter().find(|range| range.contains(key)).unwrap();
        let (manifest, unflushed) = self.cluster.with(key, |rows| (rows.manifest(), rows.unflushed(&[])));
        for &at in &self.snapshots {
            let (manifest, versions) = self.cluster.with(key, |rows| rows.snapshot(at)).unwrap();
            let mut copy = self.cluster.open(range.clone(), manifest);
            versions.into_iter().for_each(|(key, at, row)| copy.put(key, at, row));
            let copied = self.cluster.run(copy.plan_scan(&range, at).unwrap(), &self.cluster.options()).await;
            let expected = self.table_at(at).into_iter().filter(|(key, _)| range.contains(key));
            assert!(expected.map(|(_, values)| values).eq(copied.unwrap()));
        }
        let mut successor = self.cluster.open(range, manifest.clone());
        unflushed.into_iter().for_each(|(key, at, row)| successor.put(key, at, row));
        if let Some(&old) = self.snapshots.iter().find(|&&snapshot| snapshot < manifest.newest) {
            assert_eq!(successor.get(key, Some(old), None).err().unwrap().state, SqlState::SNAPSHOT_TOO_OLD);
        }
        self.cluster.with(key, |rows| *rows = successor);
        // Its successor cannot read them, but scans that are already planned must still run.
        self.snapshots.clear();
    }

    fn add_column(&mut self) {
        Arc::make_mut(&mut self.cluster.layout)
            .columns
            .push(Column { ty: Type::Int8, missing: Value::Int(-1) });
        self.cluster
            .tablets
            .lock()
            .iter_mut()
            .for_each(|(_, rows)| rows.set_layout(self.cluster.layout.clone()));
    }
}
