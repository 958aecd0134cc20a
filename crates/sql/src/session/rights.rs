//! Makes sure that no statement runs by definitions or rights that have been replaced (journal/rights.md).
//!
//! A node trusts its copy of the catalog for [`TRUST`] after each check. A change commits only when no node
//! trusts its copy any more, and until it is over each statement checks. So all nodes change at the same moment.
//! A node whose clocks have missed a pause is stopped by its statements' [warrants](lg_types::warrant).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_catalog::{Catalog, Change, Entry, Routine};
use lg_mux::{Call, Lane};
use lg_types::cluster::NodeState;
use lg_types::{Error, NodeId, Result, SqlState, error};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::Session;
use crate::server::Node;
use crate::statement::{Kind, Reliance, Statement};
use crate::store::{self, CHECK_TIMEOUT, TRUST};

/// How long a change that only adds names waits for the nodes. One that is late looks a missing name up afresh.
const ANNOUNCE_TIMEOUT: Duration = Duration::from_millis(500);

const TELL_AGAIN: Duration = Duration::from_millis(100);

/// How long the administrator waits for it, with a statement that can do without.
pub const BRIEF_CHECK: Duration = Duration::from_millis(250);

/// Tells a node that the catalog is about to change. It answers once it no longer trusts its copy.
#[derive(Serialize, Deserialize)]
struct Changing;

impl Call for Changing {
    const METHOD: u16 = 0x704;
    type Reply = ();
}

/// Tells a node that the catalog has changed. It answers once it has the new one.
#[derive(Serialize, Deserialize)]
struct Changed;

impl Call for Changed {
    const METHOD: u16 = 0x701;
    type Reply = ();
}

/// Whether every name in `old` means the same in `new`, to all other sessions.
fn only_adds(old: &Catalog, new: &Catalog) -> bool {
    old.changes(new)
        .filter(|change| !crate::ddl::is_temporary(*change, old, new))
        .all(|change| change.old.is_none() && !change.new.is_some_and(|own| new.may_hide_another(own)))
}

/// The tables, views, types and routines of `pinned`, under the roles and privileges of `latest`, and with its sequences.
fn with_rights_of(pinned: &Catalog, latest: &Catalog) -> Catalog {
    let mut mixed = pinned.clone();
    let is_pinned = |entry: &Entry| !matches!(entry, Entry::Sequence(_) | Entry::Role(_));
    for Change { oid, old, new } in pinned.changes(latest) {
        match (old, new) {
            (Some(old), Some(new)) if is_pinned(old) => {
                mixed.put(old.with_access(new.access().cloned().unwrap_or_default()))
            }
            // No tablet would refuse a view that has been dropped.
            (Some(view @ Entry::View(_)), None) => mixed.put(view.with_access(Default::default())),
            (Some(old), _) if is_pinned(old) => {}
            (_, Some(Entry::Sequence(new)))
                if pinned.relation(&new.name).is_some_and(|own| is_pinned(own.entry)) =>
            {
                mixed.remove(oid)
            }
            (_, Some(new)) if !is_pinned(new) => mixed.put(new.clone()),
            _ => mixed.remove(oid),
        }
    }
    mixed
}

impl Node {
    pub fn serve_announcements(self: &Arc<Self>) {
        let store = self.store.clone();
        self.net.serve(move |_, Changing, responder| {
            store.end_trust();
            responder.reply(&());
        });
        let own = self.clone();
        self.net.serve(move |_, Changed, responder| {
            own.host.clock.note_catalog_change();
            let node = own.clone();
            tokio::spawn(async move {
                let (refreshed, ()) = tokio::join!(node.store.refresh_if_loaded(), node.spare.note_change());
                node.count_sessions();
                refreshed.map(|()| responder.reply(&()))
            });
        });
    }

