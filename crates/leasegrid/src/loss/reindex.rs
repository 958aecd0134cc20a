//! Puts a table back in use after it, or one of its indexes, has given up a loss.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use lg_client::Client;

/// These tables, and the tables of these indexes, each with its name as SQL writes it.
pub async fn tables_of(
    client: &mut Client,
    relations: &BTreeSet<String>,
) -> Result<BTreeMap<String, String>> {
    let all = "SELECT tablename, tablename, quote_ident(tablename) FROM pg_tables WHERE schemaname = 'public'
        UNION ALL SELECT indexname, tablename, quote_ident(tablename) FROM pg_indexes WHERE schemaname = 'public'";
    let rows = client.run(all).await?.rows;
    let wanted = rows.iter().filter(|row| row.text(0).is_some_and(|name| relations.contains(name)));
    wanted.map(|row| Ok((row.get(1)?, row.get(2)?))).collect()
}

/// One transaction builds every index anew, and gives all of the table's tablets their layout again.
pub async fn reindex(client: &mut Client, table: &str) -> Result<()> {
    let indexes = "SELECT quote_ident(c.relname), pg_get_indexdef(i.indexrelid), pg_get_constraintdef(k.oid)
        FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid LEFT JOIN pg_constraint k ON k.conindid = i.indexrelid
        WHERE i.indrelid = $1::text::regclass AND NOT i.indisprimary ORDER BY i.indexrelid";
    // A change of nothing, for a table that has no index.
    let mut script = vec![format!("ALTER TABLE {table} SET (fillfactor = 100)")];
    for row in client.query(indexes, &[&table]).await?.rows {
        let name: String = row.get(0)?;
        script.extend(match row.text(2) {
            Some(constraint) => [
                format!("ALTER TABLE {table} DROP CONSTRAINT {name}"),
                format!("ALTER TABLE {table} ADD CONSTRAINT {name} {constraint}"),
            ],
            None => [format!("DROP INDEX {name}"), row.get(1)?],
        });
    }
    client.run(&format!("BEGIN; {}; COMMIT", script.join("; "))).await?;
    Ok(())
}
