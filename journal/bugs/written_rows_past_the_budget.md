# Saved rows took an owner far past its budget

- **Found by** a model that tested the memory of owners.
- **Showed:** fourteen commits of 40 MB, one after another, took an owner with a budget of 256 MiB to over 600.
- **Cause:** flushed memtables stay for five seconds, for snapshots. Their only limit was 1 GiB, whatever the budget, and it did nothing about
  unflushed rows that are spread over many tablets.
- **Fix:** the limit is half of the budget, up to 1 GiB. Past it, tablets flush early and give up snapshots over five seconds old, and large writes wait
  up to 7 s, so that newer snapshots keep their rows. Those too are given up at one and a half times the limit. No write is refused, and opening a tablet never waits.
- **Cost:** with a budget under 2 GiB, a node takes large writes at about half of its budget every six seconds, and a long snapshot fails with `72000` after
  fewer writes than before. With a larger budget, memtables can reach 1.5 GiB.
- **What it broke:** on a small budget, a slow backup beside steady writes starts again and again (`backup_starves_beside_writes`). Before, that took 1 GiB of writes.
  The fix stays, since an owner that outgrows its machine is killed, and takes its successors with it. The cure for both is old row versions on disk.
- **Test:** `tests/faults/long/written_rows_past_the_budget.py` (283 MiB now), and `crates/tablet/tests/owner/memtables.rs`.
