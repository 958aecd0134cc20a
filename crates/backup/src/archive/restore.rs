//! Has a cluster take a backup from an archive, and perhaps the changes that followed it.

use std::num::NonZeroU32;

use anyhow::{Context, Result, bail, ensure};
use lg_archive::{FOLDS, Location, OneTable, Restore};
use lg_client::Url;
use lg_types::{SqlState, Timestamp};
use lg_value::{Type, Value};

use super::manifest::{Backups, Manifest, path_of};
use crate::reader::{END_A_SESSION, Tries};
use crate::source::Source;
use crate::tokens::{self, Tokens};
use crate::{members, old_views, state_of, zoned};

const CALL: &str = "SELECT leasegrid_copy_in($1)";
const IN_DOUBT: &str = "the restore has left either all its tables or none";
/// Each follows the death of an owner just as the restore committed, or a change to the catalog after one.
const TRIES: usize = 5;

pub struct Choice {
    pub point: Point,
    pub only: Option<OneTable>,
    pub tokens: Tokens,
}

pub enum Point {
    Latest,
    Backup(u32),
    /// A date as SQL writes it, in UTC unless it has a zone.
    Date(String),
    Clock(Timestamp),
}

/// From names as SQL writes them.
pub fn one_table(name: &str, new_name: Option<&str>) -> Result<OneTable> {
    let parse = |name| lg_syntax::qualified_name(name).with_context(|| format!("{name} is no name"));
    let (mut old, new) = (parse(name)?, new_name.map(parse).transpose()?);
    let stays = new.as_ref().is_none_or(|new| new.qualifier.is_empty() || new.qualifier == old.qualifier);
    ensure!(stays, "the table stays in its schema, so --as takes only a name");
    let (schema, database) = (old.qualifier.pop(), old.qualifier.pop());
    ensure!(old.qualifier.is_empty(), "{name} has too many parts");
    Ok(OneTable { database, schema, new_name: new.map_or(old.name.clone(), |new| new.name), name: old.name })
}

impl Point {
    /// The backup to start from, the time to reach, and what to say of that.
    async fn find(self, backups: &Backups) -> Result<(Manifest, Timestamp, String)> {
        let alone = |manifest: Manifest| (manifest.contents.at, manifest);
        let rounds = backups.rounds().await?;
        let (until, said) = match self {
            Point::Backup(number) => {
                return backups.read(number).await.map(alone).map(|(at, own)| (own, at, "".into()));
            }
            Point::Clock(time) => (time, format!("clock {time}")),
            Point::Date(text) => {
                let Value::Timestamp(date) = Value::parse(&text, &Type::TimestampTz, &Default::default())?
                else {
                    bail!("{text} is no date")
                };
                let time = rounds.time_at(date).await?;
                (time, lg_archive::Mark { at: time, date, era: None }.to_string())
            }
            Point::Latest => {
                // Nothing shows how much later than the changes it was.
                let advice = "the latest moment is unknown, so choose one that `archive list` shows";
                let newest = backups.read(backups.newest()?).await.context(advice)?.contents.at;
                if let Err(flaw) = rounds.last().await
                    && rounds.reached().await? <= newest
                {
                    eprintln!("Any changes after the newest backup are left out: {flaw}");
                    return Ok((backups.read(backups.newest()?).await?, newest, "".into()));
                }
                if let Some(last) = rounds.last().await?.filter(|last| last.began > newest) {
                    eprintln!("The latest changes, up to {}, follow no backup and are left out.", last.until);
                }
                let end = rounds.end_of_chain(newest).await?.filter(|end| end.at > newest);
                rounds.check_none_follows(end.map_or(newest, |end| end.at)).await.context(advice)?;
                end.map_or((newest, "".into()), |end| (end.at, end.to_string()))
            }
        };
        for &number in backups.numbers.iter().rev() {
            let manifest = match backups.read(number).await {
                Err(cause) if state_of(&cause) != Some(SqlState::IO_ERROR) => {
                    eprintln!("Backup {number} is passed over: {cause:#}");
                    continue;
                }
                manifest => manifest?,
            };
            match alone(manifest) {
                (at, manifest) if at == until => return Ok((manifest, until, "".into())),
                (at, manifest) if at < until && !rounds.have_undone(at).await? => {
                    return Ok((manifest, until, format!(", and its changes up to {said}")));
                }
                _ => {}
            }
        }
        bail!("the archive has no backup from before {said}")
    }
}

