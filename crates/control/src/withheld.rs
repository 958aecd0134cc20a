//! How much of its time a node's machine withholds from it, however busy the node is.
//!
//! A busy node is late through its own work too, so [`crate::pace`] overlooks its lateness. Two measures leave that
//! work out: what a thread without any oversleeps, and what the kernel says that a hypervisor took. Hosts have short
//! spells of this, so it must last longer than other slowness. See journal/an-ill-machine.md.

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
/// The percent that do no harm, overslept and stolen. A sleeper naps through about half of what is withheld.
const HARMLESS: [u8; 2] = [20, 40];
/// Its best sample must be this many times a peer's worst.
const RATIO: u8 = 2;
/// While the beats are no later than this, a sleeper would find nothing.
const PUNCTUAL: Duration = Duration::from_millis(3);
/// A main thread that runs for no more percent of the time than this has no hot tablet.
const LIGHT_WORK: u8 = 20;

/// The latest samples, in percent of the time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Withheld {
    /// Overslept, then stolen.
    lost: [Samples<u8>; 2],
    /// How much its main thread ran.
    work: Samples<u8>,
}

impl Withheld {
    pub fn is_far_behind(&self, peer: &Withheld) -> bool {
        // Under a quota, much work is a cause of lost time, and would follow its tablet to the next node.
        let is_hot = self.work.least() > LIGHT_WORK.max(peer.work.most().saturating_mul(3) / 2);
        let loses = |(own, peer, harmless): (&Samples<u8>, &Samples<u8>, u8)| {
            own.least() > harmless.max(peer.most().saturating_mul(RATIO))
        };
        !is_hot && self.beside(peer).any(loses)
    }

    pub fn keeps_up_with(&self, peer: &Withheld) -> bool {
        self.beside(peer).all(|(own, peer, harmless)| own.latest() <= (harmless / 2).max(peer.most()))
    }

    pub fn percent(&self) -> u8 {
        self.lost[0].most().max(self.lost[1].most())
    }

    fn is_harmful(&self) -> bool {
        self.lost.iter().zip(HARMLESS).any(|(lost, harmless)| lost.least() > harmless)
    }

    fn beside<'a>(
        &'a self,
        peer: &'a Withheld,
    ) -> impl Iterator<Item = (&'a Samples<u8>, &'a Samples<u8>, u8)> {
        (0..HARMLESS.len()).map(|measure| (&self.lost[measure], &peer.lost[measure], HARMLESS[measure]))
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
    let mut ticks = host.blocking(machine_ticks).await;
    for turn in 0.. {
        let sleeper = (feed.pace.read().lateness.worst > PUNCTUAL).then(|| host.start_sleeper());
        let (began, had_run) = (Instant::now(), host.thread_time());
        sleep(SAMPLE).await;
        let of_sample = |time: Duration| percent(time.as_secs_f64(), began.elapsed().as_secs_f64());
        // One that has kept no time could not start.
        let kept = sleeper.map(|kept| kept()).filter(|kept| !kept.is_zero()).map_or(100, of_sample);
        let work = of_sample(host.thread_time().saturating_sub(had_run));
        let before = std::mem::replace(&mut ticks, host.blocking(machine_ticks).await);
        let stolen = ticks.zip(before).map_or(0, |(now, then)| percent(now.0 - then.0, now.1 - then.1));
        let own = {
            let mut meter = meter.lock();
            meter.lost.iter_mut().zip([100 - kept, stolen]).for_each(|(lost, sample)| lost.add(sample));
            meter.work.add(work);
            *meter
        };
        let is_up = feed.map().state(host.node) == NodeState::Up;
        if is_up && own.is_harmful() && host.active_version() >= ReadWithheld::SINCE {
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

fn percent(part: f64, whole: f64) -> u8 {
    ((100.0 * part / whole) as u8).min(100)
}

/// The time that a hypervisor has taken from this machine's cores, and all their time.
fn machine_ticks() -> Option<(f64, f64)> {
    parse_ticks(&std::fs::read_to_string("/proc/stat").ok()?)
}

fn parse_ticks(stat: &str) -> Option<(f64, f64)> {
    let mut ticks =
        stat.lines().next()?.split_whitespace().skip(1).map_while(|ticks| ticks.parse::<f64>().ok());
    let (rest, stolen) = (ticks.by_ref().take(7).sum::<f64>(), ticks.next()?);
    Some((stolen, rest + stolen))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(overslept: &[u8], stolen: &[u8], work: u8) -> Withheld {
        let samples = |values: &[u8]| {
            let mut samples = Samples::default();
            values.iter().cycle().take(5).for_each(|value| samples.add(*value));
            samples
        };
        Withheld { lost: [samples(overslept), samples(stolen)], work: samples(&[work]) }
    }

    #[test]
    fn a_busy_node_that_keeps_losing_half_of_its_time_is_far_behind() {
        let peer = node(&[0, 8], &[5, 20], 40);
        for ill in [node(&[25, 50], &[10], 45), node(&[10], &[45, 60], 45)] {
            assert!(ill.is_far_behind(&peer) && !ill.keeps_up_with(&peer));
        }
        assert!(peer.keeps_up_with(&node(&[0], &[0], 40)));
    }

    #[test]
    fn a_short_spell_a_hot_tablet_or_starved_peers_excuse_it() {
        let peer = node(&[0], &[10], 25);
        assert!(!node(&[50, 50, 50, 50, 0], &[60, 10], 25).is_far_behind(&peer));
        assert!(!node(&[50], &[50], 45).is_far_behind(&peer));
        assert!(!node(&[50], &[50], 25).is_far_behind(&node(&[5, 30], &[30], 25)));
    }

    #[test]
    fn the_time_of_guests_is_not_counted_twice() {
        assert_eq!(
            parse_ticks("cpu  30 1 9 5 2 0 3 50 7 0\ncpu0 1 1 1 1 1 1 1 1 1 1\n"),
            Some((50.0, 100.0))
        );
        assert_eq!(parse_ticks("cpu  30 1 9 5\ncpu0 1 1 1 1\n"), None);
    }
}
