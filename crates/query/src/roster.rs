//! Where a query's workers are, and which of them run which fragment.

use std::ops::Range;

use lg_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::optimize::Width;
use crate::plan::{Op, Plan, Route};

/// Each has buffers for every other.
const MAX_WORKERS_AT_HOME: usize = 16;
/// With so many workers on each node, one more makes little difference.
const NEARLY_EVEN: usize = 16;

/// Workers are numbered, and dealt to the nodes in turn. A node that is left over has a *scanner*: a worker that
/// reads its node's files and sends their rows on, but gets no share of a shuffle.
#[derive(Clone, Serialize, Deserialize)]
pub struct Roster {
    /// By site, so the gateway is first. It appears again if it has workers. The others are sorted.
    pub nodes: Vec<NodeId>,
    /// Without the scanners, whose numbers follow.
    pub workers: usize,
}

impl Roster {
    /// Before this version there are no scanners.
    pub const SCANNERS_SINCE: lg_types::release::Version = 6;

    /// Before this version each worker gets an equal share of a shuffle, wherever it is.
    pub const EVEN_SINCE: lg_types::release::Version = 7;

    /// The worker of each of a shuffle's equal slots. Every node has as many, since a shuffle lasts as long as its
    /// busiest link. Neighbouring slots are on different nodes.
    pub fn even_slots(&self) -> Vec<usize> {
        let sites = self.sites_of(self.workers);
        if self.workers.is_multiple_of(sites) || self.workers >= NEARLY_EVEN * sites {
            return (0..self.workers).collect();
        }
        let turns = (self.workers / sites) * self.workers.div_ceil(sites);
        let worker =
            |turn: usize, first: usize| first + sites * (turn % (self.workers - first).div_ceil(sites));
        (0..turns).flat_map(|turn| (0..sites).map(move |first| worker(turn, first))).collect()
    }

    pub fn worker_sites(&self) -> Range<usize> {
        1..self.nodes.len()
    }

    /// Without workers, the gateway's own site scans.
    pub fn scan_sites(&self) -> Range<usize> {
        if self.workers == 0 { 0..1 } else { self.worker_sites() }
    }

    pub fn scan_site_on(&self, node: NodeId) -> Option<usize> {
        self.scan_sites().find(|&site| self.nodes[site] == node)
    }

    /// With all its workers on the gateway's node, where no other's fault can stop them.
    pub fn at_home(self) -> Roster {
        let nodes = vec![self.nodes[0]; self.nodes.len().min(2)];
        Roster { nodes, workers: self.workers.min(MAX_WORKERS_AT_HOME) }
    }

    pub fn with_scanners(&self) -> usize {
        self.workers.max(self.worker_sites().len())
    }

    /// How many workers run the fragment that ends in `top`. They are the first.
    pub fn runners(&self, top: &Plan) -> usize {
        fn scans(plan: &Plan) -> bool {
            match plan.op {
                Op::Exchange(_) => false,
                Op::Reuse(_) => true,
                _ => Width::spreads(&plan.op) || plan.inputs.iter().any(scans),
            }
        }
        match top.spread {
            false => 1,
            true if scans(top) => self.with_scanners(),
            true => self.workers,
        }
    }

    /// How many sites have one of the first `workers`.
    pub fn sites_of(&self, workers: usize) -> usize {
        workers.min(self.worker_sites().len().max(1))
    }

    /// Whether `site` gets rows from `exchange`.
    pub fn receives(&self, site: usize, exchange: &Plan) -> bool {
        let is_shuffle = matches!(exchange.op, Op::Exchange(Route::Hash { .. }));
        exchange.spread == (site > 0) && !(is_shuffle && self.only_scans(site))
    }

    pub fn only_scans(&self, site: usize) -> bool {
        site > 0 && self.workers_at(site).all(|worker| worker >= self.workers)
    }

    /// The gateway's own fragments run as one worker.
    pub fn workers_at(&self, site: usize) -> impl Iterator<Item = usize> + use<> {
        let sites = self.worker_sites().len();
        match site {
            0 => (0..1).step_by(1),
            _ => ((site - 1 + sites - self.first()) % sites..self.with_scanners()).step_by(sites),
        }
    }

    /// A worker's site, and its place among the workers there.
    pub fn place(&self, worker: usize) -> (usize, usize) {
        let sites = self.worker_sites().len();
        (1 + (self.first() + worker) % sites, worker / sites)
    }

    /// How many sites the dealing passes over. Beginning at the gateway spreads different gateways' shuffles.
    fn first(&self) -> usize {
        let has_scanners = self.workers < self.worker_sites().len();
        if has_scanners { self.nodes[1..].partition_point(|node| *node < self.nodes[0]) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_has_as_many_slots_and_its_workers_share_them_evenly() {
        for (nodes, workers) in [(50, 64), (8, 10), (8, 31), (3, 47), (8, 5), (8, 64)] {
            let roster = Roster { nodes: (0..=nodes).map(NodeId).collect(), workers };
            let (slots, sites) = (roster.even_slots(), roster.sites_of(workers));
            for worker in 0..workers {
                let neighbours = roster.workers_at(roster.place(worker).0).count();
                assert_eq!(
                    slots.iter().filter(|&&own| own == worker).count() * neighbours * sites,
                    slots.len()
                );
            }
        }
    }

    #[test]
    fn each_worker_has_one_place_and_scanners_are_the_sites_left_over() {
        for (gateway, workers) in (0..8).flat_map(|gateway| (1..14).map(move |workers| (gateway, workers))) {
            let roster = Roster { nodes: [gateway].into_iter().chain(1..7).map(NodeId).collect(), workers };
            let at = |site| roster.workers_at(site).enumerate().map(move |(nth, own)| (own, (site, nth)));
            let mut placed = Vec::from_iter(roster.worker_sites().flat_map(at));
            placed.sort_unstable();
            assert_eq!(placed, Vec::from_iter((0..workers.max(6)).map(|own| (own, roster.place(own)))));
            let sharing = roster.worker_sites().filter(|&site| !roster.only_scans(site));
            assert_eq!(sharing.count(), roster.sites_of(workers));
        }
    }
}
