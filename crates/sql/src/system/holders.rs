//! Finds the sessions behind holders and waiters. Owners know those only by ids, so that no request has to say more.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use lg_mux::{Call, Lane};
use lg_tablet::protocol::LeaseHolder;
use lg_types::{HashMap, HashSet, Timestamp};
use lg_value::Value;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::text;
use crate::activity::PEER_TIMEOUT;
use crate::server::Node;

/// Asks a gateway about [ids](LeaseHolder::id) that it has issued.
#[derive(Serialize, Deserialize)]
struct WhoAre(HashSet<Timestamp>);

impl Call for WhoAre {
    const METHOD: u16 = 0x740;
    type Reply = Vec<(Timestamp, Backend)>;
}

#[derive(Serialize, Deserialize)]
struct Backend {
    pid: u32,
    role: Arc<str>,
}

impl WhoAre {
    fn answer(&self, node: &Node) -> Vec<(Timestamp, Backend)> {
        let mut pids =
            HashMap::from_iter(node.gateway.transactions().into_iter().map(|(txn, pid)| (txn.0, pid)));
        for session in node.sessions.all() {
            pids.extend(session.leases.all().into_iter().map(|user| (user.0, session.pid)));
            pids.extend(session.awaited.lock().upgrade().map(|table| (table.since, session.pid)));
        }
        let backend = |id| {
            node.sessions.get(*pids.get(id)?).map(|own| Backend { pid: own.pid, role: own.role.clone() })
        };
        self.0.iter().filter_map(|id| Some((*id, backend(id)?))).collect()
    }
}

pub fn serve(node: &Arc<Node>) {
    let own = node.clone();
    node.net.serve(move |_, question: WhoAre, responder| {
        let node = own.clone();
        own.host.prompt_runtime().spawn(async move { responder.reply(&question.answer(&node)) });
    });
}

/// It lacks the leases that no session has attached, transactions that have ended, and all of a node that is silent.
pub struct Holders(HashMap<Timestamp, Backend>);

impl Holders {
    pub async fn find(node: &Node, ids: HashSet<Timestamp>) -> Holders {
        let mut by_gateway = BTreeMap::<_, HashSet<_>>::new();
        ids.into_iter().for_each(|id| _ = by_gateway.entry(id.issuer()).or_default().insert(id));
        let ask = |(gateway, ids)| timeout(PEER_TIMEOUT, node.net.call(gateway, Lane::Commit, &WhoAre(ids)));
        Holders(
            join_all(by_gateway.into_iter().map(ask))
                .await
                .into_iter()
                .flatten()
                .flatten()
                .flatten()
                .collect(),
        )
    }

    pub fn pid(&self, holder: &LeaseHolder) -> Option<u32> {
        self.0.get(&holder.id()).map(|backend| backend.pid)
    }

    pub fn role(&self, holder: &LeaseHolder) -> Value {
        match holder {
            LeaseHolder::Explicit { role, .. } => text(role),
            LeaseHolder::Txn(txn) => self.0.get(&txn.0).map_or(Value::Null, |backend| text(&backend.role)),
        }
    }
}
