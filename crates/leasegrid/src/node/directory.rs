//! A node's data directory belongs to one node, and to one process at a time.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use lg_types::release::formats;
use ring::digest::{SHA256, digest};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::config::Config;
use super::found;
use crate::secrets::{Secrets, create_private_dir, write_private};

const FILE: &str = "node.toml";
const FORMAT: u32 = formats::NODE_TOML.fixed() as u32;
/// Left by a node that exits because it was removed, for a `remove` that was asking that very node.
const REMOVED: &str = "removed";

/// Whose directory this is, and how commands on this machine reach its node.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    format: u32,
    pub id: u16,
    /// The secrets' fingerprint at the first start, which 0.3.0 and earlier check. Control has the cluster's lasting id.
    cluster: String,
    pub http_addr: String,
    pub secrets: PathBuf,
    /// Of the rest. Earlier releases wrote none.
    checksum: Option<String>,
}

impl Identity {
    pub fn read(dir: &Path) -> Result<Option<Identity>> {
        let path = dir.join(FILE);
        let unchecked = fs::read(&path).ok().and_then(|bytes| toml::from_slice::<Identity>(&bytes).ok());
        ensure!(!unchecked.is_some_and(|found| found.is_damaged()), Damaged(path));
        read_versioned(&path, FORMAT)
    }

    /// It keeps its first fingerprint, so that the program which ran last can still come back.
    fn save(mut self, dir: &Path) -> Result<()> {
        let old = match Identity::read(dir) {
            // Nothing rests on this file, so damage to it must not keep the node down.
            Err(error) if error.is::<Damaged>() => None,
            result => result?,
        };
        if let Some(old) = old {
            ensure!(
                old.id == self.id,
                "{} holds the data of node {}, not of node {}",
                dir.display(),
                old.id,
                self.id
            );
            self.cluster.clone_from(&old.cluster);
            if self.clone().sealed() == old {
                return Ok(());
            }
        }
        if let Err(error) = write_private(&dir.join(FILE), &toml::to_string(&self.sealed())?) {
            // A node with a full disk must start, so that tables can be dropped. Its next start tries again.
            ensure!(dir.join(FILE).exists(), error);
            tracing::warn!("{error:#}; going on with the old file");
        }
        Ok(())
    }

    fn sealed(self) -> Identity {
        let rest = format!(
            "{}\n{}\n{}\n{}\n{}",
            self.format,
            self.id,
            self.cluster,
            self.http_addr,
            self.secrets.display()
        );
        Identity { checksum: Some(hex::encode(&digest(&SHA256, rest.as_bytes()).as_ref()[..4])), ..self }
    }

    fn is_damaged(&self) -> bool {
        let is_sound_as_ours = Identity { format: FORMAT, ..self.clone() }.sealed().checksum == self.checksum;
        // Another version is refused by name, unless it is this one with a flipped bit.
        match (self.format ^ FORMAT).count_ones() {
            0 => self.checksum.is_some() && !is_sound_as_ours,
            1 => is_sound_as_ours,
            _ => false,
        }
    }
}

/// The directory is this process's for as long as it keeps the returned file.
pub fn claim(config: &Config, secrets: &Secrets) -> Result<File> {
    let dir = &config.dir;
    create_private_dir(dir)?;
    let lock = File::open(dir)?;
    lock.try_lock().map_err(|_| anyhow!("another node is running in {}", dir.display()))?;
    if lg_types::directory::contents(dir)?.iter().any(|path| path.is_dir()) {
        found::sync(dir)?;
    }
    let (id, cluster, http_addr) =
        (config.id.0, secrets.fingerprint(), config.services.control.http_addr.clone());
    let secrets = config.secrets.clone();
    Identity { format: FORMAT, id, cluster, http_addr, secrets, checksum: None }.save(dir)?;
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
        Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
            return Err(error).context(Damaged(path.into()));
        }
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let found = toml::from_slice::<Versioned>(&bytes).context(Damaged(path.into()))?.format;
    ensure!(found == format, "{} has format version {found}; this build reads {format}", path.display());
    toml::from_slice(&bytes).context(Damaged(path.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_adds_only_a_checksum_to_an_older_programs_file() {
        let (dir, (http_addr, secrets)) = (tempfile::tempdir().unwrap(), Default::default());
        let old =
            Identity { format: FORMAT, id: 3, cluster: "old".into(), http_addr, secrets, checksum: None };
        fs::write(dir.path().join(FILE), toml::to_string(&old).unwrap()).unwrap();
        Identity { cluster: "new".into(), ..old.clone() }.save(dir.path()).unwrap();
        assert!(Identity::read(dir.path()).unwrap() == Some(old.sealed()));
    }

    #[test]
    fn no_flipped_bit_passes_for_another_identity_or_version() {
        let dir = tempfile::tempdir().unwrap();
        let read = |bytes: &[u8]| {
            fs::write(dir.path().join(FILE), bytes).unwrap();
            Identity::read(dir.path())
        };
        let (cluster, http_addr, secrets) = ("5d1c0c6b".into(), "10.0.0.3:5435".into(), "/secrets".into());
        let old = Identity { format: FORMAT, id: 3, cluster, http_addr, secrets, checksum: None };
        assert!(read(toml::to_string(&old).unwrap().as_bytes()).unwrap() == Some(old.clone()));
        let whole = toml::to_string(&old.clone().sealed()).unwrap().into_bytes();
        assert!(read(&whole).unwrap() == Some(old.clone().sealed()));
        for bit in 0..8 * whole.len() {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            match read(&bytes) {
                Ok(found) => assert!(Identity { checksum: None, ..found.unwrap() } == old, "bit {bit}"),
                Err(error) => assert!(error.is::<Damaged>(), "bit {bit}: {error}"),
            }
        }
    }
}
