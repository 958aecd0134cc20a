//! Finds the nodes that hold a running query up (journal/queries-outlast-workers.md).
//!
//! A node's rows cannot tell that, since its keys may be more or its peers may be waiting for it. So each site
//! counts how long its steps have taken, and how much processor time they got.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, pending};
use lg_mux::{Call, Lane};
use lg_types::NodeId;
use lg_types::release::Version;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::latecomers::Latecomers;
use crate::plan::Op;
use crate::site::{Site, SiteId};

/// The gateway asks this often, and a long query's after this part of its time.
const ASK_EVERY: Duration = Duration::from_millis(300);
const ASK_AFTER_PART: u32 = 8;
/// A straggler's steps are drawn out this many times as much as most others', and it has been about as busy.
const STRETCH: f64 = 3.0;
/// If most sites' steps are drawn out more than this, the cluster is overloaded. Chance then sets nodes apart, so a
/// verdict waits until their totals cover this long.
const OVERLOADED: f64 = 4.0;
const EVENED_OUT: Duration = Duration::from_secs(3);
/// A query that has run for less ends sooner with a late or set-aside node than by a new start.
const LEAST_WAIT: Duration = Duration::from_secs(1);
const ASKED_AGAIN: u32 = 4;
/// Fewer sites have no majority to compare with.
const LEAST_SITES: usize = 4;

/// Asks for a site's [`Steps`].
#[derive(Serialize, Deserialize)]
pub struct ReadSteps(pub SiteId);

impl ReadSteps {
    pub const SINCE: Version = 6;
}

impl Call for ReadSteps {
    const METHOD: u16 = 0x614;
    type Reply = Steps;
}

/// The totals of all steps that a query's tasks have taken on one node.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Steps {
    pub lasted: Duration,
    pub ran: Duration,
}

impl Steps {
    fn stretch(&self) -> f64 {
        self.lasted.div_duration_f64(self.ran.max(Duration::from_millis(1)))
    }
}

/// Returns some nodes once they have cost the gateway's `site` more than a new start would. Its statement has left
/// `avoided` others already, and leaves no more than a quarter.
///
/// Among hundreds of nodes some are always slow. So once it has left any, a run gets twice the time that earlier ones have `wasted`.
pub async fn watch(site: Arc<Site>, avoided: usize, wasted: Duration) -> Vec<NodeId> {
    let (engine, sites, started) = (&site.engine, site.roster.worker_sites(), Instant::now());
    if sites.len() < LEAST_SITES.max(3 * avoided + 3) || engine.host.active_version() < ReadSteps::SINCE {
        return pending().await;
    }
    let has_join = site.plan.nodes().iter().any(|node| matches!(node.op, Op::Join(_)));
    // When none of its nodes was last seen to be ill.
    let mut sound_for = Duration::ZERO;
    let (mut last, mut lagging) = (Look::default(), Vec::new());
    loop {
        let pause = ASK_EVERY.max(started.elapsed() / ASK_AFTER_PART);
        sleep(pause).await;
        let answers = join_all(sites.clone().map(|index| ask(&site, index, pause))).await;
        let (answers, elapsed) = (Vec::from_iter(answers.into_iter().flatten()), started.elapsed());
        if answers.len() < LEAST_SITES {
            continue;
        }
        note_latecomers(&site, &answers, pause).await;
        let is_overloaded = of_most(&answers, |own| own.steps.stretch()) >= OVERLOADED;
        let look = Look { answers, elapsed };
        let lagged = std::mem::replace(&mut lagging, look.lagging_since(&last));
        last = look;
        if is_overloaded && elapsed < EVENED_OUT || avoided > 0 && elapsed < 2 * wasted {
            continue;
        }
        let mut starved = far_behind(&last.answers, elapsed);
        if starved.is_empty() {
            // One look may have met a passing stall.
            starved.extend(lagging.iter().filter(|node| lagged.contains(node)));
        }
        if !starved.is_empty() {
            return starved;
        }
        // Nothing says how much these hold it up, so it waits for them as long as it had run before.
        let map = engine.control.map();
        let do_others_wait = of_most(&last.answers, |own| own.steps.lasted) < elapsed / 2;
        let may_leave = has_join && do_others_wait;
        let late = if may_leave { engine.late_nodes() } else { Vec::new() };
        let nodes = site.roster.nodes[sites.clone()].iter().copied();
        let ill = Vec::from_iter(nodes.filter(|node| map.state(*node).is_set_aside() || late.contains(node)));
        if ill.is_empty() {
            sound_for = elapsed;
        } else if elapsed >= LEAST_WAIT.max(2 * sound_for) {
            return ill;
        }
    }
}

#[derive(Clone, Copy)]
struct Answer {
    site: usize,
    node: NodeId,
    steps: Steps,
    took: Duration,
}

/// All sites' answers, once the query had run for so long.
#[derive(Default)]
struct Look {
    answers: Vec<Answer>,
    elapsed: Duration,
}

