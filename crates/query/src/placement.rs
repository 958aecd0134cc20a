//! How many workers a query gets, on which nodes, with which parts and how much memory.

use std::sync::Arc;

use lg_rows::{ScanOptions, ScanPart};
use lg_types::cluster::NodeState;
use lg_types::{HashMap, Key, NodeId};

use crate::Engine;
use crate::exchange::split::MAX_BUFFERED;
use crate::operator::ScanWork;
use crate::optimize::{Estimator, Width};
use crate::plan::{Op, Plan};
use crate::replan::reads_all_first;
use crate::site::Roster;

/// Without `leasegrid.workers`, a query gets no more than this.
const DEFAULT_MAX_WORKERS: u64 = 64;
/// Every pair of workers exchanges a message or more, so more workers must each have enough to do.
const ROWS_PER_WORKER: u64 = 400_000;
/// The gateway fetches and processes this much sooner than workers could start.
const GATEWAY_BYTES: u64 = 1 << 20;

/// A scan, and the parts that it must read.
pub struct Located {
    pub options: ScanOptions,
    pub parts: Vec<ScanPart>,
}

impl Located {
    pub fn rows(&self) -> u64 {
        self.parts.iter().map(|part| part.rows).sum::<u64>() + self.options.overlay.len() as u64
    }
}

/// Prefers the nodes that hold the most of what the query reads.
pub fn roster(
    engine: &Engine,
    plan: &Plan,
    scans: &[Located],
    setting: Option<usize>,
    avoided: &[NodeId],
) -> Roster {
    let mut held: HashMap<NodeId, u64> = HashMap::default();
    for part in scans.iter().flat_map(|scan| &scan.parts) {
        *held.entry(part.node).or_default() += part.bytes;
    }
    let workers = match setting {
        _ if !plan.nodes().iter().any(|node| Width::spreads(&node.op)) => 0,
        Some(workers) => workers,
        None if held.values().sum::<u64>() <= GATEWAY_BYTES => 0,
        None => {
            let wanted = scans.iter().map(Located::rows).sum::<u64>() / ROWS_PER_WORKER;
            wanted.max(held.len() as u64).min(DEFAULT_MAX_WORKERS) as usize
        }
    };
    let (map, own) = (engine.control.map(), engine.host.node);
    let mut nodes = Vec::new();
    if workers > 0 {
        nodes.extend(
            map.nodes
                .values()
                .filter(|node| node.state == NodeState::Up || node.id == own && !node.state.is_set_aside())
                .map(|node| node.id)
                .filter(|node| !avoided.contains(node)),
        );
        // Starting after the gateway spreads different gateways' queries over the nodes that hold nothing.
        nodes.sort_by_key(|&node| (std::cmp::Reverse(held.get(&node).copied()), node < own));
        nodes.truncate(workers);
        // Queries that queue take nodes in one order, so none can hold what another is waiting for.
        nodes.sort();
    }
    let workers = if nodes.is_empty() { 0 } else { workers };
    nodes.insert(0, own);
    Roster { nodes, workers }
}

/// Each site's share of each scan. A part goes to the node that holds it, or else to the least loaded.
pub fn share_out(scans: Vec<Located>, roster: &Roster, plan: &Plan) -> Vec<Vec<ScanWork>> {
    let sites = if roster.workers == 0 { 0..1 } else { roster.worker_sites() };
    let mut shares: Vec<Vec<ScanWork>> = roster.nodes.iter().map(|_| Vec::new()).collect();
    for Located { mut options, mut parts } in scans {
        // Scattered parts cannot be planned again one by one.
        if roster.workers > 1 && options.overlay.is_empty() && reads_all_first(plan) {
            parts = lg_rows::scatter(&parts);
        }
        let home = |part: &ScanPart| sites.clone().find(|&site| roster.nodes[site] == part.node);
        let (mut dealt, mut loads) = (vec![Vec::new(); shares.len()], vec![0; shares.len()]);
        parts.iter().for_each(|part| home(part).into_iter().for_each(|site| loads[site] += part.bytes));
        for part in parts {
            let site = home(&part).unwrap_or_else(|| {
                let lightest = sites.clone().min_by_key(|&site| loads[site]).unwrap_or(0);
                loads[lightest] += part.bytes;
                lightest
            });
            dealt[site].push(part);
        }
        let overlay = std::mem::take(&mut options.overlay);
        for (share, parts) in shares.iter_mut().zip(dealt) {
            // People expect a small table in key order.
            let mut options = ScanOptions { ordered: roster.workers == 0, ..options.clone() };
            for part in &parts {
                let first = |test: &dyn Fn(&Key) -> bool| overlay.partition_point(|(key, _)| test(key));
                options.overlay.extend_from_slice(
                    &overlay[first(&|key| *key < part.range.start)..first(&|key| part.range.ends_after(key))],
                );
            }
            share.push(ScanWork { options: Arc::new(options), parts, taken: 0.into() });
        }
    }
    shares
}

/// What each node with workers should set aside.
#[derive(Clone, Copy, Default)]
pub struct Memory {
    pub buffer_bytes: usize,
    pub table_bytes: usize,
}

pub fn memory(plan: &Plan, estimator: &Estimator, roster: &Roster) -> Memory {
    let nodes = roster.worker_sites().len().max(1) as f64;
    let held = |input: &Plan| 2.0 * estimator.bytes(input) + 40.0 * input.rows;
    let (mut buffers, mut tables) = (0.0, 0.0);
    for node in plan.nodes() {
        match &node.op {
            Op::Join(join) if node.spread => {
                tables += held(&node.inputs[1]) / if join.broadcast { 1.0 } else { nodes }
            }
            Op::Aggregate(aggregate) if node.spread && !aggregate.partial => {
                tables += held(&node.inputs[0]) / nodes
            }
            Op::Window(_) | Op::Sort { keep: None, .. } if node.spread => {
                tables += held(&node.inputs[0]) / nodes
            }
            Op::Scan(_) => {
                buffers += estimator.bytes(node).min((roster.workers * MAX_BUFFERED) as f64) / nodes
            }
            // Rows wait in the splitter, in messages, and in their consumer's queue.
            Op::Exchange(_) => {
                buffers += 2.0 * estimator.bytes(node).min((roster.workers * MAX_BUFFERED) as f64) / nodes
            }
            _ => {}
        }
    }
    Memory { buffer_bytes: buffers as usize, table_bytes: tables as usize }
}
