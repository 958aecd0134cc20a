//! How long bytes queue on this machine's own link, and how much that carries.
//!
//! A queue on that link delays every path. One at a peer, or on the way to another zone, delays only some.

use std::time::Duration;

use lg_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::delay::Delays;

/// With fewer paths, a queue may as well be at their far ends. More add nothing.
const FEWEST_PEERS: usize = 3;
const MOST_PEERS: usize = 16;

/// What passes one way. A link can run out of either.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub packets: u64,
    pub bytes: u64,
}

impl Traffic {
    pub fn combine(self, other: Traffic, how: impl Fn(u64, u64) -> u64) -> Traffic {
        Traffic { packets: how(self.packets, other.packets), bytes: how(self.bytes, other.bytes) }
    }
}

/// What this machine has ever received and sent.
pub(crate) type TrafficCounter = Box<dyn Fn() -> [Traffic; 2] + Send + Sync>;

/// Inbound, then outbound.
pub struct LinkReading {
    /// The queue that stood on all paths since the last reading. One may lack it, since a new connection takes a queue
    /// for part of its path. Yet no queue is longer than a whole round trip, as to the one other node of a small zone.
    pub queues: [Duration; 2],
    /// A running count, with those of clients and other programs.
    pub traffic: [Traffic; 2],
}

pub(crate) struct Gauge {
    /// Each path's shortest queues, and then its shortest round trip with them, in microseconds.
    shortest: Mutex<Vec<(NodeId, [u64; 3])>>,
    count_traffic: TrafficCounter,
}

impl Gauge {
    pub fn new(count_traffic: TrafficCounter) -> Gauge {
        Gauge { shortest: Mutex::default(), count_traffic }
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
        Some(LinkReading { queues, traffic: (self.count_traffic)() })
    }
}

impl Default for Gauge {
    fn default() -> Gauge {
        Gauge::new(Box::new(Default::default))
    }
}

pub(crate) fn machine_traffic() -> [Traffic; 2] {
    let (packets, devices) = (tcp_packets(), std::fs::read_to_string("/proc/net/dev").unwrap_or_default());
    [0, 1].map(|way| Traffic { packets: packets[way], bytes: device_bytes(&devices, way) })
}

/// Each device has eight counts for each way, of which bytes are the first.
fn device_bytes(table: &str, way: usize) -> u64 {
    let devices = table.lines().filter_map(|row| row.split_once(':')).filter(|(name, _)| name.trim() != "lo");
    devices.filter_map(|(_, counts)| counts.split_whitespace().nth(8 * way)?.parse::<u64>().ok()).sum()
}

/// The kernel's counts for TCP, since only those include acknowledgements and show which writes shared a packet.
fn tcp_packets() -> [u64; 2] {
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
    fn bytes_are_those_of_all_devices_but_loopback() {
        let table = "Inter-|   Receive\n face |bytes    packets\n    lo: 900 1 0 0 0 0 0 0 900 1 0 0 0 0 0 0\n  \
            eth0: 10 1 0 0 0 0 0 0 200 2 0 0 0 0 0 0\n  eth1:3 1 0 0 0 0 0 0 40 2 0 0 0 0 0 0\n";
        assert_eq!([0, 1].map(|way| device_bytes(table, way)), [13, 240]);
    }

    #[test]
    fn the_kernel_counts_a_connections_packets() {
        let (listener, before) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), tcp_packets());
        std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        assert!(tcp_packets().into_iter().zip(before).all(|(after, before)| after >= before + 2));
    }
}
