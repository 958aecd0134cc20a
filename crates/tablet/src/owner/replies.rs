//! Answers count against the node's memory for clients until they have been sent. Each gateway keeps to its own budget,
//! but all of them may ask one owner for large rows at once.

use std::sync::LazyLock;

use lg_memory::Work;
use lg_mux::Responder;
use lg_types::error;
use serde::Serialize;

use crate::protocol::{Refusal, Response};

/// An answer up to this long is sent however many are waiting.
const SMALL_BYTES: usize = 64 << 10;

static UNSENT: LazyLock<Work> = LazyLock::new(|| lg_memory::uncharged(Work::default));

/// What `is_saved` has happened, and must be told.
pub fn send<T: Serialize>(responder: Responder<Response<T>>, mut response: Response<T>, is_saved: bool) {
    UNSENT.run(|| {
        let is_large =
            || postcard::experimental::serialized_size(&response).is_ok_and(|bytes| bytes > SMALL_BYTES);
        if !is_saved && !lg_memory::has_room(0) && is_large() {
            let full =
                error!(OUT_OF_MEMORY, "out of memory: a tablet's owner has too many large answers to send");
            response.result = Err(Refusal::Failed(full));
        }
        responder.reply(&response);
    });
}
