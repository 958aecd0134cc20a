//! Serves [`VouchAll`]: each tablet checks its own part, and the answer leaves once the last has.

use std::sync::Arc;

use lg_mux::Responder;
use parking_lot::Mutex;

use super::Node;
use crate::protocol::VouchAll;

/// Answers when it is dropped, which is once every job has ended.
struct Tally {
    vouched: Vec<bool>,
    responder: Option<Responder<Vec<bool>>>,
}

impl Drop for Tally {
    fn drop(&mut self) {
        self.responder.take().into_iter().for_each(|responder| responder.reply(&self.vouched));
    }
}

impl Node {
    pub(super) fn serve_vouch_all(self: &Arc<Self>) {
        let node = Arc::downgrade(self);
        self.net.serve(move |_, VouchAll(requests), responder| {
            let Some(node) = node.upgrade() else { return };
            let tally = Tally { vouched: vec![false; requests.len()], responder: Some(responder) };
            let tally = Arc::new(Mutex::new(tally));
            for (place, request) in requests.into_iter().enumerate() {
                if node.host.clock.hear(request.clock).is_ok() {
                    let tally = tally.clone();
                    node.submit(request, move |answer| tally.lock().vouched[place] = answer.is_ok());
                }
            }
        });
    }
}
