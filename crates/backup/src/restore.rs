//! From files to a cluster.
//!
//! One transaction makes the tables, many load them, and a last one gives them their owners. Until then they belong
//! to a role whose name marks them as [`lg_catalog::Role::UNFINISHED`], so that clients cannot use them even if the command is killed.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use lg_catalog::DATABASE;
use lg_client::{Client, Url};
use lg_reflect::Script;
use lg_syntax::ast::{Command, Define, Name, RelationKind, TableChange};
use lg_types::{SqlState, Timestamp};
use lg_value::quote_identifier;
use tokio::signal::unix::{SignalKind, signal};

use crate::feed::has_committed;
use crate::interim::{Interim, objects};
use crate::load::{self, connect};
use crate::manifest::Manifest;
use crate::rights::Rights;
use crate::source::Source;
use crate::tokens::{self, ADVICE, OR_TRUST_DATES, Tokens};
use crate::{Summary, cluster_id, definitions, generated, locale, members, standby};

/// A function or an operator that is missing or ambiguous, one that an index may not call, and a wrong type.
const UNREADABLE: [SqlState; 5] = [
    SqlState::UNDEFINED_FUNCTION,
    SqlState(*b"42725"),
    SqlState(*b"42P17"),
    SqlState::FEATURE_NOT_SUPPORTED,
    SqlState(*b"42804"),
];

/// Checks the backup in `dir`, and loads it into a cluster that has none of its relations.
/// Roles that the cluster already has stay as they are.
pub async fn restore(url: &Url, dir: &Path, tokens: Tokens) -> Result<Summary> {
    let (mut manifest, mut source) = (Manifest::load(dir)?, Source::find(url).await?);
    let mut loaders = source.clone();
    generated::include(&mut manifest, &mut loaders).await;
    let manifest = Arc::new(manifest);
    let (mut client, interim, ending) = source.while_it_answers(prepare(url, dir, &manifest, tokens)).await?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut interruption = async || {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        anyhow!("it was interrupted")
    };
    let committed = source.while_it_answers(async { Ok(client.run("COMMIT").await?) }).await;
    let mut last_commit = None;
    let filled = match committed {
        Ok(_) => tokio::select! {
            filled = source.while_it_answers(fill(client, &loaders, dir, &manifest, &interim, &ending, &mut last_commit)) => filled,
            cause = interruption() => Err(cause),
        },
        Err(cause) => Err(cause),
    };
    let whole = manifest.summary();
    let filled = match (filled, last_commit) {
        // Its tables are in use once that has happened, whether or not its answer came.
        (Err(_), Some((id, left_out))) if has_committed(&mut source, id).await.unwrap_or(false) => {
            Ok(left_out)
        }
        (filled, _) => filled,
    };
    let cause = match filled {
        Ok(left_out) => return Ok(Summary { rows: whole.rows - left_out, left_out, ..whole }),
        Err(cause) => cause,
    };
    let dropped = tokio::select! {
        dropped = drop_relations(&mut source, &manifest, &interim) => dropped,
        again = interruption() => Err(again),
    };
    Err(cause.context(match dropped.inspect_err(|cause| eprintln!("Nothing was dropped: {cause:#}")) {
        Ok(()) => "the restore failed, and its tables were dropped again",
        Err(_) => {
            "the restore failed: if it has left tables that fail with 55000, drop them before trying again"
        }
    }))
}

