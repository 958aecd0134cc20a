//! Joins the shelf to the network and the disk. Whatever arrives during one write shares the next.
//!
//! The core thread only queues appends. The journal's thread checks them in order, just before it writes them.
//! A seal does not wait for that queue: whatever it overtakes is refused, and so was never acknowledged.
//!
//! The journal's thread may hold the state for long. Renewals need the core thread, so no request blocks on it there.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use lg_mux::{Net, Responder};
use lg_threads::doorbell::{self, Doorbell};
use lg_threads::prefetch::Lines;
use lg_types::cluster::ClusterMap;
use lg_types::{BootId, Host, TabletId, Timestamp, invariant};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::Disk;
use crate::copied::copied_runs;
use crate::disk::BLOCK;
use crate::journal::{Frame, Queue};
use crate::open::OpenLogs;
use crate::protocol::{Append, Appends, Confirm, Refusal, Seal, Standing, Unable, Verdict, Vet, unpack};
use crate::ring::{Ring, Spares};
use crate::scrub::{SCRUB_REST, Scrubber};
use crate::shelf::Shelf;

/// A write that takes this long is worth an operator's notice.
const STALLED: Duration = Duration::from_secs(2);
/// A write that takes this long explains why a log is stuck.
const LATE: Duration = Duration::from_millis(250);
/// The map can change hundreds of times a second, and a sweep visits every log.
const SWEEP_PAUSE: Duration = Duration::from_millis(200);
/// A write costs as much as dozens of updates' shards, so a store that takes more than this many bytes a second
/// lets them gather. One with fewer clients, whose delay would show, does not wait. See journal/the-owner.md.
const BUSY_RATE: u32 = 4 << 20;
/// The longest from the start of one write to that of the next.
const LONGEST_GATHER: Duration = Duration::from_millis(2);
/// The same in the transport's turns. While those are short there is CPU to spare, and clients would notice the wait.
const GATHER_TURNS: u32 = 5;
/// Nothing gathers for this long after a request that hurries: a few hand-overs of a hot key.
const HURRY: Duration = Duration::from_millis(10);
/// A frame of this size is worth its write.
const AMPLE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The size of each journal file, in whole blocks. An idle store keeps two, a busy one at least six.
    pub file_bytes: usize,
    /// Shards that are not pressed are refused once the untrimmed logs hold this much. Owners normally keep them
    /// far smaller.
    pub max_held_bytes: usize,
}

impl Default for Config {
    fn default() -> Config {
        Config { file_bytes: 1 << 20, max_held_bytes: 2 << 30 }
    }
}

/// A handle on this node's store. Cheap to clone.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    boot: BootId,
    config: Config,
    map: watch::Receiver<Arc<ClusterMap>>,
    spares: watch::Receiver<Spares>,
    opened: Mutex<Option<Opened>>,
    state: Mutex<State>,
    open_logs: OpenLogs,
    /// The shelf's, as of its last change.
    held_bytes: AtomicUsize,
    /// The frames that a restart would need.
    needed: Mutex<RangeInclusive<u64>>,
    writing_since: Mutex<Option<Instant>>,
    inbox: Mutex<Vec<(Appends, Responder<Verdict>)>>,
    /// A turn of the transport rings it once, so that one write takes all of that turn's appends.
    work: Arc<Doorbell>,
    failure: watch::Sender<Option<String>>,
}

/// What [`Store::open`] leaves for [`Store::serve`].
struct Opened {
    ring: Ring,
    scrubber: Scrubber,
    is_damaged: bool,
}

struct State {
    shelf: Shelf,
    durable_frame: u64,
    /// Some frame up to this one is missing from the disk, so all of them must be released.
    damaged_through: u64,
    /// Replies, each with the frame that must be durable first.
    waiting: VecDeque<(u64, Verdict, Responder<Verdict>)>,
}

