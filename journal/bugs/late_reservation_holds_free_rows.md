# A late reservation held free rows

- **Found by** a model that tested the core.
- **Showed:** `NOWAIT` found rows held for 3 s after the only transaction that had locked them had ended.
- **Cause:** the notice that keeps a range's place in a later tablet queued behind a large write, and arrived after the commit.
- **Fix:** it is sent as a call, which the transaction's later requests cannot overtake.
- **Cost:** a reply that nobody reads.
- **Test:** `tests/faults/long/late_reservation_holds_free_rows.py`.
