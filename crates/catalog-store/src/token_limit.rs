//! A client is shown only tokens that `accept-loss`, and a restore of the cluster's archive, are sure to pass.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lg_txn::Gateway;
use lg_types::{Result, Timestamp, Token, error};
use tokio::time::{sleep, timeout};

use crate::archiving::{Archiving, DAY, TOKEN_LEAD};

const ASK_AGAIN: Duration = Duration::from_secs(1);
/// Enough for a leader to hear of a clock that has leapt.
const CEILING_PATIENCE: Duration = Duration::from_secs(10);

pub struct TokenLimit {
    gateway: Arc<Gateway>,
    /// The highest tokens that this node may show without reading the archive's row again, and the map.
    by_archive: AtomicU64,
    by_map: AtomicU64,
}

impl TokenLimit {
    pub fn start(gateway: Arc<Gateway>) -> Arc<TokenLimit> {
        let limit = Arc::new(TokenLimit { gateway, by_archive: 0.into(), by_map: 0.into() });
        let own = limit.clone();
        // So that the first acquire need not wait for the catalog.
        tokio::spawn(async move {
            while own.read_archiving().await.is_err() {
                sleep(ASK_AGAIN).await;
            }
        });
        limit
    }

    pub async fn check(&self, tokens: &[Token]) -> Result<()> {
        let highest = tokens.iter().max().map_or(0, |token| token.0);
        if highest > self.by_map.load(Relaxed) {
            Box::pin(self.await_ceiling(Timestamp(highest))).await?;
        }
        let is_within = || highest <= self.by_archive.load(Relaxed);
        if is_within() || Box::pin(self.read_archiving()).await.map(|()| is_within())? {
            return Ok(());
        }
        Err(error!(LIMIT_EXCEEDED, "the archive is so far behind that a restore could not pass new tokens")
            .with_detail("Run `leasegrid archive follow`, or `leasegrid archive stop`."))
    }

    async fn await_ceiling(&self, token: Timestamp) -> Result<()> {
        // The first ceiling comes with `finalize`, and is far above every token until then.
        let ceiling = || self.gateway.host.timeline().ceiling.unwrap_or(token.plus(ASK_AGAIN));
        let raised = async {
            while ceiling() < token {
                sleep(ASK_AGAIN / 20).await;
            }
        };
        if timeout(CEILING_PATIENCE, raised).await.is_err() {
            return Err(error!(SYSTEM_ERROR, "no leader has saved a ceiling above new tokens")
                .with_detail("Start the voters that are down: `leasegrid status` names them."));
        }
        self.by_map.fetch_max(ceiling().0, Relaxed);
        Ok(())
    }

    async fn read_archiving(&self) -> Result<()> {
        // An archive that begins later does not begin as early as this.
        let yesterday = self.gateway.host.clock.now().minus(DAY);
        let archived = Archiving::read(&self.gateway).await?.map_or(yesterday, |own| own.archived);
        self.by_archive.fetch_max(archived.plus(TOKEN_LEAD).0, Relaxed);
        Ok(())
    }
}
