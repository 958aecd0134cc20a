//! What an owner holds for other nodes' clients: writes that wait their turn, and answers that have yet to be sent.
//!
//! Each gateway keeps to its own budget, but all of them may turn to one owner at once. So these count against the
//! owner's budget too, as if they were one client's.

use std::sync::LazyLock;

use lg_memory::{Charge, Work};
use lg_mux::Responder;
use lg_types::{Error, Result, error};
use serde::Serialize;

use crate::protocol::{Refusal, Response};

/// A write or an answer up to this long goes on however many are waiting.
const SMALL_BYTES: usize = 64 << 10;

/// A write is in its request, its record and that record's shards at once.
const COPIES: usize = 3;

static GUESTS: LazyLock<Work> = LazyLock::new(|| lg_memory::uncharged(Work::default));

fn full() -> Error {
    error!(OUT_OF_MEMORY, "out of memory: a tablet's owner holds too many large writes and answers")
}

/// For writes of this size, until they are answered.
pub fn make_room(bytes: usize) -> Result<Option<Charge>> {
    let held = COPIES * bytes;
    let charge = || if lg_memory::has_room(held) { Ok(Charge::new(held)) } else { Err(full()) };
    (bytes > SMALL_BYTES).then(|| GUESTS.run(charge)).transpose()
}

/// What `is_saved` has happened, and must be told.
pub fn reply<T: Serialize>(responder: Responder<Response<T>>, mut response: Response<T>, is_saved: bool) {
    GUESTS.run(|| {
        let is_large =
            || postcard::experimental::serialized_size(&response).is_ok_and(|bytes| bytes > SMALL_BYTES);
        if !is_saved && !lg_memory::has_room(0) && is_large() {
            response.result = Err(Refusal::Failed(full()));
        }
        responder.reply(&response);
    });
}
