//! The logins that have been ended. They are kept on disk, since their tickets would outlast a restart.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use arc_swap::ArcSwap;
use lg_types::Host;
use serde::{Deserialize, Serialize};

use crate::secrets::write_private;

const FILE: &str = "logouts.toml";

#[derive(Clone, Default, Serialize, Deserialize)]
struct Ended {
    /// Every ticket that runs out before this is void.
    all_before: u64,
    /// With when the last ticket of each runs out.
    logins: BTreeMap<String, u64>,
}

pub struct Logouts {
    /// Held to write the file.
    path: Arc<std::sync::Mutex<PathBuf>>,
    ended: Arc<ArcSwap<Ended>>,
}

impl Logouts {
    /// A damaged file may have named any login.
    pub fn load(dir: &Path, host: &Host) -> Logouts {
        let path = dir.join(FILE);
        let read = || anyhow::Ok(toml::from_slice(&std::fs::read(&path)?)?);
        let all = |_| Ended { all_before: super::ticket::end_of_new(host), ..Ended::default() };
        let ended = if path.exists() { read().unwrap_or_else(all) } else { Ended::default() };
        Logouts { path: Arc::new(path.into()), ended: Arc::new(ArcSwap::from_pointee(ended)) }
    }

    pub(super) fn voids(&self, login: &str, ticket_end: u64) -> bool {
        let ended = self.ended.load();
        ticket_end < ended.all_before || ended.logins.contains_key(login)
    }

    /// If this fails, the login has ended only until the node restarts.
    pub(super) async fn add(&self, login: &str, host: &Host) -> Result<()> {
        self.ended.rcu(|ended| {
            let mut ended = Ended::clone(ended);
            ended.logins.retain(|_, end| *end >= host.wall.now().as_secs());
            ended.logins.insert(login.into(), super::ticket::end_of_new(host));
            ended
        });
        let (path, ended) = (self.path.clone(), self.ended.clone());
        let save = move || {
            let path = path.lock().expect("a panic ends the process");
            write_private(&path, &toml::to_string(&**ended.load())?)
        };
        host.blocking(save).await
    }
}
