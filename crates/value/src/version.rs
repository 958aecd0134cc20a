//! The cluster's active version, for the meanings that change with it.

use std::sync::{Arc, OnceLock};

use lg_types::Host;
use lg_types::release::Version;

static NODE: OnceLock<Arc<Host>> = OnceLock::new();

/// Has this process go by the node's active version. Other processes have all that their release has.
pub fn follow_version_of(host: Arc<Host>) {
    NODE.get_or_init(|| host);
}

pub fn is_active(version: Version) -> bool {
    NODE.get().is_none_or(|host| host.active_version() >= version)
}
