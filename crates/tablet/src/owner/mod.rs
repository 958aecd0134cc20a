//! A node's tablets: follows the map, routes requests to them, and reports on them.

mod forfeit;
mod gateways;
mod lifecycle;
mod parting;
mod readers;
mod recut;
mod regroup;
mod resolve;
mod rolled_back;
mod room;
mod slot;
mod together;
mod undecided;

pub use rolled_back::RolledBack;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use imbl::ordmap::DiffItem;
use lg_log::Logs;
use lg_mux::{Net, Responder};
use lg_rows::{InUse, ReliedOn, Storage};
use lg_types::cluster::{ClusterMap, Control, TabletInfo, Wish};
use lg_types::{Epoch, HashMap, Host, NodeId, Patience, TableId, TabletId};
use parking_lot::Mutex;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;

use crate::Config;
use crate::guests;
use crate::job::{self, Serve};
use crate::protocol::{self, Op, Refusal, Renew, RenewSoon, Renewed, Request, Response};
use crate::tablet::SLICE_BYTES;
use crate::time::BUSY_TICK;
use parting::Parting;
use slot::Slot;

type Answering<O> = Responder<Response<<O as Op>::Output>>;
type Reply<O> = Result<<O as Op>::Output, Refusal>;

/// Owns the tablets that the map gives this node, until it is dropped.
pub struct Tablets {
    node: Arc<Node>,
    follower: JoinHandle<()>,
}

struct Node {
    host: Arc<Host>,
    net: Net,
    control: Arc<dyn Control>,
    logs: Logs,
    storage: Arc<Storage>,
    config: Config,
    slots: Mutex<HashMap<TabletId, Arc<Slot>>>,
    partings: Mutex<HashMap<(TabletId, Epoch), Arc<Parting>>>,
    /// Over all its tablets.
    requests_per_second: AtomicU32,
    /// When a gateway last took a snapshot of them all.
    last_snapshot: Mutex<Option<Instant>>,
    readers: readers::Register,
    /// How long paused tablets wait for their successors' first records before they give up.
    recuts: Patience<2000>,
    regroups: regroup::Turns,
}

impl Tablets {
    pub fn start(
        host: Arc<Host>,
        net: Net,
        control: Arc<dyn Control>,
        logs: Logs,
        storage: Arc<Storage>,
        config: Config,
    ) -> Tablets {
        let (slots, partings, requests_per_second, last_snapshot, recuts) = Default::default();
        let node = Arc::new(Node {
            host,
            net,
            control,
            logs,
            storage,
            config,
            slots,
            partings,
            requests_per_second,
            last_snapshot,
            recuts,
            readers: Default::default(),
            regroups: Default::default(),
        });
        node.serve_all();
        Tablets { follower: tokio::spawn(node.clone().follow()), node }
    }
}

impl Drop for Tablets {
    fn drop(&mut self) {
        self.follower.abort();
        self.node.partings.lock().clear();
        std::mem::take(&mut *self.node.slots.lock()).values().for_each(|slot| drop(slot.close()));
    }
}

