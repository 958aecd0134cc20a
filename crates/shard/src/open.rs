//! Which logs a store vouches for. Renewals wait for that, so it has a lock of its own: the shelf's is held for as
//! long as it takes to go through a tablet's fences.

use std::sync::Arc;

use lg_types::{Epoch, HashMap, TabletId};
use parking_lot::Mutex;

use crate::protocol::LogId;

/// Each tablet's log that is not sealed, if it has one. The shelf keeps it true before it answers anyone.
#[derive(Clone, Default)]
pub(crate) struct OpenLogs(Arc<Mutex<HashMap<TabletId, Epoch>>>);

impl OpenLogs {
    pub fn has(&self, log: LogId) -> bool {
        self.0.lock().get(&log.tablet) == Some(&log.epoch)
    }

    pub fn set(&self, tablet: TabletId, open: Option<Epoch>) {
        match open {
            Some(epoch) => self.0.lock().insert(tablet, epoch),
            None => self.0.lock().remove(&tablet),
        };
    }
}
