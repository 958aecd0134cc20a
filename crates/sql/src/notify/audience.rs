//! The listeners' side: one node's sessions that listen in one database. Each gets every notification, or is ended.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use lg_catalog::Oid;
use lg_memory::{Charge, Work};
use lg_mux::{Receiver, Sender};
use lg_types::{HashMap, NodeId, Result, SqlState, Timestamp};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, oneshot};
use tokio::time::{sleep, timeout};

use super::announce::Announcement;
use super::{MAX_BYTES, Notification, is_gone};
use crate::activity::{Activity, Ending};
use crate::server::Node;
use crate::store::Listeners;

/// How often it asks whether it is still on the list, and how long it waits to hear.
const CHECK_PERIOD: Duration = Duration::from_secs(1);
const CHECK_PATIENCE: Duration = Duration::from_secs(30);

/// A listener that is less far behind is not ended to make room for others' notifications.
const SMALL_BACKLOG: usize = 1 << 20;

#[derive(Default)]
pub struct Audiences {
    by_database: Mutex<BTreeMap<Oid, Arc<Audience>>>,
    /// All notifications that the node holds count as one client's.
    work: Work,
}

pub struct Held {
    pub notification: Notification,
    _charge: Charge,
}

/// One transaction's notifications.
enum Arrived {
    Held(Vec<Arc<Held>>),
    /// There is only room for their channels.
    Refused(BTreeSet<String>),
}

struct Audience {
    database: Oid,
    joined: Timestamp,
    is_listed: OnceCell<()>,
    members: Mutex<Members>,
}

#[derive(Default)]
struct Members {
    /// Both go by pid.
    all: BTreeMap<u32, Arc<Inbox>>,
    by_channel: HashMap<String, BTreeSet<u32>>,
    /// Is closed once the latest announcement has been dealt with.
    latest: Option<oneshot::Receiver<()>>,
}

struct Inbox {
    activity: Arc<Activity>,
    unsent: Mutex<Unsent>,
    arrival: Notify,
}

#[derive(Default)]
struct Unsent {
    all: VecDeque<Arc<Held>>,
    bytes: usize,
    has_missed: bool,
}

/// One session's place in an audience.
pub struct Listener {
    audience: Arc<Audience>,
    inbox: Arc<Inbox>,
    channels: BTreeSet<String>,
}

impl Members {
    fn on(&self, channel: &str) -> impl Iterator<Item = &Arc<Inbox>> {
        self.by_channel.get(channel).into_iter().flatten().filter_map(|pid| self.all.get(pid))
    }
}

impl Inbox {
    fn push(&self, held: &Arc<Held>) {
        let mut unsent = self.unsent.lock();
        if unsent.has_missed || unsent.bytes + held.notification.bytes() > 2 * MAX_BYTES {
            drop(unsent);
            return self.miss();
        }
        unsent.bytes += held.notification.bytes();
        unsent.all.push_back(held.clone());
        self.arrival.notify_one();
    }

    fn miss(&self) {
        *self.unsent.lock() = Unsent { has_missed: true, ..Unsent::default() };
        self.activity.end(Ending::MissedNotification);
    }
}

impl Audiences {
    /// Ends the listeners that are furthest behind until the budget allows `bytes` more, if that helps.
    fn make_room(&self, bytes: usize) -> bool {
        while !self.work.run(|| lg_memory::has_room(bytes)) {
            let audiences = Vec::from_iter(self.by_database.lock().values().cloned());
            let inboxes =
                audiences.iter().flat_map(|own| Vec::from_iter(own.members.lock().all.values().cloned()));
            let backlog = |own: &Arc<Inbox>| own.unsent.lock().bytes;
            match inboxes.filter(|own| backlog(own) > SMALL_BACKLOG).max_by_key(backlog) {
                Some(furthest) => furthest.miss(),
                None => return false,
            }
        }
        true
    }

    fn hold(&self, notifications: Vec<Notification>) -> Arrived {
        if !self.make_room(notifications.iter().map(Notification::bytes).sum()) {
            return Arrived::Refused(notifications.into_iter().map(|own| own.channel).collect());
        }
        let held = |notification: Notification| {
            Arc::new(Held { _charge: self.work.run(|| Charge::new(notification.bytes())), notification })
        };
        Arrived::Held(notifications.into_iter().map(held).collect())
    }
}

impl Listener {
    /// Returns once its node is on the list. It has no channel yet.
    pub(super) async fn join(node: &Arc<Node>, database: Oid, activity: &Arc<Activity>) -> Result<Listener> {
        let inbox =
            Arc::new(Inbox { activity: activity.clone(), unsent: Mutex::default(), arrival: Notify::new() });
        let audience = {
            let mut audiences = node.audiences.by_database.lock();
            let audience = audiences.entry(database).or_insert_with(|| {
                let (joined, (is_listed, members)) = (node.host.clock.now(), Default::default());
                let audience = Arc::new(Audience { database, joined, is_listed, members });
                tokio::spawn(keep(Arc::downgrade(node), audience.clone()));
                audience
            });
            audience.members.lock().all.insert(activity.pid, inbox.clone());
            audience.clone()
        };
        let listener = Listener { audience: audience.clone(), inbox, channels: BTreeSet::new() };
        let listing = || Listeners(database).join(&node.gateway, node.host.node, audience.joined);
        match audience.is_listed.get_or_try_init(listing).await {
            // The session's own transaction has not committed.
            Err(cause) if cause.state == SqlState::OUTCOME_UNKNOWN => {
                Err(lg_types::Error { state: SqlState::SERIALIZATION_FAILURE, ..cause })
            }
            listed => listed.map(|_| listener),
        }
    }

