# A node that woke dropped a healthy session's temporary tables

- **Found by** a model that tested pauses of nodes.
- **How it showed.** A node was paused just after it had seen another taken for dead. It woke 17 s later, and dropped the tables of that one, which had long been back.
- **Cause.** The sweeper counted its own pause as the other's absence, by a map that it never refreshed.
- **Fix.** An absence counts only while control confirms it every few seconds, and is confirmed once more under the catalog's lease.
- **Cost.** While a node with temporary tables is away, each other asks the leader every 2 s. Those tables may go 2 s later.
- **Test.** `tests/faults/fixed/woken_node_drops_live_temporary_tables.py`.
