//! Requests' view of the cluster map: which tablet has a key, and when an owner is no longer worth waiting for.
//!
//! The map is made to be changed cheaply, and all threads share it. So each thread copies the tablets that it
//! uses into a flat list, and a request that waits leaves a note there instead of watching the map itself.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use lg_types::cluster::{ClusterMap, Control, TabletInfo};
use lg_types::{Key, TableId};
use parking_lot::{Mutex, MutexGuard};
use slab::Slab;
use tokio::sync::watch;

use crate::local::{PerThread, Thread};

/// Nearly every request is answered within this, and so never needs a timer of its own.
const PROMPT: Duration = Duration::from_secs(4);
/// Bounds the time that one more takes to insert.
const MAX_COPIED: usize = 4096;

pub(crate) struct Atlas(PerThread<View>);

struct View {
    maps: watch::Receiver<Arc<ClusterMap>>,
    map: Arc<ClusterMap>,
    /// Tablets of `map`, sorted by table and first key.
    copied: Vec<(TableId, Key, Arc<TabletInfo>)>,
    /// The place in `copied` of the one that was found last, which is mostly the next to be waited for.
    last: usize,
    waiting: Slab<Note>,
}

/// A request that was sent, and is not yet answered.
struct Note {
    tablet: Arc<TabletInfo>,
    waker: Waker,
    /// How often the list has been looked through for slow requests since.
    age: u8,
}

impl Note {
    fn is_slow(&self) -> bool {
        self.age >= 2
    }
}

impl Atlas {
    pub fn start(control: &dyn Control) -> Arc<Atlas> {
        let atlas = Arc::new(Atlas(PerThread::new(|| {
            let mut maps = control.watch();
            let map = maps.borrow_and_update().clone();
            View { maps, map, copied: Vec::new(), last: 0, waiting: Slab::new() }
        })));
        tokio::spawn(atlas.clone().wake_superseded(control.watch()));
        tokio::spawn(atlas.clone().wake_slow());
        atlas
    }

    async fn wake_slow(self: Arc<Self>) {
        loop {
            tokio::time::sleep(PROMPT).await;
            for view in self.0.all() {
                for (_, note) in view.lock().waiting.iter_mut().filter(|(_, note)| !note.is_slow()) {
                    note.age += 1;
                    note.is_slow().then(|| note.waker.wake_by_ref());
                }
            }
        }
    }

    async fn wake_superseded(self: Arc<Self>, mut maps: watch::Receiver<Arc<ClusterMap>>) {
        while maps.changed().await.is_ok() {
            for mut view in self.0.all().map(latest) {
                let mut waiting = std::mem::take(&mut view.waiting);
                let superseded = waiting.iter().filter(|(_, note)| view.supersedes(&note.tablet));
                superseded.for_each(|(_, note)| note.waker.wake_by_ref());
                // After a crowd has left, its empty places would be walked at every change.
                waiting.shrink_to_fit();
                view.waiting = waiting;
            }
        }
    }

    pub fn tablet_at(&self, table: TableId, key: &Key) -> Option<Arc<TabletInfo>> {
        latest(self.0.of(Thread::current())).tablet_at(table, key).cloned()
    }

    pub fn has_table(&self, table: TableId) -> bool {
        latest(self.0.of(Thread::current())).map.tables.contains_key(&table)
    }

    /// Ready once the tablet has another epoch.
    pub fn superseded<'a>(&'a self, tablet: &'a Arc<TabletInfo>) -> Superseded<'a> {
        Superseded { view: self.0.of(Thread::current()), tablet, note: None, or_slow: false }
    }

    /// The same, or once it has waited for one to two times [`PROMPT`].
    pub fn superseded_or_slow<'a>(&'a self, tablet: &'a Arc<TabletInfo>) -> Superseded<'a> {
        Superseded { view: self.0.of(Thread::current()), tablet, note: None, or_slow: true }
    }
}

/// Never older than [`Control::map`] was before the call.
fn latest(view: &Mutex<View>) -> MutexGuard<'_, View> {
    let mut view = view.lock();
    if view.maps.has_changed().unwrap_or(true) {
        let map = view.maps.borrow_and_update().clone();
        if !map.tables.ptr_eq(&view.map.tables) {
            view.copied.clear();
        }
        view.map = map;
    }
    view
}

impl View {
    fn tablet_at(&mut self, table: TableId, key: &Key) -> Option<&Arc<TabletInfo>> {
        let mut after = self.copied.partition_point(|(own, start, _)| (*own, start) <= (table, key));
        let before = self.copied[..after].last();
        if before.is_some_and(|(own, _, tablet)| *own == table && tablet.range.ends_after(key)) {
            self.last = after - 1;
            return Some(&self.copied[self.last].2);
        }
        let copy = Arc::new(TabletInfo::clone(self.map.tablet_at(table, key)?));
        if self.copied.len() == MAX_COPIED {
            self.copied.clear();
            after = 0;
        }
        self.copied.insert(after, (table, copy.range.start.clone(), copy));
        Some(&self.copied[after].2)
    }

    fn supersedes(&mut self, tablet: &Arc<TabletInfo>) -> bool {
        if self.copied.get(self.last).is_some_and(|(.., last)| Arc::ptr_eq(last, tablet)) {
            return false;
        }
        let now = self.tablet_at(tablet.table, &tablet.range.start);
        now.is_none_or(|now| (now.id, now.epoch) != (tablet.id, tablet.epoch))
    }
}

pub(crate) struct Superseded<'a> {
    view: &'a Mutex<View>,
    tablet: &'a Arc<TabletInfo>,
    note: Option<usize>,
    or_slow: bool,
}

impl Future for Superseded<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        // The note is left under the same lock, so no change of the map can pass between the two.
        let mut view = latest(self.view);
        if view.supersedes(self.tablet)
            || self.or_slow && self.note.is_some_and(|note| view.waiting[note].is_slow())
        {
            return Poll::Ready(());
        }
        match self.note {
            Some(note) => view.waiting[note].waker.clone_from(context.waker()),
            None => {
                let note = Note { tablet: self.tablet.clone(), waker: context.waker().clone(), age: 0 };
                self.note = Some(view.waiting.insert(note));
            }
        }
        Poll::Pending
    }
}

impl Drop for Superseded<'_> {
    fn drop(&mut self) {
        // A waker may hold the last reference to a task, so it is dropped outside the lock.
        drop(self.note.map(|note| self.view.lock().waiting.remove(note)));
    }
}
