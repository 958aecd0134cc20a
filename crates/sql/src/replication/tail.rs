//! Some clients, such as Debezium without heartbeats, confirm a transaction only once the next has come, and no quiet time.
//!
//! Such a slot would keep that transaction's tables from leaving, and be lost once their changes expire. So it saves the
//! transaction's messages as its [`Tail`], and reads on from a later time.

use std::convert::Infallible;
use std::time::Duration;

use lg_txn::Wait;
use lg_types::{Result, Timestamp};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Progress, Request, Stream};
use crate::server::Node;
use crate::store::{Slot, Tail};

/// For how long a stream must have stood still, and how often its tail is then moved on.
const QUIET: Duration = Duration::from_secs(2);
const MAX_BYTES: usize = 4 << 20;
/// The tail is written whole each time, so a long one is moved on less often.
const BYTES_A_SECOND: usize = 4 << 10;

/// A client that asks for something else must get that from its own position on, unless a table may have left since.
pub async fn drop_unfit_tail(node: &Node, request: &Request, slot: &Slot) -> Result<()> {
    let Some(tail) = slot.tail(&node.gateway).await?.filter(|own| own.options != request.options()) else {
        return Ok(());
    };
    let mut txn = node.gateway.session(crate::ADMIN);
    let catalog = node.store.lock_version(&mut txn, Wait::Forever).await?;
    if tail.held.is_none() || catalog.version == slot.shapes.version {
        Tail::save(&node.gateway, &slot.name, None).await?;
    }
    txn.commit().await
}

pub async fn keep_tail(node: &Node, request: &Request, progress: &Mutex<Progress>) -> Infallible {
    // By when the stream had last moved: how many more turns to pass.
    let mut resting = None;
    loop {
        sleep(QUIET).await;
        let (name, sent, moved) = {
            let progress = progress.lock();
            (progress.slot.name.clone(), progress.sent, progress.moved)
        };
        if let Some((_, turns @ 1..)) = resting.as_mut().filter(|(then, _)| *then == moved) {
            *turns -= 1;
        } else if moved.elapsed() >= QUIET && node.host.active_version() >= Tail::SINCE {
            // Without a tail the slot is only older, and its own stream meets any lasting error.
            if let Ok(bytes) = save_tail(node, request, &name, sent).await {
                resting = Some((moved, bytes / BYTES_A_SECOND / QUIET.as_secs() as usize));
            }
        }
    }
}

/// Its client has been `sent` all before that time. Returns the bytes of the tail, or [`MAX_BYTES`] if there can be none.
async fn save_tail(node: &Node, request: &Request, name: &str, sent: Timestamp) -> Result<usize> {
    let slot = Slot::named(&node.gateway, name).await?;
    let (from, (slot, mut held)) = (slot.confirmed, slot.past_tail(&node.gateway).await?);
    // A stream of its own describes each table again.
    let (stream, mut pieces) = Stream::open(request.clone(), &slot, Timestamp::MIN, Vec::new());
    let (created, mut read, mut bytes) = (slot.created, Progress::new(slot), Vec::new());
    let reading = async {
        while let Some(piece) = pieces.recv().await {
            bytes.extend(piece.bytes);
            match piece.commits[..] {
                _ if bytes.len() > MAX_BYTES => break,
                [] => {}
                [end] if held.is_none() && end <= sent => held = Some((end, std::mem::take(&mut bytes))),
                _ => break,
            }
            read.note_sent(piece.reached, piece.shapes);
            if piece.reached >= sent {
                return true;
            }
        }
        false
    };
    let is_short = tokio::select! {
        is_short = reading => is_short,
        Err(error) = stream.run() => return Err(error),
    };
    if !is_short {
        return Ok(MAX_BYTES);
    }
    read.confirm(read.sent);
    let (Slot { confirmed: until, shapes, .. }, length) =
        (read.slot, held.as_ref().map_or(0, |own| own.1.len()));
    Tail::save(
        &node.gateway,
        name,
        Some(Tail { created, options: request.options(), from, until, shapes, held }),
    )
    .await
    .map(|()| length)
}
