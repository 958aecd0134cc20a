# A slow name server kept a restarted cluster down

- **Showed:** with lookups of 5 s, as when the first name server is down, the nodes never found each other. With no answers at all they could not listen.
- **Cause:** the lookup was inside a dial's 2 s, and a late answer was thrown away.
- **Fix:** every answer is kept, and saved in the node's directory. A dial still asks each time and waits 50 ms, so a quick name server is followed at once when a node moves.
  Members' names are looked up as they join, since links are made on demand.
- **What stays:** a node that has never learnt an address needs the name server, and so do commands.
- **Test:** `tests/faults/fixed/slow_dns_keeps_cluster_down.py`.
