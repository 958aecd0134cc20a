//! How much of its time a node's machine withholds from it, however busy the node is.
//!
//! A busy node is late through its own work too, so [`crate::pace`] overlooks its lateness. What a thread without any
//! work oversleeps leaves that out. Hosts have short spells of this, so it must last longer than other slowness.
//! See journal/an-ill-machine.md.

use std::sync::Arc;
use std::time::Duration;

use lg_mux::{Lane, Net};
use lg_types::Host;
use lg_types::cluster::NodeState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::feed::Feed;
use crate::pace::Samples;
use crate::placement::Ring;
use crate::protocol::{ReadWithheld, SeemsSlow};

const SAMPLE: Duration = Duration::from_secs(3);
/// This percent does no harm. A sleeper naps through about half of what is withheld.
const HARMLESS: u8 = 20;
/// Its best sample must be this many times a peer's worst.
const RATIO: u8 = 2;
/// While the beats are no later than this, a sleeper would find nothing.
const PUNCTUAL: Duration = Duration::from_millis(3);
/// A main thread that runs for no more percent of the time than this has no hot tablet.
const LIGHT_WORK: u8 = 5;

/// The latest samples, in percent of the time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Withheld {
    overslept: Samples<u8>,
    /// How much its main thread ran.
    work: Samples<u8>,
}

impl Withheld {
    pub fn is_far_behind(&self, peer: &Withheld) -> bool {
        // Under a quota, much work is a cause of lost time, and would follow its tablet to the next node.
        let is_hot = self.work.least() > LIGHT_WORK.max(peer.work.most().saturating_mul(3) / 2);
        !is_hot && self.overslept.least() > HARMLESS.max(RATIO.saturating_mul(peer.overslept.most()))
    }

    pub fn keeps_up_with(&self, peer: &Withheld) -> bool {
        self.overslept.latest() <= (HARMLESS / 2).max(peer.overslept.most())
    }

    pub fn percent(&self) -> u8 {
        self.overslept.most()
    }
}

/// Measures this node, and tells the leader if it loses far more than a peer.
pub async fn watch(host: Arc<Host>, net: Net, feed: Arc<Feed>) {
    let meter = Arc::<Mutex<Withheld>>::default();
    let served = meter.clone();
    net.serve::<ReadWithheld>(move |_, ReadWithheld, responder| responder.reply(&served.lock()));
    // A simulated node runs on no machine.
    if host.thread_time().is_zero() {
        return;
    }
    for turn in 0.. {
        let sleeper = (feed.pace.read().lateness.worst > PUNCTUAL).then(|| host.start_sleeper());
        let (began, had_run) = (Instant::now(), host.thread_time());
        sleep(SAMPLE).await;
        let of_sample = |time: Duration| (100.0 * time.div_duration_f64(began.elapsed()).min(1.0)) as u8;
        // One that has kept no time could not start.
        let kept = sleeper.map(|kept| kept()).filter(|kept| !kept.is_zero()).map_or(100, of_sample);
        let work = of_sample(host.thread_time().saturating_sub(had_run));
        let own = {
            let mut meter = meter.lock();
            meter.overslept.add(100 - kept);
            meter.work.add(work);
            *meter
        };
        let is_up = feed.map().state(host.node) == NodeState::Up;
        if is_up && own.overslept.least() > HARMLESS && host.active_version() >= ReadWithheld::SINCE {
            compare(own, turn, &net, &feed);
        }
    }
}

/// A peer is asked first, so that the leader hears nothing of a cluster that is starved all over.
fn compare(own: Withheld, turn: usize, net: &Net, feed: &Feed) {
    let peer = Ring::new(&feed.map()).after(net.id()).nth(turn % 3);
    let (Some((peer, reign)), teller) = (peer.zip(feed.reign()), net.clone()) else { return };
    net.call_then(peer, Lane::Lease, &ReadWithheld, move |peer| {
        if peer.is_ok_and(|peer| own.is_far_behind(&peer)) {
            teller.notify(reign.leader, Lane::Lease, &SeemsSlow(teller.id()));
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(overslept: &[u8], work: u8) -> Withheld {
        let mut node = Withheld::default();
        for sample in overslept.iter().cycle().take(5) {
            node.overslept.add(*sample);
            node.work.add(work);
        }
        node
    }

    #[test]
    fn a_busy_node_that_keeps_losing_half_of_its_time_is_far_behind() {
        let (ill, peer) = (node(&[25, 50], 45), node(&[0, 8], 40));
        assert!(ill.is_far_behind(&peer) && !ill.keeps_up_with(&peer));
        assert!(peer.keeps_up_with(&node(&[0], 40)));
    }

    #[test]
    fn a_short_spell_a_hot_tablet_or_starved_peers_excuse_it() {
        let peer = node(&[0], 25);
        assert!(!node(&[50, 50, 50, 50, 0], 25).is_far_behind(&peer));
        assert!(!node(&[50], 45).is_far_behind(&peer));
        assert!(!node(&[50], 25).is_far_behind(&node(&[5, 30], 25)));
    }
}
