//! How many workers a query gets, on which nodes, with which parts and how much memory.

use std::collections::VecDeque;

use lg_catalog::Table;
use lg_rows::ScanOptions;
use lg_types::cluster::NodeState;
use lg_types::{HashMap, NodeId, shrunk};

use crate::batch::Batch;
use crate::deal::Dealer;
use crate::exchange::room_for;
use crate::exchange::split::MAX_BUFFERED;
use crate::hash::Keys;
use crate::operator::ScanWork;
use crate::optimize::{Estimator, Width};
use crate::plan::{Homes, Op, Plan, Route, Stored};
use crate::replan::reads_all_first;
use crate::site::Roster;
use crate::statement::Located;
use crate::{Engine, MAX_WORKERS};

/// Without `leasegrid.workers`, a query gets no more than this, unless more nodes have its data.
const DEFAULT_MAX_WORKERS: u64 = 64;
/// Every pair of workers exchanges a message or more, so more workers must each have enough to do.
const ROWS_PER_WORKER: u64 = 400_000;
/// The gateway fetches and processes this much sooner than workers could start.
const GATEWAY_BYTES: u64 = 1 << 20;
/// A node with less sends its pages sooner than it could open a stream to every worker.
const SCANNER_BYTES: u64 = 2 << 20;
/// The operators of a short query are expected to give no more, together, on each node.
const SHORT_BYTES: f64 = 128e6;

/// Prefers the nodes that hold the most of what the query reads.
pub fn roster(
    engine: &Engine,
    plan: &Plan,
    scans: &[Located],
    setting: Option<usize>,
    avoided: &[NodeId],
) -> Roster {
    let mut held: HashMap<NodeId, u64> = HashMap::default();
    for part in scans.iter().flat_map(Located::parts) {
        *held.entry(part.node).or_default() += part.bytes;
    }
    let (map, own) = (engine.control.map(), engine.host.node);
    // Thousands of files, which are yet to be listed, lie on every node.
    let is_everywhere = !scans.iter().all(Located::is_planned);
    let holders = if is_everywhere {
        map.nodes.values().filter(|node| node.state == NodeState::Up && !avoided.contains(&node.id)).count()
    } else {
        held.keys().filter(|node| !avoided.contains(node)).count().max(1)
    };
    let workers = match setting {
        _ if !plan.nodes().iter().any(|node| Width::spreads(&node.op)) => 0,
        Some(workers) => workers,
        None if !is_everywhere && held.values().sum::<u64>() <= GATEWAY_BYTES => 0,
        None => {
            let wanted = longest_stream(plan, scans) / ROWS_PER_WORKER;
            holders.max(wanted.min(DEFAULT_MAX_WORKERS) as usize).min(MAX_WORKERS)
        }
    };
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
        // A session that asks for one worker keeps it at home, or all that read the same rows would share one node.
        let is_home = |node| setting == Some(1) && node == own;
        nodes.sort_by_key(|&node| (std::cmp::Reverse((is_home(node), held.get(&node).copied())), node < own));
        let holds_much = |node: &&NodeId| is_everywhere || held.get(node) >= Some(&shrunk(SCANNER_BYTES, 0));
        // A query whose rows leave as it runs cannot start again, so it relies on no more nodes than it was asked to.
        let may_scan =
            workers > 1 && reads_all_first(plan) && engine.host.active_version() >= Roster::SCANNERS_SINCE;
        let scanning = if may_scan { nodes.iter().filter(holds_much).count() } else { 0 };
        nodes.truncate(workers.max(scanning));
        // Queries that queue take nodes in one order, so none can hold what another is waiting for.
        nodes.sort();
    }
    let workers = if nodes.is_empty() { 0 } else { workers };
    nodes.insert(0, own);
    Roster { nodes, workers }
}

/// The most stored rows that one fragment reads. The two sides of a join have their own tasks, and every further worker
/// would add messages to the exchanges of both.
fn longest_stream(plan: &Plan, scans: &[Located]) -> u64 {
    let inputs = plan.inputs.iter().map(|input| longest_stream(input, scans));
    match &plan.op {
        Op::Scan(scan) => scans[scan.slot].rows(),
        Op::Union { .. } => inputs.sum(),
        _ => inputs.max().unwrap_or(0),
    }
}

/// Where a scan's rows are, by the first column of their key. One that is still to be planned has too many files to list.
pub fn homes(scan: &Located, table: &Table, roster: &Roster) -> Option<Homes> {
    let (nodes, ty) = (roster.worker_sites().len(), &table.columns[*table.key.first()?].ty);
    if nodes < 2 || roster.workers < nodes || !scan.is_planned() {
        return None;
    }
    let ordinal = |key: &[u8]| {
        let value = lg_value::key::decode(lg_value::key::prefix(key, 1)).ok().filter(|own| own.len() == 1)?;
        let batch = Batch { columns: vec![lg_columns::from_values(ty, &value).ok()?], rows: 1 };
        Keys::new([ty], &batch).ok()?.ordinals().pop()
    };
    let mut start = i64::MIN;
    let stored = scan.parts().enumerate().map(|(nth, part)| {
        start = ordinal(&part.range.start).map_or(start, |own| own.max(start));
        let first_worker = roster.scan_site_on(part.node).and_then(|site| roster.workers_at(site).next());
        Stored { start, first_worker: first_worker.unwrap_or(nth % nodes), bytes: part.bytes }
    });
    Homes::new(&Vec::from_iter(stored), nodes)
}

