# `SKIP LOCKED` waited for a range after its tablet had moved

- **Found by** the full check. In `test_one_topic[indexes]`, a connection that held leases was closed as idle 60 s after a split, while its onlooker's query hung. Two of 26 more runs failed so. No release had it.
- **How it showed.** `SKIP LOCKED` waited until a transaction ended, if that had leased all rows and the table's first tablet had moved or split.
- **Cause.** A new owner took everyone with a lease on its whole range for the holder of a table lock, for which `SKIP LOCKED` waits.
- **Fix.** It no longer guesses. It still knows `ACCESS EXCLUSIVE` and changes of definition by their own leases.
- **Cost.** After such a move, `SKIP LOCKED` finds no rows behind a weaker `LOCK TABLE` that was granted earlier, as in 0.6.0, where PostgreSQL waits. To tell the two apart, that lock would have to leave a mark that follows the tablet.
- **Test.** `tests/faults/fixed/skip_locked_waits_after_a_move.py`.
