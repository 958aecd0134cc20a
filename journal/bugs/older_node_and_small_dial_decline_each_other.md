# A node and one of 0.4.0 kept declining each other's dials

- **Found by** a model that read the fix to [peers_dial_brings_back_large_packets](peers_dial_brings_back_large_packets.md).
- **Showed:** on a link of 100 ms that dropped large packets, a node dialled 34 times in vain, and a write got no answer in 10 s.
- **Cause:** of two greetings that cross, 0.4.0 takes the lower id's, and this version the one with small packets. Both then paused for 25 ms, so the next two crossed as well.
- **Fix:** a declined dial with small packets pauses for one more round trip, so its next greeting finds the peer between two of its own.
- **Cost:** that round trip, of at most 250 ms.
- **Test:** `tests/faults/long/older_node_and_small_dial_decline_each_other.py`, which now mixes this release with 0.5.0.