/// Moves the clock, and creates the roles and relations in a transaction that is still open.
/// Also returns the statements that must follow the rows.
async fn prepare(
    url: &Url,
    dir: &Path,
    manifest: &Manifest,
    tokens: Tokens,
) -> Result<(Client, Interim, Vec<String>)> {
    let (script, mut client) = (&manifest.script, connect(url).await?);
    client.run(Script::SETTINGS).await?;
    let present = definitions(&mut client).await?;
    if let Some((_, name)) =
        script.relations.iter().find(|(_, name)| present.relations.iter().any(|own| own.1 == *name))
    {
        bail!("the cluster already has \"{name}\": drop it, or restore into a new cluster");
    }
    if let Some(name) = publications(script).intersection(&publications(&present)).next() {
        bail!("the cluster already has the publication \"{name}\": drop it, or restore into a new cluster");
    }
    let in_place = manifest.cluster == Some(cluster_id(&mut client).await?);
    if tokens == Tokens::Rise {
        let proof = standby::rule_out(&mut client, dir, manifest.moment, in_place).await;
        proof.with_context(|| {
            format!("a backup cannot know of later tokens, so {ADVICE}. {OR_TRUST_DATES}")
        })?;
    }
    // Also in the backup's own cluster, since a standby may have been restored from a copy.
    tokens::leap(&mut client, manifest.moment, manifest.first, tokens).await?;
    if !in_place {
        standby::note(dir);
    }
    if !in_place || !manifest.moment.is_remembered(&mut client).await {
        client.run("SELECT leasegrid_forget_aborts()").await?;
    }
    let now = tokens::raise_clock(&mut client, Timestamp::MIN).await?;
    if manifest.version < 3 {
        client.run("SET leasegrid.restoring = older").await?;
    }
    let (stem, rights) = (Interim::stem(manifest), Rights::new(script, &present, in_place));
    let owner = format!("{stem}_{:x}", now.since(Timestamp::MIN).as_micros());
    let interim = (owner.clone(), format!("CREATE ROLE {owner}"));
    let new_roles = script
        .roles
        .iter()
        .chain([&interim])
        .filter(|(name, _)| present.roles.iter().all(|own| own.0 != *name));
    let marks =
        Vec::from_iter(script.after_rows.iter().filter_map(|statement| with_owner(statement, &owner)));
    client.run("BEGIN").await?;
    // A new role keeps others from the catalog, so all that appears after it is this restore's.
    run_each(&mut client, new_roles.map(|(_, create)| create)).await?;
    let others = objects(&mut client).await?;
    let old_letters =
        Some(locale::letters(&present, DATABASE)).filter(|&own| own != locale::letters(script, DATABASE));
    if old_letters.is_some() {
        let change = Script::letters(DATABASE, locale::letters(script, DATABASE));
        run_each(&mut client, [&change]).await.context(lg_archive::OTHER_LOCALE)?;
    }
    let making = locale::each_by_own_letters(script);
    make_each(&mut client, &making).await?;
    run_each(&mut client, rights.with_roles.into_iter().chain(&marks)).await?;
    let made = &objects(&mut client).await? - &others;
    for (earlier, _) in present.roles.iter().filter(|(name, _)| name.starts_with(&stem)) {
        client.run(&format!("DROP ROLE {}", quote_identifier(earlier))).await?;
    }
    set_sequences(&mut client, manifest).await?;
    for statement in rights.left_out {
        eprintln!("The cluster's own roles and rights stay as they are, so this was not run: {statement}");
    }
    let ending = rights.after_rows.into_iter().cloned().collect();
    Ok((client, Interim { role: owner, tables: marks.len(), made, old_letters }, ending))
}

/// Those of the first database.
fn publications(script: &Script) -> BTreeSet<String> {
    let name = |statement: &String| match definition(statement)? {
        Define::CreatePublication(create) => Some(create.name),
        _ => None,
    };
    script.after_rows.iter().filter_map(name).collect()
}

/// `None` unless the statement sets the owner of something that has rows.
fn with_owner(statement: &str, owner: &str) -> Option<String> {
    let (kind, name) = match definition(statement)? {
        Define::AlterTable { name, changes, .. } if matches!(changes[..], [TableChange::SetOwner(_)]) => {
            ("TABLE", name)
        }
        Define::SetOwner { kind: RelationKind::MaterializedView, name, .. } => ("MATERIALIZED VIEW", name),
        _ => return None,
    };
    Some(format!("ALTER {kind} {} OWNER TO {owner}", name_sql(&name)))
}

pub(crate) fn definition(statement: &str) -> Option<Define> {
    if let Ok(Command::Define(define)) = lg_syntax::parse(statement) { Some(*define) } else { None }
}

