//! Makes sure that no statement runs by rights that have been taken away (journal/rights.md).
//!
//! A node trusts its copy of the catalog for [`TRUST`] after each check. A change that takes rights away
//! returns only when every node has the new catalog, or can no longer trust an old one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_catalog::{Access, Catalog, Oid};
use lg_mux::{Call, Lane};
use lg_types::cluster::NodeState;
use lg_types::{HashMap, Result, error};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::Session;
use crate::server::Node;
use crate::store::TRUST;

/// How long other changes wait for the nodes to reload the catalog. One that is late finds out by itself.
const ANNOUNCE_TIMEOUT: Duration = Duration::from_millis(500);

/// How long a statement waits for a catalog that cannot be read.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// Tells a node that the catalog has changed. It answers once it has the new one.
#[derive(Serialize, Deserialize)]
struct Changed;

impl Call for Changed {
    const METHOD: u16 = 0x701;
    type Reply = ();
}

/// Who may use each table, view and sequence.
fn accesses(catalog: &Catalog) -> HashMap<Oid, &Access> {
    let tables = catalog.tables.values().map(|table| (table.oid, &table.access));
    let views = catalog.views.values().map(|view| (view.oid, &view.access));
    let sequences = catalog.sequences.values().map(|sequence| (sequence.oid, &sequence.access));
    tables.chain(views).chain(sequences).collect()
}

/// Whether `old` allows anything that `new` does not, and that no tablet would refuse.
fn takes_rights_away(old: &Catalog, new: &Catalog) -> bool {
    let keeps = |old: &Access, new: &Access| {
        let granted = |(grantee, held)| new.grants.get(grantee).is_some_and(|now| now.is_superset(held));
        old.owner == new.owner && old.grants.iter().all(granted)
    };
    let after = accesses(new);
    let role_is_kept = |old: &Arc<lg_catalog::Role>| {
        new.roles.get(&old.name).is_some_and(|new| {
            (old.oid, &old.verifier) == (new.oid, &new.verifier)
                && (old.superuser <= new.superuser && old.login <= new.login && old.create <= new.create)
                && old.member_of.is_subset(&new.member_of)
        })
    };
    let view_is_kept = |(name, old): (&String, &Arc<lg_catalog::View>)| {
        new.views.get(name).is_some_and(|new| (old.oid, &old.query) == (new.oid, &new.query))
    };
    !(old.roles.values().all(role_is_kept)
        && old.views.iter().all(view_is_kept)
        && accesses(old).into_iter().all(|(oid, old)| after.get(&oid).is_none_or(|new| keeps(old, new))))
}

/// The tables and views of `pinned`, under the roles and privileges of `latest`, and with its sequences.
fn with_rights_of(pinned: &Catalog, latest: &Catalog) -> Catalog {
    let (roles, sequences, now) = (latest.roles.clone(), latest.sequences.clone(), accesses(latest));
    let mut mixed = Catalog { roles, sequences, ..pinned.clone() };
    for table in mixed.tables.values_mut() {
        if let Some(access) = now.get(&table.oid).filter(|access| ***access != table.access) {
            Arc::make_mut(table).access.clone_from(access);
        }
    }
    for view in mixed.views.values_mut() {
        // No tablet would refuse a view that has been dropped.
        Arc::make_mut(view).access = now.get(&view.oid).copied().cloned().unwrap_or_default();
    }
    mixed
}

impl Node {
    pub fn serve_announcements(&self) {
        let store = self.store.clone();
        self.net.serve(move |_, Changed, responder| {
            let store = store.clone();
            tokio::spawn(async move { store.refresh_if_loaded().await.map(|()| responder.reply(&())) });
        });
    }

    /// Tells every node that `new` has been committed in place of `old`.
    pub async fn announce(&self, old: &Catalog, new: &Catalog) {
        let (map, began, must_reach_all) = (self.control.map(), Instant::now(), takes_rights_away(old, new));
        let others = map.nodes.values().filter(|node| {
            node.id != self.host.node
                && if must_reach_all { node.state != NodeState::Removed } else { node.state.is_live() }
        });
        // An eighth more allows for clocks that run at different rates.
        let deadline = began + if must_reach_all { TRUST + TRUST / 8 } else { ANNOUNCE_TIMEOUT };
        let calls = join_all(others.map(|node| self.net.call(node.id, Lane::Commit, &Changed)));
        let (answers, own) = tokio::join!(timeout_at(deadline, calls), self.store.refresh());
        if must_reach_all && !(own.is_ok() && answers.is_ok_and(|all| all.iter().all(Result::is_ok))) {
            sleep_until(deadline).await;
        }
    }

    /// Checks the copy of the catalog, unless it can still be trusted.
    pub async fn check_rights(&self) -> Result<()> {
        if self.store.is_trusted() || matches!(timeout(CHECK_TIMEOUT, self.store.refresh()).await, Ok(Ok(_)))
        {
            return Ok(());
        }
        Err(error!(SYSTEM_ERROR, "this node cannot read the catalog, so it cannot tell what a role may do"))
    }
}

impl Session {
    /// Whether [`Node::check_rights`] must come before the next use of a privilege.
    pub fn doubts_rights(&self) -> bool {
        !self.is_admin && !self.node.store.is_trusted()
    }

    /// Call before using a privilege that no plan has checked.
    pub async fn confirm_rights(&mut self) -> Result<()> {
        if self.doubts_rights() {
            Box::pin(self.node.check_rights()).await?;
            self.check_role(&self.node.store.known().catalog)?;
        }
        self.follow_rights()
    }

    /// A transaction that has a catalog of its own still gets the latest rights.
    pub fn follow_rights(&mut self) -> Result<()> {
        let transaction = &mut self.transaction;
        if let Some(draft) = &transaction.draft {
            if self.node.store.known().catalog.version > draft.base.version {
                return Err(error!(SERIALIZATION_FAILURE, "the transaction lost its lease on the catalog"));
            }
        } else if let Some((pinned, rights_version)) = &mut transaction.pinned
            && let latest = &self.node.store.known().catalog
            && latest.version > *rights_version
        {
            (*pinned, *rights_version) = (Arc::new(with_rights_of(pinned, latest)), latest.version);
        }
        Ok(())
    }

    /// Privileges are granted to names, so a session may use its name only while that means its own role.
    pub(super) fn check_role(&self, catalog: &Catalog) -> Result<()> {
        match catalog.roles.get(&*self.role) {
            Some(role) if role.oid == self.activity.role_oid => Ok(()),
            _ => {
                Err(error!(INSUFFICIENT_PRIVILEGE, "this session's role \"{}\" has been dropped", self.role))
            }
        }
    }
}
