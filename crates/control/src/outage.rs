//! Finds that a whole zone has fallen silent, sooner than witnesses could find it of each node.
//!
//! A starved node earns an [allowance](crate::lateness), and the last verdict in a lost zone would wait for the longest.
//! But separate machines do not stall together. So each voter watches the other zones, and takes one for lost if none
//! of its nodes answers while a third zone does, again and again. See journal/a-zones-verdict.md.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lg_mux::{Lane, Net};
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, Member};
use tokio::time::{sleep, timeout};

use crate::feed::Feed;
use crate::placement::Ring;
use crate::protocol::{Ping, PingFor};
use crate::witness::{BEAT, WITNESSES};

/// One or two nodes may well be starved at once.
const FEWEST_NODES: usize = 3;
/// Among more, each zone has few of the tablets, and watching them all would cost an idle voter too much.
const MOST_ZONES: usize = 8;
/// So many of a zone are asked before all are, since each may cost a handshake.
const SAMPLE: usize = 16;
/// With a beat, these are as long as a punctual node may be silent.
const FOR_SAMPLE: Duration = Duration::from_millis(285);
const FOR_ALL: Duration = Duration::from_millis(105);
/// A third zone must answer this often in each, so that a stall of this node or of everyone counts for little.
const ROUNDS: u32 = 3;
/// By then the witnesses have run out of allowances.
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

/// A zone's latest answer.
#[derive(Clone, Copy)]
struct Answer {
    node: NodeId,
    allowance: Duration,
}

/// One look at one zone.
struct Look<'a> {
    net: &'a Net,
    feed: &'a Feed,
    map: &'a ClusterMap,
    zone: &'a [Member],
    /// The nodes that are in neither that zone nor this node's. If they are silent too, it is this zone that is cut off.
    outsiders: Vec<Member>,
}

pub async fn watch_zones(me: NodeId, net: Net, feed: Arc<Feed>) {
    let (mut maps, mut answers) = (feed.watch(), BTreeMap::new());
    loop {
        let map = feed.map();
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for node in map.nodes.values().filter(|node| node.state.is_live()) {
            map.zone(node.id).into_iter().for_each(|zone| zones.entry(zone).or_default().push(node.member()));
        }
        if !map.voters.contains(&me) || !(3..=MOST_ZONES).contains(&zones.len()) {
            answers.clear();
            let _ = maps.wait_for(|next| !next.nodes.ptr_eq(&map.nodes) || next.voters != map.voters).await;
            continue;
        }
        zones.retain(|name, _| Some(*name) != map.zone(me));
        let looks = zones.iter().filter(|(_, zone)| zone.len() >= FEWEST_NODES).map(|(name, zone)| {
            let outsiders = zones.iter().filter(|(other, _)| *other != name).flat_map(|(_, nodes)| nodes);
            let look =
                Look { net: &net, feed: &feed, map: &map, zone, outsiders: outsiders.copied().collect() };
            look.take(answers.get(*name).copied()).map(|answer| Some((name.to_string(), answer?)))
        });
        answers = join(join_all(looks), sleep(BEAT)).await.0.into_iter().flatten().collect();
    }
}

impl Look<'_> {
    /// Lasts until the zone answers or is down.
    async fn take(self, last: Option<Answer>) -> Option<Answer> {
        let mut maps = self.feed.watch();
        let answer = tokio::select! {
            biased;
            outcome = timeout(GIVE_UP_AFTER, self.search(last)) => outcome.ok().and_then(ControlFlow::break_value),
            _ = maps.wait_for(|map| !self.zone.iter().any(|member| map.is_live(*member))).map(drop) => None,
        };
        self.feed
            .outage
            .send_if_modified(|lost| lost.extract_if(.., |node| self.zone.contains(node)).count() > 0);
        answer
    }

    /// Asks ever more of the zone, and breaks off at the first answer.
    async fn search(&self, last: Option<Answer>) -> ControlFlow<Answer> {
        let (mut calls, sample) = (FuturesUnordered::new(), sample(self.zone));
        let hail = |node| self.hail(node, None);
        // A zone that has yet to answer may still be starting.
        let Some(last) = last else {
            calls.extend(sample.into_iter().map(hail));
            return unless_answered(&mut calls, std::future::pending()).await;
        };
        // It stays with a punctual node, whose silence says the most.
        let is_next = |node: &&NodeId| **node > last.node || **node == last.node && last.allowance.is_zero();
        calls.push(hail(*sample.iter().find(is_next).unwrap_or(&sample[0])));
        unless_answered(&mut calls, sleep(BEAT + 2 * self.net.round_trip())).await?;

        let machines = BTreeSet::from_iter(sample.iter().map(|node| &self.map.nodes[node].machine));
        let allowance = last.allowance.max(self.feed.allowance()) / machines.len() as u32;
        calls.extend(sample.iter().copied().map(hail));
        unless_answered(&mut calls, self.hear_outsiders(FOR_SAMPLE + allowance)).await?;

        // It may be this node's own links that are cut.
        let ring = Ring::new(self.map);
        for node in sample {
            let relays = ring.after(node).take(WITNESSES).chain(self.map.voters.iter().copied());
            calls.extend(relays.map(|relay| self.hail(node, Some(relay))));
        }
        calls.extend(self.zone.iter().map(|member| hail(member.node)));
        unless_answered(&mut calls, self.hear_outsiders(FOR_ALL)).await?;

        self.feed.outage.send_modify(|lost| lost.extend(self.zone));
        unless_answered(&mut calls, std::future::pending()).await
    }

    /// Takes at least this long.
    async fn hear_outsiders(&self, time: Duration) {
        let asked = sample(&self.outsiders);
        for _ in 0..ROUNDS {
            let calls: FuturesUnordered<_> = asked.iter().map(|node| self.hail(*node, None)).collect();
            join(calls.take(asked.len() / 2 + 1).count(), sleep(time / ROUNDS)).await;
        }
    }

    /// A broken connection proves nothing, so it tries until the node answers.
    async fn hail(&self, node: NodeId, relay: Option<NodeId>) -> Answer {
        loop {
            let pong = match relay {
                Some(relay) => self.net.call(relay, Lane::Lease, &PingFor(node)).await,
                None => self.net.call(node, Lane::Lease, &Ping { beats: 0 }).await,
            };
            match pong {
                Ok(pong) => return Answer { node, allowance: pong.allowance },
                Err(_) => sleep(BEAT).await,
            }
        }
    }
}

fn sample(members: &[Member]) -> Vec<NodeId> {
    let size = members.len().min(SAMPLE);
    (0..size).map(|nth| members[nth * members.len() / size].node).collect()
}

async fn unless_answered(
    calls: &mut FuturesUnordered<impl Future<Output = Answer>>,
    wait: impl Future<Output = ()>,
) -> ControlFlow<Answer> {
    tokio::select! {
        biased;
        Some(answer) = calls.next() => Break(answer),
        () = wait => Continue(()),
    }
}
