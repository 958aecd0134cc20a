# Three old disks hid a tablet's last write

**Found by** a model that tested the known bugs.

**How it showed.** Three of a tablet's stores came back on older copies of their disks. The last write was gone, and `status` was healthy.

**Cause.** Stores learnt that a record was saved only from the next one. So a tablet's last record, however old, looked like one that
a power cut had caught on three stores.

**Fix, in part.** A log that falls quiet tells all its stores within 200 ms. Recovery then stops and names the loss.

**What is left.** The script kills every node the moment that the write returns, and still fails. At that moment the three sound stores hold
exactly what they would if the write had reached only them, and the three old disks exactly what they would if it had not reached them. No
rule for recovery can tell those apart. To stop in both cases would have ordinary power cuts end in `accept-loss`. To make them differ, a
write would need a second round of syncs before its answer, which doubles every commit's latency for a fault that is past the promise.

**Cost.** One small append to each store whenever a tablet falls quiet.

**Tests.** `three_old_disks_are_noticed_after_a_single_write` in `crates/log/tests/faults.rs`. `tests/faults/open/three_old_disks.py` shows what is left.
