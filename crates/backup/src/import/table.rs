//! The table that an import fills, and which of its columns a file has.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use lg_client::Client;
use lg_copy::plain_name;
use lg_value::{Type, quote_literal};

pub(super) struct Table {
    pub name: String,
    pub columns: Vec<Column>,
}

#[derive(Clone, PartialEq)]
pub(super) struct Column {
    pub name: String,
    /// Beneath any domains. An enum counts as text.
    pub ty: Type,
    /// The empty string is one of its values.
    pub may_be_empty: bool,
}

impl Table {
    pub async fn find(client: &mut Client, name: &str) -> Result<Table> {
        let table = format!("{}::regclass", quote_literal(name));
        let name = client.run(&format!("SELECT {table}::text")).await?.only_row()?.get(0)?;
        let sql = format!(
            "SELECT attname, atttypid FROM pg_catalog.pg_attribute \
             WHERE attrelid = {table} AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum"
        );
        let mut columns = Vec::new();
        for row in client.run(&sql).await?.rows {
            let (ty, may_be_empty) = base_type(client, row.get(1)?).await?;
            columns.push(Column { name: row.get(0)?, ty, may_be_empty });
        }
        Ok(Table { name, columns })
    }

    /// A file may spell `order_id` as `Order ID`, unless that could mean two columns.
    fn column_named(&self, name: &str) -> Option<&Column> {
        let alike =
            Vec::from_iter(self.columns.iter().filter(|own| plain_name(&own.name) == plain_name(name)));
        match (alike.iter().find(|own| own.name == name), &alike[..]) {
            (Some(column), _) | (None, [column]) => Some(column),
            _ => None,
        }
    }

    pub fn columns_named(&self, names: &[String]) -> Result<Vec<Column>> {
        let mut found = Vec::new();
        for name in names {
            let Some(column) = self.column_named(name) else {
                let own = Vec::from_iter(self.columns.iter().map(|own| own.name.as_str())).join(", ");
                let name = format!("{name:.200}");
                bail!("it names a column {name:?}, but the columns of {} are: {own}", self.name)
            };
            ensure!(!found.contains(column), "it names the column {:?} twice", column.name);
            found.push(column.clone());
        }
        Ok(found)
    }

    /// A partitioned export has a column only in the names of its directories, such as `year=2027`.
    pub fn check_partitions(&self, path: &Path, given: &[Column]) -> Result<()> {
        for directory in std::path::absolute(path)?.ancestors().skip(1).filter_map(Path::file_name) {
            let directory = directory.to_string_lossy();
            if let Some(column) = directory.split_once('=').and_then(|(name, _)| self.column_named(name)) {
                ensure!(
                    given.contains(column),
                    "the column {:?} is only in its path: write the export with that column in its files too",
                    column.name
                );
            }
        }
        Ok(())
    }
}

/// For [`Column::ty`] and [`Column::may_be_empty`].
async fn base_type(client: &mut Client, oid: u32) -> Result<(Type, bool)> {
    use Type::*;
    if let Some(ty) = Type::from_oid(oid) {
        let may_be_empty = matches!(ty, Text | Varchar(_) | Char(_) | Padded | Name | Byte | Bytea);
        return Ok((ty, may_be_empty));
    }
    let sql = format!(
        "SELECT typbasetype, typelem, \
         (SELECT count(*) FROM pg_catalog.pg_enum WHERE enumtypid = {oid} AND enumlabel = '') \
         FROM pg_catalog.pg_type WHERE oid = {oid}"
    );
    let answer = client.run(&sql).await?;
    let row = answer.only_row()?;
    Ok(match (row.get(0)?, row.get(1)?) {
        (0, 0) => (Text, row.get::<u32>(2)? > 0),
        (0, item) => (Array(Box::pin(base_type(client, item)).await?.0.into()), false),
        (base, _) => Box::pin(base_type(client, base)).await?,
    })
}
