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

use crate::site::{Site, SiteId};

/// The gateway asks this often, and a long query's after this part of its time.
const ASK_EVERY: Duration = Duration::from_millis(300);
const ASK_AFTER_PART: u32 = 8;
/// A straggler's steps are drawn out this many times as much as most others', and have taken twice as long in all.
const STRETCH: f64 = 3.0;
/// If most sites' steps are drawn out more than this, the cluster is overloaded, and a new start would add to that.
const OVERLOADED: f64 = 4.0;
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
pub async fn watch(site: Arc<Site>, avoided: usize) -> Vec<NodeId> {
    let (engine, sites, started) = (&site.engine, site.roster.worker_sites(), Instant::now());
    if sites.len() < LEAST_SITES.max(3 * avoided + 3) || engine.host.active_version() < ReadSteps::SINCE {
        return pending().await;
    }
    // When all its nodes were last seen in good standing.
    let mut sound_for = Duration::ZERO;
    loop {
        let pause = ASK_EVERY.max(started.elapsed() / ASK_AFTER_PART);
        sleep(pause).await;
        let ask = |index: usize| {
            let reply = engine.net.call(
                site.roster.nodes[index],
                Lane::Lease,
                &ReadSteps(SiteId { index, ..site.id }),
            );
            async move { Some((index, timeout(pause, reply).await.ok()?.ok()?)) }
        };
        let answers = join_all(sites.clone().map(ask)).await.into_iter().flatten();
        let steps = Vec::from_iter(answers.map(|(index, steps)| (site.roster.nodes[index], steps)));
        let (elapsed, map) = (started.elapsed(), engine.control.map());
        let mut found = far_behind(&steps, elapsed);
        // Control also judges links, which no step waits for.
        let nodes = site.roster.nodes[sites.clone()].iter();
        let set_aside = Vec::from_iter(nodes.filter(|node| map.state(**node).is_set_aside()));
        if set_aside.is_empty() {
            sound_for = elapsed;
        } else if found.is_empty() && elapsed >= 2 * sound_for {
            found.extend(set_aside);
        }
        if !found.is_empty() {
            return found;
        }
    }
}

/// Compares each with the worst of the best three quarters, so a cluster that is slow all over names nobody.
fn far_behind(all: &[(NodeId, Steps)], elapsed: Duration) -> Vec<NodeId> {
    if all.len() < LEAST_SITES {
        return Vec::new();
    }
    let of_most = |measure: fn(&Steps) -> f64| {
        let mut values = Vec::from_iter(all.iter().map(|(_, steps)| measure(steps)));
        values.sort_by(f64::total_cmp);
        values[values.len() - 1 - values.len() / 4]
    };
    let (stretch, lasted) = (of_most(Steps::stretch).max(1.0), of_most(|steps| steps.lasted.as_secs_f64()));
    let least_lasted = (2.0 * lasted).max(elapsed.as_secs_f64() / 2.0);
    let is_behind = |own: &Steps| {
        stretch < OVERLOADED && own.stretch() > STRETCH * stretch && own.lasted.as_secs_f64() > least_lasted
    };
    all.iter().filter(|(_, steps)| is_behind(steps)).map(|(node, _)| *node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node 1's steps, and those of seven others, in milliseconds of a query's first second.
    fn is_named(own: [u64; 2], others: [u64; 2]) -> bool {
        let steps = |node| {
            let [lasted, ran] = if node == 1 { own } else { others }.map(Duration::from_millis);
            (NodeId(node), Steps { lasted, ran })
        };
        far_behind(&Vec::from_iter((1..=8).map(steps)), Duration::from_secs(1)) == [NodeId(1)]
    }

    #[test]
    fn only_a_starved_node_that_the_others_wait_for_is_named() {
        assert!(is_named([950, 95], [110, 100]));
        assert!(!is_named([950, 940], [110, 100]), "it has a hot key");
        assert!(!is_named([950, 95], [900, 100]), "all are starved");
        assert!(!is_named([950, 9], [400, 50]), "it is only the most starved");
        assert!(!is_named([950, 95], [900, 890]), "it has little to do");
        assert!(!is_named([200, 20], [20, 20]), "all wait for the client");
    }
}
