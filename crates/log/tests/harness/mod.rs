//! Stores and owners around a map that the test edits by hand.
#![allow(dead_code, reason = "each program uses a part")]

use std::sync::Arc;

use bytes::Bytes;
use lg_log::{Fence, Health, Log, Logs, Lsn, Progress};
use lg_mux::Net;
use lg_shard::{Config, Disk, Store};
use lg_types::cluster::{ClusterMap, Member, NodeInfo, NodeState, TabletInfo};
use lg_types::{Epoch, Host, Key, KeyRange, NodeId, Span, TableId, TabletId, Token};
use tokio::sync::watch;

#[derive(Clone)]
pub struct Map(pub watch::Sender<Arc<ClusterMap>>);

impl Map {
    pub fn new() -> Map {
        Map(watch::Sender::new(Arc::default()))
    }

    pub fn edit(&self, edit: impl FnOnce(&mut ClusterMap)) {
        self.0.send_modify(|map| {
            let map = Arc::make_mut(map);
            map.version += 1;
            edit(map);
        });
    }

    pub fn set_state(&self, node: u16, state: NodeState) {
        self.edit(|map| Arc::make_mut(&mut map.nodes[&NodeId(node)]).state = state);
    }

    /// Each tablet is the whole of the table with its number.
    pub fn tablet(&self, id: u64) -> Option<TabletInfo> {
        self.0.borrow().tablet_at(TableId(id), &Key::default()).map(|info| (**info).clone())
    }

    fn put(&self, info: &TabletInfo) {
        self.edit(|map| {
            drop(map.tables.entry(info.table).or_default().insert(Key::default(), Arc::new(info.clone())))
        });
    }

    /// Starts an epoch on `owner`, whose group is every node from there on, round the ring.
    pub fn assign(&self, id: u64, owner: &Node) -> TabletInfo {
        let (before, owner) = (self.tablet(id), Member { node: owner.host.node, boot: owner.host.boot });
        let mut group: Vec<NodeId> = self.0.borrow().nodes.keys().copied().collect();
        group.rotate_left(usize::from(owner.node.0) - 1);
        let (epoch, log) = before.map_or((Epoch(1), None), |before| (Epoch(before.epoch.0 + 1), before.log));
        let (table, range) = (TableId(id), KeyRange::default());
        let info = TabletInfo { id: TabletId(id), table, range, epoch, owner, group, log, move_to: None };
        self.put(&info);
        info
    }

    /// Assigns the tablet, recovers it, saves `first` in a new log and puts that in the map.
    pub async fn take_over(&self, id: u64, owner: &Node, first: &'static str) -> (Owned, Vec<Bytes>) {
        let info = self.assign(id, owner);
        let recovered = owner.logs.recover(&info, |_| ()).await.unwrap();
        if let Some(until) = recovered.contested_until {
            tokio::time::sleep_until(until).await;
        }
        let mut owned = owner.create(&info);
        owned.save(first.into(), &[]).await.unwrap();
        self.put(&TabletInfo { log: Some(owned.log.reference().clone()), ..info });
        (owned, recovered.payloads.into_iter().map(|(_, payload)| payload).collect())
    }
}

#[derive(Clone)]
pub struct Node {
    pub host: Arc<Host>,
    pub net: Net,
    pub store: Store,
    pub logs: Logs,
}

impl Node {
    pub async fn start(host: Arc<Host>, net: Net, disk: Arc<dyn Disk>, map: &Map, config: Config) -> Node {
        let store = Store::open(host.clone(), disk, map.0.subscribe(), config).await.unwrap();
        store.serve(&net).await.unwrap();
        let info = NodeInfo {
            id: host.node,
            boot: host.boot,
            state: NodeState::Up,
            machine: String::new(),
            peer_addr: String::new(),
            sql_addr: String::new(),
            http_addr: String::new(),
            plan: lg_types::cluster::NodePlan::Stay,
        };
        map.edit(|map| drop(map.nodes.insert(info.id, Arc::new(info))));
        Node { logs: Logs::start(host.clone(), net.clone(), map.0.subscribe()), host, net, store }
    }

    pub fn create(&self, info: &TabletInfo) -> Owned {
        let (sender, progress) = watch::channel(Progress::default());
        let log =
            self.logs.create(info, info.id, move |progress| drop(sender.send_replace(progress.clone())));
        Owned { log: Arc::new(log), progress }
    }
}

#[derive(Clone)]
pub struct Owned {
    pub log: Arc<Log>,
    pub progress: watch::Receiver<Progress>,
}

impl Owned {
    /// Waits for `done`, or else gives the reason why the log has ended.
    pub async fn until(&mut self, done: impl Fn(&Progress) -> bool) -> Result<(), String> {
        let progress =
            self.progress.wait_for(|progress| done(progress) || matches!(progress.health, Health::Ended(_)));
        match &*progress.await.unwrap() {
            progress @ Progress { health: Health::Ended(why), .. } if !done(progress) => Err(why.clone()),
            _ => Ok(()),
        }
    }

    pub async fn save(&mut self, payload: Bytes, fences: &[Fence]) -> Result<Lsn, String> {
        let lsn = self.log.append(payload, fences);
        self.until(|progress| progress.saved >= lsn).await.map(|()| lsn)
    }

    pub async fn confirm(&mut self) -> Result<(), String> {
        let ticket = self.log.confirm();
        self.until(|progress| progress.confirmed >= ticket).await
    }

    pub async fn stuck(&mut self) -> String {
        self.until(|progress| matches!(progress.health, Health::Stuck(_))).await.unwrap();
        format!("{:?}", self.progress.borrow().health)
    }
}

pub fn fence(key: &[u8], token: u64) -> Fence {
    Fence { span: Span::Key(key.into()), token: Token(token) }
}

pub fn range_fence(start: &[u8], end: &[u8], token: u64) -> Fence {
    Fence { span: Span::Range(KeyRange { start: start.into(), end: Some(end.into()) }), token: Token(token) }
}
