//! What a backup consists of, and the checksums that show it is whole.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use lg_reflect::Script;
use lg_types::directory;
use lg_types::release::{NEWEST, formats};
use ring::digest::{self, SHA256};
use serde::{Deserialize, Serialize};

use crate::references::Numbers;
use crate::tokens::Moment;
use crate::{Summary, progress_bar};

const VERSION: u32 = formats::BACKUP.at(NEWEST) as u32;
const MANIFEST: &str = "manifest.json";
/// Written last, so a backup without it is partial. `sha256sum --check` reads it too.
const CHECKSUMS: &str = "SHA256SUMS";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub version: u32,
    /// The id of the cluster that it came from, if that is known.
    pub cluster: Option<String>,
    #[serde(flatten)]
    pub moment: Moment,
    /// That of the cluster's first backup since its last restore.
    pub first: Option<Moment>,
    pub script: Script,
    /// The last value of each of the script's sequences, if it has given any.
    pub sequence_values: Vec<Option<i64>>,
    /// The next value of each, where that does not follow from the last.
    #[serde(default)]
    pub sequence_restarts: Vec<Option<i64>>,
    /// What the values of `regclass` columns refer to.
    #[serde(default)]
    pub numbers: Numbers,
    /// After its table's `columns`, each file has the `generated` ones, which 0.4.0 passes over.
    #[serde(default)]
    pub has_generated_apart: bool,
    pub files: Vec<DataFile>,
}

#[derive(Serialize, Deserialize)]
pub struct DataFile {
    /// Inside the backup's directory.
    pub path: String,
    /// Its place among the script's tables.
    pub table: usize,
    pub rows: u64,
    pub bytes: u64,
}

/// Only the owner may read a backup, as it holds all the data and the password verifiers.
pub fn create_private(path: &Path) -> Result<File> {
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    file.with_context(|| format!("cannot create {}", path.display()))
}

fn write_durably(path: &Path, contents: &str) -> Result<()> {
    let mut file = create_private(path)?;
    file.write_all(contents.as_bytes())?;
    Ok(file.sync_all()?)
}

/// A file's line in the list of checksums.
fn checksum(dir: &Path, path: &str) -> io::Result<String> {
    let (mut file, mut buffer) = (File::open(dir.join(path))?, vec![0; 1 << 20]);
    let mut sum = digest::Context::new(&SHA256);
    while let read @ 1.. = file.read(&mut buffer)? {
        sum.update(&buffer[..read]);
    }
    Ok(format!("{}  {path}", hex::encode(sum.finish())))
}

impl Manifest {
    /// Completes the backup in `dir`, whose data files are already durable.
    pub fn save(&self, dir: &Path) -> Result<()> {
        write_durably(&dir.join(MANIFEST), &serde_json::to_string_pretty(self)?)?;
        let paths = self.files.iter().map(|file| &*file.path).chain([MANIFEST]);
        let lines = paths.map(|path| checksum(dir, path)).collect::<io::Result<Vec<_>>>()?;
        let (draft, whole) = (dir.join("checksums.partial"), dir.join(CHECKSUMS));
        write_durably(&draft, &(lines.join("\n") + "\n"))?;
        directory::sync(dir)?;
        fs::rename(draft, &whole)?;
        Ok(directory::sync(dir).inspect_err(|_| drop(fs::remove_file(whole)))?)
    }

    /// Reads the manifest, after checking it and every file that it names.
    pub fn load(dir: &Path) -> Result<Manifest> {
        let listed = fs::read_to_string(dir.join(CHECKSUMS)).with_context(|| {
            format!("{} is not a complete backup: cannot read {CHECKSUMS}", dir.display())
        })?;
        let listed: std::collections::HashSet<&str> = listed.lines().collect();
        let check = |path: &str| {
            let line =
                checksum(dir, path).with_context(|| format!("the backup is partial: cannot read {path}"))?;
            ensure!(listed.contains(&*line), "the backup is damaged: {path} does not match {CHECKSUMS}");
            Ok(())
        };
        check(MANIFEST)?;
        let json: serde_json::Value = serde_json::from_slice(&fs::read(dir.join(MANIFEST))?)?;
        ensure!(
            (1..=VERSION).any(|known| json["version"] == known),
            "backup format version {} is unknown; this program reads 1 to {VERSION}",
            json["version"]
        );
        let mut manifest: Manifest =
            serde_json::from_value(json).context("the backup's manifest is malformed")?;
        manifest.respell();
        let bar = progress_bar("Checking", manifest.summary().bytes);
        for file in &manifest.files {
            check(&file.path)?;
            bar.inc(file.bytes);
        }
        bar.finish_and_clear();
        Ok(manifest)
    }

    /// 0.1.0 spelled definitions more loosely. A later `backup` of such a cluster called them version 2.
    fn respell(&mut self) {
        let Script { roles, before_rows, after_rows, sequences, .. } = &mut self.script;
        let all = roles.iter_mut().map(|(_, create)| create).chain(before_rows).chain(after_rows);
        let mut all: Vec<_> = all.collect();
        if self.version == 1 || self.version == 2 && all.iter().any(|own| lg_syntax::is_surely_old(own)) {
            for statement in &mut all {
                **statement = lg_syntax::restorable(&lg_syntax::with_sequence_names(statement, sequences));
            }
        }
        for statement in all.into_iter().filter(|_| self.version <= 3) {
            if let Some(view) = lg_syntax::view_of_version(3, statement) {
                *statement = view;
            }
        }
    }

    pub fn summary(&self) -> Summary {
        let total = |size: fn(&DataFile) -> u64| self.files.iter().map(size).sum();
        Summary {
            tables: self.script.tables.len(),
            rows: total(|file| file.rows),
            bytes: total(|file| file.bytes),
            left_out: 0,
        }
    }
}
