//! Indexes whose entries depend on the tz database, and so must be built again when that changes.

use std::collections::BTreeMap;

use lg_catalog::{Catalog, Table};
use lg_value::Expr;

use crate::system::Vocabulary;

/// Those of the tables that are `wanted`, by each one's name in SQL.
pub fn zoned_indexes(catalog: &Catalog, wanted: impl Fn(&Table) -> bool) -> BTreeMap<String, Vec<String>> {
    let (catalog, mut found) = (&catalog.lasting(), BTreeMap::<_, Vec<_>>::new());
    for table in catalog.tables().filter(|table| wanted(table)) {
        // If they cannot be read, no statement uses them.
        for index in Vocabulary::beside(catalog).indexes(table).unwrap_or_default() {
            if index.keys.iter().map(|key| &key.expr).chain(&index.predicate).any(Expr::follows_tzdata) {
                found.entry(catalog.qualified_sql(&table.name)).or_default().push(index.name.clone());
            }
        }
    }
    found
}
