//! Drops the temporary schemas that sessions have left behind: those of this node once they end, and those of a node
//! that stays away.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use lg_catalog::{ADMIN, Catalog, Entry, Oid};
use lg_txn::Wait;
use lg_types::{NodeId, Result};
use tokio::time::{Instant, sleep};

use super::destroy;
use crate::activity::node_of;
use crate::server::Node;
use crate::store;

const SWEEP_PERIOD: Duration = Duration::from_millis(250);
/// A node that was only paused may still have its sessions.
const PATIENCE_WITH_NODES: Duration = Duration::from_secs(15);
/// While a node is away, control is asked this often whether it still is.
const CONFIRM_PERIOD: Duration = Duration::from_secs(2);
/// After a longer time without such an answer, it may have been back meanwhile.
const LONGEST_GAP: Duration = Duration::from_secs(5);

/// How long the nodes with temporary schemas have been away. This node's own pause, or its old map, proves nothing.
#[derive(Default)]
struct Absences {
    since: BTreeMap<NodeId, Instant>,
    /// When it last asked for a map that it then got.
    confirmed: Option<Instant>,
}

impl Absences {
    /// Returns the schemas whose sessions have ended. It asks control if its last answer is older than `max_age`.
    async fn abandoned(&mut self, node: &Node, catalog: &Catalog, max_age: Duration) -> Vec<Oid> {
        let homes = || catalog.schemas().filter_map(|own| Some(node_of(own.session?.0)));
        let is_away = |id: &NodeId| {
            *id != node.host.node && node.control.map().nodes.get(id).is_none_or(|own| !own.state.is_live())
        };
        let asked = Instant::now();
        let is_due = self.confirmed.is_none_or(|at| at.elapsed() >= max_age);
        let is_confirmed = is_due && homes().any(|id| is_away(&id)) && node.control.refresh().await.is_ok();
        let is_unbroken = self.confirmed.is_some_and(|at| at.elapsed() <= LONGEST_GAP);
        self.since.retain(|id, _| is_unbroken && is_away(id));
        if is_confirmed {
            self.confirmed = Some(asked);
            homes().filter(is_away).for_each(|id| _ = self.since.entry(id).or_insert(asked));
        }
        let has_ended = |session @ (pid, _)| match node_of(pid) {
            id if id == node.host.node => node.sessions.get(pid).is_none_or(|own| own.id() != session),
            id => {
                is_confirmed && self.since.get(&id).is_some_and(|&since| asked - since > PATIENCE_WITH_NODES)
            }
        };
        catalog.schemas().filter(|own| own.session.is_some_and(has_ended)).map(|own| own.oid).collect()
    }
}

pub async fn sweep_temporary_schemas(node: Weak<Node>) {
    let mut absences = Absences::default();
    loop {
        sleep(SWEEP_PERIOD).await;
        let Some(node) = node.upgrade() else { return };
        let catalog = node.store.known().catalog.clone();
        if !absences.abandoned(&node, &catalog, CONFIRM_PERIOD).await.is_empty()
            && let Err(error) = drop_abandoned(&node, &mut absences).await
        {
            tracing::debug!(%error, "temporary tables could not be dropped yet");
        }
    }
}

/// Nobody else can be using their tables, so it leases none.
async fn drop_abandoned(node: &Arc<Node>, absences: &mut Absences) -> Result<()> {
    let mut txn = node.gateway.session(ADMIN);
    let old = node.store.lock_version(&mut txn, Wait::Forever).await?;
    // That wait may have been long.
    let schemas = absences.abandoned(node, &old, Duration::ZERO).await;
    let dropped =
        Vec::from_iter(schemas.iter().flat_map(|&schema| old.contents(schema).chain(old.entry(schema))));
    if !dropped.is_empty() {
        let mut new = Catalog::clone(&old);
        dropped.iter().for_each(|entry| new.remove(entry.oid()));
        new.version += 1;
        store::save(&mut txn, &old, &new).await?;
        txn.commit().await?;
        node.announce(&old, &new).await;
        destroy(node, dropped.into_iter().flat_map(Entry::storage).collect());
    }
    Ok(())
}
