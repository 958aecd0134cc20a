//! The interface for tablet owners, and what carries out the writer's decisions once in each turn.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Release};

use bytes::Bytes;
use lg_mux::{Call, Lane, Net};
use lg_shard::protocol::{LogId, Origin, Verdict};
use lg_shard::{Fence, Floor};
use lg_types::cluster::{ClusterMap, LogRef, TabletInfo};
use lg_types::{Host, NodeId, TabletId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::channel::Trouble;
use crate::remains::Recall;
use crate::tail::{Common, Tail};
use crate::writer::{Actions, RequestId, Writer};
use crate::{Delay, Lsn, Progress, Recovered, Superseded, Ticket};

/// All the logs that one node writes. Cheap to clone.
#[derive(Clone)]
pub struct Logs(Arc<Shared>);

struct Shared {
    host: Arc<Host>,
    net: Net,
    map: watch::Receiver<Arc<ClusterMap>>,
    writer: Mutex<Writer>,
    /// The writer will be polled before the transport next writes.
    is_due: AtomicBool,
    actions: Mutex<Actions>,
    alarm: watch::Sender<Option<Instant>>,
}

impl Logs {
    pub fn start(host: Arc<Host>, net: Net, map: watch::Receiver<Arc<ClusterMap>>) -> Logs {
        let writer = Mutex::new(Writer::new(host.node));
        let (is_due, actions, alarm) = Default::default();
        let shared = Arc::new(Shared { host, net, map, writer, is_due, actions, alarm });
        let owner = Arc::downgrade(&shared);
        shared.net.serve::<Recall>(move |_, recall, responder| {
            let recalled = owner.upgrade().and_then(|owner| owner.writer.lock().recall(recall));
            responder.reply(&recalled);
        });
        tokio::spawn(shared.clone().keep_time());
        tokio::spawn(shared.clone().follow_map());
        Logs(shared)
    }

    /// Starts the log of `info.epoch` on `info.group`, for `info.id` or for a new half of that tablet.
    /// Call it at most once for each id and epoch. Before putting the log in the map, save a payload, and all
    /// that were appended before that one was sent.
    ///
    /// `observer` is told of each change, in order, from the transport's task, which holds no lock of the log's. It is
    /// never called from inside a method of [`Log`], and may call them all.
    pub fn create(
        &self,
        info: &TabletInfo,
        id: TabletId,
        observer: impl Fn(&Progress) + Send + Sync + 'static,
    ) -> Log {
        // Locked first, so that no later map can reach the writer before this log does.
        let mut writer = self.0.writer.lock();
        let map = self.0.map.borrow().clone();
        let reference = LogRef::new(info.epoch, &info.group, &map);
        let parent = (id != info.id).then_some(LogId { tablet: info.id, epoch: info.epoch });
        let (log, origin) =
            (LogId { tablet: id, epoch: info.epoch }, Origin { parent, ..origin(info, &map) });
        let key = writer.create(log, origin, &reference, &map, Arc::new(observer));
        self.0.poll_soon();
        Log { shared: self.0.clone(), key, reference }
    }

    /// Seals `info.log` and reads it; without one there is nothing to read. It keeps trying until it is
    /// dropped, and tells `delayed` why.
    pub async fn recover(
        &self,
        info: &TabletInfo,
        delayed: impl Fn(Delay) + Send + Sync,
    ) -> Result<Recovered, Superseded> {
        let Some(log) = &info.log else { return Ok(Recovered::default()) };
        let Shared { host, net, map, .. } = &*self.0;
        let (id, origin) = (LogId { tablet: info.id, epoch: log.epoch }, origin(info, &map.borrow()));
        crate::recover::Recovery { host, net, map, id, origin, log }.run(delayed).await
    }
}

fn origin(info: &TabletInfo, map: &ClusterMap) -> Origin {
    Origin { table: info.table, start: info.range.start.clone(), map_version: map.version, parent: None }
}

impl Shared {
    fn poll_soon(self: &Arc<Self>) {
        if !self.is_due.swap(true, AcqRel) {
            let shared = self.clone();
            self.net.before_write(move || shared.poll());
        }
    }

    fn poll(self: &Arc<Self>) {
        self.is_due.store(false, Release);
        let actions = &mut *self.actions.lock();
        let mut writer = self.writer.lock();
        writer.departures.round_trip = self.net.round_trip();
        let deadline = writer.poll(Instant::now(), actions);
        drop(writer);
        actions.confirms.drain(..).for_each(|(to, id, request)| self.send(to, Lane::Lease, id, &request));
        actions.appends.drain(..).for_each(|(to, id, request)| self.send(to, Lane::Commit, id, &request));
        actions.reports.drain(..).for_each(|(observer, progress)| observer(&progress));
        // Deadlines move later with every reply. Waking early now and then is cheaper than following them.
        if deadline.is_some_and(|deadline| self.alarm.borrow().is_none_or(|alarm| deadline < alarm)) {
            self.alarm.send_replace(deadline);
        }
    }

    async fn keep_time(self: Arc<Self>) {
        let mut alarms = self.alarm.subscribe();
        loop {
            let alarm = *alarms.borrow_and_update();
            tokio::select! {
                biased;
                _ = alarms.changed() => {}
                () = sleep_until(alarm.unwrap_or_else(Instant::now)), if alarm.is_some() => {
                    self.alarm.send_replace(None);
                    self.poll_soon();
                }
            }
        }
    }

    fn send(self: &Arc<Self>, to: NodeId, lane: Lane, id: RequestId, request: &impl Call<Reply = Verdict>) {
        let shared = self.clone();
        self.net.call_then(to, lane, request, move |reply| {
            let answer = reply.map_err(Trouble::Net).and_then(|verdict| Ok(verdict?));
            shared.writer.lock().on_answer(id, answer, Instant::now());
            shared.poll_soon();
        });
    }

    async fn follow_map(self: Arc<Self>) {
        let (mut changes, mut known) = (self.map.clone(), Arc::new(ClusterMap::default()));
        while changes.changed().await.is_ok() {
            let mut writer = self.writer.lock();
            let map = changes.borrow_and_update().clone();
            writer.on_map(&map, !map.nodes.ptr_eq(&known.nodes));
            known = map;
            self.poll_soon();
        }
    }
}

/// One epoch of one tablet's log. No method waits. Dropping it stops the writing and the observer.
pub struct Log {
    shared: Arc<Shared>,
    key: u64,
    reference: LogRef,
}

impl Log {
    pub fn reference(&self) -> &LogRef {
        &self.reference
    }

    /// Queues a payload of any size, which is recovered whole or not at all.
    ///
    /// Stores check and raise `fences`. Use a higher token for a key only once the payloads with its
    /// lower ones, and the end of its last explicit lease, are saved. Fences that overlap need [`Fence::highest`].
    pub fn append(&self, payload: Bytes, fences: &[Fence]) -> Lsn {
        self.change(|tail, _| tail.append(payload, fences))
    }

    /// [`Log::append`] for payloads that can be read end to end. If the last one came this way too, and has not
    /// left yet, this one is added to it without its first `header` bytes, and the two share an [`Lsn`].
    ///
    /// `payload` is left empty, to be filled again.
    pub fn join(&self, payload: &mut Vec<u8>, header: usize, fences: &[Fence]) -> Lsn {
        self.change(|tail, common| tail.join(payload, header, fences, common))
    }

    /// Appends a payload, such as a checkpoint, after which stores may forget the fences under `floor`.
    /// Its exceptions are the older leases that are live as of this payload. It must not pass the
    /// saved clock ceiling.
    pub fn append_with_floor(&self, payload: Bytes, floor: Floor) -> Lsn {
        self.change(|tail, _| {
            let lsn = tail.append(payload, &[]);
            tail.propose_floor(&floor);
            lsn
        })
    }

    /// Asks for authority. All tickets that wait, of all this node's logs, share one round.
    pub fn confirm(&self) -> Ticket {
        self.change(|tail, _| tail.confirm())
    }

    /// Lets stores drop the payloads up to and including `through`, which a saved one has made needless.
    pub fn trim(&self, through: Lsn) {
        self.change(|tail, _| tail.trim(through));
    }

    /// Has the payloads so far taken even by stores whose memory is full. It is for those that must be saved before
    /// a log can be trimmed or dropped, and the caller bounds them.
    pub fn press(&self) {
        self.change(|tail, _| tail.press());
    }

    /// Has the payloads so far sent and written without waiting for others to join them. That costs more CPU, so it is
    /// for those that a line is waiting behind (journal/queues-and-hot-keys.md).
    pub fn hurry(&self) {
        self.shared.writer.lock().hurries = true;
        self.shared.poll_soon();
    }

    /// Payload bytes that are not yet saved. The caller bounds them.
    pub fn unsaved_bytes(&self) -> usize {
        self.shared.writer.lock().tail(self.key).unsaved_bytes()
    }

    /// Tells stores to drop a log that never was and never will be in the map, as after a failed split.
    pub fn discard(self) {
        let farewells = self.shared.writer.lock().discard(self.key, Instant::now());
        farewells.iter().for_each(|(to, request)| self.shared.net.notify(*to, Lane::Commit, request));
    }

    fn change<T>(&self, change: impl FnOnce(&mut Tail, &mut Common) -> T) -> T {
        let mut writer = self.shared.writer.lock();
        let (tail, common) = writer.touch(self.key);
        let result = change(tail, common);
        drop(writer);
        self.shared.poll_soon();
        result
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let mut writer = self.shared.writer.lock();
        let map = self.shared.map.borrow().clone();
        let observer = writer.remove(self.key, &map);
        drop(writer);
        drop(observer);
    }
}
