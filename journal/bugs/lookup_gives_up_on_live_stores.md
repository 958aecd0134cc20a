# A lookup gave up on stores that were up

- **Found by** a model that tested long links: with one at 0.3 s, a large `UPDATE` once failed with `58000`.
- **Showed** again only on a simulated network, where answers take 6 s. It was not repeated on real links.
- **Cause:** five seconds without an answer on the commit lane counted as a store's failure. A load's shards share that lane, and stores that were never asked counted as silent too.
- **Fix:** only a store that the map calls down is given up so soon. Any other has the minute that a busy one had.
- **Cost:** if three stores fall silent while control cannot say so, a lookup fails after 60 s and not 5.
- **Test:** `a_lookup_waits_for_stores_that_are_up_but_seconds_away` in `crates/rows/tests/rows/slow_store.rs`.
