//! Deletes old backups, and every file that the others do not need.
//!
//! It needs no lock and no clock. A running backup uses only the newest one's files and a later folder, and both stay.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use lg_archive::{CHANGES, DATA, Location, ROUNDS, Round, folder};

use super::backup::LANDMARKS;
use super::manifest::{Backups, PRUNED, path_of};
use super::verify::Needed;

/// Keeps the newest and `older` more, and all since the last that was not undone. Returns how many backups and bytes it has deleted.
pub async fn prune(location: &Location, older: usize) -> Result<(usize, u64)> {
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
    let mut needed = Needed::by(backups, kept).await;
    if !old.is_empty() {
        needed.read_all(backups).await?;
    }
    let Needed { mut files, since, flaws } = needed;
    let (mut unneeded, mut bytes) = (Vec::new(), 0);
    let first_round = rounds.start_for(since.unwrap_or_default());
    for top in [ROUNDS, CHANGES, DATA, LANDMARKS] {
        let mut found = archive.list(top);
        while let Some((path, size)) = found.try_next().await? {
            let is_past = Round::start_of(&path).is_some_and(|start| start < first_round)
                || path.rsplit_once('/').is_some_and(|(own, _)| is_complete(top, own, newest));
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
    archive.delete(unneeded).await?;
    if marked.is_err() {
        mark().await.context("the old backups are deleted, but still listed: run this again")?;
    }
    if let Location::Directory(root) = location {
        [DATA, LANDMARKS].into_iter().for_each(|top| tidy(root, top, newest));
    }
    Ok((old.len(), bytes))
}

/// Whether `path` is the folder of a backup up to the `newest`.
fn is_complete(top: &str, path: &str, newest: u32) -> bool {
    let number = path.rsplit('/').next().and_then(|digits| digits.parse().ok());
    number.is_some_and(|number| number <= newest && folder(top, number) == path)
}

/// Removes what listings hide: empty folders, and the `NAME#1` that a node leaves if it dies in a write.
fn tidy(root: &Path, top: &str, newest: u32) {
    let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten();
    for own in entries(&root.join(top))
        .filter(|own| is_complete(top, &format!("{top}/{}", own.file_name().display()), newest))
    {
        let drafts = entries(&own.path()).filter(|file| file.file_name().as_encoded_bytes().contains(&b'#'));
        drafts.for_each(|draft| drop(fs::remove_file(draft.path())));
        let _not_empty = fs::remove_dir(own.path());
    }
}
