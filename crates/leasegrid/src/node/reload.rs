//! SIGHUP has a node read its secrets again. It takes all of them or none.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;

use arc_swap::ArcSwap;
use lg_mux::Names;
use lg_node::Node;
use tokio::signal::unix::Signal;

use crate::secrets::{Checked, Secrets};

pub async fn on_each(
    mut hang_ups: Signal,
    dir: PathBuf,
    peer_addr: &str,
    names: &Arc<Names>,
    node: &Node,
    sql: &lg_sql::Server,
    in_use: &ArcSwap<Checked>,
) -> Infallible {
    loop {
        hang_ups.recv().await;
        let (from, id) = (dir.clone(), node.host.node);
        let load = async {
            let new = node.host.blocking(move || Secrets::load(&from)?.check_for(id)).await?;
            new.check_usable_at(peer_addr, names).await.map(|()| new)
        };
        match load.await {
            Ok(new) => {
                node.net.set_credentials(new.credentials.clone());
                sql.set_access(lg_sql::Access::new(new.sql.clone(), new.text.password.clone()));
                in_use.store(new.into());
                tracing::info!("reloaded the secrets from {}", dir.display());
            }
            Err(error) => tracing::error!("the old secrets stay in force: {error:#}"),
        }
    }
}
