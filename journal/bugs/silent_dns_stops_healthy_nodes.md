# A silent name server stopped healthy nodes

- **Showed:** two of eight nodes died, and lookups of their names took 10 s. The other six answered nothing in 30 s.
- **Cause:** a dial began a lookup every 100 ms, as if dropping one ended it. Each held a blocking thread of the pool that also reads and syncs files.
- **Fix:** a name has one lookup at a time, on another pool (`crates/mux/src/names.rs`). The slowest statement then took 0.1 s.
- **Not chosen:** a resolver written in Rust, which can be stopped but passes over the machine's `nsswitch.conf`.
- **Test:** `tests/faults/fixed/silent_dns_stops_healthy_nodes.py`.
