//! A node's data directory belongs to one node of one cluster, and to one process at a time.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};

use super::config::Config;
use crate::secrets::{Secrets, create_private_dir, write_private};

const FILE: &str = "node.toml";
const FORMAT: u32 = 1;
/// Left by a node that exits because it was removed, for a `remove` that was asking that very node.
const REMOVED: &str = "removed";

/// Whose directory this is, and how commands on this machine reach its node.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Identity {
    format: u32,
    pub id: u16,
    cluster: String,
    pub http_addr: String,
    pub secrets: PathBuf,
}

impl Identity {
    pub fn read(dir: &Path) -> Result<Option<Identity>> {
        read_versioned(&dir.join(FILE), FORMAT)
    }
}

/// The directory is this process's for as long as it keeps the returned file.
pub fn claim(config: &Config, secrets: &Secrets) -> Result<File> {
    let dir = &config.dir;
    create_private_dir(dir)?;
    let lock = File::open(dir)?;
    lock.try_lock().map_err(|_| anyhow!("another node is running in {}", dir.display()))?;
    let (id, cluster, http_addr) =
        (config.id.0, secrets.fingerprint(), config.services.control.http_addr.clone());
    let identity = Identity { format: FORMAT, id, cluster, http_addr, secrets: config.secrets.clone() };
    let old = match Identity::read(dir) {
        // Nothing rests on this file, so damage to it must not keep the node down.
        Err(error) if error.is::<Damaged>() => None,
        result => result?,
    };
    if let Some(old) = &old {
        ensure!(
            old.cluster == identity.cluster,
            "{} holds data of a cluster with other secrets",
            dir.display()
        );
        ensure!(old.id == id, "{} holds the data of node {}, not of node {id}", dir.display(), old.id);
    }
    if old.as_ref() != Some(&identity) {
        write_private(&dir.join(FILE), &toml::to_string(&identity)?)?;
    }
    if was_removed(dir) {
        fs::remove_file(dir.join(REMOVED))?;
    }
    Ok(lock)
}

pub fn note_removal(dir: &Path) -> Result<()> {
    write_private(&dir.join(REMOVED), "")
}

pub fn was_removed(dir: &Path) -> bool {
    dir.join(REMOVED).exists()
}

#[derive(Debug, thiserror::Error)]
#[error("{0} is damaged")]
struct Damaged(PathBuf);

/// Reads a TOML file that has a `format` key. `None` if there is no such file.
pub fn read_versioned<T: serde::de::DeserializeOwned>(path: &Path, format: u32) -> Result<Option<T>> {
    #[derive(Deserialize)]
    struct Versioned {
        format: u32,
    }
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let found = toml::from_slice::<Versioned>(&bytes).context(Damaged(path.into()))?.format;
    ensure!(found == format, "{} has format version {found}; this build reads {format}", path.display());
    toml::from_slice(&bytes).context(Damaged(path.into()))
}
