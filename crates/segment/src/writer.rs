//! Storing a segment's shards on six distinct stores, and replacing those that are lost.

mod whole;

use std::collections::BTreeMap;
use std::future::ready;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, select_all};
use futures::{FutureExt, StreamExt};
use lg_mux::Lane;
use lg_shard::coding::{DATA, SHARDS};
use lg_types::cluster::Member;
use lg_types::{Error, NodeId, Result, SqlState, TableId, error};
use tokio::time::{Instant, sleep, timeout};

use crate::descriptor::Extent;
use crate::format::Label;
use crate::placement::Former;
use crate::protocol::{HasRoom, Put};
use crate::{Destinations, Encoded, File, Segment, SegmentId, Segments, Summary};

const CHUNK_BYTES: usize = 256 << 10;

/// Once four shards are durable, the others get as long again and this much more before spares take
/// their place. If all are slow, the link or the disks are busy, and starting again would only add to that.
const STRAGGLER_PATIENCE: Duration = Duration::from_secs(2);
/// How long a store may take over a shard, besides the time in which that waits for the link.
const PATIENCE_SECONDS: u32 = 60;
const MAX_FAILURES: usize = 8;
const ROOM_PATIENCE: Duration = Duration::from_secs(5);
const ASKED_AT_ONCE: usize = 8;

/// Which stores will do for a shard.
#[derive(Clone, Copy, PartialEq)]
pub enum Aim {
    /// The best that takes it.
    Durable,
    /// The same, for a shard that is written to free more. If no other will do, even a nearly full one.
    Shrink,
    /// Only one that shares its zone or machine with fewer of the other shards than the present one does.
    Spread,
    /// Only this one, and only while it is a spare of the segment's set.
    At(NodeId),
}

/// Where a shard comes from.
#[derive(Clone)]
enum Source {
    Body(Bytes),
    /// Its present store if that `has_file`, or else the other shards.
    Stores {
        has_file: bool,
        backlogs: BTreeMap<NodeId, usize>,
    },
}

impl Segments {
    /// Whether six stores would take a new segment. Those of `group` are asked first.
    pub async fn has_room(&self, group: &[NodeId]) -> bool {
        self.ask_for_room(group, false).await
    }

    /// Whether so many say that they would not, that six cannot be found. Silence is no sign of that.
    pub async fn is_full(&self, group: &[NodeId]) -> bool {
        let map = self.control.map();
        map.nodes.values().filter(|node| map.takes_shards(node)).count() >= SHARDS
            && !self.ask_for_room(group, true).await
    }

    async fn ask_for_room(&self, group: &[NodeId], if_silent: bool) -> bool {
        let map = self.control.map();
        let mut stores: Vec<_> =
            map.nodes.values().filter(|node| map.takes_shards(node)).map(|node| node.id).collect();
        stores.sort_by_key(|store| !group.contains(store));
        let ask = |store| timeout(ROOM_PATIENCE, self.net.call(store, Lane::Commit, &HasRoom));
        let answers = futures::stream::iter(stores).map(ask).buffer_unordered(ASKED_AT_ONCE);
        let with_room =
            answers.filter(|answer| ready(if let Ok(Ok(has_room)) = answer { *has_room } else { if_silent }));
        with_room.take(SHARDS).count().await == SHARDS
    }

    /// Returns once all six shards are durable. `id` must already count as in use.
    pub async fn write(
        &self,
        table: TableId,
        id: SegmentId,
        encoded: &Encoded,
        aim: Aim,
        sent: &Destinations,
        lane: Lane,
    ) -> Result<Segment> {
        let bodies = encoded.bodies.each_ref().map(|body| Extent::of(Label::BYTES, body));
        let is_summarised = self.host.active_version() >= Summary::SINCE;
        let bare = |file: &File| File { summary: Summary::default(), ..file.clone() };
        let files = if is_summarised {
            encoded.files.as_slice().into()
        } else {
            encoded.files.iter().map(bare).collect()
        };
        let segment = Segment { id, table, stores: [NodeId(0); SHARDS], bodies, files };
        self.host.meters.segment_bytes_written.add(segment.stored_bytes());
        let bodies = encoded.bodies.iter().cloned().map(Source::Body).enumerate().collect();
        self.place(segment, bodies, aim, sent, lane).await
    }

    /// Copies or rebuilds the shards at `positions` onto sound stores. The segment must count as in use
    /// on every store meanwhile. A shard passes through this node only to shrink, since transfers use no reserve.
    pub async fn repair(
        &self,
        segment: &Segment,
        positions: &[usize],
        aim: Aim,
        sent: &Destinations,
    ) -> Result<Segment> {
        let mut sources = BTreeMap::new();
        for &position in positions {
            if aim == Aim::Shrink {
                sources.insert(position, Source::Body(self.read_body(segment, position).await?));
                continue;
            }
            let has_file = self.has_file(segment, position).await;
            let backlogs = if has_file { BTreeMap::new() } else { self.backlogs(segment, position).await };
            sources.insert(position, Source::Stores { has_file, backlogs });
        }
        self.place(segment.clone(), sources, aim, sent, Lane::Background).await
    }

