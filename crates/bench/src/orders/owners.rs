//! Sends each order's statements to the node that owns it.

use anyhow::Result;
use lg_client::{Client, Url};

/// The first order of each tablet, in order, with its owner's position among the URLs.
#[derive(Default)]
pub struct Owners(Vec<(i64, usize)>);

impl Owners {
    pub async fn read(client: &mut Client, urls: &[Url]) -> Result<Owners> {
        let sql = "SELECT start_key, sql_addr FROM leasegrid.tablets WHERE table_name = 'shop_orders'";
        let route = |tablet: &lg_client::Row| {
            let owner = urls.iter().position(|url| Some(&*url.to_string()) == tablet.text(1))?;
            Some((tablet.text(0).map_or(Ok(i64::MIN), str::parse).ok()?, owner))
        };
        let mut routes: Vec<_> = client.run(sql).await?.rows.iter().filter_map(route).collect();
        routes.sort_unstable();
        Ok(Owners(routes))
    }

    /// Any node can serve it, so this need not be right.
    pub fn of(&self, order: u64) -> usize {
        let before = self.0.partition_point(|&(first, _)| first <= order as i64);
        self.0[..before].last().map_or(0, |&(_, owner)| owner)
    }
}
