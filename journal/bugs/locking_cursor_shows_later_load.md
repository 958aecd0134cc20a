# locking_cursor_shows_later_load

**Found by** a model that tested loads and leases.

**Showed.** A cursor `FOR UPDATE` returned the new values of rows that its transaction had since changed in a load.

**Cause.** It looked for later writes only among the buffered ones.

**Fix.** `written_since` also looks in the later loads.

**Cost.** None.

**Test.** `tests/faults/fixed/locking_cursor_shows_later_load.py`.
