//! Lets a statement fill new storage before it leases the catalog, so that other changes need not wait for that.

use lg_syntax::ast::{Define, Name};
use lg_txn::{Locking, Wait};
use lg_types::{KeyRange, Mode, Result, Span};
use lg_value::{Value, key};

use crate::server::Node;
use crate::session::Session;
use crate::store::{self, Section};

/// Keeps storage that no catalog names yet from being swept up. It outlives a new start of its transaction.
pub(super) struct Guard {
    side: lg_txn::Session,
    /// Of a catalog from before the storage was made.
    version: u64,
}

fn named(section: Section, name: &str) -> Vec<Span> {
    vec![Span::Key(key::encode(&[Value::Int(section as i64), Value::Text(name.into())]))]
}

impl Guard {
    pub async fn take(node: &Node) -> Result<Guard> {
        let (mut side, version) = (node.gateway.session(""), node.store.known().catalog.version);
        let own = named(Section::Guards, &node.host.clock.now().to_string());
        side.lock(store::TABLE, own, Locking::without_rows(Mode::Exclusive)).await?;
        Ok(Guard { side, version })
    }

    /// Call under the catalog's lease, which guards the storage from here on. Fails if it may have been swept up.
    pub async fn hand_over(mut self, version: u64) -> Result<()> {
        if version == self.version { Ok(()) } else { self.side.commit().await }
    }
}

/// Whether storage that the catalog does not name can only be garbage. It stays so until the transaction ends.
pub(super) async fn nothing_is_guarded(session: &mut Session) -> bool {
    let guards = KeyRange::with_prefix(key::encode([&Value::Int(Section::Guards as i64)]));
    let locking = Locking { wait: Wait::For(Default::default()), ..Locking::without_rows(Mode::Shared) };
    session.txn.lock(store::TABLE, vec![Span::Range(guards)], locking).await.is_ok()
}

/// A load holds its table, and will want the catalog. So a change to that table must not wait for it with the
/// catalog in hand. It waits here instead, in shared mode, for a lease that the load holds exclusively.
pub(super) async fn pass_gate(session: &mut Session, table: &str, mode: Mode) -> Result<()> {
    if session.transaction.draft.is_none() {
        session.node.store.initialize().await?;
        let locking = Locking { wait: session.patience(), ..Locking::without_rows(mode) };
        session.txn.lock(store::TABLE, named(Section::Gates, table), locking).await?;
    }
    Ok(())
}

pub(super) async fn pass_gates(session: &mut Session, statement: &Define) -> Result<()> {
    let catalog = session.catalog();
    for name in changed_by(statement).iter().filter_map(|name| name.relation().ok()) {
        let table = catalog.table_with_index(&name).map_or(&name, |table| &table.name);
        pass_gate(session, table, Mode::Shared).await?;
    }
    Ok(())
}

pub(super) fn changed_by(statement: &Define) -> &[Name] {
    match statement {
        Define::CreateIndex(create) => std::slice::from_ref(&create.table),
        Define::AlterTable { name, .. } | Define::Rename { name, .. } | Define::Reindex { table: name } => {
            std::slice::from_ref(name)
        }
        Define::Truncate { tables: names, .. } | Define::Drop { names, .. } => names,
        _ => &[],
    }
}
