//! Which node owns each row of a table with integer keys, for clients that go straight there.

use std::time::Duration;

use anyhow::Result;
use lg_client::{Client, Url};
use tokio::sync::watch;

const REREAD_AFTER: Duration = Duration::from_millis(500);

/// The first key of each tablet, in order, with its owner's position among the URLs.
#[derive(Default)]
pub struct Owners(Vec<(i64, usize)>);

impl Owners {
    /// Keeps `owners` current, until the connection fails.
    pub async fn follow(table: &str, urls: &[Url], owners: &watch::Sender<Owners>) -> Result<()> {
        let mut client = Client::connect(&urls[fastrand::usize(..urls.len())]).await?;
        let sql = format!("SELECT start_key, sql_addr FROM leasegrid.tablets WHERE table_name = '{table}'");
        let addresses = Vec::from_iter(urls.iter().map(Url::to_string));
        let route = |tablet: &lg_client::Row| {
            let owner = addresses.iter().position(|address| Some(&**address) == tablet.text(1))?;
            Some((tablet.text(0).map_or(Ok(i64::MIN), str::parse).ok()?, owner))
        };
        loop {
            let mut routes: Vec<_> = client.run(&sql).await?.rows.iter().filter_map(route).collect();
            routes.sort_unstable();
            owners.send_replace(Owners(routes));
            tokio::time::sleep(REREAD_AFTER).await;
        }
    }

    /// Any node can serve it, so this need not be right.
    pub fn of(&self, key: u64) -> usize {
        let before = self.0.partition_point(|&(first, _)| first <= key as i64);
        self.0[..before].last().map_or(0, |&(_, owner)| owner)
    }
}