impl Store {
    /// Reads the journal. The disk may be another cluster's, so nothing is written before [`Store::serve`].
    pub async fn open(
        host: Arc<Host>,
        disk: Arc<dyn Disk>,
        map: watch::Receiver<Arc<ClusterMap>>,
        config: Config,
    ) -> io::Result<Store> {
        let (ring, found) = Ring::open(&host, disk.clone(), config.file_bytes).await?;
        let is_damaged = found.damaged;
        if is_damaged {
            tracing::warn!("the journal is damaged; other stores will stand in for what it lost");
        }
        let last = found.frames.last().map(|frame| (frame.salt, frame.number, frame.oldest));
        let (salt, durable_frame, oldest) = last.unwrap_or_else(|| (host.random(), 0, 1));
        let scrubber = Scrubber { host: host.clone(), disk, spares: ring.spares(), salt };
        let (boot, queue) = (host.boot, Queue::new(salt, durable_frame, oldest, config.file_bytes / 4));
        let shelf = host.blocking(move || Shelf::replay(boot, &found.frames, is_damaged, queue)).await;
        let shelf =
            shelf.map_err(|_| io::Error::other("the journal holds an entry that cannot be decoded"))?;
        let (open_logs, held_bytes) = (shelf.open.clone(), shelf.bytes().into());
        let state = Mutex::new(State { shelf, durable_frame, damaged_through: 0, waiting: VecDeque::new() });
        let (writing_since, inbox, work, failure) = Default::default();
        let (spares, opened) =
            (ring.spares().subscribe(), Mutex::new(Some(Opened { ring, scrubber, is_damaged })));
        Ok(Store(Arc::new(Shared {
            boot,
            config,
            map,
            spares,
            opened,
            state,
            open_logs,
            held_bytes,
            needed: Mutex::new(oldest..=durable_frame),
            writing_since,
            inbox,
            work,
            failure,
        })))
    }

    /// Starts writing and answering. Call it once, before the cluster hears of this run.
    pub async fn serve(&self, net: &Net) -> io::Result<()> {
        let shared = &self.0;
        let Opened { mut ring, scrubber, is_damaged } = shared.opened.lock().take().expect("it serves once");
        ring.remove_unfinished().await?;
        // Records this run before any epoch can name it. A store that does not know a run counts as lost.
        let mut first = ring.make_room().await?.then(|| shared.state.lock().shelf.queue.pop()).flatten();
        if let Some(frame) = &first
            && ring.try_write(frame).await?
        {
            shared.acknowledge(frame.number, frame.oldest);
            first = None;
        }
        let copied = copied_runs(&*scrubber.disk, self.boots().split_off(1)).await;
        shared.state.lock().shelf.copied = copied;

        let store = shared.clone();
        net.serve::<Appends>(move |_, request, responder| store.receive(request, responder));
        let store = shared.clone();
        net.serve::<Confirm>(move |_, request, responder| responder.reply(&store.confirm(&request)));
        let (store, host) = (shared.clone(), scrubber.host.clone());
        net.serve::<Seal>(move |_, seal, responder| {
            let (store, host) = (store.clone(), host.clone());
            tokio::spawn(async move {
                let mut page = {
                    let shelf = &mut store.state().await.shelf;
                    // Should the log be lost with its ceiling, tokens go on above all clocks.
                    let _ = host.clock.hear(Timestamp(shelf.highest_token(seal.log.tablet).0));
                    shelf.seal(&seal, &store.map.borrow())
                };
                if let Some(page) = page.as_mut().filter(|page| page.standing == Standing::Copied)
                    && host.active_version() < Standing::COPIED_SINCE
                {
                    page.standing = Standing::Restarted;
                }
                responder.reply(&page);
            });
        });
        let store = shared.clone();
        net.serve::<Vet>(move |_, vet, responder| {
            let store = store.clone();
            tokio::spawn(async move { responder.reply(&store.state().await.shelf.vet(&vet)) });
        });
        let (host, disk) = (scrubber.host.clone(), scrubber.disk.clone());
        tokio::spawn(shared.clone().sweep());
        tokio::spawn(shared.clone().scrub(scrubber, is_damaged));
        tokio::spawn(shared.clone().stop_after(ring.keep_spares()));
        let commit = Box::pin(shared.clone().commit(host, net.clone(), disk.clone(), ring, first));
        tokio::spawn(shared.clone().stop_after(async move { disk.host(commit).await }));
        Ok(())
    }