    /// Call just before `txn` commits `new` in place of `old`.
    pub async fn end_all_trust(&self, txn: &mut lg_txn::Session, old: &Catalog, new: &Catalog) -> Result<()> {
        // Even a new name counts: a snapshot that has this commit's rows must not go with a catalog that lacks it.
        if old.changes(new).all(|change| crate::ddl::is_temporary(change, old, new)) {
            return Ok(());
        }
        let (watchers, now) = (store::bar_trust(txn).await?, Instant::now());
        // An eighth more allows for clocks that run at different rates.
        let expiry = |age| now + (TRUST + TRUST / 8).saturating_sub(age);
        let unknown = expiry(watchers.others);
        let mut nodes = BTreeSet::from_iter(watchers.known.keys().copied());
        // A node that has just joined may have asked the owner before this one.
        if unknown > now && !matches!(timeout_at(unknown, self.control.refresh()).await, Ok(Ok(_))) {
            sleep_until(unknown).await;
        }
        let map = self.control.map();
        nodes.extend(map.nodes.values().filter(|node| node.state != NodeState::Removed).map(|node| node.id));
        nodes.remove(&self.host.node);
        self.store.end_trust();
        let ends = nodes.into_iter().map(|node| (node, expiry(watchers.age(node))));
        let end = async |(node, expiry)| {
            let told = async {
                // A node that was killed may be back before its time is up.
                while self.net.call(node, Lane::Commit, &Changing).await.is_err() {
                    sleep(TELL_AGAIN).await;
                }
            };
            let _ = timeout_at(expiry, told).await;
        };
        join_all(ends.filter(|(_, expiry)| *expiry > now).map(end)).await;
        Ok(())
    }

    /// Tells the live nodes that `new` has been committed in place of `old`.
    pub async fn announce(&self, old: &Catalog, new: &Catalog) {
        self.host.clock.note_catalog_change();
        // Its own session must not go on with a copy that lacks its temporary tables.
        self.store.end_trust();
        let map = self.control.map();
        let others = map.nodes.values().filter(|node| node.id != self.host.node && node.state.is_live());
        let told = async {
            let only_adds = only_adds(old, new);
            // An owner that has not heard would serve a frozen node by the old rights.
            if !only_adds && store::rights_differ(old, new) {
                join_all(others.map(|node| self.tell_while_live(node.id))).await;
            } else {
                let calls = join_all(others.map(|node| self.net.call(node.id, Lane::Commit, &Changed)));
                let _ = timeout(if only_adds { ANNOUNCE_TIMEOUT } else { TRUST }, calls).await;
            }
        };
        let _ = tokio::join!(told, timeout(CHECK_TIMEOUT, self.store.refresh()), self.spare.note_change());
        self.count_sessions();
    }

    /// Returns once `node` has heard of a change, or has been declared down.
    async fn tell_while_live(&self, node: NodeId) {
        let told = async {
            while self.net.call(node, Lane::Commit, &Changed).await.is_err() {
                sleep(TELL_AGAIN).await;
            }
        };
        let mut maps = self.control.watch();
        let down = async { drop(maps.wait_for(|map| !map.state(node).is_live()).await) };
        tokio::select! {
            biased;
            () = told => {}
            () = down => {}
        }
    }

    /// Checks the copy of the catalog, unless it can still be trusted.
    pub async fn confirm_catalog(&self) -> Result<()> {
        if self.store.is_trusted() { Ok(()) } else { self.store.check().await }
    }
}

impl Session {
    /// A plan calls sequences by name, so one that is missing may have gone, or been renamed, with a change of its table.
    pub fn stale_if_replaced(&self, error: Error) -> Error {
        match error.state == SqlState::UNDEFINED_TABLE
            && self.followed.as_ptr() != Arc::as_ptr(&self.catalog())
        {
            true => error!(STALE_PLAN, "a sequence's definition has changed"),
            false => error,
        }
    }

    /// Whether [`Session::check_for`] must come before `statement` is described or run.
    pub fn doubts(&self, statement: &Statement) -> bool {
        matches!(&statement.kind, Kind::Planned(planning) if planning.reliance != Reliance::None)
            && !self.relies_on_copy()
    }

    /// Whether the node trusts its copy of the catalog. If so, what follows runs under a warrant.
    fn relies_on_copy(&self) -> bool {
        if self.is_admin { self.node.store.is_trusted() } else { self.node.store.rely_on_rights() }
    }

    /// Brings the node's catalog up to date. The administrator can go on without, where tablets check the plan.
    pub async fn check_for(&self, statement: &Statement) -> Result<()> {
        match &statement.kind {
            Kind::Planned(planning) if self.is_admin && planning.reliance == Reliance::OnTables => {
                let _ = timeout(BRIEF_CHECK, self.node.store.refresh()).await;
                Ok(())
            }
            _ => self.node.store.check().await,
        }
    }

