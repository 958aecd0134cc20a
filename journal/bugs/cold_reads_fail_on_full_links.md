# Reads of healthy rows failed on full links

- **Found by** a model that tested the transport.
- **How it showed:** At 100 Mbit/s, with 120 connections a node looking up uncached rows of 14 kB, about 4% failed with `58000`, as if three shards were lost.
- **Cause:** A lookup that waited for the full link was also rebuilt from four stores, over the same link. The rebuilds that lost stopped counting at once, while their answers still came. The line grew past a fixed patience of 5 s.
- **Fix:** A rebuild that loses keeps its place among the 32 for as long again as its lookup took. A lookup gives up after 5 s only if its stores have answered nothing in that time, and otherwise after a minute.
- **Cost:** A lookup of a file that hangs, on stores that answer others, takes a minute to fail.
- **Test:** `a_lookup_waits_its_turn_while_its_stores_answer_others` in `crates/rows/tests/rows/faults.rs`.
