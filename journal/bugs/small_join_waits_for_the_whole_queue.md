# A short join waited for every large one

- **Showed:** a join of 0.04 s took 79 s behind 32 large ones.
- **Cause:** one first-come line admitted every query that expected over 16 MiB.
- **Fix:** short queries have memory and a line of their own. See [fair shares](../fair-shares.md).
- **Test:** `small_join_waits_for_the_whole_queue.py`.
