# A table lock beside writers hung its node

- **Found by** a model that tried the counts of 40 TB with tiny tablets.
- **Showed:** with 256 writers queued behind `LOCK TABLE` of 1,600 tablets, its node grew by a gigabyte in two seconds, and was declared down.
- **Cause:** each notice that someone waits began a search for deadlocks, and each search asked every tablet where the lock had a place.
- **Fix:** a search asks only the tablets of a transaction's present wait. Notices queue, so a transaction is in one search of each pace, and waits for at most one more. A node runs four of each pace.
  A notice that comes during a search always leads to another, so no cycle is missed. A hasty search now comes first, and a patient one only if that took 250 ms.
- **Not enough:** the node then grew by 6 MiB, but the lock took 49 s on a busy machine, and 71 s with no writer. It awaited its turn in one tablet after another, and an idle one first saves a ceiling.
  It now tries all at once, and awaits only those that are busy.
- **Cost:** a lock that must wait holds its other tablets for one round. On links slower than 250 ms, a deadlock is found that much later.
- **Still not enough:** in two runs of twelve the lock had not ended after 15 s. Busy tablets were still awaited in turn, and there can be one for each writer.
  They now are awaited 32 at a time, and each round is one message an owner. In 13 runs at load averages of 80 to 230 the lock then took 0.1 to 2.1 s. No stalled run was traced, so that cause is inferred.
- **Test:** `tests/faults/long/table_lock_of_many_tablets_hangs_its_node.py`.
