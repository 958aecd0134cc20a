# long_links_evict_healthy_owners

**Found by** a model that tested the transport.

**How it showed.** With a round trip of 200 ms, an insert of 2 MB got its tablet taken from one healthy owner after another. Bystanders lost their leases.

**Cause.** An owner reported a stall after a fixed second without a saved record, but bulk on an idle long link needs many round trips. The back-off was forgotten after 5 s. A successor that had once been slow to read its log stayed "stalled" while the pages came.

**Fix.** The owner allows 20 measured round trips more. The back-off is kept for 30 s. A recovery that gets pages withdraws its stall.

**Cost.** An owner that really is cut off from its stores is replaced 20 round trips later: 7 s at 350 ms, and next to nothing on a local network.

**Test.** `a_large_write_over_long_links_leaves_the_tablet_with_its_owner`.
