//! `EXPLAIN` and `EXPLAIN ANALYZE`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use lg_types::Result;

use crate::optimize::Doubt;
use crate::plan::{Names, Op, Plan, Rooted, describe};
use crate::site::{Roster, Site};
use crate::statement::{Goal, Receipts, Statement};

pub async fn explain(statement: &Arc<Statement>, root: Rooted, names: Names) -> Result<Vec<String>> {
    let staged = statement.stage(root, names, false).await?;
    Ok(lines(statement, &staged.root.plan, &staged.names, &staged.roster, None))
}

pub async fn analyze(statement: &Arc<Statement>, root: Rooted, doubts: &[Doubt]) -> Result<Vec<String>> {
    let started = Instant::now();
    let receipts = Receipts::new(&statement.engine, &root.plan);
    let goal = Goal { root: &root, doubts, receipts: &receipts, to_end: true };
    let mut run = statement.begin(goal).await?.0.run;
    let elapsed = started.elapsed();
    run.count().await?;
    let site = &run.site.0;
    let mut lines = lines(statement, &site.plan, &run.names, &site.roster, Some(site));
    let [bytes, wire] = [1, 2]
        .map(|kind| site.counters.iter().map(|counters| counters.all()[kind].load(Relaxed)).sum::<u64>());
    lines.push(format!("Shuffled: {bytes} bytes, {wire} on the wire, {} workers", site.roster.workers));
    lines.push(format!("Spilled: {} bytes", site.spilled.load(Relaxed)));
    lines.push(format!("Execution Time: {:.3} ms", elapsed.as_secs_f64() * 1e3));
    Ok(lines)
}

fn lines(
    statement: &Statement,
    plan: &Plan,
    names: &Names,
    roster: &Roster,
    ran: Option<&Site>,
) -> Vec<String> {
    let is_exchange = |node: &&Plan| matches!(node.op, Op::Exchange(_));
    let mut exchanges: Vec<usize> =
        plan.nodes().into_iter().filter(is_exchange).map(|node| node.number).collect();
    exchanges.sort_unstable();
    let note = |node: &Plan| {
        let mut note = format!("(expected rows={:.0}", node.rows);
        let counts = ran.map(|site| site.counters[node.number].all().map(|counter| counter.load(Relaxed)));
        note.extend(counts.map(|[rows, ..]| format!(", rows={rows}")));
        if let Ok(index) = exchanges.binary_search(&node.number) {
            note.extend(counts.map(|[_, bytes, wire]| format!(", bytes={bytes}, wire bytes={wire}")));
            let place = if node.inputs[0].spread {
                format!("{} workers", roster.runners(&node.inputs[0]))
            } else {
                "the gateway".into()
            };
            note += &format!(", from fragment {} on {place}", index + 2);
        }
        note + ")"
    };
    let mut lines = describe(plan, names, &statement.part.common.tables, &note);
    lines.push(format!(
        "Fragments: {}, on {} workers and {} nodes",
        exchanges.len() + 1,
        roster.workers,
        roster.worker_sites().len().max(1)
    ));
    lines
}
