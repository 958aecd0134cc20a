//! Has owners keep this node's snapshots readable, for as long as they are in use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lg_mux::Lane;
use lg_tablet::protocol::{Keep, Op, Pin, SNAPSHOT_TERM, Unpin};
use lg_tablet::readers::{Care, Reader, Readers, WhoReads};
use lg_types::cluster::ClusterMap;
use lg_types::{KeyRange, NodeId, TableId, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{KEEP_TERM, PORTABLE_TERM, Scope, Snapshot, Taken};
use crate::{Gateway, Table};

const TELL_EVERY: Duration = Duration::from_secs(SNAPSHOT_TERM.as_secs() / 5);
/// At this age a snapshot is kept, before owners that are short of memory would give it up. Keeping can cost each
/// tablet a flush, and a younger snapshot's reader loses little by starting again.
const KEEP_AFTER: Duration = Duration::from_secs(3);
/// How long a portable snapshot outlasts its session, as when this node is stopped.
const PARTING_TERM: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Snapshots(Mutex<Vec<InUse>>);

struct InUse {
    taken: Weak<Taken>,
    at: Timestamp,
    scope: Scope,
    since: Instant,
    /// When owners last heard of it. Those that have must hear of its end.
    told: Option<Instant>,
    /// When they first did that. They hear of it again, in case a tablet was moving.
    ended: Option<Instant>,
    is_portable: bool,
}

impl Snapshots {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// That of the snapshot of this time, while it is in use.
    pub(super) fn scope_at(&self, at: Timestamp) -> Option<Scope> {
        self.0.lock().iter().rfind(|own| own.at == at && own.is_live()).map(|own| own.scope.clone())
    }
}

impl InUse {
    fn is_live(&self) -> bool {
        self.taken.strong_count() > 0
    }

    /// Before [`Readers::SINCE`], an owner that moves a tablet does not ask, but expects to be told at once.
    fn is_due(&self, now: Instant, is_expected: bool) -> bool {
        let is_news = if self.is_live() { is_expected && self.told.is_none() } else { self.ended.is_none() };
        is_news || now - self.told.unwrap_or(self.since) >= TELL_EVERY
    }

    /// What to tell owners now, and the ones to tell unless that is every node.
    fn reader(&self, map: &ClusterMap, now: Instant) -> (Reader, Option<BTreeSet<NodeId>>) {
        let owners = self.scope.few_owners(map);
        let care = match (self.is_live(), self.is_portable) {
            (true, true) => Care::Keep(PORTABLE_TERM),
            (false, true) => Care::Keep(PARTING_TERM),
            (false, false) => Care::End,
            (true, false) if now - self.since < KEEP_AFTER => Care::Pin,
            (true, false) if owners.is_none() => Care::KeepOncePassed(KEEP_TERM),
            (true, false) => Care::Keep(KEEP_TERM),
        };
        (Reader { at: self.at, keys: self.scope.outline(), care }, owners)
    }
}

impl Scope {
    /// Its tablets' owners, unless it has more tablets than there are nodes.
    fn few_owners(&self, map: &ClusterMap) -> Option<BTreeSet<NodeId>> {
        let (mut tablets, mut owners) = (BTreeSet::new(), BTreeSet::new());
        for tablet in self.0.as_ref()?.iter().flat_map(|(table, range)| map.tablets_in(*table, range)) {
            tablets.insert(tablet.id);
            owners.insert(tablet.owner.node);
            if tablets.len() > map.nodes.len() {
                return None;
            }
        }
        Some(owners)
    }

    /// See [`Reader::keys`].
    fn outline(&self) -> Option<Vec<(TableId, KeyRange)>> {
        let mut tables = BTreeMap::new();
        for (table, range) in self.0.as_ref()?.iter() {
            let all = tables.entry(*table).or_insert_with(|| range.clone());
            *all = all.hull(range);
        }
        Some(tables.into_iter().collect())
    }
}

impl Gateway {
    /// `take` runs under the list's lock, so that no owner's question can pass between a snapshot's time and its entry.
    pub(super) fn register(&self, is_portable: bool, take: impl FnOnce() -> Taken) -> Snapshot {
        let mut all = self.snapshots.0.lock();
        let snapshot = Snapshot(Arc::new(take()));
        let (taken, at, scope) = (Arc::downgrade(&snapshot.0), snapshot.at(), snapshot.0.scope.clone());
        if is_portable {
            // The snapshot that it was made from lives on under the same time.
            all.retain(|own| own.at != at || own.is_portable);
        }
        all.push(InUse { taken, at, scope, since: Instant::now(), told: None, ended: None, is_portable });
        self.busy.notify_one();
        snapshot
    }

    /// Ends it for owners, as if its last clone had been dropped.
    pub fn give_up_snapshot(&self, snapshot: &Snapshot) {
        let mut all = self.snapshots.0.lock();
        let is_it = |own: &&mut InUse| own.taken.as_ptr() == Arc::as_ptr(&snapshot.0);
        all.iter_mut().filter(is_it).for_each(|own| own.taken = Weak::new());
    }

    pub(crate) fn serve_readers(self: &Arc<Self>) {
        let gateway = self.clone();
        self.net.serve(move |_, WhoReads { clock }, responder| {
            gateway.host.clock.observe(clock);
            let (map, now, mut all) = (gateway.control.map(), Instant::now(), gateway.snapshots.0.lock());
            let answer = |own: &mut InUse| {
                own.told.get_or_insert(own.since);
                own.reader(&map, now).0
            };
            responder.reply(&all.iter_mut().filter(|own| own.is_live()).map(answer).collect());
        });
    }

    /// All snapshots go together, once any is due.
    pub(crate) fn pin_snapshots(self: &Arc<Self>) {
        let (map, now, mut all) = (self.control.map(), Instant::now(), self.snapshots.0.lock());
        let tells_tablets = self.host.active_version() < Readers::SINCE;
        all.retain(|own| own.is_live() || own.told.is_some() || own.is_portable);
        if !all.iter().any(|own| own.is_due(now, tells_tablets)) {
            return;
        }
        let mut messages = BTreeMap::<_, Vec<_>>::new();
        all.retain_mut(|own| {
            let is_due = own.is_due(now, tells_tablets);
            // Most young ones end unheard of.
            if !is_due && (tells_tablets || own.told.is_none()) {
                return true;
            }
            // Looked at first, so that one which ends meanwhile is told again.
            let was_live = own.is_live();
            let (reader, owners) = own.reader(&map, now);
            own.told = Some(now);
            if tells_tablets {
                self.tell_tablets(&own.scope, &reader);
                return was_live;
            }
            for node in owners.unwrap_or_else(|| map.nodes.keys().copied().collect()) {
                messages.entry(node).or_default().push(reader.clone());
            }
            was_live || now - *own.ended.get_or_insert(now) < TELL_EVERY
        });
        drop(all);
        for (node, readers) in messages.into_iter().filter(|(node, _)| map.state(*node).is_live()) {
            self.net.notify(node, Lane::Lease, &Readers(readers));
        }
    }

    pub(super) fn tell_all<O: Op + Clone>(&self, scope: &Scope, op: &O) {
        scope
            .ranges(&self.control.map())
            .iter()
            .for_each(|(table, range)| self.tell(*table, range, Lane::Lease, op));
    }

    /// Before [`Readers::SINCE`].
    fn tell_tablets(self: &Arc<Self>, scope: &Scope, &Reader { at, care, .. }: &Reader) {
        match care {
            Care::Pin => self.tell_all(scope, &Pin { at }),
            Care::Keep(term) | Care::KeepOncePassed(term) => self.tell_all(scope, &Keep { at, term }),
            // It asks until it is heard, since a tablet that is moving would pass the snapshot on.
            Care::End => {
                for (table, range) in scope.ranges(&self.control.map()) {
                    let (gateway, unpin) = (self.clone(), move |_: &_| Unpin { times: vec![at] });
                    tokio::spawn(async move { gateway.ask_each(Table::system(table), &range, unpin).await });
                }
            }
        }
    }
}
