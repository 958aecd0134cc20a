# A process with a live node's id swallowed its shards

**Found by** a model that tested the operator's tools.

**How it showed.** A new node was started with the id of one that was up. It never joined, yet took shards. `status` was healthy after it had gone, and the loss of
two nodes then made rows unreadable.

**Cause.** The newest greeting wins an id's connection, as it must for a restart. A request to store, restore or vouch for a shard named no boot, and the
owner credited the answer to the boot in its map. The leader ignored the newcomer's join, so it never stopped.

**Fix.** Those three requests name the boot in the sender's map, and any other process refuses them. The leader tells a node that its id is up elsewhere. After 15 s
of that, longer than it takes to declare a moved node's old self down, it exits.

**Cost.** A node that has restarted takes no shard until the sender's map shows it. While both processes run, they still take each other's connections.

**Tests.** `crates/rows/tests/rows/twins.rs` always shows the stray shards, where the first script did in some runs. That script now checks, on real processes,
that one of the two stops and that none strayed: `tests/faults/fixed/reused_id_swallows_shards.py`.
