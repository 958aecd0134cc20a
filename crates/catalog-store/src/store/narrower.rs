//! Keeps a table's last definition for the transactions that were using it when it gained columns.

use std::sync::Arc;

use lg_catalog::{Catalog, Change, Entry, Table};

pub struct Narrower {
    pub table: Arc<Table>,
    /// The node's catalog, but with that table.
    pub catalog: Arc<Catalog>,
}

impl Narrower {
    /// For the catalog that follows `old`, which had `earlier`.
    pub fn of(new: &Catalog, old: &Catalog, earlier: Option<&Narrower>) -> Option<Narrower> {
        let mut table = earlier.map(|own| own.table.clone());
        for Change { oid, old, new } in old.changes(new) {
            match (old, new) {
                (Some(Entry::Table(old)), Some(Entry::Table(new))) if only_adds_columns(old, new) => {
                    table = Some(old.clone())
                }
                // These may name a new column.
                (_, Some(Entry::View(_) | Entry::Routine(_))) => return None,
                _ => drop(table.take_if(|own| own.oid == oid)),
            }
        }
        let (table, mut catalog) = (table?, new.clone());
        catalog.put(Entry::Table(table.clone()));
        Some(Narrower { table, catalog: catalog.into() })
    }
}

fn only_adds_columns(old: &Table, new: &Table) -> bool {
    new.version == old.version.wrapping_add(1)
        && new.columns.len() > old.columns.len()
        && *old
            == Table {
                version: old.version,
                columns: new.columns[..old.columns.len()].to_vec(),
                ..new.clone()
            }
}