impl Node {
    fn serve_all(self: &Arc<Self>) {
        macro_rules! serve {
            ($($op:ident)*) => { $(self.serve::<protocol::$op>();)* };
        }
        serve!(Read Lock Unlock KeepAlive Blockers Commit Prepare Decide Apply Acquire Release Use);
        serve!(FindLeases Revoke Now Pin Keep PlanScan Survey ListLeases Inquire OpenPrepares Retire Vouch);
        serve!(Unpin Count CountOnce AcquireRow FindNamed LockNamed AreLive RenewAll ReleaseLocal Convert GiveUp);
        serve!(WaitsAmong Obstacles Untangle Reserve Glance LockFirst GiveBack Watch BarWatchers KeyWrites Claimants);
        serve!(Expect StopExpecting LockGaps KeepChanges PlanChanges OutlineLeases Measure AdmitSharers);
        serve!(Sift LockUnchanged NarrowRead Peek IsTableLocked Offer TakeOffer);
        serve!(NodeNow FreshRead Changed AwaitTurn Drain LockBriefly BarReaders AreReadersBarred NoteTableLock);
        self.serve_renewals::<Renew>(|renew| renew, |live| live);
        self.serve_renewals::<RenewSoon>(|soon| &soon.renew, |live| Renewed { live, is_confirmed: true });
        let node = Arc::downgrade(self);
        self.net.serve(move |_, parting::RenewedSinceStop(id, epoch), responder| {
            responder.reply(&node.upgrade().and_then(|node| node.renewed_since_stop(id, epoch)));
        });
        let node = Arc::downgrade(self);
        self.control.on_wish(Box::new(move |wish| {
            let ids = match &wish {
                Wish::Cut(id, _) => std::slice::from_ref(id),
                Wish::Forfeit(loss, _) => std::slice::from_ref(&loss.tablet),
                Wish::Join(ids) | Wish::Keep(ids) => ids,
            };
            ids.iter().filter_map(|&id| node.upgrade()?.slot(id)).for_each(|slot| slot.hear(wish.clone()));
        }));
        let node = Arc::downgrade(self);
        self.net.serve(move |_, undecided::AllPrepares, responder| {
            responder.reply(&node.upgrade().map(|node| node.all_prepares()).unwrap_or_default());
        });
        let node = Arc::downgrade(self);
        self.net.serve(move |_, commits: undecided::ShareCommits, responder| {
            responder.reply(&node.upgrade().map(|node| node.share_commits(&commits)).unwrap_or_default());
        });
        let node = Arc::downgrade(self);
        self.net.serve(move |_, question: rolled_back::PreparedRows, responder| {
            responder.reply(&node.upgrade().and_then(|node| node.prepared_rows(question)));
        });
        self.serve_together();
        let node = Arc::downgrade(self);
        self.net.serve(move |_, crate::readers::Readers(all), _| {
            _ = node.upgrade().map(|node| node.readers.note(all))
        });
        self.serve_stores(|question: &InUse| question.tablet);
        self.serve_stores(|question: &ReliedOn| question.0.tablet);
    }

    fn serve_stores<Q: lg_mux::Call<Reply = Option<Vec<bool>>>>(self: &Arc<Self>, tablet: fn(&Q) -> TabletId)
    where
        (NodeId, Q): Serve<Answer = Vec<bool>>,
    {
        let node = Arc::downgrade(self);
        self.net.serve::<Q>(move |store, question, responder| {
            let slot = node.upgrade().and_then(|node| node.slot(tablet(&question)));
            let job = job::new((store, question), None, |answer| responder.reply(&answer.ok()));
            if let Some(slot) = slot {
                slot.submit(job);
            }
        });
    }

    fn serve<O: Op + Serve<Answer = <O as Op>::Output>>(self: &Arc<Self>) {
        let node = Arc::downgrade(self);
        self.net.serve_encoded::<Request<O>>(move |_, arrived| {
            let Some(node) = node.upgrade() else { return };
            // Only these have a part for each of millions of rows, and no cancellation that must not overtake them.
            let is_commit = [protocol::Commit::METHOD, protocol::Prepare::METHOD].contains(&O::METHOD);
            if !is_commit || arrived.bytes() <= SLICE_BYTES {
                return node.accept(arrived.decode());
            }
            let arrived = arrived.into_owned();
            node.host.clone().spawn_blocking(move || {
                let decoded = arrived.decode();
                node.net.clone().before_write(move || node.accept(decoded));
            });
        });
    }

    fn accept<O: Op + Serve<Answer = <O as Op>::Output>>(&self, call: Option<(Request<O>, Answering<O>)>) {
        if let Some((request, reply)) = self.admit(call, |op| op.once().is_some()) {
            if O::METHOD == protocol::NodeNow::METHOD {
                *self.last_snapshot.lock() = Some(Instant::now());
            }
            self.submit(request, reply);
        }
    }