    /// Why it takes no appends, in words for an operator.
    pub fn trouble(&self) -> Option<String> {
        let stalled = self.has_been_writing_for(STALLED);
        let unable = self.0.check_disk().and_then(|()| self.0.check_memory(self.held_bytes())).err();
        unable.map(|unable| unable.to_string()).or(stalled.then(|| "its disk has stalled".to_owned()))
    }

    pub fn is_disk_late(&self) -> bool {
        self.has_been_writing_for(LATE)
    }

    fn has_been_writing_for(&self, time: Duration) -> bool {
        self.0.writing_since.lock().is_some_and(|since| since.elapsed() >= time)
    }

    pub fn is_disk_full(&self) -> bool {
        self.0.check_disk() == Err(Unable::DiskFull)
    }

    /// Waits until the disk fails a write, and gives the cause. Only a restart makes the store write again.
    pub async fn stopped(&self) -> String {
        let mut failure = self.0.failure.subscribe();
        let cause = failure.wait_for(Option::is_some).await.expect("the sender is in self");
        cause.clone().unwrap_or_default()
    }

    /// The runs that have written to this journal, latest first.
    pub fn boots(&self) -> Vec<BootId> {
        self.0.state.lock().shelf.boots()
    }

    /// The tablets that it holds logs or fences of.
    pub fn tablets(&self) -> Vec<TabletId> {
        self.0.state.lock().shelf.tablets()
    }

    /// The size of the untrimmed logs and their fences.
    pub fn held_bytes(&self) -> usize {
        self.0.held_bytes.load(Relaxed)
    }
}

/// How long after the start of a write of `bytes` the next may start.
fn gathering(bytes: usize, turn: Duration) -> Duration {
    let at_busy_rate = || Duration::from_secs(bytes as u64) / BUSY_RATE;
    if bytes < AMPLE_BYTES {
        at_busy_rate().min(GATHER_TURNS * turn).min(LONGEST_GATHER)
    } else {
        Duration::ZERO
    }
}

