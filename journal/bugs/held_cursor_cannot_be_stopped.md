# held_cursor_cannot_be_stopped

**Found by** a model that tested clients and connectors.

**How it showed.** A WITH HOLD cursor's query ran on through a cancel, a terminate and a closed connection.

**Cause.** Its rest was read inside the commit, which nothing may interrupt.

**Fix.** It is read just before, and a failure rolls back.

**Test.** `tests/faults/fixed/held_cursor_cannot_be_stopped.py`.
