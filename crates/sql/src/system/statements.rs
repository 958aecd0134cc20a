//! `pg_stat_statements`: the sum of all nodes' tallies.

use std::sync::Arc;

use futures::StreamExt;
use lg_mux::{Call, Lane};
use lg_types::{HashMap, NodeId, Result, error};
use lg_value::Value;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::gather::live_and_down;
use super::{Viewer, int, text};
use crate::activity::PEER_TIMEOUT;
use crate::run::Values;
use crate::server::Node;
use crate::session::Session;
use crate::usage::{Shape, Totals};

pub const STATEMENTS: &str = "userid oid, dbid oid, toplevel bool, queryid int8, query text, calls int8, total_exec_time float8, \
    min_exec_time float8, max_exec_time float8, mean_exec_time float8, stddev_exec_time float8, rows int8";

/// An answer may have 2 MiB.
const NODES_AT_ONCE: usize = 16;

#[derive(Serialize, Deserialize)]
struct ReadTallies;

impl Call for ReadTallies {
    const METHOD: u16 = 0x741;
    type Reply = Vec<(Shape, Arc<str>, Totals)>;
}

/// A role, a database and a statement's id. Zero stands for any.
#[derive(Serialize, Deserialize)]
struct ForgetTallies(Vec<i64>);

impl Call for ForgetTallies {
    const METHOD: u16 = 0x742;
    type Reply = ();
}

pub fn serve(node: &Node) {
    let (usage, host) = (node.usage.clone(), node.host.clone());
    node.net.serve(move |_, ReadTallies, responder| {
        let usage = usage.clone();
        host.prompt_runtime().spawn(async move {
            let all =
                usage.tallies().into_iter().map(|tally| (tally.shape, tally.text.clone(), tally.totals()));
            responder.reply(&all.filter(|(.., totals)| totals.calls > 0).collect())
        });
    });
    let usage = node.usage.clone();
    node.net.serve(move |_, ForgetTallies(meant), responder| {
        usage.forget(|shape| {
            let own = [shape.role.into(), shape.database.into(), shape.id];
            meant.iter().zip(own).all(|(&meant, own)| meant == 0 || meant == own)
        });
        responder.reply(&());
    });
}

/// Returns those of the `live` nodes that did not answer.
async fn ask_all<C: Call + Sync>(
    node: &Node,
    live: Vec<NodeId>,
    question: C,
    mut take: impl FnMut(C::Reply),
) -> Vec<NodeId> {
    let question = &question;
    let ask =
        |id| async move { (id, timeout(PEER_TIMEOUT, node.net.call(id, Lane::Exchange, question)).await) };
    let (mut answers, mut silent) =
        (futures::stream::iter(live).map(ask).buffer_unordered(NODES_AT_ONCE), Vec::new());
    while let Some((id, answer)) = answers.next().await {
        if let Ok(Ok(answer)) = answer { take(answer) } else { silent.push(id) }
    }
    silent
}

impl Viewer {
    pub(super) async fn statements(&self) -> Vec<Values> {
        let (mut sums, visible) = (HashMap::default(), self.visible_roles());
        let add = |tallies| {
            for (shape, text, totals) in tallies {
                let (_, sum): &mut (Arc<str>, _) = sums.entry(shape).or_insert((text, Totals::NONE));
                *sum = sum.plus(totals);
            }
        };
        let (live, down) = live_and_down(&self.node);
        self.warn_of_missing([ask_all(&self.node, live, ReadTallies, add).await, down].concat());
        let rows = sums.into_iter().map(|(Shape { role, database, id }, (query, totals))| {
            let Totals { calls, rows, time, shortest, longest, squares } = totals;
            let (id, query) = if visible.has(role) {
                (int(id), &*query)
            } else {
                (Value::Null, "<insufficient privilege>")
            };
            let mean = time as f64 / calls as f64;
            let deviation = (squares / calls as f64 - mean * mean).max(0.0).sqrt();
            let times = [time as f64, shortest as f64, longest as f64, mean, deviation]
                .map(|micros| Value::Float(micros / 1e3));
            let what = [int(role), int(database), true.into(), id, text(query), int(calls)];
            what.into_iter().chain(times).chain([int(rows)]).collect()
        });
        rows.collect()
    }
}

impl Session {
    pub async fn reset_statements(&mut self, args: &[Value]) -> Result<Value> {
        if !self.catalog().is_superuser(&self.role) {
            return Err(error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied for function pg_stat_statements_reset"
            ));
        }
        let meant = args.iter().map(|arg| arg.as_int().unwrap_or(0)).collect();
        match ask_all(&self.node, live_and_down(&self.node).0, ForgetTallies(meant), drop).await.first() {
            Some(node) => {
                Err(error!(SYSTEM_ERROR, "node {node} did not answer, and may still have its counts"))
            }
            None => Ok(text("")),
        }
    }
}