    /// A late store loses its shard only to one that has not been tried, so slow links cannot fail this.
    async fn place(
        &self,
        mut segment: Segment,
        mut bodies: BTreeMap<usize, Source>,
        aim: Aim,
        sent: &Destinations,
        lane: Lane,
    ) -> Result<Segment> {
        let mut stores = segment.stores.map(Some);
        bodies.keys().for_each(|&position| stores[position] = None);
        let (started, all) = (Instant::now(), bodies.len());
        let (mut shunned, mut failures, mut cause, mut fourth_took) = (Vec::new(), 0, String::new(), None);
        let (mut state, mut are_late) = (SqlState::INSUFFICIENT_RESOURCES, false);
        let (labelled, mut puts) = (&segment.clone(), BTreeMap::new());
        let mut uses_reserve = false;
        'placing: while !bodies.is_empty() {
            for (&position, body) in &bodies {
                let late = stores[position];
                if late.is_some() && !are_late {
                    continue;
                }
                let holders: Vec<NodeId> = (0..SHARDS)
                    .filter(|&other| other != position)
                    .filter_map(|other| stores[other])
                    .collect();
                // A damaged file is replaced where it is. A store that lacks one may lack all, and rebuilding them
                // there would bring four times its disk through one link.
                let former = match *body {
                    Source::Body(_) => None,
                    Source::Stores { has_file, ref backlogs } => {
                        Some(Former { store: labelled.stores[position], is_preferred: has_file, backlogs })
                    }
                };
                shunned.extend(late);
                let store = sent.add(|| {
                    let placer = self.placer(&self.control.map());
                    let company = |store| placer.company(labelled, position, store);
                    let best = || placer.choose(segment.id, &holders, &shunned, former);
                    let best = match aim {
                        Aim::Durable | Aim::Shrink => best(),
                        Aim::Spread => {
                            best().filter(|&best| company(best) < company(labelled.stores[position]))
                        }
                        Aim::At(store) => placer
                            .spares(labelled, position)
                            .find(|&spare| spare == store && shunned.is_empty()),
                    };
                    best.filter(|best| late.is_none_or(|late| !shunned.contains(best) || !self.is_live(late)))
                });
                if store.is_none() && late.is_some_and(|late| self.is_live(late)) {
                    continue;
                }
                let store = store.filter(|_| failures < MAX_FAILURES);
                if store.is_none() && aim == Aim::Shrink && state == SqlState::DISK_FULL && !uses_reserve {
                    (uses_reserve, failures) = (true, 0);
                    shunned.clear();
                    continue 'placing;
                }
                let store = store.ok_or_else(|| {
                    // The next try needs the room that this one has taken.
                    if uses_reserve {
                        self.release([&segment]);
                    }
                    Error::new(
                        state,
                        match aim {
                            Aim::Durable | Aim::Shrink => {
                                format!("fewer than six nodes can store a segment{cause}")
                            }
                            Aim::Spread => format!("no other machine takes a crowded shard{cause}"),
                            Aim::At(store) => format!("node {store} does not take a shard{cause}"),
                        },
                    )
                })?;
                (stores[position], segment.stores[position]) = (Some(store), store);
                let (source, is_last_resort) = (body.clone(), shunned.contains(&store));
                let put = async move {
                    let to = self.member(store)?;
                    match source {
                        Source::Body(body) => {
                            self.put(labelled, position, to, body, lane, uses_reserve).await
                        }
                        Source::Stores { has_file, .. } => {
                            self.transfer(labelled, position, has_file, to, is_last_resort).await
                        }
                    }
                };
                puts.insert(position, Box::pin(put.map(move |put| (position, put))));
            }
            if all - bodies.len() >= DATA {
                fourth_took.get_or_insert(started.elapsed());
            }
            let patience = fourth_took.map(|took| took + STRAGGLER_PATIENCE * (1 + shunned.len() as u32));
            let done = tokio::select! { biased;
                (done, ..) = select_all(puts.values_mut()) => Some(done),
                Some(()) = OptionFuture::from(patience.map(sleep)) => None,
            };
            are_late = done.is_none();
            let Some((position, outcome)) = done else { continue };
            puts.remove(&position);
            let Err(error) = outcome else {
                bodies.remove(&position);
                continue;
            };
            state = if error.state == SqlState::DISK_FULL { error.state } else { state };
            cause = format!(" (node {}: {})", segment.stores[position], error.message);
            // The map does not tell which disks have room, so every full one may refuse once.
            let is_news = error.state == SqlState::DISK_FULL && !shunned.contains(&segment.stores[position]);
            shunned.extend(stores[position].take());
            failures += usize::from(!is_news);
        }
        Ok(segment)
    }

    pub(crate) async fn put(
        &self,
        segment: &Segment,
        position: usize,
        Member { node: store, boot }: Member,
        body: Bytes,
        lane: Lane,
        uses_reserve: bool,
    ) -> Result<()> {
        let from_reserve = uses_reserve.then_some(body.len() as u64);
        let put = Put { boot, table: segment.table, shard: segment.shard(position), from_reserve };
        let (mut sender, mut done) = self.net.open(store, lane, &put);
        let (label, waits_for_link) = (Bytes::from(Label::encode(segment, position)), sender.watch_link());
        let send = async {
            for chunk in
                [label].into_iter().chain(body.chunks(CHUNK_BYTES).map(|chunk| body.slice_ref(chunk)))
            {
                // A store that stopped reading says why on its own side of the stream.
                if sender.send(chunk).await.is_err() {
                    done.recv().await?;
                    return Err(error!(SYSTEM_ERROR, "the store did not take the whole shard"));
                }
            }
            sender.finish();
            done.recv().await?;
            Ok(())
        };
        let lose_patience = async {
            let mut seconds = 0;
            while seconds < PATIENCE_SECONDS {
                sleep(Duration::from_secs(1)).await;
                seconds += u32::from(!waits_for_link());
            }
        };
        tokio::select! { biased;
            sent = send => sent,
            () = lose_patience => Err(no_answer()),
        }
    }
}

pub(crate) fn no_answer() -> Error {
    error!(SYSTEM_ERROR, "it did not answer")
}
