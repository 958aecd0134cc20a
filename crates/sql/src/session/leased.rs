//! Keeps attached leases with their tables, whatever becomes of a table's name and storage.
//!
//! The gateway knows a lease by its table's storage. A copy, a `TRUNCATE`, a bulk load, a new name and a `DROP`
//! each wait for every lease to end. The holder may not have noticed, and its keys must go on failing: in that
//! table, and in any other that takes its name.

use lg_catalog::{Catalog, Oid, Table};
use lg_txn::Heir;
use lg_types::{Key, Result, TableId, error};
use lg_value::Type;

use super::Session;

/// A table in which the connection may have attached leases, as it was when it took them.
pub struct LeasedTable {
    name: String,
    /// `None` for a name that no table has at present.
    oid: Option<Oid>,
    storage: TableId,
    key: Vec<(String, Type)>,
}

/// Types that give equal values equal keys count as one.
fn key_of(table: &Table) -> Vec<(String, Type)> {
    let kind = |ty: &Type| match ty {
        Type::Int2 | Type::Int4 => Type::Int8,
        Type::Varchar(_) => Type::Text,
        other => other.clone(),
    };
    table.key.iter().map(|&at| (table.columns[at].name.clone(), kind(&table.columns[at].ty))).collect()
}

impl Session {
    /// Call before attaching a lease in `table`, whose catalog the session has followed.
    pub fn note_leased(&mut self, table: &Table) {
        if self.leased.iter().all(|known| known.storage != table.id) {
            let (name, oid) = (table.name.clone(), Some(table.oid));
            self.leased.push(LeasedTable { name, oid, storage: table.id, key: key_of(table) });
        }
    }

    pub(super) fn follow_leased_tables(&mut self, catalog: &Catalog) {
        let mut known = std::mem::take(&mut self.leased);
        known.retain(|old| self.txn.leases.has_any_in(old.storage) || self.txn.leases.has_missed());
        for old in known {
            let namesake = catalog.table(&old.name).ok();
            if let Some(same) = namesake.filter(|table| table.id == old.storage) {
                self.note_leased(same);
                continue;
            }
            let renamed =
                old.oid.and_then(|oid| catalog.entry(oid)?.table()).filter(|table| table.name != old.name);
            let mut heirs = Vec::new();
            for table in namesake.into_iter().chain(renamed) {
                heirs.push(Heir { table: table.id, same_keys: key_of(table) == old.key });
                self.note_leased(table);
            }
            let storage = old.storage;
            if namesake.is_none() {
                // Storage that does not exist holds the keys until the name is taken again.
                let vacancy = LeasedTable { oid: None, storage: TableId(self.node.host.random()), ..old };
                heirs.push(Heir { table: vacancy.storage, same_keys: true });
                self.leased.push(vacancy);
            }
            self.txn.leases.pass_on(storage, &heirs);
        }
    }

    /// Owners enforce `require_lease` as well, but not for a commit that also changes the table's definition.
    pub fn check_write(&self, table: &Table, key: &Key) -> Result<()> {
        self.txn.leases.check_not_missed(table.id, Some(key))?;
        match table.require_lease && self.txn.leases.at(table.id, key).is_none() {
            true => Err(needs_lease(table)),
            false => Ok(()),
        }
    }
}

pub fn needs_lease(table: &Table) -> lg_types::Error {
    error!(NOT_IN_PREREQUISITE_STATE, "table \"{}\" takes writes only under an explicit lease", table.name)
}
