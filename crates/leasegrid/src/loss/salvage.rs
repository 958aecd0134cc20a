//! Saves what `accept-loss` is about to undo and can still read, in files that only an operator uses.

use std::io;
use std::path::PathBuf;

use lg_tablet::RolledBack;
use lg_types::cluster::Loss;
use lg_types::{Error, Result, directory, error};
use tokio::fs::OpenOptions;
use tokio::io::{AsyncWriteExt, BufWriter};
use tokio::sync::mpsc;

use super::names::Names;
use crate::http::Site;

/// In the directory of the node that runs the command.
const FOLDER: &str = "given-up";

/// Returns the operator's task.
pub async fn rights(site: &Site, script: String) -> Result<String> {
    let mut file = File::create(site, "rights", "sql").await?;
    file.write(&script).await?;
    let path = file.finish().await?;
    Ok(format!(
        "the rights that the spare copy had are in {path}: delete any that were revoked since, and run it with `psql -f`"
    ))
}

/// Saves the writes of the commits that go with `losses`. Returns the operator's task.
pub async fn rows(site: &Site, losses: &[Loss], names: &Names) -> Result<String> {
    let (mut file, (sender, mut pages)) = (File::create(site, "rows", "jsonl").await?, mpsc::channel(1));
    let read = site.node.tablets.read_rolled_back(losses, |table| names.has_users_rows(table), sender);
    let write = async {
        while let Some((table, page)) = pages.recv().await {
            match page {
                RolledBack::Rows(rows) => {
                    for (key, row) in rows {
                        file.write(&format!("{}\n", names.describe_write(table, &key, row.as_ref())?))
                            .await?;
                    }
                }
                RolledBack::Unreadable(keys) => {
                    file.write(&format!("{}\n", names.describe_unreadable(table, &keys))).await?
                }
            }
        }
        Ok(())
    };
    tokio::try_join!(read, write)?;
    let path = file.finish().await?;
    Ok(format!(
        "what those commits wrote outside the lost tablets is in {path}, and some may have been acknowledged"
    ))
}

struct File {
    path: PathBuf,
    writer: BufWriter<tokio::fs::File>,
}

impl File {
    /// A run after an interruption must not replace what an earlier one saved.
    async fn create(site: &Site, stem: &str, extension: &str) -> Result<File> {
        let folder = site.dir.join(FOLDER);
        let path = folder.join(format!("{stem}-{}.{extension}", site.node.host.clock.now()));
        let open = async {
            site.node.host.blocking(move || directory::create(&folder)).await?;
            OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path).await
        };
        let file = open.await.map_err(|cause| unwritable(&path, cause))?;
        Ok(File { path, writer: BufWriter::new(file) })
    }

    async fn write(&mut self, text: &str) -> Result<()> {
        self.writer.write_all(text.as_bytes()).await.map_err(|cause| unwritable(&self.path, cause))
    }

    /// Returns its path, once it is durable.
    async fn finish(mut self) -> Result<String> {
        let sync = async {
            self.writer.flush().await?;
            self.writer.get_ref().sync_all().await?;
            tokio::fs::File::open(self.path.with_file_name(".")).await?.sync_all().await
        };
        sync.await.map_err(|cause| unwritable(&self.path, cause))?;
        Ok(self.path.display().to_string())
    }
}

fn unwritable(path: &std::path::Path, cause: io::Error) -> Error {
    error!(IO_ERROR, "cannot write {}: {cause}", path.display())
}