impl Shared {
    /// For tasks of the core thread.
    async fn state(&self) -> MutexGuard<'_, State> {
        loop {
            if let Some(state) = self.state.try_lock() {
                return state;
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    fn receive(&self, request: Appends, responder: Responder<Verdict>) {
        // Refused here, since the journal's thread may be waiting for room on the disk, or have stopped.
        if let Err(unable) = self.check_boot(request.boot).and_then(|()| self.check_disk()) {
            return responder.reply(&Err(unable));
        }
        self.inbox.lock().push((request, responder));
        self.work.ring();
    }

    /// This thread has slept since it last saw these tablets, and would wait for memory a dozen times for each.
    fn prefetch(&self, arrived: &[(Appends, Responder<Verdict>)]) {
        let lists = || arrived.iter().map(|(request, _)| &request.appends[..]);
        lists().for_each(|list| Lines::of(list).first(BLOCK).prefetch());
        let tablets: Vec<_> =
            lists().flat_map(unpack::<Append>).flatten().map(|append| append.log.tablet).collect();
        self.state.lock().shelf.prefetch(&tablets);
    }

    fn append(&self, request: &Appends, responder: Responder<Verdict>) {
        let mut state = self.state.lock();
        let verdict = self.judge(request, &mut state);
        self.held_bytes.store(state.shelf.bytes(), Relaxed);
        let frame = state.shelf.queue.last();
        if verdict.is_err() || frame == state.durable_frame {
            drop(state);
            responder.reply(&verdict);
        } else {
            state.waiting.push_back((frame, verdict, responder));
        }
    }

    fn judge(&self, request: &Appends, state: &mut State) -> Verdict {
        self.check_disk()?;
        let (map, mut refused) = (self.map.borrow().clone(), Vec::new());
        let check_memory =
            |state: &State| if request.presses { Ok(()) } else { self.check_memory(state.shelf.bytes()) };
        for (index, append) in (0..).zip(unpack::<Append>(&request.appends)) {
            let append = append?;
            if !append.shards.is_empty() {
                check_memory(state)?;
            }
            refused.extend(state.shelf.append(&append, &map)?.map(|refusal| (index, refusal)));
        }
        // Otherwise a probe would say that all is well.
        check_memory(state).map(|()| refused)
    }

    fn confirm(&self, request: &Confirm) -> Verdict {
        self.check_boot(request.boot)?;
        let sealed = (0..).zip(&request.logs).filter(|&(_, &log)| !self.open_logs.has(log));
        Ok(sealed.map(|(index, _)| (index, Refusal::Sealed)).collect())
    }

    /// This run may have an old disk, and has forgotten its seals, so it acts for no earlier one.
    fn check_boot(&self, named: BootId) -> Result<(), Unable> {
        if named == self.boot { Ok(()) } else { Err(Unable::Restarted) }
    }

    fn check_disk(&self) -> Result<(), Unable> {
        match (self.failure.borrow().is_some(), self.spares.borrow().is_full()) {
            (true, _) => Err(Unable::Stopped),
            (false, true) => Err(Unable::DiskFull),
            (false, false) => Ok(()),
        }
    }

    fn check_memory(&self, held: usize) -> Result<(), Unable> {
        if held < self.config.max_held_bytes { Ok(()) } else { Err(Unable::MemoryFull) }
    }

    /// On a real disk this has a thread of its own, and goes from write to write without the core thread.
    async fn commit(
        self: Arc<Self>,
        host: Arc<Host>,
        net: Net,
        disk: Arc<dyn Disk>,
        mut ring: Ring,
        unwritten: Option<Frame>,
    ) -> io::Result<()> {
        if let Some(frame @ Frame { number, oldest, .. }) = unwritten {
            ring.write(frame).await?;
            self.acknowledge(number, oldest);
        }
        let (mut arrived, mut hurries_until) = (Vec::new(), Instant::now());
        loop {
            self.work.answer();
            std::mem::swap(&mut arrived, &mut self.inbox.lock());
            if arrived.iter().any(|(request, _)| request.hurries) {
                hurries_until = Instant::now() + HURRY;
            }
            self.prefetch(&arrived);
            arrived.drain(..).for_each(|(request, responder)| self.append(&request, responder));
            let frame = {
                let State { shelf, damaged_through, .. } = &mut *self.state.lock();
                ring.suspect_through = *damaged_through;
                let frame = ring.frame_to_release(shelf.bytes()).unwrap_or(0).max(*damaged_through);
                if frame >= shelf.queue.oldest() {
                    shelf.relocate(frame, self.config.file_bytes / 8);
                }
                let frame = shelf.queue.pop();
                *self.writing_since.lock() = frame.as_ref().map(|_| Instant::now());
                frame
            };
            let Some(frame) = frame else {
                self.work.rung().await;
                continue;
            };
            let (number, oldest, blocks) = (frame.number, frame.oldest, frame.blocks.clone());
            let began = Instant::now();
            let next_write = began + gathering(frame.entries().len(), net.usual_turn());
            ring.write(frame).await?;
            self.acknowledge(number, oldest);
            self.state.lock().shelf.queue.reuse(blocks);
            let now = Instant::now();
            host.meters.journal_writes.record(now - began);
            if (hurries_until..next_write).contains(&now) {
                disk.pause_until(next_write).await;
            }
        }
    }

    fn acknowledge(&self, number: u64, oldest: u64) {
        let mut state = self.state.lock();
        invariant!(number == state.durable_frame + 1, "frame {number} was written out of turn");
        (state.durable_frame, *self.needed.lock()) = (number, oldest..=number);
        let count = state.waiting.partition_point(|(frame, ..)| *frame <= number);
        let durable: Vec<_> = state.waiting.drain(..count).collect();
        drop(state);
        doorbell::batch(|| durable.into_iter().for_each(|(_, verdict, responder)| responder.reply(&verdict)));
    }

    /// A gap that was found at the start is closed too, or the next run would also count as lost.
    async fn scrub(self: Arc<Self>, scrubber: Scrubber, is_damaged: bool) {
        let needed = || self.needed.lock().clone();
        if is_damaged {
            self.repair(&scrubber.host).await;
        }
        sleep(SCRUB_REST / 3).await;
        loop {
            // A pass can miss a file that is being released just then.
            if !scrubber.is_whole(needed).await && !scrubber.is_whole(needed).await {
                self.repair(&scrubber.host).await;
            }
            scrubber.rest().await;
        }
    }

    /// Has everything that is held written again.
    async fn repair(&self, host: &Host) {
        host.meters.journals_damaged.add(1);
        let through = {
            let state = &mut *self.state().await;
            state.damaged_through = state.durable_frame;
            state.durable_frame
        };
        self.work.ring();
        while *self.needed.lock().start() <= through {
            sleep(SWEEP_PAUSE).await;
        }
        tracing::warn!("the store's journal was damaged, and has been written again");
        host.meters.journals_repaired.add(1);
    }

    async fn stop_after(self: Arc<Self>, disk_work: impl Future<Output = io::Result<()>>) {
        let Err(error) = disk_work.await else { return };
        tracing::error!("the shard store has stopped: {error}");
        let state = &mut *self.state.lock();
        self.failure.send_replace(Some(error.to_string()));
        let unjudged = std::mem::take(&mut *self.inbox.lock()).into_iter().map(|(_, responder)| responder);
        let responders = state.waiting.drain(..).map(|(_, _, responder)| responder).chain(unjudged);
        responders.for_each(|responder| responder.reply(&Err(Unable::Stopped)));
    }

    async fn sweep(self: Arc<Self>) {
        let mut changes = self.map.clone();
        loop {
            {
                let shelf = &mut self.state().await.shelf;
                shelf.sweep(&changes.borrow_and_update().clone());
                self.held_bytes.store(shelf.bytes(), Relaxed);
            }
            self.work.ring();
            sleep(SWEEP_PAUSE).await;
            if changes.changed().await.is_err() {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lg_types::{Epoch, NodeId};

    use super::*;
    use crate::MemoryDisk;
    use crate::protocol::LogId;

    #[test]
    fn appends_gather_only_while_they_are_many_and_turns_are_long() {
        let micros = |bytes, turn| gathering(bytes, Duration::from_micros(turn)).as_micros();
        assert_eq!([micros(30_000, 600), micros(30_000, 60)], [2000, 300]);
        assert_eq!([micros(420, 600), micros(AMPLE_BYTES, 600)], [100, 0]);
    }

    #[tokio::test]
    async fn it_confirms_and_reports_while_the_journals_thread_is_busy() {
        let (host, maps) = (Host::simulated(NodeId(1), Duration::ZERO, 1), watch::Sender::default());
        let logs = vec![LogId { tablet: TabletId(1), epoch: Epoch(1) }];
        let request = Confirm { boot: host.boot, logs };
        let store = Store::open(host, MemoryDisk::new(1), maps.subscribe(), Config::default()).await.unwrap();
        let (core, (answer, answered)) = (store.clone(), std::sync::mpsc::channel());
        let _busy = store.0.state.lock();
        std::thread::spawn(move || answer.send((core.0.confirm(&request).is_ok(), core.trouble())).unwrap());
        assert_eq!(answered.recv_timeout(Duration::from_secs(30)), Ok((true, None)));
    }
}
