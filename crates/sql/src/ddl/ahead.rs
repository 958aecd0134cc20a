//! Lets a statement fill new storage before it leases the catalog, so that other changes need not wait for that.

use lg_catalog::Oid;
use lg_syntax::ast::{Define, Name};
use lg_txn::{Locking, Wait};
use lg_types::{KeyRange, Mode, Result, Span, SqlState, TableId, error};
use lg_value::{Value, key};

use super::Editor;
use crate::run::Loads;
use crate::server::Node;
use crate::session::Session;
use crate::store::{self, Filled, Section};

/// Keeps storage that no catalog names yet from being swept up. It outlives a new start of its transaction.
pub(super) struct Guard {
    pub side: lg_txn::Session,
    /// Of a catalog from before the storage was made.
    version: u64,
}

fn named(section: Section, name: &str) -> Vec<Span> {
    vec![Span::Key(key::encode(&[Value::Int(section as i64), Value::Text(name.into())]))]
}

impl Guard {
    pub async fn take(node: &Node, pid: u32) -> Result<Guard> {
        let (mut side, version) = (node.gateway.session(""), node.store.known().catalog.version);
        side.number = pid;
        let own = named(Section::Guards, &node.host.clock.now().to_string());
        side.lock(store::TABLE, own, Locking::without_rows(Mode::Exclusive)).await?;
        Ok(Guard { side, version })
    }

    /// Call under the catalog's lease, which guards the storage from here on. Fails if it may have been swept up.
    pub async fn hand_over(mut self, version: u64) -> Result<()> {
        if version == self.version { Ok(()) } else { self.side.commit().await }
    }
}

/// All storage that the catalog does not name and that is no garbage, unless a guard hides some. That stays so until the
/// transaction ends.
pub(super) async fn kept_unnamed(session: &mut Session) -> Option<Vec<TableId>> {
    let guards = KeyRange::with_prefix(key::encode([&Value::Int(Section::Guards as i64)]));
    let locking = Locking::new(Mode::Shared, Wait::For(Default::default()));
    let rows = session.txn.lock(store::TABLE, vec![Span::Range(guards)], locking).await.ok()?.rows;
    Some(Filled::all_in(&rows).ok()?.iter().map(|own| own.storage).collect())
}

/// A change must wait for its table's loads, and should not have the catalog in hand meanwhile.
pub(super) async fn await_loads(session: &mut Session, statement: &Define) -> Result<()> {
    let catalog = session.searched_catalog();
    for name in changed_by(statement).iter().filter_map(|name| name.relation(&catalog).ok()) {
        let table = catalog.table_with_index(&name).map_or(&name, |table| &table.name);
        session.txn.await_loads(Loads::gate(table), session.patience()).await?;
    }
    Ok(())
}

fn gate_of_role(role: Oid) -> Vec<Span> {
    named(Section::Gates, &format!("role {role:08x}"))
}

/// Call before a commit of temporary objects. It needs no lease on definitions, and would fail the drop of their owner.
pub(super) async fn hold_own_role(session: &mut Session) -> Result<()> {
    let locking = Locking { wait: Wait::For(Default::default()), ..Locking::without_rows(Mode::Shared) };
    match session.txn.lock(store::TABLE, gate_of_role(session.activity.role_oid), locking).await {
        Err(taken) if taken.state == SqlState::LOCK_NOT_AVAILABLE && !lg_txn::went_unanswered(&taken) => Err(
            error!(SERIALIZATION_FAILURE, "could not serialize access: this session's role is being dropped"),
        ),
        // The commit waits for the same owner.
        Err(error) if lg_txn::went_unanswered(&error) => Ok(()),
        held => held.map(drop),
    }
}

impl Editor<'_> {
    /// See [`hold_own_role`].
    pub(super) async fn lease_dropped_roles(&mut self) -> Result<()> {
        let dropped = self.before.edits(&self.catalog).filter(|edit| edit.new.is_none());
        let gates = Vec::from_iter(dropped.flat_map(|edit| gate_of_role(edit.oid)));
        if !gates.is_empty() {
            let locking = Locking { wait: self.session.patience(), ..Locking::without_rows(Mode::Exclusive) };
            self.session.txn.lock(store::TABLE, gates, locking).await?;
        }
        Ok(())
    }

    /// A change must wait for its views' writers, and should not have the catalog in hand meanwhile.
    pub(super) async fn lease_named_views(&mut self, statement: &Define) -> Result<()> {
        let names = match statement {
            Define::CreateView(create) if create.or_replace => std::slice::from_ref(&create.name),
            _ => changed_by(statement),
        };
        let owned = names
            .iter()
            .filter_map(|name| name.relation(&self.catalog).ok())
            .filter(|name| !self.catalog.is_temporary_schema(name.schema) && self.check_owner(name).is_ok());
        let views = Vec::from_iter(owned.filter_map(|name| Some(self.catalog.view(&name)?.oid)));
        self.await_writers_of(&views).await
    }

    /// Publishes, and does the same for all that the statement has in fact replaced, renamed or dropped, as by a cascade.
    pub(super) async fn publish_and_lease_views(&mut self) -> Result<()> {
        let before = self.session.catalog();
        let changed = before.edits(&self.catalog).filter_map(|edit| {
            let old = edit.old?.view().filter(|old| !before.is_temporary_schema(old.name.schema))?;
            let new = edit.new.and_then(|entry| entry.view());
            new.is_none_or(|new| (&new.name, new.version) != (&old.name, old.version)).then_some(edit.oid)
        });
        let views = Vec::from_iter(changed.filter(|_| !self.is_private));
        self.publish();
        self.await_writers_of(&views).await?;
        if let Some(draft) = &mut self.session.transaction.draft {
            draft.views_to_close.extend(views);
        }
        Ok(())
    }
}

pub(super) fn changed_by(statement: &Define) -> &[Name] {
    match statement {
        Define::CreateIndex(create) => std::slice::from_ref(&create.table),
        Define::AlterTable { name, .. }
        | Define::Rename { name, .. }
        | Define::SetSchema { name, .. }
        | Define::Trigger { table: name, .. }
        | Define::Reindex { table: name } => std::slice::from_ref(name),
        Define::Truncate { tables: names, .. } | Define::Drop { names, .. } => names,
        _ => &[],
    }
}
