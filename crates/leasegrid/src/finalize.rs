//! `finalize`, which must change no role's powers unseen, and leave no index that disagrees with its table.

use anyhow::{Result, bail};
use lg_backup::zoned::Zoned;
use lg_backup::{Source, old_views};
use lg_client::Client;
use lg_types::release::Version;
use lg_types::{list, say};

use crate::admin::{CALL_TIMEOUT, Contact};
use crate::http::Site;
use crate::local::ClusterDir;

/// It brought `SET ROLE`, and the present rules of time zones.
const LAST_NEW_MEANINGS: Version = 6;

pub fn finalize(at: &ClusterDir) -> Result<()> {
    let contact = Contact::find(&at.dir, None)?;
    let version = contact.insist("POST", "/api/finalize", CALL_TIMEOUT)?;
    say(format!("Version {version} is active. Releases that do not speak it can no longer join."))?;
    // 0.6.0 changed the rules, and built none again.
    let zoned: Zoned = serde_json::from_str(&contact.insist("GET", "/api/zoned-indexes", CALL_TIMEOUT)?)?;
    if zoned.is_empty() {
        return Ok(());
    }
    let url = contact.sql_url()?;
    crate::block_on(async { lg_backup::zoned::rebuild(&mut Source::find(&url).await?, &zoned).await })
}

pub async fn zoned(site: &Site) -> Result<Zoned> {
    Ok(lg_sql::zoned_indexes(&*site.inventory.store.refresh().await?, |_| true))
}

/// What a node does first. It fails with all that an operator must see to.
pub async fn prepare(site: &Site) -> Result<()> {
    let (client, version) = (&mut site.connect().await?, site.node.host.finalized_version());
    if version < LAST_NEW_MEANINGS {
        check(site, client).await?;
    }
    old_views::respell(client, &Default::default(), version < old_views::SINCE).await
}

async fn check(site: &Site, client: &mut Client) -> Result<()> {
    let members = lg_backup::members_with_powers(client).await?;
    let members =
        members.iter().map(|own| format!("{own}: revoke that, and grant it again afterwards if it is meant"));
    let indexes = zoned(site).await?.into_iter().map(|(table, indexes)| {
        format!(
            "the time zones' rules change under {} of {table}: drop that, and create it again afterwards",
            list(&indexes)
        )
    });
    match members.chain(indexes).reduce(|all, next| format!("{all}\n{next}")) {
        Some(obstacles) => bail!("nothing was finalized:\n{obstacles}"),
        None => Ok(()),
    }
}
