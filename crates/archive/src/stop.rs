//! The mark which tells a restore that a chain's bound on tokens has ended.

use lg_types::{Result, Timestamp};

use crate::{Archive, LABEL, Label, Location, Round, Rounds, unseal};

impl Round {
    /// The file that marks its chain as stopped.
    pub fn stop_path(&self) -> String {
        format!("stopped/{:016x}", self.began.0)
    }
}

impl Rounds<'_> {
    /// Marks the last chain, unless it began after the stop `at`.
    pub async fn note_stop(&self, at: Timestamp) -> Result<()> {
        if let Some(last) = self.last_if_sound().await?.filter(|last| last.began < at) {
            self.archive.write(last.stop_path(), Default::default()).await?;
        }
        Ok(())
    }
}

/// Tells the archive `id` of a stop that it has missed. Returns `false` if `location` does not lead to that archive.
pub async fn note_missed_stop(location: &Location, id: &str, at: Timestamp) -> Result<bool> {
    let mut archive = Archive::open(location).await?;
    let label = archive.get(LABEL).await?.map(|bytes| unseal::<Label>(LABEL, &bytes)).transpose()?;
    if label.is_none_or(|label| label.id != id) {
        return Ok(false);
    }
    archive.landmark = Some(LABEL.into());
    Rounds::list(&archive, id).await?.note_stop(at).await.map(|()| true)
}
