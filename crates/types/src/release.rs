//! Commands act only on a cluster of their own release, since another may mean something else by the same answers.

use crate::{Result, error};

pub const OWN: &str = env!("CARGO_PKG_VERSION");

pub fn check(cluster: &str, command: &str) -> Result<()> {
    if cluster == command {
        return Ok(());
    }
    Err(error!(
        FEATURE_NOT_SUPPORTED,
        "the cluster runs Leasegrid {cluster}, and this command is of {command}: use the cluster's own program"
    ))
}
