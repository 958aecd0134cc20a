//! One exchange's stream to one node, and the queue before it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use lg_mux::{Lane, Sender};
use lg_types::Result;
use tokio::sync::mpsc;

use super::Channel;
use super::frame::{self, Kind};
use super::room::Taken;
use super::symbols::{Remembered, Tables};
use crate::site::{Site, lost};

/// Rows for one node, as they will be sent.
#[derive(Clone, Default)]
pub struct Message<B = Bytes> {
    pub bytes: B,
    pub rows: u64,
    pub tables: Tables,
}

enum Queued {
    Rows(Message, Taken),
    End,
}

/// If its stream breaks, its site fails.
pub struct Link(mpsc::UnboundedSender<Queued>);

impl Link {
    pub fn open(site: &Arc<Site>, channel: Channel) -> Link {
        let to = site.roster.nodes[channel.site.index];
        let (stream, mut receipt) = site.engine.net.open(to, Lane::Exchange, &channel);
        // A few rows are sent without waiting, and a node that never hears of the stream cannot miss them.
        site.spawn(async move { receipt.recv().await.map(drop).map_err(|cause| lost(to, cause)) });
        let (link, queue) = mpsc::unbounded_channel();
        site.spawn(forward(site.clone(), channel, queue, stream));
        Link(link)
    }

    pub fn send(&self, message: Message, room: Taken) {
        let _ = self.0.send(Queued::Rows(message, room));
    }

    pub fn end(&self) {
        let _ = self.0.send(Queued::End);
    }
}

/// It keeps the stream after the end, since dropping that would discard what has yet to leave.
async fn forward(
    site: Arc<Site>,
    channel: Channel,
    mut queue: mpsc::UnboundedReceiver<Queued>,
    mut stream: Sender,
) -> Result<()> {
    // The tables are those that the receiver will decode the next rows by.
    let (mut rows, mut tables, mut remembered) = (0, Tables::new(), Remembered::default());
    while let Some(queued) = queue.recv().await {
        let mut notice = Vec::new();
        let (body, _room) = match queued {
            Queued::Rows(message, room) => {
                if !tables.starts_with(&message.tables) {
                    tables = message.tables;
                    frame::append(&mut notice, Kind::Symbols, 0, 0, |body| {
                        remembered.describe(&tables, body)
                    });
                }
                rows += message.rows;
                (message.bytes, Some(room))
            }
            Queued::End => {
                frame::append(&mut notice, Kind::End, 0, rows, |_| ());
                (Bytes::new(), None)
            }
        };
        for bytes in [notice.into(), body].into_iter().filter(|bytes| !bytes.is_empty()) {
            site.counters[channel.exchange].wire_bytes.fetch_add(bytes.len() as u64, Relaxed);
            stream.send(bytes).await.map_err(|cause| lost(site.roster.nodes[channel.site.index], cause))?;
        }
    }
    Ok(())
}