impl Look {
    /// The nodes that have turned slow, which their totals show only much later. At their present pace, each would
    /// need longer to catch up with the others than a new start needs to get as far.
    fn lagging_since(&self, earlier: &Look) -> Vec<NodeId> {
        let since = |own: &Answer| {
            let before = earlier.answers.iter().find(|other| other.site == own.site)?.steps;
            let (lasted, ran) = (own.steps.lasted - before.lasted, own.steps.ran - before.ran);
            Some((Answer { steps: Steps { lasted, ran }, ..*own }, own.steps))
        };
        let (recent, totals): (Vec<_>, Vec<_>) = self.answers.iter().filter_map(since).unzip();
        if recent.len() < LEAST_SITES {
            return Vec::new();
        }
        // Nodes that have finished tell nothing of the hosts' load, so their totals count too.
        let usual = [&recent, &self.answers].map(|all| of_most(all, |own| own.steps.stretch()));
        let (most_stretch, span) =
            (STRETCH * usual[0].max(usual[1]).max(1.0), self.elapsed - earlier.elapsed);
        let mut done = Vec::from_iter(totals.iter().map(|own| own.ran));
        let typical = *done.select_nth_unstable(totals.len() / 2).1;
        let lags = |(own, total): &(&Answer, Steps)| {
            let spans_behind = typical.saturating_sub(total.ran).div_duration_f64(own.steps.ran);
            own.steps.stretch() > most_stretch
                && own.steps.lasted > span / 2
                && spans_behind > self.elapsed.div_duration_f64(span)
        };
        recent.iter().zip(totals).filter(lags).map(|(own, _)| own.node).collect()
    }
}

async fn ask(gateway: &Site, index: usize, patience: Duration) -> Option<Answer> {
    let (node, asked) = (gateway.roster.nodes[index], Instant::now());
    let reply = gateway.engine.net.call(node, Lane::Lease, &ReadSteps(SiteId { index, ..gateway.id }));
    let steps = timeout(patience, reply).await.ok()?.ok()?;
    Some(Answer { site: index, node, steps, took: asked.elapsed() })
}

/// One late answer is chance, so its node is asked again.
async fn note_latecomers(gateway: &Site, answers: &[Answer], patience: Duration) {
    let limit = Latecomers::limit(of_most(answers, |own| own.took));
    let judge = |first: &Answer| {
        let (site, node, took) = (first.site, first.node, first.took);
        async move {
            let mut late = 0;
            for _ in 0..if took > limit { ASKED_AGAIN } else { 0 } {
                late += u32::from(ask(gateway, site, patience).await.is_some_and(|own| own.took > limit));
            }
            gateway.engine.latecomers.note(node, 2 * late >= ASKED_AGAIN, Instant::now());
        }
    };
    join_all(Vec::from_iter(answers.iter().map(judge))).await;
}

/// The worst of the best three quarters, so that a cluster that is slow all over names nobody.
fn of_most<T: Copy + PartialOrd>(all: &[Answer], measure: fn(&Answer) -> T) -> T {
    let mut values = Vec::from_iter(all.iter().map(measure));
    values.sort_by(|a, b| a.partial_cmp(b).expect("no measure is NaN"));
    values[values.len() - 1 - values.len() / 4]
}

fn far_behind(all: &[Answer], elapsed: Duration) -> Vec<NodeId> {
    let most_stretch = STRETCH * of_most(all, |own| own.steps.stretch()).max(1.0);
    let least_busy = (of_most(all, |own| own.steps.lasted) * 3 / 4).max(elapsed / 2);
    let is_behind = |own: &&Answer| own.steps.stretch() > most_stretch && own.steps.lasted > least_busy;
    all.iter().filter(is_behind).map(|own| own.node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node 1's steps, and those of seven others, in milliseconds.
    fn look(elapsed: u64, own: [u64; 2], others: [u64; 2]) -> Look {
        let steps = |node: u16| {
            let [lasted, ran] = if node == 1 { own } else { others }.map(Duration::from_millis);
            Answer {
                site: node.into(),
                node: NodeId(node),
                steps: Steps { lasted, ran },
                took: Duration::ZERO,
            }
        };
        Look { answers: (1..=8).map(steps).collect(), elapsed: Duration::from_millis(elapsed) }
    }

    /// After a query's first second.
    fn is_named(own: [u64; 2], others: [u64; 2]) -> bool {
        let Look { answers, elapsed } = look(1000, own, others);
        far_behind(&answers, elapsed) == [NodeId(1)]
    }

    #[test]
    fn a_node_that_turns_slow_is_named_once_a_new_start_is_quicker() {
        let lags = |own, others| {
            look(12_000, own, others).lagging_since(&look(10_000, [10_000; 2], [10_000; 2])) == [NodeId(1)]
        };
        assert!(lags([12_000, 10_200], [12_000; 2]));
        assert!(!lags([12_000, 10_600], [12_000; 2]), "it will catch up sooner");
        assert!(!lags([12_000, 10_200], [10_500; 2]), "it has little left");
        assert!(!lags([12_000, 10_200], [12_000, 10_200]), "all have turned slow");
        assert!(!lags([10_100, 10_010], [12_000; 2]), "it has finished");
    }

    #[test]
    fn only_a_node_that_is_starved_and_busy_is_named() {
        assert!(is_named([950, 95], [110, 100]));
        assert!(!is_named([950, 940], [110, 100]), "it has a hot key");
        assert!(!is_named([950, 95], [900, 100]), "all are starved");
        assert!(is_named([950, 95], [900, 890]));
        assert!(!is_named([950, 95], [4000, 3900]), "it has little to do");
        assert!(!is_named([200, 20], [20, 20]), "all wait for the client");
    }
}