    /// A tablet that has stopped is asked `question`, and `answer` takes the leases that it has renewed.
    fn serve_renewals<O: Op + Serve<Answer = <O as Op>::Output>>(
        self: &Arc<Self>,
        question: fn(&O) -> &Renew,
        answer: fn(<Renew as Op>::Output) -> <O as Op>::Output,
    ) {
        let node = Arc::downgrade(self);
        self.net.serve_encoded::<Request<O>>(move |_, arrived| {
            let Some(node) = node.upgrade() else { return };
            let Some((request, reply)) = node.admit(arrived.decode(), |_| false) else { return };
            if let Some(parting) = node.parting(request.tablet, request.epoch)
                && let Some(live) = parting.renew(question(&request.op))
            {
                return parting.confirm(move |has_authority| {
                    reply(has_authority.then(|| answer(live)).ok_or(Refusal::Moved))
                });
            }
            node.submit(request, reply);
        });
    }

    /// A request with the way to answer it, unless it is passed on or refused at once.
    fn admit<O: Op>(
        &self,
        call: Option<(Request<O>, Answering<O>)>,
        saves: fn(&O) -> bool,
    ) -> Option<(Request<O>, impl FnOnce(Reply<O>) + Send + use<O>)> {
        let (mut request, responder) = call?;
        if let Some((owner, lane)) = request.forward.take() {
            self.net.call_then(owner, lane, &request, |response| {
                if let Ok(response) = response {
                    responder.reply(&response);
                }
            });
            return None;
        }
        let host = self.host.clone();
        let heard = host.clock.hear(request.clock);
        let is_saved = saves(&request.op);
        let came = tracing::enabled!(target: "probe::stage", tracing::Level::TRACE).then(Instant::now);
        let reply = move |result| {
            if let Some(came) = came {
                let stage = if is_saved { "owner_write" } else { "owner_other" };
                tracing::trace!(target: "probe::stage", stage, micros = came.elapsed().as_micros());
            }
            guests::reply(responder, Response { clock: host.clock.latest(), result }, is_saved)
        };
        if let Err(error) = heard {
            reply(Err(Refusal::Failed(error)));
            return None;
        }
        let is_warranted = request.waited.take_if(|waited| *waited == lg_types::warrant::WARRANTED).is_some();
        if is_warranted && self.host.clock.predates_catalog(request.clock) {
            reply(Err(Refusal::Unserved));
            return None;
        }
        Some((request, reply))
    }

    fn submit<O: Serve>(
        &self,
        request: Request<O>,
        reply: impl FnOnce(Result<O::Answer, Refusal>) + Send + 'static,
    ) {
        let mut job = job::new(request.op, request.layout, reply);
        job.progress().first_sent = request.waited.and_then(|waited| Instant::now().checked_sub(waited));
        if let Some(slot) = self.slot(request.tablet).filter(|slot| slot.info.epoch == request.epoch) {
            slot.submit(job);
        }
    }

    fn slot(&self, id: TabletId) -> Option<Arc<Slot>> {
        self.slots.lock().get(&id).cloned()
    }

    fn add_slot(&self, info: Arc<TabletInfo>) -> Arc<Slot> {
        let slot = Arc::new(Slot::new(info));
        self.slots.lock().insert(slot.info.id, slot.clone());
        slot
    }

    fn remove_slot(&self, slot: &Arc<Slot>) {
        slot.close();
        self.slots.lock().retain(|_, other| !Arc::ptr_eq(other, slot));
    }

    fn all_slots(&self) -> Vec<Arc<Slot>> {
        self.slots.lock().values().cloned().collect()
    }

