//! The system tables to which every node adds its own rows. A node that does not answer adds none, with a warning.

use std::sync::Arc;

use futures::future::join_all;
use lg_mux::{Call, Lane};
use lg_tablet::protocol::role_name;
use lg_types::cluster::NodeState;
use lg_types::{NodeId, Result, TableId, Timestamp, error};
use lg_value::Value;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Viewer, int, millis, text};
use crate::activity::{AwaitedTable, PEER_TIMEOUT, Roles, role_of};
use crate::run::Values;
use crate::server::Node;

pub const ACTIVITY: &str = "datname name, pid int4, node int4, usename name, application_name text, client_addr text, \
    client_port int4, backend_start timestamptz, xact_start timestamptz, query_start timestamptz, state text, query text, \
    backend_type text, wait_event_type text, wait_event text, datid oid, usesysid oid, state_change timestamptz, \
    leader_pid int4, client_hostname text, backend_xid int8, backend_xmin int8";

pub const QUERIES: &str =
    "node int4, id int8, role text, state text, elapsed_ms float8, workers int4, rows_sent int8, query text";

pub const LOADS: &str =
    "node int4, name text, phase text, rows_sorted int8, rows_merged int8, elapsed_ms float8";

/// The lanes are in the order of [`Lane::ALL`].
pub const LINKS: &str = "node int4, peer int4, round_trip_ms float8, network_delay_ms float8, budget_in int8, budget_out int8, \
    lease_bytes_sent int8, lease_bytes_received int8, lease_bytes_queued int8, lease_delay_ms float8, lease_streams int8, lease_credit int8, \
    commit_bytes_sent int8, commit_bytes_received int8, commit_bytes_queued int8, commit_delay_ms float8, commit_streams int8, commit_credit int8, \
    exchange_bytes_sent int8, exchange_bytes_received int8, exchange_bytes_queued int8, exchange_delay_ms float8, exchange_streams int8, exchange_credit int8, \
    background_bytes_sent int8, background_bytes_received int8, background_bytes_queued int8, background_delay_ms float8, background_streams int8, background_credit int8, \
    via int4";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Topic {
    Activity,
    Queries,
    Links,
    Loads,
    AwaitedTables,
}

#[derive(Serialize, Deserialize)]
struct Gather {
    topic: Topic,
    /// Whose statements and addresses it may see.
    roles: Roles,
}

impl Call for Gather {
    const METHOD: u16 = 0x702;
    type Reply = Vec<Values>;
}

pub fn serve(node: &Arc<Node>) {
    let own = node.clone();
    node.net.serve(move |_, gather: Gather, responder| {
        let node = own.clone();
        own.host.prompt_runtime().spawn(async move { responder.reply(&gather.own_rows(&node).await) });
    });
}

impl Viewer {
    /// The pids of those that are connected to this database. Only a node that is down may be left out.
    pub async fn sessions_in(&self, database: &str) -> Result<Vec<i64>> {
        let (all, silent) = self.ask_live_nodes(Topic::Activity).await;
        if let Some(node) = silent.iter().find(|node| self.node.control.map().state(**node).is_live()) {
            return Err(error!(
                SYSTEM_ERROR,
                "node {node} did not answer, and may have sessions in \"{database}\""
            ));
        }
        self.warn_of_missing(silent);
        Ok(all
            .iter()
            .filter(|row| row[0].as_str() == Some(database))
            .filter_map(|row| row[1].as_int())
            .collect())
    }

    pub(super) async fn awaited_tables(&self) -> Vec<AwaitedTable> {
        let read = |row: Values| {
            Some(AwaitedTable {
                id: TableId(row[0].as_int()? as u64),
                since: Timestamp(row[1].as_int()? as u64),
            })
        };
        self.gather(Topic::AwaitedTables).await.into_iter().flatten().filter_map(read).collect()
    }

    pub(super) fn visible_roles(&self) -> Roles {
        Roles::open_to(&self.catalog, self.facts.role_oid, |_| true)
    }

    pub(super) async fn gather(&self, topic: Topic) -> Result<Vec<Values>> {
        let (rows, silent) = self.ask_live_nodes(topic).await;
        self.warn_of_missing(silent);
        Ok(rows)
    }

