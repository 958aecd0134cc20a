//! How long bytes queue on this machine's own link, and how many packets that carries.
//!
//! A queue on that link delays every path. One at a peer, or on the way to another zone, delays only some.

use std::time::Duration;

use lg_types::NodeId;
use parking_lot::Mutex;

use crate::delay::Delays;

/// With fewer paths, a queue may as well be at their far ends. More add nothing.
const FEWEST_PEERS: usize = 3;
const MOST_PEERS: usize = 16;

/// The packets that this machine has ever received and sent.
pub(crate) type PacketCounter = Box<dyn Fn() -> [u64; 2] + Send + Sync>;

/// Inbound, then outbound.
pub struct LinkReading {
    /// The queue that stood on all paths since the last reading. One may lack it, since a new connection takes a queue
    /// for part of its path. Yet no queue is longer than a whole round trip, as to the one other node of a small zone.
    pub queues: [Duration; 2],
    /// A running count, with those of clients and other programs.
    pub packets: [u64; 2],
}

pub(crate) struct Gauge {
    /// Each path's shortest queues, and then its shortest round trip with them, in microseconds.
    shortest: Mutex<Vec<(NodeId, [u64; 3])>>,
    count_packets: PacketCounter,
}

impl Gauge {
    pub fn new(count_packets: PacketCounter) -> Gauge {
        Gauge { shortest: Mutex::default(), count_packets }
    }

    pub fn note(&self, peer: NodeId, delays: &Delays) {
        let trip = delays.round_trip().saturating_add(delays.inbound).saturating_add(delays.outbound);
        let (mut shortest, times) = (self.shortest.lock(), [delays.inbound, delays.outbound, trip]);
        if let Some((_, least)) = shortest.iter_mut().find(|(own, _)| *own == peer) {
            *least = std::array::from_fn(|index| least[index].min(times[index]));
        } else if shortest.len() < MOST_PEERS {
            shortest.push((peer, times));
        }
    }

    pub fn take(&self) -> Option<LinkReading> {
        let mut paths =
            std::mem::take(&mut *Some(self.shortest.lock()).filter(|own| own.len() >= FEWEST_PEERS)?);
        let quickest_trip = paths.iter().map(|(_, [.., trip])| *trip).min()?;
        let queues = [0, 1].map(|way| {
            paths.sort_unstable_by_key(|(_, queues)| queues[way]);
            Duration::from_micros(paths[usize::from(paths.len() > FEWEST_PEERS)].1[way].min(quickest_trip))
        });
        Some(LinkReading { queues, packets: (self.count_packets)() })
    }
}

impl Default for Gauge {
    fn default() -> Gauge {
        Gauge::new(Box::new(|| [0; 2]))
    }
}

/// The kernel's counts for TCP, since only those include acknowledgements and show which writes shared a packet.
pub(crate) fn tcp_packets() -> [u64; 2] {
    let table = std::fs::read_to_string("/proc/net/snmp").unwrap_or_default();
    ["InSegs", "OutSegs"].map(|name| {
        let mut rows = table.lines().filter(|row| row.starts_with("Tcp:")).map(str::split_whitespace);
        let mut count = || rows.next()?.zip(rows.next()?).find(|(own, _)| *own == name)?.1.parse().ok();
        count().unwrap_or(0)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_counts_a_connections_packets() {
        let (listener, before) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), tcp_packets());
        std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        assert!(tcp_packets().into_iter().zip(before).all(|(after, before)| after >= before + 2));
    }
}
