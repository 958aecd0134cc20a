//! Has the cluster add a backup to an archive.

use std::fs::{self, Permissions};
use std::num::NonZeroU32;
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use lg_archive::{Archive, Backup, LABEL, Label, Location, folder, seal, seal_at};
use lg_client::Url;

use super::manifest::{Backups, Manifest, path_of};
use crate::backup::{find_source, start_again};
use crate::reader::Tries;
use crate::source::Source;

/// Each command leaves a file here, by which the nodes know that they have found its archive.
pub(super) const LANDMARKS: &str = "running";

pub(super) fn random_name() -> String {
    format!("{:016x}", fastrand::u64(..))
}

pub async fn backup(url: &Url, location: &Location, mib_a_second: NonZeroU32) -> Result<Manifest> {
    let mut source = find_source(url).await?;
    found(location, &source.cluster).await?;
    backup_through(&mut source, location, mib_a_second).await
}

pub(super) async fn open_for(source: &Source, location: &Location) -> Result<Backups> {
    let backups = Backups::open(location).await?;
    ensure!(
        backups.label.cluster == source.cluster,
        "{location} is the archive of another cluster: give this one its own"
    );
    Ok(backups)
}

/// Also makes sure that the archive keeps two commands from writing the same file.
pub(super) async fn leave_landmark(archive: &Archive, folder: &str) -> Result<String> {
    let path = archive.write(format!("{folder}/{}", random_name()), Default::default()).await?.path;
    ensure!(
        !archive.create(&path, "replaced".into()).await?,
        "{} ignores conditional writes (If-None-Match), which an archive needs",
        archive.location
    );
    Ok(path)
}

pub(super) async fn backup_through(
    source: &mut Source,
    location: &Location,
    mib_a_second: NonZeroU32,
) -> Result<Manifest> {
    let backups @ Backups { archive, label, numbers } = &open_for(source, location).await?;
    let (mut previous, last) = (None, numbers.last().copied());
    if let Some(last) = last {
        previous = backups
            .read(last)
            .await
            .inspect_err(|cause| eprintln!("Copying everything again: {cause:#}"))
            .ok();
    }
    let number = last.unwrap_or(0).checked_add(1).context("the archive has no number left")?;
    let landmark = leave_landmark(archive, &folder(LANDMARKS, number)).await?;
    let job = super::job(format!("backup {number}"), archive, landmark, mib_a_second);
    let (previous, reached) = (previous.map(|own| own.contents), backups.reached().await?);
    let (request, mut starts) =
        (Backup { job, number, previous, archive: label.id.clone(), reached }, Tries::default());
    let manifest = loop {
        match copy(source, &request, backups).await {
            Ok(manifest) => break manifest,
            Err(error) => start_again(source, &mut starts, error).await?,
        }
    };
    // Were that allowed, the files that this one relies on might have been pruned.
    ensure!(
        archive.create(&path_of(number), seal_at(manifest.contents.version, &manifest)?).await?,
        "another command has completed backup {number} meanwhile: run this one again for a later one"
    );
    Ok(manifest)
}

/// Makes an archive of a place that is new or empty.
pub(super) async fn found(location: &Location, cluster: &str) -> Result<()> {
    if let Location::Directory(dir) = location {
        lg_types::directory::create(dir).with_context(|| format!("cannot create {location}"))?;
    }
    let archive = Archive::open(location).await?;
    if archive.has(LABEL).await? {
        return Ok(());
    }
    // A listing fails at a new volume's `lost+found`, which only root may read.
    let is_new =
        matches!(location, Location::Directory(dir) if lg_types::directory::contents(dir)?.is_empty());
    // S3's consoles make a folder as an object that has the prefix for its name.
    let is_empty = archive.list("").try_all(|(path, _)| std::future::ready(path.is_empty()));
    ensure!(
        is_new || is_empty.await? || archive.has(LABEL).await?,
        "{location} is no archive, and is not empty"
    );
    if let Location::Directory(dir) = location {
        fs::set_permissions(dir, Permissions::from_mode(0o700))
            .with_context(|| format!("cannot make {location} private"))?;
    }
    archive.create(LABEL, seal(&Label { id: random_name(), cluster: cluster.into() })?).await?;
    Ok(())
}

async fn copy(
    source: &mut Source,
    request: &Backup,
    backups @ Backups { label, .. }: &Backups,
) -> Result<Manifest> {
    super::tokens::note_old_disks(source, backups).await?;
    let rows = request.previous.as_ref().map_or(0, |previous| previous.stored_rows);
    let began = chrono::Utc::now().timestamp();
    let outcome = super::run(source, "SELECT leasegrid_copy_out($1)", request, &request.job, rows).await?;
    let (contents, copied) = serde_json::from_str(&outcome)?;
    Ok(Manifest { number: request.number, archive: label.clone(), began, contents, copied })
}
