# A wrong list of barred nodes stopped a cold start

- **Cause:** `barred.toml` copied the removed nodes from the map, and only a leader could correct it. Naming three voters in it kept any from being elected.
- **Fix:** the file is gone. A starting node bars those that its saved map, which has checksums, calls removed.
- **Test:** `tests/faults/fixed/wrong_barred_list_stops_cold_start.py`. The cluster test of secrets checks that a removed node stays barred.
