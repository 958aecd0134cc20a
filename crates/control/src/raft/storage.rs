//! The journal and the map, in the shapes that openraft asks for.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use lg_types::Host;
use lg_types::cluster::ClusterMap;
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::type_config::alias::{SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, LogState, RaftLogReader, RaftSnapshotBuilder};
use parking_lot::Mutex;

use super::journal::{Entry, Journal, Record, SnapshotMeta};
use super::{LogId, Types, Vote};
use crate::delta::encode;
use crate::feed::Feed;

pub type Snapshot = SnapshotOf<Types, Bytes>;

impl RaftLogReader<Types> for Journal {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.read(|saved| saved.entries.range(range).map(|(_, entry)| entry.clone()).collect()))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.read(|saved| saved.vote))
    }
}

impl RaftLogStorage<Types> for Journal {
    type LogReader = Journal;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(self.read(|saved| LogState {
            last_purged_log_id: saved.purged,
            last_log_id: saved.entries.values().next_back().map(|entry| entry.log_id).or(saved.purged),
        }))
    }

    async fn get_log_reader(&mut self) -> Journal {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.save(vec![Record::Vote(*vote)]).await;
        Ok(())
    }

    async fn append<I: IntoIterator<Item = Entry> + Send>(
        &mut self,
        entries: I,
        flushed: IOFlushed<Types>,
    ) -> io::Result<()> {
        self.submit(entries.into_iter().map(Record::Entry).collect(), move || flushed.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.save(vec![Record::Truncate(last.map_or(0, |last| last.index + 1))]).await;
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.submit(vec![Record::Purge(last)], || ());
        Ok(())
    }
}

/// The map as of the last entry applied.
#[derive(Clone)]
pub struct Machine {
    host: Arc<Host>,
    journal: Journal,
    feed: Arc<Feed>,
    state: Arc<Mutex<(SnapshotMeta, ClusterMap)>>,
}

impl Machine {
    pub(super) fn open(host: Arc<Host>, journal: Journal, feed: Arc<Feed>) -> io::Result<Machine> {
        let state = match journal.read(|saved| saved.snapshot.clone()) {
            Some((meta, map)) => (meta, postcard::from_bytes(&map).map_err(io::Error::other)?),
            None => Default::default(),
        };
        Ok(Machine { host, journal, feed, state: Arc::new(Mutex::new(state)) })
    }

    pub fn map(&self) -> ClusterMap {
        self.state.lock().1.clone()
    }

    pub fn applied(&self) -> Option<LogId> {
        self.state.lock().0.last_log_id
    }

    /// A snapshot that was being built may have been overtaken by one from the leader.
    async fn keep(&self, meta: &SnapshotMeta, map: &Bytes) {
        if self
            .journal
            .read(|saved| saved.snapshot.as_ref().is_none_or(|(old, _)| old.last_log_id < meta.last_log_id))
        {
            self.journal.save(vec![Record::Snapshot(meta.clone(), map.clone())]).await;
        }
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Machine;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = &self.state.lock().0;
        Ok((meta.last_log_id, meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let (meta, map) = &mut *self.state.lock();
            meta.last_log_id = Some(entry.log_id);
            let mut changed = false;
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(voters) => {
                    meta.last_membership = StoredMembershipOf::<Types>::new(Some(entry.log_id), voters);
                }
                EntryPayload::Normal(delta) => {
                    changed = delta.apply(map);
                    if changed {
                        self.feed.offer(&delta);
                    }
                }
            }
            responder.into_iter().for_each(|responder| responder.send(changed));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Machine {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, encoded: Bytes) -> io::Result<()> {
        self.keep(meta, &encoded).await;
        let map =
            self.host.blocking(move || postcard::from_bytes(&encoded)).await.map_err(io::Error::other)?;
        *self.state.lock() = (meta.clone(), map);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self
            .journal
            .read(|saved| saved.snapshot.clone())
            .map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (meta, map) = self.state.lock().clone();
        let snapshot = self.host.blocking(move || encode(&map)).await;
        self.keep(&meta, &snapshot).await;
        Ok(Snapshot { meta, snapshot })
    }
}
