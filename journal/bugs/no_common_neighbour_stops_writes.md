# Two nodes with no common neighbour cannot write through each other (open)

- **Found by** a model that tested the core with [11 of 28 links cut](healthy_while_two_nodes_have_no_way.md).
- **Shows:** a write waits until a link returns, although a way through two other nodes is left. `status` names the two ends.
- **Cause:** both legs of a detour must be direct.
- **Considered, but not built:** `Detours::relays` could also offer nodes that are themselves reached by a detour, with no new message. But tunnels would then nest without a bound, and two dials could each wait for the other's
  connection. Each level sends its bulk on the lease lane of the one beneath, and no test bounds renewals there. The promises allow a wait during a partition, so that risk was not taken.
- **Test:** `tests/faults/open/no_common_neighbour_stops_writes.py`.
