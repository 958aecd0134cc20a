# An index build cost its node's clients their leases

- **Found by** a model that tested 50 machines under faults.
- **How it showed.** Up to 450 MB of segments' descriptors queued for the build's node. Its map went stale behind them, so after another node's death it renewed at dead owners.
- **Cause.** Lists of segments travelled on the commit lane, as large changes of the map do.
- **Fix.** Each kind of request names the highest lane that it may take, so no caller can forget it. The lists for builds, loads, backups and archives take the last lane, and a query's take its own.
- **Cost.** A query's planning shares its lane with other queries' rows.
- **Test.** `tests/faults/fixed/index_build_makes_its_node_lose_leases.py`.
