# Full disks

By our reading of the code, once three disks of a group were full, a one-row write would wait without end. Control would
then take the tablet for stranded and give it to another owner, who could not save a first record, so reads would stop
too. We did not run that code against a full disk. What replaced it is tested on a file system of 1 GB.

"Nothing was saved" is the hard part. An owner makes a refusal final by saving it, and a full journal saves nothing.

| Option | Why not, or why |
|---|---|
| Mark full nodes in the map, and refuse at the gateway | The voters' disks are full too, so the mark may never commit |
| A ballast file that a store deletes in need | Whoever filled the disk takes that space, and 1,000 nodes on one machine cannot each have one |
| Stop segments early, and leave the rest to the journals | Chosen. Refusals, deletes, leases and `DROP TABLE` can all still be saved |

These were argued, and only the last was built. A tablet learns that disks are nearly full when a flush fails, so
nothing is added to the path of a write.

Another program can still take the reserve. Then the owner refuses without saving. That speaks for one copy of a request
only, so the gateway says `53100` if it sent no other, and `40003` if it did. The owner looks for an earlier outcome
first: the halves of a split tablet may each hold a prepare that the gateway believes it has sent to only one.

The first test of that case expected the very next write to be refused, and waited for ever. A write that is admitted
before the stores have said no is in the log, and can only wait for room.

We took that for the whole reason, and loosened the test. An independent review objected, and the strict test then hung in
six of seven runs. A tablet whose flush had failed went on to split, which pauses it and copies its unflushed rows to new logs
that cannot be saved. It now splits only after a flush that succeeded.
