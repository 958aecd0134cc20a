# Voters that had moved never found each other

- **Found by** a model that tested the operator's tools.
- **Showed.** `up` moved the ports of three voters that were not seeds. The cold start never ended.
- **Cause.** Until there is a leader, a node knew only its seeds' present addresses. For the other voters it had what the last map said.
- **Fix.** A poll carries its sender's address, and a node that waits for a leader passes on those of the last 3 s. This also serves machines whose addresses change during an outage.
- **Cost.** A few bytes in each poll.
- **Test.** `tests/faults/fixed/moved_port_stops_cold_start.py`.
