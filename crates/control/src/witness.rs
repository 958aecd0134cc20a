//! Each node is watched by the next three on the ring, so idle traffic does not grow with the cluster.
//!
//! A witness always has a call waiting at the node, which answers at its next beat. A process that
//! ends breaks that call at once. One that is paused or cut off, in either direction, lets it run late.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::{Lane, Net, NetError, Responder};
use lg_types::cluster::Member;
use lg_types::{Host, NodeId};
use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};

use crate::feed::Feed;
use crate::placement::Ring;
use crate::protocol::{Accuse, Ping, Pong};

const WITNESSES: usize = 3;
const BEAT: Duration = Duration::from_millis(125);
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

/// Answers pings, from before the node has joined.
pub async fn beat(host: Arc<Host>, net: Net, feed: Arc<Feed>) {
    let (boot, timed) = (host.boot, feed.clone());
    let pong = move || Pong { boot, version: feed.version(), reign: feed.reign() };
    let waiting = Arc::new(Mutex::new(Vec::<Responder<Pong>>::new()));
    let (held, pong_now) = (waiting.clone(), pong.clone());
    net.serve::<Ping>(move |_, ping, responder| match ping.on_beat {
        true => held.lock().push(responder),
        false => responder.reply(&pong_now()),
    });
    // Neighbours whose clocks agree beat together, so one waking serves all six of them.
    let late = host.clock.now().unix_time().as_micros() % BEAT.as_micros();
    let mut beats = interval_at(Instant::now() + BEAT - Duration::from_micros(late as u64), BEAT);
    beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        timed.woke_late(beats.tick().await.elapsed());
        waiting.lock().drain(..).for_each(|responder| responder.reply(&pong()));
    }
}

/// Keeps one task watching each of the three live nodes before this one.
pub async fn watch_neighbours(me: NodeId, net: Net, feed: Arc<Feed>) {
    let (mut maps, mut tasks) = (feed.watch(), JoinSet::new());
    let mut watched = BTreeMap::<_, AbortHandle>::new();
    loop {
        let map = maps.borrow_and_update().clone();
        let ring = Ring::new(&map);
        let wanted: Vec<_> =
            ring.after(me).rev().take(WITNESSES).map(|id| (id, map.nodes[&id].boot)).collect();
        watched.extract_if(.., |member, _| !wanted.contains(member)).for_each(|(_, task)| task.abort());
        while tasks.try_join_next().is_some() {}
        for (node, boot) in wanted {
            let watch = || tasks.spawn(watch(Member { node, boot }, net.clone(), feed.clone()));
            watched.entry((node, boot)).or_insert_with(watch);
        }
        let nodes = map.nodes.clone();
        drop((map, ring));
        if maps.wait_for(|next| !next.nodes.ptr_eq(&nodes)).await.is_err() {
            return;
        }
    }
}

async fn watch(member: Member, net: Net, feed: Arc<Feed>) {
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
    let mut slices = 0;
    loop {
        let mut reply = pin!(net.call(member.node, Lane::Lease, &Ping { on_beat: true }));
        let result = loop {
            let slice =
                if slices < SILENT_SLICES { SLICE + feed.allowance() / SILENT_SLICES } else { repeat() };
            match timeout(slice, &mut reply).await {
                Ok(result) => break result,
                Err(_) => slices = SILENT_SLICES.min(slices + 1),
            }
            if slices == SILENT_SLICES {
                accuse(accuse_from, true);
            }
        };
        if let Ok(pong) = &result {
            feed.hear_neighbour();
            pong.reign.into_iter().for_each(|reign| feed.learn(reign));
            feed.notice(member.node, pong.version);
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

/// Whether most of this node's witnesses answer it. If not, rejoining would only get it accused again.
pub async fn would_vouch(me: NodeId, net: &Net, feed: &Feed) -> bool {
    let witnesses: Vec<_> = Ring::new(&feed.map()).after(me).take(WITNESSES).collect();
    let ping = |node: &NodeId| {
        timeout(
            SLICE * SILENT_SLICES + feed.allowance(),
            net.call(*node, Lane::Lease, &Ping { on_beat: false }),
        )
    };
    let answers = join_all(witnesses.iter().map(ping)).await;
    answers.iter().filter(|answer| !matches!(answer, Ok(Ok(_)))).count() <= 1
}
