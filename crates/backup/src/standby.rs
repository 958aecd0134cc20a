//! Whether another cluster may have issued tokens since a backup. Only then does its restore need the operator's word.

use std::fs::File;
use std::path::Path;

use anyhow::{Result, ensure};
use lg_client::Client;
use lg_types::directory;

use crate::tokens::Moment;

/// No table's directory has a hyphen.
const MARK: &str = "restored-elsewhere";

pub fn note(backup: &Path) {
    if let Err(cause) = File::create(backup.join(MARK)).and_then(|_| directory::sync(backup)) {
        eprintln!("Give later restores --highest-token, as they will not know of this one: {cause}");
    }
}

pub async fn rule_out(client: &mut Client, backup: &Path, taken: Moment, is_in_place: bool) -> Result<()> {
    ensure!(is_in_place, "the backup is not known to be of this cluster");
    ensure!(!backup.join(MARK).try_exists()?, "the backup has been restored into another cluster");
    taken.check_is_unbroken_since(client).await
}
