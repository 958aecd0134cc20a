# A flush of small segments refused writes for half a minute

- **Found by** a model that traced a refusal in a check from outside.
- **Showed:** with `--segment-kib 2`, a few `COPY`s left a table failing every write with `53000`.
- **Cause:** each segment's six syncs were awaited before the next was built, and a flush trims nothing until its last.
- **Fix:** a flush makes about 128 segments at most, and larger ones if need be. So does its list of changes.
- **Not chosen:** storing 32 small segments side by side. The disk's syncs then set the pace, at 120 segments a second against 75, and the script still failed.
- **Cost:** none with the usual `segment-kib`.
- **Test:** `tests/faults/fixed/long_flush_refuses_writes_while_healthy.py`.
