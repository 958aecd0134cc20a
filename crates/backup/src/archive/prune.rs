//! Deletes old backups, and every file that the others do not need.
//!
//! It needs no lock and no clock. A running backup uses only the newest one's files and a later folder, and both stay.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::HumanBytes;
use lg_archive::{Archive, CHANGES, DATA, FOLDS, Location, Period, ROUNDS, folder, hour_folder, start_of};
use lg_types::Timestamp;

use super::backup::LANDMARKS;
use super::checker::{Checker, Nodes};
use super::manifest::{Backups, PRUNED, path_of};
use super::verify::{Needed, check_backups};
use crate::progress_bar;

/// As many as S3 takes in one request.
const FILES_A_DELETE: usize = 1000;
const DELETES_AT_ONCE: usize = 16;

/// Keeps the newest and `older` more, and all since the last that was not undone. Returns how many backups and bytes it has deleted.
pub async fn prune(location: &Location, older: usize, nodes: Option<&Nodes>) -> Result<(usize, u64)> {
    let backups @ Backups { archive, numbers, .. } = &Backups::open(location).await?;
    let newest = backups.newest()?;
    let (rounds, mut first_kept) = (backups.rounds().await?, (numbers.len() - 1).saturating_sub(older));
    for (nth, &number) in numbers.iter().enumerate().rev() {
        if let Ok(manifest) = backups.read(number).await
            && let Ok(false) = rounds.have_undone(manifest.contents.at).await
        {
            first_kept = first_kept.min(nth);
            break;
        }
    }
    let (old, kept) = numbers.split_at(first_kept);
    let Needed { mut files, since, mut flaws } = Needed::by(backups, kept).await?;
    if !old.is_empty() {
        let mut checker = Checker::new(backups, "prune", nodes).await?;
        checker.add_flaws(flaws).await;
        check_backups(&mut checker, &files).await?;
        flaws = checker.finish().await?.0;
    }
    let (mut unneeded, mut bytes) = (Vec::new(), 0);
    let first_round = rounds.start_for(since.unwrap_or_default()).await?;
    for top in [DATA, LANDMARKS] {
        let mut found = archive.list(top);
        while let Some((path, size)) = found.try_next().await? {
            let is_past =
                path.match_indices('/').nth(1).is_some_and(|(end, _)| is_complete(top, &path[..end], newest));
            match files.get(&path) {
                Some(file) if file.bytes == size => drop(files.remove(&path)),
                None if is_past => {
                    unneeded.push(path);
                    bytes += size;
                }
                _ => {}
            }
        }
    }
    // The old ones may be all that can still be restored.
    let missing = files.into_values().map(|file| anyhow::anyhow!("{} is missing or damaged", file.path));
    if let Some(flaw) = flaws.into_iter().chain(missing).next() {
        return Err(flaw.context("nothing was pruned, since a backup that would stay is not whole"));
    }
    let mark = async || {
        for &number in old {
            archive.write(path_of(number), PRUNED.into()).await?;
        }
        anyhow::Ok(())
    };
    // Marks come first, so that no backup looks whole and is not. But a full volume has no room for them yet.
    let marked = mark().await;
    let bar = progress_bar("Deleting", unneeded.len() as u64);
    let delete =
        async |paths: &[String]| archive.delete(paths.into()).await.map(|()| bar.inc(paths.len() as u64));
    let deletes = stream::iter(unneeded.chunks(FILES_A_DELETE)).map(delete);
    deletes.buffer_unordered(DELETES_AT_ONCE).try_collect::<()>().await?;
    bar.finish_and_clear();
    let hours = Vec::from_iter(rounds.hours().range(..first_round).copied());
    bytes += delete_changes(archive, &hours, first_round).await?;
    if marked.is_err() {
        mark().await.context("the old backups are deleted, but still listed: run this again")?;
    }
    if let Location::Directory(root) = location {
        [DATA, LANDMARKS].into_iter().for_each(|top| tidy(root, top, newest));
        for &hour in hours.iter().filter(|&&hour| Period::Hour.around(hour).end <= first_round) {
            let _next_time = fs::remove_dir_all(root.join(hour_folder(hour)));
        }
    }
    Ok((old.len(), bytes))
}

/// Of all rounds and folds that start `before` a time. Returns how many bytes they had.
async fn delete_changes(archive: &Archive, hours: &[Timestamp], before: Timestamp) -> Result<u64> {
    let folders = [FOLDS, ROUNDS, CHANGES].map(String::from).into_iter();
    let folders = Vec::from_iter(folders.chain(hours.iter().copied().map(hour_folder)));
    let (bar, bytes) = (progress_bar("Changes", folders.len() as u64), std::cell::Cell::new(0));
    let clear = async |folder: &String| {
        let is_past =
            |(path, _): &(String, u64)| std::future::ready(start_of(path).is_some_and(|own| own < before));
        let mut batches = archive.list(folder).try_filter(is_past).try_chunks(FILES_A_DELETE);
        while let Some(batch) = batches.try_next().await.map_err(|failed| failed.1)? {
            bytes.update(|all| all + batch.iter().map(|(_, size)| size).sum::<u64>());
            archive.delete(batch.into_iter().map(|(path, _)| path).collect()).await?;
            bar.set_message(HumanBytes(bytes.get()).to_string());
        }
        bar.inc(1);
        anyhow::Ok(())
    };
    stream::iter(&folders).map(clear).buffer_unordered(DELETES_AT_ONCE).try_collect::<()>().await?;
    bar.finish_and_clear();
    Ok(bytes.get())
}

/// Whether `path` is the folder of a backup up to the `newest`.
fn is_complete(top: &str, path: &str, newest: u32) -> bool {
    let number = path.rsplit('/').next().and_then(|digits| digits.parse().ok());
    number.is_some_and(|number| number <= newest && folder(top, number) == path)
}

/// Removes what listings hide: empty folders, and the `NAME#1` that a node leaves if it dies in a write.
fn tidy(root: &Path, top: &str, newest: u32) {
    entries(&root.join(top))
        .filter(|own| is_complete(top, &format!("{top}/{}", own.file_name().display()), newest))
        .for_each(|own| tidy_folder(&own.path()));
}

fn tidy_folder(folder: &Path) {
    for own in entries(folder) {
        if own.file_type().is_ok_and(|kind| kind.is_dir()) {
            tidy_folder(&own.path());
        } else if own.file_name().as_encoded_bytes().contains(&b'#') {
            let _next_time = fs::remove_file(own.path());
        }
    }
    let _not_empty = fs::remove_dir(folder);
}

fn entries(folder: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}
