//! What only `leasegrid backup` and `restore` call.

use lg_txn::Locking;
use lg_types::{Mode, Result, Span, error};
use lg_value::Value;

use crate::session::Session;
use crate::store;

impl Session {
    fn check_may_back_up(&self) -> Result<()> {
        match self.catalog().is_superuser(&self.role) {
            true => Ok(()),
            false => Err(error!(INSUFFICIENT_PRIVILEGE, "only a superuser may back up or restore a cluster")),
        }
    }

    pub(super) fn cluster_id(&self) -> Result<Value> {
        self.check_may_back_up()?;
        let id = self.node.control.map().cluster;
        Ok(id.ok_or_else(|| error!(CANNOT_CONNECT_NOW, "the cluster has no id yet"))?.to_string().into())
    }

    /// Ids up to now may be another cluster's, whose records of commits are not here.
    pub(super) async fn forget_aborts(&mut self) -> Result<()> {
        self.check_may_back_up()?;
        self.check_writable("leasegrid_forget_aborts()")?;
        self.node.store.initialize().await?;
        let mut apart = self.node.gateway.session(&self.role);
        let spans = vec![Span::Key(store::restore_row(0).0)];
        apart.lock(store::TABLE, spans, Locking::without_rows(Mode::Exclusive)).await?;
        let (key, row) = store::restore_row(self.node.host.clock.now().0 as i64);
        apart.write(store::TABLE.id, key, Some(row))?;
        apart.commit().await
    }
}
