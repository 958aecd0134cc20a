# A concurrent index stalled the writers of other rows

- **Found by** a model that replayed other systems' bug reports.
- **Showed:** beside one long lease or one open transaction, the build held all writers for half of each second, and did not end.
- **Cause:** it waited for every lease, and got back in line whether or not the same holder was still there.
- **Fix:** it [ignores explicit leases](../migrations-beside-leases.md), and waits for open transactions outside the line.
- **Cost:** it ends up to half a second after the last of those.
- **Test:** `tests/faults/long/concurrent_index_stalls_writers_of_other_rows.py`, and `migrations_beside_leases.story`.
