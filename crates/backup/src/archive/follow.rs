//! Keeps a cluster archiving its changes. The command holds the keys, asks for each round, and folds the old ones.

use std::convert::Infallible;
use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, ensure};
use lg_archive::{Follow, Job, KEYS_REFUSED, Location, Period, Round};
use lg_client::Url;
use lg_types::{SqlState, Timestamp, say};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::backup::{backup_through, found, leave_landmark, open_for};
use super::manifest::Backups;
use crate::backup::find_source;
use crate::source::Source;
use crate::state_of;
use crate::tokens::raise_clock;

pub(super) const CALL: &str = "SELECT leasegrid_copy_changes($1)";
const GONE_AFTER: Duration = Duration::from_secs(10);
const BACKUP_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// A backup may turn out to be undone while its chain goes on.
const CHECK_BACKUP_EVERY: Duration = Duration::from_secs(600);

/// Goes on through any failure, until the cluster is told to [`stop`] or refuses its password or its release, or S3 its keys.
pub async fn follow(
    url: &Url,
    location: &Location,
    retention: Duration,
    mib_a_second: NonZeroU32,
) -> Result<Infallible> {
    let mut source = find_source(url).await?;
    found(location, &source.cluster).await?;
    let backups @ Backups { archive, .. } = &open_for(&source, location).await?;
    let landmark = leave_landmark(archive, "followers").await?;
    let job = super::job("archiving".into(), archive, landmark, mib_a_second);
    let last = match backups.rounds().await?.last_if_sound().await? {
        Some(last) if super::tokens::is_stopped(backups, &last).await? => None,
        last => last,
    };
    let mut last = start(&mut source, location, retention, last).await?;
    say(format!("Archiving all changes since {}.", last.until))?;

    let (chain, chains) = watch::channel((last.began, source.clone()));
    let backing_up = back_up_each_chain(&job, chains);
    let (minute, minutes) = watch::channel(Timestamp::MIN);
    let folding = fold_each_minute(backups, minutes);
    let following = async {
        let mut ticks = interval(Round::PERIOD);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let outcome = match next(&mut source, Follow::Next { job: job.clone(), last: last.clone() }).await
            {
                Err(cause) if state_of(&cause) == Some(SqlState::SNAPSHOT_TOO_OLD) => {
                    let is_stopped = super::tokens::is_stopped(backups, &last).await.unwrap_or(false);
                    ensure!(!is_stopped, "the cluster no longer keeps changes for this archive");
                    go_on_or_start(&mut source, backups, retention, &last).await.inspect(|round| {
                        if round.began > last.began {
                            eprintln!(
                                "No moment between {} and the next backup can be restored: {cause:#}",
                                last.until
                            );
                        }
                        ticks.reset_immediately()
                    })
                }
                outcome => outcome,
            };
            match outcome {
                Ok(round) => {
                    // The command may outlive every node that it began with.
                    let _next_time = timeout(Round::PERIOD / 2, source.refresh()).await;
                    let noting = super::tokens::note_first_backup(&mut source, backups);
                    let _next_time = timeout(Round::PERIOD / 2, noting).await;
                    let now = (round.began, source.clone());
                    chain.send_if_modified(|chain| std::mem::replace(chain, now).0 != round.began);
                    if round.version >= Round::SECTIONS_SINCE {
                        let now = Period::Minute.around(round.after.at).start;
                        minute.send_if_modified(|minute| std::mem::replace(minute, now) != now);
                    }
                    last = round;
                }
                Err(cause) if state_of(&cause) == Some(SqlState::NOT_IN_PREREQUISITE_STATE) => {
                    return Err(cause);
                }
                Err(cause) if state_of(&cause) == Some(SqlState::INVALID_PASSWORD) => {
                    return Err(cause.context("archiving has ended: start it again with the new password"));
                }
                Err(cause) if cause.to_string().contains(KEYS_REFUSED) => {
                    return Err(cause.context("archiving has ended: start it again with new keys"));
                }
                Err(cause) if state_of(&cause) == Some(SqlState::FEATURE_NOT_SUPPORTED) => {
                    return Err(cause.context("archiving has ended"));
                }
                Err(cause) => {
                    eprintln!("Trying again: {cause:#}");
                    source.note_broken_connection(&cause);
                }
            }
        }
    };
    tokio::select! {
        ended = following => ended,
        ended = backing_up => ended,
        ended = folding => ended,
    }
}

/// Once the cluster has no changes that follow `last`. A new chain would end the one that another command keeps going.
async fn go_on_or_start(
    source: &mut Source,
    backups: &Backups,
    retention: Duration,
    last: &Round,
) -> Result<Round> {
    let later = backups.rounds().await?.last_if_sound().await?.filter(|other| other.until.at > last.until.at);
    start(source, &backups.archive.location, retention, later).await
}

