//! The role that owns one restore's tables until they have their rows.
//!
//! A command may be paused while its tables are dropped and made again. Only their owner tells its own from those.

use anyhow::{Result, ensure};
use lg_catalog::Role;
use lg_client::Client;
use lg_value::quote_literal;

use crate::manifest::Manifest;

const REPLACED: &str = "its tables have been dropped or replaced meanwhile";

pub struct Interim {
    pub role: String,
    pub tables: usize,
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

    /// How many columns all other tables have.
    pub async fn count_others(&self, client: &mut Client) -> Result<i64> {
        let count = format!(
            "SELECT count(*) FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class c ON c.oid = attrelid \
             WHERE relkind = 'r' AND NOT attisdropped AND pg_get_userbyid(relowner) <> '{}'",
            self.role
        );
        Ok(client.run(&count).await?.only_row()?.get(0)?)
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
