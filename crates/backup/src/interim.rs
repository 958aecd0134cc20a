//! The role that owns one restore's tables until they have their rows.
//!
//! A command may be paused while its tables are dropped and made again. Only their owner tells its own from those.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use lg_catalog::{Letters, Role};
use lg_client::Client;
use lg_reflect::Script;
use lg_value::quote_literal;

use crate::manifest::Manifest;

const REPLACED: &str = "its tables have been dropped or replaced meanwhile";

/// All that a `DROP .. CASCADE` can take: the rank of each one's kind, its oid or its table's, and words for it.
pub type Objects = BTreeSet<(u8, u32, String)>;

pub async fn objects(client: &mut Client) -> Result<Objects> {
    let all = "SELECT 0, oid, 'database ' || quote_ident(datname) FROM pg_catalog.pg_database
        UNION ALL SELECT 1, oid, 'schema ' || quote_ident(nspname) FROM pg_catalog.pg_namespace
        UNION ALL SELECT 2, oid, 'extension ' || quote_ident(extname) FROM pg_catalog.pg_extension
        UNION ALL SELECT 3, oid, 'relation ' || quote_ident(relname) FROM pg_catalog.pg_class
        UNION ALL SELECT 4, oid, 'type ' || quote_ident(typname) FROM pg_catalog.pg_type
            WHERE typrelid <> oid AND typelem NOT IN (SELECT oid FROM pg_catalog.pg_class)
        UNION ALL SELECT 5, attrelid, 'column ' || quote_ident(attname) FROM pg_catalog.pg_attribute
        UNION ALL SELECT 6, oid, 'constraint ' || quote_ident(conname) FROM pg_catalog.pg_constraint
        UNION ALL SELECT 7, attrelid, 'default of ' || quote_ident(attname) FROM pg_catalog.pg_attribute WHERE atthasdef
        UNION ALL SELECT 7, oid, 'default of ' || quote_ident(typname) FROM pg_catalog.pg_type WHERE typdefault IS NOT NULL
        UNION ALL SELECT 8, oid, 'routine ' || quote_ident(proname) FROM pg_catalog.pg_proc
        UNION ALL SELECT 9, oid, 'trigger ' || quote_ident(tgname) FROM pg_catalog.pg_trigger";
    let numbered = client.run(all).await?;
    let numbered = numbered.rows.iter().map(|row| Ok((row.get(0)?, row.get(1)?, row.get(2)?)));
    // The script has every kind of object, in all databases. Only it cannot tell one from another that has replaced it.
    let Script { before_rows, after_rows, .. } = crate::definitions(client).await?;
    let statements = before_rows.into_iter().chain(after_rows).filter(|own| !own.contains(Role::UNFINISHED));
    numbered.chain(statements.map(|own| Ok((u8::MAX, 0, format!("result of `{own}`"))))).collect()
}

pub struct Interim {
    pub role: String,
    pub tables: usize,
    /// Only these may be dropped if the restore fails.
    pub made: Objects,
    /// Those of the first database, if the restore has changed them.
    pub old_letters: Option<Letters>,
}

impl Interim {
    /// How the role's name begins, in every restore of this backup.
    pub fn stem(manifest: &Manifest) -> String {
        format!("{}{}", Role::UNFINISHED, manifest.moment.time())
    }

    async fn count_owned(&self, client: &mut Client, condition: &str) -> Result<usize> {
        let owned =
            format!("SELECT FROM pg_catalog.pg_class WHERE pg_get_userbyid(relowner) = '{}'", self.role);
        Ok(client.run(&format!("{owned} AND {condition}")).await?.rows.len())
    }

    /// Call between a `COPY` and its commit.
    pub async fn check_owns(&self, client: &mut Client, table: &str) -> Result<()> {
        let is_it = format!("oid = {}::regclass", quote_literal(table));
        ensure!(self.count_owned(client, &is_it).await? == 1, REPLACED);
        Ok(())
    }

    /// Begins a transaction in which all the tables are still this restore's.
    pub async fn begin(&self, client: &mut Client) -> Result<()> {
        // This change keeps any other from the catalog.
        let held = client.run(&format!("BEGIN; ALTER ROLE {} CREATEDB", self.role)).await;
        ensure!(
            !held.as_ref().is_err_and(|error| error.state == lg_types::SqlState::UNDEFINED_OBJECT),
            REPLACED
        );
        held?;
        ensure!(self.count_owned(client, "relkind IN ('r', 'm')").await? == self.tables, REPLACED);
        Ok(())
    }
}