/// Returns whether that may help. The rounds have all that a fold has.
fn do_without_folds(request: &mut Restore, cause: &anyhow::Error) -> bool {
    let helps = !request.ignores_folds
        && state_of(cause) == Some(SqlState::DATA_CORRUPTED)
        && cause.to_string().contains(&format!("{FOLDS}/"));
    if helps {
        eprintln!("Reading every round instead: {cause:#}");
        request.ignores_folds = true;
    }
    helps
}

/// Returns what it has restored, in words.
pub async fn restore(
    url: &Url,
    location: &Location,
    choice: Choice,
    mib_a_second: NonZeroU32,
) -> Result<String> {
    let backups @ Backups { archive, label, .. } = &Backups::open(location).await?;
    let ((manifest, until, later), mut source) =
        (choice.point.find(backups).await?, Source::find(url).await?);
    let job = super::job(
        format!("restore of backup {}", manifest.number),
        archive,
        path_of(manifest.number),
        mib_a_second,
    );
    let (archive, contents, is_in_place) =
        (label.id.clone(), manifest.contents.clone(), label.cluster == source.cluster);
    let mut request = Restore {
        job,
        archive,
        contents,
        until,
        only: choice.only,
        is_in_place,
        is_own_past: false,
        is_trial: true,
        ignores_folds: false,
    };
    while let Err(cause) = super::call(&mut source, CALL, &request).await {
        if !do_without_folds(&mut request, &cause) {
            return Err(cause);
        }
    }

    if is_in_place && request.only.as_ref().is_some_and(|only| only.new_name != only.name) {
        // No token has been issued for that table, but its row ids come from the clock too.
        let highest = if let Tokens::RiseAbove(highest) = choice.tokens { Timestamp(highest) } else { until };
        tokens::raise_clock(&mut source.connect().await?, until.max(highest)).await?;
    } else {
        super::tokens::pass(&mut source, backups, choice.tokens).await?;
    }
    // On old disks a cluster has its id, but lacks the records of later commits.
    let lacks_commits = if is_in_place {
        !super::tokens::has_passed(&mut source, backups).await?
    } else {
        request.only.is_none()
    };
    if lacks_commits {
        source.connect().await?.run("SELECT leasegrid_forget_aborts()").await?;
    }
    request.is_own_past =
        is_in_place && !lacks_commits && !super::tokens::knows_of_old_disks(backups).await?;
    request.is_trial = false;
    let before = crate::definitions(&mut source.connect().await?).await?;
    let (rows, mut tries) = (if request.only.is_some() { 0 } else { request.contents.stored_rows }, 1);
    let (mut faults, mut is_in_doubt) = (Tries::default(), false);
    let answer = loop {
        let cause = match super::run(&mut source, CALL, &request, &request.job, rows).await {
            Ok(answer) => break answer,
            Err(cause) => cause,
        };
        match state_of(&cause) {
            _ if do_without_folds(&mut request, &cause) => {}
            Some(SqlState::SERIALIZATION_FAILURE) if tries < TRIES => {
                eprintln!("Going on: {cause:#}");
                tries += 1;
            }
            Some(state) if state == SqlState::OUTCOME_UNKNOWN || END_A_SESSION.contains(&state) => {
                source.note_broken_connection(&cause);
                faults.pause("Going on through another node", cause).await.context(IN_DOUBT)?;
                is_in_doubt = true;
            }
            Some(SqlState::SYSTEM_ERROR) => faults.pause("Going on", cause).await?,
            _ if is_in_doubt => return Err(cause.context(IN_DOUBT)),
            Some(SqlState::IO_ERROR) => {
                return Err(
                    cause.context(format!("nothing was restored yet: run this again, for clock {until}"))
                );
            }
            _ => return Err(cause.context("nothing was restored")),
        }
    };
    let mending = async {
        if request.only.is_none() {
            let client = &mut source.connect().await?;
            members::show(client).await?;
            old_views::respell(client, &before, request.contents.version < old_views::SINCE).await?;
        }
        // A node of 0.6.0 names none, but `finalize` is still to come.
        zoned::rebuild(&mut source, &serde_json::from_str(&answer).unwrap_or_default()).await
    };
    mending.await.context("all was restored, but not brought up to date")?;
    Ok(format!("{}{later}", manifest.title()))
}
