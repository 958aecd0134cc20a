//! From files to a cluster.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use lg_client::{Client, Url};

use crate::load::{self, connect};
use crate::manifest::Manifest;
use crate::source::Source;
use crate::tokens::{self, Tokens};
use crate::{Summary, cluster_id, definitions};

/// Checks the backup in `dir`, and loads it into a cluster that has none of its relations.
/// Roles that the cluster already has keep their passwords.
pub async fn restore(url: &Url, dir: &Path, tokens: Tokens) -> Result<Summary> {
    let manifest = Arc::new(Manifest::load(dir)?);
    let mut source = Source::find(url).await?;
    let mut client = source.while_it_answers(prepare(url, &manifest, tokens)).await?;
    let committed = source.while_it_answers(async { Ok(client.run("COMMIT").await?) }).await;
    committed.context("the restore failed: if it has left empty tables, drop them before trying again")?;
    let whole = manifest.summary();
    let cause = match source.while_it_answers(fill(client, &source, dir, &manifest)).await {
        Ok(left_out) => return Ok(Summary { rows: whole.rows - left_out, left_out, ..whole }),
        Err(cause) => cause,
    };
    Err(cause.context(match drop_relations(&mut source, &manifest).await {
        Ok(()) => "the restore failed, and its tables were dropped again",
        Err(_) => "the restore failed, and its tables are incomplete: drop them before trying again",
    }))
}

/// Moves the clock, and creates the roles and relations in a transaction that is still open.
async fn prepare(url: &Url, manifest: &Manifest, tokens: Tokens) -> Result<Client> {
    let (script, mut client) = (&manifest.script, connect(url).await?);
    client.run(lg_reflect::Script::SETTINGS).await?;
    let present = definitions(&mut client).await?;
    if let Some((_, name)) =
        script.relations.iter().find(|(_, name)| present.relations.iter().any(|own| own.1 == *name))
    {
        bail!("the cluster already has \"{name}\": drop it, or restore into a new cluster");
    }
    let in_place = manifest.cluster == Some(cluster_id(&mut client).await?);
    // Also in the backup's own cluster, which may be on old disks, or have been stood in for by another.
    tokens::leap(&mut client, manifest.moment, manifest.first, tokens).await?;
    if !in_place {
        client.run("SELECT leasegrid_forget_aborts()").await?;
    }
    if manifest.version < 3 {
        client.run("SET leasegrid.restoring = older").await?;
    }
    let new_roles = script.roles.iter().filter(|(name, _)| present.roles.iter().all(|own| own.0 != *name));
    begin_with(&mut client, new_roles.map(|(_, create)| create).chain(&script.before_rows)).await?;
    let made = definitions(&mut client).await?.before_rows;
    for statement in made.iter().filter(|statement| statement.contains("leasegrid_unusable(")) {
        eprintln!("This definition could not be read, and fails until you replace it: {statement}");
    }
    Ok(client)
}

/// Through another node, if the one in use is what failed.
async fn drop_relations(source: &mut Source, manifest: &Manifest) -> Result<()> {
    let drops = manifest.script.drops();
    let mut client = source.connect().await?;
    client.patience = None;
    source.while_it_answers(transaction(&mut client, &drops)).await
}

async fn transaction(client: &mut Client, statements: impl IntoIterator<Item = &String>) -> Result<()> {
    begin_with(client, statements).await?;
    Ok(client.run("COMMIT").await.map(drop)?)
}

async fn begin_with(client: &mut Client, statements: impl IntoIterator<Item = &String>) -> Result<()> {
    client.run("BEGIN").await?;
    for statement in statements {
        let shown = statement.split(" PASSWORD ").next().unwrap_or_default();
        client.run(statement).await.with_context(|| format!("cannot run {shown}"))?;
    }
    Ok(())
}

/// Returns how many rows were left out.
async fn fill(mut client: Client, source: &Source, dir: &Path, manifest: &Arc<Manifest>) -> Result<u64> {
    let left_out = load::all_rows(&mut client, source, dir, manifest).await?;
    for (values, is_given) in [(&manifest.sequence_values, true), (&manifest.sequence_restarts, false)] {
        for ((_, name), value) in manifest.script.sequences.iter().zip(values) {
            if let Some(value) = value {
                client.run(&format!("SELECT setval({name}, {value}, {is_given})")).await?;
            }
        }
    }
    // A table's new owner gets its sequences too, so theirs are set later. What a grant means depends on the owner.
    let mut statements: Vec<_> = manifest.script.after_rows.iter().collect();
    statements.sort_by_key(|statement| {
        (!statement.starts_with("ALTER "), statement.starts_with("ALTER SEQUENCE "))
    });
    transaction(&mut client, statements).await.map(|()| left_out)
}
