# index_never_gets_its_turn

**Found by** a model that tested the transport.

**How it showed.** With a round trip of 300 ms, `CREATE INDEX` on an idle table of one row did not end for minutes.

**Cause.** The build gave the table's lease half a second, its own messages included, and took a timeout for contention.

**Fix.** Each turn also allows for those: four times what a snapshot of the table and a round trip take.

**Cost.** One snapshot for each turn. Where it is slow, writers wait longer behind the build.

**Test.** `tests/faults/fixed/index_never_gets_its_turn.py`.
