//! Keeps a table's tablets expecting a load, so that stores keep its segments.

use std::sync::Arc;

use lg_mux::Lane;
use lg_rows::Load;
use lg_tablet::protocol::{Expect, LOAD_TERM, StopExpecting};
use lg_types::{KeyRange, Result, Timestamp};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::holder::Holder;
use crate::{Gateway, Session, Table};

const RENEWALS_A_TERM: u32 = 12;

pub(crate) struct Notice {
    pub load: Arc<Load>,
    /// Every tablet had it by then, and nothing was written before.
    pub given_at: Timestamp,
    /// When its transaction was granted the [anchor](super::Rivalry::anchor).
    pub anchored_at: Option<Timestamp>,
    _ends_when_dropped: oneshot::Sender<()>,
    /// See [`Session::await_loads`].
    _marker: Option<Holder>,
}

impl Notice {
    pub async fn give(
        gateway: &Arc<Gateway>,
        load: Arc<Load>,
        marker: Session,
        anchored_at: Option<Timestamp>,
    ) -> Result<Notice> {
        let (_ends_when_dropped, ended) = oneshot::channel();
        gateway.runtime.spawn(renew(gateway.clone(), load.clone(), ended));
        gateway.ask_each(Table::system(load.table), &KeyRange::default(), |_| Expect(load.id)).await?;
        Ok(Notice {
            load,
            given_at: gateway.host.clock.now(),
            anchored_at,
            _ends_when_dropped,
            _marker: marker.txn.holder,
        })
    }
}

async fn renew(gateway: Arc<Gateway>, load: Arc<Load>, mut ended: oneshot::Receiver<()>) {
    let all = KeyRange::default();
    while timeout(LOAD_TERM / RENEWALS_A_TERM, &mut ended).await.is_err() {
        gateway.tell(load.table, &all, Lane::Lease, &Expect(load.id));
    }
    // Should this fail, the term runs out, and stores find the segments in their next sweep.
    let _ = gateway.ask_each(Table::system(load.table), &all, |_| StopExpecting(load.id)).await;
    load.release();
}
