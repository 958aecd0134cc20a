# A move lost a snapshot that lay over an undecided commit

- **Found by** `lg-sim run --ordeal reshaping`, in 4 seeds of 90.
- **Showed:** a snapshot failed with `72000` just after a tablet had moved, which had taken a second.
- **Cause:** a move waited one second for decisions beneath a snapshot. Participants decide an abandoned commit only after two. That is inferred from the times in one seed's log.
- **Fix:** it waits twice as long as they do. None of 150 seeds then failed.
- **Cost:** such a move can take three seconds longer, while its tablet goes on serving.
- **Test:** `drains_splits_and_merges_lose_no_snapshot` in `sim/tests/seeds.rs`.
