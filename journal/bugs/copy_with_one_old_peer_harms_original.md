# A copy that listed one node of its original stopped that

- **Found by** a model that tested the operator's tools.
- **Showed:** the copy's nodes took the places of running members, which then stopped answering.
- **Cause:** a greeting from a new run replaces the connection to the old one. So a twin got its original declared down, and then joined as a node that had moved.
- **Fix:** before its first dial, a node at a new address greets its old one. While its own id answers there, it waits, and after 15 s it exits. Every release declines that greeting
  with its own, so the original is not disturbed. A cluster whose addresses are all new asks nothing, as before.
- **Cost:** such a start takes 250 ms longer if the old address drops packets.
- **Left:** an original that is stopped, paused or farther away than that looks like a node that has moved.
- **Test:** `tests/faults/fixed/copy_with_one_old_peer_harms_original.py`.
