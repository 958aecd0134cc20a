//! Carries an update of the map on the lease lane, a page at a time.
//!
//! On the commit lane it would wait for every large message ahead of it, while renewals went to a dead owner. One page
//! in flight holds up no renewal.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use lg_mux::{Lane, Net};
use lg_types::NodeId;
use lg_types::release::Version;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::history::Mark;
use crate::packed::Packed;
use crate::protocol::{Update, calls};

const PAGE_BYTES: usize = 32 << 10;

calls! {
    0x270 FetchPage => Option<Page>,
}

/// The answer is `None` if the peer no longer has the update that the earlier pages were of.
#[derive(Serialize, Deserialize)]
pub struct FetchPage {
    pub have: Mark,
    /// The same for all pages of one update.
    id: u64,
    pub offset: usize,
}

impl FetchPage {
    pub const SINCE: Version = 7;
}

/// Part of an encoded map, or else of a packed list of deltas.
#[derive(Serialize, Deserialize)]
pub struct Page {
    is_map: bool,
    bytes: Bytes,
    is_last: bool,
}

/// The update that each peer is in the middle of, with its id, as one long page.
#[derive(Default)]
pub struct Pages(Mutex<BTreeMap<NodeId, (u64, Page)>>);

impl Pages {
    pub fn begin(&self, peer: NodeId, request: &FetchPage, update: Update) {
        let (is_map, bytes) = match update {
            Update::Whole(map) => (true, map),
            Update::Deltas(deltas) => (false, crate::delta::encode(&Packed::new(&deltas))),
        };
        self.0.lock().insert(peer, (request.id, Page { is_map, bytes, is_last: true }));
    }

    pub fn page(&self, peer: NodeId, &FetchPage { id, offset, .. }: &FetchPage) -> Option<Page> {
        let mut all = self.0.lock();
        let (_, whole) = all.get(&peer).filter(|(own, whole)| *own == id && offset <= whole.bytes.len())?;
        let end = whole.bytes.len().min(offset + PAGE_BYTES);
        let page = Page {
            is_map: whole.is_map,
            bytes: whole.bytes.slice(offset..end),
            is_last: end == whole.bytes.len(),
        };
        if page.is_last {
            all.remove(&peer);
        }
        Some(page)
    }
}

/// Waits so long for each page.
pub async fn fetch(net: &Net, peer: NodeId, have: Mark, id: u64, patience: Duration) -> Option<Update> {
    let mut all = Vec::new();
    loop {
        let page = net.call(peer, Lane::Lease, &FetchPage { have, id, offset: all.len() });
        let Page { is_map, bytes, is_last } = timeout(patience, page).await.ok()?.ok()??;
        all.extend_from_slice(&bytes);
        if is_last && is_map {
            return Some(Update::Whole(all.into()));
        } else if is_last {
            return postcard::from_bytes::<Packed<_>>(&all).ok()?.unpack().map(Update::Deltas);
        }
    }
}
