# Three long stalls

A model that checked clients' records under faults met these on a machine with a load of over 100 on 32 cores. The nodes' logs were not kept.
Three further runs, which also sampled the lock views, had no request over 41 s. So the causes below are inferred from the records, and only the two bugs were then shown by themselves.

## Writers stalled for 84 s

A SERIALIZABLE query ran from second 42 to 127. Writers of one table got stuck in the order of their keys, from second 64 on, and all went on within 3 s of its failure.

- It [leased that whole table](bugs/subquery_by_key_leases_whole_table.md), though it read two rows there. It did so a tablet at a time, behind each one's writers.
- It failed for a lease that it had lost at least 55 s before. A transaction learns that only once its wait is over, which is still so.
- Others got `40P01` only after 18 and 30 s, probably since [closed tablets slowed each search](bugs/closed_tablet_keeps_deadlock_standing.md).

Faults followed each other closely: the cluster was known to be healthy for under 4 s of those 84. Neither stalled transaction asked for an explicit lease.

## A migration took 102 s

Definitions change one transaction at a time. Three clients migrated without a `lock_timeout`, and a fourth ran `TRUNCATE` and `COPY` in one transaction. Three such transactions of 35 to 59 s
overlapped this one, while zones were killed and rolled back. It ended 13 s after the last of them, and the two behind it within 4 s more. We found nothing but that line.

## `status` was not healthy for 120 s

Only its last answer was kept, in which a node was away but still owned 48 tablets. So that verdict was new. A minute later the cluster was healthy, with no restart.

In a run that kept every answer, health took up to 27 s. Tablets opened in waves, after new nodes had joined, and the load kept splitting them. Starved stores were 0.3 s late, which [crowds a log](../docs/log.md#zones)
and makes it open once more. No problem stood still. That may explain the 120 s, but we could not repeat them.
