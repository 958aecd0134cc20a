# A cycle through an advisory lock and a line stood for 8 s

- **Found by** a model that tested advisory locks.
- **Showed:** it then ended with `40P01`, though one waiter could have passed a `LOCK TABLE`.
- **Cause:** the advisory lock's waiter could send only itself to the front of a line.
- **Fix:** it sends the others on its cycle there too, if they wait only by way of their lines.
- **Cost:** none.
- **Test:** `tests/faults/fixed/advisory_cycle_through_a_line_stands_8_s.py`.
