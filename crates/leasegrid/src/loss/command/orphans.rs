//! A foreign key whose parents were given up must not go on claiming that every child has one.

use std::collections::BTreeSet;

use anyhow::Result;
use lg_client::{Client, Row};
use lg_types::say;

/// Each valid key: its name, its child and parent, a query that counts its orphans, and what makes it `NOT VALID`.
const KEYS: &str = "SELECT name, child, parent,
        format('SELECT count(*) FROM %s c WHERE %s AND NOT EXISTS (SELECT FROM %s p WHERE %s)', child, refers, parent, matches),
        format('ALTER TABLE %s DROP CONSTRAINT %s, ADD CONSTRAINT %s %s NOT VALID; ', child, name, name, pg_get_constraintdef(oid))
            || format('COMMENT ON CONSTRAINT %s ON %s IS %L', name, child, obj_description(oid, 'pg_constraint'))
    FROM (SELECT k.oid, quote_ident(conname) AS name, conrelid::regclass::text AS child, confrelid::regclass::text AS parent,
            string_agg(format('c.%I IS NOT NULL', c.attname), ' AND ') AS refers,
            string_agg(format('p.%I = c.%I', p.attname, c.attname), ' AND ') AS matches
        FROM pg_catalog.pg_constraint k CROSS JOIN LATERAL generate_series(1, cardinality(conkey)) nth
        JOIN pg_catalog.pg_attribute c ON c.attrelid = conrelid AND c.attnum = conkey[nth]
        JOIN pg_catalog.pg_attribute p ON p.attrelid = confrelid AND p.attnum = confkey[nth]
        WHERE contype = 'f' AND convalidated GROUP BY 1, 2, 3, 4) keys";

/// The keys from and to `tables`, which are named as SQL writes them. A commit that was rolled back may have deleted
/// children.
pub async fn valid_keys(client: &mut Client, tables: &BTreeSet<String>) -> Result<Vec<Row>> {
    let mut keys = client.run(KEYS).await?.rows;
    keys.retain(|key| [1, 2].into_iter().filter_map(|end| key.text(end)).any(|table| tables.contains(table)));
    if !keys.is_empty() {
        say("A reopened table's foreign keys are NOT VALID until this run has checked them.")?;
    }
    Ok(keys)
}

pub async fn validate(client: &mut Client, keys: Vec<Row>) -> Result<()> {
    for key in keys {
        let (name, child, parent): (String, String, String) = (key.get(0)?, key.get(1)?, key.get(2)?);
        let (count, invalidate): (String, String) = (key.get(3)?, key.get(4)?);
        let validate = format!("ALTER TABLE {child} VALIDATE CONSTRAINT {name}");
        let orphans: u64 = client.run(&count).await?.only_row()?.get(0)?;
        if orphans > 0 {
            say(format!(
                "{orphans} rows of {child} have no parent in {parent}. Making {name} NOT VALID, which waits for their leases.\n\
                 Mend those rows, then run `{validate}`."
            ))?;
        }
        // A node of 0.4.0 has left it valid.
        client.run(if orphans > 0 { &invalidate } else { &validate }).await?;
    }
    Ok(())
}
