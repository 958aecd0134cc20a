//! The values of generated columns, which their expressions may no longer give. Nodes of 0.4.0 neither list nor take them.

use anyhow::Result;
use lg_client::Client;
use lg_reflect::{Script, TableColumns};
use lg_value::Type;

use crate::manifest::Manifest;
use crate::source::Source;

/// From this version on, a manifest has them among its tables' other columns.
pub const AMONG_COLUMNS_SINCE: u32 = 5;

pub async fn are_known_to(node: &mut Client) -> Result<bool> {
    let version: String = node.run("SELECT version()").await?.only_row()?.get(0)?;
    Ok(!version.contains("(Leasegrid 0.4."))
}

/// Adds those that the node has left out of its `script`, as text that keeps its spaces.
pub async fn list(node: &mut Client, script: &mut Script) -> Result<()> {
    if are_known_to(node).await? {
        return Ok(());
    }
    let all = "SELECT leasegrid_label(relnamespace, relname::text), attname
        FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class c ON c.oid = attrelid
        WHERE attgenerated = 's' AND NOT attisdropped AND relkind = 'r' AND relpersistence = 'p' ORDER BY attnum";
    for column in node.run(all).await?.rows {
        if let Some(table) = script.tables.iter_mut().find(|table| column.text(0) == Some(&table.name)) {
            table.generated.push((column.get(1)?, Type::Padded));
        }
    }
    Ok(())
}

pub fn among_columns(table: &TableColumns) -> TableColumns {
    let columns = [&table.columns[..], &table.generated].concat();
    TableColumns {
        name: table.name.clone(),
        is_qualified: table.is_qualified,
        columns,
        generated: Vec::new(),
    }
}

/// Has a restore load any that the files have apart, and so use only the nodes that take them.
pub async fn include(manifest: &mut Manifest, source: &mut Source) {
    let tables = &mut manifest.script.tables;
    if !manifest.has_generated_apart || tables.iter().all(|table| table.generated.is_empty()) {
        return;
    }
    match source.only(are_known_to).await {
        Some(upgraded) => (*source, *tables) = (upgraded, tables.iter().map(among_columns).collect()),
        None => eprintln!("All nodes in reach run 0.4.0, which computes generated columns again."),
    }
}
