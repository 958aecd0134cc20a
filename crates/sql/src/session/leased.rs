//! Keeps attached leases with their tables, whatever becomes of a table's name and storage.
//!
//! The gateway knows a lease by its table's storage. A copy, a `TRUNCATE`, a bulk load, a new name and a `DROP`
//! each wait for every lease to end. The holder may not have noticed, and its keys must go on failing: in that
//! table, and in any other that takes its name.

use std::sync::Arc;

use lg_catalog::{Catalog, Oid, Privilege, Space, Table};
use lg_txn::{Heir, Leases};
use lg_types::{Host, Result, TableId, Token, error};
use lg_value::Type;

/// A table in which the connection may have attached leases, as it was when it took them.
struct LeasedTable {
    name: WrittenName,
    /// `None` for a name that no table has at present.
    oid: Option<Oid>,
    storage: TableId,
    key: Vec<(String, Type)>,
}

/// A name as clients write it. Another schema may come to have it.
#[derive(PartialEq)]
struct WrittenName {
    qualifier: Vec<String>,
    local: String,
}

impl WrittenName {
    fn of(table: &Table, catalog: &Catalog) -> WrittenName {
        WrittenName { qualifier: catalog.qualifier(table.name.schema), local: table.name.to_string() }
    }

    fn table<'a>(&self, catalog: &'a Catalog) -> Option<&'a Arc<Table>> {
        catalog
            .find(&catalog.search, Space::Relations, &self.qualifier, &self.local)
            .ok()??
            .own_entry()?
            .table()
    }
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

#[derive(Default)]
pub struct LeasedTables(Vec<LeasedTable>);

impl LeasedTables {
    /// Call before attaching a lease in `table`, whose catalog the session has followed.
    pub fn note(&mut self, table: &Table, catalog: &Catalog) {
        if self.0.iter().all(|known| known.storage != table.id) {
            let (name, oid) = (WrittenName::of(table, catalog), Some(table.oid));
            self.0.push(LeasedTable { name, oid, storage: table.id, key: key_of(table) });
        }
    }

    pub(super) fn follow(&mut self, catalog: &Catalog, leases: &mut Leases, host: &Host) {
        let mut known = std::mem::take(&mut self.0);
        known.retain(|old| leases.has_any_in(old.storage) || leases.has_missed());
        for old in known {
            let namesake = old.name.table(catalog);
            if let Some(same) = namesake.filter(|table| table.id == old.storage) {
                self.note(same, catalog);
                continue;
            }
            let renamed = old
                .oid
                .and_then(|oid| catalog.entry(oid)?.table())
                .filter(|table| WrittenName::of(table, catalog) != old.name);
            let mut heirs = Vec::new();
            for table in namesake.into_iter().chain(renamed) {
                heirs.push(Heir { table: table.id, same_keys: key_of(table) == old.key });
                self.note(table, catalog);
            }
            let storage = old.storage;
            if namesake.is_none() {
                // Storage that does not exist holds the keys until the name is taken again.
                let vacancy = LeasedTable { oid: None, storage: TableId(host.random()), ..old };
                heirs.push(Heir { table: vacancy.storage, same_keys: true });
                self.0.push(vacancy);
            }
            leases.pass_on(storage, &heirs);
        }
    }
}

impl super::Session {
    /// For one of its attached leases, or else all. A renewal must not wait, so it goes by the rights that the node knows.
    pub fn check_may_renew(&self, only: Option<Token>) -> Result<()> {
        let (catalog, leases) = (&self.node.store.known().catalog, &self.txn.leases);
        let is_renewed = |storage: &TableId| match only {
            Some(token) => leases.get(token).is_some_and(|lease| lease.table == *storage),
            None => leases.has_any_in(*storage),
        };
        let renewed = self.leased.0.iter().map(|own| own.storage).filter(is_renewed);
        renewed
            .filter_map(|storage| catalog.table_in(storage))
            .try_for_each(|table| catalog.check_privilege(&self.role, &table.name, Privilege::Update))
    }
}

impl super::Session {
    /// A script of `pg_dump`, which sets both of these, loads a table before it adds the key that leases go by.
    pub fn requires_lease(&self, table: &Table) -> bool {
        let is_off = |name| {
            self.settings
                .get(name)
                .is_some_and(|value| matches!(crate::settings::boolean(name, value), Ok(false)))
        };
        let is_in_dump =
            || table.primary_key.is_none() && is_off("check_function_bodies") && is_off("row_security");
        table.require_lease && !is_in_dump()
    }
}

pub fn needs_lease(table: &Table) -> lg_types::Error {
    error!(NOT_IN_PREREQUISITE_STATE, "table \"{}\" takes writes only under an explicit lease", table.name)
}
