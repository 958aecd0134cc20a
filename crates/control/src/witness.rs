//! Each node is watched by the next three on the ring, so idle traffic does not grow with the cluster.
//!
//! A witness always has a call waiting at the node, which answers at its next beat. A process that
//! ends breaks that call at once. One that is paused or cut off, in either direction, lets it run late.
//!
//! Beats are most of what an idle cluster does, so only the nearest witness asks for every one. When it
//! misses one it raises the alarm, and the other two look as closely for a while.

use std::collections::BTreeMap;
use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lg_mux::{Lane, Net, NetError, Responder};
use lg_types::cluster::Member;
use lg_types::{Host, NodeId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};

use crate::Plane;
use crate::feed::Feed;
use crate::link::LinkWatch;
use crate::placement::{MIN_NODES, Ring};
use crate::protocol::{Accuse, Alarm, Ping, PingFor, Pong, SeemsSlow};
use crate::raft::VOTERS;

pub const WITNESSES: usize = 3;
pub const BEAT: Duration = Duration::from_millis(125);
/// The further witnesses ask for one beat in this many. After a second's wait, the transport would ping.
const FAR_BEATS: u8 = 7;
/// How long they look closely after an alarm. It is repeated in half this time.
const ALERT: Duration = Duration::from_secs(2);
/// Silence is timed in slices, so that a stall of the witness itself counts as one slice at most.
const SLICE: Duration = Duration::from_millis(170);
const SILENT_SLICES: u32 = 3;
/// Often, so that a newly elected leader hears of it at once.
const REPEAT_ACCUSATION: Duration = Duration::from_millis(25);
/// But still within the time that the leader remembers it, where every message adds to an overload.
const SLOWEST_REPEAT: Duration = Duration::from_millis(150);
/// A node that has only just come into view may still be setting up connections.
const GRACE: Duration = Duration::from_millis(1500);

/// If accusations have no effect for this long, it may be the witness's own map that is out of date.
const IGNORED: Duration = Duration::from_secs(3);

/// Longer than it takes for a silent node to be called dead.
const CUT_OFF_AFTER: Duration = Duration::from_secs(1);

/// Answers pings, from before the node has joined.
pub async fn beat(host: Arc<Host>, net: Net, feed: Arc<Feed>, link: Arc<LinkWatch>) {
    let (boot, timed) = (host.boot, feed.clone());
    let pong = move || Pong {
        boot,
        version: feed.version(),
        reign: feed.reign(),
        horizon: feed.time.horizon(),
        allowance: feed.stall_allowance(),
        pace: feed.pace.read(),
    };
    let waiting = Arc::new(Mutex::new(Vec::<(u8, Responder<Pong>)>::new()));
    let (held, pong_now) = (waiting.clone(), pong.clone());
    net.serve::<Ping>(move |_, ping, responder| match ping.beats {
        0 => responder.reply(&pong_now()),
        beats => held.lock().push((beats, responder)),
    });
    let relay = net.clone();
    net.serve::<PingFor>(move |_, PingFor(node), responder| {
        relay.call_then(node, Lane::Lease, &Ping { beats: 0 }, |pong| {
            if let Ok(pong) = pong {
                responder.reply(&pong);
            }
        });
    });
    // Neighbours whose clocks agree beat together, so one waking serves them all.
    let late = host.wall.now().as_micros() % BEAT.as_micros();
    let mut beats = interval_at(Instant::now() + BEAT - Duration::from_micros(late as u64), BEAT);
    beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        let late = beats.tick().await.elapsed();
        timed.woke_late(late);
        link.beat();
        // Beats that it slept through count too, or a far witness would wait for seven stalls.
        let (mut waiting, passed) =
            (waiting.lock(), 1 + late.div_duration_f32(BEAT).min(FAR_BEATS.into()) as u8);
        waiting.iter_mut().for_each(|(beats, _)| *beats = beats.saturating_sub(passed));
        waiting.extract_if(.., |(beats, _)| *beats == 0).for_each(|(_, responder)| responder.reply(&pong()));
    }
}

struct Witness {
    net: Net,
    feed: Arc<Feed>,
    post: Mutex<Post>,
    alarm: Notify,
}

#[derive(Default)]
struct Post {
    /// The node just before this one on the ring, and its other witnesses.
    nearest: Option<NodeId>,
    fellows: Vec<NodeId>,
    alerted: Option<Instant>,
    told_fellows: Option<Instant>,
}

/// Keeps one task watching each of the three live nodes before this one.
pub async fn watch_neighbours(me: NodeId, net: Net, feed: Arc<Feed>) {
    let (mut maps, mut tasks) = (feed.watch(), JoinSet::new());
    let witness = Arc::new(Witness { net, feed, post: Mutex::default(), alarm: Notify::new() });
    let alarmed = Arc::downgrade(&witness);
    witness
        .net
        .serve::<Alarm>(move |_, Alarm, _| alarmed.upgrade().iter().for_each(|witness| witness.alert()));
    let mut watched = BTreeMap::<_, AbortHandle>::new();
    loop {
        let map = maps.borrow_and_update().clone();
        let ring = Ring::new(&map);
        let wanted: Vec<_> =
            ring.after(me).rev().take(WITNESSES).map(|id| (id, map.nodes[&id].boot)).collect();
        witness.take_post(wanted.first().map(|(id, _)| *id), ring.after(me).take(WITNESSES - 1).collect());
        watched.extract_if(.., |member, _| !wanted.contains(member)).for_each(|(_, task)| task.abort());
        while tasks.try_join_next().is_some() {}
        for (node, boot) in wanted {
            let watch = || tasks.spawn(witness.clone().watch(Member { node, boot }));
            watched.entry((node, boot)).or_insert_with(watch);
        }
        let nodes = map.nodes.clone();
        drop((map, ring));
        if maps.wait_for(|next| !next.nodes.ptr_eq(&nodes)).await.is_err() {
            return;
        }
    }
}

