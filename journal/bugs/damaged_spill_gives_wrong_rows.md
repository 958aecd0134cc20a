# A damaged spill gave wrong rows

- **Found by** a model that tested the core under faults.
- **Showed:** after one flipped bit in a spill file, a sort and a join returned a value that nobody wrote.
- **Cause:** spills had no checksum.
- **Fix:** a spill is read only by the extents that it was written in, and each has its checksum in memory. A mismatch fails the query with `58030`.
- **Cost:** a CRC of each spilled byte, twice.
- **Test:** `tests/faults/fixed/damaged_spill_gives_wrong_rows.py`.