async fn start(
    source: &mut Source,
    location: &Location,
    retention: Duration,
    last: Option<Round>,
) -> Result<Round> {
    let backups = Backups::open(location).await?;
    super::tokens::note_old_disks(source, &backups).await?;
    let reached = backups.reached().await?;
    ask(source, &Follow::Start { archive: backups.label.id, retention, last, reached }).await
}

async fn next(source: &mut Source, request: Follow) -> Result<Round> {
    loop {
        let outrun = source.clone().when_outrun();
        *source = tokio::select! {
            round = ask(source, &request) => return round,
            other = outrun => other,
        }
    }
}

async fn ask(source: &mut Source, request: &Follow) -> Result<Round> {
    let round = super::call(source, CALL, request).await?;
    source.note_progress();
    Ok(serde_json::from_str(&round)?)
}

/// Changes are of no use without a backup from after the start of their chain, and after any hole in it.
async fn back_up_each_chain(
    job: &Job,
    mut chains: watch::Receiver<(Timestamp, Source)>,
) -> Result<Infallible> {
    let ensure_backup = async |(began, mut source): (Timestamp, Source), is_first: bool| {
        let (backups, location) = (Backups::open(&job.way.location).await?, &job.way.location);
        let newest = async { backups.read(backups.newest()?).await };
        let rounds = backups.rounds().await?;
        // Reading every round finds the loss of a short one too, but would cost too much each time.
        let start = match is_first {
            true => rounds.spans().await?.last().map(|last| last.after),
            false => rounds.start_of_last_span().await?,
        };
        let began = start.map_or(began, |start| began.max(start));
        let has_base = match newest.await.map(|newest| newest.contents.at) {
            Ok(at) => at >= began && !rounds.have_undone(at).await.unwrap_or(false),
            Err(_) => false,
        };
        if !has_base {
            say(format!("Saved {}.", backup_through(&mut source, location, job.mib_a_second).await?))?;
        }
        anyhow::Ok(())
    };
    let mut is_first = true;
    loop {
        let chain = chains.borrow_and_update().clone();
        match ensure_backup(chain, is_first).await {
            Ok(()) => {
                is_first = false;
                timeout(CHECK_BACKUP_EVERY, chains.changed()).await.unwrap_or(Ok(()))?
            }
            Err(cause) => {
                eprintln!("The changes still need a backup: {cause:#}");
                sleep(BACKUP_AGAIN_AFTER).await;
            }
        }
    }
}

/// It starts with the oldest rounds that lack a fold, also those of earlier releases.
async fn fold_each_minute(backups: &Backups, mut minutes: watch::Receiver<Timestamp>) -> Result<Infallible> {
    let mut next = Timestamp::MIN;
    loop {
        minutes.changed().await?;
        if let Err(cause) = async { anyhow::Ok(backups.rounds().await?.fold(&mut next).await?) }.await {
            eprintln!("Some rounds are not folded yet: {cause:#}");
        }
    }
}

/// The archive hears of it first, unless it is gone.
pub async fn stop(url: &Url, location: Option<&Location>) -> Result<()> {
    let (mut source, mut archive) = (Source::find(url).await?, None);
    if let Some(location) = location {
        archive = Some(tell_of_stop(&source, location).await?);
    }
    let last_place = super::call(&mut source, CALL, &Follow::Stop(archive)).await?;
    if let (None, Some(place)) = (location, serde_json::from_str::<Option<String>>(&last_place)?) {
        let telling =
            async { tell_of_stop(&source, &Location::new(&place, |name| std::env::var(name).ok())?).await };
        match timeout(GONE_AFTER, telling).await {
            Ok(Ok(_)) => say(format!("The archive is still at {place}, and knows of the stop."))?,
            _ => {
                let token = raise_clock(&mut source.connect().await?, Timestamp::MIN).await?;
                say(format!(
                    "{place} does not know of the stop. Keep this token, which is where the cluster's have got to: {token}\n\
                     Should the archive turn up again, run `leasegrid archive stop` on it. Restore from it only with \
                     --highest-token, and give that token or any later one that was handed out."
                ))?
            }
        }
    }
    Ok(())
}

/// Returns the archive's id.
async fn tell_of_stop(source: &Source, location: &Location) -> Result<String> {
    let backups = Backups::open(location).await?;
    ensure!(backups.label.cluster == source.cluster, "{location} is the archive of another cluster");
    backups.rounds().await?.note_stop(Timestamp::MAX).await?;
    Ok(backups.label.id)
}
