# Large writes hung at a node whose every link dropped large packets

- **Found by** the fix of [one such link](link_without_large_packets_gets_no_detour.md), which left it.
- **Showed.** A write of 5 kB through that node had no answer in 15 s, and `status` was healthy.
- **Cause.** The only remedy was a relay, and the way to each relay was as narrow. Linux looks for a smaller size only if the whole machine is set to.
- **Fix.** Once the kernel has given up on a connection, or a handshake has hung, that peer is dialled with segments of 1,200 bytes for five minutes. A dial announces that size, so it holds both ways.
  If such a dial is not answered at once, the link is simply cut, and later dials are as usual. A relay is still the next resort.
- **Cost.** One stall of 2 s for each link, or of 10 s if the answer to a handshake is what is dropped. A connection keeps its small packets until it ends,
  also if the cause was a cut of 2 to 4 s, or a long pause of its peer.
- **Test.** `tests/faults/long/node_without_large_packets_gets_no_detour.py`.
- **What remained:** a model that tested the fix saw no answer within 15 s in one run of 35. That was [the peer's dial](peers_dial_brings_back_large_packets.md).
