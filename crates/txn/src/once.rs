//! Request identities, and the mark below which owners may forget them.

use std::collections::VecDeque;
use std::sync::Arc;

use lg_tablet::protocol::{Once, Settled, WhatIsSettled};
use lg_types::RequestId;
use parking_lot::Mutex;

use crate::Gateway;

/// The requests that this gateway might still send again, oldest first.
#[derive(Default)]
pub(crate) struct Unsettled(Mutex<VecDeque<RequestId>>);

/// Owners remember the request's outcome for as long as this lives.
pub(crate) struct Identity {
    gateway: Arc<Gateway>,
    pub once: Once,
}

impl Gateway {
    pub(crate) fn serve_settled(self: &Arc<Self>) {
        let gateway = self.clone();
        self.net.serve::<WhatIsSettled>(move |_, _, responder| {
            let unsettled = gateway.unsettled.0.lock();
            let (below, except) = (RequestId(gateway.host.clock.now()), unsettled.clone().into());
            drop(unsettled);
            responder.reply(&Settled { below, except });
        });
    }
}

impl Identity {
    pub fn new(gateway: &Arc<Gateway>) -> Identity {
        let mut unsettled = gateway.unsettled.0.lock();
        // Drawn under the lock, so that no later mark can pass it unseen.
        let id = RequestId(gateway.host.clock.now());
        let settled_below = unsettled.front().copied().unwrap_or(id);
        unsettled.push_back(id);
        Identity { gateway: gateway.clone(), once: Once { id, settled_below } }
    }
}

impl Drop for Identity {
    fn drop(&mut self) {
        let mut unsettled = self.gateway.unsettled.0.lock();
        let position = unsettled.binary_search(&self.once.id).expect("listed until dropped");
        unsettled.remove(position);
    }
}