/// Each site's share of each scan. A part goes to the node that holds it, or else to the least loaded.
/// The gateway's own site gets a dealer for the tablets that are yet to be planned.
pub fn share_out(scans: Vec<Located>, roster: &Roster, plan: &Plan) -> Vec<Vec<ScanWork>> {
    let mut shares: Vec<Vec<ScanWork>> = roster.nodes.iter().map(|_| Vec::new()).collect();
    for Located { table, options, stretches } in scans {
        let (mut parts, mut unplanned) = (Vec::new(), VecDeque::new());
        for stretch in stretches {
            unplanned.extend((!stretch.is_planned()).then_some((stretch.range, stretch.size.files)));
            parts.extend(stretch.parts.into_iter().filter(|part| part.may_have_rows(&options)));
        }
        // Scattered parts cannot be planned again one by one.
        let scatters = roster.workers > 1 && options.overlay.is_empty() && reads_all_first(plan);
        if scatters {
            parts = lg_rows::scatter(&parts);
        }
        let (mut dealt, mut loads) = (vec![Vec::new(); shares.len()], vec![0; shares.len()]);
        for part in &parts {
            roster.scan_site_on(part.node).into_iter().for_each(|site| loads[site] += part.bytes);
        }
        for part in parts {
            let site = roster.scan_site_on(part.node).unwrap_or_else(|| {
                let lightest = roster.scan_sites().min_by_key(|&site| loads[site]).unwrap_or(0);
                loads[lightest] += part.bytes;
                lightest
            });
            dealt[site].push(part);
        }
        for (share, parts) in shares.iter_mut().zip(dealt) {
            let overlay = parts.iter().flat_map(|part| options.overlay_in(&part.range)).cloned().collect();
            // People expect a small table in key order.
            let options = ScanOptions { ordered: roster.workers == 0, ..options.with_overlay(overlay) };
            share.push(ScanWork::new(options, parts));
        }
        if !unplanned.is_empty() {
            let dealer = Dealer::new(table, options, scatters, unplanned, shares.len());
            shares[0].last_mut().expect("each site has a share").dealer = Some(dealer);
        }
    }
    shares
}

/// What each node with workers should set aside.
#[derive(Clone, Copy, Default)]
pub struct Memory {
    pub buffer_bytes: usize,
    pub table_bytes: usize,
    /// A scanner needs only these tables.
    pub broadcast_bytes: usize,
    /// Whether it may come from the part that is kept for short queries.
    pub is_short: bool,
    /// By all nodes together.
    pub shuffled_bytes: f64,
}

pub fn memory(plan: &Plan, estimator: &Estimator, roster: &Roster) -> Memory {
    let nodes = roster.sites_of(roster.workers).max(1) as f64;
    let held = |input: &Plan| 2.0 * estimator.bytes(input) + 40.0 * input.rows;
    let (mut buffers, mut tables, mut broadcasts) = (0.0, 0.0, 0.0);
    for node in plan.nodes() {
        match &node.op {
            Op::Join(join) if node.spread && join.broadcast => broadcasts += held(&node.inputs[1]),
            Op::Join(_) if node.spread => tables += held(&node.inputs[1]) / nodes,
            Op::Aggregate(aggregate) if node.spread && !aggregate.partial => {
                tables += held(&node.inputs[0]) / nodes
            }
            Op::Window(_) | Op::Sort { keep: None, .. } if node.spread => {
                tables += held(&node.inputs[0]) / nodes
            }
            Op::Reuse(_) if node.spread => {
                tables += node.inputs.iter().map(|input| estimator.bytes(input)).sum::<f64>() / nodes
            }
            Op::Scan(_) => {
                buffers += estimator.bytes(node).min((roster.workers * MAX_BUFFERED) as f64) / nodes
            }
            // Rows wait in the splitter, in messages, and in their consumer's queue.
            Op::Exchange(_) => {
                let most = (roster.workers * MAX_BUFFERED) as f64 / nodes;
                buffers +=
                    2.0 * (estimator.bytes(node) / nodes).min(most.max(room_for(nodes as usize) as f64))
            }
            _ => {}
        }
    }
    let handled: f64 = plan.nodes().into_iter().map(|node| estimator.bytes(node).max(8.0 * node.rows)).sum();
    let is_shuffle = |node: &&Plan| matches!(node.op, Op::Exchange(Route::Hash { .. }));
    Memory {
        shuffled_bytes: plan.nodes().into_iter().filter(is_shuffle).map(|node| estimator.bytes(node)).sum(),
        buffer_bytes: buffers as usize,
        table_bytes: (tables + broadcasts) as usize,
        broadcast_bytes: broadcasts as usize,
        is_short: handled / nodes <= SHORT_BYTES,
    }
}