    /// A transaction that has changed only temporary objects sees what others define.
    pub async fn catch_up_draft(&mut self) -> Result<()> {
        if self.transaction.draft.is_none() || !self.transaction.follows_catalog() {
            return Ok(());
        }
        self.node.store.refresh().await.and_then(|_| self.follow_rights())
    }

    /// Call before using a privilege that no plan has checked.
    pub async fn confirm_rights(&mut self) -> Result<()> {
        if self.is_admin { self.follow_rights() } else { self.confirm_catalog().await }
    }

    /// Call before using a definition that no plan has checked, and that no tablet would refuse.
    pub async fn confirm_catalog(&mut self) -> Result<()> {
        if !self.relies_on_copy() {
            Box::pin(self.node.store.check()).await?;
            self.check_role(&self.node.store.known().catalog)?;
        }
        self.follow_rights()
    }

    /// A transaction that has a catalog of its own still gets the latest rights.
    pub fn follow_rights(&mut self) -> Result<()> {
        let transaction = &mut self.transaction;
        if let Some(draft) = &mut transaction.draft {
            draft.rebase(&self.node.store.known().catalog)?;
        } else if let Some((pinned, rights_version)) = &mut transaction.pinned
            && let latest = &self.node.store.known().catalog
            && latest.version > *rights_version
        {
            (*pinned, *rights_version) = (Arc::new(with_rights_of(pinned, latest)), latest.version);
        }
        Ok(())
    }

    /// A snapshot keeps its routines, but has the latest rights. Those must not open a body that they were never given for.
    pub fn check_not_withdrawn(&self, routine: &Routine) -> Result<()> {
        let (Some((pinned, _)), None) = (&self.transaction.pinned, &self.transaction.draft) else {
            return Ok(());
        };
        let latest = &self.node.store.known().catalog;
        let is_same = |new: &Routine| {
            (&new.body, new.language, &new.traits, &new.access.owner)
                == (&routine.body, routine.language, &routine.traits, &routine.access.owner)
        };
        let lends_rights = routine.traits.is_definer || self.transaction.nesting.is_in_definer;
        let stands = latest.routine_numbered(routine.oid).is_some_and(|new| !lends_rights || is_same(new));
        if stands || latest.version <= pinned.version {
            return Ok(());
        }
        Err(error!(
            SERIALIZATION_FAILURE,
            "could not serialize access: {} {} was replaced or dropped after this transaction began",
            routine.noun(),
            routine.name
        ))
    }

    pub fn check_role(&self, catalog: &Catalog) -> Result<()> {
        self.check_login(catalog).and_then(|()| self.check_chosen_role(catalog))
    }

    /// Privileges are granted to names, so a session may use its name only while that means its own role.
    pub fn check_login(&self, catalog: &Catalog) -> Result<()> {
        if self.database != lg_catalog::DATABASE_OID && catalog.entry(self.database).is_none() {
            return Err(error!(INVALID_DATABASE_NAME, "this session's database has been dropped"));
        } // Their names may now mean other tables.
        if self
            .temporary_since
            .zip(self.temporary)
            .is_some_and(|(since, schema)| catalog.version >= since && catalog.entry(schema).is_none())
        {
            return Err(error!(
                ADMIN_SHUTDOWN,
                "terminating connection because its temporary tables were dropped while its node was away"
            ));
        }
        let login = &self.activity.role;
        match catalog.role(login) {
            Some(role) if role.oid == self.activity.role_oid => Ok(()),
            _ => Err(error!(INSUFFICIENT_PRIVILEGE, "this session's role \"{login}\" has been dropped")),
        }
    }

    /// Whether it loads a backup, whose definitions and rows were accepted once and must be again.
    pub fn is_restoring(&self) -> Result<bool> {
        if self.settings.restoring && !self.catalog().is_superuser(&self.activity.role) {
            return Err(error!(INSUFFICIENT_PRIVILEGE, "only a superuser may use leasegrid.restoring"));
        }
        Ok(self.settings.restoring)
    }
}
