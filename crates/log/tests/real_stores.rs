//! The store's two rules, over TLS sockets and real files.

mod harness;
#[path = "harness/real.rs"]
mod real;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harness::{Map, Node, fence};
use lg_mux::{Credentials, Lane};
use lg_shard::disk::FileInfo;
use lg_shard::protocol::{Append, Appends, LogId, Origin, Refusal, Shard, Unable, Verdict, Vet, pack};
use lg_shard::{Disk, Fence, Floor};
use lg_types::cluster::TabletInfo;
use lg_types::{BootId, Epoch, KeyRange, NodeId, Span, TabletId, Token};
use tokio::sync::RwLock;

const STORE: NodeId = NodeId(2);

fn packed(value: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    pack(value, &mut bytes);
    bytes
}

/// Sends one shard straight to the store, as an owner that has lost its lease would.
async fn write(from: &Node, info: &TabletInfo, boot: BootId, fence: Fence, floor: Option<Floor>) -> Verdict {
    let origin = Origin { table: info.table, start: info.range.start.clone(), map_version: 0, parent: None };
    let append = Append {
        log: LogId { tablet: info.id, epoch: info.epoch },
        origin: &packed(&origin),
        saved: 0,
        trimmed: 0,
        floor: &floor.as_ref().map(packed).unwrap_or_default(),
        fences: &packed(&fence),
        shards: &packed(&Shard { record: 1, position: 0, flags: 0, len: 4, bytes: b"x" }),
    };
    from.net
        .call(
            STORE,
            Lane::Commit,
            &Appends { boot, presses: false, hurries: false, appends: packed(&append).into() },
        )
        .await
        .unwrap()
}

fn fenced(token: u64) -> Verdict {
    Ok(vec![(0, Refusal::Fenced(Token(token)))])
}

#[tokio::test]
async fn a_lower_token_is_rejected_also_after_a_restart() {
    let (dir, map) = (tempfile::tempdir().unwrap(), Map::new());
    let credentials = Credentials::from_pem(&Credentials::generate_pem()).unwrap();
    let start = async |id| real::start(id, real::disk(dir.path(), id), &map, &credentials).await;
    let mut nodes = vec![start(1).await, start(2).await];
    real::introduce(&nodes);
    let (client, first_boot) = (nodes[0].node.clone(), nodes[1].node.host.boot);
    let range = Fence { span: Span::Range(KeyRange::with_prefix(b"r"[..].into())), token: Token(40) };
    let floor = Floor { below: Token(20), except: vec![fence(b"old", 7)] };

    let info = map.assign(1, &client);
    assert_eq!(write(&client, &info, first_boot, fence(b"k", 34), None).await, Ok(vec![]));
    assert_eq!(write(&client, &info, first_boot, fence(b"k", 33), None).await, fenced(33));
    assert_eq!(write(&client, &info, first_boot, range, Some(floor)).await, Ok(vec![]));

    for _restart in 0..2 {
        nodes.pop().unwrap().kill();
        nodes.push(start(2).await);
        real::introduce(&nodes);
        // Lets the client notice that its old connection has closed.
        let probe = Appends { boot: first_boot, presses: false, hurries: false, appends: Bytes::new() };
        while client.net.call(STORE, Lane::Commit, &probe).await.is_err() {}

        assert_eq!(write(&client, &info, first_boot, fence(b"k", 35), None).await, Err(Unable::Restarted));
        let (info, boot) = (map.assign(1, &client), nodes[1].node.host.boot);
        let try_write = async |key, token| write(&client, &info, boot, fence(key, token), None).await;
        assert_eq!(try_write(b"k", 33).await, fenced(33));
        assert_eq!(try_write(b"row in the range", 39).await, fenced(39));
        assert_eq!(try_write(b"under the floor", 19).await, fenced(19));
        assert_eq!(try_write(b"another's exception", 7).await, fenced(7));
        assert_eq!(try_write(b"old", 7).await, Ok(vec![]));
        assert_eq!(try_write(b"k", 34).await, Ok(vec![]));
    }
}

