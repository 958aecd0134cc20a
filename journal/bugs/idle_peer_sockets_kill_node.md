# Idle connections to the peer port killed a node

- **Found by** a model that tested limits and rights.
- **How it showed.** After more silent connections than it may have open files, a node exited with "Too many open files".
- **Cause.** Nothing bounded handshakes. The journals took a want of descriptors for a failed disk, and a pool of threads that first started then panicked.
- **Fix.** Past 512 handshakes the oldest is dropped. The disk waits for a descriptor, and the pools need none.
- **Cost.** If over 512 peers dial one node at the same moment, some dial again.
- **Tests.** `tests/faults/fixed/idle_peer_sockets_kill_node.py`, and `crates/threads/tests/no_descriptors.rs`.
