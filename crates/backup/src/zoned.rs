//! Builds indexes again whose entries may follow another release of the tz database.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use lg_types::{list, say};

use crate::Source;

/// Such indexes, by their table's name in SQL.
pub type Zoned = BTreeMap<String, Vec<String>>;

/// A unique one may have admitted equal keys, which only an operator can choose between.
pub async fn rebuild(source: &mut Source, zoned: &Zoned) -> Result<()> {
    let mut failed = Vec::new();
    for (table, indexes) in zoned {
        say(format!(
            "Rebuilding the indexes of {table}, since {} converts between time zones.",
            list(indexes)
        ))?;
        let rebuilt = async {
            let mut client = source.connect().await?;
            client.patience = None;
            anyhow::Ok(client.run(&format!("REINDEX TABLE {table}")).await?)
        };
        if let Err(cause) = rebuilt.await {
            eprintln!("{table}: {cause:#}");
            failed.push(table);
        }
    }
    ensure!(
        failed.is_empty(),
        "indexes may miss rows until REINDEX TABLE has succeeded for {}",
        list(failed)
    );
    Ok(())
}