#[tokio::test]
async fn a_store_calls_a_record_stale_only_if_it_does_not_know_it_to_be_saved() {
    let (dir, map) = (tempfile::tempdir().unwrap(), Map::new());
    let credentials = Credentials::from_pem(&Credentials::generate_pem()).unwrap();
    let mut nodes = Vec::new();
    for id in 1..=6 {
        nodes.push(real::start(id, real::disk(dir.path(), id), &map, &credentials).await);
    }
    real::introduce(&nodes);
    let (client, boot) = (&nodes[0].node, nodes[1].node.host.boot);
    let mut owned = map.take_over(1, client, "first").await.0;
    let earlier = owned.save("second".into(), &[fence(b"k", 33)]).await.unwrap().0;
    let later = owned.save("third".into(), &[fence(b"k", 34)]).await.unwrap().0;

    let log = LogId { tablet: TabletId(1), epoch: Epoch(1) };
    let records = [(earlier, 33), (later, 34), (later + 1, 33)];
    let records = records.map(|(record, token)| (record, packed(&fence(b"k", token)).into())).to_vec();
    let stale = client.net.call(STORE, Lane::Commit, &Vet { log, boot, records }).await;
    assert_eq!(stale, Ok(Some(later + 1)));
}

/// A real disk whose commits wait while someone holds the gate.
struct Gated(Arc<dyn Disk>, Arc<RwLock<()>>);

#[async_trait::async_trait]
impl Disk for Gated {
    async fn overwrite(&self, name: &str, offset: u64, data: Bytes) -> io::Result<()> {
        let _open = self.1.read().await;
        self.0.overwrite(name, offset, data).await
    }
    async fn list(&self, dir: &str) -> io::Result<Vec<FileInfo>> {
        self.0.list(dir).await
    }
    async fn read(&self, name: &str, offset: u64, len: usize) -> io::Result<Bytes> {
        self.0.read(name, offset, len).await
    }
    fn read_ranges_blocking(&self, name: &str, ranges: &[Range<u64>]) -> io::Result<Vec<u8>> {
        self.0.read_ranges_blocking(name, ranges)
    }
    fn read_ranges_cached(&self, name: &str, ranges: &[Range<u64>]) -> Option<Vec<u8>> {
        self.0.read_ranges_cached(name, ranges)
    }
    async fn write(&self, name: &str, offset: u64, data: Bytes) -> io::Result<()> {
        self.0.write(name, offset, data).await
    }
    async fn sync(&self, name: &str) -> io::Result<()> {
        self.0.sync(name).await
    }
    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to).await
    }
    async fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name).await
    }
}

#[tokio::test]
async fn with_one_sync_held_back_and_no_spare_nothing_is_acknowledged() {
    let (dir, map, gate) = (tempfile::tempdir().unwrap(), Map::new(), Arc::new(RwLock::new(())));
    let credentials = Credentials::from_pem(&Credentials::generate_pem()).unwrap();
    let mut nodes = Vec::new();
    for id in 1..=6 {
        let disk = real::disk(dir.path(), id);
        let disk = if id == 6 { Arc::new(Gated(disk, gate.clone())) } else { disk };
        nodes.push(real::start(id, disk, &map, &credentials).await);
    }
    real::introduce(&nodes);
    let (mut owned, _) = map.take_over(1, &nodes[0].node, "first").await;

    let held = gate.write().await;
    let lsn = owned.log.append("second".into(), &[fence(b"k", 1)]);
    assert!(owned.stuck().await.contains("node 6: it is not answering"));
    owned.confirm().await.unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert!(owned.progress.borrow().saved < lsn);
    drop(held);
    owned.until(|progress| progress.saved == lsn).await.unwrap();

    // All six are killed, and two lose their disks. The other four have what was acknowledged.
    nodes.drain(..).for_each(real::Running::kill);
    for id in 1..=6 {
        if id <= 2 {
            std::fs::remove_dir_all(dir.path().join(id.to_string())).unwrap();
        }
        nodes.push(real::start(id, real::disk(dir.path(), id), &map, &credentials).await);
    }
    real::introduce(&nodes);
    assert_eq!(map.take_over(1, &nodes[0].node, "third").await.1, ["first", "second"]);
}
