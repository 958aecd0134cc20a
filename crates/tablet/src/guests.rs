//! What an owner holds for other nodes' clients: leases, writes that are arriving or wait their turn, and answers that have yet to be sent.
//!
//! Each gateway keeps to its own budget, but all of them may turn to one owner at once. So these count against the
//! owner's budget too, as if the leases were one client's, and the rest another's.

use std::sync::LazyLock;

use lg_memory::{Charge, Work};
use lg_mux::{Responder, Room};
use lg_types::{Error, error};
use serde::Serialize;

use crate::protocol::{Refusal, Response};

/// A write or an answer up to this long goes on however many are waiting.
const SMALL_BYTES: usize = 64 << 10;

/// A write is in its request, its record and that record's shards at once.
const COPIES: usize = 3;

static GUESTS: LazyLock<Work> = LazyLock::new(|| lg_memory::uncharged(Work::default));
static LEASES: LazyLock<Work> = LazyLock::new(|| lg_memory::uncharged(Work::default));

pub fn full() -> Error {
    error!(OUT_OF_MEMORY, "out of memory: a tablet's owner holds too many large writes and answers")
}

/// For a write of this size, from its first byte until it is answered.
pub fn make_room(bytes: usize) -> Option<Room> {
    let held = COPIES * bytes;
    let charge = || lg_memory::has_room(held).then(|| Box::new(Charge::new(held)) as Room);
    if bytes > SMALL_BYTES { GUESTS.run(charge) } else { Some(Box::new(())) }
}

/// What one tablet's leases are charged. Those that it inherits count like any, but are never refused.
#[derive(Default)]
pub struct LeaseRoom {
    bytes: usize,
    _charge: Option<Charge>,
}

impl LeaseRoom {
    /// In steps, so that a tablet with few leases touches no shared counter.
    pub fn fit(&mut self, bytes: usize) {
        if bytes.abs_diff(self.bytes) > SMALL_BYTES / 4 {
            *self = LeaseRoom { bytes, _charge: Some(LEASES.run(|| Charge::new(bytes))) };
        }
    }
}

/// Whether this node can take on this much for a batch of leases, or for a large transaction.
pub fn has_room_for_many_leases(bytes: usize) -> bool {
    LEASES.run(|| lg_memory::has_room(bytes))
}

/// Single leases go on for longer, so that whoever has taken a great many does not stop the rest.
pub fn has_room_for_few_leases() -> bool {
    LEASES.run(lg_memory::held) < lg_memory::usage().budget / 8 * 7
}

pub fn too_many_leases() -> Error {
    error!(OUT_OF_MEMORY, "out of memory: a tablet's owner holds too many leases")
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