impl Witness {
    fn take_post(&self, nearest: Option<NodeId>, fellows: Vec<NodeId>) {
        self.post.lock().fellows = fellows;
        if std::mem::replace(&mut self.post.lock().nearest, nearest) != nearest {
            self.alert();
        }
    }

    /// Looks closely at all three nodes, since the late one can no longer raise the alarm for the others.
    fn alert(&self) {
        self.post.lock().alerted = Some(Instant::now());
        self.alarm.notify_waiters();
    }

    fn raise_alarm(&self) {
        self.alert();
        let mut post = self.post.lock();
        if post.told_fellows.is_none_or(|told| told.elapsed() >= ALERT / 2) {
            post.told_fellows = Some(Instant::now());
            post.fellows.iter().for_each(|fellow| self.net.notify(*fellow, Lane::Lease, &Alarm));
        }
    }

    fn beats_to_wait(&self, node: NodeId) -> u8 {
        let post = self.post.lock();
        let is_close = post.nearest == Some(node) || post.alerted.is_some_and(|at| at.elapsed() < ALERT);
        if is_close { 1 } else { FAR_BEATS }
    }

    async fn watch(self: Arc<Self>, member: Member) {
        let Witness { net, feed, .. } = &*self;
        let mut accuse_from = Instant::now() + GRACE;
        let accuse = |from: Instant, silent: bool| {
            if from.elapsed() > IGNORED {
                feed.doubts.notify_one();
            }
            if let Some(reign) = feed.reign().filter(|_| Instant::now() >= from) {
                net.notify(reign.leader, Lane::Lease, &Accuse { member, silent });
            }
        };
        let repeat = || (REPEAT_ACCUSATION + feed.allowance()).min(SLOWEST_REPEAT);
        let (mut slices, mut asked_for) = (0, Duration::ZERO);
        'calls: loop {
            let beats = if slices > 0 { 0 } else { self.beats_to_wait(member.node) };
            let mut reply = pin!(net.call(member.node, Lane::Lease, &Ping { beats }));
            let result = loop {
                let slice = SLICE + feed.allowance().max(asked_for) / SILENT_SLICES;
                let slice = match slices {
                    0 => BEAT * (u32::from(beats) - 1) + slice,
                    SILENT_SLICES => repeat(),
                    _ => slice,
                };
                tokio::select! {
                    biased;
                    result = &mut reply => break result,
                    // Whoever raised it has waited one slice already.
                    () = self.alarm.notified(), if beats > 1 && slices == 0 => {
                        (slices, accuse_from) = (1, accuse_from.max(Instant::now()));
                        continue 'calls;
                    }
                    () = sleep(slice) => slices = SILENT_SLICES.min(slices + 1),
                }
                self.raise_alarm();
                if slices == SILENT_SLICES {
                    accuse(accuse_from, true);
                }
            };
            if let Ok(pong) = &result {
                asked_for = pong.allowance;
                feed.hear_neighbour();
                pong.reign.into_iter().for_each(|reign| feed.learn(reign));
                feed.time.hear_horizon(pong.horizon);
                feed.notice(member.node, pong.version);
                // This node's own disk may have hung too.
                let seems_slow = pong.pace.has_stalled() || pong.pace.is_far_behind(&feed.pace.read());
                if let Some(reign) = feed.reign().filter(|_| seems_slow) {
                    net.notify(reign.leader, Lane::Lease, &SeemsSlow(member.node));
                }
            } else if let Err(NetError::Barred) = result {
                feed.barred.notify_one();
            }
            match result {
                Ok(pong) if pong.boot == member.boot => (slices, accuse_from) = (0, Instant::now()),
                Err(NetError::Broken) if slices < SILENT_SLICES => accuse(accuse_from, false),
                _ => {
                    slices = SILENT_SLICES;
                    accuse(accuse_from, true);
                    sleep(repeat()).await;
                }
            }
        }
    }
}

/// Whether most of this node's witnesses answer it. If not, rejoining would only get it accused again.
pub async fn would_vouch(me: NodeId, net: &Net, feed: &Feed) -> bool {
    let witnesses: Vec<_> = Ring::new(&feed.map()).after(me).take(WITNESSES).collect();
    let ping = |node: &NodeId| {
        timeout(SLICE * SILENT_SLICES + feed.allowance(), net.call(*node, Lane::Lease, &Ping { beats: 0 }))
    };
    let answers = join_all(witnesses.iter().map(ping)).await;
    answers.iter().filter(|answer| !matches!(answer, Ok(Ok(_)))).count() <= 1
}

impl Plane {
    /// Whether this node reaches neither six of its group nor most voters. The cached map cannot tell,
    /// since it no longer changes then.
    pub async fn is_cut_off(&self) -> bool {
        let map = self.feed.map();
        let group = Ring::new(&map).group(self.host.node);
        !(self.reaches(&group, MIN_NODES).await || self.reaches(&map.voters, VOTERS / 2 + 1).await)
    }

    /// A node that has restarted answers too, but serves nothing until it has joined.
    async fn reaches(&self, nodes: &[NodeId], enough: usize) -> bool {
        let ping = |node: &NodeId| self.net.call(*node, Lane::Lease, &Ping { beats: 0 });
        let pings: FuturesUnordered<_> = nodes.iter().map(ping).collect();
        let answers = pings.filter(|pong| ready(pong.as_ref().is_ok_and(|pong| pong.version > 0)));
        let answers = answers.take(enough).count();
        timeout(CUT_OFF_AFTER + self.feed.allowance(), answers).await == Ok(enough)
    }
}
