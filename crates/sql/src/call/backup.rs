//! What only `leasegrid backup` and `restore` call.

use lg_txn::{Locking, Wait};
use lg_types::{Key, Mode, Result, Span, error};
use lg_value::{Row, Value, key};

use crate::session::Session;
use crate::store;

/// It sorts after the commits, so no sweep takes it.
fn first_backup_row(note: &str) -> (Key, Row) {
    let section = Value::Int(store::Section::Commits as i64);
    let values = [section, "since restored".into(), Value::Bytes(note.into()), Value::Null];
    (key::encode(&values[..store::DEFINITION]), Row::encode(&values))
}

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

    /// What the first backup since the last restore noted, which is `note` if there was none. A restore gives no note.
    pub(super) async fn first_backup(&mut self, note: Option<&str>) -> Result<Value> {
        self.check_may_back_up()?;
        self.check_writable("leasegrid_first_backup()")?;
        self.node.store.initialize().await?;
        let (key, row) = first_backup_row(note.unwrap_or_default());
        let mut apart = self.node.gateway.session(&self.role);
        let locking = Locking::new(Mode::Exclusive, Wait::Forever);
        let found = apart.lock(store::TABLE, vec![Span::Key(key.clone())], locking).await?.rows;
        if let (Some((_, row)), Some(_)) = (found.first(), note)
            && let Some(Value::Bytes(first)) = row.get(store::DEFINITION)?
        {
            return Ok(lg_value::utf8(&first)?.into());
        }
        apart.write(store::TABLE.id, key, note.map(|_| row))?;
        apart.commit().await.map(|()| note.into())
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
