//! Views that 0.5.0 or earlier made over system tables that have gained columns since.

use std::collections::BTreeSet;

use anyhow::Result;
use lg_client::Client;
use lg_reflect::Script;
use lg_syntax::ast::Define;
use lg_types::release::Version;

use crate::restore::{definition, name_sql};

/// The version that brought those columns.
pub const SINCE: Version = 6;

/// Gives such views the columns that they knew, but for those that the cluster had `before`. Unless all `are_old`, only
/// a failure shows that one is.
pub async fn respell(client: &mut Client, before: &Script, are_old: bool) -> Result<()> {
    client.run(Script::SETTINGS).await?;
    let (script, others) = (crate::definitions(client).await?, BTreeSet::from_iter(&before.before_rows));
    for statement in
        script.before_rows.iter().filter(|own| own.starts_with("CREATE VIEW") && !others.contains(own))
    {
        if let Some(respelt) = lg_syntax::view_of_version(5, statement)
            && let Some(Define::CreateView(view)) = definition(statement)
            && (are_old
                || client.run(&format!("SELECT FROM {} LIMIT 0", name_sql(&view.name))).await.is_err())
        {
            match client.run(&respelt.replacen("CREATE", "CREATE OR REPLACE", 1)).await {
                // It names a later column, and so is not that old.
                Err(error) if error.state.0.starts_with(b"42") => {}
                replaced => drop(replaced?),
            }
        }
    }
    Ok(())
}
