//! Reads a row that nodes keep copies of, so that its writer can find those that trust theirs.

use lg_tablet::protocol::{BarWatchers, Watch, Watched, Watchers};
use lg_types::{Key, Result};

use crate::route::Route;
use crate::{Gateway, Session, Table};

impl Gateway {
    pub async fn watch(&self, table: Table, key: Key) -> Result<Watched> {
        let watch = |_: &_| Watch { key: key.clone(), node: self.host.node };
        Ok(self.ask(Route::reading(table), &key, watch).await?.1)
    }
}

impl Session {
    /// The transaction has an exclusive lease on `key`. If it commits, nobody has begun to trust that row since this call.
    pub async fn bar_watchers(&mut self, table: Table, key: Key) -> Result<Watchers> {
        let txn = self.txn.holder(&self.gateway).id;
        let bar = |_: &_| BarWatchers { txn, key: key.clone() };
        Ok(self.gateway.ask(Route::reading(table), &key, bar).await?.1)
    }
}
