//! The cluster's finalized version, for the meanings that change with it.

use std::sync::{Arc, OnceLock};

use lg_types::release::{NEWEST, Version, names};
use lg_types::{Error, Host, Result};

static NODE: OnceLock<Arc<Host>> = OnceLock::new();

/// Has this process go by the node's finalized version. Other processes have all that their release has.
pub fn follow_version_of(host: Arc<Host>) {
    NODE.get_or_init(|| host);
}

pub fn is_active(version: Version) -> bool {
    NODE.get().is_none_or(|host| host.finalized_version() >= version)
}

/// Fails during an upgrade, unless the last release has this setting, function or system table too.
pub fn check_released(kind: &str, name: &str) -> Result<()> {
    if is_active(NEWEST) || names::is_released(kind, name) {
        return Ok(());
    }
    let name = name.split_once(": ").map_or(name, |(table, _)| table);
    Err(Error::unsupported(format_args!("the {kind} {name}, during an upgrade,"))
        .with_detail("leasegrid finalize turns it on."))
}
