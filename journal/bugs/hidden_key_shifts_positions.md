# A hidden key shifted column numbers

- **Found by** a model that tested clients and connectors.
- **Showed:** in a table without a primary key, a column that was added later had an `attnum` one too high.
- **Cause:** clients were shown positions in the stored row, where the row id has one.
- **Fix:** column numbers pass over row ids. One that a primary key replaces keeps a name that says what it was. Those that released versions replaced look like dropped columns, and keep their gap.
- **Test:** `tests/faults/fixed/hidden_key_shifts_positions.py`.