    /// Also returns the nodes that are down or did not answer.
    async fn ask_live_nodes(&self, topic: Topic) -> (Vec<Values>, Vec<NodeId>) {
        let (request, (live, mut silent)) =
            (Gather { topic, roles: self.visible_roles() }, live_and_down(&self.node));
        let ask = |node: &NodeId| timeout(PEER_TIMEOUT, self.node.net.call(*node, Lane::Commit, &request));
        let (answers, mut rows) = (join_all(live.iter().map(ask)).await, Vec::new());
        for (node, answer) in live.into_iter().zip(answers) {
            if let Ok(Ok(own)) = answer { rows.extend(own) } else { silent.push(node) }
        }
        (rows, silent)
    }

    pub(super) fn warn_of_missing(&self, nodes: Vec<NodeId>) {
        if let Some(own) = self.node.sessions.get(self.facts.pid) {
            own.unheard.lock().extend(nodes);
        }
    }
}

pub(super) fn live_and_down(node: &Node) -> (Vec<NodeId>, Vec<NodeId>) {
    let map = node.control.map();
    let members = map.nodes.values().filter(|own| own.state != NodeState::Removed);
    members.map(|own| own.id).partition(|&id| map.state(id).is_live())
}

impl Gather {
    fn private(&self, identity: &str, value: Value) -> Value {
        if self.roles.has(role_of(identity)) { value } else { Value::Null }
    }

    async fn own_rows(&self, node: &Node) -> Vec<Values> {
        let (id, time) =
            (int(node.host.node.0), |micros: Option<i64>| micros.map_or(Value::Null, Value::Timestamp));
        let waiting = node.gateway.waiting_sessions();
        match self.topic {
            Topic::Activity => Vec::from_iter(node.sessions.all().into_iter().map(|session| {
                let doing = session.doing().clone();
                let private = |value| self.private(&session.identity, value);
                let is_waiting = waiting.contains(&session.pid) || session.awaited.lock().strong_count() > 0;
                let waits = |event| if is_waiting { text(event) } else { Value::Null };
                let state = match doing.transaction_started {
                    _ if doing.active => "active",
                    _ if doing.failed => "idle in transaction (aborted)",
                    Some(_) => "idle in transaction",
                    None => "idle",
                };
                vec![
                    text(&session.database.name),
                    int(session.pid),
                    id.clone(),
                    text(&session.role),
                    text(&doing.application),
                    private(text(session.address.ip())),
                    private(int(session.address.port())),
                    time(Some(session.connected)),
                    time(doing.transaction_started.or(doing.statement_started.filter(|_| doing.active))),
                    time(doing.statement_started),
                    text(state),
                    private(text(&doing.statement)),
                    text("client backend"),
                    waits("Lock"),
                    waits("lease"),
                    int(session.database.oid),
                    int(session.role_oid),
                    time(doing.statement_started.max(doing.statement_ended)),
                    Value::Null,
                    Value::Null,
                    doing.backend_xid().map_or(Value::Null, Value::Int),
                    Value::Null,
                ]
            })),
            Topic::AwaitedTables => Vec::from_iter(node.sessions.all().iter().filter_map(|session| {
                session.awaited.lock().upgrade().map(|table| vec![int(table.id.0 as i64), int(table.since.0)])
            })),
            Topic::Queries => Vec::from_iter(node.engine.running().into_iter().map(|query| {
                let (state, statement) = (
                    text(if query.queued { "queued" } else { "running" }),
                    self.private(&query.role, text(&query.text)),
                );
                vec![
                    id.clone(),
                    int(query.id),
                    text(role_name(&query.role)),
                    state,
                    millis(query.elapsed),
                    int(query.workers),
                    int(query.rows_sent),
                    statement,
                ]
            })),
            Topic::Loads => Vec::from_iter(node.engine.storage.loads().into_iter().map(|load| {
                let phase = text(format!("{:?}", load.phase).to_lowercase());
                vec![
                    id.clone(),
                    text(load.name),
                    phase,
                    int(load.rows),
                    int(load.rows_merged),
                    millis(load.elapsed),
                ]
            })),
            Topic::Links => Vec::from_iter(node.net.links().await.into_iter().map(|link| {
                let whole = [
                    id.clone(),
                    int(link.peer.0),
                    millis(link.round_trip),
                    millis(link.network_delay),
                    int(link.budget_in),
                    int(link.budget_out),
                ];
                let lanes = link.lanes.into_iter().flat_map(|lane| {
                    [
                        int(lane.bytes_sent),
                        int(lane.bytes_received),
                        int(lane.bytes_queued),
                        millis(lane.queue_delay),
                        int(lane.streams),
                        int(lane.credit),
                    ]
                });
                let via = link.via.map_or(Value::Null, |relay| int(relay.0));
                whole.into_iter().chain(lanes).chain([via]).collect()
            })),
        }
    }
}
