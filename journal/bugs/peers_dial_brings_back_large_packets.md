# The peer's dial brought back large packets

- **Found by** a model that tested [small packets](node_without_large_packets_gets_no_detour.md). It showed again in two runs of 70.
- **Showed:** a write of 5 kB took 11 to 15 s or more, where it should take 2.
- **Cause:** only the end that timed out dials with small packets. If the other end noticed the break in time, it dialled too, and its lower id won.
  That connection timed out as well, so the direct way was shunned, and each relay then cost another 1.75 s.
- **Fix:** of two dials that cross, the one with small packets wins. Both ends read the size from the socket.
- **Cost:** after a timeout, a node declines its peer's dials while its own is under way: for 200 ms if that gets no answer.
- **Test:** `tests/faults/fixed/peers_dial_brings_back_large_packets.py`, which loses the first small dial. It failed in four runs of four.