    /// Runs one task for each tablet that this node has in each epoch.
    async fn follow(self: Arc<Self>) {
        let (mut maps, mut known) = (self.control.watch(), Arc::new(ClusterMap::default()));
        let mut tasks = JoinSet::new();
        let mut reports = tokio::time::interval(BUSY_TICK);
        reports.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        maps.mark_changed();
        let mut room = pin!(room::free_full_disks(&self));
        loop {
            tokio::select! {
                biased;
                changed = maps.changed() => {
                    if changed.is_err() {
                        return;
                    }
                    let map = maps.borrow_and_update().clone();
                    let tables = changed_tables(&known, &map);
                    let concerned = |slot: &&Arc<Slot>| concerns(&known, &map, &tables, &slot.info);
                    self.all_slots().iter().filter(concerned).for_each(|slot| slot.map_changed());
                    for info in changed_tablets(&known, &map, &tables).filter(|info| self.should_open(info)) {
                        // A `REVOKE` waits for no node that is down, so this one may have missed some.
                        self.host.clock.note_catalog_change();
                        tasks.spawn(lifecycle::take_over(self.clone(), self.add_slot(info.clone())));
                    }
                    known = map;
                }
                Some(ended) = tasks.join_next() => match ended {
                    Ok(heirs) => {
                        // Control moves no piece before it has heard of its load.
                        if !heirs.is_empty() {
                            reports.reset_immediately();
                        }
                        for heir in heirs {
                            tasks.spawn(lifecycle::serve(self.clone(), heir));
                        }
                    }
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    Err(_) => return,
                },
                _ = reports.tick(), if !tasks.is_empty() => self.report(),
                never = &mut room => match never {},
            }
            if tasks.is_empty() {
                self.report();
            }
        }
    }

    fn should_open(&self, info: &TabletInfo) -> bool {
        let mine = (info.owner.node, info.owner.boot) == (self.host.node, self.host.boot);
        mine && !info.is_open() && self.slot(info.id).is_none_or(|slot| slot.info.epoch < info.epoch)
    }

    fn report(&self) {
        let map = self.control.map();
        let reports: BTreeMap<_, _> =
            self.all_slots().iter().map(|slot| (slot.info.id, slot.report(self, &map))).collect();
        let total: f32 = reports.values().map(|report| report.requests_per_second).sum();
        self.requests_per_second.store(total as u32, Relaxed);
        self.control.report(reports);
    }

    /// What the map now says of a tablet, unless that epoch is over.
    fn current(&self, info: &TabletInfo) -> Option<Arc<TabletInfo>> {
        let map = self.control.map();
        let now = map.tablet_at(info.table, &info.range.start)?;
        ((now.id, now.epoch) == (info.id, info.epoch)).then(|| now.clone())
    }

    /// One tablet's share of the node's log.
    fn flush_after(&self) -> u64 {
        let share = self.config.node_log_bytes / self.slots.lock().len().max(1) as u64;
        share.clamp(self.config.flush_bytes / 8, self.config.flush_bytes)
    }
}

/// In a large cluster the map changes all the time, and nearly always for other tablets.
fn concerns(old: &ClusterMap, new: &ClusterMap, tables: &BTreeSet<TableId>, tablet: &TabletInfo) -> bool {
    let entry = |map: &ClusterMap| map.tablet_at(tablet.table, &tablet.range.start).map(Arc::as_ptr);
    !old.nodes.ptr_eq(&new.nodes) || tables.contains(&tablet.table) && entry(old) != entry(new)
}

fn changed_tables(old: &ClusterMap, new: &ClusterMap) -> BTreeSet<TableId> {
    let table = |change| match change {
        DiffItem::Add(&table, _)
        | DiffItem::Remove(&table, _)
        | DiffItem::Update { new: (&table, _), .. } => table,
    };
    old.tables.diff(&new.tables).map(table).collect()
}

/// Skips whatever the two maps share, so a change costs little however many tablets there are.
fn changed_tablets<'a>(
    old: &'a ClusterMap,
    new: &'a ClusterMap,
    tables: &'a BTreeSet<TableId>,
) -> impl Iterator<Item = &'a Arc<TabletInfo>> {
    tables.iter().filter_map(|table| new.tables.get_key_value(table)).flat_map(|(table, tablets)| {
        let changes = old.tables.get(table).map(|before| before.diff(tablets));
        let all = changes.is_none().then(|| tablets.values());
        let changed = changes.into_iter().flatten().filter_map(|change| match change {
            DiffItem::Add(_, tablet) | DiffItem::Update { new: (_, tablet), .. } => Some(tablet),
            DiffItem::Remove(..) => None,
        });
        changed.chain(all.into_iter().flatten())
    })
}
