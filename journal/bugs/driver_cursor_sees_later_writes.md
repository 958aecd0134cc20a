# driver_cursor_sees_later_writes

**Found by** a model that tested clients and connectors.

**How it showed.** A cursor that asyncpg opened with Bind showed what its transaction wrote before the first fetch.

**Cause.** A portal took its snapshot at its first Execute.

**Fix.** A query's portal is opened as a cursor as soon as the client goes on to anything else (`connection/portal.rs`). One that writes or acquires still waits for its Execute.

**Test.** `tests/faults/fixed/driver_cursor_sees_later_writes.py`.
