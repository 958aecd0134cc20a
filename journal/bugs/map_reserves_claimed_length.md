# A map reserved the length that its bytes claimed

- **Found by** the fuzz target `control_journal`.
- **Showed:** a 35-byte journal with a good checksum aborted the process, which asked for 341 GB.
- **Cause:** `postcard` passes a map's length on unchecked, and `imbl` reserves that much.
- **Fix:** the cluster's maps are read entry by entry.
- **Cost:** A copy when a whole map is read.
- **Test:** `a_map_that_claims_too_many_nodes_is_refused` in `crates/control/src/delta.rs`. The other eight targets ran for 240 s each, with overflow checks, and found
  nothing.
