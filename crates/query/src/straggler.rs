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
    const SINCE: Version = 6;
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
        if is_overloaded && elapsed < EVENED_OUT || avoided > 0 && elapsed < 2 * wasted {
            continue;
        }
        let starved = far_behind(&answers, elapsed);
        if !starved.is_empty() {
            return starved;
        }
        // Nothing says how much these hold it up, so it waits for them as long as it had run before.
        let map = engine.control.map();
        let do_others_wait = of_most(&answers, |own| own.steps.lasted) < elapsed / 2;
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

struct Answer {
    site: usize,
    node: NodeId,
    steps: Steps,
    took: Duration,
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

    /// Node 1's steps, and those of seven others, in milliseconds of a query's first second.
    fn is_named(own: [u64; 2], others: [u64; 2]) -> bool {
        let steps = |node: u16| {
            let [lasted, ran] = if node == 1 { own } else { others }.map(Duration::from_millis);
            Answer {
                site: node.into(),
                node: NodeId(node),
                steps: Steps { lasted, ran },
                took: Duration::ZERO,
            }
        };
        far_behind(&Vec::from_iter((1..=8).map(steps)), Duration::from_secs(1)) == [NodeId(1)]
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