    pub(super) fn count_channels(&self) -> usize {
        self.channels.len()
    }

    /// All at once. `channels` says whether it is to listen to each.
    pub(super) fn change(&mut self, leaves_all: bool, channels: &imbl::OrdMap<String, bool>) {
        let (by_channel, pid) = (&mut self.audience.members.lock().by_channel, self.inbox.activity.pid);
        let is_left = |own: &String| channels.get(own).map_or(leaves_all, |listens| !listens);
        for channel in self.channels.extract_if(.., is_left) {
            if by_channel.get_mut(&channel).is_some_and(|pids| pids.remove(&pid) && pids.is_empty()) {
                by_channel.remove(&channel);
            }
        }
        for (channel, _) in channels.iter().filter(|(_, listens)| **listens) {
            self.channels.insert(channel.clone());
            by_channel.entry(channel.clone()).or_default().insert(pid);
        }
    }

    /// The next that its client has yet to be sent.
    pub fn take(&self) -> Option<Arc<Held>> {
        let Unsent { all, bytes, .. } = &mut *self.inbox.unsent.lock();
        let mut taken =
            std::iter::from_fn(|| all.pop_front()).inspect(|own| *bytes -= own.notification.bytes());
        let next = taken.find(|own| self.channels.contains(&own.notification.channel));
        if !all.is_empty() {
            self.inbox.arrival.notify_one();
        }
        next
    }

    /// Returns when there may be more to take.
    pub fn arrival(&self) -> impl Future<Output = ()> + use<> {
        let inbox = self.inbox.clone();
        async move { inbox.arrival.notified().await }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.change(true, &Default::default());
        self.audience.members.lock().all.remove(&self.inbox.activity.pid);
    }
}

/// Closes `audience` once it is empty, or may have been struck off the list.
async fn keep(node: Weak<Node>, audience: Arc<Audience>) {
    loop {
        sleep(CHECK_PERIOD).await;
        let Some(node) = node.upgrade() else { return };
        let list = Listeners(audience.database);
        let is_struck_off = audience.is_listed.initialized() && {
            let read = async {
                loop {
                    match list.read(&node.gateway).await {
                        Ok(nodes) => return nodes,
                        Err(_) => sleep(CHECK_PERIOD).await,
                    }
                }
            };
            timeout(CHECK_PATIENCE, read).await.unwrap_or_default().get(&node.host.node)
                != Some(&audience.joined)
        };
        {
            let mut audiences = node.audiences.by_database.lock();
            let members = audience.members.lock();
            if !is_struck_off && !members.all.is_empty() {
                continue;
            }
            audiences.remove(&audience.database);
            members.all.values().for_each(|own| own.activity.end(Ending::MissedNotification));
        }
        // If this fails, the next sender does it.
        let _ = list.strike_off(&node.gateway, node.host.node, audience.joined).await;
        return;
    }
}

pub fn serve(node: &Arc<Node>) {
    let own = node.clone();
    node.net.accept(move |from, Announcement { database, joined, notifications }, sender, receiver| {
        let Some(audience) =
            own.audiences.by_database.lock().get(&database).filter(|own| own.joined == joined).cloned()
        else {
            return sender.finish();
        };
        // A transaction that has seen another's commit announces later, so this order is that of the commits.
        let (done, next) = oneshot::channel::<()>();
        let (earlier, node) = (audience.members.lock().latest.replace(next), own.clone());
        own.host.statement_runtime().spawn(async move {
            let (mut sender, arrived) = (sender, node.audiences.hold(notifications));
            let has_committed = outcome(&node, from, &mut sender, receiver).await;
            if let Some(earlier) = earlier {
                let _ = earlier.await;
            }
            audience.pass_on(arrived, has_committed);
            drop(done);
            sender.finish();
        });
    });
}

/// Whether the sender's transaction has committed. `None` if this node cannot know.
async fn outcome(node: &Node, from: NodeId, sender: &mut Sender, mut receiver: Receiver) -> Option<bool> {
    // A sender that was cancelled has stopped hearing, but has finished its stream.
    let _ = sender.send(Bytes::new()).await;
    tokio::select! {
        biased;
        told = receiver.recv() => told.ok().map(|message| message.is_some()),
        () = is_gone(node, from) => None,
    }
}

impl Audience {
    fn pass_on(&self, arrived: Arrived, has_committed: Option<bool>) {
        let miss = |channel: &str| self.members.lock().on(channel).for_each(|inbox| inbox.miss());
        match (arrived, has_committed) {
            (_, Some(false)) => {}
            (Arrived::Refused(channels), _) => channels.iter().for_each(|channel| miss(channel)),
            (Arrived::Held(all), None) => all.iter().for_each(|held| miss(&held.notification.channel)),
            (Arrived::Held(all), Some(true)) => {
                for held in all {
                    self.members.lock().on(&held.notification.channel).for_each(|inbox| inbox.push(&held));
                }
            }
        }
    }
}
