//! Storage that the catalog names and the map lacks, as happens when control goes on from an old map.

use std::sync::Arc;

use lg_catalog::Catalog;
use lg_types::cluster::ControlUnavailable;
use lg_types::{Result, TableId, error};

use crate::server::Node;

pub struct Inventory(pub(crate) Arc<Node>);

pub struct Storage {
    pub id: TableId,
    pub name: String,
    pub is_index: bool,
}

impl Inventory {
    pub async fn missing(&self) -> Result<Vec<Storage>> {
        let Node { store, control, .. } = &*self.0;
        let mut missing = storage(&*store.refresh().await?);
        let no_map =
            |ControlUnavailable| error!(SYSTEM_ERROR, "most voters cannot be reached from this node");
        control.refresh().await.map_err(no_map)?;
        let map = control.map();
        missing.retain(|storage| !map.tables.contains_key(&storage.id));
        if !missing.is_empty() {
            // Storage is dropped only after the catalog has let go of it, and that may have happened meanwhile.
            let later = storage(&*store.refresh().await?);
            missing.retain(|storage| later.iter().any(|still| still.id == storage.id));
        }
        Ok(missing)
    }
}

fn storage(catalog: &Catalog) -> Vec<Storage> {
    let mut all = Vec::new();
    for table in catalog.tables.values() {
        all.push(Storage { id: table.id, name: table.name.clone(), is_index: false });
        let indexes = table.indexes.iter();
        all.extend(indexes.map(|index| Storage { id: index.id, name: index.name.clone(), is_index: true }));
    }
    all
}