pub(crate) fn name_sql(name: &Name) -> String {
    Vec::from_iter(name.qualifier.iter().chain([&name.name]).map(|part| quote_identifier(part))).join(".")
}

async fn set_sequences(client: &mut Client, manifest: &Manifest) -> Result<()> {
    for (values, is_given) in [(&manifest.sequence_values, true), (&manifest.sequence_restarts, false)] {
        for ((_, name), value) in manifest.script.sequences.iter().zip(values) {
            if let Some(value) = value {
                client.run(&format!("SELECT setval({name}, {value}, {is_given})")).await?;
            }
        }
    }
    Ok(())
}

/// Through another node, if the one in use is what failed.
async fn drop_relations(source: &mut Source, manifest: &Manifest, interim: &Interim) -> Result<()> {
    let mut drops = manifest.script.drops();
    drops.push(format!("DROP ROLE {}", interim.role));
    let mut client = source.connect().await?;
    client.patience = None;
    // Only so can a database be dropped in a transaction.
    client.run("SET leasegrid.restoring = on").await?;
    source
        .while_it_answers(async {
            interim.begin(&mut client).await?;
            let others = &objects(&mut client).await? - &interim.made;
            run_each(&mut client, &drops).await?;
            if let Some((_, _, name)) = others.difference(&objects(&mut client).await?).next() {
                bail!("the {name} was made meanwhile, and would be dropped too");
            }
            if let Some(change) = interim.old_letters.map(|old| Script::letters(DATABASE, old))
                && let Err(cause) = client.run(&format!("SAVEPOINT locale; {change}")).await
            {
                eprintln!("The first database keeps the backup's locale: {cause}");
                client.run("ROLLBACK TO locale").await?;
            }
            Ok(client.run("COMMIT").await.map(drop)?)
        })
        .await
}

async fn run_each(client: &mut Client, statements: impl IntoIterator<Item = &String>) -> Result<()> {
    for statement in statements {
        let shown = statement.split(" PASSWORD ").next().unwrap_or_default();
        client.run(statement).await.with_context(|| format!("cannot run {shown}"))?;
    }
    Ok(())
}

/// 0.6.0 let a change of functions or types break an index, which must not cost its table's rows.
async fn make_each(client: &mut Client, statements: &[String]) -> Result<()> {
    for statement in statements {
        if !matches!(definition(statement), Some(Define::CreateIndex(_))) {
            run_each(client, [statement]).await?;
        } else if let Err(cause) = client.run(&format!("SAVEPOINT own; {statement}; RELEASE own")).await {
            if !UNREADABLE.contains(&cause.state) {
                return Err(cause).with_context(|| format!("cannot run {statement}"));
            }
            eprintln!("This index could not be read, and was left out: {statement}: {cause}");
            client.run("ROLLBACK TO own; RELEASE own").await?;
        }
    }
    Ok(())
}

/// Returns how many rows were left out. Just before it commits, it notes that with its transaction's id.
async fn fill(
    mut client: Client,
    source: &Source,
    dir: &Path,
    manifest: &Arc<Manifest>,
    interim: &Interim,
    ending: &[String],
    last_commit: &mut Option<(i64, u64)>,
) -> Result<u64> {
    let left_out = load::all_rows(&mut client, source, dir, manifest, interim).await?;
    interim.begin(&mut client).await?;
    run_each(&mut client, ending.iter().chain([&format!("DROP ROLE {}", interim.role)])).await?;
    let Script { before_rows, after_rows, .. } = definitions(&mut client).await?;
    for statement in
        before_rows.iter().chain(&after_rows).filter(|statement| statement.contains("leasegrid_unusable("))
    {
        eprintln!("This definition could not be read, and fails until you replace it: {statement}");
    }
    members::show(&mut client).await?;
    *last_commit = Some((client.run("SELECT pg_current_xact_id()").await?.only_row()?.get(0)?, left_out));
    Ok(client.run("COMMIT").await.map(|_| left_out)?)
}
