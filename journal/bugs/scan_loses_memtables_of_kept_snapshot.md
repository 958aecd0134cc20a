# A scan failed although its snapshot was kept

- **Found by** a model that read the manual against its promises.
- **Showed:** `58000` from a cursor, once its tablet's owner no longer had the memtables that its scan was planned on. The test stops that owner. Heavy writes past what a node lends reach the same path, by reading.
- **Cause:** a part of a scan names memtables and stores, and only a query that had given no row was planned again.
- **Fix:** a worker whose part fails with `58000` has the gateway plan that range again, at the same snapshot. That also finds shards that have moved. It starts at `finalize`.
  A scattered part shows one layer, which a new plan may not have. So only queries that read everything before their first row are scattered, since they can run again.
- **Argued against:** serving the lost rows from segments at the old owner does not survive a split or a stop.
- **Cost:** a query with no aggregate or sort at its top brings newer rows to each part again, as before [scattering](../scans-of-written-tables.md). That was not timed.
- **Test:** `tests/faults/fixed/scan_loses_memtables_of_kept_snapshot.py`.
